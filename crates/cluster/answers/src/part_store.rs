//! One answer's place in the store.

use std::collections::HashSet;
use std::future::ready;
use std::mem::replace;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use contrail_query::sets::Block;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use tokio::task::spawn_blocking;

use crate::Error;

const ANSWERS: &str = "answers";
const TRACE_BYTES_MAX: usize = 24 << 20;
const TRACE_NAME: &str = "trace";
const STEP_PREFIX: &str = "step-";
const ATTEMPT_PREFIX: &str = "attempt";
/// How often a part of a promised answer is offered to a full store.
const FULL_STORE_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct PartStore {
    store: Arc<dyn ObjectStore>,
    path: Path,
    /// Its parts' names begin with this number.
    attempt: u32,
    /// Takes the parts once the answer has been promised. All clones share it.
    reserve: Arc<OnceLock<Arc<dyn ObjectStore>>>,
    packed_bytes: Arc<AtomicU64>,
    finished_puts: Arc<Mutex<HashSet<[u8; 32]>>>,
}

impl PartStore {
    pub fn new(store: Arc<dyn ObjectStore>, query: impl std::fmt::Display) -> PartStore {
        let (reserve, packed_bytes, finished_puts) = Default::default();
        PartStore {
            store,
            path: format!("{ANSWERS}/{query}").into(),
            attempt: 1,
            reserve,
            packed_bytes,
            finished_puts,
        }
    }

    /// For a later attempt at the query than the first.
    pub fn for_attempt(self, attempt: u32) -> PartStore {
        PartStore { attempt, ..self }
    }

    /// The queries that have a part or a trace in `store`.
    pub async fn queries_in<Id: FromStr>(store: &dyn ObjectStore) -> Result<Vec<Id>, Error> {
        let listing = store.list_with_delimiter(Some(&ANSWERS.into())).await;
        let folders = listing.map_err(|error| Error::Store(error.to_string()))?.common_prefixes;
        Ok(folders.iter().filter_map(|folder| folder.filename()?.parse().ok()).collect())
    }

    /// What the parts that this and its clones have put take in the store, those under way included.
    pub fn packed_bytes(&self) -> u64 {
        self.packed_bytes.load(Ordering::Relaxed)
    }

    /// From now on parts go to `reserve`, which is the same store with a higher limit. If even that
    /// is full they wait for room, so writing no longer fails as [`Error::StoreFull`].
    pub fn promise(&self, reserve: Arc<dyn ObjectStore>) {
        _ = self.reserve.set(reserve);
    }

    /// Removes the trace and every part, also those of an answer that was never finished.
    pub async fn delete(&self) -> Result<(), Error> {
        self.delete_those(|_| true).await
    }

    /// Leaves only the trace.
    pub async fn delete_parts(&self) -> Result<(), Error> {
        self.delete_those(|name| name.filename() != Some(TRACE_NAME)).await
    }

    /// A replaced coordinator may call this late, since it leaves its successors' parts alone.
    pub async fn delete_earlier_attempts(&self) -> Result<(), Error> {
        self.delete_earlier_attempts_but(None).await
    }

    pub(crate) async fn delete_earlier_attempts_but(&self, kept: Option<u32>) -> Result<(), Error> {
        let attempt_of = |name: &Path| name.filename()?.split_once('-')?.0.parse::<u32>().ok();
        let own = self.attempt;
        self.delete_those(move |name| {
            attempt_of(name).is_some_and(|it| it < own && Some(it) != kept)
        })
        .await
    }

    pub(crate) async fn delete_those(
        &self,
        is_unwanted: impl Fn(&Path) -> bool + Send + 'static,
    ) -> Result<(), Error> {
        let names = self.store.list(Some(&self.path)).map_ok(|object| object.location);
        let unwanted = names.try_filter(move |name| ready(is_unwanted(name))).boxed();
        let deleted = self.store.delete_stream(unwanted).try_for_each(|_| async { Ok(()) });
        deleted.await.map_err(|error| Error::Store(error.to_string()))
    }

    /// Keeps a trace of the query beside its answer, if `has_room` agrees to its size in the store.
    pub async fn write_trace<F: Future<Output = bool>>(
        &self,
        trace: Vec<u8>,
        has_room: impl FnOnce(u64) -> F,
    ) -> Result<(), Error> {
        let packed =
            spawn_blocking(move || zstd::bulk::compress(&trace, 1).expect("writing to memory"))
                .await;
        let packed = packed.map_err(|error| Error::Store(error.to_string()))?;
        if !has_room(packed.len() as u64).await {
            return Err(Error::StoreFull);
        }
        let (own, name) = (self.attempt, self.trace_name());
        self.put_plainly(&name, packed.into()).await?;
        if own > 1 {
            self.delete_those(move |name| trace_attempt(name).is_some_and(|it| it < own)).await?;
        }
        Ok(())
    }

