//! From a collected log to an indexed summary.
//!
//! Most unions are steps on the way to one other value. Each of those is folded into the vertex
//! that *owns* it, so a long chain or a knot of diamonds becomes one vertex with many parents.
//! The tags that remain are numbered densely, in their own order, which is topological.

use contrail_machine::Span;

use crate::{
    Adjacency, Events, Port, Ports, Reach, Stretch, Summary, Vertex, rules::Tracker, tag::Tag,
};

pub(crate) fn seal(span: Span, tracker: &Tracker, sent: &[Port], events: [Events; 2]) -> Summary {
    let (written, kept) = changes(tracker);
    let unions = &tracker.unions.parents[..];

    let mut tags = TagSet::new();
    for port in kept.iter().chain(sent) {
        port.vertices().for_each(|tag| tags.insert(Tag(tag)));
    }
    let owners = choose_owners(unions, &mut tags);
    let count = tags.number();

    let mut parents = Adjacency::gather(count, |emit| {
        tags.for_each(|tag, vertex| {
            for lane in tag.as_word().into_iter().flatten() {
                emit(vertex.0, tags.vertex(lane).0);
            }
        });
        for (pair, &owner) in unions.iter().zip(&owners) {
            let child = tags.vertex(owner);
            for &parent in pair {
                if parent.as_union().is_none_or(|index| owners[index] == parent) {
                    emit(child.0, tags.vertex(parent).0);
                }
            }
        }
    });
    drop(owners);
    parents.deduplicate();

    let (mut entries, mut inputs) = (Vec::new(), Vec::new());
    tags.for_each(|tag, vertex| {
        if tag < Tag::FIRST_INPUT {
            Port::append_in_block(&mut entries, tag.0, vertex);
        } else if tag < Tag::FIRST_WORD {
            Port::append_in_block(&mut inputs, tag.0 - Tag::FIRST_INPUT.0, vertex);
        }
    });
    let [exits, outputs] = [&kept[..], sent].map(|tagged| {
        let mut ports = Vec::with_capacity(tagged.len());
        for port in tagged {
            port.append_moved(&mut ports, tags.vertex(Tag(port.vertex.0)));
        }
        ports
    });

    let reach = reach(&parents, [&entries, &inputs, &exits, &outputs]);
    let [entries, inputs, exits, outputs] =
        [entries, inputs, exits, outputs].map(|ports| Ports::index(ports, count));
    let [mut input_events, mut output_events] = events;
    input_events.entries.shrink_to_fit();
    output_events.entries.shrink_to_fit();
    let children = parents.reversed();
    Summary {
        span,
        parents,
        children,
        reach,
        entries,
        exits,
        written,
        inputs,
        outputs,
        input_events,
        output_events,
    }
}

/// The locations that no longer hold what they began with, and the tags of those not clean.
fn changes(tracker: &Tracker) -> (Vec<Stretch>, Vec<Port>) {
    let (mut written, mut kept) = (Vec::<Stretch>::new(), Vec::new());
    let mut scan = |start: u32, tags: &[Tag]| {
        for (location, &tag) in (start..).zip(tags) {
            if tag == Tag(location) {
                continue;
            }
            match written.last_mut() {
                Some(last) if last.end == location => last.end += 1,
                _ => written.push(Stretch { start: location, end: location + 1 }),
            }
            if tag != Tag::CLEAN {
                Port::append_tag(&mut kept, location, tag);
            }
        }
    };
    scan(4, tracker.registers[1..].as_flattened());
    for (address, line) in tracker.shadow.writable_lines() {
        scan(address, line);
    }
    written.shrink_to_fit();
    (written, kept)
}

/// Gives each union an owner: itself if it is a root or serves two owners, or else the one that
/// it serves. `tags` holds the roots, and gains every other tag that will be a vertex.
fn choose_owners(unions: &[[Tag; 2]], tags: &mut TagSet) -> Vec<Tag> {
    let mut owners = vec![Tag::CLEAN; unions.len()];
    for (index, pair) in unions.iter().enumerate().rev() {
        let own = Tag::union(index);
        if tags.contains(own) {
            owners[index] = own;
        }
        let owner = owners[index];
        assert_ne!(owner, Tag::CLEAN, "the log was collected, so every union has a use");
        for &parent in pair {
            match parent.as_union().map(|index| &mut owners[index]) {
                Some(other) if *other == Tag::CLEAN || *other == owner => *other = owner,
                _ => tags.insert(parent),
            }
        }
    }
    owners
}

