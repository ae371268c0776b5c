//! The one step of a wave that sees every epoch in order. Other threads decode its input and code its output.
//!
//! A closed wave first goes backward, and keeps only the definitions that some root draws on. The other placeholders
//! then count as clean, which is true of nearly all that a server has.

use std::ops::Range;

use contrail_summary::prefetch;

use super::{
    PLACEHOLDERS, Standing, Wave, WaveKind,
    bits::Bits,
    knot::{Knot, is_copy},
};
use crate::{
    Error,
    coding::{deserialize, put_section, serialize, take_section},
    error::{damaged, ensure},
    keys::{LASTING, Run, TIERS, normalize},
    link::{
        pieces::{Name, Piece},
        shards::PIECE_BLOCK_BYTES,
        threads::{in_order, on_threads},
    },
    records::{Head, Records, SeriesEncoder},
};

/// The placeholders are looked up in *buckets* of this many.
const BUCKET: u64 = u128::BITS as u64;
const RECORDS_AHEAD: usize = 32;

/// What some placeholders stand for.
pub(super) trait Meanings {
    /// Shows `visit` what those of the `placeholders` hold that are not clean, in order. A piece's places count from the
    /// first of them.
    fn visit(&self, placeholders: Run, visit: impl FnMut(Piece));

    /// The same for what a piece holds, which may be placeholders or names, in the piece's own places.
    #[inline]
    fn substitute(&self, piece: Piece, mut visit: impl FnMut(Piece)) {
        if piece.name.key() < PLACEHOLDERS {
            return visit(piece);
        }
        self.visit(piece.keys(), |found| {
            visit(match piece.steps() {
                true => found.moved_to(piece.start + found.start),
                false => Piece::new(piece.start..piece.end(), found.name, false),
            });
        });
    }
}

