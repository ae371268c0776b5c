//! Runs in two bytes each: one for the shape, and one for the label.
//!
//! A heap is made of a few kinds of record, so the same gaps and lengths recur. Both ends keep the
//! recent ones in a small table, and only the others are spelt out.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{labels::Label, shard::Run};

#[derive(Serialize, Deserialize)]
pub(super) struct PackedRuns {
    shapes: Bytes,
    labels: Bytes,
    /// For each byte that is [`SPELT_OUT`], a gap and a length, or a label.
    numbers: Vec<u32>,
}

/// Each is the gap since the run before, and a length.
pub(super) struct Shapes([[u32; 2]; 256]);

const SPELT_OUT: u8 = u8::MAX;
/// Labels are numbered about in the order of their first use.
const NEXT_LABEL: u8 = u8::MAX - 1;

impl Shapes {
    pub(super) fn pack(&mut self, runs: &[Run]) -> PackedRuns {
        let (mut shapes, mut labels) = (vec![0; runs.len()], vec![0; runs.len()]);
        let (mut numbers, mut end, mut next_label) = (Vec::new(), 0, 0);
        for (run, (shape_code, label_code)) in runs.iter().zip(shapes.iter_mut().zip(&mut labels)) {
            let shape = [run.start - std::mem::replace(&mut end, run.end), run.end - run.start];
            *shape_code = slot(shape);
            if std::mem::replace(&mut self.0[usize::from(*shape_code)], shape) != shape {
                *shape_code = SPELT_OUT;
                numbers.extend(shape);
            }
            *label_code = match run.label.0 {
                label if label < NEXT_LABEL.into() => label as u8,
                label if label == next_label => NEXT_LABEL,
                label => {
                    numbers.push(label);
                    SPELT_OUT
                }
            };
            next_label = next_label.max(run.label.0 + 1);
        }
        PackedRuns { shapes: shapes.into(), labels: labels.into(), numbers }
    }

    /// The runs are ascending and not empty, and their labels are below `label_count`.
    pub(super) fn unpack(&mut self, packed: &PackedRuns, label_count: usize) -> Option<Vec<Run>> {
        let mut runs = Vec::with_capacity(packed.shapes.len());
        let (mut numbers, mut end, mut next_label) = (packed.numbers.iter().copied(), 0_u32, 0);
        for (&shape_code, &label_code) in packed.shapes.iter().zip(&packed.labels[..]) {
            let mut shape = self.0[usize::from(shape_code)];
            if shape_code == SPELT_OUT {
                shape = [numbers.next()?, numbers.next()?];
                self.0[usize::from(slot(shape))] = shape;
            }
            let label = match label_code {
                SPELT_OUT => numbers.next()?,
                NEXT_LABEL => next_label,
                label => label.into(),
            };
            next_label = next_label.max(label.checked_add(1)?);
            let start = end.checked_add(shape[0])?;
            end = start.checked_add(shape[1]).filter(|&end| end > start)?;
            runs.push(Run { start, end, label: Label(label) });
        }
        (next_label as usize <= label_count).then_some(runs)
    }
}

impl Default for Shapes {
    fn default() -> Shapes {
        Shapes([[0; 2]; _])
    }
}

#[inline]
fn slot([gap, len]: [u32; 2]) -> u8 {
    let hash = (gap ^ len << 16).wrapping_mul(0x9E37_79B1);
    ((hash >> 24) as u8).min(SPELT_OUT - 1)
}
