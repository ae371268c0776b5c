//! Watchers on a store in memory, with a clock and a cluster that the test controls.
//!
//! The guest echoes each message, and each message is `to=NAME card=DIGITS`. The host's answers are made up: the
//! digits of a *planted* output draw on those of input 0, and those of any other on its own input's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use contrail_api::{AlertKind, Big, LeakQuestion, NewWatch, Watch, WatchState};
use contrail_machine::{Channel, Time};
use contrail_query::{Policy, Range, Row, canonical_text, sets};
use contrail_recording::{Message, Options, record_in_memory};
use futures::{StreamExt, stream};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::alerts::ALERTS_MAX;

const SECOND: u64 = 1_000_000_000;
const MESSAGES: u64 = 1200;
const MESSAGE_BYTES: u64 = "to=c0000 card=0000\n".len() as u64;
const DIGITS: Range = Range { first: 14, last: 17 };

struct Scene {
    cluster: Arc<FakeCluster>,
    store: Arc<InMemory>,
    watcher: Watcher,
}

struct FakeCluster {
    recording: Recording,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    now: u64,
    version: i64,
    /// By claim, the outputs that are kept.
    runs: BTreeMap<String, std::ops::Range<u64>>,
    /// The claims that have got another name.
    renamed: BTreeSet<String>,
    /// By claim and output.
    planted: BTreeSet<(String, u64)>,
    standing: Option<Standing>,
    is_reader: bool,
    is_down: bool,
    refuses_posts: bool,
    /// The sinks of each query.
    asked: Vec<Range>,
    posted: Vec<Alert>,
}

fn ann() -> Token {
    Token { user: "ann".into(), ..Token::default() }
}

impl FakeCluster {
    fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.state.lock().unwrap())
    }

    fn check_up(&self) -> Result<(), ApiError> {
        if self.with(|state| state.is_down) { Err(unavailable("it is down")) } else { Ok(()) }
    }
}

#[async_trait::async_trait]
impl Host for FakeCluster {
    fn now(&self) -> u64 {
        self.with(|state| state.now)
    }

    async fn registry_version(&self) -> Result<i64, ApiError> {
        Ok(self.with(|state| state.version))
    }

    async fn runs(&self, _: BTreeSet<&str>) -> Result<Vec<SavedRecording>, ApiError> {
        let describe = |(claim, kept): (String, std::ops::Range<u64>)| {
            let run = serde_json::json!({
                "id": claim, "claim": claim, "name": "shop", "owner": "ops", "readers": [],
                "uploaded_unix_seconds": 0, "chunks": 0, "stored_bytes": 0,
                "facts": {
                    "instructions": 0, "inputs": 0, "input_bytes": 0, "outputs": kept.end, "output_bytes": 0,
                    "output_sha256": "", "end": "cut_short",
                    "kept_from": {
                        "instruction": 0, "input": 0, "input_position": 0, "output": kept.start, "output_position": 0,
                    },
                },
            });
            serde_json::from_value(run).unwrap()
        };
        Ok(self.with(|state| state.runs.clone()).into_iter().map(describe).collect())
    }

    async fn has_claim(&self, claim: &str) -> Result<bool, ApiError> {
        Ok(self.with(|state| state.runs.contains_key(claim) || state.renamed.contains(claim)))
    }

    async fn standing(&self, _: &SavedWatch) -> Result<Standing, ApiError> {
        Ok(self.with(|state| state.standing.clone()).unwrap_or(Standing::Valid(ann())))
    }

    async fn confirm(&self) -> Result<(), ApiError> {
        Ok(())
    }

    fn may_read(&self, _: &Token, _: &SavedRecording) -> bool {
        self.with(|state| state.is_reader)
    }

    async fn audit(&self, _: &str, _: &Token, _: &SavedRecording) -> Result<(), ApiError> {
        self.check_up()
    }

