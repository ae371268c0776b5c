//! Finds the placement groups that Ceph does not mend by itself, and says what they need.
//!
//! An object is *unfound* if no running daemon can give its newest version. That version may have been
//! acknowledged, and be on disks that are away or fail their reads for a while. So Ceph's search is
//! repeated, and [the disks are searched](super::searches) too. Unless a write is [proven to be cut](super::cut_writes), only an operator gives it up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use super::groups::{self, Group};
use super::map::{Map, Tree};
use super::rados::if_found;
use super::searches::{self, Inquiry};
use super::{Session, cut_writes, scrubbing};
use crate::supervisor::Supervisor;

/// Every group is asked this often whether it is in trouble. A failed read changes no map.
const LOOK_PERIOD: Duration = Duration::from_secs(10);
/// In a large store the period is this for each group, so that the monitors' work does not grow.
const LOOK_SPACING: Duration = Duration::from_millis(50);
/// Each new search makes maps, so the pause between two doubles, up to so many looks.
const LOOKS_PER_SEARCH_MAX: u32 = 8;
/// While a daemon says that it has the objects, the others are stopped only after so many looks. The
/// lead would pass to it, and a read that failed then would make it deny its copy too.
const LOOKS_BEFORE_DOUBTING: u32 = 8;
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
    /// As the last look found them.
    found: BTreeMap<String, Trouble>,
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
            found: BTreeMap::new(),
            next_look: Instant::now() + LOOK_PERIOD,
        }
    }

    pub(super) fn step(
        &mut self,
        supervisor: &Supervisor,
        session: &Session,
        map: &Map,
    ) -> Result<()> {
        let is_look_due = Instant::now() >= self.next_look;
        if is_look_due {
            self.look(session, map)?;
        }
        let (mut hopes, mut outcome) = (BTreeSet::new(), Ok(()));
        for (name, _) in self.found.iter().filter(|(_, it)| **it == Trouble::Unfound) {
            supervisor.check_not_stopped()?;
            let pursued = self.pursue(supervisor, session, map, name);
            outcome = outcome.and(pursued.map(|daemons| hopes.extend(daemons)));
        }
        let is_any_unfound = self.found.values().any(|it| *it == Trouble::Unfound);
        let advice = if !hopes.is_empty() {
            format!(
                "Note that {}. {ADVICE}",
                searches::describe_hopes(&Tree::read(session)?, &hopes)
            )
        } else if is_any_unfound && outcome.is_ok() {
            format!("No running disk has them. {ADVICE}")
        } else {
            ADVICE.to_owned()
        };
        let lasting = self.found.iter().filter(|(name, _)| self.looks[*name] > 1);
        supervisor.set_alarm(describe(lasting).map(|troubles| troubles + &advice));
        if is_look_due {
            self.have_ceph_try_again(supervisor, session)?;
        }
        outcome
    }

    /// Returns the running daemons from which the group's unfound objects may yet come.
    fn pursue(
        &self,
        supervisor: &Supervisor,
        session: &Session,
        map: &Map,
        name: &str,
    ) -> Result<BTreeSet<i32>> {
        let inquiry = Inquiry::open(session, map, name)?;
        // It lists none while its daemons meet, which says nothing about their disks.
        ensure!(
            !inquiry.unfound.objects.is_empty(),
            "the group {name} names no unfound objects now"
        );
        if cut_writes::are_proven(map, name, &inquiry) {
            if self.searched_again.contains(name) {
                cut_writes::take_back(session, map, name, &inquiry)?;
                supervisor.note(&format!("took back writes to {name} that were cut short"));
            }
            return Ok(BTreeSet::new());
        }
        if inquiry.claimants().is_empty() || self.looks[name] > LOOKS_BEFORE_DOUBTING {
            inquiry.order_search(session, name)?;
        }
        Ok(inquiry.hopes())
    }

    fn look(&mut self, session: &Session, map: &Map) -> Result<()> {
        let groups: u32 = map.pools.iter().map(|pool| pool.pg_num).sum();
        self.next_look = Instant::now() + LOOK_PERIOD.max(LOOK_SPACING * groups);
        let found = groups::gather(map, |name| {
            Ok(Trouble::of(if_found(session.query_group(name))?.as_ref()))
        })?;
        self.searched_again.retain(|name| found.get(name) == Some(&Trouble::Unfound));
        let count = |name: &String| (name.clone(), self.looks.get(name).unwrap_or(&0) + 1);
        self.looks = found.keys().map(count).collect();
        self.found = found;
        Ok(())
    }

    fn have_ceph_try_again(&mut self, supervisor: &Supervisor, session: &Session) -> Result<()> {
        for (name, trouble) in &self.found {
            supervisor.check_not_stopped()?;
            let looks = self.looks[name];
            let is_due = looks.is_power_of_two() || looks.is_multiple_of(LOOKS_PER_SEARCH_MAX);
            match trouble {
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

fn describe<'a>(troubles: impl Iterator<Item = (&'a String, &'a Trouble)>) -> Option<String> {
    let mut groups = BTreeMap::<Trouble, Vec<&str>>::new();
    troubles.for_each(|(name, &trouble)| groups.entry(trouble).or_default().push(name));
    let sentences = groups.iter().map(|(trouble, names)| {
        let (named, rest) = names.split_at(names.len().min(NAMES_MAX));
        let more = if rest.is_empty() { "" } else { " and more" };
        format!("{} {}{more}. ", trouble.describe(), named.join(", "))
    });
    (!groups.is_empty()).then(|| String::from_iter(sentences))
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
