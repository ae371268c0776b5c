//! A run that grows and is followed. The courses are the real ones, and the record in etcd is simulated.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_graph::{
    Volume,
    link::stream::{Budget, MergeJob, Publisher, StoredRoot, Tip},
};
use contrail_machine::{InstructionCount, Span};
use contrail_plans::stream::{Assignment, Chore, Course, Goal, Halt, Means, Merged, Settings};
use contrail_scheduler::{
    Admission, Answer, Blob, ExecutorId, Failure, JobId, NodeId, Peer, QueryId,
};
use rand::Rng;

use super::{Cluster, followers::Resident};
use crate::Question;

#[derive(Debug)]
pub(super) struct Stream {
    /// Only its run and its policy matter.
    pub(super) question: Question,
    settings: Settings,
    expires: bool,
    goal: Goal,
    /// What is published, and how often that has changed.
    tip: Tip,
    revision: u64,
    needless: Vec<String>,
    /// A node that has been paused finds out only later that it has a successor.
    pub(super) fronts: BTreeMap<NodeId, Front>,
    /// When any of those was last heard of.
    tended_at: Option<Duration>,
    is_finished: bool,
    pub(super) findings: Vec<Volume>,
    pub(super) residents: BTreeMap<(NodeId, ExecutorId), Resident>,
}

/// What the engine of the node that follows the run would hold.
#[derive(Debug)]
pub(super) struct Front {
    pub(super) course: Course,
    /// Of the record that it has found or last written.
    revision: u64,
    pub(super) following: Option<JobId>,
    wave: Option<JobId>,
    merging: Vec<(JobId, MergeJob)>,
}

enum News {
    Nothing,
    Found(Bytes),
    Ended,
}

/// As in the node.
const LEASE: Duration = Duration::from_secs(2);
const LOGGER_BYTES: usize = 4 << 20;

impl Cluster {
    /// The question's run is followed from now on, and grows when it is told to.
    pub fn follow(&mut self, question: &Question, epoch_instructions: u64, expires: bool) {
        let budget = Budget { bytes_per_recorded_byte: 0, spare_bytes: u64::MAX };
        let goal = Goal {
            length: question.subject.recording,
            span: Span::new(0, 0),
            kept_from: InstructionCount(0),
            recorded_bytes_per_instruction: 0.0,
            seconds_per_instruction: 0.0,
            is_awaited: false,
            is_last: false,
        };
        self.stream = Some(Stream {
            question: question.clone(),
            settings: Settings { epoch_instructions, budget },
            expires,
            goal,
            tip: Tip::default(),
            revision: 0,
            needless: Vec::new(),
            fronts: BTreeMap::new(),
            tended_at: None,
            is_finished: false,
            findings: Vec::new(),
            residents: BTreeMap::new(),
        });
    }

    /// If a run is followed, it grows a little, and at least to `end`.
    pub(crate) fn grow_run(&mut self, end: InstructionCount) {
        let Some(Stream { question, settings, expires, goal, tip, .. }) = &mut self.stream else {
            return;
        };
        let more = self.random.random_range(0..2 * settings.epoch_instructions);
        goal.span.end.0 = end.0.max(goal.span.end.0 + more).min(question.subject.instructions());
        goal.is_awaited ^= self.random.random_ratio(1, 4);
        if *expires && self.random.random_ratio(1, 4) {
            goal.kept_from.0 = goal.kept_from.0.max(self.random.random_range(0..=tip.span().end.0));
            goal.span.start = goal.kept_from;
        }
    }

    /// The followed run grows by exactly so much, and nobody asks about it.
    pub fn extend_run(&mut self, instructions: u64) {
        self.stream.as_mut().expect("a run is followed").goal.span.end.0 += instructions;
    }

    /// Queries wait for the followed run from now on.
    pub fn await_follower(&mut self) {
        self.stream.as_mut().expect("a run is followed").goal.is_awaited = true;
    }

