//! A shorter spelling of an answer's rows, for the way to a client: see `docs/users/api.md`.
//!
//! It is still a line for each row, which begins with the sink and a tab, so a [`Cursor`] works on
//! it. A line may refer to the one before, so each connection needs a new pair of these.
//!
//! [`Cursor`]: crate::Cursor

use bytes::Bytes;
use contrail_query::{Range, write_runs};
use memchr::{memchr, memchr_iter, memrchr};

const DIGIT_BITS: u32 = 5;
const RADIX: u8 = 1 << DIGIT_BITS;
/// The zero that ends a number. The digits that do not end one follow those that do.
const ZERO: u8 = b'0';

#[derive(Debug, Default)]
pub struct Compactor {
    /// The canonical text of the last row's sources, unless that came in pieces.
    last_sources: Bytes,
    /// Within a row that comes in pieces.
    open_row: Option<SourceCompactor>,
}

/// How far one row's sources have been read.
#[derive(Debug, Default)]
struct SourceCompactor {
    previous: u64,
    number: u64,
    is_run: bool,
}

#[derive(Debug, Default)]
pub struct Expander {
    /// The canonical text of the last row, from its tab on.
    last_sources: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a compact row is malformed")]
pub struct MalformedRow;

impl Compactor {
    /// `rows` is canonical text as a [`Cursor`](crate::Cursor) passes it on, which is trusted.
    pub fn compact(&mut self, rows: &Bytes) -> Bytes {
        let mut text = Vec::new();
        let mut first = 0;
        if let Some(open_row) = &mut self.open_row {
            let newline = memchr(b'\n', rows);
            first = newline.map_or(rows.len(), |newline| newline + 1);
            open_row.compact(&rows[..first], &mut text);
            text.extend(self.open_row.take_if(|_| newline.is_some()).map(|_| b'\n'));
        }
        let end = memrchr(b'\n', rows).map_or(first, |newline| newline + 1);
        self.compact_whole_rows(&rows.slice(first..end), &mut text);
        if end < rows.len() {
            let tab = end + memchr(b'\t', &rows[end..]).expect("a row's first piece has its tab");
            text.extend_from_slice(&rows[end..=tab]);
            self.open_row.insert(SourceCompactor::default()).compact(&rows[tab + 1..], &mut text);
            self.last_sources.clear();
        }
        text.into()
    }

