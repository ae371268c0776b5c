//! Keeps the store from filling up, so that deleting always works.
//!
//! Every large write first asks [`Catalog::admit_write`], which goes by the storage daemons' latest
//! reports: see [`Fullness`] for who is refused when. A store that has never sent a report is never
//! full, unless it says so itself.

use std::collections::VecDeque;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use contrail_etcd::{MEMBERS_PREFIX, Txn, TxnOp};
use contrail_settings::{Fullness, SPACE_REPORTS_PREFIX, Space, SpaceReport};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::state::{RESERVE_USERS, Stage, WHOLE_SPACE_KEY, absent, encode, put};
use crate::{Catalog, Error, UploadId};

/// How long a node goes by the reports that it has read.
const READING_LIFETIME: Duration = Duration::from_millis(500);
/// A write goes by an older reading rather than wait longer for etcd.
const READING_TIMEOUT: Duration = Duration::from_millis(300);
/// From a write until the reports show it.
const REPORT_LAG: Duration = Duration::from_secs(3);
/// Within the lag, each node writes at most its part of the room that is left. So all can write as
/// fast as they are allowed, and the store still stays short of Ceph's own limit. A few nodes leave
/// some parts unused.
const PARTS_OF_ROOM_MIN: i64 = 8;
/// Counting the nodes takes etcd longer the more there are.
const NODE_COUNT_LIFETIME: Duration = Duration::from_secs(10);
/// By then the copies of a dead daemon are taken to have been made anew.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(6 * 3600);
/// A node writes the latest whole reading down this often, even if nothing has changed.
const RENEWAL_PERIOD: Duration = Duration::from_secs(1800);
/// An idle node reads the reports this often, so that it knows how full the store was before a loss.
const WATCH_PERIOD: Duration = Duration::from_secs(10);
const CEPH_FULL_RATIO: f64 = 0.95;
const PACING_PAUSE: Duration = Duration::from_millis(100);
/// A user who holds more than this part of the store is large.
const LARGE_USER_PART: f64 = 0.1;
/// A user whose uploads are refused may grow by this part of the store, for lengths that let old ones
/// expire. It is less than any step of [`Fullness`], since only a client's word says what a chunk is for.
const RESERVE_PART_PER_USER: f64 = 0.03;
/// Stopped uploads that together hold a smaller part of the store are not what has filled it.
const STOPPED_PART_MIN: f64 = 0.05;
/// From this used ratio on they count like anything else, so that no answer is refused for their sake.
const STOPPED_COUNT_FROM: f64 = 0.79;
/// A smaller change of the used ratio is not written down.
const CHANGE_WORTH_NOTING: f64 = 0.005;
/// What the store takes for even the smallest object: a block, and its entries in the indexes.
const OBJECT_BYTES_MIN: u64 = 8 << 10;
const SMALL_ANSWER_BYTES_MAX: u64 = 64 << 10;
const USERS_CACHED_MAX: u64 = 1024;

/// What one node knows of the store's space.
#[derive(Debug)]
pub(crate) struct SpaceTracker {
    reading: Mutex<Option<(Instant, Option<Space>)>>,
    /// When this node last wrote the [`WholeReading`].
    noted_at: Mutex<Option<Instant>>,
    /// Set while a store that has sent reports sends none.
    is_silent: AtomicBool,
    node_count: Mutex<Option<(Instant, i64)>>,
    /// The times and sizes of this node's writes within [`REPORT_LAG`].
    unreported: Mutex<VecDeque<(Instant, u64)>>,
    bytes_by_user: moka::future::Cache<String, u64>,
    stopped_bytes: moka::future::Cache<(), u64>,
}

/// The reports at a time when they counted every copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct WholeReading {
    daemons: usize,
    space: Space,
}

#[derive(Clone, Debug)]
pub(crate) enum Purpose {
    Derived,
    Answer,
    /// An answer whose reader has been told that it is complete.
    OwedAnswer,
    Upload {
        owner: String,
        /// Whether it is for a length that lets a run's old part expire.
        makes_room: bool,
        /// Such an upload has stopped, but its own chunks still count against it.
        is_refused: bool,
    },
}

/// The catalog's store, with [`Catalog::admit_write`] before each put.
#[derive(Debug)]
pub(crate) struct Admitting {
    pub(crate) catalog: Catalog,
    pub(crate) purpose: Purpose,
}

