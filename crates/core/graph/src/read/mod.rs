//! Answers queries from a linked graph, at both grains and in both directions, with no recording.
//!
//! [`plan`] cuts a query into parts, and [`answer`] writes one. A part is a pure function of the
//! graph and the query, so it can be tried again anywhere.

mod ancestors;
mod dense;
mod descendants;
mod ends;
mod event_starts;
mod expired;
mod gather;
mod grouped;
mod held;
mod join;
pub(crate) mod marks;
mod node_map;
mod pieces;
mod plan;
pub(crate) mod probe;
mod route;
mod rows;
mod scan;
mod selection;
mod sets;
pub(crate) mod store;
mod users;
mod values;

use std::{io, ops::Range, rc::Rc};

use contrail_machine::Span;
use contrail_query::{Grain, Observed, Policy, Query};
pub use expired::draws_on_expired;
pub use held::{Held, held};
pub use pieces::answer_on_threads;
pub use plan::{Extent, Part, Strategy, bytes_to_answer, plan, plan_ends, plan_question};
pub use route::{Holders, Route, Stay, holders, route};

use self::{
    rows::Rows,
    selection::Selection,
    store::{Effort, Store, Table},
    values::{NodeValues, Values},
};
use crate::{
    Error, Manifest, Objects,
    events::{INPUTS, OUTPUTS},
    keys::{LISTS, Run},
    manifest::Kind,
    records::Mesh,
};

/// Larger batches share no more work, and their indexes would not fit in 32 bits.
const MOST_BATCH_BYTES: usize = 256 << 20;

/// The memory that a part may use.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub bytes: usize,
    pub if_short: IfShort,
}

/// When a part fails with [`Error::WantsMemory`], in place of turning to a much slower method.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfShort {
    CarryOn,
    /// Only if the sources' descendants do not fit. Then the part would have to go backward from
    /// all of its sinks, and a query of one part is sooner answered by a replay on many cores.
    AskForDescendants,
    /// Also if the ancestors that it gathers from the index do not fit, or take more than so many bytes.
    AskBeyond(usize),
}

/// All that one part knows so far.
struct Reader<'a> {
    store: Store<'a>,
    grain: Grain,
    policy: Policy,
    sources: Selection<'a>,
    sinks: Selection<'a>,
    /// Going forward, the selected input positions. Then `nodes` has every node that holds any.
    source_positions: Option<Rc<[Run]>>,
    values: Values,
    nodes: NodeValues,
    /// The most that a batch of rows, or of a sweep's inputs, may take.
    batch_bytes: usize,
    /// The most that `values` and `nodes` should take.
    sets_bytes: usize,
    /// The most that a scan's history and sets should take. It has none of `values` and `nodes`.
    scan_bytes: usize,
    if_short: IfShort,
    /// What [`Reader::gather`] may spend on all batches.
    gathering: Option<Effort>,
}

impl<'a> Reader<'a> {
    /// The tables of this many segments are read together.
    const SEGMENTS_TOGETHER: usize = 64;

