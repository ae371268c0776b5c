//! The events that take part in an answer, on one side: counted, searched, sorted and grouped.

use std::collections::HashSet;
use std::time::Instant;

use contrail_api::{
    AnswerEvents, Big, EventGroup, EventSide, Excerpt, Grouping, Order, PolicyNote,
};
use contrail_machine::{Event, EventNumber, Span, Time};
use contrail_query::{Grain, Observed, Query, Range, RunSet};
use contrail_recording::{Error, Expression, Recording, Side, identities, regular_expression};

use crate::ends::RunWalk;
use crate::fields::{Fields, Framing, are_alike};
use crate::requests::last_before;
use crate::sieve::{Groups, Sieve};
use crate::{EVENTS_PER_CLOCK_READING, Ends, EventFilter, Fit, Obstacle, Stop, excerpt};

/// An answer is said to hold nearly every event if it has this share of at least so many.
const NEARLY_ALL_PERCENT: u64 = 80;
const NEARLY_ALL_EVENTS_MIN: u64 = 50;
/// How many events are listed at a time. Twice as many are held, which take about 8 MB.
const BATCH_EVENTS: usize = 1 << 15;

/// Which of the events to list, and how.
#[derive(Clone, Debug, Default)]
pub struct Sifting {
    pub filter: EventFilter,
    pub order: Order,
    /// The recording's place among several whose events make one list.
    pub place: usize,
    /// Whether the order goes through all those recordings. Otherwise they are listed one after another.
    pub merges_recordings: bool,
    pub grouping: Option<Grouping>,
    /// What [`Grouping::Field`] takes its names from.
    pub field: Option<Expression>,
    /// Without it, an event gets every value of the field that it could have.
    pub framing: Option<Framing>,
    /// If given, a channel's values are taken only up to so many nanoseconds after its last event that is asked about.
    pub field_reach: Option<u64>,
    /// Only the events of the group that has this name match.
    pub within: Option<String>,
    /// In that name.
    pub ignores_case: bool,
    /// The list begins after this event.
    pub after: Option<EventNumber>,
    /// In place of `after`, for an event that may be another recording's.
    pub after_rank: Option<Rank>,
    /// For the events, and unless `lists_every_group`, for the groups.
    pub limit: usize,
    pub lists_every_group: bool,
    /// Inputs from Python's sources and bytecode are then only counted, and do not match.
    pub folds_program_files: bool,
    /// Events that have not been looked at by then are left out.
    pub deadline: Option<Instant>,
    /// So are all from the first that is longer than this, if they are searched or grouped by word.
    pub event_bytes_max: Option<u64>,
}

/// The least is listed first, and no two events of a list have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank([u64; 5]);

impl Rank {
    pub const LAST: Rank = Rank([u64::MAX; 5]);
}

#[derive(Debug, Default)]
pub struct Involved {
    pub events: u64,
    pub bytes: u64,
    pub channels: usize,
    /// Of the first event and of the last.
    pub times: Option<(Time, Time)>,
    /// Whether these are nearly all the events that could have taken part.
    pub nearly_all: bool,
    /// How many fit the filter, and are within the group.
    pub matching: u64,
    /// How many of them come no later than [`Sifting::after`].
    pub skipped: u64,
    /// How many are left out of `matching` only because their peers are not known.
    pub unknown_peers: u64,
    /// How many are left out of it as [program files](Sifting::folds_program_files).
    pub program_files: u64,
    /// The first batch of the matching events that are not skipped, or a later one after [`Involved::list_more`].
    pub listed: Vec<Marked>,
    /// The largest first. With a field, an event may be counted in several.
    pub groups: Vec<EventGroup>,
    /// How many more there are than the limit allows.
    pub further_groups: usize,
    pub cut_short: bool,
    rest: Rest,
}

/// Where the events after a batch are to be found.
#[derive(Debug, Default)]
struct Rest {
    grain: Grain,
    runs: Vec<Range>,
    /// The numbers of the events that hold a part of the text.
    with_a_part: Vec<Range>,
    /// How many are still to be listed, with the present batch.
    events: usize,
}

