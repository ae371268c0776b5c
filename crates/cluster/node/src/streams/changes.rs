//! Tells a node's followers and readers when a stream's keys have changed, so that none has to keep asking.
//!
//! One watch serves them all, and only while any listens. It is a hint: whoever hears it reads etcd, and also
//! reads that now and then unprompted.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_engine::StreamId;
use contrail_etcd::{ERA_KEY, Error, Etcd, GetOptions};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::ledger::parse_id;

const WATCHED: &str = "/contrail/streams/";
const REOPENING_PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a silent watch outlasts its last listener.
const LINGER: Duration = Duration::from_secs(10);
/// Stands for a change whose revision is not known.
const UNKNOWN: i64 = i64::MAX;

/// It holds `None` while there is no watch.
#[derive(Clone, Debug, Default)]
pub(super) struct Changes(Arc<Mutex<Option<LatestRevisions>>>);

/// Of the streams that have listeners.
type LatestRevisions = HashMap<StreamId, watch::Sender<i64>>;

pub(super) struct Listener(watch::Receiver<i64>);

impl Changes {
    /// Call it before the first read of the stream.
    pub(super) fn listen(&self, etcd: &Etcd, id: StreamId) -> Listener {
        let mut streams = self.0.lock().unwrap();
        let streams = streams.get_or_insert_with(|| {
            tokio::spawn(self.clone().keep_watching(etcd.clone()));
            HashMap::new()
        });
        Listener(streams.entry(id).or_insert_with(|| watch::Sender::new(0)).subscribe())
    }

    async fn keep_watching(self, etcd: Etcd) {
        let mut heard = None;
        while self.has_listeners() {
            let opened = self.open(&etcd, &mut heard).await;
            let Ok(mut watch) = opened else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            while let Some(changes) =
                timeout(LINGER, watch.next()).await.unwrap_or(Some(Vec::new()))
            {
                for entry in changes.iter().map(|change| &change.entry) {
                    heard = Some(entry.mod_revision());
                    let streams = self.0.lock().unwrap();
                    let id = entry.key_str().ok().and_then(stream_in);
                    if let Some(stream) = id.and_then(|id| streams.as_ref()?.get(&id)) {
                        stream.send_replace(entry.mod_revision());
                    }
                }
                if !self.has_listeners() {
                    return;
                }
            }
            sleep(REOPENING_PAUSE).await;
        }
    }

    /// Goes on from the last revision that was `heard`. If etcd no longer has that, anything may have changed.
    async fn open(
        &self,
        etcd: &Etcd,
        heard: &mut Option<i64>,
    ) -> Result<contrail_etcd::Watch, Error> {
        if let Some(revision) = *heard {
            match etcd.get_at(revision, ERA_KEY).await {
                Ok(_) => return etcd.watch(WATCHED, revision).await,
                Err(Error::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let revision = *heard.insert(etcd.range(ERA_KEY, GetOptions::new()).await?.revision());
        for stream in self.0.lock().unwrap().iter().flat_map(HashMap::values) {
            stream.send_replace(UNKNOWN);
        }
        etcd.watch(WATCHED, revision).await
    }

    /// After false, the next listener starts another watch.
    fn has_listeners(&self) -> bool {
        let mut streams = self.0.lock().unwrap();
        streams.iter_mut().for_each(|all| all.retain(|_, stream| stream.receiver_count() > 0));
        streams.take_if(|all| all.is_empty());
        streams.is_some()
    }
}

impl Listener {
    /// Returns after a change that a read at `revision` has not shown, and only once for each. It is safe to cancel.
    pub(super) async fn change_after(&mut self, revision: i64) {
        loop {
            self.0.changed().await.expect("a stream that has listeners is kept");
            if *self.0.borrow_and_update() > revision {
                return;
            }
        }
    }
}

/// For a key that goes on with `KIND/RUN/POLICY`, and perhaps more.
fn stream_in(key: &str) -> Option<StreamId> {
    let (_, rest) = key.strip_prefix(WATCHED)?.split_once('/')?;
    parse_id(rest.match_indices('/').nth(1).map_or(rest, |(end, _)| &rest[..end]))
}
