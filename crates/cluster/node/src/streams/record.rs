//! What etcd has of one stream: how far it is linked, and how far it is to be.

use std::time::Duration;

use contrail_catalog::UploadId;
use contrail_engine::{GRAPH_FORMAT_VERSION, GRAPH_RULES_VERSION, Tip};
use contrail_machine::InstructionCount;
use serde::{Deserialize, Serialize};

use crate::queries::unix_milliseconds;

const SAVES_LISTED_MAX: usize = 16;
/// A graph that is damaged again within this long is likely to be so once more, so linking then pauses for as long.
const RESTART_PAUSE: Duration = Duration::from_secs(1800);

/// Replacing it is what publishes a tip.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The graph goes with this claim.
    pub(super) claim: UploadId,
    pub(super) format: u16,
    pub(super) rules: u64,
    pub(super) tip: Tip,
    pub(super) stored_bytes: u64,
    /// The records before this revision may have lost objects. A follower writes it before it deletes any.
    #[serde(default)]
    pub(super) deleted_before: i64,
    /// The graph has let go of what expires with the run's part before this.
    #[serde(default)]
    pub(super) kept_from: InstructionCount,
    /// A random number, which is new whenever the run is linked anew.
    pub(super) generation: u32,
    /// When damage last caused that.
    pub(super) restarted_unix_milliseconds: u64,
    /// How many followers in a row have failed without moving the tip.
    pub(super) failures: u32,
    pub(super) stop: Option<Stop>,
    /// A random number, by which a writer knows its own write.
    pub(super) mark: u64,
}

/// Why the stream goes no further.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stop {
    pub(super) reason: String,
    /// `None` if it lasts until the graph is deleted.
    pub(super) until_unix_milliseconds: Option<u64>,
}

/// What has been announced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// Some of the lengths that were not linked at the last announcement, with the first and the last.
    pub(super) saves: Vec<Save>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Save {
    pub(super) end: InstructionCount,
    /// It is only shown.
    pub(super) unix_milliseconds: u64,
}

impl Record {
    pub(super) fn new(claim: UploadId) -> Record {
        Record {
            claim,
            format: GRAPH_FORMAT_VERSION,
            rules: GRAPH_RULES_VERSION,
            tip: Tip::default(),
            stored_bytes: 0,
            deleted_before: 0,
            kept_from: InstructionCount(0),
            generation: rand::random(),
            restarted_unix_milliseconds: 0,
            failures: 0,
            stop: None,
            mark: rand::random(),
        }
    }

    /// A copy to change and to write in its place.
    pub(super) fn successor(&self) -> Record {
        Record { mark: rand::random(), ..self.clone() }
    }

    /// With no graph.
    pub(super) fn emptied(&self) -> Record {
        Record {
            restarted_unix_milliseconds: self.restarted_unix_milliseconds,
            ..Record::new(self.claim)
        }
    }

    /// The same, for a graph that is damaged.
    pub(super) fn restarted(&self) -> Record {
        let now = unix_milliseconds();
        let is_again =
            now.abs_diff(self.restarted_unix_milliseconds) < RESTART_PAUSE.as_millis() as u64;
        let stop = Stop::pause(
            "its graph keeps being damaged, or evicted from a full store",
            RESTART_PAUSE,
        );
        Record {
            restarted_unix_milliseconds: now,
            stop: is_again.then_some(stop),
            ..self.emptied()
        }
    }

    pub(super) fn is_of_this_format(&self) -> bool {
        (self.format, self.rules) == (GRAPH_FORMAT_VERSION, GRAPH_RULES_VERSION)
    }

    /// During a rolling upgrade, nodes of the older build leave such a stream alone.
    pub(super) fn is_of_later_format(&self) -> bool {
        self.format > GRAPH_FORMAT_VERSION
    }

    pub(super) fn can_grow(&self) -> bool {
        let is_over =
            |stop: &Stop| stop.until_unix_milliseconds.is_some_and(|it| it <= unix_milliseconds());
        self.stop.as_ref().is_none_or(is_over)
    }
}

impl Stop {
    pub(super) fn pause(reason: impl ToString, length: Duration) -> Stop {
        let until = unix_milliseconds() + length.as_millis() as u64;
        Stop { reason: reason.to_string(), until_unix_milliseconds: Some(until) }
    }
}

impl Backlog {
    pub(super) fn end(&self) -> InstructionCount {
        self.saves.last().map_or(InstructionCount(0), |save| save.end)
    }

    pub(super) fn add(&mut self, save: Save, linked: InstructionCount) {
        self.saves.retain(|earlier| earlier.end > linked);
        if self.saves.len() >= SAVES_LISTED_MAX {
            self.saves = self.saves.iter().copied().step_by(2).collect();
        }
        if save.end > self.end() {
            self.saves.push(save);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_pauses_if_it_is_damaged_twice_but_not_if_it_is_overtaken() {
        let record = Record::new("0".repeat(32).parse().unwrap());
        let damaged_once = record.emptied().emptied().restarted().emptied();
        assert!(damaged_once.can_grow());
        assert!(!damaged_once.restarted().can_grow());
    }
}