    /// This attempt's. `None` if it is missing or damaged.
    pub async fn read_trace(&self) -> Result<Option<Bytes>, Error> {
        let unpack =
            |packed: Bytes| zstd::bulk::decompress(&packed, TRACE_BYTES_MAX).ok().map(Bytes::from);
        match self.get_checked(&self.trace_name(), unpack).await {
            Err(Error::Lost(_)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// That of the latest attempt which has stored one.
    pub async fn read_latest_trace(&self) -> Result<Option<Bytes>, Error> {
        let attempts = self.store.list(Some(&self.path)).map_ok(|it| trace_attempt(&it.location));
        let latest = attempts.try_fold(None, |latest, it| ready(Ok(it.max(latest)))).await;
        match latest.map_err(|error| Error::Store(error.to_string()))? {
            Some(attempt) => self.clone().for_attempt(attempt).read_trace().await,
            None => Ok(None),
        }
    }

    /// Keeps the answer to one step of a flow for later attempts. `step` is a hash of what it has asked, so the write
    /// needs no fence.
    pub async fn write_step(&self, step: [u8; 32], blocks: &[Block]) -> Result<(), Error> {
        let content = Vec::from_iter(blocks.iter().map(|block| &block.bytes()[..])).concat();
        let checked = [blake3::keyed_hash(&step, &content).as_bytes(), &content[..]].concat();
        self.put_plainly(&step_name(step), checked.into()).await
    }

    /// `None` if it is missing or damaged.
    pub async fn read_step(&self, step: [u8; 32]) -> Result<Option<Vec<Block>>, Error> {
        let check = move |stored: Bytes| {
            let (hash, content) = stored.split_first_chunk::<32>()?;
            (blake3::keyed_hash(&step, content) == *hash).then(|| stored.slice_ref(content))
        };
        match self.get_checked(&step_name(step), check).await {
            Err(Error::Lost(_)) => Ok(None),
            content => Ok(Some(Block::split_all(content?)?)),
        }
    }

    pub async fn delete_steps(&self) -> Result<(), Error> {
        self.delete_those(|name| name.filename().is_some_and(|it| it.starts_with(STEP_PREFIX)))
            .await
    }

    pub(crate) async fn put_plainly(&self, name: &str, bytes: PutPayload) -> Result<(), Error> {
        let outcome = self.store.put(&self.name(name), bytes).await;
        outcome.map(drop).map_err(|error| Error::Store(error.to_string()))
    }

    /// Whether this or a clone has put that part.
    pub(crate) fn has_put(&self, hash: [u8; 32]) -> bool {
        self.finished_puts.lock().unwrap().contains(&hash)
    }

    pub(crate) fn attempt(&self) -> u32 {
        self.attempt
    }

    pub(crate) async fn put(self, hash: [u8; 32], part: PutPayload) -> Result<(), Error> {
        self.packed_bytes.fetch_add(part.content_length() as u64, Ordering::Relaxed);
        let (name, mut is_refused) = (self.name(&self.part_name(hash)), false);
        loop {
            let store = self.reserve.get().unwrap_or(&self.store);
            match store.put(&name, part.clone()).await {
                Ok(_) => {
                    self.finished_puts.lock().unwrap().insert(hash);
                    return Ok(());
                }
                Err(error) if contrail_store::is_full(&error) => {}
                Err(error) => return Err(Error::Store(error.to_string())),
            }
            if !replace(&mut is_refused, true) && self.attempt > 1 {
                _ = self.delete_earlier_attempts().await;
            } else if self.reserve.get().is_none() {
                return Err(Error::StoreFull);
            } else {
                tokio::time::sleep(FULL_STORE_PAUSE).await;
            }
        }
    }

    pub(crate) async fn get(self, hash: [u8; 32]) -> Result<Bytes, Error> {
        let check = move |part: Bytes| (blake3::hash(&part) == hash).then_some(part);
        self.get_checked(&self.part_name(hash), check).await
    }

    /// `check` gives `None` for an object that is damaged.
    pub(crate) async fn get_checked(
        &self,
        name: &str,
        check: impl FnOnce(Bytes) -> Option<Bytes> + Send + 'static,
    ) -> Result<Bytes, Error> {
        match async { self.store.get(&self.name(name)).await?.bytes().await }.await {
            Ok(stored) => {
                let checked = spawn_blocking(move || check(stored)).await;
                checked
                    .map_err(|error| Error::Store(error.to_string()))?
                    .ok_or(Error::Lost("damaged"))
            }
            Err(object_store::Error::NotFound { .. }) => Err(Error::Lost("missing")),
            Err(error) => Err(Error::Store(error.to_string())),
        }
    }

    /// The hash keeps two attempts apart even if etcd has gone back in time and given both one number.
    fn part_name(&self, hash: [u8; 32]) -> String {
        format!("{}-{}", self.attempt, hex::encode(&hash[..16]))
    }

    /// Each attempt has its own, so that a replaced coordinator cannot overwrite its successor's.
    fn trace_name(&self) -> String {
        match self.attempt {
            ..=1 => TRACE_NAME.into(),
            attempt => format!("{ATTEMPT_PREFIX}{attempt}/{TRACE_NAME}"),
        }
    }

    fn name(&self, last: &str) -> Path {
        format!("{}/{last}", self.path).into()
    }
}

fn step_name(step: [u8; 32]) -> String {
    format!("{STEP_PREFIX}{}", hex::encode(&step[..16]))
}

/// `None` if the object is no trace.
fn trace_attempt(name: &Path) -> Option<u32> {
    let (_, folder) =
        name.as_ref().strip_suffix(TRACE_NAME)?.strip_suffix('/')?.rsplit_once('/')?;
    folder.strip_prefix(ATTEMPT_PREFIX).map_or(Some(1), |number| number.parse().ok())
}
