//! A node's files, where a fault can reach them, and the real work of the tasks that make them.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    io,
    time::Duration,
};

use bytes::Bytes;
use contrail_graph::{InMemory, Objects, link::stream::Replay};
use contrail_machine::{InstructionCount, Machine, Memory, Span, World};
use contrail_plans::{
    BlockInterval, Grant, Guest, Helpers, Host, HubKeeper, InTurn, Job, LinkOutcome, OutputKind,
    ScoutKit, Sweeper, Work, WorkError, execute, execute_with_guest,
};
use contrail_query::{Observed, Policy};
use contrail_scheduler::{
    Blob, BlobId, Failure, NodeId, Output, ReplayOrder, Saved, Series, Stored, TaskError, bundle,
};
use contrail_summary::{EventTooLarge, Logger, Stretch, Summary};
use contrail_testkit::TrafficWorld;

use crate::{Subject, scouting::Unmapped};

#[derive(Debug)]
pub struct Disk {
    node: NodeId,
    sizes: Sizes,
    pub(crate) files: BTreeMap<BlobId, File>,
    next_id: u64,
}

/// Simulated parts hold text and not sets, so that they can be as small as a test likes. Like real ones,
/// they stand for more bytes than they have: this many times.
pub(crate) const TEXT_STRETCH: u64 = 3;

/// Far smaller than a real node's, so that tiny guests reach every path.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// Of an answer's text.
    pub part_bytes: usize,
    /// An output that is larger than this is a file.
    pub inline_bytes_max: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct File {
    pub(crate) stored: Stored,
    /// `None` once it has gone bad.
    pub(crate) content: Option<Bytes>,
    pub(crate) summary: Option<(Series, Span)>,
}

/// What a task has made, before any of it is written.
#[derive(Debug, Default)]
pub(crate) struct Products {
    /// What is inline here may yet become a file.
    pub(crate) outputs: Vec<(OutputKind, Blob)>,
    pub(crate) link: Option<LinkOutcome>,
}

/// What differs between two runs of one task.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Attempt {
    /// Never the same twice.
    pub(crate) number: u64,
    /// The task [is brief](Host::is_brief) until it has emitted this many.
    pub(crate) brief_outputs: usize,
    /// The task is this much older each time that it looks.
    pub(crate) step: Duration,
    pub(crate) lacks_memory: bool,
}

pub(crate) struct GuestReplay {
    machine: Machine,
    world: TrafficWorld,
}

/// It borrows its thread's logger and memory.
struct LoggedGuest<'a> {
    subject: &'a Subject,
    policy: Policy,
    logger: Option<Box<Logger>>,
    replay: Option<GuestReplay>,
}

pub(crate) struct ReplayError(WorkError);

struct TaskHost<'a> {
    grant: &'a Grant,
    read: &'a dyn Fn(Stored) -> Option<Bytes>,
    objects: &'a InMemory,
    sizes: Sizes,
    attempt: Attempt,
    /// How much more the task may emit.
    room_bytes: Cell<usize>,
    age: Cell<Duration>,
    products: RefCell<Products>,
}

/// A false message can describe billions of rows. A real node suspends a task whose text is not
/// read, but [`Disk::run`] runs it to its end at once.
const RUN_OUTPUT_BYTES_MAX: usize = 1 << 16;

thread_local! {
    // Fresh ones cost more than an epoch does.
    static LOGGER: Cell<Option<Box<Logger>>> = const { Cell::new(None) };
    static SWEEPER: Sweeper = Sweeper::default();
    static MEMORY: Cell<Option<Memory>> = const { Cell::new(None) };
}

impl Default for Sizes {
    fn default() -> Sizes {
        Sizes { part_bytes: 1 << 18, inline_bytes_max: 64 }
    }
}

impl Sizes {
    fn inline_bytes_max(self, kind: OutputKind) -> usize {
        if kind == OutputKind::Note { usize::MAX } else { self.inline_bytes_max }
    }
}

impl Disk {
    pub fn new(node: NodeId, sizes: Sizes) -> Disk {
        Disk { node, sizes, files: BTreeMap::new(), next_id: 0 }
    }

