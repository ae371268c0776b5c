//! Executors. The work is real, and is done at the moment when its simulated time is up.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use contrail_machine::InstructionCount;
use contrail_plans::{DueOutputs, Grant, OutputKind, ScoutStep, Stage, WaveStep, Work};
use contrail_scheduler::{
    Blob, BlobId, Failure, NodeId, Reads, Stored, TICK, TaskError, TaskId,
    policy::SHORT_TRIAL_COST, tuning::PROBE_LASTS,
};
use contrail_scout::Reason;
use rand::{Rng, seq::IndexedRandom};

use super::{Cluster, Event, Node, followers::Shift, replays::Replay, sweeps::Sweep};
use crate::{disk::Attempt, network::Lane};

/// A task that has been granted and has not ended.
#[derive(Debug)]
pub(super) struct Running {
    pub(super) grant: Grant,
    pub(super) state: State,
    /// When its present state ends, or how long that will take once it is resumed.
    due: Duration,
    is_suspended: bool,
    /// How many times slower it runs, since it shares a core.
    stretch: f64,
    /// Events that carry an older one have been overtaken by a suspension.
    generation: u64,
    pub(super) cpu: Duration,
}

#[derive(Debug)]
pub(super) enum State {
    Replaying(Replay),
    Sweeping(Sweep),
    Following(Box<Shift>),
    /// With its copies of other nodes' files.
    Computing(BTreeMap<(NodeId, BlobId), Bytes>),
    /// It emits these one at a time, and can be suspended or killed in between.
    Emitting(VecDeque<(OutputKind, Blob)>),
    Ending(Result<(), TaskError>),
    /// It is about to fill its reservation, or has and waits for more.
    Outgrowing,
    Stalled,
    Dying,
}

/// As in the engine, a node that has not sent a file in this time is out of reach.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// After this, TCP sends a lost packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// As in the engine, an executor is given up once it should have run for this long, and has not.
const STALL_LIMIT: Duration = Duration::from_secs(3);
/// As in the engine. A longer task stops being brief at any of its outputs.
const BRIEF_TASK_LASTS: Duration = Duration::from_millis(10);
const DYING: Duration = Duration::from_millis(5);

impl Cluster {
    pub(super) fn start_task(&mut self, id: NodeId, grant: Grant) {
        self.trace(format_args!(
            "{id} starts {:?}: {} {:?}",
            grant.id,
            grant.task.work.name(),
            grant.task.work.span()
        ));
        self.tally.add("tasks", 1);
        self.tally.add("scouts", usize::from(grant.task.work.is_scout()));
        self.tally
            .add("passes saved", usize::from(matches!(grant.task.work, Work::SavePass { .. })));
        let prepares = matches!(grant.task.work, Work::Epochs { stage: Stage::Prepare, .. });
        self.tally.add("epochs prepared", usize::from(prepares));
        if let Work::Wave { step, inputs, .. } = &grant.task.work {
            self.tally.add("ties", usize::from(matches!(step, WaveStep::Tie(_))));
            let saved = inputs.iter().filter(|blob| matches!(blob, Blob::Saved(..)));
            self.tally.add("inputs of waves", inputs.len());
            self.tally.add("inputs of waves from the store", saved.count());
        }
        let task = grant.id;
        let (state, time) = self.begin_task(id, &grant);
        let running = Running {
            grant,
            state,
            due: Duration::ZERO,
            is_suspended: false,
            stretch: 1.0,
            generation: 0,
            cpu: Duration::ZERO,
        };
        self.node(id).tasks.insert(task, running);
        self.continue_after(id, task, time);
        if self.pace.shares_cores {
            (1..TICK.div_duration_f64(SHORT_TRIAL_COST / 2) as u32)
                .for_each(|step| self.schedule(SHORT_TRIAL_COST / 2 * step, id, Event::Measure));
        }
    }