impl SpaceTracker {
    pub(crate) fn new() -> SpaceTracker {
        let users = moka::future::Cache::builder().max_capacity(USERS_CACHED_MAX);
        SpaceTracker {
            reading: Mutex::default(),
            noted_at: Mutex::default(),
            is_silent: AtomicBool::default(),
            node_count: Mutex::default(),
            unreported: Mutex::default(),
            bytes_by_user: users.time_to_live(READING_LIFETIME).build(),
            stopped_bytes: moka::future::Cache::builder().time_to_live(READING_LIFETIME).build(),
        }
    }

    /// False if the write must wait until the reports show this node's earlier ones.
    fn try_write(&self, space: Space, bytes: u64) -> bool {
        let room = (CEPH_FULL_RATIO - space.used_ratio) * space.capacity_bytes as f64;
        let nodes = self.node_count.lock().expect("no holder panics").map_or(0, |(_, nodes)| nodes);
        let mut unreported = self.unreported.lock().expect("no holder panics");
        while unreported.pop_front_if(|(time, _)| time.elapsed() > REPORT_LAG).is_some() {}
        let total = bytes + unreported.iter().map(|(_, bytes)| bytes).sum::<u64>();
        if !unreported.is_empty() && total as f64 > room / nodes.max(PARTS_OF_ROOM_MIN) as f64 {
            return false;
        }
        unreported.push_back((Instant::now(), bytes));
        true
    }
}

impl WholeReading {
    /// A daemon whose report is missing is late or dead. Either way its copies are counted nowhere until
    /// it reports again or they have been made anew, and the store is no emptier for that. `None` if
    /// `later` misses nothing.
    fn correct(self, later: WholeReading) -> Option<Space> {
        let (space, before) = (later.space, self.space.used_ratio);
        // Any further fall is that of deletions.
        let at_most = space.used_ratio * self.daemons as f64 / later.daemons as f64;
        (later.daemons < self.daemons && space.used_ratio < before)
            .then_some(Space { used_ratio: before.min(at_most), ..space })
    }

    fn is_like(self, other: WholeReading) -> bool {
        (self.daemons, self.space.fullness()) == (other.daemons, other.space.fullness())
            && (self.space.used_ratio - other.space.used_ratio).abs() < CHANGE_WORTH_NOTING
    }
}

impl Catalog {
    /// Never returns.
    pub(crate) async fn watch_space(&self) {
        loop {
            self.space().await;
            sleep(WATCH_PERIOD).await;
        }
    }

    /// `None` if no storage daemon has ever reported.
    pub async fn space(&self) -> Option<Space> {
        // No lock is held while etcd is asked, so that a request that stands still holds up no other.
        let reading = || self.space.reading.lock().expect("no holder panics");
        let (last, asked_at) = (*reading(), Instant::now());
        if let Some((_, space)) = last.filter(|(time, _)| time.elapsed() < READING_LIFETIME) {
            return space;
        }
        let space = match last {
            Some((_, older)) => match timeout(READING_TIMEOUT, self.read_space()).await {
                Ok(Ok(space)) => space,
                _ => older,
            },
            // A node that has just started must not take a slow etcd for a store that is never full.
            None => self.read_space().await.ok()?,
        };
        let mut kept = reading();
        if kept.is_none_or(|(time, _)| time < asked_at) {
            *kept = Some((Instant::now(), space));
        }
        space
    }

    /// The whole store, for the answers of queries. A put for which there is no room fails in the
    /// way that [`contrail_store::is_full`] recognises.
    pub fn answer_store(&self) -> Arc<dyn ObjectStore> {
        Arc::new(Admitting { catalog: self.clone(), purpose: Purpose::Answer })
    }

    /// The same for answers that have been promised. They may use the room that others must leave.
    pub fn owed_answer_store(&self) -> Arc<dyn ObjectStore> {
        Arc::new(Admitting { catalog: self.clone(), purpose: Purpose::OwedAnswer })
    }

    /// Whether the store takes answers of any size now.
    pub async fn has_room_for_answers(&self) -> bool {
        self.space().await.is_none_or(|space| space.fullness() < Fullness::NoLargeAnswers)
    }

