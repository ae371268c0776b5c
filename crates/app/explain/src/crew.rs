//! Shares the legs of one explanation among this machine's cores and those of other nodes.
//!
//! Tracing a leg is a pure function, so a helper that refuses, fails or is slow costs only time:
//! its core is not asked again, and the leg goes to the next free one.

use std::{fmt, time::Duration};

use contrail_engine::{Engine, Leg};
use contrail_query::Policy;
use contrail_recording::RecordingId;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};

use crate::{
    Error,
    path::Path,
    stage::{Byte, Subject},
    workshop::Workshop,
};

/// Another node of the same edition.
#[async_trait::async_trait]
pub trait Helper: fmt::Debug + Send + Sync {
    fn cores(&self) -> u32;
    /// What [`Explainer::help`](crate::Explainer::help) returns there, or `None` if that is lost.
    async fn ask(&self, errand: Vec<u8>) -> Option<Vec<u8>>;
}

pub(crate) struct Crew<'a> {
    workshop: &'a Workshop,
    subject: &'a Subject,
    size: usize,
    free: Mutex<mpsc::UnboundedReceiver<Core<'a>>>,
    freed: mpsc::UnboundedSender<Core<'a>>,
}

/// `None` is one of this machine's.
type Core<'a> = Option<&'a dyn Helper>;

#[derive(Serialize, Deserialize)]
struct Errand {
    recording: RecordingId,
    policy: Policy,
    source: Byte,
    sink: Byte,
    leg: Leg,
}

/// A helper gets this long, and time for the leg at a tenth of the usual speed.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
const SLOWEST_INSTRUCTIONS_PER_SECOND: u64 = 20_000_000;

impl<'a> Crew<'a> {
    /// This machine's cores come first, so a value that moved in few epochs troubles no other.
    pub(crate) fn new(
        workshop: &'a Workshop,
        subject: &'a Subject,
        helpers: &'a [Box<dyn Helper>],
    ) -> Crew<'a> {
        let own = std::iter::repeat_n(None, workshop.cores());
        let lent =
            helpers.iter().flat_map(|one| std::iter::repeat_n(Some(&**one), one.cores() as usize));
        let (freed, free) = mpsc::unbounded_channel();
        own.chain(lent).for_each(|core| _ = freed.send(core));
        Crew { workshop, subject, size: free.len(), free: Mutex::new(free), freed }
    }

    pub(crate) fn size(&self) -> usize {
        self.size
    }

    /// `None` if the value does not get through the leg.
    pub(crate) async fn trace(&self, leg: Leg) -> Result<Option<Path>, Error> {
        loop {
            let core = self.free.lock().await.recv().await.expect("the crew holds a sender");
            let outcome = match core {
                None => self.workshop.trace(self.subject, leg).await,
                Some(helper) => match self.delegate(helper, leg).await {
                    Some(path) => Ok(Some(path)),
                    None => continue,
                },
            };
            _ = self.freed.send(core);
            return outcome;
        }
    }

    async fn delegate(&self, helper: &dyn Helper, leg: Leg) -> Option<Path> {
        let Subject { ref recording, policy, source, sink } = *self.subject;
        let errand = Errand { recording: recording.id(), policy, source, sink, leg };
        let asked = helper.ask(postcard::to_stdvec(&errand).expect("writing to memory"));
        let seconds = self.subject.span_of(leg).len() / SLOWEST_INSTRUCTIONS_PER_SECOND;
        let reply =
            tokio::time::timeout(LEAST_PATIENCE + Duration::from_secs(seconds), asked).await;
        postcard::from_bytes(&reply.ok()??).ok()
    }
}

pub(crate) async fn help(engine: &Engine, workshop: &Workshop, errand: &[u8]) -> Option<Vec<u8>> {
    let Errand { recording, policy, source, sink, leg } = postcard::from_bytes(errand).ok()?;
    let subject = Subject { recording: engine.open(recording).await.ok()?, policy, source, sink };
    let span = subject.span_of(leg);
    if span.start.max(span.end) > subject.recording.facts().instructions {
        return None;
    }
    postcard::to_stdvec(&workshop.trace_if_idle(&subject, leg).await?).ok()
}
