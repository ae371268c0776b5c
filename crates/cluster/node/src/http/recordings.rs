//! Routes that upload, read and delete recordings.

use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Bytes, HttpBody};
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use contrail_api::{
    ApiError, Big, ChunkOptions, ClaimChange, ClaimChoice, ClaimPrecondition, ErrorCode,
    FreshLength, Heartbeat, Idleness, KeepAlive, KeptFrom, ManifestOptions, NewUpload, QueryState,
    Readers, Rebuild, RecordingFilter, RecordingList, RetentionAdvice, RunFacts, SavedRecording,
    Upload, UploadOptions,
};
use contrail_catalog::{
    Choice, ClaimVersion, Entry, Error, Findings, Label, LabelChange, Length, RebuildProgress,
    Role, STEPS_PER_KEPT_PAST, User,
};
use contrail_machine::InstructionCount;
use contrail_recording::{Ending, Facts, MAX_CHUNK_BYTES, MAX_MANIFEST_BYTES, RecordingId};
use utoipa_axum::routes;

use super::admission::Allowance;
use super::audit::AuditNote;
use super::extract::{Administrator, Caller, JsonBody, Parameters, Path, RawBody, malformed};
use super::{Routes, Shared, SharedRoutes, names};
use crate::Node;
use crate::access::{Subject, adds_readers, check_readers};
use crate::lists::RunWindow;
use crate::rollbacks::EtcdCheck;

/// A hash, its text, and that text in the response.
const RECEIVED_CHUNK_BYTES: u64 = 256;
const REBUILD_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A manifest that is nearly full can drop its start only at a key.
const KEY_PERIOD_MAX: Duration = Duration::from_secs(86_400);

/// The claim that a request changes, in the version that its sender has seen.
struct Target(ClaimVersion);

impl<S: Sync> FromRequestParts<S> for Target {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Target, ApiError> {
        let Parameters(choice) = Parameters::from_request_parts(parts, state).await?;
        let ClaimChoice { claim: Some(claim), version: Some(version), .. } = choice else {
            return Err(ApiError::new(
                ErrorCode::PreconditionRequired,
                "nothing was changed: add `?claim=CLAIM&version=VERSION`, so that a delayed request \
                 cannot undo a later one. `GET /v1/recordings/ID/claim` gives both, and so does the list",
            ));
        };
        Ok(Target(ClaimVersion { claim: parse("claim", &claim)?, version }))
    }
}

pub(super) fn shared_routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(list_recordings)).routes(routes!(describe_recording))
}

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(put_chunk))
        .routes(routes!(put_manifest))
        .routes(routes!(get_chunk))
        .routes(routes!(get_manifest))
        .routes(routes!(begin_upload))
        .routes(routes!(note_heartbeat))
        .routes(routes!(choose_claim))
        .routes(routes!(delete_recording, change_recording))
        .routes(routes!(set_readers))
        .routes(routes!(dismiss_newcomer))
        .routes(routes!(rebuild_catalog, begin_rebuild, view_rebuild))
}

pub(super) fn open_routes() -> Routes {
    Routes::new().routes(routes!(keep_alive))
}

/// Begins or resumes an upload. Send its chunks in any order to any nodes, then its manifest.
#[utoipa::path(post, path = "/v1/uploads", tag = "recordings", request_body = NewUpload,
    responses((status = OK, body = Upload), (status = "default", body = ApiError)))]
async fn begin_upload(
    State(node): State<Arc<Node>>,
    caller: Caller,
    allowance: Allowance,
    Parameters(options): Parameters<UploadOptions>,
    JsonBody(NewUpload { name, recording, labels, .. }): JsonBody<NewUpload>,
) -> Result<Json<Upload>, ApiError> {
    if let Some(earlier) = options.replaces.map(|id| parse("upload ID", &id)).transpose()?
        && node.storage.catalog.is_deleted_claim(earlier).await.map_err(refusal)?
    {
        return Err(refusal(Error::UnknownUpload(earlier)));
    }
    let started_unix_milliseconds = options.started_unix_milliseconds.map(|started| {
        options
            .sent_unix_milliseconds
            .map_or(started, |sent| Label::start_by_own_clock(started, sent))
    });
    let tags = labels.into_iter().map(|(key, value)| (key, Some(value))).collect();
    let label = LabelChange { name: Some(name), tags, is_held: None, started_unix_milliseconds };
    let recording = recording.map(|id| parse("recording ID", &id)).transpose()?;
    let user = user(caller);
    let upload = node.storage.catalog.begin_once(&user, &label, recording, options.key.as_deref());
    let upload = upload.await.map_err(refusal)?;
    let received = node.storage.catalog.received(upload, &user).await.map_err(refusal)?;
    allowance.reserve(received.len() as u64 * RECEIVED_CHUNK_BYTES).await?;
    let received = received.iter().map(ToString::to_string).collect();
    Ok(Json(Upload { id: upload.to_string(), received }))
}

