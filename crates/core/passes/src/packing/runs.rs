//! Runs in two bytes each: one for the shape, and one for the label.
//!
//! A heap is made of a few kinds of record, so the same gaps and lengths recur. Both ends keep the
//! recent ones in a small table. Labels are numbered in the order of their first use, so most are
//! close below the next that is due. What fits neither is spelt out in a third section.

use crate::{
    set_table::Label,
    shard::{Run, Shard},
    varint,
};

pub(super) const BYTES_PER_RUN: usize = 2;
const SPELT_OUT: u8 = u8::MAX;
/// Few enough to stay in the processor's cache.
const RUNS_PER_BATCH: usize = 4096;

/// Each is the gap since the run before, and a length.
type Shapes = [[u32; 2]; 256];

pub(super) fn write(lists: &[&[Run]], renamed: &[Label]) -> Vec<u8> {
    let count = lists.iter().map(|runs| runs.len()).sum();
    let (mut shape_codes, mut label_codes, mut numbers) =
        (vec![0; count], vec![0; count], Vec::new());
    let (mut shapes, mut end, mut next_label): (Shapes, _, _) = ([[0; 2]; _], 0, 1_u32);
    let mut codes = shape_codes.iter_mut().zip(&mut label_codes);
    for runs in lists {
        for (run, (shape_code, label_code)) in
            runs.iter().filter(|run| !run.is_hole()).zip(&mut codes)
        {
            let shape = [run.start - std::mem::replace(&mut end, run.end), run.end - run.start];
            *shape_code = slot(shape);
            if std::mem::replace(&mut shapes[usize::from(*shape_code)], shape) != shape {
                *shape_code = SPELT_OUT;
                shape.into_iter().for_each(|number| varint::put(&mut numbers, number.into()));
            }
            let label = renamed[run.label.index()].0;
            *label_code = next_label.wrapping_sub(label).min(SPELT_OUT.into()) as u8;
            if *label_code == SPELT_OUT {
                varint::put(&mut numbers, label.into());
            }
            next_label = next_label.max(label + 1);
        }
    }
    let count = count - codes.len();
    varint::join([&shape_codes[..count], &label_codes[..count], &numbers])
}

/// Also returns one more than the greatest label. No run is empty or has [`Label::NONE`].
pub(super) fn read(bytes: &[u8]) -> Option<(Vec<Shard>, usize)> {
    let [shape_codes, label_codes, mut numbers] = varint::split(bytes)?;
    let mut number = || u32::try_from(varint::take(&mut numbers)?).ok();
    let (mut shapes, mut end, mut next_label): (Shapes, _, _) = ([[0; 2]; _], 0_u32, 1_u32);
    let (mut shards, mut runs) = (Vec::new(), Vec::new());
    for (shape_codes, label_codes) in
        shape_codes.chunks(RUNS_PER_BATCH).zip(label_codes.chunks(RUNS_PER_BATCH))
    {
        for (&shape_code, &label_code) in shape_codes.iter().zip(label_codes) {
            let mut shape = shapes[usize::from(shape_code)];
            if shape_code == SPELT_OUT {
                shape = [number()?, number()?];
                shapes[usize::from(slot(shape))] = shape;
            }
            let label = match label_code {
                SPELT_OUT => number()?,
                below => next_label.saturating_sub(below.into()),
            };
            next_label = next_label.max(label.checked_add(1)?);
            let start = end.checked_add(shape[0])?;
            end = start.checked_add(shape[1]).filter(|&end| end > start && label != 0)?;
            runs.push(Run { start, end, label: Label(label) });
        }
        Shard::extend(&mut shards, &runs);
        runs.clear();
    }
    Some((shards, next_label as usize))
}

#[inline]
fn slot([gap, len]: [u32; 2]) -> u8 {
    let hash = (gap ^ len << 16).wrapping_mul(0x9E37_79B1);
    ((hash >> 24) as u8).min(SPELT_OUT - 1)
}
