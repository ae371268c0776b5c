//! Sorts lasting unions into families, so that the versions of a running total are stored together.
//!
//! A union is *deep* if it refers to another lasting union. A deep union may join the family of one
//! of its parents, and a deep parent that has none founds one for it. A parent passes its family on
//! only to the children from which the longest chains go on, so a family is about one chain.
//!
//! A follower names one segment after another, and knows all earlier families. A wave names all its segments at once.
//! There a union's only earlier parents are its *predecessors*, and it joins their families, whichever those are. One
//! quick step then looks those up.
//!
//! This is a guess, made once and with no knowledge of later segments. Readers follow the real
//! edges, so a bad guess costs round trips and never a row.

use std::cmp::Reverse;

use contrail_summary::gallop;
use rustc_hash::FxHashMap;

use super::entries::{Family, Group};
use crate::{
    Error,
    keys::{LASTING, Run, TIERS, TRANSIENT, append},
    manifest::{Kind, Segment, Skeleton},
    read::{
        probe::Probe,
        store::{Place, Store},
    },
    records::{Head, Records, SeriesEncoder},
};

/// A parent in an earlier segment has this many heirs, since the one that lives on is not yet known.
const HEIRS_OF_A_UNION: usize = 2;
/// This many unions of a segment may join a family through parents in earlier segments.
const HEIRS_OF_A_FAMILY: usize = 4;
/// Within a segment a parent has one heir, unless the chain has no more than this many unions to go.
const NEAR_THE_END: u32 = 2;
/// A parent with more children than this in one segment is more like a constant than like a total.
const MOST_CHILDREN_OF_A_TOTAL: usize = 16;
/// A union's *breadth* is how many lasting parents it has, or the most that its own segment's parents
/// have. It is no later version of a parent if its breadth passes this by so many times the parent's.
const LEAST_BREADTH: u32 = 64;
const BREADTH_FACTOR: u32 = 16;
const PROVISIONAL_BLOCK_BYTES: usize = 64 << 10;

/// An earlier segment's union that an epoch reads from a location, and overwrites there. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Predecessor {
    /// Whether the epoch leaves no union of its own there.
    pub(crate) is_gone: bool,
    pub(crate) location: u32,
    pub(crate) key: u64,
}

/// A segment's members, some of whose families stand for those of predecessors.
pub(super) struct Provisional {
    members: Vec<Member>,
    /// Each such predecessor, with an index of `members`, in ascending order.
    heirs: Vec<(u64, u32)>,
}

/// What a linker remembers of the segments that it has indexed. The default knows nothing, which
/// costs reads of the store and a late start for new families.
#[derive(Debug, Default)]
pub struct Memory {
    /// The keys whose families are all in `members`.
    known: Run,
    members: Vec<Member>,
    /// Recent deep unions in ascending order, with their breadths.
    deep: Vec<(u64, u32)>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub(super) key: u64,
    pub(super) family: Family,
}

/// A deep union's edge to a deep parent.
#[derive(Clone, Copy)]
struct Claim {
    parent: u64,
    /// An index of the skeleton.
    child: u32,
    origin: Origin,
    is_popular: bool,
}

#[derive(Clone, Copy)]
enum Origin {
    /// The parent is at this index of the same skeleton.
    Own(u32),
    /// The parent is in an earlier segment, and has this family or would found it.
    Earlier(Family),
}

/// A family that a union could join. It takes the least, and so the oldest, which keeps a total from
/// going to and fro between two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Offer {
    is_popular: bool,
    is_new: bool,
    family: Family,
}

impl Memory {
    /// The members among some normalized runs of lasting keys, in order.
    pub(super) fn members_among(
        &self,
        store: &mut Store<'_>,
        keys: &[Run],
    ) -> Result<Vec<Member>, Error> {
        let (mut found, mut probe, mut rest) = (Vec::new(), Probe::default(), &self.members[..]);
        for &run in keys {
            probe.add(Group::DIRECTORY, Run { end: run.end.min(self.known.start), ..run });
            probe.add(Group::DIRECTORY, Run { start: run.start.max(self.known.end), ..run });
            rest = &rest[gallop(rest, |member| member.key < run.start)..];
            found.extend(rest.iter().take_while(|member| member.key < run.end));
        }
        probe.find(store)?.visit(store, |entry| {
            found.extend(entry.family().map(|family| Member { key: entry.key, family }));
        })?;
        found.sort_by_key(|member| member.key);
        Ok(found)
    }

