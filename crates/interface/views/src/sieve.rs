//! Which events of an answer fit a search, and the group that each belongs to.

use std::cmp::Reverse;
use std::collections::HashMap;

use contrail_api::{Big, EventGroup, Grouping};
use contrail_machine::{CLOCK_CHANNEL, Event, EventNumber, RANDOM_CHANNEL};
use contrail_query::Range;
use contrail_recording::{
    ChannelInfo, Connection, Error, EventBytes, FIRST_FILE_CHANNEL, Legend, Recording, Side,
};

use crate::{Fit, Sifting};

/// The name under which the events of any further group are counted together.
pub const OTHER_GROUPS: &str = "(others)";
/// A sifting may have as many groups as its limit, but at least and at most these.
const GROUPS_MAX: Range = Range { first: 10_000, last: 1_000_000 };
const WORD_LETTERS_MAX: usize = 24;

/// Judges the events of one side, which must come in order.
pub(crate) struct Sieve<'a> {
    recording: Recording,
    side: Side,
    sifting: &'a Sifting,
    /// The numbers of the events that hold a part of the text.
    with_a_part: &'a [Range],
    bytes: EventBytes,
    legend: Legend,
}

/// How many events a group has, and the number of the first.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    events: u64,
    first: Option<u64>,
}

pub(crate) struct Groups {
    counts: HashMap<String, Tally>,
    most: u64,
    /// The names that are frequent among all events, by the algorithm of Misra and Gries. It keeps each
    /// that has over one in `most` of them.
    frequent: HashMap<String, u64>,
}

impl<'a> Sieve<'a> {
    pub(crate) fn new(
        recording: &Recording,
        side: Side,
        sifting: &'a Sifting,
        with_a_part: &'a [Range],
    ) -> Sieve<'a> {
        let (bytes, legend) = (recording.event_bytes(side), Legend::new(recording));
        Sieve { recording: recording.clone(), side, sifting, with_a_part, bytes, legend }
    }

    pub(crate) fn fit(&mut self, event: &Event) -> Result<Fit, Error> {
        let filter = &self.sifting.filter;
        let fit = match &filter.peers {
            Some(peers) => {
                crate::peers::fit(*peers, &self.recording, &mut self.legend, self.side, event)?
            }
            None => Fit::Yes,
        };
        let stands = fit == Fit::No
            || filter.needle.is_everywhere()
            || Range::only(event.number.0).clip(self.with_a_part).next().is_some()
            || filter.needle.is_in(self.bytes.of(event)?);
        Ok(match stands {
            true if fit == Fit::Yes
                && self.sifting.folds_program_files
                && self.is_of_a_script(event)? =>
            {
                Fit::ProgramFile
            }
            true => fit,
            false => Fit::No,
        })
    }

    fn is_of_a_script(&mut self, event: &Event) -> Result<bool, Error> {
        let is_file = self.side == Side::Inputs && event.channel >= FIRST_FILE_CHANNEL;
        Ok(is_file
            && matches!(self.legend.describe(self.side, event)?,
                Some(ChannelInfo::File { path, .. }) if path.ends_with(".py") || path.ends_with(".pyc")))
    }

    pub(crate) fn passes(&mut self, event: &Event) -> Result<bool, Error> {
        Ok(self.fit(event)? == Fit::Yes)
    }

    /// `None` if the events are not grouped, or are grouped by a field.
    pub(crate) fn group_of(&mut self, event: &Event) -> Result<Option<String>, Error> {
        let Some(grouping) = self.sifting.grouping else { return Ok(None) };
        let mut by_connection = |name: fn(Connection) -> String| {
            let connection = self.legend.connection(self.side, event)?;
            Ok::<_, Error>(connection.map_or_else(|| "(no known peer)".into(), name))
        };
        Ok(Some(match (grouping, event.channel) {
            (Grouping::Field, _) => return Ok(None),
            (Grouping::Minute, _) => {
                let moment = jiff::Timestamp::from_nanosecond(event.time.0.into());
                moment.expect("64 bits end before the year 2600").strftime("%F %R").to_string()
            }
            (_, CLOCK_CHANNEL) => "(the clock)".into(),
            (_, RANDOM_CHANNEL) => "(random bytes)".into(),
            (Grouping::Channel, channel) => format!("channel {channel}"),
            (Grouping::Word, _) => first_word(self.bytes.of(event)?),
            (Grouping::Peer, _) => by_connection(peer_name)?,
            (Grouping::Port, _) => by_connection(|it| format!("port {}", it.port()))?,
        }))
    }
}

