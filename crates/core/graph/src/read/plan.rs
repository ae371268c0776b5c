//! Chooses a query's strategy and cuts its sinks into parts, from the manifest alone.

use contrail_machine::Span;
use contrail_query::{Grain, Observed, Policy, Query};
use serde::{Deserialize, Serialize};

use super::held::cut_before;
use crate::{
    Manifest,
    events::{INPUTS, OUTPUTS},
    keys::Run,
    manifest::{Kind, Segment, Skeleton},
};

/// Up to this many events are a narrow selection.
const FEW_EVENTS: u64 = 16;
/// At the byte grain, up to this many bytes of sinks are.
const FEW_SINK_BYTES: u64 = 1 << 14;
/// Going forward pays if the sources' share of the inputs is this many times less than the sinks'
/// share of the outputs.
const FORWARD_ADVANTAGE: f64 = 8.0;
/// It does not pay if looking up the sources costs more than this part of one core's share of the rows.
const LOOKING_UP_DIVISOR: u64 = 4;
/// A part of a forward query has at least this many times as many rows as the work that it repeats.
const REPEATED_WORK_DIVISOR: u64 = 2;
/// The history that a scan crosses is at most this many times as large as its own rows and unions.
/// More parts would end hardly sooner, and each would cost as much again.
const REPEATED_HISTORY_FACTOR: f64 = 3.0;
/// A stored byte of rows costs so much more if all of its inputs are sources, since it ends up in the answer.
const ALL_SOURCES_SURCHARGE: f64 = 1.5;
/// Following running totals reads a skeleton, and then a few times as much of the index.
const FOLLOWING_BYTES_PER_SKELETON_BYTE: u64 = 4;
/// A part is worth starting for this many stored bytes of graph.
const LEAST_PART_BYTES: u64 = 64 << 10;
/// Each part reads the history of its running totals again, so a core gets more than one only if
/// they would be larger than this.
const LARGE_PART_BYTES: u64 = 128 << 20;
const MOST_PARTS_PER_CORE: u64 = 4;
/// The sizes of the first parts, in 64ths of the size of the others.
const FIRST_PARTS: [u64; 2] = [4, 16];
const WHOLE_PART: u64 = 64;
/// A question about more of the state than this is spread over many cores by its own passes.
const STATE_BYTES_MAX: u64 = 1 << 22;
/// Searching a stored byte of changes takes about as long as logging this many instructions.
const INSTRUCTIONS_PER_CHANGES_BYTE: u64 = 3;
/// A question's one task may cost this many times what each core of its own passes would, and
/// always so many instructions. It still saves nearly all of their CPU time.
const QUESTION_COST_FACTOR: u64 = 2;
const QUESTION_INSTRUCTIONS_MIN: u64 = 1 << 31;

/// Where a selector's events lie, and about how many they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Covers the call of every selected event.
    pub span: Span,
    pub events: u64,
    pub bytes: u64,
}

/// A range of a query's sinks, and how to find their rows. Every choice gives the same rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Output positions. At the event grain, an event belongs to the part that has its first byte.
    pub positions: std::ops::Range<u64>,
    pub strategy: Strategy,
    /// They cover the selected events. For a question, `sinks` is the span that it replays.
    pub sources: Span,
    pub sinks: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    /// Reads the rows of the sinks, and then their ancestors.
    Backward,
    /// Reads the ancestors of all the sinks at once, and then their rows. It goes backward after all
    /// if the graph turns out too dense.
    Scan,
    /// Finds the descendants of the sources through the index, and reads only the rows with those.
    /// It goes backward after all if they turn out too many.
    Forward,
}

/// The part of a graph that can matter to a query.
struct Scope<'a> {
    /// Of its sources, and of its sinks.
    spans: [Span; 2],
    /// The output positions of the segments that have its sinks.
    hull: Run,
    /// For each of those segments, its [`stretch`].
    stretches: Vec<(Run, u64)>,
    /// From the first source to the last sink.
    history: &'a [Segment],
    manifest: &'a Manifest,
}

