//! The graph equals the oracle on random programs, cuts, layouts, queries, parts and budgets.

mod stream;
mod volumes;
mod waves;
mod wide;

use std::{collections::BTreeSet, sync::Mutex};

use bytes::Bytes;
use contrail_graph::{
    Error, InMemory, Manifest, Objects, Read, Root, Volume, forgery,
    link::{
        self, Finish, Layout, Wave, WaveKind,
        stream::{Published, Tip},
    },
    read::{self, Budget, Extent, IfShort, Part, Strategy},
};
use contrail_machine::{
    Channel, Event, InstructionCount, MEMORY_END, Observer, Position, Span, Time,
};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, canonical_text, sets};
use contrail_recording::{Message, TrafficWriter};
use contrail_summary::{Logger, Summary};
use contrail_testkit::{
    Guest, History, TALLIES, echo_elf, ends_of_shares, random_query, tally_elf,
};
use proptest::{
    collection::vec,
    prelude::{ProptestConfig, proptest},
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const QUERIES_PER_GRAPH: u64 = 8;
const LOGGER_BUDGET: usize = 64 << 20;

/// A run, and one graph of it.
struct Case {
    seed: u64,
    random: StdRng,
    guest: Guest,
    history: History,
    policy: Policy,
    /// That of `volume`.
    kind: WaveKind,
    objects: InMemory,
    /// As it was linked whole. A test may put another graph in `manifest`.
    volume: Volume,
    manifest: Manifest,
}

/// The summaries of a whole run, which is cut at each of `cuts`.
fn summaries(guest: &Guest, policy: Policy, cuts: &BTreeSet<u64>) -> Vec<Summary> {
    let ((mut machine, mut world), mut logger) = (guest.start(), Logger::new());
    let mut summaries = Vec::new();
    for cut in cuts.iter().copied().chain([u64::MAX]).map(InstructionCount) {
        logger.begin(&machine, policy, &Observed::Outputs, LOGGER_BUDGET);
        let mut end = None;
        while end.is_none() && machine.cpu.instructions < cut {
            let until = cut.min(InstructionCount(machine.cpu.instructions.0 + Logger::STRIDE));
            Ok(end) = machine.run(until, &mut world, &mut logger);
            assert!(logger.tidy().unwrap() && !logger.wants_pause());
        }
        summaries.push(logger.seal(machine.cpu.instructions));
        if end.is_some() {
            break;
        }
    }
    summaries
}

/// Messages with these channels and lengths.
fn traffic(messages: impl Iterator<Item = (u32, usize)>) -> Vec<u8> {
    let mut traffic = Vec::new();
    let mut writer = TrafficWriter::new(&mut traffic).unwrap();
    for (time, (channel, len)) in (0..).zip(messages) {
        let message = Message { time: Time(time), channel: Channel(channel), bytes: vec![1; len] };
        writer.write(&message).unwrap();
    }
    writer.finish().unwrap();
    traffic
}

/// A guest that sends back messages of these lengths.
fn echo(lengths: impl Iterator<Item = usize>) -> Guest {
    Guest { elf: echo_elf(1 << 16), traffic: traffic(lengths.map(|len| (7, len))) }
}

/// A guest with so many running totals. Channel 0 and a very high one are used throughout, and the
/// others are each used for a thousand messages. It is asked for a total once in `asked_every`.
fn tally(messages: u32, totals: u32, asked_every: u32, random: &mut StdRng) -> Guest {
    let message = |index: u32| {
        let passing = (1 + index / 1000) * TALLIES + random.random_range(0..totals);
        let channel = if index % 100 == 99 { (index % 200 / 100) << 30 } else { passing };
        (channel, if random.random_ratio(1, asked_every) { 1 } else { random.random_range(5..90) })
    };
    Guest { elf: tally_elf(), traffic: traffic((0..messages).map(message)) }
}

fn fixed(bytes: usize) -> Budget {
    Budget { bytes, if_short: IfShort::CarryOn }
}

/// And a number of shards.
fn random_layout(random: &mut StdRng) -> (Layout, usize) {
    let layout = Layout {
        block_bytes: *[1, 24, 100, 600, 64 << 10].choose(random).unwrap(),
        events_per_block: *[1, 3, 20, 1 << 14].choose(random).unwrap(),
        object_bytes: *[1, 2000, 32 << 20].choose(random).unwrap(),
        most_inputs_in_union: *[0, 1, 3, 32].choose(random).unwrap(),
        runs_per_part: *[1, 2, 5, 2048].choose(random).unwrap(),
        least_dense_edges: *[0, 50, 1 << 20, 1 << 20].choose(random).unwrap(),
        least_wide_parents: *[1, 3, 64].choose(random).unwrap(),
        entries_per_block: *[1, 3, 40, 4096].choose(random).unwrap(),
        children_per_page: *[2, 5, 256].choose(random).unwrap(),
        bucket_bytes: *[300, 5000, 128 << 20].choose(random).unwrap(),
        most_members_remembered: *[0, 4, 1 << 22].choose(random).unwrap(),
        bridged_bytes_max: *[100, 400, 2000, 20_000].choose(random).unwrap(),
    };
    (layout, *[1, 2, 3, 7, 40].choose(random).unwrap())
}

/// A copy at an odd address, as a scheduler may hand it over.
fn misaligned(bytes: Vec<u8>) -> Vec<u8> {
    [&[0], &bytes[..]].concat()
}

fn column(results: &[impl AsRef<[Vec<u8>]>], item: usize) -> Vec<&[u8]> {
    results.iter().map(|items| &items.as_ref()[item][..]).collect()
}

fn slices(notes: &[Vec<u8>]) -> Vec<&[u8]> {
    notes.iter().map(Vec::as_slice).collect()
}

/// Links as a cluster does, and leaves only what the graph needs.
fn link(
    summaries: &[Summary],
    (layout, shards): (Layout, usize),
    random: &mut StdRng,
    objects: &InMemory,
) -> Volume {
    let notes = write_segments(summaries, (layout, shards), random, objects);
    let finish = Finish::new(layout, shards);
    let Published { tip, needless } =
        finish.in_sequence(&Tip::default(), &slices(&notes), None, "i", objects).unwrap();
    let graph = tip.load_root(objects).unwrap().describe(objects).unwrap();
    let (needed, before) = (BTreeSet::from_iter(graph.objects), objects.contents().len());
    objects.contents().retain(|name, _| needed.contains(name));
    let stored: usize = objects.contents().values().map(|object| object.len()).sum();
    assert_eq!(
        (before, stored as u64),
        (needed.len() + needless.len(), graph.stored_bytes),
        "all else is listed as needless"
    );
    Root::load(&graph.root, graph.root_bytes, objects).unwrap().volumes[0].load(objects).unwrap()
}

fn link_in_sequence(summaries: &[Summary], objects: &InMemory) -> Manifest {
    Manifest::of([link::in_sequence(summaries, "g", objects).unwrap()]).unwrap()
}

/// Equal layouts must give equal graphs, so the kind goes by the layout.
fn kind_with(layout: Layout) -> WaveKind {
    if layout.children_per_page == 5 { WaveKind::Last } else { WaveKind::Closed }
}

/// What the steps of a first wave make, before it stores anything.
struct Steps {
    prepared: Vec<Vec<Vec<u8>>>,
    joined: Vec<Vec<Vec<u8>>>,
    tied: Vec<[Vec<u8>; 2]>,
    solved: Vec<Vec<u8>>,
}

impl Steps {
    fn of(wave: &Wave, layout: Layout, summaries: &[Summary], threads: usize) -> Steps {
        let prepare = |summary| layout.prepare_for_shards(summary, wave.shards).unwrap();
        let prepared = Vec::from_iter(summaries.iter().map(prepare));
        let join = |shard| wave.join(shard, &[], &column(&prepared, shard)).unwrap();
        let joined = Vec::from_iter((0..wave.shards).map(join));
        let tie = |at: usize| wave.tie(&prepared[at][wave.shards], &column(&joined, at)).unwrap();
        let tied = Vec::from_iter((0..summaries.len()).map(tie));
        Steps { solved: wave.solve(&column(&tied, 0), threads).unwrap(), prepared, joined, tied }
    }

    fn write(&self, wave: &Wave, layout: Layout, prefix: &str, objects: &InMemory) -> Vec<Vec<u8>> {
        let write = |at: usize| {
            let copies = [&self.prepared[at][wave.shards], &self.tied[at][1], &self.solved[at]]
                .map(|bytes| misaligned(bytes.clone()));
            let inputs = copies.each_ref().map(|copy| &copy[1..]);
            wave.write(layout, inputs, &format!("{prefix}{at}"), objects).unwrap()
        };
        (0..self.solved.len()).map(write).collect()
    }
}

fn write_segments(
    summaries: &[Summary],
    (layout, shards): (Layout, usize),
    random: &mut StdRng,
    objects: &InMemory,
) -> Vec<Vec<u8>> {
    let wave = Wave::first(InstructionCount(0), shards, kind_with(layout));
    let notes = Steps::of(&wave, layout, summaries, random.random_range(1..4))
        .write(&wave, layout, "s", objects);
    assert!(notes.iter().all(|note| note.len() <= 1024));
    notes
}

fn extent(selector: &Selector, events: &[Event]) -> Extent {
    let (mut extent, mut offsets) = (Extent { span: Span::new(0, 0), events: 0, bytes: 0 }, vec![]);
    for event in events {
        selector.select(event, &mut offsets);
        if !offsets.is_empty() {
            let start = if extent.events == 0 { event.instruction } else { extent.span.start };
            extent.span = Span::new(start.0, event.instruction.0 + 1);
            extent.events += 1;
            extent.bytes += offsets.iter().map(|part| part.len() as u64).sum::<u64>();
        }
    }
    extent
}

impl Case {
    fn new(seed: u64, instructions: u64, epochs: u64) -> Case {
        Case::of(Guest::random(seed, instructions), seed, epochs)
    }

    fn of(guest: Guest, seed: u64, epochs: u64) -> Case {
        let mut random = StdRng::seed_from_u64(seed);
        let (history, policy) = (guest.history(), *Policy::ALL.choose(&mut random).unwrap());
        let cuts = (1..epochs).map(|_| random.random_range(1..history.instructions.0)).collect();
        let objects = InMemory::default();
        let (summaries, layout) = (summaries(&guest, policy, &cuts), random_layout(&mut random));
        let volume = link(&summaries, layout, &mut random, &objects);
        let (manifest, kind) = (Manifest::of([volume.clone()]).unwrap(), kind_with(layout.0));
        Case { seed, random, guest, history, policy, kind, objects, volume, manifest }
    }

    fn query(&self, number: u64) -> Query {
        let query = match number {
            0 => Query::default(),
            1 => Query { grain: Grain::Event, ..Query::default() },
            _ => random_query(self.seed.wrapping_add(number), &self.history),
        };
        Query { policy: self.policy, ..query }
    }

    fn expected(&self, query: &Query) -> String {
        canonical_text(&contrail_oracle::rows(query, |pass| _ = self.guest.run(pass)))
    }

    /// The planner's parts, given estimates that may be far off.
    fn planned_parts(&mut self, query: &Query) -> Vec<Part> {
        let History { inputs, outputs, .. } = &self.history;
        let [sources, sinks] =
            [extent(&query.sources, inputs), extent(&query.sinks, outputs)].map(|exact| {
                let factor = *[0, 1, 100_000].choose(&mut self.random).unwrap();
                Extent { events: exact.events * factor, bytes: exact.bytes * factor, ..exact }
            });
        read::plan(&self.manifest, query, sources, sinks, self.random.random_range(1..6))
    }

    /// Parts that are cut anywhere, even within an event.
    fn random_parts(&mut self, strategy: Strategy) -> Vec<Part> {
        let end =
            self.history.outputs.last().map_or(0, |last| last.position.0 + u64::from(last.len));
        let cuts = (0..self.random.random_range(0..4)).map(|_| self.random.random_range(0..=end));
        let cuts = Vec::from_iter(BTreeSet::from_iter(cuts.chain([0, end])));
        let all = Span::new(0, u64::MAX);
        let part =
            |cuts: &[u64]| Part { positions: cuts[0]..cuts[1], strategy, sources: all, sinks: all };
        cuts.windows(2).map(part).collect()
    }

    fn answer(&mut self, query: &Query, parts: &[Part]) -> (String, Result<(), Error>) {
        let memory = *[0, 20_000, 300_000, 1 << 30].choose(&mut self.random).unwrap();
        let mut text = Vec::new();
        let mut spelling = sets::Spelling::new(&mut text);
        let outcome = parts.iter().try_for_each(|part| {
            read::answer(&self.manifest, query, part, &self.objects, fixed(memory), &mut spelling)
        });
        (String::from_utf8(text).unwrap(), outcome)
    }

    /// Each way is tried, whichever fails.
    fn read_every_way(&mut self, query: u64) -> Result<(), Error> {
        let query = self.query(query);
        let [backward, scan, forward] = Strategy::ALL.map(|it| self.random_parts(it));
        let answers = [self.planned_parts(&query), backward, scan, forward]
            .map(|it| self.answer(&query, &it).1);
        let parts = self.random_parts(Strategy::Scan);
        self.answer(&Query { ends: true, ..query.clone() }, &parts).1?;
        let ends = [&self.history.inputs, &self.history.outputs]
            .map(|events| events.choose(&mut self.random).map_or(Position(0), |it| it.position));
        read::route(&self.manifest, ends, &self.objects)?;
        let end = self.history.instructions;
        let all = Extent { span: Span::new(0, end.0), events: 1, bytes: 1 };
        let state = Observed::state(end, &[], &[]).with_lead_in(end);
        if let Some(part) = read::plan_question(&self.manifest, &state, all, all, 1) {
            let (spans, everywhere) = ([part.sources, part.sinks], std::iter::once(0..MEMORY_END));
            read::held(&self.manifest, &query, spans, everywhere, &self.objects, fixed(1 << 30))?;
        }
        answers.into_iter().collect()
    }

    fn check(mut self) {
        for query in Vec::from_iter((0..QUERIES_PER_GRAPH).map(|number| self.query(number))) {
            let expected = self.expected(&query);
            let [backward, scan, forward] = Strategy::ALL.map(|it| self.random_parts(it));
            for parts in [self.planned_parts(&query), backward, scan, forward] {
                let (text, outcome) = self.answer(&query, &parts);
                outcome.unwrap();
                assert!(text == expected, "seed {}: {} in {parts:?}", self.seed, query.to_json());
            }
            let parts = self.random_parts(Strategy::Backward);
            assert!(self.answer_on_threads(&query, &parts) == expected, "seed {}", self.seed);
            self.check_ends(Query { ends: true, ..query });
        }
    }

    /// In little memory its pieces do not fit, and in much it makes none.
    fn answer_on_threads(&mut self, query: &Query, parts: &[Part]) -> String {
        let budget = fixed(*[0, 2000, 20_000, 300_000, 1 << 30].choose(&mut self.random).unwrap());
        let (Case { manifest, objects, .. }, mut blocks) = (&*self, Vec::new());
        for part in parts {
            read::answer_on_threads(manifest, query, part, objects, budget, &mut blocks).unwrap();
        }
        String::from_utf8(sets::to_text(&blocks).unwrap()).unwrap()
    }

    fn check_ends(&mut self, query: Query) {
        let parts = self.random_parts(Strategy::Scan);
        let (shares, outcome) = self.answer(&query, &parts);
        outcome.unwrap();
        let (found, expected) = (ends_of_shares(&shares), self.expected(&query));
        assert!(found == expected, "seed {}: {} in {parts:?}", self.seed, query.to_json());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn with_few_epochs(seed: u64, instructions in 100..20_000_u64, epochs in 1..6_u64) {
        Case::new(seed, instructions, epochs).check();
    }

    #[test]
    fn with_many_epochs(seed: u64, instructions in 100..8000_u64, epochs in 6..60_u64) {
        Case::new(seed, instructions, epochs).check();
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn with_epochs_of_about_one_instruction(seed: u64) {
        Case::new(seed, 300, 900).check();
    }

    #[test]
    fn with_long_runs_whose_sets_grow_large(seed: u64, epochs in 1..40_u64) {
        Case::new(seed, 100_000, epochs).check();
    }

    /// A long copy is one reference, which the index files under wider cells.
    #[test]
    fn with_long_copies(seed: u64, powers in vec(0..16_u32, 1..8), epochs in 1..9_u64) {
        let lengths = powers.iter().map(|power| (1 << power) + seed as usize % (1 << power));
        Case::of(echo(lengths), seed, epochs).check();
    }

    /// These are followed through families, or else through skeletons.
    #[test]
    fn with_running_totals(seed: u64, totals in 1..20_u32, epochs in 1..40_u64) {
        Case::of(tally(2500, totals, 20, &mut StdRng::seed_from_u64(seed)), seed, epochs).check();
    }

    /// The scheduler relies on this when it makes a lost file again.
    #[test]
    fn the_graph_does_not_depend_on_the_number_of_threads(seed: u64, epochs in 1..30_u64) {
        let cuts = (1..epochs).map(|epoch| epoch * 5000 / epochs).collect();
        let summaries = summaries(&Guest::random(seed, 5000), Policy::Data, &cuts);
        let [one, other] = [1, 2].map(|moves| {
            let objects = InMemory::default();
            link(&summaries, (Layout::default(), 3), &mut StdRng::seed_from_u64(moves), &objects)
        });
        assert_eq!(one, other);
    }
}

#[test]
fn damage_is_reported_and_never_gives_a_wrong_row() {
    let mut reported = [0; 3];
    for seed in 0..40 {
        let mut case = Case::new(seed, 3000, 4);
        let (sound, query) = (case.objects.contents().clone(), case.query(seed % 4));
        let expected = case.expected(&query);
        for trial in 0..if sound.is_empty() { 0 } else { 30 } {
            let (name, object) =
                sound.iter().nth(case.random.random_range(0..sound.len())).unwrap();
            let (mut bytes, at) = (object.to_vec(), case.random.random_range(0..object.len()));
            let mut damaged = sound.clone();
            match trial % 3 {
                0 => bytes[at] ^= 1 << case.random.random_range(0..8),
                _ => bytes.truncate(at),
            }
            damaged.insert(name.clone(), bytes.into());
            damaged.retain(|other, _| trial % 3 != 2 || other != name);
            *case.objects.contents() = damaged;
            let parts = case.random_parts(Strategy::ALL[trial / 3 % 3]);
            match case.answer(&query, &parts) {
                (text, Ok(())) => assert!(text == expected, "seed {seed}"),
                (text, Err(error)) => {
                    assert!(matches!(error, Error::Damaged(_)) && expected.starts_with(&text));
                    reported[trial % 3] += 1;
                }
            }
        }
    }
    assert!(reported.iter().all(|&count| count > 50), "{reported:?}");
}

/// A forged graph may lie, so the answers are not looked at.
#[test]
fn no_graph_crashes_its_reader_though_its_hashes_are_good() {
    let (mut refused, mut answered) = (0, 0);
    // The last two have a table that lists far more nodes than its segment has.
    for seed in (0..60).chain([189, 210]) {
        let mut case = match seed % 3 {
            0 => Case::of(tally(150, 3, 10, &mut StdRng::seed_from_u64(seed)), seed, 4),
            _ => Case::new(seed, 1500, 3),
        };
        let (sound, manifest) = (case.objects.contents().clone(), case.volume.to_bytes());
        for trial in 0..300 {
            let (mut objects, mut manifest) = (sound.clone(), manifest.clone());
            let at = case.random.random_range(0..sound.len() * 5 / 4 + 1);
            match objects.values_mut().nth(at) {
                Some(object) => *object = changed(object, &mut case.random).into(),
                None => manifest = changed(&manifest, &mut case.random),
            }
            *case.objects.contents() = objects;
            let outcome = forgery::with_good_hashes(&manifest, &case.objects).and_then(|forged| {
                case.manifest = forged;
                case.read_every_way(trial % QUERIES_PER_GRAPH)
            });
            match outcome {
                Ok(()) | Err(Error::WantsMemory) => answered += 1,
                Err(Error::Damaged(_)) => refused += 1,
                Err(error) => panic!("seed {seed}, trial {trial}: {error}"),
            }
        }
    }
    assert!(refused > 1000 && answered > 1000, "{refused} refused, {answered} answered");
}

fn is_refused<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Damaged(_)))
}