    /// Gives families to the unions of the segment at `at`, and returns its members in order.
    pub(super) fn name(
        &mut self,
        store: &mut Store<'_>,
        at: usize,
        most_remembered: usize,
    ) -> Result<&[Member], Error> {
        let nodes = store.manifest.segments[at].nodes;
        let own = Run::at(LASTING + nodes.start, nodes.len());
        self.make_room(own.start, most_remembered);
        let skeleton = read_skeleton(store, at)?;
        let edges = sorted_edges(&skeleton);
        let mut earlier = Vec::new();
        for &(parent, _) in edges.iter().take_while(|&&(parent, _)| parent < own.start) {
            append(&mut earlier, Run::at(parent, 1));
        }
        let members = self.members_among(store, &earlier)?;
        let (claims, breadths) = claims(&skeleton, &edges, own.start, &members, &self.deep);
        let first = self.members.len();
        self.members.extend(choose_families(&skeleton, claims));
        self.deep.extend(skeleton.heads.iter().map(|head| head.start).zip(breadths));
        self.known.end = own.end;
        Ok(&self.members[first..])
    }

    /// The same for a segment that has provisional families.
    pub(super) fn rename(
        &mut self,
        store: &mut Store<'_>,
        at: usize,
        Provisional { mut members, heirs }: Provisional,
        most_remembered: usize,
    ) -> Result<&[Member], Error> {
        let nodes = store.manifest.segments[at].nodes;
        self.make_room(LASTING + nodes.start, most_remembered);
        let mut earlier = Vec::new();
        heirs.iter().for_each(|&(predecessor, _)| append(&mut earlier, Run::at(predecessor, 1)));
        let known = self.members_among(store, &earlier)?;
        let mut known = &known[..];
        for (predecessor, heir) in heirs {
            known = &known[gallop(known, |member| member.key < predecessor)..];
            if let Some(member) = known.first().filter(|member| member.key == predecessor) {
                members[heir as usize].family = member.family;
            }
        }
        let first = self.members.len();
        self.members.append(&mut members);
        self.known.end = LASTING + nodes.end;
        Ok(&self.members[first..])
    }

    fn make_room(&mut self, next_key: u64, most: usize) {
        if self.known.end != next_key {
            *self = Memory { known: Run::at(next_key, 0), ..Memory::default() };
        }
        if self.members.len() > most {
            self.members.drain(..self.members.len() - most * 3 / 4);
            self.known.start = self.members.first().map_or(next_key, |member| member.key);
        }
        if self.deep.len() > most {
            self.deep.drain(..self.deep.len() - most * 3 / 4);
        }
    }
}

/// Names the families of a segment with no knowledge of others, given the series of its skeleton. The result is for
/// [`Provisional::decode`].
pub(crate) fn provisional_families(
    segment: &Segment,
    mut series: &[u8],
    mut predecessors: Vec<Predecessor>,
) -> Result<Vec<u8>, Error> {
    let (mut skeleton, mut block) = (Records::default(), Records::default());
    while !segment.is_dense && block.decode_next(&mut series)? {
        block.iter().for_each(|(head, runs)| skeleton.push(head, runs));
    }
    predecessors.sort_unstable_by_key(|&predecessor| (predecessor.key, predecessor));
    predecessors.dedup_by_key(|predecessor| predecessor.key);
    predecessors.sort_unstable();
    // A union takes the least family that it is offered, so these go by rank. No true family has such a number.
    let ranked = |(rank, it): (u64, &Predecessor)| Member { key: it.key, family: Family(rank) };
    let mut earlier = Vec::from_iter((TRANSIENT..).zip(&predecessors).map(ranked));
    earlier.sort_unstable_by_key(|member| member.key);
    let first_own = LASTING + segment.nodes.start;
    let (claims, _) = claims(&skeleton, &sorted_edges(&skeleton), first_own, &earlier, &[]);
    let recent: [u64; TIERS] = [0, 0, first_own, 0];
    let mut series = SeriesEncoder::new(recent, PROVISIONAL_BLOCK_BYTES);
    for Member { key, family: Family(family) } in choose_families(&skeleton, claims) {
        let rank = family.checked_sub(TRANSIENT);
        let founder = rank.map_or(family, |rank| predecessors[rank as usize].key);
        series.push(Head::single(key), &[Run::at(founder, 1)]);
    }
    Ok(series.finish())
}

