//! The real recorder, spool and sender, with scripted traffic and a fake cluster.

mod damage;
mod fake_cluster;
mod faults;
mod lost_replies;
mod random_runs;

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    num::NonZero,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use contrail_api::SavedRecording;
use contrail_machine::{Channel, Cpu, Received, Time};
use contrail_recording::{
    ChunkHash, Facts, Manifest, Options, Recording, RecordingId, Saving, Traffic, TrafficError,
    record_and_save,
};
use contrail_spool::{Address, Error, Login, Report, Sender, Spool, send_leftover};
use fake_cluster::FakeCluster;
use futures::executor::block_on;
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use rand::{RngCore, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use tokio::{runtime::Runtime, task::JoinHandle};

/// A message of this size makes the next checkpoint a key that ends a chunk.
const LARGE: usize = 1 << 20;
/// Where the guest asks for its second message.
const SECOND_RECV: u64 = 19;
/// In instructions.
const PER_MESSAGE: u64 = 14;

enum Step<'a> {
    /// Of so many bytes.
    Message(usize),
    /// It outlasts the recorder's next timer: first that of an interim save, and then that of a length.
    Silence,
    Do(Box<dyn FnOnce() + 'a>),
    Signal,
}

#[derive(Default)]
struct Script<'a> {
    steps: VecDeque<Step<'a>>,
    is_live: bool,
    message: Vec<u8>,
    replies: u64,
}

/// A spool, and the cluster that it is meant for.
struct Site {
    runtime: Runtime,
    cluster: FakeCluster,
    login: Login,
    address: Address,
    spool: Option<Arc<Spool>>,
    path: PathBuf,
    heard: Arc<Mutex<Heard>>,
    _root: TempDir,
}

#[derive(Default)]
struct Heard {
    saved: Vec<RecordingId>,
    warnings: Vec<String>,
}

type Sent = Result<Option<SavedRecording>, Error>;

impl<'a> Script<'a> {
    fn of(steps: impl IntoIterator<Item = Step<'a>>) -> Script<'a> {
        Script { steps: steps.into_iter().collect(), ..Script::default() }
    }

    fn act(&mut self) {
        while let Some(Step::Do(action)) = self.steps.pop_front_if(|it| matches!(it, Step::Do(_))) {
            action();
        }
    }

    fn record(
        &mut self,
        store: Arc<dyn ObjectStore>,
        options: &Options,
        saving: Saving,
    ) -> Result<Recording, contrail_recording::Error> {
        let elf = contrail_testkit::echo_elf(9 << 20);
        record_and_save(store, &elf, self, options, &mut |_| ControlFlow::Continue(()), saving)
    }
}

impl Traffic for Script<'_> {
    fn receive(&mut self, cpu: &Cpu, _: u32) -> Result<Option<Received<'_>>, TrafficError> {
        loop {
            self.act();
            match self.steps.pop_front() {
                Some(Step::Message(bytes)) => break self.message.resize(bytes, 0),
                Some(Step::Signal) => return Err(TrafficError::Interrupted),
                Some(_) => {}
                None => return Ok(None),
            }
        }
        StdRng::seed_from_u64(cpu.next_input.0).fill_bytes(&mut self.message);
        Ok(Some(Received { bytes: &self.message, channel: Channel(1), time: Time(1) }))
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        self.act();
        let is_silent = matches!(self.steps.front(), Some(Step::Silence));
        self.steps.pop_front_if(|_| is_silent && deadline > Instant::now());
        !is_silent
    }

    fn send(&mut self, _: Channel, _: &[u8]) {
        self.replies += 1;
    }

    fn real_time(&mut self) -> Option<Time> {
        self.is_live.then_some(Time(1))
    }
}

impl Site {
    fn new() -> Site {
        let runtime = runtime();
        let (cluster, root) = (FakeCluster::default(), tempfile::tempdir().unwrap());
        let login = runtime.block_on(cluster.serve());
        let address = Address::new(&login, "day".into(), BTreeMap::new());
        let spool = Spool::create(root.path(), &address).unwrap();
        let (path, heard) = (spool.path().into(), Arc::default());
        Site { runtime, cluster, login, address, spool: Some(spool), path, heard, _root: root }
    }

    fn spool(&self) -> &Arc<Spool> {
        self.spool.as_ref().unwrap()
    }

    fn saving(&self, is_continuous: bool) -> Saving {
        let Spool { retention, latest_event, .. } = &**self.spool();
        let (retention, latest_event) = (retention.clone(), latest_event.clone());
        Saving { retention, latest_event, ..saving(is_continuous) }
    }

    fn follow(&self) -> JoinHandle<Sent> {
        self.follow_on(&self.runtime)
    }

    fn follow_on(&self, runtime: &Runtime) -> JoinHandle<Sent> {
        let sender = Sender::new(self.spool().clone(), self.address.clone(), self.login.clone());
        let heard = self.heard.clone();
        runtime.spawn(sender.follow(move |report| match report {
            Report::Saved(manifest, _) => heard.lock().unwrap().saved.push(manifest.id()),
            Report::Failed(error) | Report::KeptWithDamage(error) => {
                heard.lock().unwrap().warnings.push(error.to_string());
            }
            Report::Recovered => {}
        }))
    }

    fn finish(&self, sender: JoinHandle<Sent>) -> Sent {
        self.spool().close();
        self.runtime.block_on(sender).unwrap()
    }

    fn send_leftover(&mut self) -> Sent {
        self.spool = None;
        self.runtime.block_on(send_leftover(&self.path, &self.login))
    }

    fn warns_of(&self, words: &str) {
        eventually(|| self.heard.lock().unwrap().warnings.iter().any(|it| it.contains(words)));
    }

    /// Replays a length from what the cluster has.
    fn replay(&self, id: RecordingId) -> Facts {
        let (manifest, chunks) = {
            let store = self.cluster.store();
            (store.manifests[&id].clone(), store.chunks.clone())
        };
        replay(&manifest, |hash| chunks.get(&hash).cloned())
    }
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

fn then<'a>(action: impl FnOnce() + 'a) -> Step<'a> {
    Step::Do(Box::new(action))
}

fn saving(is_continuous: bool) -> Saving {
    Saving { is_continuous, has_interim_saves: true, ..Saving::continuous(Box::new(|_| {})) }
}

fn replay(manifest: &Manifest, read: impl Fn(ChunkHash) -> Option<Bytes>) -> Facts {
    let store = Arc::new(InMemory::new());
    block_on(store.put(&"manifest".into(), manifest.stored().clone().into())).unwrap();
    for chunk in manifest.chunks() {
        let bytes = read(chunk.hash).expect("a chunk is missing");
        block_on(store.put(&chunk.name().into(), bytes.into())).unwrap();
    }
    block_on(Recording::open(store)).unwrap().verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
    manifest.facts().clone()
}

fn replay_in(folder: &Path, manifest: &Manifest) -> Facts {
    replay(manifest, |hash| fs::read(folder.join(hash.name())).ok().map(Bytes::from))
}

fn manifest_in(folder: &Path) -> Option<Manifest> {
    Manifest::parse(&fs::read(folder.join("manifest")).ok()?).ok()
}

fn chunks_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder.join("chunks")).into_iter().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(300), "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}