    async fn read_space(&self) -> Result<Option<Space>, Error> {
        let all = contrail_etcd::GetOptions::new().with_prefix();
        let gets = [TxnOp::get(SPACE_REPORTS_PREFIX, Some(all)), TxnOp::get(WHOLE_SPACE_KEY, None)];
        let found = contrail_etcd::reads(&self.etcd.txn(Txn::new().and_then(gets)).await?);
        let reports = Vec::<SpaceReport>::from_iter(found[0].iter().flat_map(|each| each.json()));
        let whole = found[1].first().and_then(|it| it.json::<WholeReading>().ok());
        self.space.is_silent.store(reports.is_empty() && whole.is_some(), Ordering::Relaxed);
        let Some(space) = Space::of(&reports) else { return Ok(whole.map(|whole| whole.space)) };
        self.count_nodes().await?;
        let reading = WholeReading { daemons: reports.len(), space };
        if let Some(corrected) = whole.and_then(|whole| whole.correct(reading)) {
            return Ok(Some(corrected));
        }
        let noted_at = *self.space.noted_at.lock().expect("no holder panics");
        if whole.is_none_or(|whole| !whole.is_like(reading))
            || noted_at.is_none_or(|time| time.elapsed() > RENEWAL_PERIOD)
        {
            // An etcd that is full takes no note, and the reports hold all the same.
            _ = tokio::spawn(self.clone().note_reading(reading)).await;
        }
        Ok(Some(space))
    }

    async fn note_reading(self, reading: WholeReading) -> Result<(), Error> {
        *self.space.noted_at.lock().expect("no holder panics") = Some(Instant::now());
        let lease = self.etcd.grant(RECOVERY_TIME_MAX).await?.0;
        let options = contrail_etcd::PutOptions::new().with_lease(lease);
        self.change([], [TxnOp::put(WHOLE_SPACE_KEY, encode(&reading), Some(options))]).await?;
        Ok(())
    }

    async fn count_nodes(&self) -> Result<(), Error> {
        let count = || self.space.node_count.lock().expect("no holder panics");
        if count().is_none_or(|(time, _)| time.elapsed() > NODE_COUNT_LIFETIME) {
            let options = contrail_etcd::GetOptions::new().with_prefix().with_count_only();
            let nodes = self.etcd.range(MEMBERS_PREFIX, options).await?.count();
            *count() = Some((Instant::now(), nodes));
        }
        Ok(())
    }

    pub(crate) async fn admit_write(&self, purpose: &Purpose, bytes: u64) -> Result<(), Error> {
        while let Some(space) = self.space().await {
            if matches!(purpose, Purpose::Upload { .. })
                && self.space.is_silent.load(Ordering::Relaxed)
            {
                return Err(Error::NotDurable("no storage machine says how full it is".into()));
            }
            let counted = match purpose {
                Purpose::Upload { is_refused: true, .. } => space,
                _ => self.without_stopped_uploads(space).await?,
            };
            if counted.fullness() >= Fullness::NoCaches {
                let is_reclaiming = self.evict_derived(counted).await?;
                if let Some(refusal) = self.refusal(counted, purpose, bytes).await?
                    && !self.fits_reserve(counted, purpose, bytes).await?
                {
                    return Err(match is_reclaiming && !matches!(purpose, Purpose::Derived) {
                        true => Error::Reclaiming,
                        false => Error::Full(refusal),
                    });
                }
            }
            if self.space.try_write(space, bytes.max(OBJECT_BYTES_MIN)) {
                break;
            }
            sleep(PACING_PAUSE).await;
        }
        Ok(())
    }

    /// An upload that has stopped keeps its chunks for a rerun. Meanwhile others go by the store as it will
    /// be once those have gone, for as long as there is room for both.
    pub(crate) async fn without_stopped_uploads(&self, space: Space) -> Result<Space, Error> {
        if !(Fullness::NoCaches.begins_at()..STOPPED_COUNT_FROM).contains(&space.used_ratio) {
            return Ok(space);
        }
        let bytes = match self.space.stopped_bytes.get(&()).await {
            Some(bytes) => bytes,
            None => {
                let bytes = self.bytes_of_stopped_uploads().await?;
                self.space.stopped_bytes.insert((), bytes).await;
                bytes
            }
        };
        let part = bytes as f64 / space.capacity_bytes as f64;
        let used_ratio = space.used_ratio - if part > STOPPED_PART_MIN { part } else { 0.0 };
        Ok(Space { used_ratio, ..space })
    }

