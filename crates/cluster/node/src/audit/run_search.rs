//! Finding all IDs of a run. The catalog forgets those that are deleted or have expired, so they are
//! taken from the log itself: one pass finds the claims that have held the given ID, and a second finds
//! every ID that those claims have held.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use contrail_api::{ApiError, AuditFilter, AuditPage, AuditedAction, ErrorCode};
use moka::future::Cache;
use object_store::ObjectStore;
use tokio::sync::Mutex;

use super::layout;

/// After this, a request gets an empty page, and the next one goes on with the search.
const SEARCH_TIME_PER_PAGE: Duration = Duration::from_secs(5);
const SEARCHES_MAX: u64 = 8;
const SEARCH_KEPT_FOR: Duration = Duration::from_secs(300);

/// By the number with which a page's `next` begins. A node that lacks a search makes it again.
pub(super) struct RunSearches(Cache<(u64, String), Arc<Mutex<RunSearch>>>);

struct RunSearch {
    pass: Pass,
    /// How far the pass has come.
    position: Option<String>,
    claims: HashSet<String>,
    ids: HashSet<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Claims,
    Ids,
    Done,
}

impl RunSearches {
    pub(super) fn new() -> RunSearches {
        let searches = Cache::builder().max_capacity(SEARCHES_MAX).time_to_idle(SEARCH_KEPT_FOR);
        RunSearches(searches.eviction_policy(moka::policy::EvictionPolicy::lru()).build())
    }

    /// `if_unclaimed` is the outcome if neither the filter nor the log has a claim on the `recording`.
    pub(super) async fn page(
        &self,
        store: &dyn ObjectStore,
        recording: &str,
        filter: &AuditFilter,
        if_unclaimed: Result<(), ApiError>,
    ) -> Result<AuditPage, ApiError> {
        let (number, after) = match &filter.after {
            Some(next) => parse_next(next)?,
            None => (rand::random(), None),
        };
        let begin = async { Arc::new(RunSearch::new(recording, filter).into()) };
        let search = self.0.get_with((number, recording.into()), begin).await;
        let (mut search, began) = (search.lock().await, Instant::now());
        while search.pass != Pass::Done {
            if began.elapsed() > SEARCH_TIME_PER_PAGE {
                let next = Some(format!("{number}:{}", after.unwrap_or_default()));
                return Ok(AuditPage { entries: Vec::new(), next });
            }
            search.step(store).await?;
        }
        if search.claims.is_empty() {
            if_unclaimed?;
        }
        let of_any_run = AuditFilter { recording: None, claims: None, after, ..filter.clone() };
        let AuditPage { mut entries, next } = layout::read_page(store, &of_any_run).await?;
        entries.retain(|entry| search.has_id(&entry.action) || search.has_claim(&entry.action));
        Ok(AuditPage { entries, next: next.map(|position| format!("{number}:{position}")) })
    }
}

impl RunSearch {
    fn new(recording: &str, filter: &AuditFilter) -> RunSearch {
        let claims = filter.claims.iter().flat_map(|claims| claims.split(','));
        let claims = claims.filter(|claim| !claim.is_empty()).map(String::from).collect();
        RunSearch { pass: Pass::Claims, position: None, claims, ids: [recording.into()].into() }
    }

    async fn step(&mut self, store: &dyn ObjectStore) -> Result<(), ApiError> {
        let everything = AuditFilter { after: self.position.clone(), ..AuditFilter::default() };
        let page = layout::read_page(store, &everything).await?;
        for action in page.entries.into_iter().map(|entry| entry.action) {
            match self.pass {
                Pass::Claims if self.has_id(&action) => self.claims.extend(action.claims),
                Pass::Ids if self.has_claim(&action) => self.ids.extend(action.recording),
                _ => {}
            }
        }
        self.position = page.next;
        if self.position.is_none() {
            self.pass = if self.pass == Pass::Claims { Pass::Ids } else { Pass::Done };
        }
        Ok(())
    }

    fn has_id(&self, action: &AuditedAction) -> bool {
        action.recording.as_ref().is_some_and(|id| self.ids.contains(id))
    }

    fn has_claim(&self, action: &AuditedAction) -> bool {
        action.claims.iter().any(|claim| self.claims.contains(claim))
    }
}

/// The search's number, and the place in the log up to which its entries have been listed.
fn parse_next(next: &str) -> Result<(u64, Option<String>), ApiError> {
    let parts = next.split_once(':').and_then(|(number, rest)| Some((number.parse().ok()?, rest)));
    let (number, position) = parts.ok_or_else(|| {
        ApiError::new(ErrorCode::MalformedRequest, "`after` is not a `next` of this search")
    })?;
    Ok((number, (!position.is_empty()).then(|| position.into())))
}
