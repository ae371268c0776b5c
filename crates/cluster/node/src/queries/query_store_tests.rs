//! The query store's writes against a real etcd, in the orders that faults produce only by luck.

use std::cell::Cell;
use std::future::ready;
use std::time::{Duration, Instant};

use contrail_api::{Across, AnswerSummary, ApiError, Direction, ErrorCode, Progress, QueryState};
use contrail_etcd::{Etcd, Lease, Txn, TxnOp};
use contrail_flows::{Scope, Service};
use contrail_launcher::testing::TestCluster;
use contrail_peers::{Peer, PeerId};
use contrail_query::{Policy, Query, Range};
use contrail_recording::RecordingId;
use futures::future::{FusedFuture, maybe_done, try_join_all};

use super::across::SavedAcross;
use super::calendar::Calendar;
use super::failures::RecentAdvances;
use super::key_checks::KeyChecks;
use super::links::{LinkEnd, await_room, end_link};
use super::query_store::{Ownership, Preconditions, QueryStore, StoredAnswer, idempotency_key};
use super::record::{Job, Question, Record, new_id};
use super::saves::{Save, Saves};
use super::state::Outcome;
use super::submit::NotSaved;
use crate::tokens::tests::hold_up_after;

const RECORDING: RecordingId = RecordingId([7; 32]);

struct Bench {
    _cluster: TestCluster,
    etcd: Etcd,
    query_store: QueryStore,
    peer: Peer,
}

impl Bench {
    async fn start() -> Bench {
        let cluster = tokio::task::block_in_place(|| TestCluster::etcd(1)).unwrap();
        let settings = cluster.node_settings(0).unwrap();
        let credentials = crate::tls::read(settings.etcd_tls()).unwrap();
        let etcd = Etcd::connect(&settings.etcd.endpoints, Some(&credentials)).await.unwrap();
        let entry = TxnOp::put(format!("/contrail/catalog/lengths/{RECORDING}/0"), "", None);
        etcd.txn(Txn::new().and_then([entry])).await.unwrap();
        let peer = Peer { id: PeerId(1), address: "alpha:7401".into() };
        Bench {
            _cluster: cluster,
            query_store: QueryStore::new(
                etcd.clone(),
                crate::metrics::QueryMetrics::default().failed,
            ),
            etcd,
            peer,
        }
    }

    async fn lease(&self) -> Lease {
        Lease::hold(&self.etcd, Duration::from_secs(600)).await.unwrap()
    }

    async fn create(&self, key: &str) -> Option<Ownership> {
        self.create_as("ann", key).await
    }

    async fn create_as(&self, user: &str, key: &str) -> Option<Ownership> {
        let key = idempotency_key(user, key.as_bytes());
        self.save(Record::new(
            user.into(),
            key,
            Job::Query(Question::new(RECORDING, Query::default())),
        ))
        .await
    }

    async fn save(&self, record: Record) -> Option<Ownership> {
        let (id, lease) = (new_id(), self.lease().await);
        let seen = self.query_store.preconditions(&record).await.unwrap();
        let revision =
            self.query_store.create(id, &record, (&self.peer, &lease), &seen).await.unwrap()?;
        Some(Ownership::new(id, record, revision, lease))
    }

    /// What a paused member of etcd does when it wakes.
    async fn create_again(&self, ownership: &Ownership) -> Option<i64> {
        let seen = self.query_store.preconditions(&ownership.record).await.unwrap();
        self.query_store
            .create(ownership.id, &ownership.record, (&self.peer, &ownership.lease()), &seen)
            .await
            .unwrap()
    }

    async fn finish(&self, ownership: &Ownership) -> bool {
        self.finish_having_served(ownership, ownership.revision()).await
    }