    /// Does a whole task at once, for those who drive a peer without a [`Cluster`](crate::Cluster).
    pub fn run(&mut self, subject: &Subject, grant: &Grant) -> Result<Vec<Output>, TaskError> {
        let logged = grant.task.work.span().filter(|_| grant.task.work.logs_in_bulk());
        if let Some(span) = logged.filter(|it| it.is_empty() || it.end.0 > subject.instructions()) {
            return Err(Failure::Recording(format!("there is no {span}")).into());
        } else if grant.task.work.is_sweep() {
            return Err(Failure::Unavailable("a sweep cannot be done at once".into()).into());
        } else if let Some(span) = logged {
            let mut ends = BTreeSet::from([span.start, span.end]);
            if let Work::Replay(ReplayOrder { cuts, .. }) = &grant.task.work {
                ends.extend(cuts.iter().filter(|cut| (span.start..span.end).contains(cut)));
            }
            return Ok(self.seal(subject, &grant.job, &Vec::from_iter(ends), 1));
        }
        let read = |file| self.read(file);
        let products = self.execute(
            subject,
            grant,
            &read,
            &InMemory::default(),
            Attempt::default(),
            RUN_OUTPUT_BYTES_MAX,
        )?;
        Ok(products.outputs.into_iter().map(|(kind, blob)| self.write(kind, blob)).collect())
    }

    pub(crate) fn read(&self, file: Stored) -> Option<Bytes> {
        self.files.get(&file.id).filter(|own| own.stored == file)?.content.clone()
    }

    pub(crate) fn summaries(&self) -> impl Iterator<Item = (Series, Span, &File)> {
        self.files
            .values()
            .filter_map(|file| file.summary.map(|(series, span)| (series, span, file)))
    }

    /// Makes a summary between each two `cuts`. Each counts as `bytes_each` for an instruction.
    pub(crate) fn seal(
        &mut self,
        subject: &Subject,
        job: &Job,
        cuts: &[InstructionCount],
        bytes_each: u64,
    ) -> Vec<Output> {
        let (series, mut outputs) = (job.series, Vec::new());
        let mut guest = LoggedGuest::new(subject, series.policy);
        guest.restore(HubKeeper::lead_in_start(job, cuts[0])).expect("it cannot fail");
        let mut hubs = HubKeeper::lead_in(job, cuts[0], |hub, until| {
            let (logger, end) = guest.log(hub, until)?;
            Ok((logger.find_hub(end), end))
        })
        .expect("it cannot fail");
        for &end in &cuts[1..] {
            let (logger, _) = guest.log(hubs.take_words(), end).expect("it cannot fail");
            let summary = hubs.seal(logger, end);
            let mut content = Vec::new();
            summary.write_to(&mut content).expect("writing to memory");
            let bytes = summary.span.len() * bytes_each;
            let file = self.insert(content.into(), bytes, Some((series, summary.span)));
            outputs.push(Output::Summary(summary.span, file));
        }
        outputs
    }

    /// The first half of a sweep, with an epoch between each two `cuts`.
    pub(crate) fn make_blocks(
        &self,
        subject: &Subject,
        grant: &Grant,
        cuts: &[InstructionCount],
        attempt: Attempt,
    ) -> (Result<BlockInterval, TaskError>, Products) {
        let span = grant.task.work.span().expect("a sweep has one");
        let (mut guest, mut at) = (LoggedGuest::new(subject, grant.job.query.policy), span.start);
        guest.restore(at).expect("it cannot fail");
        let objects = InMemory::default();
        let host = self.host(grant, &|_| None, &objects, attempt);
        let interval = BlockInterval::make(&grant.job, span, &host, &mut |observed| {
            at = cuts.iter().copied().filter(|&cut| cut > at).min().unwrap_or(span.end);
            Ok(guest.log_observing(observed, Vec::new(), at).make_blocks(at))
        });
        (interval.map_err(TaskError::from), host.products.take())
    }

    /// The second half. `copy` is the frontier's file, if it is in one.
    pub(crate) fn sweep(
        &self,
        grant: &Grant,
        interval: BlockInterval,
        frontier: &Blob,
        copy: Option<Bytes>,
        attempt: Attempt,
    ) -> Result<Products, TaskError> {
        let (read, objects) = (|_| copy.clone(), InMemory::default());
        let host = self.host(grant, &read, &objects, attempt);
        SWEEPER.with(|sweeper| interval.sweep(&grant.job, frontier, sweeper, &host))?;
        Ok(host.products.take())
    }

