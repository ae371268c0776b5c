//! A page of the events of both sides that fit a search.
//!
//! A text that spans several events belongs to the page on which it ends, with all of those events.

use std::collections::BTreeMap;

use contrail_api::{Big, EventPage, Excerpt, KeptFrom};
use contrail_machine::{Event, Position};
use contrail_query::{Range, RunSet, Selector, Term};
use contrail_recording::{Error, EventBytes, Hit, Needle, Outline, Recording, Side, occurrences};
use memchr::memmem;

use crate::excerpt::{self, ExcerptReader};
use crate::{EventFilter, Fit, Hits};

const EVENTS_PER_PAGE: usize = 100;
/// A page also ends once it has passed over this many events of unknown peers.
const UNKNOWN_PEERS_PER_PAGE: usize = 1 << 20;
/// How much of each side's log one page searches, give or take a block of the index. The first is
/// short, so that early matches come at once. Each begins with some round trips to the store, so
/// the others are long, but not for an expression, which may be a thousand times slower than a text.
const FIRST_SEARCHED_BYTES_MAX: u64 = 64 << 20;
const SEARCHED_BYTES_MAX: u64 = 2 << 30;

#[derive(Clone, Debug)]
pub struct Search {
    pub sides: Vec<Side>,
    pub times: Range,
    pub channels: Range,
    pub filter: EventFilter,
    /// The first instruction to look at.
    pub start: u64,
}

pub fn search(recording: &Recording, search: &Search) -> Result<EventPage, Error> {
    let is_short = search.start == 0 || matches!(search.filter.needle, Needle::Expression(_));
    let bytes = if is_short { FIRST_SEARCHED_BYTES_MAX } else { SEARCHED_BYTES_MAX };
    search_within(recording, search, bytes)
}

fn search_within(recording: &Recording, search: &Search, bytes: u64) -> Result<EventPage, Error> {
    let horizons = search.sides.iter().filter_map(|&side| search.horizon(recording, side, bytes));
    let mut next = horizons.min();
    let (mut found, mut unknown_peers) = (Vec::new(), Vec::new());
    for &side in &search.sides {
        let (earlier_hits, earlier_unknown) = (found.len(), unknown_peers.len());
        for hit in search.find(recording, side, next)? {
            let (hit, fit) = hit?;
            let is_full = match fit {
                Fit::Yes => found.len() - earlier_hits == EVENTS_PER_PAGE,
                _ => unknown_peers.len() - earlier_unknown == UNKNOWN_PEERS_PER_PAGE,
            };
            match fit {
                _ if is_full => {
                    next = Some(hit.event.instruction.0);
                    break;
                }
                Fit::Yes => found.push((side, hit)),
                _ => unknown_peers.push(hit.event.instruction.0),
            }
        }
        found.retain(|(_, hit)| next.is_none_or(|next| hit.event.instruction.0 < next));
        found.sort_by_key(|(_, hit)| hit.event.instruction);
        // The other side need not be searched beyond a page that is full already.
        next = found.get(EVENTS_PER_PAGE).map(|(_, hit)| hit.event.instruction.0).or(next);
        found.truncate(EVENTS_PER_PAGE);
    }
    unknown_peers.retain(|&instruction| next.is_none_or(|next| instruction < next));
    let ends = Vec::from_iter(found.iter().map(|(_, hit)| Big(hit.event.instruction.0)));
    let mut listed = BTreeMap::new();
    for (side, Hit { event, split }) in found {
        listed.entry(event.instruction).or_insert((side, event, Vec::new()));
        for part in split {
            let entry = listed.entry(part.event.instruction);
            entry.or_insert((side, part.event, Vec::new())).2.push(part.offsets);
        }
    }
    let [mut inputs, mut outputs] =
        [Side::Inputs, Side::Outputs].map(|side| ExcerptReader::new(recording, side));
    let show = |(side, event, parts): (Side, Event, Vec<Range>)| {
        let reader = if side == Side::Inputs { &mut inputs } else { &mut outputs };
        search.show(reader, &event, &parts)
    };
    let all: Vec<Excerpt> = listed.into_values().map(show).collect::<Result<_, _>>()?;
    let (events, earlier_parts) = all.into_iter().partition(|one| ends.contains(&one.instruction));
    Ok(EventPage {
        kept_from: KeptFrom::of(recording.start()),
        expired_before: None,
        unsaved_after: None,
        unknown_peers: Big(unknown_peers.len() as u64),
        events,
        earlier_parts,
        next: next.map(Big),
    })
}

