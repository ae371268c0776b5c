//! Recordings' names in requests.

use contrail_api::{ApiError, Big, Newcomer, Readable, RecordingList, Token};
use contrail_recording::RecordingId;

use super::recordings::parse;
use crate::rollbacks::EtcdCheck;
use crate::service::Service;

/// `wanted` is an ID, the start of one, a name, or `NAME@TIME`. Only claims that the token may read
/// are looked at, and the caller must still check its access to the recording, as for any ID.
pub(super) async fn resolve(
    service: &dyn Service,
    token: &Token,
    wanted: &str,
) -> Result<RecordingId, ApiError> {
    if let Ok(id) = wanted.parse() {
        return Ok(id);
    }
    let turn = service.quotas().lists.empty_permit(&token.user);
    turn.resize(1).await?;
    let newest = service.recordings(token, None).await?;
    let by_digits = match RecordingId::may_begin_with(wanted) {
        true => service.recordings(token, Some(wanted)).await?,
        false => Vec::new(),
    };
    // An etcd that has gone back would give an older length, or none.
    service.check_etcd(EtcdCheck::Fresh).await?;
    let named = Readable { newest, by_digits }.resolve(&token.user, wanted)?;
    parse("recording ID", &named.claim.id)
}

/// The runs that the token may read, for a question about many.
pub(super) async fn readable(
    service: &dyn Service,
    token: &Token,
) -> Result<RecordingList, ApiError> {
    let turn = service.quotas().lists.empty_permit(&token.user);
    turn.resize(1).await?;
    let list = all_runs(service, token, None).await?;
    // An etcd that has gone back may lack a recording, or have a reader who has been removed.
    service.check_etcd(EtcdCheck::Fresh).await?;
    Ok(list)
}

/// The caller has a turn among the lists. With `digits`, claims come at the lengths whose IDs begin so.
pub(super) async fn all_runs(
    service: &dyn Service,
    token: &Token,
    digits: Option<&str>,
) -> Result<RecordingList, ApiError> {
    // In this order, a run whose first save comes in between is in both lists, and not in neither.
    let newcomers = service.newcomers(token).await?;
    let recordings = service.recordings(token, digits).await?;
    let nanoseconds = |milliseconds: u64| Big(milliseconds.saturating_mul(1_000_000));
    let newcomers = newcomers.into_iter().map(|newcomer| Newcomer {
        claim: newcomer.upload.to_string(),
        name: newcomer.label.name,
        labels: newcomer.label.tags,
        started: nanoseconds(newcomer.started_unix_milliseconds),
        over_by: newcomer.over_by.map(Big),
        stands_for_others: newcomer.stands_for_others,
    });
    let is_unsaved = |it: &Newcomer| recordings.iter().all(|saved| saved.claim != it.claim);
    Ok(RecordingList { newcomers: newcomers.filter(is_unsaved).collect(), recordings })
}
