//! RFC 4180, with a header, and lines that end in a line feed.

use std::io::{BufWriter, Write};

use super::{Cell, Column, Destination, Writer, signed_nanoseconds};

pub(super) struct CsvWriter(BufWriter<Destination>);

impl CsvWriter {
    pub(super) fn new(destination: Destination, columns: &[Column]) -> anyhow::Result<CsvWriter> {
        let mut file = BufWriter::with_capacity(1 << 16, destination);
        let names: Vec<&str> = columns.iter().map(|(name, _)| name.as_str()).collect();
        writeln!(file, "{}", names.join(","))?;
        Ok(CsvWriter(file))
    }
}

impl Writer for CsvWriter {
    fn push(&mut self, record: &[Cell<'_>]) -> anyhow::Result<()> {
        for (place, cell) in record.iter().enumerate() {
            let end = if place + 1 == record.len() { '\n' } else { ',' };
            match *cell {
                Cell::Number(number) => write!(self.0, "{number}{end}")?,
                Cell::Time(time) => {
                    let time = jiff::Timestamp::from_nanosecond(signed_nanoseconds(time).into())?;
                    write!(self.0, "{time:.9}{end}")?;
                }
                Cell::Text(text) => write!(self.0, "\"{}\"{end}", text.replace('"', "\"\""))?,
            }
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> anyhow::Result<()> {
        Ok(self.0.flush()?)
    }
}
