//! Flows through made-up systems of services, whose every step the oracle answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use contrail_api::{Big, Direction, Fate, Gaps, KnownSpan, LengthCounts, Lifetime};
use contrail_flows::{Demand, Flow, Outline, Scope, Service, Site, follow};
use contrail_machine::InstructionCount;
use contrail_query::sets::{self, Block};
use contrail_query::{Peers, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_recording::{
    Ending, Options, Recording, RecordingId, RetentionOrder, Saving, TrafficReader, record,
    record_and_save,
};
use contrail_testkit::{Byte, Guest, Mixing, Route, Socket, System};
use object_store::memory::InMemory;
use rand::{Rng, SeedableRng, rngs::StdRng};

const TO_LOG: Route = Route { channel: 1, slot: 0, mixing: Mixing::Forward };

/// The services, and the peers that are declared as outside. At first that is everybody.
struct Recorded(Vec<(Guest, Recording)>, Vec<Peers>);

impl Site for Recorded {
    type Error = anyhow::Error;

    fn open(&self, id: RecordingId) -> anyhow::Result<Recording> {
        Ok(self.0[self.place(id)].1.clone())
    }

    fn answer(
        &self,
        id: RecordingId,
        query: &Query,
        take: &mut dyn FnMut(&Block) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let rows = contrail_oracle::rows(query, |pass| _ = self.0[self.place(id)].0.run(pass));
        sets::from_text(canonical_text(&rows).as_bytes())?.iter().try_for_each(take)
    }

    fn may_have_expired_sources(&self, id: RecordingId, query: &Query) -> anyhow::Result<bool> {
        let (guest, recording) = &self.0[self.place(id)];
        let rows = pass(guest, &Query { sources: Selector::everything(), ..query.clone() });
        Ok(rows.iter().any(|row| row.sources[0].first < recording.start().input_bytes))
    }

    fn queries_at_once(&self) -> usize {
        2
    }
}

impl Recorded {
    /// Frequent checkpoints cut the index into many blocks.
    fn new(guests: Vec<Guest>) -> Recorded {
        let recorded = |guest: Guest| {
            let (store, options) = (Arc::new(InMemory::new()), Options::checkpoint_every(2000));
            let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
            let carry_on = &mut |_| ControlFlow::Continue(());
            let recording = record(store, &guest.elf, &mut traffic, &options, carry_on).unwrap();
            (guest, recording)
        };
        Recorded(guests.into_iter().map(recorded).collect(), Peers::everybody().into())
    }

    fn declare_only(&mut self, outside: &[&str]) {
        self.1 = outside.iter().map(|peers| peers.parse().unwrap()).collect();
    }

    /// Gives a service only the part of its run that `earlier` has.
    fn end_early(&mut self, service: usize, earlier: &Guest) {
        // A message that breaks off leaves the run unfinished.
        self.record_again(service, &[&earlier.traffic[..], &[0]].concat(), InstructionCount(0));
        assert_eq!(self.0[service].1.facts().end, Ending::CutShort);
    }

    fn expire_first_half(&mut self, service: usize) {
        let (guest, whole) = &self.0[service];
        let half = InstructionCount(whole.facts().instructions.0 / 2);
        self.record_again(service, &guest.traffic.clone(), half);
        assert!(self.0[service].1.start().inputs > 0);
    }

    fn record_again(&mut self, service: usize, traffic: &[u8], keep_from: InstructionCount) {
        let (store, saving) = (Arc::new(InMemory::new()), Saving::continuous(Box::new(|_| {})));
        let (saved, key_period) = (InstructionCount(u64::MAX), Default::default());
        saving.retention.set(Some(RetentionOrder { keep_from, saved, key_period }));
        let (mut traffic, options) =
            (TrafficReader::new(traffic).unwrap(), Options::checkpoint_every(200));
        let (elf, carry_on) = (&self.0[service].0.elf, &mut |_| ControlFlow::Continue(()));
        _ = record_and_save(store.clone(), elf, &mut traffic, &options, carry_on, saving);
        self.0[service].1 = futures::executor::block_on(Recording::open(store)).unwrap();
    }

    fn place(&self, id: RecordingId) -> usize {
        self.0.iter().position(|(_, recording)| recording.id() == id).unwrap()
    }

    fn follow(&self, start: usize, direction: Direction, query: Query, times: Range) -> Flow {
        let service = |(_, recording): &(_, Recording)| {
            let span = KnownSpan::of_recording(recording, Lifetime::default());
            let span = futures::executor::block_on(span).unwrap();
            Demand { direction, times, asked_at: u64::MAX }.service(recording.id(), span, None)
        };
        let (start, others) = (service(&self.0[start]), self.0.iter().map(service));
        let scope = Scope::new(direction, query.policy, times, start, others).unwrap();
        let scope = scope.with_outside(&self.1);
        let flow = follow(self, &scope, scope.first_query(query).unwrap()).unwrap();
        let outline = Outline::of(&flow, &scope, |id| self.open(id)).unwrap();
        let blocks = flow.to_blocks(&scope, &outline);
        let stored = Vec::from_iter(blocks.iter().flat_map(|it| it.bytes().to_vec()));
        let (stored_flow, stored_outline) = Flow::from_blocks(&scope, &stored).unwrap();
        assert_eq!(stored_flow, flow);
        assert_eq!(flow.parts_for_api().len(), flow.parts.len());
        assert_eq!(serde_json::json!(stored_outline), serde_json::json!(outline));
        flow
    }

    fn bytes(&self, flow: &Flow, is_wanted: impl Fn(Fate) -> bool) -> BTreeSet<Byte> {
        let mut bytes = BTreeSet::new();
        for part in flow.parts.iter().filter(|part| is_wanted(part.fate)) {
            let service = self.place(part.recording);
            let positions = part.runs.iter().flat_map(|run| run.first..=run.last);
            bytes.extend(positions.map(|position| Byte { service, position }));
        }
        bytes
    }

    /// How many bytes of each service have each fate, if all that came in on `socket` is followed.
    fn fates_of_sinks(&self, socket: Socket) -> Vec<(usize, Fate, u64)> {
        self.fates(&self.sinks_of(socket, Range::ALL))
    }

    /// For an unfinished run that is known to have been over by `time`.
    fn over_by(&self, service: usize, time: u64) -> Service {
        self.with_lifetime(service, Lifetime { over_by: Some(time), ..Lifetime::default() })
    }

    /// For an unfinished run whose name a later one took at `time`.
    fn replaced_at(&self, service: usize, time: u64) -> Service {
        self.with_lifetime(service, Lifetime { replaced_at: Some(time), ..Lifetime::default() })
    }

    fn with_lifetime(&self, service: usize, lifetime: Lifetime) -> Service {
        let recording = &self.0[service].1;
        let span = futures::executor::block_on(KnownSpan::of_recording(recording, lifetime));
        let demand = Demand { direction: Direction::Sinks, times: Range::ALL, asked_at: u64::MAX };
        demand.service(recording.id(), span.unwrap(), None)
    }

    /// Like `fates_of_sinks` for a socket of service 0, with only these `others`.
    fn fates_beside(&self, others: &[Service], socket: Socket) -> Vec<(usize, Fate, u64)> {
        let front = Service::new(self.0[0].1.id(), Range::ALL);
        let scope =
            Scope::new(Direction::Sinks, Policy::Data, Range::ALL, front, others.to_vec()).unwrap();
        let scope = scope.with_outside(&self.1);
        let query = scope.first_query(Query { sources: on(socket), ..Query::default() }).unwrap();
        self.fates(&follow(self, &scope, query).unwrap())
    }

    fn sinks_of(&self, socket: Socket, times: Range) -> Flow {
        let query = Query { sources: on(socket), ..Query::default() };
        self.follow(socket.service, Direction::Sinks, query, times)
    }

    /// The flow from `socket` must be complete, and equal the joined passes.
    fn check_sinks(&self, system: &System, socket: Socket) {
        let query = Query { sources: on(socket), ..Query::default() };
        let flow = self.sinks_of(socket, Range::ALL);
        let expected = system.joined_sinks(socket.service, &query, pass);
        assert_eq!(self.bytes(&flow, |fate| fate != Fate::Entered), expected);
        assert!(flow.is_complete());
    }

    fn fates(&self, flow: &Flow) -> Vec<(usize, Fate, u64)> {
        let mut counts = BTreeMap::new();
        for part in flow.parts.iter().filter(|part| part.fate != Fate::Entered) {
            let bytes: u64 = part.runs.iter().map(|run| run.last - run.first + 1).sum();
            *counts.entry((self.place(part.recording), part.fate)).or_default() += bytes;
        }
        counts.into_iter().map(|((service, fate), bytes)| (service, fate, bytes)).collect()
    }
}

fn pass(guest: &Guest, query: &Query) -> Vec<contrail_query::Row> {
    contrail_oracle::rows(query, |pass| _ = guest.run(pass))
}

fn on(socket: Socket) -> Selector {
    Selector {
        terms: vec![Term { channels: Range::only(socket.channel.into()), ..Term::EVERYTHING }],
    }
}

#[test]
fn random_systems_equal_their_sequential_passes_joined() {
    let (mut crossed, mut came_back) = (0, 0);
    for seed in 0..40 {
        let (system, mut random) = (System::random(seed), StdRng::seed_from_u64(seed));
        let site = Recorded::new(system.guests());
        for direction in [Direction::Sinks, Direction::Sources].repeat(3) {
            let start = random.random_range(0..site.0.len());
            let facts = site.0[start].1.facts();
            let count = if direction == Direction::Sinks { facts.inputs } else { facts.outputs };
            let first = random.random_range(0..count);
            let events = Range { first, last: first + random.random_range(0..20) };
            let bytes =
                Range { first: random.random_range(0..2), last: random.random_range(2..12) };
            let asked = Selector { terms: vec![Term { events, bytes, ..Term::EVERYTHING }] };
            let policy = Policy::ALL[random.random_range(0..2)];
            let query = match direction {
                Direction::Sinks => Query { sources: asked, policy, ..Query::default() },
                Direction::Sources => Query { sinks: asked, policy, ..Query::default() },
            };
            let expected = match direction {
                Direction::Sinks => system.joined_sinks(start, &query, pass),
                Direction::Sources => system.joined_sources(start, &query, pass),
            };
            let flow = site.follow(start, direction, query, Range::ALL);
            assert_eq!(site.bytes(&flow, |fate| fate != Fate::Entered), expected, "seed {seed}");
            let is_wired = |byte: &Byte| {
                let own_ends = system
                    .deliveries
                    .iter()
                    .map(|it| if direction == Direction::Sinks { it.sent } else { it.read });
                own_ends.into_iter().any(|own| own == *byte)
            };
            let wired = BTreeSet::from_iter(expected.into_iter().filter(is_wired));
            assert_eq!(site.bytes(&flow, |fate| fate == Fate::Crossed), wired, "seed {seed}");
            crossed += wired.len();
            let returns = |part: &&contrail_flows::Part| {
                part.into == Some(flow.recordings[0]) && part.recording != flow.recordings[0]
            };
            came_back += flow.parts.iter().filter(returns).count();
        }
    }
    assert!(
        crossed > 2000 && came_back > 20,
        "{crossed} bytes crossed, and {came_back} flows came back"
    );
}

/// A client's text goes from service 0 to the log of service 1, on a connection of its own.
fn pass_on(system: &mut System, port: u16, text: &[u8]) -> Socket {
    let client = system.accept(0, "192.0.2.1:4000");
    let [near, far] = system.connect(0, 1, port);
    system.receive(client, text, Route::to(near));
    system.read(far, text.len(), TO_LOG);
    client
}

#[test]
fn a_port_that_is_used_again_is_told_apart_by_its_time_its_bytes_or_its_order() {
    let mut system = System::with_services(2);
    let twins = [b"ping"; 2].map(|text| pass_on(&mut system, 5000, text));
    let distinct = pass_on(&mut system, 5000, b"pong!");
    system.wait(30);
    let late = pass_on(&mut system, 5000, b"ping");
    let site = Recorded::new(system.guests());
    for twin in twins {
        site.check_sinks(&system, twin);
    }
    assert_eq!(site.fates_of_sinks(distinct), [(0, Fate::Crossed, 5), (1, Fate::Ended, 5)]);
    assert_eq!(site.fates_of_sinks(late), [(0, Fate::Crossed, 4), (1, Fate::Ended, 4)]);
}

#[test]
fn a_connection_with_a_twin_on_its_own_side_is_ambiguous() {
    let (mut once, mut twice) = (System::with_services(2), System::with_services(2));
    pass_on(&mut once, 5000, b"ping");
    let [client, _] = [b"ping"; 2].map(|text| pass_on(&mut twice, 5000, text));
    let site = Recorded::new(vec![twice.guests().remove(0), once.guests().remove(1)]);
    assert_eq!(site.fates_of_sinks(client), [(0, Fate::Ambiguous, 4)]);
    assert!(!site.sinks_of(client, Range::ALL).is_complete());
}

#[test]
fn a_flow_leaves_where_the_other_end_is_unrecorded_lacks_its_bytes_or_has_others() {
    let [(system, client), (other, _)] = [b"price 17", b"price 18"].map(|text| {
        let mut system = System::with_services(2);
        let client = system.accept(0, "192.0.2.1:4000");
        let [near, far] = system.connect(0, 1, 5000);
        for part in [&b"hi"[..], text, b"unread"] {
            system.receive(client, part, Route::to(near));
        }
        system.read(far, 1, TO_LOG);
        system.read(far, 9, TO_LOG);
        (system, client)
    });
    for (backend, is_complete) in [(&system, true), (&other, false)] {
        let site = Recorded::new(vec![system.guests().remove(0), backend.guests().remove(1)]);
        assert_eq!(site.sinks_of(client, Range::ALL).is_complete(), is_complete);
    }
    let fates = |guests| Recorded::new(guests).fates_of_sinks(client);
    assert_eq!(fates(vec![system.guests().remove(0)]), [(0, Fate::Unrecorded, 16)]);
    assert_eq!(
        fates(system.guests()),
        [(0, Fate::Crossed, 10), (0, Fate::Missing, 6), (1, Fate::Ended, 10)]
    );
    assert_eq!(
        fates(vec![system.guests().remove(0), other.guests().remove(1)]),
        [(0, Fate::Crossed, 2), (0, Fate::Differs, 8), (0, Fate::Missing, 6), (1, Fate::Ended, 2)]
    );
}

#[test]
fn a_span_of_time_chooses_the_ends_and_not_the_way_to_them() {
    let mut system = System::with_services(2);
    let client = system.accept(0, "192.0.2.1:4000");
    let [near, far] = system.connect(0, 1, 5000);
    system.receive(client, b"abc", Route::to(near));
    let mut times = Vec::new();
    for _ in 0..3 {
        system.wait(100);
        times.push(system.now());
        system.read(far, 1, TO_LOG);
    }
    let (site, query) =
        (Recorded::new(system.guests()), Query { sources: on(client), ..Query::default() });
    let flow = site.follow(0, Direction::Sinks, query, Range { first: times[1], last: times[2] });
    assert_eq!(site.fates(&flow), [(0, Fate::Crossed, 3), (1, Fate::Ended, 1)]);
}

#[test]
fn a_flow_that_crosses_too_often_says_that_it_is_not_complete() {
    let mut system = System::with_services(2);
    let client = system.accept(0, "192.0.2.1:4000");
    let ends = system.connect(0, 1, 5000);
    system.receive(client, b"!", Route::to(ends[0]));
    for end in [ends[1], ends[0]].repeat(130) {
        system.read(end, 1, Route::to(end));
    }
    let (site, query) =
        (Recorded::new(system.guests()), Query { sources: on(client), ..Query::default() });
    let flow = site.follow(0, Direction::Sinks, query, Range::ALL);
    assert!(!flow.is_complete());
    assert_eq!(
        site.fates(&flow),
        [(0, Fate::Crossed, 128), (1, Fate::Crossed, 127), (1, Fate::NotFollowed, 1)]
    );
}

#[test]
fn a_flow_is_not_complete_where_an_unfinished_run_ends_before_its_connection_or_its_bytes() {
    let mut system = System::with_services(2);
    let stranger = system.accept(0, "192.0.2.9:4000");
    system.receive(stranger, b"echo", Route::to(stranger));
    system.wait(60);
    system.accept(1, "192.0.2.9:4001");
    let before_the_connection = system.guests().remove(1);
    let client = system.accept(0, "192.0.2.1:4000");
    let [near, far] = system.connect(0, 1, 5000);
    let before_the_bytes = system.guests().remove(1);
    system.receive(client, b"abc", Route::to(near));
    system.read(far, 3, Route::to(far));
    system.read(near, 3, Route::to(client));
    let mut site = Recorded::new(system.guests());
    for earlier in [before_the_connection, before_the_bytes] {
        site.end_early(1, &earlier);
        for (direction, query) in [
            (Direction::Sinks, Query { sources: on(client), ..Query::default() }),
            (Direction::Sources, Query { sinks: on(client), ..Query::default() }),
        ] {
            let flow = site.follow(0, direction, query, Range::ALL);
            assert!(!flow.is_complete());
            assert_eq!(site.fates(&flow), [(0, Fate::Unsaved, 3)]);
            assert_eq!(flow.recordings[1], site.0[1].1.id());
        }
        assert_eq!(site.fates_of_sinks(stranger), [(0, Fate::Unrecorded, 4)]);
    }
}

#[test]
fn a_run_that_has_been_silent_for_hours_leaves_only_connections_to_its_address_in_doubt() {
    let mut system = System::with_services(2);
    system.accept(1, "192.0.2.9:4001");
    let saved = system.guests().remove(1);
    system.wait(5 * 3600);
    let stranger = system.accept(0, "192.0.2.9:4000");
    system.receive(stranger, b"echo", Route::to(stranger));
    let client = pass_on(&mut system, 5000, b"abc");
    let mut site = Recorded::new(system.guests());
    site.end_early(1, &saved);
    assert_eq!(site.fates_of_sinks(client), [(0, Fate::Unsaved, 3)]);
    assert_eq!(site.fates_of_sinks(stranger), [(0, Fate::Unrecorded, 4)]);
}

#[test]
fn a_flow_is_not_complete_where_either_end_has_lost_the_opening_of_a_pooled_connection() {
    let mut system = System::with_services(2);
    let [near, far] = system.connect(0, 1, 5000);
    let clients = Vec::from_iter((0..20).map(|_| {
        system.wait(60);
        let client = system.accept(0, "192.0.2.1:4000");
        system.receive(client, b"abc", Route::to(near));
        system.read(far, 3, TO_LOG);
        client
    }));
    for trimmed in [0, 1] {
        let mut site = Recorded::new(system.guests());
        site.expire_first_half(trimmed);
        let query = Query { sources: on(clients[19]), ..Query::default() };
        let flow = site.follow(0, Direction::Sinks, query, Range::ALL);
        assert!(!flow.is_complete());
        assert_eq!(site.fates(&flow), [(0, Fate::Expired, 3)]);
        assert_eq!(flow.recordings.last(), Some(&site.0[trimmed].1.id()));
    }
}

#[test]
fn a_silent_run_is_in_doubt_at_an_address_that_it_had_only_in_its_middle() {
    let mut system = System::with_services(2);
    let chatter = |system: &mut System| {
        let client = system.accept(1, "192.0.2.9:4001");
        (0..2100).for_each(|_| system.receive(client, b".", TO_LOG));
    };
    chatter(&mut system);
    system.open(1, "open", "192.0.2.9:4002".parse().unwrap(), "10.9.9.9:80".parse().unwrap());
    chatter(&mut system);
    let saved = system.guests().remove(1);
    system.wait(5 * 3600);
    let client = system.accept(0, "10.9.9.9:4000");
    system.receive(client, b"echo", Route::to(client));
    let mut site = Recorded::new(system.guests());
    site.end_early(1, &saved);
    assert_eq!(site.fates_of_sinks(client), [(0, Fate::Unsaved, 4)]);
}

#[test]
fn a_flow_crosses_into_a_stalled_backend_and_back() {
    let mut system = System::with_services(2);
    pass_on(&mut system, 5000, b"card");
    system.wait(60);
    let client = system.accept(0, "192.0.2.1:4000");
    let [near, far] = system.connect_slowly(0, 1, 5000, 300);
    system.receive(client, b"card", Route::to(near));
    system.read(far, 4, Route::to(far));
    system.read(near, 4, Route::to(client));
    let site = Recorded::new(system.guests());
    site.check_sinks(&system, client);
    site.check_sinks(&system, far);
}

#[test]
fn a_listener_of_a_recorded_service_is_never_called_unrecorded() {
    let mut system = System::with_services(2);
    system.accept(1, "192.0.2.9:4001");
    let without_the_connection = system.guests().remove(1);
    let client = pass_on(&mut system, 5000, b"card");
    let site = Recorded::new(vec![system.guests().remove(0), without_the_connection]);
    assert_eq!(site.fates_of_sinks(client), [(0, Fate::Missing, 4)]);
    assert!(!site.sinks_of(client, Range::ALL).is_complete());
}

#[test]
fn a_flow_that_rests_in_an_unfinished_run_is_complete_only_up_to_what_that_has_saved() {
    let mut system = System::with_services(2);
    let (client, stored_at) = (pass_on(&mut system, 5000, b"card"), system.now());
    system.wait(60);
    pass_on(&mut system, 5001, b"other");
    for unfinished in [0, 1] {
        let mut site = Recorded::new(system.guests());
        site.end_early(unfinished, &system.guests()[unfinished]);
        assert!(!site.sinks_of(client, Range::ALL).is_complete());
        assert!(site.sinks_of(client, Range { first: 0, last: stored_at }).is_complete());
    }
}

#[test]
fn a_flow_back_into_a_run_whose_start_has_expired_is_complete_only_from_what_that_has_kept() {
    let mut system = System::with_services(2);
    let [near, far] = system.connect(0, 1, 5000);
    let feed = system.accept(0, "198.51.100.7:5000");
    system.receive(feed, b"9550", Route::to(near));
    system.read(far, 4, Route { slot: 1, ..TO_LOG });
    for port in 5001..5020 {
        system.wait(60);
        pass_on(&mut system, port, b"other");
    }
    let (asked_at, client) = (system.now(), system.accept(0, "192.0.2.1:4000"));
    let [near, far] = system.connect(0, 1, 5020);
    system.receive(client, b"tea?", Route::to(near));
    system.read(far, 4, Route { slot: 1, mixing: Mixing::Swap, ..Route::to(far) });
    system.read(near, 4, Route::to(client));
    let echoed = system.accept(0, "192.0.2.2:4000");
    let [near, far] = system.connect(0, 1, 5021);
    system.receive(echoed, b"echo", Route::to(near));
    system.read(far, 4, Route::to(far));
    system.read(near, 4, Route::to(echoed));
    for trimmed in [0, 1] {
        let mut site = Recorded::new(system.guests());
        site.expire_first_half(trimmed);
        let is_complete_from = |client, first| {
            let query = Query { sinks: on(client), ..Query::default() };
            site.follow(0, Direction::Sources, query, Range { first, last: u64::MAX }).is_complete()
        };
        assert!(!is_complete_from(client, 0) && is_complete_from(client, asked_at));
        assert!(is_complete_from(echoed, 0));
    }
}

#[test]
fn a_flow_that_is_computed_again_finds_the_gaps_that_were_stored() {
    let mut system = System::with_services(1);
    let client = system.accept(0, "192.0.2.1:4000");
    system.receive(client, b"echo", Route::to(client));
    let site = Recorded::new(system.guests());
    let gaps = Gaps { expired_before: Some(Big(1)), unsaved_after: None };
    let own = Service { gaps, ..Service::new(site.0[0].1.id(), Range::ALL) };
    let scope = Scope::new(Direction::Sources, Policy::Data, Range::ALL, own, []).unwrap();
    let cleared = follow(&site, &scope, scope.first_query(Query::default()).unwrap()).unwrap();
    let flows = [Flow { gaps: vec![(own.recording, gaps)], ..cleared.clone() }, cleared];
    let outline = |flow: &Flow| Outline::of(flow, &scope, |id| site.open(id)).unwrap();
    for [first, second] in [[&flows[0], &flows[1]], [&flows[1], &flows[0]]] {
        let stored = first.to_blocks(&scope, &outline(first));
        assert_ne!(second.to_blocks(&scope, &outline(second)), stored);
        assert!(
            second.clone().earlier_blocks(&scope, outline(second), |it| it == stored).is_some()
        );
    }
}

#[test]
fn a_run_that_serves_on_beside_its_successor_stays_in_doubt_at_its_own_addresses() {
    let mut system = System::with_services(2);
    system.accept(1, "192.0.2.9:4001");
    let (saved, replaced_at) = (system.guests().remove(1), system.now() + 1);
    system.wait(60);
    let [stranger, caller] = ["192.0.2.9:4000", "10.0.0.2:4000"].map(|peer| {
        let socket = system.accept(0, peer);
        system.receive(socket, b"echo", Route::to(socket));
        socket
    });
    let client = pass_on(&mut system, 5000, b"card");
    let mut site = Recorded::new(system.guests());
    site.end_early(1, &saved);
    let back = site.replaced_at(1, replaced_at);
    for (socket, fate) in
        [(client, Fate::Unsaved), (caller, Fate::Unsaved), (stranger, Fate::Unrecorded)]
    {
        assert_eq!(site.fates_beside(&[back], socket), [(0, fate, 4)]);
    }
}

/// Only the customers' network is declared as outside.
fn beside_customers(system: &System) -> Recorded {
    let mut site = Recorded::new(system.guests());
    site.declare_only(&["192.0.2.0/24"]);
    site
}

/// From service 0 to service 1, which sees it opened so many seconds later.
fn connect_through_translator(system: &mut System, stall: u64) -> [Socket; 2] {
    let address = |text: &str| text.parse().unwrap();
    let near = system.open(0, "connected", address("10.96.0.9:80"), address("10.0.0.1:5000"));
    system.wait(stall);
    [near, system.open(1, "open", address("10.0.0.254:61000"), address("10.0.0.2:7000"))]
}

#[test]
fn a_flow_through_an_address_translator_crosses_or_is_not_complete() {
    for (stall, first_use, arrived) in
        [(0, 0, b"card"), (300, 0, b"card"), (0, 7200, b"card"), (0, 0, b"cart")]
    {
        let mut system = System::with_services(2);
        system.accept(1, "192.0.2.9:4001");
        let [near, far] = connect_through_translator(&mut system, stall);
        system.wait(first_use);
        let client = system.accept(0, "192.0.2.1:4000");
        system.receive(client, b"card", Route::to(near));
        system.receive(far, arrived, TO_LOG);
        let site = beside_customers(&system);
        let sinks = on(Socket { channel: TO_LOG.channel, ..far });
        let back =
            site.follow(1, Direction::Sources, Query { sinks, ..Query::default() }, Range::ALL);
        for (service, flow) in [site.sinks_of(client, Range::ALL), back].into_iter().enumerate() {
            assert_eq!(site.fates(&flow), [(service, Fate::Unpaired, 4)], "{stall} {first_use}");
            assert!(!flow.is_complete());
        }
    }
}

/// The proxy dials the backend so many seconds late, and that serves others meanwhile.
fn flow_through_a_queue(seconds: u64) -> Flow {
    let (mut system, address) = (System::with_services(2), |text: &str| text.parse().unwrap());
    let client = system.accept(0, "192.0.2.1:4000");
    let near = system.open(0, "connected", address("10.96.0.9:80"), address("10.0.0.1:5000"));
    system.receive(client, b"card", Route::to(near));
    for _ in 0..seconds / 5 {
        system.wait(5);
        system.accept(1, "192.0.2.9:4001");
    }
    let far = system.accept(1, "10.0.0.254:61000");
    system.receive(far, b"card", TO_LOG);
    beside_customers(&system).sinks_of(client, Range::ALL)
}

#[test]
fn a_flow_is_not_complete_behind_a_proxy_that_kept_its_client_waiting() {
    assert!(!flow_through_a_queue(50).is_complete());
}

#[test]
fn a_flow_is_not_complete_behind_a_proxy_that_kept_its_client_waiting_for_minutes() {
    assert!(!flow_through_a_queue(300).is_complete());
}

/// Whether the flows forward and back are complete, if the backend's end is opened an hour after the
/// other. Each service has so many inputs in that hour.
fn are_complete_an_hour_apart(inputs: u64) -> [bool; 2] {
    let (mut system, address) = (System::with_services(2), |text: &str| text.parse().unwrap());
    let others = [0, 1].map(|service| system.accept(service, "192.0.2.9:4001"));
    let client = system.accept(0, "192.0.2.1:4000");
    let near = system.open(0, "connected", address("10.96.0.9:80"), address("10.0.0.1:5000"));
    system.receive(client, b"card", Route::to(near));
    for _ in 0..60 {
        system.wait(60);
        system.accept(1, "192.0.2.9:4002");
        others
            .repeat(inputs as usize / 60)
            .into_iter()
            .for_each(|it| system.receive(it, b".", Route::to(it)));
    }
    let far = system.accept(1, "10.0.0.254:61000");
    system.receive(far, b"card", TO_LOG);
    let (site, sinks) = (beside_customers(&system), on(Socket { channel: TO_LOG.channel, ..far }));
    let back = site.follow(1, Direction::Sources, Query { sinks, ..Query::default() }, Range::ALL);
    [site.sinks_of(client, Range::ALL).is_complete(), back.is_complete()]
}

#[test]
fn a_translated_connection_is_noticed_from_both_ends_though_they_are_an_hour_apart() {
    assert_eq!(are_complete_an_hour_apart(6000), [false; 2]);
}

#[test]
fn a_translated_connection_is_noticed_from_its_server_though_its_client_was_busy_meanwhile() {
    assert_eq!(are_complete_an_hour_apart(200_000), [false; 2]);
}

#[test]
fn a_flow_is_not_complete_where_a_service_reaches_itself_through_a_translator() {
    let (mut system, address) = (System::with_services(1), |text: &str| text.parse().unwrap());
    let client = system.accept(0, "192.0.2.1:4000");
    let near = system.open(0, "connected", address("10.96.0.9:80"), address("10.0.0.1:5000"));
    system.receive(client, b"card", Route::to(near));
    let far = system.accept(0, "10.0.0.254:61000");
    system.receive(far, b"card", TO_LOG);
    assert_eq!(beside_customers(&system).fates_of_sinks(client), [(0, Fate::Unpaired, 4)]);
}

#[test]
fn an_unpaired_peer_is_settled_only_by_a_declaration_that_has_it() {
    let mut system = System::with_services(1);
    let client = system.accept(0, "192.0.2.1:4001");
    let [peer, local] = ["192.0.2.7:80", "10.0.0.1:5001"].map(|text| text.parse().unwrap());
    let outside = system.open(0, "connected", peer, local);
    system.receive(client, b"card", Route::to(outside));
    let mut site = Recorded::new(system.guests());
    for (declared, fate) in [
        (&[][..], Fate::Unpaired),
        (&["192.0.2.1", "192.0.2.7:81", "::/0"], Fate::Unpaired),
        (&["192.0.2.7"], Fate::Unrecorded),
        (&["10.0.0.0/8", "192.0.2.7:80"], Fate::Unrecorded),
        (&["192.0.2.0/24"], Fate::Unrecorded),
    ] {
        site.declare_only(declared);
        let flow = site.sinks_of(client, Range::ALL);
        assert_eq!(site.fates(&flow), [(0, fate, 4)], "{declared:?}");
        assert_eq!(flow.is_complete(), fate == Fate::Unrecorded);
    }
}

#[test]
fn a_replaced_run_may_call_from_its_host_until_it_is_known_to_be_over() {
    let (mut system, stranger) = (System::with_services(2), "192.0.2.9:4001".parse().unwrap());
    system.open(1, "open", stranger, ([10, 0, 0, 2], 7000).into());
    let (saved, replaced_at) = (system.guests().remove(1), system.now() + 1);
    system.wait(60);
    system.accept(0, "192.0.2.9:4000");
    system.wait(5 * 3600);
    let caller = system.accept(0, "10.0.0.2:4000");
    system.receive(caller, b"echo", Route::to(caller));
    let mut site = Recorded::new(system.guests());
    site.end_early(1, &saved);
    let (replaced, over) = (site.replaced_at(1, replaced_at), site.over_by(1, replaced_at));
    assert_eq!(site.fates_beside(&[replaced], caller), [(0, Fate::Unsaved, 4)]);
    assert_eq!(site.fates_beside(&[over], caller), [(0, Fate::Unrecorded, 4)]);
}

#[test]
fn a_run_that_has_been_silent_for_hours_is_in_doubt_for_any_call_from_the_callees_own_host() {
    let mut system = System::with_services(2);
    system.accept(1, "192.0.2.9:4001");
    let saved = system.guests().remove(1);
    system.wait(5 * 3600);
    let callers = ["127.0.0.1:4000", "10.0.0.1:4000"].map(|peer| system.accept(0, peer));
    callers.into_iter().for_each(|caller| system.receive(caller, b"echo", Route::to(caller)));
    let mut site = Recorded::new(system.guests());
    site.end_early(1, &saved);
    assert_eq!(callers.map(|it| site.fates_of_sinks(it)), [[(0, Fate::Unsaved, 4)]; 2]);
}

#[test]
fn a_run_that_has_been_silent_for_hours_is_in_doubt_for_a_call_from_a_new_address() {
    let mut system = System::with_services(2);
    system.open(1, "open", "192.0.2.9:4001".parse().unwrap(), "10.9.9.9:80".parse().unwrap());
    let saved = system.guests().remove(1);
    system.wait(5 * 3600);
    let [_, caller] = system.connect(1, 0, 5000);
    let client = system.accept(0, "192.0.2.1:4000");
    system.receive(client, b"card", Route::to(caller));
    let mut site = Recorded::new(system.guests());
    site.end_early(1, &saved);
    site.declare_only(&["192.0.2.0/24"]);
    assert!(!site.sinks_of(client, Range::ALL).is_complete());
}

#[test]
fn a_client_that_was_accepted_after_a_run_ended_may_be_that_run_unless_another_came_between() {
    let mut system = System::with_services(2);
    system.accept(1, "192.0.2.9:4001");
    let (saved, killed_at) = (system.guests().remove(1), system.now() + 1);
    let [waiting, later] = [5000, 5001].map(|port| {
        system.wait(60);
        let socket = system.accept(0, &format!("10.0.0.2:{port}"));
        system.receive(socket, b"card", Route::to(socket));
        socket
    });
    let mut site = Recorded::new(system.guests());
    site.end_early(1, &saved);
    let back = site.over_by(1, killed_at);
    assert_eq!(site.fates_beside(&[back], waiting), [(0, Fate::Unsaved, 4)]);
    assert_eq!(site.fates_beside(&[back], later), [(0, Fate::Unrecorded, 4)]);
}

/// Opens the whole runs in place of the earlier lengths.
struct LaterLengths<'a> {
    earlier: &'a Recorded,
    whole: &'a Recorded,
}

