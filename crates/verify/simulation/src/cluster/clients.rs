//! The queries, their successive coordinators, and the check of every row against the oracle.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use contrail_query::Row;
use contrail_scheduler::{
    Admission, Answer, EpochView, Failure, Fence, NodeId, Owner, Progress, QueryId,
};
use rand::seq::IndexedRandom;

use super::{Cluster, Event};
use crate::Question;

#[derive(Debug)]
pub(super) struct Client {
    question: Question,
    submitted_at: Duration,
    is_acknowledged: bool,
    /// Of the rightful coordinator.
    fence: Fence,
    /// Deposed coordinators run on, until they find out or the query ends.
    readers: BTreeMap<Fence, Reader>,
    ending: Option<Ending>,
    /// From submission to the answer.
    wait: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    Answered,
    Cancelled,
    /// Its coordinator died before acknowledging it.
    Unacknowledged,
    Failed(Failure),
}

#[derive(Debug)]
struct Reader {
    node: NodeId,
    rows_read: usize,
    /// Like the engine, it then does not look again until it is woken.
    is_waiting: bool,
}

/// A query may end in an error only after at least this many faults of a kind that explains it.
const EXCUSES: u64 = 3;

impl Cluster {
    pub fn submit(&mut self, node: NodeId, question: &Question) -> QueryId {
        if !self.subjects.iter().any(|subject| Rc::ptr_eq(subject, &question.subject)) {
            self.subjects.push(question.subject.clone());
        }
        let query = QueryId(self.clients.len() as u128);
        self.clients.push(Client {
            question: question.clone(),
            submitted_at: self.now,
            is_acknowledged: false,
            fence: Fence(0),
            readers: BTreeMap::new(),
            ending: None,
            wait: None,
        });
        self.coordinate(node, Owner { query, fence: Fence(0) }, Admission::Ask);
        query
    }

    /// Hands an acknowledged query to `node`, without telling its coordinator.
    pub fn take_over(&mut self, query: QueryId, node: NodeId) {
        let client = self.client(query);
        assert!(client.is_acknowledged && client.ending.is_none(), "it is not running");
        client.fence.0 += 1;
        let owner = Owner { query, fence: client.fence };
        self.tally.add("takeovers", 1);
        self.coordinate(node, owner, Admission::Granted);
    }

    pub fn cancel(&mut self, query: QueryId) {
        self.end(query, Ending::Cancelled);
    }

    /// Those that are acknowledged and have not ended.
    pub fn running(&self) -> Vec<QueryId> {
        let clients = (0..).map(QueryId).zip(&self.clients);
        let running = clients.filter(|(_, one)| one.is_acknowledged && one.ending.is_none());
        running.map(|(query, _)| query).collect()
    }

    pub fn ending(&self, query: QueryId) -> Option<Ending> {
        self.clients[query.0 as usize].ending.clone()
    }

    /// `None` unless it has been answered.
    pub fn wait(&self, query: QueryId) -> Option<Duration> {
        self.clients[query.0 as usize].wait
    }

    /// What the web page would show, on asking this node.
    pub fn epochs(&self, node: NodeId, query: QueryId) -> Vec<EpochView> {
        self.nodes[&node].peer.epochs(query)
    }

    /// As its rightful coordinator sees it, while that lives.
    pub fn progress(&self, query: QueryId) -> Option<Progress> {
        let Client { readers, fence, .. } = &self.clients[query.0 as usize];
        self.nodes.get(&readers.get(fence)?.node)?.peer.progress(Owner { query, fence: *fence })
    }

    pub fn await_endings(&mut self, limit: Duration) {
        let unended =
            |cluster: &Cluster| cluster.clients.iter().position(|client| client.ending.is_none());
        self.run_until(limit, |cluster| unended(cluster).is_none());
        if let Some(query) = unended(self) {
            let progress = self.progress(QueryId(query as u128));
            panic!("progress: query {query} has not ended within {limit:?}: {progress:?}");
        }
    }

    pub(super) fn take_over_from(&mut self, dead: NodeId) {
        for query in (0..self.clients.len() as u128).map(QueryId) {
            let client = self.client(query);
            if client.readers.get(&client.fence).is_none_or(|reader| reader.node != dead) {
                continue;
            }
            if !client.is_acknowledged {
                self.end(query, Ending::Unacknowledged);
            } else if let Some(&successor) = self.living().choose(&mut self.random) {
                self.take_over(query, successor);
            } else {
                return self.schedule(self.pace.lease, dead, Event::LeaseEnd);
            }
        }
    }

    pub(super) fn wake(&mut self, node: NodeId, owner: Owner) {
        let reader = self.client(owner.query).readers.get_mut(&owner.fence);
        if reader.is_some_and(|reader| std::mem::take(&mut reader.is_waiting)) {
            self.schedule_within(self.pace.read, node, Event::Read(owner));
        }
    }

