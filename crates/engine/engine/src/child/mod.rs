//! An executor's side: it runs one task after another, and reaches everything through the front.

mod follower;
mod fresh_objects;
mod front;
mod host;
mod inputs;
mod pieces;
mod question;
mod replay;
mod scouting;
#[cfg(test)]
mod tests;

use std::sync::{Arc, mpsc};

use contrail_executor::{Channel, release_memory, tune_allocator};
use contrail_plans::{Method, Work, execute, execute_with_guest};
use contrail_scheduler::ReplayOrder;

pub(crate) use self::scouting::Recorded;
use self::{
    front::Front,
    host::{LastManifest, TaskHost},
    replay::{LazyGuest, Replayer, open_recording},
    scouting::Scouter,
};
use crate::{Inspector, inspection, protocol::FromExecutor};

/// Returns when the front has gone. It knows no inspections.
pub fn serve(channel: Channel) {
    serve_with(channel, &[]);
}

/// Like [`serve`], for an engine that is also given these kinds of inspection.
pub fn serve_with(channel: Channel, inspectors: &[Inspector]) {
    let front = Arc::new(Front::new(channel));
    let (sender, orders) = mpsc::channel();
    let listener = front.clone();
    std::thread::spawn(move || listener.listen(&sender));
    let (mut replayer, mut scouter, last_manifest) = (None, None, LastManifest::default());
    let mut resident = None;
    for order in orders {
        tune_allocator(order.memory_bytes);
        let host = TaskHost::new(&front, &order, &last_manifest);
        if scouter.take_if(|_| !matches!(order.task.work, Work::Scouting { .. })).is_some() {
            release_memory();
        }
        let outcome =
            if let Work::Replay(ReplayOrder { recording, span, cuts, bytes_max, memory_divisor }) =
                &order.task.work
            {
                Replayer::reuse(&mut replayer, &front, &order, *recording).and_then(|replayer| {
                    replayer.replay(&host, &order, *span, cuts, *bytes_max, *memory_divisor)
                })
            } else if let Work::Sweep { span, .. } = order.task.work {
                Replayer::reuse(&mut replayer, &front, &order, order.job.layout.recording)
                    .and_then(|replayer| replayer.sweep(&host, &order, span))
            } else if order.job.may_run_guest_for_hubs(&order.task.work) {
                let mut guest = LazyGuest::new(&mut replayer, &front, &order);
                execute_with_guest(&order.job, &order.task.work, &mut guest, &host)
                    .map_err(Into::into)
            } else {
                if replayer.take().is_some() {
                    release_memory();
                }
                match (&order.task.work, &order.job.method) {
                    (Work::Inspect { request }, Method::Inspect { requests }) => {
                        open_recording(&front, &order).map_err(Into::into).and_then(|recording| {
                            inspection::run(inspectors, &requests[*request], &recording, &host)
                        })
                    }
                    (Work::Scouting { step, inputs }, _) => {
                        Scouter::reuse(&mut scouter, &front, &order).and_then(|kit| {
                            kit.execute(&order.job, step, inputs, &host).map_err(Into::into)
                        })
                    }
                    (Work::Follow { request, .. }, Method::Follow { requests, .. }) => {
                        follower::run(&mut resident, &front, &order, &host, &requests[*request])
                            .map_err(Into::into)
                    }
                    (work, _) => match order.job.replayed_by_read() {
                        Some(span) => question::answer(&front, &order, span, &host),
                        None => execute(&order.job, work, &host).map_err(Into::into),
                    },
                }
            };
        // A changed input explains any other failure.
        let outcome = host.inputs.check().and(outcome);
        drop(host);
        release_memory();
        front.tell(&FromExecutor::Done(outcome), &[]);
    }
}
