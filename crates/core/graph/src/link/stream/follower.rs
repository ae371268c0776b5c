//! Logs, prepares and names one epoch after another, in one replay that is never restored again.

use std::{ops::Range, panic::resume_unwind, thread};

use contrail_machine::{InstructionCount, Machine};
use contrail_query::{Observed, Policy};
use contrail_summary::{EventTooLarge, Logger, PageWords, Summary};

use super::{Doomed, Named, Namer, Prepared};
use crate::{
    Error,
    error::ensure,
    link::{
        Layout,
        shards::{PAGE, pages_of},
        transfer::Transfer,
        vertices::mask,
    },
};

/// The replay that a follower logs. It is the caller's, since this crate knows no recordings.
pub trait Replay {
    type Error: From<Error> + From<EventTooLarge>;

    fn machine(&self) -> &Machine;

    /// Runs until that moment, or until the logger wants a pause.
    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Result<(), Self::Error>;
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerSettings {
    pub policy: Policy,
    pub layout: Layout,
    /// An epoch ends early if logging and sealing it would take more.
    pub logger_bytes: usize,
}

/// It holds back the newest epoch until the next has shown which of its values are doomed, or until
/// it is told to release it. After an error it is of no more use.
#[derive(Debug)]
pub struct Follower {
    logger: Logger,
    naming: Naming,
    held: Option<Summary>,
}

/// All that can go on beside the logging.
#[derive(Debug)]
struct Naming {
    settings: FollowerSettings,
    namer: Namer,
    /// The epochs after the names and before the one that is held back, with what their successors doom.
    released: Vec<(Summary, Option<Doomed>)>,
    /// The pages that may have clean words of which the logger does not know. `None` before the first epoch.
    pages_to_tell: Option<Vec<u32>>,
}

/// An epoch that is ready for [`Layout::write`], on this thread or another.
#[derive(Clone, Debug)]
pub struct Epoch {
    pub prepared: Prepared,
    pub named: Named,
}

impl Follower {
    /// Its replay must stand at [`Namer::at`].
    pub fn new(namer: Namer, settings: FollowerSettings) -> Follower {
        let naming = Naming { settings, namer, released: Vec::new(), pages_to_tell: None };
        Follower { logger: Logger::new(), naming, held: None }
    }

    /// Where the next epoch starts.
    pub fn logged_until(&self) -> InstructionCount {
        self.unnamed().last().map_or(self.named_until(), |last| last.span.end)
    }

    pub fn named_until(&self) -> InstructionCount {
        self.naming.namer.at()
    }

    pub fn namer(&mut self) -> &mut Namer {
        &mut self.naming.namer
    }

    /// Logs one epoch, which ends at `until` unless the logger is full sooner, and then releases the one that
    /// was held back. Meanwhile another thread does [`Follower::name_released`].
    pub fn log<R: Replay>(
        &mut self,
        replay: &mut R,
        until: InstructionCount,
        emit: impl FnMut(Epoch) + Send,
    ) -> Result<(), R::Error> {
        let start = replay.machine().cpu.instructions;
        ensure(start == self.logged_until(), "the replay is not where the names are")?;
        self.begin(replay.machine());
        let Follower { logger, naming, held } = self;
        let summary = thread::scope(|scope| {
            let naming = scope.spawn(|| naming.name_released(emit));
            let summary = log_and_seal(logger, replay, until);
            naming.join().unwrap_or_else(|panic| resume_unwind(panic))?;
            summary
        })?;
        naming.released.extend(held.take().map(|earlier| (earlier, Some(Doomed::by(&summary)))));
        *held = Some(summary);
        Ok(())
    }

    /// Gives up the epoch that is held back, since somebody is waiting for it.
    pub fn release(&mut self) {
        self.naming.released.extend(self.held.take().map(|held| (held, None)));
    }

    /// Prepares and names the epochs that have been released, and emits them in order.
    pub fn name_released(&mut self, emit: impl FnMut(Epoch)) -> Result<(), Error> {
        self.naming.name_released(emit)
    }

    /// Names an epoch that was [prepared elsewhere](super::prepare_ahead). All earlier ones must be named, and
    /// logging goes on only with a replay that stands at this epoch's end.
    pub fn take(&mut self, prepared: Prepared, threads: usize) -> Result<Epoch, Error> {
        ensure(self.unnamed().next().is_none(), "an earlier epoch is not named")?;
        self.naming.pages_to_tell = None;
        Ok(Epoch { named: self.naming.namer.name(&prepared.transfer, threads)?, prepared })
    }

    pub fn holds_epoch(&self) -> bool {
        self.held.is_some()
    }

    fn unnamed(&self) -> impl Iterator<Item = &Summary> {
        self.naming.released.iter().map(|(summary, _)| summary).chain(&self.held)
    }

    fn begin(&mut self, machine: &Machine) {
        let FollowerSettings { policy, logger_bytes, .. } = self.naming.settings;
        let mut pages = if let Some(pages) = self.naming.pages_to_tell.replace(Vec::new()) {
            self.logger.begin_next(machine, policy, logger_bytes);
            pages
        } else {
            self.logger.begin(machine, policy, &Observed::Outputs, logger_bytes);
            // The registers are in the first page of locations.
            machine.memory.used_pages().iter().map(|page| page.number()).chain([0]).collect()
        };
        pages.sort_unstable();
        pages.dedup();
        for page in pages {
            self.logger.assume_clean(page, &self.clean_words(page));
        }
    }

    /// The names say nothing of what the epochs after them have written.
    fn clean_words(&self, page: u32) -> PageWords {
        let names = &self.naming.namer.chain.names;
        let mut words = [if names.knows_page(page) { u64::MAX } else { 0 }; _];
        for piece in names.page(page) {
            remove_words(&mut words, piece.start..piece.end());
        }
        let (start, end) = (page * PAGE, (page + 1) * PAGE);
        for Summary { written, .. } in self.unnamed() {
            let written = &written[written.partition_point(|stretch| stretch.end <= start)..];
            for stretch in written.iter().take_while(|stretch| stretch.start < end) {
                remove_words(&mut words, stretch.start.max(start)..stretch.end.min(end));
            }
        }
        words
    }
}

impl Naming {
    fn name_released(&mut self, mut emit: impl FnMut(Epoch)) -> Result<(), Error> {
        for (summary, doomed) in self.released.drain(..) {
            let prepared = self.settings.layout.prepare(&summary, doomed.as_ref())?;
            drop(summary);
            let named = self.namer.name(&prepared.transfer, 1)?;
            let Transfer { used, retired, .. } = Transfer::decode(&prepared.transfer)?;
            let pages = pages_of(used).chain(pages_of(retired)).map(|page| page[0].start / PAGE);
            self.pages_to_tell.get_or_insert_default().extend(pages);
            emit(Epoch { prepared, named });
        }
        Ok(())
    }
}

/// Logs the epoch that `logger` has begun. It ends at `until`, unless the logger is full sooner.
pub(super) fn log_and_seal<R: Replay>(
    logger: &mut Logger,
    replay: &mut R,
    until: InstructionCount,
) -> Result<Summary, R::Error> {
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
    Ok(logger.seal(now))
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
