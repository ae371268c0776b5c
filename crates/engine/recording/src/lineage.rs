//! What a catalog knows of the kinship between the lengths of a growing run.

use std::time::{Duration, SystemTime};

use contrail_machine::InstructionCount;
use serde::{Deserialize, Serialize};

use crate::{Ending, Manifest, RecordingId};

/// A milestone is this many times as long as the one before, at least. So linking every milestone
/// costs at most a third more than linking the last (`journal/growing-runs.md`).
const MILESTONE_GROWTH: u64 = 4;
/// For this long a length is taken to be what the name of a live run means, soon to be replaced.
const RECENT_FOR: Duration = Duration::from_secs(300);

/// Where one length stands in its run. A manifest can claim anything, so this comes from whoever
/// has seen each length [continue](Manifest::continues) the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Lengths with the same `run` replay alike, as far as the shorter one goes.
    #[serde(with = "hex")]
    pub run: [u8; 32],
    /// Where the length before it ended.
    pub previous: InstructionCount,
    /// The latest, which may be this length itself.
    pub milestone: Milestone,
    /// Only costs depend on it.
    pub saved_unix_seconds: u64,
}

/// One of the few lengths of a run that are worth linking: the first, the last, and each that has
/// made it four times as long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub id: RecordingId,
    pub instructions: InstructionCount,
}

impl Lineage {
    /// `run` must be random.
    pub fn first(run: [u8; 32], manifest: &Manifest) -> Lineage {
        let milestone =
            Milestone { id: manifest.id(), instructions: manifest.facts().instructions };
        let saved_unix_seconds = since_1970().as_secs();
        Lineage { run, previous: InstructionCount(0), milestone, saved_unix_seconds }
    }

    /// For the manifest that continues this length, which ended at `previous`.
    pub fn next(self, previous: InstructionCount, manifest: &Manifest) -> Lineage {
        let (facts, own) = (manifest.facts(), Lineage::first(self.run, manifest));
        let is_milestone = facts.end != Ending::CutShort
            || facts.instructions.0 / MILESTONE_GROWTH >= self.milestone.instructions.0;
        Lineage {
            previous,
            milestone: if is_milestone { own.milestone } else { self.milestone },
            ..own
        }
    }

    pub fn is_recent(&self) -> bool {
        since_1970().saturating_sub(Duration::from_secs(self.saved_unix_seconds)) < RECENT_FOR
    }
}

fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
