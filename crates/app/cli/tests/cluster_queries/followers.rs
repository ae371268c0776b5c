//! Growing runs are linked as they arrive, whatever happens to their followers.

use std::cell::Cell;
use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use contrail_api::{
    Big, ClaimChoice, ExplanationRequest, Follower, Graph, GraphState, NewUpload, QueryStatus,
    Warmth,
};
use contrail_client::{Client, Destination};
use contrail_engine::Launcher;
use contrail_etcd::{Lease, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_machine::{Cpu, InstructionCount, Received, Span};
use contrail_query::{Grain, Policy, Query, Range, Row, Selector, Term};
use contrail_recording::{
    MANIFEST_NAME, Notice, Options, Recording, Retention, RetentionOrder, Saving, Traffic,
    TrafficError, record_and_save,
};
use contrail_settings::Limits;
use contrail_store::Gateways;
use contrail_workload::{Generator, Guest, Workload};
use futures::TryStreamExt;
use futures::executor::block_on;
use object_store::memory::InMemory;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::task::block_in_place;

use crate::access::connect_to_etcd;
use crate::greedy_users::metric;
use crate::harness::{NodeTask, Site, assert_answer, ended, eventually, oracle};
use crate::rollbacks::{Snapshot, await_migration};
use crate::shares::user;

const INSTRUCTIONS: u64 = 40_000_000;
const CHECKPOINTS: u64 = 40;

/// A run of the routing server, whose lengths reach the cluster when the test says.
pub(crate) struct GrowingRun {
    lengths: Vec<Recording>,
    destination: Destination,
    sent: HashSet<String>,
}

/// Traffic that waits until each checkpoint's length is saved. A recorder would otherwise skip the
/// lengths that fall due while it saves another.
struct PacedTraffic<T> {
    traffic: T,
    saves: mpsc::Receiver<Recording>,
    lengths: Vec<Recording>,
}

impl<T: Traffic> Traffic for PacedTraffic<T> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        let checkpoints_passed =
            cpu.instructions.0.saturating_sub(1) / (INSTRUCTIONS / CHECKPOINTS);
        while (self.lengths.len() as u64) < checkpoints_passed {
            self.lengths.push(self.saves.recv().unwrap());
        }
        self.traffic.receive(cpu, capacity)
    }

    fn finish(&mut self) -> Result<(), TrafficError> {
        self.traffic.finish()
    }
}

impl GrowingRun {
    pub(crate) async fn begin(site: &Site) -> GrowingRun {
        GrowingRun::begin_keeping(site, None).await
    }

    /// Each length lists only about its last `kept` instructions. The cluster keeps them all, as under a hold.
    async fn begin_keeping(site: &Site, kept: Option<u64>) -> GrowingRun {
        let workload = Workload::new(Guest::Routing, InstructionCount(INSTRUCTIONS), 1).unwrap();
        let (store, (saved, saves)) = (Arc::new(InMemory::new()), mpsc::channel());
        let (source, retention) = (store.clone(), Retention::default());
        let order = retention.clone();
        let listener = move |_: Notice<'_>| {
            let length = block_on(Recording::open(Arc::new(source.fork()))).unwrap();
            let end = length.facts().instructions;
            order.set(kept.map(|kept| RetentionOrder {
                keep_from: InstructionCount(end.0.saturating_sub(kept)),
                saved: end,
                key_period: Duration::ZERO,
            }));
            saved.send(length).unwrap();
        };
        let saving = Saving { retention, ..Saving::continuous(Box::new(listener)) };
        let options = Options::checkpoint_every(INSTRUCTIONS / CHECKPOINTS);
        let traffic = Generator::new(workload, None::<Vec<u8>>).unwrap();
        let mut paced = PacedTraffic { traffic, saves, lengths: Vec::new() };
        let go_on = &mut |_| ControlFlow::Continue(());
        let elf = Guest::Routing.elf();
        block_in_place(|| record_and_save(store, elf, &mut paced, &options, go_on, saving))
            .unwrap();
        paced.lengths.extend(paced.saves.try_iter());
        GrowingRun::of(site, "routing", paced.lengths).await
    }

    async fn of(site: &Site, name: &str, lengths: Vec<Recording>) -> GrowingRun {
        let upload = NewUpload { name: name.into(), ..NewUpload::default() };
        let destination = site.client.streamed_upload(&upload).await.unwrap();
        GrowingRun { lengths, destination, sent: HashSet::new() }
    }

    /// Saves one length after another, as a run must whose start moves, and returns the first that `is_last`.
    async fn grow_until(&mut self, is_last: impl Fn(Span) -> bool) -> Recording {
        loop {
            let length = self.lengths.remove(0);
            if is_last(self.save(length.clone()).await.span()) {
                return length;
            }
        }
    }

    /// Saves the first length that has so many tenths of the run.
    pub(crate) async fn grow_to(&mut self, tenths: u64) -> Recording {
        let is_long_enough =
            |length: &&Recording| length.facts().instructions.0 >= INSTRUCTIONS / 10 * tenths;
        let length = if tenths < 10 {
            self.lengths.iter().find(is_long_enough)
        } else {
            self.lengths.last()
        };
        self.save(length.unwrap().clone()).await
    }

    async fn save(&mut self, length: Recording) -> Recording {
        let chunks = length.manifest().chunks().into_iter().map(|chunk| chunk.name());
        for name in
            chunks.filter(|name| self.sent.insert(name.clone())).chain([MANIFEST_NAME.into()])
        {
            let bytes =
                length.store().get(&name.as_str().into()).await.unwrap().bytes().await.unwrap();
            self.destination.store.put(&name.into(), bytes.into()).await.unwrap();
        }
        length
    }
}

