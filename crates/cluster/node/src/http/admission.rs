//! The layer around every route that needs a token. It finds the user, checks that the user may read
//! the recording or query in the path, writes the audit log, and charges the request to the user's
//! shares. It ends the request if the right to it is withdrawn or its client stops reading.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, RequestExt};
use contrail_api::{ApiError, ErrorCode, IDEMPOTENCY_KEY, Token};
use contrail_settings::Secret;
use tokio::time::sleep;

use super::audit::{AuditNote, PendingEntry};
use super::delivery::Clearance;
use super::extract::{RecordingInPath, malformed};
use super::queries::parse_id;
use super::recordings::refusal;
use super::server::Connection;
use super::tokens::reply_to_revocation;
use super::{Shared, delivery, names};
use crate::access::{Access, RecordingRight, Subject};
use crate::quota::Permit;
use crate::rollbacks::EtcdCheck;
use crate::service::Service;
use crate::stored::unavailable;
use crate::tokens::UNKNOWN_TOKEN;

/// A request's slot covers a body of up to this size, each way.
const SMALL_BODY_BYTES: u64 = 64 << 10;
/// Until the response begins. Only an explanation or a rebuild of the catalog takes minutes.
const HANDLER_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const RIGHTS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// All strangers share as one user, whose name no token can have.
pub(super) const STRANGERS: &str = "all strangers";
/// All that is left to the user of a query whose recording has been deleted. These read the recording
/// only with a [`RecordingRight`], or for as long as the query itself runs.
const SAVED_ONLY_PATTERNS: [&str; 6] = [
    "/v1/queries/{id}",
    "/v1/queries/{id}/epochs",
    "/v1/queries/{id}/flow",
    "/v1/queries/{id}/ranges",
    "/v1/queries/{id}/results",
    "/v1/queries/{id}/trace",
];
/// These are answered even while etcd is not believed, since an operator needs them most then.
const OPERATORS_PATTERNS: [&str; 4] =
    ["/metrics", "/v1/catalog/rebuild", "/v1/cluster", "/v1/cluster/load"];

/// What a request may use. Each request carries it as an extension.
#[derive(Clone, Debug)]
pub(crate) struct Allowance {
    memory: Arc<Permit>,
    pub(super) client_timeout: Duration,
    pub(super) recording: RecordingRight,
}

/// The check of one request's access, which is repeated for as long as the request lasts.
#[derive(Clone)]
struct Guard {
    subject: Subject,
    needs_recording: bool,
    right: RecordingRight,
}

impl Guard {
    fn of(request: &Request, subject: Subject, allowance: &Allowance) -> Option<Guard> {
        let pattern = pattern_of(request);
        // Deleting takes the right to read away, yet a repeat must succeed. The catalog checks the owner.
        let is_deletion = request.method() == Method::DELETE && pattern == "/v1/recordings/{id}";
        // A reader who has been removed may still cancel, so that handler makes its own check.
        let is_cancel = pattern == "/v1/queries/{id}/cancel";
        (!is_deletion && !is_cancel).then(|| Guard {
            subject,
            needs_recording: !SAVED_ONLY_PATTERNS.contains(&pattern),
            right: allowance.recording.clone(),
        })
    }

    async fn check(&self, service: &dyn Service, token: &Token) -> Result<Access, ApiError> {
        let access = service.authorize(token, self.subject).await?;
        self.right.update(access);
        Ok(access)
    }

    fn require_enough(&self, access: Access) -> Result<(), ApiError> {
        match access {
            Access::SavedOnly(id) | Access::RunOnly(id) if self.needs_recording => {
                Err(refusal(contrail_catalog::Error::UnknownRecording(id)))
            }
            _ => Ok(()),
        }
    }
}

impl Allowance {
    fn new(service: &dyn Service, user: &str) -> Allowance {
        let quotas = service.quotas();
        let memory = Arc::new(quotas.bodies.empty_permit(user));
        Allowance {
            memory,
            client_timeout: quotas.client_timeout,
            recording: RecordingRight::default(),
        }
    }

