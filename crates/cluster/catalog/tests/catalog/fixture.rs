//! A catalog to try things on, and recordings to put in it.

use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use contrail_catalog::{
    Catalog, Choice, ClaimVersion, Entry, Error, Label, LabelChange, UploadId, User,
};
use contrail_etcd::{Compare, CompareOp, Credentials, DeleteOptions, Etcd, KeyValue, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_machine::{Channel, Cpu, Received, Time};
use contrail_recording::{
    ChunkHash, Listener, MANIFEST_NAME, Manifest, Message, Messages, Options, Recording,
    RecordingId, Traffic, TrafficError, TrafficReader, record_continuously,
};
use contrail_settings::Durability;
use contrail_testkit::{Guest, conformance, echo_elf, padded_echo_elf};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::hesitant::Hesitant;
use crate::lone_etcd::LoneEtcd;

const CATALOG_KEYS: &str = "/contrail/catalog/";

pub(crate) struct Fixture {
    pub(crate) catalog: Catalog,
    pub(crate) etcd: Etcd,
    pub(crate) store: Arc<Hesitant>,
    _lone_etcd: Option<LoneEtcd>,
    pub(crate) cluster: TestCluster,
}

pub(crate) struct Sample {
    pub(crate) id: RecordingId,
    pub(crate) manifest: Bytes,
    pub(crate) chunks: Vec<(ChunkHash, Bytes)>,
}

/// It outlasts the recorder's patience before every message.
struct SlowPipe<'a>(Messages<'a>);

impl Traffic for SlowPipe<'_> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.0.receive(cpu, capacity)
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, _: std::time::Instant) -> bool {
        false
    }
}

/// A silent pipe that ends once the run is saved at a checkpoint, and then in the silence.
struct SilentPipe {
    saves: std::sync::mpsc::Receiver<Sample>,
    lengths: Vec<Sample>,
}

impl Traffic for SilentPipe {
    fn receive(&mut self, _: &Cpu, _: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.lengths.push(self.saves.recv().unwrap());
        Ok(None)
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, _: std::time::Instant) -> bool {
        if self.lengths.is_empty() {
            self.lengths.push(self.saves.recv().unwrap());
        }
        false
    }
}

/// Changes as the commands make them: each finds the claim that has a name, or else the user's only
/// one, and then names that claim and its version.
pub(crate) trait Commands {
    async fn delete_named(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
    ) -> Result<(), Error>;
    async fn relabel_named(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
        change: &LabelChange,
    ) -> Result<Entry, Error>;
    async fn share_named(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
        readers: Vec<String>,
    ) -> Result<Entry, Error>;
}

impl Commands for Catalog {
    async fn delete_named(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
    ) -> Result<(), Error> {
        self.delete(id, find(self, id, name, user).await?, user).await
    }

    async fn relabel_named(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
        change: &LabelChange,
    ) -> Result<Entry, Error> {
        self.change_label(id, find(self, id, name, user).await?, user, change).await
    }

    async fn share_named(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
        readers: Vec<String>,
    ) -> Result<Entry, Error> {
        self.set_readers(id, find(self, id, name, user).await?, user, readers, |_| Ok(())).await
    }
}

async fn find(
    catalog: &Catalog,
    id: RecordingId,
    name: Option<&str>,
    user: &User,
) -> Result<ClaimVersion, Error> {
    let choice = Choice { claim: None, name: name.map(Into::into) };
    Ok(ClaimVersion::of(&catalog.choose(id, &choice, user).await?))
}

pub(crate) fn user(name: &str) -> User {
    User { name: name.into(), administrator: false }
}

pub(crate) fn named(name: &str) -> LabelChange {
    LabelChange { name: Some(name.into()), ..LabelChange::default() }
}

pub(crate) fn hold(is_held: bool) -> LabelChange {
    LabelChange { is_held: Some(is_held), ..LabelChange::default() }
}

/// The same claim, in a later version.
pub(crate) fn assert_renewed(renewed: &Entry, before: &Entry) {
    assert!(renewed.label.version > before.label.version);
    let label = Label { version: before.label.version, ..renewed.label.clone() };
    assert_eq!(&Entry { label, ..renewed.clone() }, before);
}

pub(crate) async fn connect(cluster: &TestCluster) -> Etcd {
    connect_at(&cluster.node_settings(0).unwrap().etcd.endpoints, cluster).await
}