/// Stores one chunk, whose BLAKE3 hash must be the one in the path.
#[utoipa::path(put, path = "/v1/uploads/{id}/chunks/{hash}", tag = "recordings",
    params(("id" = String, Path), ("hash" = String, Path), ChunkOptions),
    request_body(content = Vec<u8>, content_type = "application/octet-stream"),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn put_chunk(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Path((id, hash)): Path<(String, String)>,
    Parameters(ChunkOptions { makes_room }): Parameters<ChunkOptions>,
    RawBody(chunk): RawBody<MAX_CHUNK_BYTES>,
) -> Result<StatusCode, ApiError> {
    let (upload, hash) = (parse("upload ID", &id)?, parse("chunk's hash", &hash)?);
    let (catalog, user) = (&node.storage.catalog, user(caller));
    let stored = catalog.put_chunk_for(upload, &user, hash, chunk, makes_room == Some(true));
    stored.await.map_err(refusal)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Says that the upload's recorder is alive, so that an idle run is not abandoned and does not expire.
#[utoipa::path(put, path = "/v1/uploads/{id}/heartbeat", tag = "recordings",
    params(("id" = String, Path), Idleness),
    responses((status = OK, body = Heartbeat), (status = "default", body = ApiError)))]
async fn note_heartbeat(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Path(id): Path<String>,
    Parameters(Idleness { idle_at, instructions, over_by }): Parameters<Idleness>,
) -> Result<Json<Heartbeat>, ApiError> {
    let upload = parse("upload ID", &id)?;
    let kept_past = node.limits.kept_past_seconds.map(Duration::from_secs);
    let idleness =
        instructions.zip(idle_at).map(|(count, time)| (InstructionCount(count.0), time.0));
    let (catalog, user) = (&node.storage.catalog, user(caller));
    let keep_from = catalog.note_heartbeat_with(upload, &user, kept_past, idleness).await;
    let keep_from = Big(keep_from.map_err(refusal)?.0);
    if let Some(Big(time)) = over_by {
        node.storage.catalog.note_end(upload, time).await.map_err(refusal)?;
    }
    let retention = kept_past.map(|kept| {
        let key_period = KEY_PERIOD_MAX.min(kept / STEPS_PER_KEPT_PAST);
        RetentionAdvice { keep_from, key_period_milliseconds: key_period.as_millis() as u64 }
    });
    let period = contrail_catalog::heartbeat_period(&node.limits);
    Ok(Json(Heartbeat { period_milliseconds: period.as_millis() as u64, retention }))
}

/// Keeps the growing run whose upload began with this key from expiring, while its recorder's token is
/// refused. It changes nothing else, and the answer does not say whether there is such a run.
#[utoipa::path(post, path = "/v1/keep-alive", tag = "recordings", security(()), request_body = KeepAlive,
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn keep_alive(
    State(node): State<Arc<Node>>,
    JsonBody(KeepAlive { user, key }): JsonBody<KeepAlive>,
) -> StatusCode {
    node.storage.catalog.keep_alive(&user, &key);
    StatusCode::NO_CONTENT
}

/// Ends an upload. Success means that the recording is on three machines, and in the catalog.
///
/// If the upload began with no recording's ID, a manifest that is cut short saves the run so far, and
/// leaves the upload open for a longer one. Chunks that the store had before are hashed first. While
/// that lasts the answer is `busy`, and each repeat goes on where the last one stopped. After `damaged_run`
/// the length is kept, and the next may follow.
#[utoipa::path(put, path = "/v1/uploads/{id}/manifest", tag = "recordings",
    params(("id" = String, Path), ManifestOptions),
    request_body(content = Vec<u8>, content_type = "application/octet-stream"),
    responses((status = OK, body = SavedRecording), (status = "default", body = ApiError)))]