    /// Slows a node's running tasks alike, if it has more of them than cores.
    pub(super) fn share_cores(&mut self, id: NodeId) {
        let now = self.now;
        let Some(node) = self.nodes.get_mut(&id).filter(|_| self.pace.shares_cores) else { return };
        let running = node.tasks.values().filter(|running| running.has_core()).count();
        let stretch = (running as f64 / f64::from(node.limits.cores)).max(1.0);
        let mut changed = Vec::new();
        for (&task, running) in &mut node.tasks {
            let is_timed = !matches!(running.state, State::Outgrowing);
            if running.has_core() && is_timed && running.stretch != stretch {
                let left = running.work_left(now);
                (running.cpu, running.stretch) = (running.cpu.saturating_sub(left), stretch);
                changed.push((task, left));
            }
        }
        changed.into_iter().for_each(|(task, left)| self.continue_after(id, task, left));
    }

    fn begin_task(&mut self, id: NodeId, grant: &Grant) -> (State, Duration) {
        let appetite = match grant.task.work.logs_in_bulk() {
            true => self.replay_appetites.get(&grant.job.series),
            false => self.appetites.get(&grant.job_id.query),
        };
        let appetite = appetite.copied();
        let is_reused = !self.node(id).executors.insert(grant.executor);
        let appetite =
            appetite.map(|bytes| bytes + if is_reused { self.leftover_bytes } else { 0 });
        if appetite.is_some_and(|bytes| bytes > grant.memory_bytes) {
            self.tally.add("tasks out of memory", 1);
            let gives_up = State::Ending(Err(TaskError::OutOfMemory));
            (if self.tasks_grow { State::Outgrowing } else { gives_up }, self.pace.step)
        } else if self.sick == Some(id) {
            (State::Ending(Err(Failure::Crashed("sick".into()).into())), self.pace.step)
        } else if self.frozen == Some(id) {
            (State::Stalled, STALL_LIMIT)
        } else if grant.task.work.is_replay() {
            self.begin_replay(id, grant)
        } else if grant.task.work.is_sweep() {
            self.begin_sweep(id, grant)
        } else {
            self.fetch_inputs(id, grant)
        }
    }

    pub(super) fn probe(&mut self, id: NodeId) {
        let (time, has_passed) = match Some(id) {
            node if node == self.sick => (DYING, false),
            node if node == self.frozen => (STALL_LIMIT, false),
            _ => (PROBE_LASTS, true),
        };
        self.schedule(time, id, Event::Probed(has_passed));
    }

    pub(super) fn grow_task(&mut self, id: NodeId, task: TaskId, bytes: u64) {
        self.tally.add("reservations grown", 1);
        let running = self.task(id, task);
        assert!(matches!(running.state, State::Outgrowing), "limit: a task grows unasked");
        running.grant.memory_bytes = bytes;
        let grant = running.grant.clone();
        let (state, time) = self.begin_task(id, &grant);
        self.change_state(id, task, state, time);
    }

    /// For a task that stood still. The new state lasts for `time`.
    pub(super) fn change_state(&mut self, id: NodeId, task: TaskId, state: State, time: Duration) {
        let running = self.task(id, task);
        (running.state, running.due) = (state, time);
        if !running.is_suspended {
            self.continue_after(id, task, time);
        }
    }

    pub(super) fn suspend_task(&mut self, id: NodeId, task: TaskId) {
        let (now, running) = (self.now, self.task(id, task));
        assert!(!running.is_suspended, "limit: a task is suspended twice");
        (running.is_suspended, running.due) = (true, running.work_left(now));
        (running.cpu, running.generation) =
            (running.cpu.saturating_sub(running.due), running.generation + 1);
        self.tally.add("tasks suspended", 1);
    }

    pub(super) fn resume_task(&mut self, id: NodeId, task: TaskId) {
        let running = self.task(id, task);
        assert!(std::mem::take(&mut running.is_suspended), "limit: a running task is resumed");
        let left = running.due;
        self.continue_after(id, task, left);
    }

    pub(super) fn kill_task(&mut self, id: NodeId, task: TaskId) {
        let running = self.task(id, task);
        (running.state, running.is_suspended) = (State::Dying, false);
        let time = self.draw(DYING);
        self.continue_after(id, task, time);
    }