/// The names of all placeholders so far.
#[derive(Default)]
pub(super) struct Table {
    /// For each bucket, one more than its index in `filled`, or 0 if all of it is clean.
    buckets: Vec<u32>,
    filled: Vec<Bucket>,
    /// Their places count from the start of their buckets.
    pieces: Vec<Piece>,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Bucket {
    first_piece: u32,
    /// A bit at the last place of each of its pieces.
    lasts: u128,
}

/// What the solver tells one epoch: the names of its own placeholders, and of the earlier ones that it needs.
pub(super) struct Solved {
    pub(super) standing: Standing,
    /// Each head has the keys of placeholders, and its one run is the first one's name.
    pub(super) names: Records,
}

/// The live part of a closed wave's knot.
struct Live {
    definitions: Records,
    roots: Vec<Run>,
}

impl Wave {
    /// Takes the knots in order, and returns something for each epoch's [`Wave::write`]. It uses up to so many threads,
    /// and their number changes nothing but the time.
    pub fn solve(&self, knots: &[&[u8]], threads: usize) -> Result<Vec<Vec<u8>>, Error> {
        let knots = knots.iter().map(|it| Knot::decode(it)).collect::<Result<Vec<_>, _>>()?;
        let follows = |one: &Knot<'_>, next: &Knot<'_>| {
            let (one, next) = (one.standing, next.standing);
            (one.wave, one.basis.after) == (next.wave, next.basis.before)
        };
        let begins = knots.first().is_none_or(|it| it.standing.basis.before == self.tip.digest());
        ensure(begins && knots.is_sorted_by(follows), "the knots are mixed up")?;

        let mut table = Table::default();
        let live = if self.is_closed() { keep_live(&knots, threads)? } else { Vec::new() };
        if self.is_closed() {
            let mut epochs = knots.iter().zip(&live);
            epochs.try_for_each(|(knot, live)| table.define(&knot.standing, &live.definitions))?;
        } else {
            in_order(threads, &knots, decode_blocks, |knot, blocks| {
                blocks?.iter().try_for_each(|block| table.define(&knot.standing, block))
            })?;
        }
        let answer = |(at, knot): (usize, &Knot<'_>)| {
            let own = knot.standing.placeholders;
            let mut asked = match live.get(at) {
                Some(live) => live.earlier_placeholders(own),
                None => knot.roots()?,
            };
            // Only a snapshot needs the names of the copies.
            asked.push(if self.kind == WaveKind::Open {
                own
            } else {
                Run::at(own.start, knot.carried)
            });
            Ok(table.answer(&knot.standing, &asked))
        };
        on_threads(threads, knots.iter().enumerate(), answer).into_iter().collect()
    }
}

fn decode_blocks(knot: &Knot<'_>) -> Result<Vec<Records>, Error> {
    let (mut series, mut blocks, mut block) = (knot.definitions, Vec::new(), Records::default());
    while block.decode_next(&mut series)? {
        blocks.push(std::mem::take(&mut block));
    }
    Ok(blocks)
}

fn keep_live(knots: &[Knot<'_>], threads: usize) -> Result<Vec<Live>, Error> {
    let starts = Vec::from_iter(knots.iter().map(|knot| knot.standing.placeholders.start));
    let (pending, own) = (vec![Vec::new(); knots.len()], Bits::default());
    let (mut marks, mut live) = (Marks { starts, pending, own }, Vec::new());
    let decode = |knot: &&Knot<'_>| Ok::<_, Error>((decode_blocks(knot)?, knot.roots()?));
    in_order(threads, &Vec::from_iter(knots.iter().rev()), decode, |knot, decoded| {
        let (blocks, roots) = decoded?;
        let definitions = marks.cross(knot.standing.placeholders, &blocks);
        roots.iter().for_each(|&root| marks.mark_earlier(root));
        live.push(Live { definitions, roots });
        Ok::<_, Error>(())
    })?;
    live.reverse();
    Ok(live)
}

/// The placeholders that some root draws on.
struct Marks {
    /// For each epoch, the key of its first placeholder.
    starts: Vec<u64>,
    /// For each epoch that has yet to be crossed, its marked ones.
    pending: Vec<Vec<Run>>,
    /// Those of the epoch that is being crossed.
    own: Bits,
}

impl Marks {
    /// Returns the marked definitions of the last epoch that has not been crossed, and marks what those unite.
    fn cross(&mut self, placeholders: Run, blocks: &[Records]) -> Records {
        let local = |run: Run| {
            let run = run.within(placeholders);
            (run.start - placeholders.start) as u32..(run.end - placeholders.start) as u32
        };
        self.own.reset(placeholders.len() as u32);
        self.pending.pop().into_iter().flatten().for_each(|run| self.own.insert(local(run)));
        let (mut kept, mut parts) = (Vec::new(), Vec::new());
        for block in blocks.iter().rev() {
            for (index, &head) in block.heads.iter().enumerate().rev() {
                let start = head.start as u32;
                if head.len == 1 && !self.own.contains(start) {
                    continue;
                }
                parts.extend(self.own.within(start..start + head.len));
                for part in parts.drain(..).rev() {
                    let (runs, skipped) = (block.runs_of(index), u64::from(part.start - start));
                    let part = Head { start: part.start.into(), len: part.len() as u32, ..head };
                    let stepped = head.steps.then(|| Run::at(runs[0].start + skipped, 1));
                    for keys in part.keys(if head.steps { stepped.as_slice() } else { runs }) {
                        if keys.overlaps(placeholders) {
                            self.own.insert(local(keys));
                        }
                        self.mark_earlier(Run { end: keys.end.min(placeholders.start), ..keys });
                    }
                    kept.push((part, stepped, runs));
                }
            }
        }
        let mut definitions = Records::default();
        for (head, stepped, runs) in kept.into_iter().rev() {
            definitions.push(head, if head.steps { stepped.as_slice() } else { runs });
        }
        definitions
    }

    /// The keys may be names, which need no mark.
    #[inline]
    fn mark_earlier(&mut self, mut keys: Run) {
        while keys.start >= PLACEHOLDERS && !keys.is_empty() {
            let epoch = self.starts.partition_point(|&start| start < keys.end) - 1;
            self.pending[epoch].push(Run { start: keys.start.max(self.starts[epoch]), ..keys });
            keys.end = self.starts[epoch];
        }
    }
}

impl Live {
    /// All that the epoch's segment may refer to. `own` are the epoch's.
    fn earlier_placeholders(&self, own: Run) -> Vec<Run> {
        let earlier = Run { start: PLACEHOLDERS, end: own.start };
        let united = self.definitions.iter().flat_map(|(head, runs)| head.keys(runs));
        let united = united.map(|keys| keys.within(earlier)).filter(|keys| !keys.is_empty());
        let mut asked = Vec::from_iter(united.chain(self.roots.iter().copied()));
        normalize(&mut asked);
        asked
    }
}

impl Table {
    /// Names the next placeholders.
    fn define(&mut self, epoch: &Standing, definitions: &Records) -> Result<(), Error> {
        let (mut found, mut united) = (Vec::new(), Vec::new());
        for (index, (head, runs)) in definitions.iter().enumerate() {
            if index.is_multiple_of(RECORDS_AHEAD) {
                let end = definitions.len().min(index + RECORDS_AHEAD);
                self.prefetch(definitions.runs_in(index..end));
            }
            if let [run] = *runs
                && is_copy(run)
            {
                self.substitute(Piece::of_record(head, run), |piece| found.push(piece));
                found.drain(..).for_each(|piece| self.push(epoch.placeholders.start, piece));
                continue;
            }
            united.clear();
            for &run in runs {
                match run.start < PLACEHOLDERS {
                    true => united.push(run),
                    false => self.visit(run, |piece| united.push(piece.keys())),
                }
            }
            normalize(&mut united);
            let own = Name::single(LASTING + epoch.first_node + head.start);
            let name = match united[..] {
                [] => continue,
                [run] => Name::for_short(run).unwrap_or(own),
                _ => own,
            };
            self.push(epoch.placeholders.start, Piece::of_record(head, name.run()));
        }
        u32::try_from(self.pieces.len()).map(drop).map_err(|_| Error::WantsMemory)
    }

    /// Solving is mostly waiting for memory, so the names are asked for in bulk.
    #[inline]
    fn prefetch(&self, runs: &[Run]) {
        let numbers = || runs.iter().filter_map(|run| run.start.checked_sub(PLACEHOLDERS));
        numbers().for_each(|number| prefetch(&self.buckets, (number / BUCKET) as usize));
        numbers().for_each(|number| prefetch(&self.pieces, self.pieces_from(number).start));
    }

    /// The pieces of a placeholder's bucket that do not end before it.
    #[inline]
    fn pieces_from(&self, number: u64) -> Range<usize> {
        let index = self.buckets.get((number / BUCKET) as usize).and_then(|it| it.checked_sub(1));
        let Some(Bucket { first_piece, lasts }) = index.map(|it| self.filled[it as usize]) else {
            return 0..0;
        };
        let end = (first_piece + lasts.count_ones()) as usize;
        end - (lasts >> (number % BUCKET)).count_ones() as usize..end
    }

    /// The piece's places count from the placeholder `first`, and come after all earlier ones.
    #[inline]
    pub(super) fn push(&mut self, first: u64, piece: Piece) {
        let mut start = piece.start;
        while start < piece.end() {
            let number = first - PLACEHOLDERS + u64::from(start);
            let (bucket, offset) = ((number / BUCKET) as usize, (number % BUCKET) as u32);
            let end = piece.end().min(start.saturating_add(BUCKET as u32 - offset));
            let part = piece.within(&(start..end)).moved_to(offset);
            if bucket >= self.buckets.len() {
                self.filled.push(Bucket { first_piece: self.pieces.len() as u32, lasts: 0 });
                self.buckets.resize(bucket, 0);
                self.buckets.push(self.filled.len() as u32);
            }
            let filled = self.filled.last_mut().expect("it is the last bucket's");
            let is_first = { filled.lasts } == 0;
            if !is_first && self.pieces.last_mut().is_some_and(|last| last.absorb(part)) {
                filled.lasts ^= 1 << (offset - 1);
            } else {
                self.pieces.push(part);
            }
            filled.lasts |= 1 << (part.end() - 1);
            start = end;
        }
    }

    /// `asked` ascend.
    fn answer(&self, epoch: &Standing, asked: &[Run]) -> Vec<u8> {
        let recent: [u64; TIERS] = [0, 0, LASTING + epoch.first_node, 0];
        let (mut series, mut bytes) = (SeriesEncoder::new(recent, PIECE_BLOCK_BYTES), Vec::new());
        for run in asked.iter().flat_map(|run| run.pieces(1 << 30)) {
            self.visit(run, |piece| {
                let head = Head { start: run.start + u64::from(piece.start), ..piece.head() };
                series.push(head, &[piece.name.run()]);
            });
        }
        put_section(&mut bytes, &serialize(epoch));
        bytes.extend(series.finish());
        bytes
    }
}

impl Meanings for Table {
    #[inline]
    fn visit(&self, placeholders: Run, mut visit: impl FnMut(Piece)) {
        let [start, end] = [placeholders.start, placeholders.end].map(|key| key - PLACEHOLDERS);
        let mut number = start;
        while number < end {
            let first = number - number % BUCKET;
            let places = (number - first) as u32..(end - first).min(BUCKET) as u32;
            let pieces = self.pieces[self.pieces_from(number)].iter();
            for piece in pieces.take_while(|piece| piece.start < places.end) {
                let piece = piece.within(&places);
                visit(piece.moved_to((first + u64::from(piece.start) - start) as u32));
            }
            number = first + BUCKET;
        }
    }
}

impl Solved {
    pub(super) fn decode(mut bytes: &[u8]) -> Result<Solved, Error> {
        let standing = deserialize(take_section(&mut bytes)?)?;
        let (mut names, mut block) = (Records::default(), Records::default());
        while block.decode_next(&mut bytes)? {
            block.iter().for_each(|(head, name)| names.push(head, name));
        }
        let is_sound = names.runs.len() == names.len();
        is_sound.then_some(Solved { standing, names }).ok_or_else(|| damaged("a name is malformed"))
    }
}

impl Meanings for Solved {
    #[inline]
    fn visit(&self, placeholders: Run, mut visit: impl FnMut(Piece)) {
        for index in self.names.overlapping(placeholders) {
            let (head, name) = (self.names.heads[index], Name::of(self.names.runs[index]));
            let part = head.run().within(placeholders);
            let [start, end] = [part.start, part.end].map(|key| (key - placeholders.start) as u32);
            let skipped = (part.start - head.start) * u64::from(head.steps);
            visit(Piece::new(start..end, name.plus(skipped), head.steps));
        }
    }
}
