//! The linked graphs in the store, and the nodes that wait for them to be linked.

use std::{sync::Arc, time::Duration};

use contrail_graph::{
    InMemory,
    link::stream::{Published, Tip},
    read,
};
use contrail_machine::Span;
use contrail_plans::{Backlog, Job, LinkOutcome, Method, SAVED_FOLDER};
use contrail_scheduler::{Admission, Answer, Blob, JobId, NodeId, Progress, QueryId, Series};
use rand::{Rng, seq::IteratorRandom};

use super::Cluster;
use crate::{Question, Tally};

/// One series' folder in the store.
#[derive(Debug, Default)]
pub(super) struct Graph {
    pub(super) objects: InMemory,
    state: Option<LinkOutcome>,
}

impl Graph {
    /// As in the engine, the first graph stays.
    pub(super) fn publish(&mut self, outcome: LinkOutcome, tally: &mut Tally) {
        if matches!(self.state, Some(LinkOutcome::Linked { .. })) {
            return;
        }
        let saved =
            self.objects.contents().keys().filter(|it| it.starts_with(SAVED_FOLDER)).count();
        tally.add("objects that links saved", saved);
        let kept =
            if let LinkOutcome::Linked { objects, .. } = &outcome { &objects[..] } else { &[] };
        self.objects.contents().retain(|name, _| kept.contains(name));
        self.state = Some(outcome);
    }
}

impl Cluster {
    /// Has `node` ask for the question's series to be linked, with this budget.
    pub fn link(&mut self, node: NodeId, question: &Question, bytes_max: u64) -> QueryId {
        self.coordinate_link(node, question, bytes_max, Admission::Ask)
    }

    /// As its coordinator on `node` sees a link. `None` if that has ended, or the node is dead.
    pub(crate) fn link_progress(&self, node: NodeId, link: QueryId) -> Option<Progress> {
        let &(_, job) = self.links.iter().find(|(own, job)| (*own, job.query) == (node, link))?;
        Some(self.nodes.get(&node)?.peer.progress(job))
    }

    pub fn coordinate_link(
        &mut self,
        node: NodeId,
        question: &Question,
        bytes_max: u64,
        admission: Admission,
    ) -> QueryId {
        let job = Job::link(question.job.series, self.layout_of(question), bytes_max);
        let wave_instructions = job.span().len().div_ceil(self.waves_per_link);
        self.submit_link(node, question, job.in_waves_of(wave_instructions), admission)
    }

    /// The link that `node` starts by itself, once it has answered the question.
    pub fn link_unasked(&mut self, node: NodeId, question: &Question) -> QueryId {
        let mut job = Job::link(question.job.series, self.layout_of(question), u64::MAX);
        (job.is_unasked, job.user) = (true, question.job.user);
        self.submit_link(node, question, job, Admission::Ask)
    }

    /// Has `node` ask for waves that extend the series' graph from its tip over `span`, as a follower does.
    pub fn submit_backlog(
        &mut self,
        node: NodeId,
        question: &Question,
        (tip, span): (Tip, Span),
    ) -> JobId {
        let (of, folder) = ((question.job.series, self.layout_of(question)), "stream".to_owned());
        let job = Job::of_backlog(of, span, u64::MAX, Backlog { tip, folder });
        let job = Arc::new(job.in_waves_of(span.len().div_ceil(self.waves_per_link)).into_spec());
        let query = QueryId(self.random.random());
        self.introduce(node, question);
        let id = self.with_peer(node, |peer| peer.submit(query, job, Admission::Granted, 0));
        id.expect("the node is alive")
    }

    /// Waits for the backlog's answer, and deletes what that lists. Queries then read the graph of its tip.
    pub fn await_backlog(
        &mut self,
        node: NodeId,
        id: JobId,
        series: Series,
        limit: Duration,
    ) -> Tip {
        let answer = |cluster: &Cluster| cluster.nodes[&node].peer.answer(id);
        self.run_until(limit, |cluster| answer(cluster) != Ok(Answer::Pending));
        let answer = answer(self);
        let Ok(Answer::Parts(parts)) = &answer else { panic!("failure: a backlog: {answer:?}") };
        let Blob::Inline(text) = &parts[0].text else { panic!("limit: its answer is a file") };
        let Published { tip, needless } = postcard::from_bytes(text).expect("it is well formed");
        self.with_peer(node, |peer| peer.release(id));
        let graph = self.graphs.entry(series).or_default();
        needless.iter().for_each(|name| _ = graph.objects.contents().remove(name));
        let root = tip.root().expect("it has a volume");
        let (manifest, manifest_bytes, objects) = (root.name.clone(), root.len, Vec::new());
        graph.state =
            Some(LinkOutcome::Linked { manifest, manifest_bytes, stored_bytes: 0, objects });
        tip
    }