    /// As in the engine, a suspended replay cannot answer.
    pub(super) fn stop_task_at(&mut self, id: NodeId, task: TaskId, cut: InstructionCount) {
        let running = self.task(id, task);
        if let State::Replaying(replay) = &mut running.state {
            replay.stop_at(cut);
            if !running.is_suspended {
                self.schedule(Duration::ZERO, id, Event::Position(task));
            }
        }
    }

    pub(super) fn report_position(&mut self, id: NodeId, task: TaskId) {
        let Some(running) = self.nodes.get(&id).and_then(|node| node.tasks.get(&task)) else {
            return;
        };
        let (blocked, position) = match &running.state {
            State::Replaying(replay) => (replay.waited, Some(replay.position)),
            _ => (Duration::ZERO, None),
        };
        let cpu = running.cpu.saturating_sub(blocked);
        self.with_peer(id, |peer| {
            peer.task_read(task, Reads { blocked, ..Reads::default() });
            peer.task_advanced(task, cpu, position);
        });
    }

    /// As in the engine, a peer learns at each tick what a task has cost so far. A replay reports by itself.
    pub(super) fn report_cpu(&mut self, id: NodeId) {
        let (now, Node { peer, tasks, .. }) = (self.now, self.node(id));
        for (&task, running) in tasks {
            if running.has_core()
                && matches!(running.state, State::Computing(_) | State::Following(_))
            {
                let cpu = running.cpu.saturating_sub(running.work_left(now));
                peer.task_advanced(task, cpu, None);
            }
        }
    }

    pub(super) fn continue_task(&mut self, id: NodeId, task: TaskId, generation: u64) {
        let tasks = &mut self.node(id).tasks;
        let Some(running) = tasks.get_mut(&task).filter(|one| one.generation == generation) else {
            return;
        };
        let grant = running.grant.clone();
        let (mut outputs, mut next) = (Vec::new(), Duration::ZERO);
        let state = match std::mem::replace(&mut running.state, State::Dying) {
            State::Dying => return self.end_task(id, task, Err(TaskError::Preempted), None),
            State::Stalled => {
                self.tally.add("fault: a task fails", 1);
                let failure = Failure::Interrupted("an executor has stalled".into());
                return self.end_task(id, task, Err(failure.into()), None);
            }
            State::Outgrowing => {
                running.state = State::Outgrowing;
                if self.with_peer(id, |peer| peer.task_outgrew(task)) == Some(false) {
                    self.end_task(id, task, Err(TaskError::OutOfMemory), None);
                }
                return;
            }
            State::Ending(Err(TaskError::OutOfMemory)) => {
                return self.end_task(id, task, Err(TaskError::OutOfMemory), None);
            }
            State::Ending(outcome) => {
                let retained =
                    if grant.task.work.logs_in_bulk() { grant.memory_bytes / 2 } else { 1 << 20 };
                return self.end_task(id, task, outcome, Some(retained));
            }
            State::Replaying(replay) => {
                let state;
                (state, next) = self.continue_replay(id, &grant, replay, &mut outputs);
                state
            }
            State::Sweeping(sweep) => {
                let Some((state, time)) = self.continue_sweep(id, &grant, sweep, &mut outputs)
                else {
                    return;
                };
                next = time;
                state
            }
            waiting @ State::Computing(_)
                if grant.task.work.uses_graph() && self.storeless.contains(&id) =>
            {
                next = RETRANSMISSION;
                waiting
            }
            State::Computing(_) if matches!(grant.task.work, Work::Follow { .. }) => {
                let state;
                (state, next) = self.continue_following(id, &grant, None);
                state
            }
            State::Following(shift) => {
                let state;
                (state, next) = self.continue_following(id, &grant, Some(shift));
                state
            }
            State::Computing(copies) => self.compute(id, &grant, &copies),
            State::Emitting(mut rest) => match rest.pop_front() {
                Some((kind, blob)) => {
                    if matches!(kind, OutputKind::Text { .. }) {
                        next = self.pace.write;
                    }
                    outputs.push(self.node(id).disk.write(kind, blob));
                    State::Emitting(rest)
                }
                None => State::Ending(Ok(())),
            },
        };
        self.task(id, task).state = state;
        self.continue_after(id, task, next);
        self.report_position(id, task);
        for output in outputs {
            self.with_peer(id, |peer| peer.task_emitted(task, output));
        }
    }