pub(crate) async fn connect_at(endpoints: &[String], cluster: &TestCluster) -> Etcd {
    let settings = cluster.node_settings(0).unwrap();
    let files = settings.etcd_tls();
    let [authority, certificate, key] =
        [&files.ca, &files.certificate, &files.key].map(|file| std::fs::read(file).unwrap());
    let credentials = Credentials { authority, certificate, key };
    Etcd::connect(endpoints, Some(&credentials)).await.unwrap()
}

impl Fixture {
    pub(crate) async fn start() -> Fixture {
        let cluster = tokio::task::spawn_blocking(|| TestCluster::etcd(1)).await.unwrap().unwrap();
        let etcd = connect(&cluster).await;
        let (catalog, store) = empty_catalog(&etcd);
        Fixture { catalog, etcd, store, _lone_etcd: None, cluster }
    }

    /// For a test that repeats an operation once for each of its steps, and so asks etcd up to 100,000
    /// times. It chooses the order of the calls itself, and three members would only add their consensus.
    pub(crate) async fn with_one_member() -> Fixture {
        let cluster = tokio::task::block_in_place(|| TestCluster::with_roles(0, &[])).unwrap();
        let (member, etcd) = LoneEtcd::start(&cluster).await;
        let (catalog, store) = empty_catalog(&etcd);
        Fixture { catalog, etcd, store, _lone_etcd: Some(member), cluster }
    }

    pub(crate) async fn reset(&mut self) {
        self.restore(Vec::new()).await;
        (self.catalog, self.store) = empty_catalog(&self.etcd);
    }

    pub(crate) async fn back_up(&self) -> Vec<KeyValue> {
        let mut entries = self.etcd.list(CATALOG_KEYS).await.unwrap();
        // These would come back without their leases, and so for good.
        entries.retain(|entry| entry.lease() == 0);
        entries
    }

    pub(crate) async fn restore(&self, backup: Vec<KeyValue>) {
        let old = TxnOp::delete(CATALOG_KEYS, Some(DeleteOptions::new().with_prefix()));
        let puts = backup.iter().map(|entry| TxnOp::put(entry.key(), entry.value(), None));
        for changes in
            [vec![old]].into_iter().chain(Vec::from_iter(puts).chunks(120).map(Vec::from))
        {
            // The mark makes a late repeat of this write do nothing.
            let mark = format!("/restored/{}", rand::random::<u64>());
            let is_first = Compare::version(&*mark, CompareOp::Equal, 0);
            let changes = [changes, vec![TxnOp::put(mark, "", None)]].concat();
            self.etcd.txn(Txn::new().when([is_first]).and_then(changes)).await.unwrap();
        }
    }

    pub(crate) async fn add_tiny_chunks(&self, folder: UploadId, count: u32) {
        for chunk in (0..count).map(u32::to_le_bytes) {
            let path = format!("recordings/{folder}/{}", ChunkHash::of(&chunk).name());
            self.store.put(&path.into(), chunk.to_vec().into()).await.unwrap();
        }
    }

    /// All but the tombstones.
    pub(crate) async fn objects(&self) -> Vec<Path> {
        let objects = self.store.list(Some(&"recordings".into()));
        objects.map_ok(|object| object.location).try_collect().await.unwrap()
    }

    pub(crate) async fn contents(&self) -> Vec<(Path, Bytes)> {
        let mut contents = Vec::new();
        for path in self.objects().await {
            contents.push((path.clone(), read(&*self.store, &path).await));
        }
        contents
    }
}

fn empty_catalog(etcd: &Etcd) -> (Catalog, Arc<Hesitant>) {
    let store = Arc::new(Hesitant::default());
    (Catalog::new(etcd.clone(), store.clone(), Durability::Vouched), store)
}

async fn read(store: &dyn ObjectStore, path: &Path) -> Bytes {
    store.get(path).await.unwrap().bytes().await.unwrap()
}

impl Sample {
    pub(crate) fn new(seed: u64) -> Sample {
        Sample::with_options(seed, &Options::default())
    }