/// An event, and the ascending offsets of its bytes that take part.
#[derive(Clone, Debug)]
pub struct Marked {
    pub event: Event,
    pub offsets: Vec<Range>,
}

/// Whether an answer's `events` are nearly all the inputs before its last sink, or nearly all the
/// outputs after its first source. `span` runs from that source to that sink.
pub(crate) fn is_nearly_all(
    recording: &Recording,
    side: Side,
    events: u64,
    span: Option<Span>,
) -> Result<bool, Error> {
    let Some(span) = span.filter(|_| events >= NEARLY_ALL_EVENTS_MIN) else { return Ok(false) };
    let expired = recording.start().events(side);
    let count_before = |moment| {
        let last = last_before(recording, side, moment, Range::ALL)?;
        Ok::<_, Error>(last.map_or(expired, |event| event.number.0 + 1))
    };
    let possible = match side {
        Side::Inputs => count_before(span.end)? - expired,
        Side::Outputs => recording.facts().outputs.saturating_sub(count_before(span.start)?),
    };
    Ok(events >= possible.saturating_mul(NEARLY_ALL_PERCENT) / 100)
}

impl Ends {
    /// Each side is looked at only if it has a sifting. Unless the sinks are outputs, that side is
    /// empty.
    pub fn finish(
        self,
        recording: &Recording,
        query: &Query,
        [for_inputs, for_outputs]: [Option<&Sifting>; 2],
    ) -> Result<[Involved; 2], Error> {
        let (sources, mut sinks) = self.into_runs();
        let mut end = query.observed.span().map(|span| span.end);
        if query.observed != Observed::Outputs {
            sinks.clear();
        }
        let moment = |side, identity: u64| {
            let runs = [Range::only(identity)];
            let event = recording.events_among(side, query.grain, &runs).next().transpose()?;
            Ok::<_, Error>(event.map(|event| event.instruction))
        };
        if let Some(last) = sinks.last() {
            end = moment(Side::Outputs, last.last)?;
        }
        let Some(first) = sources.first() else { return Ok(Default::default()) };
        let span =
            moment(Side::Inputs, first.first)?.zip(end).map(|(start, end)| Span { start, end });
        let find = |side, runs, sifting: Option<&Sifting>| {
            let Some(sifting) = sifting else { return Ok::<_, Error>(Involved::default()) };
            let involved = Involved::find(recording, side, query.grain, runs, sifting)?;
            let nearly_all = is_nearly_all(recording, side, involved.events, span)?;
            Ok(Involved { nearly_all, ..involved })
        };
        let inputs = find(Side::Inputs, sources, for_inputs)?;
        let outputs = find(Side::Outputs, sinks, for_outputs)?;
        Ok([inputs, outputs])
    }

    /// One side, for the web page.
    pub fn into_view(
        self,
        recording: &Recording,
        query: &Query,
        side: Side,
        sifting: &Sifting,
        stop: Stop,
        obstacle: Option<Obstacle>,
    ) -> Result<AnswerEvents, Error> {
        let siftings = [Side::Inputs, Side::Outputs].map(|one| (one == side).then_some(sifting));
        let is_cut = self.is_cut();
        let [inputs, outputs] = self.finish(recording, query, siftings)?;
        let involved = if side == Side::Inputs { inputs } else { outputs };
        Ok(AnswerEvents {
            note: PolicyNote::of(query.policy, recording),
            events: Big(involved.events),
            nearly_all: involved.nearly_all,
            backward: obstacle.is_some(),
            unselected: match obstacle {
                Some(Obstacle::Unselected(Side::Inputs)) => Some(EventSide::Input),
                Some(Obstacle::Unselected(Side::Outputs)) => Some(EventSide::Output),
                Some(Obstacle::Backward) | None => None,
            },
            skipped: Big(involved.skipped),
            matching: Big(involved.matching),
            unknown_peers: Big(involved.unknown_peers),
            listed: involved.excerpts(recording, side, sifting)?,
            groups: involved.groups,
            cut_short: involved.cut_short || is_cut || stop != Stop::End,
        })
    }
}