    /// How long it takes `reader` to get a file, and what it gets.
    pub(super) fn fetch(
        &mut self,
        reader: NodeId,
        file: Stored,
        after: Duration,
    ) -> (Duration, Result<Bytes, TaskError>) {
        let (start, mut waited) = (self.now + after, Duration::ZERO);
        if file.node != reader {
            assert!(
                self.knows(reader, file.node),
                "limit: {reader} lacks the address of {}",
                file.node
            );
            self.tally.add("files fetched", 1);
            let holder = self.nodes.get(&file.node);
            waited =
                holder.map_or(FETCH_TIMEOUT, |holder| holder.paused_until.saturating_sub(start));
            for (link, lane) in
                [((reader, file.node), Lane::Control), ((file.node, reader), Lane::Bulk)]
            {
                while waited < FETCH_TIMEOUT {
                    let delays = self.network.delays(link, lane, start + waited, &mut self.random);
                    waited += delays.first().copied().unwrap_or(RETRANSMISSION);
                    if !delays.is_empty() {
                        break;
                    }
                }
            }
            let patience = FETCH_TIMEOUT.saturating_sub(waited);
            waited += self.network.await_turn(file.node, start + waited, patience);
            self.tally.add("fetches that timed out", usize::from(waited >= FETCH_TIMEOUT));
        }
        match waited < FETCH_TIMEOUT {
            true => {
                (waited, self.nodes[&file.node].disk.read(file).ok_or(TaskError::Missing(file)))
            }
            false => (FETCH_TIMEOUT, Err(TaskError::Unreachable(file))),
        }
    }

    /// With the chance that the weather gives, a failure for this task.
    pub(super) fn injected_failure(
        &mut self,
        id: NodeId,
        grant: &Grant,
        chance: f64,
    ) -> Option<TaskError> {
        if let Some((_, failure)) = self.unwritable.clone().filter(|(node, _)| *node == id) {
            self.tally.add("fault: full disk", 1);
            return Some(failure.into());
        }
        if !self.random.random_bool(chance) {
            return None;
        }
        self.tally.add("fault: a task fails", 1);
        // A task that does not fit in all of the memory never will, so that is no passing fault.
        let may_grow = grant.memory_bytes <= self.nodes[&id].limits.memory_bytes / 2;
        if may_grow && self.random.random_ratio(1, 4) {
            return Some(TaskError::OutOfMemory);
        }
        let kinds = [Failure::Unavailable, Failure::OverBudget, Failure::Crashed];
        Some(kinds.choose(&mut self.random).expect("not empty")("injected".into()).into())
    }

    pub(super) fn task(&mut self, id: NodeId, task: TaskId) -> &mut Running {
        self.node(id)
            .tasks
            .get_mut(&task)
            .expect("limit: an effect names a task that is not running")
    }

    fn fetch_inputs(&mut self, id: NodeId, grant: &Grant) -> (State, Duration) {
        let (mut copies, mut time) = (BTreeMap::new(), Duration::ZERO);
        for file in grant.task.work.files().into_iter().filter(|file| file.node != id) {
            let (wait, outcome) = self.fetch(id, file, time);
            time += wait;
            match outcome {
                Ok(bytes) => _ = copies.insert((file.node, file.id), bytes),
                Err(error) => return (State::Ending(Err(error)), time),
            }
        }
        let longest = self.pace.step * self.slowness_of(id, grant);
        let least = self.pace.least_step.min(longest);
        let work = least + self.draw(longest - least);
        (State::Computing(copies), time + work + self.time_to_scout(grant).unwrap_or_default())
    }

