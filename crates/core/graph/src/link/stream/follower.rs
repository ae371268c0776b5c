//! Logs one epoch after another, in one replay that is never restored again.
//!
//! Only the logging is done here. Each later step takes what the one before has made, on any thread.

use std::{
    collections::VecDeque,
    ops::Range,
    panic::resume_unwind,
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc::channel},
    thread,
};

use contrail_machine::{InstructionCount, Machine, PAGE_SIZE, Span};
use contrail_query::{Observed, Policy};
use contrail_summary::{EventTooLarge, Logger, PageWords, Stretch, Summary, Unsealed};

use super::{Named, Namer, Prepared};
use crate::{
    Error,
    coding::Hash,
    error::ensure,
    link::{
        Layout,
        shards::{PAGE, pages_of},
        transfer::Transfer,
        vertices::mask,
    },
};

/// The replay that a follower logs. It is the caller's, since this crate knows no recordings.
pub trait Replay: Sized + Send {
    type Error: From<Error> + From<EventTooLarge> + Send;

    fn machine(&self) -> &Machine;

    /// Runs until that moment, or until the logger wants a pause.
    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Result<(), Self::Error>;

    /// Runs until that moment with no logger.
    fn skip(&mut self, until: InstructionCount) -> Result<(), Self::Error>;

    /// A second replay that stands where this one does.
    fn fork(&self) -> Result<Self, Self::Error>;
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerSettings {
    pub policy: Policy,
    pub layout: Layout,
    /// An epoch ends early if logging and sealing it would take more.
    pub logger_bytes: usize,
}

/// After an error of any step it is of no more use.
#[derive(Debug)]
pub struct Follower {
    settings: FollowerSettings,
    /// One for each piece of the last [`Follower::log`].
    loggers: Vec<Logger>,
    /// Whether the first has logged the last epoch, and has been told of the clean words before that.
    is_continued: bool,
    /// Whether a logger was full before the last [`Follower::log`] had got to its end. Pieces would then be full sooner still.
    was_full: bool,
    logged_until: InstructionCount,
    naming: Naming,
    /// What the epochs that may not be named yet have written, and where each ends.
    unnamed: VecDeque<(InstructionCount, Vec<Stretch>)>,
    /// The names say nothing of the clean words until they have come so far.
    names_serve_from: InstructionCount,
}

/// A follower's names, for the thread that names its epochs.
#[derive(Clone, Debug)]
pub struct Naming(Arc<Mutex<Names>>);

#[derive(Debug)]
struct Names {
    namer: Namer,
    /// The pages that may have clean words of which the logger does not know.
    pages_to_tell: Vec<u32>,
}

/// An epoch that is ready for [`Logged::seal`].
#[derive(Debug)]
pub struct Logged {
    /// About what the later steps take.
    pub bytes: u64,
    unsealed: Box<Unsealed>,
}

/// An epoch that is ready for [`Layout::write`].
#[derive(Clone, Debug)]
pub struct Epoch {
    pub prepared: Prepared,
    pub named: Named,
}

impl Follower {
    /// Its replay must stand at [`Namer::at`].
    pub fn new(namer: Namer, settings: FollowerSettings) -> Follower {
        let at = namer.at();
        // Only its first epoch tells names that begin within a run whether inputs came before.
        let may_lack_past = at.0 > 0 && namer.chain.names.digest() == Hash::default();
        Follower {
            settings,
            loggers: Vec::new(),
            is_continued: false,
            was_full: false,
            logged_until: at,
            naming: Naming(Arc::new(Mutex::new(Names { namer, pages_to_tell: Vec::new() }))),
            unnamed: VecDeque::new(),
            names_serve_from: InstructionCount(at.0 + u64::from(may_lack_past)),
        }
    }

    /// Where the next epoch starts.
    pub fn logged_until(&self) -> InstructionCount {
        self.logged_until
    }

    /// It must be given every epoch, in order.
    pub fn naming(&self) -> Naming {
        self.naming.clone()
    }