impl Involved {
    /// The listed events.
    pub fn excerpts(
        &self,
        recording: &Recording,
        side: Side,
        sifting: &Sifting,
    ) -> Result<Vec<Excerpt>, Error> {
        let mut reader = excerpt::ExcerptReader::new(recording, side);
        let read = |Marked { event, offsets }: &Marked| {
            let (needle, mut wanted) = (&sifting.filter.needle, RunSet::default());
            wanted.add(offsets);
            if !needle.is_everywhere() && event.len > excerpt::LISTED_BYTES_MAX {
                wanted.add(needle.runs_in(reader.bytes.of(event)?).next().as_slice());
            }
            reader.read_around(event, &wanted.into_runs(), offsets)
        };
        self.listed.iter().map(read).collect()
    }

    /// Counts another recording's events too, but neither lists nor groups them.
    pub fn add_counts(&mut self, other: &Involved) {
        self.events += other.events;
        self.bytes += other.bytes;
        self.channels += other.channels;
        self.matching += other.matching;
        self.skipped += other.skipped;
        self.unknown_peers += other.unknown_peers;
        self.program_files += other.program_files;
        self.cut_short |= other.cut_short;
        let spans = self.times.into_iter().chain(other.times);
        self.times = spans.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
    }

    /// The events that hold any of `runs`, which are positions or numbers by the `grain`.
    pub fn find(
        recording: &Recording,
        side: Side,
        grain: Grain,
        runs: Vec<Range>,
        sifting: &Sifting,
    ) -> Result<Involved, Error> {
        let mut groups = Groups::new(sifting);
        let mut involved = Involved::count(recording, side, grain, runs, sifting, &mut groups)?;
        let may_lack_a_group = !involved.cut_short && sifting.field.is_none();
        if let Some(mut frequent) = groups.for_a_second_pass().filter(|_| may_lack_a_group) {
            let runs = involved.rest.runs.clone();
            let again = Involved::count(recording, side, grain, runs, sifting, &mut frequent)?;
            if !again.cut_short {
                (involved, groups) = (again, frequent);
            }
        }
        involved.set_groups(groups.into_list(sifting), sifting);
        Ok(involved)
    }

    /// Keeps as many of the first `groups` as the sifting lists.
    pub fn set_groups(&mut self, mut groups: Vec<EventGroup>, sifting: &Sifting) {
        let limit = if sifting.lists_every_group { usize::MAX } else { sifting.limit };
        self.further_groups = groups.len().saturating_sub(limit);
        groups.truncate(limit);
        self.groups = groups;
    }

