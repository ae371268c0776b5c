//! Writing requests into the audit log, and the route that reads it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use contrail_api::{ApiError, AuditFilter, AuditPage, AuditedAction, Token};
use contrail_catalog::UploadId;
use contrail_recording::RecordingId;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::Routes;
use super::admission::{is_revocation, pattern_of};
use super::extract::{Administrator, Caller, Parameters};
use crate::Node;
use crate::access::{RecordingRight, Subject};
use crate::audit::{AuditLog, ENTRY_BYTES_MAX, by_route};
use crate::quota::Permit;
use crate::service::Service;

/// They show nothing of any recording, and are asked every few seconds.
const UNAUDITED_PATHS: [&str; 3] = ["/metrics", "/v1/cluster", "/v1/cluster/load"];
/// Its handler lets a user who is over the budget only take rights away.
pub(super) const READERS_PATTERN: &str = "/v1/recordings/{id}/readers";
/// These routes show nothing of any recording, so they are served even if their entries cannot be made safe.
const UPLOAD_PATTERNS_PREFIX: &str = "/v1/uploads";
/// All of a token's chunks share one copy in the ledger, so a recorder does not wait for a write on each.
const CHUNK_ROUTE_PART: &str = "/chunks/";
/// Each idle recorder sends one every two seconds, which only says that it lives. So a token's share one entry,
/// with their count, and start no round of the ledger.
const HEARTBEAT_ROUTE_END: &str = "/heartbeat";
/// Whoever revokes tokens needs these first, and must not depend on the store. They show nothing of any recording.
const REVOKERS_ROUTES: [&str; 2] = ["GET /v1/session", "GET /v1/tokens"];
const REVOKERS_PATIENCE: Duration = Duration::from_secs(1);
const USUAL_METHODS: [Method; 5] =
    [Method::GET, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];
/// Stands where the client went away before its response, as in the logs of nginx.
const CLIENT_LEFT: u16 = 499;

/// A request's entry, which its handler may add to. Each request carries it as an extension.
#[derive(Clone, Debug)]
pub(super) struct AuditNote {
    action: Arc<Mutex<AuditedAction>>,
    /// The refusal for a user whose entries have passed their part of the store.
    pub(super) over_budget: Option<ApiError>,
}

/// Records the entry when it is dropped, so that a request that is cut short has one too.
pub(super) struct PendingEntry<'a> {
    pub(super) note: AuditNote,
    service: &'a dyn Service,
    log: Option<&'a AuditLog>,
    right: RecordingRight,
    memory: Option<Permit>,
    excess: Option<Excess>,
    /// The method and the route's pattern.
    route: String,
    is_upload: bool,
    is_revocation: bool,
}

/// A request of a user whose entries have passed their part of the store. Its entry has no text that
/// the user chose, so that a flood of them makes only a few entries, with counts.
struct Excess {
    is_served: bool,
}

impl AuditNote {
    pub(super) fn amend(&self, change: impl FnOnce(&mut AuditedAction)) {
        change(&mut self.action.lock().unwrap());
    }

    /// Gives a further recording that the request reads, or is refused, an entry of its own. After an
    /// error, none of its data may be sent. `claim` held the recording when the query was asked.
    pub(super) async fn add_read_of(
        &self,
        service: &dyn Service,
        recording: RecordingId,
        claim: Option<UploadId>,
        status: StatusCode,
    ) -> Result<(), ApiError> {
        let Some(log) = service.audit_log() else { return Ok(()) };
        let mut claims = service.claims_holding(Subject::Recording(recording)).await?;
        if claims.is_empty() {
            claims.extend(claim.map(|claim| claim.to_string()));
        }
        let action = AuditedAction {
            claims,
            recording: Some(recording.to_string()),
            status: status.as_u16(),
            ..{ self.action.lock().unwrap().clone() }
        };
        let memory = service.quotas().audit_entries.try_take(&action.user, ENTRY_BYTES_MAX)?;
        log.record(action.clone(), Some(memory));
        log.secure(action).await
    }

    /// The one that the request has named.
    pub(super) fn recording(&self) -> Option<RecordingId> {
        self.action.lock().unwrap().recording.as_ref()?.parse().ok()
    }

