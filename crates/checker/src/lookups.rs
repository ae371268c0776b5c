//! Flows to have explained and texts to search for, each with what must come back.

use anyhow::{Context, Result};
use contrail_machine::{EventNumber, Position};
use contrail_query::{Grain, Policy, Row, Selector};
use contrail_recording::{Recording, Side};
use rand::{Rng, rngs::StdRng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};

use crate::corpus::Question;

const SEARCHES_PER_SIDE: usize = 3;
const SEARCHED_TEXT_BYTES_MAX: usize = 8;
/// One more than a page may hold, so that a page which should have a sequel is known to.
const MATCHES_KEPT: usize = 101;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Lookup {
    Explain {
        input: u64,
        output: u64,
        policy: Policy,
        /// The instructions of the two calls, if the oracle says that there is a flow.
        calls: Option<[u64; 2]>,
    },
    Search {
        /// As the API spells it.
        side: String,
        hex: String,
        /// The numbers of the first events that contain it.
        matches: Vec<u64>,
    },
}

/// Blocking.
pub(crate) fn draw(
    random: &mut StdRng,
    recording: &Recording,
    questions: &[Question],
) -> Result<Vec<Lookup>> {
    let mut lookups = Vec::new();
    for question in questions.iter().filter(|question| question.query.grain == Grain::Byte) {
        lookups.extend(flows(random, recording, question)?);
    }
    for side in [Side::Inputs, Side::Outputs].repeat(SEARCHES_PER_SIDE) {
        lookups.push(search(random, recording, side)?);
    }
    Ok(lookups)
}

/// From one row of the answer: a flow, and a near miss if the row shows one.
fn flows(random: &mut StdRng, recording: &Recording, question: &Question) -> Result<Vec<Lookup>> {
    let Some(line) = question.answer.lines().choose(random) else { return Ok(Vec::new()) };
    let Row { sink: output, sources } = line.parse()?;
    let event_at = |side, position| -> Result<_> {
        recording.event_at(side, Position(position))?.context("the answer names no such byte")
    };
    let run = sources[random.random_range(0..sources.len())];
    let (input, policy) = (random.random_range(run.first..=run.last), question.query.policy);
    let calls = [event_at(Side::Inputs, input)?, event_at(Side::Outputs, output)?];
    let calls = Some(calls.map(|event| event.instruction.0));
    let mut lookups = vec![Lookup::Explain { input, output, policy, calls }];

    // The byte after a run does not flow, provided that the question asked about it.
    let input = run.last + 1;
    if let Some(event) = recording.event_at(Side::Inputs, Position(input))? {
        let mut selected = Vec::new();
        question.query.sources.select(&event, &mut selected);
        if selected.iter().any(|offsets| offsets.contains(&((input - event.position.0) as u32))) {
            lookups.push(Lookup::Explain { input, output, policy, calls: None });
        }
    }
    Ok(lookups)
}

/// Takes a text from some event, and looks for it in every event, one offset after another.
fn search(random: &mut StdRng, recording: &Recording, side: Side) -> Result<Lookup> {
    let (name, events) = match side {
        Side::Inputs => ("input", recording.facts().inputs),
        Side::Outputs => ("output", recording.facts().outputs),
    };
    let mut reader = recording.event_bytes(side);
    let event = recording.event(side, EventNumber(random.random_range(0..events)))?;
    let bytes = reader.of(&event.context("the run has no such event")?)?;
    let start = random.random_range(0..bytes.len());
    let text = bytes[start..bytes.len().min(start + SEARCHED_TEXT_BYTES_MAX)].to_vec();
    let mut matches = Vec::new();
    for event in recording.events(side, &Selector::everything()) {
        let event = event?;
        if matches.len() < MATCHES_KEPT
            && reader.of(&event)?.windows(text.len()).any(|window| window == text)
        {
            matches.push(event.number.0);
        }
    }
    Ok(Lookup::Search { side: name.into(), hex: hex::encode(text), matches })
}
