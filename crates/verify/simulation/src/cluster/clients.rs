//! The queries, their successive coordinators, and the check of every byte against the oracle.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_plans::{Choice, Hubs, Job, Method, PlanStatus, make_plan};
use contrail_scheduler::{
    Admission, Answer, Blob, EpochView, Failure, JobId, Layout, Limits, NodeId, Part, Peer,
    Progress, QueryId, Series, TICK, TaskError,
};
use rand::seq::IndexedRandom;

use super::{Cluster, Event};
use crate::Question;
use crate::disk::TEXT_STRETCH;

#[derive(Debug)]
pub(super) struct Client {
    question: Question,
    submitted_at: Duration,
    is_acknowledged: bool,
    /// The job of the rightful coordinator.
    job: Option<JobId>,
    attempt: u32,
    layout: Layout,
    /// Deposed coordinators run on, until the workers stop them or the query ends.
    readers: BTreeMap<JobId, Reader>,
    ending: Option<Ending>,
    /// From submission to the answer.
    wait: Option<Duration>,
    last_progress: Progress,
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
    bytes_read: usize,
    reads_graph: bool,
    awaits_graph: bool,
    /// Its job, if that has taken the place of the question's for the sake of hubs.
    moved: Option<Job>,
    /// Like the engine, it then does not look again until it is woken.
    is_waiting: bool,
}

/// A query may end in an error only after at least this many faults of a kind that explains it.
const EXCUSES: u64 = 3;

impl Cluster {
    pub fn submit(&mut self, node: NodeId, question: &Question) -> QueryId {
        let query = self.add_client(question);
        self.coordinate(node, query, Admission::Ask);
        query
    }

    /// Like a query that is ahead of its run's follower, it only holds a place until [`Cluster::end_waits_for_graphs`].
    pub fn submit_ahead_of_graph(&mut self, node: NodeId, question: &Question) -> QueryId {
        let (query, mut job) =
            (self.add_client(question), self.linked_job(question).expect("it is linked"));
        let Method::Read { parts, .. } = &job.method else { unreachable!("it reads the graph") };
        let cores = self.nodes.values().map(|node| node.limits.cores as usize).sum();
        job.method = Method::AwaitGraph { parts: parts.len().min(cores) };
        self.introduce(node, question);
        self.client(query).job = Some(self.start_reader(node, query, job, Admission::Ask, 0));
        query
    }

    pub fn end_waits_for_graphs(&mut self) {
        for query in (0..self.clients.len() as u128).map(QueryId) {
            let Some((node, job)) = self.coordinator(query) else { continue };
            let client = self.client(query);
            let admission =
                if client.is_acknowledged { Admission::Granted } else { Admission::Ask };
            if client.readers[&job].awaits_graph {
                self.release(node, job);
                self.coordinate(node, query, admission);
            }
        }
    }

    fn add_client(&mut self, question: &Question) -> QueryId {
        let mut question = question.clone();
        question.job.summary_bytes_max = self.summary_bytes_per_query;
        let query = QueryId(self.clients.len() as u128);
        self.clients.push(Client {
            submitted_at: self.now,
            is_acknowledged: false,
            job: None,
            attempt: 0,
            layout: self.layout_of(&question),
            question,
            readers: BTreeMap::new(),
            ending: None,
            wait: None,
            last_progress: Progress::default(),
        });
        query
    }

