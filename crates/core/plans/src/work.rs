//! What a task is to do, and what the scheduler is told of it.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use contrail_graph::link::Wave;
use contrail_machine::Span;
use contrail_scheduler::{
    Account, Blob, Direction, Failure, Footprint, Home, Profile, ReplayOrder, Stored, TaskKind,
    TaskSpec, tuning::RESERVATION_MIN,
};
use contrail_scout::Reason;
use serde::{Deserialize, Serialize};

use crate::{
    Duty, Job, Method, PassPosition, ScoutStep, Stage, WaveStep, encode,
    tuning::{LEAD_BYTES, QUESTION_INSTRUCTIONS_PER_BYTE, SCOUT_BYTES, SCOUT_BYTES_MIN},
};

pub type Grant = contrail_scheduler::Grant<Job, Task>;

/// A [`TaskSpec`] as its executor needs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub work: Work,
    pub memory_bytes_min: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    Replay(ReplayOrder),
    /// Makes one output for each epoch, or text. A serial stage starts from `carried`. A backward visit may go on to find the
    /// sources of its first epochs.
    Epochs {
        stage: Stage,
        epochs: Vec<EpochInput>,
        carried: Option<Blob>,
    },
    /// Makes a result with the bytes of each of a link's files.
    Copy {
        files: Vec<Blob>,
    },
    /// Copies a link's files to the store, and makes a result for each.
    Save {
        files: Vec<Blob>,
    },
    /// Makes the text of a backward query from the sources of each epoch.
    Merge {
        sources: Vec<Blob>,
    },
    /// Makes the text of one of the job's parts, or of some of its positions, from the linked graph.
    Read {
        part: usize,
        positions: Range<u64>,
    },
    /// Makes the text of one of the job's requests, from the recording or its linked graph.
    Inspect {
        request: usize,
    },
    /// One of the tasks of a query that scouts.
    Scouting {
        step: ScoutStep,
        inputs: Vec<Blob>,
    },
    /// Makes a note of whether the query's flow has a hub.
    TryHubs,
    /// Does one of the job's requests for a stream.
    Follow {
        duty: Duty,
        request: usize,
    },
    /// Replays an interval into blocks, and takes the frontier across them. It starts without that, if it awaits it.
    Sweep {
        span: Span,
        frontier: Option<Blob>,
    },
    /// Puts a frontier and the sweeps' findings before it in one result.
    SavePass {
        position: PassPosition,
        frontier: Blob,
        findings: Vec<Blob>,
    },
    /// Makes text from the findings of sweeps.
    Assemble {
        findings: Vec<Blob>,
    },
    /// One step of a link's wave over so many instructions.
    Wave {
        wave: Box<Wave>,
        instructions: u64,
        step: WaveStep,
        inputs: Vec<Blob>,
    },
    /// Stores the verdict that the graph would be too large.
    GiveUp {
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochInput {
    pub span: Span,
    /// `None` if the stage does not read it.
    pub summary: Option<Stored>,
    /// The outputs of earlier stages at this epoch.
    pub blobs: Vec<Blob>,
    /// A visit must first do the epoch's launch, whose output is left empty above.
    pub is_unlaunched: bool,
}

/// The kinds of the tasks that are no [stage](Stage::kind).
pub(crate) const LOGGING: TaskKind = TaskKind(0);
pub(crate) const SAVING: TaskKind = TaskKind(1);
pub(crate) const OTHER_WORK: TaskKind = TaskKind(2);
pub(crate) const TRYING_HUBS: TaskKind = TaskKind(u8::MAX);

/// Decodes the payloads. That fails only if the task's planner is faulty.
pub fn decode_grant(grant: contrail_scheduler::Grant) -> Result<Grant, Failure> {
    let contrail_scheduler::Grant {
        id,
        job_id,
        job,
        task,
        executor,
        memory_bytes,
        threads,
        read_level,
    } = grant;
    let malformed = |error| Failure::Crashed(format!("a task's order is malformed: {error}"));
    let job = Arc::new(postcard::from_bytes(&job.payload).map_err(malformed)?);
    let mut work = match &task.replay {
        Some(replay) => Work::Replay(replay.clone()),
        None => postcard::from_bytes(&task.payload).map_err(malformed)?,
    };
    work.carried_mut().into_iter().for_each(|carried| carried.clone_from(&task.carried));
    let task = Arc::new(Task { work, memory_bytes_min: task.memory_bytes_min });
    Ok(Grant { id, job_id, job, task, executor, memory_bytes, threads, read_level })
}

impl Work {
    pub fn is_replay(&self) -> bool {
        matches!(self, Work::Replay { .. })
    }

    pub fn is_sweep(&self) -> bool {
        matches!(self, Work::Sweep { .. })
    }

    /// Such work needs a core and much memory, for seconds on end.
    pub fn logs_in_bulk(&self) -> bool {
        self.is_replay() || self.is_sweep()
    }

    pub fn is_scout(&self) -> bool {
        matches!(self, Work::Scouting { step: ScoutStep::Scout(_), .. })
    }

    /// Whether it may read or write a graph.
    pub fn uses_graph(&self) -> bool {
        match self {
            Work::Wave { step, inputs, .. } => {
                step.uses_graph() || inputs.iter().any(|blob| matches!(blob, Blob::Saved(..)))
            }
            Work::Copy { .. } => false,
            Work::Replay { .. } | Work::Epochs { .. } | Work::Merge { .. } | Work::TryHubs => false,
            Work::Sweep { .. } | Work::SavePass { .. } | Work::Assemble { .. } => false,
            _ => true,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Work::Replay { .. } => "replay",
            Work::Epochs { stage, .. } => stage.name(),
            Work::Copy { .. } => "copy",
            Work::Save { .. } => "save",
            Work::Merge { .. } | Work::Assemble { .. } => "merge",
            Work::Sweep { .. } => "sweep",
            Work::TryHubs => "try hubs",
            Work::SavePass { .. } => "save pass",
            Work::Read { .. } => "read graph",
            Work::Inspect { .. } => "inspect",
            Work::Scouting { step: ScoutStep::Scout(_), .. } => "scout",
            Work::Scouting { step: ScoutStep::Cross { .. }, .. } => "cross",
            Work::Scouting { step: ScoutStep::Conclude, .. } => "merge",
            Work::Follow { duty: Duty::Follow, .. } => "follow",
            Work::Follow { duty: Duty::MergeVolumes, .. } => "merge volumes",
            Work::Wave { step, .. } => step.name(),
            Work::GiveUp { .. } => "give up",
        }
    }

    /// The instructions that it is about, if it is about any.
    pub fn span(&self) -> Option<Span> {
        match self {
            Work::Replay(ReplayOrder { span, .. }) | Work::Sweep { span, .. } => Some(*span),
            Work::Scouting { step: ScoutStep::Scout(order), .. } => Some(order.span),
            Work::Wave { step, .. } => step.epoch(),
            Work::Epochs { epochs, .. } => {
                let start = epochs.iter().map(|epoch| epoch.span.start).min()?;
                Some(Span { start, end: epochs.iter().map(|epoch| epoch.span.end).max()? })
            }
            _ => None,
        }
    }

    /// Every file of which it reads all or some, on whichever node. Each comes with the index of an
    /// item if only that is read.
    pub fn reads(&self) -> impl Iterator<Item = (Stored, Option<u32>)> {
        let (epochs, blobs): (&[EpochInput], &[Blob]) = match self {
            Work::Epochs { epochs, carried, .. } => (epochs, carried.as_slice()),
            Work::Sweep { frontier, .. } => (&[], frontier.as_slice()),
            Work::Merge { sources: blobs }
            | Work::SavePass { findings: blobs, .. }
            | Work::Assemble { findings: blobs }
            | Work::Copy { files: blobs }
            | Work::Save { files: blobs }
            | Work::Scouting { inputs: blobs, .. }
            | Work::Wave { inputs: blobs, .. } => (&[], blobs),
            Work::Replay { .. }
            | Work::Read { .. }
            | Work::Inspect { .. }
            | Work::Follow { .. }
            | Work::TryHubs
            | Work::GiveUp { .. } => (&[], &[]),
        };
        let frontier =
            if let Work::SavePass { frontier, .. } = self { Some(frontier) } else { None };
        let blobs =
            blobs.iter().chain(frontier).chain(epochs.iter().flat_map(|epoch| &epoch.blobs));
        let summaries = epochs.iter().filter_map(|epoch| Some((epoch.summary?, None)));
        summaries.chain(blobs.filter_map(|blob| match *blob {
            Blob::Inline(_) | Blob::Saved(..) => None,
            Blob::Stored(file) => Some((file, None)),
            Blob::Item(file, index) => Some((file, Some(index))),
        }))
    }

    pub fn files(&self) -> Vec<Stored> {
        self.reads().map(|(file, _)| file).collect()
    }

    /// The worker that has the largest file of which it reads all. A task that reads only items reads a little everywhere.
    pub(crate) fn home(&self) -> Option<Home> {
        let whole = self.reads().filter_map(|(file, item)| item.is_none().then_some(file));
        let largest = whole.max_by_key(|file| file.bytes)?;
        Some(Home { worker: largest.node, needs_store: self.uses_graph() })
    }

    pub(crate) fn into_spec(mut self, job: &Job) -> TaskSpec {
        let nodes = BTreeSet::from_iter(self.reads().map(|(file, _)| file.node));
        TaskSpec {
            name: self.name().into(),
            span: self.span(),
            reads_from: nodes.into_iter().collect(),
            memory_bytes_min: self.memory_bytes_min(job),
            profile: self.profile(job),
            carried: self.carried_mut().and_then(Option::take),
            payload: encode(&self).into(),
            ..TaskSpec::default()
        }
    }

    fn memory_bytes_min(&self, job: &Job) -> u64 {
        let beside_guest = |bytes| job.layout.guest_bytes.saturating_add(RESERVATION_MIN + bytes);
        match (&job.method, job.replayed_by_read()) {
            (&Method::Follow { memory_bytes, .. }, _) => memory_bytes,
            (_, Some(logged)) => beside_guest(logged.len() / QUESTION_INSTRUCTIONS_PER_BYTE),
            _ if matches!(self, Work::Inspect { .. }) || self.is_scout() || self.logs_lead(job) => {
                beside_guest(0)
            }
            _ => 0,
        }
    }

    fn profile(&self, job: &Job) -> Profile {
        let footprint = if self.is_scout() {
            Footprint::Buffers { least: SCOUT_BYTES_MIN, most: SCOUT_BYTES }
        } else if self.logs_lead(job) {
            Footprint::Buffers { least: LEAD_BYTES, most: LEAD_BYTES }
        } else {
            Footprint::Small
        };
        let (account, needs_store) = (Account::Passes, self.uses_graph() || self.logs_lead(job));
        let usual =
            Profile { kind: OTHER_WORK, account, footprint, needs_store, ..Profile::default() };
        let has_seeds_ahead = |direction: Direction| {
            self.span().is_some_and(|span| {
                direction.beyond(span, job.span()).overlaps(job.seeds(direction))
            })
        };
        match self {
            &Work::Epochs { stage, .. } => Profile {
                kind: stage.kind(),
                is_serial: stage.is_serial(),
                waits_for_reader: stage == Stage::Rows,
                always_hands_over: has_seeds_ahead(stage.direction()),
                ..usual
            },
            Work::Replay(_) => Profile::default(),
            Work::TryHubs => Profile { kind: TRYING_HUBS, ..usual },
            Work::Sweep { .. } => Profile {
                is_serial: true,
                starts_early: true,
                always_hands_over: has_seeds_ahead(job.sweep_direction()),
                ..Profile::default()
            },
            Work::SavePass { .. } => Profile { kind: SAVING, account: Account::Replays, ..usual },
            Work::Assemble { .. } => Profile { account: Account::Replays, ..usual },
            Work::Copy { .. } | Work::Save { .. } => Profile { kind: SAVING, ..usual },
            Work::Wave { step, .. } => {
                Profile { kind: step.kind(), is_serial: step.is_serial(), ..usual }
            }
            Work::Scouting { step, .. } => {
                let is_speculative = matches!(step, ScoutStep::Scout(order) if matches!(order.reason, Reason::Guess(_) | Reason::Likely(_)));
                Profile { account: Account::Forecast, is_speculative, is_bulky: true, ..usual }
            }
            Work::Read { .. } => Profile { footprint: Footprint::Large, ..usual },
            Work::Follow { duty, .. } => Profile { is_serial: *duty == Duty::Follow, ..usual },
            Work::Merge { .. } | Work::Inspect { .. } | Work::GiveUp { .. } => usual,
        }
    }

    /// Whether it is sure to log the run beside the query's seeds. Any other visit gets the memory for that when a hub misses.
    fn logs_lead(&self, job: &Job) -> bool {
        match (self, job.series.hubs) {
            (Work::TryHubs, _) => true,
            (Work::Epochs { stage: Stage::Carry(_), .. }, Some(direction)) => {
                self.span().is_some_and(|span| span.overlaps(job.seeds(direction)))
            }
            _ => false,
        }
    }

    /// What a task of a chain starts from.
    fn carried_mut(&mut self) -> Option<&mut Option<Blob>> {
        match self {
            Work::Epochs { carried, .. } | Work::Sweep { frontier: carried, .. } => Some(carried),
            _ => None,
        }
    }
}
