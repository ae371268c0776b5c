//! Explanations of random guests, under random cuts and policies: `flows` against the oracle, and
//! each step against the rules.

mod streamed;
mod witness;

use std::sync::Arc;

use contrail_api::{Big, Explanation, ExplanationRequest, Place, StepKind};
use contrail_engine::{Config, Engine, Failure, QueryId, Trust};
use contrail_explain::{Error, Explainer, Pacing};
use contrail_machine::Event;
use contrail_query::{Policy, Query, Row};
use contrail_recording::{Options, Recording, TrafficReader, record_in_memory};
use contrail_testkit::{Guest, History, conformance};
use object_store::memory::InMemory;
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::runtime::Runtime;

use crate::witness::{Byte, Executed};

const PAIRS_PER_GUEST: usize = 18;
const MOVES_MAX: usize = 1 << 22;
const REGISTERS: &str = "zero ra sp gp tp t0 t1 t2 s0 s1 a0 a1 a2 a3 a4 a5 a6 a7 \
                         s2 s3 s4 s5 s6 s7 s8 s9 s10 s11 t3 t4 t5 t6";

struct Bench {
    runtime: Runtime,
    recording: Recording,
    engine: Engine,
    explainer: Explainer,
    stride: u64,
    graphs: Arc<InMemory>,
}

impl Bench {
    fn new(guest: &Guest, stride: u64, moves_max: usize) -> Bench {
        Bench::with_memory(guest, stride, moves_max, 1 << 40)
    }

    fn with_memory(guest: &Guest, stride: u64, moves_max: usize, memory_bytes: u64) -> Bench {
        Bench::with_checkpoints(guest, stride, moves_max, memory_bytes, 700.max(stride))
    }

    fn with_checkpoints(
        guest: &Guest,
        stride: u64,
        moves_max: usize,
        memory_bytes: u64,
        gap: u64,
    ) -> Bench {
        let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
        let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
        let options = Options::checkpoint_every(gap);
        let recording = record_in_memory(&guest.elf, messages, &options).unwrap();
        let config = Config {
            cores: 3,
            memory_bytes,
            cache: None,
            cache_bytes: 0,
            graph_cache_bytes: 0,
            trust: Trust::AnyWriter,
            cores_per_query: 3,
            epoch_instructions: Some(stride),
            scout_from_instructions: contrail_engine::SCOUT_FROM_INSTRUCTIONS,
            summary_bytes_per_query: u64::MAX,
            launcher: contrail_engine::Launcher::Thread(|channel| {
                contrail_engine::serve_with(channel, contrail_explain::INSPECTORS);
            }),
        };
        let (runtime, graphs) = (Runtime::new().unwrap(), Arc::new(InMemory::new()));
        let engine = runtime.block_on(async {
            Engine::local(config, recording.clone(), Some(graphs.clone())).unwrap()
        });
        Bench {
            runtime,
            recording,
            explainer: Explainer::new(engine.clone()).with_moves_max(moves_max),
            engine,
            stride,
            graphs,
        }
    }

    /// Leaves only the graph, so that a trail which does without it shows in what is logged.
    /// The ends of the epochs of its summaries, in order.
    fn epoch_ends(&self) -> Vec<u64> {
        let epochs = self.recording.facts().instructions.0.div_ceil(self.stride);
        (1..=epochs).map(|count| count * self.stride).collect()
    }

    /// Returns the ends of the graph's epochs.
    fn link(&self, policy: Policy) -> Vec<u64> {
        self.runtime.block_on(async {
            let link = self.engine.admit_link(QueryId(rand::random()), self.recording.id(), policy);
            assert_eq!(link.await.unwrap().next().await, Ok(None));
        });
        self.engine.forget_cached();
        self.epoch_ends()
    }

    fn explain(&self, source: u64, sink: u64, policy: Policy) -> Result<Explanation, Error> {
        let request =
            ExplanationRequest { input_position: Big(source), output_position: Big(sink), policy };
        self.runtime.block_on(self.explainer.explain(self.recording.id(), request, &|_| ()))
    }
}

fn byte(place: &Option<Place>) -> Byte {
    let Place { register, byte, .. } = place.as_ref().unwrap();
    let number = |name| REGISTERS.split_whitespace().position(|other| other == name).unwrap();
    register.as_ref().map_or(Byte::Memory(*byte), |name| Byte::Lane(number(name), *byte))
}

/// The call of the event that holds a position, and where in memory that byte was.
fn call(run: &[Executed], events: &[Event], position: u64) -> (u64, Byte) {
    let event = events.iter().rfind(|event| event.position.0 <= position).unwrap();
    let buffer = run[event.instruction.0 as usize].buffer;
    (event.instruction.0, Byte::Memory(buffer + (position - event.position.0) as u32))
}