    pub(super) fn read(&mut self, node: NodeId, owner: Owner) {
        let client = self.client(owner.query);
        let Some(reader) = client.readers.get_mut(&owner.fence) else { return };
        reader.is_waiting = true;
        if !client.is_acknowledged {
            match self.nodes[&node].peer.is_admitted(owner) {
                Ok(true) => self.acknowledge(owner.query),
                Ok(false) => return,
                Err(failure) => return self.take_failure(node, owner, failure),
            }
        }
        match self.with_peer(node, |peer| peer.take_rows(owner)).expect("it was alive") {
            Ok(Answer::Pending) => {}
            Ok(Answer::Rows(rows)) => {
                self.check_rows(owner, &rows.spell_out());
                self.wake(node, owner);
            }
            Ok(Answer::Complete) => self.take_end(node, owner),
            Err(failure) => self.take_failure(node, owner, failure),
        }
    }

    fn coordinate(&mut self, node: NodeId, owner: Owner, admission: Admission) {
        self.trace(format_args!("{node} coordinates {owner:?}"));
        let client = self.client(owner.query);
        client.readers.insert(owner.fence, Reader { node, rows_read: 0, is_waiting: true });
        let (job, layout) = (client.question.job.clone(), client.question.subject.layout());
        self.canvass(node, job.series);
        self.wake(node, owner);
        self.with_peer(node, |peer| peer.coordinate(owner, job, layout, admission));
    }

    fn acknowledge(&mut self, query: QueryId) {
        self.client(query).is_acknowledged = true;
        let wait = self.now - self.client(query).submitted_at;
        self.tally.time("from submission to acknowledgement", wait);
    }

    /// Each row must be the oracle's next, and whole. So none is early, revised, repeated or
    /// skipped, and that holds for deposed coordinators too.
    fn check_rows(&mut self, owner: Owner, rows: &[Row]) {
        self.tally.add("rows checked", rows.len());
        let client = self.client(owner.query);
        let reader = client.readers.get_mut(&owner.fence).expect("it has just read");
        assert!(!rows.is_empty(), "limit: an empty batch of rows");
        for row in rows {
            let expected = client.question.answer.get(reader.rows_read);
            assert!(expected == Some(row), "exactness: {owner:?} gave {row:?}, not {expected:?}");
            reader.rows_read += 1;
        }
    }

    fn take_end(&mut self, node: NodeId, owner: Owner) {
        let client = self.client(owner.query);
        let (read, all) = (client.readers[&owner.fence].rows_read, client.question.answer.len());
        assert!(read == all, "exactness: {owner:?} ended after {read} of {all} rows");
        match owner.fence == client.fence {
            true => self.end(owner.query, Ending::Answered),
            false => self.release(node, owner),
        }
    }

    fn take_failure(&mut self, node: NodeId, owner: Owner, failure: Failure) {
        let Client { is_acknowledged, fence, .. } = *self.client(owner.query);
        let count = |names: &[&str]| names.iter().map(|name| self.tally.count(name)).sum::<u64>();
        let failed_tasks = count(&["fault: a task fails"]);
        let is_excused = match failure {
            Failure::Busy => !is_acknowledged,
            Failure::Superseded => owner.fence < fence,
            Failure::Recording(_) => false,
            Failure::Unavailable(_) => failed_tasks >= EXCUSES,
            Failure::OverBudget(_) => {
                failed_tasks + count(&["fault: summary lost", "fault: no room"]) >= EXCUSES
            }
            Failure::Crashed(_) => failed_tasks >= EXCUSES || count(&["fault: crash"]) >= EXCUSES,
        };
        assert!(is_excused, "failure: nothing excuses this end of {owner:?}: {failure}");
        if owner.fence == fence {
            return self.end(owner.query, Ending::Failed(failure));
        }
        self.tally.add("coordinators superseded", usize::from(failure == Failure::Superseded));
        self.release(node, owner);
    }

    fn end(&mut self, query: QueryId, ending: Ending) {
        self.trace(format_args!("query {} ends: {ending:?}", query.0));
        let name = match &ending {
            Ending::Answered => "queries answered",
            Ending::Cancelled => "queries cancelled",
            Ending::Unacknowledged => "queries lost before acknowledgement",
            Ending::Failed(Failure::Busy) => "queries refused",
            Ending::Failed(Failure::Crashed(reason)) if reason != "injected" => {
                "queries failed by lost workers"
            }
            Ending::Failed(_) => "queries failed by failing tasks",
        };
        self.tally.add(name, 1);
        if ending == Ending::Answered {
            let wait = self.now - self.client(query).submitted_at;
            self.tally.time("from submission to the answer", wait);
            self.client(query).wait = Some(wait);
        }
        let client = self.client(query);
        client.ending = Some(ending);
        for (fence, reader) in std::mem::take(&mut client.readers) {
            self.release(reader.node, Owner { query, fence });
        }
    }

    fn release(&mut self, node: NodeId, owner: Owner) {
        self.client(owner.query).readers.remove(&owner.fence);
        self.with_peer(node, |peer| peer.release(owner));
    }

    fn client(&mut self, query: QueryId) -> &mut Client {
        &mut self.clients[query.0 as usize]
    }
}
