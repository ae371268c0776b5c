//! A selector applied to one side of the run. It reads only the events that it cannot do without.

use std::{ops::Range, rc::Rc};

use contrail_machine::Span;
use contrail_query::{Grain, Selector, Term};
use contrail_summary::{STEPS_AHEAD, prefetch};
use rustc_hash::FxHashMap;

use super::{
    event_starts::EventStarts,
    grouped::Grouped,
    join::Join,
    store::{Place, Store, Table},
};
use crate::{
    Error, Manifest,
    error::damaged,
    events::{self, CHANNELS, LENGTHS, Outline, TIMES},
    keys::{LISTS, Run, TIER_SHIFT, TIERS, append, normalize},
    manifest::EventBlock,
};

/// A position finds its chunk at once if the last look-up in the same region of this size did.
const REGION_SHIFT: u32 = 16;
const REGIONS: usize = 1 << 15;
/// Runs are sorted into about this many stretches of positions before they are identified.
const MOST_STRETCHES: usize = 2048;
/// How many foreseen columns before a missing one are read with it.
const BLOCKS_BEHIND: usize = 64;
/// The waits for memory of so many look-ups overlap, and what they fetch stays in the nearest cache.
const LOOK_UPS_TOGETHER: usize = 128;
const BATCH_RUNS: usize = 1 << 19;
/// A join reads the table of every segment, which fewer runs would not need.
const JOINED_RUNS_PER_SEGMENT_MIN: usize = 8;
/// A run in a batch, with its record and its place in the order of positions.
pub(super) const BYTES_PER_BATCH_RUN: usize = 64;
/// The same in a [`Join`].
const BYTES_PER_JOINED_RUN: usize = 40;
/// What [`EventStarts`] takes for four events.
const BYTES_PER_FOUR_EVENTS: u64 = 9;
const SEVERAL: u64 = (TIERS as u64) << TIER_SHIFT;

/// Runs of keys, in which each run of inputs has been replaced by what an answer calls it.
pub(super) struct Identified {
    /// A run with no selected input is empty. One from [`SEVERAL`] on gives a part of `more`.
    keys: Vec<Run>,
    more: Vec<Run>,
}

impl Identified {
    /// Its memory, for the next batch.
    pub(super) fn into_keys(self) -> Vec<Run> {
        self.keys
    }

    /// The runs of nodes, or of sources, that stand for the run at `index`.
    #[inline]
    pub(super) fn get(&self, index: usize) -> &[Run] {
        match &self.keys[index] {
            run if run.start >= SEVERAL => {
                &self.more[(run.start - SEVERAL) as usize..][..run.len() as usize]
            }
            run => &std::slice::from_ref(run)[..usize::from(!run.is_empty())],
        }
    }
}

pub(super) struct Selection<'a> {
    manifest: &'a Manifest,
    side: usize,
    grain: Grain,
    /// For each segment, the terms that may fit some of its events.
    terms: Vec<Terms>,
    /// Covers every selected position.
    hull: Run,
    /// Whether a run within the hull is its own answer.
    is_plain: bool,
    chunks: Vec<Chunk>,
    /// Indexes of `chunks`, by their first position and by region.
    by_start: FxHashMap<u64, u32>,
    by_region: Vec<u32>,
    /// The columns that the last [`Selection::prefetch`] foresaw, each after its first position.
    upcoming: Vec<(u64, Place)>,
    chunk_bytes: usize,
    budget_bytes: usize,
    /// Whether the chunks of all events that may be asked about fit in the budget.
    fits: bool,
    /// Where the segments end that will be asked about.
    segments_end: usize,
    join: Option<Join>,
}

#[derive(Clone)]
enum Terms {
    Nothing,
    Everything,
    Some(Rc<[Term]>),
}

/// What is known of a block of events, or of a whole segment whose events need not be read.
#[derive(Default)]
struct Chunk {
    positions: Run,
    is_all_selected: bool,
    /// If not all.
    selected: Vec<Run>,
    /// At the event grain, unless nothing is selected.
    events: Option<EventStarts>,
}

