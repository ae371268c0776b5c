//! The flows of an answer that take a secret from one customer's input into another customer's output.
//!
//! The secrets are matched anew in the answer's sources. So any answer will do whose sources include them, and
//! one answer serves many questions. The outputs' bytes are never searched, so a secret may leave in any encoding.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::rc::Rc;

use contrail_api::{Big, LeakKind, LeakPage, LeakQuestion, PolicyNote};
use contrail_machine::{Event, EventNumber};
use contrail_query::sets::{Block, Joiner, Malformed, Sources};
use contrail_query::{Grain, Policy, Range, RunSet};
use contrail_recording::{Error, Expression, Recording, Side, identities, regular_expression};

use crate::excerpt::ExcerptReader;
use crate::fields::{Customers, Fields, Parts};
use crate::matches::matches_among;
use crate::{AnswerReader, Marked, Sifting, Stop, VIEW_BYTES_MAX};

const LEAKS_PER_PAGE: usize = 100;
const INPUTS_PER_OUTPUT_MAX: usize = 100;
/// The rest of a view's memory is for the matches, the events and their customers.
const FLOWS_BYTES_MAX: usize = VIEW_BYTES_MAX as usize / 8;
/// Many sinks can share one large set, so the time is bounded apart from the memory.
const WORK_MAX: usize = 1 << 24;

/// A question whose expressions have been compiled.
#[derive(Clone, Debug)]
pub struct LeakSearch {
    question: LeakQuestion,
    secret: Expression,
    customers: Sifting,
}

/// The next rows of an answer at the grain of bytes.
#[derive(Debug, Default)]
pub struct Flows {
    joiner: Joiner,
    /// In the order of their sinks.
    groups: Vec<(Range, Origin)>,
    runs: Vec<Range>,
    work: usize,
    /// The sinks before this have been dealt with.
    first_sink: u64,
}

#[derive(Clone, Debug)]
enum Origin {
    /// Each sink has these of [`Flows::runs`].
    Set(std::ops::Range<usize>),
    /// The first sink has this source, the second the next, and so on.
    Copied(u64),
}

/// Secrets of one input that reached one output.
#[derive(Debug)]
pub struct Leak {
    pub kind: LeakKind,
    pub input: Marked,
    pub output: Marked,
    pub from: BTreeSet<String>,
    pub to: BTreeSet<String>,
}

/// What one question finds in one output.
#[derive(Debug)]
pub struct LeakyOutput {
    pub output: Event,
    pub leaks: Vec<Leak>,
    /// The kinds of the leaks beyond the limit. None is graver than any of the `leaks`.
    pub further: Vec<LeakKind>,
    /// Whether a flow was left out because an end names no customer.
    pub has_unnamed: bool,
}

/// The events that take part in the flows of some secrets.
struct Reached {
    inputs: Vec<Event>,
    outputs: Vec<Event>,
    /// Without a field, each event is one part that has no customer.
    of_inputs: HashMap<EventNumber, Parts>,
    of_outputs: HashMap<EventNumber, Parts>,
}

/// Some positions, and whose they are.
type Owned<'a> = (Range, &'a Customers);

impl LeakSearch {
    pub fn new(question: &LeakQuestion) -> Result<LeakSearch, String> {
        let LeakQuestion { secret, field, framing, requests, replies, ignore_case, .. } = question;
        if secret.is_empty() || field.as_ref().is_some_and(String::is_empty) {
            return Err("a regular expression is empty".into());
        }
        let customers = Sifting::default().grouped(None, field.as_deref(), *ignore_case)?;
        let (requests, replies) = (requests.as_deref(), replies.as_deref());
        Ok(LeakSearch {
            question: question.clone(),
            secret: regular_expression(secret, *ignore_case)?,
            customers: customers.framed(*framing, requests, replies, *ignore_case)?,
        })
    }

