//! `contrail query`

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use contrail_query::{Query, Row};

use crate::{exit::bad_input, listing, local::Local, output, remote, target::Target};

/// No query is this long, so a longer file was named by mistake.
const QUERY_BYTES_MAX: u64 = 64 << 20;

#[derive(Debug, clap::Args)]
#[command(after_help = r#"Example:
  echo '{"sinks": [{"events": [1234, 1234]}], "grain": "event"}' | contrail query day.rec --spec -"#)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    spec: Spec,
    #[command(flatten)]
    form: Form,
    #[command(flatten)]
    local: Local,
}

#[derive(Debug, clap::Args)]
pub(super) struct Spec {
    /// The query's file, or - for standard input
    #[arg(long, value_name = "QUERY.json")]
    spec: PathBuf,
}

#[derive(Debug, clap::Args)]
pub(super) struct Form {
    /// How to write the answer
    #[arg(long, default_value = "canonical")]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// A line for each sink: the sink, a tab, and its sources
    Canonical,
    /// One object, which is closed only once the answer is complete
    Json,
}

/// Writes an answer to standard output as its rows arrive.
pub(super) struct Printer {
    format: Format,
    rows: u64,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, spec, form, local } = arguments;
    let (query, mut printer) = (spec.read()?, form.printer());
    let outcome = match target.answering_cluster(&local).await? {
        Some((client, id)) => {
            remote::answer(&client, id, &query, &mut |text| printer.print_text(text)).await
        }
        None => target.answer(&query, &local, &mut |rows| printer.print(rows)).await,
    };
    printer.finish(outcome)
}

impl Spec {
    pub(super) fn read(&self) -> anyhow::Result<Query> {
        read_query(&self.spec)
    }
}

pub(super) fn read_query(path: &Path) -> anyhow::Result<Query> {
    parse_file(path).with_context(|| format!("cannot read {}", path.display())).map_err(bad_input)
}

fn parse_file(path: &Path) -> anyhow::Result<Query> {
    let file: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut text = Vec::new();
    let len = file.take(QUERY_BYTES_MAX + 1).read_to_end(&mut text)?;
    ensure!(len as u64 <= QUERY_BYTES_MAX, "a query may have at most {QUERY_BYTES_MAX} bytes");
    Ok(Query::from_json(&text)?)
}

impl Form {
    pub(super) fn printer(&self) -> Printer {
        Printer { format: if self.json { Format::Json } else { self.format }, rows: 0 }
    }
}

impl Printer {
    const JSON_OPENING: &str = "{\"rows\": [\n";

    pub(super) fn print(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        let mut lines = contrail_query::Lines::default();
        for row in rows {
            match self.format {
                Format::Canonical => lines.push(row),
                Format::Json => {
                    let text = &mut lines.text;
                    text.extend(if self.rows == 0 { Printer::JSON_OPENING } else { ",\n" }.bytes());
                    text.extend(format!("{{\"sink\":{},\"sources\":", row.sink).bytes());
                    serde_json::to_writer(&mut *text, &listing::pairs(&row.sources))?;
                    text.push(b'}');
                }
            }
            self.rows += 1;
        }
        output::bytes(&lines.text)
    }

    /// Canonical text passes straight through, since an answer may have gigabytes of it.
    pub(super) fn print_text(&mut self, text: &[u8]) -> anyhow::Result<()> {
        if self.format != Format::Canonical {
            return self.print(&remote::rows(text)?);
        }
        self.rows += memchr::memchr_iter(b'\n', text).count() as u64;
        output::bytes(text)
    }

    /// `outcome` says whether every row was printed.
    pub(super) fn finish(self, outcome: anyhow::Result<()>) -> anyhow::Result<()> {
        match (outcome, self.format, self.rows) {
            (Err(error), _, 0) => Err(error),
            (Err(error), ..) => Err(error.context("the answer is incomplete")),
            (Ok(()), Format::Canonical, _) => Ok(()),
            (Ok(()), Format::Json, 0) => output::line(format!("{}]}}", Printer::JSON_OPENING)),
            (Ok(()), Format::Json, _) => output::line("\n]}"),
        }
    }
}
