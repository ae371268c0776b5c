//! Offering many queries to a cluster, and the figures of each class among them.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::cluster::Cluster;
use crate::program::Timed;
use crate::questions::{INDEX, Question};
use crate::report::{number, percentile};

/// The classes for which waits are reported. Queries under `index` are a class of their own.
pub(crate) const CLASSES: [&str; 5] = ["narrow", "window", "channel", "all-to-all", "index"];

#[derive(Debug, Serialize)]
pub(crate) struct Outcome {
    #[serde(flatten)]
    pub(crate) question: Question,
    /// In seconds from the start of the load.
    pub(crate) arrival: f64,
    #[serde(flatten)]
    pub(crate) timed: Timed,
}

impl Outcome {
    pub(crate) fn class(&self) -> &'static str {
        match self.question.class {
            _ if self.question.policy() == INDEX => "index",
            class if class.is_narrow() => "narrow",
            class => class.name(),
        }
    }

    pub(crate) fn pair(&self) -> (&Question, &Timed) {
        (&self.question, &self.timed)
    }
}

/// Submits each question at its time, once, whether or not earlier ones have ended.
pub(crate) async fn offer(
    cluster: &Arc<Cluster>,
    load: impl IntoIterator<Item = (Duration, Question)>,
    is_announced: bool,
) -> Vec<Outcome> {
    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    // Each query has a task of its own, so that a large answer holds up no other.
    for (arrival, question) in load {
        let cluster = cluster.clone();
        tasks.spawn(async move {
            sleep_until(start + arrival).await;
            let mut timed = cluster.ask_until(&question, start + arrival, cluster.timeout()).await;
            let arrival = arrival.as_secs_f64();
            if is_announced || timed.answer.is_err() && !timed.is_refused() {
                timed = timed.announce(format_args!("{arrival:6.1} s: {question}"));
            }
            Outcome { question, arrival, timed }
        });
    }
    let mut outcomes = tasks.join_all().await;
    outcomes.sort_by(|one, other| one.arrival.total_cmp(&other.arrival));
    outcomes
}

/// One after the other. Only failures are announced.
pub(crate) async fn ask_in_turn<'a>(
    cluster: &Cluster,
    questions: impl IntoIterator<Item = &'a Question>,
) -> Vec<Outcome> {
    let (start, mut outcomes) = (Instant::now(), Vec::new());
    for question in questions {
        let (arrival, mut timed) = (start.elapsed().as_secs_f64(), cluster.ask(question).await);
        if timed.answer.is_err() {
            timed = timed.announce(question);
        }
        outcomes.push(Outcome { question: question.clone(), arrival, timed });
    }
    outcomes
}

/// A percentile of the waits of the accepted queries. An error is an endless wait.
pub(crate) fn wait<'a>(outcomes: impl IntoIterator<Item = &'a Outcome>, percent: usize) -> f64 {
    let accepted = outcomes.into_iter().filter(|outcome| !outcome.timed.is_refused());
    percentile(accepted.map(|outcome| outcome.timed.wait()), percent)
}

/// A heading, and a row for each group that has any queries.
pub(crate) fn table(groups: &[(String, Vec<&Outcome>)]) -> Vec<[String; 9]> {
    let heading = [
        "seconds",
        "queries",
        "refused",
        "failed",
        "median",
        "p99",
        "first row",
        "its p99",
        "core-s a query",
    ];
    let row = |(name, group): &(String, Vec<&Outcome>)| {
        let timings = || group.iter().map(|outcome| &outcome.timed);
        let refused = timings().filter(|timed| timed.is_refused()).count();
        let failed = timings().filter(|timed| timed.answer.is_err()).count() - refused;
        let first_row =
            |percent| number(percentile(timings().filter_map(|timed| timed.first_row), percent));
        let core_seconds: f64 = timings().map(|timed| timed.core_seconds).sum();
        [
            name.clone(),
            group.len().to_string(),
            refused.to_string(),
            failed.to_string(),
            number(wait(group.iter().copied(), 50)),
            number(wait(group.iter().copied(), 99)),
            first_row(50),
            first_row(99),
            number(core_seconds / (group.len() - refused) as f64),
        ]
    };
    let rows = groups.iter().filter(|(_, group)| !group.is_empty()).map(row);
    [heading.map(String::from)].into_iter().chain(rows).collect()
}
