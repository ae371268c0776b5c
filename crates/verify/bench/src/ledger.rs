//! Where the nodes' core-seconds went, and how often each series was logged, by the nodes' own counters.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::recordings::Recording;
use crate::report::{Report, number};

/// The engine's tasks, by phase.
pub(crate) const TASK_CPU_METRIC: &str = "contrail_phase_cpu_seconds_total";
const NODE_CPU_METRIC: &str = "process_cpu_seconds_total";
const EXECUTOR_CPU_METRIC: &str = "contrail_executor_cpu_seconds_total";
const SETTLED_CPU_METRIC: &str = "contrail_settled_cpu_seconds_total";
const FATES: [&str; 4] = ["kept", "withdrawn", "preempted", "failed"];
/// Together these are the work that is called `replay`.
const REPLAY_PHASES: [&str; 3] = ["restore", "log", "seal"];

/// By the metric's name with its labels.
type Counters = BTreeMap<String, f64>;

/// By how much the counters of all nodes have grown. A version that lacks a counter counts it as zero.
#[derive(Debug, Default)]
pub(crate) struct Ledger {
    latest: BTreeMap<usize, Counters>,
    growth: Counters,
}

impl Ledger {
    /// Takes a sheet in Prometheus's format. A node's first one only sets its starting point.
    pub(crate) fn read(&mut self, node: usize, sheet: &str) {
        let lines = sheet.lines().filter(|line| !line.starts_with('#') && line.contains("_total"));
        let now = Counters::from_iter(lines.filter_map(|line| {
            let (name, value) = line.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        }));
        if let Some(before) = self.latest.get(&node) {
            let has_restarted = now.get(NODE_CPU_METRIC) < before.get(NODE_CPU_METRIC);
            for (name, &value) in &now {
                let before = before.get(name).filter(|&&it| it <= value && !has_restarted);
                *self.growth.entry(name.clone()).or_default() += value - before.unwrap_or(&0.0);
            }
        }
        self.latest.insert(node, now);
    }

    pub(crate) fn core_seconds(&self) -> f64 {
        let processes = self.sum(NODE_CPU_METRIC, &[]) + self.sum(EXECUTOR_CPU_METRIC, &[]);
        processes.max(self.sum(TASK_CPU_METRIC, &[]))
    }

    pub(crate) fn report(&self, recordings: &[Arc<Recording>], report: &mut Report) {
        report.table(1, &self.work_table());
        let phases = REPLAY_PHASES.map(|it| number(self.sum(TASK_CPU_METRIC, &[("phase", it)])));
        let [restore, log, seal] = phases;
        report.line(format_args!(
            "replays took {restore} to reach their epochs, {log} to log and {seal} to seal; scouts \
             that gave up took {}; the nodes' own processes took {}",
            number(self.sum("contrail_scouts_given_up_cpu_seconds_total", &[])),
            number(self.sum(NODE_CPU_METRIC, &[])),
        ));
        report.table(1, &self.series_table(recordings));
    }

    /// Work whose fate no node has told was under way on a node that was killed, or at the end.
    fn work_table(&self) -> Vec<Vec<String>> {
        let phase = |name| self.sum(TASK_CPU_METRIC, &[("phase", name)]);
        let others = self.values_of(TASK_CPU_METRIC, "phase");
        let others = others.filter(|name| !REPLAY_PHASES.contains(name));
        let mut works = Vec::from_iter(others.map(|name| (name, phase(name))));
        works.push(("replay", REPLAY_PHASES.map(phase).iter().sum()));
        works.sort_by(|one, other| other.1.total_cmp(&one.1));
        let heading = [&["core-seconds", "in all"][..], &FATES, &["node killed"]].concat();
        let mut rows = vec![Vec::from_iter(heading.into_iter().map(String::from))];
        for (work, all) in works.into_iter().filter(|&(_, all)| all > 0.0) {
            let fates =
                FATES.map(|it| self.sum(SETTLED_CPU_METRIC, &[("work", work), ("fate", it)]));
            let unsettled = (all - fates.iter().sum::<f64>()).max(0.0);
            let figures = [all].into_iter().chain(fates).chain([unsettled]);
            rows.push(
                [work.into()].into_iter().chain(figures.map(|it| format!("{it:.1}"))).collect(),
            );
        }
        rows
    }

    /// What was logged more than once, and was not evicted, was lost with a node or made by two planners.
    fn series_table(&self, recordings: &[Arc<Recording>]) -> Vec<[String; 5]> {
        let heading = ["series", "times logged", "times evicted", "summaries", "core-seconds"];
        let mut rows = vec![heading.map(String::from)];
        for recording in recordings {
            let length = recording.facts.instructions as f64;
            for policy in crate::schedule::POLICIES {
                let labels = [("recording", recording.facts.id.as_str()), ("policy", policy)];
                let sum = |name| self.sum(&format!("contrail_series_{name}_total"), &labels);
                if sum("cpu_seconds") > 0.0 {
                    rows.push([
                        format!("{}, {policy}", recording.guest.name),
                        format!("{:.2}", sum("instructions_logged") / length),
                        format!("{:.2}", sum("instructions_evicted") / length),
                        format!("{:.0}", sum("summaries")),
                        number(sum("cpu_seconds")),
                    ]);
                }
            }
        }
        rows
    }

    /// The metric's lines, each as its labels and its growth.
    fn lines_of<'a>(&'a self, metric: &'a str) -> impl Iterator<Item = (&'a str, f64)> {
        let lines = self.growth.iter();
        let lines =
            lines.filter_map(move |(name, value)| Some((name.strip_prefix(metric)?, *value)));
        lines.filter(|(labels, _)| labels.is_empty() || labels.starts_with('{'))
    }

    fn values_of<'a>(&'a self, metric: &'a str, label: &'a str) -> impl Iterator<Item = &'a str> {
        let lines = self.lines_of(metric);
        lines.filter_map(move |(labels, _)| labels.split_once(label)?.1.split('"').nth(1))
    }

    /// Over the metric's lines that have all of these labels.
    fn sum(&self, metric: &str, wanted: &[(&str, &str)]) -> f64 {
        let has_all = |labels: &str| {
            wanted.iter().all(|(name, value)| labels.contains(&format!("{name}=\"{value}\"")))
        };
        self.lines_of(metric).filter(|line| has_all(line.0)).fold(0.0, |sum, line| sum + line.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sheet(own: f64, logging: f64, kept: f64) -> String {
        format!(
            "{NODE_CPU_METRIC} {own}\n{TASK_CPU_METRIC}{{phase=\"log\"}} {logging}\n\
             {SETTLED_CPU_METRIC}{{work=\"replay\",fate=\"kept\"}} {kept}\n"
        )
    }

    #[test]
    fn work_under_way_on_a_node_that_starts_again_counts_as_killed() {
        let mut ledger = Ledger::default();
        for (own, logging, kept) in [(5.0, 1.0, 1.0), (6.0, 9.0, 2.0), (1.0, 10.0, 10.0)] {
            ledger.read(0, &sheet(own, logging, kept));
        }
        assert_eq!(ledger.work_table()[1], ["replay", "18.0", "11.0", "0.0", "0.0", "0.0", "7.0"]);
    }
}
