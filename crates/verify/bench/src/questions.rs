//! Turns each slot of the mix into a query about its recording.
//!
//! A narrow query starts in the first twentieth of the run or ends in the last, so it spans over
//! 90% of it. Under `index` nearly everything comes to depend on everything, and the oracle cannot
//! follow all inputs through a long run. So those queries have few sources, and whole events as
//! their grain.

use anyhow::{Context, Result};
use contrail_machine::{Event, EventNumber, InstructionCount, Position, RANDOM_CHANNEL};
use contrail_query::{Grain, Policy, Query, Range, Selector, Term};
use contrail_recording::{Recording, Side};
use contrail_workload::{Dice, Incident};
use serde::Serialize;

use crate::mix::{Class, Slot};

const EDGE_SHARE: u64 = 20;
pub(crate) const INDEX_SOURCE_EVENTS: u64 = 256;
pub(crate) const MINUTE_NANOSECONDS: u64 = 60_000_000_000;
/// How the routing server's statistics report begins. It draws on most of the heap.
pub(crate) const REPORT: &[u8] = b"REPORT";
/// Of this many backward queries, one is about a report and one about a flow that slept.
const BACKWARD_CYCLE: usize = 5;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Question {
    pub(crate) slot: Slot,
    /// For a narrow query, what its one event is.
    pub(crate) topic: &'static str,
    #[serde(with = "contrail_query::json")]
    pub(crate) query: Query,
}

/// A recording, with the events that are worth asking about.
#[derive(Debug)]
pub(crate) struct Subject {
    pub(crate) recording: Recording,
    /// Messages, and not readings of the clock.
    early_inputs: Vec<Event>,
    late_outputs: Vec<Event>,
    reports: Vec<Event>,
    /// Replies with bytes that the generator planted hours before.
    sleepers: Vec<Event>,
}

impl Subject {
    pub(crate) fn new(recording: Recording, planted_sinks: &[u64]) -> Result<Subject> {
        let facts = recording.facts().clone();
        let edge = facts.instructions.0 / EDGE_SHARE;
        let (early, late) = (InstructionCount(edge), InstructionCount(facts.instructions.0 - edge));
        let messages = Range { first: 0, last: u64::from(RANDOM_CHANNEL.0) - 1 };
        let early_inputs = recording
            .events(Side::Inputs, &select(Term { channels: messages, ..Term::EVERYTHING }))
            .take_while(|event| !event.as_ref().is_ok_and(|event| event.instruction > early))
            .collect::<Result<Vec<_>, _>>()?;
        let late_outputs = recording
            .events(Side::Outputs, &Selector::everything())
            .skip_while(|event| event.as_ref().is_ok_and(|event| event.instruction < late))
            .collect::<Result<Vec<_>, _>>()?;
        let is_long_enough = !early_inputs.is_empty() && !late_outputs.is_empty();
        anyhow::ensure!(is_long_enough, "the recording is too short to ask about");

        let (mut bytes, mut reports, mut sleepers) =
            (recording.event_bytes(Side::Outputs), Vec::new(), Vec::new());
        for event in &late_outputs {
            if bytes.of(event)?.starts_with(REPORT) {
                reports.push(*event);
            } else if planted_sinks.iter().any(|&sink| numbers(event, Grain::Byte).contains(sink)) {
                sleepers.push(*event);
            }
        }
        Ok(Subject { recording, early_inputs, late_outputs, reports, sleepers })
    }

    /// The highest number that an early input has in an answer.
    pub(crate) fn early_limit(&self, grain: Grain) -> u64 {
        self.early_inputs.last().map_or(0, |event| numbers(event, grain).last)
    }

    /// Makes a forward query ask about the input that has `number` in an answer like its own.
    pub(crate) fn follow_up(&self, question: &mut Question, number: u64) -> Result<()> {
        let event = match question.query.grain {
            Grain::Byte => self.recording.event_at(Side::Inputs, Position(number))?,
            Grain::Event => self.recording.event(Side::Inputs, EventNumber(number))?,
        };
        *question =
            forward(question.slot, "from the last answer", &event.context("no such input")?);
        Ok(())
    }

