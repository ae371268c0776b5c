//! Carries out what the peer asks for.
//!
//! The peer sits behind a lock, and whichever thread has news takes it. A thread that finishes a
//! step goes straight on to the next, so a pass crosses a node's epochs with no hand-overs.

use std::{
    collections::HashMap,
    fmt, io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex, MutexGuard, Weak},
    thread,
    time::{Duration, Instant},
};

use contrail_disk::Reserve;
use contrail_recording::RecordingId;
use contrail_scheduler::{
    Build, Effect, Failure, Finished, Limits, Mishap, NodeId, Owner, Peer, Step, TICK, TaskId,
};
use tokio::{runtime::Handle, sync::oneshot};

use crate::{
    Config, Library, Statistics, Transport,
    allocator::{self, Habit},
    failure,
    lender::Slack,
    meter::{Meter, thread_cpu},
    pool::Pool,
    priority::{self, Priority},
    run::Watcher,
    shelf::Shelf,
    workshop::Workshop,
};

pub(crate) struct Driver {
    pub(crate) config: Config,
    pub(crate) library: Arc<dyn Library>,
    pub(crate) shelf: Arc<Shelf>,
    peer: Mutex<Peer>,
    watchers: Mutex<HashMap<Owner, Arc<Watcher>>>,
    transport: Arc<dyn Transport>,
    pub(crate) workshop: Arc<Workshop>,
    /// For urgent steps, and for the others.
    pools: [Pool; 2],
    meter: Arc<Meter>,
    runtime: Handle,
    pub(crate) ticked_at: Mutex<Instant>,
}

/// How the memory is shared out, in percent. The rest is for the passes and the process itself.
const REPLAY_SHARE: u64 = 45;
const SUMMARY_SHARE: u64 = 30;
/// Copies of summaries may fill the process up to this. They give way to all else within a tick.
const COPIES_UP_TO: u64 = 78;
/// Past this, summaries give up even their share, or reading ahead would undo every shedding.
const SHARE_UP_TO: u64 = 82;
/// These are for each query. Few but the wide ones come near them, and those take turns.
const FINDINGS_SHARE: u64 = 3;
const KEPT_FRONTIER_SHARE: u64 = 1;
/// For one very long row, at its coordinator. The caches give way to it.
const ROW_SHARE: u64 = 35;
/// How often memory that is kept for later replays, or by the allocator, may be taken back for summaries.
const SWEEP_EVERY: Duration = Duration::from_secs(1);

impl Driver {
    pub(crate) fn start(
        id: NodeId,
        config: Config,
        library: Arc<dyn Library>,
        transport: Arc<dyn Transport>,
    ) -> io::Result<Arc<Driver>> {
        let share = |percent| config.memory_bytes / 100 * percent;
        let (shelf, saved) =
            Shelf::open(config.cache.as_deref(), share(SUMMARY_SHARE), Reserve::USUAL)?;
        // With no cache, unused summaries should be dropped before the shelf has to spill them.
        let disk_bytes = if config.cache.is_some() { config.cache_bytes } else { 0 };
        let summary_bytes = disk_bytes.max(share(SUMMARY_SHARE) / 4 * 3);
        let cores = config.cores.max(1);
        let limits = Limits {
            findings_bytes: share(FINDINGS_SHARE),
            kept_frontier_bytes: share(KEPT_FRONTIER_SHARE),
            row_runs: share(ROW_SHARE) as usize / size_of::<contrail_query::Range>(),
            ..Limits::new(cores, config.cores_per_query.max(1), summary_bytes)
        };
        let mut peer = Peer::new(id, limits);
        for (series, span, sealed) in saved {
            peer.adopt(series, span, sealed);
        }

        let meter = Arc::new(Meter::new());
        let habit = Habit::Return.next(meter.resident_bytes(), config.memory_bytes, cores);
        habit.adopt();
        let driver = Arc::new(Driver {
            workshop: Arc::new(Workshop::new(
                share(REPLAY_SHARE),
                config.memory_bytes,
                cores,
                shelf.clone(),
                meter.clone(),
            )),
            config,
            library,
            shelf,
            peer: Mutex::new(peer),
            watchers: Mutex::default(),
            transport,
            pools: [
                Pool::new(cores, Priority::UrgentStep, meter.clone())?,
                Pool::new(cores, Priority::Step, meter.clone())?,
            ],
            meter,
            runtime: Handle::current(),
            ticked_at: Mutex::new(Instant::now()),
        });
        let weak = Arc::downgrade(&driver);
        thread::Builder::new().name("ticker".into()).spawn(move || tick(&weak, habit))?;
        Ok(driver)
    }

