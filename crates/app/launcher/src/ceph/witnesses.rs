//! Which storage daemons must be present before the disks that have come back may be believed.
//!
//! To learn what a placement group holds, Ceph asks one *witness* for each set of daemons that has
//! served it: any member will do, since each write went to all. A daemon on an old disk is a false
//! witness. If it is the only one, the group goes on without the writes that it has forgotten, and
//! undoes them on the sound disks when those return.
//!
//! No disk can tell that it is old. So each set that may have taken writes needs a member that has
//! run ever since, or else three members accounted for, of which at most two are bad.

use std::collections::{BTreeMap, BTreeSet};

use contrail_settings::COPIES_MIN;

/// A time in which placement groups may have taken writes. Which daemons served which group is not
/// worked out, so any set of them is taken to have served one.
#[derive(Debug)]
pub(super) struct Period {
    pub epoch: u64,
    /// The daemons that were up.
    pub daemons: Vec<i32>,
    /// Each write went to at least this many of them.
    pub copies: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Attendance {
    /// The daemons that run, each with the epoch since which it has.
    pub running: BTreeMap<i32, u64>,
    /// Those that do not run and need not be waited for, as when their disks are gone.
    pub accounted_for: BTreeSet<i32>,
}

impl Period {
    /// The daemons to wait for. It is empty if every group is sure of a true witness, or has none.
    pub(super) fn missing(&self, attendance: &Attendance) -> Vec<i32> {
        let has_run_since = |id| attendance.running.get(id).is_some_and(|&at| at <= self.epoch);
        let suspects = Vec::from_iter(self.daemons.iter().filter(|id| !has_run_since(id)).copied());
        if suspects.len() < self.copies {
            return Vec::new();
        }
        let is_absent = |id: &i32| {
            !attendance.running.contains_key(id) && !attendance.accounted_for.contains(id)
        };
        let absent = Vec::from_iter(suspects.into_iter().filter(is_absent));
        if absent.len() + COPIES_MIN <= self.copies { Vec::new() } else { absent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: u64 = 10;

    /// Each letter is a daemon: `r`unning ever since, `b`ack, `g`one for good, or `a`bsent.
    fn missing(copies: usize, daemons: &str) -> Vec<i32> {
        let mut attendance = Attendance::default();
        for (id, letter) in (0..).zip(daemons.chars()) {
            match letter {
                'r' => attendance.running.extend([(id, EPOCH)]),
                'b' => attendance.running.extend([(id, EPOCH + 1)]),
                'g' => attendance.accounted_for.extend([id]),
                _ => assert_eq!(letter, 'a'),
            }
        }
        let daemons = (0..daemons.len() as i32).collect();
        Period { epoch: EPOCH, daemons, copies }.missing(&attendance)
    }

    #[test]
    fn a_host_is_waited_for_only_if_two_bad_disks_could_hide_a_write() {
        for (copies, daemons) in
            [(3, "barrr"), (4, "baarr"), (4, "bbbba"), (4, "bbbga"), (3, "bgg")]
        {
            assert_eq!(missing(copies, daemons), [0; 0], "{daemons}");
        }
        assert_eq!(missing(3, "baab"), [1, 2]);
        assert_eq!(missing(3, "bbar"), [2]);
        assert_eq!(missing(3, "bga"), [2]);
        assert_eq!(missing(4, "bbaar"), [2, 3]);
    }
}