impl Strategy {
    pub const ALL: [Strategy; 3] = [Strategy::Backward, Strategy::Scan, Strategy::Forward];
}

/// Returns at least one part. The parts' texts, one after another, are the canonical answer.
pub fn plan(
    manifest: &Manifest,
    query: &Query,
    sources: Extent,
    sinks: Extent,
    cores: u32,
) -> Vec<Part> {
    let scope = Scope::new(manifest, sources, sinks);
    let (cost, has_few_sinks) = (scope.cost(), has_few_sinks(query, sinks));
    let share = |extent: Extent, side: usize| share_of(manifest, extent, side);
    let cores = u64::from(cores.max(1));
    // Every part of a forward query looks up the sources, and finds their lasting descendants.
    let index = manifest.index_bytes();
    let looking_up = (index as f64 * share(sources, INPUTS)) as u64;
    let goes_forward = !has_few_sinks
        && share(sources, INPUTS) * FORWARD_ADVANTAGE < share(sinks, OUTPUTS)
        && looking_up <= LEAST_PART_BYTES.max(cost / cores / LOOKING_UP_DIVISOR);
    let history = scope.history.iter();
    let for_sinks = match query.grain {
        Grain::Event => sinks.events / FEW_EVENTS,
        Grain::Byte => (sinks.events / FEW_EVENTS).max(sinks.bytes / FEW_SINK_BYTES),
    };
    let (strategy, most) = if goes_forward {
        let repeated = looking_up + history.map(cost_of_following).sum::<u64>();
        let most = 1 + cost / (REPEATED_WORK_DIVISOR * repeated).max(1);
        (Strategy::Forward, (sources.events / FEW_EVENTS).min(most).min(cores))
    } else if has_few_sinks || history.clone().any(|segment| segment.is_dense) {
        (Strategy::Backward, for_sinks)
    } else {
        let share = share(sources, INPUTS);
        let repeated = scope.cost_of_crossing(share);
        let own = cost as f64 * (1.0 + ALL_SOURCES_SURCHARGE * share);
        let most = (1.0 + REPEATED_HISTORY_FACTOR * own / repeated.max(1) as f64) as u64;
        // A second round of parts that leaves cores idle takes as long as a full one.
        (Strategy::Scan, for_sinks.min(if most > cores { most / cores * cores } else { most }))
    };
    let most_for_cores = cores * (cost / LARGE_PART_BYTES / cores).clamp(1, MOST_PARTS_PER_CORE);
    let count =
        most.min(most_for_cores).min((cost / LEAST_PART_BYTES).max(sinks.bytes / FEW_SINK_BYTES));

    let first = if count > 1 && !goes_forward { &FIRST_PARTS[..] } else { &[] };
    let sizes = first.iter().copied().chain(std::iter::repeat_n(WHOLE_PART, count.max(1) as usize));
    scope.parts(&Vec::from_iter(sizes), strategy)
}

/// The parts that find a query's ends without making its rows. `None` if the rows would cost less, as they
/// do if either end is narrow.
pub fn plan_ends(
    manifest: &Manifest,
    query: &Query,
    sources: Extent,
    sinks: Extent,
    cores: u32,
) -> Option<Vec<Part>> {
    let scope = Scope::new(manifest, sources, sinks);
    let is_dense = query.policy == Policy::Index || scope.history.iter().any(|it| it.is_dense);
    let goes_forward =
        plan(manifest, query, sources, sinks, cores)[0].strategy == Strategy::Forward;
    if has_few_sinks(query, sinks) || goes_forward && (!is_dense || sources.events <= FEW_EVENTS) {
        return None;
    }
    let share = share_of(manifest, sources, INPUTS);
    let repeated = scope.cost_of_crossing(share);
    // It crosses the history twice, and its rows only once.
    let own = scope.cost() as f64 * (1.0 + share);
    let most = 1.0 + REPEATED_HISTORY_FACTOR * own / (2 * repeated).max(1) as f64;
    let count = (most as u64).min(cores.into()).min(scope.cost() / LEAST_PART_BYTES).max(1);
    Some(scope.parts(&vec![WHOLE_PART; count as usize], Strategy::Scan))
}