fn reach(parents: &Adjacency, ports: [&[Port]; 4]) -> Vec<Reach> {
    const FROM: u8 = Reach::FROM_ANYWHERE.0;
    let kinds = [Reach::FROM_ENTRY, Reach::FROM_INPUT, Reach::TO_EXIT, Reach::TO_OUTPUT];
    let mut reach = vec![Reach(0); parents.starts.len() - 1];
    for (ports, kind) in ports.into_iter().zip(kinds) {
        for vertex in ports.iter().flat_map(Port::vertices) {
            reach[vertex as usize].0 |= kind.0;
        }
    }
    for vertex in 0..reach.len() {
        for &parent in parents.of(vertex as u32) {
            reach[vertex].0 |= reach[parent as usize].0 & FROM;
        }
    }
    for vertex in (0..reach.len()).rev() {
        for &parent in parents.of(vertex as u32) {
            reach[parent as usize].0 |= reach[vertex].0 & !FROM;
        }
    }
    reach
}

/// A sparse bitmap over all tags, which can tell each member's rank.
struct TagSet {
    /// For each page of tags, its index in `pages`. Page 0 stays empty, and stands for any such.
    directory: Vec<u32>,
    pages: Vec<Page>,
    /// The numbers of the pages that have members.
    used: Vec<u32>,
}

const PAGE_WORDS: usize = 256;
const PAGE_TAGS: usize = PAGE_WORDS * 32;

/// Each word of bits sits beside the count of members before it: a rank costs one cache miss.
type Page = [(u32, u32); PAGE_WORDS];

impl TagSet {
    fn new() -> TagSet {
        let directory = vec![0; (1 << 32) / PAGE_TAGS];
        TagSet { directory, pages: vec![[(0, 0); PAGE_WORDS]], used: Vec::new() }
    }

    /// A word brings its four bytes with it.
    #[inline]
    fn insert(&mut self, tag: Tag) {
        self.set_bits(tag, 1);
        if let Some([first, ..]) = tag.as_word() {
            self.set_bits(first, 0b1111);
        }
    }

    #[inline]
    fn set_bits(&mut self, tag: Tag, bits: u32) {
        let slot = &mut self.directory[tag.0 as usize / PAGE_TAGS];
        if *slot == 0 {
            *slot = self.pages.len() as u32;
            self.pages.push([(0, 0); PAGE_WORDS]);
            self.used.push(tag.0 / PAGE_TAGS as u32);
        }
        self.pages[*slot as usize][tag.0 as usize / 32 % PAGE_WORDS].0 |= bits << (tag.0 % 32);
    }

    fn contains(&self, tag: Tag) -> bool {
        self.word(tag).0 >> (tag.0 % 32) & 1 == 1
    }

    /// Fixes the numbering, and returns how many members there are.
    fn number(&mut self) -> usize {
        self.used.sort_unstable();
        let mut count = 0;
        for &page in &self.used {
            for (bits, before) in &mut self.pages[self.directory[page as usize] as usize] {
                *before = count;
                count += bits.count_ones();
            }
        }
        count as usize
    }

    #[inline]
    fn vertex(&self, member: Tag) -> Vertex {
        let (bits, before) = self.word(member);
        Vertex(before + (bits & ((1 << (member.0 % 32)) - 1)).count_ones())
    }

    fn for_each(&self, mut visit: impl FnMut(Tag, Vertex)) {
        for &page in &self.used {
            let words = &self.pages[self.directory[page as usize] as usize];
            for (word, &(mut bits, mut vertex)) in (0..).zip(words) {
                while bits != 0 {
                    let tag = page * PAGE_TAGS as u32 + word * 32 + bits.trailing_zeros();
                    visit(Tag(tag), Vertex(vertex));
                    vertex += 1;
                    bits &= bits - 1;
                }
            }
        }
    }

    #[inline]
    fn word(&self, tag: Tag) -> (u32, u32) {
        let page = self.directory[tag.0 as usize / PAGE_TAGS];
        self.pages[page as usize][tag.0 as usize / 32 % PAGE_WORDS]
    }
}
