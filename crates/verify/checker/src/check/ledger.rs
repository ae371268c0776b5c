//! The history, sorted by what each exchange was about.

use std::collections::BTreeMap;

use crate::corpus::Corpus;
use crate::fault_log::Fault;
use crate::history::{Exchange, Inquiry, Mark, Reply, Request, Seconds, State, Status, Submission};
use crate::node_logs::StoreOutage;

#[derive(Debug)]
pub(super) struct Ledger<'a> {
    pub corpus: &'a Corpus,
    pub history: &'a [Exchange],
    pub faults: &'a [Fault],
    pub store_outages: &'a [StoreOutage],
    /// Every attempt at each submission.
    pub submissions: BTreeMap<Mark, Vec<&'a Exchange>>,
    /// Those that were acknowledged, and those that only a listing showed.
    pub queries: BTreeMap<&'a str, QueryLife<'a>>,
    pub recordings: BTreeMap<&'a str, Vec<&'a Exchange>>,
}

#[derive(Debug)]
pub(super) struct QueryLife<'a> {
    pub submission: &'a Submission,
    pub oracle: &'a str,
    /// When its first attempt began.
    pub submitted: Seconds,
    pub acknowledged: Option<&'a Exchange>,
    /// The requests that name it.
    pub exchanges: Vec<&'a Exchange>,
    /// Each status that was seen, in the order of arrival.
    pub statuses: Vec<(&'a Exchange, &'a Status)>,
}

impl<'a> Ledger<'a> {
    pub(super) fn new(
        corpus: &'a Corpus,
        history: &'a [Exchange],
        faults: &'a [Fault],
        store_outages: &'a [StoreOutage],
    ) -> Self {
        let mut ledger = Ledger {
            corpus,
            history,
            faults,
            store_outages,
            submissions: BTreeMap::new(),
            queries: BTreeMap::new(),
            recordings: BTreeMap::new(),
        };
        for exchange in history {
            if let Request::Submit(submission) = &exchange.request {
                ledger.submissions.entry(submission.mark).or_default().push(exchange);
            }
            if let Some(recording) = recording_of(&exchange.request) {
                ledger.recordings.entry(recording).or_default().push(exchange);
            }
        }
        for exchange in history {
            match &exchange.reply {
                Reply::Query(status) => ledger.note(exchange, status),
                Reply::Queries(page) => page.iter().for_each(|each| ledger.note(exchange, each)),
                _ => {}
            }
            if let Request::Status { query }
            | Request::Cancel { query }
            | Request::Results { query, .. } = &exchange.request
                && let Some(life) = ledger.queries.get_mut(query.as_str())
            {
                life.exchanges.push(exchange);
            }
        }
        ledger
    }

    /// Whether a client had asked to delete the recording by then.
    pub(super) fn may_be_deleted(&self, recording: &str, time: Seconds) -> bool {
        self.recordings.get(recording).into_iter().flatten().any(|exchange| {
            matches!(exchange.request, Request::Delete { .. })
                && exchange.began <= time
                && !matches!(exchange.reply.code(), Some("recording_in_use" | "claim_changed"))
        })
    }

    fn note(&mut self, exchange: &'a Exchange, status: &'a Status) {
        let submitted = match &exchange.request {
            Request::Submit(submission) => Some(submission.mark),
            _ => None,
        };
        let known = self.queries.get(status.id.as_str()).map(|life| life.submission.mark);
        let attempts =
            known.or(submitted).or(status.mark).and_then(|mark| self.submissions.get(&mark));
        // A listing also shows other people's queries.
        let Some(attempts) = attempts else { return };
        let Request::Submit(submission) = &attempts[0].request else { return };
        let life = self.queries.entry(&status.id).or_insert_with(|| QueryLife {
            submission,
            oracle: self.corpus.runs[submission.run].questions[submission.question]
                .answer_at(submission.length),
            submitted: attempts.iter().map(|attempt| attempt.began).fold(f64::MAX, f64::min),
            acknowledged: None,
            exchanges: Vec::new(),
            statuses: Vec::new(),
        });
        life.acknowledged = life.acknowledged.or(submitted.map(|_| exchange));
        life.statuses.push((exchange, status));
    }
}

impl<'a> QueryLife<'a> {
    /// The first status that showed it ended, and when that arrived.
    pub(super) fn end(&self) -> Option<(Seconds, &'a Status)> {
        let ended = self.statuses.iter().find(|(_, status)| status.state != State::Running);
        ended.map(|(exchange, status)| (exchange.ended, *status))
    }

    /// Whether its answer is computed as it is read, and so is not stored.
    pub(super) fn is_on_demand(&self) -> bool {
        self.statuses.iter().any(|(_, status)| status.is_on_demand)
    }

    /// Whether the graph gave the end of its answer.
    pub(super) fn is_answered_from_graph(&self) -> bool {
        self.statuses.iter().any(|(_, status)| status.state == State::Done && status.reads_graph())
    }

    /// From the first attempt to submit it until its client had the whole answer.
    pub(super) fn wait(&self) -> Option<Seconds> {
        let client = &self.acknowledged?.client;
        let complete = self.exchanges.iter().find(|exchange| {
            matches!(&exchange.reply, Reply::Rows(rows) if rows.is_complete())
                && exchange.client == *client
        });
        Some(complete?.ended - self.submitted)
    }
}

fn recording_of(request: &Request) -> Option<&str> {
    match request {
        Request::Save { recording, .. }
        | Request::Fetch { recording, .. }
        | Request::FindClaim { recording }
        | Request::Delete { recording }
        | Request::Link { recording, .. }
        | Request::Unlink { recording, .. }
        | Request::Explain(Inquiry { recording, .. })
        | Request::Search(Inquiry { recording, .. })
        | Request::Submit(Submission { recording, .. }) => Some(recording),
        _ => None,
    }
}
