//! Scouts give the oracle's answer, whatever the guest, the cuts, the slices, the budgets, the order in
//! which scouts end, and the guesses. `CONTRAIL_SEEDS` asks for a longer hunt.

mod costs;
mod origins;
mod recorded;
mod scheduler;

use std::{ops::ControlFlow, sync::Arc};

use contrail_machine::{InstructionCount, Memory, Span};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_recording::{Options, Recording, Side, TrafficReader, record};
use contrail_scout::{Course, Tuning};
use contrail_testkit::{Guest, older_recording, scatter_elf};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    recorded::Question,
    scheduler::{Counts, answer},
};

fn seeds() -> u64 {
    std::env::var("CONTRAIL_SEEDS").map_or(120, |seeds| seeds.parse().unwrap())
}

fn pick<T: Copy>(random: &mut StdRng, items: &[T]) -> T {
    *items.choose(random).unwrap()
}

fn recording_of(guest: &Guest, checkpoint_every: u64, map_instructions: u64) -> Recording {
    let map_instructions = map_instructions.try_into().ok();
    let options = Options { map_instructions, ..Options::checkpoint_every(checkpoint_every) };
    let (store, go_on) =
        (Arc::new(object_store::memory::InMemory::new()), &mut |_| ControlFlow::Continue(()));
    let traffic = &mut TrafficReader::new(&guest.traffic[..]).unwrap();
    record(store, &guest.elf, traffic, &options, go_on).unwrap()
}

/// Two in three have sparse flows, and one in four has no maps.
fn random_recording(random: &mut StdRng) -> Recording {
    let mut guest = Guest::random(random.random(), 3000);
    if random.random_ratio(2, 3) {
        guest.elf = scatter_elf(random.random());
    }
    let checkpoint_every = pick(random, &[60, 250, 333, 1500]);
    recording_of(&guest, checkpoint_every, pick(random, &[20, 250, checkpoint_every, 1 << 30]))
}

fn random_tuning(random: &mut StdRng) -> Tuning {
    Tuning {
        slice: pick(random, &[1, 9, 40, 40, 300]),
        stride: pick(random, &[50, 250, 250, 1000]),
        patience: pick(random, &[1, 1, 3]),
        frontier_lines_max: pick(random, &[3, 1000, 1000, 1000]),
        logged_min: pick(random, &[100, 1 << 20, 1 << 20, 1 << 20]),
        tape_bytes: pick(random, &[150, 1000, 1 << 20, 1 << 20]),
        graph_bytes: pick(random, &[0, 4 << 20, 4 << 20, 4 << 20]),
        excerpt_bytes: pick(random, &[5000, 1 << 30, 1 << 30, 1 << 30]),
        is_portable: random.random(),
    }
}

/// A few events, or a few bytes of one.
fn narrow(recording: &Recording, side: Side, random: &mut StdRng) -> Selector {
    let facts = recording.facts();
    let events = if side == Side::Inputs { facts.inputs } else { facts.outputs };
    let term = |random: &mut StdRng| Term {
        events: Range::only(random.random_range(0..events.max(1))),
        bytes: pick(random, &[Range::ALL, Range::ALL, Range { first: 1, last: 4 }]),
        ..Term::EVERYTHING
    };
    Selector { terms: (0..pick(random, &[1, 1, 2, 5])).map(|_| term(random)).collect() }
}

fn oracle(recording: &Recording, query: &Query) -> String {
    let mut replay = recording.replay_from(InstructionCount(0), Memory::new().unwrap()).unwrap();
    let end = recording.facts().instructions;
    canonical_text(&contrail_oracle::rows(query, |pass| replay.run(end, pass).unwrap()))
}

/// As if the run began at the last checkpoint before the first source.
fn expire_the_past(course: &mut Course) {
    let first = course.checkpoints.partition_point(|&at| at <= course.span.start) - 1;
    course.checkpoints.drain(..first);
    course.span.start = course.checkpoints[0];
    let start = course.span.start;
    course.mapped = Span { start, end: course.mapped.end.max(start) };
}