/// Checks all flows of the length, and says how they were found.
async fn ask(site: &Site, length: &Recording, policy: Policy) -> Warmth {
    check_flows(&site.client, length, policy).await.progress.unwrap().warmth
}

async fn check_flows(client: &Client, length: &Recording, policy: Policy) -> QueryStatus {
    let query = Query { policy, grain: Grain::Event, ..Query::default() };
    let id = client.submit(&length.id().to_string(), &query).await.unwrap().id;
    assert_answer(client, &id, &oracle(length, &query).await).await;
    ended(client, &id).await
}

async fn assert_read_from_graph(site: &Site, length: &Recording, policy: Policy) {
    let is_linked = async || {
        let status = check_flows(&site.client, length, policy).await;
        (status.progress.unwrap().warmth == Warmth::Linked, status.coordinator)
    };
    let what = format!("the graph answers for {:?}", length.span());
    site.holds_but_for_an_outage(&what, is_linked).await;
}

async fn graph_of(client: &Client, length: &Recording) -> Graph {
    let mut graphs = client.graphs(length.id()).await.unwrap().graphs.into_iter();
    graphs.find(|graph| graph.policy == Policy::Table.name()).unwrap()
}

async fn follower(site: &Site, policy: Policy) -> Option<Follower> {
    let followers = site.client.followers().await.unwrap();
    followers.into_iter().find(|follower| follower.policy == policy.name())
}

pub(crate) async fn await_linked(site: &Site, length: &Recording, policy: Policy) -> Follower {
    let has_length = |follower: Follower| follower.linked_until.0 >= length.facts().instructions.0;
    eventually("the length is linked", async || {
        follower(site, policy).await.is_some_and(has_length)
    })
    .await;
    follower(site, policy).await.unwrap()
}

/// A run has no follower for a moment whenever that loses its lease.
async fn await_followers_node(site: &Site, linked: &Recording) -> String {
    await_linked(site, linked, Policy::Table).await;
    let found = OnceLock::new();
    eventually("the run has a follower", async || {
        let node = follower(site, Policy::Table).await.unwrap().node;
        node.is_some_and(|node| found.set(node).is_ok())
    })
    .await;
    found.into_inner().unwrap()
}