    /// Add any `detail` first: from here on, the entry goes to the store with the node's next round.
    pub(super) async fn name(
        &self,
        service: &dyn Service,
        subject: Subject,
    ) -> Result<(), ApiError> {
        if let Subject::Query(id) = subject {
            self.amend(|action| action.query = Some(id.to_string()));
        }
        let recording = service.recording_of(subject).await?;
        self.amend(|action| action.recording = Some(recording.to_string()));
        let claims = service.claims_holding(subject).await?;
        self.amend(|action| action.claims = claims);
        if let Some(log) = service.audit_log().filter(|_| self.over_budget.is_none()) {
            log.announce(self.action.lock().unwrap().clone());
        }
        Ok(())
    }
}

impl<'a> PendingEntry<'a> {
    pub(super) fn begin(
        service: &'a dyn Service,
        token: &Token,
        request: &Request,
        right: RecordingRight,
    ) -> Result<PendingEntry<'a>, ApiError> {
        let log = service.audit_log().filter(|_| !UNAUDITED_PATHS.contains(&request.uri().path()));
        let memory =
            log.map(|_| service.quotas().audit_entries.try_take(&token.user, ENTRY_BYTES_MAX));
        // An administrator must be able to mend the store that the log is waiting for, and anybody to sign out.
        let is_revocation = is_revocation(request);
        let memory = if token.administrator || is_revocation {
            memory.and_then(Result::ok)
        } else {
            memory.transpose()?
        };
        let target = request.uri().path_and_query().map_or("", |target| target.as_str());
        let action = AuditedAction {
            user: token.user.clone(),
            token: token.id.clone(),
            request: format!("{} {target}", request.method()),
            status: CLIENT_LEFT,
            ..AuditedAction::default()
        };
        let budget = log.filter(|_| !token.administrator).map(|log| log.check_budget(&token.user));
        let over_budget = budget.and_then(Result::err);
        let excess = over_budget.is_some().then(|| Excess::of(request));
        if let Some(log) = log.filter(|_| is_revocation && excess.is_none()) {
            log.secure_soon(action.clone());
        }
        let note = AuditNote { action: Arc::new(action.into()), over_budget };
        let is_upload = pattern_of(request).starts_with(UPLOAD_PATTERNS_PREFIX);
        let route = route_of(request);
        Ok(PendingEntry {
            note,
            service,
            log,
            right,
            memory,
            excess,
            route,
            is_upload,
            is_revocation,
        })
    }

    /// Begins to store the entry too, which then runs beside the handler.
    pub(super) async fn name(&self, subject: Subject) -> Result<(), ApiError> {
        self.note.name(self.service, subject).await?;
        self.log.inspect(|log| log.store_announced());
        Ok(())
    }

    pub(super) fn check_budget(&self) -> Result<(), ApiError> {
        let is_served = self.excess.as_ref().is_none_or(|excess| excess.is_served);
        self.note.over_budget.clone().filter(|_| !is_served).map_or(Ok(()), Err)
    }

    /// Returns the response that may leave. A read whose entry is not safe becomes an error.
    pub(super) async fn finish(mut self, response: Response) -> Response {
        let Some(log) = self.log.take() else { return response };
        self.note.amend(|action| action.status = response.status().as_u16());
        let (is_read, action) = (self.may_show_data(response.status()), self.take_action());
        if self.route.ends_with(HEARTBEAT_ROUTE_END)
            && response.status().is_success()
            && !action.request.contains("over_by")
        {
            let action = by_route(action, &self.route);
            log.record(action.clone(), self.memory.take());
            log.announce(action);
            return response;
        }
        match self.memory.take() {
            None if is_read => log.record_without_memory(action.clone(), &self.route),
            memory => log.record(action.clone(), memory),
        }
        let status = response.status();
        if self.is_revocation || status == StatusCode::UNAUTHORIZED {
            log.secure_soon(action);
            return response;
        }
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            log.secure_soon(by_route(action, &self.route));
            return response;
        }
        if REVOKERS_ROUTES.contains(&&*self.route) {
            _ = timeout(REVOKERS_PATIENCE, log.secure(action)).await;
            return response;
        }
        let is_chunk = self.is_upload && self.route.contains(CHUNK_ROUTE_PART);
        let action = if is_chunk { by_route(action, &self.route) } else { action };
        // A deletion shows nothing, and may be what a store that takes no writes needs.
        let must_be_stored = is_read && !self.route.starts_with("DELETE");
        let failure = log.secure(action).await.err().filter(|_| must_be_stored);
        failure.map_or(response, ApiError::into_response)
    }

    /// An error can tell a reader of a recording too, as that it has no such event or variable.
    fn may_show_data(&self, status: StatusCode) -> bool {
        let is_verdict = status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS;
        let is_about_body = status == StatusCode::BAD_REQUEST && self.note.recording().is_some();
        (status.is_success() && !self.is_upload)
            || (is_verdict && self.right.is_held())
            || is_about_body
    }

    fn take_action(&mut self) -> AuditedAction {
        let action = std::mem::take(&mut *self.note.action.lock().unwrap());
        if self.excess.is_some() { Excess::abridge(action, &self.route) } else { action }
    }
}