/// `ask` is given the query that is narrow at the end where the pass begins.
fn check(
    is_forward: bool,
    recording: impl Fn(&mut StdRng) -> Recording,
    ask: impl Fn(Query, &Recording, &mut StdRng) -> Query,
) -> Counts {
    let mut counts = Counts::default();
    for seed in 0..seeds() {
        let random = &mut StdRng::seed_from_u64(seed);
        let recording = recording(random);
        for policy in Policy::ALL {
            let grain = pick(random, &[Grain::Byte, Grain::Byte, Grain::Event]);
            let mut query = Query { policy, grain, ..Query::default() };
            if is_forward || random.random_ratio(1, 6) {
                query.sources = narrow(&recording, Side::Inputs, random);
            }
            if !is_forward || random.random_ratio(1, 6) {
                query.sinks = narrow(&recording, Side::Outputs, random);
            }
            let (query, tuning) = (ask(query, &recording, random), random_tuning(random));
            let mut question = Question::new(&recording, &query, is_forward, tuning);
            if let Some(question) = question.as_mut().filter(|_| seed % 2 == 1) {
                expire_the_past(&mut question.course);
            }
            let text = question.map(|question| answer(&recording, &question, random, &mut counts));
            let expected = oracle(&recording, &query);
            assert!(text.unwrap_or_default() == expected, "seed {seed}, {policy:?}, {tuning:?}");
            counts.answers += u64::from(!expected.is_empty());
        }
    }
    assert!(counts.answers > seeds() / 2 && counts.dense > 0, "{counts:?}");
    assert!(counts.dense < 2 * seeds() && counts.guessed_right > seeds() / 10, "{counts:?}");
    counts
}

fn as_it_is(query: Query, _: &Recording, _: &mut StdRng) -> Query {
    query
}

fn about_the_state(query: Query, recording: &Recording, random: &mut StdRng) -> Query {
    let at = InstructionCount(random.random_range(0..recording.facts().instructions.0 + 300));
    let first = pick(random, &[0, 0x10_FFF0, 0x12_0000]);
    let memory = [Range { first, last: pick(random, &[first + 40, first + 40, u64::MAX]) }];
    let registers = &[Range::ALL][..random.random_range(0..2)];
    let observed = Observed::state(at, registers, &memory);
    Query { observed, sinks: Selector::everything(), ..query }
}

fn about_branches(query: Query, recording: &Recording, random: &mut StdRng) -> Query {
    let first = random.random_range(0..recording.facts().instructions.0);
    let observed = Observed::branches(Range { first, last: first + pick(random, &[30, 600]) });
    // Few of a random guest's inputs reach any one branch.
    let sources = if random.random() { Selector::everything() } else { query.sources };
    Query { observed, sources, sinks: Selector::everything(), ..query }
}

/// Its branches depend on its inputs.
fn branching_recording(random: &mut StdRng) -> Recording {
    recording_of(&Guest::random(random.random(), 3000), pick(random, &[60, 333]), 250)
}

#[test]
fn backward_queries_are_exact() {
    let counts = check(false, random_recording, as_it_is);
    assert!(counts.consulted > 0 && counts.skipped > counts.logged, "{counts:?}");
}

#[test]
fn forward_queries_are_exact() {
    let counts = check(true, random_recording, as_it_is);
    assert!(counts.skipped > counts.logged, "{counts:?}");
}

#[test]
fn backward_questions_about_the_state_are_exact() {
    check(false, random_recording, about_the_state);
}

#[test]
fn forward_questions_about_the_state_are_exact() {
    check(true, random_recording, about_the_state);
}

#[test]
fn backward_questions_about_branches_are_exact() {
    check(false, branching_recording, about_branches);
}

#[test]
fn forward_questions_about_branches_are_exact() {
    check(true, branching_recording, about_branches);
}

#[test]
fn recordings_of_formats_1_and_2_are_scouted_exactly() {
    let recordings = [1, 2].map(|format| Recording::open_folder(&older_recording(format)).unwrap());
    let counts = check(false, |random| recordings.choose(random).unwrap().clone(), as_it_is);
    assert!(counts.consulted > 0, "{counts:?}");
}
