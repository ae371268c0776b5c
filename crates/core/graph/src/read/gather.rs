//! Gathers the ancestors of a few nodes, breadth first, and takes the past of each running total
//! and of each wide union from their copies in the index.

use contrail_query::Policy;
use contrail_summary::gallop;
use rustc_hash::FxHashSet;

use super::{
    IfShort, Reader,
    node_map::{Absent, NodeMap},
    probe::Probe,
    store::Effort,
};
use crate::{
    Error,
    index::{
        copies::MOST_PARENTS_UNCOPIED,
        entries::{Entry, Family, Group, Shape},
    },
    keys::{LASTING, LISTS, Run, TIER_SHIFT, TRANSIENT, number_of},
    manifest::Kind,
    records::{Head, Records},
};

/// More runs of roots than this have most unions for their ancestors.
const MOST_ROOTS: usize = 1 << 17;
/// Asking the directory takes round trips. So lasting unions are first read from their segments,
/// until there are more than this many, or one has that many parents, or they lie this deep.
const MOST_READ_UNASKED: usize = 4;
const DEEPEST_READ_UNASKED: usize = 2;
/// A run takes about this many times as much memory, by the time that it is in a set, as in the store.
const MEMORY_PER_STORED_BYTE: u64 = 12;
/// Under `index` few ancestors have copies, and a sweep finds the rest much faster. So there a gathering
/// ends once it has decoded so many bytes of the segments' unions, and this part of the lasting ones
/// that it might spare. Under other policies that would slow reports (`journal/edges-in-query-order.md`).
const SPARED_BYTES_DIVISOR: u64 = 8;
const FREE_UNION_BYTES: u64 = 1 << 19;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unreached,
    Wanted,
    Found,
}

impl Absent for State {
    const ABSENT: State = State::Unreached;
}

struct Gathering<'r, 'a> {
    reader: &'r mut Reader<'a>,
    /// The numbers of the nodes that may hold a source.
    numbers: Run,
    states: NodeMap<State>,
    /// In no order.
    found: Records,
    /// Wanted nodes that may be members of families, and those that are to be read from their segments.
    unsure: Vec<u64>,
    plain: Vec<u64>,
    /// Families that have wanted members, each with a key that is above those.
    families: Vec<(Family, u64)>,
    asks_directory: bool,
    /// Wanted unions that may have copies of their own, and all that have been such.
    wide: Vec<u64>,
    asked: FxHashSet<u64>,
    /// How much more may be decoded of the segments' unions.
    union_bytes_left: u64,
}

impl Reader<'_> {
    /// The nodes in `roots` and their ancestors, in no order, except for those whose values are known.
    /// `None` if a sweep of the segments is the better way.
    pub(super) fn gather(&mut self, roots: &[Run]) -> Result<Option<Records>, Error> {
        let manifest = self.store.manifest;
        let groups = [Group::DIRECTORY, Group::COPIES];
        let has_copies =
            manifest.indexes.iter().any(|index| groups.iter().any(|&it| index.may_have(it)));
        let Some(last) = manifest.segments.last().filter(|_| has_copies) else { return Ok(None) };
        if roots.len() > MOST_ROOTS {
            return Ok(None);
        }
        let numbers = Run { start: self.first_node_with_sources(), end: last.nodes.end };
        let history = manifest.segments.iter().filter(|segment| segment.nodes.end > numbers.start);
        let spared: u64 = history.clone().map(|segment| segment.stream(Kind::Lasting).bytes).sum();
        let union_bytes_left = match self.policy {
            Policy::Index => FREE_UNION_BYTES + spared / SPARED_BYTES_DIVISOR,
            _ => u64::MAX,
        };
        // All batches share what one sweep could cost, since a sweep would spare the later ones its work.
        let effort = *self.gathering.get_or_insert_with(|| {
            let bytes =
                history.flat_map(|segment| Kind::NODES.map(|kind| segment.stream(kind).bytes));
            self.store.effort(2 * bytes.sum::<u64>())
        });
        let mut gathering = Gathering {
            reader: self,
            numbers,
            states: NodeMap::default(),
            found: Records::default(),
            unsure: Vec::new(),
            plain: Vec::new(),
            families: Vec::new(),
            asks_directory: false,
            wide: Vec::new(),
            asked: FxHashSet::default(),
            union_bytes_left,
        };
        roots.iter().for_each(|&keys| gathering.reach(keys, false));
        Ok(gathering.run(&effort)?.then_some(gathering.found))
    }
}

impl Gathering<'_, '_> {
    /// Returns false if it gave up.
    fn run(&mut self, effort: &Effort) -> Result<bool, Error> {
        let mut depth = 0;
        loop {
            let states = &self.states;
            for keys in [&mut self.unsure, &mut self.plain] {
                keys.retain(|&key| states.get(key) == Some(State::Wanted));
            }
            let mut probe = Probe::default();
            if self.unsure.is_empty() && self.plain.is_empty() {
                return Ok(true);
            } else if self.families.is_empty() {
                depth += usize::from(!self.unsure.is_empty());
                self.asks_directory |=
                    self.unsure.len() > MOST_READ_UNASKED || depth > DEEPEST_READ_UNASKED;
                for key in self.unsure.drain(..) {
                    probe.add(Group::DIRECTORY, Run::at(key, self.asks_directory.into()));
                    self.plain.push(key);
                }
            }
            for (family, end) in self.families.drain(..) {
                probe.add(
                    Group::unions_of(family),
                    Run { start: LASTING + self.numbers.start, end },
                );
            }
            self.wide.drain(..).for_each(|key| probe.add(Group::COPIES, Run::at(key, 1)));
            // The index comes first, since it may have what would be read from the segments.
            let goes_on = if probe.is_empty() {
                self.read_blocks(effort)?
            } else {
                self.read_index(probe, effort)?
            };
            if !goes_on {
                return Ok(false);
            }
        }
    }