    /// Does any task that does not run the guest.
    pub(crate) fn execute(
        &self,
        subject: &Subject,
        grant: &Grant,
        read: &dyn Fn(Stored) -> Option<Bytes>,
        objects: &InMemory,
        attempt: Attempt,
        room_bytes: usize,
    ) -> Result<Products, TaskError> {
        let host = self.host(grant, read, objects, attempt);
        host.room_bytes.set(room_bytes);
        match &grant.task.work {
            Work::Scouting { step, inputs } => {
                ScoutKit::new(Unmapped::new(subject)).execute(&grant.job, step, inputs, &host)?;
            }
            work if grant.job.may_run_guest_for_hubs(work) => {
                let mut guest = LoggedGuest::new(subject, grant.job.query.policy);
                execute_with_guest(&grant.job, work, &mut guest, &host)?;
            }
            work => execute(&grant.job, work, &host)?,
        }
        Ok(host.products.take())
    }

    pub(crate) fn write(&mut self, kind: OutputKind, blob: Blob) -> Output {
        kind.of(match blob {
            Blob::Inline(content) if content.len() > self.sizes.inline_bytes_max(kind) => {
                let bytes = content.len() as u64;
                Blob::Stored(self.insert(content, bytes, None))
            }
            blob => blob,
        })
    }

    /// For a summary that an earlier process left.
    pub(crate) fn adopt(&mut self, file: File) -> Stored {
        let stored = self.insert(Bytes::new(), file.stored.bytes, file.summary);
        let stored = Stored { hash: file.stored.hash, ..stored };
        self.files.insert(stored.id, File { stored, ..file });
        stored
    }

    fn host<'a>(
        &self,
        grant: &'a Grant,
        read: &'a dyn Fn(Stored) -> Option<Bytes>,
        objects: &'a InMemory,
        attempt: Attempt,
    ) -> TaskHost<'a> {
        let (room_bytes, (age, products)) = (Cell::new(usize::MAX), Default::default());
        TaskHost { grant, read, objects, sizes: self.sizes, attempt, room_bytes, age, products }
    }

    fn insert(&mut self, content: Bytes, bytes: u64, summary: Option<(Series, Span)>) -> Stored {
        let mut hasher = DefaultHasher::new();
        content.hash(&mut hasher);
        self.next_id += 1;
        let stored = Stored {
            node: self.node,
            id: BlobId(self.next_id),
            bytes,
            hash: hasher.finish().into(),
        };
        self.files.insert(stored.id, File { stored, content: Some(content), summary });
        stored
    }
}

/// Lends `act` a replay that stands at `moment`.
pub(crate) fn replaying<T>(
    subject: &Subject,
    moment: InstructionCount,
    act: impl FnOnce(&mut GuestReplay) -> Result<T, ReplayError>,
) -> Result<T, WorkError> {
    let mut replay = GuestReplay::at(subject, moment);
    let outcome = act(&mut replay);
    MEMORY.set(Some(replay.machine.memory));
    outcome.map_err(|error| error.0)
}

impl GuestReplay {
    fn at(subject: &Subject, moment: InstructionCount) -> GuestReplay {
        let guest = &subject.guest;
        let (mut machine, mut world) =
            MEMORY.take().map_or_else(|| guest.start(), |memory| guest.start_in(memory));
        _ = machine.run(moment, &mut world, &mut ());
        GuestReplay { machine, world }
    }
}

impl LoggedGuest<'_> {
    fn new(subject: &Subject, policy: Policy) -> LoggedGuest<'_> {
        LoggedGuest { subject, policy, logger: LOGGER.take(), replay: None }
    }

    fn log_observing(
        &mut self,
        observed: &Observed,
        hub: Vec<Stretch>,
        until: InstructionCount,
    ) -> &mut Logger {
        let GuestReplay { machine, world } = self.replay.as_mut().expect("it has been restored");
        let logger = self.logger.get_or_insert_default();
        logger.begin(machine, self.policy, observed, 1 << 30);
        logger.assume_hub(hub);
        log_until(until, machine, world, logger);
        logger
    }

    fn give_back_memory(&mut self) {
        self.replay.take().into_iter().for_each(|replay| MEMORY.set(Some(replay.machine.memory)));
    }
}

impl Guest for LoggedGuest<'_> {
    fn restore(&mut self, at: InstructionCount) -> Result<(), TaskError> {
        self.give_back_memory();
        self.replay = Some(GuestReplay::at(self.subject, at));
        Ok(())
    }

    fn log(
        &mut self,
        hub: Vec<Stretch>,
        until: InstructionCount,
    ) -> Result<(&mut Logger, InstructionCount), TaskError> {
        Ok((self.log_observing(&Observed::Outputs, hub, until), until))
    }
}

impl Drop for LoggedGuest<'_> {
    fn drop(&mut self) {
        self.give_back_memory();
        LOGGER.set(self.logger.take());
    }
}