    /// Logs up to `until`, unless the logger is full sooner, and emits the epochs in order.
    ///
    /// With several `pieces` it takes as many threads. The replay then runs ahead plainly, and leaves a fork at the start
    /// of each piece but the last. That is quicker, and costs more: only the first piece knows any clean words.
    pub fn log<R: Replay>(
        &mut self,
        replay: &mut R,
        until: InstructionCount,
        pieces: usize,
        mut emit: impl FnMut(Logged),
    ) -> Result<(), R::Error> {
        let (machine, span) = (replay.machine(), Span { start: self.logged_until, end: until });
        ensure(machine.cpu.instructions == span.start, "the replay is not where the names are")?;
        let guest_bytes = PAGE_SIZE * machine.memory.used_pages().len();
        let most = (1 + self.settings.logger_bytes / guest_bytes.max(1)).min(span.len() as usize);
        let pieces = if self.was_full { 1 } else { pieces.min(most).max(1) };
        self.loggers.resize_with(pieces, Logger::new);
        self.begin(machine);
        self.is_continued &= pieces == 1;

        let Follower { settings, loggers, logged_until, unnamed, .. } = self;
        let mut emit = |logged: Logged| {
            *logged_until = logged.span().end;
            unnamed.push_back((*logged_until, logged.unsealed.written().to_vec()));
            emit(logged);
        };
        match &mut loggers[..] {
            [logger] => log_epoch(logger, replay, until).map(emit)?,
            loggers => log_in_pieces(loggers, replay, span, *settings, &mut emit)?,
        }
        self.was_full = self.logged_until < until;
        Ok(())
    }

    /// Begins the first logger's epoch.
    fn begin(&mut self, machine: &Machine) {
        let FollowerSettings { policy, logger_bytes, .. } = self.settings;
        let logger = &mut self.loggers[0];
        if self.is_continued {
            logger.begin_next(machine, policy, logger_bytes);
        } else {
            logger.begin(machine, policy, &Observed::Outputs, logger_bytes);
        }
        // Clean words only save work, so they are not worth waiting for.
        let names = self.naming.0.try_lock();
        let Some(mut names) = names.ok().filter(|it| it.namer.at() >= self.names_serve_from) else {
            return;
        };
        self.unnamed.retain(|&(end, _)| end > names.namer.at());
        let news = std::mem::take(&mut names.pages_to_tell);
        // The registers are in the first page of locations.
        let all = || machine.memory.used_pages().iter().map(|page| page.number()).chain([0]);
        let mut pages = if self.is_continued { news } else { all().collect() };
        pages.sort_unstable();
        pages.dedup();
        for page in pages {
            logger.assume_clean(page, &clean_words(&names.namer, &self.unnamed, page));
        }
        self.is_continued = true;
    }
}

impl Naming {
    /// Uses up to so many threads.
    pub fn name(&self, prepared: Prepared, threads: usize) -> Result<Epoch, Error> {
        let Names { namer, pages_to_tell } = &mut *self.lock();
        let named = namer.name(&prepared.transfer, threads)?;
        let Transfer { used, retired, .. } = Transfer::decode(&prepared.transfer)?;
        let pages = pages_of(used).chain(pages_of(retired));
        pages_to_tell.extend(pages.map(|page| page[0].start / PAGE));
        Ok(Epoch { prepared, named })
    }

    /// Where the next epoch to be named must start.
    pub fn at(&self) -> InstructionCount {
        self.lock().namer.at()
    }

    pub fn with_namer<T>(&self, act: impl FnOnce(&mut Namer) -> T) -> T {
        act(&mut self.lock().namer)
    }

    fn lock(&self) -> MutexGuard<'_, Names> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Logged {
    pub fn span(&self) -> Span {
        self.unsealed.span()
    }