    fn read_index(&mut self, probe: Probe, effort: &Effort) -> Result<bool, Error> {
        let mut leaves = probe.find(&mut self.reader.store)?;
        if !self.can_afford(leaves.stored_bytes(), effort)? {
            return Ok(false);
        }
        // From the newest member down, so that each is wanted by the time that it comes.
        leaves.reverse();
        let (mut block, mut selected, mut union) = (Vec::new(), Vec::new(), Vec::<Entry>::new());
        for leaf in 0..leaves.len() {
            leaves.decode(&mut self.reader.store, leaf, &mut block)?;
            leaves.select(leaf, &block, |entry| match entry.group {
                Group::DIRECTORY => {
                    self.families.extend(entry.family().map(|it| (it, entry.key + 1)))
                }
                _ => selected.push(entry),
            });
            for entry in selected.drain(..).rev() {
                if union.last().is_some_and(|last| last.key != entry.key) {
                    self.add_copy(&union);
                    union.clear();
                }
                union.push(entry);
            }
            if !self.can_afford(0, effort)? {
                return Ok(false);
            }
        }
        self.add_copy(&union);
        Ok(true)
    }

    /// Takes all entries of one union, from the last to the first.
    fn add_copy(&mut self, entries: &[Entry]) {
        let Some(key) = entries.first().map(|entry| entry.key) else { return };
        if self.states.get(key) != Some(State::Wanted) {
            return;
        }
        self.states.insert(key, State::Found);
        for entry in entries.iter().rev() {
            let keys = entry.targets();
            if entry.shape() == Shape::Note {
                self.families.extend(entry.family().map(|other| (other, key)));
            } else if keys.end <= key
                && (keys.start < LISTS || number_of(keys.end) <= self.numbers.end)
            {
                self.found.runs.push(keys);
                self.reach(keys, true);
            }
        }
        self.found.heads.push(Head::single(key));
        self.found.ends.push(self.found.runs.len() as u32);
    }

    fn read_blocks(&mut self, effort: &Effort) -> Result<bool, Error> {
        let mut keys = std::mem::take(&mut self.plain);
        keys.sort();
        let mut places = self.reader.store.blocks_with(&keys)?;
        let unions = places.iter().filter(|place| place.heads().start >= LASTING);
        let union_bytes = unions.map(|place| u64::from(place.stored.len)).sum();
        let Some(left) = self.union_bytes_left.checked_sub(union_bytes) else { return Ok(false) };
        self.union_bytes_left = left;
        if !self.can_afford(0, effort)?
            || effort.would_be_spent(
                &self.reader.store,
                places.iter().map(|it| u64::from(it.stored.len)).sum(),
            )
        {
            return Ok(false);
        }
        places.reverse();
        let mut block = Records::default();
        for index in 0..places.len() {
            self.reader.store.decode_first(&places[index..], &mut block)?;
            for at in (0..block.len()).rev() {
                if self.states.get(block.heads[at].start) == Some(State::Wanted) {
                    self.add_union(block.heads[at], block.runs_of(at));
                }
            }
            if !self.can_afford(0, effort)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn add_union(&mut self, head: Head, runs: &[Run]) {
        let parents = &runs[gallop(runs, |run| run.start < LASTING)..];
        // Its copy, if it has one, spares reading each of those parents.
        let count = parents.iter().map(|run| run.len()).sum::<u64>();
        if !self.asks_directory && head.start < TRANSIENT && count > MOST_READ_UNASKED as u64 {
            self.asks_directory = true;
            return self.unsure.push(head.start);
        } else if count > MOST_PARENTS_UNCOPIED && self.asked.insert(head.start) {
            self.wide.push(head.start);
            return self.plain.push(head.start);
        }
        self.states.insert(head.start, State::Found);
        self.found.push(head, runs);
        runs.iter().for_each(|&keys| self.reach(keys, false));
    }

    /// A copy names the families of all members that it refers to, so those need no directory.
    #[inline]
    fn reach(&mut self, keys: Run, is_in_copy: bool) {
        if keys.start < LISTS {
            return;
        }
        let tier = keys.start >> TIER_SHIFT << TIER_SHIFT;
        for key in Run::at(number_of(keys.start), keys.len())
            .within(self.numbers)
            .iter()
            .map(|it| tier + it)
        {
            if self.states.get(key).is_none() && self.reader.nodes.get(key).is_none() {
                self.states.insert(key, State::Wanted);
                if tier == LASTING && !is_in_copy { &mut self.unsure } else { &mut self.plain }
                    .push(key);
            }
        }
    }

    /// Whether there is the time and the memory to take in so many more stored bytes.
    fn can_afford(&self, stored_bytes: u64, effort: &Effort) -> Result<bool, Error> {
        let waiting = size_of::<u64>() * (self.unsure.len() + self.plain.len());
        let held = 2 * size_of_val(&self.found.runs[..]) + self.states.bytes() + waiting;
        let room = (self.reader.sets_bytes + self.reader.batch_bytes) as u64;
        let needed = held as u64 + MEMORY_PER_STORED_BYTE * stored_bytes;
        match self.reader.if_short {
            _ if effort.would_be_spent(&self.reader.store, stored_bytes) => Ok(false),
            IfShort::AskBeyond(most) if needed > room.min(most as u64) => Err(Error::WantsMemory),
            _ => Ok(needed <= room),
        }
    }
}