    pub(crate) fn with_peer<T>(self: &Arc<Self>, act: impl FnOnce(&mut Peer) -> T) -> T {
        let (result, effects) = self.consult(act);
        self.perform(effects);
        self.shelf.read_what_is_expected();
        result
    }

    pub(crate) fn watch(&self, owner: Owner, watcher: Arc<Watcher>) {
        lock(&self.watchers).insert(owner, watcher);
    }

    pub(crate) fn unwatch(&self, owner: Owner) {
        lock(&self.watchers).remove(&owner);
    }

    pub(crate) fn statistics(&self) -> Statistics {
        let load = lock(&self.peer).load();
        Statistics {
            load,
            summary_bytes_in_memory: self.shelf.resident_bytes(),
            ..self.meter.statistics()
        }
    }

    fn consult<T>(&self, act: impl FnOnce(&mut Peer) -> T) -> (T, Vec<Effect>) {
        // After a panic the peer's state cannot be trusted. Dying lets the others take over.
        let mut peer = self.peer.lock().unwrap_or_else(|_| std::process::abort());
        (act(&mut peer), peer.take_effects())
    }

    fn perform(self: &Arc<Self>, effects: Vec<Effect>) {
        let mut litter = Vec::new();
        for effect in effects {
            match effect {
                Effect::Send(to, message) => {
                    self.transport.send(to, message.lane(), message.encode(), message.mentions())
                }
                Effect::Build(build) => self.start_build(build),
                Effect::Step(step) => {
                    let driver = self.clone();
                    self.runtime.spawn_blocking(move || driver.run_steps(step));
                }
                Effect::Wake(owner) => {
                    if let Some(watcher) = lock(&self.watchers).get(&owner) {
                        watcher.wake.notify_one();
                    }
                }
                Effect::Discard(item) => litter.push(item),
            }
        }
        if !litter.is_empty() {
            self.runtime.spawn_blocking(move || drop(litter));
        }
    }

    fn run_steps(self: Arc<Self>, first: Step) {
        let mut next = Some(first);
        while let Some(step) = next.take() {
            let (id, name, is_urgent) = (step.id, step.name(), step.is_urgent);
            let helpers = self.pools[usize::from(!is_urgent)].helpers();
            let run = || step.run(&|| self.workshop.is_out_of_memory(), &helpers);
            let timed = || guarded(id, || self.meter.time(name, run));
            let mut finished = if is_urgent {
                timed()
            } else {
                priority::run_lowered(timed).unwrap_or_else(|error| {
                    Finished::with_mishap(id, Mishap::Failed(no_thread(error)))
                })
            };
            finished.cpu += helpers.cpu();
            let ((), mut effects) = self.consult(|peer| peer.finish(finished));
            let is_on_chain =
                |effect: &Effect| matches!(effect, Effect::Step(step) if step.is_on_chain());
            let is_step = |effect: &Effect| matches!(effect, Effect::Step(_));
            let own =
                effects.iter().position(is_on_chain).or_else(|| effects.iter().position(is_step));
            if let Some(Effect::Step(step)) = own.map(|index| effects.remove(index)) {
                next = Some(step);
            }
            self.perform(effects);
        }
    }

