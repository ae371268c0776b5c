//! The watches in the store.
//!
//! | object below `watches/` | holds |
//! |---|---|
//! | `saved/ID` | what was asked. It never changes |
//! | `alerts/ID/KEY` | one alert. The latest has the least key |
//! | `sent/ID/KEY` | nothing: the webhook has accepted that alert |
//! | `progress` | all cursors and states. An older copy is as true, and only costs work |

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};

use contrail_api::{
    Alert, AlertPage, ApiError, Big, ErrorCode, NewWatch, Token, Watch, WatchState,
};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{REQUESTS_AT_ONCE, hash_of, unavailable};

/// Administrators have no such limit.
const WATCHES_PER_USER_MAX: usize = 128;
const WATCHES_MAX: usize = 2048;
const ALERTS_PER_PAGE: usize = 50;
/// A watch is behind once an output has waited for so many nanoseconds.
pub(crate) const BEHIND_FROM: u64 = 60_000_000_000;

#[derive(Debug)]
pub struct Registry {
    store: Arc<dyn ObjectStore>,
    /// As of the last listing.
    known: Mutex<HashMap<Path, (ObjectMeta, Arc<SavedWatch>)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedWatch {
    pub id: String,
    pub user: String,
    /// The ID of the token that saved it.
    pub token: String,
    pub asked: NewWatch,
    pub run_owner: String,
    /// The name that the runs ask for, which lacks any suffix.
    pub run_name: String,
    pub created: u64,
    /// By claim, the first output that it checks. Any other run is checked from its start.
    pub first_outputs: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// By claim.
    pub(crate) cursors: BTreeMap<String, Cursor>,
    pub(crate) checked_until: u64,
    /// Why the last try to go on has failed, or why the watch has ended.
    pub(crate) reason: Option<String>,
    pub(crate) has_ended: bool,
    /// The `checked_until` for which an alert has said that it is behind, until it has caught up.
    pub(crate) behind_at: Option<u64>,
    pub(crate) alerts: u32,
    pub(crate) undelivered: u32,
    pub(crate) webhook_problem: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// The first output that has not been checked.
    pub(crate) next: u64,
    /// Whether the run is known to have no later output, and to get none.
    pub(crate) is_final: bool,
}

pub(crate) type AllProgress = BTreeMap<String, Progress>;

impl SavedWatch {
    /// All of a user's requests with one key make one watch.
    pub fn id_for(token: &Token, idempotency_key: &[u8]) -> String {
        hash_of(&[token.user.as_bytes(), idempotency_key])
    }

    fn status(&self, all: &AllProgress, now: u64) -> Watch {
        let new = Progress { checked_until: self.created, ..Progress::default() };
        let progress = all.get(&self.id).unwrap_or(&new).clone();
        let (state, reason) = match progress.has_ended {
            true => (WatchState::Ended, progress.reason),
            false if progress.is_behind(now) => {
                let unknown = || {
                    "the watch cannot keep up with the run, or no node is running the watch".into()
                };
                (WatchState::Behind, Some(progress.reason.unwrap_or_else(unknown)))
            }
            false => (WatchState::Watching, None),
        };
        Watch {
            id: self.id.clone(),
            user: self.user.clone(),
            asked: self.asked.clone(),
            run_owner: self.run_owner.clone(),
            created: Big(self.created),
            state,
            reason,
            checked_until: Big(progress.checked_until),
            alerts: progress.alerts,
            undelivered: progress.undelivered,
            webhook_problem: progress.webhook_problem,
        }
    }

    fn is_for(&self, token: &Token) -> bool {
        token.administrator || self.user == token.user
    }
}

impl Progress {
    pub(crate) fn is_behind(&self, now: u64) -> bool {
        !self.has_ended && now.saturating_sub(self.checked_until) > BEHIND_FROM
    }
}

impl Registry {
    pub fn new(store: Arc<dyn ObjectStore>) -> Registry {
        Registry { store, known: Mutex::default() }
    }

