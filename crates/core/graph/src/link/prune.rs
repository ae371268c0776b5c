//! Keeps the part of a summary that some output uses, and gives its vertices local names.

use std::ops::Range;

use contrail_summary::{BLOCK, Port, Ports, Reach, Summary};

use super::{
    Layout, live,
    pieces::{Name, Piece},
    pruned::{EXPORTED, Header, Pruned, SHARED, SLOTS, Stretch, encode_events, numbers},
    vertices::{Vertices, Word, for_each_port_in, runs_of, vertices_among, words_of},
};
use crate::{
    Error,
    coding::put_column,
    events::{self, INPUTS},
    keys::{Run, UNIONS, normalize},
    records::{Head, SeriesEncoder},
};

/// A segment keeps a number for a list for this many keys in its unions. If its lists need more,
/// the rest of their runs stay in the unions.
const KEYS_PER_LIST_NUMBER: u64 = 16;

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
    uses: Vec<u8>,
    keys_in_unions: u64,
}

impl Layout {
    /// See [`super::prune`].
    pub fn prune(
        &self,
        summary: &Summary,
        extracted: &[u8],
        marks: &[u8],
    ) -> Result<Vec<u8>, Error> {
        live::decode::<3>(summary.span, extracted)?;
        let [live_exits, passing] = live::decode(summary.span, marks)?;
        let mut needed = Vertices::none(summary);
        for_each_port_in(&summary.exits, live_exits, |port, places| {
            needed.insert(port.vertices_at(places));
        });
        let reach = |kind, block| summary.reach.in_block(kind, block);
        let mut carried = Vertices(needed.0.clone());
        carried.add_ancestors(summary, |block| !reach(Reach::FROM_INPUT, block));
        needed.add_ancestors(summary, |block| !reach(Reach::TO_OUTPUT, block));
        (0..).zip(&mut needed.0).for_each(|(block, bits)| *bits |= reach(Reach::TO_OUTPUT, block));

        let sides = [&summary.input_events, &summary.output_events];
        let positions = sides.map(|events| events.position(0).0);
        let recent = [positions[INPUTS], SLOTS, UNIONS];
        let mut pruner = Pruner::new(summary, needed, SeriesEncoder::new(recent, self.block_bytes));
        let used = pruner.name_leaves(positions[INPUTS]);
        pruner.name_unions(&carried, live_exits);
        let rows = pruner.rows(SeriesEncoder::new(recent, self.block_bytes));
        let exits = pruner.exits(live_exits);

        let Pruner { carried, parents, first_plain, unions, uses, keys_in_unions, .. } = pruner;
        let numbers = u64::from(first_plain) + uses.len() as u64;
        let numbers = numbers.max(keys_in_unions.div_ceil(KEYS_PER_LIST_NUMBER));
        let mut stored_uses = Vec::new();
        put_column(&mut stored_uses, &uses);
        let pruned = Pruned {
            header: Header { span: summary.span, first_plain, numbers, positions },
            used: &used,
            retired: &without(&used, passing),
            carried: &carried,
            parents: &parents,
            exits: &exits,
            unions: &unions.finish(),
            rows: &rows,
            uses: &stored_uses,
            events: &encode_events(&sides.map(|side| events::encode(side, self.events_per_block))),
        };
        Ok(pruned.encode())
    }
}

