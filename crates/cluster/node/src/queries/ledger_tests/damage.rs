//! A ledger whose objects the store damages, loses or refuses.

use contrail_etcd::DISPOSABLE_KEY;

use super::*;

impl Node {
    async fn of_migrated_cluster() -> Node {
        let node = Node::of_new_cluster().await;
        node.write(TxnOp::put(DISPOSABLE_KEY, "", None)).await;
        node
    }

    /// Replaces the text of each of the ledger's objects, or deletes it.
    async fn damage(&self, change: impl Fn(String) -> Option<String>) {
        for object in self.store.list(Some(&"ledger".into())).collect::<Vec<_>>().await {
            let path = object.unwrap().location;
            let text = self.store.get(&path).await.unwrap().bytes().await.unwrap();
            match change(String::from_utf8(text.into()).unwrap()) {
                Some(text) => drop(self.store.put(&path, text.into()).await.unwrap()),
                None => self.store.delete(&path).await.unwrap(),
            }
        }
    }

    /// What the first node does within a minute.
    async fn keep_house_with(&self, survey: &mut Survey) {
        for _ in 0..2 {
            eventually(async || self.keeper.check_new_entries(survey).await.is_ok()).await;
            self.keeper.compact(survey).await.unwrap();
            if survey.needs_mending() {
                eventually(async || self.keeper.mend(survey).await.is_ok()).await;
            }
        }
    }

    /// A node that has seen nothing, after etcd has lost all jobs and tokens and has been given the ledger.
    async fn after_rebuild(&self) -> Node {
        for prefix in ["tokens/", "queries/", "answers/", "keys/", "catalog/revocations/"] {
            let all = contrail_etcd::DeleteOptions::new().with_prefix();
            self.write(TxnOp::delete(format!("/contrail/{prefix}"), Some(all))).await;
        }
        let other = Node::start(self.cluster.clone(), self.store.clone()).await;
        eventually(async || other.keeper.catch_up().await.is_ok()).await;
        other
    }

    /// Has the store fail on the ledger's first object from now on.
    async fn make_unreadable(&self) -> object_store::path::Path {
        let path = self.store.list(Some(&"ledger".into())).next().await.unwrap().unwrap().location;
        self.store.unreadable.lock().unwrap().insert(path).clone()
    }

    async fn accepts(&self, token: &IssuedToken) -> bool {
        self.keeper.tokens.check_afresh(&Secret::new(&token.secret)).await.is_ok()
    }

    async fn problems(&self) -> Vec<String> {
        self.keeper.catalog.rebuild_findings().await.unwrap().problems
    }
}