    /// The watch that has this ID already, if it asks the same.
    pub async fn find_repeat(&self, id: &str, asked: &NewWatch) -> Result<Option<Watch>, ApiError> {
        match self.get::<SavedWatch>(&path(["saved", id])).await? {
            Some(earlier) if earlier.asked != *asked => {
                let conflict = format!("the idempotency key belongs to another watch, {id}");
                Err(ApiError::new(ErrorCode::IdempotencyConflict, conflict))
            }
            earlier => Ok(earlier.map(|it| it.status(&AllProgress::new(), it.created))),
        }
    }

    /// Returns once the store has it.
    pub async fn save(&self, watch: &SavedWatch, token: &Token) -> Result<Watch, ApiError> {
        let all = self.saved().await?;
        let own = all.iter().filter(|other| other.user == watch.user).count();
        if !token.administrator && (own >= WATCHES_PER_USER_MAX || all.len() >= WATCHES_MAX) {
            let limit = format!(
                "a user may have {WATCHES_PER_USER_MAX} watches, and all users {WATCHES_MAX}; delete one"
            );
            return Err(ApiError::new(ErrorCode::StoreFull, limit));
        }
        self.put(&path(["saved", &watch.id]), watch).await?;
        Ok(watch.status(&AllProgress::new(), watch.created))
    }

    /// The token's own, or all for an administrator.
    pub async fn list(&self, token: &Token, now: u64) -> Result<Vec<Watch>, ApiError> {
        let (mut all, progress) = tokio::try_join!(self.saved(), self.progress())?;
        all.retain(|watch| watch.is_for(token));
        all.sort_by_key(|watch| std::cmp::Reverse(watch.created));
        Ok(all.iter().map(|watch| watch.status(&progress, now)).collect())
    }

    pub async fn status(&self, id: &str, token: &Token, now: u64) -> Result<Watch, ApiError> {
        let (watch, progress) = tokio::try_join!(self.own(id, token), self.progress())?;
        Ok(watch.status(&progress, now))
    }

    /// The watcher deletes its alerts. A repeat succeeds too.
    pub async fn delete(&self, id: &str, token: &Token) -> Result<(), ApiError> {
        match self.own(id, token).await {
            Err(error) if error.code == ErrorCode::UnknownWatch => Ok(()),
            Err(error) => Err(error),
            Ok(_) => self.remove(&path(["saved", id])).await,
        }
    }

    pub async fn alerts(
        &self,
        id: &str,
        token: &Token,
        after: Option<&str>,
    ) -> Result<AlertPage, ApiError> {
        self.own(id, token).await?;
        let mut keys = self.keys("alerts", id).await?;
        keys.retain(|key| after.is_none_or(|after| key.as_str() > after));
        let next = (keys.len() > ALERTS_PER_PAGE).then(|| keys[ALERTS_PER_PAGE - 1].clone());
        keys.truncate(ALERTS_PER_PAGE);
        let reads = stream::iter(keys).map(async |key| self.alert(id, &key).await);
        let alerts: Vec<_> = reads.buffered(REQUESTS_AT_ONCE).try_collect().await?;
        Ok(AlertPage { alerts: alerts.into_iter().flatten().collect(), next })
    }

    async fn own(&self, id: &str, token: &Token) -> Result<SavedWatch, ApiError> {
        let is_id = id.len() == 32 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
        let watch = if is_id { self.get(&path(["saved", id])).await? } else { None };
        let unknown =
            || ApiError::new(ErrorCode::UnknownWatch, format!("there is no watch {id:.64}"));
        let watch: SavedWatch = watch.ok_or_else(unknown)?;
        let refusal = ApiError::new(ErrorCode::Forbidden, "the watch is another user's");
        if watch.is_for(token) { Ok(watch) } else { Err(refusal) }
    }

    /// One that cannot be read is logged and left out, so that it stops no other.
    pub(crate) async fn saved(&self) -> Result<Vec<Arc<SavedWatch>>, ApiError> {
        let objects: Vec<ObjectMeta> =
            self.store.list(Some(&path(["saved"]))).try_collect().await.map_err(unavailable)?;
        let read = async |object: ObjectMeta| {
            let known = self.known.lock().unwrap().get(&object.location).cloned();
            let watch = match known.filter(|(known, _)| *known == object) {
                Some((_, watch)) => Some(watch),
                None => unless_damaged(self.get(&object.location).await)?.map(Arc::new),
            };
            Ok::<_, ApiError>(watch.map(|watch| (object.location.clone(), (object, watch))))
        };
        let reads = stream::iter(objects).map(read).buffered(REQUESTS_AT_ONCE);
        let all = Vec::from_iter(reads.try_collect::<Vec<_>>().await?.into_iter().flatten());
        let watches = all.iter().map(|(_, (_, watch))| watch.clone()).collect();
        *self.known.lock().unwrap() = all.into_iter().collect();
        Ok(watches)
    }