    /// For a request's body. It must not wait, since the body would pile up meanwhile.
    pub(super) fn try_reserve(&self, bytes: u64) -> Result<(), ApiError> {
        self.memory.try_resize(if bytes > SMALL_BODY_BYTES { bytes } else { 0 })
    }

    /// Call this before making a response that may be large.
    pub(super) async fn reserve(&self, bytes: u64) -> Result<(), ApiError> {
        self.memory.resize(if bytes > SMALL_BODY_BYTES { bytes } else { 0 }).await
    }
}

/// Whatever has found a request's recording unknown, the user learns here if it has expired.
async fn with_reason_for_absence(
    service: &dyn Service,
    note: &AuditNote,
    outcome: Result<Response, ApiError>,
) -> Response {
    let response = outcome.into_response();
    let is_unknown = response.extensions().get() == Some(&ErrorCode::UnknownRecording);
    match note.recording().filter(|_| is_unknown) {
        Some(id) => service.check_not_expired(id).await.map(|()| response).into_response(),
        None => response,
    }
}

pub(super) async fn admit_stranger(
    State(service): Shared,
    mut request: Request,
    next: Next,
) -> Response {
    request.extensions_mut().insert(Allowance::new(&*service, STRANGERS));
    next.run(request).await
}

/// For a request that has found no room.
async fn turn_away(
    service: &dyn Service,
    token: &Token,
    request: Request,
    mut refusal: ApiError,
) -> Response {
    if request.method() == Method::POST && pattern_of(&request) == "/v1/queries" {
        // Otherwise its client would try every other node too, and so add to their load.
        let key = request.headers().get(IDEMPOTENCY_KEY).map(|key| key.as_bytes().to_vec());
        let busy = service.refuse_unless_saved(token, &key.unwrap_or_default()).await;
        refusal = busy.err().unwrap_or(refusal);
    }
    let entry = PendingEntry::begin(service, token, &request, RecordingRight::default());
    drop(request);
    match entry {
        Ok(entry) => entry.finish(refusal.into_response()).await,
        Err(_) => refusal.into_response(),
    }
}

