//! Blocks of records, the one form in which nodes, rows and the forward index are all stored.
//!
//! A record ties some consecutive keys or positions, its *head*, to a list of runs. Each run is
//! coded as its distance from the last run of the same *class*, so that references to recent inputs
//! and to old ones do not spoil each other's distances.

mod sieve;

pub(crate) use self::sieve::Mesh;
use self::sieve::Sieve;
use crate::{
    Error,
    coding::{
        put_column, put_section, put_varint, take_column, take_section, take_varint, unzigzag,
        zigzag,
    },
    error::{damaged, ensure},
    keys::{Run, TIER_SHIFT, TIERS},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Head {
    pub(crate) start: u64,
    pub(crate) len: u32,
    /// Whether the record's first run, a single key, grows by one from each position to the next,
    /// as it does along a copied string.
    pub(crate) steps: bool,
}

/// Records in ascending order of head, decoded.
#[derive(Debug, Default)]
pub(crate) struct Records {
    pub(crate) heads: Vec<Head>,
    /// Where each record's runs end.
    pub(crate) ends: Vec<u32>,
    pub(crate) runs: Vec<Run>,
    columns: Columns,
    sieve: Sieve,
}

/// Codes one block after another.
pub(crate) struct Encoder {
    columns: Columns,
    /// For each tier, the first key that is of the class of recent keys.
    recent: [u64; TIERS],
    /// For each class, where its last run ended.
    last: [u64; CLASSES],
    covered: Option<Run>,
}

/// Codes any number of records as a series of blocks, which are read one at a time.
pub(crate) struct SeriesEncoder {
    encoder: Encoder,
    block_bytes: usize,
    bytes: Vec<u8>,
}

type Columns = [Vec<u8>; 6];
/// For each record, its distance from the last, and whether its head is a single key.
const GAPS: usize = 0;
/// For each other head, its length and whether it steps.
const HEADS: usize = 1;
/// For each run, its class, the bytes in its distance, and two flags.
const TAGS: usize = 2;
const LENGTHS: usize = 3;
/// Distances of one byte compress well, and longer ones hardly at all.
const NEAR: usize = 4;
const FAR: usize = 5;

const CLASSES: usize = 2 * TIERS;
const WIDTH_SHIFT: u8 = 3;
const IS_LAST: u8 = 1 << 6;
const IS_LONG: u8 = 1 << 7;

impl Head {
    #[inline]
    pub(crate) fn single(start: u64) -> Head {
        Head { start, len: 1, steps: false }
    }

    #[inline]
    pub(crate) fn run(self) -> Run {
        Run::at(self.start, self.len.into())
    }

    /// All the keys that a record with this head and these runs refers to.
    #[inline]
    pub(crate) fn keys(self, runs: &[Run]) -> impl Iterator<Item = Run> {
        let first = if self.steps { Run::at(runs[0].start, self.len.into()) } else { runs[0] };
        std::iter::once(first).chain(runs[1..].iter().copied())
    }
}

impl Encoder {
    pub(crate) fn new(recent: [u64; TIERS]) -> Encoder {
        Encoder { columns: Columns::default(), recent, last: [0; CLASSES], covered: None }
    }

    /// The size of the open block before compression.
    #[inline]
    pub(crate) fn bytes(&self) -> usize {
        self.columns.iter().map(Vec::len).sum()
    }

    #[inline]
    pub(crate) fn push(&mut self, head: Head, runs: &[Run]) {
        let Run { start, end } = self.covered.unwrap_or(Run { start: head.start, end: 0 });
        assert!(end <= head.start && !runs.is_empty(), "records ascend and are not empty");
        self.covered = Some(Run { start, end: head.run().end });
        let is_single = head.len == 1 && !head.steps;
        put_varint(&mut self.columns[GAPS], (head.start - end) << 1 | u64::from(is_single));
        if !is_single {
            put_varint(&mut self.columns[HEADS], u64::from(head.len) << 1 | u64::from(head.steps));
        }
        for (index, run) in runs.iter().enumerate() {
            let tier = (run.start >> TIER_SHIFT) as usize;
            let class = 2 * tier + usize::from(run.start >= self.recent[tier]);
            let distance = zigzag(run.start.wrapping_sub(self.last[class]));
            self.last[class] = run.end;
            let width = (u64::BITS - distance.leading_zeros()).div_ceil(8) as usize;
            let column = &mut self.columns[if width > 1 { FAR } else { NEAR }];
            column.extend_from_slice(&distance.to_le_bytes());
            column.truncate(column.len() - size_of::<u64>() + width);
            let mut tag = class as u8 | (width as u8) << WIDTH_SHIFT;
            tag |= if index + 1 == runs.len() { IS_LAST } else { 0 };
            if run.len() > 1 {
                tag |= IS_LONG;
                put_varint(&mut self.columns[LENGTHS], run.len());
            }
            self.columns[TAGS].push(tag);
        }
    }

    /// Appends the open block to `bytes`, unless it is empty. Returns the hull of its heads.
    pub(crate) fn close(&mut self, bytes: &mut Vec<u8>) -> Option<Run> {
        let covered = self.covered.take()?;
        for column in &mut self.columns {
            put_column(bytes, column);
            column.clear();
        }
        self.last = [0; CLASSES];
        Some(covered)
    }
}

impl SeriesEncoder {
    pub(crate) fn new(recent: [u64; TIERS], block_bytes: usize) -> SeriesEncoder {
        SeriesEncoder { encoder: Encoder::new(recent), block_bytes, bytes: Vec::new() }
    }

    #[inline]
    pub(crate) fn push(&mut self, head: Head, runs: &[Run]) {
        self.encoder.push(head, runs);
        if self.encoder.bytes() >= self.block_bytes {
            self.close_block();
        }
    }

    pub(crate) fn finish(mut self) -> Vec<u8> {
        self.close_block();
        self.bytes
    }

    fn close_block(&mut self) {
        let mut block = Vec::new();
        if self.encoder.close(&mut block).is_some() {
            put_section(&mut self.bytes, &block);
        }
    }
}

impl Records {
    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.heads.len()
    }

    #[inline]
    pub(crate) fn runs_of(&self, index: usize) -> &[Run] {
        self.runs_in(index..index + 1)
    }

    /// The runs of some records, at least one.
    #[inline]
    pub(crate) fn runs_in(&self, records: std::ops::Range<usize>) -> &[Run] {
        let start = records.start.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.runs[start as usize..self.ends[records.end - 1] as usize]
    }

    #[inline]
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Head, &[Run])> {
        self.heads.iter().enumerate().map(|(index, head)| (*head, self.runs_of(index)))
    }

    /// From the first head to the last. There must be one.
    #[inline]
    pub(crate) fn hull(&self) -> Run {
        self.heads[0].run().hull(self.heads[self.len() - 1].run())
    }

    /// The indexes of the records whose heads overlap `run`.
    #[inline]
    pub(crate) fn overlapping(&self, run: Run) -> std::ops::Range<usize> {
        run.among(&self.heads, |head| head.run())
    }

    #[inline]
    pub(crate) fn push(&mut self, head: Head, runs: &[Run]) {
        self.heads.push(head);
        self.runs.extend_from_slice(runs);
        self.ends.push(self.runs.len() as u32);
    }

    /// The same records, in no more memory than they need.
    pub(crate) fn compact_copy(&self) -> Records {
        let (heads, ends, runs) = (self.heads.clone(), self.ends.clone(), self.runs.clone());
        Records { heads, ends, runs, ..Records::default() }
    }

    /// What a [compact copy](Records::compact_copy) takes.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Records>()
            + size_of_val(&self.heads[..])
            + size_of_val(&self.ends[..])
            + size_of_val(&self.runs[..])
    }

    pub(crate) fn clear(&mut self) {
        self.heads.clear();
        self.ends.clear();
        self.runs.clear();
    }

    /// Replaces the records by those of the next block of a series, if there is one.
    pub(crate) fn decode_next(&mut self, series: &mut &[u8]) -> Result<bool, Error> {
        if series.is_empty() {
            return Ok(false);
        }
        self.decode(take_section(series)?).map(|()| true)
    }

    /// Replaces the records by those of a block.
    pub(crate) fn decode(&mut self, block: &[u8]) -> Result<(), Error> {
        take_columns(block, &mut self.columns)?;
        self.decode_runs()?;
        let (mut gaps, mut heads) = (&self.columns[GAPS][..], &self.columns[HEADS][..]);
        let mut end = 0_u64;
        self.heads.resize(self.ends.len(), Head::single(0));
        for head in &mut self.heads {
            let gap = take_varint(&mut gaps)?;
            let code = if gap & 1 == 1 { 2 } else { take_varint(&mut heads)? };
            let start = end.wrapping_add(gap >> 1);
            end = start.wrapping_add(code >> 1);
            *head = Head { start, len: (code >> 1) as u32, steps: code & 1 == 1 };
        }
        ensure(!self.heads.is_empty() && gaps.is_empty(), "a block's columns disagree")
    }

    fn decode_runs(&mut self) -> Result<(), Error> {
        let [_, _, tags, lengths, near, far] = &mut self.columns;
        self.runs.resize(tags.len(), Run::default());
        decode_runs(tags, [lengths, near, far], &mut self.runs)
            .ok_or_else(|| damaged("a block's columns are cut short"))?;
        self.ends.resize(tags.len(), 0);
        let (ends, mut records) = (&mut self.ends[..], 0);
        for (end, tag) in (1..).zip(&*tags) {
            ends[records] = end;
            records += usize::from(tag & IS_LAST != 0);
        }
        self.ends.truncate(records);
        Ok(())
    }
}

