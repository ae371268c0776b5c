//! An executor's side: it runs one task after another, and reaches everything through the front.

mod front;
mod host;
mod replay;

use std::sync::{Arc, mpsc};

use contrail_executor::{Channel, release_memory, tune_allocator};
use contrail_scheduler::{Work, execute};

use self::{front::Front, host::TaskHost, replay::Replayer};
use crate::protocol::FromExecutor;

/// Returns when the front has gone.
pub fn serve(channel: Channel) {
    let front = Arc::new(Front::new(channel));
    let (sender, orders) = mpsc::channel();
    let listener = front.clone();
    std::thread::spawn(move || listener.listen(&sender));
    let mut replayer = None;
    for order in orders {
        tune_allocator(order.memory_bytes);
        let host = TaskHost::new(&front, &order);
        let outcome = if let Work::Replay { recording, span, cuts, bytes_max } = &order.task.work {
            Replayer::reuse(&mut replayer, &front, &order, *recording)
                .and_then(|replayer| replayer.replay(&host, &order, *span, cuts, *bytes_max))
        } else {
            if replayer.take().is_some() {
                release_memory();
            }
            execute(&order.job, &order.task.work, &host)
        };
        drop(host);
        release_memory();
        front.tell(&FromExecutor::Done(outcome), &[]);
    }
}