impl Tally {
    pub(crate) fn of(event: EventNumber) -> Tally {
        Tally { events: 1, first: Some(event.0) }
    }

    pub(crate) fn add(&mut self, other: Tally) {
        self.events += other.events;
        self.first = self.first.into_iter().chain(other.first).min();
    }
}

impl Groups {
    pub(crate) fn new(sifting: &Sifting) -> Groups {
        let most = (sifting.limit as u64).clamp(GROUPS_MAX.first, GROUPS_MAX.last);
        Groups { counts: HashMap::new(), most, frequent: HashMap::new() }
    }

    /// If some names have found no room, empty groups that have room for the frequent ones.
    pub(crate) fn for_a_second_pass(&mut self) -> Option<Groups> {
        self.counts.get(OTHER_GROUPS)?;
        let counts = self.frequent.drain().map(|(name, _)| (name, Tally::default())).collect();
        Some(Groups { counts, most: self.most, frequent: HashMap::new() })
    }

    /// Counts the event, and says whether it is within the group that the sifting asks for.
    pub(crate) fn add(&mut self, name: String, event: &Event, sifting: &Sifting) -> bool {
        if let Some(lead) = self.frequent.get_mut(&name) {
            *lead += 1;
        } else if (self.frequent.len() as u64) < self.most {
            self.frequent.insert(name.clone(), 1);
        } else {
            self.frequent.values_mut().for_each(|lead| *lead -= 1);
            self.frequent.retain(|_, lead| *lead > 0);
        }
        let has_room = (self.counts.len() as u64) < self.most
            || self.counts.contains_key(&name)
            || sifting.within.is_some() && sifting.is_within(&name);
        let name = if has_room { name } else { OTHER_GROUPS.into() };
        let is_within = sifting.is_within(&name);
        self.counts.entry(name).or_default().add(Tally::of(event.number));
        is_within
    }

    /// Takes groups that were counted elsewhere. The smallest are joined if there are too many.
    pub(crate) fn fill(&mut self, counts: HashMap<String, Tally>) {
        for (place, (name, tally)) in largest_first(counts.into_iter()).into_iter().enumerate() {
            let name = if (place as u64) < self.most { name } else { OTHER_GROUPS.into() };
            self.counts.entry(name).or_default().add(tally);
        }
    }

    pub(crate) fn into_list(self, sifting: &Sifting) -> Vec<EventGroup> {
        let is_within = |name: &str| sifting.field.is_some() || sifting.is_within(name);
        let groups = largest_first(self.counts.into_iter().filter(|(name, _)| is_within(name)));
        let group = |(name, Tally { events, first })| {
            Some(EventGroup { name, events: Big(events), first: Big(first?), recording_name: None })
        };
        groups.into_iter().filter_map(group).collect()
    }
}

fn largest_first(groups: impl Iterator<Item = (String, Tally)>) -> Vec<(String, Tally)> {
    let mut groups = Vec::from_iter(groups);
    let rank = |tally: &Tally| (Reverse(tally.events), tally.first);
    groups.sort_unstable_by(|one, other| (rank(&one.1), &one.0).cmp(&(rank(&other.1), &other.0)));
    groups
}

/// A client's port changes with each connection, so it would put one client in many groups.
fn peer_name(Connection { peer, dialled, .. }: Connection) -> String {
    if dialled { peer.to_string() } else { peer.ip().to_string() }
}

fn first_word(bytes: &[u8]) -> String {
    let is_before = |byte: &&u8| byte.is_ascii_punctuation() || byte.is_ascii_whitespace();
    let rest = &bytes[bytes.iter().take_while(is_before).count()..];
    let text = String::from_utf8_lossy(&rest[..rest.len().min(4 * WORD_LETTERS_MAX)]);
    let word =
        String::from_iter(text.chars().take_while(|it| it.is_alphabetic()).take(WORD_LETTERS_MAX));
    if word.is_empty() { "(no word)".into() } else { word }
}