    pub(crate) fn with_options(seed: u64, options: &Options) -> Sample {
        let (guest, store) = (Guest::random(seed, 5000), Arc::new(InMemory::new()));
        let traffic = &mut TrafficReader::new(&guest.traffic[..]).unwrap();
        let go_on = &mut |_| ControlFlow::Continue(());
        contrail_recording::record(store.clone(), &guest.elf, traffic, options, go_on).unwrap();
        Sample::of(&store)
    }

    /// A run that reads the clock before its one message, which comes at `time`.
    pub(crate) fn early_riser(time: u64) -> Sample {
        let case = conformance::cases().into_iter().find(|case| case.name == "calls").unwrap();
        let message = Message { time: Time(time), channel: Channel(1), bytes: vec![0; 8] };
        let (traffic, go_on) = (&mut Messages::new([message]), &mut |_| ControlFlow::Continue(()));
        let (store, options) = (Arc::new(InMemory::new()), Options::default());
        contrail_recording::record(store.clone(), &case.guest.elf, traffic, &options, go_on)
            .unwrap();
        Sample::of(&store)
    }

    /// A run whose program takes at least this much memory.
    pub(crate) fn with_program_of(bytes: usize, filler: u8) -> Sample {
        let (elf, store) = (padded_echo_elf(8, bytes, filler), Arc::new(InMemory::new()));
        let (traffic, go_on) = (&mut Messages::new([]), &mut |_| ControlFlow::Continue(()));
        contrail_recording::record(store.clone(), &elf, traffic, &Options::default(), go_on)
            .unwrap();
        Sample::of(&store)
    }

    /// The lengths at which a continuous recorder saves a run, and then the whole of it.
    pub(crate) fn lengths(filler: u8, count: usize) -> Vec<Sample> {
        Sample::lengths_of(&vec![filler; count])
    }

    /// The run has one message for each of `fillers`.
    pub(crate) fn lengths_of(fillers: &[u8]) -> Vec<Sample> {
        /// The echo guest's loop.
        const INSTRUCTIONS_PER_MESSAGE: u64 = 14;
        let (store, (sender, saves)) = (Arc::new(InMemory::new()), std::sync::mpsc::channel());
        let mut lengths = Vec::new();
        let messages = (0..=fillers.len()).filter_map(|number| {
            if number > 0 {
                saves.recv().unwrap();
                lengths.push(Sample::of(&store));
            }
            let bytes = vec![*fillers.get(number)?, number as u8];
            Some(Message { time: Time(number as u64), channel: Channel(1), bytes })
        });
        record_continuously(
            store.clone(),
            &echo_elf(8),
            &mut Messages::new(messages),
            &Options::checkpoint_every(INSTRUCTIONS_PER_MESSAGE),
            &mut |_| ControlFlow::Continue(()),
            Box::new(move |_| sender.send(()).unwrap()),
        )
        .unwrap();
        lengths.push(Sample::of(&store));
        lengths
    }

    /// The same for a run that has no checkpoint, and is saved in the silence before each message.
    pub(crate) fn lengths_with_tails(fillers: &[u8]) -> Vec<Sample> {
        let (store, (sender, saves)) = (Arc::new(InMemory::new()), std::sync::mpsc::channel());
        let mut lengths = Vec::new();
        let messages = (0..=fillers.len()).filter_map(|number| {
            saves.recv().unwrap();
            lengths.push(Sample::of(&store));
            Some(Message { time: Time(1), channel: Channel(1), bytes: vec![*fillers.get(number)?] })
        });
        record_continuously(
            store.clone(),
            &echo_elf(8),
            &mut SlowPipe(Messages::new(messages)),
            &Options::default(),
            &mut |_| ControlFlow::Continue(()),
            Box::new(move |_| sender.send(()).unwrap()),
        )
        .unwrap();
        lengths.push(Sample::of(&store));
        lengths
    }

    /// A length at a checkpoint, one with a tail, and the whole run as if no checkpoint ended a chunk.
    pub(crate) fn lengths_and_their_run_in_longer_chunks() -> Vec<Sample> {
        /// The echo guest's first `recv` comes after one checkpoint.
        const INSTRUCTIONS_PER_CHECKPOINT: u64 = 3;
        let (elf, options) = (echo_elf(8), Options::checkpoint_every(INSTRUCTIONS_PER_CHECKPOINT));
        let (store, (sender, saves)) = (Arc::new(InMemory::new()), std::sync::mpsc::channel());
        let (mut pipe, source) = (SilentPipe { saves, lengths: Vec::new() }, store.clone());
        let go_on = &mut |_| ControlFlow::Continue(());
        let keep: Listener = Box::new(move |_| sender.send(Sample::of(&source)).unwrap());
        record_continuously(store, &elf, &mut pipe, &options, go_on, keep).unwrap();

        let (store, traffic) = (Arc::new(InMemory::new()), &mut Messages::new([]));
        contrail_recording::record(store.clone(), &elf, traffic, &options, go_on).unwrap();
        pipe.lengths.push(Sample::of(&store));
        pipe.lengths
    }

