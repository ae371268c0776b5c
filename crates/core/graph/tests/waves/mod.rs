//! A graph that grows by waves equals the oracle, also where a follower takes turns with them.

use contrail_graph::link::stream::{Epoch, Namer, Publisher};

use super::*;

/// Links the summaries by waves and by a follower in random turns. It leaves only what the last tip
/// needs, and `case` then reads that graph.
fn link_in_turns(case: &mut Case, summaries: &[Summary], follower_percent: u32) -> Tip {
    let Case { random, objects, .. } = case;
    objects.contents().clear();
    let (mut tip, mut rest) = (Tip::default(), summaries);
    while !rest.is_empty() {
        let ((layout, shards), prefix) = (random_layout(random), format!("t{}", rest.len()));
        let own = rest.split_off(..random.random_range(1..=rest.len().min(9))).unwrap();
        let published = if random.random_ratio(follower_percent, 100) {
            follow(&tip, layout, own, &prefix, objects)
        } else {
            let kind =
                if rest.is_empty() && random.random() { WaveKind::Last } else { WaveKind::Open };
            let wave = Wave { tip, start: own[0].span.start, shards, kind };
            wave.in_sequence(layout, own, &prefix, objects).unwrap()
        };
        published.needless.iter().for_each(|name| drop(objects.contents().remove(name).unwrap()));
        tip = published.tip;
    }
    let publisher = Publisher::resume(tip.clone(), objects).unwrap();
    let needed = BTreeSet::from_iter(publisher.objects());
    assert!(objects.contents().keys().eq(&needed), "an object is left behind");
    case.manifest = publisher.root().open(tip.span(), &case.objects).unwrap();
    tip
}

fn follow(
    tip: &Tip,
    layout: Layout,
    summaries: &[Summary],
    prefix: &str,
    objects: &InMemory,
) -> Published {
    let mut namer = match tip.root() {
        Some(_) => Namer::resume(tip, objects, usize::MAX).unwrap(),
        None => Namer::starting_at(summaries[0].span.start),
    };
    let mut publisher = Publisher::resume(tip.clone(), objects).unwrap();
    for (index, summary) in summaries.iter().enumerate() {
        let (prepared, prefix) =
            (layout.prepare(summary, None).unwrap(), format!("{prefix}/{index}"));
        let epoch = Epoch { named: namer.name(&prepared.transfer, 1).unwrap(), prepared };
        let written = layout.write(&epoch, &prefix, objects).unwrap();
        publisher.add(written).unwrap();
        publisher.index(layout, &format!("{prefix}/i"), objects).unwrap();
    }
    publisher.publish(objects).unwrap()
}

/// A case, and the summaries of its run in about so many epochs.
fn cut(guest: Guest, seed: u64, epochs: u64) -> (Case, Vec<Summary>) {
    let mut case = Case::of(guest, seed, 1);
    let end = case.history.instructions.0;
    let cuts = (1..epochs).map(|_| case.random.random_range(1..end)).collect();
    let mut summaries = summaries(&case.guest, case.policy, &cuts);
    summaries.retain(|summary| !summary.span.is_empty());
    (case, summaries)
}

fn check_turns(guest: Guest, seed: u64, epochs: u64) {
    let (mut case, summaries) = cut(guest, seed, epochs);
    let first = if case.random.random() { 0 } else { case.random.random_range(0..summaries.len()) };
    let follower_percent = *[0, 40].choose(&mut case.random).unwrap();
    let tip = link_in_turns(&mut case, &summaries[first..], follower_percent);
    if first > 0 { volumes::check_clipped(&mut case, tip.span()) } else { case.check() }
}

