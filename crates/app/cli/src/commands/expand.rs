//! `contrail expand`

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use contrail_api::{AnswerSummary, Big, PolicyNote, QueryStatus, RANGES_MAX, SinkRange};
use contrail_client::{Client, Piece};
use contrail_query::sets::Spelling;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use sha2::{Digest, Sha256};
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    cluster::Cluster,
    exit::bad_input,
    files, output,
    printer::{Form, Format},
    progress, remote, words,
};

/// Shards cannot ask each other, so their division must follow from what they have in common.
const RANGES_PER_SHARD: u32 = 16;
/// Holds a folder's [`Division`]. Readers of tables pass over a hidden file.
const DIVISION_NAME: &str = ".contrail-expand.json";
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  contrail expand $ID --out answer --format parquet    a folder of files, for DuckDB or Spark
  contrail expand $ID --ranges 64 --shard 2/4 --json   the second of four machines' shares")]
pub(crate) struct Arguments {
    /// The query's ID
    query: String,
    /// Read this many ranges at once. Each counts as one query against your share of the cluster
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    jobs: u32,
    /// Divide the answer into this many ranges. With --shard, each share has at least 16 [default: twice --jobs]
    #[arg(long, value_name = "N")]
    ranges: Option<u32>,
    /// Read only the Ith of N shares of the answer
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = shard)]
    shard: (u32, u32),
    /// Write a file for each range into this folder; without it the rows are only counted and hashed
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The files' format
    #[arg(long, default_value = "canonical", requires = "out")]
    format: Format,
    /// Print one JSON object, with each range's rows, bytes and SHA-256
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

/// What the files of one folder are parts of. All shards that write there must have the same.
#[derive(Debug, Serialize)]
struct Division<'a> {
    query: &'a str,
    format: &'a str,
    shards: u32,
    parts: &'a [Part],
}

/// One range of the answer, and whose it is.
#[derive(Debug, Serialize)]
struct Part {
    number: usize,
    shard: u32,
    /// Its file's name, without the extension. The names of all parts sort as their ranges do.
    stem: String,
    range: SinkRange,
}

/// All of it is exact, and about canonical text.
#[derive(Debug, Serialize)]
struct Report {
    #[serde(flatten)]
    note: PolicyNote,
    rows: Big,
    bytes: Big,
    /// From when the query was seen to be done.
    seconds: f64,
    ranges: Vec<RangeReport>,
}

#[derive(Debug, Serialize)]
struct RangeReport {
    number: usize,
    #[serde(flatten)]
    range: SinkRange,
    rows: Big,
    bytes: Big,
    sha256: String,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { query, jobs, ranges, shard: (shard, shards), out, format, json, cluster } =
        arguments;
    let client = cluster.client()?;
    let (summary, note) = await_answer(&client, &query).await?;
    say!("The answer has {}.", remote::describe_answer(&summary));
    say!("{}", crate::advice::policy_line(note.policy));
    crate::cluster::mention_expiry(note.kept_from);
    let began = Instant::now();
    let mut parts = divide(&client, &query, jobs, ranges, shards).await?;
    if let Some(folder) = &out {
        Division { query: &query, format: format.extension(), shards, parts: &parts }
            .claim(folder)
            .with_context(|| format!("cannot use {}", folder.display()))
            .map_err(bad_input)?;
    }
    parts.retain(|part| part.shard == shard);

    let bar = progress::bar("expanding", Some(parts.len() as u64));
    let start = |(lane, Part { number, stem, range, .. })| {
        let name = format!("{stem}.{}", format.extension());
        let form = out.as_ref().map(|folder| Form::of_file(format, folder.join(name)));
        let reading =
            read_range(client.spread(lane), query.clone(), number, range, note.clone(), form);
        async { AbortOnDropHandle::new(tokio::spawn(reading)).await? }
    };
    let reads = stream::iter(parts).enumerate().map(start).buffer_unordered(jobs as usize);
    let mut ranges: Vec<RangeReport> = reads.inspect_ok(|_| bar.inc(1)).try_collect().await?;
    drop(bar);
    ranges.sort_by_key(|range| range.number);

    let rows = Big(ranges.iter().map(|range| range.rows.0).sum());
    let bytes = Big(ranges.iter().map(|range| range.bytes.0).sum());
    let must_match = !summary.on_demand && shards == 1;
    ensure!(
        !must_match || (rows, bytes) == (summary.rows, summary.bytes),
        "the ranges do not add up"
    );
    let seconds = began.elapsed().as_secs_f64();
    if json {
        return output::json(&Report { note, rows, bytes, seconds, ranges });
    }
    let (rows, size) = (words::counted(rows.0, "row"), ByteSize(bytes.0));
    let ranges = words::counted(ranges.len() as u64, "range");
    output::line(format!("{rows}, {size}, in {ranges} and {seconds:.1} s"))
}

