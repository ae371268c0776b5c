//! The time that each kind of fault cost, as clients felt it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;

use super::Sample;
use super::ledger::{Ledger, QueryLife};
use crate::history::{AUDITOR, Reply, Seconds, State};

/// Time with no fault is cut into windows of this length, to show what is normal.
const CALM_WINDOW: Seconds = 2.0;
const CALM: &str = "(none)";

/// For each measure, kind and target, one figure a fault.
#[derive(Debug, Default)]
pub(super) struct Costs(BTreeMap<Measure, BTreeMap<(String, String), Sample>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Measure {
    QueryStall,
    Takeover,
    Reassignment,
    SubmissionGap,
    UploadGap,
    Recovery,
}

/// A stretch of time in which something did not happen.
#[derive(Clone, Copy, Debug)]
struct Gap {
    from: Seconds,
    to: Seconds,
}

impl Costs {
    pub(super) fn add(&mut self, ledger: &Ledger<'_>) {
        let lives = || ledger.queries.values();
        let mut acknowledgements: Vec<_> =
            lives().filter_map(|life| Some(life.acknowledged?.ended)).collect();
        acknowledgements.sort_by(f64::total_cmp);
        let uploads =
            ledger.history.iter().filter(|each| matches!(each.reply, Reply::Saved { .. }));
        let uploads: Vec<_> = uploads.map(|exchange| exchange.ended).collect();
        let measures = [
            (Measure::QueryStall, lives().flat_map(|life| gaps(&movements(life))).collect()),
            (Measure::Takeover, lives().flat_map(takeovers).collect()),
            (Measure::Reassignment, lives().filter_map(reassignment).collect()),
            (Measure::SubmissionGap, gaps(&acknowledgements)),
            (Measure::UploadGap, gaps(&uploads)),
        ];
        let mut windows = Vec::new();
        for fault in ledger.faults {
            let name = (fault.kind.clone(), fault.target.clone());
            if let Some(recovered) = fault.recovered {
                self.note(Measure::Recovery, &name, recovered - fault.lifted);
            }
            windows.push((name, Gap { from: fault.began, to: fault.ended() }));
        }
        // Only the time before the load's first fault is sure to be free of their after-effects.
        let mut from = acknowledgements.first().copied().unwrap_or(f64::MAX);
        let first = ledger.faults.iter().find(|fault| fault.ended() > from);
        let calm_end = first.map(|fault| fault.began).or(acknowledgements.last().copied());
        while calm_end.is_some_and(|end| from + 2.0 * CALM_WINDOW < end) {
            windows.push(((CALM.into(), CALM.into()), Gap { from, to: from + CALM_WINDOW }));
            from += CALM_WINDOW;
        }
        for (name, window) in windows {
            for (measure, gaps) in &measures {
                let met = gaps.iter().filter(|gap| gap.from < window.to && window.from < gap.to);
                let lengths = met.map(|gap| gap.to - gap.from.max(window.from));
                if let Some(longest) = lengths.reduce(f64::max) {
                    self.note(*measure, &name, longest);
                }
            }
        }
    }

    fn note(&mut self, measure: Measure, name: &(String, String), seconds: Seconds) {
        self.0.entry(measure).or_default().entry(name.clone()).or_default().0.push(seconds);
    }
}

fn gaps(times: &[Seconds]) -> Vec<Gap> {
    times.windows(2).map(|pair| Gap { from: pair[0], to: pair[1] }).collect()
}

/// When a query was acknowledged, showed progress that it had not shown before, and ended.
fn movements(life: &QueryLife<'_>) -> Vec<Seconds> {
    let (mut times, mut seen) = (Vec::new(), HashSet::new());
    for (exchange, status) in life.statuses.iter().filter(|(each, _)| each.client != AUDITOR) {
        let has_ended = status.state != State::Running;
        let is_new =
            status.progress.as_ref().is_some_and(|each| seen.insert((status.attempts, each)));
        if times.is_empty() || has_ended || is_new {
            times.push(exchange.ended);
        }
        if has_ended {
            break;
        }
    }
    times
}

/// From the last progress under one coordinator to the first under the next.
fn takeovers(life: &QueryLife<'_>) -> Vec<Gap> {
    let (mut found, mut last) = (Vec::new(), None);
    for (exchange, status) in life.statuses.iter().filter(|(each, _)| each.client != AUDITOR) {
        let is_alive = status.progress.is_some() || status.state != State::Running;
        match last {
            Some((attempts, _)) if !is_alive || status.attempts < attempts => continue,
            Some((attempts @ 1.., from)) if status.attempts > attempts => {
                found.push(Gap { from, to: exchange.ended })
            }
            _ => {}
        }
        last = Some((status.attempts, exchange.ended));
    }
    found
}

/// From its submission until its first coordinator first moved an epoch.
fn reassignment(life: &QueryLife<'_>) -> Option<Gap> {
    let (exchange, _) = life.statuses.iter().find(|(exchange, status)| {
        let has_moved = status.progress.as_ref().is_some_and(|progress| progress.epochs_moved > 0);
        has_moved && status.attempts == 1 && exchange.client != AUDITOR
    })?;
    Some(Gap { from: life.submitted, to: exchange.ended })
}

impl fmt::Display for Costs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (measure, cells) in &self.0 {
            let title = match measure {
                Measure::QueryStall => "The longest that any running query did not move",
                Measure::Takeover => "Until a query moved again under a new coordinator",
                Measure::Reassignment => "Until a query's epochs were given to other workers",
                Measure::SubmissionGap => "The longest that no query was acknowledged",
                Measure::UploadGap => "The longest that no recording was acknowledged",
                Measure::Recovery => "From the fault's lifting until every process was ready",
            };
            writeln!(formatter, "\n{title}. Seconds: median / worst (faults).\n")?;
            let (kinds, targets): (BTreeSet<_>, BTreeSet<_>) = cells.keys().cloned().unzip();
            let heads: Vec<_> = targets.iter().map(String::as_str).collect();
            writeln!(
                formatter,
                "| fault | {} |\n|{}",
                heads.join(" | "),
                "---|".repeat(heads.len() + 1)
            )?;
            for kind in kinds {
                write!(formatter, "| {kind} |")?;
                for target in &targets {
                    if let Some(sample) = cells.get(&(kind.clone(), target.clone())) {
                        let (median, worst) = (sample.quantile(0.5), sample.quantile(1.0));
                        write!(formatter, " {median:.1} / {worst:.1} ({})", sample.0.len())?;
                    }
                    write!(formatter, " |")?;
                }
                writeln!(formatter)?;
            }
        }
        Ok(())
    }
}
