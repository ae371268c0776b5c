//! Choosing the recordings, and their lengths, that a new query across services may look into.

use std::collections::HashMap;
use std::sync::Arc;

use contrail_api::{
    Across, ApiError, Direction, KnownSpan, LengthCounts, Newcomer, QueryStatus, RecordingFilter,
    SAVES_POLL_PERIOD, SAVES_WAIT_MAX, SavedRecording, Token, times_between, unix_nanoseconds,
};
use contrail_flows::{Demand, Scope, latest_time_asked};
use contrail_query::{Query, Range};
use tokio::time::{Instant, sleep};

use super::extract::{Caller, malformed};
use super::names;
use super::recordings::parse;
use super::views::Turn;
use crate::access::Subject;
use crate::lists::RunWindow;
use crate::queries::{Question, SavedAcross, flow_error};
use crate::service::{Service, unreadable};

/// What the user may read and has chosen, at one moment.
#[derive(Clone)]
struct Runs {
    /// The run that is asked about, at the length that the flow is to go through.
    own: (SavedRecording, KnownSpan),
    others: Vec<(SavedRecording, KnownSpan)>,
    /// The times of those that have saved nothing yet.
    newcomers: Vec<Range>,
}

/// A repeat chooses nothing, and so neither waits nor depends on what has become of the recordings.
pub(super) async fn submit(
    service: &dyn Service,
    token: &Token,
    key: &[u8],
    question: Question,
    asked: Across,
) -> Result<QueryStatus, ApiError> {
    let find_repeat = || service.find_repeated_flow(token, key, &question, &asked);
    if let Some(status) = find_repeat().await? {
        return Ok(status);
    }
    match widen(service, token, question.clone(), asked.clone()).await {
        Ok(question) => service.submit(token, key, question).await,
        // An earlier try may have been saved meanwhile.
        Err(refusal) => find_repeat().await?.ok_or(refusal),
    }
}

/// Fixes the lengths, once the runs that are still saving have saved the time that is asked about.
async fn widen(
    service: &dyn Service,
    token: &Token,
    question: Question,
    asked: Across,
) -> Result<Question, ApiError> {
    let (asked_at, deadline) = (unix_nanoseconds(), Instant::now() + SAVES_WAIT_MAX);
    let start = service.describe(token, question.recording).await?;
    let (direction, events) = (asked.direction, KnownSpan::of_claim(&start, &[]).events);
    let times = times_between(asked.from, asked.to, events).map_err(malformed)?;
    let times = contrail_api::with_clock_lead(times, start.facts.clock_lead.unwrap_or_default().0);
    let demand = Demand { direction, times, asked_at };
    let scope_with = |own, others| {
        Scope::new(direction, question.query.policy, times, own, others).map_err(flow_error)
    };
    let alone = scope_with(contrail_flows::Service::new(question.recording, events), Vec::new())?;
    let query = alone.first_query(question.query.clone()).map_err(flow_error)?;

    let own_claims = service.claims_holding(Subject::Recording(question.recording)).await?;
    let any = RecordingFilter::default();
    let list_runs = || async {
        let (runs, newcomers) = names::runs(service, token, &RunWindow::all(&any)).await?;
        Runs::among(runs.claims, newcomers, &start, &own_claims, &query, &asked)
    };
    let when_asked = list_runs().await?;
    let mut runs = when_asked.clone();
    let when_asked =
        HashMap::<_, _>::from_iter(when_asked.all().map(|(it, span)| (&it.claim, *span)));
    let earlier = |claim: &SavedRecording| when_asked.get(&claim.claim).copied();
    let any_lags = |runs: &Runs, sink: u64| {
        let mut needed = runs.all().skip((direction == Direction::Sources).into());
        needed.any(|(claim, span)| demand.must_wait_for(*span, earlier(claim), sink))
            || runs.newcomers.iter().any(|&times| demand.must_wait_for_newcomer(times, sink))
    };
    if any_lags(&runs, events.last) {
        let sink = latest_time(service, token, &question).await?;
        while any_lags(&runs, sink) && Instant::now() < deadline {
            sleep(SAVES_POLL_PERIOD).await;
            runs = list_runs().await?;
        }
    }
    let (mut services, mut held) = (Vec::new(), HashMap::new());
    for (claim, span) in runs.all() {
        let found = demand.service(parse("recording ID", &claim.id)?, *span, earlier(claim));
        let counts = found.can_grow.then(|| LengthCounts::from(&claim.facts));
        services.push(contrail_flows::Service { counts, ..found });
        held.insert(found.recording, &claim.claim);
    }
    let own = services.remove(0);
    let mut scope = scope_with(own, services)?.with_newcomers(&runs.newcomers);
    scope = scope.with_outside(&asked.outside).with_outside(service.outside_networks());
    if own.recording != question.recording {
        scope = scope.asked_about_shorter_length(start.facts.inputs.0);
        // A fresh length is kept only if somebody uses it. Those of the others are, once the flow reaches them.
        _ = service.authorize(token, Subject::Recording(own.recording)).await;
    }

    let claims = scope.recordings().map(|id| parse("claim", held[&id]));
    let claims = claims.collect::<Result<_, _>>()?;
    let across = SavedAcross::new(asked, scope, claims);
    Ok(Question { query, across: Some(Arc::new(across)), ..question })
}

