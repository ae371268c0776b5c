//! Writing an answer as its rows arrive, in any format, to standard output or to a file.

use std::{
    io::{self, IsTerminal, Write},
    path::PathBuf,
};

use anyhow::{Context, anyhow};
use contrail_api::PolicyNote;
use contrail_query::Row;
use contrail_query::sets::{Block, Joiner, ParallelSpelling};
use serde_json::json;

use crate::{
    exit::bad_input,
    files::{Draft, writing},
    listing, output,
    table::{Destination, Encoding, Events, Table},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Form {
    /// The answer's format
    #[arg(long, default_value = "canonical")]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
    /// Write the answer to this file, which appears only once the answer is complete
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// With csv or parquet: add the number, time, channel and text of each sink's and source's event
    // Turn it on when people will read the table: it spares them joining positions to events. Off
    // by default; no entry records why, but the client must look each event up
    // (`journal/tables-and-alerts.md`). Neither the gain nor that cost was measured.
    #[arg(long)]
    pub(crate) with_events: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    /// A line for each sink: the sink, a tab, and its sources
    Canonical,
    /// One object, which is closed only once the answer is complete
    Json,
    /// A table with the columns sink, source_first and source_last. It is safe to open in a spreadsheet
    #[value(alias = "spreadsheet")]
    Csv,
    /// The same table, for pandas, DuckDB and the like
    Parquet,
}

pub(crate) struct Printer {
    encoder: Encoder,
    unfinished: Option<Draft>,
    joiner: Joiner,
    rows: u64,
}

enum Encoder {
    Canonical(ParallelSpelling<Destination>),
    Json(Destination, PolicyNote),
    Table(Table),
}

const RUNS_PRINTED_TOGETHER: usize = 1 << 13;
const JSON_OPENING: &str = "{\"rows\": [\n";

impl Format {
    pub(crate) fn extension(self) -> &'static str {
        match self {
            Format::Canonical => "txt",
            Format::Json => "json",
            Format::Csv => "csv",
            Format::Parquet => "parquet",
        }
    }
}

impl Form {
    pub(crate) fn of_file(format: Format, path: PathBuf) -> Form {
        Form { format, json: false, out: Some(path), with_events: false }
    }

    /// Whether the answer itself has a place for what it leaves out.
    pub(crate) fn has_note(&self) -> bool {
        self.json || matches!(self.format, Format::Json | Format::Parquet)
    }

    /// `events` are given exactly if `with_events` is set.
    pub(crate) fn printer(
        &self,
        note: &PolicyNote,
        events: Option<Events>,
    ) -> anyhow::Result<Printer> {
        let format = if self.json { Format::Json } else { self.format };
        if events.is_some() && matches!(format, Format::Canonical | Format::Json) {
            return Err(bad_input(anyhow!("--with-events needs --format csv or parquet")));
        }
        if format == Format::Parquet && self.out.is_none() && io::stdout().is_terminal() {
            return Err(bad_input(anyhow!("Parquet is not text: name a file with --out")));
        }
        let (destination, unfinished): (Destination, _) = match &self.out {
            // Only a table has the events' texts, which are exact anywhere but on a terminal.
            None if format == Format::Csv && io::stdout().is_terminal() => {
                (Box::new(output::Text::new()), None)
            }
            None => (Box::new(output::Stream), None),
            Some(path) if path.exists() && !path.is_file() => {
                let refusal = anyhow!("it is not an ordinary file").context(writing(path));
                return Err(bad_input(refusal));
            }
            Some(path) => {
                let (file, draft) = Draft::create(path)?;
                (Box::new(file), Some(draft))
            }
        };
        let table = |encoding, destination| {
            Table::new(encoding, destination, note, events).map(Encoder::Table)
        };
        let encoder = match format {
            Format::Canonical => Encoder::Canonical(ParallelSpelling::new(destination)),
            Format::Json => Encoder::Json(destination, note.clone()),
            Format::Csv => table(Encoding::Csv, destination)?,
            Format::Parquet => table(Encoding::Parquet, destination)?,
        };
        Ok(Printer { encoder, unfinished, joiner: Joiner::default(), rows: 0 })
    }
}

impl Printer {
    pub(crate) fn print(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        self.encode(rows).map_err(output::reveal_closed_pipe)
    }

    fn encode(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        let earlier = self.rows;
        self.rows += rows.len() as u64;
        match &mut self.encoder {
            Encoder::Canonical(spelling) => {
                let mut lines = contrail_query::Lines::default();
                rows.iter().for_each(|row| lines.push(row));
                Ok(spelling.settle()?.get_mut().write_all(&lines.text)?)
            }
            Encoder::Json(destination, _) => {
                let mut text = Vec::new();
                for (index, row) in (earlier..).zip(rows) {
                    let before = if index == 0 { JSON_OPENING } else { ",\n" };
                    write!(text, "{before}{{\"sink\":{},\"sources\":", row.sink)?;
                    serde_json::to_writer(&mut text, &listing::Pairs(&row.sources))?;
                    text.push(b'}');
                }
                Ok(destination.write_all(&text)?)
            }
            Encoder::Table(table) => rows.iter().try_for_each(|row| table.push(row)),
        }
    }

    /// Only canonical text is printed before its row is whole.
    pub(crate) fn print_block(&mut self, block: &Block) -> anyhow::Result<()> {
        if let Encoder::Canonical(spelling) = &mut self.encoder {
            self.rows += if block.header().slice == 0 { block.header().rows } else { 0 };
            return spelling.push(block).map_err(|error| output::reveal_closed_pipe(error.into()));
        }
        let (mut joiner, mut batch, mut runs) = (std::mem::take(&mut self.joiner), Vec::new(), 0);
        for row in joiner.push(block)?.into_iter().flat_map(|rows| rows.rows()) {
            runs += row.sources.len();
            batch.push(row);
            if runs >= RUNS_PRINTED_TOGETHER {
                self.print(&std::mem::take(&mut batch))?;
                runs = 0;
            }
        }
        self.joiner = joiner;
        self.print(&batch)
    }

    /// `outcome` says whether every row was printed.
    pub(crate) fn finish(self, mut outcome: anyhow::Result<()>) -> anyhow::Result<()> {
        let Printer { mut encoder, unfinished, rows, .. } = self;
        if let Encoder::Canonical(spelling) = &mut encoder {
            let written = spelling.settle().map_err(|it| output::reveal_closed_pipe(it.into()));
            outcome = outcome.and(written.map(drop));
        }
        if rows > 0 && unfinished.is_none() {
            outcome.context("the answer is incomplete")?;
        } else {
            outcome?;
        }
        match encoder {
            Encoder::Canonical(_) => Ok(()),
            Encoder::Json(mut destination, PolicyNote { policy, not_followed, kept_from }) => {
                let before = if rows == 0 { JSON_OPENING } else { "\n" };
                let mut end = format!(
                    "{before}], \"policy\": \"{policy}\", \"not_followed\": {}",
                    json!(not_followed)
                );
                end.extend(
                    kept_from.map(|kept_from| format!(", \"kept_from\": {}", json!(kept_from))),
                );
                end += "}\n";
                destination.write_all(end.as_bytes()).map_err(Into::into)
            }
            Encoder::Table(table) => table.finish(),
        }
        .map_err(output::reveal_closed_pipe)?;
        unfinished.map_or(Ok(()), Draft::publish)
    }
}