    fn backward(&self, dice: &mut Dice, slot: Slot, turn: usize) -> Question {
        let (topic, choices) = match turn % BACKWARD_CYCLE {
            0 if !self.reports.is_empty() => ("report", &self.reports),
            1 if !self.sleepers.is_empty() => ("sleeper", &self.sleepers),
            _ => ("any", &self.late_outputs),
        };
        let (output, grain) = (dice.pick(choices), narrow_grain(slot.policy));
        let sources =
            few_if_index(slot, &self.early_inputs[self.early_inputs.len() / 2], Term::EVERYTHING);
        let query =
            Query { sources, sinks: only(&output), policy: slot.policy, grain, ..Query::default() };
        Question { slot, topic, query }
    }

    fn wide(&self, dice: &mut Dice, slot: Slot) -> Result<Question> {
        let everything = Selector::everything;
        // An output in the first half of the run, and the input that came last before it.
        let share = dice.between(100, 500);
        let at = |side, count: u64| {
            let event = self.recording.event(side, EventNumber(count * u64::from(share) / 1000))?;
            event.context("the recording has no events")
        };
        let facts = self.recording.facts();
        let (input, output) = (at(Side::Inputs, facts.inputs)?, at(Side::Outputs, facts.outputs)?);
        let (sources, sinks) = match slot.class {
            Class::Window => {
                let minutes = |from: u64, length: u64| {
                    let first = input.time.0 + from * MINUTE_NANOSECONDS;
                    let time = Range { first, last: first + length * MINUTE_NANOSECONDS - 1 };
                    Term { time, ..Term::EVERYTHING }
                };
                let delay = dice.below(120).into();
                (few_if_index(slot, &input, minutes(0, 5)), select(minutes(delay, 60)))
            }
            Class::Channel => {
                let channels = Range::only(output.channel.0.into());
                let channel = Term { channels, ..Term::EVERYTHING };
                match dice.one_in(2) || slot.policy == Policy::Index {
                    true => (few_if_index(slot, &input, channel), everything()),
                    false => (everything(), select(channel)),
                }
            }
            _ => (everything(), everything()),
        };
        let query =
            Query { sources, sinks, policy: slot.policy, grain: Grain::Event, ..Query::default() };
        Ok(Question { slot, topic: "", query })
    }
}

pub(crate) fn planted_sinks(incidents: &[Incident]) -> Vec<u64> {
    incidents.iter().filter_map(|incident| Some(incident.answer.last()?.sink)).collect()
}

/// Forward queries are about any early input, until [`Subject::follow_up`] finds a better one.
pub(crate) fn ask(dice: &mut Dice, slots: &[Slot], subjects: &[Subject]) -> Result<Vec<Question>> {
    let mut turns = 0..;
    let question = |&slot: &Slot| {
        let subject = &subjects[slot.recording];
        match slot.class {
            Class::Backward => Ok(subject.backward(dice, slot, turns.next().unwrap_or_default())),
            Class::Forward => Ok(forward(slot, "any", &dice.pick(&subject.early_inputs))),
            Class::Window | Class::Channel | Class::AllToAll => subject.wide(dice, slot),
        }
    };
    slots.iter().map(question).collect()
}

fn forward(slot: Slot, topic: &'static str, input: &Event) -> Question {
    let (policy, grain) = (slot.policy, narrow_grain(slot.policy));
    let query = Query {
        sources: only(input),
        sinks: Selector::everything(),
        policy,
        grain,
        ..Query::default()
    };
    Question { slot, topic, query }
}

fn few_if_index(slot: Slot, from: &Event, mut term: Term) -> Selector {
    if slot.policy == Policy::Index {
        term.events = Range { first: from.number.0, last: from.number.0 + INDEX_SOURCE_EVENTS - 1 };
    }
    select(term)
}

fn narrow_grain(policy: Policy) -> Grain {
    if policy == Policy::Index { Grain::Event } else { Grain::Byte }
}

fn numbers(event: &Event, grain: Grain) -> Range {
    match grain {
        Grain::Byte => {
            Range { first: event.position.0, last: event.position.0 + u64::from(event.len) - 1 }
        }
        Grain::Event => Range::only(event.number.0),
    }
}

pub(crate) fn only(event: &Event) -> Selector {
    select(Term { events: Range::only(event.number.0), ..Term::EVERYTHING })
}

pub(crate) fn select(term: Term) -> Selector {
    Selector { terms: vec![term] }
}