    fn count(
        recording: &Recording,
        side: Side,
        grain: Grain,
        runs: Vec<Range>,
        sifting: &Sifting,
        groups: &mut Groups,
    ) -> Result<Involved, Error> {
        let (mut involved, mut channels) = (Involved::default(), HashSet::new());
        let batch = sifting.limit.min(BATCH_EVENTS);
        let needle = &sifting.filter.needle;
        let needs_bytes = !needle.is_everywhere() || sifting.grouping == Some(Grouping::Word);
        let (mut with_a_part, began) = (RunSet::default(), Instant::now());
        let halfway = sifting.deadline.map(|deadline| began + (deadline - began) / 2);
        for parts in crate::split_texts(recording, side, grain, &runs, needle) {
            parts?.iter().for_each(|part| with_a_part.add(&[Range::only(part.event.number.0)]));
            involved.cut_short = halfway.is_some_and(|halfway| Instant::now() > halfway);
            if involved.cut_short {
                break;
            }
        }
        let with_a_part = with_a_part.into_runs();
        let after = sifting.rank_of_after(recording, side, grain, &runs)?.or(sifting.after_rank);
        let mut walk = RunWalk(&runs);
        let mut sieve = Sieve::new(recording, side, sifting, &with_a_part);
        let mut fields = sifting.fields(recording, side, grain, &runs, &mut sieve)?;
        for event in recording.events_among(side, grain, &runs) {
            let event = event?;
            let reads_clock =
                needs_bytes || involved.events.is_multiple_of(EVENTS_PER_CLOCK_READING);
            let is_too_long = sifting.event_bytes_max.is_some_and(|max| u64::from(event.len) > max);
            if (needs_bytes && is_too_long)
                || (sifting.field.is_some() && fields.is_none())
                || reads_clock && sifting.deadline.is_some_and(|deadline| Instant::now() > deadline)
            {
                involved.cut_short = true;
                break;
            }
            let marked = Marked::among(event, grain, walk.touching(identities(&event, grain)));
            let Event { channel, time, .. } = marked.event;
            channels.insert(channel);
            involved.events += 1;
            involved.bytes += marked.bytes();
            involved.times = Some((involved.times.map_or(time, |(first, _)| first), time));

            let fit = sieve.fit(&event)?;
            involved.unknown_peers += u64::from(fit == Fit::UnknownPeer);
            involved.program_files += u64::from(fit == Fit::ProgramFile);
            if fit != Fit::Yes
                || fields.as_mut().is_some_and(|it| !it.count(&event))
                || sieve.group_of(&event)?.is_some_and(|name| !groups.add(name, &event, sifting))
            {
                continue;
            }
            involved.matching += 1;
            if after.is_some_and(|after| sifting.rank(&marked) <= after) {
                involved.skipped += 1;
                continue;
            }
            involved.listed.push(marked);
            if involved.listed.len() / 2 > batch {
                sifting.keep_the_first(&mut involved.listed, batch);
            }
        }
        sifting.keep_the_first(&mut involved.listed, batch);
        if let Some(fields) = fields {
            groups.fill(fields.into_groups());
        }
        let events = sifting.limit.min((involved.matching - involved.skipped) as usize);
        involved.rest = Rest { grain, runs, with_a_part, events };
        Ok(Involved { channels: channels.len(), ..involved })
    }

    /// Replaces `listed` with the next batch, which is empty after the last. `side` and `sifting`
    /// must be those that these were found with.
    pub fn list_more(
        &mut self,
        recording: &Recording,
        side: Side,
        sifting: &Sifting,
    ) -> Result<(), Error> {
        let Rest { grain, runs, with_a_part, events } = &mut self.rest;
        *events -= self.listed.len();
        let last = std::mem::take(&mut self.listed).pop();
        let Some(last) = last.filter(|_| *events > 0) else { return Ok(()) };
        if sifting.order == Order::Earliest {
            let next = identities(&last.event, *grain).last + 1;
            runs.retain(|run| run.last >= next);
            runs[0].first = runs[0].first.max(next);
        }
        let batch = BATCH_EVENTS.min(*events);
        let (mut sieve, within) =
            (Sieve::new(recording, side, sifting, with_a_part), sifting.within.as_deref());
        let mut fields = match within {
            Some(_) => Sifting { deadline: None, ..sifting.clone() }
                .fields(recording, side, *grain, runs, &mut sieve)?,
            None => None,
        };
        for event in recording.events_among(side, *grain, runs) {
            let marked = Marked::among(event?, *grain, runs);
            if sifting.rank(&marked) > sifting.rank(&last)
                && sieve.passes(&marked.event)?
                && match &mut fields {
                    Some(fields) => fields.count(&marked.event),
                    None => {
                        within.is_none()
                            || sieve
                                .group_of(&marked.event)?
                                .is_some_and(|it| sifting.is_within(&it))
                    }
                }
            {
                self.listed.push(marked);
            }
            if sifting.order == Order::Earliest && self.listed.len() == batch {
                break;
            }
            if self.listed.len() / 2 > batch {
                sifting.keep_the_first(&mut self.listed, batch);
            }
        }
        sifting.keep_the_first(&mut self.listed, batch);
        Ok(())
    }
}