async fn put_manifest(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Extension(audit): Extension<AuditNote>,
    allowance: Allowance,
    Path(id): Path<String>,
    Parameters(ManifestOptions { last, fresh, frequent }): Parameters<ManifestOptions>,
    RawBody(manifest): RawBody<MAX_MANIFEST_BYTES>,
) -> Result<Json<SavedRecording>, ApiError> {
    allowance.try_reserve(contrail_catalog::bytes_to_finish(manifest.len() as u64))?;
    let (upload, token, user) = (parse("upload ID", &id)?, caller.0.clone(), user(caller));
    // A name must not be given out that only etcd has lost.
    node.check_etcd(EtcdCheck::Fresh).await?;
    let role = match (last, fresh) {
        (Some(true), _) => Role::Last,
        (_, Some(true)) if frequent == Some(true) => Role::Frequent,
        (_, Some(true)) => Role::Fresh,
        _ => Role::Length,
    };
    let entry =
        node.storage.catalog.finish_as(upload, &user, manifest, role).await.map_err(refusal)?;
    if !role.is_fresh() {
        tracing::info!(recording = %entry.length.id, %upload, user = user.name, "saved a recording");
    }
    let is_asked_about = crate::graphs::link_saved(&node, token, &entry).await;
    audit.amend(|action| {
        action.recording = Some(entry.length.id.to_string());
        action.claims = vec![entry.folder.to_string()];
    });
    Ok(Json(SavedRecording { is_asked_about, ..node.access.show(entry).freshest() }))
}

/// Lists the claims that the caller may read, the oldest first.
#[utoipa::path(get, path = "/v1/recordings", tag = "recordings", params(RecordingFilter),
    responses((status = OK, body = RecordingList), (status = "default", body = ApiError)))]
async fn list_recordings(
    State(service): Shared,
    Caller(token): Caller,
    allowance: Allowance,
    Parameters(filter): Parameters<RecordingFilter>,
) -> Result<Response, ApiError> {
    if !filter.id.as_deref().is_none_or(RecordingId::may_begin_with) {
        return Err(malformed("`id` must be six or more first digits of an ID"));
    } else if filter.limit == Some(0) {
        return Err(malformed("`limit` must be at least 1"));
    } else if filter.id.is_some() && (filter.limit.is_some() || filter.start.is_some()) {
        return Err(malformed("a list by `id` has no pages"));
    }
    let mut newcomers = Vec::new();
    if filter.start.is_none() && filter.id.is_none() {
        newcomers = names::newcomers(&*service, &token).await?;
        newcomers.retain(|newcomer| filter.fits_newcomer(newcomer));
    }
    // The turn covers the list until its response has room among the bodies.
    let _turn = names::turn_to_list(&*service, &token).await?;
    let list = match filter.to_search {
        Some(true) => {
            let window = RunWindow { heard_since: Some(0), ..RunWindow::all(&filter) };
            service.runs(&token, &window).await?.claims.into()
        }
        _ => service.recordings(&token, &filter).await?,
    };
    let list = RecordingList { newcomers: names::unsaved(newcomers, &list.recordings), ..list };
    let response = Json(list).into_response();
    allowance.reserve(response.body().size_hint().lower()).await?;
    Ok(response)
}

/// Finds the one claim that a change or a deletion would reach. Send its `claim` and `version` with
/// that request.
#[utoipa::path(get, path = "/v1/recordings/{id}/claim", tag = "recordings",
    params(("id" = String, Path), ClaimChoice),
    responses((status = OK, body = SavedRecording), (status = "default", body = ApiError)))]
async fn choose_claim(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Path(id): Path<String>,
    Parameters(ClaimChoice { claim, name, .. }): Parameters<ClaimChoice>,
) -> Result<Json<SavedRecording>, ApiError> {
    let choice = Choice { claim: claim.map(|claim| parse("claim", &claim)).transpose()?, name };
    let id = parse("recording ID", &id)?;
    let entry = node.storage.catalog.choose(id, &choice, &user(caller)).await.map_err(refusal)?;
    Ok(Json(node.access.show(entry)))
}

/// Renames, labels, holds or releases a claim. For its owner, and for administrators.
#[utoipa::path(patch, path = "/v1/recordings/{id}", tag = "recordings",
    params(("id" = String, Path), ClaimPrecondition), request_body = ClaimChange,
    responses((status = OK, body = SavedRecording), (status = "default", body = ApiError)))]
