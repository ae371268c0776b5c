//! From outcomes to figures.

use std::fmt;

use bytesize::ByteSize;
use contrail_query::Policy;

use crate::load::{End, Outcome};
use crate::mix::Class;
use crate::usage::Usage;

/// The headline holds only while no more than this is refused.
const REFUSED_PERCENT_MAX: f64 = 1.0;

#[derive(Debug)]
pub(crate) struct Report {
    /// What was run, in one sentence.
    pub(crate) setting: String,
    pub(crate) rate: f64,
    pub(crate) outcomes: Vec<Outcome>,
    /// Exact repeats, asked one at a time after the rest.
    pub(crate) repeats: Vec<Outcome>,
    pub(crate) usage: Usage,
    pub(crate) faults: u32,
}

/// Judged from the client's side, so that it means the same for every version of the engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Warmth {
    Cold,
    /// Before it arrived, a query over the whole run with its recording and policy had ended.
    Warm,
    /// The very same query had been accepted before.
    Repeat,
}

type Group<'a> = &'a dyn Fn(&Outcome) -> bool;

impl Report {
    pub(crate) fn count(&self, is_wanted: impl Fn(&End) -> bool) -> usize {
        self.outcomes.iter().chain(&self.repeats).filter(|outcome| is_wanted(&outcome.end)).count()
    }

    fn warmth(&self, outcome: &Outcome) -> Warmth {
        let slot = outcome.question.slot;
        let mut earlier = self.outcomes.iter().filter(|other| {
            let it = other.question.slot;
            it.arrival < slot.arrival && (it.recording, it.policy) == (slot.recording, slot.policy)
        });
        let is_same = |it: &Outcome| it.id.is_some() && it.question.query == outcome.question.query;
        let has_covered = |it: &Outcome| {
            let class = it.question.slot.class;
            (class.is_narrow() || class == Class::AllToAll)
                && it.end == End::Right
                && it.question.slot.arrival + it.wait <= slot.arrival
        };
        if earlier.clone().any(is_same) {
            Warmth::Repeat
        } else if earlier.any(has_covered) {
            Warmth::Warm
        } else {
            Warmth::Cold
        }
    }

    fn select(&self, group: impl Fn(&Outcome) -> bool, warmths: &[Warmth]) -> Vec<&Outcome> {
        let is_wanted = |it: &&Outcome| group(it) && warmths.contains(&self.warmth(it));
        self.outcomes.iter().filter(is_wanted).collect()
    }

    fn table(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "{:30}{:>8}{:>8}{:>7}{:>9}{:>9}{:>14}{:>9}",
            "waits in seconds",
            "queries",
            "refused",
            "failed",
            "median",
            "p99",
            "first result",
            "its p99"
        )?;
        let of = |class| move |it: &Outcome| it.question.slot.class == class && !is_index(it);
        let groups: [(&str, Group<'_>); 6] = [
            ("narrow", &is_headline),
            ("  of which reports", &|it| is_headline(it) && it.question.topic == "report"),
            ("window", &of(Class::Window)),
            ("channel", &of(Class::Channel)),
            ("all-to-all", &of(Class::AllToAll)),
            ("any under index", &is_index),
        ];
        for (name, group) in groups {
            row(out, &format!("{name}, cold"), &self.select(group, &[Warmth::Cold]))?;
            row(out, &format!("{name}, warm"), &self.select(group, &[Warmth::Warm]))?;
        }
        let mut repeats = self.select(|_| true, &[Warmth::Repeat]);
        repeats.extend(&self.repeats);
        row(out, "exact repeats", &repeats)?;
        writeln!(out, "Up to 100 queries, p99 is the maximum. The first result is a median.")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}\n", self.setting)?;
        self.table(out)?;
        let answer_bytes = self.outcomes.iter().map(|outcome| outcome.answer_bytes).sum();
        writeln!(out, "\n{}\nanswers: {}\n", self.usage, ByteSize(answer_bytes))?;
        let offered = self.outcomes.len();
        let refused = self.outcomes.iter().filter(|outcome| outcome.end == End::Refused).count();
        let is_overloaded = refused as f64 * 100.0 > REFUSED_PERCENT_MAX * offered as f64;
        let headline = waits(&self.select(is_headline, &[Warmth::Cold, Warmth::Warm]));
        writeln!(
            out,
            "headline: narrow p99 {:.2} s, median {:.2} s, at {} a minute with {} faults; \
             {:.1} core-seconds a query; {refused} of {offered} refused{}, {} failed, {} wrong",
            percentile(&headline, 99),
            percentile(&headline, 50),
            self.rate,
            self.faults,
            self.usage.core_seconds / (offered - refused) as f64,
            if is_overloaded { " (too many for the headline to count)" } else { "" },
            self.count(|end| matches!(end, End::Failed(_))),
            self.count(|end| *end == End::Wrong),
        )
    }
}

