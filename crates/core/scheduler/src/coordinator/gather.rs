//! From the epochs' pages to final rows.
//!
//! A row is released only when every epoch that could add to it has said, with a cursor or an end
//! marker, that it has no more for that sink. Findings are a function of the query and the epoch
//! alone, so it does not matter which attempt a page came from.

use std::{collections::VecDeque, ops::Range};

use contrail_passes::{Cursor, Page, Passage};
use contrail_query as query;

use super::final_rows::{FinalRows, Parts};
use crate::{Failure, Job, Limits, message::Duty};

#[derive(Debug)]
pub(super) struct Gather {
    /// Going forward, each epoch has whole rows, for its own sinks. Going backward, each has a
    /// part of any row, for its own sources.
    forward: bool,
    streams: Vec<Stream>,
    /// Every stream before this one has ended and been drained.
    drained: usize,
    /// How many streams from there on are asked for pages.
    window: usize,
    page_runs: u32,
    row_runs: usize,
    /// Covers the streams whose duties may have changed since they were last looked at.
    touched: Range<usize>,
    /// Every row before this sink has been taken.
    taken_before: u64,
}

#[derive(Clone, Debug, Default)]
struct Stream {
    /// The last may be continued by the next page.
    passages: VecDeque<Passage>,
    runs: usize,
    /// In all its pages so far.
    runs_received: usize,
    /// `None` once it has ended.
    next: Option<Cursor>,
    /// It ended because the pass died out before reaching it.
    skipped: bool,
}

/// All the pages on their way to one coordinator hold about this many full pages' runs.
const PAGES_IN_FLIGHT: usize = 64;
/// A wide pass can outrun its reader, and its sets grow as it goes. So it stays this few epochs
/// ahead, and an answer that is too large is refused before the pass has filled every node.
const MOST_WIDE_WINDOW: usize = 128;
/// A stream that has much gets larger pages, up to this fraction of what it has sent.
const RECEIVED_RUNS_PER_PAGE_RUN: usize = 4;
/// Repeated rows are spelt out as they are taken, so taking stops after this many runs.
const MOST_RUNS_TAKEN: usize = 1 << 19;
/// A stream holds more pages than this only for a row that is longer.
const MOST_PAGES_HELD: usize = 2;

impl Gather {
    pub(super) fn new(job: &Job, epochs: usize, cores: u64, limits: &Limits) -> Gather {
        let forward = job.last_pass().is_forward();
        let most = if job.is_wide() { MOST_WIDE_WINDOW } else { usize::MAX };
        let window = if forward { most.min(2 * cores as usize + 2) } else { usize::MAX };
        Gather {
            forward,
            streams: vec![Stream { next: Some(Cursor::default()), ..Stream::default() }; epochs],
            drained: 0,
            window,
            page_runs: limits.page_runs,
            row_runs: limits.row_runs,
            touched: 0..epochs,
            taken_before: 0,
        }
    }

    pub(super) fn take_touched(&mut self) -> Range<usize> {
        std::mem::take(&mut self.touched)
    }

    pub(super) fn duty(&self, epoch: usize) -> Duty {
        let stream = &self.streams[epoch];
        let Some(from) = stream.next else {
            // A skipped epoch is still worth sealing, for the queries that follow this one.
            return if stream.skipped { Duty::Prepare } else { Duty::Rest };
        };
        // The stream that the client is waiting for gets whole pages, however many others there are.
        let share = if self.forward && epoch == self.drained {
            1
        } else {
            self.window.min(self.streams.len()).div_ceil(PAGES_IN_FLIGHT)
        };
        let earned =
            (stream.runs_received / RECEIVED_RUNS_PER_PAGE_RUN).min(self.page_runs as usize);
        let runs = self.page_runs.div_ceil(share as u32).max(earned as u32);
        let has_room = stream.runs < runs as usize
            || stream.passages.front().is_some_and(|passage| passage.sinks.first >= from.sink);
        if epoch < self.drained.saturating_add(self.window) && has_room {
            return Duty::Send { from, runs };
        }
        Duty::Prepare
    }

