//! The claims that a request asks for, out of the node's [index](Index) of the catalog.
//!
//! The API's filters decide what fits. This only spares them the claims that cannot, without copying those.

use std::collections::BTreeMap;

use contrail_api::{ApiError, ErrorCode, RecordingFilter, RecordingList, SavedRecording, Token};
use contrail_catalog::{Claim, Entry, Index, ListPlace};
use contrail_query::Range;
use contrail_recording::Ending;

use crate::Node;
use crate::http::recordings::refusal;

const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

/// Some of the runs that may fit a filter, in the order of their [places](RunPlace).
pub(crate) struct RunWindow<'a> {
    pub(crate) filter: &'a RecordingFilter,
    pub(crate) first: RunPlace,
    pub(crate) most: usize,
    /// For the start of a search. It then also gets the unfinished runs that were heard from since this time, and the
    /// run with the earliest event.
    pub(crate) heard_since: Option<u64>,
}

/// When a run began, in nanoseconds, and its claim. It stays as it is while the run saves, grows and expires.
pub(crate) type RunPlace = (u64, String);

#[derive(Default)]
pub(crate) struct Runs {
    /// Those of the window, and all that [`RecordingFilter::runs_among`] needs beside them. The oldest come first.
    pub(crate) claims: Vec<SavedRecording>,
    /// Where the next window begins.
    pub(crate) next: Option<RunPlace>,
    /// How many claims may fit from there on.
    pub(crate) beyond: usize,
}

impl RunWindow<'_> {
    pub(crate) fn all(filter: &RecordingFilter) -> RunWindow<'_> {
        RunWindow { filter, first: RunPlace::default(), most: usize::MAX, heard_since: None }
    }
}

impl Node {
    pub(crate) async fn list_claims(
        &self,
        token: &Token,
        filter: &RecordingFilter,
    ) -> Result<RecordingList, ApiError> {
        if let Some(digits) = &filter.id {
            let mut claims = self.lengths_beginning(token, digits).await?;
            claims.retain(|claim| filter.fits(claim));
            return Ok(claims.into());
        }
        let start = filter.start.as_deref().map_or(Ok((0, 0)), parse_place)?;
        let limit = filter.limit.map_or(usize::MAX, |limit| limit as usize);
        let list = |index: &Index| {
            let claims: Box<dyn Iterator<Item = Claim>> = match &filter.of {
                Some(word) => {
                    let mut found = Vec::from_iter(index.going_by(word));
                    found.sort_by_key(|claim| claim.place());
                    Box::new(found.into_iter().filter(|claim| claim.place() >= start))
                }
                None => Box::new(index.listed_from(start)),
            };
            let shown = (claims.filter(|&claim| self.is_chosen(token, filter, claim)))
                .map(|claim| (claim.place(), self.access.show(claim.entry())));
            let mut fitting = shown.filter(|(_, claim)| filter.fits(claim));
            let recordings = fitting.by_ref().take(limit).map(|(_, claim)| claim).collect();
            let next = fitting.next().map(|((time, number), _)| format!("{time}.{number}"));
            RecordingList { recordings, newcomers: Vec::new(), next }
        };
        self.storage.catalog.read_index(list).await.map_err(refusal)
    }

    async fn lengths_beginning(
        &self,
        token: &Token,
        digits: &str,
    ) -> Result<Vec<SavedRecording>, ApiError> {
        let lengths = self.storage.catalog.lengths_beginning(digits).await.map_err(refusal)?;
        let show = |index: &Index| {
            let at_length = |(folder, length)| {
                let claim =
                    index.claim(folder).filter(|it| self.access.lets_in(token, it.label))?;
                Some(self.access.show(Entry { length, lasting: None, ..claim.entry() }))
            };
            lengths.into_iter().filter_map(at_length).collect()
        };
        self.storage.catalog.read_index(show).await.map_err(refusal)
    }

