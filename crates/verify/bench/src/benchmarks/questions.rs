//! What `table`, and questions about the state and about branches, cost beside an ordinary query.

use std::path::Path;

use anyhow::Result;
use rand::Rng;

use crate::Bench;
use crate::program::Timed;
use crate::questions::{Asker, DATA, Question, TABLE};
use crate::report::Target;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many cores each query may use [default: all]
    #[arg(long, value_name = "N", value_parser = crate::count)]
    jobs: Option<usize>,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    for guest in bench.guests.clone() {
        let recording = bench.generate(guest).await?;
        let (asker, end) = (Asker::new(&recording).await?, recording.facts.instructions);
        let earlier = bench.random.random_range(end / 2..end / 10 * 9);
        // Each list starts with no summaries, and its second question finds those of the first.
        let sessions = [
            vec![asker.standard_narrow(DATA)?],
            vec![asker.standard_narrow(TABLE)?],
            vec![asker.registers_at(end), asker.registers_at(earlier)],
            vec![asker.branches_before(end), asker.branches_before(earlier)],
        ];
        let mut outcomes = Vec::new();
        for session in &sessions {
            let cache = tempfile::tempdir_in(&bench.scratch)?;
            for question in session {
                outcomes.push((question, ask(bench, options, question, cache.path()).await?));
            }
        }
        let cost = |index: usize| match &outcomes[index].1 {
            Timed { answer: Ok(_), core_seconds, .. } => *core_seconds,
            _ => f64::INFINITY,
        };
        let [data, table, state, second_state, why, second_why] = std::array::from_fn(cost);
        for (what, costs, most) in [
            ("`table` / `data`", [table, data], 1.5),
            ("state / cold narrow", [state, table], 1.0),
            ("second state / first", [second_state, state], 0.1),
            ("why / cold narrow", [why, table], 1.0),
            ("second why / first", [second_why, why], 0.1),
        ] {
            bench.report.ratio(guest.name, what, costs, "core-s", Target::AtMost(most));
        }
        bench
            .checker
            .check(None, outcomes.iter().map(|(question, timed)| (*question, timed)))
            .await?;
    }
    Ok(())
}

async fn ask(bench: &Bench, options: &Options, question: &Question, cache: &Path) -> Result<Timed> {
    let copy = question.recording.fresh_copy()?;
    let call = bench.measured.local_query(copy.path(), question.query.to_string());
    let call =
        call.arg("--cache").arg(cache).args(options.jobs.map(|jobs| format!("--jobs={jobs}")));
    Ok(call.time().await.announce(question))
}