/// Which rows are a shard's follows from the number of shards alone. `ranges` only cuts them further.
async fn divide(
    client: &Client,
    query: &str,
    jobs: u32,
    ranges: Option<u32>,
    shards: u32,
) -> anyhow::Result<Vec<Part>> {
    let (count, further) = match shards {
        1 => (ranges.unwrap_or(jobs.saturating_mul(2)), None),
        _ => (shards.saturating_mul(RANGES_PER_SHARD).min(RANGES_MAX), ranges),
    };
    let cuts: Vec<Big> = match further {
        Some(count) => {
            client.ranges(query, count).await?.iter().filter_map(|range| range.through).collect()
        }
        None => Vec::new(),
    };
    let mut parts = Vec::new();
    for (index, share) in (0..).zip(client.ranges(query, count).await?) {
        let is_inside = |cut: &&Big| {
            share.after.is_none_or(|after| after.0 < cut.0)
                && share.through.is_none_or(|through| cut.0 < through.0)
        };
        let ends = cuts.iter().filter(is_inside).copied().map(Some).chain([share.through]);
        let mut after = share.after;
        for (piece, through) in ends.enumerate() {
            let stem = match further {
                Some(_) => format!("part-{index:05}-{piece:05}"),
                None => format!("part-{index:05}"),
            };
            let range = SinkRange { after: std::mem::replace(&mut after, through), through };
            parts.push(Part { number: parts.len(), shard: index % shards + 1, stem, range });
        }
    }
    Ok(parts)
}

async fn await_answer(client: &Client, id: &str) -> anyhow::Result<(AnswerSummary, PolicyNote)> {
    loop {
        match client.status(id).await? {
            QueryStatus { answer: Some(summary), query, kept_from, .. } => {
                return Ok((summary, PolicyNote::new(query.parse()?.policy, kept_from)));
            }
            QueryStatus { error: Some(error), .. } => Err(contrail_client::Error::from(error))?,
            _ => tokio::time::sleep(STATUS_INTERVAL).await,
        }
    }
}

impl Division<'_> {
    /// Marks an empty folder as this division's, or checks that it is so marked.
    fn claim(&self, folder: &Path) -> anyhow::Result<()> {
        std::fs::create_dir_all(folder)?;
        let (path, own) = (folder.join(DIVISION_NAME), serde_json::to_vec(self)?);
        // Another shard marks the folder before it writes a part, so the mark is looked for last.
        let is_empty = holds_only_drafts(folder)?;
        if !path.try_exists()? {
            ensure!(is_empty, "it is not empty");
            let mut draft = files::temporary_in(folder)?;
            draft.write_all(&own)?;
            draft.as_file().sync_all()?;
            match draft.persist_noclobber(&path) {
                Err(lost) if lost.error.kind() == io::ErrorKind::AlreadyExists => {}
                other => _ = other?,
            }
        }
        ensure!(
            std::fs::read(&path)? == own,
            "it is for another query, format, number of shards or division into ranges, as \
             {DIVISION_NAME} in it says"
        );
        Ok(())
    }
}

fn holds_only_drafts(folder: &Path) -> io::Result<bool> {
    for entry in folder.read_dir()? {
        if !entry?.file_name().to_string_lossy().ends_with(files::DRAFT_SUFFIX) {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn read_range(
    client: Client,
    query: String,
    number: usize,
    range: SinkRange,
    note: PolicyNote,
    form: Option<Form>,
) -> anyhow::Result<RangeReport> {
    let mut printer = form.map(|form| form.printer(&note, None)).transpose()?;
    let (mut results, mut digest) =
        (client.results_in(&query, range), Spelling::new(Sha256::new()));
    let (mut rows, mut bytes) = (0, 0);
    loop {
        match results.next_block().await.with_context(|| format!("range {number}"))? {
            Piece::Rows(block) => block_in_place(|| {
                let header = block.header();
                rows += if header.continues { 0 } else { header.rows };
                bytes += header.text_bytes;
                digest.push(&block)?;
                printer.iter_mut().try_for_each(|printer| printer.print_block(&block))
            })?,
            Piece::Progress(_) => {}
            Piece::End(_) => break,
        }
    }
    printer.map(|printer| printer.finish(Ok(()))).transpose()?;
    let sha256 = hex::encode(digest.finish()?.finalize());
    Ok(RangeReport { number, range, rows: Big(rows), bytes: Big(bytes), sha256 })
}

fn shard(text: &str) -> anyhow::Result<(u32, u32)> {
    let numbers =
        text.split_once('/').and_then(|(own, all)| own.parse().ok().zip(all.parse().ok()));
    let is_sound = |&(own, all): &(u32, u32)| (1..=all).contains(&own);
    numbers.filter(is_sound).ok_or_else(|| anyhow!("give I/N, with I from 1 to N"))
}