    fn compact_whole_rows(&mut self, rows: &Bytes, text: &mut Vec<u8>) {
        let mut start = 0;
        let mut last_sources = &self.last_sources[..];
        let mut last_place = None;
        for end in memchr_iter(b'\n', rows) {
            let tab = start + memchr(b'\t', &rows[start..end]).expect("a row has a tab");
            let sources = &rows[tab + 1..=end];
            text.extend_from_slice(&rows[start..=tab]);
            if sources != last_sources {
                SourceCompactor::default().compact(sources, text);
            }
            text.push(b'\n');
            (last_sources, last_place, start) = (sources, Some(tab + 1..=end), end + 1);
        }
        if let Some(place) = last_place {
            self.last_sources = rows.slice(place);
        }
    }
}

impl Expander {
    /// Takes whole compact lines off the front of `lines`, until their canonical text has at least
    /// `enough` bytes. A few bytes can stand for a row of megabytes, so it does not take them all.
    pub fn expand(&mut self, lines: &mut Bytes, enough: usize) -> Result<Bytes, MalformedRow> {
        let (mut text, mut rest) = (Vec::new(), &lines[..]);
        let mut last_place = None;
        while !rest.is_empty() && text.len() < enough {
            let (line, after) = rest.split_at(memchr(b'\n', rest).ok_or(MalformedRow)?);
            let (sink, sources) = line.split_at(memchr(b'\t', line).ok_or(MalformedRow)?);
            text.extend_from_slice(sink);
            let start = text.len();
            match last_place {
                _ if sources.len() > 1 => expand_sources(&sources[1..], &mut text)?,
                Some(place) => text.extend_from_within(place),
                None if self.last_sources.is_empty() => return Err(MalformedRow),
                None => text.extend_from_slice(&self.last_sources),
            }
            (last_place, rest) = (Some(start..text.len()), &after[1..]);
        }
        *lines = lines.slice(lines.len() - rest.len()..);
        let text = Bytes::from(text);
        if let Some(place) = last_place {
            self.last_sources = text.slice(place);
        }
        Ok(text)
    }
}

impl SourceCompactor {
    fn compact(&mut self, sources: &[u8], text: &mut Vec<u8>) {
        let SourceCompactor { mut previous, mut number, mut is_run } = *self;
        for &byte in sources {
            if byte.is_ascii_digit() {
                number = number * 10 + u64::from(byte - b'0');
                continue;
            }
            write_number(number - previous, text);
            if byte != b'-' && !is_run {
                text.push(ZERO);
            }
            (previous, number, is_run) = (number, 0, byte == b'-');
        }
        *self = SourceCompactor { previous, number, is_run };
    }
}

fn write_number(mut number: u64, text: &mut Vec<u8>) {
    while number >= u64::from(RADIX) {
        text.push(ZERO + RADIX + number as u8 % RADIX);
        number >>= DIGIT_BITS;
    }
    text.push(ZERO + number as u8);
}

fn expand_sources(mut compact: &[u8], text: &mut Vec<u8>) -> Result<(), MalformedRow> {
    let (mut previous, mut separator) = (0, b'\t');
    while !compact.is_empty() {
        let run = read_run(&mut compact, previous).ok_or(MalformedRow)?;
        write_runs(separator, std::iter::once(run), text);
        (previous, separator) = (run.last, b',');
    }
    text.push(b'\n');
    Ok(())
}

fn read_run(text: &mut &[u8], previous: u64) -> Option<Range> {
    let first = previous.checked_add(read_number(text)?)?;
    Some(Range { first, last: first.checked_add(read_number(text)?)? })
}

fn read_number(text: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(DIGIT_BITS as usize) {
        let digit = text.split_off_first()?.checked_sub(ZERO).filter(|&it| it < 2 * RADIX)?;
        number |= u64::from(digit % RADIX).checked_mul(1 << shift)?;
        if digit < RADIX {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use contrail_query::{Row, canonical_text};
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_documented_example_is_what_is_sent() {
        let rows = Bytes::from("12\t3,7-9,100\n13\t3,7-9,100\n");
        assert_eq!(Compactor::default().compact(&rows), "12\t3042k20\n13\t\n");
    }

    #[test]
    fn malformed_lines_are_refused() {
        let too_large = format!("1\t{}O0\n", "o".repeat(12));
        let sum_too_large = format!("1\t{}?1\n", "o".repeat(12));
        for lines in ["1\t\n", "1\n", "1\t3\n", "1\t3o\n", "1\t3,\n", &too_large, &sum_too_large] {
            let expanded = Expander::default().expand(&mut lines.to_owned().into(), usize::MAX);
            assert_eq!(expanded, Err(MalformedRow), "{lines:?}");
        }
    }

    #[test]
    fn repeats_are_expanded_a_few_at_a_time() {
        let (mut expander, mut lines) = (Expander::default(), Bytes::from("1\t30\n2\t\n3\t\n"));
        assert_eq!(expander.expand(&mut lines, 5).unwrap(), "1\t3\n2\t3\n");
        assert_eq!(expander.expand(&mut lines, 5).unwrap(), "3\t3\n");
        assert!(lines.is_empty());
    }

    fn sources() -> impl Strategy<Value = Vec<Range>> {
        let start = prop_oneof![Just(0), 0..1_u64 << 40, Just(u64::MAX - 1), Just(u64::MAX)];
        let steps = prop::collection::vec((0..40_u64, 2..1_u64 << 12), 1..5);
        (start, steps).prop_map(|(start, steps)| {
            let run = |next: &mut Option<u64>, (length, gap): (u64, u64)| {
                let run = next.map(|first| Range { first, last: first.saturating_add(length) })?;
                *next = run.last.checked_add(gap);
                Some(run)
            };
            steps.into_iter().scan(Some(start), run).collect()
        })
    }

    proptest! {
        #[test]
        fn any_pieces_come_back_as_they_were(
            sets in prop::collection::vec((sources(), 1..4_usize), 0..12),
            rows_per_piece in 1..6_usize,
            enough in 1..200_usize,
        ) {
            let sets = sets.into_iter().flat_map(|(set, count)| vec![set; count]);
            let rows: Vec<_> = (8..).zip(sets).map(|(sink, sources)| Row { sink, sources }).collect();
            let (mut compactor, mut expander) = (Compactor::default(), Expander::default());
            let mut text = Vec::new();
            for piece in rows.chunks(rows_per_piece) {
                let mut lines = compactor.compact(&canonical_text(piece).into());
                while !lines.is_empty() {
                    text.extend(expander.expand(&mut lines, enough).unwrap());
                }
            }
            prop_assert_eq!(text, canonical_text(&rows).into_bytes());
        }
    }
}