impl<'a> Pruner<'a> {
    fn new(summary: &'a Summary, needed: Vertices, unions: SeriesEncoder) -> Pruner<'a> {
        let mut count = 0;
        let rank = |bits: u64| {
            count += bits.count_ones();
            (bits, count - bits.count_ones())
        };
        Pruner {
            summary,
            needed: needed.0.into_iter().map(rank).collect(),
            names: bytemuck::zeroed_vec(count as usize),
            carried: Vec::new(),
            parents: Vec::new(),
            first_plain: 0,
            unions,
            uses: Vec::new(),
            keys_in_unions: 0,
        }
    }

    /// Where a needed vertex has its name.
    #[inline]
    fn rank(&self, vertex: u32) -> usize {
        let (bits, before) = self.needed[(vertex / BLOCK) as usize];
        (before + (bits & ((1 << (vertex % BLOCK)) - 1)).count_ones()) as usize
    }

    /// Returns the locations of the slots.
    fn name_leaves(&mut self, first_input: u64) -> Vec<Stretch> {
        let (mut used, mut next_slot) = (Vec::new(), SLOTS);
        self.name_ports(&self.summary.entries, |places| {
            next_slot += places.len() as u64;
            append(&mut used, places.clone());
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

    fn name_unions(&mut self, carried: &Vertices, live_exits: &[Word]) {
        // Each carried vertex becomes at most one union. Of the leaves, only exits' words do.
        let summary = self.summary;
        let inner =
            (0..).zip(&carried.0).map(|(block, bits)| bits & summary.parents.filled_in(block));
        let exit_words = live_exits.iter().map(|word| word.bits.count_ones()).sum::<u32>();
        let all = carried.0.iter().map(|bits| bits.count_ones()).sum::<u32>();
        self.first_plain = all.min(inner.map(u64::count_ones).sum::<u32>() + exit_words);

        let mut runs = Vec::new();
        for block in 0..self.needed.len() as u32 {
            let inner = self.needed[block as usize].0 & summary.parents.filled_in(block);
            for vertex in runs_of(inner, block * BLOCK).flatten() {
                runs.clear();
                let parents = summary.parents.of(vertex);
                runs.extend(parents.map(|parent| self.names[self.rank(parent)].run()));
                normalize(&mut runs);
                let rank = self.rank(vertex);
                self.names[rank] = match runs[..] {
                    [run] if run.len() <= most_keys_in_name(run) => Name::of(run),
                    _ if carried.contains(vertex) => self.add_carried(&runs),
                    _ => self.add_plain(&runs),
                };
            }
        }
    }

    fn add_carried(&mut self, runs: &[Run]) -> Name {
        let start = self.parents.len() as u32;
        for run in runs {
            self.keys_in_unions += run.len();
            let starts = run.iter().step_by(Name::MOST_KEYS as usize);
            let parts = starts.map(|start| Run::at(start, Name::MOST_KEYS).within(*run));
            self.parents.extend(parts.map(Name::of));
        }
        self.carried.push(Stretch { start, end: self.parents.len() as u32 });
        assert!(self.carried.len() <= self.first_plain as usize, "enough numbers were kept");
        Name::single(UNIONS + self.carried.len() as u64 - 1)
    }

    fn add_plain(&mut self, runs: &[Run]) -> Name {
        for &run in runs {
            self.keys_in_unions += if run.start < SLOTS { 1 } else { run.len() };
            self.count_use(run, |uses| SHARED.min(uses + 1));
        }
        let key = UNIONS + u64::from(self.first_plain) + self.uses.len() as u64;
        self.unions.push(Head::single(key), runs);
        self.uses.push(0);
        Name::single(key)
    }

    #[inline]
    fn count_use(&mut self, keys: Run, count: impl Fn(u8) -> u8) {
        if keys.start >= UNIONS {
            let Range { start, end } = numbers(keys);
            let [start, end] = [start, end].map(|at| at.saturating_sub(self.first_plain) as usize);
            self.uses[start..end].iter_mut().for_each(|uses| *uses = count(*uses));
        }
    }

    fn rows(&mut self, mut rows: SeriesEncoder) -> Vec<u8> {
        let mut pieces = Vec::new();
        let mut write = |pruner: &mut Pruner<'_>, piece: Piece| {
            pruner.count_use(piece.keys(), |uses| SHARED.min(uses + 1));
            rows.push(piece.head(), &[piece.name.run()]);
        };
        for port in self.summary.outputs.by_place().iter() {
            self.append_pieces(&port, port.places(), &mut pieces);
            // The last piece may yet grow.
            pieces.drain(..pieces.len() - 1).for_each(|piece| write(self, piece));
        }
        pieces.into_iter().for_each(|piece| write(self, piece));
        rows.finish()
    }

    fn exits(&mut self, live_exits: &[Word]) -> Vec<Piece> {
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
        pieces.iter().for_each(|piece| self.count_use(piece.keys(), |_| EXPORTED));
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

/// A name has only one union, so that the uses of each can be counted.
#[inline]
fn most_keys_in_name(run: Run) -> u64 {
    if run.start < UNIONS { Name::MOST_KEYS } else { 1 }
}

#[inline]
fn append(stretches: &mut Vec<Stretch>, Range { start, end }: Range<u32>) {
    match stretches.last_mut() {
        Some(last) if last.end == start => last.end = end,
        _ => stretches.push(Stretch { start, end }),
    }
}

fn without(stretches: &[Stretch], mut words: &[Word]) -> Vec<Stretch> {
    let mut rest = Vec::new();
    for word in stretches.iter().flat_map(|stretch| words_of(stretch.start..stretch.end)) {
        while words.first().is_some_and(|first| first.index < word.index) {
            words = &words[1..];
        }
        let same = words.first().filter(|first| first.index == word.index);
        let bits = word.bits & !same.map_or(0, |same| same.bits);
        runs_of(bits, word.index * u64::BITS).for_each(|places| append(&mut rest, places));
    }
    rest
}