/// About how many stored bytes of the graph end up in the answer, if sources and sinks are spread evenly.
pub fn bytes_to_answer(manifest: &Manifest, sources: Extent, sinks: Extent) -> u64 {
    let scope = Scope::new(manifest, sources, sinks);
    let positions: u64 = scope.stretches.iter().map(|(positions, _)| positions.len()).sum();
    let own = scale(scope.cost(), sinks.bytes.min(positions), positions);
    (own as f64 * share_of(manifest, sources, INPUTS)) as u64
}

impl<'a> Scope<'a> {
    fn new(manifest: &'a Manifest, sources: Extent, sinks: Extent) -> Scope<'a> {
        // No output has a source that came after it.
        let span = Span { start: sinks.span.start.max(sources.span.start), end: sinks.span.end };
        let overlapping = |span: Span| {
            let first = manifest.segments.partition_point(|it| it.span.end <= span.start);
            let later = &manifest.segments[first..];
            &later[..later.partition_point(|it| !span.is_empty() && it.span.start < span.end)]
        };
        let positions = overlapping(span).iter().map(|it| it.positions(OUTPUTS));
        Scope {
            spans: [sources.span, sinks.span],
            hull: positions.reduce(Run::hull).unwrap_or_default(),
            stretches: overlapping(span).iter().map(|segment| stretch(segment, span)).collect(),
            history: overlapping(Span { start: sources.span.start, end: span.end }),
            manifest,
        }
    }

    /// What the last part reads of the history, if the sources are this `share` of the inputs.
    fn cost_of_crossing(&self, share: f64) -> u64 {
        let Some(oldest) = self.history.first() else { return 0 };
        let first = self.manifest.segments.partition_point(|it| it.span.end <= oldest.span.start);
        let end = (first + self.history.len()).min(self.manifest.segments.len());
        let layers = self.manifest.layers_before(first, end - 1..end).into_iter();
        layers.map(|at| cost_of_crossing(self.manifest.layer(at), share)).sum()
    }

    /// Of all its rows.
    fn cost(&self) -> u64 {
        self.stretches.iter().map(|&(_, cost)| cost).sum()
    }

    /// At least one. Their costs are in proportion to `sizes`.
    fn parts(&self, sizes: &[u64], strategy: Strategy) -> Vec<Part> {
        let (mut cuts, [sources, sinks]) = (vec![self.hull.start], self.spans);
        cuts.extend(cut(&self.stretches, sizes));
        cuts.push(self.hull.end);
        cuts.dedup();
        cuts.resize(cuts.len().max(2), self.hull.end);
        let part = |cuts: &[u64]| Part { positions: cuts[0]..cuts[1], strategy, sources, sinks };
        cuts.windows(2).map(part).collect()
    }
}

fn has_few_sinks(query: &Query, sinks: Extent) -> bool {
    sinks.events <= FEW_EVENTS && (query.grain == Grain::Event || sinks.bytes <= FEW_SINK_BYTES)
}

/// Of all bytes on its side of the run.
fn share_of(manifest: &Manifest, extent: Extent, side: usize) -> f64 {
    let all = manifest.segments.last().map_or(0, |last| last.positions(side).end);
    (extent.bytes as f64 / all.max(1) as f64).min(1.0)
}

/// The one part of a question about the state or about branches. Its task replays the run from a cut
/// to the sinks, and asks what is [`held`](super::held) there. `None` if the graph lacks the names for that,
/// or the question's own passes would be much quicker on so many cores.
pub fn plan_question(
    manifest: &Manifest,
    observed: &Observed,
    sources: Extent,
    sinks: Extent,
    cores: u32,
) -> Option<Part> {
    let start = cut_before(manifest, observed.lead_in()).filter(|&cut| cut > sources.span.start)?;
    let (replayed, spared) = (Span { start, ..sinks.span }, Span { end: start, ..sources.span });
    let history = manifest.segments.iter().filter(|segment| segment.span.overlaps(spared));
    let changes: u64 = history.filter_map(|it| it.changes).map(|it| u64::from(it.len)).sum();
    let own_share = (spared.len() + replayed.len()) / u64::from(cores.max(1));
    let cost_max = (QUESTION_COST_FACTOR * own_share).max(QUESTION_INSTRUCTIONS_MIN);
    let pays = replayed.len() + INSTRUCTIONS_PER_CHANGES_BYTE * changes <= cost_max
        && (sinks.bytes <= STATE_BYTES_MAX || matches!(observed, Observed::Branches { .. }));
    let (sources, strategy) = (sources.span, Strategy::Backward);
    pays.then_some(Part { positions: 0..1, strategy, sources, sinks: replayed })
}

/// About which of a segment's outputs lie in `span`, and what they cost, if they are spread evenly.
fn stretch(segment: &Segment, span: Span) -> (Run, u64) {
    let positions = segment.positions(OUTPUTS);
    let [start, end] = [span.start, span.end].map(|moment| {
        let passed = moment.clamp(segment.span.start, segment.span.end).0 - segment.span.start.0;
        positions.start + scale(positions.len(), passed, segment.span.len())
    });
    (Run { start, end }, cost_of(segment, Run { start, end }))
}

/// About how many stored bytes of a segment are read to go backward from some of its outputs.
pub(super) fn cost_of(segment: &Segment, positions: Run) -> u64 {
    let stored: u64 = Kind::ALL.iter().map(|&kind| segment.stream(kind).bytes).sum();
    match positions.is_empty() || segment.stream(Kind::Rows).blocks == 0 {
        true => 0,
        false => scale(stored, positions.len(), segment.positions(OUTPUTS).len()),
    }
}

/// About how many stored bytes are read to follow running totals forward across a segment.
fn cost_of_following(segment: &Segment) -> u64 {
    match segment.skeleton {
        Skeleton::Omitted => segment.stream(Kind::Lasting).bytes,
        skeleton => FOLLOWING_BYTES_PER_SKELETON_BYTE * skeleton.bytes(),
    }
}

/// About how many stored bytes of a segment a scan reads, if the segment comes before its rows and the
/// sources are this `share` of the inputs. Covers spare it lists, but few blocks of unions.
fn cost_of_crossing(segment: &Segment, share: f64) -> u64 {
    let lists = if segment.lists_last { segment.stream(Kind::Lists).bytes } else { 0 };
    segment.skeleton.bytes() + segment.stream(Kind::Lasting).bytes + (lists as f64 * share) as u64
}

/// The positions between parts whose costs are in proportion to `sizes`.
fn cut(stretches: &[(Run, u64)], sizes: &[u64]) -> Vec<u64> {
    let (cost, size) = (stretches.iter().map(|&(_, cost)| cost).sum(), sizes.iter().sum());
    let (mut cuts, mut rest, mut passed_cost, mut passed_size) = (Vec::new(), stretches, 0, 0);
    for part in &sizes[..sizes.len() - 1] {
        passed_size += part;
        let wanted = scale(cost, passed_size, size);
        while let [(_, cost), later @ ..] = rest
            && passed_cost + cost <= wanted
        {
            (passed_cost, rest) = (passed_cost + cost, later);
        }
        let within =
            |&(run, cost): &(Run, u64)| run.start + scale(run.len(), wanted - passed_cost, cost);
        cuts.extend(rest.first().map(within));
    }
    cuts
}

fn scale(value: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(value) * u128::from(numerator) / u128::from(denominator.max(1))) as u64
}