fn changed(bytes: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..bytes.len());
        let nearby = [bytes[at].wrapping_add(1), bytes[at].wrapping_sub(1), bytes[at] ^ 0x80];
        bytes[at] = *[&nearby[..], &[0, 0xff, random.random()]].concat().choose(random).unwrap();
    }
    bytes
}

#[test]
fn linking_in_sequence_gives_the_same_answer() {
    let mut case = Case::new(5, 5000, 1);
    let summaries = summaries(&case.guest, case.policy, &BTreeSet::from([700, 1500]));
    case.manifest = link_in_sequence(&summaries, &case.objects);
    assert!(!case.expected(&case.query(0)).is_empty());
    case.check();
}

/// Notes the bytes of each round trip.
struct Metered<'a>(&'a InMemory, Mutex<Vec<u64>>);

impl Objects for Metered<'_> {
    fn get(&self, reads: &[Read]) -> Result<Vec<Bytes>, Error> {
        self.1.lock().unwrap().push(reads.iter().map(|read| u64::from(read.len)).sum());
        self.0.get(reads)
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        self.0.put(name, bytes)
    }
}

#[test]
fn a_narrow_query_reads_little_and_a_wide_one_is_shared_among_the_cores() {
    const EPOCHS: u64 = 60;
    const CORES: u32 = 4;
    let mut random = StdRng::seed_from_u64(1);
    let guest = echo((0..30_000).map(|_| random.random_range(1..200)));
    let (history, objects) = (guest.history(), InMemory::default());
    let cuts = (1..EPOCHS).map(|epoch| history.instructions.0 * epoch / EPOCHS).collect();
    let manifest = link_in_sequence(&summaries(&guest, Policy::Data, &cuts), &objects);
    let plan = |query: &Query| {
        let (sources, sinks) =
            (extent(&query.sources, &history.inputs), extent(&query.sinks, &history.outputs));
        read::plan(&manifest, query, sources, sinks, CORES)
    };

    let one = Selector { terms: vec![Term { events: Range::only(17_000), ..Term::EVERYTHING }] };
    let all = Query { grain: Grain::Event, ..Query::default() };
    for query in
        [Query { sources: one.clone(), ..all.clone() }, Query { sinks: one, ..all.clone() }]
    {
        let (metered, mut text) = (Metered(&objects, Mutex::default()), Vec::new());
        let [part] = &plan(&query)[..] else { panic!("a narrow query is one part") };
        read::answer(&manifest, &query, part, &metered, fixed(1 << 26), &mut text).unwrap();
        assert_eq!(sets::to_text(&text).unwrap(), b"17000\t17000\n");
        let trips = metered.1.into_inner().unwrap();
        assert!(
            trips.len() <= 6 && trips.iter().sum::<u64>() < manifest.stored_bytes() / 20,
            "{trips:?}"
        );
    }

    let sizes = Vec::from_iter(
        plan(&Query::default()).iter().map(|it| it.positions.end - it.positions.start),
    );
    let (first, rest) = sizes.split_at(sizes.len() - CORES as usize);
    let (least, most) = (*rest.iter().min().unwrap(), *rest.iter().max().unwrap());
    assert!(first[0] < least / 8 && most < least * 5 / 4, "{sizes:?}");
}

