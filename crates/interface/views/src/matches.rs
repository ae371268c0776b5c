//! The input bytes that regular expressions match, also where the events of a channel split a match.
//!
//! Unlike a search, this gives the bytes of each match's first group, and reads each event once however many
//! expressions there are. The clock, random bytes and the recorder's notices are not looked at.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use contrail_api::SourcePattern;
use contrail_machine::{Channel, Event, Position, Time};
use contrail_query::{Grain, Range, RunSet, Selector, Term};
use contrail_recording::{
    CONTROL_CHANNEL, Error, EventBytes, Expression, Legend, Needle, Recording, Side, identities,
    regular_expression,
};

use crate::{RUN_BYTES, VIEW_BYTES_MAX};

/// How far a split match may reach to each side of the split.
const REACH_BYTES: usize = 256;
/// Events that are further apart are not joined, which bounds the search for an event's neighbours.
const JOINED_NANOSECONDS_MAX: u64 = 10_000_000_000;
/// A longer event is taken as several.
const WINDOW_BYTES: u32 = 4 << 20;
/// The tails of quiet channels are dropped once there are this many, and again when that has doubled.
const TAILS_KEPT_MIN: usize = 1 << 12;
/// A query with so many terms is still under the limit on a request's size.
const TERMS_MAX: usize = 2048;
/// One core searches this much in a few seconds. It is no time, since a repeated request must give the same query.
const SEARCHED_BYTES_MAX: u64 = 256 << 20;
const RUNS_MAX: usize = VIEW_BYTES_MAX as usize / 2 / RUN_BYTES;

