//! The text of `--contains` and `--text`, and the bytes of a recording that `--text` names.

use std::{fmt, str::FromStr};

use anyhow::anyhow;
use contrail_machine::Event;
use contrail_query::{Grain, Range, Selector, Term};
use contrail_recording::{Matching, Needle, Recording, Side};
use contrail_views::{split_texts, unescaped};

use crate::{exit::bad_input, listing::check_room};

/// Each is a term of the query. Neighbours that have the text at the same offset share one.
const PLACES_MAX: usize = 4096;

/// Bytes, written with [escapes](unescaped).
#[derive(Clone, Debug, Default)]
pub(crate) struct Text(pub(crate) Vec<u8>);

impl FromStr for Text {
    type Err = &'static str;

    fn from_str(written: &str) -> Result<Text, Self::Err> {
        let bytes = unescaped(written);
        if bytes.is_empty() { Err("the text is empty") } else { Ok(Text(bytes)) }
    }
}

impl fmt::Display for Text {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\"", self.0.escape_ascii())
    }
}

impl Text {
    /// Selects every occurrence that lies in the events with these `numbers`. One that lies partly
    /// in their neighbours on a channel is selected whole. `room` is the memory for one event.
    pub(crate) fn terms(
        &self,
        recording: &Recording,
        side: Side,
        numbers: Range,
        ignores_case: bool,
        room: u64,
    ) -> anyhow::Result<Vec<Term>> {
        let matching = Matching { ignores_case, whole_words: false };
        let needle = Needle::new(self.0.clone(), None, matching);
        let needle = needle.map_err(|problem| bad_input(anyhow!(problem)))?;
        let (mut terms, mut reader) = (Vec::new(), recording.event_bytes(side));
        let selector = Selector { terms: vec![Term { events: numbers, ..Term::EVERYTHING }] };
        for hit in recording.find(side, &selector, &needle) {
            let event = hit?.event;
            check_room(side, &event, event.len.into(), room)?;
            needle
                .runs_in(reader.of(&event)?)
                .try_for_each(|bytes| self.add(&mut terms, &event, bytes))?;
        }
        for parts in split_texts(recording, side, Grain::Event, &[numbers], &needle) {
            parts?.iter().try_for_each(|part| self.add(&mut terms, &part.event, part.offsets))?;
        }
        terms.sort_by_key(|term| term.events);
        Ok(terms)
    }

    fn add(&self, terms: &mut Vec<Term>, event: &Event, bytes: Range) -> anyhow::Result<()> {
        let number = event.number.0;
        match terms.last_mut() {
            Some(last) if last.bytes == bytes && last.events.last + 1 == number => {
                last.events.last = number;
            }
            _ => terms.push(Term { events: Range::only(number), bytes, ..Term::EVERYTHING }),
        }
        if terms.len() > PLACES_MAX {
            return Err(bad_input(anyhow!(
                "{self} occurs in over {PLACES_MAX} places; ask about fewer \
                 events, or give --bytes"
            )));
        }
        Ok(())
    }
}
