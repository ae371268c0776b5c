//! The lengths of a growing run share summaries and graphs, and each still has its own answers.

use std::{
    collections::BTreeSet,
    io,
    ops::ControlFlow,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use contrail_engine::{
    BlobId, Config, Engine, Failure, Goal, Library, NodeId, QueryId, Source, Stream, StreamId,
    StreamView, Streams, Tip, Transport,
};
use contrail_machine::InstructionCount;
use contrail_oracle::Plan;
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, canonical_text};
use contrail_recording::{
    Error, Lineage, MANIFEST_NAME, Messages, Notice, Options, Recording, RecordingId, Retention,
    RetentionOrder, Saving, Side, TrafficReader, record, record_and_save,
};
use contrail_testkit::{Guest, random_query};
use futures::{TryStreamExt, executor::block_on, future::join_all};
use object_store::{
    ObjectMeta, ObjectStore, ObjectStoreExt, memory::InMemory, prefix::PrefixStore,
};
use tokio::{
    sync::{Notify, watch},
    task::block_in_place,
    time::{sleep, timeout},
};

use crate::{answer, config, link, questions::state};

const INSTRUCTIONS: u64 = 20_000;
const LENGTHS_MIN: usize = 8;
const STREAM: StreamId = StreamId { run: [7; 32], policy: Policy::Data };

/// The lengths of one run, the shortest first, with their graphs.
struct Run {
    guest: Guest,
    lengths: Vec<Recording>,
    graphs: Arc<InMemory>,
    /// `None` unless the run is linked as a stream.
    tip: watch::Sender<Option<Tip>>,
    discards: Notify,
    /// What a reader that has lost its holds is shown, the last first.
    stale_tips: Mutex<Vec<Tip>>,
    is_catalog_away: AtomicBool,
}

impl Run {
    /// A recorder skips the lengths that fall due while it saves another, so some runs have too few.
    fn record(seed: u64) -> Arc<Run> {
        let runs = (0..).map(|attempt| Run::try_recording(seed << 32 | attempt, u64::MAX));
        runs.into_iter().find(|run| run.lengths.len() >= LENGTHS_MIN).unwrap().into()
    }