    async fn answer(&self, _: &str, claim: &str, query: Query) -> Result<Answer, ApiError> {
        self.check_up()?;
        let outputs = query.sinks.terms[0].events;
        let planted = self.with(|state| (state.asked.push(outputs), state.planted.clone()).1);
        let rows_of = |output: u64| {
            let input = if planted.contains(&(claim.into(), output)) { 0 } else { output };
            (DIGITS.first..=DIGITS.last).map(move |offset| Row {
                sink: output * MESSAGE_BYTES + offset,
                sources: vec![Range::only(input * MESSAGE_BYTES + offset)],
            })
        };
        let rows = Vec::from_iter((outputs.first..=outputs.last).flat_map(rows_of));
        let blocks = sets::from_text(canonical_text(&rows).as_bytes()).unwrap();
        Ok(Answer {
            recording: self.recording.clone(),
            blocks: stream::iter(blocks).map(Ok).boxed(),
        })
    }

    async fn post(&self, _: &str, alert: Alert) -> Result<(), String> {
        self.with(|state| (!state.refuses_posts).then(|| state.posted.push(alert)))
            .ok_or("it answers 500".into())
    }

    fn count(&self, _: &Alert) {}
}

impl Scene {
    fn new() -> Scene {
        let message = |number: u64| Message {
            time: Time(number),
            channel: Channel(number as u32),
            bytes: format!("to=c{number:04} card={number:04}\n").into(),
        };
        let (elf, messages) = (contrail_testkit::echo_elf(64), (0..MESSAGES).map(message));
        let record = || record_in_memory(&elf, messages, &Options::default()).unwrap();
        let state = Mutex::new(State { now: SECOND, is_reader: true, ..State::default() });
        let cluster =
            Arc::new(FakeCluster { recording: tokio::task::block_in_place(record), state });
        let store = Arc::new(InMemory::new());
        let watcher = Watcher::new(cluster.clone(), Arc::new(Registry::new(store.clone())));
        Scene { cluster, store, watcher }
    }

    fn registry(&self) -> Registry {
        Registry::new(self.store.clone())
    }

    fn new_watcher(&self) -> Watcher {
        Watcher::new(self.cluster.clone(), Arc::new(self.registry()))
    }

    async fn watch(&self, secret: &str) -> String {
        let (secret, field) = (secret.into(), Some(r"to=(\w+)".into()));
        let question = LeakQuestion { secret, field, ..LeakQuestion::default() };
        let (name, webhook) = ("shop".into(), Some("oncall".into()));
        let (created, runs) = self.cluster.with(|state| (state.now, state.runs.clone()));
        let watch = SavedWatch {
            id: SavedWatch::id_for(&ann(), question.secret.as_bytes()),
            user: "ann".into(),
            token: String::new(),
            asked: NewWatch { name, question, policy: Policy::Table, webhook, from_start: false },
            run_owner: "ops".into(),
            run_name: "shop".into(),
            created,
            first_outputs: runs.into_iter().map(|(claim, kept)| (claim, kept.end)).collect(),
        };
        self.registry().save(&watch, &ann()).await.unwrap();
        self.cluster.with(|state| state.version += 1);
        watch.id
    }

    fn grow(&self, claim: &str, outputs: u64, planted: impl IntoIterator<Item = u64>) {
        self.cluster.with(|state| {
            state.runs.entry(claim.into()).or_default().end = outputs;
            state.planted.extend(planted.into_iter().map(|output| (claim.into(), output)));
        });
    }

    /// Lets that time pass, and then the watcher do all that it can.
    async fn pass(&mut self, seconds: u64) {
        self.cluster.with(|state| state.now += seconds * SECOND);
        for _ in 0..3 {
            self.watcher.step().await;
            self.watcher.finish_parts().await;
            self.cluster.with(|state| state.now += SECOND);
        }
    }

    async fn status(&self, id: &str) -> Watch {
        self.registry().status(id, &ann(), self.cluster.now()).await.unwrap()
    }

    async fn alerts(&self, id: &str) -> Vec<Alert> {
        let (mut all, mut after) = (Vec::new(), None::<String>);
        loop {
            let page = self.registry().alerts(id, &ann(), after.as_deref()).await.unwrap();
            all.extend(page.alerts);
            after = page.next;
            if after.is_none() {
                return all;
            }
        }
    }

