//! The front process, as an executor sees it.

use std::{
    collections::HashMap,
    fs::File,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
};

use bytes::Bytes;
use contrail_executor::Channel;
use contrail_machine::InstructionCount;
use contrail_plans::Work;
use contrail_scheduler::{Phase, Position, ReplayOrder};
use futures::channel::oneshot;

use crate::{
    lock,
    protocol::{Call, FromExecutor, Order, Reply, ToExecutor, frame, parse},
};

#[derive(Debug)]
pub(super) struct Front {
    channel: Channel,
    /// The calls that wait for their replies. `None` once the front has gone.
    calls: Mutex<Option<HashMap<u64, oneshot::Sender<Response>>>>,
    next_call: AtomicU64,
    course: Mutex<Option<Course>>,
}

#[derive(Debug)]
pub(super) struct Response {
    pub(super) reply: Reply,
    pub(super) payload: Bytes,
    pub(super) file: Option<File>,
}

/// The present replay, which the front may cut short at any moment.
#[derive(Debug)]
struct Course {
    nonce: u128,
    position: Position,
    /// The replay may already be on its way to here, so it cannot be cut any sooner.
    claimed: InstructionCount,
}

impl Response {
    pub(super) fn is_success(&self) -> bool {
        matches!(self.reply, Reply::Done | Reply::TrustedFile(_) | Reply::Item(_))
    }
}

impl Front {
    pub(super) fn new(channel: Channel) -> Front {
        let (next_call, course) = Default::default();
        Front { channel, calls: Mutex::new(Some(HashMap::new())), next_call, course }
    }

    /// Returns when the front has gone.
    pub(super) fn listen(&self, orders: &mpsc::Sender<Order>) {
        while let Some(received) = self.channel.receive() {
            match parse(&received.bytes).expect("the front is the same program") {
                (ToExecutor::Run(order), _) => {
                    *lock(&self.course) = match order.task.work {
                        Work::Replay(ReplayOrder { span, .. }) => {
                            let position = Position {
                                phase: Phase::Restoring,
                                at: InstructionCount(0),
                                end: span.end,
                            };
                            Some(Course { nonce: order.nonce, position, claimed: span.start })
                        }
                        _ => None,
                    };
                    _ = orders.send(order);
                }
                (ToExecutor::StopAt(cut), _) => {
                    if let Some(course) = &mut *lock(&self.course) {
                        course.position.end = course.position.end.min(cut.max(course.claimed));
                    }
                    self.report_position();
                }
                (ToExecutor::Echo, _) => self.tell(&FromExecutor::Echo, &[]),
                (ToExecutor::Reply(number, reply), payload) => {
                    let caller = lock(&self.calls).as_mut().and_then(|calls| calls.remove(&number));
                    _ = caller.map(|caller| {
                        caller.send(Response { reply, payload, file: received.file })
                    });
                }
            }
        }
        lock(&self.calls).take();
        lock(&self.course).take();
    }

    /// If the front has gone, nobody is left to mind that the message is lost.
    pub(super) fn tell(&self, message: &FromExecutor, payload: &[u8]) {
        _ = self.channel.send(frame(message, payload, None));
    }

    /// The call is sent at once, so several can be under way before the first is awaited.
    pub(super) fn call(
        &self,
        call: Call,
        payload: &[u8],
    ) -> impl Future<Output = Response> + use<> {
        let (number, (sender, receiver)) =
            (self.next_call.fetch_add(1, Relaxed), oneshot::channel());
        lock(&self.calls).as_mut().map(|calls| calls.insert(number, sender));
        self.tell(&FromExecutor::Call(number, call), payload);
        async {
            let reply = Reply::Failed("the front process has gone".into());
            receiver.await.unwrap_or(Response { reply, payload: Bytes::new(), file: None })
        }
    }

    /// Notes where the replay is, and returns how far toward `goal` it may go.
    pub(super) fn claim(
        &self,
        phase: Phase,
        at: InstructionCount,
        goal: InstructionCount,
    ) -> InstructionCount {
        let Some(course) = &mut *lock(&self.course) else { return at };
        (course.position.phase, course.position.at) = (phase, at);
        let stop = goal.min(course.position.end);
        course.claimed = course.claimed.max(stop);
        stop
    }

    pub(super) fn report_position(&self) {
        // The lock is held while sending, so that an older position never overtakes a newer one.
        if let Some(Course { nonce, position, .. }) = &*lock(&self.course) {
            self.tell(&FromExecutor::Position(*nonce, *position), &[]);
        }
    }
}