impl Terms {
    fn among(terms: &[Term], outline: &Outline) -> Terms {
        let terms = Vec::from_iter(terms.iter().copied().filter(|term| outline.may_fit(term)));
        match terms.iter().any(|term| outline.wholly_fits(term)) {
            true => Terms::Everything,
            false if terms.is_empty() => Terms::Nothing,
            false => Terms::Some(terms.into()),
        }
    }

    fn narrowed(&self, outline: &Outline) -> Terms {
        match self {
            Terms::Some(terms) => Terms::among(terms, outline),
            settled => settled.clone(),
        }
    }

    fn need_column(&self, column: usize, outline: &Outline, grain: Grain) -> bool {
        match self {
            Terms::Nothing => false,
            Terms::Everything => column == LENGTHS && grain == Grain::Event,
            Terms::Some(terms) => terms.iter().any(|term| outline.needs_column(column, term)),
        }
    }
}

impl<'a> Selection<'a> {
    /// `span` covers the selected events. Only the segments in `within` will be asked about.
    pub(super) fn new(
        store: &mut Store<'a>,
        side: usize,
        (selector, span): (&Selector, Span),
        within: Range<usize>,
        grain: Grain,
        budget_bytes: usize,
    ) -> Result<Selection<'a>, Error> {
        let manifest = store.manifest;
        let terms = manifest.segments.iter().map(|segment| match segment.span.overlaps(span) {
            true => Terms::among(&selector.terms, &segment.events[side].0),
            false => Terms::Nothing,
        });
        let mut terms = Vec::from_iter(terms);
        drop_unused_channels(store, side, within.clone(), &mut terms)?;
        let segments = || manifest.segments.iter().map(|it| it.positions(side)).zip(&terms);
        let selected = segments().filter(|(_, terms)| !matches!(terms, Terms::Nothing));
        let hull = selected.map(|(positions, _)| positions).reduce(Run::hull).unwrap_or_default();
        let is_plain = grain == Grain::Byte
            && segments()
                .all(|(run, terms)| !run.overlaps(hull) || matches!(terms, Terms::Everything));
        let asked = within.clone().filter(|&at| !matches!(terms[at], Terms::Nothing));
        let events: u64 = asked.map(|at| manifest.segments[at].events[side].0.numbers.len()).sum();
        let fits =
            grain == Grain::Byte || events / 4 * BYTES_PER_FOUR_EVENTS <= budget_bytes as u64;
        Ok(Selection {
            manifest,
            side,
            grain,
            terms,
            hull,
            is_plain,
            chunks: vec![Chunk::default()],
            by_start: FxHashMap::default(),
            by_region: vec![0; if is_plain { 0 } else { REGIONS }],
            upcoming: Vec::new(),
            chunk_bytes: 0,
            budget_bytes,
            fits,
            segments_end: within.end,
            join: None,
        })
    }

    pub(super) fn hull(&self) -> Run {
        self.hull
    }

    /// How many runs [`Selection::identify_all`] should be given at once, by a caller that has so many
    /// bytes for them. A few stay in the processor's cache. But if the events do not fit in memory
    /// each call reads them again, so more is better, and with a join the runs get the events' memory too.
    pub(super) fn batch_runs_max(&self, bytes: usize) -> usize {
        match self.join {
            Some(_) => (bytes + self.budget_bytes - self.chunk_bytes_max()) / BYTES_PER_JOINED_RUN,
            None if self.fits => BATCH_RUNS.min(bytes / BYTES_PER_BATCH_RUN),
            None => bytes / BYTES_PER_BATCH_RUN,
        }
    }

    fn chunk_bytes_max(&self) -> usize {
        self.budget_bytes / if self.join.is_some() { 8 } else { 1 }
    }

    /// The segments that may have selected positions within `run`.
    pub(super) fn segments(&self, run: Run) -> impl Iterator<Item = usize> {
        let (run, side) = (run.within(self.hull), self.side);
        let segments = run.among(&self.manifest.segments, |segment| segment.positions(side));
        segments.filter(move |&at| !run.is_empty() && !matches!(self.terms[at], Terms::Nothing))
    }

    /// The table that the selection needs of a segment, if any.
    pub(super) fn table(&self, segment: usize) -> Option<Table> {
        let outline = &self.manifest.segments[segment].events[self.side].0;
        let is_needed = self.terms[segment].need_column(LENGTHS, outline, self.grain);
        is_needed.then_some(Table::Events { side: self.side, segment })
    }

    /// The stretches of a segment that may have selected positions, judging by its table alone.
    pub(super) fn candidates(
        &self,
        store: &mut Store<'_>,
        segment: usize,
    ) -> Result<Vec<Run>, Error> {
        let Some(table) = self.table(segment) else {
            return Ok(vec![self.manifest.segments[segment].positions(self.side)]);
        };
        let blocks = store.event_table(table)?;
        let may_fit =
            |outline: &Outline| !matches!(self.terms[segment].narrowed(outline), Terms::Nothing);
        Ok(blocks
            .iter()
            .map(|block| block.outline)
            .filter(may_fit)
            .map(|it| it.positions)
            .collect())
    }

    /// Notes what visiting these runs in ascending order will need, so that it is read in batches.
    pub(super) fn prefetch(
        &mut self,
        store: &mut Store<'_>,
        runs: impl Iterator<Item = Run>,
    ) -> Result<(), Error> {
        if self.is_plain {
            return Ok(());
        }
        // A run that stays within the part of a region that has been noted adds nothing.
        let (mut noted, mut wanted) = (vec![Run::default(); REGIONS / 8], Vec::new());
        for run in runs.map(|run| run.within(self.hull)).filter(|run| !run.is_empty()) {
            let region = (run.start >> REGION_SHIFT) as usize;
            let noted = &mut noted[region % (REGIONS / 8)];
            if noted.is_empty() || (noted.start >> REGION_SHIFT) as usize != region {
                wanted.push(std::mem::replace(noted, run));
            }
            *noted = noted.hull(run);
        }
        wanted.extend(noted);
        wanted.retain(|run| !run.is_empty());
        normalize(&mut wanted);
        let segments = wanted.iter().flat_map(|&run| self.segments(run).map(move |at| (at, run)));
        let tables =
            Vec::from_iter(segments.filter_map(|(at, run)| Some((self.table(at)?, at, run))));
        store.prefetch_tables(tables.iter().map(|&(table, ..)| table))?;
        let mut places = Vec::new();
        for (table, segment, run) in tables {
            let blocks = store.event_table(table)?;
            for block in &blocks[run.among(&blocks, |block| block.outline.positions)] {
                let start = block.outline.positions.start;
                if places.last().is_none_or(|&(last, _)| last < start) {
                    let terms = self.terms[segment].narrowed(&block.outline);
                    places.extend(
                        self.columns(segment, block, &terms).map(|(_, place)| (start, place)),
                    );
                }
            }
        }
        self.upcoming = places;
        Ok(())
    }

    /// Does [`Selection::identify`] for each run of inputs among `keys`.
    ///
    /// Those whose events are not at hand are taken in order of position, so that each block of
    /// events is read once, however many blocks there are.
    pub(super) fn identify_all(
        &mut self,
        store: &mut Store<'_>,
        mut keys: Vec<Run>,
    ) -> Result<Identified, Error> {
        let (hull, mut more) = (self.hull, Vec::new());
        let mut missed = self.identify_at_once(&mut keys);
        let are_many = missed.len() > JOINED_RUNS_PER_SEGMENT_MIN * self.segments_end;
        if are_many && !self.fits && self.grain == Grain::Event {
            self.join(store)?.identify(store, &mut keys, &mut missed)?;
        }
        if !missed.is_empty() {
            self.prefetch(store, missed.iter().map(|&index| keys[index as usize]))?;
            let shift =
                (hull.len() / missed.len().clamp(1, MOST_STRETCHES) as u64).max(1).ilog2() + 1;
            let stretch = |index: u32| ((keys[index as usize].start - hull.start) >> shift) as u32;
            let inputs = missed.iter().map(|&index| (stretch(index), index));
            let order: Vec<u32> =
                Grouped::new((hull.len() >> shift) as usize + 1, inputs).into_items();
            let mut ids = Vec::new();
            for (step, &index) in order.iter().enumerate() {
                order.get(step + STEPS_AHEAD).inspect(|&&later| prefetch(&keys, later as usize));
                ids.clear();
                self.identify(store, keys[index as usize], &mut ids)?;
                keys[index as usize] = match ids[..] {
                    [] => Run::default(),
                    [only] => only,
                    _ => {
                        more.extend_from_slice(&ids);
                        Run::at(SEVERAL + (more.len() - ids.len()) as u64, ids.len() as u64)
                    }
                };
            }
        }
        Ok(Identified { keys, more })
    }

    fn join(&mut self, store: &mut Store<'_>) -> Result<&Join, Error> {
        if let Some(join) = self.join.take() {
            return Ok(self.join.insert(join));
        }
        let segments = self.segments(self.hull).take_while(|&at| at < self.segments_end);
        let tables = Vec::from_iter(segments.filter_map(|at| Some((at, self.table(at)?))));
        let mut blocks = Vec::new();
        for (index, &(segment, table)) in tables.iter().enumerate() {
            if !store.has_table(table) {
                store.prefetch_tables(tables[index..].iter().map(|&(_, table)| table))?;
            }
            for EventBlock { outline, columns } in store.event_table(table)?.iter() {
                if matches!(self.terms[segment].narrowed(outline), Terms::Everything) {
                    blocks.push((*outline, Place::in_segment(segment, columns[LENGTHS])));
                }
            }
        }
        Ok(self.join.insert(Join::new(blocks)))
    }

    /// Identifies each run of inputs that lies in a chunk which is wholly selected, and was the last used in its
    /// region. Returns the indexes of the others that may be selected.
    fn identify_at_once(&self, keys: &mut [Run]) -> Vec<u32> {
        let (mut missed, mut found) = (Vec::new(), Vec::with_capacity(LOOK_UPS_TOGETHER));
        for (first, keys) in
            (0..).step_by(LOOK_UPS_TOGETHER).zip(keys.chunks_mut(LOOK_UPS_TOGETHER))
        {
            for (index, run) in keys.iter_mut().enumerate().filter(|(_, run)| run.start < LISTS) {
                *run = run.within(self.hull);
                if run.is_empty() {
                    *run = Run::default();
                } else if !self.is_plain {
                    let region = (run.start >> REGION_SHIFT) as usize % REGIONS;
                    let chunk = &self.chunks[self.by_region[region] as usize];
                    if !(chunk.is_all_selected && chunk.positions.includes(*run)) {
                        missed.push((first + index) as u32);
                    } else if let Some(events) = &chunk.events {
                        events.prefetch_stretch(run.start);
                        found.push((index, events));
                    }
                }
            }
            found.iter().for_each(|&(index, events)| events.prefetch_starts(keys[index].start));
            found
                .drain(..)
                .for_each(|(index, events)| keys[index] = events.numbers_of(keys[index]));
        }
        missed
    }

    /// Visits the selected parts of `run` in order. At the event grain each lies within one event,
    /// and comes with that event's number.
    #[inline]
    pub(super) fn visit(
        &mut self,
        store: &mut Store<'_>,
        run: Run,
        mut visit: impl FnMut(Run, u64),
    ) -> Result<(), Error> {
        self.visit_parts(store, run, |chunk, mut part| {
            let Some(events) = &chunk.events else { return visit(part, 0) };
            let mut number = events.number_at(part.start);
            while !part.is_empty() {
                let end = events.end_of(number, part);
                visit(Run { start: part.start, end }, number);
                (part.start, number) = (end, number + 1);
            }
        })
    }

    /// Appends what an answer calls the selected parts of `run`: positions or event numbers.
    #[inline]
    pub(super) fn identify(
        &mut self,
        store: &mut Store<'_>,
        run: Run,
        ids: &mut Vec<Run>,
    ) -> Result<(), Error> {
        self.visit_parts(store, run, |chunk, mut part| {
            if let Some(events) = &chunk.events {
                part = events.numbers_of(part);
            }
            append(ids, part);
        })
    }

    pub(super) fn selects_any(&mut self, store: &mut Store<'_>, run: Run) -> Result<bool, Error> {
        let mut any = false;
        self.visit_parts(store, run, |_, _| any = true).map(|()| any)
    }

    /// `position`, or the end of the event that it is in the middle of, if that might be selected.
    pub(super) fn next_event_start(
        &mut self,
        store: &mut Store<'_>,
        position: u64,
    ) -> Result<u64, Error> {
        let starts = self
            .manifest
            .segments
            .binary_search_by_key(&position, |it| it.positions(self.side).start);
        if self.grain == Grain::Byte || starts.is_ok() || !self.hull.contains(position) {
            return Ok(position);
        }
        let chunk = self.chunk_at(store, position - 1)?;
        let rest = Run { start: position - 1, end: chunk.positions.end };
        Ok(chunk.events.as_ref().map_or(position, |it| it.end_of(it.number_at(rest.start), rest)))
    }

    #[inline]
    fn visit_parts(
        &mut self,
        store: &mut Store<'_>,
        run: Run,
        mut visit: impl FnMut(&Chunk, Run),
    ) -> Result<(), Error> {
        let mut run = run.within(self.hull);
        if self.is_plain && !run.is_empty() {
            visit(&self.chunks[0], run);
            return Ok(());
        }
        while !run.is_empty() {
            let chunk = self.chunk_at(store, run.start)?;
            if chunk.is_all_selected {
                visit(chunk, run.within(chunk.positions));
            } else {
                let first = chunk.selected.partition_point(|part| part.end <= run.start);
                let parts = chunk.selected[first..].iter().take_while(|part| part.start < run.end);
                parts.for_each(|part| visit(chunk, part.within(run)));
            }
            run.start = chunk.positions.end;
        }
        Ok(())
    }

    #[inline]
    fn chunk_at(&mut self, store: &mut Store<'_>, position: u64) -> Result<&Chunk, Error> {
        let region = (position >> REGION_SHIFT) as usize % REGIONS;
        if !self.chunks[self.by_region[region] as usize].positions.contains(position) {
            self.by_region[region] = self.find_chunk(store, position)?;
        }
        Ok(&self.chunks[self.by_region[region] as usize])
    }

    #[cold]
    fn find_chunk(&mut self, store: &mut Store<'_>, position: u64) -> Result<u32, Error> {
        let (segments, side) = (&self.manifest.segments, self.side);
        let segment = segments.partition_point(|segment| segment.positions(side).end <= position);
        let mut block = None;
        if let Some(table) = self.table(segment) {
            let blocks = store.event_table(table)?;
            let index = blocks.partition_point(|block| block.outline.positions.end <= position);
            block = Some(*blocks.get(index).ok_or_else(|| damaged("an event is missing"))?);
        }
        let positions = block.map_or(segments[segment].positions(side), |it| it.outline.positions);
        if let Some(&index) = self.by_start.get(&positions.start) {
            return Ok(index);
        }
        let chunk = match (&block, &self.terms[segment]) {
            (Some(block), _) => self.load(store, segment, block)?,
            (None, Terms::Nothing) => Chunk { positions, ..Chunk::default() },
            (None, _) => Chunk { positions, is_all_selected: true, ..Chunk::default() },
        };
        if self.chunk_bytes > self.chunk_bytes_max() {
            self.chunks.truncate(1);
            self.by_start.clear();
            self.by_region.fill(0);
            (self.chunk_bytes, self.fits) = (0, false);
        }
        self.chunk_bytes += chunk.bytes();
        self.by_start.insert(positions.start, self.chunks.len() as u32);
        self.chunks.push(chunk);
        Ok(self.chunks.len() as u32 - 1)
    }

    fn columns(
        &self,
        segment: usize,
        block: &EventBlock,
        terms: &Terms,
    ) -> impl Iterator<Item = (usize, Place)> {
        let needed = (0..3).filter(|&column| terms.need_column(column, &block.outline, self.grain));
        needed.map(move |column| (column, Place::in_segment(segment, block.columns[column])))
    }

    fn load(
        &self,
        store: &mut Store<'_>,
        segment: usize,
        block: &EventBlock,
    ) -> Result<Chunk, Error> {
        let (outline, terms) = (&block.outline, self.terms[segment].narrowed(&block.outline));
        let (needed, places): (Vec<_>, Vec<_>) = self.columns(segment, block, &terms).unzip();
        if places.iter().any(|place| !store.has(place)) {
            // Runs are visited only roughly in order, so the blocks just before this one come last.
            let (earlier, later) = self
                .upcoming
                .split_at(self.upcoming.partition_point(|it| it.0 < outline.positions.start));
            let upcoming = later.iter().chain(earlier.iter().rev().take(BLOCKS_BEHIND));
            let upcoming = upcoming.filter(|(start, _)| !self.by_start.contains_key(start));
            store.prefetch(places.iter().copied().chain(upcoming.map(|&(_, place)| place)))?;
        }
        let mut columns = <[Vec<u64>; 3]>::default();
        for (index, &column) in needed.iter().enumerate() {
            columns[column] = events::decode(outline, column, &store.first_of(&places[index..])?)?;
        }
        let mut chunk = Chunk { positions: outline.positions, ..Chunk::default() };
        match terms {
            Terms::Nothing => {}
            Terms::Everything => chunk.is_all_selected = true,
            Terms::Some(terms) => chunk.selected = select(outline, &terms, &columns),
        }
        if self.grain == Grain::Event && (chunk.is_all_selected || !chunk.selected.is_empty()) {
            chunk.events = Some(EventStarts::new(outline, &columns[LENGTHS]));
        }
        Ok(chunk)
    }
}