impl Provisional {
    pub(super) fn decode(segment: &Segment, mut series: &[u8]) -> Result<Provisional, Error> {
        let (mut members, mut heirs, mut block) = (Vec::new(), Vec::new(), Records::default());
        while block.decode_next(&mut series)? {
            for (head, founder) in block.heads.iter().zip(&block.runs) {
                if founder.start < LASTING + segment.nodes.start {
                    heirs.push((founder.start, members.len() as u32));
                }
                members.push(Member { key: head.start, family: Family(founder.start) });
            }
        }
        heirs.sort_unstable();
        Ok(Provisional { members, heirs })
    }
}

/// Each lasting parent with an index of the skeleton, in ascending order of parent.
fn sorted_edges(skeleton: &Records) -> Vec<(u64, u32)> {
    let mut edges = Vec::with_capacity(skeleton.runs.len());
    for (child, (_, runs)) in (0_u32..).zip(skeleton.iter()) {
        edges.extend(runs.iter().flat_map(|run| run.iter()).map(|parent| (parent, child)));
    }
    edges.sort_unstable_by_key(|&(parent, _)| parent);
    edges
}

/// In ascending order of parent, and with the breadth of each union of the skeleton. `members` and `deep` are of
/// earlier segments.
fn claims(
    skeleton: &Records,
    edges: &[(u64, u32)],
    first_own: u64,
    mut members: &[Member],
    mut deep: &[(u64, u32)],
) -> (Vec<Claim>, Vec<u32>) {
    let mut breadths = Vec::from_iter(skeleton.iter().map(|(_, runs)| runs.len() as u32));
    let (mut claims, mut next_own) = (Vec::new(), 0);
    for children in edges.chunk_by(|left, right| left.0 == right.0) {
        let parent = children[0].0;
        members = &members[gallop(members, |member| member.key < parent)..];
        deep = &deep[gallop(deep, |&(key, _)| key < parent)..];
        next_own += gallop(&skeleton.heads[next_own..], |head| head.start < parent);
        let breadth = deep.first().filter(|it| it.0 == parent).map(|it| it.1);
        let (origin, breadth) = match (members, breadth, skeleton.heads.get(next_own)) {
            ([member, ..], ..) if member.key == parent => {
                (Origin::Earlier(member.family), breadth.unwrap_or(u32::MAX))
            }
            (_, Some(breadth), _) => (Origin::Earlier(Family(parent)), breadth),
            (.., Some(head)) if head.start == parent => {
                (Origin::Own(next_own as u32), breadths[next_own])
            }
            _ => continue,
        };
        let is_popular = children.len() > MOST_CHILDREN_OF_A_TOTAL;
        let broadest = breadth.saturating_mul(BREADTH_FACTOR).saturating_add(LEAST_BREADTH);
        for &(_, child) in children {
            let own = &mut breadths[child as usize];
            claims.extend((*own <= broadest).then_some(Claim {
                parent,
                child,
                origin,
                is_popular,
            }));
            *own = (*own).max(if parent < first_own { 0 } else { breadth });
        }
    }
    (claims, breadths)
}