impl Sifting {
    /// Groups by `grouping`, or else by the `field`, which is a regular expression.
    pub fn grouped(
        self,
        grouping: Option<Grouping>,
        field: Option<&str>,
        ignores_case: bool,
    ) -> Result<Sifting, String> {
        let field = field.map(|it| regular_expression(it, ignores_case)).transpose()?;
        let grouping = match (grouping, &field) {
            (None | Some(Grouping::Field), Some(_)) => Some(Grouping::Field),
            (Some(Grouping::Field), None) => return Err("say which field to group by".into()),
            (Some(_), Some(_)) => {
                return Err("group either by a field or by something else, but not by both".into());
            }
            (grouping, None) => grouping,
        };
        Ok(Sifting { grouping, field, ignores_case, ..self })
    }

    /// Frames the field's messages by a `preset`, or by expressions for the first lines of requests and of replies.
    pub fn framed(
        self,
        preset: Option<contrail_api::Framing>,
        requests: Option<&str>,
        replies: Option<&str>,
        ignores_case: bool,
    ) -> Result<Sifting, String> {
        let framing = match (preset, requests, replies) {
            (None, None, None) => return Ok(self),
            _ if self.field.is_none() => return Err("a framing needs a field to group by".into()),
            (Some(contrail_api::Framing::Http), None, None) => Framing::Http,
            (Some(contrail_api::Framing::Lines), None, None) => Framing::Lines,
            (None, Some(requests), Some(replies)) => Framing::FirstLines {
                requests: regular_expression(requests, ignores_case)?,
                replies: regular_expression(replies, ignores_case)?,
            },
            _ => {
                return Err(
                    "give either a framing, or expressions for both requests and replies".into()
                );
            }
        };
        Ok(Sifting { framing: Some(framing), ..self })
    }

    pub(crate) fn is_within(&self, group: &str) -> bool {
        self.within.as_ref().is_none_or(|wanted| are_alike([wanted, group], self.ignores_case))
    }

    /// The field's values for the events that hold any of the `runs` and pass the `sieve`.
    /// `None` if there is no field, or if the deadline has passed.
    fn fields(
        &self,
        recording: &Recording,
        side: Side,
        grain: Grain,
        runs: &[Range],
        sieve: &mut Sieve,
    ) -> Result<Option<Fields>, Error> {
        let Some(expression) = &self.field else { return Ok(None) };
        let can_search = |event: &Event| {
            let fits = self.event_bytes_max.is_none_or(|max| u64::from(event.len) <= max);
            (fits || self.filter.needle.is_everywhere())
                && self.deadline.is_none_or(|deadline| Instant::now() <= deadline)
        };
        let events = (recording.events_among(side, grain, runs))
            .take_while(|event| event.as_ref().map_or(true, can_search))
            .filter_map(|event| {
                event.and_then(|it| Ok(sieve.passes(&it)?.then_some(it))).transpose()
            });
        let marks = |event| Marked::among(event, grain, runs);
        Fields::find(recording, side, events, marks, expression, self)
    }

    fn keep_the_first(&self, events: &mut Vec<Marked>, count: usize) {
        events.sort_unstable_by_key(|one| self.rank(one));
        events.truncate(count);
    }

    /// `None` without an `after`, or if the recording has no such event. The `runs` are those that take part.
    pub fn rank_of_after(
        &self,
        recording: &Recording,
        side: Side,
        grain: Grain,
        runs: &[Range],
    ) -> Result<Option<Rank>, Error> {
        let after = self.after.map(|number| recording.event(side, number)).transpose()?;
        Ok(after.flatten().map(|event| self.rank(&Marked::among(event, grain, runs))))
    }

