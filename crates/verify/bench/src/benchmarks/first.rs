//! Many first questions, each with nothing prepared: what they wait, and what they cost.

use std::sync::Arc;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::cluster::{Choice, Cluster};
use crate::program::Timed;
use crate::questions::{Asker, DATA, Question};
use crate::recordings::{Recording, Uploaded};
use crate::report::{number, percentile};
use crate::{Bench, count};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many random outputs, and how many random inputs, are asked about in each recording
    #[arg(long, value_name = "N", default_value = "15", value_parser = count)]
    queries: usize,
    /// Time `contrail query` on this machine, and not a cluster
    // Give it to time the engine alone. Off by default, since users ask a cluster. It chooses a load, so
    // there is no gain to measure (`journal/scouts.md`).
    #[arg(long, conflicts_with = "cluster")]
    one_machine: bool,
    #[command(flatten)]
    uploaded: Uploaded,
    #[command(flatten)]
    choice: Choice,
}

const HEADING: [&str; 7] = ["guest", "query", "count", "wait: p50", "most", "CPU: p50", "most"];

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let mut recordings = match options.uploaded.is_empty() {
        true => bench.generate_all(&bench.guests.clone()).await?,
        false => Vec::new(),
    };
    let cluster = match options.one_machine {
        true => None,
        false => Some(options.choice.open(bench).await?),
    };
    if let Some(cluster) = &cluster {
        recordings.extend(options.uploaded.open(bench, cluster).await?);
        if let Ok(local) = cluster.local() {
            local.restart_with(&[("link_after_queries", "false".into())]).await?;
        }
    }
    let mut rows = vec![HEADING.map(String::from)];
    for recording in &recordings {
        if let Some(cluster) = &cluster {
            cluster.upload(recording).await?;
        }
        let mut outcomes = Vec::new();
        for question in questions(bench, recording, options.queries).await? {
            let timed = ask(bench, cluster.as_deref(), &question).await?;
            outcomes.push((question.clone(), timed.announce(format_args!("{question}"))));
        }
        outcomes.sort_by_key(|(question, _)| kind_of(question));
        for alike in outcomes.chunk_by(|(one, _), (other, _)| kind_of(one) == kind_of(other)) {
            let waits = || alike.iter().map(|(_, timed)| timed.wait());
            let costs = || alike.iter().map(|(_, timed)| timed.core_seconds);
            rows.push([
                recording.guest.name.into(),
                kind_of(&alike[0].0).into(),
                alike.len().to_string(),
                number(percentile(waits(), 50)),
                number(percentile(waits(), 100)),
                number(percentile(costs(), 50)),
                number(percentile(costs(), 100)),
            ]);
        }
        let pairs = outcomes.iter().map(|(question, timed)| (question, timed));
        bench.checker.check(cluster.as_deref(), pairs).await?;
    }
    bench.report.table(2, &rows);
    Ok(())
}

/// The random ones, the planted incidents, and a report, whose flow is dense.
async fn questions(
    bench: &mut Bench,
    recording: &Arc<Recording>,
    count: usize,
) -> Result<Vec<Question>> {
    // The questions about later recordings must not depend on `count`.
    let (asker, random) = (Asker::new(recording).await?, &mut StdRng::from_rng(&mut bench.random));
    let mut questions = asker.random_narrow(random, 2 * count, false).await?;
    questions.extend(bench.checker.incidents(recording, DATA)?);
    questions.extend(asker.last_report());
    Ok(questions)
}

fn kind_of(question: &Question) -> &'static str {
    if question.topic.is_empty() { question.class.name() } else { question.topic }
}

async fn ask(bench: &Bench, cluster: Option<&Cluster>, question: &Question) -> Result<Timed> {
    let Some(cluster) = cluster else {
        let copy = question.recording.fresh_copy()?;
        return Ok(bench
            .measured
            .local_query(copy.path(), question.query.to_string())
            .time()
            .await);
    };
    cluster.empty_caches().await?;
    // A given cluster may have a graph, or link one once the first questions have earned it.
    let asking = async {
        match cluster.local() {
            Ok(_) => cluster.ask(question).await,
            Err(_) => cluster.ask_cold(question).await,
        }
    };
    let (timed, core_seconds) = cluster.metered(asking).await?;
    Ok(Timed { core_seconds, ..timed })
}
