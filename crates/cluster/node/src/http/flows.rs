//! Reading a query that goes across services.
//!
//! Such a query looks only into recordings that its user could read when it was asked, so it can tell
//! nothing of any other. Whoever reads it, be that another user, must be allowed each recording that it has reached,
//! and each of those gets an entry in the audit log.
//!
//! Its legs are stored, and outlive the recordings as any stored answer does. The right to a length that
//! has expired is the right to its run. Events can be listed only from recordings that are still there.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use contrail_api::{
    AnswerEvents, ApiError, Big, ErrorCode, FlowRequest, FlowSummary, Note, PolicyNote, SinkRange,
    Token,
};
use contrail_engine::QueryId;
use contrail_flows::{Chosen, Flow, Outline, SiftedPart};
use contrail_peers::Piece;
use contrail_recording::RecordingId;
use contrail_views::Sifting;
use futures::future::try_join_all;
use tokio::runtime::Handle;
use utoipa_axum::routes;

use super::admission::Allowance;
use super::audit::AuditNote;
use super::extract::{Caller, Parameters, Path, malformed};
use super::outdated_clients::ClientKind;
use super::queries::parse_id;
use super::recordings::refusal;
use super::views::{Closed, Turn};
use super::{Shared, SharedRoutes};
use crate::access::Subject;
use crate::queries::{SavedAcross, flow_error};
use crate::service::{Service, unreadable};

/// What a run takes in a response, while that is made.
const RUN_JSON_BYTES: u64 = 48;

/// One request for a view of a flow.
pub(super) struct FlowReader<'a> {
    pub(super) service: &'a dyn Service,
    pub(super) id: QueryId,
    pub(super) token: Token,
    pub(super) allowance: Allowance,
    pub(super) audit: AuditNote,
}

/// One of a flow's recordings, of which its reader may be told.
struct Allowed {
    /// `None` if its run has been deleted.
    name: Option<String>,
    /// Only what the flow has stored is left of it.
    is_gone: bool,
}

/// Lets a view's errors be of both kinds.
struct ViewError(ApiError);

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(query_flow))
}

/// Where the flow of a query with `across` went, and where it leaves what is recorded. It waits for
/// the query to end.
#[utoipa::path(get, path = "/v1/queries/{id}/flow", tag = "queries",
    params(("id" = String, Path), FlowRequest),
    responses((status = OK, body = FlowSummary), (status = "default", body = ApiError)))]
async fn query_flow(
    State(service): Shared,
    Caller(token): Caller,
    allowance: Allowance,
    Extension(audit): Extension<AuditNote>,
    Path(id): Path<String>,
    client: ClientKind,
    Parameters(FlowRequest { parts }): Parameters<FlowRequest>,
) -> Result<Json<FlowSummary>, ApiError> {
    client.check_reads_flows()?;
    let id = parse_id(&id)?;
    let across = service.across_of(id).await?;
    let across = across.ok_or_else(|| malformed("this query does not go across services"))?;
    let reader = FlowReader { service: &*service, id, token, allowance, audit };
    let blocks = reader.await_blocks().await?;
    let turn = Turn::wait(&*service, Caller(reader.token.clone())).await?;
    let (flow, mut outline) = parse_flow(across.clone(), blocks).await?;
    reader.name_recordings(&across, &flow, &mut outline).await?;
    let has_parts = parts == Some(true);
    if has_parts {
        let runs = flow.parts.iter().map(|part| part.runs.len() as u64).sum::<u64>();
        reader.allowance.reserve(runs * RUN_JSON_BYTES).await?;
    }
    let saved = across.clone();
    let view = move |flow: Flow| {
        let parts = if has_parts { flow.parts_for_api() } else { Vec::new() };
        Ok(FlowSummary { parts, ..flow.summary(&saved.scope, outline) })
    };
    reader.view(turn, &across, flow, view).await
}

/// For the routes that take an answer for rows of its query's one recording.
pub(super) async fn refuse_a_flow(service: &dyn Service, id: QueryId) -> Result<(), ApiError> {
    match service.across_of(id).await? {
        Some(_) => Err(malformed(
            "this query goes across services; `contrail flow` reads it, as do its routes `flow` and `events`",
        )),
        None => Ok(()),
    }
}

