//! What wide queries read of a graph, when its history is far larger than their memory.

use super::*;

const MESSAGES: u32 = 200_000;

/// A run whose running totals go on from its start to its end, in small blocks.
struct Totals {
    guest: Guest,
    objects: InMemory,
    manifest: Manifest,
}

/// What one answer has read.
#[derive(Debug)]
struct Reads {
    trips: u64,
    bytes: u64,
}

impl Totals {
    fn new(totals: u32, asked_every: u32, epochs: u64) -> Totals {
        Totals::with_bridges(totals, asked_every, epochs, 0)
    }

    fn with_bridges(totals: u32, asked_every: u32, epochs: u64, bridged_bytes_max: u64) -> Totals {
        let mut random = StdRng::seed_from_u64(1);
        let (guest, objects) =
            (tally(MESSAGES, totals, asked_every, &mut random), InMemory::default());
        let instructions = guest.history().instructions.0;
        let cuts = (1..epochs).map(|epoch| instructions * epoch / epochs).collect();
        let layout = Layout {
            block_bytes: 2 << 10,
            events_per_block: 256,
            bridged_bytes_max,
            ..Layout::default()
        };
        let summaries = summaries(&guest, Policy::Data, &cuts);
        let manifest =
            Manifest::of([link(&summaries, (layout, 2), &mut random, &objects)]).unwrap();
        Totals { guest, objects, manifest }
    }

    fn stored_bytes(&self, streams: &[&str]) -> u64 {
        let sizes = self.manifest.sizes().into_iter();
        sizes.filter(|(name, _)| streams.contains(name)).map(|(_, bytes)| bytes).sum()
    }

    /// Answers as one part, and checks the answer.
    fn read(&self, query: &Query, strategy: Strategy, memory: usize) -> Reads {
        let (metered, mut blocks) = (Metered(&self.objects, Mutex::default()), Vec::new());
        let (all, sinks) = (Span::new(0, u64::MAX), &self.guest.history().outputs);
        let first = sinks[query.sinks.terms[0].events.first as usize].position.0;
        let part = Part { positions: first..u64::MAX, strategy, sources: all, sinks: all };
        read::answer(&self.manifest, query, &part, &metered, fixed(memory), &mut blocks).unwrap();
        let expected = canonical_text(&contrail_oracle::rows(query, |it| _ = self.guest.run(it)));
        assert!(!blocks.is_empty() && sets::to_text(&blocks).unwrap() == expected.as_bytes());
        let trips = metered.1.into_inner().unwrap();
        Reads { trips: trips.len() as u64, bytes: trips.iter().sum() }
    }
}

fn all_to_all() -> Query {
    Query { grain: Grain::Event, ..Query::default() }
}

/// Each total has inputs in nearly every block of events. In 128 KiB, where a round trip brings at most
/// 8 KiB, looking them up total by total would take 60,000 round trips.
#[test]
fn all_to_all_takes_few_round_trips_though_the_events_do_not_fit_in_memory() {
    let run = Totals::new(TALLIES, 100, 4);
    let late = Term { events: Range { first: 1800, last: u64::MAX }, ..Term::EVERYTHING };
    let last_part = Query { sinks: Selector { terms: vec![late] }, ..all_to_all() };
    for strategy in [Strategy::Backward, Strategy::Scan] {
        for (memory, most_trips) in [(128 << 10, 5000), (1 << 20, 100)] {
            let reads = run.read(&last_part, strategy, memory);
            assert!(reads.trips < most_trips, "{strategy:?} in {memory} bytes: {reads:?}");
        }
    }
}

#[test]
fn a_scan_reads_less_than_the_whole_graph_though_its_rows_take_many_batches() {
    for totals in [2, TALLIES] {
        let run = Totals::new(totals, 400, 40);
        let once =
            run.stored_bytes(&["lists", "lasting", "skeleton", "transient", "rows", "events"]);
        let reads = run.read(&all_to_all(), Strategy::Scan, 3 << 20);
        assert!(reads.bytes < once, "{totals} totals: {reads:?} of {once} bytes");
    }
}

#[test]
fn a_window_leaves_unread_the_unions_that_take_in_none_of_its_sources() {
    let run = Totals::new(TALLIES, 400, 40);
    let early = Term { events: Range { first: 10_000, last: 12_000 }, ..Term::EVERYTHING };
    let window = Query { sources: Selector { terms: vec![early] }, ..all_to_all() };
    let reads = run.read(&window, Strategy::Scan, 1 << 26);
    let unions = run.stored_bytes(&["lists", "lasting"]);
    assert!(reads.trips <= 12 && reads.bytes < unions / 4, "{reads:?} of {unions} bytes");
}

#[test]
fn a_late_window_crosses_bridges_in_place_of_the_segments_before_it() {
    let runs = [0, 100 << 10].map(|bytes| Totals::with_bridges(TALLIES, 400, 200, bytes));
    let events = |first, last| Selector {
        terms: vec![Term { events: Range { first, last }, ..Term::EVERYTHING }],
    };
    let outputs = runs[0].guest.history().outputs.len() as u64;
    let window = Query {
        sources: events(10_000, 12_000),
        sinks: events(outputs - 20, outputs),
        ..all_to_all()
    };
    let [plain, bridged] = runs.each_ref().map(|run| run.read(&window, Strategy::Scan, 1 << 26));
    assert!(
        runs[0].stored_bytes(&["bridges"]) == 0 && 2 * bridged.bytes < plain.bytes,
        "{bridged:?}, {plain:?}"
    );
}