/// Takes from each segment in `within` the terms whose channels it does not use. One long-lived
/// channel widens every outline, so those seldom tell.
fn drop_unused_channels(
    store: &mut Store<'_>,
    side: usize,
    within: Range<usize>,
    terms: &mut [Terms],
) -> Result<(), Error> {
    let segments = &store.manifest.segments;
    let in_doubt =
        |&at: &usize| terms[at].need_column(CHANNELS, &segments[at].events[side].0, Grain::Byte);
    let list = |at: usize| Some((at, Place::in_segment(at, segments[at].channels[side]?)));
    let (doubtful, places): (Vec<_>, Vec<_>) = within.filter(in_doubt).filter_map(list).unzip();
    // The list of a single segment would save less than its round trip costs.
    for (index, &segment) in doubtful.iter().enumerate().filter(|_| doubtful.len() > 1) {
        let used = events::listed_channels(&store.first_of(&places[index..])?)?;
        let is_used = |term: &Term| {
            let next = used.get(used.partition_point(|&channel| channel < term.channels.first));
            next.is_some_and(|&channel| channel <= term.channels.last)
        };
        if let Terms::Some(own) = &terms[segment] {
            let own = Vec::from_iter(own.iter().copied().filter(is_used));
            terms[segment] = Terms::among(&own, &segments[segment].events[side].0);
        }
    }
    Ok(())
}