async fn derived_objects(store: &Gateways) -> Vec<ObjectMeta> {
    store.list(Some(&"derived".into())).try_collect().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_growing_run_is_linked_by_default_and_outlives_its_followers() {
    let site = Site::start(3).await;
    let mut run = GrowingRun::begin(&site).await;
    let first = run.grow_to(2).await;
    assert_read_from_graph(&site, &first, Policy::Table).await;
    // It does not say so while the follower has lost its lease.
    let is_listed =
        async || site.ok("recordings", "").await.contains("(table: linked as it arrives");
    eventually("the list tells of the follower", is_listed).await;
    let stranger = site.through_as(0, &site.token_for("eve").await.secret);
    site.client.set_readers(first.id(), &ClaimChoice::default(), &[]).await.unwrap();
    assert_eq!(stranger.followers().await.unwrap(), []);

    let killed = await_followers_node(&site, &first).await;
    site.on(&[&killed], TestCluster::kill);
    let second = run.grow_to(5).await;
    assert_read_from_graph(&site, &second, Policy::Table).await;
    site.on(&[&killed], TestCluster::start);

    let paused = await_followers_node(&site, &second).await;
    site.on(&[&paused], TestCluster::pause);
    let third = run.grow_to(8).await;
    assert_read_from_graph(&site, &third, Policy::Table).await;
    site.on(&[&paused], TestCluster::resume);

    let whole = run.grow_to(10).await;
    for length in [&whole, &first, &third] {
        assert_read_from_graph(&site, length, Policy::Table).await;
    }
    let graphs = site.client.graphs(whole.id()).await.unwrap().graphs;
    let linked = graphs.iter().filter(|graph| graph.state == GraphState::Linked);
    assert_eq!(Vec::from_iter(linked.map(|graph| &graph.policy)), ["table"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_of_etcd_links_nothing_again_though_a_node_sleeps_through_it() {
    let site = Site::start(2).await;
    let etcd = connect_to_etcd(&site).await;
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    let mut run = GrowingRun::begin(&site).await;
    let mut lengths = vec![run.grow_to(2).await];
    await_migration(&etcd).await;
    let record = async || {
        let [record] = etcd.list("/contrail/streams/records/").await.unwrap().try_into().unwrap();
        let mut fields: serde_json::Value = record.json().unwrap();
        (record.key_str().unwrap().to_owned(), fields["generation"].take(), fields["tip"].take())
    };
    for tenths in [5, 10] {
        lengths.push(run.grow_to(tenths).await);
        await_linked(&site, lengths.last().unwrap(), Policy::Table).await;
        let (key, generation, _) = record().await;
        let stored_tip = key.replace("/contrail/streams/records", "tips").into();
        eventually("the store has the tip", async || {
            let stored = async { store.get(&stored_tip).await?.bytes().await }.await;
            let stored = stored.unwrap_or_default();
            let text = contrail_catalog::unseal(&stored).unwrap_or(b"null");
            let stored: serde_json::Value = serde_json::from_slice(text).unwrap();
            stored["record"]["tip"] == record().await.2
        })
        .await;
        let sleeper = follower(&site, Policy::Table).await.unwrap().node.unwrap_or("node-0".into());
        site.on(&[&sleeper], TestCluster::pause);
        Snapshot::default().restore(&etcd).await;
        site.through_other_than(&sleeper).recordings().await.unwrap();
        site.on(&[&sleeper], TestCluster::resume);
        let linked_until = follower(&site, Policy::Table).await.unwrap().linked_until;
        assert_eq!(linked_until.0, lengths.last().unwrap().facts().instructions.0);
        for length in &lengths {
            assert_read_from_graph(&site, length, Policy::Table).await;
        }
        let (key_now, generation_now, _) = record().await;
        assert_eq!((key_now, generation_now), (key, generation), "the run was linked anew");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followed_graph_is_merged_mended_and_removed_with_its_run() {
    let limits = Limits { epoch_instructions: Some(INSTRUCTIONS / 100), ..Limits::default() };
    let site = Site::with_limits(2, limits).await;
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    let mut run = GrowingRun::begin(&site).await;
    run.grow_to(1).await;
    let whole = run.grow_to(10).await;
    await_linked(&site, &whole, Policy::Table).await;
    let named = async |name: &str| {
        let objects = derived_objects(&store).await.into_iter();
        Vec::from_iter(objects.filter(|it| it.location.filename() == Some(name)))
    };
    eventually("the follower is done, and has left one root and few volumes", async || {
        follower(&site, Policy::Table).await.unwrap().node.is_none()
            && named("manifest").await.len() == 1
            && named("volume").await.len() < 16
    })
    .await;
    assert_read_from_graph(&site, &whole, Policy::Table).await;

    for object in named("0").await {
        store.delete(&object.location).await.unwrap();
    }
    for node in 0..2 {
        site.through(node).empty_caches().await.unwrap();
    }
    // A query that is begun again, or taken over, waits for the graph that its first attempt has had made anew.
    if ask(&site, &whole, Policy::Table).await == Warmth::Linked {
        assert!(!named("0").await.is_empty(), "the answer has come from deleted objects");
    }
    let is_mended = async || ask(&site, &whole, Policy::Table).await == Warmth::Linked;
    eventually("the graph is made again", is_mended).await;

    let is_deleted = async || site.client.delete_recording(whole.id()).await.is_ok();
    eventually("the run can be deleted", is_deleted).await;
    eventually("its graph is gone", async || derived_objects(&store).await.is_empty()).await;
    assert_eq!(site.client.followers().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flow_in_a_growing_run_is_explained_by_its_graph() {
    let limits = Limits { epoch_instructions: Some(INSTRUCTIONS / 20), ..Limits::default() };
    let site = Site::with_limits(1, limits).await;
    let mut run = GrowingRun::begin(&site).await;
    let (first, second) = (run.grow_to(3).await, run.grow_to(6).await);
    let (policy, logged) = (Policy::Table, Cell::new(0.0));
    for length in [second, first] {
        let number = length.facts().outputs - 2;
        let events = Range { first: number, last: number + 1 };
        let sinks = Selector { terms: vec![Term { events, ..Term::EVERYTHING }] };
        let answer = oracle(&length, &Query { policy, sinks, ..Query::default() }).await;
        let row: Row = answer.lines().next().unwrap().parse().unwrap();
        let request = ExplanationRequest {
            input_position: Big(row.sources[0].first),
            output_position: Big(row.sink),
            policy,
        };
        let makes_no_summary = async || {
            assert!(site.client.explain(length.id(), request).await.unwrap().flows);
            let now = metric(&site, "contrail_instructions_logged_total").await.unwrap();
            let has_made_some = logged.replace(now) < now;
            if has_made_some {
                site.client.empty_caches().await.unwrap();
            }
            (!has_made_some, "node-0".into())
        };
        site.holds_but_for_an_outage("the explanation makes no summary", makes_no_summary).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn under_another_policy_a_run_is_linked_as_far_as_it_has_been_asked_about() {
    let site =
        Site::with_limits(1, Limits { link_as_recorded: Vec::new(), ..Limits::default() }).await;
    let mut run = GrowingRun::begin(&site).await;
    let first = run.grow_to(3).await;
    site.client.link(first.id(), Policy::Copy).await.unwrap();
    assert_eq!(site.client.followers().await.unwrap(), []);
    let is_linked = async || ask(&site, &first, Policy::Data).await == Warmth::Linked;
    eventually("queries have earned a link", is_linked).await;
    let second = run.grow_to(6).await;
    let linked = await_linked(&site, &first, Policy::Data).await.linked_until;
    assert_eq!(linked.0, first.facts().instructions.0);
    assert_read_from_graph(&site, &second, Policy::Data).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_length_that_ends_before_the_newest_begins_gets_a_graph_of_its_own() {
    let site =
        Site::with_limits(1, Limits { link_as_recorded: Vec::new(), ..Limits::default() }).await;
    let mut run = GrowingRun::begin_keeping(&site, Some(INSTRUCTIONS / 20)).await;
    let first = run.grow_until(|_| true).await;
    run.grow_until(|span| span.start >= first.span().end).await;
    let is_linked = async || ask(&site, &first, Policy::Data).await == Warmth::Linked;
    eventually("queries have earned a link", is_linked).await;
    assert_eq!(site.client.followers().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_that_share_lengths_each_have_their_own_graph() {
    let site = Site::with_limits(2, Limits::default()).await;
    let mut run = GrowingRun::begin(&site).await;
    let mut replica = GrowingRun::of(&site, "replica", run.lengths.clone()).await;
    let shared = run.grow_to(1).await;
    await_linked(&site, &shared, Policy::Table).await;
    site.client.unlink(shared.id(), Policy::Table).await.unwrap();
    replica.grow_to(1).await;
    eventually("it is announced", async || follower(&site, Policy::Table).await.is_some()).await;
    let (longer, own) = (replica.grow_to(3).await, run.grow_to(2).await);
    for length in [&longer, &own] {
        assert_read_from_graph(&site, length, Policy::Table).await;
    }

    GrowingRun::of(&site, "copy", Vec::new()).await.save(own.clone()).await;
    for node in 0..2 {
        check_flows(&site.through(node), &own, Policy::Table).await;
    }
    site.delete_once_unused("routing").await;
    let copy = site.client.recording(own.id()).await.unwrap().claim;
    let is_linked = async |client| graph_of(client, &own).await.state == GraphState::Linked;
    eventually("the copy is linked", async || is_linked(&site.client).await).await;
    for node in 0..2 {
        let graph = graph_of(&site.through(node), &own).await;
        assert_eq!(
            (graph.state, graph.follower.unwrap().claim),
            (GraphState::Linked, copy.clone())
        );
    }
    assert_read_from_graph(&site, &own, Policy::Table).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_length_that_begins_before_its_runs_graph_is_not_called_linked_and_can_be_linked() {
    let site = Site::with_limits(1, Limits::default()).await;
    let mut run = GrowingRun::begin_keeping(&site, Some(INSTRUCTIONS / 10)).await;
    let early = run.grow_until(|span| span.end.0 >= INSTRUCTIONS / 10).await;
    let newest = run.grow_until(|span| span.start > early.span().start).await;
    site.client.unlink(newest.id(), Policy::Table).await.unwrap();
    assert_read_from_graph(&site, &newest, Policy::Table).await;

    let graph = graph_of(&site.client, &early).await;
    assert_eq!((graph.state, graph.follower), (GraphState::Absent, None));
    site.ok(&format!("link {} --policy table", early.id()), "").await;
    assert_read_from_graph(&site, &early, Policy::Table).await;
}

/// The executors of node-0 never answer.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_executors_fail_gives_its_run_up_and_takes_no_other() {
    let cluster = block_in_place(|| TestCluster::light(2)).unwrap();
    let arguments = ["-c", "exec sleep 60"].map(Into::into).to_vec();
    let silent = Launcher::Process { program: "/bin/sh".into(), arguments };
    NodeTask::with_executors(cluster.node_settings(0).unwrap(), silent);
    let site = Site::around(cluster, 1).await;
    let mut run = GrowingRun::begin(&site).await;
    let first = run.grow_to(1).await;
    let owners = async || {
        let followers = site.client.followers().await.unwrap();
        Vec::from_iter(followers.into_iter().map(|follower| follower.node))
    };
    eventually("it is sick", async || site.log().contains(r#""is_sick":true"#)).await;
    eventually("it lets go", async || owners().await == [None]).await;

    let second = GrowingRun::of(&site, "second", run.lengths).await.grow_to(2).await;
    eventually("it is announced", async || owners().await.len() == 2).await;
    // Longer than any node hesitates.
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(owners().await, [None, None]);
    NodeTask::start(site.cluster.node_settings(1).unwrap());
    let site = Site::around(site.cluster, 2).await;
    for length in [first, second] {
        let is_linked = async || graph_of(&site.client, &length).await.state == GraphState::Linked;
        eventually("the sound node links it", is_linked).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_graph_that_goes_no_further_loses_what_has_expired() {
    let limits = Limits {
        link_as_recorded: Vec::new(),
        kept_past_seconds: Some(4),
        // Only what lies before a snapshot of the names can go, and this makes segments enough for one.
        epoch_instructions: Some(INSTRUCTIONS / 700),
        ..Limits::default()
    };
    let site = Site::with_settings(1, |node| (node.cores, node.limits) = (1, limits.clone())).await;
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    let mut run = GrowingRun::begin_keeping(&site, Some(INSTRUCTIONS / 2)).await;
    let asked = run.grow_until(|span| span.end.0 >= INSTRUCTIONS / 2).await;
    eventually("queries have earned a link", async || {
        ask(&site, &asked, Policy::Data).await;
        follower(&site, Policy::Data).await.is_some()
    })
    .await;
    await_linked(&site, &asked, Policy::Data).await;
    let graph = async || follower(&site, Policy::Data).await.unwrap();
    eventually("its follower has left", async || graph().await.node.is_none()).await;
    let before = graph().await.stored_bytes.0;

    run.grow_until(|span| span.start.0 >= INSTRUCTIONS / 5 * 2).await;
    eventually("the graph has lost its start", async || graph().await.linked_from.0 > 0).await;
    let stored = async || derived_objects(&store).await.iter().map(|it| it.size).sum::<u64>();
    eventually("the store has too", async || stored().await < before).await;
    assert_eq!(graph().await.linked_until.0, asked.span().end.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_of_one_core_follows_many_quiet_runs() {
    const RUNS: usize = 20;
    let site = Site::with_settings(1, |settings| settings.cores = 1).await;
    let first = GrowingRun::begin(&site).await.lengths.swap_remove(0);
    for number in 0..RUNS {
        GrowingRun::of(&site, &format!("replica-{number}"), Vec::new())
            .await
            .save(first.clone())
            .await;
    }
    let are_followed = async || metric(&site, "contrail_followers").await == Some(RUNS as f64);
    eventually("each run has a follower", are_followed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_runs_readers_outlast_its_lengths_and_the_owner_of_a_copy_is_none_of_them() {
    let limits = Limits { kept_past_seconds: Some(4), ..Limits::default() };
    let site = Site::with_limits(1, limits).await;
    let (bob, eve) = (user(&site, "bob").await, user(&site, "eve").await);
    let mut run = GrowingRun::begin_keeping(&site, Some(INSTRUCTIONS / 20)).await;
    let first = run.grow_until(|span| span.end.0 >= INSTRUCTIONS / 20).await;
    site.ok("recordings share routing user:bob", "").await;
    let query = check_flows(&site.client, &first, Policy::Table).await.id;
    await_linked(&site, &first, Policy::Table).await;
    eve.upload(&*first.store(), "copy", &|_, _| ()).await.unwrap();
    assert!(graph_of(&bob, &first).await.follower.is_some());
    assert_eq!(graph_of(&eve, &first).await.follower, None);
    eve.delete_recording(first.id()).await.unwrap();

    run.grow_until(|span| span.start > first.span().start).await;
    crate::retention::await_expiry(&site, &first.id().to_string()).await;
    bob.status(&query).await.unwrap();
    assert_eq!(
        eve.status(&query).await.unwrap_err().code(),
        Some(contrail_api::ErrorCode::Forbidden)
    );
}

/// Leases are ended as work arrives, until another node has begun beside the follower.
#[tokio::test(flavor = "multi_thread")]
async fn followers_that_race_leave_one_whole_graph() {
    let limits = Limits { epoch_instructions: Some(INSTRUCTIONS / 40), ..Limits::default() };
    let site = Site::with_limits(3, limits).await;
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    let (etcd, mut run) = (connect_to_etcd(&site).await, GrowingRun::begin(&site).await);
    for tenths in [2, 4, 6, 8] {
        let starts = || site.log().matches("following a run").count();
        let (before, length) = (starts(), run.grow_to(tenths).await);
        eventually("a rival begins", async || {
            for owner in etcd.list("/contrail/streams/owners/").await.unwrap_or_default() {
                _ = etcd.revoke(contrail_etcd::LeaseId(owner.lease())).await;
            }
            starts() > before
        })
        .await;
        await_linked(&site, &length, Policy::Table).await;
    }
    let whole = run.grow_to(10).await;
    await_linked(&site, &whole, Policy::Table).await;
    eventually("the followers are done, and have left one root", async || {
        let objects = derived_objects(&store).await;
        let roots = objects.iter().filter(|it| it.location.filename() == Some("manifest"));
        roots.count() == 1 && follower(&site, Policy::Table).await.unwrap().node.is_none()
    })
    .await;
    for node in 0..3 {
        site.through(node).empty_caches().await.unwrap();
    }
    assert_read_from_graph(&site, &whole, Policy::Table).await;
    let log = site.log();
    assert!(!log.contains("linking a run anew") && !log.contains("discarded a damaged graph"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_query_frees_a_stream_from_a_follower_that_is_gone_though_its_lease_lasts() {
    let site = Site::start(2).await;
    let (etcd, mut run) = (connect_to_etcd(&site).await, GrowingRun::begin(&site).await);
    await_linked(&site, &run.grow_to(2).await, Policy::Table).await;
    let record = etcd.list("/contrail/streams/records/").await.unwrap().remove(0);
    let key = record.key_str().unwrap().replace("records", "owners");
    let lease = Lease::hold(&etcd, Duration::from_secs(3600)).await.unwrap();
    let usurp = TxnOp::put(key, r#"{"node":"gone","peer":1}"#, lease.attach());
    let follower = await_followers_node(&site, &run.grow_to(2).await).await;
    etcd.txn(Txn::new().and_then([usurp])).await.unwrap();
    site.on(&[&follower], TestCluster::kill);

    assert_read_from_graph(&site, &run.grow_to(4).await, Policy::Table).await;
    assert!(site.log().contains("a follower's node is silent"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorder_is_told_once_its_run_is_asked_about() {
    let site = Site::start(1).await;
    let mut run = GrowingRun::begin(&site).await;
    let first = run.grow_to(2).await;
    assert!(!run.destination.saved().unwrap().is_asked_about);
    let run = tokio::sync::Mutex::new(run);
    eventually("a save's reply says so", async || {
        ask(&site, &first, Policy::Table).await;
        let mut run = run.lock().await;
        run.save(first.clone()).await;
        run.destination.saved().unwrap().is_asked_about
    })
    .await;
}