    pub(crate) async fn runs_in(
        &self,
        token: &Token,
        window: &RunWindow<'_>,
    ) -> Result<Runs, ApiError> {
        let RunWindow { filter, first, most, heard_since } = window;
        let select = |index: &Index| {
            let (mut runs, mut wanted, mut earliest) = (Runs::default(), Vec::new(), None);
            let claims = index.started_from(first.0 / NANOSECONDS_PER_MILLISECOND);
            let claims = claims.skip_while(|&claim| place_of(claim) < *first);
            let mut inside = 0;
            for claim in claims.filter(|&claim| self.is_chosen(token, filter, claim)) {
                if let Some((time, _)) = claim.newest.times.filter(|_| heard_since.is_some())
                    && earliest.is_none_or(|(least, _)| time < least)
                {
                    earliest = Some((time, claim));
                }
                if !may_have_run_in(claim, filter.times()) {
                    continue;
                }
                let is_inside = inside < *most;
                inside += usize::from(is_inside);
                if !is_inside {
                    runs.next.get_or_insert_with(|| place_of(claim));
                    runs.beyond += 1;
                }
                let is_heard = |since| is_unfinished(claim) && claim.heard_at() >= since;
                wanted.extend((is_inside || heard_since.is_some_and(is_heard)).then_some(claim));
            }
            wanted.extend(earliest.map(|(_, claim)| claim));
            let claims = with_kin(index, wanted).filter(|it| self.access.lets_in(token, it.label));
            Runs { claims: claims.map(|claim| self.access.show(claim.entry())).collect(), ..runs }
        };
        self.storage.catalog.read_index(select).await.map_err(refusal)
    }

    fn is_chosen(&self, token: &Token, filter: &RecordingFilter, claim: Claim) -> bool {
        let has_names = filter.names.is_some() || filter.labels.is_some();
        let names = || [&*claim.label.name, claim.requested_name()];
        (!has_names || filter.fits_names_and_labels(&names(), &claim.label.tags))
            && self.access.lets_in(token, claim.label)
    }
}

/// Adds the other claims on their newest lengths, since one speaks for all of those, and the namesakes of the
/// unfinished runs. The oldest come first.
fn with_kin<'a>(index: &'a Index, claims: Vec<Claim<'a>>) -> impl Iterator<Item = Claim<'a>> {
    let ids = BTreeMap::from_iter(claims.iter().map(|claim| (claim.newest.id.0, claim.newest.id)));
    let claims = Vec::from_iter(ids.into_values().flat_map(|id| index.ending_at(id)));
    let unfinished = claims.iter().filter(|&&claim| is_unfinished(claim));
    let names = std::collections::BTreeSet::from_iter(unfinished.map(|it| it.requested_name()));
    let namesakes = names
        .into_iter()
        .flat_map(|name| index.going_by(name).filter(move |claim| claim.requested_name() == name));
    let all = claims.iter().copied().chain(namesakes);
    BTreeMap::from_iter(all.map(|claim| ((claim.place(), claim.folder), claim))).into_values()
}

/// False only if the run neither has an event in these `times`, nor can lack one.
fn may_have_run_in(claim: Claim, times: Range) -> bool {
    let (facts, events) = (&claim.newest.facts, claim.newest.times);
    let end = match is_unfinished(claim) {
        true => claim.over_by().filter(|&time| time > claim.heard_at()),
        false => events.map(|(_, last)| last),
    };
    let start = events.filter(|_| facts.start.is_zero()).map(|(first, _)| first);
    end.is_none_or(|end| end >= times.first)
        && start.is_none_or(|start| start <= times.last.saturating_add(facts.clock_lead))
}

fn is_unfinished(claim: Claim) -> bool {
    claim.newest.facts.end == Ending::CutShort
}

fn place_of(claim: Claim) -> RunPlace {
    (claim.label.started().saturating_mul(NANOSECONDS_PER_MILLISECOND), claim.folder.to_string())
}

fn parse_place(text: &str) -> Result<ListPlace, ApiError> {
    let parse = |(time, number): (&str, &str)| time.parse().ok().zip(number.parse().ok());
    text.split_once('.').and_then(parse).ok_or_else(|| {
        ApiError::new(ErrorCode::MalformedRequest, "`start` must be the `next` of an earlier page")
    })
}