pub(crate) fn is_headline(outcome: &Outcome) -> bool {
    outcome.question.slot.class.is_narrow() && !is_index(outcome)
}

fn is_index(outcome: &Outcome) -> bool {
    outcome.question.slot.policy == Policy::Index
}

fn row(out: &mut fmt::Formatter<'_>, name: &str, outcomes: &[&Outcome]) -> fmt::Result {
    if outcomes.is_empty() {
        return Ok(());
    }
    let waits = waits(outcomes);
    let firsts = outcomes.iter().filter_map(|outcome| Some(outcome.first_result?.as_secs_f64()));
    let firsts: Vec<_> = firsts.collect();
    writeln!(
        out,
        "{name:30}{:>8}{:>8}{:>7}{:>9.2}{:>9.2}{:>14.2}{:>9.2}",
        outcomes.len(),
        outcomes.len() - waits.len(),
        waits.iter().filter(|wait| wait.is_infinite()).count(),
        percentile(&waits, 50),
        percentile(&waits, 99),
        percentile(&firsts, 50),
        percentile(&firsts, 99),
    )
}

/// Of the accepted queries. An error or a wrong answer is an endless wait.
fn waits(outcomes: &[&Outcome]) -> Vec<f64> {
    let wait = |outcome: &&Outcome| match outcome.end {
        End::Right => Some(outcome.wait.as_secs_f64()),
        End::Wrong | End::Failed(_) => Some(f64::INFINITY),
        End::Refused => None,
    };
    outcomes.iter().filter_map(wait).collect()
}

/// The least value that more than `percent` of them do not exceed, or NaN if there are none.
fn percentile(values: &[f64], percent: usize) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len() * percent / 100).copied().unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use contrail_query::{Query, Range};

    use super::*;
    use crate::mix::Slot;
    use crate::questions::Question;

    /// A backward query about `output` that arrives at one second and takes until another.
    fn outcome(output: u64, policy: Policy, [from, to]: [u64; 2], end: End) -> Outcome {
        let arrival = Duration::from_secs(from);
        let slot = Slot { arrival, session: 0, recording: 0, class: Class::Backward, policy };
        let mut query = Query { policy, ..Query::from_json(b"{}").unwrap() };
        query.sinks.terms[0].events = Range::only(output);
        Outcome {
            question: Question { slot, topic: "any", query },
            id: (end != End::Refused).then(String::new),
            end,
            first_result: None,
            wait: Duration::from_secs(to - from),
            answer_bytes: 0,
        }
    }

    #[test]
    fn the_headline_leaves_out_repeats_and_index_but_not_errors() {
        let outcomes = vec![
            outcome(1, Policy::Data, [0, 10], End::Right),
            outcome(2, Policy::Data, [5, 12], End::Right),
            outcome(3, Policy::Data, [11, 13], End::Right),
            outcome(1, Policy::Data, [20, 90], End::Right),
            outcome(1, Policy::Index, [21, 99], End::Right),
            outcome(1, Policy::Copy, [22, 22], End::Refused),
        ];
        let usage = Usage { core_seconds: 50.0, ..Usage::default() };
        let mut report = Report {
            setting: String::new(),
            rate: 20.0,
            outcomes,
            repeats: vec![],
            usage,
            faults: 0,
        };
        let warmths: Vec<_> = report.outcomes.iter().map(|it| report.warmth(it)).collect();
        use Warmth::*;
        assert_eq!(warmths, [Cold, Cold, Warm, Repeat, Cold, Cold]);
        assert_eq!(
            report.to_string().lines().last().unwrap(),
            "headline: narrow p99 10.00 s, median 7.00 s, at 20 a minute with 0 faults; 10.0 \
             core-seconds a query; 1 of 6 refused (too many for the headline to count), 0 failed, \
             0 wrong"
        );
        report.outcomes[2].end = End::Failed("crashed".into());
        assert!(report.to_string().contains("headline: narrow p99 inf s"));
    }
}