    fn submit_link(
        &mut self,
        node: NodeId,
        question: &Question,
        mut job: Job,
        admission: Admission,
    ) -> QueryId {
        if let Method::Link { shards, .. } = &mut job.method {
            *shards = self.shards_per_link.unwrap_or(*shards);
        }
        let series = job.series;
        self.introduce(node, question);
        let query = QueryId(
            u128::from_le_bytes(*series.run.first_chunk().expect("it is longer"))
                ^ series.policy as u128,
        );
        let id = self
            .with_peer(node, |peer| peer.submit(query, Arc::new(job.into_spec()), admission, 0));
        if let Some(id) = id {
            self.links.insert((node, id));
            self.follow_link(node, id);
        }
        query
    }

    pub fn graph(&self, series: Series) -> Option<&LinkOutcome> {
        self.graphs.get(&series)?.state.as_ref()
    }

    /// Whether a living node waits for a graph.
    pub fn is_linking(&self) -> bool {
        self.links_under_way() > 0
    }

    /// Those that a living node waits for.
    pub fn links_under_way(&self) -> usize {
        self.links.iter().filter(|(node, _)| self.nodes.contains_key(node)).count()
    }

    /// For news of a job that is a link.
    pub(super) fn follow_link(&mut self, node: NodeId, id: JobId) {
        if self.links.contains(&(node, id))
            && self.nodes.contains_key(&node)
            && self.nodes[&node].peer.answer(id) != Ok(Answer::Pending)
        {
            self.links.remove(&(node, id));
            self.with_peer(node, |peer| peer.release(id));
        }
    }

    /// The job that reads the graph, if there is one with a sound manifest.
    pub(super) fn linked_job(&mut self, question: &Question) -> Option<Job> {
        let root = self.root_for(question);
        let graph = self.graphs.get_mut(&question.job.series)?;
        let (manifest, manifest_bytes) = match (root, graph.state.clone()) {
            (Some(root), _) => (root.name, root.len),
            (_, Some(LinkOutcome::Linked { manifest, manifest_bytes, .. })) => {
                (manifest, manifest_bytes)
            }
            _ => return None,
        };
        let Ok(decoded) = contrail_plans::read_manifest(&manifest, manifest_bytes, &graph.objects)
        else {
            graph.state = None;
            return None;
        };
        let [sources, sinks] = question.ends.map(|end| read::Extent {
            span: end.span,
            events: end.events,
            bytes: end.bytes,
        });
        let mut parts = read::plan(&decoded, &question.job.query, sources, sinks, 8);
        // A tiny guest never needs several parts, so they are halved at random.
        for _ in 0..self.random.random_range(0..6) {
            let Some(index) = (0..parts.len()).choose(&mut self.random) else { break };
            let (mut first, end) = (parts[index].clone(), parts[index].positions.end);
            first.positions.end = self.random.random_range(first.positions.start..=end);
            parts[index].positions.start = first.positions.end;
            parts.insert(index, first);
        }
        if self.pace.reads_have_one_part {
            parts[0].positions.end = parts[parts.len() - 1].positions.end;
            parts.truncate(1);
        }
        let mut job = question.job.clone();
        job.method = Method::Read { manifest, manifest_bytes, parts };
        Some(job)
    }

    pub(super) fn discard_graph(&mut self, series: Series) {
        self.graphs.entry(series).or_default().state = None;
    }

    /// Deletes all that the store has of the series' graph, finished or not.
    pub fn evict_graph(&mut self, series: Series) {
        self.graphs.remove(&series);
    }

    /// Deletes or damages one object of some graph, finished or not.
    pub(super) fn lose_block(&mut self) {
        let Some(graph) = self.graphs.values().choose(&mut self.random) else { return };
        let mut objects = graph.objects.contents();
        let Some(name) = objects.keys().choose(&mut self.random).cloned() else { return };
        let mut bytes = objects.remove(&name).expect("it is listed").to_vec();
        if self.random.random() && !bytes.is_empty() {
            let place = self.random.random_range(0..bytes.len());
            bytes[place] ^= 1;
            objects.insert(name, bytes.into());
        }
    }
}
