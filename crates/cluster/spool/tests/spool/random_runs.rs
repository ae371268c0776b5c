//! Every ID that a recorder gives replays, whatever the order of silences, saves, faults and kills.

use std::{
    fmt,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use contrail_recording::{Cadence, Notice, Part, WholeObjects};
use object_store::Extensions;
use rand::{Rng, seq::IndexedRandom};

use super::{Step::*, *};

/// The recorder's disk, which takes no write once the recorder counts as killed.
#[derive(Debug)]
struct Mortal {
    disk: Arc<dyn ObjectStore>,
    is_killed: Arc<AtomicBool>,
}

struct Plan {
    script: Script<'static>,
    options: Options,
    is_continuous: bool,
    is_killed: Arc<AtomicBool>,
}

impl Plan {
    fn random(seed: u64, cluster: &FakeCluster) -> Plan {
        println!("seed {seed}");
        let (mut random, is_killed) = (StdRng::seed_from_u64(seed), Arc::<AtomicBool>::default());
        let mut script = Script { is_live: random.random(), ..Script::of([Message(LARGE)]) };
        for _ in 0..random.random_range(1..40) {
            let cluster = cluster.clone();
            script.steps.push_back(match random.random_range(0..20) {
                0..5 => Message(*[1, 900, 300_000, LARGE].choose(&mut random).unwrap()),
                5..12 => Silence,
                12..17 => then(|| std::thread::sleep(Duration::from_millis(30))),
                17 => then(move || cluster.store().refusals = 1),
                18 => then(move || cluster.store().lose_unacknowledged_chunks()),
                _ => then(move || cluster.store().bad_writes = 1),
            });
        }
        let flag = is_killed.clone();
        match random.random_range(0..3) {
            0 => script.steps.extend([then(move || flag.store(true, SeqCst)), Signal]),
            1 => script.steps.push_back(Signal),
            _ => {}
        }
        let options = match random.random_range(0..4) {
            0 => Cadence::time(Duration::from_millis(20)).into(),
            1 => Options::checkpoint_every(random.random_range(5..40)),
            _ => Options::checkpoint_every(SECOND_RECV),
        };
        Plan { script, options, is_continuous: random.random(), is_killed }
    }

    /// `None` if the recorder was killed.
    fn record(&mut self, disk: Arc<dyn ObjectStore>, saving: Saving) -> Option<Recording> {
        let store = Mortal { disk, is_killed: self.is_killed.clone() }.into_store();
        let outcome = self.script.record(store, &self.options, saving);
        (!self.is_killed.load(SeqCst)).then(|| outcome.unwrap())
    }
}

#[test]
fn every_id_of_a_run_that_goes_through_a_spool_replays() {
    for seed in seeds() {
        let (mut site, process) = (Site::new(), runtime());
        let (mut plan, sender) = (Plan::random(seed, &site.cluster), site.follow_on(&process));
        if let Some(run) = plan.record(site.spool().store(), site.saving(plan.is_continuous)) {
            assert_eq!(site.finish(sender).unwrap().unwrap().id, run.id().to_string());
            assert_eq!(site.replay(run.id()).outputs, plan.script.replies);
        } else {
            drop(process);
            site.cluster.store().refusals = 0;
            let spooled = manifest_in(&site.path).map(|manifest| manifest.facts().clone());
            let sent = site.send_leftover().unwrap();
            assert_eq!(sent.map(|sent| site.replay(sent.id.parse().unwrap())), spooled);
        }
        site.heard.lock().unwrap().saved.iter().for_each(|&id| _ = site.replay(id));
        assert!(!Spool::is_at(&site.path));
    }
}

#[test]
fn every_id_of_a_run_that_stays_in_its_folder_replays() {
    for seed in seeds() {
        let (folder, (tell, told)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
        let (folder, mut plan) = (folder.path(), Plan::random(seed, &FakeCluster::default()));
        let listener = Box::new(move |notice: Notice<'_>| {
            if let Notice::Saved(manifest) = notice {
                tell.send(Manifest::parse(manifest.stored()).unwrap()).unwrap();
            }
        });
        let saving = Saving { listener, ..saving(plan.is_continuous) };
        match plan.record(contrail_spool::recording_store(folder).unwrap(), saving) {
            Some(run) => assert_eq!(replay_in(folder, run.manifest()).outputs, plan.script.replies),
            None => _ = contrail_recording::existing_folder(folder).unwrap(),
        }
        told.try_iter().chain(manifest_in(folder)).for_each(|it| _ = replay_in(folder, &it));
    }
}

/// They follow that of the other property tests.
fn seeds() -> impl Iterator<Item = u64> {
    const RUNS: u64 = 32;
    let first = std::env::var("PROPTEST_RNG_SEED").map_or(1, |seed| seed.parse::<u64>().unwrap());
    (0..RUNS).map(move |run| first.wrapping_mul(RUNS) + run)
}

#[async_trait::async_trait]
impl WholeObjects for Mortal {
    async fn read(
        &self,
        path: &object_store::path::Path,
        _: &Extensions,
    ) -> object_store::Result<Bytes> {
        self.disk.get(path).await?.bytes().await
    }

    async fn write_part(
        &self,
        path: &object_store::path::Path,
        bytes: Bytes,
        part: Part,
    ) -> object_store::Result<()> {
        if self.is_killed.load(SeqCst) {
            return Err(object_store::Error::Generic { store: "disk", source: "killed".into() });
        }
        self.disk.put_opts(path, bytes.into(), part.into()).await.map(drop)
    }
}

impl fmt::Display for Mortal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.disk.fmt(formatter)
    }
}