    /// Hands an acknowledged query to `node`, which its coordinator never learns from etcd.
    pub fn take_over(&mut self, query: QueryId, node: NodeId) {
        let client = self.client(query);
        assert!(client.is_acknowledged && client.ending.is_none(), "it is not running");
        self.tally.add("takeovers", 1);
        self.client(query).attempt += 1;
        self.coordinate(node, query, Admission::Granted);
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

    /// As it was when the query was answered.
    pub fn last_progress(&self, query: QueryId) -> Progress {
        self.clients[query.0 as usize].last_progress
    }

    /// What the web page would show. It takes a moment.
    pub fn epochs(&mut self, query: QueryId) -> Vec<EpochView> {
        let ask = |cluster: &mut Cluster| {
            let (node, job) = cluster.coordinator(query)?;
            cluster.with_peer(node, |peer| peer.epochs(job))?
        };
        ask(self).unwrap_or_else(|| {
            self.run_for(TICK / 10);
            ask(self).unwrap_or_default()
        })
    }

    /// As its rightful coordinator sees it, while that lives.
    pub fn progress(&self, query: QueryId) -> Option<Progress> {
        let (node, job) = self.coordinator(query)?;
        Some(self.nodes.get(&node)?.peer.progress(job))
    }

    pub fn coordinator_node(&self, query: QueryId) -> Option<NodeId> {
        self.coordinator(query).map(|(node, _)| node)
    }

    /// The node that was last chosen to plan it.
    pub fn planner(&self, query: QueryId) -> Option<NodeId> {
        self.decisions.iter().rev().find_map(|(_, own, event)| match event {
            contrail_scheduler::Event::PlannerChosen { node } if *own == query => Some(*node),
            _ => None,
        })
    }

    pub(super) fn series_planned_by(&self, id: NodeId) -> impl Iterator<Item = Series> {
        let chosen = self.decisions.iter().filter(move |(.., event)| {
            matches!(event, contrail_scheduler::Event::PlannerChosen { node } if *node == id)
        });
        let clients =
            chosen.filter_map(|(_, query, _)| self.clients.get(usize::try_from(query.0).ok()?));
        clients.map(|client| client.question.job.series)
    }

    /// Whether any coordinator, rightful or deposed, has a job that reads a graph.
    pub(super) fn is_graph_read(&self) -> bool {
        self.clients.iter().flat_map(|client| client.readers.values()).any(|it| it.reads_graph)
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
            if self.coordinator(query).is_none_or(|(node, _)| node != dead) {
                continue;
            }
            if !self.client(query).is_acknowledged {
                self.end(query, Ending::Unacknowledged);
            } else if let Some(&successor) = self.living().choose(&mut self.random) {
                self.take_over(query, successor);
            } else {
                return self.schedule(self.pace.lease, dead, Event::LeaseEnd);
            }
        }
    }

    pub(super) fn wake(&mut self, node: NodeId, job: JobId) {
        if self.links.contains(&(node, job)) {
            self.schedule(Duration::ZERO, node, Event::Read(job));
        } else if self.reader(job).is_some_and(|reader| std::mem::take(&mut reader.is_waiting)) {
            self.schedule_within(self.pace.read, node, Event::Read(job));
        }
    }

    pub(super) fn read(&mut self, node: NodeId, job: JobId) {
        let Some(reader) = self.reader(job) else { return self.follow_link(node, job) };
        reader.is_waiting = true;
        if !self.client(job.query).is_acknowledged {
            match self.nodes[&node].peer.admission(job) {
                Ok(Some(_)) => self.acknowledge(job.query),
                Ok(None) => return,
                Err(failure) => return self.take_failure(node, job, failure),
            }
        }
        match self.nodes[&node].peer.answer(job) {
            Ok(Answer::Pending) => {}
            Ok(Answer::Parts(_)) if self.unread.contains(&job.query) => {}
            Ok(Answer::Parts(parts)) => {
                self.reader(job).expect("it has just read").is_waiting = false;
                let (wait, text) = match &parts[0].text {
                    Blob::Inline(text) => (Duration::ZERO, Ok(text.clone())),
                    Blob::Stored(file) | Blob::Item(file, _) => {
                        self.fetch(node, *file, Duration::ZERO)
                    }
                    Blob::Saved(..) => panic!("limit: text is saved"),
                };
                self.schedule(wait, node, Event::Fetched(job, parts[0].clone(), text));
            }
            Ok(Answer::Complete) => self.take_end(node, job),
            Err(failure) => self.take_failure(node, job, failure),
        }
    }

    /// Each byte must be the oracle's next. So no row is early, revised, repeated or skipped, and
    /// that holds for deposed coordinators too.
    pub(super) fn take_part(
        &mut self,
        node: NodeId,
        job: JobId,
        part: &Part,
        text: Result<Bytes, TaskError>,
    ) {
        let expected = self.client(job.query).question.answer.clone();
        let Some(reader) = self.reader(job) else { return };
        reader.is_waiting = true;
        match text {
            Ok(text) => {
                let start = (part.offset / TEXT_STRETCH) as usize;
                let end = start + text.len();
                assert!(
                    (start..end).contains(&reader.bytes_read),
                    "exactness: {job:?} skips or repeats"
                );
                assert!(
                    expected.get(start..end) == Some(&text),
                    "exactness: {job:?} gave {text:?} at {start}"
                );
                reader.bytes_read = end;
                self.tally.add("rows checked", text.iter().filter(|&&byte| byte == b'\n').count());
                self.with_peer(node, |peer| peer.take_answer(job, part.end()));
            }
            Err(error) => _ = self.with_peer(node, |peer| peer.fetch_failed(job, error)),
        }
        self.wake(node, job);
    }