async fn change_recording(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Extension(audit): Extension<AuditNote>,
    Path(id): Path<String>,
    Target(target): Target,
    JsonBody(ClaimChange { name, labels, held }): JsonBody<ClaimChange>,
) -> Result<Json<SavedRecording>, ApiError> {
    let (recording, user) = (parse("recording ID", &id)?, user(caller));
    let change = LabelChange { name, tags: labels, is_held: held, ..LabelChange::default() };
    // A name must not be given out that only etcd has lost.
    node.check_etcd(EtcdCheck::Fresh).await?;
    let entry = node.storage.catalog.change_label(recording, target, &user, &change);
    let entry = entry.await.map_err(refusal)?;
    let Label { name, is_held, .. } = &entry.label;
    audit.amend(|action| action.detail = Some(format!("name: {name}, held: {is_held}")));
    Ok(Json(node.access.show(entry)))
}

/// Describes a recording, with the oldest claim that the caller may read.
#[utoipa::path(get, path = "/v1/recordings/{id}", tag = "recordings", params(("id" = String, Path)),
    responses((status = OK, body = SavedRecording), (status = "default", body = ApiError)))]
async fn describe_recording(
    State(service): Shared,
    Caller(token): Caller,
    Path(id): Path<String>,
) -> Result<Json<SavedRecording>, ApiError> {
    Ok(Json(service.describe(&token, parse("recording ID", &id)?).await?))
}

/// Gives up a run that has saved nothing, so that it no longer keeps searches and flows incomplete. For its
/// owner, and for administrators. A recorder that is still alive loses nothing, and is listed again.
#[utoipa::path(delete, path = "/v1/newcomers/{claim}", tag = "recordings",
    params(("claim" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn dismiss_newcomer(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Path(claim): Path<String>,
) -> Result<StatusCode, ApiError> {
    node.check_etcd(EtcdCheck::Fresh).await?;
    node.storage.catalog.dismiss(parse("claim", &claim)?, &user(caller)).await.map_err(refusal)?;
    Ok(StatusCode::NO_CONTENT)
}

/// Gives up one claim on a recording, which goes with its last claim. That is refused while a query runs
/// on it that the caller could cancel. The queries of others run to their end.
#[utoipa::path(delete, path = "/v1/recordings/{id}", tag = "recordings",
    params(("id" = String, Path), ClaimPrecondition),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn delete_recording(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Path(id): Path<String>,
    Target(target): Target,
) -> Result<StatusCode, ApiError> {
    let (token, user) = (caller.0.clone(), user(caller));
    let recording = parse("recording ID", &id)?;
    let lineage =
        node.storage.catalog.lineage_in(target.claim, recording).await.map_err(refusal)?;
    let mut outcome = node.storage.catalog.delete(recording, target, &user).await;
    // The caller may have read that query's answer to its end while it was still being stored.
    if let Err(contrail_catalog::Error::InUse { query, .. }) = &outcome
        && let Ok(query) = query.parse()
        && node.queries.status(query).await.is_ok_and(|status| status.state != QueryState::Running)
    {
        outcome = node.storage.catalog.delete(recording, target, &user).await;
    }
    let is_for_readers_only = match &outcome {
        Err(Error::NotOwner(_)) => true,
        // The repeat of a deletion that worked is not forbidden.
        Err(Error::UnknownRecording(_)) => {
            !node.storage.catalog.has_tombstone(target.claim).await.map_err(refusal)?
        }
        _ => false,
    };
    if is_for_readers_only {
        node.check_access(&token, Subject::Recording(recording)).await?;
    }
    outcome.map_err(refusal)?;
    tracing::info!(recording = id, user = user.name, "deleted a recording");
    if let Some(lineage) = lineage {
        // If that fails, a later cleaning does it.
        tokio::spawn(async move { node.streams.forget_run(lineage).await });
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Replaces the readers of one claim on a recording. For its owner, and for administrators.
#[utoipa::path(put, path = "/v1/recordings/{id}/readers", tag = "recordings", request_body = Readers,
    params(("id" = String, Path), ClaimPrecondition),
    responses((status = OK, body = RecordingList), (status = "default", body = ApiError)))]
async fn set_readers(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Extension(audit): Extension<AuditNote>,
    Path(id): Path<String>,
    Target(target): Target,
    JsonBody(Readers { readers }): JsonBody<Readers>,
) -> Result<Json<RecordingList>, ApiError> {
    check_readers(&readers)?;
    let (id, user) = (parse("recording ID", &id)?, user(caller));
    let detail = format!("readers: {}", readers.join(" "));
    audit.amend(|action| action.detail = Some(detail.clone()));
    let check = |label: &Label| {
        let Some(over_budget) = &audit.over_budget else { return Ok(()) };
        let old = node.access.readers_of(label);
        if adds_readers(old, &readers) {
            return Err(Error::NoMoreReaders(over_budget.message.clone()));
        }
        let removes_any = adds_readers(&readers, old);
        audit.amend(|action| action.detail = removes_any.then(|| detail.clone()));
        Ok(())
    };
    let entry = node.storage.catalog.set_readers(id, target, &user, readers.clone(), check).await;
    Ok(Json(vec![node.access.show(entry.map_err(refusal)?)].into()))
}

/// Reads the manifest from the store itself, never from a cache.
#[utoipa::path(get, path = "/v1/recordings/{id}/manifest", tag = "recordings",
    params(("id" = String, Path)),
    responses((status = OK, body = Vec<u8>, content_type = "application/octet-stream"),
              (status = "default", body = ApiError)))]
