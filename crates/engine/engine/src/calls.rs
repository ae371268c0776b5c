//! The calls that the front is answering for one task, and the bounds on what they hold.
//!
//! An executor that asks for more than this is slowed, and not refused.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use contrail_executor::{Executor, Frame};
use contrail_recording::MAX_CHUNK_BYTES;
use tokio::{sync::Semaphore, task::JoinSet};

use crate::protocol::Call;

pub(crate) struct Calls {
    executor: Executor,
    /// Each gives the bytes of its request.
    under_way: JoinSet<usize>,
    request_bytes: usize,
    reply_room: Arc<Semaphore>,
    /// How many replies are being made. The other calls wait only for the executor.
    fetching: Arc<AtomicUsize>,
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
        self.fetching.load(Relaxed) > 0
    }

    /// A suspended executor reads nothing, so no frame is waited for.
    pub(crate) fn send(&mut self, cost: Cost, frame: impl Future<Output = Frame> + Send + 'static) {
        let (executor, fetching) = (self.executor.clone(), self.fetching.clone());
        let room =
            self.reply_room.clone().acquire_many_owned(cost.reply.min(REPLY_BYTES_MAX) as u32);
        self.request_bytes += cost.request;
        self.under_way.spawn(async move {
            let _room = room.await;
            fetching.fetch_add(1, Relaxed);
            let frame = frame.await;
            fetching.fetch_sub(1, Relaxed);
            _ = executor.send(frame).await;
            cost.request
        });
    }

    /// Waits for one call to end. `None` if there are none. It is safe to cancel.
    pub(crate) async fn join_next(&mut self) -> Option<()> {
        match self.under_way.join_next().await? {
            Ok(request_bytes) => self.request_bytes -= request_bytes,
            // Its reply will never come, so the executor will count as stalled.
            Err(_) => _ = self.fetching.fetch_sub(1, Relaxed),
        }
        Some(())
    }

    pub(crate) async fn shutdown(&mut self) {
        self.under_way.shutdown().await;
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
