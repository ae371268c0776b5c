//! Runs of the built-in guests, questions about them, and the oracle's answers.
//!
//! A run can be recorded again with other checkpoints. That gives a recording which no cluster has
//! seen, so that queries on it are cold, and whose answers are known already.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use contrail_machine::InstructionCount;
use contrail_query::Query;
use contrail_recording::{Options, Recording};
use contrail_sequential::Plan;
use contrail_workload::{Guest, Workload};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::questions;

const FILE_NAME: &str = "corpus.json";
/// A question is left out if its answer passes this, or the oracle's memory the next.
const ANSWER_BYTES_MAX: usize = 2 << 20;
const ORACLE_MEMORY_BYTES: u64 = 1 << 30;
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
    pub questions: Vec<Question>,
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
        runs.push(Run::prepare(guest, Recipe { instructions, ..recipe }));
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
    ) -> Result<Run> {
        let workload = Workload::new(guest, InstructionCount(instructions), seed)?;
        let (recording, queries) = spawn_blocking(move || -> Result<_> {
            let generated = workload.record_in_memory()?;
            let mut queries: Vec<_> =
                generated.incidents.into_iter().map(|each| each.query).collect();
            let random = &mut StdRng::seed_from_u64(seed);
            for _ in 0..questions {
                queries.push(questions::draw(random, &generated.recording)?);
            }
            Ok((generated.recording, queries))
        })
        .await??;
        let jobs = std::thread::available_parallelism()?.get().div_ceil(GUESTS.len());
        let answers = stream::iter(queries).map(|query| {
            let recording = recording.clone();
            async move { spawn_blocking(move || ask_oracle(&recording, query)).await? }
        });
        let answers: Vec<_> = answers.buffered(jobs).try_collect().await?;
        let (empty, mut questions): (Vec<_>, Vec<_>) =
            answers.into_iter().flatten().partition(|question| question.answer.is_empty());
        questions.extend(empty.into_iter().take(EMPTY_ANSWERS_MAX));
        ensure!(
            !questions.is_empty(),
            "no question about `{guest}` has an answer of a usable size"
        );
        let output_sha256 = recording.facts().output_sha256.clone();
        Ok(Run { guest: guest.name().into(), instructions, seed, output_sha256, questions })
    }

    /// Blocking. Each `edition` gives another recording of the same run.
    pub(crate) fn record(&self, edition: u64, store: Arc<dyn ObjectStore>) -> Result<Recording> {
        let workload =
            Workload::new(self.guest.parse()?, InstructionCount(self.instructions), self.seed)?;
        let gap = self.instructions / CHECKPOINTS_MAX;
        let options = Options::checkpoint_every(gap + edition % gap);
        let recording =
            workload.record(store, &options, None, &mut |_| ControlFlow::Continue(()))?.recording;
        ensure!(
            recording.facts().output_sha256 == self.output_sha256,
            "the corpus was prepared with other guests than this program's: prepare it again"
        );
        Ok(recording)
    }
}

fn ask_oracle(recording: &Recording, query: Query) -> Result<Option<Question>> {
    let plan = Handle::current().block_on(Plan::new(recording, &query))?;
    let mut text = Vec::new();
    let outcome = plan.run(ORACLE_MEMORY_BYTES, &mut |rows, _| {
        rows.iter().for_each(|row| row.write_canonical(&mut text));
        if text.len() > ANSWER_BYTES_MAX {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    });
    if text.len() > ANSWER_BYTES_MAX
        || matches!(outcome, Err(contrail_sequential::Error::OverBudget(_)))
    {
        return Ok(None);
    }
    outcome?;
    Ok(Some(Question { query, answer: String::from_utf8(text)? }))
}

fn parse_count(text: &str) -> Result<u64, std::num::ParseFloatError> {
    text.parse::<f64>().map(|count| count as u64)
}
