//! Finding what an expression matches where two events of a channel meet.
//!
//! As with an exact text, such a match belongs to the event in which it ends.

use std::{collections::HashMap, ops::Range};

use contrail_machine::{Channel, Event, EventNumber, Position};
use rustc_hash::FxHashMap;

use super::{CHARACTER_BYTES_MAX, Needle};
use crate::{
    Error, EventBytes, TextPart,
    search::{Fragment, LookBack, Tail},
    words::FilterWriter,
};

/// The latest bytes of some channels, as their events are passed in order.
pub(super) struct Seams<'a> {
    needle: &'a Needle,
    tails: HashMap<Channel, Tail<'static>>,
    /// No tail is needed beyond these.
    last_events: FxHashMap<Channel, EventNumber>,
    /// A tail, and the first bytes of the event that follows it.
    seam: Vec<u8>,
}

impl<'a> Seams<'a> {
    /// For the events from `position` on.
    pub(super) fn new(
        needle: &'a Needle,
        look_back: &LookBack,
        position: Position,
        mut last_events: FxHashMap<Channel, EventNumber>,
        filter: Option<&mut FilterWriter>,
    ) -> Result<Seams<'a>, Error> {
        last_events.retain(|_, _| needle.reach() > 0);
        let mut tails =
            look_back.tails(position.0, last_events.keys().copied(), kept_bytes(needle))?;
        tails.values_mut().for_each(|tail| tail.keep_after(|bytes| ends_message(needle, bytes)));
        if let Some(filter) = filter {
            tails.values().for_each(|tail| filter.add(&Vec::from_iter(tail.bytes())));
        }
        Ok(Seams { needle, tails, last_events, seam: Vec::new() })
    }

    /// The parts of the matches that begin before the event, which has these `bytes`, and end in it.
    pub(super) fn parts_ending_in(
        &mut self,
        event: Event,
        bytes: &[u8],
        filter: Option<&mut FilterWriter>,
    ) -> Vec<TextPart> {
        let Some(tail) = self.tails.get(&event.channel) else { return Vec::new() };
        let head = match self.needle {
            Needle::Expression(_) => bytes,
            text => &bytes[..bytes.len().min(kept_bytes(text))],
        };
        tail.join(head, &mut self.seam);
        if let Some(filter) = filter {
            filter.add_word_at(&self.seam, tail.len());
        }
        let head = Fragment { event, offset: 0, bytes: head.into() };
        let matched = matched_across(self.needle, &self.seam, tail.len());
        matched.map_or_else(Vec::new, |matched| tail.parts_at(matched, &head))
    }

    /// Every event must be passed, whether or not it is searched.
    pub(super) fn pass(&mut self, event: Event, reader: &mut EventBytes) -> Result<(), Error> {
        if self.last_events.get(&event.channel).is_none_or(|&last| last <= event.number) {
            self.tails.remove(&event.channel);
            return Ok(());
        }
        let kept = kept_bytes(self.needle);
        let len = (event.len as usize).min(kept) as u32;
        let offset = u64::from(event.len - len);
        let bytes = reader.read(Position(event.position.0 + offset), len)?;
        if ends_message(self.needle, bytes) {
            self.tails.remove(&event.channel);
        } else {
            let fragment = Fragment { event, offset, bytes: bytes.to_vec().into() };
            self.tails.entry(event.channel).or_default().push(fragment, kept);
        }
        Ok(())
    }
}

/// Whether no match passes the end of an event with these last bytes. `[^,]*` would join one line to the next.
fn ends_message(needle: &Needle, bytes: &[u8]) -> bool {
    matches!(needle, Needle::Expression(_)) && bytes.ends_with(b"\n")
}

/// On each side of a seam. One more character tells whether a word ends there.
fn kept_bytes(needle: &Needle) -> usize {
    needle.reach() + CHARACTER_BYTES_MAX
}

/// The bytes of `seam` in the matches that lie on both sides of `joint`.
fn matched_across(needle: &Needle, seam: &[u8], joint: usize) -> Option<Range<usize>> {
    let from = joint.saturating_sub(needle.reach());
    let matches: Box<dyn Iterator<Item = Range<usize>>> = match needle {
        Needle::Text(_) => unreachable!("an exact text has a search of its own"),
        Needle::Words(words) => Box::new(words.matches_in(seam, from)),
        // If either side matches by itself, the other may well be another message.
        Needle::Expression(expression) => {
            Box::new(expression.matches_in(seam, from).filter(|it| {
                let mut sides = [it.start..joint, joint..it.end].into_iter();
                !it.contains(&joint) || !sides.any(|side| expression.is_in(&seam[side]))
            }))
        }
    };
    let across = matches.take_while(|it| it.start < joint).filter(|it| it.end > joint);
    across.reduce(|all, next| all.start..all.end.max(next.end))
}