    /// Within one recording, times ascend with the events' numbers.
    pub fn rank(&self, marked: &Marked) -> Rank {
        let (time, place, number) = (marked.event.time.0, self.place as u64, marked.event.number.0);
        let section = if self.merges_recordings { 0 } else { place };
        Rank(match self.order {
            Order::Earliest => [section, 0, time, place, number],
            Order::Latest => [section, 0, !time, !place, !number],
            Order::Bytes => [section, !marked.bytes(), time, place, number],
        })
    }
}

impl Marked {
    fn among(event: Event, grain: Grain, runs: &[Range]) -> Marked {
        let positions = identities(&event, Grain::Byte);
        let offsets = |run: Range| Range {
            first: run.first - positions.first,
            last: run.last - positions.first,
        };
        match grain {
            Grain::Byte => Marked { event, offsets: positions.clip(runs).map(offsets).collect() },
            Grain::Event => Marked { event, offsets: vec![offsets(positions)] },
        }
    }

    fn bytes(&self) -> u64 {
        self.offsets.iter().map(|run| run.last - run.first + 1).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use super::*;
    use crate::testing::{containing, echo};

    /// The inputs are `PUT 0`, `GET 1`, `GET 2`, `PUT 3` and so on, and the last output draws on these.
    fn sift(sources: &[Range], sifting: Sifting) -> Involved {
        let text = |index| format!("{} {index:3}", if index % 3 == 0 { "PUT" } else { "GET" });
        let (recording, mut ends) = (echo((0..100).map(|index| (1, text(index)))), Ends::default());
        ends.add(Side::Outputs, &[Range::only(699)]);
        ends.add(Side::Inputs, sources);
        let [inputs, _] =
            ends.finish(&recording, &Query::default(), [Some(&sifting), None]).unwrap();
        inputs
    }

    fn numbers(involved: &Involved) -> Vec<u64> {
        involved.listed.iter().map(|one| one.event.number.0).collect()
    }

    #[test]
    fn events_are_searched_sorted_and_grouped() {
        let most = [Range { first: 5, last: 694 }];
        let plain = Sifting { limit: 3, ..Sifting::default() };
        assert_eq!(numbers(&sift(&most, plain.clone())), [0, 1, 2]);
        assert_eq!(
            numbers(&sift(&most, Sifting { order: Order::Bytes, ..plain.clone() })),
            [1, 2, 3]
        );

        let search = Sifting { filter: containing("PUT"), order: Order::Latest, ..plain.clone() };
        let found = sift(&most, search);
        assert_eq!((found.events, found.matching, numbers(&found)), (100, 34, vec![99, 96, 93]));

        let cramped =
            Sifting { filter: containing("PUT"), event_bytes_max: Some(1), ..plain.clone() };
        assert!(sift(&most, cramped).cut_short);

        let groups = sift(&most, Sifting { grouping: Some(Grouping::Word), ..plain }).groups;
        let groups = groups.iter().map(|group| (&group.name[..], group.events.0, group.first.0));
        assert_eq!(Vec::from_iter(groups), [("GET", 66, 1), ("PUT", 34, 0)]);
    }

    #[test]
    fn pages_of_a_group_hold_each_of_its_events_once_in_every_order() {
        let most = [Range { first: 5, last: 694 }];
        for order in [Order::Earliest, Order::Latest, Order::Bytes] {
            let (grouping, within) = (Some(Grouping::Word), Some("PUT".into()));
            let whole = Sifting { order, grouping, within, limit: 100, ..Sifting::default() };
            let (expected, mut paged) = (numbers(&sift(&most, whole.clone())), Vec::new());
            for _ in 0..4 {
                let after = paged.last().copied().map(EventNumber);
                let page = sift(&most, Sifting { after, limit: 10, ..whole.clone() });
                assert_eq!((page.matching, page.skipped), (34, paged.len() as u64));
                paged.extend(numbers(&page));
            }
            assert_eq!(paged, expected, "{order:?}");
        }
    }

    #[test]
    fn batches_hold_every_event_once_and_in_order() {
        let count = 3 * BATCH_EVENTS as u64;
        let text = |index: u64| ["a", "ab", "c"][index as usize % 3].to_owned();
        let recording = echo((0..count).map(|index| (1, text(index))));
        for order in [Order::Earliest, Order::Latest, Order::Bytes] {
            let (mut ends, last) = (Ends::default(), recording.facts().input_bytes - 1);
            ends.add(Side::Outputs, &[Range::only(last)]);
            ends.add(Side::Inputs, &[Range { first: 0, last }]);
            let (filter, limit) = (containing("a"), 2 * BATCH_EVENTS - 1);
            let sifting = Sifting { order, filter, limit, ..Sifting::default() };
            let found = ends.finish(&recording, &Query::default(), [Some(&sifting), None]);
            let ([mut inputs, _], mut listed) = (found.unwrap(), Vec::new());
            while !inputs.listed.is_empty() {
                listed.extend(numbers(&inputs));
                inputs.list_more(&recording, Side::Inputs, &sifting).unwrap();
            }
            let mut expected = Vec::from_iter((0..count).filter(|index| index % 3 < 2));
            match order {
                Order::Earliest => {}
                Order::Latest => expected.reverse(),
                Order::Bytes => expected.sort_by_key(|index| Reverse(index % 3)),
            }
            assert!(listed == expected[..limit], "{order:?}");
        }
    }

    #[test]
    fn a_long_event_shows_or_counts_each_byte_that_takes_part() {
        let recording = echo([(1, ".".repeat(3000) + "NEEDLE" + &".".repeat(5000))]);
        let sifting = Sifting { filter: containing("NEEDLE"), limit: 1, ..Sifting::default() };
        let runs = [24, 1030, 6946].map(Range::only).into();
        let involved = Involved::find(&recording, Side::Inputs, Grain::Byte, runs, &sifting);
        let listed = involved.unwrap().excerpts(&recording, Side::Inputs, &sifting).unwrap();
        let further = Vec::from_iter(listed[0].further.iter().map(|it| it.marked.concat()));
        assert_eq!(listed[0].marked, [[24, 24]]);
        assert_eq!(further, [vec![1030, 1030], vec![], vec![6946, 6946]]);
        assert!(listed[0].further[1].hex.contains(&hex::encode("NEEDLE")));
    }

    fn groups_by_customer(recording: &Recording, filter: EventFilter) -> Vec<EventGroup> {
        let sifting = Sifting { filter, limit: 3, ..Sifting::default() };
        let sifting = sifting.grouped(None, Some(r"customer=(\w+)"), false).unwrap();
        let all = vec![Range { first: 0, last: recording.facts().outputs - 1 }];
        Involved::find(recording, Side::Outputs, Grain::Event, all, &sifting).unwrap().groups
    }

    #[test]
    fn the_fields_of_events_that_a_filter_leaves_out_take_no_room() {
        let texts = (0..300_000).map(|channel| (channel, format!("customer={channel:0200}")));
        let recording = echo(texts.chain([(300_000, "customer=ann FAILED".into())]));
        assert_eq!(groups_by_customer(&recording, containing("FAILED"))[0].name, "ann");
    }

    #[test]
    fn the_largest_group_is_named_and_counted_though_it_comes_after_many_others() {
        let name = |at| if at < 12_000 || at % 2 == 0 { format!("c{at}") } else { "acme".into() };
        let recording = echo((0..32_000).map(|at| (1, format!("customer={};", name(at)))));
        let groups = groups_by_customer(&recording, EventFilter::default());
        let acme = groups.iter().find(|group| group.name == "acme").unwrap();
        assert_eq!((acme.events.0, acme.first.0), (10_000, 12_001));
    }

    #[test]
    fn an_answer_holds_nearly_every_input_only_if_few_are_left_out() {
        let is_nearly_all = |last| sift(&[Range { first: 0, last }], Sifting::default()).nearly_all;
        assert_eq!([7 * 70, 7 * 90].map(is_nearly_all), [false, true]);
    }
}
