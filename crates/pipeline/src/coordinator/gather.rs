//! From the epochs' pages to final rows.
//!
//! A row is released only when every epoch that could add to it has said, with a cursor or an end
//! marker, that it has no more for that sink. Findings are a function of the query and the epoch
//! alone, so it does not matter which attempt a page came from.

use std::{collections::VecDeque, ops::Range};

use contrail_passes::{Cursor, Page};
use contrail_query::Row;

use crate::{Failure, message::Duty};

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
    /// Covers the streams whose duties may have changed since they were last looked at.
    touched: Range<usize>,
    /// Going backward, every row before this sink has been taken.
    taken_before: u64,
    /// The runs so far of all the rows that go on in a next page.
    unfinished_runs: usize,
}

#[derive(Clone, Debug)]
struct Stream {
    /// The last row may be continued by the next page.
    rows: VecDeque<Row>,
    runs: usize,
    /// `None` once it has ended.
    next: Option<Cursor>,
    /// It ended because the pass died out before reaching it.
    skipped: bool,
    has_released: bool,
}

/// All the pages on their way to one coordinator hold about this many full pages' runs.
const PAGES_IN_FLIGHT: usize = 64;
/// A row is held whole. This is a GiB of memory, and about as much text.
const MOST_RUNS_IN_A_ROW: usize = 1 << 26;

impl Gather {
    pub(super) fn new(forward: bool, epochs: usize, cores: u64, page_runs: u32) -> Gather {
        let window = if forward { 2 * cores as usize + 2 } else { usize::MAX };
        Gather {
            forward,
            streams: vec![Stream::new(false); epochs],
            drained: 0,
            window,
            page_runs,
            touched: 0..epochs,
            taken_before: 0,
            unfinished_runs: 0,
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
        let runs = self.page_runs.div_ceil(share as u32);
        let has_room = stream.runs < runs as usize
            || stream.rows.front().is_some_and(|row| row.sink >= from.sink);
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
        self.unfinished_runs -= stream.unfinished_runs();
        stream.next = page.next;
        for row in page.rows {
            stream.runs += row.sources.len();
            match stream.rows.back_mut() {
                Some(last) if last.sink == row.sink => last.sources.extend(row.sources),
                _ => stream.rows.push_back(row),
            }
        }
        self.unfinished_runs += stream.unfinished_runs();
        self.touch(epoch..epoch + 1);
        if ends_pass {
            let beyond = if self.forward { epoch + 1..self.streams.len() } else { 0..epoch };
            self.touch(beyond.clone());
            for stream in &mut self.streams[beyond] {
                self.unfinished_runs -= stream.unfinished_runs();
                stream.skipped |= stream.next.take().is_some();
            }
        }
        if self.unfinished_runs > MOST_RUNS_IN_A_ROW {
            let reason = format!("one sink has more than {MOST_RUNS_IN_A_ROW} runs of sources");
            return Err(Failure::OverBudget(reason));
        }
        Ok(())
    }

    /// Replaces some epochs by `count` others that cover the same instructions, and forgets what
    /// they have sent. It refuses if any of that has been released.
    pub(super) fn recut(&mut self, epochs: Range<usize>, count: usize) -> bool {
        let old = &self.streams[epochs.clone()];
        let may = epochs.start >= self.drained && !old.iter().any(|stream| stream.has_released);
        if may {
            let skipped = old.iter().all(|stream| stream.skipped && stream.rows.is_empty());
            self.unfinished_runs -= old.iter().map(Stream::unfinished_runs).sum::<usize>();
            self.streams.splice(epochs, vec![Stream::new(skipped); count]);
            self.touched = 0..self.streams.len();
        }
        may
    }

    pub(super) fn take_final_rows(&mut self) -> Vec<Row> {
        let mut rows = Vec::new();
        if self.forward {
            let first = self.drained;
            while let Some(stream) = self.streams.get_mut(self.drained) {
                stream.drain_before(stream.next, &mut rows);
                if stream.next.is_some() {
                    break;
                }
                self.drained += 1;
            }
            let moved_window = if self.drained > first { self.window } else { 1 };
            self.touch(first..self.streams.len().min(self.drained.saturating_add(moved_window)));
            return rows;
        }

        let holds_back =
            |stream: &Stream| stream.next.is_some_and(|next| next.sink <= self.taken_before);
        if self.streams.iter().any(holds_back) {
            return rows;
        }
        let lowest = self.streams.iter().filter_map(|stream| stream.next).min();
        self.taken_before = lowest.map_or(u64::MAX, |lowest| lowest.sink);
        self.touch(0..self.streams.len());
        self.streams.iter_mut().for_each(|stream| stream.drain_before(lowest, &mut rows));
        // The sort is stable, so each sink's parts stay in the order of their sources.
        rows.sort_by_key(|row| row.sink);
        rows.dedup_by(|part, row| {
            let is_same_row = part.sink == row.sink;
            if is_same_row {
                append(row, part);
            }
            is_same_row
        });
        rows
    }

    /// Whether every stream has ended. Rows may be left to take.
    pub(super) fn is_complete(&self) -> bool {
        self.streams[self.drained..].iter().all(|stream| stream.next.is_none())
    }

    fn touch(&mut self, epochs: Range<usize>) {
        let Range { start, end } = self.touched;
        self.touched =
            if start < end { start.min(epochs.start)..end.max(epochs.end) } else { epochs };
    }
}

impl Stream {
    fn new(skipped: bool) -> Stream {
        let next = (!skipped).then(Cursor::default);
        Stream { rows: VecDeque::new(), runs: 0, next, skipped, has_released: false }
    }

    fn unfinished_runs(&self) -> usize {
        let goes_on = |row: &&Row| self.next.is_some_and(|next| next.sink == row.sink);
        self.rows.back().filter(goes_on).map_or(0, |row| row.sources.len())
    }

    fn drain_before(&mut self, cursor: Option<Cursor>, rows: &mut Vec<Row>) {
        while let Some(row) =
            self.rows.pop_front_if(|row| cursor.is_none_or(|cursor| row.sink < cursor.sink))
        {
            self.runs -= row.sources.len();
            self.has_released = true;
            rows.push(row);
        }
    }
}

/// A run of sources may go on across a cut.
fn append(row: &mut Row, part: &Row) {
    let mut runs = &part.sources[..];
    if let (Some(last), [first, rest @ ..]) = (row.sources.last_mut(), runs)
        && last.last.checked_add(1) == Some(first.first)
    {
        (last.last, runs) = (first.last, rest);
    }
    row.sources.extend_from_slice(runs);
}
