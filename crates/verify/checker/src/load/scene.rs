//! What the clients share with each other, and with whoever aims the faults.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio_util::sync::CancellationToken;

use crate::corpus::Corpus;
use crate::history::{Seconds, Status, Submission};

/// Queries go to the newest few recordings, so that they share replays as real ones do.
const RECORDINGS_IN_USE: usize = 3;
const QUERIES_PER_RECORDING: u64 = 6;
const POLL: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(crate) struct Scene {
    pub corpus: Arc<Corpus>,
    /// Clients then finish what they have begun.
    pub stop: CancellationToken,
    /// No more faults are to begin.
    pub ending: CancellationToken,
    view: Mutex<View>,
}

#[derive(Debug, Default)]
pub(crate) struct View {
    /// The latest status of each running query.
    pub running: HashMap<String, Status>,
    /// The URL from which each query's answer is being read.
    pub streams: HashMap<String, String>,
    /// When the newest query that has been answered was submitted.
    pub newest_answered: Seconds,
    /// The URL that last said that a requested link is under way, until that link ends.
    pub linking_at: Option<String>,
    /// When the newest link that has ended was first requested.
    pub newest_linked: Seconds,
    /// The name of the node that was last seen to follow the service.
    pub follower: Option<String>,
    queries_ended: u64,
    pub uploads_ended: u64,
    recordings: VecDeque<Saved>,
    queries_supplied: u64,
    edition: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Saved {
    pub recording: String,
    pub run: usize,
}

impl View {
    /// What has yet to happen since a moment at which these queries were `running`, and so many uploads had ended.
    pub(crate) fn lacks_for_service(
        &self,
        running: &[String],
        since: Seconds,
        uploads_ended: u64,
    ) -> Vec<String> {
        let stuck = running.iter().filter(|query| self.running.contains_key(*query));
        let mut lacking = Vec::from_iter(stuck.map(|query| format!("query {query} still runs")));
        if self.newest_answered <= since {
            lacking.push("no new query has been answered".into());
        }
        if self.uploads_ended <= uploads_ended {
            lacking.push("no upload has ended".into());
        }
        lacking
    }
}

impl Scene {
    pub(crate) fn new(corpus: Corpus) -> Scene {
        let view = View { edition: rand::random::<u32>().into(), ..View::default() };
        Scene {
            corpus: Arc::new(corpus),
            stop: CancellationToken::new(),
            ending: CancellationToken::new(),
            view: Mutex::new(view),
        }
    }

    pub(crate) fn view(&self) -> MutexGuard<'_, View> {
        self.view.lock().unwrap()
    }

    /// Gives nothing once it is time to stop.
    pub(super) async fn next_submission(&self, cold: bool) -> Option<Submission> {
        let Saved { recording, run } = self.any_recording().await?;
        let question = rand::random_range(0..self.corpus.runs[run].usual_questions());
        Some(Submission::fresh(recording, run, question, cold))
    }

    /// One of those in use, or nothing once it is time to stop.
    pub(super) async fn any_recording(&self) -> Option<Saved> {
        self.wait_for(|view| view.recordings.iter().choose(&mut rand::rng()).cloned()).await
    }

    /// Waits until the queriers could use another recording, or it is time to stop.
    pub(super) async fn wants_recording(&self) -> bool {
        let claim = |view: &mut View| {
            let ahead = RECORDINGS_IN_USE as u64 * QUERIES_PER_RECORDING;
            let is_due =
                view.recordings.is_empty() || view.queries_supplied < view.queries_ended + ahead;
            is_due.then(|| {
                view.queries_supplied =
                    view.queries_supplied.max(view.queries_ended) + QUERIES_PER_RECORDING;
            })
        };
        self.wait_for(claim).await.is_some()
    }

    /// Puts a recording into use, and gives back the one that makes way for it.
    pub(super) fn offer(&self, saved: Saved) -> Option<Saved> {
        let recordings = &mut self.view().recordings;
        recordings.push_back(saved);
        if recordings.len() > RECORDINGS_IN_USE { recordings.pop_front() } else { None }
    }

    pub(super) fn next_edition(&self) -> u64 {
        let mut view = self.view();
        view.edition += 1;
        view.edition
    }

    pub(super) fn query_runs(&self, status: Status) {
        self.view().running.insert(status.id.clone(), status);
    }

    pub(super) fn streams_from(&self, query: &str, node: &str) {
        self.view().streams.insert(query.into(), node.into());
    }

    pub(super) fn query_ended(&self, query: &str) {
        let mut view = self.view();
        view.running.remove(query);
        view.streams.remove(query);
        view.queries_ended += 1;
    }

    pub(super) fn answered(&self, submitted: Seconds) {
        let mut view = self.view();
        view.newest_answered = view.newest_answered.max(submitted);
    }

    pub(super) fn upload_ended(&self) {
        self.view().uploads_ended += 1;
    }

    async fn wait_for<T>(&self, find: impl Fn(&mut View) -> Option<T>) -> Option<T> {
        while !self.stop.is_cancelled() {
            if let Some(found) = find(&mut self.view()) {
                return Some(found);
            }
            tokio::time::sleep(POLL).await;
        }
        None
    }
}
