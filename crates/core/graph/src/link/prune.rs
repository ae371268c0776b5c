//! Keeps the part of a summary that an output or a later epoch uses, and gives its vertices local names.

use std::ops::Range;

use contrail_machine::InstructionCount;
use contrail_summary::{BLOCK, Port, Ports, Reach, Summary, empty_with_room, prefetch};

use super::{
    Layout, basis,
    pieces::{Name, Piece},
    pruned::{
        EXPORTED, Header, LASTS, Pruned, SHARED, SLOTS, UNIONS, USED, encode_events, numbers,
    },
    shards::{Stretch, append, by_page},
    transfer::Transfer,
    vertices::{VertexSorter, Vertices, for_each_port_in, runs_of, vertices_among},
};
use crate::{
    coding::{put_column, serialize},
    events::{self, INPUTS},
    keys::{self, Run, TIERS, normalize},
    records::{Head, SeriesEncoder},
};

/// A segment keeps a number for a list for this many keys in its unions. If its lists need more,
/// the rest of their runs stay in the unions.
const KEYS_PER_LIST_NUMBER: u64 = 16;

/// The names of this many ports are asked for together.
const PORTS_AHEAD: usize = 128;

struct Pruner<'a> {
    summary: &'a Summary,
    /// For each block, its needed vertices, and how many there are in earlier blocks.
    needed: Vec<(u64, u32)>,
    /// For each needed vertex.
    names: Vec<Name>,
    carried: Vec<Stretch>,
    parents: Vec<Name>,
    first_plain: u32,
    unions: SeriesEncoder,
    flags: Vec<u8>,
    keys_in_unions: u64,
    edges: u64,
    runs_per_part: usize,
}

/// What is kept of an epoch, in local keys.
pub(super) struct Kept {
    header: Header,
    /// The locations of the slots.
    used: Vec<Stretch>,
    carried: Vec<Stretch>,
    parents: Vec<Name>,
    exits: Vec<Piece>,
    unions: Vec<u8>,
    rows: Vec<u8>,
    flags: Vec<u8>,
    events: Vec<u8>,
}

impl Layout {
    /// Keeps what the outputs and the `live_exits` are made from.
    pub(super) fn keep(
        &self,
        summary: &Summary,
        live_exits: &[Stretch],
        names_serve_from: Option<InstructionCount>,
    ) -> Kept {
        let mut lasting = Vertices::none(summary);
        for_each_port_in(&summary.exits, live_exits, |port, places| {
            lasting.insert(port.vertices_at(places));
        });
        let reach = |kind, block| summary.reach.in_block(kind, block);
        let mut carried = Vertices(lasting.0.clone());
        carried.add_ancestors(summary, |block| !reach(Reach::FROM_INPUT, block));
        lasting.add_ancestors(summary, |_| u64::MAX);
        let needed =
            (0..).zip(&lasting.0).map(|(block, bits)| bits | reach(Reach::TO_OUTPUT, block));

        let sides = [&summary.input_events, &summary.output_events];
        let positions = sides.map(|events| events.position(0).0);
        let recent = [positions[INPUTS], SLOTS, UNIONS, 0];
        let mut pruner = Pruner::new(summary, needed, recent, self);
        let used = pruner.name_leaves(positions[INPUTS]);
        pruner.name_unions(&carried, &lasting, live_exits);
        let rows = pruner.rows(SeriesEncoder::new(recent, self.block_bytes));
        let exits = pruner.exits(live_exits);

        let Pruner { carried, parents, first_plain, unions, flags, keys_in_unions, edges, .. } =
            pruner;
        let numbers = u64::from(first_plain) + flags.len() as u64;
        let header = Header {
            span: summary.span,
            names_serve_from,
            carried: carried.len(),
            first_plain,
            numbers: numbers.max(keys_in_unions.div_ceil(KEYS_PER_LIST_NUMBER)),
            edges,
            positions,
            digest: Default::default(),
        };
        let (unions, mut column) = (unions.finish(), Vec::new());
        put_column(&mut column, &flags);
        let events = encode_events(&sides.map(|side| events::encode(side, self.events_per_block)));
        Kept { header, used, carried, parents, exits, unions, rows, flags: column, events }
    }
}

impl Kept {
    pub(super) fn transfer<'a>(&'a self, retired: &'a [Stretch]) -> Transfer<'a> {
        let Kept { header, used, carried, parents, exits, .. } = self;
        Transfer { header: *header, used, retired, carried, parents, exits }
    }

    pub(super) fn pruned(&self) -> Pruned<'_> {
        let Kept { header, unions, rows, flags, events, .. } = self;
        Pruned { header: *header, unions, rows, flags, events }
    }
}