    /// Each length lists at least the last `kept` instructions.
    fn try_recording(seed: u64, kept: u64) -> Run {
        let (guest, store) = (
            Guest::random(seed, INSTRUCTIONS).with_random_look_ups(seed),
            Arc::new(InMemory::new()),
        );
        let (sender, saved) = mpsc::channel();
        let mut traffic = TrafficReader::new(io::Cursor::new(guest.traffic.clone())).unwrap();
        let messages = std::iter::from_fn(|| {
            std::thread::sleep(Duration::from_micros(200));
            traffic.read_message().unwrap()
        });
        let (source, retention) = (store.clone(), Retention::default());
        let advise = move |saved: InstructionCount| {
            let (keep_from, key_period) =
                (InstructionCount(saved.0.saturating_sub(kept)), Duration::ZERO);
            (kept < u64::MAX).then_some(RetentionOrder { keep_from, saved, key_period })
        };
        retention.set(advise(InstructionCount(0)));
        let order = retention.clone();
        let listener = move |_: Notice<'_>| {
            let length = block_on(Recording::open(Arc::new(source.fork()))).unwrap();
            order.set(advise(length.facts().instructions));
            sender.send(length).unwrap();
        };
        let map_instructions = 150.try_into().ok();
        let options = Options { map_instructions, ..Options::checkpoint_every(INSTRUCTIONS / 20) };
        let (traffic, go_on) = (&mut Messages::new(messages), &mut |_| ControlFlow::Continue(()));
        let saving = Saving { retention, ..Saving::continuous(Box::new(listener)) };
        record_and_save(store, &guest.elf, traffic, &options, go_on, saving).unwrap();
        let (graphs, tip, discards, stale_tips, is_catalog_away) = Default::default();
        Run {
            guest,
            lengths: saved.try_iter().collect(),
            graphs,
            tip,
            discards,
            stale_tips,
            is_catalog_away,
        }
    }

    fn start(self: &Arc<Run>, config: Config) -> Engine {
        let config = Config { cache_bytes: 1 << 30, ..config };
        Engine::start(NodeId(0), config, self.clone(), self.clone()).unwrap()
    }

    fn find(&self, id: RecordingId) -> &Recording {
        self.lengths.iter().find(|length| length.id() == id).unwrap()
    }

    fn check_catalog(&self) -> Result<(), Failure> {
        match self.is_catalog_away.load(Relaxed) {
            true => Err(Failure::Unavailable("the catalog is away".into())),
            false => Ok(()),
        }
    }

    fn last(&self) -> &Recording {
        self.lengths.last().unwrap()
    }

    async fn last_without_checkpoints(&self) -> Arc<Run> {
        let (last, store) = (self.last(), Arc::new(InMemory::new()));
        let mut chunks = last.manifest().chunks();
        chunks.retain(|chunk| !last.manifest().checkpoint_chunks().contains(chunk));
        for name in chunks.iter().map(|chunk| chunk.name()).chain([MANIFEST_NAME.into()]) {
            let object = last.store().get(&name.as_str().into()).await.unwrap();
            store.put(&name.into(), object.bytes().await.unwrap().into()).await.unwrap();
        }
        let (discards, stale_tips, is_catalog_away) = Default::default();
        Arc::new(Run {
            guest: self.guest.clone(),
            lengths: vec![Recording::open(store).await.unwrap()],
            graphs: self.graphs.clone(),
            tip: self.tip.clone(),
            discards,
            stale_tips,
            is_catalog_away,
        })
    }

    /// Publishes one tip after another, and deletes at once what those make needless.
    async fn follow(&self, engine: &Engine, stream: &mut Stream, goal: Goal) {
        stream.aim(goal);
        while !stream.is_at_rest() {
            let Ok(outcome) = timeout(Duration::from_millis(10), stream.advanced()).await else {
                continue;
            };
            outcome.unwrap();
            let advance = stream.take_advance().await;
            self.tip.send_replace(Some(advance.tip));
            engine.delete_from_stream(STREAM, &advance.needless).await.unwrap();
        }
    }

    async fn link_as_stream(&self, engine: &Engine, goal: Goal) {
        let tip = self.tip.borrow().clone().unwrap_or_default();
        self.follow(engine, &mut engine.stream(STREAM, tip, goal), goal).await;
    }

    async fn objects(&self) -> Vec<ObjectMeta> {
        self.graphs.list(None).try_collect().await.unwrap()
    }
}

#[async_trait]
impl Streams for Run {
    async fn view(&self, id: StreamId, _: InstructionCount) -> Result<Option<StreamView>, Failure> {
        self.check_catalog()?;
        let view = |tip: Tip| {
            let (root, revision) = (tip.root().cloned(), tip.span().end.0 as i64);
            StreamView { root, generation: 0, revision, can_grow: true, hold: Arc::new(()) }
        };
        let stale = self.stale_tips.lock().unwrap().last().cloned();
        Ok(stale.or(self.tip.borrow().clone()).filter(|_| id == STREAM).map(view))
    }

    async fn await_tip(&self, _: StreamId, _: RecordingId, end: InstructionCount) {
        let has_come = |tip: &Option<Tip>| tip.as_ref().is_none_or(|tip| tip.span().end >= end);
        _ = self.tip.subscribe().wait_for(has_come).await;
    }

    async fn report_unreadable(&self, _: StreamId, view: &StreamView) -> Result<(), Failure> {
        let is_replaced = self.tip.borrow().as_ref().and_then(Tip::root) != view.root.as_ref();
        if self.stale_tips.lock().unwrap().pop().is_none() && !is_replaced {
            self.tip.send_replace(None);
            self.discards.notify_one();
        }
        Ok(())
    }
}

fn goal(length: &Recording) -> Goal {
    Goal {
        length: length.id().0,
        span: length.span(),
        kept_from: InstructionCount(0),
        recorded_bytes_per_instruction: 1.0,
        seconds_per_instruction: 0.0,
        is_awaited: false,
        is_last: true,
    }
}

#[async_trait]
impl Library for Run {
    async fn open(&self, id: RecordingId, _: contrail_engine::Asker) -> Result<Recording, Error> {
        Ok(self.find(id).clone())
    }

    async fn lineage(&self, id: RecordingId) -> Result<Option<Lineage>, Failure> {
        Ok(Some(Lineage { run: STREAM.run, start: self.find(id).span().start }))
    }

    fn streams(&self) -> Option<&dyn Streams> {
        Some(self)
    }

