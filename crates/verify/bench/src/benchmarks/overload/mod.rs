//! Whether a cluster that is offered too much refuses the excess, and serves the rest as before.

mod rates;
mod shares;
mod site;
mod users;
mod work;

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;

use self::site::Site;
use self::users::Outcome;
use self::work::Work;
use crate::report::{Target, number};
use crate::{Bench, count, seconds};

/// The length of the linked recording. All other sizes are in proportion.
pub(super) const INSTRUCTIONS: f64 = 3e9;
/// Lets the nodes forget an overload.
const REST: Duration = Duration::from_secs(7);

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// With commas between [default: all]
    #[arg(value_delimiter = ',')]
    cases: Vec<Case>,
    /// How long a load of tiny queries is offered. Slower ones get twice that
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// How often each load is offered. The waits of all rounds count together
    #[arg(long, value_name = "N", default_value = "3", value_parser = count)]
    rounds: usize,
    /// Of each of three nodes. With six times as many, etcd, the store and the clients get their own
    #[arg(long, value_name = "N", default_value = "2", value_parser = count)]
    cores_per_node: usize,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Case {
    /// Linked queries about one output
    Tiny,
    /// Narrow queries, each on a recording that must be replayed
    Cold,
    /// Four tiny linked queries for each wide one
    Mix,
    /// Narrow linked queries that cost a few core-seconds each
    Dear,
    /// Reads of an on-demand answer
    Reads,
    /// One accepted wide query, alone and with later cold narrow ones
    Batch,
    /// A second user, beside one who keeps 8 cold queries under way
    Hog,
    /// A second user, beside one who keeps 300 tiny queries under way
    Flood,
    /// Like `tiny`, but a node is killed under each load
    TinyKilled,
    /// Like `cold`, but a node is killed under each load
    ColdKilled,
}

/// One case, as it is being measured.
struct Trial<'a> {
    bench: &'a mut Bench,
    site: &'a Site,
    options: &'a Options,
    name: String,
    /// All so far, for checking.
    outcomes: Vec<Outcome>,
}

pub(super) async fn run(bench: &mut Bench, options: &Options) -> Result<()> {
    let site = Site::start(bench, options.cores_per_node).await?;
    bench.report.line(&site);
    let mut work = Work::default();
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    for &case in cases {
        let deck = work.deck(bench, &site, case).await?;
        let name = case.to_possible_value().expect("no case is hidden").get_name().into();
        let mut trial = Trial { bench, site: &site, options, name, outcomes: Vec::new() };
        site.pin().await?;
        match case {
            Case::Batch => trial.beside_wide_query(&deck, work.long_query()).await?,
            Case::Hog => trial.beside_greedy_user(&deck, 8).await?,
            Case::Flood => trial.beside_greedy_user(&deck, 300).await?,
            _ => trial.at_rates(&deck, case).await?,
        }
        site.unpin_clients().await?;
        trial.check().await?;
    }
    Ok(())
}

impl Trial<'_> {
    /// Says on standard error how a load went, and keeps its answers.
    fn note(&mut self, load: &str, outcomes: &[Outcome]) {
        let refused = outcomes.iter().filter(|outcome| outcome.timed.is_refused()).count();
        let median = number(users::wait(outcomes, users::Since::Send, 50));
        let (name, asked) = (&self.name, outcomes.len());
        eprintln!("{name}, {load}: {refused} of {asked} refused; median wait {median} s");
        self.outcomes.extend_from_slice(outcomes);
    }

    async fn check(self) -> Result<()> {
        let Trial { bench, site, name, outcomes, .. } = self;
        let failures = outcomes.iter().filter(|outcome| !outcome.timed.is_refused());
        let failures = Vec::from_iter(failures.filter_map(|one| one.timed.answer.as_ref().err()));
        let first = failures.first().map(ToString::to_string).unwrap_or_default();
        let (failed, none) = (failures.len() as f64, Target::AtMost(0.0));
        bench.report.figure(&name, "neither answered nor busy", failed, first, none);
        let pairs = outcomes.iter().map(|outcome| (&outcome.ask.question, &outcome.timed));
        bench.checker.check(Some(&site.cluster), pairs).await
    }
}
