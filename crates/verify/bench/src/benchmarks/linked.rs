//! Queries that read the linked graph, on nodes that have nothing cached: their waits, and the bytes
//! that they read from the store and send to the client.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::answers::Authority;
use crate::cluster::{Choice, Cluster};
use crate::program::Timed;
use crate::questions::{Asker, DATA, Question};
use crate::recordings::{Guest, Recording, Uploaded};
use crate::report::{Target, number, percentile};
use crate::{Bench, count};

/// What `distant` adds to each request to the store.
const STORE_DELAY: Duration = Duration::from_millis(30);
/// `emptied` asks only the first of the narrow questions, since each costs several times as long.
const EMPTIED_QUESTIONS_MAX: usize = 100;
/// An answer of up to this many bytes is small.
const SMALL_ANSWER_BYTES: u64 = 64 << 10;

/// Each figure's most, as a part of a cold narrow query's wait.
const AGAINST_COLD: [(&str, f64); 4] = [
    ("narrow median", 0.01),
    ("narrow p99", 0.02),
    ("window median", 0.025),
    ("all-to-all median", 0.5),
];
/// Each figure's most, as a part of the same figure of `--against`.
const AGAINST_EARLIER: [(&str, Target); 10] = [
    ("narrow p99", Target::AtMost(0.1)),
    ("distant p99", Target::None),
    ("long report median", Target::None),
    ("long report MB sent", Target::AtMost(0.02)),
    ("short report MB sent", Target::AtMost(0.02)),
    ("window median", Target::AtMost(0.25)),
    ("channel in median", Target::None),
    ("channel out median", Target::None),
    ("all-to-all median", Target::AtMost(0.33)),
    // The target is for the same program on a run of a tenth of the length.
    ("small answers MB read", Target::AtMost(2.0)),
];

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many narrow queries to ask of each guest. One in 50 is about a report
    #[arg(long, value_name = "N", default_value = "1000", value_parser = count)]
    queries: usize,
    /// With commas between [default: all]
    #[arg(long, value_name = "CASES", value_delimiter = ',')]
    ask: Vec<Case>,
    /// Link, and find the right answers, but time nothing
    #[arg(long, requires = "keep")]
    prepare_only: bool,
    /// Write the figures to this file, for a later `--against`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Compare with the figures that another program, or a shorter run, saved in this file
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    #[command(flatten)]
    uploaded: Uploaded,
    #[command(flatten)]
    choice: Choice,
}

/// Each begins with empty caches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Case {
    /// One narrow query that ignores the graph
    Cold,
    /// Random narrow queries, one after another
    Narrow,
    /// The first hundred of those, with the caches emptied before each
    Emptied,
    /// The narrow queries, with 30 ms added to each request to the store
    Distant,
    /// The longest and the shortest of the late reports, by byte
    Reports,
    /// Five minutes of inputs against an hour of outputs
    Window,
    /// One channel's inputs against all outputs, and all inputs against its outputs
    Channel,
    /// Everything against everything, by event
    AllToAll,
}

/// Questions that share a row of the table.
#[derive(Debug)]
struct Group {
    case: Case,
    name: &'static str,
    questions: Vec<Question>,
}

/// What became of one question.
#[derive(Clone, Debug)]
struct Measured {
    timed: Timed,
    /// Of the graph, from the store.
    read_bytes: f64,
    /// To the client. Not a number where it was not measured.
    sent_bytes: f64,
}

/// By guest, and then by the names of a row and a column.
type Figures = BTreeMap<String, BTreeMap<String, f64>>;

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    bench.measured.require_link()?;
    let earlier: Figures = match &options.against {
        Some(file) => serde_json::from_slice(&fs::read(file).context("cannot read --against")?)?,
        None => Figures::new(),
    };
    let mut figures = Figures::new();
    let mut subjects = Vec::from_iter(bench.guests.iter().map(|&guest| (guest, None)));
    if !options.uploaded.is_empty() {
        let cluster = options.choice.open(bench).await?;
        let uploaded = options.uploaded.open(bench, &cluster).await?;
        subjects = Vec::from_iter(uploaded.into_iter().map(|it| (it.guest, Some(it))));
    }
    for (guest, uploaded) in subjects {
        let own = measure(bench, options, guest, uploaded).await?;
        compare(bench, guest, &own, earlier.get(guest.name).unwrap_or(&BTreeMap::new()));
        figures.insert(guest.name.into(), own);
    }
    options.save.iter().try_for_each(|file| Ok(fs::write(file, serde_json::to_vec(&figures)?)?))
}

