//! Questions of each class that the design expects, with spans that cross many epochs.

use anyhow::{Context, Result};
use contrail_machine::{EventNumber, InstructionCount};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term};
use contrail_recording::{Recording, Side};
use rand::{Rng, rngs::StdRng};

/// Few enough for the oracle.
const INDEX_INPUTS: u64 = 16;
const TABLE_OUTPUTS: u64 = 8;
const BRANCH_INSTRUCTIONS: u64 = 20_000;
const STATE_INPUTS: u64 = 64;

/// Blocking.
pub(crate) fn draw(random: &mut StdRng, recording: &Recording) -> Result<Query> {
    let (inputs, outputs) = (recording.facts().inputs, recording.facts().outputs);
    let early_input = random.random_range(0..=inputs / 4);
    let late_output = outputs - 1 - random.random_range(0..=outputs / 10);
    let everything = Selector::everything;
    let mut policy = if random.random_ratio(1, 4) { Policy::Copy } else { Policy::Data };
    let mut grain = if random.random_ratio(1, 3) { Grain::Event } else { Grain::Byte };
    let (sources, sinks) = match random.random_range(0..8) {
        0 | 1 => (everything(), events(late_output, late_output)),
        2 => (events(early_input, early_input), everything()),
        3 => {
            // With many sources, the oracle takes far too long under this policy.
            policy = Policy::Index;
            (events(early_input, early_input), events(late_output, outputs))
        }
        4 | 5 => (events(early_input, early_input + inputs / 20), events(outputs / 2, late_output)),
        6 => {
            let event = recording.event(Side::Outputs, EventNumber(late_output))?;
            let channel = event.context("the run has no such output")?.channel.0.into();
            (everything(), select(Term { channels: Range::only(channel), ..Term::EVERYTHING }))
        }
        _ => {
            grain = Grain::Event;
            (everything(), everything())
        }
    };
    Ok(Query { sources, sinks, policy, grain, ..Query::default() })
}

/// Several early inputs against the last outputs, under `index`.
pub(crate) fn draw_under_index(random: &mut StdRng, recording: &Recording) -> Query {
    let (inputs, outputs) = (recording.facts().inputs, recording.facts().outputs);
    let early_input = random.random_range(0..=inputs / 4);
    Query {
        sources: events(early_input, early_input + INDEX_INPUTS - 1),
        sinks: events(outputs - 1 - outputs / 10, outputs),
        policy: Policy::Index,
        grain: Grain::Event,
        ..Query::default()
    }
}

/// Every input against a few late outputs, under `table`.
pub(crate) fn draw_under_table(random: &mut StdRng, recording: &Recording) -> Query {
    let outputs = recording.facts().outputs;
    let late_output = outputs - 1 - random.random_range(0..=outputs / 10);
    let sinks = events(late_output.saturating_sub(TABLE_OUTPUTS - 1), late_output);
    Query { sinks, policy: Policy::Table, grain: Grain::Event, ..Query::default() }
}

/// Blocking. Under `table`: where some early inputs lie shortly before a late output, and which inputs
/// the branches before that output read. They end at different moments, and so share only some summaries.
pub(crate) fn draw_about_the_machine(
    random: &mut StdRng,
    recording: &Recording,
) -> Result<[Query; 2]> {
    let (inputs, outputs) = (recording.facts().inputs, recording.facts().outputs);
    let mut late_call = || -> Result<u64> {
        let number = EventNumber(outputs - 1 - random.random_range(0..=outputs / 4));
        let event = recording.event(Side::Outputs, number)?;
        Ok(event.context("the run has no such output")?.instruction.0)
    };
    let [at, last] = [late_call()?, late_call()?];
    let state = Observed::state(InstructionCount(at), &[Range::ALL], &[Range::ALL]);
    let branches =
        Observed::branches(Range { first: last.saturating_sub(BRANCH_INSTRUCTIONS), last });
    let early_input = random.random_range(0..=inputs / 4);
    let early_inputs = events(early_input, early_input + STATE_INPUTS - 1);
    let ask = |sources, observed| Query {
        sources,
        observed,
        policy: Policy::Table,
        grain: Grain::Event,
        ..Query::default()
    };
    Ok([ask(early_inputs, state), ask(Selector::everything(), branches)])
}

fn events(first: u64, last: u64) -> Selector {
    select(Term { events: Range { first, last }, ..Term::EVERYTHING })
}

fn select(term: Term) -> Selector {
    Selector { terms: vec![term] }
}
