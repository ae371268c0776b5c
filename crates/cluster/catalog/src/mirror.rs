//! Keeps a node's [`Index`] as exact as a read of etcd, for one small read.
//!
//! A watch brings each change of a folder. That alone could lag, so every transaction that puts a folder also puts
//! a random number under one *head* key, which the same watch covers. A request reads that key, and waits until the
//! index has heard of it. The index then has every change that was made before the request came.
//!
//! The number also shows that etcd has one history: a watch goes on at another member only if the head was the same
//! there. In any doubt the index is dropped, and the next request lists the folders again.

use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use contrail_etcd::{Change, Era, Error as EtcdError, Etcd, GetOptions, KeyValue, TxnOp};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::index::Index;
use crate::shared_read::SharedRead;
use crate::state::{FOLDERS, FOLDERS_PER_PAGE};
use crate::{Catalog, Error};

/// Covers the folders and the head.
const WATCHED: &str = "/contrail/catalog/uploads";
const HEAD_KEY: &str = "/contrail/catalog/uploads_head";
/// A watch that is further behind than this is taken for broken.
const LAG_MAX: Duration = Duration::from_secs(2);
const REOPENING_PAUSE: Duration = Duration::from_millis(50);
/// Most nodes of a large cluster only replay, and must cost etcd no watch.
const UNUSED_MAX: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct Mirror {
    current: Arc<Mutex<Option<Arc<Replica>>>>,
    loads: SharedRead<Result<Arc<Replica>, EtcdError>>,
}

/// One listing of the folders, and the changes since.
#[derive(Debug)]
struct Replica {
    index: Arc<RwLock<Index>>,
    /// Closed once no more changes will come.
    position: watch::Receiver<Position>,
    used_at: Arc<Mutex<Instant>>,
    _keeper: AbortOnDropHandle<()>,
}

#[derive(Clone, Debug)]
struct Position {
    /// The index has every change up to this.
    revision: i64,
    head: Option<KeyValue>,
}

/// Follows etcd for one replica.
struct Keeper {
    etcd: Etcd,
    index: Arc<RwLock<Index>>,
    position: watch::Sender<Position>,
    used_at: Arc<Mutex<Instant>>,
}

impl Mirror {
    pub(crate) fn new() -> Mirror {
        Mirror { current: Arc::default(), loads: SharedRead::new() }
    }

    fn current(&self) -> Option<Arc<Replica>> {
        let replica = self.current.lock().unwrap().clone();
        let replica = replica.filter(|replica| replica.position.has_changed().is_ok())?;
        *replica.used_at.lock().unwrap() = Instant::now();
        Some(replica)
    }
}

impl Catalog {
    /// Shows `read` all claims, with every change that was made before this call. It must be quick, since no
    /// change is taken in meanwhile.
    pub async fn read_index<T>(&self, read: impl FnOnce(&Index) -> T) -> Result<T, Error> {
        let replica = match self.mirror.current() {
            Some(replica) if self.is_exact(&replica).await? => replica,
            _ => {
                let (etcd, current) = (self.etcd.clone(), self.mirror.current.clone());
                let load = async move {
                    let replica = Arc::new(Replica::load(etcd).await?);
                    Ok(current.lock().unwrap().insert(replica).clone())
                };
                self.mirror.loads.get(load).await?
            }
        };
        let index = replica.index.read().unwrap();
        index.check_readable()?;
        Ok(read(&index))
    }

    /// A node of 0.4.0 puts no head, so while one serves, each request lists the folders.
    async fn is_exact(&self, replica: &Replica) -> Result<bool, EtcdError> {
        let (older, has_all) = tokio::try_join!(self.older_node(), replica.catch_up(&self.etcd))?;
        Ok(has_all && older.is_none())
    }
}

impl Replica {
    async fn load(etcd: Etcd) -> Result<Replica, EtcdError> {
        let (found, revision) = etcd.list_with_revision(FOLDERS, FOLDERS_PER_PAGE).await?;
        // If etcd has been emptied since, the listing serves those who wait for it, and the keeper ends at once.
        let head = match etcd.get_at(revision, HEAD_KEY).await {
            Err(EtcdError::Refused(_)) => None,
            head => head?,
        };
        let index = Arc::new(RwLock::new(Index::new(found)));
        let (sender, position) = watch::channel(Position { revision, head });
        let used_at = Arc::new(Mutex::new(Instant::now()));
        let keeper =
            Keeper { etcd, index: index.clone(), position: sender, used_at: used_at.clone() };
        let _keeper = AbortOnDropHandle::new(tokio::spawn(keeper.run()));
        Ok(Replica { index, position, used_at, _keeper })
    }

    /// False if it does not come to have all that etcd has now.
    async fn catch_up(&self, etcd: &Etcd) -> Result<bool, EtcdError> {
        let mut position = self.position.clone();
        let before = position.borrow().revision;
        let found = etcd.range(HEAD_KEY, GetOptions::new()).await?;
        if found.revision() < before || Era::of(found.revision()) != Era::of(before) {
            return Ok(false);
        }
        let has_all = |position: &Position| {
            position.head.as_ref() == found.kvs().first() || position.revision > found.revision()
        };
        Ok(timeout(LAG_MAX, position.wait_for(has_all)).await.is_ok_and(|seen| seen.is_ok()))
    }
}

impl Keeper {
    /// Returns once the index cannot be kept exact, or nobody reads it.
    async fn run(self) {
        while self.is_used() {
            let Position { revision, head } = self.position.borrow().clone();
            match self.etcd.get_at(revision, HEAD_KEY).await {
                Ok(found) if found == head => {}
                Err(EtcdError::Unavailable(_)) => continue,
                _ => return,
            }
            if let Ok(mut watch) = self.etcd.watch(WATCHED, revision).await {
                while let Ok(Some(changes)) = timeout(UNUSED_MAX, watch.next()).await {
                    if !self.apply(changes) || !self.is_used() {
                        return;
                    }
                }
            }
            sleep(REOPENING_PAUSE).await;
        }
    }

    fn is_used(&self) -> bool {
        self.used_at.lock().unwrap().elapsed() < UNUSED_MAX
    }

    /// False if etcd has been emptied, or a value is damaged. A listing asks other members for that.
    fn apply(&self, changes: Vec<Change>) -> bool {
        let is_head = |change: &Change| change.entry.key() == HEAD_KEY.as_bytes();
        if changes.iter().any(|it| it.entry.is_damaged() || (it.is_deletion && is_head(it))) {
            return false;
        }
        let (mut position, mut index) =
            (self.position.borrow().clone(), self.index.write().unwrap());
        for change in changes {
            position.revision = change.entry.mod_revision();
            match is_head(&change) {
                true => position.head = Some(change.entry),
                false => index.apply(change),
            }
        }
        drop(index);
        self.position.send_replace(position);
        true
    }
}

/// What a transaction with these `changes` must do. Only doomed folders are removed, and no request looks at
/// those. So a removal needs no put, which a full etcd would refuse.
pub(crate) fn with_head(mut changes: Vec<TxnOp>) -> Vec<TxnOp> {
    if changes.iter().any(|change| change.puts_under(FOLDERS)) {
        changes.push(TxnOp::put(HEAD_KEY, rand::random::<u64>().to_string(), None));
    }
    changes
}
