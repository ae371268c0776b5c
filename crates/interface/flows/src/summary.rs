//! A flow as people see it: its legs in words, and its events searched and grouped.

use std::cmp::Reverse;
use std::collections::HashMap;

use contrail_api::{
    Big, Direction, EventGroup, Fate, FlowLeg, FlowSummary, Gaps, PolicyNote, RecordingName,
};
use contrail_machine::Time;
use contrail_query::{Grain, Range, RunSet};
use contrail_recording::{Error, Recording, RecordingId, Side};
use contrail_views::{Involved, Rank, Sifting};

use crate::flow::union;
use crate::outline::Tally;
use crate::{Flow, Outline, Part, Scope, far_side, near_side};

/// Which of a flow's events to sift.
#[derive(Clone, Copy, Debug)]
pub struct Chosen {
    pub side: Side,
    /// Also the events of the far side that were followed into another recording.
    pub with_crossings: bool,
    /// The recording of the sifting's `after`.
    pub after_in: Option<RecordingId>,
}

/// The chosen events of one recording.
#[derive(Debug)]
pub struct SiftedPart<'a> {
    pub recording: Recording,
    pub name: &'a RecordingName,
    pub involved: Involved,
    pub sifting: Sifting,
}

/// Counts and groups the events of all the recordings, and lists none.
pub type Totals = Involved;

impl Flow {
    pub fn summary(&self, scope: &Scope, outline: Outline) -> FlowSummary {
        let Outline { recordings: names, tallies, .. } = outline;
        let leg = |(part, tally)| self.leg(part, tally, &names);
        let mut legs = Vec::from_iter(self.legs().zip(tallies).map(leg));
        legs.sort_by(|one, other| {
            (one.first_time.0, &one.told).cmp(&(other.first_time.0, &other.told))
        });
        if self.direction == Direction::Sources {
            legs.reverse();
        }
        legs.extend(
            self.gaps.iter().map(|&(id, gaps)| leg_of_gaps(self.name_of(id, &names), gaps)),
        );
        FlowSummary {
            note: PolicyNote::new(scope.policy, names.first().and_then(|asked| asked.kept_from)),
            direction: self.direction,
            complete: self.is_complete(),
            outside: scope.outside.clone(),
            recordings: names,
            legs,
            parts: Vec::new(),
        }
    }

    /// Gives `take` each recording that has any of the chosen events. Each lists as many as the sifting's
    /// limit, so the caller must merge those lists by their [ranks](Sifting::rank), and cut the result.
    pub fn sift<'a, E: From<Error>>(
        &self,
        chosen: Chosen,
        sifting: &Sifting,
        names: &'a [RecordingName],
        open: impl Fn(RecordingId) -> Result<Recording, E>,
        mut take: impl FnMut(SiftedPart<'a>) -> Result<(), E>,
    ) -> Result<Totals, E> {
        let runs_of =
            |id| self.parts_of(id, chosen).fold(Vec::new(), |runs, part| union(&runs, &part.runs));
        let mut after_rank = chosen.after_in.map(|_| Rank::LAST);
        for (place, &id) in self.recordings.iter().enumerate() {
            if chosen.after_in == Some(id) && self.parts_of(id, chosen).next().is_some() {
                let own = Sifting { place, ..sifting.clone() };
                let rank = own.rank_of_after(&open(id)?, chosen.side, Grain::Byte, &runs_of(id))?;
                after_rank = rank.or(after_rank);
            }
        }
        let (mut totals, mut groups) = (Totals::default(), HashMap::new());
        for (place, (&id, name)) in self.recordings.iter().zip(names).enumerate() {
            let runs = runs_of(id);
            if runs.is_empty() {
                continue;
            }
            let (recording, after) = (open(id)?, None);
            let own =
                Sifting { place, after, after_rank, lists_every_group: true, ..sifting.clone() };
            let mut involved = Involved::find(&recording, chosen.side, Grain::Byte, runs, &own)?;
            totals.add_counts(&involved);
            let own_groups = std::mem::take(&mut involved.groups);
            merge_groups(&mut groups, own_groups, (&recording, name), chosen.side)?;
            take(SiftedPart { recording, name, involved, sifting: own })?;
        }
        let mut groups = Vec::from_iter(groups.into_values());
        groups.sort_by_cached_key(|(time, it)| {
            (Reverse(it.events.0), *time, it.first.0, it.name.clone())
        });
        totals.set_groups(groups.into_iter().map(|(_, group)| group).collect(), sifting);
        Ok(totals)
    }

    /// Those that have any of the chosen events. [`Flow::sift`] opens no other.
    pub fn recordings_with(&self, chosen: Chosen) -> Vec<RecordingId> {
        let has_any = |&id: &RecordingId| self.parts_of(id, chosen).next().is_some();
        self.recordings.iter().copied().filter(has_any).collect()
    }

    fn parts_of(&self, recording: RecordingId, chosen: Chosen) -> impl Iterator<Item = &Part> {
        let is_near = chosen.side == near_side(self.direction);
        let is_chosen = move |part: &&Part| match part.fate {
            Fate::Entered => is_near,
            Fate::Crossed => !is_near && chosen.with_crossings,
            _ => !is_near,
        };
        self.parts.iter().filter(move |part| part.recording == recording).filter(is_chosen)
    }

