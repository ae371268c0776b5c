//! Decodes only those runs of a block that may hold a source.
//!
//! About one run in a hundred touches a window of inputs, but so does nearly every block. So the
//! others are dropped as they are decoded, and are never stored, checked or looked at again.

use super::{CLASSES, Head, IS_LAST, Records, RunReader, long_length, take_columns};
use crate::{
    Error,
    error::{damaged, ensure},
    keys::{Run, TIER_SHIFT, TIERS},
};

/// The keys that may hold a source.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mesh {
    pub(crate) inputs: Run,
    /// Nodes with lower numbers hold none.
    pub(crate) floor: u64,
}

/// Buffers that serve one block after another.
#[derive(Debug, Default)]
pub(super) struct Sieve {
    /// Each record's first key, and twice its length, plus one if it steps.
    heads: Vec<(u64, u64)>,
    hits: Vec<Hit>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Hit {
    run: Run,
    record: u32,
    /// In its record.
    is_first: bool,
}

impl Records {
    /// Like [`Records::decode`], but keeps only the runs that the mesh catches, and the records that
    /// have any. There may be none.
    pub(crate) fn sift(&mut self, block: &[u8], mesh: Mesh) -> Result<(), Error> {
        self.clear();
        let Records { heads, ends, runs, columns, sieve } = self;
        take_columns(block, columns)?;
        let [gaps, sizes, tags, lengths, near, far] = columns;
        let cut_short = || damaged("a block's columns are cut short");
        let count = tags.iter().filter(|&&tag| tag & IS_LAST != 0).count();
        sieve.heads.resize(count, (0, 0));
        // Then a size can be read for a head that has none.
        sizes.push(0);
        let used = decode_heads(gaps, sizes, &mut sieve.heads).ok_or_else(cut_short)?;
        let is_whole = used == gaps.len() && tags.last().is_some_and(|tag| tag & IS_LAST != 0);
        ensure(is_whole, "a block's columns disagree")?;
        sieve.hits.resize(sieve.hits.len().max(tags.len()), Hit::default());
        let hits = sift_runs(tags, [lengths, near, far], &sieve.heads, mesh, &mut sieve.hits);
        let mut open = u32::MAX;
        for &Hit { run, record, is_first } in &sieve.hits[..hits.ok_or_else(cut_short)?] {
            runs.push(run);
            if std::mem::replace(&mut open, record) != record {
                let (start, size) = sieve.heads[record as usize];
                heads.push(Head {
                    start,
                    len: (size >> 1) as u32,
                    steps: is_first && size & 1 == 1,
                });
                ends.push(0);
            }
            *ends.last_mut().expect("one has been pushed") = runs.len() as u32;
        }
        Ok(())
    }
}

/// Returns how much of `gaps` it has used.
#[inline(never)]
fn decode_heads(gaps: &[u8], sizes: &[u8], heads: &mut [(u64, u64)]) -> Option<usize> {
    let (mut end, mut gap_at, mut size_at) = (0_u64, 0, 0);
    for head in heads {
        let mut gap = u64::from(*gaps.get(gap_at)?);
        if gap >= 0x80 {
            (gap, gap_at) = long_length(gaps, gap_at)?;
        }
        let is_single = gap & 1;
        let mut size = u64::from(*sizes.get(size_at)?) & is_single.wrapping_sub(1) | is_single << 1;
        if size >= 0x80 {
            (size, size_at) = long_length(sizes, size_at)?;
        }
        (gap_at, size_at) = (gap_at + 1, size_at + 1 - is_single as usize);
        let start = end.wrapping_add(gap >> 1);
        end = start.wrapping_add(size >> 1);
        *head = (start, size);
    }
    Some(gap_at)
}

/// Returns the count of hits. Every run is written, and only a hit is not overwritten, so nothing branches.
#[inline(never)]
fn sift_runs(
    tags: &[u8],
    columns: [&[u8]; 3],
    heads: &[(u64, u64)],
    mesh: Mesh,
    hits: &mut [Hit],
) -> Option<usize> {
    let caught: [Run; TIERS] = std::array::from_fn(|tier| match (tier as u64) << TIER_SHIFT {
        0 => mesh.inputs,
        first => Run { start: first + mesh.floor, end: u64::MAX },
    });
    let (mut reader, mut last) = (RunReader::new(columns), [0; CLASSES]);
    let (mut count, mut record, mut is_first) = (0, 0_u32, true);
    for &tag in tags {
        let (run, (_, size)) = (reader.next(tag, &mut last)?, *heads.get(record as usize)?);
        let stepped = (size >> 1).wrapping_sub(1) & (size & u64::from(is_first)).wrapping_neg();
        let caught = &caught[usize::from(tag) % CLASSES / 2];
        *hits.get_mut(count)? = Hit { run, record, is_first };
        count +=
            usize::from((run.start < caught.end) & (run.end.wrapping_add(stepped) > caught.start));
        is_first = tag & IS_LAST != 0;
        record += u32::from(is_first);
    }
    Some(count)
}