    pub(crate) fn of(store: &InMemory) -> Sample {
        let read = |name: &str| futures::executor::block_on(read(store, &name.into()));
        let manifest = Manifest::parse(&read(MANIFEST_NAME)).unwrap();
        let chunks = manifest.chunks().into_iter().map(|chunk| (chunk.hash, read(&chunk.name())));
        Sample { id: manifest.id(), manifest: read(MANIFEST_NAME), chunks: chunks.collect() }
    }

    /// As `contrail upload` does it.
    pub(crate) async fn upload(&self, catalog: &Catalog) -> Result<Entry, Error> {
        self.send(catalog, catalog.begin(&user("ada"), &named("run"), Some(self.id)).await?).await
    }

    pub(crate) async fn claim(
        &self,
        catalog: &Catalog,
        owner: &str,
        name: &str,
    ) -> Result<Entry, Error> {
        let owner = user(owner);
        let upload = catalog.begin(&owner, &named(name), Some(self.id)).await?;
        for (hash, chunk) in &self.chunks {
            catalog.put_chunk(upload, &owner, *hash, chunk.clone()).await?;
        }
        catalog.finish(upload, &owner, self.manifest.clone()).await
    }

    pub(crate) async fn send(&self, catalog: &Catalog, upload: UploadId) -> Result<Entry, Error> {
        self.send_chunks(catalog, upload).await;
        self.finish(catalog, upload).await
    }

    /// As a recorder does it, up to the manifest.
    pub(crate) async fn stage(&self, catalog: &Catalog) -> UploadId {
        let upload = catalog.begin(&user("ada"), &named("run"), None).await.unwrap();
        self.send_chunks(catalog, upload).await;
        upload
    }

    /// As a recorder does it with its first length.
    pub(crate) async fn begin_run(&self, catalog: &Catalog) -> UploadId {
        self.finish(catalog, self.stage(catalog).await).await.unwrap().folder
    }

    pub(crate) async fn finish(&self, catalog: &Catalog, upload: UploadId) -> Result<Entry, Error> {
        catalog.finish(upload, &user("ada"), self.manifest.clone()).await
    }

    pub(crate) async fn assert_whole(&self, catalog: &Catalog) {
        assert_eq!(catalog.read_manifest(self.id).await.unwrap(), self.manifest);
        for (hash, chunk) in &self.chunks {
            assert_eq!(catalog.read_chunk(self.id, *hash).await.unwrap(), chunk);
        }
    }

    pub(crate) fn first_chunk_in(&self, folder: UploadId) -> Path {
        format!("recordings/{folder}/{}", self.chunks[0].0.name()).into()
    }

    pub(crate) fn replay(recording: &Recording) -> Result<(), contrail_recording::Error> {
        recording.verify(NonZeroUsize::MIN, &|_| {})
    }

    pub(crate) async fn send_chunks(&self, catalog: &Catalog, upload: UploadId) {
        for (hash, chunk) in &self.chunks {
            catalog.put_chunk(upload, &user("ada"), *hash, chunk.clone()).await.unwrap();
        }
    }
}

impl Fixture {
    /// How many bytes the one member has sent to its clients, and how many requests it has had.
    pub(crate) fn etcd_traffic(&self) -> (f64, f64) {
        use std::io::{Read, Write};
        let address = self.cluster.etcd_address("etcd-0").unwrap();
        let (mut link, mut sheet) = (std::net::TcpStream::connect(address).unwrap(), String::new());
        link.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        link.read_to_string(&mut sheet).unwrap();
        let sum = |name| {
            let lines = sheet.lines().filter(|line| line.starts_with(name));
            lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
        };
        (sum("etcd_network_client_grpc_sent_bytes_total"), sum("grpc_server_started_total"))
    }
}
