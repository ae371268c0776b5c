//! Runs of the built-in guests, questions about them, and the oracle's answers.
//!
//! A run can be recorded again with other checkpoints. That gives a recording which no cluster has
//! seen, so that queries on it are cold, and whose answers are known already.

use std::fs;
use std::io::Write;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use contrail_machine::{InstructionCount, Position};
use contrail_oracle::Plan;
use contrail_query::{Grain, Query, Range};
use contrail_recording::{Options, Recording, Side};
use contrail_workload::{Guest, Workload};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, memory::InMemory};
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::history::{Length, sink_of};
use crate::lookups::{self, Lookup};
use crate::questions;

const FILE_NAME: &str = "corpus.json";
/// A question is left out if its answer passes this, or the oracle's memory the next.
pub(crate) const ANSWER_BYTES_MAX: usize = 2 << 20;
const ORACLE_MEMORY_BYTES: u64 = 1 << 30;
/// The first run also has two large answers, of up to these sizes. One fills a few stored parts,
/// and the other more than a coordinator may hold without borrowing memory.
const LARGE_ANSWER_BYTES: [usize; 2] = [10 << 20, 40 << 20];
/// Those go forward, where each epoch has whole rows. A third asks about few enough outputs to go
/// backward, so that its rows are joined from several pages of every epoch.
const JOINED_OUTPUTS_MAX: u64 = 8000;
const JOINED_ANSWER_BYTES: usize = 10 << 20;
/// An empty answer proves little, so a run keeps only this many questions that have one.
const EMPTY_ANSWERS_MAX: usize = 1;
/// A recording has between half this many checkpoints and this many.
const CHECKPOINTS_MAX: u64 = 16;
/// Each guest, and by how much its run is shorter than the size asked for.
const GUESTS: [(Guest, u64); 5] = [
    (Guest::Routing, 1),
    (Guest::Chains, 2),
    (Guest::Skew, 2),
    (Guest::Duktape, 2),
    (Guest::Blowup, 10),
];

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Recipe {
    /// The length of the longest run.
    #[arg(long, default_value = "3e8", value_parser = parse_count)]
    pub instructions: u64,
    /// How many questions to try on each run, beside its planted incidents.
    #[arg(long, default_value_t = 16)]
    pub questions: usize,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Corpus {
    /// The last is tiny, for a steady flow of uploads.
    pub runs: Vec<Run>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    pub guest: String,
    pub instructions: u64,
    pub seed: u64,
    pub output_sha256: String,
    /// Those with large answers come last.
    pub questions: Vec<Question>,
    pub large_questions: usize,
    pub lookups: Vec<Lookup>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Question {
    #[serde(with = "contrail_query::json")]
    pub query: Query,
    pub answer: String,
}

/// Makes a corpus in `folder`.
pub async fn prepare(folder: &Path, recipe: Recipe) -> Result<()> {
    let mut runs = Vec::new();
    for (guest, divisor) in GUESTS.into_iter().chain([(Guest::Routing, u64::MAX)]) {
        let instructions = (recipe.instructions / divisor).max(guest.fewest_instructions().0);
        runs.push(Run::prepare(guest, Recipe { instructions, ..recipe }, runs.is_empty()));
    }
    let corpus = Corpus { runs: futures::future::try_join_all(runs).await? };
    fs::create_dir_all(folder)?;
    Ok(fs::write(folder.join(FILE_NAME), serde_json::to_vec(&corpus)?)?)
}

impl Corpus {
    pub(crate) fn read(folder: &Path) -> Result<Corpus> {
        let path = folder.join(FILE_NAME);
        let problem = || format!("cannot read {}, which `prepare` makes", path.display());
        serde_json::from_slice(&fs::read(&path).with_context(problem)?).with_context(problem)
    }
}

impl Run {
    async fn prepare(
        guest: Guest,
        Recipe { instructions, questions, seed }: Recipe,
        has_large_answers: bool,
    ) -> Result<Run> {
        let workload = Workload::new(guest, InstructionCount(instructions), seed)?;
        let (recording, queries, under_index) = spawn_blocking(move || -> Result<_> {
            let generated = workload.record_in_memory()?;
            let mut queries: Vec<_> =
                generated.incidents.into_iter().map(|each| each.query).collect();
            let random = &mut StdRng::seed_from_u64(seed);
            for _ in 0..questions {
                queries.push(questions::draw(random, &generated.recording)?);
            }
            let under_index = questions::draw_under_index(random, &generated.recording);
            queries.push(questions::draw_under_table(random, &generated.recording));
            queries.extend(questions::draw_about_the_machine(random, &generated.recording)?);
            Ok((generated.recording, queries, under_index))
        })
        .await??;
        let large = spawn_blocking({
            let recording = recording.clone();
            move || if has_large_answers { large_questions(&recording) } else { Ok(Vec::new()) }
        });
        let ends = spawn_blocking({
            let recording = recording.clone();
            move || if has_large_answers { questions_for_ends(&recording) } else { Ok(Vec::new()) }
        });
        let backward = spawn_blocking({
            let recording = recording.clone();
            move || ask_oracle(&recording, under_index)
        });
        let jobs = std::thread::available_parallelism()?.get().div_ceil(GUESTS.len());
        let answers = stream::iter(queries).map(|query| {
            let recording = recording.clone();
            async move { spawn_blocking(move || ask_oracle(&recording, query)).await? }
        });
        let answers: Vec<_> = answers.buffered(jobs).try_collect().await?;
        let (empty, mut questions): (Vec<_>, Vec<_>) =
            answers.into_iter().flatten().partition(|question| question.answer.is_empty());
        questions.extend(backward.await??.and_then(Question::about_its_last_output));
        questions.extend(empty.into_iter().take(EMPTY_ANSWERS_MAX));
        ensure!(
            !questions.is_empty(),
            "no question about `{guest}` has an answer of a usable size"
        );
        let output_sha256 = recording.facts().output_sha256.clone();
        let (lookups, mut questions) = spawn_blocking(move || {
            (lookups::draw(&mut StdRng::seed_from_u64(seed), &recording, &questions), questions)
        })
        .await?;
        questions.extend(ends.await??);
        let (guest, lookups, large) = (guest.name().into(), lookups?, large.await??);
        let large_questions = large.len();
        questions.extend(large);
        Ok(Run { guest, instructions, seed, output_sha256, questions, large_questions, lookups })
    }

    pub(crate) fn usual_questions(&self) -> usize {
        self.questions.len() - self.large_questions
    }

    /// Blocking. Each `edition` gives another recording of the same run.
    pub(crate) fn record(&self, edition: u64, store: Arc<dyn ObjectStore>) -> Result<Recording> {
        self.record_with(edition, store, None)
    }

    /// Blocking. The ELF file and the traffic file from which `contrail record` makes the run.
    pub(crate) fn guest_and_traffic(&self) -> Result<(&'static [u8], Vec<u8>)> {
        let mut traffic = Vec::new();
        self.record_with(0, Arc::new(InMemory::new()), Some(&mut traffic))?;
        Ok((self.guest.parse::<Guest>()?.elf(), traffic))
    }

    pub(crate) fn checkpoint_gap(&self, edition: u64) -> u64 {
        let gap = self.instructions / CHECKPOINTS_MAX;
        gap + edition % gap
    }

    fn record_with(
        &self,
        edition: u64,
        store: Arc<dyn ObjectStore>,
        traffic: Option<&mut dyn Write>,
    ) -> Result<Recording> {
        let workload =
            Workload::new(self.guest.parse()?, InstructionCount(self.instructions), self.seed)?;
        let options = Options::checkpoint_every(self.checkpoint_gap(edition));
        let recording = workload
            .record(store, &options, traffic, &mut |_| ControlFlow::Continue(()))?
            .recording;
        ensure!(
            recording.facts().output_sha256 == self.output_sha256,
            "the corpus was prepared with other guests than this program's: prepare it again"
        );
        Ok(recording)
    }
}

impl Question {
    /// A row does not depend on what comes after its sink, so a length's answer is a beginning of the whole.
    pub(crate) fn answer_at(&self, length: Option<Length>) -> &str {
        let Some(Length { outputs, output_bytes }) = length else { return &self.answer };
        let end = if self.query.grain == Grain::Event { outputs } else { output_bytes };
        let rows = self.answer.split_inclusive('\n').take_while(|row| sink_of(row) < Some(end));
        &self.answer[..rows.map(str::len).sum()]
    }

    /// For one at event grain. With fewer sinks than sources it goes backward, which the other
    /// questions under `index` seldom do, and its answer is not empty.
    fn about_its_last_output(mut self) -> Option<Question> {
        let row = self.answer.split_inclusive('\n').next_back()?;
        self.query.sinks.terms[0].events = Range::only(sink_of(row)?);
        Some(Question { answer: row.into(), query: self.query })
    }
}

fn ask_oracle(recording: &Recording, query: Query) -> Result<Option<Question>> {
    let answer = begin_answer(recording, &query, ANSWER_BYTES_MAX)?;
    Ok(answer
        .filter(|text| text.len() <= ANSWER_BYTES_MAX)
        .map(|answer| Question { query, answer }))
}

/// The ends of all-to-all, and of a window that is wide at both of them.
fn questions_for_ends(recording: &Recording) -> Result<Vec<Question>> {
    let (facts, mut window) = (recording.facts(), Query { ends: true, ..Query::default() });
    let all = Query { grain: Grain::Event, ..window.clone() };
    window.sources.terms[0].events = Range { first: facts.inputs / 2, last: facts.inputs * 5 / 8 };
    window.sinks.terms[0].events = Range { first: facts.outputs / 2, last: facts.outputs * 3 / 4 };
    [all, window].into_iter().filter_map(|query| ask_oracle(recording, query).transpose()).collect()
}

/// Every byte against every byte, for as many of the first outputs as each size allows.
fn large_questions(recording: &Recording) -> Result<Vec<Question>> {
    let [.., bytes_max] = LARGE_ANSWER_BYTES;
    let text = begin_answer(recording, &Query::default(), bytes_max)?;
    let text = text.context("the oracle has too little memory for the large answers")?;
    let cut = |bytes: usize| -> Result<Question> {
        let mut query = Query::default();
        if text.len() <= bytes {
            return Ok(Question { query, answer: text.clone() });
        }
        let sink = text[..bytes].lines().rev().find_map(sink_of).context("a row is too long")?;
        let first_left_out = recording.event_at(Side::Outputs, Position(sink))?;
        let first_left_out = first_left_out.context("the answer names no such byte")?;
        let last =
            first_left_out.number.0.checked_sub(1).context("the first output is too large")?;
        query.sinks.terms[0].events = Range { first: 0, last };
        let is_kept = |line: &&str| sink_of(line) < Some(first_left_out.position.0);
        Ok(Question { query, answer: text.split_inclusive('\n').take_while(is_kept).collect() })
    };
    LARGE_ANSWER_BYTES.into_iter().map(cut).chain([joined_question(recording)]).collect()
}

/// Every input against some of the last outputs.
fn joined_question(recording: &Recording) -> Result<Question> {
    let mut query = Query { grain: Grain::Event, ..Query::default() };
    let last = recording.facts().outputs - 1;
    query.sinks.terms[0].events = Range { first: last.saturating_sub(JOINED_OUTPUTS_MAX), last };
    let answer = begin_answer(recording, &query, JOINED_ANSWER_BYTES)?;
    let answer = answer.context("the oracle has too little memory for the joined answer")?;
    if answer.len() > JOINED_ANSWER_BYTES {
        let last = answer.lines().next_back().and_then(sink_of).context("a row has no sink")?;
        query.sinks.terms[0].events.last = last;
    }
    Ok(Question { query, answer })
}

/// The whole answer, or a beginning of it that is longer than `bytes_max`. Gives nothing if the
/// oracle runs out of memory.
fn begin_answer(recording: &Recording, query: &Query, bytes_max: usize) -> Result<Option<String>> {
    let plan = Handle::current().block_on(Plan::new(recording, query))?;
    let mut text = Vec::new();
    let outcome = plan.run(ORACLE_MEMORY_BYTES, &mut |rows, _| {
        rows.iter().for_each(|row| row.write_canonical(&mut text));
        if text.len() > bytes_max { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    match outcome {
        _ if text.len() > bytes_max => {}
        Err(contrail_oracle::Error::OverBudget(_)) => return Ok(None),
        outcome => outcome?,
    }
    Ok(Some(String::from_utf8(text)?))
}

fn parse_count(text: &str) -> Result<u64, std::num::ParseFloatError> {
    text.parse::<f64>().map(|count| count as u64)
}
