//! A task's files and objects, by way of the front.

use std::{
    fs::File,
    io::{self, Write},
    sync::{Arc, Mutex, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use contrail_graph::{Manifest, Objects, Read};
use contrail_passes::{Threads, map_on_helpers};
use contrail_plans::{
    Helpers, Host, InTurn, LinkOutcome, OutputKind, read_manifest, threads_to_map,
};
use contrail_scheduler::{
    Blob, Failure, Saved, Stored, TaskError, bundle, tuning::RESERVATION_MIN,
};
use contrail_summary::Summary;
use futures::{FutureExt, StreamExt, TryStreamExt, executor::block_on, future::BoxFuture, stream};

use super::{
    front::{Front, Response},
    inputs::{Digest, Inputs, Opened},
    pieces::Checksums,
};
use crate::{
    files::PIECE_BYTES,
    lock,
    protocol::{Call, Content, FromExecutor, Hasher, Order, Reply, hash},
};

/// The manifest that an executor read last, with its name. Decoding one costs more than a narrow read does.
pub(super) type LastManifest = Mutex<Option<(String, Arc<Manifest>)>>;

pub(super) struct TaskHost<'a> {
    pub(super) front: &'a Front,
    pub(super) inputs: Inputs,
    order: &'a Order,
    last_manifest: &'a LastManifest,
    started_at: Instant,
    /// The summaries that have been asked for ahead, so that their round trips overlap.
    opening: Mutex<Vec<(Stored, BoxFuture<'static, Response>)>>,
    /// Started only when some work is large enough to share.
    threads: OnceLock<Option<Threads>>,
}

/// Hashes and counts what it writes.
struct FileWriter {
    file: File,
    hasher: Hasher,
    /// For a summary.
    checksums: Option<Checksums>,
    bytes: u64,
}

/// Outputs up to these sizes travel in messages. There is a result for every epoch, and few others.
const INLINE_RESULT_BYTES_MAX: usize = 1 << 10;
const PUTS_AT_ONCE: usize = 8;
const INLINE_OTHER_BYTES_MAX: usize = 32 << 10;
/// Reads of a graph go to the front in calls of about this size, which bounds what the front holds.
const GRAPH_CALL_BYTES: u64 = 4 << 20;
const GRAPH_CALLS_AT_ONCE: usize = 4;
/// A few times what it takes to have another task ordered and started.
const BRIEF_TASK_LASTS: Duration = Duration::from_millis(10);
/// Work on fewer runs than this is not worth starting threads for.
const SHARED_RUNS_MIN: usize = 1 << 15;

impl<'a> TaskHost<'a> {
    pub(super) fn new(
        front: &'a Front,
        order: &'a Order,
        last_manifest: &'a LastManifest,
    ) -> TaskHost<'a> {
        let (inputs, opening, threads) = Default::default();
        TaskHost {
            front,
            inputs,
            order,
            last_manifest,
            started_at: Instant::now(),
            opening,
            threads,
        }
    }

    /// Emits a file, and returns its size.
    pub(super) fn write_file(
        &self,
        content: Content,
        write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<u64> {
        let file = match block_on(self.front.call(Call::Create, &[])) {
            Response { file: Some(file), .. } => file,
            Response { reply: Reply::Failed(reason), .. } => return Err(io::Error::other(reason)),
            _ => return Err(io::Error::other("there is no descriptor for it")),
        };
        let is_summary = matches!(content, Content::Summary(_));
        let hasher = Hasher::new(self.order.exposes_summaries && is_summary);
        let mut writer =
            FileWriter { file, hasher, checksums: is_summary.then(Checksums::new), bytes: 0 };
        write(&mut writer)?;
        if let Some(checksums) = writer.checksums.take() {
            writer.write_all(&checksums.finish())?;
        }
        let (bytes, hash) = (writer.bytes, writer.hasher.finish());
        drop(writer);
        self.hand_over(&FromExecutor::Written { content, bytes, hash }, &[])?;
        Ok(bytes)
    }

    pub(super) fn await_frontier(&self) -> Result<Blob, TaskError> {
        match block_on(self.front.call(Call::AwaitFrontier, &[])).reply {
            Reply::Frontier(frontier) => Ok(frontier),
            _ => Err(Failure::Unavailable("the front process has gone".into()).into()),
        }
    }

    /// The only way in which an output leaves.
    fn hand_over(&self, output: &FromExecutor, payload: &[u8]) -> io::Result<()> {
        self.inputs.check().map_err(|_| io::Error::other("an input has changed"))?;
        self.front.tell(output, payload);
        Ok(())
    }

    /// Of a summary that this node wrote, only the pieces that have left the page cache since need hashing.
    fn map(&self, stored: Stored, is_summary: bool) -> Result<Bytes, TaskError> {
        let early = lock(&self.opening).extract_if(.., |(file, _)| *file == stored).next();
        let Response { reply, file, .. } = match early {
            Some((_, response)) => block_on(response),
            None => block_on(self.front.call(Call::Open(stored), &[])),
        };
        let (opened, bytes) = file
            .and_then(|file| Opened::map(stored, file))
            .filter(|(_, bytes)| bytes.len() as u64 == stored.bytes)
            .ok_or(TaskError::Missing(stored))?;
        let is_cryptographic = is_summary && self.order.exposes_summaries;
        let digest = Digest { hash: stored.hash, is_cryptographic };
        let is_trusted = matches!(reply, Reply::TrustedFile(stamp) if stamp == opened.stamp());
        if !(is_summary && is_trusted && opened.are_absent_pieces_sound(&bytes, digest)) {
            if !digest.fits(&bytes) {
                return Err(TaskError::Missing(stored));
            }
            if is_summary && !is_trusted {
                self.front.tell(&FromExecutor::Verified(stored.id, opened.stamp()), &[]);
            }
        }
        Ok(self.inputs.watch(opened, bytes, digest))
    }

    fn threads(&self) -> &dyn Helpers {
        match self.threads.get_or_init(|| Threads::new(self.order.threads as usize).ok()) {
            Some(threads) => threads,
            None => &InTurn { parts: 1 },
        }
    }
}

impl Host for TaskHost<'_> {
    fn open(&self, file: Stored) -> Result<Bytes, TaskError> {
        self.map(file, false)
    }

    fn open_summary(&self, file: Stored) -> Result<Summary, TaskError> {
        Summary::from_bytes(self.map(file, true)?).map_err(|_| TaskError::Missing(file))
    }

    fn open_summaries(&self, files: &[Stored]) -> Result<Vec<Summary>, TaskError> {
        let threads = threads_to_map(files.iter().map(|file| file.bytes).sum(), self);
        let open = |&file: &Stored| self.open_summary(file);
        map_on_helpers(self, threads.min(files.len()), files.iter(), open).into_iter().collect()
    }

    fn expect_summaries(&self, files: &[Stored]) {
        let open = |&file: &Stored| (file, self.front.call(Call::Open(file), &[]).boxed());
        lock(&self.opening).extend(files.iter().map(open));
    }

    fn open_item(&self, stored: Stored, index: u32) -> Result<Bytes, TaskError> {
        let Response { reply, file, .. } =
            block_on(self.front.call(Call::OpenItem(stored, index), &[]));
        let mapped = file.and_then(|file| Opened::map(stored, file));
        let (opened, bytes) = mapped.ok_or(TaskError::Missing(stored))?;
        let item = match reply {
            Reply::Item(range) => bytes.get(range).map(|item| bytes.slice_ref(item)),
            _ => bundle::cut(&bytes, index),
        };
        let item = item.ok_or(TaskError::Missing(stored))?;
        // The caller compares these bytes with their checksum.
        let digest = Digest { hash: hash(&item), is_cryptographic: false };
        Ok(self.inputs.watch(opened, item, digest))
    }

    fn emit(&self, kind: OutputKind, bytes: &[u8]) -> io::Result<()> {
        let inline_bytes_max = match kind {
            OutputKind::Result => INLINE_RESULT_BYTES_MAX,
            OutputKind::Note => usize::MAX,
            OutputKind::Carried { .. } | OutputKind::Text { .. } => INLINE_OTHER_BYTES_MAX,
        };
        if bytes.len() <= inline_bytes_max {
            return self.hand_over(&FromExecutor::Inline(kind), bytes);
        }
        self.write_file(Content::Other(kind), |file| file.write_all(bytes)).map(drop)
    }

    fn emit_saved(&self, saved: Saved) {
        // If it is held back, the task fails when it ends.
        _ = self.hand_over(&FromExecutor::Saved(saved), &[]);
    }

    fn objects(&self) -> &dyn Objects {
        self
    }

    fn manifest(&self, name: &str, len: u32) -> Result<Arc<Manifest>, TaskError> {
        let mut last = lock(self.last_manifest);
        let manifest = match last.take().filter(|(known, _)| known == name) {
            Some((_, manifest)) => manifest,
            None => Arc::new(read_manifest(name, len, self)?),
        };
        *last = Some((name.to_owned(), manifest.clone()));
        Ok(manifest)
    }

    fn fresh_folder(&self) -> String {
        format!("{:032x}", self.order.nonce)
    }

    fn publish(&self, outcome: LinkOutcome) -> Result<(), TaskError> {
        self.inputs.check()?;
        match block_on(self.front.call(Call::Publish(outcome), &[])).reply {
            Reply::Failed(reason) => Err(Failure::Unavailable(reason).into()),
            Reply::Full(reason) => Err(Failure::StoreFull(reason).into()),
            Reply::NotFound => Err(Failure::Graph("some of it has been deleted".into()).into()),
            _ => Ok(()),
        }
    }

    fn helpers(&self) -> &dyn Helpers {
        self
    }

    fn memory_bytes(&self) -> u64 {
        self.order.memory_bytes
    }

    fn memory_may_grow(&self) -> bool {
        // The least reservation may also be the most that a tiny node has.
        self.order.task.memory_bytes_min == 0 && self.order.memory_bytes > RESERVATION_MIN
    }

    fn is_brief(&self) -> bool {
        self.started_at.elapsed() < BRIEF_TASK_LASTS
    }

    fn age(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn part_bytes(&self) -> usize {
        PIECE_BYTES as usize
    }
}

impl Helpers for TaskHost<'_> {
    fn parts_for(&self, runs: usize) -> usize {
        if runs < SHARED_RUNS_MIN { 1 } else { self.threads().parts_for(runs) }
    }

    fn share(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        if threads > 1 { self.threads().share(threads, work) } else { work() }
    }
}

impl Objects for TaskHost<'_> {
    fn get(&self, reads: &[Read]) -> Result<Vec<Bytes>, contrail_graph::Error> {
        let mut total = 0;
        let ends = Vec::from_iter(reads.iter().map(|read| {
            total += u64::from(read.len);
            (total / GRAPH_CALL_BYTES, read)
        }));
        let call = |batch: &[(u64, &Read)]| {
            let batch = Vec::from_iter(batch.iter().map(|&(_, read)| read.clone()));
            let response = self.front.call(Call::ReadGraph(batch.clone()), &[]);
            async move { (batch, response.await) }
        };
        let batches = stream::iter(ends.chunk_by(|left, right| left.0 == right.0));
        let responses: Vec<_> = block_on(batches.map(call).buffered(GRAPH_CALLS_AT_ONCE).collect());
        let mut found = Vec::with_capacity(reads.len());
        for (batch, response) in responses {
            let mut bytes = payload(&format!("{} or a neighbour", batch[0].name), response)?;
            found.extend(batch.iter().map(|read| bytes.split_to(read.len as usize)));
        }
        Ok(found)
    }

    fn expect(&self, reads: Vec<Read>) {
        drop(self.front.call(Call::PrefetchGraph(reads), &[]));
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), contrail_graph::Error> {
        let call = self.front.call(Call::WriteGraph { name: name.to_owned() }, &bytes);
        payload(name, block_on(call)).map(drop)
    }

    fn put_all(
        &self,
        objects: &mut dyn Iterator<Item = (String, Vec<u8>)>,
    ) -> Result<(), contrail_graph::Error> {
        let put = |(name, bytes): (String, Vec<u8>)| {
            let call = self.front.call(Call::WriteGraph { name: name.clone() }, &bytes);
            async move { payload(&name, call.await).map(drop) }
        };
        block_on(stream::iter(objects).map(put).buffer_unordered(PUTS_AT_ONCE).try_collect())
    }
}

pub(super) fn payload(name: &str, response: Response) -> Result<Bytes, contrail_graph::Error> {
    match response.reply {
        Reply::Failed(reason) => Err(contrail_graph::Error::Unavailable(reason)),
        Reply::Full(reason) => Err(contrail_graph::Error::Full(reason)),
        Reply::NotFound => {
            Err(contrail_graph::Error::Damaged(format!("{name} is missing or short")))
        }
        Reply::Done | Reply::TrustedFile(_) | Reply::Item(_) | Reply::Frontier(_) => {
            Ok(response.payload)
        }
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A piece of this size is still in the processor's cache when the kernel copies it.
        let piece = &bytes[..bytes.len().min(256 << 10)];
        self.hasher.update(piece);
        self.checksums.iter_mut().for_each(|checksums| checksums.update(piece));
        self.file.write_all(piece)?;
        self.bytes += piece.len() as u64;
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