    /// Makes a node ready to submit a job about the question's series.
    pub(super) fn introduce(&mut self, node: NodeId, question: &Question) {
        if !self.subjects.iter().any(|subject| Rc::ptr_eq(subject, &question.subject)) {
            self.subjects.push(question.subject.clone());
        }
        self.canvass(node, question.job.series);
    }

    /// Its replays take as long as the pace now says.
    pub(super) fn layout_of(&self, question: &Question) -> Layout {
        Layout { usual_replay_time: self.pace.replay, ..question.job.layout.clone() }
    }

    fn coordinate(&mut self, node: NodeId, query: QueryId, admission: Admission) {
        self.trace(format_args!("{node} coordinates query {}", query.0));
        let question = self.client(query).question.clone();
        self.introduce(node, &question);
        let job = self.linked_job(&question).unwrap_or(question.job);
        self.client(query).job = Some(self.start_reader(node, query, job, admission, 0));
    }

    fn start_reader(
        &mut self,
        node: NodeId,
        query: QueryId,
        mut job: Job,
        admission: Admission,
        bytes_read: usize,
    ) -> JobId {
        let reads_graph = matches!(job.method, Method::Read { .. });
        let awaits_graph = matches!(job.method, Method::AwaitGraph { .. });
        self.tally.add("queries that read a graph", usize::from(reads_graph));
        if job.reads_graph() && !job.is_one_task() {
            self.canvass_for_wide_reads(node);
        }
        let moved = matches!(job.hubs, Hubs::Used { .. } | Hubs::Missed).then(|| job.clone());
        (job.layout, job.attempt) = (self.client(query).layout.clone(), self.client(query).attempt);
        // A node that has just crashed is found out when its lease ends, like any other.
        let mut gone = Peer::new(node, Limits::new(1, 1, 0), make_plan);
        let peer = self.nodes.get_mut(&node).map_or(&mut gone, |node| &mut node.peer);
        let id = peer.submit(
            query,
            Arc::new(job.into_spec()),
            admission,
            bytes_read as u64 * TEXT_STRETCH,
        );
        self.client(query).readers.insert(
            id,
            Reader { node, bytes_read, reads_graph, awaits_graph, moved, is_waiting: true },
        );
        self.wake(node, id);
        self.with_peer(node, |_| ());
        id
    }

    fn coordinator(&self, query: QueryId) -> Option<(NodeId, JobId)> {
        let Client { readers, job, .. } = &self.clients[query.0 as usize];
        job.and_then(|job| Some((readers.get(&job)?.node, job)))
    }

    fn reader(&mut self, job: JobId) -> Option<&mut Reader> {
        self.clients.get_mut(usize::try_from(job.query.0).ok()?)?.readers.get_mut(&job)
    }

    fn acknowledge(&mut self, query: QueryId) {
        self.client(query).is_acknowledged = true;
        let wait = self.now - self.client(query).submitted_at;
        self.tally.time("from submission to acknowledgement", wait);
    }

    fn take_end(&mut self, node: NodeId, job: JobId) {
        let client = self.client(job.query);
        let (read, question) = (client.readers[&job].bytes_read, client.question.clone());
        let (all, is_rightful) = (question.answer.len(), client.job == Some(job));
        assert!(read == all, "exactness: {job:?} ended after {read} of {all} bytes");
        let PlanStatus { choice, has_earned_link } =
            PlanStatus::of(&self.nodes[&node].peer.progress(job));
        let is_link_due = has_earned_link || choice != Some(Choice::Scouts);
        if self.links_after_queries && is_link_due && self.graph(question.job.series).is_none() {
            self.link(node, &question, u64::MAX);
        }
        match is_rightful {
            true => self.end(job.query, Ending::Answered),
            false => self.release(node, job),
        }
    }

