//! An echo service whose recorder saves a fresh length after each message, and a lasting one after every
//! second. All its messages are alike, so that only their stamps keep old chunks and new ones apart.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use contrail_catalog::{Catalog, Entry, Role, UploadId};
use contrail_machine::{Channel, Cpu, Received, Time};
use contrail_recording::{
    ChunkHash, Manifest, Options, Retention, RetentionOrder, Saving, Traffic, TrafficError,
    record_and_save,
};
use contrail_testkit::echo_elf;
use object_store::memory::InMemory;
use tokio::task::block_in_place;

use crate::fixture::{Sample, named, user};

/// The echo guest takes 14 for a message.
const INSTRUCTIONS_PER_INTERVAL: u64 = 28;
/// Each round of cleaning moves the catalog's clock on by exactly this.
pub(crate) const ROUND: Duration = Duration::from_millis(1);
pub(crate) const KEPT_ROUNDS: u32 = 8;
pub(crate) const KEPT: Duration = ROUND.checked_mul(KEPT_ROUNDS).unwrap();

pub(crate) struct Service {
    catalog: Catalog,
    pub(crate) upload: UploadId,
    messages: Option<mpsc::Sender<()>>,
    saves: mpsc::Receiver<Sample>,
    pub(crate) retention: Retention,
    sent: HashSet<ChunkHash>,
}

/// One message for each that the test allows.
struct Pipe {
    messages: mpsc::Receiver<()>,
    received: u64,
    /// Hears of each length at a checkpoint, which the next save would otherwise replace.
    checkpoints: mpsc::Receiver<()>,
    awaits_checkpoint: bool,
}

impl Traffic for Pipe {
    fn receive(&mut self, _: &Cpu, _: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.received += 1;
        self.awaits_checkpoint = self.received.is_multiple_of(2);
        let message = Received { bytes: b"ping", channel: Channel(1), time: Time(1) };
        Ok(self.messages.recv().ok().map(|()| message))
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, _: Instant) -> bool {
        if std::mem::take(&mut self.awaits_checkpoint) {
            _ = self.checkpoints.recv_timeout(Duration::from_secs(60));
        }
        false
    }
}

impl Service {
    pub(crate) async fn start(catalog: &Catalog) -> Service {
        let ((messages, inbox), (saved, saves)) = (mpsc::channel(), mpsc::channel());
        let ((at_checkpoint, checkpoints), store) = (mpsc::channel(), Arc::new(InMemory::new()));
        let source = store.clone();
        let saving = Saving::continuous(Box::new(move |_| {
            let save = Sample::of(&source);
            let has_tail = save.has_tail();
            _ = saved.send(save);
            _ = (!has_tail).then(|| at_checkpoint.send(()));
        }));
        let retention = saving.retention.clone();
        std::thread::spawn(move || {
            let mut pipe =
                Pipe { messages: inbox, received: 0, checkpoints, awaits_checkpoint: false };
            let (options, go_on) =
                (Options::checkpoint_every(INSTRUCTIONS_PER_INTERVAL), &mut |_| {
                    ControlFlow::Continue(())
                });
            record_and_save(store, &echo_elf(8), &mut pipe, &options, go_on, saving).unwrap();
        });
        let upload = catalog.begin(&user("ada"), &named("run"), None).await.unwrap();
        let (catalog, messages, sent) = (catalog.clone(), Some(messages), HashSet::new());
        let mut service = Service { catalog, upload, messages, saves, retention, sent };
        let first = service.next_save();
        service.send(&first, Role::Fresh).await;
        service
    }

    /// Records an interval. Gives a fresh length, the one at the checkpoint, and another fresh one.
    pub(crate) fn record(&mut self) -> [Sample; 3] {
        let talk = || self.messages.as_ref().unwrap().send(()).unwrap();
        talk();
        let fresh = self.next_save();
        talk();
        [fresh, self.next_save(), self.next_save()]
    }

    /// Records and sends an interval, and takes the cluster's advice. Gives the lasting length.
    pub(crate) async fn serve(&mut self) -> Sample {
        let [before, lasting, after] = self.record();
        self.send(&before, Role::Fresh).await;
        self.send(&lasting, Role::Length).await;
        self.send(&after, Role::Fresh).await;
        self.take_advice(&lasting).await;
        lasting
    }

    /// Lets later lengths begin where the cluster allows, once `lasting` is saved.
    pub(crate) async fn take_advice(&self, lasting: &Sample) {
        let saved = lasting.parsed().facts().instructions;
        let keep_from =
            self.catalog.note_heartbeat(self.upload, &user("ada"), Some(KEPT)).await.unwrap();
        self.retention.set(Some(RetentionOrder { keep_from, saved, key_period: Duration::ZERO }));
    }

    /// So many intervals, each followed by a round of cleaning under retention.
    pub(crate) async fn age(&mut self, intervals: u32) -> Vec<Sample> {
        let mut lengths = Vec::new();
        for _ in 0..intervals {
            lengths.push(self.serve().await);
            clean(&self.catalog).await;
        }
        lengths
    }

    /// Like a recorder, it sends no chunk twice.
    pub(crate) async fn send(&mut self, save: &Sample, role: Role) -> Entry {
        for (hash, chunk) in save.chunks.iter().filter(|(hash, _)| self.sent.insert(*hash)) {
            self.catalog.put_chunk(self.upload, &user("ada"), *hash, chunk.clone()).await.unwrap();
        }
        self.catalog
            .finish_as(self.upload, &user("ada"), save.manifest.clone(), role)
            .await
            .unwrap()
    }

    pub(crate) async fn end(&mut self) -> Sample {
        self.messages = None;
        let last = self.next_save();
        self.send(&last, Role::Last).await;
        last
    }

    fn next_save(&self) -> Sample {
        block_in_place(|| self.saves.recv().unwrap())
    }
}

impl Sample {
    pub(crate) fn parsed(&self) -> Manifest {
        Manifest::parse(&self.manifest).unwrap()
    }

    fn has_tail(&self) -> bool {
        self.parsed().prefix().is_some_and(|prefix| prefix.has_tail())
    }

    pub(crate) async fn is_listed(&self, catalog: &Catalog) -> bool {
        !catalog.folders_holding(self.id).await.unwrap().is_empty()
    }
}

pub(crate) async fn clean(catalog: &Catalog) {
    tokio::time::sleep(2 * ROUND).await;
    let findings = catalog.clean(u32::MAX).await.unwrap();
    assert_eq!(findings.problems, Vec::<String>::new());
    catalog.expire_pasts(KEPT, ROUND, &Default::default()).await.unwrap();
}
