//! `contrail query`

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use contrail_api::PolicyNote;
use contrail_query::Query;

use crate::{advice, exit::bad_input, local::Local, printer::Form, table::Events, target::Target};

/// No query is this long, so a longer file was named by mistake.
const QUERY_BYTES_MAX: u64 = 64 << 20;
const BYTE_ORDER_MARK: char = '\u{feff}';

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
    /// Read the query from this file, or - for standard input
    #[arg(long, value_name = "QUERY.json")]
    spec: PathBuf,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, spec, form, local } = arguments;
    let query = spec.read()?;
    let events =
        if form.with_events { Some(Events::new(target.open().await?, &query)?) } else { None };
    // Otherwise the query need not wait for this, which is then said on standard error alone.
    let kept_from = if form.has_note() { target.kept_from().await? } else { None };
    let mut printer = form.printer(&PolicyNote::new(query.policy, kept_from), events)?;
    let outcome = match local.sequential {
        true => target.answer_sequentially(&query, &local, &mut |rows| printer.print(rows)).await,
        false => target.answer(&query, &local, &mut |block| printer.print_block(block)).await,
    };
    printer.finish(outcome)?;
    say!("{}", advice::policy_line(query.policy));
    Ok(())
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
    let text = str::from_utf8(&text).context("it is not UTF-8; save it in that encoding")?;
    let text = text.trim_start_matches(BYTE_ORDER_MARK);
    ensure!(!text.trim().is_empty(), "it is empty");
    if let Err(error) = serde_json::from_str::<serde::de::IgnoredAny>(text) {
        let line = text.lines().nth(error.line().saturating_sub(1)).unwrap_or_default().trim();
        bail!("it is not plain JSON: {error}, in {:?}", format!("{line:.80}"));
    }
    Ok(contrail_api::Spec::parse_text(text)?)
}
