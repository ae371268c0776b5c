//! One epoch's part of an answer, written out and ready to be sent a page at a time.
//!
//! Findings may be only a stretch of that part: they start at a cursor and stop at a budget. The
//! next stretch is then harvested when it is wanted, so no answer is too large for a worker.

use bytes::Bytes;
use contrail_query::{Range, Row};
use serde::{Deserialize, Serialize};

use crate::differences;

#[derive(Debug)]
pub struct Findings {
    chunks: Vec<Chunk>,
    /// Where the last chunk leaves off, or else where the findings start.
    end: Cursor,
    /// There may be more from `end` on.
    is_partial: bool,
}

/// The first pair that has not been read yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub sink: u64,
    pub source: u64,
}

/// Consecutive sinks that have the same sources, as the digits of a number do.
///
/// A long list of sources is cut into several passages. All but the last have only the first sink.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passage {
    pub sinks: Range,
    pub sources: Vec<Range>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    chunks: Vec<Bytes>,
    /// `None` marks the end of the epoch's part.
    pub next: Option<Cursor>,
}

/// How much one harvest may write.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// It stops with the chunk that passes this.
    pub bytes: usize,
    pub runs_per_chunk: usize,
}

#[derive(Debug)]
pub(crate) struct Writer {
    findings: Findings,
    allowance: Allowance,
    bytes: usize,
    /// The sinks of each passage of the next chunk, and where its runs end among `runs`.
    passages: Vec<(Range, usize)>,
    runs: Vec<Range>,
    /// The sources of one passage, on their way.
    taken: Vec<Range>,
    next: Cursor,
}

#[derive(Debug)]
struct Chunk {
    from: Cursor,
    runs: usize,
    bytes: Bytes,
}

impl Findings {
    /// Those of an epoch that has nothing.
    pub fn none() -> Findings {
        Findings { chunks: Vec::new(), end: Cursor::default(), is_partial: false }
    }

    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    /// A cursor that came from another harvest may not be at the start of a chunk.
    pub fn has_page(&self, from: Cursor) -> bool {
        self.chunk_at(from).is_some()
    }

    /// At least one chunk if there is one, and otherwise at most `limit` runs.
    pub fn page(&self, from: Cursor, limit: usize) -> Option<Page> {
        let (rest, mut runs) = (&self.chunks[self.chunk_at(from)?..], 0);
        let fits = |chunk: &&Chunk| {
            runs += chunk.runs;
            runs <= limit.max(rest[0].runs)
        };
        let chunks: Vec<_> = rest.iter().take_while(fits).map(|one| one.bytes.clone()).collect();
        let next = rest.get(chunks.len()).map(|chunk| chunk.from);
        Some(Page { chunks, next: next.or(self.is_partial.then_some(self.end)) })
    }

    fn chunk_at(&self, from: Cursor) -> Option<usize> {
        match self.chunks.binary_search_by_key(&from, |chunk| chunk.from) {
            Ok(index) => Some(index),
            Err(index) => (!self.is_partial && from >= self.end).then_some(index),
        }
    }
}

impl Passage {
    pub fn into_rows(self) -> impl Iterator<Item = Row> {
        let Passage { sinks: Range { first, last }, sources } = self;
        let copies = std::iter::repeat_n(sources, ((last - first) as usize).saturating_add(1));
        (first..=last).zip(copies).map(|(sink, sources)| Row { sink, sources })
    }

    /// Takes the next sources of the same sink. A run may go on across a cut.
    pub fn append(&mut self, sources: &[Range]) {
        if let [first, rest @ ..] = sources {
            append(&mut self.sources, *first);
            self.sources.extend_from_slice(rest);
        }
    }
}

impl Page {
    /// `None` if it is malformed.
    pub fn passages(&self) -> Option<Vec<Passage>> {
        let mut passages = Vec::new();
        for chunk in &self.chunks {
            differences::read(chunk, &mut passages)?;
        }
        Some(passages)
    }
}

impl Allowance {
    /// For an answer that is known to be small. Its findings are one chunk.
    pub const UNLIMITED: Allowance = Allowance { bytes: usize::MAX, runs_per_chunk: usize::MAX };
}

impl Writer {
    pub(crate) fn new(from: Cursor, allowance: Allowance) -> Writer {
        let findings = Findings { end: from, ..Findings::none() };
        let (passages, runs, taken) = Default::default();
        Writer { findings, allowance, bytes: 0, passages, runs, taken, next: from }
    }