pub(super) async fn admit(
    State(service): Shared,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let secret = bearer(request.headers())?;
    let needs_sound_etcd = !OPERATORS_PATTERNS.contains(&pattern_of(&request));
    let token = match identify(&*service, &connection, &secret, needs_sound_etcd).await {
        // Whoever has revoked their own token may repeat that, to learn when it is safe.
        Err(refusal) if is_revocation(&request) && refusal.code == ErrorCode::Unauthenticated => {
            let pending = service.pending_revocation(&secret).await?;
            let repeated = pending.filter(|it| revokes_own(&request, &it.token));
            return repeated.map(|it| reply_to_revocation(it, request.headers())).ok_or(refusal);
        }
        outcome => outcome?,
    };
    let era = service.etcd_era();
    let ends_own_token = revokes_own(&request, &token);
    let slot = match service.quotas().requests.try_take(&token.user, 1) {
        Ok(slot) => slot,
        Err(refusal) => return Ok(turn_away(&*service, &token, request, refusal).await),
    };
    let allowance = Allowance::new(&*service, &token.user);
    let entry = PendingEntry::begin(&*service, &token, &request, allowance.recording.clone())?;
    let subject = match subject_of(&*service, &token, &mut request).await {
        Ok(subject) => subject,
        Err(refusal) => return Ok(entry.finish(refusal.into_response()).await),
    };
    let guard = subject.and_then(|subject| Guard::of(&request, subject, &allowance));
    request.extensions_mut().insert(token.clone());
    request.extensions_mut().insert(allowance.clone());
    request.extensions_mut().insert(entry.note.clone());

    let is_list = request.method() == Method::GET
        && matches!(pattern_of(&request), "/v1/recordings" | "/v1/queries" | "/v1/tokens");
    let handle = async {
        entry.check_budget()?;
        if let Some(subject) = subject {
            entry.name(subject).await?;
        }
        if let Some(guard) = &guard {
            guard.require_enough(guard.check(&*service, &token).await?)?;
        }
        let response = match needs_sound_etcd {
            true => contrail_catalog::between_rebuilds(era, next.run(request)).await,
            false => next.run(request).await,
        };
        allowance.reserve(response.body().size_hint().lower()).await.map(|()| response)
    };
    // etcd may have gone back while the request was under way.
    let handle = async {
        let response = with_reason_for_absence(&*service, &entry.note, handle.await).await;
        if needs_sound_etcd {
            service.check_etcd(check_before(&response, is_list)).await?;
            if service.etcd_era() != era {
                return Err(unavailable("etcd was rebuilt during the request"));
            }
        }
        Ok(response)
    };
    let clearance = Arc::<Clearance>::default();
    let mut withdrawn = Box::pin(until_withdrawn(
        service.clone(),
        secret,
        guard.clone(),
        connection.clone(),
        clearance.clone(),
        needs_sound_etcd,
    ));
    let outcome = tokio::select! {
        outcome = handle => outcome,
        refusal = &mut withdrawn, if !ends_own_token => Err(refusal),
        () = sleep(HANDLER_TIMEOUT) => Err(unavailable("the request took too long")),
    };
    let response = entry.finish(outcome.into_response()).await;
    let (client_timeout, is_success) = (allowance.client_timeout, response.status().is_success());
    let (response, delivery) =
        delivery::hold_until_sent(response, (slot, allowance), Some(clearance));
    // Nothing else can end a response that its client does not read.
    tokio::spawn(async move {
        tokio::select! {
            is_sent = delivery.keeps_moving(client_timeout) => if is_sent { return },
            _ = withdrawn, if is_success => {}
        }
        connection.close.cancel();
    });
    Ok(response)
}

/// For a request that matches no route, and so gets the same reply with any token or none.
pub(super) async fn audit_if_signed_in(
    service: &dyn Service,
    request: Request,
    reply: Response,
) -> Response {
    let Ok(secret) = bearer(request.headers()) else { return reply };
    let Ok(token) = service.authenticate(&secret).await else { return reply };
    match PendingEntry::begin(service, &token, &request, RecordingRight::default()) {
        Ok(entry) => entry.finish(reply).await,
        Err(_) => reply,
    }
}

fn check_before(response: &Response, is_list: bool) -> EtcdCheck {
    if response.extensions().get() == Some(&ErrorCode::Internal) {
        EtcdCheck::AfterDamage
    } else if is_list || response.status() == StatusCode::NOT_FOUND {
        EtcdCheck::Fresh
    } else {
        EtcdCheck::Recent
    }
}

async fn identify(
    service: &dyn Service,
    connection: &Connection,
    secret: &Secret,
    needs_sound_etcd: bool,
) -> Result<Token, ApiError> {
    if needs_sound_etcd && let Err(refusal) = service.check_etcd(EtcdCheck::Recent).await {
        // A stranger's connection is soon cut, and a user who waits out a recovery is no stranger.
        if let Some(user) = service.last_known_user(secret) {
            connection.recognise(&user, &service.quotas().connections)?;
        }
        return Err(refusal);
    }
    let outcome = service.authenticate(secret).await;
    // A rebuild may be about to bring the token back.
    if outcome.as_ref().is_err_and(|error| error.message == UNKNOWN_TOKEN) {
        service.check_etcd(EtcdCheck::Fresh).await?;
    } else if needs_sound_etcd && outcome.is_err() {
        service.check_etcd(EtcdCheck::Recent).await?;
    }
    let token = outcome?;
    if !needs_sound_etcd {
        service.confirm_token(&token).await?;
    }
    connection.recognise(&token.user, &service.quotas().connections)?;
    Ok(token)
}