fn flip(text: String) -> Option<String> {
    Some(text.replace(r#""user":"ann""#, r#""user":"anl""#))
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_store_damages_or_loses_is_stored_again_from_etcd() {
    let node = Node::of_migrated_cluster().await;
    let harms: [fn(String) -> Option<String>; 5] = [
        flip,
        |text| Some(text[..text.len() / 2].into()),
        |text| Some(text[..text.rfind('\n').unwrap()].into()),
        |_| Some(String::new()),
        |_| None,
    ];
    let (survey, mut saved) = (&mut Survey::default(), Vec::new());
    for (number, harm) in harms.into_iter().enumerate() {
        let query = node.answer(&node.ask(&number.to_string()).await).await;
        saved.push((node.issue("ann").await, query));
        node.store_and_merge().await;
        node.keep_house_with(survey).await;
        node.damage(harm).await;
        // So that there is something to merge.
        node.issue("bob").await;
        node.store_and_merge().await;
        node.keep_house_with(survey).await;

        let other = node.after_rebuild().await;
        for (token, query) in &saved {
            assert!(other.accepts(token).await, "harm {number}");
            assert_eq!(other.state(*query).await, Ok(QueryState::Done), "harm {number}");
        }
        assert_eq!(other.problems().await, [""; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn mending_undoes_no_revocation_and_no_expiry() {
    let node = Node::of_migrated_cluster().await;
    let (token, query) = (node.issue("ann").await, node.answer(&node.ask("key").await).await);
    node.store_and_merge().await;
    eventually(async || !node.keeper.tokens.revoke(&token.token.id).await.unwrap().pending).await;
    // etcd still has the query, as if its node had died at this step.
    node.query_store
        .expire_in_ledger(&[node.query_store.read(query).await.unwrap()])
        .await
        .unwrap();
    for _ in 0..2 {
        node.damage(flip).await;
        node.keep_house_with(&mut Survey::default()).await;
        let other = node.after_rebuild().await;
        let refusal = other.keeper.tokens.check_afresh(&Secret::new(&token.secret)).await;
        assert!(refusal.unwrap_err().message.contains("has revoked"));
        assert_eq!(other.state(query).await, Err(ErrorCode::UnknownQuery));
    }
    node.damage(|text| Some(text.replace(r#""revoked":true"#, r#""revoked":false"#))).await;
    assert!(!node.after_rebuild().await.accepts(&token).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_line_outlasts_every_merge_and_a_rebuild_reports_it() {
    let lost = Node::of_migrated_cluster().await;
    let (_, sound) = (lost.issue("ann").await, lost.issue("bob").await);
    lost.damage(flip).await;
    let node = Node::start(lost.cluster.clone(), lost.store.clone()).await;
    let member = crate::introduce(&lost.cluster.node_settings(0).unwrap());
    let roster = contrail_peers::Roster::new(node.keeper.etcd.clone(), member);
    node.keeper.recover_rounds(&roster).await.unwrap();
    node.issue("cy").await;
    node.store_and_merge().await;
    node.keeper.compact(&mut Survey::default()).await.unwrap();

    let other = node.after_rebuild().await;
    assert!(other.accepts(&sound).await);
    let problems = other.problems().await;
    assert!(matches!(&problems[..], [only] if only.contains("ledger/")), "{problems:?}");
    other.keep_house_with(&mut Survey::default()).await;
    assert!(other.stored().await.concat().contains(r#""user":"anl""#));
}

#[tokio::test(flavor = "multi_thread")]
async fn merges_keep_the_kinds_and_fields_that_a_later_release_has_added() {
    let lost = Node::of_migrated_cluster().await;
    lost.issue("ann").await;
    let line = |body: &str| format!("\n{:.8}{body}", blake3::hash(body.as_bytes()).to_hex());
    let new_kind = line(r#"{"later":{}}"#);
    let with_new_field = |text: &str| line(&text[9..].replace(r#""entry""#, r#""new":1,"entry""#));
    lost.damage(|text| Some(with_new_field(&text) + &new_kind)).await;
    let written = lost.stored().await.remove(0);
    let alone = line(r#"{"later":{"alone":true}}"#);
    lost.store.put(&"ledger/0000000000000001-0".into(), alone.clone().into()).await.unwrap();

    let node = Node::start(lost.cluster.clone(), lost.store.clone()).await;
    let member = crate::introduce(&lost.cluster.node_settings(0).unwrap());
    let roster = contrail_peers::Roster::new(node.keeper.etcd.clone(), member);
    node.keeper.recover_rounds(&roster).await.unwrap();
    node.keeper.compact(&mut Survey::default()).await.unwrap();
    assert_eq!(node.stored().await, [alone + &written]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_loses_nothing_that_only_its_second_listing_misses() {
    let node = Node::of_new_cluster().await;
    let snapshot = node.snapshot().await;
    let id = node.answer(&node.ask("key").await).await;
    node.store_and_merge().await;
    node.roll_back(&snapshot).await;
    node.store.empties_listing_after_read.store(true, SeqCst);
    node.keeper.catch_up().await.unwrap();
    assert_eq!(node.state(id).await, Ok(QueryState::Done));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_that_etcd_has_damaged_reaches_neither_the_ledger_nor_a_rebuilt_etcd() {
    let node = Node::of_migrated_cluster().await;
    let mut ids = Vec::new();
    // The second is as an earlier release may have stored it.
    for (key, index) in [("sound", sound_index()), ("damaged", b"garbage".into())] {
        let query = node.ask(key).await;
        let done = query.record.ended(Outcome::Answered(summary_of_no_rows()), None).unwrap();
        let stored = StoredAnswer { index, packed_bytes: 0 };
        assert!(node.query_store.finish(&query, &done, Some(&stored), 0).await.unwrap());
        ids.push(query.id);
    }
    node.store_and_merge().await;
    node.write(TxnOp::put(format!("/contrail/answers/{}", ids[0]), "garbage", None)).await;
    let reader = Node::start(node.cluster.clone(), node.store.clone()).await;
    let seen = reader.query_store.read(ids[0]).await.unwrap();
    eventually(async || reader.query_store.confirm_in_ledger(&seen).await.is_ok()).await;
    reader.store_and_merge().await;

    let other = node.after_rebuild().await;
    for (id, index) in ids.into_iter().zip([sound_index(), Vec::new()]) {
        assert_eq!(other.query_store.read(id).await.unwrap().index, index);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_stores_refusal_reaches_those_who_wait_and_ends_once_there_is_room() {
    let store = Arc::new(FaultyStore::default());
    let ledger = Ledger::new(store.clone(), PeerId(1));
    store.is_full.store(true, SeqCst);
    let ticket = ledger.add(&Entry::Tombstone { subject: "any".into(), unix_seconds: 0 });
    for refusal in [ledger.until_stored(ticket).await, ledger.check_store()] {
        assert_eq!(refusal.unwrap_err().code, ErrorCode::StoreFull);
    }
    store.is_full.store(false, SeqCst);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!((ledger.until_stored(ticket).await, ledger.check_store()), (Ok(()), Ok(())));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_turns_unreadable_while_etcd_lives_can_be_deleted_without_a_loss() {
    let (node, survey) = (Node::of_migrated_cluster().await, &mut Survey::default());
    let token = node.issue("ann").await;
    node.store_and_merge().await;
    node.keep_house_with(survey).await;
    let unreadable = node.make_unreadable().await;
    node.issue("bob").await;
    node.store_and_merge().await;
    node.keeper.compact(survey).await.unwrap_err();
    node.keep_house_with(survey).await;
    node.store.delete(&unreadable).await.unwrap();
    assert!(node.after_rebuild().await.accepts(&token).await);
}

#[test]
fn a_rebuild_ends_though_one_object_of_the_ledger_stays_unreadable() {
    contrail_testkit::open_bug("KB27", "the store cannot read the object", || {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let node = Node::of_migrated_cluster().await;
            node.issue("ann").await;
            node.store_and_merge().await;
            node.make_unreadable().await;
            let obstacle = async || node.keeper.catch_up().await.err();
            _ = (obstacle().await, obstacle().await);
            assert_eq!(obstacle().await, None);
        });
    });
}