    pub fn seal(self) -> Summary {
        self.unsealed.seal()
    }
}

/// Logs the epoch that `logger` has begun. It ends at `until`, unless the logger is full sooner.
fn log_epoch<R: Replay>(
    logger: &mut Logger,
    replay: &mut R,
    until: InstructionCount,
) -> Result<Logged, R::Error> {
    let start = replay.machine().cpu.instructions;
    let mut now = start;
    loop {
        let before = now;
        replay.run(until.min(InstructionCount(now.0 + Logger::STRIDE)), logger)?;
        now = replay.machine().cpu.instructions;
        if !logger.tidy()? || now >= until || now == before {
            break;
        }
    }
    ensure(start < now, "the replay stands still")?;
    let bytes = logger.sealing_bytes() as u64;
    Ok(Logged { bytes, unsealed: Box::new(logger.end_epoch(now)) })
}

/// One piece for each logger, of which the first has begun. They share the budget of one.
///
/// A piece is one epoch, so what waits for earlier pieces stays within that budget. If one is full before its end, the
/// later ones are dropped, and its fork becomes the `replay`.
fn log_in_pieces<R: Replay>(
    loggers: &mut [Logger],
    replay: &mut R,
    span: Span,
    settings: FollowerSettings,
    emit: &mut impl FnMut(Logged),
) -> Result<(), R::Error> {
    let count = loggers.len() as u64;
    let end_of = |piece: u64| InstructionCount(span.start.0 + span.len() * (piece + 1) / count);
    let log = |piece: u64, logger: &mut Logger, replay: &mut R| {
        if piece > 0 {
            let FollowerSettings { policy, logger_bytes, .. } = settings;
            logger.begin(replay.machine(), policy, &Observed::Outputs, logger_bytes);
        }
        logger.end_epoch_at(settings.logger_bytes / count as usize);
        log_epoch(logger, replay, end_of(piece))
    };
    let (last, others) = loggers.split_last_mut().expect("there are several");
    let stopped_fork = thread::scope(|scope| {
        let (sender, forks) = channel();
        let replay = &mut *replay;
        let leader = scope.spawn(move || {
            for (piece, logger) in (0..).zip(others) {
                let mut fork = replay.fork()?;
                _ = sender.send(scope.spawn(move || {
                    let logged = log(piece, logger, &mut fork)?;
                    let is_short = logged.span().end < end_of(piece);
                    Ok((logged, is_short.then_some(fork)))
                }));
                replay.skip(end_of(piece))?;
            }
            drop(sender);
            Ok::<_, R::Error>((log(count - 1, last, replay)?, None))
        });
        for piece in forks.into_iter().chain([leader]) {
            let (logged, stopped_fork) =
                piece.join().unwrap_or_else(|panic| resume_unwind(panic))?;
            emit(logged);
            if stopped_fork.is_some() {
                return Ok(stopped_fork);
            }
        }
        Ok::<_, R::Error>(None)
    })?;
    if let Some(fork) = stopped_fork {
        *replay = fork;
    }
    Ok(())
}

/// The names say nothing of what the `unnamed` epochs have written.
fn clean_words(
    namer: &Namer,
    unnamed: &VecDeque<(InstructionCount, Vec<Stretch>)>,
    page: u32,
) -> PageWords {
    let names = &namer.chain.names;
    let mut words = [if names.knows_page(page) { u64::MAX } else { 0 }; _];
    for piece in names.page(page) {
        remove_words(&mut words, piece.start..piece.end());
    }
    let (start, end) = (page * PAGE, (page + 1) * PAGE);
    for (_, written) in unnamed {
        let written = &written[written.partition_point(|stretch| stretch.end <= start)..];
        for stretch in written.iter().take_while(|stretch| stretch.start < end) {
            remove_words(&mut words, stretch.start.max(start)..stretch.end.min(end));
        }
    }
    words
}

/// Removes the words that have any of these locations of their page.
#[inline]
fn remove_words(words: &mut PageWords, locations: Range<u32>) {
    let (mut first, end) = (locations.start / 4, locations.end.div_ceil(4));
    while first < end {
        let next = end.min((first | (u64::BITS - 1)) + 1);
        words[(first / u64::BITS) as usize % words.len()] &= !mask(first..next);
        first = next;
    }
}
