//! Which bytes are sources, and which are sinks.

use contrail_machine::Event;
use serde::{Deserialize, Serialize};

/// Selects each byte that fits any of its terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selector {
    pub terms: Vec<Term>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    pub events: Range,
    pub channels: Range,
    pub time: Range,
    /// Offsets within an event.
    pub bytes: Range,
}

/// Both ends are included, and `first <= last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Range {
    pub first: u64,
    pub last: u64,
}

impl Selector {
    pub fn everything() -> Selector {
        Selector { terms: vec![Term::EVERYTHING] }
    }

    /// Replaces `offsets` with the selected parts of `event`, ascending and not touching.
    pub fn select(&self, event: &Event, offsets: &mut Vec<std::ops::Range<u32>>) {
        offsets.clear();
        offsets.extend(self.terms.iter().filter_map(|term| term.select(event)));
        offsets.sort_unstable_by_key(|part| part.start);
        offsets.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
    }
}

impl Default for Selector {
    fn default() -> Selector {
        Selector::everything()
    }
}

impl Term {
    pub const EVERYTHING: Term =
        Term { events: Range::ALL, channels: Range::ALL, time: Range::ALL, bytes: Range::ALL };

    fn select(&self, event: &Event) -> Option<std::ops::Range<u32>> {
        let len = u64::from(event.len);
        let fits = self.events.contains(event.number.0)
            && self.channels.contains(event.channel.0.into())
            && self.time.contains(event.time.0)
            && self.bytes.first < len;
        fits.then(|| self.bytes.first as u32..self.bytes.last.min(len - 1) as u32 + 1)
    }
}

impl Range {
    pub const ALL: Range = Range { first: 0, last: u64::MAX };

    pub fn only(value: u64) -> Range {
        Range { first: value, last: value }
    }

    pub fn overlaps(self, other: Range) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    pub fn contains(self, value: u64) -> bool {
        self.first <= value && value <= self.last
    }
}
