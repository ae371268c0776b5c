//! From the run so far to a stored manifest, without holding up the guest.

use std::{
    sync::{Arc, Condvar, Mutex, mpsc},
    thread::{Builder, JoinHandle},
};

use bytes::Bytes;
use contrail_machine::{End, InstructionCount};
use sha2::{Digest, Sha256};

use crate::{
    Error, MANIFEST_NAME, Manifest, Notice, Part, PartKind, Start,
    checkpoint::{Checkpoint, Encoding},
    index::{Block, Summary},
    manifest::{Contents, Log},
    maps::MapsDraft,
    state_hash::StateHash,
    storage::Storage,
    stream::Stream,
    uploader::{Ticket, Writer},
};

const MAX_OUTPUT_CHUNKS_TO_HASH: usize = 4;

/// A manifest whose chunks may still be on their way to the store.
pub(super) struct Draft {
    pub(super) part: Part,
    pub(super) instructions: InstructionCount,
    pub(super) end: End,
    pub(super) final_state: StateHash,
    pub(super) output_sha256: mpsc::Receiver<[u8; 32]>,
    pub(super) pages: u32,
    pub(super) program: Vec<Ticket>,
    pub(super) states: Vec<Ticket>,
    pub(super) checkpoints: Vec<Checkpoint>,
    pub(super) inputs: LogDraft,
    pub(super) outputs: LogDraft,
    pub(super) maps: MapsDraft,
    pub(super) clock_lead: u64,
    pub(super) start: Start,
}

pub(super) struct LogDraft {
    pub(super) index: Vec<(Ticket, Summary)>,
    pub(super) bytes: Vec<Ticket>,
}

/// Work for the thread that computes the SHA-256 of the outputs.
#[derive(Debug)]
pub(crate) enum HashWork {
    Add(Bytes),
    /// Asks for the hash of all that was added before, and then of these bytes, which are not added.
    Report(Vec<u8>, mpsc::Sender<[u8; 32]>),
}

/// A thread that stores manifests, one at a time. A draft that it has not begun is replaced by the
/// next, which holds all of it. Dropping this waits for the last draft.
pub(super) struct Committer {
    mailbox: Arc<(Mutex<Mailbox>, Condvar)>,
    thread: Option<JoinHandle<Result<Option<Manifest>, Error>>>,
}

#[derive(Default)]
struct Mailbox {
    draft: Option<Draft>,
    is_closed: bool,
}

/// Starts a thread that lives as long as any clone of the sender.
pub(super) fn output_hasher() -> Result<mpsc::SyncSender<HashWork>, Error> {
    let (sender, work) = mpsc::sync_channel(MAX_OUTPUT_CHUNKS_TO_HASH);
    let hash = || {
        let mut hasher = Sha256::new();
        for work in work {
            match work {
                HashWork::Add(bytes) => hasher.update(bytes),
                HashWork::Report(rest, reply) => {
                    // A draft that was replaced no longer wants its hash.
                    _ = reply.send(hasher.clone().chain_update(rest).finalize().into());
                }
            }
        }
    };
    Builder::new().name("output-hash".into()).spawn(hash).map_err(Error::host)?;
    Ok(sender)
}

pub(super) fn refuse_to_overwrite(storage: &Storage) -> Result<(), Error> {
    storage.fetch_manifest().wait()?.map_or(Ok(()), |_| Err(Error::Exists))
}

impl Committer {
    pub(super) fn start(writer: Arc<Writer>) -> Result<Committer, Error> {
        let mailbox = Arc::<(Mutex<Mailbox>, Condvar)>::default();
        let inbox = mailbox.clone();
        let work = move || {
            let (mut newest, mut is_first) = (None, true);
            while let Some(draft) = next_draft(&inbox) {
                let is_interim = draft.part.kind == PartKind::Interim;
                let stored = draft.store(&writer, std::mem::take(&mut is_first));
                match &stored {
                    Ok(_) if is_interim => {}
                    Ok(manifest) => writer.tell(Notice::Saved(manifest)),
                    // The next may succeed: a cluster limits the lengths of a run, but not its end.
                    Err(error @ (Error::KeptWithDamage(_) | Error::Store { .. })) => {
                        writer.tell_unless_ended(Notice::NotSaved(error));
                    }
                    Err(error) => return Err(writer.fail(error.clone())),
                }
                newest = Some(stored);
            }
            newest.transpose()
        };
        let thread = Builder::new().name("committer".into()).spawn(work).map_err(Error::host)?;
        Ok(Committer { mailbox, thread: Some(thread) })
    }

    pub(super) fn submit(&self, draft: Draft) {
        self.post(|mailbox| mailbox.draft = Some(draft));
    }

    /// Whether a draft is waiting, which the next would replace.
    pub(super) fn is_behind(&self) -> bool {
        self.mailbox.0.lock().expect("no holder panics").draft.is_some()
    }

    /// Returns once every draft is stored, and gives the last.
    pub(super) fn close(&mut self) -> Result<Option<Manifest>, Error> {
        self.post(|mailbox| mailbox.is_closed = true);
        self.thread.take().map_or(Ok(None), |thread| thread.join().expect("it does not panic"))
    }

    fn post(&self, change: impl FnOnce(&mut Mailbox)) {
        change(&mut self.mailbox.0.lock().expect("no holder panics"));
        self.mailbox.1.notify_one();
    }
}

impl Drop for Committer {
    fn drop(&mut self) {
        // The recorder is returning an error of its own.
        _ = self.close();
    }
}

fn next_draft((mailbox, changed): &(Mutex<Mailbox>, Condvar)) -> Option<Draft> {
    let mailbox = mailbox.lock().expect("no holder panics");
    let is_idle = |mailbox: &mut Mailbox| mailbox.draft.is_none() && !mailbox.is_closed;
    changed.wait_while(mailbox, is_idle).expect("no holder panics").draft.take()
}

impl Draft {
    /// Writes the manifest once every chunk that it names is stored.
    fn store(mut self, writer: &Arc<Writer>, is_first: bool) -> Result<Manifest, Error> {
        // A checkpoint at the very end has nothing after it to replay.
        self.checkpoints.retain(|checkpoint| checkpoint.instructions < self.instructions);
        let contents = Contents {
            instructions: self.instructions,
            end: self.end,
            final_state: self.final_state,
            output_sha256: self.output_sha256.recv().expect("the hasher answers every request"),
            pages: self.pages,
            program: Stream::from_draft(&self.program)?,
            states: Stream::from_draft(&self.states)?,
            checkpoints: self.checkpoints,
            inputs: self.inputs.wait()?,
            outputs: self.outputs.wait()?,
            maps: self.maps.wait()?,
            clock_lead: self.clock_lead,
            start: self.start,
            encoding: Encoding::Words,
        };
        let manifest = Manifest::from_stored(contents.encode().into())?;
        let stored = manifest.stored().clone();
        if is_first {
            refuse_to_overwrite(&writer.storage)?;
        }
        let (own, part) = (writer.clone(), self.part);
        writer.storage.spawn(async move { own.put(MANIFEST_NAME, stored, part).await }).wait()?;
        Ok(manifest)
    }
}

impl LogDraft {
    fn wait(&self) -> Result<Log, Error> {
        Ok(Log { index: Block::from_draft(&self.index)?, bytes: Stream::from_draft(&self.bytes)? })
    }
}