    async fn finish_having_served(&self, ownership: &Ownership, joins_served: i64) -> bool {
        let summary =
            AnswerSummary { rows: 0.into(), bytes: 0.into(), sha256: None, on_demand: false };
        let outcome = match ownership.record.job {
            Job::Query(_) => Outcome::Answered(summary),
            Job::Link(_) => Outcome::Linked,
        };
        let record = ownership.record.ended(outcome, None).unwrap();
        let stored = StoredAnswer { index: b"index".into(), packed_bytes: 1 };
        self.query_store.finish(ownership, &record, Some(&stored), joins_served).await.unwrap()
    }

    async fn state(&self, ownership: &Ownership) -> QueryState {
        self.query_store.read(ownership.id).await.unwrap().record.state.as_users_see_it()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_save_is_recognised_and_revives_nothing() {
    let bench = Bench::start().await;
    let ownership = bench.create("key").await.unwrap();
    assert_eq!(bench.create_again(&ownership).await, Some(ownership.revision()));
    assert!(bench.create("key").await.is_none());
    assert!(bench.finish(&ownership).await);
    assert_eq!(bench.create_again(&ownership).await, None);
    assert_eq!(bench.state(&ownership).await, QueryState::Done);
    assert_eq!(bench.query_store.running().await.unwrap(), 0);
}

fn length(number: u32) -> RecordingId {
    RecordingId(*blake3::hash(&number.to_le_bytes()).as_bytes())
}

/// Of its other runs, only that of `length(0)` has ended.
fn widest_flow() -> Record {
    let direction = Direction::Sinks;
    let service = |id| Service::new(id, Range::ALL);
    let others = (0..999).map(|number| Service { can_grow: number > 0, ..service(length(number)) });
    let scope =
        Scope::new(direction, Policy::Data, Range::ALL, service(RECORDING), others).unwrap();
    let asked = Across::new(direction);
    let across = Some(SavedAcross::new(asked, scope, Vec::new()).into());
    let job = Job::Query(Question { across, ..Question::new(RECORDING, Query::default()) });
    Record::new("ann".into(), idempotency_key("ann", b"key"), job)
}

async fn enter_lengths(etcd: &Etcd, numbers: std::ops::Range<u32>) {
    let enter = |id| TxnOp::put(format!("/contrail/catalog/lengths/{id}/0"), "", None);
    for batch in Vec::from_iter(numbers.map(length).map(enter)).chunks(100) {
        etcd.txn(Txn::new().and_then(batch)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_widest_flow_is_no_large_query_and_leaves_a_small_record() {
    let (bench, record) = (Bench::start().await, widest_flow());
    enter_lengths(&bench.etcd, 0..999).await;
    assert!(bench.query_store.preconditions(&record).await.unwrap().large_queries.is_none());
    bench.finish(&bench.save(record).await.unwrap()).await;
    let saved = bench.etcd.list("/contrail/queries/").await.unwrap();
    assert!(saved[0].value().len() < 2000, "it has {} bytes", saved[0].value().len());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_widest_flow_is_not_saved_if_any_of_its_runs_has_just_gone() {
    let (bench, record) = (Bench::start().await, widest_flow());
    enter_lengths(&bench.etcd, 1..999).await;
    let (query_store, owner) = (&bench.query_store, (&bench.peer, &bench.lease().await));
    let seen = query_store.preconditions(&record).await.unwrap();
    let outcome = query_store.create(new_id(), &record, owner, &seen).await;
    let is_refused = outcome.is_err_and(|error| error.message.contains("has just gone"));
    assert!(is_refused, "it is saved");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_widest_flow_is_saved_only_with_its_growing_lengths_and_pins_them_until_it_ends() {
    let (bench, record) = (Bench::start().await, widest_flow());
    let (seen, lease) =
        (bench.query_store.preconditions(&record).await.unwrap(), bench.lease().await);
    let refusal = bench.query_store.create(new_id(), &record, (&bench.peer, &lease), &seen).await;
    assert_eq!(refusal.unwrap_err().code, ErrorCode::Unavailable);

    enter_lengths(&bench.etcd, 0..999).await;
    let pins = async || bench.etcd.list("/contrail/catalog/pins/").await.unwrap().len();
    let ownership = bench.save(record).await.unwrap();
    assert_eq!(pins().await, 1000);
    let reach = || bench.query_store.pin_as_used(ownership.id, "ann", length(0));
    reach().await.unwrap();
    let listed = bench.etcd.list("/contrail/catalog/pins/").await.unwrap();
    assert_eq!(listed.iter().filter(|pin| pin.value() == b"ann").count(), 2);
    bench.finish(&ownership).await;
    reach().await.unwrap();
    assert_eq!(pins().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_query_without_counts_pins_its_fresh_length_until_it_is_forgotten() {
    let bench = Bench::start().await;
    let prefix = contrail_catalog::Catalog::fresh_pin_key(RECORDING, "");
    let pins = async || bench.etcd.list(&prefix).await.unwrap().len();
    let (start, instructions) = Default::default();
    let counts = Some(contrail_api::LengthCounts { start, instructions, inputs: 0, outputs: 0 });
    let job = Job::Query(Question::new(RECORDING, Query::default()));
    let record = Record::new("ann".into(), idempotency_key("ann", b"new"), job);
    bench.finish(&bench.save(Record { counts, ..record }).await.unwrap()).await;
    assert_eq!(pins().await, 0);

    let (query_store, ownership) = (&bench.query_store, bench.create("old").await.unwrap());
    bench.finish(&ownership).await;
    assert_eq!(pins().await, 1);
    query_store.forget(&[query_store.read(ownership.id).await.unwrap()]).await.unwrap();
    assert_eq!(pins().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_successor_wins_and_the_old_owner_is_fenced_though_its_lease_lives() {
    let bench = Bench::start().await;
    let (query_store, old) = (&bench.query_store, bench.create("key").await.unwrap());
    let (seen, lease, rival) =
        (query_store.read(old.id).await.unwrap(), bench.lease().await, bench.lease().await);
    let revision =
        query_store.take_over(&seen, &old.record, (&bench.peer, &lease)).await.unwrap().unwrap();
    assert_eq!(
        query_store.take_over(&seen, &old.record, (&bench.peer, &rival)).await.unwrap(),
        None
    );
    let new = Ownership::new(old.id, old.record.clone(), revision, lease);

    query_store.release(&old, &old.record).await.unwrap();
    assert!(!bench.finish(&old).await && !query_store.still_holds(&old).await.unwrap());
    assert_eq!(bench.state(&new).await, QueryState::Running);
    assert_eq!(query_store.orphans().await.unwrap(), []);
    bench.etcd.revoke(new.lease().id()).await.unwrap();
    assert_eq!(query_store.orphans().await.unwrap(), [new.id]);
    assert!(!bench.finish(&new).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_regains_a_lapsed_key_unless_its_job_has_been_taken_or_cancelled() {
    let bench = Bench::start().await;
    let (query_store, me) = (&bench.query_store, &bench.peer);
    let lapsed = async |user: &str| {
        let job = Job::Query(Question::new(RECORDING, Query::default()));
        let mut record = Record::new(user.into(), idempotency_key(user, b"key"), job);
        record.failures.pass_to(me.id);
        let ownership = bench.save(record).await.unwrap();
        bench.etcd.revoke(ownership.lease().id()).await.unwrap();
        (query_store.read(ownership.id).await.unwrap(), ownership)
    };
    let regains = async |ownership: &Ownership| {
        query_store.regain(ownership, me, async { Ok(bench.lease().await) }).await.unwrap()
    };
    let rival = bench.lease().await;

    let (seen, first) = lapsed("ann").await;
    assert!(regains(&first).await);
    assert_eq!(query_store.take_over(&seen, &seen.record, (me, &rival)).await, Ok(None));
    assert!(bench.finish(&first).await && !regains(&first).await);

    // A coordinator stops watching its ownership when its work ends, which may be at any step of this.
    for steps in 0.. {
        let (_, ownership) = lapsed(&format!("user-{steps}")).await;
        let mut interrupted = Box::pin(maybe_done(regains(&ownership)));
        hold_up_after(steps, interrupted.as_mut()).await;
        if interrupted.is_terminated() {
            break;
        }
        // A write that is on its way gets there first.
        bench.lease().await;
        drop(interrupted);
        assert!(regains(&ownership).await && bench.finish(&ownership).await, "after {steps} steps");
    }

    let (seen, cancelled) = lapsed("bob").await;
    query_store.overrule(&seen, &seen.record.cancelled_by("bob", None).unwrap()).await.unwrap();
    assert!(!regains(&cancelled).await);

    // The successor's lease lapses too, and it ran on the same node.
    let (seen, taken) = lapsed("cy").await;
    let next = Record { attempts: seen.record.attempts + 1, ..seen.record.clone() };
    query_store.take_over(&seen, &next, (me, &rival)).await.unwrap().unwrap();
    bench.etcd.revoke(rival.id()).await.unwrap();
    assert!(!regains(&taken).await && !bench.finish(&taken).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_joining_a_link_and_ending_it_as_done_only_the_first_counts() {
    let bench = Bench::start().await;
    let (query_store, record) =
        (&bench.query_store, Record::link("ann".into(), RECORDING, Policy::Data));
    let link = bench.save(record.clone()).await.unwrap();
    let mut joins_served = link.revision();
    for _ in 0..2 {
        query_store.join_link(link.id, &record).await.unwrap();
        assert!(!bench.finish_having_served(&link, joins_served).await);
        assert_eq!(bench.state(&link).await, QueryState::Running);
        joins_served = query_store.last_join(&link).await.unwrap();
    }
    assert!(bench.finish_having_served(&link, joins_served).await);

    // A join that comes too late neither revives the link nor takes the key from the next.
    query_store.join_link(link.id, &record).await.unwrap();
    let next = bench.save(record.clone()).await.unwrap();
    query_store.join_link(link.id, &record).await.unwrap();
    assert!(bench.finish(&next).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_whose_graph_is_gone_at_any_later_look_is_not_done() {
    let bench = Bench::start().await;
    let (query_store, record) =
        (&bench.query_store, Record::link("ann".into(), RECORDING, Policy::Data));
    for sightings in 0..3 {
        let (link, looks) = (bench.save(record.clone()).await.unwrap(), Cell::new(0));
        let join = || query_store.join_link(link.id, &record);
        let finish = |joins_served| bench.finish_having_served(&link, joins_served);
        // Just after each look that finds the graph, it is deleted and somebody asks for it.
        let has_graph = || async {
            let is_there = looks.replace(looks.get() + 1) < sightings;
            if is_there {
                join().await.unwrap();
            }
            is_there
        };
        join().await.unwrap();
        assert_eq!(end_link(query_store, &link, finish, has_graph).await, LinkEnd::GraphGone);
        assert_eq!((bench.state(&link).await, looks.get()), (QueryState::Running, sightings + 1));

        assert_eq!(end_link(query_store, &link, finish, || ready(true)).await, LinkEnd::Done);
        assert_eq!(bench.state(&link).await, QueryState::Done);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_waits_for_room_only_until_another_of_its_graph_has_ended() {
    let bench = Bench::start().await;
    let link = |user: &str, policy| Record::link(user.into(), RECORDING, policy);
    let query_store = &bench.query_store;
    for is_cancelled in [true, false] {
        let (attempts, ended) = (Cell::new(0), Cell::new(None));
        // The first two see links of other graphs end, and the third one of its own.
        let attempt = || async {
            let (policy, refusal) = match attempts.replace(attempts.get() + 1) {
                0 => (Policy::Copy, ErrorCode::Busy),
                1 => (Policy::Index, ErrorCode::Unavailable),
                _ => (Policy::Data, ErrorCode::Busy),
            };
            let other = bench.save(link("bob", policy)).await.unwrap();
            if is_cancelled {
                let seen = query_store.read(other.id).await.unwrap();
                let record = other.record.cancelled_by("bob", None).unwrap();
                query_store.overrule(&seen, &record).await.unwrap();
            } else {
                bench.finish(&other).await;
            }
            ended.set(Some(other.id));
            Err(ApiError::new(refusal, ""))
        };
        let waiting = link("ann", Policy::Data);
        let waited = await_room(query_store, &waiting, &[Duration::ZERO; 5], attempt).await;
        assert_eq!((waited, attempts.get()), (Ok(()), 3));

        query_store.forget(&[query_store.read(ended.get().unwrap()).await.unwrap()]).await.unwrap();
        assert_eq!(query_store.ended_links_like(&waiting).await, Ok(0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_did_not_fit_is_remembered_until_another_of_its_graph_has_ended() {
    let bench = Bench::start().await;
    let (query_store, link) =
        (&bench.query_store, |policy| Record::link("ann".into(), RECORDING, policy));
    let failed = bench.save(link(Policy::Index)).await.unwrap();
    let record = failed
        .record
        .ended(Outcome::Failed(ApiError::new(ErrorCode::OverBudget, "")), None)
        .unwrap();
    assert_eq!(query_store.finish(&failed, &record, None, failed.revision()).await, Ok(true));
    assert_eq!(query_store.last_link_did_not_fit(&link(Policy::Index)).await, Ok(true));
    assert_eq!(query_store.last_link_did_not_fit(&link(Policy::Data)).await, Ok(false));
    bench.finish(&bench.save(link(Policy::Index)).await.unwrap()).await;
    assert_eq!(query_store.last_link_did_not_fit(&link(Policy::Index)).await, Ok(false));
}

#[tokio::test(flavor = "multi_thread")]
async fn of_cancelling_and_finishing_only_the_first_counts() {
    let bench = Bench::start().await;
    for (key, expected) in [("cancel", QueryState::Cancelled), ("finish", QueryState::Done)] {
        let ownership = bench.create(key).await.unwrap();
        let seen = bench.query_store.read(ownership.id).await.unwrap();
        let cancelled = seen.record.cancelled_by("ann", None).unwrap();
        if expected == QueryState::Done {
            assert!(bench.finish(&ownership).await);
        }
        bench.query_store.overrule(&seen, &cancelled).await.unwrap();
        assert!(!bench.finish(&ownership).await);
        assert_eq!(bench.state(&ownership).await, expected);
    }
}

/// Whoever has ended a job counts it, and cleans up after it.
#[tokio::test(flavor = "multi_thread")]
async fn an_ending_or_a_cancellation_that_is_sent_twice_is_known_to_be_saved() {
    let bench = Bench::start().await;
    let query_store = &bench.query_store;
    let [failing, cancelled] = [bench.create("1").await.unwrap(), bench.create("2").await.unwrap()];
    let outcome = Outcome::Failed(ApiError::new(ErrorCode::Crashed, ""));
    let ending = failing.record.ended(outcome, None).unwrap();
    let seen = query_store.read(cancelled.id).await.unwrap();
    let cancellation = seen.record.cancelled_by("ann", None).unwrap();
    for _copy in 0..2 {
        assert_eq!(query_store.finish(&failing, &ending, None, failing.revision()).await, Ok(true));
        assert_eq!(query_store.overrule(&seen, &cancellation).await, Ok(true));
    }
    let rival = seen.record.cancelled_by("bob", None).unwrap();
    assert_eq!(query_store.overrule(&seen, &rival).await, Ok(false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_queries_expires_only_those_of_its_own_user() {
    let bench = Bench::start().await;
    let mut ids = Vec::new();
    for (key, user) in ["ann", "bob", "bob", "bob", "bob", "bob"].iter().enumerate() {
        let ownership = bench.create_as(user, &key.to_string()).await.unwrap();
        assert!(bench.finish(&ownership).await);
        ids.push(ownership.id);
    }
    assert_eq!(bench.query_store.expired(0, 3).await.unwrap(), ids[1..3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_query_expires_before_as_many_more_have_ended_as_are_kept() {
    let bench = Bench::start().await;
    let mut ids = Vec::new();
    for (key, user) in ["ann", "bob", "cy", "dee", "dee", "dee"].iter().enumerate() {
        let ownership = bench.create_as(user, &key.to_string()).await.unwrap();
        assert!(bench.finish(&ownership).await);
        ids.push(ownership.id);
    }
    assert_eq!(bench.query_store.expired(0, 3).await.unwrap(), ids[..1]);
}

/// All users tie. Each reaper reads its list at another stage of the first one's work.
#[tokio::test(flavor = "multi_thread")]
async fn reapers_that_expire_at_once_leave_as_many_queries_as_one_would() {
    const USERS: u64 = 12;
    const KEPT: u64 = USERS / 2;
    let bench = Bench::start().await;
    let query_store = &bench.query_store;
    for user in 0..USERS {
        let ownership = bench.create_as(&format!("user-{user}"), "key").await.unwrap();
        assert!(bench.finish(&ownership).await);
    }
    let mut due = query_store.expired(0, KEPT).await.unwrap();
    assert_eq!(due.len() as u64, USERS - KEPT);
    while !due.is_empty() {
        assert_eq!(query_store.expired(0, KEPT).await.unwrap(), due);
        let snapshot = query_store.read(due.remove(due.len() / 2)).await.unwrap();
        query_store.forget(&[snapshot]).await.unwrap();
    }
    assert_eq!(query_store.expired(0, KEPT).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_replaces_one_that_ended_or_expired_and_left_its_key() {
    let bench = Bench::start().await;
    let (query_store, link) =
        (&bench.query_store, Record::link("ann".into(), RECORDING, Policy::Data));
    let holders = async || {
        let earlier = query_store.preconditions(&link).await.unwrap().earlier;
        [earlier, query_store.running_link(RECORDING, Policy::Data).await.unwrap()]
    };

    // A node of a release that knows no saved links ends one as a query.
    let mut first = bench.save(link.clone()).await.unwrap();
    first.record.job = Job::Query(Question::new(RECORDING, first.record.job.as_query()));
    assert!(bench.finish(&first).await);
    assert_eq!(holders().await, [None; 2]);
    let second = bench.save(link.clone()).await.unwrap();
    assert!(bench.save(link.clone()).await.is_none());

    query_store.forget(&[query_store.read(first.id).await.unwrap()]).await.unwrap();
    assert_eq!(holders().await, [Some(second.id); 2]);

    let expiry = TxnOp::delete(format!("/contrail/queries/{}", second.id), None);
    bench.etcd.txn(Txn::new().and_then([expiry])).await.unwrap();
    assert_eq!(holders().await, [None; 2]);
    let third = bench.save(link.clone()).await.unwrap();
    assert_eq!(holders().await, [Some(third.id); 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_retention_does_not_take_short_steps_for_long_ones() {
    let bench = Bench::start().await;
    let mut short = Calendar::new(bench.etcd.clone(), Duration::from_millis(500));
    for _ in 0..400 {
        tokio::time::sleep(short.step_length() * 2).await;
        short.turn().await.unwrap();
    }
    assert!(short.turn().await.unwrap() > 0);
    let mut long = Calendar::new(bench.etcd.clone(), Duration::from_secs(86_400));
    assert_eq!(long.turn().await.unwrap(), 0, "nothing here is a day old");
}

/// A slow machine only makes the query older.
#[tokio::test(flavor = "multi_thread")]
async fn reapers_that_share_the_calendar_count_no_time_twice() {
    const RETENTION: Duration = Duration::from_secs(1);
    let bench = Bench::start().await;
    let ownership = bench.create("key").await.unwrap();
    let before_its_end = Instant::now();
    assert!(bench.finish(&ownership).await);
    let mut calendars = [(); 4].map(|()| Calendar::new(bench.etcd.clone(), RETENTION));
    for round in 0.. {
        // One pair has the duty while the other is away, and the two of a pair race for each step.
        let pair = &mut calendars[round % 2 * 2..][..2];
        try_join_all(pair.iter_mut().map(Calendar::turn)).await.unwrap();
        tokio::time::sleep(pair[0].step_length() * 4).await;
        let horizons = try_join_all(pair.iter_mut().map(Calendar::turn)).await.unwrap();
        let horizon = horizons[0].max(horizons[1]);
        if bench.query_store.expired(horizon, u64::MAX).await.unwrap() == [ownership.id] {
            break;
        }
    }
    assert!(before_its_end.elapsed() >= RETENTION, "{:?}", before_its_end.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_finds_the_mark_and_moving_it_does_not_keep_the_successor_out() {
    let bench = Bench::start().await;
    let (query_store, old) = (&bench.query_store, bench.create("key").await.unwrap());
    let seen = query_store.read(old.id).await.unwrap();
    let (mut failures, mut recent) = (old.record.failures.clone(), RecentAdvances::new());
    recent.push(&Progress { answer_bytes: 1000.into(), ..Progress::default() });
    assert!(failures.move_mark(&recent));
    assert!(query_store.save_mark(&old, failures.furthest).await.unwrap());

    let lease = bench.lease().await;
    query_store.take_over(&seen, &seen.record, (&bench.peer, &lease)).await.unwrap().unwrap();
    let found = query_store.read(old.id).await.unwrap().record.failures;
    assert_eq!(found.furthest, failures.furthest);
    assert!(!query_store.save_failures(&old, failures).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn of_many_keys_that_are_checked_together_each_gets_its_own_verdict() {
    let bench = Bench::start().await;
    let _saved = [bench.create("7").await.unwrap(), bench.create("250").await.unwrap()];
    let checks = KeyChecks::start(bench.etcd.clone());
    let check = async |key: usize| {
        checks.is_saved(&idempotency_key("ann", key.to_string().as_bytes())).await.unwrap()
    };
    let verdicts = futures::future::join_all((0..1000).map(check)).await;
    assert_eq!(Vec::from_iter((0..1000).filter(|&key| verdicts[key])), [7, 250]);
}

#[tokio::test(flavor = "multi_thread")]
async fn fifty_saves_of_one_user_cost_etcd_a_write_each() {
    let (bench, saves, writes) = (Bench::start().await, Saves::default(), Cell::new(0));
    let query_store = &bench.query_store;
    let mut submissions = Vec::new();
    for key in 0..50_u8 {
        let record = Record::new(
            "ann".into(),
            idempotency_key("ann", &[key]),
            Job::Query(Question::new(RECORDING, Query::default())),
        );
        let seen = query_store.preconditions(&record).await.unwrap();
        submissions.push((record, bench.lease().await, seen));
    }
    let judge = |seen: &Preconditions| {
        writes.set(writes.get() + 1);
        seen.earlier.map_or(Ok(()), |earlier| Err(NotSaved::Repeats(earlier)))
    };
    let save = async |(record, lease, seen): (Record, Lease, Preconditions)| {
        let owner = (&bench.peer, &lease);
        let save = Save { query_store, id: new_id(), record: &record, owner, judge };
        saves.in_turn(save, seen).await.is_ok()
    };
    let saves_at_once = futures::future::join_all(submissions.into_iter().map(save));
    let are_saved = tokio::task::unconstrained(saves_at_once).await;
    assert_eq!((writes.get(), are_saved), (50, vec![true; 50]));
}