    /// Ignores a page other than the one that is due.
    pub(super) fn add(
        &mut self,
        epoch: usize,
        from: Cursor,
        page: Page,
        ends_pass: bool,
    ) -> Result<(), Failure> {
        let stream = &mut self.streams[epoch];
        if stream.next != Some(from) {
            return Ok(());
        }
        let malformed = || Failure::Crashed("a worker sent malformed findings".into());
        let is_sound = |passages: &Vec<_>| leads_up_to(passages, from, page.next);
        let passages = page.passages().filter(is_sound).ok_or_else(malformed)?;
        stream.next = page.next;
        passages.into_iter().for_each(|passage| stream.push(passage));
        self.touch(epoch..epoch + 1);
        if ends_pass {
            let beyond = if self.forward { epoch + 1..self.streams.len() } else { 0..epoch };
            self.touch(beyond.clone());
            for stream in &mut self.streams[beyond] {
                stream.skipped |= stream.next.take().is_some();
            }
        }
        // Streams that have ended count too: a row is held until every part of it has come.
        let excess =
            |stream: &Stream| stream.runs.saturating_sub(MOST_PAGES_HELD * self.page_runs as usize);
        if excess(&self.streams[epoch]) > 0
            && self.streams.iter().map(excess).sum::<usize>() > self.row_runs
        {
            let reason = format!("one sink has more than {} runs of sources", self.row_runs);
            return Err(Failure::OverBudget(reason));
        }
        Ok(())
    }

    /// Replaces some epochs by `count` others that cover the same instructions, and forgets what
    /// they have sent. The others start at the first row that has not been taken.
    pub(super) fn recut(&mut self, epochs: Range<usize>, count: usize) {
        let old = &self.streams[epochs.clone()];
        let is_over = old.iter().all(|stream| stream.next.is_none() && stream.passages.is_empty());
        let stream = Stream {
            next: (!is_over).then_some(Cursor { sink: self.taken_before, source: 0 }),
            skipped: is_over && old.iter().all(|stream| stream.skipped),
            ..Stream::default()
        };
        // Nothing would wake the reader to drain again what has ended, and the window would stay back.
        self.drained = match self.drained.checked_sub(epochs.end) {
            Some(later) => epochs.start + count + later,
            None => self.drained.min(epochs.start),
        };
        self.streams.splice(epochs, vec![stream; count]);
        self.touched = 0..self.streams.len();
    }

    /// Some of the rows that are final, or none if there are none.
    pub(super) fn take_final_rows(&mut self) -> FinalRows {
        let rows = if self.forward { self.take_whole_rows() } else { self.take_joined_rows() };
        if let Some(last) = rows.last_sink() {
            self.taken_before = self.taken_before.max(last + 1);
        }
        rows
    }

    /// Whether every stream has ended. Rows may be left to take.
    pub(super) fn is_complete(&self) -> bool {
        self.streams[self.drained..].iter().all(|stream| stream.next.is_none())
    }

    fn take_whole_rows(&mut self) -> FinalRows {
        let (mut rows, mut room) = (FinalRows::default(), MOST_RUNS_TAKEN);
        let first = self.drained;
        while let Some(stream) = self.streams.get_mut(self.drained) {
            let end = stream.next.map_or(u64::MAX, |next| next.sink);
            take_rows(&mut [&mut *stream], end, &mut room, &mut rows);
            if stream.next.is_some() || room == 0 {
                break;
            }
            self.drained += 1;
        }
        let moved_window = if self.drained > first { self.window } else { 1 };
        self.touch(first..self.streams.len().min(self.drained.saturating_add(moved_window)));
        rows
    }

    fn take_joined_rows(&mut self) -> FinalRows {
        let (mut rows, mut room) = (FinalRows::default(), MOST_RUNS_TAKEN);
        let holds_back =
            |stream: &Stream| stream.next.is_some_and(|next| next.sink <= self.taken_before);
        if self.streams.iter().any(holds_back) {
            return rows;
        }
        let lowest = self.streams.iter().filter_map(|stream| stream.next).min();
        let end = lowest.map_or(u64::MAX, |lowest| lowest.sink);
        self.touch(0..self.streams.len());
        let filled = self.streams.iter_mut().filter(|stream| !stream.passages.is_empty());
        take_rows(&mut filled.collect::<Vec<_>>(), end, &mut room, &mut rows);
        if room > 0 {
            self.taken_before = end;
        }
        rows
    }

