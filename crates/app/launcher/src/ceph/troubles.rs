//! Finds the placement groups that Ceph does not mend by itself, and says what they need.
//!
//! An object is *unfound* if no running daemon can give its newest version. That version may have been
//! acknowledged, and be on disks that are away or fail their reads for a while. So the search is
//! repeated, and unless a write is [proven to be cut](super::cut_writes), only an operator gives it up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;

use super::groups::{self, Group};
use super::map::Map;
use super::rados::if_found;
use super::{Session, cut_writes, scrubbing};
use crate::supervisor::Supervisor;

/// Every group is asked this often whether it is in trouble. A failed read changes no map.
const LOOK_PERIOD: Duration = Duration::from_secs(10);
/// In a large store the period is this for each group, so that the monitors' work does not grow.
const LOOK_SPACING: Duration = Duration::from_millis(50);
/// Each new search makes maps, so the pause between two doubles, up to so many looks.
const LOOKS_PER_SEARCH_MAX: u32 = 8;
/// An alarm names so many groups of each trouble.
const NAMES_MAX: usize = 8;
const ADVICE: &str =
    "Bring back every storage host and disk, or see `Objects are unfound or lost` in the manual";

#[derive(Debug)]
pub(super) struct Troubles {
    /// For each group in trouble, how many looks in a row have found it so.
    looks: BTreeMap<String, u32>,
    /// The groups whose daemons have met anew since their objects became unfound.
    searched_again: BTreeSet<String>,
    next_look: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Unfound,
    Damaged,
    /// No running daemon holds the group, or none that is sure to have its last writes.
    Lost,
}

impl Troubles {
    pub(super) fn new() -> Troubles {
        Troubles {
            looks: BTreeMap::new(),
            searched_again: BTreeSet::new(),
            next_look: Instant::now() + LOOK_PERIOD,
        }
    }

    pub(super) fn step(
        &mut self,
        supervisor: &Supervisor,
        session: &Session,
        map: &Map,
    ) -> Result<()> {
        if Instant::now() < self.next_look {
            return Ok(());
        }
        let groups: u32 = map.pools.iter().map(|pool| pool.pg_num).sum();
        self.next_look = Instant::now() + LOOK_PERIOD.max(LOOK_SPACING * groups);
        let found = groups::gather(map, |name| {
            Ok(Trouble::of(if_found(session.query_group(name))?.as_ref()))
        })?;
        self.searched_again.retain(|name| found.get(name) == Some(&Trouble::Unfound));
        let count = |name: &String| (name.clone(), self.looks.get(name).unwrap_or(&0) + 1);
        self.looks = found.keys().map(count).collect();
        supervisor.set_alarm(alarm(found.iter().filter(|(name, _)| self.looks[*name] > 1)));
        for (name, trouble) in &found {
            supervisor.check_not_stopped()?;
            let looks = self.looks[name];
            let is_due = looks.is_power_of_two() || looks.is_multiple_of(LOOKS_PER_SEARCH_MAX);
            match trouble {
                Trouble::Unfound
                    if self.searched_again.contains(name)
                        && cut_writes::take_back(session, map, name)? =>
                {
                    supervisor.note(&format!("took back writes to {name} that were cut short"));
                }
                // Ceph does not read a copy again that has failed once, until the daemons meet anew.
                Trouble::Unfound if is_due => {
                    session.command(&json!({ "prefix": "pg repeer", "pgid": name }), "")?;
                    self.searched_again.insert(name.clone());
                }
                Trouble::Damaged if is_due => scrubbing::make_due(session, name)?,
                Trouble::Unfound | Trouble::Damaged | Trouble::Lost => {}
            }
        }
        Ok(())
    }
}

fn alarm<'a>(troubles: impl Iterator<Item = (&'a String, &'a Trouble)>) -> Option<String> {
    let mut groups = BTreeMap::<Trouble, Vec<&str>>::new();
    troubles.for_each(|(name, &trouble)| groups.entry(trouble).or_default().push(name));
    let sentences = groups.iter().map(|(trouble, names)| {
        let (named, rest) = names.split_at(names.len().min(NAMES_MAX));
        let more = if rest.is_empty() { "" } else { " and more" };
        format!("{} {}{more}. ", trouble.describe(), named.join(", "))
    });
    (!groups.is_empty()).then(|| String::from_iter(sentences) + ADVICE)
}

impl Trouble {
    /// `group` is `None` if the daemon that should lead it knows nothing of it.
    fn of(group: Option<&Group>) -> Option<Trouble> {
        match group {
            None => Some(Trouble::Lost),
            Some(group) if group.is("down") || group.is("incomplete") => Some(Trouble::Lost),
            Some(group) if group.has_unfound() => Some(Trouble::Unfound),
            Some(group) if group.is_damaged() => Some(Trouble::Damaged),
            Some(_) => None,
        }
    }

    fn describe(self) -> &'static str {
        match self {
            Trouble::Unfound => "objects are unfound in the placement groups",
            Trouble::Damaged => "Ceph cannot mend damaged copies in the placement groups",
            Trouble::Lost => "no running daemon is sure to hold the placement groups",
        }
    }
}