impl FlowReader<'_> {
    pub(super) async fn events(
        self,
        across: Arc<SavedAcross>,
        chosen: Chosen,
        mut sifting: Sifting,
        takes_partial: bool,
    ) -> Result<Json<AnswerEvents>, ApiError> {
        let blocks = self.await_blocks().await?;
        let turn = Turn::wait(self.service, Caller(self.token.clone())).await?;
        let (flow, mut outline) = parse_flow(across.clone(), blocks).await?;
        let gone = self.name_recordings(&across, &flow, &mut outline).await?;
        let mut recordings = HashMap::<RecordingId, Closed>::new();
        for id in flow.recordings_with(chosen) {
            if gone.contains(&id) {
                self.service.check_not_expired(id).await?;
                return Err(refusal(contrail_catalog::Error::UnknownRecording(id)));
            }
            recordings.insert(id, turn.open_and_close(self.service, &id.to_string()).await?);
        }
        let (policy, names, runtime) =
            (across.scope.policy(), outline.recordings, Handle::current());
        let opened = Vec::from_iter(recordings.keys().copied());
        let view = move |flow: Flow| {
            let _within_the_runtime = runtime.enter();
            let open = |id| recordings[&id].open().map_err(ViewError);
            sifting.deadline = Some(super::investigation::sifting_deadline());
            let mut listed = Vec::new();
            let list = |SiftedPart { recording, name, mut involved, sifting }: SiftedPart<'_>| {
                if let Some(&(last, _)) = listed.get(sifting.limit - 1) {
                    involved.listed.retain(|it| sifting.rank(it) < last);
                }
                let ranks = involved.listed.iter().map(|it| sifting.rank(it));
                let excerpts = involved.excerpts(&recording, chosen.side, &sifting)?;
                listed.extend(ranks.zip(excerpts.into_iter().map(|it| it.of(name))));
                listed.sort_unstable_by_key(|&(rank, _)| rank);
                listed.truncate(sifting.limit);
                Ok(())
            };
            let totals = flow.sift(chosen, &sifting, &names, open, list)?;
            Ok(AnswerEvents {
                note: PolicyNote::new(policy, names.first().and_then(|it| it.kept_from)),
                events: Big(totals.events),
                nearly_all: false,
                backward: false,
                unselected: None,
                matching: Big(totals.matching),
                unknown_peers: Big(totals.unknown_peers),
                skipped: Big(totals.skipped),
                listed: listed.into_iter().map(|(_, excerpt)| excerpt).collect(),
                groups: totals.groups,
                cut_short: totals.cut_short || !(takes_partial || flow.is_complete()),
            })
        };
        let made = self.view(turn, &across, flow, view).await;
        if made.as_ref().is_err_and(|error| error.code != ErrorCode::Forbidden) {
            // One that has gone meanwhile must not pass for damaged.
            for id in opened {
                if let Err(unknown) = self.service.check_exists(id).await {
                    return self.service.check_not_expired(id).await.and(Err(unknown));
                }
            }
        }
        made
    }

    /// For what a query that is done tells of its work. It does nothing unless that goes across services.
    pub(super) async fn check_rights(&self) -> Result<(), ApiError> {
        let check = async {
            let Some(across) = self.service.across_of(self.id).await? else { return Ok(()) };
            let flow = parse_flow(across.clone(), self.await_blocks().await?).await?.0;
            self.confirm_rights(&across, &flow.recordings[1..]).await
        };
        match check.await {
            // Its status is then the only place that can say why.
            Err(error) if error.code == ErrorCode::AnswerLost && self.is_its_user().await? => {
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Checks the right to each, and gives it its present name. Returns those that are gone.
    async fn name_recordings(
        &self,
        across: &SavedAcross,
        flow: &Flow,
        outline: &mut Outline,
    ) -> Result<Vec<RecordingId>, ApiError> {
        let check = |&id: &RecordingId| async move {
            let outcome = self.check_access(across, id).await;
            if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Forbidden) {
                self.log_read(across, id, StatusCode::FORBIDDEN).await?;
            }
            outcome.map(|allowed| (id, allowed))
        };
        let (checked, mut gone) =
            (try_join_all(flow.recordings.iter().map(check)).await?, Vec::new());
        for ((id, allowed), stored) in checked.into_iter().zip(&mut outline.recordings) {
            stored.name = allowed.name.unwrap_or_else(|| id.to_string());
            gone.extend(allowed.is_gone.then_some(id));
        }
        Ok(gone)
    }

    async fn view<T: Send + 'static>(
        &self,
        turn: Turn,
        across: &SavedAcross,
        flow: Flow,
        view: impl FnOnce(Flow) -> Result<T, ViewError> + Send + 'static,
    ) -> Result<Json<T>, ApiError> {
        // The request's own entry is about the first.
        let (first, others) = (flow.recordings[0], flow.recordings[1..].to_vec());
        let entries = others.iter().map(|&id| self.log_read(across, id, StatusCode::OK));
        let made = turn.make(self.service, first, move || view(flow).map_err(|error| error.0));
        let (_, made) = tokio::try_join!(try_join_all(entries), made)?;
        // A view can take long, and only the right to the first is watched meanwhile.
        self.confirm_rights(across, &others).await.map(|()| made)
    }

    async fn await_blocks(&self) -> Result<Vec<u8>, ApiError> {
        let FlowReader { service, id, token, allowance, .. } = self;
        let (memory, right) =
            (service.quotas().open_stream(&token.user)?, allowance.recording.clone());
        let mut pieces = service.results(token, right, *id, SinkRange::default(), memory).await?;
        let mut blocks = Vec::new();
        loop {
            match pieces.next().await {
                Piece::Rows(block) => {
                    allowance.reserve((blocks.len() + block.bytes().len()) as u64).await?;
                    blocks.extend_from_slice(block.bytes());
                }
                Piece::Note(Note::Progress(_)) => {}
                Piece::AllRows(_) | Piece::Note(Note::End(_)) => return Ok(blocks),
                Piece::Note(Note::Error(error)) => return Err(error),
            }
        }
    }

    async fn check_access(
        &self,
        across: &SavedAcross,
        id: RecordingId,
    ) -> Result<Allowed, ApiError> {
        let is_absent = |code| matches!(code, ErrorCode::Forbidden | ErrorCode::UnknownRecording);
        let allowed = match (self.service.describe(&self.token, id).await, across.claim_on(id)) {
            (Err(error), Some(claim)) if is_absent(error.code) => {
                let run = self.service.describe_claim(&self.token, claim).await;
                run.map(|run| Allowed { name: run.map(|run| run.name), is_gone: true })
            }
            (found, _) => found.map(|claim| Allowed { name: Some(claim.name), is_gone: false }),
        };
        let reason =
            "the flow reached a recording that you may not read; have it shared, or ask again";
        let refusal = || ApiError::new(ErrorCode::Forbidden, reason);
        match allowed {
            // Nobody can say any more who might have read one that has been deleted.
            Ok(Allowed { name: None, .. }) if !self.is_its_user().await? => Err(refusal()),
            Err(error) if is_absent(error.code) => Err(refusal()),
            outcome => outcome,
        }
    }

    /// An administrator counts as that.
    async fn is_its_user(&self) -> Result<bool, ApiError> {
        Ok(self.token.administrator || self.service.status(self.id).await?.user == self.token.user)
    }

    /// It costs nothing for a right that the node remembers.
    async fn confirm_rights(
        &self,
        across: &SavedAcross,
        recordings: &[RecordingId],
    ) -> Result<(), ApiError> {
        let confirm = |&id: &RecordingId| async move {
            match self.service.authorize(&self.token, Subject::Recording(id)).await {
                Ok(_) => Ok(()),
                Err(_) => self.check_access(across, id).await.map(drop),
            }
        };
        try_join_all(recordings.iter().map(confirm)).await.map(drop)
    }

    async fn log_read(
        &self,
        across: &SavedAcross,
        id: RecordingId,
        status: StatusCode,
    ) -> Result<(), ApiError> {
        self.audit.add_read_of(self.service, id, across.claim_on(id), status).await
    }
}

async fn parse_flow(
    across: Arc<SavedAcross>,
    blocks: Vec<u8>,
) -> Result<(Flow, Outline), ApiError> {
    let flow = tokio::task::spawn_blocking(move || Flow::from_blocks(&across.scope, &blocks)).await;
    let flow = flow.map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
    flow.map_err(|error| flow_error(error.into()))
}

impl From<contrail_recording::Error> for ViewError {
    fn from(error: contrail_recording::Error) -> ViewError {
        ViewError(unreadable(error))
    }
}
