//! A graph that is linked as a stream equals the oracle, whatever befell the stream.

mod damage;
mod linker;
mod long_run;

use contrail_graph::{
    link::stream::{
        self, Budget as SizeBudget, Doomed, Epoch, Follower, FollowerSettings, Logged, Namer,
        Publisher, Verdict,
    },
    read::Route,
};

use self::linker::{Linker, Mishaps, Running};
use super::*;

/// Links the whole run, and leaves only what its last tip needs. `case` then reads that graph.
fn stream(case: &mut Case, epochs: u64, mishaps: Mishaps) -> Tip {
    case.objects.contents().clear();
    let tip = Linker::new(case, epochs, mishaps).link_all();
    let publisher = Publisher::resume(tip.clone(), &case.objects).unwrap();
    let needed = BTreeSet::from_iter(publisher.objects());
    if !mishaps.crashes {
        assert!(case.objects.contents().keys().eq(&needed), "an object is left behind");
    }
    case.objects.contents().retain(|name, _| needed.contains(name));
    case.manifest = publisher.root().open(tip.span(), &case.objects).unwrap();
    tip
}

fn check_stream(guest: Guest, seed: u64, epochs: u64) {
    let mut case = Case::of(guest, seed, 1);
    let mishaps =
        Mishaps { crashes: case.random.random_ratio(3, 4), expires: case.random.random() };
    let tip = stream(&mut case, epochs, mishaps);
    assert_eq!(tip.span().end, case.history.instructions);
    if mishaps.expires { volumes::check_clipped(&mut case, tip.span()) } else { case.check() }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn a_stream_that_crashes_merges_and_expires_equals_the_oracle(
        seed: u64,
        instructions in 100..20_000_u64,
        epochs in 1..60_u64,
    ) {
        check_stream(Guest::random(seed, instructions), seed, epochs);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn a_stream_of_epochs_of_about_one_instruction_equals_the_oracle(seed: u64) {
        check_stream(Guest::random(seed, 300), seed, 300);
    }

    #[test]
    fn a_stream_of_running_totals_equals_the_oracle(seed: u64, totals in 1..20_u32, epochs in 1..90_u64) {
        check_stream(tally(1500, totals, 20, &mut StdRng::seed_from_u64(seed)), seed, epochs);
    }

    /// These cross the ends of pages, and of the regions that the naming threads share out.
    #[test]
    fn a_stream_of_long_copies_equals_the_oracle(seed: u64, powers in vec(0..20_u32, 1..5), epochs in 1..9_u64) {
        let lengths = powers.iter().map(|power| (7, (1 << power) + seed as usize % (1 << power)));
        check_stream(Guest { elf: echo_elf(1 << 20), traffic: traffic(lengths) }, seed, epochs);
    }

    #[test]
    fn the_holders_at_each_cut_of_a_route_are_those_of_its_stays(seed: u64, epochs in 2..20_u64, is_streamed: bool) {
        let mut case = Case::new(seed, 5000, epochs);
        if is_streamed {
            stream(&mut case, epochs, Mishaps { crashes: true, expires: false });
        }
        let rows = contrail_oracle::rows(&case.query(0), |pass| _ = case.guest.run(pass));
        for row in rows.choose_multiple(&mut case.random, 10) {
            check_route(&case, [row.sources[0].first, row.sink].map(Position), is_streamed);
        }
    }
}

fn check_route(case: &Case, ends: [Position; 2], is_streamed: bool) {
    let route = read::route(&case.manifest, ends, &case.objects).unwrap();
    let Route::Found { spans, stays, has_dead_copies } = route else { panic!("{route:?}") };
    let names_every_exit = is_streamed || case.kind != WaveKind::Closed;
    assert_eq!(has_dead_copies, names_every_exit && spans.len() > 1);
    for span in 1..spans.len() {
        let held = stays.iter().filter(|stay| stay.filled_in < span && span <= stay.lasts_until);
        let expected = BTreeSet::from_iter(held.map(|stay| (stay.location, stay.filled_in)));
        let holders = read::holders(&case.manifest, ends, span, &case.objects).unwrap().unwrap();
        let found =
            holders.into_iter().flat_map(|it| it.locations.map(move |at| (at, it.filled_in)));
        assert!(
            !expected.is_empty() && BTreeSet::from_iter(found) == expected,
            "{span} of {spans:?}"
        );
    }
}

#[test]
fn a_piece_whose_logger_is_full_ends_the_step_and_the_next_step_has_no_pieces() {
    let guest = Guest { elf: echo_elf(1 << 16), traffic: traffic([(7, 1 << 16); 100].into_iter()) };
    let now = |replay: &Running| stream::Replay::machine(replay).cpu.instructions;
    let end = now(&Running::at(&guest, InstructionCount(u64::MAX)));
    let mut replay = Running::at(&guest, InstructionCount(0));
    let settings =
        FollowerSettings { policy: Policy::Data, layout: Layout::default(), logger_bytes: 4 << 20 };
    let (mut follower, mut spans) = (Follower::new(Namer::default(), settings), Vec::new());
    for step in 1..=2 {
        follower.log(&mut replay, end, 4, |logged| spans.push(logged.span())).unwrap();
        assert_eq!(spans.len(), step, "{spans:?}");
        assert_eq!(now(&replay), spans[step - 1].end);
    }
    assert!(spans[0].end == spans[1].start && spans[1].end < end, "{spans:?}");
    assert!(spans[1].len() > 2 * spans[0].len(), "the second lacks the whole budget: {spans:?}");
}

#[test]
fn the_steps_of_a_stream_refuse_what_belongs_to_another_epoch_or_attempt() {
    let (guest, layout, objects) = (Guest::random(3, 3000), Layout::default(), InMemory::default());
    let attempt = |first_cut: u64| {
        let summaries = summaries(&guest, Policy::Data, &BTreeSet::from([first_cut, 2000]));
        assert!(is_refused(layout.prepare(&summaries[0], Some(&Doomed::by(&summaries[2])))));
        let mut namer = Namer::default();
        Vec::from_iter(summaries.iter().map(|summary| {
            let prepared = layout.prepare(summary, None).unwrap();
            let named = namer.name(&prepared.transfer, 1).unwrap();
            assert!(is_refused(namer.name(&prepared.transfer, 1)));
            Epoch { prepared, named }
        }))
    };
    let (one, other) = (attempt(500), attempt(600));
    let mixed = Epoch { prepared: one[0].prepared.clone(), named: other[0].named.clone() };
    assert!(is_refused(layout.write(&mixed, "mixed", &objects)));
    assert!(is_refused(Namer::default().add_snapshot(&mut one[0].named.clone())));

    let mut prefixes = (0..).map(|number| format!("p{number}"));
    let mut add_all = |epochs: &[&Epoch]| {
        let mut publisher = Publisher::resume(Tip::default(), &objects)?;
        epochs
            .iter()
            .zip(&mut prefixes)
            .try_for_each(|(epoch, prefix)| publisher.add(layout.write(epoch, &prefix, &objects)?))
    };
    add_all(&[&one[0], &one[1], &one[2]]).unwrap();
    assert!(is_refused(add_all(&[&one[0], &one[1], &other[2]])));
    assert!(is_refused(add_all(&[&one[0], &one[2]])) && is_refused(add_all(&[&one[1]])));
}

#[test]
fn a_graph_outgrows_its_budget_if_its_newest_part_does() {
    let mut case = Case::of(tally(1500, 8, 20, &mut StdRng::seed_from_u64(1)), 1, 1);
    let tip = stream(&mut case, 30, Mishaps { crashes: false, expires: false });
    let root = tip.load_root(&case.objects).unwrap();
    let newest = root.volumes.last().unwrap();
    // All of the recording's bytes are in the oldest volumes, and the newest can draw only on the spare ones.
    let recorded_since = |at| if at < newest.span.start { root.stored_bytes() } else { 0 };
    let check = |spare_bytes| {
        SizeBudget { bytes_per_recorded_byte: 4, spare_bytes }.check(&root, recorded_since)
    };
    let (span, bytes) = (newest.span, newest.stored_bytes);
    assert_eq!(check(bytes), Ok(()));
    assert_eq!(
        check(bytes - 1),
        Err(Verdict::OutgrowsBudget { span, bytes, bytes_max: bytes - 1 })
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn a_follower_that_begins_late_takes_no_unknown_word_for_clean(seed: u64, epochs in 1..6_u64) {
        let (case, layout) = (Case::new(seed, 4000, 1), Layout::default());
        let (end, objects) = (case.history.instructions.0, InMemory::default());
        let start = InstructionCount(end / 2);
        let mut replay = linker::Running::at(&case.guest, start);
        let first_kept = stream::Replay::machine(&replay).cpu.input_position;
        let first_sink = stream::Replay::machine(&replay).cpu.output_position.0;
        let settings = FollowerSettings { policy: case.policy, layout, logger_bytes: LOGGER_BUDGET };
        let mut follower = Follower::new(Namer::starting_at(start), settings);
        let (naming, mut publisher) = (follower.naming(), Publisher::resume(Tip::default(), &objects)?);
        for epoch in 1..=epochs {
            let until = InstructionCount(start.0 + (end - start.0) * epoch / epochs);
            let add = |logged: Logged| {
                let (prefix, summary) = (format!("s{}", logged.span()), logged.seal());
                let epoch = naming.name(layout.prepare(&summary, None).unwrap(), 1).unwrap();
                publisher.add(layout.write(&epoch, &prefix, &objects).unwrap()).unwrap();
            };
            follower.log(&mut replay, until, 1 + seed as usize % 2, add).unwrap();
        }
        let span = publisher.publish(&objects)?.tip.span();
        let manifest = publisher.root().open(span, &objects)?;
        let query = Query { policy: case.policy, ..Query::default() };
        let rows = contrail_oracle::rows(&query, |pass| _ = case.guest.run(pass));
        for row in rows.iter().filter(|it| it.sink >= first_sink && it.sources[0].first < first_kept.0) {
            let sinks = std::iter::once(row.sink..row.sink + 1);
            assert!(read::draws_on_expired(&manifest, sinks, first_kept, &objects)?, "{row:?}");
        }
    }
}
