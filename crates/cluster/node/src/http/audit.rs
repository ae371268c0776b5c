//! Writing requests into the audit log, and the route that reads it.

use std::sync::{Arc, Mutex};

use axum::Json;
use axum::extract::{Request, State};
use contrail_api::{ApiError, AuditFilter, AuditPage, AuditedAction, Token};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{Administrator, Parameters};
use crate::Node;
use crate::access::Subject;
use crate::audit::{AuditLog, ENTRY_BYTES_MAX};
use crate::quota::Permit;
use crate::service::Service;

/// They show nothing of any recording, and are asked every few seconds.
const UNAUDITED_PATHS: [&str; 3] = ["/metrics", "/v1/cluster", "/v1/cluster/load"];
/// Stands where the client went away before its response, as in the logs of nginx.
const CLIENT_LEFT: u16 = 499;

/// A request's entry, which its handler may add to. Each request carries it as an extension.
#[derive(Clone, Debug)]
pub(super) struct AuditNote(Arc<Mutex<AuditedAction>>);

/// Records the entry when it is dropped, so that a request that is cut short has one too.
pub(super) struct PendingEntry<'a> {
    pub(super) note: AuditNote,
    log: Option<&'a AuditLog>,
    memory: Option<Permit>,
}

impl AuditNote {
    pub(super) fn amend(&self, change: impl FnOnce(&mut AuditedAction)) {
        change(&mut self.0.lock().unwrap());
    }
}

impl<'a> PendingEntry<'a> {
    pub(super) fn begin(
        service: &'a dyn Service,
        token: &Token,
        request: &Request,
    ) -> Result<PendingEntry<'a>, ApiError> {
        let log = service.audit_log().filter(|_| !UNAUDITED_PATHS.contains(&request.uri().path()));
        let memory =
            log.map(|_| service.quotas().audit_entries.try_take(&token.user, ENTRY_BYTES_MAX));
        // An administrator must be able to mend the store that the log is waiting for.
        let memory =
            if token.administrator { memory.and_then(Result::ok) } else { memory.transpose()? };
        let target = request.uri().path_and_query().map_or("", |target| target.as_str());
        let action = AuditedAction {
            user: token.user.clone(),
            token: token.id.clone(),
            request: format!("{} {target}", request.method()),
            status: CLIENT_LEFT,
            ..AuditedAction::default()
        };
        Ok(PendingEntry { note: AuditNote(Arc::new(action.into())), log, memory })
    }

    pub(super) async fn name(
        &self,
        service: &dyn Service,
        subject: Subject,
    ) -> Result<(), ApiError> {
        if let Subject::Query(id) = subject {
            self.note.amend(|action| action.query = Some(id.to_string()));
        }
        let recording = service.recording_of(subject).await?;
        self.note.amend(|action| action.recording = Some(recording.to_string()));
        Ok(())
    }
}

impl Drop for PendingEntry<'_> {
    fn drop(&mut self) {
        if let Some(log) = self.log {
            self.note.amend(|action| log.record(std::mem::take(action), self.memory.take()));
        }
    }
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
    Parameters(filter): Parameters<AuditFilter>,
) -> Result<Json<AuditPage>, ApiError> {
    // Not for later pages, or each would find the entry of the one before.
    if filter.after.is_none() {
        _ = node.audit.store_waiting().await;
    }
    Ok(Json(node.audit.page(&filter).await?))
}