    /// Judges a customer by what the connection carries up to so many nanoseconds later. Otherwise an old
    /// secret costs a look at all of the run since.
    pub fn reaching(self, nanoseconds: u64) -> LeakSearch {
        LeakSearch {
            customers: Sifting { field_reach: Some(nanoseconds), ..self.customers },
            ..self
        }
    }

    fn lists_unnamed(&self) -> bool {
        self.question.unnamed || self.question.field.is_none()
    }

    /// It is equal for searches that give each byte the same customers, if they have one reach.
    fn way_to_customers(&self) -> LeakQuestion {
        LeakQuestion { secret: String::new(), unnamed: false, ..self.question.clone() }
    }
}

impl AnswerReader for Flows {
    fn take(&mut self, block: &Block) -> Result<bool, Malformed> {
        let Some(rows) = self.joiner.push(block)? else {
            let fits = self.joiner.memory_bytes() as u64 <= VIEW_BYTES_MAX;
            return fits
                .then_some(true)
                .ok_or(Malformed("one byte has too many sources to look at"));
        };
        let mut set = 0..0;
        for group in rows.groups() {
            if let Sources::Set(runs) = group.sources {
                set = self.runs.len()..self.runs.len() + runs.len();
                self.runs.extend_from_slice(runs);
            }
            let origin = match group.sources {
                Sources::Copied(run) => Origin::Copied(run.first),
                Sources::Set(_) | Sources::Repeated(_) => Origin::Set(set.clone()),
            };
            self.work += origin.work();
            self.groups.push((group.sinks, origin));
        }
        Ok(!self.is_full())
    }
}

impl Flows {
    /// The first page of the leaks in these rows, which are then dropped. `stop` says why there are no more rows.
    pub fn next_page(
        &mut self,
        recording: &Recording,
        search: &LeakSearch,
        policy: Policy,
        stop: Stop,
    ) -> Result<LeakPage, Error> {
        let (mut leaks, mut unnamed_outputs, mut full_at) = (Vec::new(), 0, None);
        let [mut inputs, mut outputs] =
            [Side::Inputs, Side::Outputs].map(|side| ExcerptReader::new(recording, side));
        let mut end = self.end_of_whole_outputs(recording, stop)?;
        self.sift(recording, &[search], end, INPUTS_PER_OUTPUT_MAX, &mut |_, found| {
            unnamed_outputs += u64::from(found.has_unnamed && found.leaks.is_empty());
            let count = found.leaks.len();
            for (place, Leak { kind, input, output, from, to }) in (1..).zip(found.leaks) {
                let further = if place == count { &found.further[..] } else { &[] };
                let further_of =
                    |kind| Big(further.iter().filter(|&&it| it == kind).count() as u64);
                leaks.push(contrail_api::Leak {
                    kind,
                    input: inputs.read_around(&input.event, &input.offsets, &input.offsets)?,
                    output: outputs.read_around(&output.event, &output.offsets, &output.offsets)?,
                    from: from.into_iter().collect(),
                    to: to.into_iter().collect(),
                    further_inputs: Big(further.len() as u64),
                    further_certain: further_of(LeakKind::Certain),
                    further_possible: further_of(LeakKind::Possible),
                });
            }
            if leaks.len() < LEAKS_PER_PAGE {
                return Ok(ControlFlow::Continue(()));
            }
            full_at = Some(identities(&found.output, Grain::Byte).last + 1);
            Ok(ControlFlow::Break(()))
        })?;
        end = end.min(full_at.unwrap_or(end));
        self.drop_before(end);
        Ok(LeakPage {
            note: PolicyNote::of(policy, recording),
            leaks,
            unnamed_outputs: Big(unnamed_outputs),
            next_sink: (end != u64::MAX).then_some(Big(end)),
            growing: stop == Stop::CaughtUp && full_at.is_none(),
        })
    }

    /// For the rows of an answer from this sink on.
    pub fn from_sink(first_sink: u64) -> Flows {
        Flows { first_sink, ..Flows::default() }
    }

