//! A service that runs for months costs no more at the end than it did early on.

use contrail_graph::link::stream::Published;

use super::{linker::Running, *};

const LENGTHS: u64 = 2000;
const KEPT_LENGTHS: u64 = 200;
const LENGTHS_PER_VOLUME_MAX: u64 = 70;
const LENGTHS_PER_PROBE: u64 = 25;

/// Each of these should stay level.
const MEASURES: [&str; 8] = [
    "objects",
    "stored bytes",
    "volumes",
    "the tip's bytes",
    "the names' memory",
    "bytes read to resume",
    "a query's round trips",
    "a query's bytes",
];

#[test]
fn a_stream_with_retention_stays_level_over_two_thousand_lengths() {
    let guest = tally(30 * LENGTHS as u32, TALLIES, 20, &mut StdRng::seed_from_u64(1));
    let (mut case, layout) = (Case::of(guest, 1, 1), Layout::default());
    case.policy = Policy::Table;
    case.objects.contents().clear();
    let settings = FollowerSettings { policy: case.policy, layout, logger_bytes: LOGGER_BUDGET };
    let mut follower = Follower::new(Namer::default(), settings);
    let mut replay = Running::at(&case.guest, InstructionCount(0));
    let mut publisher = Publisher::resume(Tip::default(), &case.objects).unwrap();
    let (length, mut probes) = (case.history.instructions.0 / LENGTHS, Vec::new());
    for number in 1..=LENGTHS {
        let objects = &case.objects;
        let (mut logged, until) = (Vec::new(), InstructionCount(number * length));
        follower.log(&mut replay, until, 1, |epoch| logged.push(epoch.seal())).unwrap();
        let [summary] = &logged[..] else { panic!("a length is one epoch") };
        let epoch = follower.naming().name(layout.prepare(summary, None).unwrap(), 1).unwrap();
        publisher.add(layout.write(&epoch, &format!("s{number}"), objects).unwrap()).unwrap();
        publisher.index(layout, &format!("i{number}"), objects).unwrap();
        while let Some(job) =
            publisher.due_merge(InstructionCount(0), LENGTHS_PER_VOLUME_MAX * length)
        {
            let merged = job.run(layout, &format!("m{}", job.span()), objects).unwrap();
            publisher.add_merged(&job, merged, objects).unwrap();
        }
        publisher.expire(InstructionCount(number.saturating_sub(KEPT_LENGTHS) * length));
        let Published { tip, needless } = publisher.publish(objects).unwrap();
        needless.iter().for_each(|name| _ = objects.contents().remove(name).unwrap());

        if number.is_multiple_of(LENGTHS_PER_PROBE) {
            probes.push(follower.naming().with_namer(|namer| measure(&case, &tip, namer)));
        }
        if number.is_multiple_of(LENGTHS / 2) {
            let lengths = tip.span().len() / length;
            assert!((KEPT_LENGTHS..KEPT_LENGTHS + LENGTHS_PER_VOLUME_MAX).contains(&lengths));
            // An earlier length, which ends within a merged volume.
            let kept = Span::new(tip.span().start.0, (number - 99) * length);
            case.manifest = publisher.root().open(kept, objects).unwrap();
            volumes::check_clipped(&mut case, kept);
        }
    }
    let quarters = Vec::from_iter(probes.chunks(probes.len() / 4));
    for (index, name) in MEASURES.iter().enumerate() {
        let [early, late] = [1, 3].map(|at| quarters[at].iter().map(|it| it[index]).sum::<usize>());
        assert!(early > 0 && late <= early + early / 8, "{name} grew from {early} to {late}");
    }
}

/// The queries go back from the newest output, and forward from the oldest input.
fn measure(case: &Case, tip: &Tip, namer: &Namer) -> [usize; MEASURES.len()] {
    let metered = Metered(&case.objects, Mutex::default());
    let take_trips = || std::mem::take(&mut *metered.1.lock().unwrap());
    Namer::resume(tip, &metered, 1 << 30).unwrap();
    let resuming = take_trips();

    let (root, History { inputs, outputs, .. }) = (tip.load_root(&metered).unwrap(), &case.history);
    let manifest = root.open(tip.span(), &metered).unwrap();
    let one = |events: &[Event], moment, back| {
        let number = events.partition_point(|event| event.instruction < moment) as u64 - back;
        Selector { terms: vec![Term { events: Range::only(number), ..Term::EVERYTHING }] }
    };
    for query in [
        Query { sources: one(inputs, tip.span().start, 0), ..case.query(0) },
        Query { sinks: one(outputs, tip.span().end, 1), ..case.query(0) },
    ] {
        let (sources, sinks) = (extent(&query.sources, inputs), extent(&query.sinks, outputs));
        for part in read::plan(&manifest, &query, sources, sinks, 1) {
            read::answer(&manifest, &query, &part, &metered, fixed(1 << 26), &mut vec![]).unwrap();
        }
    }
    let (asking, contents) = (take_trips(), case.objects.contents());
    [
        contents.len(),
        contents.values().map(Bytes::len).sum(),
        root.volumes.len(),
        postcard::to_stdvec(tip).unwrap().len(),
        namer.memory_bytes(),
        resuming.iter().sum::<u64>() as usize,
        asking.len(),
        asking.iter().sum::<u64>() as usize,
    ]
}