#[derive(Debug, thiserror::Error)]
pub enum PatternError {
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Recording(#[from] Error),
}

/// Takes inputs in the order of the run.
struct Matcher<'a> {
    /// Each with whether its matches can be split.
    expressions: Vec<(&'a Expression, bool)>,
    /// For each expression, the positions that it has matched.
    found: Vec<RunSet>,
    reader: EventBytes,
    /// Otherwise an event is usually a whole message, and a match that is whole in it goes no further.
    has_streams: bool,
    tails: HashMap<Channel, Tail>,
    tails_max: usize,
}

/// The last bytes of a channel.
#[derive(Default)]
struct Tail {
    bytes: Vec<u8>,
    /// The positions of those bytes.
    runs: VecDeque<Range>,
    time: Time,
    /// How many more bytes the channel may take before the last wanted one has left the tail.
    wanted_for: usize,
}

/// Selects the bytes among `sources` that the pattern matches.
pub fn matching_sources(
    recording: &Recording,
    sources: &Selector,
    pattern: &SourcePattern,
) -> Result<Selector, PatternError> {
    let refused = |reason: &str| PatternError::Refused(reason.into());
    let expression = regular_expression(&pattern.expression, pattern.ignore_case)
        .map_err(PatternError::Refused)?;
    let [all] = sources.terms[..] else {
        return Err(refused("a query with a pattern must have exactly one term in `sources`"));
    };
    let mut matcher = Matcher::new(recording, &[&expression])?;
    let (mut searched_bytes, mut rest, mut times) = (0, None, None::<Range>);
    for event in recording.events(Side::Inputs, sources) {
        let event = event?;
        if searched_bytes > SEARCHED_BYTES_MAX || matcher.is_full() {
            rest = Some(Term { events: Range { first: event.number.0, ..all.events }, ..all });
            matcher.take_tails_for_matches();
            break;
        }
        searched_bytes += u64::from(event.len);
        times.get_or_insert(Range::only(event.time.0)).last = event.time.0;
        matcher.take(&event, true)?;
    }
    let is_cut = all.events != Term::EVERYTHING.events || all.time != Term::EVERYTHING.time;
    if let Some(times) = times.filter(|_| is_cut) {
        let searched = Term {
            events: Range {
                last: rest.map_or(all.events.last, |it| it.events.first - 1),
                ..all.events
            },
            ..all
        };
        matcher.found[0].add(&matches_at_edges(recording, searched, times, &expression)?);
    }
    let mut terms = terms_of(recording, &matcher.finish()[0], all)?;
    if !pattern.may_widen && (rest.is_some() || terms.len() > TERMS_MAX) {
        let mebibytes = SEARCHED_BYTES_MAX >> 20;
        return Err(refused(&format!(
            "a pattern may match at {TERMS_MAX} places among {mebibytes} MiB of inputs; ask about fewer inputs"
        )));
    }
    if terms.len() > TERMS_MAX {
        terms = terms.chunks(terms.len().div_ceil(TERMS_MAX)).map(|it| hull(it, all)).collect();
    }
    terms.extend(rest);
    Ok(Selector { terms })
}

/// A match can begin before the `searched` inputs, or end after them. `times` are those of the first and the last.
fn matches_at_edges(
    recording: &Recording,
    searched: Term,
    times: Range,
    expression: &Expression,
) -> Result<Vec<Range>, Error> {
    let near = |time: u64| {
        let first = time.saturating_sub(JOINED_NANOSECONDS_MAX).max(times.first);
        let last = time.saturating_add(JOINED_NANOSECONDS_MAX).min(times.last);
        Term { time: Range { first, last }, ..searched }
    };
    let (selector, mut edges) =
        (Selector { terms: vec![near(times.first), near(times.last)] }, RunSet::default());
    for event in recording.events(Side::Inputs, &selector) {
        let event = event?;
        edges.add(positions(event.position.0, 0..event.len as usize).as_slice());
    }
    let edges = edges.into_runs();
    match matches_among(recording, &edges, &[expression]) {
        Ok(found) => Ok(found[0].iter().flat_map(|run| run.clip(&edges)).collect()),
        // The search itself has then ended early, so its terms may be wider than the matches.
        Err(Error::TooLarge { .. }) => Ok(edges),
        Err(error) => Err(error),
    }
}

/// For each expression, ascending positions that it matches. Among the `wanted` positions they are complete.
pub(crate) fn matches_among(
    recording: &Recording,
    wanted: &[Range],
    expressions: &[&Expression],
) -> Result<Vec<Vec<Range>>, Error> {
    let is_wanted = |event: &Event| identities(event, Grain::Byte).clip(wanted).next().is_some();
    let (mut channels, mut times) = (HashSet::new(), RunSet::default());
    for event in recording.events_among(Side::Inputs, Grain::Byte, wanted) {
        let Event { channel, time: Time(time), .. } = event?;
        if channel < CONTROL_CHANNEL {
            channels.insert(channel);
            let first = time.saturating_sub(JOINED_NANOSECONDS_MAX);
            times.add(&[Range { first, last: time.saturating_add(JOINED_NANOSECONDS_MAX) }]);
        }
    }
    let times = times.into_runs();
    let blocks = recording.outlines(Side::Inputs);
    let near = blocks.filter(|block| block.times.clip(&times).next().is_some());
    let near = Vec::from_iter(near.map(|block| block.numbers));
    let events = recording.events_among(Side::Inputs, Grain::Event, &near);
    let events = events.filter(|it| it.as_ref().map_or(true, |it| channels.contains(&it.channel)));
    let needed = with_neighbours(events, is_wanted)?;
    let mut matcher = Matcher::new(recording, expressions)?;
    for event in recording.events_among(Side::Inputs, Grain::Event, &needed) {
        let event = event?;
        matcher.take(&event, is_wanted(&event))?;
        if matcher.is_full() {
            return Err(Error::TooLarge { what: "list of matches", limit: VIEW_BYTES_MAX / 2 });
        }
    }
    Ok(matcher.finish())
}

/// The numbers of the wanted events, and of those within reach of them on their channels.
fn with_neighbours(
    events: impl Iterator<Item = Result<Event, Error>>,
    is_wanted: impl Fn(&Event) -> bool,
) -> Result<Vec<Range>, Error> {
    #[derive(Default)]
    struct Near {
        /// The numbers and lengths of the latest events that are not needed yet.
        before: VecDeque<(u64, usize)>,
        bytes_before: usize,
        wanted_for: usize,
    }
    let (mut channels, mut needed) = (HashMap::<Channel, Near>::new(), RunSet::default());
    for event in events {
        let event = event?;
        let (near, len) = (channels.entry(event.channel).or_default(), event.len as usize);
        near.before.push_back((event.number.0, len));
        near.bytes_before += len;
        if is_wanted(&event) || near.wanted_for > 0 {
            near.before.drain(..).for_each(|(number, _)| needed.add(&[Range::only(number)]));
            near.bytes_before = 0;
        }
        near.wanted_for =
            if is_wanted(&event) { REACH_BYTES } else { near.wanted_for.saturating_sub(len) };
        while let Some((_, len)) =
            near.before.pop_front_if(|(_, len)| near.bytes_before - *len >= REACH_BYTES)
        {
            near.bytes_before -= len;
        }
    }
    Ok(needed.into_runs())
}

/// Neighbours that have their matches at the same offsets share a term.
fn terms_of(recording: &Recording, runs: &[Range], all: Term) -> Result<Vec<Term>, Error> {
    let mut terms = Vec::<Term>::new();
    for event in recording.events_among(Side::Inputs, Grain::Byte, runs) {
        let event = event?;
        let (start, number) = (event.position.0, event.number.0);
        for run in identities(&event, Grain::Byte).clip(runs) {
            let offsets = [Range { first: run.first - start, last: run.last - start }];
            let Some(bytes) = all.bytes.clip(&offsets).next() else { continue };
            match terms.last_mut() {
                Some(last) if last.bytes == bytes && last.events.last + 1 == number => {
                    last.events.last = number;
                }
                _ => terms.push(Term { events: Range::only(number), bytes, ..Term::EVERYTHING }),
            }
        }
    }
    Ok(terms)
}

/// One term within `all` that selects whatever these do.
fn hull(terms: &[Term], all: Term) -> Term {
    let of = |part: fn(&Term) -> Range| {
        let ends = BTreeSet::from_iter(terms.iter().map(part).flat_map(|it| [it.first, it.last]));
        Range { first: *ends.first().expect("there is a term"), last: *ends.last().expect("too") }
    };
    Term { events: of(|term| term.events), bytes: of(|term| term.bytes), ..all }
}

impl<'a> Matcher<'a> {
    fn new(recording: &Recording, expressions: &[&'a Expression]) -> Result<Matcher<'a>, Error> {
        let can_be_split = |it: &Expression| Needle::Expression(it.clone()).reach() > 0;
        Ok(Matcher {
            expressions: expressions.iter().map(|&it| (it, can_be_split(it))).collect(),
            found: expressions.iter().map(|_| RunSet::default()).collect(),
            reader: recording.event_bytes(Side::Inputs),
            has_streams: Legend::new(recording).speaks_protocol()?,
            tails: HashMap::new(),
            tails_max: TAILS_KEPT_MIN,
        })
    }

    /// An event that is not wanted is only joined to its neighbours.
    fn take(&mut self, event: &Event, is_wanted: bool) -> Result<(), Error> {
        if event.channel >= CONTROL_CHANNEL {
            return Ok(());
        }
        let is_recent =
            |tail: &Tail| event.time.0.saturating_sub(tail.time.0) <= JOINED_NANOSECONDS_MAX;
        if self.tails.len() >= self.tails_max {
            self.tails.retain(|_, tail| is_recent(tail));
            self.tails_max = TAILS_KEPT_MIN.max(2 * self.tails.len());
        }
        let tail = self.tails.entry(event.channel).or_default();
        if !is_recent(tail) {
            *tail = Tail::default();
        }
        tail.time = event.time;
        for offset in (0..event.len).step_by(WINDOW_BYTES as usize) {
            let start = event.position.0 + u64::from(offset);
            let bytes = self.reader.read(Position(start), WINDOW_BYTES.min(event.len - offset))?;
            let split = tail.bytes.len();
            let has_seam = split > 0 && (is_wanted || tail.wanted_for > 0);
            tail.push(start, &bytes[..bytes.len().min(REACH_BYTES)]);
            for (&(expression, can_be_split), found) in self.expressions.iter().zip(&mut self.found)
            {
                for value in is_wanted.then(|| expression.values_in(bytes)).into_iter().flatten() {
                    found.add(positions(start, value).as_slice());
                }
                if has_seam && can_be_split {
                    tail.add_split_matches(expression, split, self.has_streams, found);
                }
            }
            if bytes.len() > REACH_BYTES {
                let skipped = bytes.len() - REACH_BYTES;
                tail.keep_last(0);
                tail.push(start + skipped as u64, &bytes[skipped..]);
            }
            tail.keep_last(REACH_BYTES);
            tail.wanted_for =
                if is_wanted { REACH_BYTES } else { tail.wanted_for.saturating_sub(bytes.len()) };
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.found.iter().map(RunSet::runs_held).sum::<usize>() > RUNS_MAX
    }

    /// For a search that ends early: a match may have begun in any of them.
    fn take_tails_for_matches(&mut self) {
        for run in self.tails.values().flat_map(|tail| &tail.runs) {
            self.found.iter_mut().for_each(|found| found.add(&[*run]));
        }
    }

    fn finish(self) -> Vec<Vec<Range>> {
        self.found.into_iter().map(RunSet::into_runs).collect()
    }
}

impl Tail {
    fn push(&mut self, start: u64, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.runs.extend(positions(start, 0..bytes.len()));
    }

    fn keep_last(&mut self, count: usize) {
        let mut surplus = self.bytes.len().saturating_sub(count) as u64;
        self.bytes.drain(..surplus as usize);
        while let Some(run) = self.runs.pop_front_if(|run| run.last - run.first < surplus) {
            surplus -= run.last - run.first + 1;
        }
        if let Some(run) = self.runs.front_mut() {
            run.first += surplus;
        }
    }

    /// Adds the matches that pass over the offset `split`.
    fn add_split_matches(
        &self,
        expression: &Expression,
        split: usize,
        is_stream: bool,
        found: &mut RunSet,
    ) {
        let mut matches = expression.matches_with_values(&self.bytes, 0);
        let Some((whole, value)) = matches.find(|(whole, _)| whole.end > split) else { return };
        let is_whole_before =
            || expression.matches_with_values(&self.bytes[..split], whole.start).next().is_some();
        if whole.start >= split || (!is_stream && is_whole_before()) {
            return;
        }
        let mut offset = 0;
        for run in &self.runs {
            let end = offset + (run.last - run.first) as usize + 1;
            let own =
                value.start.clamp(offset, end) - offset..value.end.clamp(offset, end) - offset;
            found.add(positions(run.first, own).as_slice());
            offset = end;
        }
    }
}

fn positions(start: u64, offsets: std::ops::Range<usize>) -> Option<Range> {
    let [first, end] = [offsets.start, offsets.end].map(|offset| start + offset as u64);
    (first < end).then(|| Range { first, last: end - 1 })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::echo;

    fn pattern(may_widen: bool) -> SourcePattern {
        SourcePattern { expression: r"card=(\d{4})".into(), ignore_case: false, may_widen }
    }

    fn selected(recording: &Recording, selector: &Selector) -> String {
        let (mut reader, mut offsets) = (recording.event_bytes(Side::Inputs), Vec::new());
        let mut text = Vec::new();
        for event in recording.events(Side::Inputs, selector).map(Result::unwrap) {
            selector.select(&event, &mut offsets);
            let bytes = reader.of(&event).unwrap();
            offsets.iter().for_each(|it| text.extend(&bytes[it.start as usize..it.end as usize]));
        }
        String::from_utf8(text).unwrap()
    }

    #[test]
    fn the_sources_are_the_first_groups_wherever_events_split_them() {
        let text = format!("card=1234;{}card=5678", ".".repeat(600));
        for len in [1, 2, 3, 7, 300, 612, 1000] {
            let part =
                |bytes: &[u8]| [(1, String::from_utf8(bytes.into()).unwrap()), (2, "9".into())];
            let recording = echo(text.as_bytes().chunks(len).flat_map(part));
            let sources = matching_sources(&recording, &Selector::everything(), &pattern(false));
            let sources = sources.unwrap();
            assert_eq!(selected(&recording, &sources), "12345678", "in parts of {len}");

            // Each byte is also found when it alone is wanted.
            let expression = regular_expression(&pattern(false).expression, false).unwrap();
            for term in &sources.terms {
                let only = Selector { terms: vec![*term] };
                let event = recording.events(Side::Inputs, &only).next().unwrap().unwrap();
                let wanted = Range::only(event.position.0 + term.bytes.first);
                let found = matches_among(&recording, &[wanted], &[&expression]).unwrap();
                assert!(wanted.clip(&found[0]).next().is_some(), "in parts of {len}");
            }
        }
    }

    #[test]
    fn the_part_of_a_split_match_in_the_chosen_inputs_is_a_source() {
        let parts = ["card=", "1", "23", "4;"].map(|text| (1, text.to_owned()));
        let recording = echo(parts);
        for (first, last, expected) in [(0, 0, ""), (0, 1, "1"), (2, 2, "23"), (1, 9, "1234")] {
            let terms = vec![Term { events: Range { first, last }, ..Term::EVERYTHING }];
            let sources = matching_sources(&recording, &Selector { terms }, &pattern(false));
            assert_eq!(selected(&recording, &sources.unwrap()), expected, "{first} to {last}");
        }
    }

    #[test]
    fn too_many_matches_are_refused_or_all_covered() {
        let count = 3 * TERMS_MAX;
        let recording = echo((0..count).map(|at| (1, format!("{}card=1234", "x".repeat(at % 3)))));
        let find = |it| matching_sources(&recording, &Selector::everything(), &pattern(it));
        assert!(find(false).unwrap_err().to_string().contains("ask about fewer inputs"));
        let widened = find(true).unwrap();
        assert!(widened.terms.len() <= TERMS_MAX);
        assert_eq!(selected(&recording, &widened).matches("1234").count(), count);
    }
}