impl Search {
    /// The instruction by which `bytes` of this side have been searched, unless it ends before.
    fn horizon(&self, recording: &Recording, side: Side, bytes: u64) -> Option<u64> {
        let mut searched = 0;
        let beyond = self.blocks(recording, side).find(|block| {
            let is_beyond = searched >= bytes;
            searched += block.positions.last - block.positions.first + 1;
            is_beyond
        });
        beyond.map(|block| block.instructions.first)
    }

    fn blocks(&self, recording: &Recording, side: Side) -> impl Iterator<Item = Outline> {
        recording.outlines(side).filter(|block| {
            block.instructions.last >= self.start && block.times.overlaps(self.times)
        })
    }

    /// The events before the instruction `end` that fit or may fit.
    fn find(&self, recording: &Recording, side: Side, end: Option<u64>) -> Result<Hits, Error> {
        let end = end.unwrap_or(u64::MAX);
        let blocks = self.blocks(recording, side).filter(|block| block.instructions.first < end);
        let numbers = blocks.map(|block| block.numbers);
        let Some(events) = numbers.reduce(|all, next| Range { last: next.last, ..all }) else {
            return Ok(Box::new(std::iter::empty()));
        };
        let mut index = recording.events(side, &only(Term { events, ..Term::EVERYTHING }));
        let is_due = |event: &Event| event.instruction.0 >= self.start;
        let Some(first) = index.find(|event| event.as_ref().map_or(true, is_due)) else {
            return Ok(Box::new(std::iter::empty()));
        };
        let events = Range { first: first?.number.0, ..events };
        let selector =
            only(Term { events, time: self.times, channels: self.channels, bytes: Range::ALL });
        let is_before_end = move |hit: &Result<(Hit, Fit), Error>| {
            hit.as_ref().map_or(true, |(hit, _)| hit.event.instruction.0 < end)
        };
        Ok(Box::new(self.filter.find(recording, side, &selector).take_while(is_before_end)))
    }

    /// `parts` are what the event holds of texts that span several events.
    fn show(
        &self,
        reader: &mut ExcerptReader,
        event: &Event,
        parts: &[Range],
    ) -> Result<Excerpt, Error> {
        let text = match &self.filter.needle {
            Needle::Text(text) if text.is_empty() => {
                return reader.read(event, excerpt::around(event, 0), Vec::new());
            }
            Needle::Text(text) => text,
            expression => return show_matches(reader, event, expression, parts),
        };
        let starts = parts.iter().map(|part| part.first as u32);
        let first = starts.chain(first_match(text, &mut reader.bytes, event)?).min().unwrap_or(0);
        let offsets = excerpt::around(event, first);
        let len = event.len.min(offsets.end + text.len() as u32 - 1) - first;
        let (first, mut marked) = (u64::from(first), RunSet::default());
        marked.add(parts);
        for run in occurrences(text, reader.bytes.read(Position(event.position.0 + first), len)?) {
            marked.add(&[Range { first: first + run.first, last: first + run.last }]);
        }
        reader.read(event, offsets, marks(marked))
    }
}

/// Reads a window at a time, since an event may be 2 GiB long.
fn first_match(text: &[u8], reader: &mut EventBytes, event: &Event) -> Result<Option<u32>, Error> {
    const WINDOW_BYTES: u32 = 1 << 20;
    for start in (0..event.len).step_by(WINDOW_BYTES as usize) {
        let len = (event.len - start).min(WINDOW_BYTES + text.len() as u32);
        let bytes = reader.read(Position(event.position.0 + u64::from(start)), len)?;
        if let Some(offset) = memmem::find(bytes, text) {
            return Ok(Some(start + offset as u32));
        }
    }
    Ok(None)
}