impl Drop for PendingEntry<'_> {
    fn drop(&mut self) {
        if let Some(log) = self.log {
            log.record(self.take_action(), self.memory.take());
        }
    }
}

impl Excess {
    /// The user can still save and protect recordings, make room and stop, none of which reads one.
    fn of(request: &Request) -> Excess {
        let (method, pattern) = (request.method(), pattern_of(request));
        let is_served = match pattern {
            "/v1/recordings" | "/v1/recordings/{id}" | "/v1/recordings/{id}/claim" => {
                matches!(*method, Method::GET | Method::PATCH | Method::DELETE)
            }
            "/v1/queries/{id}/cancel" | "/v1/session" | READERS_PATTERN => true,
            _ => pattern.starts_with(UPLOAD_PATTERNS_PREFIX),
        };
        Excess { is_served }
    }

    /// What cannot be repeated without another upload is logged in full.
    fn abridge(action: AuditedAction, route: &str) -> AuditedAction {
        let has_deleted = route.starts_with("DELETE") && action.status == StatusCode::NO_CONTENT;
        let has_removed_readers = route.ends_with(READERS_PATTERN)
            && action.status == StatusCode::OK
            && action.detail.is_some();
        if has_deleted || has_removed_readers {
            return AuditedAction { request: route.into(), ..action };
        }
        let AuditedAction { user, token, status, .. } = action;
        AuditedAction { user, token, status, request: route.into(), ..AuditedAction::default() }
    }
}

fn route_of(request: &Request) -> String {
    let method = request.method();
    // A client can make up methods too.
    let method = if USUAL_METHODS.contains(method) { method.as_str() } else { "OTHER" };
    format!("{method} {}", pattern_of(request))
}

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(read_audit_log))
}

/// Who read and asked what. Other nodes' entries appear within five seconds. For administrators.
#[utoipa::path(get, path = "/v1/audit", tag = "operations", params(AuditFilter),
    responses((status = OK, body = AuditPage), (status = "default", body = ApiError)))]
async fn read_audit_log(
    State(node): State<Arc<Node>>,
    _: Administrator,
    Caller(token): Caller,
    Parameters(mut filter): Parameters<AuditFilter>,
) -> Result<Json<AuditPage>, ApiError> {
    // Not for later pages, or each would find the entry of the one before.
    if filter.after.is_none() {
        let keeper = &node.keeper;
        _ = keeper.merge_own_rounds().await;
        _ = keeper.recover_rounds(&node.roster).await;
    }
    let mut if_unclaimed = Ok(());
    if let Some(wanted) = &mut filter.recording {
        let id = super::names::resolve(&*node, &token, wanted).await?;
        *wanted = id.to_string();
        if_unclaimed = node.check_not_expired(id).await;
        let claims = node
            .claims_holding(Subject::Recording(id))
            .await?
            .into_iter()
            .chain(filter.claims.take());
        filter.claims = Some(Vec::from_iter(claims).join(","));
    }
    Ok(Json(node.audit.page(&filter, if_unclaimed).await?))
}
