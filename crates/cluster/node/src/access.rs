//! Who may read a recording, and with it its events, queries, answers and explanations.
//!
//! Each claim on a recording has an owner and readers, and whoever any claim names may read it.
//! Administrators may read everything. Once a recording is deleted, only its user may read a query.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use contrail_api::{ApiError, ErrorCode, QueryStatus, SavedRecording, Token};
use contrail_catalog::{Entry, Label, UploadId};
use contrail_engine::QueryId;
use contrail_recording::RecordingId;
use moka::future::Cache;

use crate::Node;
use crate::http::recordings::{refusal, saved};

const EVERYONE: &str = "everyone";
const READERS_MAX: usize = 64;
const READER_BYTES_MAX: usize = 200;
/// How long a node trusts that a token may read a recording, and so how long a change can take.
const TRUST_FOR: Duration = Duration::from_secs(2);
/// How long a new request waits until a claim's readers are confirmed. It outlasts the loss of a gateway.
pub(crate) const FIRST_CHECK_PATIENCE: Duration = Duration::from_secs(10);
/// The same for an open request, whose next look at etcd must not be late.
pub(crate) const RECHECK_PATIENCE: Duration = Duration::from_millis(500);
const REMEMBERED_MAX: u64 = 16_384;
/// The claims are read again whenever one turns out to be outdated.
const CLAIM_READS_MAX: usize = 4;

/// What a request is about.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Subject {
    Recording(RecordingId),
    Query(QueryId),
}

/// What never changes of a query.
#[derive(Clone, Debug)]
pub(crate) struct Origin {
    pub(crate) recording: RecordingId,
    pub(crate) user: String,
    /// The oldest of those that held the recording when the query was asked.
    pub(crate) claims: Vec<UploadId>,
}

pub(crate) struct AccessControl {
    default_readers: Vec<String>,
    /// When each check began that let a token in, by the token's ID. A refusal is never remembered,
    /// so a new reader gets in at once.
    granted: Cache<(String, RecordingId), Instant>,
    /// The folders that hold a recording, which for a length are those of its run.
    folders: Cache<RecordingId, Arc<[UploadId]>>,
    queries: Cache<QueryId, Origin>,
}

impl AccessControl {
    pub(crate) fn new(default_readers: Vec<String>) -> Result<AccessControl, ApiError> {
        check_readers(&default_readers)?;
        let granted = Cache::builder().max_capacity(REMEMBERED_MAX).time_to_live(TRUST_FOR).build();
        let folders = Cache::builder().max_capacity(REMEMBERED_MAX).time_to_live(TRUST_FOR).build();
        Ok(AccessControl { default_readers, granted, folders, queries: Cache::new(REMEMBERED_MAX) })
    }

    /// A claim as the API shows it, with the readers that are in force.
    pub(crate) fn show(&self, entry: Entry) -> SavedRecording {
        let readers = self.readers_of(&entry.label).to_vec();
        saved(entry, readers)
    }

    pub(crate) fn readers_of<'a>(&'a self, label: &'a Label) -> &'a [String] {
        label.readers.as_ref().unwrap_or(&self.default_readers)
    }

    pub(crate) async fn remember(&self, query: QueryId, origin: Origin) {
        self.queries.insert(query, origin).await;
    }
}

impl Node {
    pub(crate) async fn recording_of(&self, subject: Subject) -> Result<RecordingId, ApiError> {
        match subject {
            Subject::Recording(id) => Ok(id),
            Subject::Query(id) => Ok(self.origin(id).await?.recording),
        }
    }

    /// A query whose recording has been deleted has the claims that held it.
    pub(crate) async fn claims_about(&self, subject: Subject) -> Result<Vec<UploadId>, ApiError> {
        let folders = self.folders_holding(self.recording_of(subject).await?).await?;
        Ok(match subject {
            Subject::Query(id) if folders.is_empty() => self.origin(id).await?.claims,
            _ => folders.to_vec(),
        })
    }

    /// Empty if there is no such recording. It may be two seconds old.
    async fn folders_holding(&self, id: RecordingId) -> Result<Arc<[UploadId]>, ApiError> {
        let read = async {
            let folders = self.storage.catalog.folders_holding(id).await.map_err(refusal)?;
            Ok(folders.into())
        };
        let folders = self.access.folders.try_get_with(id, read).await;
        let folders = folders.map_err(Arc::<ApiError>::unwrap_or_clone)?;
        // It may be uploaded in a moment.
        if folders.is_empty() {
            self.access.folders.invalidate(&id).await;
        }
        Ok(folders)
    }

    pub(crate) async fn check_access(
        &self,
        token: &Token,
        subject: Subject,
        patience: Duration,
    ) -> Result<(), ApiError> {
        let recording = self.recording_of(subject).await?;
        let key = (token.id.clone(), recording);
        let (began, granted) = (Instant::now(), self.access.granted.get(&key).await);
        if token.administrator || granted.is_some_and(|since| since.elapsed() < TRUST_FOR) {
            return Ok(());
        }
        match (self.claim_for(token, recording, patience).await, subject) {
            (Ok(_), _) => self.access.granted.insert(key, began).await,
            (Err(error), Subject::Query(id)) if error.code == ErrorCode::UnknownRecording => {
                if self.origin(id).await?.user != token.user {
                    let reason =
                        "the query's recording has been deleted, so only its user may read it";
                    return Err(ApiError::new(ErrorCode::Forbidden, reason));
                }
            }
            (Err(error), _) => return Err(error),
        }
        Ok(())
    }