fn show_matches(
    reader: &mut ExcerptReader,
    event: &Event,
    expression: &Needle,
    parts: &[Range],
) -> Result<Excerpt, Error> {
    let bytes = if expression.can_search(event) { reader.bytes.of(event)? } else { &[] };
    let (mut runs, mut marked) = (expression.runs_in(bytes).peekable(), RunSet::default());
    let first = parts.iter().chain(runs.peek()).map(|run| run.first as u32).min();
    let offsets = excerpt::around(event, first.unwrap_or(0));
    marked.add(parts);
    runs.take_while(|run| run.first < offsets.end.into()).for_each(|run| marked.add(&[run]));
    reader.read(event, offsets, marks(marked))
}

fn marks(offsets: RunSet) -> Vec<[u32; 2]> {
    offsets.into_runs().into_iter().map(|run| [run.first as u32, run.last as u32]).collect()
}

fn only(term: Term) -> Selector {
    Selector { terms: vec![term] }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{containing, echo};

    /// Every page's events, and how many pages there were.
    fn all_pages(recording: &Recording, mut search: Search, bytes: u64) -> (Vec<Excerpt>, usize) {
        let (mut events, mut pages) = (Vec::new(), 1);
        loop {
            let page = search_within(recording, &search, bytes).unwrap();
            events.extend(page.earlier_parts.into_iter().chain(page.events));
            let Some(Big(next)) = page.next else { return (events, pages) };
            (search.start, pages) = (next, pages + 1);
        }
    }

    #[test]
    fn pages_miss_and_repeat_nothing_wherever_they_end() {
        // Enough for three blocks of the index on each side.
        let (count, text_of) = (600_000, |index| format!("<{index}>"));
        let recording = echo((0..count).map(|index| (index % 3, text_of(index))));
        for (text, times, channels) in [
            ("", Range { first: 262_000, last: 262_400 }, Range::ALL),
            ("7777>", Range::ALL, Range::ALL),
            ("7777>", Range::ALL, Range::only(1)),
            ("<599999", Range::ALL, Range::ALL),
        ] {
            let fits = |&index: &u32| {
                times.contains(index.into())
                    && channels.contains((index % 3).into())
                    && text_of(index).contains(text)
            };
            let wanted =
                Vec::from_iter((0..count).filter(fits).flat_map(|one| [Big(one.into()); 2]));
            for bytes in [1, SEARCHED_BYTES_MAX] {
                let (sides, filter) = (vec![Side::Inputs, Side::Outputs], containing(text));
                let search = Search { sides, times, channels, filter, start: 0 };
                let (events, pages) = all_pages(&recording, search, bytes);
                assert_eq!(Vec::from_iter(events.iter().map(|event| event.number)), wanted);
                assert!(bytes > 1 || pages > 2, "the budget was never reached");
            }
        }
    }

    #[test]
    fn a_text_is_found_though_a_page_ends_between_its_parts() {
        let other = (0..300_000).map(|_| (2, "other".to_owned()));
        let part = |text: &str| [(1, text.to_owned())].into_iter();
        let recording = echo(part("key=kf_").chain(other).chain(part("90210;")));
        let (sides, filter) = (vec![Side::Inputs], containing("kf_90210"));
        let wanted = Search { sides, times: Range::ALL, channels: Range::ALL, filter, start: 0 };
        let (events, pages) = all_pages(&recording, wanted, 1);
        let found = Vec::from_iter(events.into_iter().map(|event| (event.number.0, event.marked)));
        assert_eq!((found, pages), (vec![(0, vec![[4, 6]]), (300_001, vec![[0, 4]])], 2));
    }

    #[test]
    fn a_long_event_is_shown_around_its_match() {
        let recording = echo([(1, ".".repeat(3000) + "needle" + &".".repeat(1000))]);
        let (sides, filter) = (vec![Side::Outputs], containing("needle"));
        let wanted = Search { sides, times: Range::ALL, channels: Range::ALL, filter, start: 0 };
        let [found] = &search(&recording, &wanted).unwrap().events[..] else { panic!() };
        assert_eq!(found.marked, [[3000, 3005]]);
        let bytes = hex::decode(&found.hex).unwrap();
        assert!(bytes[(3000 - found.offset) as usize..].starts_with(b"needle"));
    }
}
