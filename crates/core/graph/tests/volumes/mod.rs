//! A graph that grows by volumes equals the oracle, however they were merged and whichever are left.

use contrail_graph::{
    VolumeEntry,
    index::{Memory, due_merge},
};

use super::*;

/// A graph as a follower of the run would store it.
struct Grown {
    volumes: Vec<Volume>,
    root: Root,
}

impl Grown {
    /// Indexes the segments a few at a time. With `is_orderly` it merges only when that is due, and
    /// never forgets. Otherwise it merges any neighbours, and now and then starts afresh.
    fn new(
        notes: &[Vec<u8>],
        layout: Layout,
        is_orderly: bool,
        random: &mut StdRng,
        objects: &InMemory,
    ) -> Grown {
        let (mut volumes, mut entries) = (Vec::new(), Vec::<VolumeEntry>::new());
        let (mut memory, mut rest) = (Memory::default(), notes);
        while !rest.is_empty() {
            let count = if is_orderly { 1 } else { random.random_range(1..=rest.len().min(3)) };
            let segments =
                rest.split_off(..count).unwrap().iter().map(|it| link::segment_of(it).unwrap());
            if !is_orderly && random.random_ratio(1, 8) {
                memory = Memory::default();
            }
            let prefix = format!("v{}", rest.len());
            volumes.push(
                layout.index(&volumes, segments.collect(), &mut memory, &prefix, objects).unwrap(),
            );
            entries.push(volumes.last().unwrap().store(objects).unwrap());
            for round in 0.. {
                let first = random.random_range(0..volumes.len());
                let any =
                    (!is_orderly && random.random_ratio(1, 4)).then_some(first..volumes.len());
                let Some(merged) = due_merge(&entries, u64::MAX).or(any) else { break };
                let volume = layout
                    .merge(&volumes[merged.clone()], &format!("{prefix}/m{round}"), objects)
                    .unwrap();
                entries.splice(merged.clone(), [volume.store(objects).unwrap()]);
                for name in volumes
                    .splice(merged, [volume])
                    .flat_map(|it| Vec::from_iter(it.index_objects()))
                {
                    objects.contents().remove(&name).unwrap();
                }
            }
        }
        let (name, bytes) = Root { volumes: entries }.encode();
        Grown { volumes, root: Root::decode(&name, &bytes).unwrap() }
    }
}

/// A case whose graph has grown, and the moments at which its segments end.
fn grown(guest: Guest, seed: u64, epochs: u64) -> (Case, Grown, BTreeSet<u64>) {
    let mut case = Case::of(guest, seed, 1);
    let (random, end) = (&mut case.random, case.history.instructions.0);
    let cuts = (1..epochs).map(|_| random.random_range(1..end)).collect();
    let (summaries, (layout, shards)) =
        (summaries(&case.guest, case.policy, &cuts), random_layout(random));
    case.objects.contents().clear();
    let notes = write_segments(&summaries, (layout, shards), random, &case.objects);
    let grown = Grown::new(&notes, layout, false, random, &case.objects);
    case.manifest = grown.root.open(grown.root.span(), &case.objects).unwrap();
    (case, grown, cuts)
}

/// The selector, but only for those of the `events` that lie in `span`.
fn clipped(selector: &Selector, events: &[Event], span: Span) -> Selector {
    let [first, end] =
        [span.start, span.end].map(|at| events.partition_point(|it| it.instruction < at) as u64);
    let clip = |term: &Term| {
        let events = Range {
            first: term.events.first.max(first),
            last: term.events.last.min(end.checked_sub(1)?),
        };
        (events.first <= events.last).then_some(Term { events, ..*term })
    };
    Selector { terms: selector.terms.iter().filter_map(clip).collect() }
}

/// Deletes the oldest volumes, and reads an earlier length of what is left.
fn check_a_part(mut case: Case, mut grown: Grown, cuts: &BTreeSet<u64>) {
    let gone = case.random.random_range(0..grown.volumes.len());
    for volume in &grown.volumes[..gone] {
        let names = volume.index_objects().chain(volume.segment_objects());
        names.for_each(|name| _ = case.objects.contents().remove(&name).unwrap());
    }
    grown.root.volumes.drain(..gone);
    let Span { start, end } = grown.root.span();
    let ends = Vec::from_iter(cuts.range(start.0 + 1..).copied().chain([end.0]));
    let kept = Span::new(start.0, *ends.choose(&mut case.random).unwrap());
    case.manifest = grown.root.open(Span::new(0, kept.end.0), &case.objects).unwrap();
    check_clipped(&mut case, kept);
}

