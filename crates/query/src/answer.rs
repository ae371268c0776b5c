//! The canonical answer: `docs/spec/machine.md`, section 4.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Range;

/// One line of an answer. Its numbers are positions or event numbers, by the query's grain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub sink: u64,
    /// Maximal runs in ascending order; never empty.
    pub sources: Vec<Range>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a line of a canonical answer: {0}")]
pub struct RowError(&'static str);

impl Row {
    /// Appends the row's line, with its newline.
    pub fn write_canonical(&self, text: &mut Vec<u8>) {
        let mut digits = itoa::Buffer::new();
        text.extend_from_slice(digits.format(self.sink).as_bytes());
        let mut separator = b'\t';
        for run in &self.sources {
            text.push(separator);
            text.extend_from_slice(digits.format(run.first).as_bytes());
            if run.last != run.first {
                text.push(b'-');
                text.extend_from_slice(digits.format(run.last).as_bytes());
            }
            separator = b',';
        }
        text.push(b'\n');
    }
}

/// Reads one line without its newline, and accepts only what [`Row::write_canonical`] writes.
impl FromStr for Row {
    type Err = RowError;

    fn from_str(line: &str) -> Result<Row, RowError> {
        let (sink, set) = line.split_once('\t').ok_or(RowError("it has no tab"))?;
        let sources = set.split(',').map(run).collect::<Result<Vec<_>, _>>()?;
        if !sources.is_sorted_by(|left, right| left.last.saturating_add(1) < right.first) {
            return Err(RowError("its runs touch or are out of order"));
        }
        Ok(Row { sink: number(sink)?, sources })
    }
}

/// The canonical text of a whole answer.
pub fn canonical_text(rows: &[Row]) -> String {
    let mut text = Vec::new();
    for row in rows {
        row.write_canonical(&mut text);
    }
    String::from_utf8(text).expect("canonical text is ASCII")
}

fn run(text: &str) -> Result<Range, RowError> {
    let Some((first, last)) = text.split_once('-') else { return number(text).map(Range::only) };
    let (first, last) = (number(first)?, number(last)?);
    (first < last).then_some(Range { first, last }).ok_or(RowError("a run does not ascend"))
}

fn number(text: &str) -> Result<u64, RowError> {
    let plain = text == "0" || !text.starts_with(['0', '+']);
    text.parse().ok().filter(|_| plain).ok_or(RowError("a number is malformed"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_read_and_written_back() {
        let line = "4096\t0,17-20,18446744073709551615";
        let sources = vec![Range::only(0), Range { first: 17, last: 20 }, Range::only(u64::MAX)];
        let row = Row { sink: 4096, sources };
        assert_eq!(line.parse(), Ok(row.clone()));
        assert_eq!(canonical_text(&[row]), format!("{line}\n"));
    }

    #[test]
    fn only_canonical_lines_are_read() {
        for line in ["", "1", "1\t", "1\t2,", "1\t2,3", "1\t5,2", "1\t2-2", "01\t2", "1\t+2"] {
            assert!(line.parse::<Row>().is_err(), "{line:?}");
        }
    }
}