async fn get_manifest(
    State(node): State<Arc<Node>>,
    allowance: Allowance,
    Path(id): Path<String>,
) -> Result<Bytes, ApiError> {
    allowance.reserve(MAX_MANIFEST_BYTES).await?;
    node.storage.catalog.read_manifest(parse("recording ID", &id)?).await.map_err(refusal)
}

/// Reads one chunk from the store itself, never from a cache.
#[utoipa::path(get, path = "/v1/recordings/{id}/chunks/{hash}", tag = "recordings",
    params(("id" = String, Path), ("hash" = String, Path)),
    responses((status = OK, body = Vec<u8>, content_type = "application/octet-stream"),
              (status = "default", body = ApiError)))]
async fn get_chunk(
    State(node): State<Arc<Node>>,
    allowance: Allowance,
    Path((id, hash)): Path<(String, String)>,
) -> Result<Bytes, ApiError> {
    allowance.reserve(MAX_CHUNK_BYTES).await?;
    let (id, hash) = (parse("recording ID", &id)?, parse("chunk's hash", &hash)?);
    node.storage.catalog.read_chunk(id, hash).await.map_err(refusal)
}

/// Begins to bring the catalog in line with the store, unless that is under way. For administrators.
/// The cluster does this by itself when etcd has lost data.
#[utoipa::path(put, path = "/v1/catalog/rebuild", tag = "recordings",
    responses((status = OK, body = Rebuild), (status = "default", body = ApiError)))]
async fn begin_rebuild(
    State(node): State<Arc<Node>>,
    _: Administrator,
) -> Result<Json<Rebuild>, ApiError> {
    node.storage.catalog.begin_rebuild().await.map_err(refusal)?;
    latest_rebuild(&node).await.map(Json)
}

/// How far the latest rebuild has come. For administrators.
#[utoipa::path(get, path = "/v1/catalog/rebuild", tag = "recordings",
    responses((status = OK, body = Rebuild), (status = "default", body = ApiError)))]
async fn view_rebuild(
    State(node): State<Arc<Node>>,
    _: Administrator,
) -> Result<Json<Rebuild>, ApiError> {
    latest_rebuild(&node).await.map(Json)
}

/// Like `PUT`, but answers once the rebuild has ended. That goes on if the request is given up.
#[utoipa::path(post, path = "/v1/catalog/rebuild", tag = "recordings",
    responses((status = OK, body = Rebuild), (status = "default", body = ApiError)))]
async fn rebuild_catalog(
    State(node): State<Arc<Node>>,
    _: Administrator,
) -> Result<Json<Rebuild>, ApiError> {
    node.storage.catalog.begin_rebuild().await.map_err(refusal)?;
    loop {
        tokio::time::sleep(REBUILD_POLL_INTERVAL).await;
        let rebuild = latest_rebuild(&node).await?;
        if !rebuild.running {
            return Ok(Json(rebuild));
        }
    }
}

async fn latest_rebuild(node: &Node) -> Result<Rebuild, ApiError> {
    let catalog = &node.storage.catalog;
    let RebuildProgress { is_running: running, folders_done, folders_total, obstacle } =
        catalog.rebuild_progress().await.map_err(refusal)?;
    let mut findings = Findings::default();
    if !running {
        node.check_etcd(EtcdCheck::Fresh).await?;
        findings = catalog.rebuild_findings().await.map_err(refusal)?;
    }
    let restored = findings.restored.into_iter().map(|entry| node.access.show(entry)).collect();
    Ok(Rebuild {
        running,
        folders_done,
        folders_total,
        obstacle,
        restored,
        problems: findings.problems,
    })
}