    fn graph_store(&self, id: RecordingId) -> Option<Arc<dyn ObjectStore>> {
        Some(Arc::new(PrefixStore::new(self.graphs.clone(), id.to_string())))
    }
}

#[async_trait]
impl Transport for Run {
    fn send(&self, _: NodeId, _: Bytes, _: BTreeSet<NodeId>) {
        unreachable!("there are no other nodes");
    }

    async fn read_blob(
        &self,
        _: NodeId,
        _: BlobId,
        _: Option<u32>,
        _: u64,
    ) -> io::Result<Option<Bytes>> {
        unreachable!("there are no other nodes");
    }
}

/// Returns whether the answer came from a graph.
async fn check(engine: &Engine, length: &Recording, query: &Query) -> bool {
    let (text, reads_graph) = answer(engine, rand::random(), length, query).await;
    let (plan, mut expected) = (Plan::new(length, query).await.unwrap(), String::new());
    let mut gather = |rows: &[_], _| {
        expected += &canonical_text(rows);
        ControlFlow::Continue(())
    };
    block_in_place(|| plan.run(1 << 30, &mut gather)).unwrap();
    assert!(text == expected, "{:?}: {}", length.facts(), query.to_json());
    reads_graph
}

/// The first query leaves summaries that pass over the ends of the shorter lengths.
#[tokio::test(flavor = "multi_thread")]
async fn queries_and_links_of_all_lengths_at_once_give_each_its_own_answer() {
    for seed in 0..6 {
        let run = Run::record(seed);
        let engine = run.start(config(2, (seed % 2 == 1).then_some(3333)));
        let (history, everything) = (run.guest.history(), Query::default());
        check(&engine, run.last(), &everything).await;
        let ask = async |(number, length): (u64, &Recording)| {
            let random = random_query(seed << 8 | number, &history);
            check(&engine, length, &everything).await;
            check(&engine, length, &Query { policy: everything.policy, ..random }).await;
        };
        for some in run.lengths.rchunks(3) {
            join_all((0..).zip(some).map(ask)).await;
        }
        for some in run.lengths.rchunks(2).take(2) {
            join_all(some.iter().map(|length| link(&engine, length, everything.policy))).await;
            join_all((0..).zip(some).map(ask)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_length_is_answered_from_a_stream_that_has_gone_past_it() {
    for seed in 0..6 {
        let run = Run::record(seed);
        let (engine, history) = (run.start(config(2, Some(300))), run.guest.history());
        let goal = |length| Goal { is_awaited: seed % 2 == 0, ..goal(length) };
        let mut stream = engine.stream(STREAM, Tip::default(), goal(&run.lengths[0]));
        for (number, length) in run.lengths.iter().enumerate().skip(1).step_by(3) {
            run.follow(&engine, &mut stream, goal(length)).await;
            for (salt, earlier) in (0..).zip(&run.lengths[number.saturating_sub(2)..=number]) {
                let random = random_query(seed << 16 | (number as u64) << 4 | salt, &history);
                check(&engine, earlier, &Query { policy: STREAM.policy, ..random }).await;
                check(&engine, earlier, &Query::default()).await;
            }
        }
        run.follow(&engine, &mut stream, goal(run.last())).await;
        assert!(check(&engine, run.last(), &Query::default()).await);
        assert_eq!(engine.statistics().instructions_logged, 0, "no query has replayed anything");
    }
}

/// A follower that nobody waits for looks ahead, and leaves out the names that only branches read.
#[tokio::test(flavor = "multi_thread")]
async fn questions_about_the_state_and_branches_are_answered_from_a_stream() {
    for seed in 0..6 {
        let run = Run::record(seed);
        let (engine, length) = (run.start(config(2, Some(300))), run.last());
        let linked = &run.lengths[run.lengths.len() - 2];
        run.link_as_stream(&engine, Goal { is_awaited: seed % 3 == 0, ..goal(linked) }).await;
        let (end, mut read_graph) = (length.facts().instructions.0, 0);
        for first in (1..=12).map(|step| end * step / 12) {
            for observed in [state(first), Observed::branches(Range { first, last: first + 200 })] {
                let query = Query { observed, ..Query::default() };
                read_graph += usize::from(check(&engine, length, &query).await);
            }
        }
        assert!(read_graph >= 12, "only {read_graph} questions read the graph");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_is_ahead_of_the_follower_waits_for_its_graph() {
    let run = Run::record(1);
    let engine = run.start(config(2, Some(2000)));
    run.link_as_stream(&engine, goal(&run.lengths[1])).await;
    let follow = async {
        while run.tip.receiver_count() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        run.link_as_stream(&engine, goal(run.last())).await;
    };
    let everything = Query::default();
    assert!(tokio::join!(check(&engine, run.last(), &everything), follow).0);
    assert_eq!(engine.statistics().instructions_logged, 0);
}

/// Those that are admitted, of sixty users who ask at once about a length that the follower has yet to reach.
async fn burst(engine: &Engine, length: &Recording, query: &Query) -> Vec<contrail_engine::Run> {
    let ask = async |user: u8| {
        let (engine, id) = (engine.for_user(&user.to_string()), QueryId(rand::random()));
        let verdict = engine.admit(id, length.id(), query.clone(), Source::GraphIfLinked).await;
        verdict.inspect_err(|refusal| assert_eq!(*refusal, Failure::Busy)).ok()
    };
    join_all((0..60).map(ask)).await.into_iter().flatten().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_that_wait_for_the_follower_are_judged_and_charged_as_the_reads_they_become() {
    let is_busy = |run: &Arc<Run>| run.last().facts().inputs.min(run.last().facts().outputs) > 64;
    let run = (0..).map(Run::record).find(is_busy).unwrap();
    let engine = run.start(config(2, Some(2000)));
    run.link_as_stream(&engine, goal(&run.lengths[0])).await;

    let wide = burst(&engine, run.last(), &Query::default()).await;
    assert!((1..=8).contains(&wide.len()), "{} wide queries were admitted", wide.len());
    let last = run.last().facts().outputs - 1;
    let about_last = format!(r#"{{"sinks": [{{"events": [{last}, {last}]}}]}}"#);
    let narrow =
        burst(&engine, run.last(), &Query::from_json(about_last.as_bytes()).unwrap()).await;
    assert_eq!(narrow.len(), 60);

    run.link_as_stream(&engine, goal(run.last())).await;
    for mut admitted in wide.into_iter().chain(narrow) {
        assert!(admitted.share() > 0.0);
        while admitted.next().await.unwrap().is_some() {}
        assert!(admitted.monitor().reads_graph());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_node_goes_on_from_a_tip_and_deletes_what_was_never_published() {
    let run = Run::record(2);
    let (first, middle) = (run.start(config(2, Some(500))), &run.lengths[run.lengths.len() / 2]);
    run.link_as_stream(&first, goal(middle)).await;
    let published = run.objects().await;
    let mut lost = first.stream(STREAM, run.tip.borrow().clone().unwrap(), goal(run.last()));
    while run.objects().await.len() == published.len() {
        lost.advanced().await.unwrap();
        lost.take_advance().await;
    }
    drop(lost);
    first.shut_down().await;

    let second = run.start(config(2, Some(700)));
    run.link_as_stream(&second, goal(middle)).await;
    assert_eq!(run.objects().await.len(), published.len());
    run.link_as_stream(&second, goal(run.last())).await;
    assert!(check(&second, run.last(), &Query::default()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_far_behind_gives_its_backlog_to_waves() {
    for seed in 0..4 {
        let run = Run::record(seed);
        let engine = run.start(config(4, Some(150)));
        run.link_as_stream(&engine, goal(run.last())).await;
        assert!(check(&engine, run.last(), &Query::default()).await);
        assert!(engine.statistics().tasks["solve"].count > 1);
    }
}

/// Among the jobs of the run's first start, a wave would have their planner cut their epochs by its own length.
#[tokio::test(flavor = "multi_thread")]
async fn waves_share_their_summaries_with_the_lengths_that_have_their_start() {
    for (_, run) in runs_that_lose_inputs().take(3) {
        let (engine, last) = (run.start(config(4, Some(150))), run.last());
        run.link_as_stream(&engine, Goal { kept_from: last.span().start, ..goal(last) }).await;
        let by_waves = engine.statistics().instructions_logged;
        assert!(by_waves > 0);
        run.tip.send_replace(None);
        assert!(!check(&engine, last, &Query::default()).await);
        let again = engine.statistics().instructions_logged - by_waves;
        // The follower itself links a rest of under twelve epochs, and leaves no summaries of that.
        assert!(again < 12 * 150, "{again} instructions were logged beside the waves' {by_waves}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_has_lost_its_objects_is_discarded_and_costs_no_answer() {
    let run = Run::record(3);
    let engine = run.start(config(2, Some(2000)));
    run.link_as_stream(&engine, goal(run.last())).await;
    for object in run.objects().await.iter().filter(|it| it.location.filename() == Some("0")) {
        run.graphs.delete(&object.location).await.unwrap();
    }
    engine.forget_cached();
    assert!(!check(&engine, run.last(), &Query::default()).await);
    run.discards.notified().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_whose_roots_keep_being_deleted_reads_the_newest_and_discards_nothing() {
    let run = Run::record(3);
    let (engine, mut stale_tips) = (run.start(config(2, Some(2000))), Vec::new());
    let lengths = &run.lengths[run.lengths.len() - 5..];
    for length in lengths {
        stale_tips.extend(run.tip.borrow().clone());
        run.link_as_stream(&engine, goal(length)).await;
    }
    *run.stale_tips.lock().unwrap() = stale_tips;
    assert!(check(&run.start(config(2, None)), &lengths[0], &Query::default()).await);
    assert!(run.tip.borrow().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_does_not_replay_a_linked_run_for_a_failed_read_of_its_tip() {
    let run = Run::record(3);
    let engine = run.start(config(2, Some(2000)));
    run.link_as_stream(&engine, goal(run.last())).await;
    run.is_catalog_away.store(true, Relaxed);
    let verdict =
        engine.admit(QueryId(1), run.last().id(), Query::default(), Source::GraphIfLinked);
    assert!(matches!(verdict.await, Err(Failure::Unavailable(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_follows_a_query_on_a_length_that_begins_before_its_runs_graph() {
    let (_, run) = runs_that_lose_inputs().next().unwrap();
    let engine = run.start(Config { scout_from_instructions: u64::MAX, ..config(2, Some(2000)) });
    run.link_as_stream(&engine, goal(run.last())).await;
    let mut replayed = 0;
    for length in &run.lengths {
        let (id, source) = (QueryId(rand::random()), Source::GraphIfLinked);
        let mut query = engine.admit(id, length.id(), Query::default(), source).await.unwrap();
        while query.next().await.unwrap().is_some() {}
        if !query.is_lookup() && !query.monitor().reads_graph() {
            assert_eq!(query.missing_graph(), Some(length.id()));
            replayed += 1;
        }
    }
    assert!(replayed > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_length_is_answered_though_its_folder_has_grown_since_it_was_opened() {
    let run = block_in_place(|| Run::record(0));
    let (opened, newest) = (&run.lengths[1], run.last());
    let query = Query::from_json(br#"{"policy": "table"}"#).unwrap();
    let ask = async || {
        let engine = Engine::local(config(2, None), opened.clone(), None).unwrap();
        answer(&engine, 0, opened, &query).await.0
    };
    let before = ask().await;
    let chunks = newest.manifest().chunks().into_iter().map(|chunk| chunk.name());
    for name in chunks.chain([MANIFEST_NAME.into()]) {
        let object = newest.store().get(&name.as_str().into()).await.unwrap();
        opened.store().put(&name.into(), object.bytes().await.unwrap().into()).await.unwrap();
    }
    assert_eq!(ask().await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_length_without_its_start_answers_as_the_whole_run_does_with_both_ends_clipped() {
    for (seed, run) in runs_that_lose_inputs().take(6) {
        let options = Options::default();
        let traffic = &mut TrafficReader::new(&run.guest.traffic[..]).unwrap();
        let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
        let whole =
            block_in_place(|| record(store, &run.guest.elf, traffic, &options, go_on)).unwrap();
        let scout_from_instructions = if seed % 3 == 0 { u64::MAX } else { 0 };
        let own = Config { scout_from_instructions, ..config(2, (seed % 2 == 1).then_some(3333)) };
        let (engine, history) = (run.start(own), run.guest.history());
        let plain = Engine::local(config(2, None), whole.clone(), None).unwrap();
        // An earlier length leaves summaries that pass over the later start.
        check(&engine, &run.lengths[run.lengths.len() / 2], &Query::default()).await;

        let last = run.lengths.last().unwrap();
        let (start, end) = (last.span().start.0, last.span().end.0);
        let mut queries =
            Vec::from_iter((0..6).map(|number| random_query(seed << 8 | number, &history)));
        let state = |at| Observed::state(InstructionCount(at), &[Range::ALL], &[Range::ALL]);
        let branches = Observed::branches(Range::ALL);
        let kinds =
            [Observed::Outputs, state(0), state(start), state(start + 1), state(end), branches];
        queries.extend(kinds.map(|observed| Query { observed, ..Query::default() }));
        for is_linked in [false, true] {
            for query in &queries {
                if is_linked {
                    link(&engine, last, query.policy).await;
                }
                check(&engine, last, query).await;
                let mut clipped = query.clone();
                last.clip(&mut clipped);
                let expected = answer(&plain, rand::random(), &whole, &clipped).await.0;
                assert!(answer(&engine, rand::random(), last, query).await.0 == expected);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_answers_each_length_from_its_own_start_whatever_it_still_has_before_that() {
    for (seed, run) in runs_that_lose_inputs().take(4) {
        let (engine, history) = (run.start(config(2, Some(300))), run.guest.history());
        // One follower has been there all along, and another begins when the start has gone.
        let first = if seed % 2 == 0 { 0 } else { run.lengths.len() - 2 };
        for (number, length) in run.lengths.iter().enumerate().skip(first) {
            let kept_from = run.lengths[number.saturating_sub(2)].span().start;
            run.link_as_stream(&engine, Goal { kept_from, ..goal(length) }).await;
            let random = random_query(seed << 8 | number as u64, &history);
            check(&engine, length, &Query { policy: STREAM.policy, ..random }).await;
            let reads_graph = check(&engine, length, &Query::default()).await;
            assert!(reads_graph || length.id() != run.last().id());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_graph_tells_with_no_replay_whether_an_output_has_expired_sources() {
    // For each way of linking, how many outputs were cleared, and how many did have such a source.
    let mut counts = [[0; 2]; 3];
    for (number, (_, run)) in runs_that_lose_inputs().enumerate() {
        let (engine, last, way) = (run.start(config(2, Some(300))), run.last(), number % 3);
        // One follower has been there all along, and another begins when the start has gone.
        let first = [0, run.lengths.len() - 2, run.lengths.len()][way];
        for length in &run.lengths[first..] {
            let goal = Goal { kept_from: length.span().start, ..goal(length) };
            run.link_as_stream(&run.start(config(2, Some(300))), goal).await;
        }
        if way == 2 {
            link(&engine, last, STREAM.policy).await;
        }
        let unable_to_replay = run.last_without_checkpoints().await.start(config(2, None));
        let all = Query { policy: STREAM.policy, grain: Grain::Event, ..Query::default() };
        let rows = contrail_oracle::rows(&all, |pass| _ = run.guest.run(pass));
        for output in (last.start().outputs..last.facts().outputs).rev().take(20) {
            let term = Term { events: Range::only(output), ..Term::EVERYTHING };
            let query = Query { sinks: Selector { terms: vec![term] }, ..all.clone() };
            let ask = async |engine: &Engine, source| {
                engine.may_have_expired_sources(last.id(), &query, source).await.unwrap()
            };
            let row = rows.iter().find(|row| row.sink == output);
            let truth = row.is_some_and(|row| row.sources[0].first < last.start().inputs);
            let linked = ask(&unable_to_replay, Source::GraphIfLinked).await;
            let cold = ask(&engine, Source::Replay).await;
            assert!(
                [truth, linked, cold].is_sorted(),
                "{number}, {output}: {truth} {linked} {cold}"
            );
            counts[way][usize::from(truth)] += usize::from(truth == linked);
        }
        if number >= 9 && counts.as_flattened().iter().all(|&count| count > 0) {
            return;
        }
        assert!(number < 200, "{counts:?}");
    }
}

fn runs_that_lose_inputs() -> impl Iterator<Item = (u64, Arc<Run>)> {
    let runs = (0..).map(|seed| (seed, Arc::new(Run::try_recording(seed, INSTRUCTIONS / 4))));
    runs.filter(|(_, run)| {
        let has_lost_inputs = run.last().start().inputs > 0;
        let events =
            |side| Vec::from_iter(run.last().outlines(side).map(|block| block.instructions));
        let (inputs, outputs) = (events(Side::Inputs), events(Side::Outputs));
        has_lost_inputs && inputs.first().zip(outputs.last()).is_some_and(|(a, b)| a.first < b.last)
    })
}