#[test]
fn following_a_running_total_or_one_channel_reads_a_small_part_of_the_graph() {
    const EPOCHS: u64 = 60;
    let guest = tally(300_000, TALLIES, 100, &mut StdRng::seed_from_u64(1));
    let (history, objects) = (guest.history(), InMemory::default());
    let cuts = (1..EPOCHS).map(|epoch| history.instructions.0 * epoch / EPOCHS).collect();
    let manifest = link_in_sequence(&summaries(&guest, Policy::Data, &cuts), &objects);
    let size = |name| manifest.sizes().into_iter().find(|it| it.0 == name).unwrap().1;
    let from = |term| Query { sources: Selector { terms: vec![term] }, ..Query::default() };
    let all = Span::new(0, u64::MAX);
    let part =
        Part { positions: 0..u64::MAX, strategy: Strategy::Forward, sources: all, sinks: all };

    let channel = Range::only(history.inputs[10].channel.0.into());
    let terms = [
        Term { events: Range::only(10), ..Term::EVERYTHING },
        Term { channels: channel, ..Term::EVERYTHING },
    ];
    for query in terms.map(from) {
        let (metered, mut text) = (Metered(&objects, Mutex::default()), Vec::new());
        read::answer(&manifest, &query, &part, &metered, fixed(1 << 26), &mut text).unwrap();
        let expected = canonical_text(&contrail_oracle::rows(&query, |pass| _ = guest.run(pass)));
        assert!(!text.is_empty() && sets::to_text(&text).unwrap() == expected.as_bytes());
        let trips = metered.1.into_inner().unwrap();
        let most_bytes = size("lasting").min(size("events")) / 2;
        assert!(
            trips.len() <= 20 && trips.iter().sum::<u64>() < most_bytes,
            "{trips:?} {:?}",
            manifest.sizes()
        );
    }

    let last = Term { events: Range::only(history.outputs.len() as u64 - 1), ..Term::EVERYTHING };
    let backward = Query { sinks: Selector { terms: vec![last] }, ..Query::default() };
    let ways = [(from(terms[0]), Strategy::Forward), (backward, Strategy::Backward)];
    let asks =
        [IfShort::CarryOn, IfShort::AskForDescendants, IfShort::AskBeyond(0)].map(|if_short| {
            ways.each_ref().map(|(query, strategy)| {
                let (part, budget) = (
                    Part { strategy: *strategy, ..part.clone() },
                    Budget { bytes: 10_000, if_short },
                );
                let outcome =
                    read::answer(&manifest, query, &part, &objects, budget, &mut Vec::new());
                matches!(outcome, Err(Error::WantsMemory))
            })
        });
    assert_eq!(asks, [[false, false], [true, false], [true, true]]);
}
