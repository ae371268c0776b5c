//! How full the store is, as the launcher tells the nodes.

use serde::{Deserialize, Serialize};

/// Under this etcd prefix each storage daemon has a [`SpaceReport`] in JSON, held by a lease.
pub const SPACE_REPORTS_PREFIX: &str = "/contrail/store/space/";

/// One storage daemon's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    pub size_bytes: u64,
    pub used_bytes: u64,
    /// On how many daemons the store keeps each object.
    pub copies: u64,
}

/// Each step refuses more kinds of writes than the one before. No step refuses a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fullness {
    Roomy,
    /// Derived objects are refused and evicted.
    NoCaches,
    /// Uploads are refused for users who hold a large part of the store.
    NoLargeUsers,
    NoLargeAnswers,
    NoUploads,
    /// Even small answers are refused. The rest of the disk is the reserve for deletions and for
    /// Ceph's own recovery, which stops at 90%.
    NoWrites,
}

impl SpaceReport {
    pub fn used_ratio(&self) -> f64 {
        self.used_bytes as f64 / self.size_bytes.max(1) as f64
    }
}

impl Fullness {
    pub fn of(used_ratio: f64) -> Fullness {
        use Fullness::*;
        let steps = [NoWrites, NoUploads, NoLargeAnswers, NoLargeUsers, NoCaches];
        steps.into_iter().find(|step| used_ratio >= step.begins_at()).unwrap_or(Roomy)
    }

    /// The used part of the fullest daemon's disk.
    pub fn begins_at(self) -> f64 {
        match self {
            Fullness::Roomy => 0.0,
            Fullness::NoCaches => 0.70,
            Fullness::NoLargeUsers => 0.75,
            Fullness::NoLargeAnswers => 0.80,
            Fullness::NoUploads => 0.85,
            Fullness::NoWrites => 0.89,
        }
    }
}