    fn touch(&mut self, epochs: Range<usize>) {
        let Range { start, end } = self.touched;
        self.touched =
            if start < end { start.min(epochs.start)..end.max(epochs.end) } else { epochs };
    }
}

impl Stream {
    fn push(&mut self, passage: Passage) {
        self.runs += passage.sources.len();
        self.runs_received += passage.sources.len();
        match self.passages.back_mut() {
            Some(last) if last.sinks.first == passage.sinks.first => {
                last.sinks = passage.sinks;
                last.sources.extend(passage.sources);
            }
            _ => self.passages.push_back(passage),
        }
    }

    /// Adds its sources to `whole`, if it has any for those sinks, and moves past them.
    fn release(&mut self, whole: &mut Parts) {
        let sinks = whole.sinks();
        let starts_alike = |own: &&mut Passage| own.sinks.first == sinks.first;
        let Some(own) = self.passages.front_mut().filter(starts_alike) else { return };
        if own.sinks.last > sinks.last {
            own.sinks.first = sinks.last + 1;
            return whole.add(own.sources.clone());
        }
        let Passage { sources, .. } = self.passages.pop_front().expect("just found");
        self.runs -= sources.len();
        whole.add(sources);
    }
}

/// Whether a page leaves off after all that it holds. Only a single row may go on in the next one.
fn leads_up_to(passages: &[Passage], from: Cursor, next: Option<Cursor>) -> bool {
    let Some(next) = next else { return true };
    let is_before =
        |one: &Passage| one.sinks.last < next.sink || one.sinks == query::Range::only(next.sink);
    from <= next && passages.iter().all(is_before)
}

/// Joins the parts that some streams, in the order of the run, have of the rows before `end`. It
/// stops early when `room` for runs is used up.
fn take_rows(streams: &mut [&mut Stream], end: u64, room: &mut usize, rows: &mut FinalRows) {
    while *room > 0 {
        let fronts = || streams.iter().filter_map(|stream| stream.passages.front());
        let first = fronts().map(|front| front.sinks.first).min();
        let Some(first) = first.filter(|&first| first < end) else { return };
        let (mut last, mut runs) = (end - 1, 0);
        for Passage { sinks, sources } in fronts() {
            last = last.min(if sinks.first == first { sinks.last } else { sinks.first - 1 });
            runs += if sinks.first == first { sources.len() } else { 0 };
        }
        let repeats = (last - first).min((*room / runs) as u64);
        *room = room.saturating_sub(runs * (1 + repeats as usize));
        let sinks = query::Range { first, last: first + repeats };
        let mut whole = Parts::new(sinks);
        streams.iter_mut().for_each(|stream| stream.release(&mut whole));
        rows.push(whole);
    }
}

#[cfg(test)]
mod tests {
    use contrail_machine::{InstructionCount, Span};

    use super::*;
    use crate::Extent;

    #[test]
    fn the_parts_of_a_row_count_against_its_limit_after_their_epochs_have_ended() {
        let span = Span { start: InstructionCount(0), end: InstructionCount(100) };
        let one = Extent { span, events: 1, bytes: 1 };
        let job = Job::new([0; 32], query::Query::default(), one, one).unwrap();
        let limits = Limits { page_runs: 1, row_runs: 20, ..Limits::new(1, 1, 0) };
        let mut gather = Gather::new(&job, 4, 1, &limits);
        let outcomes = [0, 1, 2].map(|epoch| {
            let sources = (0..12).map(|run| query::Range::only(100 * epoch as u64 + 2 * run));
            let part = Passage { sinks: query::Range::only(0), sources: sources.collect() };
            gather.streams[epoch].push(part);
            gather.add(epoch, Cursor::default(), Page::default(), false)
        });
        assert!(matches!(outcomes, [Ok(()), Ok(()), Err(Failure::OverBudget(_))]), "{outcomes:?}");
    }
}