    /// The first sink that must wait for more rows, so that each output is judged whole. Only an
    /// output whose rows alone are too many is judged in parts.
    pub fn end_of_whole_outputs(&self, recording: &Recording, stop: Stop) -> Result<u64, Error> {
        let last = match self.groups.last() {
            _ if stop == Stop::End => return Ok(u64::MAX),
            Some((sinks, _)) => sinks.last,
            None => return Ok(self.first_sink),
        };
        let output = recording.event_at(Side::Outputs, contrail_machine::Position(last))?;
        let start = output.map_or(last + 1, |output| output.position.0);
        let is_alone = start <= self.groups[0].0.first;
        Ok(if is_alone && self.is_full() { last + 1 } else { start.max(self.first_sink) })
    }

    /// Forgets the sinks before `end`.
    pub fn drop_before(&mut self, end: u64) {
        let rest = Vec::from_iter(self.within(Range { first: end, last: u64::MAX }));
        let mut sets = rest.iter().filter_map(|(_, origin)| origin.set());
        let dropped = sets.next().map_or(self.runs.len(), |set| set.start);
        self.runs.drain(..dropped);
        let moved = |(sinks, origin)| match origin {
            Origin::Set(set) => (sinks, Origin::Set(set.start - dropped..set.end - dropped)),
            copied => (sinks, copied),
        };
        self.groups = rest.into_iter().map(moved).collect();
        self.work = self.groups.iter().map(|(_, origin)| origin.work()).sum();
        self.first_sink = end;
    }