/// A column that was not read is empty, and every event fits the terms in that respect.
fn select(outline: &Outline, terms: &[Term], columns: &[Vec<u64>; 3]) -> Vec<Run> {
    let events = columns[LENGTHS].iter().scan(outline.positions.start, |end, &len| {
        *end += len;
        Some(Run { start: *end - len, end: *end })
    });
    let (events, mut selected) = (Vec::from_iter(events), Vec::new());
    for term in terms {
        let numbers = outline.numbers_in(term).iter();
        for index in numbers.map(|number| (number - outline.numbers.start) as usize) {
            let event = events[index];
            if columns[CHANNELS].get(index).is_none_or(|&channel| term.channels.contains(channel))
                && columns[TIMES].get(index).is_none_or(|&time| term.time.contains(time))
                && term.bytes.first < event.len()
            {
                let end = event.start + term.bytes.last.min(event.len() - 1) + 1;
                selected.push(Run { start: event.start + term.bytes.first, end });
            }
        }
    }
    normalize(&mut selected);
    selected.shrink_to_fit();
    selected
}

impl Chunk {
    fn bytes(&self) -> usize {
        size_of::<Chunk>()
            + size_of_val(&self.selected[..])
            + self.events.as_ref().map_or(0, EventStarts::bytes)
    }
}