    /// The replay holds the driver weakly, so that dropping the engine abandons it.
    fn start_build(self: &Arc<Self>, build: Build) {
        let (id, driver) = (build.id, Arc::downgrade(self));
        let (library, workshop) = (self.library.clone(), self.workshop.clone());
        self.runtime.spawn(async move {
            let outcome = async {
                let recording =
                    library.open(RecordingId(build.series.recording)).await.map_err(failure)?;
                let (sender, receiver) = oneshot::channel();
                let replay = move || {
                    Priority::of_replay(build.series.policy).adopt();
                    _ = sender.send(guarded(id, || match workshop.build(&recording, &build) {
                        Ok(sealed) => Finished::sealed(id, sealed),
                        Err(mishap) => Finished::with_mishap(id, mishap),
                    }));
                };
                thread::Builder::new().name("replay".into()).spawn(replay).map_err(no_thread)?;
                receiver.await.map_err(|_| Failure::Crashed("a replay's thread died".into()))
            };
            let finished = outcome
                .await
                .unwrap_or_else(|failure| Finished::with_mishap(id, Mishap::Failed(failure)));
            if let Some(driver) = driver.upgrade() {
                driver.with_peer(|peer| peer.finish(finished));
            }
        });
    }

    fn share_out_idle_memory(&self, swept_at: &mut Instant) {
        let Config { memory_bytes, cores, .. } = self.config;
        let (shelf, process_bytes) = (self.shelf.clone(), self.meter.resident_bytes());
        let is_elastic = Slack::is_possible(process_bytes, memory_bytes, cores);
        let other_bytes = process_bytes.saturating_sub(shelf.resident_bytes());
        let left_below = |percent: u64| (memory_bytes / 100 * percent).saturating_sub(other_bytes);
        let own_bytes = left_below(SHARE_UP_TO).min(memory_bytes / 100 * SUMMARY_SHARE);
        shelf.allow(if is_elastic { left_below(COPIES_UP_TO).max(own_bytes) } else { own_bytes });

        let workshop = self.workshop.clone();
        let may_sweep = is_elastic && swept_at.elapsed() >= SWEEP_EVERY && workshop.is_idle();
        if may_sweep && shelf.wants_memory() {
            *swept_at = Instant::now();
            self.runtime.spawn_blocking(move || {
                workshop.shed_benches();
                allocator::return_what_is_kept();
            });
        } else if workshop.has_surplus() {
            self.runtime.spawn_blocking(move || workshop.shed_benches());
        }
        if shelf.is_behind() {
            self.runtime.spawn_blocking(move || shelf.catch_up());
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shelf.close();
    }
}

impl fmt::Debug for Driver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Driver").field("config", &self.config).finish_non_exhaustive()
    }
}

/// For locks whose contents stay valid even if a holder panics.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

fn tick(driver: &Weak<Driver>, mut habit: Habit) {
    let mut swept_at = Instant::now();
    loop {
        thread::sleep(TICK);
        let Some(driver) = driver.upgrade() else { return };
        driver.meter.sample_memory();
        let Config { memory_bytes, cores, .. } = driver.config;
        let next = habit.next(driver.meter.resident_bytes(), memory_bytes, cores);
        if std::mem::replace(&mut habit, next) != next {
            next.adopt();
            if next == Habit::Return {
                // Gigabytes take long enough to return that heartbeats would be missed.
                driver.runtime.spawn_blocking(allocator::return_what_is_kept);
            }
        }
        driver.share_out_idle_memory(&mut swept_at);
        let watchers = lock(&driver.watchers).clone();
        let (room_bytes, shortage) = (driver.shelf.room_bytes(), driver.shelf.shortage());
        driver.with_peer(|peer| {
            peer.set_room(room_bytes);
            peer.tick();
            if let Some((bytes, largest)) = shortage {
                peer.make_room(bytes, largest);
            }
            watchers.iter().for_each(|(&owner, watcher)| watcher.refresh(peer, owner));
        });
        *lock(&driver.ticked_at) = Instant::now();
    }
}

fn no_thread(error: io::Error) -> Failure {
    Failure::OverBudget(format!("no thread can be started: {error}"))
}

/// Times a task, and turns its panic into a failure of the query and not of the node.
fn guarded(id: TaskId, task: impl FnOnce() -> Finished) -> Finished {
    let before = thread_cpu();
    let mut finished = catch_unwind(AssertUnwindSafe(task)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let reason = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        Finished::with_mishap(id, Mishap::Failed(Failure::Crashed(reason.into())))
    });
    finished.cpu = thread_cpu() - before;
    finished
}
