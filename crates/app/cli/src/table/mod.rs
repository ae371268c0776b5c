//! An answer as a table, with a record for each run of each row. `docs/users/tables.md` defines the
//! columns, which the Python client and the web page write too.

mod csv;
mod events;
mod parquet;

use std::io::Write;

use contrail_api::PolicyNote;
use contrail_machine::Time;
use contrail_query::{Range, Row};

pub(crate) use self::events::Events;
use self::{csv::CsvWriter, parquet::ParquetWriter};

/// How many runs are gathered before their events are looked up together.
const BATCH_RUNS: usize = 1 << 16;

pub(crate) type Destination = Box<dyn Write + Send>;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Encoding {
    Csv,
    Parquet,
}

pub(crate) struct Table {
    writer: Box<dyn Writer>,
    events: Option<Events>,
    batch: Vec<Run>,
}

#[derive(Clone, Copy, Debug)]
struct Run {
    sink: u64,
    sources: Range,
}

#[derive(Clone, Copy, Debug)]
enum Type {
    Number,
    Time,
    Text,
}

#[derive(Clone, Copy, Debug)]
enum Cell<'a> {
    Number(u64),
    Time(Time),
    Text(&'a str),
}

type Column = (String, Type);

trait Writer: Send {
    /// `record` has a cell for each column.
    fn push(&mut self, record: &[Cell<'_>]) -> anyhow::Result<()>;

    fn finish(self: Box<Self>) -> anyhow::Result<()>;
}

impl Table {
    pub(crate) fn new(
        encoding: Encoding,
        destination: Destination,
        note: &PolicyNote,
        events: Option<Events>,
    ) -> anyhow::Result<Table> {
        let own = ["sink", "source_first", "source_last"].map(|name| (name.into(), Type::Number));
        let columns: Vec<Column> =
            own.into_iter().chain(events.iter().flat_map(Events::columns)).collect();
        let writer: Box<dyn Writer> = match encoding {
            Encoding::Csv => Box::new(CsvWriter::new(destination, &columns)?),
            Encoding::Parquet => Box::new(ParquetWriter::new(destination, &columns, note)?),
        };
        Ok(Table { writer, events, batch: Vec::new() })
    }

    pub(crate) fn push(&mut self, row: &Row) -> anyhow::Result<()> {
        for &sources in &row.sources {
            self.batch.push(Run { sink: row.sink, sources });
            if self.batch.len() == BATCH_RUNS {
                self.write_batch()?;
            }
        }
        Ok(())
    }

    pub(crate) fn finish(mut self) -> anyhow::Result<()> {
        self.write_batch()?;
        self.writer.finish()
    }

    fn write_batch(&mut self) -> anyhow::Result<()> {
        match &self.events {
            Some(events) => events.write(&self.batch, &mut *self.writer)?,
            None => self.batch.iter().try_for_each(|run| self.writer.push(&run.cells()))?,
        }
        self.batch.clear();
        Ok(())
    }
}

impl Run {
    fn cells(self) -> [Cell<'static>; 3] {
        [self.sink, self.sources.first, self.sources.last].map(Cell::Number)
    }
}

/// Tables count time in signed nanoseconds, which end in the year 2262.
fn signed_nanoseconds(time: Time) -> i64 {
    time.0.try_into().unwrap_or(i64::MAX)
}