pub(super) fn is_revocation(request: &Request) -> bool {
    request.method() == Method::DELETE
        && matches!(pattern_of(request), "/v1/session" | "/v1/tokens/{id}")
}

fn revokes_own(request: &Request, own: &Token) -> bool {
    is_revocation(request)
        && request.uri().path().strip_prefix("/v1/tokens/").is_none_or(|id| id == own.id)
}

/// Goes by the route's pattern, so that a new route below a recording or a query is covered too.
/// A recording's name is resolved only here, so the handler gets the very ID that was checked.
async fn subject_of(
    service: &dyn Service,
    token: &Token,
    request: &mut Request,
) -> Result<Option<Subject>, ApiError> {
    if pattern_of(request).starts_with("/v1/queries") {
        let key = request.headers().get(IDEMPOTENCY_KEY).cloned();
        service.check_jobs(token, key.as_ref().map(|key| key.as_bytes())).await?;
    }
    let is_recording = pattern_of(request).starts_with("/v1/recordings/{");
    if !is_recording && !pattern_of(request).starts_with("/v1/queries/{") {
        return Ok(None);
    }
    let segments: RawPathParams = request.extract_parts().await.map_err(malformed)?;
    let (_, first) = segments.iter().next().expect("the pattern has a variable");
    if !is_recording {
        return Ok(Some(Subject::Query(parse_id(first)?)));
    }
    let (id, later_runs) = names::resolve_with_later_runs(service, token, first).await?;
    request.extensions_mut().insert(later_runs);
    request.extensions_mut().insert(RecordingInPath(id));
    Ok(Some(Subject::Recording(id)))
}

pub(super) fn pattern_of(request: &Request) -> &str {
    request.extensions().get::<MatchedPath>().map_or("an unknown route", MatchedPath::as_str)
}

/// Returns once the token has been revoked or has expired, or may no longer read the subject. A node
/// that cannot reach etcd does not know, and lets the response's clearance run out.
async fn until_withdrawn(
    service: Arc<dyn Service>,
    secret: Secret,
    guard: Option<Guard>,
    connection: Arc<Connection>,
    clearance: Arc<Clearance>,
    needs_sound_etcd: bool,
) -> ApiError {
    // The inner error is a withdrawal, and the outer one says that nobody can tell.
    let judge = || async {
        let outcome = match (service.authenticate(&secret).await, &guard) {
            (Ok(token), Some(guard)) => {
                guard.check(&*service, &token).await.map(|access| guard.require_enough(access))
            }
            (outcome, _) => outcome.map(|_| Ok(())),
        };
        outcome.or_else(|error| match error.code {
            ErrorCode::Unauthenticated | ErrorCode::Forbidden => Ok(Err(error)),
            ErrorCode::Unavailable | ErrorCode::Internal | ErrorCode::StoreFull => Err(error),
            _ => Ok(Ok(())),
        })
    };
    loop {
        connection.note_activity();
        sleep(RIGHTS_CHECK_INTERVAL).await;
        if needs_sound_etcd && service.is_rebuilding() {
            return unavailable("etcd is being rebuilt");
        }
        match judge().await {
            Ok(Ok(())) => clearance.renew(),
            // An etcd that has gone back lacks the tokens and readers that came later.
            Ok(Err(_)) => match service.check_etcd(EtcdCheck::Fresh).await {
                Err(doubt) => return doubt,
                Ok(()) => {
                    if let Ok(Err(refusal)) = judge().await {
                        return refusal;
                    }
                }
            },
            Err(_) => {}
        }
    }
}

pub(super) fn bearer(headers: &HeaderMap) -> Result<Secret, ApiError> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, secret)) if !secret.is_empty() && scheme.eq_ignore_ascii_case("bearer") => {
            Ok(Secret::new(secret))
        }
        _ => Err(no_token()),
    }
}

pub(super) fn no_token() -> ApiError {
    ApiError::new(
        ErrorCode::Unauthenticated,
        "there is no token; run `contrail login`, or send `Authorization: Bearer TOKEN`",
    )
}