    async fn kinds(&self, id: &str) -> Vec<AlertKind> {
        self.alerts(id).await.iter().rev().map(|alert| alert.kind).collect()
    }

    async fn until(&self, holds: impl AsyncFn(&Scene) -> bool) {
        let poll = async {
            while !holds(self).await {
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(300), poll).await.unwrap();
    }
}

fn outputs_of(alerts: &[Alert]) -> BTreeSet<(String, u64)> {
    alerts.iter().filter_map(|alert| Some((alert.claim.clone()?, alert.output?.0))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_new_output_is_asked_about_once_for_all_watches() {
    let mut scene = Scene::new();
    scene.grow("a", 10, [5]);
    let (cards, sevens) = (scene.watch(r"card=(\d+)").await, scene.watch("card=(7+)").await);
    scene.grow("a", 20, [12]);
    scene.pass(0).await;
    scene.grow("a", 30, []);
    scene.pass(0).await;
    let asked = scene.cluster.with(|state| state.asked.clone());
    assert_eq!(asked, [Range { first: 10, last: 19 }, Range { first: 20, last: 29 }]);
    let [alert] = &scene.alerts(&cards).await[..] else { panic!() };
    assert_eq!(
        (alert.kind, alert.input, alert.output),
        (AlertKind::Leak, Some(Big(0)), Some(Big(12)))
    );
    assert!(!serde_json::to_string(alert).unwrap().contains("c0012"));
    assert!(scene.alerts(&sevens).await.is_empty());
    assert_eq!(scene.status(&cards).await.alerts, 1);

    scene.registry().delete(&cards, &ann()).await.unwrap();
    scene.cluster.with(|state| state.version += 1);
    scene
        .until(async |scene| scene.registry().keys("sent", &cards).await.unwrap().len() == 1)
        .await;
    scene.pass(0).await;
    scene.until(async |scene| scene.store.list(None).count().await == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_leak_is_missed_or_listed_twice_whenever_nodes_die_or_overlap() {
    for seed in 0..8 {
        let (mut scene, mut random) = (Scene::new(), StdRng::seed_from_u64(seed));
        let (id, mut rival) = (scene.watch(r"card=(\d+)").await, scene.new_watcher());
        let (mut run, mut outputs) = (0, 1);
        for _ in 0..120 {
            match random.random_range(0..12) {
                0 => scene.watcher = scene.new_watcher(),
                1 => rival.step().await,
                2 => rival.finish_parts().await,
                3 => scene.cluster.with(|state| state.is_down = !state.is_down),
                4 => scene.cluster.with(|state| state.refuses_posts = !state.refuses_posts),
                5 if random.random() => (run, outputs) = (run + 1, 1),
                5 => {
                    scene.store.put(&"watches/progress".into(), "{".into()).await.map(drop).unwrap()
                }
                6 | 7 => scene.watcher.step().await,
                8 => scene.watcher.finish_parts().await,
                _ => {
                    let planted = outputs + random.random_range(0..3);
                    outputs += 3;
                    scene.grow(&run.to_string(), outputs, [planted]);
                }
            }
            scene.cluster.with(|state| state.now += SECOND / 3);
        }
        drop(rival);
        scene.cluster.with(|state| (state.is_down, state.refuses_posts) = (false, false));
        scene.watcher = scene.new_watcher();
        scene.pass(2).await;
        let (planted, alerts) =
            (scene.cluster.with(|it| it.planted.clone()), scene.alerts(&id).await);
        assert_eq!((outputs_of(&alerts), alerts.len()), (planted.clone(), planted.len()), "{seed}");
        let posted = |scene: &Scene| scene.cluster.with(|state| state.posted.clone());
        scene.until(async |scene| outputs_of(&posted(scene)) == planted).await;
        let ids = |alerts: &[Alert]| BTreeSet::from_iter(alerts.iter().map(|it| it.id.clone()));
        assert_eq!(ids(&posted(&scene)), ids(&alerts), "{seed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_says_when_it_is_behind_and_what_it_could_not_check() {
    let mut scene = Scene::new();
    let id = scene.watch(r"card=(\d+)").await;
    scene.pass(100).await;
    scene.pass(30).await;
    assert_eq!(
        (scene.status(&id).await.state, scene.kinds(&id).await),
        (WatchState::Watching, vec![])
    );
    scene.cluster.with(|state| state.is_down = true);
    scene.grow("a", 20, [3, 15]);
    scene.grow("b", 5, []);
    for _ in 0..4 {
        scene.pass(30).await;
    }
    let status = scene.status(&id).await;
    assert_eq!((status.state, status.reason.as_deref()), (WatchState::Behind, Some("it is down")));
    assert_eq!(scene.kinds(&id).await, [AlertKind::Behind]);

    scene
        .cluster
        .with(|state| (state.is_down, state.runs) = (false, [("a".into(), 10..20)].into()));
    scene.pass(30).await;
    scene.pass(30).await;
    let texts = String::from_iter(scene.alerts(&id).await.into_iter().map(|alert| alert.text));
    for said in ["outputs 0 to 9 expired", "Any outputs from 0 on were not checked", "to output 15"]
    {
        assert!(texts.contains(said), "{texts}");
    }
    assert_eq!(scene.status(&id).await.state, WatchState::Watching);

    // A run that has been checked may go, and a watch that no node runs is behind.
    scene.cluster.with(|state| state.runs.clear());
    scene.pass(0).await;
    assert_eq!(scene.alerts(&id).await.len(), 4);
    scene.cluster.with(|state| state.now += 61 * SECOND);
    assert_eq!(scene.status(&id).await.state, WatchState::Behind);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_waits_for_a_token_and_ends_for_good_with_its_access_or_its_room() {
    let losses: [fn(&mut State); 2] =
        [|state| state.standing = Some(Standing::Revoked), |state| state.is_reader = false];
    for lose_access in losses {
        let mut scene = Scene::new();
        let id = scene.watch(r"card=(\d+)").await;
        scene.cluster.with(|state| state.standing = Some(Standing::Lapsed));
        scene.grow("a", 10, [4]);
        scene.pass(0).await;
        assert!(scene.cluster.with(|state| state.asked.is_empty()));
        scene.cluster.with(|state| state.standing = None);
        scene.pass(0).await;
        scene.cluster.with(lose_access);
        scene.grow("a", 20, [14]);
        scene.pass(0).await;
        scene.cluster.with(|state| (state.standing, state.is_reader) = (None, true));
        scene.store.delete(&"watches/progress".into()).await.unwrap();
        scene.watcher = scene.new_watcher();
        scene.pass(0).await;
        assert_eq!(scene.kinds(&id).await, [AlertKind::Leak, AlertKind::Ended]);
        assert_eq!(scene.status(&id).await.state, WatchState::Ended);
    }

    let mut scene = Scene::new();
    let id = scene.watch(r"card=(\d+)").await;
    scene.grow("a", MESSAGES, 1..MESSAGES);
    scene.pass(0).await;
    let status = scene.status(&id).await;
    assert_eq!((status.state, scene.alerts(&id).await.len()), (WatchState::Ended, ALERTS_MAX + 1));
    let bob = Token { user: "bob".into(), ..Token::default() };
    assert!(scene.registry().list(&bob, 0).await.unwrap().is_empty());
    assert_eq!(scene.registry().delete(&id, &bob).await.unwrap_err().code, ErrorCode::Forbidden);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_says_that_a_live_run_was_renamed_though_it_had_checked_all_of_it() {
    let mut scene = Scene::new();
    let id = scene.watch(r"card=(\d+)").await;
    scene.grow("a", 20, []);
    scene.pass(0).await;
    assert_eq!(scene.kinds(&id).await, []);
    scene
        .cluster
        .with(|state| (state.runs, state.renamed) = (BTreeMap::new(), ["a".into()].into()));
    scene.pass(0).await;
    assert_eq!(scene.kinds(&id).await, [AlertKind::Unread]);
}
