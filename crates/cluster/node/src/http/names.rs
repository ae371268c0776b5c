//! Recordings' names in requests.

use contrail_api::{
    ApiError, Big, Newcomer, Readable, RecordingFilter, RecordingList, SavedRecording, Token,
};
use contrail_query::Range;
use contrail_recording::RecordingId;

use super::recordings::parse;
use crate::lists::{RunWindow, Runs};
use crate::quota::Permit;
use crate::rollbacks::EtcdCheck;
use crate::service::Service;

/// See [`contrail_api::Named::later_runs`]. Admission adds it to a request below a recording.
#[derive(Clone, Copy)]
pub(super) struct LaterRuns(pub(super) Option<Range>);

/// `wanted` is an ID, the start of one, a name, or `NAME@TIME`. Only claims that the token may read
/// are looked at, and the caller must still check its access to the recording, as for any ID.
pub(super) async fn resolve(
    service: &dyn Service,
    token: &Token,
    wanted: &str,
) -> Result<RecordingId, ApiError> {
    Ok(resolve_with_later_runs(service, token, wanted).await?.0)
}

pub(super) async fn resolve_with_later_runs(
    service: &dyn Service,
    token: &Token,
    wanted: &str,
) -> Result<(RecordingId, LaterRuns), ApiError> {
    if let Ok(id) = wanted.parse() {
        return Ok((id, LaterRuns(None)));
    }
    let newcomers = &newcomers(service, token).await?;
    let list = |filter: RecordingFilter| async move {
        let fitting = newcomers.iter().filter(|it| filter.fits_newcomer(it)).cloned().collect();
        let recordings = claims(service, token, filter).await?;
        let newcomers = unsaved(fitting, &recordings);
        Ok::<_, ApiError>(RecordingList { recordings, newcomers, next: None })
    };
    let readable = Readable::find(wanted, list).await?;
    // An etcd that has gone back would give an older length, or none.
    service.check_etcd(EtcdCheck::Fresh).await?;
    let named = match readable.resolve(&token.user, wanted) {
        Ok(named) => named,
        Err(unknown) => return service.check_all_entered().await.and(Err(unknown)),
    };
    Ok((parse("recording ID", &named.claim.id)?, LaterRuns(named.later_runs)))
}

/// Those that fit, and that the token may read. The caller must check etcd afterwards.
pub(super) async fn claims(
    service: &dyn Service,
    token: &Token,
    filter: RecordingFilter,
) -> Result<Vec<SavedRecording>, ApiError> {
    let _turn = turn_to_list(service, token).await?;
    Ok(service.recordings(token, &filter).await?.recordings)
}

/// For a question about many runs: some that the token may read, and all its newcomers.
pub(super) async fn runs(
    service: &dyn Service,
    token: &Token,
    window: &RunWindow<'_>,
) -> Result<(Runs, Vec<Newcomer>), ApiError> {
    // In this order, a run whose first save comes in between is in both lists, and not in neither.
    let newcomers = newcomers(service, token).await?;
    let turn = turn_to_list(service, token).await?;
    let runs = service.runs(token, window).await?;
    drop(turn);
    // An etcd that has gone back may lack a recording, or have a reader who has been removed.
    service.check_etcd(EtcdCheck::Fresh).await?;
    let newcomers = unsaved(newcomers, &runs.claims);
    Ok((runs, newcomers))
}

/// A list may have every claim, which takes tens of megabytes.
pub(super) async fn turn_to_list(service: &dyn Service, token: &Token) -> Result<Permit, ApiError> {
    let turn = service.quotas().lists.empty_permit(&token.user);
    turn.resize(1).await.map(|()| turn)
}

/// Read them before the claims, and then drop those that are [no longer](unsaved).
pub(super) async fn newcomers(
    service: &dyn Service,
    token: &Token,
) -> Result<Vec<Newcomer>, ApiError> {
    let nanoseconds = |milliseconds: u64| Big(milliseconds.saturating_mul(1_000_000));
    let newcomers = service.newcomers(token).await?.into_iter().map(|newcomer| Newcomer {
        claim: newcomer.upload.to_string(),
        name: newcomer.label.name,
        owner: Some(newcomer.label.owner).filter(|owner| !owner.is_empty()),
        labels: newcomer.label.tags,
        started: nanoseconds(newcomer.started_unix_milliseconds),
        over_by: newcomer.over_by.map(Big),
        stands_for_others: newcomer.stands_for_others,
    });
    Ok(newcomers.collect())
}

pub(super) fn unsaved(mut newcomers: Vec<Newcomer>, saved: &[SavedRecording]) -> Vec<Newcomer> {
    newcomers.retain(|newcomer| saved.iter().all(|claim| claim.claim != newcomer.claim));
    newcomers
}