pub(crate) fn refusal(error: Error) -> ApiError {
    let code = match error {
        Error::UnknownRecording(_) => ErrorCode::UnknownRecording,
        Error::UnknownUpload(_) => ErrorCode::UnknownUpload,
        Error::UnknownChunk { .. } => ErrorCode::UnknownChunk,
        Error::WrongHash { .. } => ErrorCode::WrongHash,
        Error::NoContinuation { .. }
        | Error::BadManifest(_)
        | Error::OtherRecording { .. }
        | Error::ForeignChunk { .. }
        | Error::Lost(_)
        | Error::Damaged { .. } => ErrorCode::BadRecording,
        Error::DamagedRun { .. } => ErrorCode::DamagedRun,
        Error::Incomplete { .. } => ErrorCode::IncompleteUpload,
        Error::Full(_)
        | Error::OverQuota(_)
        | Error::NoMoreReaders(_)
        | Error::TooManyTombstones { .. } => ErrorCode::StoreFull,
        Error::NotOwner(_) | Error::NoClaim(_) => ErrorCode::Forbidden,
        Error::InUse { .. } | Error::Held(_) => ErrorCode::RecordingInUse,
        Error::NameTaken(_) => ErrorCode::NameTaken,
        Error::Changed(_) => ErrorCode::ClaimChanged,
        Error::BadLabel(_) | Error::Ambiguous { .. } | Error::SharedLength { .. } => {
            ErrorCode::MalformedRequest
        }
        Error::Checking { .. } => return ApiError::busy(error, 1),
        Error::TooManyUploads(_) => return ApiError::busy(error, 60),
        Error::NotDurable(_)
        | Error::Reclaiming
        | Error::Upgrading { .. }
        | Error::Unconfirmed
        | Error::Rebuilding(_)
        | Error::Unentered
        | Error::Contended
        | Error::Etcd(_)
        | Error::Store(_) => ErrorCode::Unavailable,
        Error::Unreadable { .. } => ErrorCode::Internal,
    };
    ApiError::new(code, error)
}

pub(super) fn parse<T: FromStr<Err: Display>>(what: &str, text: &str) -> Result<T, ApiError> {
    text.parse().map_err(|error| malformed(format!("the {what}: {error}")))
}

fn user(Caller(token): Caller) -> User {
    User { name: token.user, administrator: token.administrator }
}

pub(crate) fn saved(
    Entry { folder, label, length, lasting, saved_until, over_by, .. }: Entry,
    readers: Vec<String>,
) -> SavedRecording {
    let describe = |Length { id, facts, chunks, stored_bytes, times, .. }| {
        let (first_time, last_time) = times.map(|(first, last)| (Big(first), Big(last))).unzip();
        let (id, stored_bytes, facts) = (id.to_string(), Big(stored_bytes), run_facts(facts));
        FreshLength { id, chunks, stored_bytes, facts, first_time, last_time }
    };
    // A program may keep a listed ID for as long as the run is kept, so that is never a fresh one.
    let fresh = lasting.is_some().then(|| describe(length.clone()));
    let FreshLength { id, chunks, stored_bytes, facts, first_time, last_time } =
        describe(lasting.unwrap_or(length));
    SavedRecording {
        id,
        fresh,
        saved_until: saved_until.map(Big),
        over_by: over_by.map(Big),
        is_asked_about: false,
        claim: folder.to_string(),
        version: label.version,
        name: label.name,
        owner: label.owner,
        readers,
        uploaded_unix_seconds: label.uploaded_unix_seconds,
        started_unix_milliseconds: label.started_unix_milliseconds,
        chunks,
        stored_bytes,
        facts,
        first_time,
        last_time,
        labels: label.tags,
        held: label.is_held,
    }
}

pub(crate) fn run_facts(facts: Facts) -> RunFacts {
    RunFacts {
        clock_lead: (facts.clock_lead > 0).then_some(Big(facts.clock_lead)),
        instructions: Big(facts.instructions.0),
        inputs: Big(facts.inputs),
        input_bytes: Big(facts.input_bytes),
        outputs: Big(facts.outputs),
        output_bytes: Big(facts.output_bytes),
        output_sha256: facts.output_sha256,
        kept_from: KeptFrom::of(facts.start),
        end: match facts.end {
            Ending::Exit => "exit".into(),
            Ending::Fault => "fault".into(),
            Ending::CutShort => "cut_short".into(),
        },
    }
}