    fn name_of(&self, id: RecordingId, names: &[RecordingName]) -> String {
        let place = self.recordings.iter().position(|&known| known == id);
        place.map_or_else(|| id.to_string(), |place| names[place].name.clone())
    }

    fn leg(&self, part: &Part, tally: Tally, names: &[RecordingName]) -> FlowLeg {
        let name_of = |id| self.name_of(id, names);
        let Tally { events, bytes, first_time, peers } = tally;
        let mut leg = FlowLeg {
            recording_name: name_of(part.recording),
            fate: part.fate,
            in_doubt: part.is_in_doubt(),
            into_name: part.into.map(name_of),
            events,
            bytes,
            first_time,
            peers,
            told: String::new(),
        };
        leg.told = tell(&leg, far_side(self.direction));
        leg
    }
}

/// Adds one recording's groups to `all`, which has each with the time of its first event.
fn merge_groups(
    all: &mut HashMap<String, (Time, EventGroup)>,
    groups: Vec<EventGroup>,
    (recording, name): (&Recording, &RecordingName),
    side: Side,
) -> Result<(), Error> {
    let mut firsts = RunSet::default();
    groups.iter().for_each(|group| firsts.add(&[Range::only(group.first.0)]));
    let firsts = firsts.into_runs();
    let events = recording.events_among(side, Grain::Event, &firsts);
    let times = events.map(|event| event.map(|it| (it.number.0, it.time)));
    let times = times.collect::<Result<HashMap<u64, Time>, Error>>()?;
    for group in groups {
        let time = times[&group.first.0];
        let own = EventGroup { recording_name: Some(name.name.clone()), ..group };
        let merged = match all.remove(&own.name) {
            Some(known) => {
                let events = Big(known.1.events.0 + own.events.0);
                let (time, first) = if time < known.0 { (time, own) } else { known };
                (time, EventGroup { events, ..first })
            }
            None => (time, own),
        };
        all.insert(merged.1.name.clone(), merged);
    }
    Ok(())
}

/// A flow runs one way in time, so it meets only one of the gaps.
fn leg_of_gaps(name: String, gaps: Gaps) -> FlowLeg {
    let (fate, lost) = match gaps.unsaved_after {
        Some(_) => (Fate::Unsaved, "What it has passed on since then"),
        None => (Fate::Expired, "What it had got by then"),
    };
    FlowLeg {
        told: format!("{name} {gaps}. {lost} was NOT FOLLOWED."),
        recording_name: name.clone(),
        fate,
        in_doubt: true,
        into_name: Some(name),
        events: Big(0),
        bytes: Big(0),
        first_time: gaps.unsaved_after.or(gaps.expired_before).unwrap_or_default(),
        peers: Vec::new(),
    }
}

fn tell(leg: &FlowLeg, side: Side) -> String {
    let counted =
        |Big(count), noun: &str| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
    let (verb, preposition) = if side == Side::Inputs { ("got", "from") } else { ("sent", "to") };
    let mut peers = Vec::from_iter(leg.peers.iter().map(|peer| peer.name.as_str()));
    if leg.peers.iter().map(|peer| peer.events.0).sum::<u64>() < leg.events.0 {
        peers.push("others");
    }
    let leaves = |reason: &str| {
        format!("{preposition} {}. The flow leaves there: {reason}", peers.join(", "))
    };
    let stops = |reason: String| {
        format!("{preposition} {}. They were NOT FOLLOWED: {reason}", peers.join(", "))
    };
    let other = leg.into_name.as_deref().unwrap_or_default();
    let rest = match leg.fate {
        Fate::Entered | Fate::Crossed => format!("{preposition} {other}"),
        Fate::Unsaved if leg.into_name.is_none() => {
            stops("the other end may be in a run that has begun, and has saved nothing yet".into())
        }
        Fate::Unsaved => {
            stops(format!("the other end may be in {other}, whose saved part ends too early"))
        }
        Fate::Expired if other == leg.recording_name => {
            "that were NOT FOLLOWED, since the opening of their connection has expired".into()
        }
        Fate::Expired => {
            stops(format!("the other end may be in {other}, whose kept part begins too late"))
        }
        Fate::Ended => "on no connection".into(),
        Fate::Unaddressed => {
            "on channels whose addresses were not recorded. They were NOT FOLLOWED".into()
        }
        Fate::Unrecorded => leaves("the other end is outside what is recorded"),
        Fate::Unpaired => stops(
            "no recording that was looked at has the other end. If that is not a recorded service, declare it with the option `outside`".into(),
        ),
        // Only flows that earlier releases stored have such a leg.
        Fate::Ambiguous if leg.into_name.is_some() => stops(format!(
            "a connection of {other} has the same first bytes, but other addresses, as behind an address translator"
        )),
        Fate::Ambiguous => stops("several recorded connections fit".into()),
        Fate::Differs => stops("the other end's recording has other bytes".into()),
        Fate::Missing if leg.in_doubt => {
            stops(format!("{other} is at the other end, but its recording lacks these bytes"))
        }
        Fate::Missing => leaves("the other end's recording does not have these bytes"),
        Fate::NotFollowed => {
            "that were NOT FOLLOWED, since the flow had crossed too many times, or spans too many runs".into()
        }
    };
    let amount =
        format!("{} in {}", counted(leg.bytes, "byte"), counted(leg.events, &side.to_string()));
    format!("{} {verb} {amount} {rest}.", leg.recording_name)
}