impl LaterLengths<'_> {
    fn later(&self, id: RecordingId) -> RecordingId {
        self.whole.0[self.earlier.place(id)].1.id()
    }
}

impl Site for LaterLengths<'_> {
    type Error = anyhow::Error;

    fn open(&self, id: RecordingId) -> anyhow::Result<Recording> {
        self.whole.open(self.later(id))
    }

    fn answer(
        &self,
        id: RecordingId,
        query: &Query,
        take: &mut dyn FnMut(&Block) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.whole.answer(self.later(id), query, take)
    }

    fn may_have_expired_sources(&self, id: RecordingId, query: &Query) -> anyhow::Result<bool> {
        self.whole.may_have_expired_sources(self.later(id), query)
    }

    fn queries_at_once(&self) -> usize {
        1
    }
}

fn stored_blocks(site: &impl Site<Error = anyhow::Error>, scope: &Scope) -> Vec<Block> {
    let flow = follow(site, scope, scope.first_query(Query::default()).unwrap()).unwrap();
    flow.to_blocks(scope, &Outline::of(&flow, scope, |id| site.open(id)).unwrap())
}

#[test]
fn a_flow_has_the_same_bytes_on_later_lengths_of_its_runs() {
    let (mut system, mut moments) = (System::with_services(2), Vec::new());
    for port in [5000, 5000, 5001] {
        let client = system.accept(0, "192.0.2.1:4000");
        moments.push(system.guests());
        let [near, far] = system.connect(0, 1, port);
        system.receive(client, b"card", Route::to(near));
        moments.push(system.guests());
        system.read(far, 4, Route::to(far));
        system.read(near, 4, Route::to(client));
        moments.push(system.guests());
    }
    let whole = Recorded::new(system.guests());
    for (front, back) in moments.iter().flat_map(|front| moments.iter().map(move |it| (front, it)))
    {
        let mut earlier = Recorded::new(system.guests());
        for (service, guests) in [front, back].into_iter().enumerate() {
            earlier.end_early(service, &guests[service]);
            earlier.0[service].0.traffic.clone_from(&guests[service].traffic);
        }
        let services = [0, 1].map(|service| Service {
            counts: Some(LengthCounts::from(earlier.0[service].1.facts())),
            ..earlier.with_lifetime(service, Lifetime::default())
        });
        for direction in [Direction::Sinks, Direction::Sources] {
            let scope =
                Scope::new(direction, Policy::Data, Range::ALL, services[0], services).unwrap();
            let later = LaterLengths { earlier: &earlier, whole: &whole };
            assert_eq!(stored_blocks(&later, &scope), stored_blocks(&earlier, &scope));
        }
    }
}