    /// The oldest claim that lets the token read the recording. Others' names stay hidden.
    pub(crate) async fn claim_for(
        &self,
        token: &Token,
        id: RecordingId,
        patience: Duration,
    ) -> Result<SavedRecording, ApiError> {
        let catalog = &self.storage.catalog;
        'reading: for _ in 0..CLAIM_READS_MAX {
            for entry in catalog.claims_on(id).await.map_err(refusal)? {
                let claim = self.access.show(entry.clone());
                if !may_read(token, &claim) {
                    continue;
                }
                if !is_own(token, &entry)
                    && catalog.is_outdated(&entry, patience).await.map_err(refusal)?
                {
                    continue 'reading;
                }
                return Ok(claim);
            }
            let reason = format!("{} is not among the readers of the recording {id}", token.user);
            return Err(ApiError::new(ErrorCode::Forbidden, reason));
        }
        Err(refusal(contrail_catalog::Error::Contended))
    }

    pub(crate) async fn claims_for(&self, token: &Token) -> Result<Vec<SavedRecording>, ApiError> {
        let claims = self.list_for(token).await?.into_iter().map(|entry| self.access.show(entry));
        Ok(claims.filter(|claim| may_read(token, claim)).collect())
    }

    /// Applies the rule of [`Node::check_access`] to a list.
    pub(crate) async fn retain_readable(
        &self,
        token: &Token,
        queries: &mut Vec<QueryStatus>,
    ) -> Result<(), ApiError> {
        if token.administrator {
            return Ok(());
        }
        let mut grants = HashMap::<UploadId, bool>::new();
        // A recording that has been deleted has `None`.
        let mut is_readable = HashMap::<String, Option<bool>>::new();
        for entry in self.list_for(token).await? {
            let (folder, claim) = (entry.folder, self.access.show(entry));
            grants.insert(folder, may_read(token, &claim));
            if grants[&folder] {
                is_readable.insert(claim.id, Some(true));
            }
        }
        // The list has only each run's newest length.
        for query in &*queries {
            if !is_readable.contains_key(&query.recording) {
                let id = query.recording.parse().expect("a status has a recording's ID");
                let folders = self.storage.catalog.folders_holding(id).await.map_err(refusal)?;
                let verdict = folders.iter().filter_map(|folder| grants.get(folder)).max();
                is_readable.insert(query.recording.clone(), verdict.copied());
            }
        }
        queries.retain(|query| is_readable[&query.recording].unwrap_or(query.user == token.user));
        Ok(())
    }

    /// Every claim, once those that are shared with the token are confirmed.
    async fn list_for(&self, token: &Token) -> Result<Vec<Entry>, ApiError> {
        let catalog = &self.storage.catalog;
        let entries = catalog.list().await.map_err(refusal)?;
        let is_shared = |entry: &Entry| {
            !is_own(token, entry) && may_read(token, &self.access.show(entry.clone()))
        };
        if entries.iter().any(is_shared)
            && catalog.is_list_outdated(FIRST_CHECK_PATIENCE).await.map_err(refusal)?
        {
            drop(entries);
            return catalog.list().await.map_err(refusal);
        }
        Ok(entries)
    }

    async fn origin(&self, id: QueryId) -> Result<Origin, ApiError> {
        if let Some(known) = self.access.queries.get(&id).await {
            return Ok(known);
        }
        let origin = self.queries.origin(id).await?;
        self.access.remember(id, origin.clone()).await;
        Ok(origin)
    }
}

/// An etcd that was rolled back may have a reader who has been removed, but never a wrong owner.
fn is_own(token: &Token, entry: &Entry) -> bool {
    token.administrator || entry.label.owner == token.user
}

fn may_read(token: &Token, claim: &SavedRecording) -> bool {
    let names_token = |reader: &String| match reader.split_once(':') {
        Some(("user", user)) => user == token.user,
        Some(("group", group)) => token.groups.iter().any(|own| own == group),
        _ => reader == EVERYONE,
    };
    token.administrator || claim.owner == token.user || claim.readers.iter().any(names_token)
}

/// Whether `new` may let in somebody whom `old` does not.
pub(crate) fn adds_readers(old: &[String], new: &[String]) -> bool {
    !old.iter().any(|reader| reader == EVERYONE) && new.iter().any(|reader| !old.contains(reader))
}

pub(crate) fn check_readers(readers: &[String]) -> Result<(), ApiError> {
    let is_valid = |reader: &String| match reader.split_once(':') {
        Some(("user" | "group", name)) => {
            (1..=READER_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control)
        }
        _ => reader == EVERYONE,
    };
    if readers.len() > READERS_MAX || !readers.iter().all(is_valid) {
        let rule =
            format!("give up to {READERS_MAX} readers, each user:NAME, group:NAME or {EVERYONE}");
        return Err(ApiError::new(ErrorCode::MalformedRequest, rule));
    }
    Ok(())
}
