//! The occurrences of a text of which some chosen events hold only a part.
//!
//! A search reports such a text with the event in which it ends, and that may not be a chosen one.

use std::collections::BTreeMap;

use contrail_machine::{Event, Position};
use contrail_query::{Grain, Range, Selector, Term};
use contrail_recording::{
    Error, EventBytes, Needle, Outline, Recording, Side, TextPart, identities,
};

/// Events that are no further apart are searched with all those between them, which keeps a selector short.
const JOINED_GAP_EVENTS_MAX: u64 = 4096;

struct Scanner<'a> {
    recording: &'a Recording,
    side: Side,
    grain: Grain,
    chosen: &'a [Range],
    needle: &'a Needle,
    reader: EventBytes,
    /// For each channel on which an occurrence may be unfinished, the bytes within which it must end.
    open: BTreeMap<u64, u32>,
}

/// All parts of those occurrences, for one block of the index at a time. `chosen` are ascending
/// positions or event numbers, by the `grain`.
pub fn split_texts<'a>(
    recording: &'a Recording,
    side: Side,
    grain: Grain,
    chosen: &'a [Range],
    needle: &'a Needle,
) -> impl Iterator<Item = Result<Vec<TextPart>, Error>> + 'a {
    let (reader, open) = (recording.event_bytes(side), BTreeMap::new());
    let mut scanner = Scanner { recording, side, grain, chosen, needle, reader, open };
    recording
        .outlines(side)
        .take_while(|_| needle.reach() > 0)
        .map(move |block| scanner.parts_ending_in(&block))
}