fn validate(
    Explanation { note, steps, cuts, instructions_traced, .. }: &Explanation,
    (run, history): (&[Executed], &History),
    [source, sink]: [u64; 2],
    epoch_ends: &[u64],
) {
    let [input, .., output] = &steps[..] else { panic!("{steps:?}") };
    assert_eq!((input.kind, output.kind), (StepKind::Input, StepKind::Output));
    assert_eq!((input.instruction.0, byte(&input.to)), call(run, &history.inputs, source));
    assert_eq!((output.instruction.0, byte(&output.from)), call(run, &history.outputs, sink));

    assert!(cuts.is_empty() || note.policy == Policy::Index);
    for cut in cuts {
        let Executed { pc, unfollowed_address, .. } = run[cut.instruction.0 as usize];
        assert_eq!((cut.pc, Some(cut.address)), (pc, unfollowed_address));
    }
    let is_cut = |step: &&contrail_api::Step| {
        step.kind == StepKind::Address
            && run[step.instruction.0 as usize].unfollowed_address.is_some()
    };
    for step in steps.iter().filter(is_cut) {
        assert!(cuts.len() == 8 || cuts.iter().any(|cut| cut.pc == step.pc), "{step:?}");
    }

    let span = |step: &contrail_api::Step| {
        let last = step.repeats.as_ref().map_or(step.instruction, |loop_| loop_.last_instruction);
        step.instruction.0 as usize..last.0 as usize + 1
    };
    let epoch = |instruction: usize| epoch_ends.partition_point(|&end| end <= instruction as u64);
    let mut epochs = std::collections::BTreeSet::new();
    for step in steps {
        epochs.extend(span(step).map(epoch));
        assert_eq!(step.pc, run[span(step).start].pc);
        let events = history.inputs.iter().chain(&history.outputs);
        let times = events.filter(|event| event.instruction.0 <= step.instruction.0);
        assert_eq!(Some(step.time.0), times.map(|event| event.time.0).max());
    }
    for step in &steps[1..steps.len() - 1] {
        let (instructions, from, to) = (&run[span(step)], byte(&step.from), byte(&step.to));
        let reads = instructions[0].writes.iter().any(|write| write.1.contains(&from));
        let writes = instructions.last().unwrap().writes.iter().any(|write| write.0 == to);
        assert!(reads && writes && witness::flows(instructions, from, to), "{step:?}");
    }
    for [step, next] in steps.array_windows() {
        let (place, between) = (byte(&step.to), span(step).end..span(next).start);
        assert_eq!(place, byte(&next.from));
        assert!(witness::flows(&run[between.clone()], place, place), "{step:?}");
        // Only within epochs that were not replayed may the value leave, and come back the same.
        let [left, found] =
            [between.start, between.end].map(|end| witness::value_after(&run[..end], place));
        assert_eq!(left, found, "{step:?}");
        let Place { register, byte: lane, value, .. } = next.from.as_ref().unwrap();
        let bytes = value.to_le_bytes();
        let shown = if register.is_some() { &bytes[*lane as usize..][..1] } else { &bytes };
        assert!(shown.contains(&found.unwrap()), "{next:?}");
        let overwrites = |&at: &usize| run[at].writes.iter().any(|write| write.0 == place);
        assert!(between.filter(overwrites).all(|at| !epochs.contains(&epoch(at))), "{step:?}");
    }
    // A summary may count a byte as written for the sake of the rest of its word.
    let wrote_nearby = |[step, next]: &[contrail_api::Step; 2]| {
        let word = |byte| match byte {
            Byte::Lane(register, _) => register as u32,
            Byte::Memory(address) => address / 4,
        };
        let place = word(byte(&step.to));
        let writes = move |&at: &usize| run[at].writes.iter().any(|write| word(write.0) == place);
        (span(step).end..span(next).start).filter(writes).map(epoch)
    };
    epochs.extend(steps.array_windows().flat_map(wrote_nearby));
    let length = |at: usize| epoch_ends[at] - epoch_ends[..at].last().unwrap_or(&0);
    assert!(instructions_traced.0 <= epochs.into_iter().map(length).sum());
}

fn check(seed: u64, instructions: u64, stride: u64, policy: Policy, moves_max: usize) {
    let guest = Guest::random(seed, instructions).with_random_look_ups(seed);
    check_with(&Bench::new(&guest, stride, moves_max), &guest, seed, policy, Bench::link);
}