/// Each guest has a cluster of its own, so that the store never holds more than one recording.
async fn measure(
    bench: &mut Bench,
    options: &Options,
    guest: &'static Guest,
    uploaded: Option<Arc<Recording>>,
) -> Result<BTreeMap<String, f64>> {
    // A guest's run and questions depend only on the seed, so that their digests can be kept.
    bench.random = StdRng::seed_from_u64(bench.seed.into());
    let recording = match uploaded {
        Some(recording) => recording,
        None => bench.generate(guest).await?,
    };
    let mut groups = groups(bench, &recording, options.queries).await?;
    groups.retain(|group| options.ask.is_empty() || options.ask.contains(&group.case));
    groups.retain(|group| !group.questions.is_empty());
    let cluster = options.choice.open(bench).await?;
    cluster.upload(&recording).await?;
    let mut rows = Vec::new();
    for group in groups.extract_if(.., |group| group.case == Case::Cold && !options.prepare_only) {
        let question = &group.questions[0];
        cluster.forget().await?;
        let timed = cluster.cold_query(&recording, question.query.to_string()).time().await;
        bench.checker.learn(question, timed.answer.clone()?, Authority::Cold)?;
        rows.push((group.name, vec![Measured { timed, read_bytes: 0.0, sent_bytes: f64::NAN }]));
    }
    let linked = cluster.link(&recording, DATA).await;
    if !linked.has_graph {
        let is_excused = guest.is_dense && linked.timed.answer.is_ok();
        let target = if is_excused { Target::None } else { Target::AtLeast(1.0) };
        bench.report.figure(guest.name, "graphs", 0.0, "not linked".into(), target);
        return Ok(BTreeMap::new());
    }
    let mut answered = Vec::new();
    for group in groups.iter().filter(|_| !options.prepare_only) {
        let measured = ask(&cluster, group).await?;
        answered.extend(group.questions.iter().zip(measured.iter().map(|it| it.timed.clone())));
        if group.case == Case::Emptied {
            let is_small = |it: &&Measured| {
                it.timed.answer.as_ref().is_ok_and(|answer| answer.bytes <= SMALL_ANSWER_BYTES)
            };
            rows.push(("small answers", measured.iter().filter(is_small).cloned().collect()));
        }
        rows.push((group.name, measured));
    }
    let questions = Vec::from_iter(groups.iter().flat_map(|group| &group.questions));
    bench.checker.find_answers(Some(&cluster), &questions).await?;
    answered.iter().for_each(|(question, timed)| bench.checker.compare(question, timed));
    Ok(tabulate(bench, guest, &rows))
}

async fn groups(
    bench: &mut Bench,
    recording: &Arc<Recording>,
    queries: usize,
) -> Result<Vec<Group>> {
    let asker = Asker::new(recording).await?;
    let (standard, [short_report, long_report]) =
        (asker.standard_narrow(DATA)?, asker.shortest_and_longest_reports().await?);
    let window = asker.window(&mut bench.random, DATA).await?;
    let input = asker.ordinary_input(&mut bench.random).await?;
    let [inputs, outputs] = ["sources", "sinks"].map(|side| asker.channel(input, side, DATA));
    let mut random = StdRng::seed_from_u64(bench.random.random());
    let mut narrow = asker.random_narrow(&mut random, queries, true).await?;
    let emptied = Vec::from_iter(narrow.iter().take(EMPTIED_QUESTIONS_MAX).cloned());
    narrow.extend(bench.checker.incidents(recording, DATA)?);
    narrow.push(standard.clone());
    let group = |case, name, questions| Group { case, name, questions };
    Ok(vec![
        group(Case::Cold, "cold", vec![standard]),
        group(Case::Narrow, "narrow", narrow.clone()),
        group(Case::Emptied, "emptied", emptied),
        group(Case::Reports, "short report", Vec::from_iter(short_report)),
        group(Case::Reports, "long report", Vec::from_iter(long_report)),
        group(Case::Window, "window", vec![window]),
        group(Case::Channel, "channel in", vec![inputs]),
        group(Case::Channel, "channel out", vec![outputs]),
        group(Case::AllToAll, "all-to-all", vec![asker.all_to_all(DATA)]),
        group(Case::Distant, "distant", narrow),
    ])
}