impl Scanner<'_> {
    fn parts_ending_in(&mut self, block: &Outline) -> Result<Vec<TextPart>, Error> {
        let ends = self.possible_ends(block)?;
        if ends.is_empty() {
            return Ok(Vec::new());
        }
        let terms = ends.into_iter().map(|events| Term { events, ..Term::EVERYTHING }).collect();
        let mut parts = Vec::new();
        for hit in self.recording.find(self.side, &Selector { terms }, self.needle) {
            let split = hit?.split;
            if split.iter().any(|part| self.is_chosen(&part.event)) {
                // Occurrences that overlap share their parts.
                let known = &parts[parts.len().saturating_sub(split.len())..];
                parts.extend(Vec::from_iter(
                    split.iter().copied().filter(|part| !known.contains(part)),
                ));
            }
        }
        Ok(parts)
    }

    /// Ranges that hold the events of `block` in which such an occurrence may end.
    fn possible_ends(&mut self, block: &Outline) -> Result<Vec<Range>, Error> {
        let own = if self.grain == Grain::Byte { block.positions } else { block.numbers };
        let is_open = |run: &Range| self.open.range(run.first..=run.last).next().is_some();
        if own.clip(self.chosen).next().is_none() && !block.channels.iter().flatten().any(is_open) {
            return Ok(Vec::new());
        }
        let (reach, mut ends, mut joins_until) =
            (self.needle.reach() as u32, Vec::<Range>::new(), 0);
        for event in self.recording.events_among(self.side, Grain::Event, &[block.numbers]) {
            let event = event?;
            let (channel, number) = (event.channel.0.into(), event.number.0);
            let mut left = self.open.remove(&channel).unwrap_or(0);
            let mut may_end = left > 0;
            left = left.saturating_sub(event.len);
            if self.is_chosen(&event) {
                let [may_begin_before, may_go_on] = self.open_edges(&event)?;
                may_end |= may_begin_before;
                if may_go_on {
                    left = reach;
                }
            }
            if left > 0 {
                self.open.insert(channel, left);
            }
            if !self.needle.can_search(&event) {
                joins_until = 0;
            } else if may_end {
                match ends.last_mut().filter(|_| number <= joins_until) {
                    Some(last) => last.last = number,
                    None => ends.push(Range::only(number)),
                }
                joins_until = number + JOINED_GAP_EVENTS_MAX;
            }
        }
        Ok(ends)
    }

    /// Whether an occurrence may pass over the event's start, and over its end.
    fn open_edges(&mut self, event: &Event) -> Result<[bool; 2], Error> {
        let Needle::Text(text) = self.needle else { return Ok([true; 2]) };
        let cuts = || (1..text.len()).map(|place| text.split_at(place));
        let len = event.len.min(text.len() as u32 - 1);
        let head = self.reader.read(event.position, len)?;
        let may_end = cuts().any(|(_, end)| head.starts_with(end));
        let tail =
            self.reader.read(Position(event.position.0 + u64::from(event.len - len)), len)?;
        Ok([may_end, cuts().any(|(start, _)| tail.ends_with(start) || start.ends_with(tail))])
    }

    fn is_chosen(&self, event: &Event) -> bool {
        identities(event, self.grain).clip(self.chosen).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use contrail_recording::{Matching, WordFilters};
    use object_store::memory::InMemory;

    use super::*;
    use crate::testing::echo;
    use crate::{EventFilter, Involved, Sifting};

    fn needle(text: &str, expression: Option<&str>, whole_words: bool) -> Needle {
        Needle::new(text.into(), expression, Matching { ignores_case: true, whole_words }).unwrap()
    }

    /// For each hit, the event and the offsets of each part.
    fn splits(recording: &Recording, needle: &Needle) -> Vec<Vec<[u64; 3]>> {
        let place = |it: &TextPart| [it.event.number.0, it.offsets.first, it.offsets.last];
        let hits = recording.find(Side::Inputs, &Selector::everything(), needle);
        hits.map(|hit| hit.unwrap().split.iter().map(place).collect()).collect()
    }

    #[test]
    fn a_text_in_any_case_is_found_though_two_events_split_it() {
        // With the second, the last part is in another block of the index.
        for others in [1, 300_000] {
            let part = |text: &str| [(1, text.to_owned())].into_iter();
            let between = (0..others).map(|_| (2, "d 7\n".to_owned()));
            let recording = echo(part("a c").chain(part("ar")).chain(between).chain(part("d 7;")));
            let mut words = needle("CARD 7", None, true);
            words.use_filters(Some(WordFilters::new(Arc::new(InMemory::new()), b"key")));
            let expression = needle("", Some(r"CARD \d"), false);
            for needle in [needle("CARD 7", None, false), words.clone(), words, expression] {
                assert_eq!(
                    splits(&recording, &needle),
                    [[[0, 2, 2], [1, 0, 1], [others + 2, 0, 2]]]
                );
                let filter = EventFilter { needle, ..EventFilter::default() };
                let (first, sifting) =
                    (vec![Range::only(0)], Sifting { filter, ..Sifting::default() });
                let found = Involved::find(&recording, Side::Inputs, Grain::Event, first, &sifting);
                assert_eq!(found.unwrap().matching, 1);
            }
            assert!(splits(&recording, &needle("ARD 7", None, true)).is_empty());
        }
    }

    #[test]
    fn an_expression_does_not_join_whole_messages() {
        let recording = echo(["id=1", "2 ok\n", "done"].map(|text| (1, text.to_owned())));
        for (written, hits) in [(r"id=\d+", 1), (r"ok\s+done", 0), ("id.*ok", 0), ("^id=12", 0)] {
            let found = splits(&recording, &needle("", Some(written), false));
            assert_eq!(found, vec![Vec::<[u64; 3]>::new(); hits], "{written}");
        }
        let last = Selector { terms: vec![Term { events: Range::only(2), ..Term::EVERYTHING }] };
        assert_eq!(
            recording.find(Side::Inputs, &last, &needle("", Some(r"ok\s+done"), false)).count(),
            0
        );
    }

    #[test]
    fn a_split_match_may_go_on_far_into_its_last_event() {
        let recording = echo([(1, "<".to_owned()), (1, "a".repeat(5000) + ">")]);
        assert_eq!(
            splits(&recording, &needle("", Some("<a+>"), false)),
            [[[0, 0, 0], [1, 0, 5000]]]
        );
    }
}
