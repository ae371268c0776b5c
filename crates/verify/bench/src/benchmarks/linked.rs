//! Queries that read the linked graph, on nodes that have nothing cached, against a cold query.

use anyhow::Result;

use crate::answers::Authority;
use crate::cluster::Choice;
use crate::load::{self, Outcome};
use crate::questions::{Asker, DATA};
use crate::recordings::Guest;
use crate::report::{Target, percentile};
use crate::{Bench, count};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many narrow queries to ask of each guest. One in 50 is about a report
    #[arg(long, value_name = "N", default_value = "1000", value_parser = count)]
    queries: usize,
    /// Leave out the window and all-to-all
    // Give it for a shorter run when only narrow queries matter. Off by default, since the report
    // then lacks those two. The time saved was not measured, and no journal entry covers it.
    #[arg(long)]
    narrow_only: bool,
    #[command(flatten)]
    choice: Choice,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    bench.measured.require_link()?;
    for guest in bench.guests.clone() {
        measure(bench, options, guest).await?;
    }
    Ok(())
}

/// Each guest has a cluster of its own, so that the store never holds more than one recording.
async fn measure(bench: &mut Bench, options: &Options, guest: &'static Guest) -> Result<()> {
    let (recording, name) = (bench.generate(guest).await?, guest.name);
    let asker = Asker::new(&recording).await?;
    let standard = asker.standard_narrow(DATA)?;
    let mut narrow = asker.random_narrow(&mut bench.random, options.queries, true).await?;
    let cluster = options.choice.open(bench).await?;
    cluster.upload(&recording).await?;
    let cold = cluster.cold_query(&recording, standard.query.to_string()).time().await;
    let cold = cold.announce(format_args!("{standard}, cold"));
    bench.checker.learn(&standard, cold.answer?, Authority::Cold);
    let linked = cluster.link(&recording, DATA).await;
    if !linked.has_graph {
        let is_excused = guest.is_dense && linked.timed.answer.is_ok();
        let target = if is_excused { Target::None } else { Target::AtLeast(1.0) };
        bench.report.figure(name, "graphs", 0.0, "not linked".into(), target);
        return Ok(());
    }

    cluster.forget().await?;
    narrow.extend(bench.checker.incidents(&recording, DATA)?);
    narrow.push(standard);
    eprintln!("asking {} narrow queries on {cluster}", narrow.len());
    let mut outcomes = load::ask_in_turn(&cluster, &narrow).await;
    for (what, percent, most) in
        [("narrow median / cold", 50, 0.01), ("narrow p99 / cold", 99, 0.1)]
    {
        let wait = percentile(outcomes.iter().map(|outcome| outcome.timed.wait()), percent);
        bench.report.ratio(name, what, [wait, cold.elapsed], "s", Target::AtMost(most));
    }
    let wide =
        [(asker.window(&mut bench.random, DATA).await?, 0.25), (asker.all_to_all(DATA), 1.0)];
    for (question, most) in wide.into_iter().filter(|_| !options.narrow_only) {
        cluster.forget().await?;
        let timed = cluster.ask(&question).await.announce(&question);
        let what = format!("{} / cold narrow", question.class.name());
        bench.report.ratio(name, &what, [timed.wait(), cold.elapsed], "s", Target::AtMost(most));
        outcomes.push(Outcome { question, arrival: 0.0, timed });
    }
    bench.checker.check(Some(&cluster), outcomes.iter().map(Outcome::pair)).await
}