    pub(crate) async fn progress(&self) -> Result<AllProgress, ApiError> {
        Ok(unless_damaged(self.get(&path(["progress"])).await)?.unwrap_or_default())
    }

    pub(crate) async fn save_progress(&self, all: &AllProgress) -> Result<(), ApiError> {
        self.put(&path(["progress"]), all).await
    }

    pub(crate) async fn alert(&self, id: &str, key: &str) -> Result<Option<Alert>, ApiError> {
        self.get(&path(["alerts", id, key])).await
    }

    /// Returns its key.
    pub(crate) async fn add_alert(&self, alert: &Alert) -> Result<String, ApiError> {
        let key = format!("{:016x}-{}", !alert.time.0, alert.id);
        self.put(&path(["alerts", &alert.watch, &key]), alert).await.map(|()| key)
    }

    pub(crate) async fn mark_sent(&self, id: &str, key: &str) -> Result<(), ApiError> {
        self.put(&path(["sent", id, key]), &()).await
    }

    /// In ascending order. `area` is `alerts` or `sent`.
    pub(crate) async fn keys(&self, area: &str, id: &str) -> Result<Vec<String>, ApiError> {
        let name = |object: ObjectMeta| object.location.filename().unwrap_or_default().to_owned();
        let names = self.store.list(Some(&path([area, id]))).map_ok(name);
        let mut keys: Vec<String> = names.try_collect().await.map_err(unavailable)?;
        keys.sort();
        Ok(keys)
    }

    /// Deletes what deleted watches have left.
    pub(crate) async fn sweep(&self) -> Result<(), ApiError> {
        let mut folders = Vec::new();
        for area in ["alerts", "sent"] {
            let listing = self.store.list_with_delimiter(Some(&path([area]))).await;
            folders.extend(listing.map_err(unavailable)?.common_prefixes);
        }
        // A watch is saved before it has any alert, so these must be listed last.
        let saved = self.store.list(Some(&path(["saved"]))).map_ok(|object| object.location);
        let saved: Vec<Path> = saved.try_collect().await.map_err(unavailable)?;
        let ids = HashSet::<_>::from_iter(saved.iter().map(Path::filename));
        for folder in folders.iter().filter(|folder| !ids.contains(&folder.filename())) {
            let objects = self.store.list(Some(folder)).map_err(unavailable);
            let remove = async |object: ObjectMeta| self.remove(&object.location).await;
            objects.try_for_each_concurrent(REQUESTS_AT_ONCE, remove).await?;
        }
        Ok(())
    }

    async fn get<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>, ApiError> {
        let bytes = match async { self.store.get(path).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            outcome => outcome.map_err(unavailable)?,
        };
        let damage =
            |error| ApiError::new(ErrorCode::Internal, format!("{path} is damaged: {error}"));
        serde_json::from_slice(&bytes).map(Some).map_err(damage)
    }

    async fn put(&self, path: &Path, value: &impl Serialize) -> Result<(), ApiError> {
        let json = serde_json::to_vec(value).expect("all keys are strings");
        self.store.put(path, json.into()).await.map(drop).map_err(unavailable)
    }

    async fn remove(&self, path: &Path) -> Result<(), ApiError> {
        match self.store.delete(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => outcome.map_err(unavailable),
        }
    }
}

fn unless_damaged<T>(read: Result<Option<T>, ApiError>) -> Result<Option<T>, ApiError> {
    match read {
        Err(error) if error.code == ErrorCode::Internal => {
            tracing::error!(%error, "an object of the watches is passed over");
            Ok(None)
        }
        outcome => outcome,
    }
}

fn path<const N: usize>(parts: [&str; N]) -> Path {
    Path::from_iter(["watches"].into_iter().chain(parts))
}