    fn take_failure(&mut self, node: NodeId, job: JobId, failure: Failure) {
        let client = self.client(job.query);
        let Reader { bytes_read, reads_graph, .. } = client.readers[&job];
        let (is_acknowledged, is_rightful) = (client.is_acknowledged, client.job == Some(job));
        let moved = client.readers[&job].moved.as_ref();
        if let Some(next) = client.question.job.successor(moved, &failure).filter(|_| !reads_graph)
        {
            self.tally.add("moves to hubs", usize::from(next.series.hubs.is_some()));
            let next = self.start_reader(node, job.query, next, Admission::Granted, bytes_read);
            self.client(job.query)
                .job
                .iter_mut()
                .filter(|it| **it == job)
                .for_each(|it| *it = next);
            return self.release(node, job);
        }
        let count = |names: &[&str]| names.iter().map(|name| self.tally.count(name)).sum::<u64>();
        let failed_tasks = count(&["fault: a task fails"]);
        let is_excused = match failure {
            Failure::Busy => !is_acknowledged,
            Failure::Recording(_) | Failure::StoreFull(_) | Failure::Redirected(_) => false,
            Failure::NodeAway(_) => self.sick.or(self.frozen).is_some(),
            Failure::Superseded => !is_rightful,
            // Two planners that link one series at once can also delete each other's objects.
            Failure::Graph(_) => {
                reads_graph && count(&["fault: block lost", "graphs published"]) > 1
            }
            Failure::Unavailable(_) | Failure::Interrupted(_) | Failure::Crashed(_) => {
                failed_tasks >= EXCUSES
            }
            Failure::OverBudget(_) => {
                failed_tasks + count(&["fault: no room"]) >= EXCUSES || self.fits_nowhere(job.query)
            }
        };
        assert!(is_excused, "failure: nothing excuses this end of {job:?}: {failure}");
        self.tally.add("deposed coordinators stopped", usize::from(failure == Failure::Superseded));
        if is_rightful && !matches!(failure, Failure::Graph(_)) {
            return self.end(job.query, Ending::Failed(failure));
        }
        if is_rightful {
            // As in the engine, the query's own passes go on from the byte that was reached.
            self.tally.add("queries that fell back on their own passes", 1);
            let own_passes = self.client(job.query).question.job.clone();
            self.discard_graph(own_passes.series);
            let next =
                self.start_reader(node, job.query, own_passes, Admission::Granted, bytes_read);
            self.client(job.query).job = Some(next);
        }
        self.release(node, job);
    }

    /// Whether it needs more memory than any living node can give a task, or every such node's disk is small.
    fn fits_nowhere(&self, query: QueryId) -> bool {
        let series = self.clients[query.0 as usize].question.job.series;
        let appetite = self.appetites.get(&query).max(self.replay_appetites.get(&series));
        self.nodes.values().all(|node| {
            appetite.is_some_and(|&bytes| bytes > node.limits.task_memory_bytes())
                || node.limits.scratch_bytes < Limits::new(1, 1, 0).scratch_bytes
        })
    }

    fn end(&mut self, query: QueryId, ending: Ending) {
        self.trace(format_args!("query {} ends: {ending:?}", query.0));
        let name = match &ending {
            Ending::Answered => "queries answered",
            Ending::Cancelled => "queries cancelled",
            Ending::Unacknowledged => "queries lost before acknowledgement",
            Ending::Failed(Failure::Busy) => "queries refused",
            Ending::Failed(_) => "queries failed by failing tasks",
        };
        self.tally.add(name, 1);
        if ending == Ending::Answered {
            let progress = self.progress(query).unwrap_or_default();
            let choice = PlanStatus::of(&progress).choice;
            self.client(query).last_progress = progress;
            self.tally
                .add("queries answered by scouts", usize::from(choice == Some(Choice::Scouts)));
            let is_dense = choice == Some(Choice::SummariesForDenseFlow);
            self.tally.add("dense flows answered by summaries", usize::from(is_dense));
            for hubs in [Choice::SummariesWithHubs, Choice::SummariesForMissedHubs] {
                self.tally.add(hubs.reason(), usize::from(choice == Some(hubs)));
            }
            let has_won = choice == Some(Choice::SummariesWonRace);
            self.tally.add("races won by summaries", usize::from(has_won));
            let wait = self.now - self.client(query).submitted_at;
            self.tally.time("from submission to the answer", wait);
            self.client(query).wait = Some(wait);
        }
        let client = self.client(query);
        client.ending = Some(ending);
        for (job, reader) in std::mem::take(&mut client.readers) {
            self.release(reader.node, job);
        }
    }

    pub(super) fn release(&mut self, node: NodeId, job: JobId) {
        self.client(job.query).readers.remove(&job);
        self.with_peer(node, |peer| peer.release(job));
    }

    fn client(&mut self, query: QueryId) -> &mut Client {
        &mut self.clients[query.0 as usize]
    }
}