    /// How many instructions of the followed run its graph lacks.
    pub fn follower_lag(&self) -> u64 {
        self.stream.as_ref().map_or(0, |stream| stream.goal.span.end.0 - stream.tip.span().end.0)
    }

    pub fn follower(&self) -> Option<NodeId> {
        self.stream.as_ref()?.fronts.keys().copied().find(|node| self.nodes.contains_key(node))
    }

    /// If a run is followed, it ends, and must be linked to its end within `limit`.
    pub fn end_run(&mut self, limit: Duration) {
        self.grow_run(InstructionCount(u64::MAX));
        let Some(stream) = &mut self.stream else { return };
        stream.goal.is_last = true;
        let has_ended = |cluster: &Cluster| {
            cluster.stream.as_ref().is_some_and(|it| it.is_finished && it.fronts.is_empty())
        };
        assert!(self.run_until(limit, has_ended), "progress: the follower does not catch up");
    }

    /// The root of the followed graph, if that answers the question.
    pub(super) fn root_for(&self, question: &Question) -> Option<StoredRoot> {
        let stream =
            self.stream.as_ref().filter(|it| it.question.job.series == question.job.series)?;
        let (root, span) = (stream.tip.root()?, question.job.span());
        (root.span.start <= span.start && span.end <= root.span.end).then(|| root.clone())
    }

    /// At each tick of a node.
    pub(super) fn tend_stream(&mut self, id: NodeId) {
        let Some(mut stream) = self.stream.take() else { return };
        stream.fronts.retain(|node, _| self.nodes.contains_key(node));
        let is_orphan =
            !stream.is_finished && stream.tended_at.is_none_or(|at| self.now - at > LEASE);
        let front = stream.fronts.remove(&id).or_else(|| {
            self.tally.add("followers begun", usize::from(is_orphan));
            is_orphan.then(|| Front {
                course: Course::new(stream.tip.clone(), stream.goal, stream.settings),
                revision: stream.revision,
                following: None,
                wave: None,
                merging: Vec::new(),
            })
        });
        if let Some(mut front) = front {
            let is_deposed = front.revision != stream.revision;
            self.tally.add("followers deposed", usize::from(is_deposed));
            let outcome = (!is_deposed).then(|| self.direct(id, &mut front, &mut stream));
            if let Some(Err(halt)) = &outcome {
                let is_passing =
                    matches!(halt, Halt::Failed(failure) if !matches!(failure, Failure::Graph(_)));
                assert!(is_passing, "failure: nothing excuses this end of a follower: {halt:?}");
            }
            if outcome == Some(Ok(())) && !stream.is_finished {
                stream.tended_at = Some(self.now);
                stream.fronts.insert(id, front);
            } else {
                let merging = front.merging.into_iter().map(|(job, _)| job);
                for job in merging.chain(front.wave).chain(front.following) {
                    self.with_peer(id, |peer| peer.release(job));
                }
            }
        }
        // A node also waits for some seconds. Here nothing may rely on that.
        if !stream.needless.is_empty() && !self.is_graph_read() {
            let objects = &self.graphs[&stream.question.job.series].objects;
            self.tally.add("needless objects deleted", stream.needless.len());
            stream.needless.drain(..).for_each(|name| _ = objects.contents().remove(&name));
            let publisher = Publisher::resume(stream.tip.clone(), objects);
            let needed = Vec::from_iter(publisher.expect("exactness: a tip is damaged").objects());
            let is_whole = needed.iter().all(|name| objects.contents().contains_key(name));
            assert!(is_whole, "exactness: the tip lacks an object");
        }
        self.stream = Some(stream);
    }

