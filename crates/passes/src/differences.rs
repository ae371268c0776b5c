//! Rows on the network. Each number is written as its distance from the one before, which takes a
//! byte or two where a position takes five. The arithmetic wraps, so that any numbers make rows.

use contrail_query::{Range, Row};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

struct Runs<'a>(&'a [Range]);

pub(crate) fn serialize<S: Serializer>(rows: &[Row], serializer: S) -> Result<S::Ok, S::Error> {
    let mut before = 0;
    serializer.collect_seq(rows.iter().map(|row| (step(&mut before, row.sink), Runs(&row.sources))))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Row>, D::Error> {
    let mut rows = Vec::<Row>::deserialize(deserializer)?;
    let mut sink = 0;
    for row in &mut rows {
        undo_step(&mut sink, &mut row.sink);
        let mut source = 0;
        for run in &mut row.sources {
            undo_step(&mut source, &mut run.first);
            undo_step(&mut source, &mut run.last);
        }
    }
    Ok(rows)
}

impl Serialize for Runs<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut before = 0;
        let steps = |run: &Range| [run.first, run.last].map(|end| step(&mut before, end));
        serializer.collect_seq(self.0.iter().map(steps))
    }
}

fn step(before: &mut u64, number: u64) -> u64 {
    number.wrapping_sub(std::mem::replace(before, number))
}

fn undo_step(before: &mut u64, number: &mut u64) {
    *before = before.wrapping_add(*number);
    *number = *before;
}
