//! Who may read a recording, and with it its events, queries, answers and explanations.
//!
//! Each claim on a recording has an owner and readers, and whoever any claim names may read it.
//! Administrators may read everything. Once a recording is deleted, only its user may read a query.
//! The ID alone cannot say whether it is, since anybody with a copy can upload the same run again. So a
//! query remembers the claims that held its recording. Its user keeps [what is saved](Access::SavedOnly)
//! of it, and gains nothing by others' claims.

use std::collections::{HashMap, hash_map};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use contrail_api::{ApiError, ErrorCode, QueryStatus, SavedRecording, Token, is_same_user};
use contrail_catalog::{Claim, Entry, Label, Newcomer, UploadId};
use contrail_engine::QueryId;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use futures::TryFutureExt;
use moka::future::Cache;

use crate::Node;
use crate::http::recordings::{refusal, saved};
use crate::rollbacks::EtcdCheck;
use crate::service::Service;

const EVERYONE: &str = "everyone";
/// A query remembers at most so many claims. To leave one out can only cost its readers the query.
pub(crate) const QUERY_CLAIMS_MAX: usize = 128;
const READERS_MAX: usize = 64;
const READER_BYTES_MAX: usize = 200;
/// How long a node trusts that a token may read a recording, and so how long a change can take.
pub(crate) const TRUST_FOR: Duration = Duration::from_secs(2);
pub(crate) const REMEMBERED_MAX: u64 = 16_384;
/// How often a node tells the catalog again that a length is in use.
const INTEREST_PERIOD: Duration = Duration::from_secs(600);

/// What a request is about.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Subject {
    Recording(RecordingId),
    Query(QueryId),
}

/// How far a token that is let in may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Full,
    /// The query's length is gone, but the token may read its run. So it may read what is saved, and have
    /// the answer computed again on a later length.
    RunOnly(RecordingId),
    /// The query is the token's own, but for the token this recording has been deleted.
    SavedOnly(RecordingId),
}

/// Whether one request may have its subject's recording read, as of the latest check. At first it may not.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecordingRight(Arc<AtomicBool>);

impl RecordingRight {
    pub(crate) fn is_held(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn update(&self, access: Access) {
        self.0.store(!matches!(access, Access::SavedOnly(_)), Ordering::Relaxed);
    }
}

/// What never changes of a query.
#[derive(Clone, Debug)]
pub(crate) struct Origin {
    pub(crate) recording: RecordingId,
    pub(crate) user: String,
    /// Up to [`QUERY_CLAIMS_MAX`] of those that held the recording when the query was asked. A query of
    /// version 0.1.0 has none, and nor has a link of 0.2.0.
    pub(crate) claims: Vec<UploadId>,
    pub(crate) asked_unix_seconds: u64,
    /// A link's. While that runs, it serves later claims too.
    pub(crate) linked_policy: Option<Policy>,
    /// The claim that let its user ask it.
    pub(crate) granted_by: Option<UploadId>,
    /// It may tell of any recording that its user could read. So another user does not see it in lists, and
    /// may read it only once it is done, when its routes check the right to each recording that it reached.
    pub(crate) is_across: bool,
}

impl Origin {
    fn is_hidden_from(&self, token: &Token) -> bool {
        self.is_across && self.user != token.user && !token.administrator
    }

    fn knows(&self, claim: UploadId) -> bool {
        self.claims.contains(&claim) || self.granted_by == Some(claim)
    }
}

pub(crate) struct AccessControl {
    default_readers: Vec<String>,
    /// When each check began that let a token in, and by which claim, under the token's ID. A refusal
    /// is never remembered, so a new reader gets in at once.
    granted: Cache<(String, RecordingId), (Instant, UploadId)>,
    /// The folders that hold a recording, which for a length are those of its run.
    folders: Cache<RecordingId, Arc<[UploadId]>>,
    /// The recordings of which the catalog has lately heard that they are in use.
    in_use: Cache<RecordingId, ()>,
}

impl AccessControl {
    pub(crate) fn new(default_readers: Vec<String>) -> Result<AccessControl, ApiError> {
        check_readers(&default_readers)?;
        let granted = Cache::builder().max_capacity(REMEMBERED_MAX).time_to_live(TRUST_FOR).build();
        let folders = Cache::builder().max_capacity(REMEMBERED_MAX).time_to_live(TRUST_FOR).build();
        let in_use =
            Cache::builder().max_capacity(REMEMBERED_MAX).time_to_live(INTEREST_PERIOD).build();
        Ok(AccessControl { default_readers, granted, folders, in_use })
    }

