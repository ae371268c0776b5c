//! A worker's copies of the chunks that it has read.
//!
//! A chunk is named by its hash, and is checked against it whenever it comes from the disk or the
//! store. So nothing on the disk needs to be synced, locked or up to date: a file that is wrong in
//! any way is a miss, and a file that cannot be written is one more fetch later.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use blake3::Hash;
use bytes::Bytes;
use contrail_disk::{DiskCache, Reserve};
use moka::notification::RemovalCause;
use moka::policy::EvictionPolicy;
use tokio::sync::Semaphore;

/// A chunk that finds this many others waiting for the disk is not written.
const DISK_WRITES_MAX: usize = 16;
/// What even the smallest file takes up.
const DISK_BLOCK_BYTES: u64 = 4096;
/// When the cache gives way it frees one part in this many more, so that it need not for every chunk.
const SLACK_DIVISOR: u64 = 8;
/// What the list of files takes of the memory for each, with its sorted copy while it is being shortened.
const LISTED_FILE_BYTES: u64 = 512;
/// The list may take one part in this many of what the chunks in memory may, or hold this many files.
const LIST_MEMORY_DIVISOR: u64 = 3;
const LISTED_FILES_MIN: u64 = 256;

/// Chunks by hash: a few in memory, and more on the local disk. Clones share one cache.
#[derive(Clone, Debug)]
pub struct ChunkCache {
    /// Also what makes simultaneous readers of one chunk share one fetch.
    memory: moka::future::Cache<Hash, Bytes>,
    disk: Arc<Disk>,
    counters: Arc<Counters>,
}