    fn direct(&mut self, id: NodeId, front: &mut Front, stream: &mut Stream) -> Result<(), Halt> {
        if front.course.goal() != stream.goal {
            front.course.aim(stream.goal, self.now);
        }
        if let Some(needless) = front.course.take_needless() {
            let [before, after] = [&stream.tip, front.course.tip()].map(Tip::span);
            assert!(before.end <= after.end, "exactness: a tip goes back");
            assert!(after.start <= stream.goal.kept_from, "exactness: what is kept has expired");
            self.tally
                .add("tips that lack an earlier part", usize::from(before.start < after.start));
            (stream.tip, stream.revision) = (front.course.tip().clone(), stream.revision + 1);
            front.revision = stream.revision;
            stream.needless.extend(needless);
        }
        stream.is_finished |= stream.goal.is_last && front.course.is_at_rest(self.now);
        self.take_news(id, front, stream)?;
        front.course.judge()?;
        let cores = self.with_peer(id, |peer| peer.cores_for_query()).ok_or_else(crashed)?;
        front.course.note_cores(cores);
        if let Some(shift) = front.course.begin_shift(self.now) {
            if let Some(starved) = front.following.take() {
                self.with_peer(id, |peer| peer.release(starved));
            }
            front.following = Some(self.assign(id, &shift, stream)?);
        }
        if let Some(wave) = front.course.begin_wave(self.now)
            && let Some(less_urgent) = front.wave.replace(self.assign(id, &wave, stream)?)
        {
            self.with_peer(id, |peer| peer.release(less_urgent));
        }
        if let Some(merge) = front.course.begin_merge() {
            let Chore::Merge(job) = &merge.chore else { unreachable!("it is a merge") };
            front.merging.push((self.assign(id, &merge, stream)?, job.clone()));
        }
        Ok(())
    }

    fn take_news(&mut self, id: NodeId, front: &mut Front, stream: &Stream) -> Result<(), Failure> {
        if let Some(job) = front.following
            && let News::Ended = self.news_of(id, job)?
        {
            front.following = None;
            front.course.end_shift();
        }
        if let Some(job) = front.wave
            && let News::Found(text) = self.news_of(id, job)?
        {
            self.with_peer(id, |peer| peer.release(job));
            self.tally.add("backlogs linked in waves", 1);
            front
                .course
                .note_wave(&text, Duration::ZERO, self.now)
                .expect("exactness: a tip is malformed");
            front.wave = None;
        }
        for place in (0..front.merging.len()).rev() {
            if let News::Found(text) = self.news_of(id, front.merging[place].0)? {
                let found = u32::from_le_bytes(text[..].try_into().expect("it is one finding"));
                let volume = stream.findings[found as usize].clone();
                let (done, job) = front.merging.remove(place);
                self.with_peer(id, |peer| peer.release(done));
                self.tally.add("volumes merged", 1);
                front.course.note_merged(Merged { job, volume });
            }
        }
        Ok(())
    }

    /// A job that has ended is released.
    fn news_of(&mut self, id: NodeId, job: JobId) -> Result<News, Failure> {
        match self.nodes.get(&id).ok_or_else(crashed)?.peer.answer(job)? {
            Answer::Pending => Ok(News::Nothing),
            Answer::Parts(parts) => {
                let Blob::Inline(text) = &parts[0].text else { unreachable!("it is short") };
                self.with_peer(id, |peer| peer.take_answer(job, parts[0].end()));
                Ok(News::Found(text.clone()))
            }
            Answer::Complete => {
                self.with_peer(id, |peer| peer.release(job));
                Ok(News::Ended)
            }
        }
    }

    fn assign(
        &mut self,
        id: NodeId,
        assignment: &Assignment,
        stream: &Stream,
    ) -> Result<JobId, Failure> {
        let means = Means { folder: id.to_string(), logger_bytes: LOGGER_BYTES, memory_bytes: 0 };
        self.introduce(id, &stream.question);
        let job =
            assignment.job(stream.question.job.series, &self.layout_of(&stream.question), &means);
        self.canvass(id, job.series);
        // No client's query has such a number.
        let query = QueryId(self.random.random::<u128>() | 1 << 127);
        let submit =
            |peer: &mut Peer| peer.submit(query, Arc::new(job.into_spec()), Admission::Granted, 0);
        self.with_peer(id, submit).ok_or_else(crashed)
    }
}

fn crashed() -> Failure {
    Failure::Unavailable("the node has crashed".into())
}