    async fn refusal(
        &self,
        space: Space,
        purpose: &Purpose,
        bytes: u64,
    ) -> Result<Option<String>, Error> {
        let limit = match purpose {
            Purpose::Derived => Fullness::NoCaches,
            Purpose::Answer if bytes > SMALL_ANSWER_BYTES_MAX => Fullness::NoLargeAnswers,
            Purpose::Answer | Purpose::OwedAnswer => Fullness::NoWrites,
            Purpose::Upload { .. } => Fullness::NoUploads,
        };
        let percent = 100.0 * space.used_ratio;
        if space.fullness() >= limit {
            return Ok(Some(format!(
                "the store is full ({percent:.0}% is used); delete recordings or add storage"
            )));
        }
        if let Purpose::Upload { owner, .. } = purpose
            && space.fullness() >= Fullness::NoLargeUsers
            && self.bytes_held_by(owner).await? as f64
                > LARGE_USER_PART * space.capacity_bytes as f64
        {
            return Ok(Some(format!(
                "the store is nearly full ({percent:.0}% is used), and the rest is kept for users \
                 who hold less of it than {owner}; delete recordings or add storage"
            )));
        }
        Ok(None)
    }

    /// Whether a write that would be refused may be made all the same, since it makes room.
    async fn fits_reserve(
        &self,
        space: Space,
        purpose: &Purpose,
        bytes: u64,
    ) -> Result<bool, Error> {
        let Purpose::Upload { owner, makes_room: true, .. } = purpose else { return Ok(false) };
        if space.fullness() >= Fullness::NoWrites {
            return Ok(false);
        }
        self.space.bytes_by_user.invalidate(owner).await;
        let (key, held) = (format!("{RESERVE_USERS}{owner}"), self.bytes_held_by(owner).await?);
        let at_first = self.etcd.get(&key).await?.and_then(|found| found.json().ok());
        if at_first.is_none() {
            self.change([absent(&key)], [put(key, &held)]).await?;
        }
        let growth = (held + bytes).saturating_sub(at_first.unwrap_or(held));
        Ok(growth as f64 <= RESERVE_PART_PER_USER * space.capacity_bytes as f64)
    }

    /// A user whose uploads are not refused has none of the reserve, and may have all of their part again.
    pub(crate) async fn renew_reserve(&self, owner: &str) -> Result<(), Error> {
        let key = format!("{RESERVE_USERS}{owner}");
        let upload = Purpose::Upload { owner: owner.into(), makes_room: false, is_refused: false };
        if let Some(space) = self.space().await
            && let Some(found) = self.etcd.get(&key).await?
            && self.refusal(space, &upload, 0).await?.is_none()
        {
            self.delete_keys(&[found]).await?;
        }
        Ok(())
    }

    pub(crate) async fn bytes_in(&self, name: UploadId) -> Result<u64, Error> {
        let objects = self.store.list(Some(&name.folder()));
        let sizes = objects.map_ok(|object| object.size.max(OBJECT_BYTES_MIN));
        Ok(sizes.try_fold(0, async |sum, size| Ok(sum + size)).await?)
    }

    /// Unfinished uploads count too, and so does what is deleted but kept for the owner's queries.
    async fn bytes_held_by(&self, owner: &str) -> Result<u64, Error> {
        if let Some(bytes) = self.space.bytes_by_user.get(owner).await {
            return Ok(bytes);
        }
        let (mut bytes, kept) = (0, self.kept_for(owner).await?);
        for (name, folder) in self.folders().await? {
            let folder = &folder.value;
            let is_given_up = folder.stage == Stage::Doomed && !kept.contains(&name);
            if folder.label.owner != owner || is_given_up {
                continue;
            }
            let has_tails = folder.has_grown && self.has_tails(name).await?;
            bytes += match &folder.newest {
                Some(newest) if folder.recording == Some(newest.id) && !has_tails => {
                    newest.stored_bytes.max(newest.chunks * OBJECT_BYTES_MIN)
                }
                _ => self.bytes_in(name).await?,
            };
        }
        self.space.bytes_by_user.insert(owner.into(), bytes).await;
        Ok(bytes)
    }
}

#[async_trait]
impl ObjectStore for Admitting {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> object_store::Result<PutResult> {
        match self.catalog.admit_write(&self.purpose, payload.content_length() as u64).await {
            Ok(()) => self.catalog.store.put_opts(path, payload, options).await,
            Err(Error::Full(refusal)) => Err(contrail_store::full(refusal)),
            Err(error) => {
                Err(object_store::Error::Generic { store: "store", source: error.into() })
            }
        }
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        Err(size_unknown())
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> object_store::Result<()> {
        Err(size_unknown())
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        self.catalog.store.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        self.catalog.store.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        self.catalog.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> object_store::Result<ListResult> {
        self.catalog.store.list_with_delimiter(prefix).await
    }
}

impl fmt::Display for Admitting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.catalog.store.fmt(formatter)
    }
}

fn size_unknown() -> object_store::Error {
    object_store::Error::NotSupported { source: "objects must be written in one piece".into() }
}