fn take_columns(mut block: &[u8], columns: &mut Columns) -> Result<(), Error> {
    columns.iter_mut().try_for_each(|column| take_column(&mut block, column))?;
    // Then a byte, or a word, can be read past the last that is used.
    columns[LENGTHS].push(0);
    columns[NEAR].push(0);
    columns[FAR].extend([0; size_of::<u64>()]);
    Ok(())
}

/// What a tag takes from each column: a mask for what is read there, and how many bytes that is.
#[derive(Clone, Copy)]
struct Takes {
    far_mask: u64,
    near_mask: u8,
    length_mask: u8,
    far: u8,
    near: u8,
    length: u8,
    /// The length of a run that has none in the column.
    least_len: u8,
}

const TAKES: [Takes; 1 << (u8::BITS as u8 - WIDTH_SHIFT)] = {
    let none = Takes {
        far_mask: 0,
        near_mask: 0,
        length_mask: 0,
        far: 0,
        near: 0,
        length: 0,
        least_len: 1,
    };
    let (mut table, mut index) = ([none; _], 0);
    while index < table.len() {
        let (takes, width) = (&mut table[index], index as u8 & 7);
        if width == 1 {
            (takes.near_mask, takes.near) = (u8::MAX, 1);
        } else {
            (takes.far_mask, takes.far) = ((1 << (8 * width)) - 1, width);
        }
        if (index as u8) << WIDTH_SHIFT & IS_LONG != 0 {
            (takes.length_mask, takes.length, takes.least_len) = (u8::MAX, 1, 0);
        }
        index += 1;
    }
    table
};