impl Replay for GuestReplay {
    type Error = ReplayError;

    fn machine(&self) -> &Machine {
        &self.machine
    }

    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Result<(), ReplayError> {
        _ = self.machine.run(until, &mut self.world, logger);
        Ok(())
    }

    fn skip(&mut self, until: InstructionCount) -> Result<(), ReplayError> {
        _ = self.machine.run(until, &mut self.world, &mut ());
        Ok(())
    }

    fn fork(&self) -> Result<GuestReplay, ReplayError> {
        let memory = Memory::new().expect("limit: the host has no room for a guest");
        Ok(GuestReplay { machine: self.machine.fork(memory), world: self.world.clone() })
    }
}

impl From<contrail_graph::Error> for ReplayError {
    fn from(error: contrail_graph::Error) -> ReplayError {
        ReplayError(error.into())
    }
}

impl From<EventTooLarge> for ReplayError {
    fn from(_: EventTooLarge) -> ReplayError {
        unreachable!("a random guest's inputs are small")
    }
}

fn log_until(
    end: InstructionCount,
    machine: &mut Machine,
    world: &mut impl World,
    logger: &mut Logger,
) {
    while machine.cpu.instructions < end {
        let now = machine.cpu.instructions.0;
        _ = machine.run(InstructionCount(now + Logger::STRIDE).min(end), world, logger);
        assert!(machine.cpu.instructions.0 > now, "limit: {end} is past the run's end");
        assert!(logger.tidy().expect("a random guest's inputs are small"));
    }
}

impl Host for TaskHost<'_> {
    fn open(&self, file: Stored) -> Result<Bytes, TaskError> {
        (self.read)(file).ok_or(TaskError::Missing(file))
    }

    fn open_summary(&self, file: Stored) -> Result<Summary, TaskError> {
        Summary::from_bytes(self.open(file)?).map_err(|_| TaskError::Missing(file))
    }

    fn open_item(&self, file: Stored, index: u32) -> Result<Bytes, TaskError> {
        bundle::cut(&self.open(file)?, index).ok_or(TaskError::Missing(file))
    }

    fn emit(&self, kind: OutputKind, bytes: &[u8]) -> io::Result<()> {
        let text = match kind {
            // A few bytes of sets can stand for more text than fits in memory.
            OutputKind::Text { length } if length > self.room_bytes.get() as u64 => {
                return Err(io::ErrorKind::StorageFull.into());
            }
            OutputKind::Text { length } => {
                let text = contrail_query::sets::to_text(bytes)?;
                assert_eq!(text.len() as u64, length, "exactness: a part miscounts its text");
                Some(text)
            }
            _ => None,
        };
        let bytes = text.as_deref().unwrap_or(bytes);
        let left = self.room_bytes.get().checked_sub(bytes.len());
        self.room_bytes.set(left.ok_or(io::ErrorKind::StorageFull)?);
        let outputs = &mut self.products.borrow_mut().outputs;
        let blob = |bytes| Blob::Inline(Bytes::copy_from_slice(bytes));
        match kind {
            OutputKind::Text { .. } => {
                outputs.extend(bytes.chunks(self.sizes.part_bytes).map(|part| {
                    (OutputKind::Text { length: part.len() as u64 * TEXT_STRETCH }, blob(part))
                }))
            }
            _ => outputs.push((kind, blob(bytes))),
        }
        Ok(())
    }

    fn emit_saved(&self, saved: Saved) {
        self.products.borrow_mut().outputs.push((OutputKind::Result, Blob::Saved(saved, None)));
    }

    fn objects(&self) -> &dyn Objects {
        self.objects
    }

    fn fresh_folder(&self) -> String {
        self.attempt.number.to_string()
    }

    fn publish(&self, outcome: LinkOutcome) -> Result<(), TaskError> {
        self.products.borrow_mut().link = Some(outcome);
        Ok(())
    }

    fn helpers(&self) -> &dyn Helpers {
        &InTurn { parts: 3 }
    }

    fn memory_bytes(&self) -> u64 {
        if self.attempt.lacks_memory { 0 } else { self.grant.memory_bytes.min(1 << 30) }
    }

    fn memory_may_grow(&self) -> bool {
        false
    }

    fn is_brief(&self) -> bool {
        self.products.borrow().outputs.len() < self.attempt.brief_outputs
    }

    fn age(&self) -> Duration {
        self.age.update(|age| age + self.attempt.step);
        self.age.get()
    }

    fn part_bytes(&self) -> usize {
        self.sizes.part_bytes
    }
}
