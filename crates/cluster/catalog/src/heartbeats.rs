//! The heartbeats that reach a node together share one read of etcd and one write.
//!
//! Each idle recorder sends one every two seconds. Nearly all only renew a growing run whose age has not begun, and
//! note its idleness. Any other is left to its caller.

use std::sync::Mutex;
use std::time::Duration;

use contrail_etcd::{Txn, TxnOp};
use contrail_machine::InstructionCount;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::state::{Folder, Seen, Stage, folder_key, number_after};
use crate::{Catalog, UploadId, User};

/// A search waits for the idle runs' reports, so this adds to its wait.
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// etcd allows 128 operations in a transaction and in one that it nests, together.
const BEATS_PER_READ: usize = 100;
/// etcd keeps a number of revisions of history, whatever their sizes.
const BYTES_PER_WRITE: usize = 32 << 10;

#[derive(Debug, Default)]
pub(crate) struct Heartbeats {
    waiting: Mutex<Vec<Beat>>,
    /// When the last round began. It is held for the whole of a round.
    last_round: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Debug)]
struct Beat {
    upload: UploadId,
    user: User,
    idleness: Option<Idleness>,
    /// Gets the folder as it was, if the beat has been noted.
    reply: oneshot::Sender<Result<Folder, contrail_etcd::Error>>,
}

/// Up to this time in nanoseconds, a run had no event beyond so many instructions.
pub type Idleness = (InstructionCount, u64);

impl Catalog {
    /// Gives the folder, or `None` if the heartbeat needs more than a round does.
    pub(crate) async fn note_in_round(
        &self,
        upload: UploadId,
        user: &User,
        idleness: Option<Idleness>,
    ) -> Result<Option<Folder>, contrail_etcd::Error> {
        let (reply, noted) = oneshot::channel();
        let is_first = {
            let mut waiting = self.heartbeats.waiting.lock().expect("no holder panics");
            waiting.push(Beat { upload, user: user.clone(), idleness, reply });
            waiting.len() == 1
        };
        if is_first {
            tokio::spawn(self.clone().hold_round());
        }
        noted.await.ok().transpose()
    }

    async fn hold_round(self) {
        let mut last_round = self.heartbeats.last_round.lock().await;
        if let Some(last) = *last_round {
            sleep_until(last + ROUND_INTERVAL).await;
        }
        *last_round = Some(Instant::now());
        let mut beats =
            std::mem::take(&mut *self.heartbeats.waiting.lock().expect("no holder panics"));
        // etcd refuses two puts of one key.
        beats.sort_by_key(|beat| beat.upload);
        beats.dedup_by_key(|beat| beat.upload);
        let batches = std::iter::from_fn(|| {
            (!beats.is_empty()).then(|| beats.split_off(beats.len().saturating_sub(BEATS_PER_READ)))
        });
        futures::future::join_all(batches.map(|batch| self.note_beats(batch))).await;
    }

    async fn note_beats(&self, beats: Vec<Beat>) {
        let gets = Vec::from_iter(beats.iter().map(|it| TxnOp::get(folder_key(it.upload), None)));
        let found = match self.etcd.txn(Txn::new().and_then(gets)).await {
            Ok(response) => contrail_etcd::reads(&response),
            Err(error) => {
                return beats.into_iter().for_each(|it| _ = it.reply.send(Err(error.clone())));
            }
        };
        let (mut groups, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        for (beat, found) in beats.into_iter().zip(found) {
            let Some(Ok(folder)) = found.first().map(Seen::<Folder>::decode) else { continue };
            let Folder { stage, aging_since, label, .. } = &folder.value;
            let is_growing = *stage == Stage::Saved && folder.value.can_grow();
            if is_growing && aging_since.is_none() && beat.user.may_change(label) {
                bytes += found[0].value().len();
                if groups.is_empty() || bytes > BYTES_PER_WRITE {
                    groups.push(Vec::new());
                    bytes = found[0].value().len();
                }
                groups.last_mut().expect("there is one").push((beat, folder));
            }
        }
        futures::future::join_all(groups.into_iter().map(|it| self.write_beats(it))).await;
    }

    async fn write_beats(&self, beats: Vec<(Beat, Seen<Folder>)>) {
        let change = |(beat, seen): &(Beat, Seen<Folder>)| {
            let idle = beat.idleness.and_then(|idleness| seen.value.with_idleness(idleness));
            let renewal = number_after(seen.value.renewal);
            let folder = Folder { renewal, ..idle.unwrap_or_else(|| seen.value.clone()) };
            TxnOp::txn(Txn::new().when([seen.unchanged()]).and_then([seen.replace(&folder)]))
        };
        let changes = crate::mirror::with_head(beats.iter().map(change).collect());
        let response = self.etcd.txn(Txn::new().and_then(changes)).await;
        for (place, (beat, seen)) in beats.into_iter().enumerate() {
            match &response {
                Ok(response) if !response.nested_succeeded()[place] => {}
                Ok(_) => _ = beat.reply.send(Ok(seen.value)),
                Err(error) => _ = beat.reply.send(Err(error.clone())),
            }
        }
    }
}