/// Reads the run of one tag after another.
struct RunReader<'a> {
    lengths: &'a [u8],
    near: &'a [u8],
    far: &'a [u8],
    length_at: usize,
    near_at: usize,
    far_at: usize,
}

impl<'a> RunReader<'a> {
    fn new([lengths, near, far]: [&'a [u8]; 3]) -> RunReader<'a> {
        RunReader { lengths, near, far, length_at: 0, near_at: 0, far_at: 0 }
    }

    /// The tags cannot be predicted, so nothing here branches on one. `last` has the end of each class's
    /// last run, and is apart so that the reader can live in registers.
    #[inline(always)]
    fn next(&mut self, tag: u8, last: &mut [u64; CLASSES]) -> Option<Run> {
        let takes = &TAKES[usize::from(tag >> WIDTH_SHIFT)];
        if self.far_at > self.far.len().checked_sub(size_of::<u64>())? {
            return None;
        }
        let word = u64::from_le_bytes(*self.far[self.far_at..].first_chunk()?);
        let code =
            word & takes.far_mask | u64::from(self.near.get(self.near_at)? & takes.near_mask);
        let mut len =
            u64::from(self.lengths.get(self.length_at)? & takes.length_mask | takes.least_len);
        if len >= 0x80 {
            (len, self.length_at) = long_length(self.lengths, self.length_at)?;
        }
        self.far_at += usize::from(takes.far);
        self.near_at += usize::from(takes.near);
        self.length_at += usize::from(takes.length);
        let last = &mut last[usize::from(tag) % CLASSES];
        let start = last.wrapping_add(unzigzag(code));
        *last = start.wrapping_add(len);
        Some(Run { start, end: *last })
    }
}

#[inline(never)]
fn decode_runs(tags: &[u8], columns: [&[u8]; 3], runs: &mut [Run]) -> Option<()> {
    let (mut reader, mut last) = (RunReader::new(columns), [0; CLASSES]);
    for (&tag, run) in tags.iter().zip(runs) {
        *run = reader.next(tag, &mut last)?;
    }
    Some(())
}

/// A length of several bytes, and where the last of those is.
#[cold]
fn long_length(lengths: &[u8], at: usize) -> Option<(u64, usize)> {
    let mut rest = &lengths[at..];
    Some((take_varint(&mut rest).ok()?, lengths.len() - rest.len() - 1))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn any_width(most: u32) -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..most).prop_map(|(bits, width)| bits & ((1 << width) - 1))
    }