/// The case's manifest has only the `kept` part of the run.
pub(super) fn check_clipped(case: &mut Case, kept: Span) {
    for query in Vec::from_iter((0..QUERIES_PER_GRAPH).map(|number| case.query(number))) {
        let sources = clipped(&query.sources, &case.history.inputs, kept);
        let sinks = clipped(&query.sinks, &case.history.outputs, kept);
        let expected = case.expected(&Query { sources, sinks, ..query.clone() });
        for parts in Strategy::ALL.map(|it| case.random_parts(it)) {
            let (text, outcome) = case.answer(&query, &parts);
            outcome.unwrap();
            assert!(text == expected, "seed {}: {} in {kept:?}", case.seed, query.to_json());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn merged_volumes_equal_the_oracle(seed: u64, instructions in 100..10_000_u64, epochs in 1..60_u64) {
        grown(Guest::random(seed, instructions), seed, epochs).0.check();
    }

    #[test]
    fn a_length_with_its_oldest_volumes_deleted_gives_the_clipped_answer(
        seed: u64,
        instructions in 100..10_000_u64,
        epochs in 1..60_u64,
    ) {
        let (case, grown, cuts) = grown(Guest::random(seed, instructions), seed, epochs);
        check_a_part(case, grown, &cuts);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn running_totals_are_followed_across_volumes(seed: u64, totals in 1..20_u32, epochs in 1..60_u64) {
        let guest = || tally(1500, totals, 20, &mut StdRng::seed_from_u64(seed));
        grown(guest(), seed, epochs).0.check();
        let (case, grown, cuts) = grown(guest(), seed, epochs);
        check_a_part(case, grown, &cuts);
    }
}

#[test]
fn a_root_or_a_volume_with_any_byte_changed_is_refused() {
    let case = Case::new(1, 2000, 3);
    let graph = Root { volumes: vec![case.volume.store(&case.objects).unwrap()] };
    let graph = graph.describe(&case.objects).unwrap();
    let open = || {
        Root::load(&graph.root, graph.root_bytes, &case.objects)?
            .open(Span::new(0, u64::MAX), &case.objects)
    };
    assert_eq!(open().unwrap(), case.manifest);
    for name in
        graph.objects.iter().filter(|name| name.ends_with("/manifest") || name.ends_with("/volume"))
    {
        let sound = case.objects.contents()[name].clone();
        for at in 0..sound.len() {
            let mut flipped = sound.to_vec();
            flipped[at] ^= 1;
            for changed in [flipped, sound[..at].to_vec()] {
                case.objects.put(name, changed).unwrap();
                assert!(matches!(open(), Err(Error::Damaged(_))));
            }
        }
        case.objects.put(name, sound.into()).unwrap();
    }
}

#[test]
fn a_running_total_takes_few_round_trips_however_many_segments_and_volumes_it_crosses() {
    let trips = [23, 207].map(|epochs: u64| {
        let mut random = StdRng::seed_from_u64(1);
        let guest = tally(200 * epochs as u32, 8, 50, &mut random);
        let (history, objects, layout) = (guest.history(), InMemory::default(), Layout::default());
        let cuts = (1..epochs).map(|epoch| history.instructions.0 * epoch / epochs).collect();
        let notes = write_segments(
            &summaries(&guest, Policy::Data, &cuts),
            (layout, 1),
            &mut random,
            &objects,
        );
        let Grown { root, .. } = Grown::new(&notes, layout, true, &mut random, &objects);
        assert!((9..=11).contains(&root.volumes.len()), "{root:?}");
        let one = |event| Selector {
            terms: vec![Term { events: Range::only(event), ..Term::EVERYTHING }],
        };
        let queries = [
            Query { sources: one(10), ..Query::default() },
            Query { sinks: one(history.outputs.len() as u64 - 1), ..Query::default() },
        ];
        let manifest = root.open(root.span(), &objects).unwrap();
        queries.map(|query| {
            let (sources, sinks) =
                (extent(&query.sources, &history.inputs), extent(&query.sinks, &history.outputs));
            let [part] = &read::plan(&manifest, &query, sources, sinks, 1)[..] else {
                panic!("it is narrow")
            };
            let (metered, mut rows) = (Metered(&objects, Mutex::default()), Vec::new());
            read::answer(&manifest, &query, part, &metered, fixed(1 << 26), &mut rows).unwrap();
            let expected =
                canonical_text(&contrail_oracle::rows(&query, |pass| _ = guest.run(pass)));
            assert!(!rows.is_empty() && sets::to_text(&rows).unwrap() == expected.as_bytes());
            metered.1.into_inner().unwrap().len()
        })
    });
    assert!(trips.as_flattened().iter().all(|&trips| trips <= 16), "{trips:?}");
}