/// Half of the flows are explained before `link` is called, and half after.
fn check_with(
    bench: &Bench,
    guest: &Guest,
    seed: u64,
    policy: Policy,
    link: fn(&Bench, Policy) -> Vec<u64>,
) {
    let (history, random) = (guest.history(), &mut StdRng::seed_from_u64(seed));
    let (run, mut epoch_ends) = (witness::run(guest, policy), bench.epoch_ends());
    let rows =
        contrail_oracle::rows(&Query { policy, ..Query::default() }, |pass| _ = guest.run(pass));
    let mut logged_by_linking = None;
    for pair in 0..PAIRS_PER_GUEST {
        let Some(row) = rows.choose(random) else { return };
        if pair == PAIRS_PER_GUEST / 2 {
            epoch_ends = link(bench, policy);
            logged_by_linking = Some(bench.engine.statistics().instructions_logged);
        }
        let source = match (pair % 3, row.sources.choose(random).unwrap()) {
            (0, _) => random.random_range(0..bench.recording.facts().input_bytes),
            (1, _) => row.sources[0].first,
            (_, run) => random.random_range(run.first..=run.last),
        };
        let explanation = bench.explain(source, row.sink, policy).unwrap();
        assert_eq!(explanation.flows, row.sources.iter().any(|run| run.contains(source)));
        match explanation.flows {
            true => validate(&explanation, (&run, &history), [source, row.sink], &epoch_ends),
            false => assert_eq!(explanation.steps, []),
        }
        let logged = bench.engine.statistics().instructions_logged;
        assert!(logged_by_linking.is_none_or(|before| before == logged), "the graph was not used");
    }
}

fn policy() -> impl Strategy<Value = Policy> {
    prop::sample::select(&Policy::ALL)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 8, ..Default::default() })]

    #[test]
    fn with_cuts_anywhere(seed: u64, stride in 30..8000_u64, policy in policy()) {
        check(seed, 6000, stride, policy, MOVES_MAX);
    }

    #[test]
    fn with_epochs_of_a_few_instructions(seed: u64, stride in 1..4_u64, policy in policy()) {
        check(seed, 300, stride, policy, MOVES_MAX);
    }

    #[test]
    fn with_too_many_copies_to_list(seed: u64, stride in 300..3000_u64, policy in policy()) {
        let guest = Guest::random(seed, 6000);
        let mut bench = Bench::new(&guest, stride, MOVES_MAX);
        bench.explainer = bench.explainer.with_stays_max(0);
        check_with(&bench, &guest, seed, policy, Bench::link);
    }

    #[test]
    fn with_only_short_slices_interpreted(
        seed: u64,
        stride in 300..8000_u64,
        (slice, lead) in (1..20_u64, 0..40_u64),
        moves_max in prop::sample::select(&[30, MOVES_MAX]),
        policy in policy(),
    ) {
        let guest = Guest::random(seed, 6000);
        let mut bench = Bench::with_checkpoints(&guest, stride, moves_max, 1 << 40, 200);
        bench.explainer = bench.explainer.with_pacing(Pacing { slice, lead, span_min: 0 });
        check_with(&bench, &guest, seed, policy, Bench::link);
    }

    #[test]
    fn with_a_log_that_keeps_filling(seed: u64, moves_max in 1..100_usize, policy in policy()) {
        check(seed, 6000, 2500, policy, moves_max);
    }
}

/// Native code puts the union of a register's lanes in all four, if nothing will tell them apart.
#[test]
fn a_trail_may_cross_a_cut_in_a_lane_that_does_not_hold_the_value() {
    check(16_438_877_741_412_504_658, 300, 2, Policy::Data, MOVES_MAX);
}

/// These guests look values up in their own code.
#[test]
fn a_flow_that_only_table_finds_goes_through_a_look_up() {
    let (cases, mut checked) = (conformance::question_cases(), 0);
    for conformance::Case { guest, .. } in
        cases.iter().filter(|case| case.name.starts_with("random"))
    {
        let [data, table] = [Policy::Data, Policy::Table].map(|policy| {
            contrail_oracle::rows(&Query { policy, ..Query::default() }, |pass| _ = guest.run(pass))
        });
        let is_new = |row: &&Row| data.binary_search_by_key(&row.sink, |old| old.sink).is_err();
        let (bench, run) = (Bench::new(guest, 500, MOVES_MAX), witness::run(guest, Policy::Table));
        for row in table.iter().filter(is_new).take(3) {
            let ends = [row.sources[0].first, row.sink];
            let explanation = bench.explain(ends[0], ends[1], Policy::Table).unwrap();
            validate(&explanation, (&run, &guest.history()), ends, &bench.epoch_ends());
            let kinds = [StepKind::Address, StepKind::Loop];
            assert!(explanation.steps.iter().any(|step| kinds.contains(&step.kind)));
            checked += 1;
        }
    }
    assert!(checked >= 6, "only {checked} flows were found");
}

#[test]
fn a_byte_that_is_not_there_and_too_little_memory_are_errors() {
    let guest = Guest::random(1, 6000);
    let rows = contrail_oracle::rows(&Query::default(), |pass| _ = guest.run(pass));
    let (source, sink) = (rows[0].sources[0].first, rows[0].sink);
    let bench = Bench::with_memory(&guest, 1000, MOVES_MAX, 32 << 20);
    let outcome = bench.explain(source, sink, Policy::Data);
    assert!(matches!(outcome, Err(Error::Engine(Failure::OverBudget(_)))), "{outcome:?}");
    let past_end = bench.recording.facts().output_bytes;
    assert!(matches!(bench.explain(source, past_end, Policy::Data), Err(Error::NoSuchByte { .. })));
}