    proptest! {
        #[test]
        fn numbers_of_every_width_read_back_whole_and_sifted(
            records in prop::collection::vec(
                (any_width(50), any_width(31), any::<bool>(),
                 prop::collection::vec((0..TIERS as u64, any_width(TIER_SHIFT), any_width(TIER_SHIFT)), 1..9)),
                0..200,
            ),
            block_bytes in 1..4000_usize,
            inputs in (any_width(TIER_SHIFT), any_width(TIER_SHIFT)),
            floor in any_width(TIER_SHIFT),
        ) {
            let (mut encoder, mut end) = (SeriesEncoder::new([1 << 20; TIERS], block_bytes), 0);
            let mut expected = Vec::new();
            for (gap, len, steps, runs) in records {
                let head = Head { start: end + gap, len: len as u32 + 1, steps };
                let run = |(tier, number, len)| Run::at(tier << TIER_SHIFT | number, len + 1);
                let runs: Vec<Run> = runs.into_iter().map(run).collect();
                encoder.push(head, &runs);
                end = head.run().end;
                expected.push((head, runs));
            }
            let (bytes, mut records, mut found) = (encoder.finish(), Records::default(), vec![]);
            let mut series = &bytes[..];
            while records.decode_next(&mut series).unwrap() {
                found.extend(records.iter().map(|(head, runs)| (head, runs.to_vec())));
            }
            prop_assert_eq!(&found, &expected);

            let mesh = Mesh { inputs: Run::at(inputs.0, inputs.1 + 1), floor };
            let is_caught = |keys: Run| match keys.start >> TIER_SHIFT {
                0 => keys.overlaps(mesh.inputs),
                tier => keys.end > (tier << TIER_SHIFT) + floor,
            };
            expected.retain_mut(|(head, runs)| {
                let stepped = if head.steps { u64::from(head.len) - 1 } else { 0 };
                let keeps_first = is_caught(Run { end: runs[0].end + stepped, ..runs[0] });
                let rest = runs.split_off(1).into_iter().filter(|&run| is_caught(run));
                runs.truncate(keeps_first.into());
                runs.extend(rest);
                head.steps &= keeps_first;
                !runs.is_empty()
            });
            (series, found) = (&bytes[..], vec![]);
            while !series.is_empty() {
                records.sift(take_section(&mut series).unwrap(), mesh).unwrap();
                found.extend(records.iter().map(|(head, runs)| (head, runs.to_vec())));
            }
            prop_assert_eq!(found, expected);
        }
    }
}