    /// Visits each output before the sink `end` in which a search finds something, with the place of that
    /// search. A `Break` ends only that search.
    pub fn sift(
        &self,
        recording: &Recording,
        searches: &[&LeakSearch],
        end: u64,
        inputs_max: usize,
        visit: &mut dyn FnMut(usize, LeakyOutput) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        let Some(last) = end.checked_sub(1) else { return Ok(()) };
        let sinks = Range { first: 0, last };
        let (secrets, places) = self.secrets(recording, searches, sinks)?;
        let mut ways = HashMap::<LeakQuestion, Vec<usize>>::new();
        for (place, search) in searches.iter().enumerate() {
            ways.entry(search.way_to_customers()).or_default().push(place);
        }
        for alike in ways.into_values() {
            let mut all = RunSet::default();
            alike.iter().for_each(|&place| all.add(&secrets[places[place]]));
            let (all, customers) = (all.into_runs(), &searches[alike[0]].customers);
            let reached = self.reached(recording, sinks, &all, customers)?;
            // Nearly all secrets stay with their owners, so those of all searches are screened together.
            let wants_unnamed =
                searches.len() == 1 || alike.iter().any(|&place| searches[place].lists_unnamed());
            let is_suspect = |output: &&Event| {
                let mut is_suspect = false;
                self.visit_leaks(output, sinks, &all, &reached, &mut |kind, _, _, _| {
                    is_suspect |= wants_unnamed || kind != LeakKind::Unnamed;
                });
                is_suspect
            };
            let suspects = Vec::from_iter(reached.outputs.iter().filter(is_suspect));
            for place in alike {
                let (own, unnamed) = (&secrets[places[place]][..], searches[place].lists_unnamed());
                for &&output in &suspects {
                    let found = self.judge(output, sinks, (own, &reached), unnamed, inputs_max);
                    if visit(place, found)?.is_break() {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// The matches of each distinct expression, and which of those each search has.
    fn secrets(
        &self,
        recording: &Recording,
        searches: &[&LeakSearch],
        sinks: Range,
    ) -> Result<(Vec<Vec<Range>>, Vec<usize>), Error> {
        let (mut distinct, mut expressions, mut places) = (HashMap::new(), Vec::new(), Vec::new());
        for LeakSearch { question, secret, .. } in searches {
            let key = (&question.secret, question.ignore_case);
            let place = *distinct.entry(key).or_insert(expressions.len());
            expressions.extend((place == expressions.len()).then_some(secret));
            places.push(place);
        }
        let mut sources = RunSet::default();
        sources.add(&self.runs);
        for (sinks, origin) in self.within(sinks) {
            if let Origin::Copied(first) = origin {
                sources.add(&[Range { first, last: first + (sinks.last - sinks.first) }]);
            }
        }
        Ok((matches_among(recording, &sources.into_runs(), &expressions)?, places))
    }

    fn reached(
        &self,
        recording: &Recording,
        sinks: Range,
        secrets: &[Range],
        customers: &Sifting,
    ) -> Result<Reached, Error> {
        let (mut all_sources, mut all_sinks) = (RunSet::default(), RunSet::default());
        self.visit_flows(sinks, secrets, &mut |sources, sinks| {
            all_sources.add(&[sources]);
            all_sinks.add(&[sinks]);
        });
        let find = |side, runs: RunSet| {
            let runs = runs.into_runs();
            let events = recording.events_among(side, Grain::Byte, &runs);
            let events = events.collect::<Result<Vec<Event>, Error>>()?;
            let parts = match &customers.field {
                Some(field) if !events.is_empty() => {
                    Fields::divide(recording, side, &events, field, customers)?
                }
                _ => events.iter().map(|event| (event.number, vec![(0, Rc::default())])).collect(),
            };
            Ok::<_, Error>((events, parts))
        };
        let (inputs, of_inputs) = find(Side::Inputs, all_sources)?;
        let (outputs, of_outputs) = find(Side::Outputs, all_sinks)?;
        Ok(Reached { inputs, outputs, of_inputs, of_outputs })
    }

    fn judge(
        &self,
        output: Event,
        sinks: Range,
        (secrets, reached): (&[Range], &Reached),
        lists_unnamed: bool,
        inputs_max: usize,
    ) -> LeakyOutput {
        let (mut kinds, mut has_unnamed) = (HashMap::<EventNumber, LeakKind>::new(), false);
        let counts = |kind| kind != LeakKind::Unnamed || lists_unnamed;
        self.visit_leaks(&output, sinks, secrets, reached, &mut |kind, input, _, _| {
            has_unnamed |= !counts(kind);
            if counts(kind) {
                kinds.entry(input.number).and_modify(|it| *it = kind.max(*it)).or_insert(kind);
            }
        });
        let mut gravest = Vec::from_iter(kinds.into_iter().map(|(input, it)| (Reverse(it), input)));
        gravest.sort_unstable();
        let further = gravest.split_off(inputs_max.min(gravest.len()));
        let mut leaks = BTreeMap::from_iter(gravest.iter().map(|&(_, input)| (input, None)));
        if !leaks.is_empty() {
            self.visit_leaks(&output, sinks, secrets, reached, &mut |kind, input, from, to| {
                if let Some(leak) = leaks.get_mut(&input.number).filter(|_| counts(kind)) {
                    leak.get_or_insert_with(|| Leak::new(kind, *input, output)).add(kind, from, to);
                }
            });
        }
        LeakyOutput {
            output,
            leaks: leaks.into_values().flatten().map(Leak::finish).collect(),
            further: further.into_iter().map(|(Reverse(kind), _)| kind).collect(),
            has_unnamed,
        }
    }

    /// Visits each flow of a secret into those `sinks` of the output, unless it surely stays with one customer.
    fn visit_leaks(
        &self,
        output: &Event,
        sinks: Range,
        secrets: &[Range],
        Reached { inputs, of_inputs, of_outputs, .. }: &Reached,
        visit: &mut dyn FnMut(LeakKind, &Event, Owned, Owned),
    ) {
        for (part, to) in parts(output, of_outputs) {
            let Some(part) = sinks.clip(&[part]).next() else { break };
            self.visit_flows(part, secrets, &mut |sources, sinks| {
                for input in touching(inputs, sources) {
                    for (part, from) in parts(input, of_inputs) {
                        if let Some(own) = part.clip(&[sources]).next()
                            && let Some(kind) = from.leak_to(to)
                        {
                            visit(kind, input, (own, from), (sinks, to));
                        }
                    }
                }
            });
        }
    }

    /// Visits runs of the `secrets`, each with a run of those `sinks` that draw on it.
    fn visit_flows(&self, sinks: Range, secrets: &[Range], visit: &mut dyn FnMut(Range, Range)) {
        for (sinks, origin) in self.within(sinks).take_while(|_| !secrets.is_empty()) {
            match origin {
                Origin::Set(set) => {
                    let runs = self.runs[set].iter().flat_map(|run| run.clip(secrets));
                    runs.for_each(|run| visit(run, sinks));
                }
                Origin::Copied(first) => {
                    let sink_of = |source| sinks.first + (source - first);
                    for run in
                        (Range { first, last: first + (sinks.last - sinks.first) }).clip(secrets)
                    {
                        visit(run, Range { first: sink_of(run.first), last: sink_of(run.last) });
                    }
                }
            }
        }
    }

    fn is_full(&self) -> bool {
        let bytes = size_of_val(&self.groups[..]) + size_of_val(&self.runs[..]);
        bytes >= FLOWS_BYTES_MAX || self.work >= WORK_MAX
    }

    /// The groups, cut down to these sinks.
    fn within(&self, wanted: Range) -> impl Iterator<Item = (Range, Origin)> {
        let start = self.groups.partition_point(|(sinks, _)| sinks.last < wanted.first);
        self.groups[start..].iter().map_while(move |(all, origin)| {
            let sinks = wanted.clip(&[*all]).next()?;
            Some(match origin {
                Origin::Copied(first) => (sinks, Origin::Copied(first + (sinks.first - all.first))),
                set => (sinks, set.clone()),
            })
        })
    }
}

impl Origin {
    fn set(&self) -> Option<&std::ops::Range<usize>> {
        if let Origin::Set(set) = self { Some(set) } else { None }
    }

    fn work(&self) -> usize {
        self.set().map_or(1, |set| set.len())
    }
}

impl Leak {
    fn new(kind: LeakKind, input: Event, output: Event) -> Leak {
        let [input, output] = [input, output].map(|event| Marked { event, offsets: Vec::new() });
        Leak { kind, input, output, from: BTreeSet::new(), to: BTreeSet::new() }
    }

    fn add(&mut self, kind: LeakKind, from: Owned, to: Owned) {
        self.kind = self.kind.max(kind);
        let ends = [(from, &mut self.input, &mut self.from), (to, &mut self.output, &mut self.to)];
        for ((run, customers), Marked { event, offsets }, names) in ends {
            let start = event.position.0;
            let run = Range { first: run.first - start, last: run.last - start };
            if offsets.last() != Some(&run) {
                offsets.push(run);
            }
            customers.add_names(names);
        }
    }

    fn finish(mut self) -> Leak {
        for Marked { offsets, .. } in [&mut self.input, &mut self.output] {
            let mut merged = RunSet::default();
            merged.add(offsets);
            *offsets = merged.into_runs();
        }
        self
    }
}

/// The positions of each part of the event, with its customers.
fn parts<'a>(
    event: &Event,
    all: &'a HashMap<EventNumber, Parts>,
) -> impl Iterator<Item = Owned<'a>> {
    let (whole, own) = (identities(event, Grain::Byte), &all[&event.number]);
    let ends = own.iter().skip(1).map(move |(offset, _)| whole.first + offset - 1);
    own.iter().zip(ends.chain([whole.last])).map(move |((offset, customers), last)| {
        (Range { first: whole.first + offset, last }, &**customers)
    })
}

/// Those of the ascending events that hold a part of the run.
fn touching(events: &[Event], run: Range) -> &[Event] {
    let start = events.partition_point(|event| identities(event, Grain::Byte).last < run.first);
    &events[start..start + events[start..].partition_point(|event| event.position.0 <= run.last)]
}