impl Runs {
    /// `start` is the length that is asked about, and `own_claims` are those that hold it.
    fn among(
        recordings: Vec<SavedRecording>,
        newcomers: Vec<Newcomer>,
        start: &SavedRecording,
        own_claims: &[String],
        query: &Query,
        asked: &Across,
    ) -> Result<Runs, ApiError> {
        let (names, labels) = (asked.names.clone(), asked.labels.clone());
        let filter = RecordingFilter { names, labels, ..RecordingFilter::default() };
        let newcomers = newcomers.iter().filter(|it| filter.fits_newcomer(it));
        let newcomers = Vec::from_iter(newcomers.map(Newcomer::times));
        let mut others = filter.runs_among(recordings.clone());
        let has_chosen = asked.names.is_some() || asked.labels.is_some();
        if has_chosen && others.is_empty() && newcomers.is_empty() {
            return Err(malformed("no recording that you may read has those names and labels"));
        }
        // Another length of the query's own run would be a rival for each of its connections.
        others.retain(|(claim, _)| !own_claims.contains(&claim.claim));

        let own = recordings.iter().filter(|it| own_claims.contains(&it.claim));
        let newest = own.cloned().map(SavedRecording::freshest);
        let newest =
            newest.max_by_key(|it| (it.facts.instructions.0, it.saved_until.map(|it| it.0)));
        let own = newest
            .filter(|it| asked.direction == Direction::Sinks && has_sources(it, start, query));
        let own = own.unwrap_or_else(|| SavedRecording { saved_until: None, ..start.clone() });
        let span = KnownSpan::of_claim(&own, &recordings);
        Ok(Runs { own: (own, span), others, newcomers })
    }

    fn all(&self) -> impl Iterator<Item = &(SavedRecording, KnownSpan)> {
        [&self.own].into_iter().chain(&self.others)
    }
}

/// Whether a `later` length of a run still has all the inputs that the query selects in an `earlier` one.
fn has_sources(later: &SavedRecording, earlier: &SavedRecording, query: &Query) -> bool {
    let [kept, was_kept] = [later, earlier].map(|it| it.facts.kept_from.map_or(0, |it| it.input.0));
    later.facts.instructions.0 >= earlier.facts.instructions.0
        && query.sources.terms.iter().all(|term| term.events.first.max(was_kept) >= kept)
}

async fn latest_time(
    service: &dyn Service,
    token: &Token,
    question: &Question,
) -> Result<u64, ApiError> {
    let turn = Turn::wait(service, Caller(token.clone())).await?;
    let recording = turn.open(service, &question.recording.to_string()).await?;
    let query = question.query.clone();
    let find = move || latest_time_asked(&recording, &query).map_err(unreadable);
    Ok(turn.make(service, question.recording, find).await?.0)
}
