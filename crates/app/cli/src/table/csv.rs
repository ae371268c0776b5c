//! RFC 4180, with a header, and lines that end in a line feed.
//!
//! CSV has no types, so a spreadsheet guesses them: it runs `=1+1`, drops the zero of `0171`, and rounds long numbers.
//! So a text is written as a JSON string, which no spreadsheet takes for anything else, and every program can decode.

use std::io::{BufWriter, Write};

use super::{Cell, Column, Destination, Type, Writer, signed_nanoseconds};

/// Excel takes a file for UTF-8 only if it begins with this.
const BYTE_ORDER_MARK: &str = "\u{feff}";

pub(super) struct CsvWriter {
    file: BufWriter<Destination>,
    /// The places of the columns that are written.
    places: Vec<usize>,
}

impl CsvWriter {
    pub(super) fn new(destination: Destination, columns: &[Column]) -> anyhow::Result<CsvWriter> {
        // A spreadsheet would round a count of nanoseconds, and here the time itself has them all.
        let written = columns.iter().enumerate().filter(|(_, it)| !it.0.ends_with("_time_ns"));
        let (places, names): (Vec<_>, Vec<_>) = written.map(|(at, it)| (at, &*it.0)).unzip();
        let has_texts = columns.iter().any(|(_, kind)| matches!(kind, Type::Text));
        let mut file = BufWriter::with_capacity(1 << 16, destination);
        writeln!(file, "{}{}", if has_texts { BYTE_ORDER_MARK } else { "" }, names.join(","))?;
        Ok(CsvWriter { file, places })
    }
}

/// A spreadsheet that expects semicolons between cells ignores the quotes. So a semicolon is escaped too, if a formula follows it.
fn json_string(text: &str) -> anyhow::Result<String> {
    let mut escaped = String::new();
    for (place, piece) in serde_json::to_string(text)?.split(';').enumerate() {
        if place > 0 {
            let is_formula = piece.trim_start_matches(' ').starts_with(['=', '+', '-', '@']);
            escaped += if is_formula { r"\u003b" } else { ";" };
        }
        escaped += piece;
    }
    Ok(escaped)
}

impl Writer for CsvWriter {
    fn push(&mut self, record: &[Cell<'_>]) -> anyhow::Result<()> {
        let CsvWriter { file, places } = self;
        for place in &*places {
            let end = if Some(place) == places.last() { '\n' } else { ',' };
            match record[*place] {
                Cell::Number(number) => write!(file, "{number}{end}")?,
                Cell::Time(time) => {
                    let time = jiff::Timestamp::from_nanosecond(signed_nanoseconds(time).into())?;
                    write!(file, "{time:.9}{end}")?;
                }
                Cell::Text(text) => {
                    write!(file, "\"{}\"{end}", json_string(text)?.replace('"', "\"\""))?;
                }
            }
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> anyhow::Result<()> {
        Ok(self.file.flush()?)
    }
}