#[test]
fn of_too_many_runs_a_flow_takes_the_nearest_and_says_where_that_ends_it() {
    let mut system = System::with_services(2);
    let early = pass_on(&mut system, 5000, b"early");
    system.wait(1000);
    let late = pass_on(&mut system, 5001, b"late");
    let site = Recorded::new(system.guests());
    let ends = |service: usize| site.0[service].1.manifest().times().unwrap();
    // They are never opened, since no connection that is followed is of their time.
    let crowd = |time: u64| {
        let run = |number: u16| {
            let mut id = [0; 32];
            id[..2].copy_from_slice(&number.to_le_bytes());
            Service::new(RecordingId(id), Range::only(time + u64::from(number)))
        };
        let back = Service::new(site.0[1].1.id(), Range { first: ends(1).0.0, last: ends(1).1.0 });
        Vec::from_iter((0..2 * contrail_flows::SERVICES_MAX as u16).map(run).chain([back]))
    };
    let others = crowd(ends(0).1.0 - 500_000_000_000);
    assert_eq!(site.fates_beside(&others[2000..], late), site.fates_of_sinks(late));
    let dialled = |socket| {
        let fates = site.fates_beside(&others, socket);
        Vec::from_iter(fates.into_iter().filter(|&(service, ..)| service == 0))
    };
    assert_eq!(dialled(early), [(0, Fate::Crossed, 5)]);
    assert_eq!(dialled(late), [(0, Fate::NotFollowed, 4)]);

    let (front, at_once) = (Service::new(site.0[0].1.id(), Range::ALL), crowd(0));
    assert!(Scope::new(Direction::Sinks, Policy::Data, Range::ALL, front, at_once).is_err());
}