    /// A survey takes none, since it stands in for the write maps that a real recording has.
    fn time_to_scout(&self, grant: &Grant) -> Option<Duration> {
        let Work::Scouting { step: ScoutStep::Scout(order), .. } = &grant.task.work else {
            return None;
        };
        let effort = self
            .scout_efforts
            .get(&grant.job_id.query)
            .filter(|_| order.reason != Reason::Survey)?;
        let subject = self.subject(grant.job.series);
        let replayed = order.span.end.0 - subject.checkpoint_for(order.span).0;
        let part = replayed as f64 / subject.instructions() as f64;
        let replay = self.pace.replay.mul_f64(part / self.pace.plain_speedup);
        Some((self.pace.restore + replay).mul_f64(*effort))
    }

    fn slowness_of(&self, id: NodeId, grant: &Grant) -> u32 {
        let factor = self.costly_passes.get(&grant.job_id.query).copied().unwrap_or(1);
        factor.saturating_mul(self.nodes[&id].slowness)
    }

    fn compute(
        &mut self,
        id: NodeId,
        grant: &Grant,
        copies: &BTreeMap<(NodeId, BlobId), Bytes>,
    ) -> State {
        if let Some(error) =
            self.injected_failure(id, grant, self.network.weather.task_failure / 4.0)
        {
            return State::Ending(Err(error));
        }
        let (series, number) = (grant.job.series, self.scheduled);
        let is_brief = self.pace.step * self.slowness_of(id, grant) <= BRIEF_TASK_LASTS;
        let brief_outputs = if is_brief { usize::MAX } else { number as usize % 16 };
        let subject = self.subject(series).clone();
        let (disk, graph) = (&self.nodes[&id].disk, self.graphs.entry(series).or_default());
        let read =
            |file: Stored| copies.get(&(file.node, file.id)).cloned().or_else(|| disk.read(file));
        match disk.execute(
            &subject,
            grant,
            &read,
            &graph.objects,
            Attempt { number, brief_outputs, ..Attempt::default() },
            usize::MAX,
        ) {
            Ok(products) => {
                let mut due = DueOutputs::of(&grant.job, &grant.task.work);
                let are_due = products.outputs.iter().all(|(kind, _)| due.take(*kind));
                assert!(are_due && due.are_all_made(), "limit: a front would refuse the outputs");
                let has_loaded =
                    matches!(grant.task.work, Work::Wave { step: WaveStep::LoadNames, .. });
                self.tally.add("waves that followed another", usize::from(has_loaded));
                self.tally.add("graphs published", usize::from(products.link.is_some()));
                products
                    .link
                    .into_iter()
                    .for_each(|outcome| graph.publish(outcome, &mut self.tally));
                State::Emitting(products.outputs.into())
            }
            Err(error) => State::Ending(Err(error)),
        }
    }

    fn continue_after(&mut self, id: NodeId, task: TaskId, time: Duration) {
        let (now, running) = (self.now, self.task(id, task));
        running.cpu += time;
        let time = if running.stretch > 1.0 { time.mul_f64(running.stretch) } else { time };
        (running.due, running.generation) = (now + time, running.generation + 1);
        let event = Event::Task(task, running.generation);
        self.schedule(time, id, event);
    }

    fn end_task(
        &mut self,
        id: NodeId,
        task: TaskId,
        outcome: Result<(), TaskError>,
        retained: Option<u64>,
    ) {
        self.trace(format_args!("{id} ends {task:?}: {outcome:?}"));
        self.node(id).tasks.remove(&task);
        self.with_peer(id, |peer| peer.task_ended(task, outcome, retained));
    }
}

impl Running {
    fn work_left(&self, now: Duration) -> Duration {
        let left = self.due.saturating_sub(now);
        if self.stretch > 1.0 { left.div_f64(self.stretch) } else { left }
    }

    pub(super) fn has_core(&self) -> bool {
        !self.is_suspended && !matches!(self.state, State::Dying)
    }
}
