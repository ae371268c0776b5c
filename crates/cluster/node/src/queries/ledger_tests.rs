//! The ledger against a real etcd that goes back, and a store in memory.

mod damage;
mod ends;
mod expiry;
mod revocations;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use contrail_api::{
    AuditEntry, AuditFilter, AuditedAction, ErrorCode, IssuedToken, NewToken, QueryState,
    TokenParty,
};
use contrail_catalog::{Catalog, Revocation};
use contrail_engine::QueryId;
use contrail_etcd::{Compare, CompareOp, KeyValue, Lease, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_peers::{Peer, PeerId};
use contrail_query::{Policy, Query, Range};
use contrail_recording::RecordingId;
use contrail_settings::{Durability, SPACE_REPORTS_PREFIX, Secret, SpaceReport};
use futures::StreamExt;
use futures::future::{FusedFuture, maybe_done};
use object_store::{ObjectStore, ObjectStoreExt};

use super::faulty_store::FaultyStore;
use super::query_store::{Ownership, QueryStore, StoredAnswer, create_done, idempotency_key};
use super::record::{Job, Question, Record, new_id};
use super::sinks::Division;
use super::state::{Event, Outcome, summary_of_no_rows};
use crate::audit::AuditLog;
use crate::ledger::{Entry, Keeper, Ledger, Survey};
use crate::metrics::QueryMetrics;
use crate::old_spools::OldSpools;
use crate::sign_on::{Identity, Membership};
use crate::tokens::Tokens;
use crate::tokens::tests::{connect, eventually, hold_up_after, identity};

const RECORDING: RecordingId = RecordingId([7; 32]);

fn sound_index() -> Vec<u8> {
    [blake3::hash(b"index").as_bytes(), &b"index"[..]].concat()
}

struct Node {
    cluster: Arc<TestCluster>,
    store: Arc<FaultyStore>,
    query_store: QueryStore,
    keeper: Keeper,
}

impl Node {
    async fn of_new_cluster() -> Node {
        let cluster = tokio::task::block_in_place(|| TestCluster::etcd(1)).unwrap();
        let node = Node::start(cluster.into(), Arc::default()).await;
        node.write(TxnOp::put(format!("/contrail/catalog/lengths/{RECORDING}/0"), "", None)).await;
        tokio::spawn(node.keeper.catalog.clone().keep_rebuilding());
        eventually(async || node.keeper.catalog.check_etcd_now().await.is_ok()).await;
        node
    }

    async fn start(cluster: Arc<TestCluster>, store: Arc<FaultyStore>) -> Node {
        let (etcd, settings) = (connect(&cluster).await, cluster.node_settings(0).unwrap());
        let catalog = Catalog::new(etcd.clone(), store.clone(), Durability::Vouched);
        let ledger = Ledger::new(store.clone(), PeerId(rand::random()));
        let audit = AuditLog::new("alpha".into(), store.clone(), ledger.clone()).into();
        let tokens = Tokens::new(etcd.clone(), catalog.clone(), ledger.clone(), &settings).into();
        let query_store = QueryStore::new(etcd.clone(), QueryMetrics::default().failed);
        let query_store = query_store.with_ledger(ledger.clone(), catalog.clone());
        Node {
            cluster,
            store,
            query_store,
            keeper: Keeper { ledger, audit, catalog, etcd, tokens },
        }
    }

    async fn write(&self, change: TxnOp) {
        self.keeper.etcd.txn(Txn::new().and_then([change])).await.unwrap();
    }

    async fn snapshot(&self) -> Vec<KeyValue> {
        let mut entries = self.keeper.etcd.list("/contrail/").await.unwrap();
        let is_launchers = |key: &str| key.contains("/joined/") || key.contains("/launcher/");
        entries.retain(|entry| !is_launchers(entry.key_str().unwrap()));
        entries
    }

    async fn roll_back(&self, snapshot: &[KeyValue]) {
        let mut later = self.snapshot().await;
        later.retain(|entry| snapshot.iter().all(|old| old.key() != entry.key()));
        let deletions = later.iter().map(|entry| TxnOp::delete(entry.key(), None));
        let puts = snapshot.iter().map(|entry| TxnOp::put(entry.key(), entry.value(), None));
        let mut changes = Vec::from_iter(deletions.chain(puts));
        // A late repeat of this write does nothing.
        let once = format!("/once/{}", rand::random::<u64>());
        changes.push(TxnOp::put(&*once, "", None));
        let is_first = Compare::version(once, CompareOp::Equal, 0);
        self.keeper.etcd.txn(Txn::new().when([is_first]).and_then(changes)).await.unwrap();
    }

    /// Does to etcd what a rebuild does, if it had this snapshot's entries in the ledger.
    async fn rebuild_as_of(&self, snapshot: &[KeyValue]) {
        let era = self.keeper.etcd.era().await.unwrap();
        let mut kept = snapshot.to_vec();
        kept.retain(|entry| entry.lease() == 0);
        self.roll_back(&kept).await;
        self.write(era.next().begin()).await;
    }

    /// A node whose puts stay out of the store until [`Node::let_in_puts_of`].
    async fn with_late_puts(&self) -> Node {
        Node::start(self.cluster.clone(), Arc::default()).await
    }

    async fn let_in_puts_of(&self, late: &Node) {
        late.store_and_merge().await;
        let path = format!("ledger/{:016x}-late", rand::random::<u32>());
        self.store.put(&path.into(), late.stored().await.concat().into()).await.unwrap();
    }

    async fn adopt(&self, id: QueryId) -> Ownership {
        let lease = Lease::hold(&self.keeper.etcd, Duration::from_secs(600)).await.unwrap();
        let snapshot = self.query_store.read(id).await.unwrap();
        let (record, me) = (snapshot.record.clone(), Peer { id: PeerId(2), address: "b:1".into() });
        let revision = self.query_store.take_over(&snapshot, &record, (&me, &lease)).await;
        Ownership::new(id, record, revision.unwrap().unwrap(), lease)
    }

    async fn issue(&self, user: &str) -> IssuedToken {
        let request = NewToken { user: user.into(), ..NewToken::default() };
        self.keeper.tokens.issue(request, "root").await.unwrap()
    }

    async fn begin(&self, record: Record) -> Ownership {
        let lease = Lease::hold(&self.keeper.etcd, Duration::from_secs(600)).await.unwrap();
        let (id, me) = (new_id(), Peer { id: PeerId(1), address: "alpha:7401".into() });
        let seen = self.query_store.preconditions(&record).await.unwrap();
        let revision = self.query_store.create(id, &record, (&me, &lease), &seen).await.unwrap();
        self.query_store.confirm_records([(id, &record)]).await.unwrap();
        Ownership::new(id, record, revision.unwrap(), lease)
    }

    async fn ask(&self, key: &str) -> Ownership {
        self.begin(self.new_query(key).await).await
    }

    async fn new_query(&self, key: &str) -> Record {
        let job = Job::Query(Question::new(RECORDING, Query::default()));
        let record = Record::new("ann".into(), idempotency_key("ann", key.as_bytes()), job);
        Record { first_era: self.keeper.etcd.era().await.ok(), ..record }
    }

    async fn answer(&self, query: &Ownership) -> QueryId {
        // No two end in the same millisecond.
        tokio::time::sleep(Duration::from_millis(2)).await;
        let done = query.record.ended(Outcome::Answered(summary_of_no_rows()), None).unwrap();
        let stored = StoredAnswer { index: sound_index(), packed_bytes: 5 };
        assert!(self.query_store.finish(query, &done, Some(&stored), 0).await.unwrap());
        query.id
    }

    async fn cancel(&self, id: QueryId) {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let snapshot = self.query_store.read(id).await.unwrap();
        let cancelled = snapshot.record.cancelled_by("ann", None).unwrap();
        assert!(self.query_store.overrule(&snapshot, &cancelled).await.unwrap());
    }

    async fn expire(&self, id: QueryId) {
        let expired = [self.query_store.read(id).await.unwrap()];
        self.query_store.expire_in_ledger(&expired).await.unwrap();
        self.query_store.forget(&expired).await.unwrap();
    }

    async fn store_and_merge(&self) {
        let ledger = &self.keeper.ledger;
        ledger.until_stored(ledger.flush()).await.unwrap();
        self.keeper.merge_own_rounds().await.unwrap();
    }

    /// The request and the count of each entry in the audit log.
    async fn audited(&self) -> Vec<(String, u32)> {
        let (mut filter, mut entries) = (AuditFilter::default(), Vec::new());
        loop {
            let page = self.keeper.audit.page(&filter, Ok(())).await.unwrap();
            entries.extend(page.entries.into_iter().map(|it| (it.action.request, it.count)));
            filter.after = page.next;
            if filter.after.is_none() {
                entries.sort();
                return entries;
            }
        }
    }

    /// All that the first node does now and then.
    async fn keep_house(&self) {
        let survey = &mut Survey::default();
        self.keeper.compact(survey).await.unwrap();
        eventually(async || self.keeper.catalog.check_etcd_now().await.is_ok()).await;
        self.keeper.check_new_entries(survey).await.unwrap();
    }

    /// The text of each of the ledger's objects.
    async fn stored(&self) -> Vec<String> {
        let mut texts = Vec::new();
        for object in self.store.list(Some(&"ledger".into())).collect::<Vec<_>>().await {
            let object = self.store.get(&object.unwrap().location).await.unwrap();
            texts.push(String::from_utf8(object.bytes().await.unwrap().into()).unwrap());
        }
        texts
    }

    async fn state(&self, id: QueryId) -> Result<QueryState, ErrorCode> {
        let snapshot = self.query_store.read(id).await.map_err(|error| error.code)?;
        Ok(snapshot.record.state.as_users_see_it())
    }

    /// The keys and values of jobs and tokens.
    async fn contents(&self) -> Vec<String> {
        let describe =
            |it: &KeyValue| format!("{} {}", it.key_str().unwrap(), it.value().escape_ascii());
        let mut contents = Vec::from_iter(self.snapshot().await.iter().map(describe));
        let others = ["/owners/", "/ledger-compared", "/catalog/marks/", "/newest-mark", "/store/"];
        contents.retain(|entry| !others.iter().any(|other| entry.contains(other)));
        contents
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_loses_no_key_of_any_job_or_token_though_their_node_is_gone() {
    let node = Node::of_new_cluster().await;
    let link = || node.begin(Record::link("ann".into(), RECORDING, Policy::Data));
    let (earlier, earlier_link) = (node.ask("earlier").await, link().await);
    let snapshot = node.snapshot().await;
    node.answer(&earlier).await;
    node.answer(&node.ask("done").await).await;
    node.cancel(node.ask("cancelled").await.id).await;
    node.cancel(earlier_link.id).await;
    let _running = (node.ask("running").await, link().await);
    let request = NewToken { user: "ann".into(), ..NewToken::default() };
    node.keeper.tokens.issue(request, "root").await.unwrap();
    node.settle_debts().await;
    node.store_and_merge().await;
    let acknowledged = node.contents().await;

    node.roll_back(&snapshot).await;
    // It has run again, and ended otherwise than users have seen.
    node.cancel(earlier.id).await;
    node.keeper.catch_up().await.unwrap();
    node.query_store.forget_leftovers(earlier.id).await.unwrap();
    assert_eq!(node.contents().await, acknowledged);
    assert_eq!(node.query_store.orphans().await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_an_earlier_release_has_left_on_its_disk_and_in_etcd_reaches_the_store_once() {
    let old = Node::of_new_cluster().await;
    let snapshot = old.snapshot().await;
    let id = old.ask("key").await.id;
    old.roll_back(&snapshot).await;
    let entry = |node: &str, request: &str, status| {
        let action = AuditedAction { request: request.into(), status, ..AuditedAction::default() };
        AuditEntry { unix_milliseconds: 7.into(), node: node.into(), action, count: 1 }
    };
    let line = |body: String| format!("\n{:.8}{body}", blake3::hash(body.as_bytes()).to_hex());
    let spooled = |number, request| {
        line(format!("{number} {}", serde_json::json!(entry("alpha", request, 200))))
    };
    let damaged = spooled(1, "damaged").replace("damaged", "d4maged");
    let audit_spool =
        [spooled(0, "twice"), damaged, line("0 ".into()), spooled(2, "on the disk")].concat();
    for (key, node, request) in
        [(1, "alpha", "twice"), (2, "alpha", "in etcd"), (3, "lost", "elsewhere")]
    {
        let key = format!("/contrail/audit/unstored/{key:016x}/{0:016x}/{0:016x}/{node}", 0);
        old.write(TxnOp::put(key, crate::stored::encode(&[entry(node, request, 102)]), None)).await;
    }

    let (node, data) =
        (Node::start(old.cluster.clone(), Arc::default()).await, tempfile::tempdir().unwrap());
    let Keeper { ledger, audit, etcd, .. } = &node.keeper;
    let spools = OldSpools { node: "alpha", data: data.path(), etcd, ledger, audit };
    // The second time, as if the files could not be deleted.
    for _ in 0..2 {
        let files = [("ledger", old.stored().await.concat()), ("audit", audit_spool.clone())].map(
            |(folder, text)| {
                let file = data.path().join(folder).join("00000000000000ab.entries");
                std::fs::create_dir_all(file.parent().unwrap()).unwrap();
                std::fs::write(&file, text).map(|()| file).unwrap()
            },
        );
        spools.store_ledger_entries().await.unwrap();
        spools.store_own_audit_entries().await.unwrap();
        spools.store_copies(None, Default::default()).await.unwrap();
        assert!(!files.iter().any(|file| file.exists()));
    }
    let expected = [("elsewhere", 1), ("in etcd", 1), ("on the disk", 1), ("twice", 2)];
    assert_eq!(node.audited().await, expected.map(|(request, count)| (request.into(), count)));
    assert!(etcd.list("/contrail/audit/").await.unwrap().is_empty());
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.state(id).await, Ok(QueryState::Running));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_nodes_rounds_are_merged_by_another_which_moves_their_audit_entries_to_the_log() {
    let lost = Node::of_new_cluster().await;
    let (snapshot, audit) = (lost.snapshot().await, &lost.keeper.audit);
    let action =
        |request: &str| AuditedAction { request: request.into(), ..AuditedAction::default() };
    audit.announce(action("submission"));
    let id = lost.ask("key").await.id;
    // A round may be there under several names.
    let rounds = async || BTreeSet::from_iter(lost.stored().await);
    assert!(rounds().await.iter().map(|round| round.contains("submission")).eq([true]));
    for request in ["submission", "read", "read"] {
        audit.secure(action(request)).await.unwrap();
    }
    assert_eq!(rounds().await.len(), 2);

    let other = Node::start(lost.cluster.clone(), lost.store.clone()).await;
    let member = crate::introduce(&lost.cluster.node_settings(0).unwrap());
    let roster = contrail_peers::Roster::new(other.keeper.etcd.clone(), member);
    other.keeper.recover_rounds(&roster).await.unwrap();
    assert_eq!(other.audited().await, [("read".into(), 1), ("submission".into(), 1)]);
    assert!(matches!(&other.stored().await[..], [merged] if !merged.contains("submission")));
    other.roll_back(&snapshot).await;
    other.keeper.catch_up().await.unwrap();
    assert_eq!(other.state(id).await, Ok(QueryState::Running));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_a_revocation_of_its_user_has_missed_comes_back_revoked() {
    let node = Node::of_new_cluster().await;
    let tokens = &node.keeper.tokens;
    let issue = async |user: &str, issuer| {
        let request = NewToken { user: user.into(), ..NewToken::default() };
        tokens.issue(request, issuer).await.unwrap().token.id
    };
    let known = issue("leaver", "ann").await;
    let snapshot = node.snapshot().await;
    let (missed, unrelated) = (issue("leaver", "bob").await, issue("script", "cy").await);
    // Nothing then tells of the rollback.
    let marks = node.store.list(Some(&"marks".into())).map(|mark| Ok(mark?.location));
    node.store.delete_stream(marks.boxed()).count().await;
    node.roll_back(&snapshot).await;
    tokens.revoke_among(&known, Some(TokenParty::User)).await.unwrap();
    node.store_and_merge().await;
    node.keep_house().await;
    let listed = tokens.list().await.unwrap();
    let is_revoked = |id: String| listed.iter().find(|token| token.id == id).unwrap().revoked;
    assert_eq!([missed, unrelated].map(is_revoked), [true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_query_stays_gone_and_leaves_the_store() {
    let node = Node::of_new_cluster().await;
    let old = node.answer(&node.ask("old").await).await;
    let new = node.answer(&node.ask("new").await).await;
    node.store_and_merge().await;
    node.expire(old).await;
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.state(old).await, Err(ErrorCode::UnknownQuery));

    let stored_records = async || node.stored().await.concat().matches(r#""record""#).count();
    node.keep_house().await;
    assert_eq!((node.stored().await.len(), stored_records().await), (1, 1));
    assert_eq!(node.state(old).await, Err(ErrorCode::UnknownQuery));
    node.expire(new).await;
    node.keep_house().await;
    assert_eq!(stored_records().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_damaged_etcd_loses_in_silence_stays_in_the_store_and_comes_back() {
    let node = Node::of_new_cluster().await;
    let (tokens, query) = (&node.keeper.tokens, node.answer(&node.ask("key").await).await);
    let issue = async |user: &str| {
        tokens.issue(NewToken { user: user.into(), ..NewToken::default() }, user).await.unwrap()
    };
    let (valid, revoked) = (issue("ann").await, issue("bob").await);
    eventually(async || !tokens.revoke(&revoked.token.id).await.unwrap().pending).await;
    node.store_and_merge().await;
    for is_rebuild in [false, true] {
        node.keep_house().await;
        for lost in [&valid, &revoked] {
            node.write(TxnOp::delete(format!("/contrail/tokens/{}", lost.token.id), None)).await;
        }
        node.write(TxnOp::delete(format!("/contrail/queries/{query}"), None)).await;
        node.write(TxnOp::put(contrail_catalog::TOKENS_VERSION_KEY, "", None)).await;
        // It has never seen the revocation.
        let other = Node::start(node.cluster.clone(), node.store.clone()).await;
        other.keeper.compact(&mut Survey::default()).await.unwrap();
        match is_rebuild {
            true => other.keeper.catch_up().await.unwrap(),
            false => other.keep_house().await,
        }
        assert_eq!(other.state(query).await, Ok(QueryState::Done));
        let check =
            async |secret: &str| other.keeper.tokens.check_afresh(&Secret::new(secret)).await;
        check(&valid.secret).await.unwrap();
        assert!(check(&revoked.secret).await.unwrap_err().message.contains("has revoked"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_has_expired_does_not_run_again_though_its_beginning_shared_a_round() {
    let node = Node::of_new_cluster().await;
    let snapshot = node.snapshot().await;
    let (kept, cancelled) = (node.ask("kept").await.id, node.ask("cancelled").await.id);
    node.store_and_merge().await;
    node.cancel(cancelled).await;
    node.store_and_merge().await;
    node.expire(cancelled).await;
    node.keep_house().await;
    node.roll_back(&snapshot).await;
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.state(kept).await, Ok(QueryState::Running));
    assert_eq!(node.state(cancelled).await, Err(ErrorCode::UnknownQuery));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_ends_before_older_ones_come_back_displaces_none_and_expires_last() {
    let node = Node::of_new_cluster().await;
    let snapshot = node.snapshot().await;
    let old = node.answer(&node.ask("old").await).await;
    node.store_and_merge().await;
    node.roll_back(&snapshot).await;
    node.answer(&node.ask("new").await).await;
    node.store_and_merge().await;
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.query_store.expired(0, 1).await.unwrap(), [old]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_whose_entries_fill_their_share_of_the_store_is_refused_until_they_expire() {
    let node = Node::of_new_cluster().await;
    let report = serde_json::json!(SpaceReport { size_bytes: 500 << 20, used_bytes: 0, copies: 1 });
    node.write(TxnOp::put(format!("{SPACE_REPORTS_PREFIX}test"), report.to_string(), None)).await;
    eventually(async || node.keeper.catalog.space().await.is_some()).await;
    node.keeper.refresh_shares().await.unwrap();
    let (stored, mut ids) = (StoredAnswer { index: vec![0; 1 << 20], packed_bytes: 0 }, Vec::new());
    while node.keeper.ledger.check_share("ann").is_ok() {
        assert!(ids.len() < 20, "nothing is refused");
        let query = node.ask(&ids.len().to_string()).await;
        node.query_store.add_to_ledger(query.id, &query.record, Some(&stored));
        node.store_and_merge().await;
        ids.push(query.id);
    }
    let bytes = node.stored().await.concat().len();
    assert!((10 << 20..12 << 20).contains(&bytes), "{bytes}");

    let other = Node::start(node.cluster.clone(), node.store.clone()).await;
    let verdicts = async || {
        node.keeper.compact(&mut Survey::default()).await.unwrap();
        other.keeper.refresh_shares().await.unwrap();
        ["ann", "bob"].map(|user| other.keeper.ledger.check_share(user).map_err(|it| it.code))
    };
    assert_eq!(verdicts().await, [Err(ErrorCode::StoreFull), Ok(())]);
    node.expire(ids[0]).await;
    assert_eq!(verdicts().await, [Ok(()), Ok(())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_etcd_gets_the_ledger_with_no_backup() {
    let node = Node::of_new_cluster().await;
    let id = node.answer(&node.ask("key").await).await;
    node.roll_back(&[]).await;
    node.store_and_merge().await;
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.state(id).await, Ok(QueryState::Done));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_outlasts_a_rollback_and_the_loss_of_its_nodes_disk_in_the_same_second() {
    let destroyed = Node::of_new_cluster().await;
    let snapshot = destroyed.snapshot().await;
    let id = destroyed.ask("key").await.id;
    destroyed.roll_back(&snapshot).await;
    // This is all that another node can do.
    destroyed.keeper.catch_up().await.unwrap();
    assert_eq!(destroyed.state(id).await, Ok(QueryState::Running));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querys_ranges_outlast_a_rollback() {
    let node = Node::of_new_cluster().await;
    let snapshot = node.snapshot().await;
    let running = node.ask("running").await;
    let ids = [running.id, node.answer(&node.ask("done").await).await];
    let sinks = Some(Range { first: 0, last: 999 });
    node.query_store.save_division(ids[0], Division(sinks)).await.unwrap();
    // As if another node had died right after its write.
    let division = crate::stored::encode(&Division(sinks));
    node.write(TxnOp::put(format!("/contrail/divisions/{}", ids[1]), division, None)).await;
    node.query_store.division(ids[1]).await.unwrap().unwrap();
    node.store_and_merge().await;
    node.roll_back(&snapshot).await;
    node.keeper.catch_up().await.unwrap();
    for id in ids {
        assert_eq!(node.query_store.save_division(id, Division(None)).await.unwrap().0, sinks);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_gives_no_session_its_groups_back_and_hides_none_from_a_revocation() {
    let node = Node::of_new_cluster().await;
    let tokens = &node.keeper.tokens;
    let member = |groups: &[&str]| Membership {
        groups: groups.iter().map(|&group| group.into()).collect(),
        administrator: groups.contains(&"sre"),
    };
    let sign_on = async |user: &str| {
        let membership = member(&["sre", "staff"]);
        let identity = Identity { membership, ..identity(user, "issuer", user) };
        tokens.begin_session(identity, Secret::generate(), 3600, None).await.unwrap()
    };
    let eve = sign_on("eve").await;
    let snapshot = node.snapshot().await;
    tokens.set_membership(&eve.token.id, &member(&["staff"])).await.unwrap();
    let fay = sign_on("fay").await;
    node.store_and_merge().await;
    node.roll_back(&snapshot).await;
    eventually(async || node.keeper.catch_up().await.is_ok()).await;

    let demoted = tokens.check_afresh(&Secret::new(eve.secret)).await.unwrap();
    assert!(demoted.groups == ["staff"] && !demoted.administrator, "{demoted:?}");
    tokens.check_afresh(&Secret::new(fay.secret)).await.unwrap_err();
    assert!(!tokens.stops_work(&fay.token.id, "fay", 0).await.unwrap());
    tokens.revoke(&fay.token.id).await.unwrap();
    assert!(tokens.stops_work(&fay.token.id, "fay", 0).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_waits_for_each_object_of_the_ledger_and_needs_no_single_listing_to_be_whole() {
    let node = Node::of_new_cluster().await;
    let snapshot = node.snapshot().await;
    let id = node.answer(&node.ask("key").await).await;
    node.store_and_merge().await;
    node.roll_back(&snapshot).await;
    node.store.fails_reads.store(true, SeqCst);
    let obstacle = node.keeper.catch_up().await.unwrap_err();
    assert!(obstacle.message.contains("ledger/"), "{obstacle}");

    node.store.fails_reads.store(false, SeqCst);
    node.store.empties_next_listing.store(true, SeqCst);
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.state(id).await, Ok(QueryState::Done));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_that_reaches_the_store_after_a_rebuild_undoes_no_end_that_users_have_seen()
{
    let node = Node::of_new_cluster().await;
    let ids = [node.ask("done").await.id, node.ask("promised").await.id];
    let (snapshot, paused) = (node.snapshot().await, node.with_late_puts().await);
    for id in ids {
        paused.cancel(id).await;
    }
    node.rebuild_as_of(&snapshot).await;
    node.answer(&node.adopt(ids[0]).await).await;
    let running = node.adopt(ids[1]).await;
    let promised = running.record.after(Event::Promise(summary_of_no_rows())).unwrap();
    assert!(node.query_store.amend(&running, &promised).await.unwrap());
    node.store_and_merge().await;
    node.let_in_puts_of(&paused).await;

    for _ in 0..2 {
        node.keeper.compact(&mut Survey::default()).await.unwrap();
        node.keeper.catch_up().await.unwrap();
        assert_eq!(node.state(ids[0]).await, Ok(QueryState::Done));
        assert_eq!(node.query_store.read(ids[1]).await.unwrap().record.state, promised.state);
        node.rebuild_as_of(&snapshot).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_paused_through_a_rebuild_shows_no_end_from_before_it() {
    let node = Node::of_new_cluster().await;
    let id = node.ask("key").await.id;
    let snapshot = node.snapshot().await;
    node.cancel(id).await;
    let seen = node.query_store.read(id).await.unwrap();
    node.query_store.confirm_in_ledger(&seen).await.unwrap();
    node.rebuild_as_of(&snapshot).await;
    let refusal = node.query_store.confirm_in_ledger(&seen).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Unavailable);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_stays_with_the_acknowledged_query_alone_if_an_earlier_try_reaches_the_store_late() {
    let node = Node::of_new_cluster().await;
    let (snapshot, paused) = (node.snapshot().await, node.with_late_puts().await);
    let earlier_try = paused.answer(&paused.ask("key").await).await;
    node.rebuild_as_of(&snapshot).await;
    let acknowledged = node.ask("key").await.id;
    node.let_in_puts_of(&paused).await;
    let check = async || {
        let holder = node.query_store.holder_of(&idempotency_key("ann", b"key")).await;
        assert_eq!(holder, Ok(Some(acknowledged)));
        assert_eq!(node.state(earlier_try).await, Err(ErrorCode::UnknownQuery));
    };
    // The first node reads no rounds, so it sees only the earlier try.
    node.keep_house().await;
    check().await;
    node.rebuild_as_of(&snapshot).await;
    node.keeper.catch_up().await.unwrap();
    check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_whose_key_is_lost_after_a_rebuild_outlasts_a_repeat_of_its_request() {
    let node = Node::of_new_cluster().await;
    let snapshot = node.snapshot().await;
    let first = node.answer(&node.ask("key").await).await;
    node.store_and_merge().await;
    node.rebuild_as_of(&snapshot).await;
    node.keeper.catch_up().await.unwrap();
    node.write(TxnOp::delete(idempotency_key("ann", b"key"), None)).await;
    // It ends first, and so gets the key at the next rebuild.
    let second = node.ask("key").await;
    let mut done = second.record.ended(Outcome::Answered(summary_of_no_rows()), None).unwrap();
    let super::state::State::Done(answered) = &mut done.state else { panic!("it is done") };
    answered.ending.unix_milliseconds = 1;
    assert!(node.query_store.finish(&second, &done, None, 0).await.unwrap());
    node.store_and_merge().await;

    for _ in 0..2 {
        node.keep_house().await;
        node.rebuild_as_of(&snapshot).await;
        node.keeper.catch_up().await.unwrap();
        for id in [first, second.id] {
            assert_eq!(node.state(id).await, Ok(QueryState::Done));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_that_is_held_up_until_a_rebuild_has_begun_makes_no_second_query() {
    let node = Node::of_new_cluster().await;
    let (snapshot, repeat) = (node.snapshot().await, node.new_query("key").await);
    let repeat = Record { by_administrator: true, ..repeat };
    let seen = node.query_store.preconditions(&repeat).await.unwrap();
    node.ask("key").await;
    node.rebuild_as_of(&snapshot).await;

    assert!(node.query_store.preconditions(&repeat).await.is_err());
    let lease = Lease::hold(&node.keeper.etcd, Duration::from_secs(600)).await.unwrap();
    let me = Peer { id: PeerId(1), address: "alpha:7401".into() };
    assert_eq!(node.query_store.create(new_id(), &repeat, (&me, &lease), &seen).await, Ok(None));
    let quick = create_done(new_id(), &repeat, None, &seen.claims);
    assert!(!node.keeper.etcd.txn(quick.txn).await.unwrap().succeeded());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_held_up_at_any_step_of_restoring_tokens_revokes_none() {
    const REBUILD_KEY: &str = "/contrail/catalog/rebuild";
    let node = Node::of_new_cluster().await;
    let (valid, revoked) = (node.issue("ann").await, node.issue("bob").await);
    node.keeper.tokens.revoke_among(&revoked.token.id, Some(TokenParty::Issuer)).await.unwrap();
    let other = Node::start(node.cluster.clone(), node.store.clone()).await;
    eventually(async || other.keeper.catalog.check_etcd_now().await.is_ok()).await;
    node.write(TxnOp::put("/contrail/catalog/rebuilder", "", None)).await;
    for steps in 0.. {
        node.write(TxnOp::put(REBUILD_KEY, "a recovery", None)).await;
        node.write(TxnOp::delete(format!("/contrail/tokens/{}", valid.token.id), None)).await;
        node.write(TxnOp::put(contrail_catalog::TOKENS_VERSION_KEY, "", None)).await;
        let mut slow = pin!(maybe_done(other.keeper.catch_up_on_tokens()));
        hold_up_after(steps, slow.as_mut()).await;
        let has_ended = slow.is_terminated();
        node.keeper.catch_up().await.unwrap();
        node.write(TxnOp::delete(REBUILD_KEY, None)).await;
        slow.await;
        let is_revoked = node.keeper.catalog.is_revoked(&valid.token.id).await.unwrap();
        assert!(!is_revoked, "after {steps} steps");
        if has_ended {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_clock_is_ahead_deletes_no_token_and_no_revocation_from_the_store() {
    const DAY: u64 = 86_400;
    let node = Node::of_new_cluster().await;
    let (catalog, id) = (&node.keeper.catalog, node.issue("ann").await.token.id);
    let expiry = super::unix_milliseconds() / 1000 - 30 * DAY;
    let rounds = node.stored().await.concat();
    let mut token = serde_json::json!(Entry::all_in(rounds.as_bytes())[0]);
    token["token"]["entry"]["token"]["expires_unix_seconds"] = expiry.into();
    node.keeper.ledger.store(&serde_json::from_value(token).unwrap()).await.unwrap();
    node.store_and_merge().await;
    let revocation = Revocation::parse(&format!("{id}.{expiry}.1")).unwrap();
    catalog.store_revocation(&revocation).await.unwrap();
    // The helper's length belongs to no folder.
    node.write(TxnOp::delete(format!("/contrail/catalog/lengths/{RECORDING}/0"), None)).await;

    for (lead_days, are_kept) in [(90, true), (0, false)] {
        *node.store.host_lead.lock().unwrap() = Duration::from_secs(lead_days * DAY);
        node.keeper.compact(&mut Survey::default()).await.unwrap();
        catalog.clean(9).await.unwrap();
        let has_token = node.stored().await.concat().contains(&id);
        assert_eq!([has_token, catalog.is_revoked(&id).await.unwrap()], [are_kept; 2]);
    }
}
