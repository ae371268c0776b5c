//! How full the store is, as the launcher tells the nodes.

use serde::{Deserialize, Serialize};

/// Under this etcd prefix each storage daemon has a [`SpaceReport`] in JSON, held by a lease.
pub const SPACE_REPORTS_PREFIX: &str = "/contrail/store/space/";

/// Chance alone seldom gives a daemon a smaller part of its share.
const USUAL_SHARE_MIN: f64 = 0.9;

/// One storage daemon's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    pub size_bytes: u64,
    pub used_bytes: u64,
    /// On how many daemons the store keeps each object.
    pub copies: u64,
}

/// How full the store is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Space {
    /// Of the fullest storage daemon, or of all the others together if the largest were lost and
    /// its copies made anew, whichever is more.
    pub used_ratio: f64,
    /// How much the store could hold without its largest daemon, counting each object once.
    pub capacity_bytes: u64,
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

    /// A daemon that has returned empty will get its share back, and the store is no emptier meanwhile.
    /// Its share is as many bytes as a smaller daemon has, or as large a part as a larger one.
    fn bytes_once_filled(&self, all: &[SpaceReport]) -> u64 {
        let share_beside = |other: &SpaceReport| {
            other.used_bytes.min((other.used_ratio() * self.size_bytes as f64).round() as u64)
        };
        let mut shares = Vec::from_iter(all.iter().map(share_beside));
        let usual = *shares.select_nth_unstable(all.len() / 2).1;
        let is_being_filled = (self.used_bytes as f64) < USUAL_SHARE_MIN * usual as f64;
        if is_being_filled { usual } else { self.used_bytes }
    }
}

impl Space {
    /// `None` if there are no reports.
    pub fn of(reports: &[SpaceReport]) -> Option<Space> {
        let largest = reports.iter().max_by_key(|report| report.size_bytes)?;
        // Where each daemon has a copy of everything, the loss of one moves nothing.
        let has_spare_daemon = reports.len() as u64 > largest.copies;
        let spare_bytes = if has_spare_daemon { largest.size_bytes } else { 0 };
        let size_bytes = reports.iter().map(|report| report.size_bytes).sum::<u64>() - spare_bytes;
        let used_bytes = reports.iter().map(|report| report.bytes_once_filled(reports)).sum();
        let after_loss = SpaceReport { size_bytes, used_bytes, ..*largest };
        let ratios = reports.iter().map(SpaceReport::used_ratio);
        Some(Space {
            used_ratio: ratios.fold(after_loss.used_ratio(), f64::max),
            capacity_bytes: size_bytes / largest.copies.max(1),
        })
    }

    pub fn fullness(&self) -> Fullness {
        Fullness::of(self.used_ratio)
    }
}

impl Fullness {
    pub fn of(used_ratio: f64) -> Fullness {
        use Fullness::*;
        let steps = [NoWrites, NoUploads, NoLargeAnswers, NoLargeUsers, NoCaches];
        steps.into_iter().find(|step| used_ratio >= step.begins_at()).unwrap_or(Roomy)
    }

    /// As a [`Space::used_ratio`].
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

#[cfg(test)]
mod tests {
    use super::*;

    fn percent_used(sizes_and_uses: &[(u64, u64)]) -> f64 {
        let report = |&(size_bytes, used_bytes)| SpaceReport { size_bytes, used_bytes, copies: 4 };
        let reports = Vec::from_iter(sizes_and_uses.iter().map(report));
        (100.0 * Space::of(&reports).unwrap().used_ratio).round()
    }

    #[test]
    fn the_room_that_a_lost_host_would_need_counts_as_used() {
        assert_eq!(percent_used(&[(100, 68); 5]), 85.0);
        assert_eq!(percent_used(&[(100, 85); 4]), 85.0);
        assert_eq!(percent_used(&[(100, 50), (100, 50), (100, 50), (100, 50), (200, 100)]), 75.0);
        assert_eq!(percent_used(&[(100, 90), (100, 10), (100, 10), (100, 10), (100, 10)]), 90.0);
    }

    #[test]
    fn a_store_is_no_emptier_while_hosts_that_returned_empty_are_filled() {
        assert_eq!(percent_used(&[(100, 68), (100, 68), (100, 68), (100, 68), (100, 1)]), 85.0);
        assert_eq!(percent_used(&[(100, 68), (100, 68), (100, 68), (100, 50), (100, 1)]), 85.0);
        assert_eq!(percent_used(&[(100, 60), (100, 60), (100, 60), (100, 60), (900, 80)]), 80.0);
    }
}