/// The skeleton's members, in order.
fn choose_families(skeleton: &Records, mut claims: Vec<Claim>) -> impl Iterator<Item = Member> {
    keep_heirs(&mut claims, skeleton.len());
    // In ascending order of parent, each has had all its own offers by the time that it makes any.
    let mut offers = vec![None::<Offer>; skeleton.len()];
    for &Claim { parent, child, origin, is_popular } in claims.iter().rev() {
        let family = match origin {
            Origin::Own(index) => offers[index as usize].map_or(Family(parent), |it| it.family),
            Origin::Earlier(family) => family,
        };
        let offer = Offer { is_popular, is_new: family == Family(parent), family };
        let best = offers[child as usize].get_or_insert(offer);
        *best = offer.min(*best);
    }
    let keys = skeleton.heads.iter().map(|head| head.start);
    keys.zip(offers).filter_map(|(key, best)| Some(Member { key, family: best?.family }))
}

/// Leaves the claims of the children to which their parents would pass a family, in descending order of parent.
fn keep_heirs(claims: &mut Vec<Claim>, unions: usize) {
    // For each union, how many follow it in the longest chain within the segment.
    let mut heights = vec![0_u32; unions];
    let (mut heirs, mut joined) = (Vec::new(), FxHashMap::<Family, usize>::default());
    for children in claims.chunk_by_mut(|left, right| left.parent == right.parent).rev() {
        children
            .sort_unstable_by_key(|claim| Reverse((heights[claim.child as usize], claim.child)));
        let height = heights[children[0].child as usize] + 1;
        let count = match children[0].origin {
            Origin::Own(parent) => {
                heights[parent as usize] = height;
                if height > NEAR_THE_END { 1 } else { HEIRS_OF_A_UNION }
            }
            Origin::Earlier(family) => {
                let joined = joined.entry(family).or_default();
                let count = children.len().min(HEIRS_OF_A_UNION).min(HEIRS_OF_A_FAMILY - *joined);
                *joined += count;
                count
            }
        };
        heirs.extend(children.iter().take(count));
    }
    *claims = heirs;
}

/// The segment's deep unions, with only their references to lasting unions. None if it is dense.
fn read_skeleton(store: &mut Store<'_>, at: usize) -> Result<Records, Error> {
    let (segment, mut skeleton) = (&store.manifest.segments[at], Records::default());
    let mut add = |block: &Records| {
        for (head, runs) in block.iter() {
            let lasting = &runs[Run { start: LASTING, end: TRANSIENT }.among(runs, |run| *run)];
            if !lasting.is_empty() {
                skeleton.push(head, lasting);
            }
        }
    };
    match segment.skeleton {
        _ if segment.is_dense => {}
        Skeleton::Empty => {}
        Skeleton::Omitted => {
            let segments = &store.manifest.segments;
            let is_read = |&at: &usize| {
                !segments[at].is_dense && matches!(segments[at].skeleton, Skeleton::Omitted)
            };
            store.prefetch_streams(&[Kind::Lasting], (at..segments.len()).filter(is_read))?;
            store.visit_stream(Kind::Lasting, at, |_, block| add(block))?;
        }
        Skeleton::Stored(stored) => {
            let (place, mut block) = (Place::in_segment(at, stored), Records::default());
            let segments = store.manifest.segments.iter().enumerate().skip(at);
            let ahead = segments.filter_map(|(at, segment)| match segment.skeleton {
                Skeleton::Stored(stored) => Some(Place::in_segment(at, stored)),
                Skeleton::Empty | Skeleton::Omitted => None,
            });
            if !store.has(&place) {
                store.prefetch(ahead)?;
            }
            let bytes = store.first_of(&[place])?;
            let mut series = &bytes[..];
            while block.decode_next(&mut series)? {
                store.check(&place, &block)?;
                add(&block);
            }
        }
    }
    Ok(skeleton)
}

/// The family of `key`, if it is among some members in ascending order.
#[inline]
pub(super) fn family_of(members: &[Member], key: u64) -> Option<Family> {
    members.binary_search_by_key(&key, |member| member.key).ok().map(|at| members[at].family)
}
