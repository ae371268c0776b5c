//! RFC 4180, with a header, and lines that end in a line feed.
//!
//! CSV has no types, so a spreadsheet guesses them: it runs `=1+1`, drops the zero of `0171`, and rounds long numbers.
//! What prevents that would mislead any other reader, so spreadsheets get a form of their own.

use std::io::{BufWriter, Write};

use super::{Cell, Column, Destination, Writer, signed_nanoseconds};

/// Excel takes a file for UTF-8 only if it begins with this.
const BYTE_ORDER_MARK: &str = "\u{feff}";
/// A spreadsheet leaves a cell that begins with this as it is.
const TEXT_MARK: &str = "'";
/// A spreadsheet keeps 15 digits of a number.
const SPREADSHEET_NUMBER_MAX: u64 = 999_999_999_999_999;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CsvReader {
    Program,
    Spreadsheet,
}

pub(super) struct CsvWriter {
    file: BufWriter<Destination>,
    /// It goes before each cell that the reader would otherwise change.
    mark: &'static str,
}

impl CsvWriter {
    pub(super) fn new(
        destination: Destination,
        columns: &[Column],
        reader: CsvReader,
    ) -> anyhow::Result<CsvWriter> {
        let (start, mark) = match reader {
            CsvReader::Program => ("", ""),
            CsvReader::Spreadsheet => (BYTE_ORDER_MARK, TEXT_MARK),
        };
        let mut file = BufWriter::with_capacity(1 << 16, destination);
        let names: Vec<&str> = columns.iter().map(|(name, _)| name.as_str()).collect();
        writeln!(file, "{start}{}", names.join(","))?;
        Ok(CsvWriter { file, mark })
    }
}

/// A spreadsheet that expects semicolons or tabs between cells ignores the quotes, and begins a cell after each of
/// those and each line break. So the mark also goes before what would then be a formula.
fn marked(text: &str, mark: &str) -> String {
    let mut marked = String::new();
    for (place, piece) in text.split_inclusive([';', '\t', '\r', '\n']).enumerate() {
        if place == 0 || piece.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']) {
            marked += mark;
        }
        marked += piece;
    }
    marked
}

impl Writer for CsvWriter {
    fn push(&mut self, record: &[Cell<'_>]) -> anyhow::Result<()> {
        let CsvWriter { file, mark } = self;
        for (place, cell) in record.iter().enumerate() {
            let end = if place + 1 == record.len() { '\n' } else { ',' };
            match *cell {
                Cell::Number(number @ ..=SPREADSHEET_NUMBER_MAX) => write!(file, "{number}{end}")?,
                Cell::Number(number) => write!(file, "{mark}{number}{end}")?,
                Cell::Time(time) => {
                    let time = jiff::Timestamp::from_nanosecond(signed_nanoseconds(time).into())?;
                    write!(file, "{mark}{time:.9}{end}")?;
                }
                Cell::Text(text) => {
                    write!(file, "\"{}\"{end}", marked(text, mark).replace('"', "\"\""))?;
                }
            }
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> anyhow::Result<()> {
        Ok(self.file.flush()?)
    }
}
