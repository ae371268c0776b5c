//! The calls that the front is answering for one task, and the bounds on what they hold.
//!
//! An executor that asks for more than this is slowed, and not refused.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use contrail_executor::{Executor, Outgoing};
use contrail_recording::MAX_CHUNK_BYTES;
use tokio::{sync::Semaphore, task::JoinSet};

use crate::{lock, protocol::Call};

pub(crate) struct Calls {
    executor: Executor,
    /// Each gives the bytes of its request.
    under_way: JoinSet<usize>,
    request_bytes: usize,
    reply_room: Arc<Semaphore>,
    fetching: Arc<Mutex<Fetching>>,
}

/// The replies that are being made. The other calls wait only for the executor.
#[derive(Default)]
struct Fetching {
    count: usize,
    /// For how long there has been any, up to `counted_until`.
    time: Duration,
    counted_until: Option<Instant>,
}

/// What the front holds for a call, in bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    request: usize,
    reply: u64,
}

/// Well above what any task has under way. A call may hold a descriptor.
pub(crate) const CALLS_MAX: usize = 128;
const REQUEST_BYTES_MAX: usize = 64 << 20;
/// A restore asks for 32 chunks at once, and each is counted at the most that it could have.
const REPLY_BYTES_MAX: u64 = 32 * MAX_CHUNK_BYTES;

impl Calls {
    pub(crate) fn new(executor: Executor) -> Calls {
        let reply_room = Arc::new(Semaphore::new(REPLY_BYTES_MAX as usize));
        let (under_way, request_bytes, fetching) = Default::default();
        Calls { executor, under_way, request_bytes, reply_room, fetching }
    }

    /// Whether another frame may be taken from the executor.
    pub(crate) fn has_room(&self) -> bool {
        self.under_way.len() < CALLS_MAX && self.request_bytes < REQUEST_BYTES_MAX
    }

    pub(crate) fn awaits_store(&self) -> bool {
        lock(&self.fetching).count > 0
    }

    /// For how long it has [awaited the store](Self::awaits_store) since this was last called.
    pub(crate) fn take_fetching_time(&self) -> Duration {
        let mut fetching = lock(&self.fetching);
        fetching.add(0);
        std::mem::take(&mut fetching.time)
    }

    /// A suspended executor reads nothing, so no frame is waited for.
    pub(crate) fn send(
        &mut self,
        cost: Cost,
        frame: impl Future<Output = impl Into<Outgoing> + Send> + Send + 'static,
    ) {
        let (executor, fetching) = (self.executor.clone(), self.fetching.clone());
        let room =
            self.reply_room.clone().acquire_many_owned(cost.reply.min(REPLY_BYTES_MAX) as u32);
        self.request_bytes += cost.request;
        self.under_way.spawn(async move {
            let _room = room.await;
            lock(&fetching).add(1);
            let frame = frame.await;
            lock(&fetching).add(-1);
            _ = executor.send(frame).await;
            cost.request
        });
    }

    /// Waits for one call to end. `None` if there are none. It is safe to cancel.
    pub(crate) async fn join_next(&mut self) -> Option<()> {
        match self.under_way.join_next().await? {
            Ok(request_bytes) => self.request_bytes -= request_bytes,
            // Its reply will never come, so the executor will count as stalled.
            Err(_) => lock(&self.fetching).add(-1),
        }
        Some(())
    }

    pub(crate) async fn shutdown(&mut self) {
        self.under_way.shutdown().await;
    }
}

impl Fetching {
    fn add(&mut self, replies: isize) {
        let now = Instant::now();
        self.time += self.counted_until.map_or(Duration::ZERO, |until| now - until);
        self.count = self.count.strict_add_signed(replies);
        self.counted_until = (self.count > 0).then_some(now);
    }
}

impl Cost {
    pub(crate) fn of(call: &Call, frame_bytes: usize) -> Cost {
        let reply = match call {
            Call::ReadRecording { .. } => MAX_CHUNK_BYTES,
            Call::ReadGraph(reads) => reads.iter().map(|read| u64::from(read.len)).sum(),
            _ => 0,
        };
        Cost { request: frame_bytes, reply }
    }
}