    /// A claim as the API shows it, with the readers that are in force.
    pub(crate) fn show(&self, entry: Entry) -> SavedRecording {
        let readers = self.readers_of(&entry.label).to_vec();
        saved(entry, readers)
    }

    pub(crate) fn lets_in(&self, token: &Token, label: &Label) -> bool {
        is_among(token, &label.owner, self.readers_of(label))
    }

    pub(crate) fn readers_of<'a>(&'a self, label: &'a Label) -> &'a [String] {
        label.readers.as_ref().unwrap_or(&self.default_readers)
    }
}

impl Node {
    pub(crate) async fn recording_of(&self, subject: Subject) -> Result<RecordingId, ApiError> {
        match subject {
            Subject::Recording(id) => Ok(id),
            Subject::Query(id) => Ok(self.queries.origin(id).await?.recording),
        }
    }

    /// A query whose recording has been deleted has the claims that held it.
    pub(crate) async fn claims_about(&self, subject: Subject) -> Result<Vec<UploadId>, ApiError> {
        let folders = self.folders_holding(self.recording_of(subject).await?).await?;
        Ok(match subject {
            Subject::Query(id) if folders.is_empty() => self.queries.origin(id).await?.claims,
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

    /// Whether the query's recording has been deleted, if `folders` hold its ID now.
    async fn is_deleted(&self, origin: &Origin, folders: &[UploadId]) -> Result<bool, ApiError> {
        if folders.iter().any(|&folder| origin.knows(folder)) {
            return Ok(false);
        }
        // A record of an earlier release may name no claim. Those count whose uploads began first.
        let is_older =
            |entry: Entry| entry.label.uploaded_unix_seconds <= origin.asked_unix_seconds;
        for &folder in folders.iter().filter(|_| origin.claims.is_empty()) {
            if self.storage.catalog.entry(folder).await.map_err(refusal)?.is_some_and(is_older) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the query is the token's own, and it was a deletion that took the recording from it.
    async fn is_left_to(
        &self,
        token: &Token,
        origin: &Origin,
        folders: &[UploadId],
    ) -> Result<bool, ApiError> {
        let has_lost_claim = origin.granted_by.is_some_and(|claim| !folders.contains(&claim));
        Ok(origin.user == token.user
            && (has_lost_claim || self.is_deleted(origin, folders).await?))
    }

    /// Whether the token may read a claim that had the query's length, and has outlived it.
    async fn reads_run_of(&self, token: &Token, origin: &Origin) -> Result<bool, ApiError> {
        for &claim in origin.claims.iter() {
            if self.reads_claim(token, claim).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn is_running_link(&self, id: QueryId, origin: &Origin) -> Result<bool, ApiError> {
        let Some(policy) = origin.linked_policy else { return Ok(false) };
        Ok(self.queries.running_link(origin.recording, policy).await? == Some(id))
    }

    pub(crate) async fn check_access(
        &self,
        token: &Token,
        subject: Subject,
    ) -> Result<Access, ApiError> {
        let query = match subject {
            Subject::Recording(id) => {
                return self.grant(token, id).await.map(|_| Access::Full);
            }
            Subject::Query(id) => id,
        };
        let origin = self.queries.origin(query).await?;
        if origin.is_hidden_from(token) && self.queries.status(query).await?.answer.is_none() {
            let reason =
                "only its user may read a query that goes across services, unless it is done";
            return Err(ApiError::new(ErrorCode::Forbidden, reason));
        }
        let id = origin.recording;
        let current_folders = || self.storage.catalog.folders_holding(id).map_err(refusal);
        let deleted = || {
            let reason = "the query's recording has been deleted, so only its user may read it; an upload that \
                          came after the query does not count";
            ApiError::new(ErrorCode::Forbidden, reason)
        };
        // A length can expire while its run stays, and that lets no removed reader back in.
        let saved_only = || async {
            if let Some(claim) = origin.granted_by {
                self.readable_claim(token, claim).await?;
            }
            Ok(Access::SavedOnly(id))
        };
        match (self.grant(token, id).await, origin.user == token.user) {
            (Ok(Some(claim)), false)
                if !origin.knows(claim)
                    && self.is_deleted(&origin, &current_folders().await?).await?
                    && !self.is_running_link(query, &origin).await? =>
            {
                Err(deleted())
            }
            (Ok(_), _) => Ok(Access::Full),
            (Err(error), is_own) => match error.code {
                ErrorCode::UnknownRecording if is_own => {
                    let saved_only = saved_only().await?;
                    let reads_run = self.reads_run_of(token, &origin).await?;
                    Ok(if reads_run { Access::RunOnly(id) } else { saved_only })
                }
                ErrorCode::UnknownRecording if self.reads_run_of(token, &origin).await? => {
                    Ok(Access::RunOnly(id))
                }
                ErrorCode::UnknownRecording => Err(deleted()),
                ErrorCode::Forbidden
                    if is_own
                        && self.is_left_to(token, &origin, &current_folders().await?).await? =>
                {
                    saved_only().await
                }
                _ => Err(error),
            },
        }
    }

    /// The claim by which the token may read the recording: its user's own, or else the oldest. An
    /// administrator needs none.
    pub(crate) async fn grant(
        &self,
        token: &Token,
        id: RecordingId,
    ) -> Result<Option<UploadId>, ApiError> {
        let claim = self.granting_claim(token, id).await?;
        self.note_interest(id).await;
        Ok(claim)
    }

    /// Keeps a fresh length from being dropped. It has minutes to live, so no request waits for this.
    async fn note_interest(&self, id: RecordingId) {
        let in_use = &self.access.in_use;
        if !in_use.entry(id).or_default().await.is_fresh() {
            return;
        }
        let (catalog, in_use) = (self.storage.catalog.clone(), in_use.clone());
        tokio::spawn(async move {
            let note = async {
                for folder in catalog.folders_holding(id).await? {
                    catalog.note_interest(folder, id).await?;
                }
                Ok::<_, contrail_catalog::Error>(())
            };
            if note.await.is_err() {
                in_use.invalidate(&id).await;
            }
        });
    }

    /// Says more of a recording that is unknown, if it is known to have expired or a rebuild may have left it out.
    pub(crate) async fn check_not_expired(&self, id: RecordingId) -> Result<(), ApiError> {
        let catalog = &self.storage.catalog;
        if !catalog.has_expired(id).await.map_err(refusal)? {
            return catalog.check_all_entered().await.map_err(refusal);
        }
        let reason = format!(
            "the snapshot {id} has expired, and its run has later ones; ask by the run's name, which covers all that is kept"
        );
        Err(ApiError::new(ErrorCode::LengthExpired, reason))
    }

    async fn granting_claim(
        &self,
        token: &Token,
        id: RecordingId,
    ) -> Result<Option<UploadId>, ApiError> {
        if token.administrator {
            return Ok(None);
        }
        let (key, began) = ((token.id.clone(), id), Instant::now());
        if let Some((since, claim)) = self.access.granted.get(&key).await
            && since.elapsed() < TRUST_FOR
        {
            return Ok(Some(claim));
        }
        let (oldest, own) = self.readable_claims(token, id).await?;
        let claim = own.unwrap_or(oldest.folder);
        self.access.granted.insert(key, (began, claim)).await;
        Ok(Some(claim))
    }

    /// The oldest claim that lets the token read the recording. Others' names stay hidden.
    pub(crate) async fn claim_for(
        &self,
        token: &Token,
        id: RecordingId,
    ) -> Result<SavedRecording, ApiError> {
        Ok(self.access.show(self.readable_claims(token, id).await?.0))
    }

    /// At its newest length. `None` if it has been deleted, and an error if the token may not read it.
    pub(crate) async fn readable_claim(
        &self,
        token: &Token,
        claim: UploadId,
    ) -> Result<Option<SavedRecording>, ApiError> {
        let entry = self.storage.catalog.entry(claim).await.map_err(refusal)?;
        let Some(claim) = entry.map(|entry| self.access.show(entry)) else { return Ok(None) };
        if !may_read(token, &claim) {
            let reason = format!("{} is no longer among the readers of the run", token.user);
            return Err(ApiError::new(ErrorCode::Forbidden, reason));
        }
        if claim.owner != token.user && !token.administrator {
            self.check_etcd(EtcdCheck::Fresh).await?;
        }
        Ok(Some(claim))
    }

    /// The oldest claim that the token may read, and the oldest of its user's own.
    async fn readable_claims(
        &self,
        token: &Token,
        id: RecordingId,
    ) -> Result<(Entry, Option<UploadId>), ApiError> {
        let entries = self.storage.catalog.claims_on(id).await.map_err(refusal)?;
        let own =
            entries.iter().find(|entry| entry.label.owner == token.user).map(|own| own.folder);
        let oldest = entries.into_iter().find(|it| may_read(token, &self.access.show(it.clone())));
        // An etcd that went back may have a reader who has been removed, but never a wrong owner.
        if oldest.is_some() && own.is_none() && !token.administrator {
            self.check_etcd(EtcdCheck::Fresh).await?;
        }
        oldest.map(|oldest| (oldest, own)).ok_or_else(|| {
            let reason = format!("{} is not among the readers of the recording {id}", token.user);
            ApiError::new(ErrorCode::Forbidden, reason)
        })
    }

    /// Those that the token may read once they are saved.
    pub(crate) async fn newcomers_for(&self, token: &Token) -> Result<Vec<Newcomer>, ApiError> {
        let mut newcomers = self.storage.catalog.newcomers().await.map_err(refusal)?;
        newcomers.retain(|it| self.access.lets_in(token, &it.label));
        Ok(newcomers)
    }

    /// Applies the rule of [`Node::check_access`] to a list.
    pub(crate) async fn readable_among(
        &self,
        token: &Token,
        queries: Vec<(Origin, QueryStatus)>,
    ) -> Result<Vec<QueryStatus>, ApiError> {
        if token.administrator {
            return Ok(queries.into_iter().map(|(_, status)| status).collect());
        }
        // A claim that has been deleted gets no verdict.
        let verdicts_on = |claims: Vec<UploadId>| {
            let verdicts = self.storage.catalog.read_index(move |index| {
                let verdict =
                    |claim: Claim| (claim.folder, self.access.lets_in(token, claim.label));
                HashMap::<_, _>::from_iter(
                    claims.iter().flat_map(|&it| index.claim(it)).map(verdict),
                )
            });
            verdicts.map_err(refusal)
        };
        let named = queries.iter().flat_map(|(it, _)| it.claims.iter().chain(&it.granted_by));
        let mut verdicts = verdicts_on(named.copied().collect()).await?;
        let grants_any = |verdicts: &HashMap<UploadId, bool>, claims: &[UploadId]| {
            claims.iter().any(|claim| verdicts.get(claim) == Some(&true))
        };
        let (mut folders_by_recording, mut readable) = (HashMap::new(), Vec::new());
        for (origin, status) in queries.into_iter().filter(|(it, _)| !it.is_hidden_from(token)) {
            if !grants_any(&verdicts, &origin.claims) {
                if let hash_map::Entry::Vacant(slot) = folders_by_recording.entry(origin.recording)
                {
                    let folders = self.storage.catalog.folders_holding(origin.recording).await;
                    let folders = slot.insert(folders.map_err(refusal)?);
                    if folders.iter().any(|folder| !verdicts.contains_key(folder)) {
                        verdicts.extend(verdicts_on(folders.clone()).await?);
                    }
                }
                let folders = &folders_by_recording[&origin.recording];
                let is_shared =
                    grants_any(&verdicts, folders) && !self.is_deleted(&origin, folders).await?;
                let is_withdrawn =
                    origin.granted_by.is_some_and(|claim| verdicts.get(&claim) == Some(&false));
                if !is_shared && (is_withdrawn || !self.is_left_to(token, &origin, folders).await?)
                {
                    continue;
                }
            }
            readable.push(status);
        }
        Ok(readable)
    }
}

pub(crate) fn may_read(token: &Token, claim: &SavedRecording) -> bool {
    is_among(token, &claim.owner, &claim.readers)
}

fn is_among(token: &Token, owner: &str, readers: &[String]) -> bool {
    let names_token = |reader: &String| match reader.split_once(':') {
        Some(("user", user)) => is_same_user(user, &token.user),
        Some(("group", group)) => token.groups.iter().any(|own| own == group),
        _ => reader == EVERYONE,
    };
    token.administrator || owner == token.user || readers.iter().any(names_token)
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