#[derive(Debug, thiserror::Error)]
pub enum CacheError<E> {
    #[error(transparent)]
    Fetch(E),
    /// What was fetched, which is not kept.
    #[error("the store's copy of a chunk does not match its hash")]
    Damaged(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheStatistics {
    pub reads: u64,
    pub fetches: u64,
    pub fetched_bytes: u64,
    /// Added up over all fetches, which overlap.
    pub fetch_milliseconds: u64,
    pub disk_bytes: u64,
}

#[derive(Debug, Default)]
struct Counters {
    reads: AtomicU64,
    fetches: AtomicU64,
    fetched_bytes: AtomicU64,
    fetch_milliseconds: AtomicU64,
}

#[derive(Debug)]
struct Disk {
    folder: PathBuf,
    room: contrail_disk::Disk,
    budget_bytes: u64,
    files_max: u64,
    /// Eviction from here removes the file.
    files: moka::sync::Cache<Hash, Arc<ChunkFile>>,
    writes: Arc<Semaphore>,
    /// Counts the reads and writes of files.
    clock: AtomicU64,
}

#[derive(Debug)]
struct ChunkFile {
    bytes: u64,
    used_at: AtomicU64,
}

impl ChunkCache {
    /// All the memory of a cache that is opened with `memory_bytes`.
    pub fn memory_for(memory_bytes: u64) -> u64 {
        memory_bytes + files_max(memory_bytes) * LISTED_FILE_BYTES
    }

    /// Takes over `folder` and whatever an earlier start left in it. Blocks while it looks.
    pub fn open(folder: PathBuf, disk_bytes: u64, memory_bytes: u64) -> ChunkCache {
        let memory = moka::future::Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(memory_bytes)
            .weigher(|_, chunk: &Bytes| weight(chunk.len() as u64))
            .build();
        let disk =
            Arc::new(Disk::open(folder, disk_bytes, files_max(memory_bytes), Reserve::USUAL));
        ChunkCache { memory, disk, counters: Arc::default() }
    }

    /// The chunk with this hash. `fetch` is awaited only if there is no good copy here and nobody
    /// else is fetching it.
    pub async fn get<E: Send + Sync + 'static>(
        &self,
        hash: Hash,
        fetch: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, Arc<CacheError<E>>> {
        self.counters.reads.fetch_add(1, Ordering::Relaxed);
        let chunk = self.memory.try_get_with(hash, self.load(hash, fetch)).await;
        // Left to itself the library evicts every few dozen insertions, which is many megabytes.
        self.memory.run_pending_tasks().await;
        chunk
    }

    pub async fn clear(&self) {
        self.memory.invalidate_all();
        self.memory.run_pending_tasks().await;
        let cache = self.clone();
        // This fails only if the program is stopping.
        let _ = tokio::task::spawn_blocking(move || cache.empty()).await;
    }

    pub fn statistics(&self) -> CacheStatistics {
        CacheStatistics {
            reads: self.counters.reads.load(Ordering::Relaxed),
            fetches: self.counters.fetches.load(Ordering::Relaxed),
            fetched_bytes: self.counters.fetched_bytes.load(Ordering::Relaxed),
            fetch_milliseconds: self.counters.fetch_milliseconds.load(Ordering::Relaxed),
            disk_bytes: self.disk.files.weighted_size(),
        }
    }

    async fn load<E>(
        &self,
        hash: Hash,
        fetch: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, CacheError<E>> {
        if let Some(file) = self.disk.files.get(&hash) {
            file.used_at.store(self.disk.now(), Ordering::Relaxed);
            let disk = Arc::clone(&self.disk);
            if let Ok(Some(chunk)) = tokio::task::spawn_blocking(move || disk.read(hash)).await {
                return Ok(chunk);
            }
        }
        let asked = Instant::now();
        let chunk = fetch.await.map_err(CacheError::Fetch)?;
        let milliseconds = asked.elapsed().as_millis() as u64;
        self.counters.fetch_milliseconds.fetch_add(milliseconds, Ordering::Relaxed);
        self.counters.fetches.fetch_add(1, Ordering::Relaxed);
        self.counters.fetched_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        if blake3::hash(&chunk) != hash {
            return Err(CacheError::Damaged(chunk));
        }
        if let Ok(permit) = Arc::clone(&self.disk.writes).try_acquire_owned() {
            let (disk, chunk) = (Arc::clone(&self.disk), chunk.clone());
            tokio::task::spawn_blocking(move || {
                if let Err(error) = disk.write(hash, &chunk) {
                    tracing::debug!(%error, "cannot keep a chunk on the disk");
                }
                drop(permit);
            });
        }
        Ok(chunk)
    }
}

impl DiskCache for ChunkCache {
    fn bytes(&self) -> u64 {
        self.disk.files.weighted_size()
    }

    fn give_way(&self) {
        self.disk.give_way();
    }

    fn empty(&self) {
        self.disk.shrink_to(0);
    }
}

impl Disk {
    fn open(folder: PathBuf, budget_bytes: u64, files_max: u64, reserve: Reserve) -> Disk {
        let owned = folder.clone();
        let files = moka::sync::Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(budget_bytes)
            .weigher(|_, file: &Arc<ChunkFile>| weight(file.bytes))
            .eviction_listener(move |hash: Arc<Hash>, _, cause| {
                if cause != RemovalCause::Replaced {
                    discard(&owned.join(hash.to_hex().as_str()));
                }
            })
            .build();
        for (index, entry) in (0..).zip(std::fs::read_dir(&folder).into_iter().flatten().flatten())
        {
            let hash = Hash::from_hex(entry.file_name().as_encoded_bytes());
            match (hash, entry.metadata()) {
                (Ok(hash), Ok(metadata)) if index < files_max => {
                    files.insert(hash, ChunkFile::new(metadata.len(), 0))
                }
                _ => discard(&entry.path()),
            }
        }
        files.run_pending_tasks();
        let room = contrail_disk::Disk::new(folder.clone(), reserve);
        Disk {
            folder,
            room,
            budget_bytes,
            files_max,
            files,
            writes: Arc::new(Semaphore::new(DISK_WRITES_MAX)),
            clock: AtomicU64::new(1),
        }
    }

    fn now(&self) -> u64 {
        self.clock.fetch_add(1, Ordering::Relaxed)
    }

    /// The chunks keep at most half of the room that other files leave, and their list keeps a free place.
    fn give_way(&self) {
        let (held, spare) = (self.files.weighted_size(), self.room.spare_bytes());
        if held > spare {
            let half = if spare == 0 { 0 } else { held.midpoint(spare) };
            self.shrink_to(half - half / SLACK_DIVISOR);
        } else if self.files.entry_count() >= self.files_max {
            self.shrink_to(held);
        }
    }

    /// Removes the files that were used least recently.
    fn shrink_to(&self, bytes_max: u64) {
        let mut files = Vec::from_iter(self.files.iter());
        files.sort_by_cached_key(|(_, file)| Reverse(file.used_at.load(Ordering::Relaxed)));
        let (mut bytes, files_kept) = (0, self.files_max - self.files_max / SLACK_DIVISOR);
        for (index, (hash, file)) in (0..).zip(files) {
            bytes += u64::from(weight(file.bytes));
            if bytes > bytes_max || index >= files_kept {
                self.files.invalidate(&*hash);
            }
        }
        self.files.run_pending_tasks();
    }

    fn read(&self, hash: Hash) -> Option<Bytes> {
        let chunk = std::fs::read(self.folder.join(hash.to_hex().as_str())).ok();
        let chunk = chunk.filter(|chunk| blake3::hash(chunk) == hash);
        if chunk.is_none() {
            self.files.invalidate(&hash);
        }
        chunk.map(Bytes::from)
    }

    fn write(&self, hash: Hash, chunk: &[u8]) -> io::Result<()> {
        if u64::from(weight(chunk.len() as u64)) > self.budget_bytes {
            return Ok(());
        }
        self.give_way();
        let draft = self.room.with_room(chunk.len() as u64, || {
            std::fs::create_dir_all(&self.folder)?;
            // Chunks hold customer data, and this file is for its owner's eyes only.
            let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
            draft.write_all(chunk).map(|()| draft)
        })?;
        draft.persist(self.folder.join(hash.to_hex().as_str()))?;
        self.files.insert(hash, ChunkFile::new(chunk.len() as u64, self.now()));
        self.files.run_pending_tasks();
        Ok(())
    }
}

impl ChunkFile {
    fn new(bytes: u64, used_at: u64) -> Arc<ChunkFile> {
        Arc::new(ChunkFile { bytes, used_at: AtomicU64::new(used_at) })
    }
}

fn files_max(memory_bytes: u64) -> u64 {
    (memory_bytes / LIST_MEMORY_DIVISOR / LISTED_FILE_BYTES).max(LISTED_FILES_MIN)
}

fn weight(size: u64) -> u32 {
    size.max(1).next_multiple_of(DISK_BLOCK_BYTES).try_into().unwrap_or(u32::MAX)
}

fn discard(path: &Path) {
    if let Err(error) = std::fs::remove_file(path) {
        tracing::debug!(%error, path = %path.display(), "cannot remove a cached chunk");
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const CHUNK_BYTES: u64 = 8192;

    fn chunk(number: u8) -> Bytes {
        vec![number; CHUNK_BYTES as usize].into()
    }

    /// Reads the chunks all at once, and returns how many of them had to be fetched.
    async fn fetches(cache: &ChunkCache, numbers: impl IntoIterator<Item = u8>) -> u64 {
        let before = cache.statistics().fetches;
        let read = |number| async move {
            let fetch = async {
                tokio::task::yield_now().await;
                io::Result::Ok(chunk(number))
            };
            assert_eq!(
                cache.get(blake3::hash(&chunk(number)), fetch).await.unwrap(),
                chunk(number)
            );
        };
        join_all(numbers.into_iter().map(read)).await;
        drop(cache.disk.writes.acquire_many(DISK_WRITES_MAX as u32).await);
        cache.statistics().fetches - before
    }

    fn on_disk(folder: &Path, chunks: u64) -> ChunkCache {
        ChunkCache::open(folder.to_owned(), chunks * CHUNK_BYTES, 0)
    }

    #[tokio::test]
    async fn simultaneous_readers_share_one_fetch_even_with_no_room() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(fetches(&on_disk(folder.path(), 0), [7; 50]).await, 1);
    }

    #[tokio::test]
    async fn the_memory_stays_within_its_budget_however_many_chunks_are_read() {
        let folder = tempfile::tempdir().unwrap();
        let cache = ChunkCache::open(folder.path().to_owned(), 0, 4 * CHUNK_BYTES);
        for number in 0..100 {
            fetches(&cache, [number]).await;
        }
        assert_eq!(cache.memory.iter().count(), 4);
    }

    #[tokio::test]
    async fn the_disk_outlasts_a_restart_and_stays_within_its_budget() {
        let folder = tempfile::tempdir().unwrap();
        let files = || std::fs::read_dir(folder.path()).unwrap().count();
        assert_eq!(fetches(&on_disk(folder.path(), 4), 0..4).await, 4);
        std::fs::write(folder.path().join("half-written"), "left by a crash").unwrap();
        let cache = on_disk(folder.path(), 4);
        assert_eq!(fetches(&cache, 0..4).await, 0);
        assert_eq!(fetches(&cache, 4..12).await, 8);
        assert_eq!(files(), 4);
        on_disk(folder.path(), 1);
        assert_eq!(files(), 1);
    }

    #[tokio::test]
    async fn the_list_of_many_small_files_stays_within_the_memory_also_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let list_bytes = |cache: &ChunkCache| cache.disk.files.entry_count() * LISTED_FILE_BYTES;
        let fill = |cache: &ChunkCache| {
            for chunk in (0..2 * LISTED_FILES_MIN).map(u64::to_le_bytes) {
                cache.disk.write(blake3::hash(&chunk), &chunk).unwrap();
            }
        };
        let roomy = ChunkCache::open(folder.path().to_owned(), 1 << 30, 1 << 30);
        fill(&roomy);
        assert!(list_bytes(&roomy) > ChunkCache::memory_for(0));
        let small = ChunkCache::open(folder.path().to_owned(), 1 << 30, 0);
        assert!(list_bytes(&small) <= ChunkCache::memory_for(0));
        fill(&small);
        assert!(list_bytes(&small) <= ChunkCache::memory_for(0));
        let files = std::fs::read_dir(folder.path()).unwrap().count();
        assert_eq!(files as u64, small.disk.files.entry_count());
    }

    #[tokio::test]
    async fn a_damaged_emptied_or_unusable_disk_only_costs_fetches() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("chunks");
        let cache = on_disk(&folder, 4);
        fetches(&cache, 0..2).await;
        std::fs::write(folder.join(blake3::hash(&chunk(0)).to_hex().as_str()), chunk(1)).unwrap();
        assert_eq!([fetches(&cache, 0..2).await, fetches(&cache, 0..2).await], [1, 0]);
        std::fs::remove_dir_all(&folder).unwrap();
        assert_eq!([fetches(&cache, 0..2).await, fetches(&cache, 0..2).await], [2, 0]);
        std::fs::remove_dir_all(&folder).unwrap();
        std::fs::write(&folder, "no folder can be made here").unwrap();
        assert_eq!([fetches(&cache, 0..2).await, fetches(&cache, 0..2).await], [2, 2]);
    }

    #[test]
    fn the_disks_reserve_comes_before_the_budget() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open(folder.path().to_owned(), 1 << 20, 100, Reserve::EVERYTHING);
        disk.write(blake3::hash(&chunk(0)), &chunk(0)).unwrap_err();
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn nothing_is_begun_in_the_reserve() {
        let parent = tempfile::tempdir().unwrap();
        let disk = Disk::open(parent.path().join("chunks"), 1 << 20, 100, Reserve::EVERYTHING);
        disk.write(blake3::hash(&chunk(0)), &chunk(0)).unwrap_err();
        assert!(!disk.folder.exists(), "a folder was made for the draft");
    }

    #[tokio::test]
    async fn chunks_give_their_room_back_when_the_disk_runs_short() {
        let folder = tempfile::tempdir().unwrap();
        let cache = on_disk(folder.path(), 8);
        for number in [0, 1, 2, 3, 0] {
            fetches(&cache, [number]).await;
        }
        cache.give_way();
        assert_eq!(cache.bytes(), 4 * CHUNK_BYTES);
        cache.disk.shrink_to(2 * CHUNK_BYTES);
        assert_eq!(fetches(&cache, [0, 3]).await, 0);

        let full = Disk::open(folder.path().to_owned(), 1 << 20, 100, Reserve::EVERYTHING);
        full.write(blake3::hash(&chunk(9)), &chunk(9)).unwrap_err();
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn clearing_empties_both_the_memory_and_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let cache = ChunkCache::open(folder.path().to_owned(), 1 << 20, 1 << 20);
        fetches(&cache, 0..4).await;
        cache.clear().await;
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
        assert_eq!([fetches(&cache, 0..4).await, fetches(&cache, 0..4).await], [4, 0]);
    }

    #[tokio::test]
    async fn wrong_bytes_from_the_store_are_refused_and_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        let cache = ChunkCache::open(folder.path().to_owned(), 1 << 20, 1 << 20);
        let wrong = cache.get(blake3::hash(&chunk(0)), async { io::Result::Ok(chunk(1)) }).await;
        assert!(matches!(*wrong.unwrap_err(), CacheError::Damaged(_)));
        assert_eq!(fetches(&cache, [0]).await, 1);
    }
}
