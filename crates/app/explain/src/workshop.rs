//! Traces legs on this machine, within one budget for all explanations.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use contrail_engine::Leg;
use contrail_machine::Memory;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{
    Error, Limits,
    path::Path,
    stage::{Allowance, Subject},
    tracer::Waypoint,
};

#[derive(Debug)]
pub(crate) struct Workshop {
    limits: Limits,
    /// A permit for each MiB.
    memory: Arc<Semaphore>,
    idle: Mutex<Weak<Idle>>,
}

/// Guests' memories between legs, because the first touch of a fresh one is slow. They are kept
/// for as long as anybody holds this.
pub(crate) type Idle = Mutex<Vec<Memory>>;

/// Beside the guest's own memory, a leg's replay gets at least this, if there is that much.
const LEAST_TRACER_BYTES: u64 = 256 << 20;
/// A person waits for an explanation, so its legs rank with a narrow query's replays. Those that
/// are traced for another node are many, and must not slow the queries that have been accepted.
const OWN_NICENESS: i32 = 3;
const HELPING_NICENESS: i32 = 13;

impl Workshop {
    pub(crate) fn new(limits: Limits) -> Workshop {
        let memory = Arc::new(Semaphore::new(mebibytes(limits.memory_bytes) as usize));
        Workshop { limits, memory, idle: Mutex::default() }
    }

    pub(crate) fn cores(&self) -> usize {
        self.limits.cores.max(1) as usize
    }

    pub(crate) fn idle(&self) -> Arc<Idle> {
        let mut known = lock(&self.idle);
        let idle = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&idle);
        idle
    }

    /// Waits for room. A leg that does not fit its share of the memory is tried again with all.
    pub(crate) async fn trace(&self, subject: &Subject, leg: Leg) -> Result<Option<Path>, Error> {
        let (share, all) = (self.share(subject)?, mebibytes(self.limits.memory_bytes));
        let within = async |mebibytes| {
            self.trace_in(self.room(mebibytes).await, subject, leg, OWN_NICENESS).await
        };
        match within(share).await {
            Err(Error::OverBudget) if share < all => within(all).await,
            outcome => outcome,
        }
    }

    /// `None` if there is no room now, or it fails.
    pub(crate) async fn trace_if_idle(&self, subject: &Subject, leg: Leg) -> Option<Path> {
        let room = self.memory.clone().try_acquire_many_owned(self.share(subject).ok()?).ok()?;
        self.trace_in(room, subject, leg, HELPING_NICENESS).await.ok()?
    }

    /// The content at a waypoint. It waits for room.
    pub(crate) async fn read(&self, subject: &Subject, waypoint: Waypoint) -> Result<u32, Error> {
        let (room, subject) = (self.room(self.share(subject)?).await, subject.clone());
        let read =
            move |memory, allowance: Allowance<'_>| subject.read(waypoint, memory, allowance);
        self.work_in(room, OWN_NICENESS, read).await
    }

    async fn room(&self, mebibytes: u32) -> OwnedSemaphorePermit {
        self.memory.clone().acquire_many_owned(mebibytes).await.expect("it is never closed")
    }

    /// In MiB. It is at least a core's share, so the budget limits the threads too.
    fn share(&self, subject: &Subject) -> Result<u32, Error> {
        let Limits { cores, memory_bytes, .. } = self.limits;
        let guest_bytes = subject.recording.memory_needed();
        let share = (memory_bytes / u64::from(cores.max(1))).max(guest_bytes + LEAST_TRACER_BYTES);
        (guest_bytes < memory_bytes)
            .then(|| mebibytes(share.min(memory_bytes)))
            .ok_or(Error::OverBudget)
    }

    async fn trace_in(
        &self,
        room: OwnedSemaphorePermit,
        subject: &Subject,
        leg: Leg,
        niceness: i32,
    ) -> Result<Option<Path>, Error> {
        let subject = subject.clone();
        self.work_in(room, niceness, move |memory, allowance| subject.trace(leg, memory, allowance))
            .await
    }

    /// The work gets a guest's memory, and gives it back for reuse.
    async fn work_in<T: Send + 'static>(
        &self,
        room: OwnedSemaphorePermit,
        niceness: i32,
        work: impl FnOnce(Memory, Allowance<'_>) -> Result<(T, Memory), Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (idle, limits) = (self.idle(), self.limits);
        on_thread(move |is_abandoned| {
            // On Linux this is the thread's own.
            _ = rustix::process::nice(niceness);
            let used = lock(&idle).pop();
            if room.num_permits() == mebibytes(limits.memory_bytes) as usize {
                lock(&idle).clear();
            }
            let memory = used.map_or_else(Memory::new, Ok).map_err(|_| Error::OverBudget)?;
            let (bytes, most_moves) = ((room.num_permits() as u64) << 20, limits.most_moves);
            let (outcome, memory) = work(memory, Allowance { bytes, most_moves, is_abandoned })?;
            lock(&idle).push(memory);
            Ok(outcome)
        })
        .await
    }
}

/// The work can ask whether its result is still awaited. A thread cannot regain its priority, so
/// this takes none from a pool.
pub(crate) async fn on_thread<T: Send + 'static>(
    work: impl FnOnce(&dyn Fn() -> bool) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (sender, receiver) = oneshot::channel();
    let run = move || {
        let outcome = work(&|| sender.is_closed());
        _ = sender.send(outcome);
    };
    let thread = std::thread::Builder::new().name("explain".into()).spawn(run);
    thread.map_err(|error| Error::Internal(format!("no thread can be started: {error}")))?;
    receiver.await.map_err(|_| Error::Internal("its thread died".into()))?
}

fn mebibytes(bytes: u64) -> u32 {
    (bytes >> 20).try_into().unwrap_or(u32::MAX)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