async fn ask(cluster: &Cluster, group: &Group) -> Result<Vec<Measured>> {
    eprintln!("asking {} of {} on {cluster}", group.questions.len(), group.name);
    if group.case != Case::Distant {
        cluster.forget().await?;
        return ask_in_turn(cluster, group).await;
    }
    // A cluster that is not the benchmark's own has a store as distant as it is.
    let Ok(local) = cluster.local() else { return Ok(Vec::new()) };
    local.with_distant_store(STORE_DELAY, ask_in_turn(cluster, group)).await?
}

async fn ask_in_turn(cluster: &Cluster, group: &Group) -> Result<Vec<Measured>> {
    let (mut measured, mut read_before) = (Vec::new(), cluster.graph_bytes_fetched().await?);
    for question in &group.questions {
        if group.case == Case::Emptied {
            cluster.empty_caches().await?;
        }
        let mut timed = cluster.ask(question).await;
        if timed.answer.is_err() || group.questions.len() == 1 {
            timed = timed.announce(question);
        }
        let read = cluster.graph_bytes_fetched().await?;
        let sent_bytes = match (&timed.id, group.case) {
            (Some(id), Case::Reports) if cluster.local().is_ok() => {
                cluster.bytes_sent_for(id).await? as f64
            }
            _ => f64::NAN,
        };
        measured.push(Measured { timed, read_bytes: read - read_before, sent_bytes });
        read_before = read;
    }
    Ok(measured)
}

/// Prints a guest's table, and returns its figures.
fn tabulate(
    bench: &mut Bench,
    guest: &Guest,
    rows: &[(&str, Vec<Measured>)],
) -> BTreeMap<String, f64> {
    type Column = (&'static str, usize, fn(&Measured) -> f64);
    let columns: [Column; 8] = [
        ("median", 50, |it| it.timed.wait()),
        ("p99", 99, |it| it.timed.wait()),
        ("first row", 50, |it| it.timed.first_row.unwrap_or(it.timed.elapsed)),
        ("core-s", 50, |it| it.timed.core_seconds),
        ("MB read", 50, |it| it.read_bytes / 1e6),
        ("its p99", 99, |it| it.read_bytes / 1e6),
        ("MB text", 50, |it| it.timed.answer.as_ref().map_or(f64::NAN, |it| it.bytes as f64 / 1e6)),
        ("MB sent", 50, |it| it.sent_bytes / 1e6),
    ];
    let heading = [guest.name].into_iter().chain(columns.map(|(name, ..)| name));
    let (mut table, mut figures) =
        (vec![Vec::from_iter(heading.map(String::from))], BTreeMap::new());
    for (row, measured) in rows {
        let mut cells = vec![row.to_string()];
        for (column, percent, value) in columns {
            let figure = percentile(measured.iter().map(value), percent);
            cells.push(number(figure));
            // JSON has no endless number, and the largest misses every target just as well.
            if !figure.is_nan() {
                figures.insert(format!("{row} {column}"), figure.min(f64::MAX));
            }
        }
        table.push(cells);
    }
    bench.report.table(1, &table);
    figures
}

fn compare(
    bench: &mut Bench,
    guest: &Guest,
    own: &BTreeMap<String, f64>,
    earlier: &BTreeMap<String, f64>,
) {
    for (what, most) in AGAINST_COLD {
        if let (Some(&wait), Some(&cold)) = (own.get(what), own.get("cold median")) {
            let what = format!("{what} / cold");
            bench.report.ratio(guest.name, &what, [wait, cold], "s", Target::AtMost(most));
        }
    }
    for (what, target) in AGAINST_EARLIER {
        if let (Some(&now), Some(&before)) = (own.get(what), earlier.get(what)) {
            bench.report.ratio(guest.name, what, [now, before], "", target);
        }
    }
}
