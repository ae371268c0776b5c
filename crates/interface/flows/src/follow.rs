//! The rounds of queries that take a flow through the services.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use contrail_api::{Direction, Fate};
use contrail_query::sets::{Block, Rows};
use contrail_query::{Grain, Observed, Query, Range, Selector, Term};
use contrail_recording::identities;
use contrail_views::Ends;

use crate::crossing::Crossings;
use crate::flow::{Flow, Parts, union, without};
use crate::side_by_side::side_by_side;
use crate::{Error, FLOW_BYTES_MAX, Scope, Service, Site, near_side};

/// A value that a service reads, changes and stores again for each request crosses twice for each.
const ROUNDS_MAX: usize = 256;
/// For one query. The engine takes five times as many, but a replay tests each event against them.
const TERMS_MAX: usize = 4096;

/// A query for the service with this index.
struct Step {
    service: usize,
    query: Query,
}

/// `first_query` is the scope's [first query](Scope::first_query).
pub fn follow<S: Site>(site: &S, scope: &Scope, mut first_query: Query) -> Result<Flow, S::Error> {
    if let Some(inputs) = scope.inputs_asked {
        first_query.sources.terms.retain_mut(|term| {
            term.events.last = term.events.last.min(inputs.saturating_sub(1));
            term.events.first < inputs
        });
    }
    let (mut crossings, mut parts) = (Crossings::new(site, scope), Parts::default());
    let (policy, mut steps) = (scope.policy, vec![Step { service: 0, query: first_query }]);
    // The far side's bytes that have had their turn to cross.
    let mut reached = BTreeMap::<usize, Vec<Range>>::new();
    // The services whose expired parts the flow may go on in.
    let mut needs_expired = BTreeSet::new();
    for round in 1.. {
        let (is_about_outputs, mut arrivals) =
            (steps[0].query.observed == Observed::Outputs, Parts::default());
        let held = parts.memory_bytes()
            + reached.values().map(|runs| size_of_val(&runs[..]) as u64).sum::<u64>();
        for (service, ends) in ask(site, scope, &steps, held)? {
            let (near, far) = match (scope.direction, ends.into_runs()) {
                (Direction::Sinks, (sources, sinks)) => (sources, sinks),
                (Direction::Sources, (sources, sinks)) => (sinks, sources),
            };
            if is_about_outputs {
                parts.add(service, Fate::Entered, None, &near);
            }
            let earlier = reached.entry(service).or_default();
            let new = without(&far, earlier);
            *earlier = union(earlier, &new);
            match round < ROUNDS_MAX {
                true => crossings.cross(service, new, &mut parts, &mut arrivals)?,
                false => parts.add(service, Fate::NotFollowed, None, &new),
            }
        }
        // This comes after the answers, which have waited for the graphs.
        for Step { service, query } in &steps {
            let Service { recording, gaps, counts, .. } = scope.services[*service];
            let clipped = || counts.map_or_else(|| query.clone(), |counts| counts.clip(query));
            if gaps.expired_before.is_some()
                && !needs_expired.contains(service)
                && site.may_have_expired_sources(recording, &clipped())?
            {
                needs_expired.insert(*service);
            }
        }
        steps.clear();
        for (key, runs) in arrivals.into_runs() {
            parts.add(key.service, Fate::Entered, None, &runs);
            for terms in terms_for(site, scope, key.service, &runs)?.chunks(TERMS_MAX) {
                let [near, far] =
                    [terms.into(), vec![scope.far_term()]].map(|terms| Selector { terms });
                let [sources, sinks] =
                    if scope.direction == Direction::Sinks { [near, far] } else { [far, near] };
                let query = Query { sources, sinks, policy, ..Query::default() };
                steps.push(Step { service: key.service, query });
            }
        }
        if steps.is_empty() {
            break;
        }
    }
    let mut flow = Flow::of(scope, parts.into_runs());
    flow.set_gaps(scope, |service| needs_expired.contains(&service));
    Ok(flow)
}

pub(crate) fn hold<S: Site>(site: &S, bytes: u64) -> Result<(), S::Error> {
    if bytes > FLOW_BYTES_MAX { Err(Error::TooLarge.into()) } else { site.hold(bytes) }
}

/// The ends of the steps' answers, by service. `held` is the memory that the flow takes already.
fn ask<S: Site>(
    site: &S,
    scope: &Scope,
    steps: &[Step],
    held: u64,
) -> Result<BTreeMap<usize, Ends>, S::Error> {
    let all = Mutex::new(BTreeMap::<usize, Ends>::new());
    side_by_side(steps, site.queries_at_once(), |Step { service, query }| {
        let Service { recording, counts, .. } = scope.services[*service];
        let query = counts.map_or_else(|| query.clone(), |counts| counts.clip(query));
        site.answer(recording, &query, &mut |block: &Block| {
            let rows = Rows::unpack(block).map_err(Error::from)?;
            let mut all = all.lock().expect("no holder panics");
            all.entry(*service).or_default().add_rows(&rows);
            hold(site, held + all.values().map(Ends::memory_bytes).sum::<u64>())
        })
    })?;
    Ok(all.into_inner().expect("no holder panics"))
}

/// Selects exactly these positions of the near side.
fn terms_for<S: Site>(
    site: &S,
    scope: &Scope,
    service: usize,
    runs: &[Range],
) -> Result<Vec<Term>, S::Error> {
    let (recording, mut terms) = (scope.open(site, service)?, Vec::<Term>::new());
    for event in recording.events_among(near_side(scope.direction), Grain::Byte, runs) {
        let event = event?;
        let (number, whole) = (event.number.0, identities(&event, Grain::Byte));
        for run in whole.clip(runs) {
            let within = Range { first: run.first - whole.first, last: run.last - whole.first };
            let bytes = if run == whole { Range::ALL } else { within };
            match terms.last_mut() {
                Some(last) if last.bytes == bytes && last.events.last + 1 == number => {
                    last.events.last = number;
                }
                _ => terms.push(Term { events: Range::only(number), bytes, ..Term::EVERYTHING }),
            }
        }
        if size_of_val(&terms[..]) as u64 > FLOW_BYTES_MAX {
            return Err(Error::TooLarge.into());
        }
    }
    Ok(terms)
}
