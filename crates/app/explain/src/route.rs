//! Finds a trail with the linked graph, and so without replaying the segments in which the value rests.
//!
//! The graph says which locations hold the value at each cut, and which segment filled each of them.
//! It does not say from which of the earlier ones. Where there is a choice, a replay of that segment does.

use std::collections::BTreeMap;

use contrail_engine::{
    Admission, Failure, GraphState, Inspection, InspectionError, Leg, Route, Site, Stay,
};
use contrail_machine::{Position, Span};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Inquiry,
    shadow::Location,
    stage::{Byte, FindOrigins},
};

#[derive(Serialize, Deserialize)]
pub(crate) struct FindRoute {
    manifest: String,
    manifest_bytes: u32,
    ends: [Position; 2],
}

pub(crate) enum Trail {
    NoFlow,
    /// There is no graph, or it does not say.
    Unknown,
    /// From the source's leg to the sink's.
    Found(Vec<Leg>),
}

/// By a segment and a location that it fills, or `None` for the sink: where the value was at its start.
type Origins = BTreeMap<(usize, Option<u32>), u32>;

impl Inspection for FindRoute {
    const NAME: &str = "find a route";
    type Finding = Route;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let route = site.route(&self.manifest, self.manifest_bytes, self.ends)?;
        site.report(&route)
    }
}

/// A graph that is damaged or out of reach costs only time.
pub(crate) async fn trail(inquiry: &Inquiry<'_>) -> Result<Trail, Error> {
    let Inquiry { engine, recording, subject, .. } = *inquiry;
    let Ok(Some(GraphState::Linked { manifest, manifest_bytes, .. })) =
        engine.graph(recording.id(), subject.policy).await
    else {
        return Ok(Trail::Unknown);
    };
    let position = |Byte { event, offset }| Position(event.position.0 + u64::from(offset));
    let ends = [subject.source, subject.sink].map(position);
    let request = [FindRoute { manifest, manifest_bytes, ends }];
    let route = async {
        engine
            .inspect(recording, subject.policy, &request, Admission::Ask)
            .await?
            .expect_next()
            .await
    };
    match route.await {
        Ok(Route::Found { spans, stays }) if is_well_formed(&spans, &stays) => {
            let origins = find_origins(inquiry, &spans, &stays).await?;
            Ok(walk_back(&spans, &stays, &origins).map_or(Trail::Unknown, Trail::Found))
        }
        Ok(Route::NoFlow) => Ok(Trail::NoFlow),
        Err(Failure::Busy) => Err(Failure::Busy.into()),
        Ok(_) | Err(_) => Ok(Trail::Unknown),
    }
}

/// An executor made them, and is not trusted.
fn is_well_formed(spans: &[Span], stays: &[Stay]) -> bool {
    let fits = |stay: &Stay| stay.filled_in < stay.lasts_until && stay.lasts_until < spans.len();
    !spans.is_empty() && stays.iter().all(fits)
}

/// For all segments at once, though the trail may not need each: one after another would take far longer.
async fn find_origins(
    inquiry: &Inquiry<'_>,
    spans: &[Span],
    stays: &[Stay],
) -> Result<Origins, Error> {
    let mut targets = BTreeMap::from([(spans.len() - 1, vec![None])]);
    for stay in stays {
        targets.entry(stay.filled_in).or_default().push(Some(stay.location));
    }
    // In the source's own segment, all comes from its call.
    targets.remove(&0);
    let (mut origins, mut open, mut requests) = (Origins::new(), Vec::new(), Vec::new());
    for (segment, targets) in targets {
        let holders = stays.iter().filter(|stay| holds_at_start(stay, segment));
        match Vec::from_iter(holders.map(|stay| Location(stay.location))) {
            only if only.len() == 1 => {
                origins.extend(targets.into_iter().map(|target| ((segment, target), only[0].0)));
            }
            from => {
                let to = targets.iter().map(|target| target.map(Location)).collect();
                requests.push(FindOrigins {
                    subject: inquiry.subject,
                    span: spans[segment],
                    from,
                    to,
                });
                open.push((segment, targets));
            }
        }
    }
    let mut findings = inquiry.inspect(&requests).await?;
    for (segment, targets) in open {
        let found = targets.into_iter().zip(findings.expect_next().await?);
        origins.extend(found.filter_map(|(target, origin)| Some(((segment, target), origin?.0))));
    }
    Ok(origins)
}

/// `None` if the replays and the graph disagree.
fn walk_back(spans: &[Span], stays: &[Stay], origins: &Origins) -> Option<Vec<Leg>> {
    let (mut legs, mut segment, mut to) = (Vec::new(), spans.len() - 1, None);
    while segment > 0 {
        let from = Some(*origins.get(&(segment, to))?);
        legs.push(Leg { span: spans[segment], from, to, rests: false });
        let is_origin = |stay: &&Stay| Some(stay.location) == from && holds_at_start(stay, segment);
        let filled_in = stays.iter().find(is_origin)?.filled_in;
        let rests = spans[filled_in + 1..segment].iter().rev();
        legs.extend(rests.map(|&span| Leg { span, from, to: from, rests: true }));
        (segment, to) = (filled_in, from);
    }
    legs.push(Leg { span: spans[0], from: None, to, rests: false });
    legs.reverse();
    Some(legs)
}

fn holds_at_start(stay: &Stay, segment: usize) -> bool {
    stay.filled_in < segment && segment <= stay.lasts_until
}