    /// Sinks before this one are not wanted, and none is once the writer is full.
    pub(crate) fn next_sink(&self) -> Option<u64> {
        (!self.findings.is_partial).then_some(self.next.sink)
    }

    /// Sinks come in ascending order. `read` is as [`IdSet::runs`](crate::id_set::IdSet::runs).
    pub(crate) fn add(
        &mut self,
        sinks: Range,
        read: impl Fn(u64, usize, &mut Vec<Range>) -> Option<u64>,
    ) {
        while self.next_sink().is_some_and(|next| next <= sinks.last) {
            let Cursor { sink, source } = self.next.max(Cursor { sink: sinks.first, source: 0 });
            let room = self.allowance.runs_per_chunk - self.runs.len();
            let left_out = read(source, room, &mut self.taken);
            let last = if left_out.is_some() { sink } else { sinks.last };
            self.next = match left_out {
                Some(source) => Cursor { sink, source },
                None => Cursor { sink: last + 1, source: 0 },
            };
            if !self.taken.is_empty() {
                self.runs.append(&mut self.taken);
                self.passages.push((Range { first: sink, last }, self.runs.len()));
            }
            if self.runs.len() == self.allowance.runs_per_chunk {
                self.close_chunk();
                self.findings.is_partial = self.bytes > self.allowance.bytes;
            }
        }
    }

    /// `list` is ascending, and its runs do not touch.
    pub(crate) fn add_list(&mut self, sinks: Range, list: &[Range]) {
        self.add(sinks, |from, limit, runs| {
            let rest = &list[list.partition_point(|run| run.last < from)..];
            let (taken, left_out) = rest.split_at(rest.len().min(limit));
            runs.extend_from_slice(taken);
            left_out.first().map(|run| run.first)
        });
    }

    pub(crate) fn finish(mut self) -> Findings {
        if !self.passages.is_empty() {
            self.close_chunk();
        }
        self.findings
    }

    fn close_chunk(&mut self) {
        let bytes = Bytes::from(differences::write(&self.passages, &self.runs));
        self.bytes += bytes.len() + size_of::<Chunk>();
        let from = std::mem::replace(&mut self.findings.end, self.next);
        self.findings.chunks.push(Chunk { from, runs: self.runs.len(), bytes });
        self.passages.clear();
        self.runs.clear();
    }
}

#[inline]
pub(crate) fn append(list: &mut Vec<Range>, run: Range) {
    match list.last_mut() {
        Some(last) if last.last.checked_add(1) == Some(run.first) => last.last = run.last,
        _ => list.push(run),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each stretch is written under another allowance, as it is when an epoch moves.
        #[test]
        fn stretches_and_pages_join_up_to_the_whole(
            shapes in prop::collection::vec((0..3_u64, 0..3_u64, 1..12_u64), 0..20),
            allowances in prop::collection::vec((0..300_usize, 1..9_usize, 0..20_usize), 1..5),
        ) {
            let (mut whole, mut end) = (Vec::new(), 0);
            for (gap, repeats, runs) in shapes {
                let sinks = Range { first: end + gap, last: end + gap + repeats };
                let run = |number| Range { first: end + 5 * number, last: end + 5 * number + gap };
                whole.push(Passage { sinks, sources: (0..runs).map(run).collect() });
                end = sinks.last + 1;
            }
            let (mut read, mut next) = (Vec::<Passage>::new(), Some(Cursor::default()));
            for &(bytes, runs_per_chunk, limit) in allowances.iter().cycle() {
                let Some(from) = next else { break };
                let mut writer = Writer::new(from, Allowance { bytes, runs_per_chunk });
                whole.iter().for_each(|one| writer.add_list(one.sinks, &one.sources));
                let findings = writer.finish();
                prop_assert!(findings.chunks.len() <= 1 + bytes / size_of::<Chunk>());
                while let Some(page) = next.and_then(|from| findings.page(from, limit)) {
                    for passage in page.passages().unwrap() {
                        match read.last_mut().filter(|last| last.sinks.first == passage.sinks.first) {
                            Some(last) => {
                                last.append(&passage.sources);
                                last.sinks = passage.sinks;
                            }
                            None => read.push(passage),
                        }
                    }
                    next = page.next;
                }
                prop_assert_ne!(next, Some(from));
            }
            prop_assert_eq!(read, whole);
        }
    }
}