    /// The spans cover the selected events, and the segments `own` have the part's rows.
    fn new(
        manifest: &'a Manifest,
        query: &Query,
        [sources, sinks]: [Span; 2],
        own: Range<usize>,
        objects: &'a dyn Objects,
        budget: Budget,
    ) -> Result<Reader<'a>, Error> {
        let (sixteenth, grain) = (budget.bytes / 16, query.grain);
        let mut store = Store::new(manifest, objects, 2 * sixteenth);
        let (sources, sinks) = ((&query.sources, sources), (&query.sinks, sinks));
        Ok(Reader {
            sources: Selection::new(&mut store, INPUTS, sources, 0..own.end, grain, 3 * sixteenth)?,
            sinks: Selection::new(&mut store, OUTPUTS, sinks, own, grain, sixteenth / 2)?,
            store,
            grain,
            policy: query.policy,
            source_positions: None,
            values: Values::new(6 * sixteenth),
            nodes: NodeValues::default(),
            batch_bytes: (2 * sixteenth).min(MOST_BATCH_BYTES),
            sets_bytes: 6 * sixteenth,
            scan_bytes: 8 * sixteenth,
            if_short: budget.if_short,
            gathering: None,
        })
    }

    /// Nodes with lower numbers were made before the first source arrived.
    fn first_node_with_sources(&self) -> u64 {
        let segments = &self.store.manifest.segments;
        let first = self.sources.hull().among(segments, |segment| segment.positions(INPUTS)).next();
        first.map_or(LISTS, |at| segments[at].nodes.start)
    }

    /// The [layers](Manifest::layer) with all nodes that may hold a source, and that rows in the segments `own` may reach.
    fn history(&self, own: Range<usize>) -> Vec<usize> {
        let (manifest, floor) = (self.store.manifest, self.first_node_with_sources());
        manifest.layers_before(manifest.segments.partition_point(|it| it.nodes.end <= floor), own)
    }

    /// What may hold a source, unless that is most of the inputs before the end of the segments `own`.
    fn mesh(&self, own: &Range<usize>) -> Option<Mesh> {
        let last = self.store.manifest.segments[..own.end].last()?;
        let (all, inputs) = (Run::at(0, last.positions(INPUTS).end), self.sources.hull());
        let is_fine = 2 * inputs.len().min(all.end.saturating_sub(inputs.start)) < all.len();
        is_fine.then(|| Mesh { inputs, floor: self.first_node_with_sources() })
    }

    /// Most flows end in the segment where they began. So if the part starts from one segment, all of
    /// that segment's tables are read in the first round trip.
    fn prefetch_home_tables(&mut self, strategy: Strategy, positions: Run) -> Result<(), Error> {
        let homes = match strategy {
            Strategy::Backward | Strategy::Scan => {
                Vec::from_iter(self.sinks.segments(positions).take(2))
            }
            Strategy::Forward => Vec::from_iter(self.sources.segments(self.sources.hull()).take(2)),
        };
        let [segment] = homes[..] else { return Ok(()) };
        let events = [&self.sources, &self.sinks].map(|selection| selection.table(segment));
        let scans =
            strategy == Strategy::Backward || self.store.manifest.segments[segment].is_dense;
        let records =
            Kind::ALL.map(|kind| Table::Records { kind, segment }).into_iter().filter(|_| scans);
        self.store.prefetch_tables(events.into_iter().flatten().chain(records))
    }

    /// A part of a wide query begins and ends in the middle of segments. This reads what it first needs of both together.
    fn prefetch_ends(&mut self, positions: Run) -> Result<(), Error> {
        let ends = [positions.start, positions.end].map(|end| Run::at(end.saturating_sub(1), 1));
        let mut tables = Vec::new();
        for segment in ends.iter().flat_map(|&end| self.sinks.segments(end)) {
            tables.extend(self.sinks.table(segment));
            tables
                .extend([Kind::Transient, Kind::Rows].map(|kind| Table::Records { kind, segment }));
        }
        self.store.prefetch_tables(tables.into_iter())?;
        self.sinks.prefetch(&mut self.store, ends.into_iter())
    }

    fn forget_nodes(&mut self) {
        (self.values, self.nodes) = (Values::new(self.sets_bytes), NodeValues::default());
    }
}

/// Streams the rows, as blocks of [`contrail_query::sets`], of one part of a query whose sinks are outputs. The graph must be that
/// of the query's policy. If the query asks for its ends, the rows are the part's [share of those](ends::write).
///
/// After an error, what has been written is some of the first rows, and perhaps the start of another.
/// Memory stays near the budget unless the sets that one batch of rows needs at once take more.
pub fn answer(
    manifest: &Manifest,
    query: &Query,
    part: &Part,
    objects: &dyn Objects,
    budget: Budget,
    out: &mut dyn io::Write,
) -> Result<(), Error> {
    assert!(query.observed == Observed::Outputs, "a graph has no other sinks");
    if query.ends {
        return ends::write(manifest, query, part, objects, budget, out);
    }
    let planned = Run { start: part.positions.start, end: part.positions.end };
    let own = planned.among(&manifest.segments, |segment| segment.positions(OUTPUTS));
    let mut reader =
        Reader::new(manifest, query, [part.sources, part.sinks], own, objects, budget)?;
    if part.strategy == Strategy::Scan {
        reader.prefetch_ends(planned)?;
    }
    let start = reader.sinks.next_event_start(&mut reader.store, part.positions.start)?;
    let end = reader.sinks.next_event_start(&mut reader.store, part.positions.end)?;
    let mut positions = Run { start, end }.within(reader.sinks.hull());
    if positions.is_empty() || reader.sources.hull().is_empty() {
        return Ok(());
    }
    reader.prefetch_home_tables(part.strategy, positions)?;
    if part.strategy == Strategy::Scan {
        positions = reader.scan(positions, out)?;
        if positions.is_empty() {
            return Ok(());
        }
    }
    let is_first = positions.start == reader.sinks.hull().start;
    let mut rows = Rows::new(&mut reader, out, positions, is_first);
    if part.strategy != Strategy::Forward || !rows.add_descendants()? {
        rows.add_selected_blocks()?;
    }
    rows.finish()
}