pub(super) fn encode_with_digest(
    mut transfer: Transfer<'_>,
    mut pruned: Pruned<'_>,
) -> [Vec<u8>; 2] {
    let header = serialize(&pruned.header);
    let sections = [&header[..]].into_iter().chain(transfer.body()).chain(pruned.body());
    [transfer.header.digest, pruned.header.digest] = [basis::digest(sections); 2];
    [transfer.encode(), pruned.encode()]
}

impl<'a> Pruner<'a> {
    fn new(
        summary: &'a Summary,
        needed: impl Iterator<Item = u64>,
        recent: [u64; TIERS],
        layout: &Layout,
    ) -> Pruner<'a> {
        let mut count = 0;
        let rank = |bits: u64| {
            count += bits.count_ones();
            (bits, count - bits.count_ones())
        };
        let (needed, mut names) = (needed.map(rank).collect(), Vec::new());
        empty_with_room(&mut names, count as usize);
        names.resize(count as usize, Name::CLEAN);
        Pruner {
            summary,
            needed,
            names,
            carried: Vec::new(),
            parents: Vec::new(),
            first_plain: 0,
            unions: SeriesEncoder::new(recent, layout.block_bytes),
            runs_per_part: layout.runs_per_part,
            flags: Vec::new(),
            keys_in_unions: 0,
            edges: 0,
        }
    }

    /// Where a needed vertex has its name.
    #[inline]
    fn rank(&self, vertex: u32) -> usize {
        let (bits, before) = self.needed[(vertex / BLOCK) as usize];
        (before + (bits & ((1 << (vertex % BLOCK)) - 1)).count_ones()) as usize
    }

    /// A hint that the names of these vertices will soon be read.
    #[inline]
    fn prefetch(&self, vertices: impl Iterator<Item = u32> + Clone) {
        vertices.clone().for_each(|vertex| prefetch(&self.needed, (vertex / BLOCK) as usize));
        vertices.for_each(|vertex| prefetch(&self.names, self.rank(vertex)));
    }

    /// Returns the locations of the slots, cut at the ends of pages.
    fn name_leaves(&mut self, first_input: u64) -> Vec<Stretch> {
        let (mut used, mut next_slot) = (Vec::new(), SLOTS);
        self.name_ports(&self.summary.entries, |places| {
            next_slot += places.len() as u64;
            by_page(places.clone()).for_each(|part| append(&mut used, part));
            next_slot - places.len() as u64
        });
        self.name_ports(&self.summary.inputs, |places| first_input + u64::from(places.start));
        used
    }

    /// `first_key` is shown the needed places in order, and gives the key of the first of them.
    fn name_ports(&mut self, ports: &Ports, mut first_key: impl FnMut(&Range<u32>) -> u64) {
        for port in ports.by_place().iter() {
            for vertices in vertices_among(&port, self.needed[(port.vertex.0 / BLOCK) as usize].0) {
                let (mut key, rank) =
                    (first_key(&port.places_of(vertices.clone())), self.rank(vertices.start));
                for (name, vertex) in self.names[rank..].iter_mut().zip(vertices) {
                    *name = Name::of(Run::at(key, port.places_of(vertex..vertex + 1).len() as u64));
                    key += name.len();
                }
            }
        }
    }

    fn name_unions(&mut self, carried: &Vertices, lasting: &Vertices, live_exits: &[Stretch]) {
        // Each carried vertex becomes at most one union. Of the leaves, only exits' words do.
        let summary = self.summary;
        let inner =
            (0..).zip(&carried.0).map(|(block, bits)| bits & summary.parents.filled_in(block));
        let exit_words = live_exits.iter().map(|stretch| stretch.end - stretch.start).sum::<u32>();
        let all = carried.0.iter().map(|bits| bits.count_ones()).sum::<u32>();
        self.first_plain = all.min(inner.map(u64::count_ones).sum::<u32>() + exit_words);

        let (mut runs, mut sorter) = (Vec::new(), VertexSorter::new(summary));
        for block in 0..self.needed.len() as u32 {
            let inner = self.needed[block as usize].0 & summary.parents.filled_in(block);
            for vertex in runs_of(inner, block * BLOCK).flatten() {
                self.gather_parents(vertex, &mut sorter, &mut runs);
                let rank = self.rank(vertex);
                self.names[rank] = match runs[..] {
                    [run] if run.len() <= most_keys_in_name(run) => Name::of(run),
                    _ if carried.contains(vertex) => self.add_carried(&runs),
                    _ => self.add_plain(&runs, lasting.contains(vertex)),
                };
            }
        }
    }

    /// Replaces `runs` by the keys of the vertex's parents, normalized.
    #[inline]
    fn gather_parents(&self, vertex: u32, sorter: &mut VertexSorter, runs: &mut Vec<Run>) {
        runs.clear();
        // The keys of each tier ascend with the leaves, so this leaves little to sort.
        for &parent in sorter.sort(self.summary.parents.of(vertex)) {
            keys::append(runs, self.names[self.rank(parent)].run());
        }
        normalize(runs);
    }

    fn add_carried(&mut self, runs: &[Run]) -> Name {
        let start = self.parents.len() as u32;
        for run in runs {
            self.keys_in_unions += run.len();
            self.edges += edges_in(*run);
            let starts = run.iter().step_by(Name::MOST_KEYS as usize);
            let parts = starts.map(|start| Run::at(start, Name::MOST_KEYS).within(*run));
            self.parents.extend(parts.map(Name::of));
        }
        self.carried.push(Stretch { start, end: self.parents.len() as u32 });
        assert!(self.carried.len() <= self.first_plain as usize, "enough numbers were kept");
        Name::single(UNIONS + self.carried.len() as u64 - 1)
    }

    fn add_plain(&mut self, runs: &[Run], lasts: bool) -> Name {
        let mut keys = 0;
        for &run in runs {
            keys += if run.start < SLOTS { 1 } else { run.len() };
            self.edges += edges_in(run);
            self.flag(run, used_again);
        }
        self.keys_in_unions += keys;
        if runs.len() > self.runs_per_part {
            // The last stage stores a long union in parts, which need numbers below its own.
            self.flags.resize(self.flags.len() + (keys as usize).div_ceil(self.runs_per_part), 0);
        }
        let key = UNIONS + u64::from(self.first_plain) + self.flags.len() as u64;
        self.unions.push(Head::single(key), runs);
        self.flags.push(if lasts { LASTS } else { 0 });
        Name::single(key)
    }

    #[inline]
    fn flag(&mut self, keys: Run, more: impl Fn(u8) -> u8) {
        if keys.start >= UNIONS {
            let Range { start, end } = numbers(keys);
            let [start, end] = [start, end].map(|at| at.saturating_sub(self.first_plain) as usize);
            self.flags[start..end].iter_mut().for_each(|flags| *flags |= more(*flags));
        }
    }

    fn rows(&mut self, mut rows: SeriesEncoder) -> Vec<u8> {
        let mut pieces = Vec::new();
        let mut write = |pruner: &mut Pruner<'_>, piece: Piece| {
            pruner.flag(piece.keys(), used_again);
            rows.push(piece.head(), &[piece.name.run()]);
        };
        let (ports, mut ahead) = (self.summary.outputs.by_place(), Vec::new());
        for first in (0..ports.len()).step_by(PORTS_AHEAD) {
            ahead.clear();
            ahead.extend(ports.part(first..ports.len().min(first + PORTS_AHEAD)).iter());
            self.prefetch(ahead.iter().map(|port| port.vertex.0));
            ahead.iter().for_each(|port| self.append_pieces(port, port.places(), &mut pieces));
            // The last piece may yet grow.
            pieces.drain(..pieces.len() - 1).for_each(|piece| write(self, piece));
        }
        pieces.into_iter().for_each(|piece| write(self, piece));
        rows.finish()
    }

    fn exits(&mut self, live_exits: &[Stretch]) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for_each_port_in(&self.summary.exits, live_exits, |port, places| {
            // Several slots may hold different names, and then their union needs a key.
            let vertices = port.vertices_at(places.clone());
            let first = self.rank(vertices.start);
            for rank in first..first + vertices.len() {
                let run = self.names[rank].run();
                if (SLOTS..UNIONS).contains(&run.start) && run.len() > 1 {
                    self.names[rank] = self.add_carried(&[run]);
                }
            }
            self.append_pieces(port, places, &mut pieces);
        });
        pieces.iter().for_each(|piece| self.flag(piece.keys(), |_| EXPORTED));
        pieces
    }

    #[inline]
    fn append_pieces(&self, port: &Port, places: Range<u32>, pieces: &mut Vec<Piece>) {
        let vertices = port.vertices_at(places.clone());
        let names = &self.names[self.rank(vertices.start)..][..vertices.len()];
        let steps = |(index, name): (u64, &Name)| *name == Name::single(names[0].key() + index);
        if names.len() == places.len() && (0..).zip(names).all(steps) {
            return Piece::new(places, names[0], true).append_to(pieces);
        }
        for (vertex, &name) in vertices.zip(names) {
            let own = port.places_of(vertex..vertex + 1);
            Piece::new(own, name, false).within(&places).append_to(pieces);
        }
    }
}

#[inline]
pub(super) fn edges_in(run: Run) -> u64 {
    if run.start < UNIONS { 1 } else { run.len() }
}

#[inline]
pub(super) fn used_again(flags: u8) -> u8 {
    if flags & USED == 0 { USED } else { SHARED }
}

/// A name has only one union, so that the uses of each can be counted.
#[inline]
fn most_keys_in_name(run: Run) -> u64 {
    if run.start < UNIONS { Name::MOST_KEYS } else { 1 }
}