/// For each location that holds any source at the cut, those sources.
fn held_at(case: &Case, cut: InstructionCount) -> Vec<(u32, Vec<Range>)> {
    let spans = [Span::new(0, cut.0), Span { start: cut, end: cut }];
    let (query, everywhere) = (case.query(0), std::iter::once(0..MEMORY_END));
    let held = read::held(&case.manifest, &query, spans, everywhere, &case.objects, fixed(1 << 30));
    let read::Held { locations, sets } = held.unwrap();
    let each =
        locations.into_iter().flat_map(|(locations, set)| locations.map(move |at| (at, set)));
    each.map(|(location, set)| (location, sets[set].clone())).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn successive_waves_equal_the_oracle(seed: u64, instructions in 100..20_000_u64, epochs in 1..60_u64) {
        check_turns(Guest::random(seed, instructions), seed, epochs);
    }

    #[test]
    fn a_closed_wave_of_a_run_whose_start_has_expired_equals_the_oracle(seed: u64, epochs in 2..30_u64) {
        let (mut case, summaries) = cut(Guest::random(seed, 6000), seed, epochs);
        let kept = &summaries[case.random.random_range(0..summaries.len())..];
        let (layout, shards) = random_layout(&mut case.random);
        let wave = Wave::first(kept[0].span.start, shards, WaveKind::Closed);
        let tip = wave.in_sequence(layout, kept, "w", &case.objects).unwrap().tip;
        case.manifest = tip.load_root(&case.objects).unwrap().open(tip.span(), &case.objects).unwrap();
        volumes::check_clipped(&mut case, tip.span());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn running_totals_are_followed_across_waves(seed: u64, totals in 1..20_u32, epochs in 1..60_u64) {
        check_turns(tally(1500, totals, 20, &mut StdRng::seed_from_u64(seed)), seed, epochs);
    }

    /// These cross the ends of pages, and so of shards, and of the solver's buckets.
    #[test]
    fn long_copies_cross_waves(seed: u64, powers in vec(0..20_u32, 1..5), epochs in 1..12_u64) {
        let lengths = powers.iter().map(|power| (7, (1 << power) + seed as usize % (1 << power)));
        check_turns(Guest { elf: echo_elf(1 << 20), traffic: traffic(lengths) }, seed, epochs);
    }

    /// Questions about the state start from these. A follower has neither placeholders nor shards.
    #[test]
    fn every_location_holds_what_a_follower_finds(seed: u64, epochs in 1..40_u64) {
        let (mut case, summaries) = cut(Guest::random(seed, 8000), seed, epochs);
        let [by_waves, followed] = [0, 100].map(|follower_percent| {
            link_in_turns(&mut case, &summaries, follower_percent);
            Vec::from_iter(summaries.iter().map(|summary| held_at(&case, summary.span.end)))
        });
        assert!(by_waves == followed, "seed {seed}");
    }
}

#[test]
fn steps_refuse_what_belongs_to_another_epoch_shard_or_attempt() {
    let (guest, layout, objects) = (Guest::random(3, 3000), Layout::default(), InMemory::default());
    let wave = Wave::first(InstructionCount(0), 2, WaveKind::Closed);
    // The two have the same first epoch, of which a closed wave keeps more or less.
    let [own, other] = [1500, 1600].map(|cut| {
        Steps::of(&wave, layout, &summaries(&guest, Policy::Data, &BTreeSet::from([500, cut])), 1)
    });
    let share = |epoch: usize, shard: usize| &own.prepared[epoch][shard][..];
    assert!(is_refused(wave.join(0, &[], &[share(1, 0), share(0, 0)])));
    assert!(is_refused(wave.join(0, &[], &[share(0, 1)])));

    let [first, second] = [0, 1].map(|shard| &own.joined[shard][0][..]);
    let foreign = [&own.joined[1][1][..], &other.joined[1][0]];
    wave.tie(share(0, 2), &[first, second]).unwrap();
    for shards in [&[second, first][..], &[first], &[first, foreign[0]], &[first, foreign[1]]] {
        assert!(is_refused(wave.tie(share(0, 2), shards)));
    }
    assert!(is_refused(wave.tie(share(1, 2), &[first, second])));
    for knots in [[&own.tied[1], &own.tied[0]], [&other.tied[0], &own.tied[1]]] {
        assert!(is_refused(wave.solve(&knots.map(|tied| &tied[0][..]), 1)));
    }
    for solved in [&own.solved[1], &other.solved[0]] {
        assert!(is_refused(wave.write(
            layout,
            [share(0, 2), &own.tied[0][1], solved],
            "x",
            &objects
        )));
    }

    let tiny = Layout { block_bytes: 1, ..layout };
    let [written, again, smaller, foreign] =
        [(&own, layout, "a"), (&own, layout, "b"), (&own, tiny, "c"), (&other, layout, "d")]
            .map(|(steps, layout, prefix)| steps.write(&wave, layout, prefix, &objects));
    let (finish, tip) = (Finish::new(layout, 2), Tip::default());
    let mut prefixes = (0..).map(|number| format!("e{number}"));
    let mut rename = |written: &[&[u8]]| {
        finish.rename_families(&tip, written, 2, &prefixes.next().unwrap(), &objects)
    };
    assert!(is_refused(rename(&[&written[1], &written[0]])));
    assert!(is_refused(rename(&[&foreign[0], &written[1], &written[2]])));
    let [draft, same, different] =
        [written, again, smaller].map(|it| rename(&slices(&it)).unwrap());
    let sort = |stretch| finish.sort_entries(stretch, &draft, &objects).unwrap();
    let sorted = Vec::from_iter((0..finish.sorts()).map(sort));
    let write = |bucket: usize, draft: &[u8], item: usize| {
        finish.write_bucket(bucket, draft, &column(&sorted, item), &format!("f{bucket}"), &objects)
    };
    assert!(is_refused(write(0, &draft, 1)) && is_refused(write(0, &different, 0)));
    let buckets = [0, 1].map(|bucket| write(bucket, &draft, bucket).unwrap());
    let buckets = buckets.each_ref().map(Vec::as_slice);
    let extend =
        |draft: &[u8], buckets: &[&[u8]]| finish.extend(&tip, draft, buckets, None, &objects);
    let later = extend(&draft, &buckets).unwrap().tip;
    // It has the same blocks as `draft`, in other folders.
    extend(&same, &buckets).unwrap();
    assert!(is_refused(extend(&different, &buckets)));
    assert!(is_refused(extend(&draft, &[buckets[1], buckets[0]])));
    assert!(is_refused(extend(&draft, &buckets[..1])));
    assert!(is_refused(finish.extend(&later, &draft, &buckets, None, &objects)));
}

/// The later wave's names are those of an attempt that cut the start of the run elsewhere.
#[test]
fn a_wave_refuses_the_names_of_another_attempt_though_they_adjoin() {
    let (guest, objects) = (echo([5, 9, 30, 2].into_iter()), InMemory::default());
    let late = guest.history().instructions.0 - 3;
    let [(own, summaries), (other, _)] = [2, 3].map(|cut| {
        let summaries = summaries(&guest, Policy::Data, &BTreeSet::from([cut, late]));
        let first = Wave::first(InstructionCount(0), 1, WaveKind::Open);
        let published =
            first.in_sequence(Layout::default(), &summaries[..2], &cut.to_string(), &objects);
        (Wave { tip: published.unwrap().tip, start: InstructionCount(late), ..first }, summaries)
    });
    let share = &Layout::default().prepare_for_shards(&summaries[2], 1).unwrap()[0];
    let join = |wave: &Wave| own.join(0, &wave.load_names(&objects, usize::MAX)?[0], &[share]);
    join(&own).unwrap();
    assert!(is_refused(join(&other)));
}
