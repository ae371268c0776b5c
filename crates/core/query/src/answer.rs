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

/// The canonical text of some rows. Neighbours often have the same sources, as the digits of a
/// number do, and copying those is far cheaper than writing them again.
#[derive(Debug, Default)]
pub struct Lines<'a> {
    pub text: Vec<u8>,
    /// The sources of the last row, and where their text starts.
    last: Option<(&'a [Range], usize)>,
}

impl<'a> Lines<'a> {
    pub fn push(&mut self, row: &'a Row) {
        let end = self.text.len();
        self.text.extend_from_slice(itoa::Buffer::new().format(row.sink).as_bytes());
        match self.last.replace((&row.sources, self.text.len())) {
            Some((last, start)) if last == row.sources => self.text.extend_from_within(start..end),
            _ => row.write_sources(&mut self.text),
        }
    }
}

impl Row {
    /// Appends the row's line, with its newline.
    pub fn write_canonical(&self, text: &mut Vec<u8>) {
        text.extend_from_slice(itoa::Buffer::new().format(self.sink).as_bytes());
        self.write_sources(text);
    }

    fn write_sources(&self, text: &mut Vec<u8>) {
        write_runs(b'\t', self.sources.iter().copied(), text);
        text.push(b'\n');
    }
}

/// Appends part of a line. `separator` is the tab before a row's first run, or else the comma.
pub fn write_runs(mut separator: u8, runs: impl Iterator<Item = Range>, text: &mut Vec<u8>) {
    let mut digits = itoa::Buffer::new();
    for run in runs {
        text.push(separator);
        text.extend_from_slice(digits.format(run.first).as_bytes());
        if run.last != run.first {
            text.push(b'-');
            text.extend_from_slice(digits.format(run.last).as_bytes());
        }
        separator = b',';
    }
}

/// Reads one line without its newline, and accepts only what [`Row::write_canonical`] writes.
impl FromStr for Row {
    type Err = RowError;

    fn from_str(line: &str) -> Result<Row, RowError> {
        let (sink, set) = line.split_once('\t').ok_or(RowError("it has no tab"))?;
        let sources = set.split(',').map(parse_run).collect::<Result<Vec<_>, _>>()?;
        if !sources.is_sorted_by(|left, right| left.last.saturating_add(1) < right.first) {
            return Err(RowError("its runs touch or are out of order"));
        }
        Ok(Row { sink: number(sink)?, sources })
    }
}

/// The canonical text of a whole answer.
pub fn canonical_text(rows: &[Row]) -> String {
    let mut lines = Lines::default();
    rows.iter().for_each(|row| lines.push(row));
    String::from_utf8(lines.text).expect("canonical text is ASCII")
}

/// One run of a row's set, such as `7` or `17-20`.
pub fn parse_run(text: &str) -> Result<Range, RowError> {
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
    fn repeated_sources_are_written_like_any_others() {
        let text = "9\t1,5-7\n10\t1,5-7\n11\t1,5-7\n12\t1,5-8\n13\t1,5-7\n";
        let rows: Vec<Row> = text.lines().map(|line| line.parse().unwrap()).collect();
        assert_eq!(canonical_text(&rows), text);
    }

    #[test]
    fn only_canonical_lines_are_read() {
        for line in ["", "1", "1\t", "1\t2,", "1\t2,3", "1\t5,2", "1\t2-2", "01\t2", "1\t+2"] {
            assert!(line.parse::<Row>().is_err(), "{line:?}");
        }
    }
}
