//! Whether a cluster that is offered too much refuses the excess, and serves the rest as before.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tokio::time::Instant;

use super::mix;
use crate::cluster::{Choice, Cluster};
use crate::load::{self, CLASSES, Outcome};
use crate::questions::Question;
use crate::report::{Target, number};
use crate::{Bench, count, positive, schedule, seconds};

const OVERLOAD: f64 = 3.0;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How long each load is offered
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    seconds: Duration,
    /// How many different questions there are. They are asked in turn, again and again
    #[arg(long, value_name = "N", default_value = "200", value_parser = count)]
    questions: usize,
    /// Queries a minute at full load [default: as many as one user for each core gets answered]
    #[arg(long, value_name = "N", value_parser = positive)]
    full_rate: Option<f64>,
    #[command(flatten)]
    choice: Choice,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let recordings = bench.generate_all(&bench.guests.clone()).await?;
    let cluster = options.choice.open(bench).await?;
    let questions =
        mix::prepare(bench, &cluster, &recordings, options.questions, &schedule::POLICIES).await?;
    if bench.measured.can_link {
        mix::link_for(&cluster, &questions).await;
    } else {
        bench.report.line("this program has no `link`, so the recordings are not linked");
    }
    // This also warms the nodes, so that the two loads find them in the same state.
    eprintln!("warming {cluster}");
    let mut outcomes = saturate(&cluster, questions.iter()).await;
    let full_rate = match options.full_rate {
        Some(rate) => rate,
        None => {
            let start = Instant::now();
            let is_in_time = |_: &&Question| start.elapsed() < options.seconds;
            let round = saturate(&cluster, questions.iter().cycle().take_while(is_in_time)).await;
            let period = options.seconds.as_secs_f64();
            let ends = round.iter().map(|outcome| outcome.arrival + outcome.timed.wait());
            let answered = ends.filter(|&end| end <= period).count().max(1);
            outcomes.extend(round);
            answered as f64 * 60.0 / period
        }
    };

    let mut rounds = Vec::new();
    for rate in [full_rate, OVERLOAD * full_rate] {
        eprintln!("offering {rate:.0} queries a minute");
        let queries = (rate * options.seconds.as_secs_f64() / 60.0).ceil() as usize;
        let arrivals = schedule::arrivals(&mut bench.random, queries, rate);
        let load = arrivals.into_iter().zip(questions.iter().cycle().cloned());
        rounds.push(load::offer(&cluster, load, false).await);
    }
    bench
        .report
        .line(format_args!("{cluster}; full load is {} queries a minute", number(full_rate)));
    let mut groups = Vec::new();
    for class in CLASSES {
        let of_class =
            |round: usize| rounds[round].iter().filter(|it| it.class() == class).collect();
        let [full, over]: [Vec<_>; 2] = [0, 1].map(of_class);
        for (what, percent) in
            [("median", 50), ("p99", 99)].into_iter().filter(|_| !full.is_empty())
        {
            let waits = [&over, &full].map(|group| load::wait(group.iter().copied(), percent));
            bench.report.ratio(
                class,
                &format!("{what}, overload / full load"),
                waits,
                "s",
                Target::AtMost(1.2),
            );
        }
        groups.extend([(format!("{class}, full load"), full), ("  overload".into(), over)]);
    }
    bench.report.table(1, &load::table(&groups));
    let all = outcomes.iter().chain(rounds.iter().flatten());
    bench.checker.check(Some(&cluster), all.map(Outcome::pair)).await
}

/// One user for each core asks the next question as soon as the last one is answered or refused.
async fn saturate<'a>(
    cluster: &Cluster,
    questions: impl Iterator<Item = &'a Question>,
) -> Vec<Outcome> {
    let questions = RefCell::new(questions);
    let user = |_| load::ask_in_turn(cluster, std::iter::from_fn(|| questions.borrow_mut().next()));
    join_all((0..cluster.cores()).map(user)).await.into_iter().flatten().collect()
}
