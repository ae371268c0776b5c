//! Names for sets of sources that are not yet known.

/// What a byte holds, in terms of the epoch's past. Its range gives its kind, and the ranges are
/// so ordered that every tag is greater than those it is made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub(crate) struct Tag(pub(crate) u32);

/// The tags of a register's four bytes, or of four bytes of memory.
pub(crate) type Lanes = [Tag; 4];

impl Tag {
    pub(crate) const CLEAN: Tag = Tag(0);
    /// Below this, a tag is a location, and stands for what that held when the epoch began. The
    /// lanes of the registers are locations 4 to 127, which are no part of memory.
    pub(crate) const FIRST_INPUT: Tag = Tag(0x8000_0000);
    /// From here on, all four bytes of an aligned word as the epoch found it. Arithmetic on such
    /// words is so common that naming them without a node saves over a third of the graph.
    pub(crate) const FIRST_WORD: Tag = Tag(0xC000_0000);
    /// From here on, an entry in the log of unions.
    pub(crate) const FIRST_UNION: Tag = Tag(0xE000_0000);

    pub(crate) const MOST_UNIONS: usize = (u32::MAX - Tag::FIRST_UNION.0) as usize;

    pub(crate) fn input(offset: u32) -> Tag {
        Tag(Tag::FIRST_INPUT.0 + offset)
    }

    pub(crate) fn union(index: usize) -> Tag {
        Tag(Tag::FIRST_UNION.0 + index as u32)
    }

    #[inline(always)]
    pub(crate) fn as_union(self) -> Option<usize> {
        self.0.checked_sub(Tag::FIRST_UNION.0).map(|index| index as usize)
    }

    /// The tags of the four locations from `location` on, before anything has written them.
    #[inline(always)]
    pub(crate) fn untouched(location: u32) -> Lanes {
        [0, 1, 2, 3].map(|lane| Tag(location.wrapping_add(lane)))
    }

    /// One tag for the lanes, if they are an aligned word as the epoch found it.
    #[inline(always)]
    pub(crate) fn word(lanes: Lanes) -> Option<Tag> {
        let first = lanes[0];
        let is_word = first.0 & (Tag::FIRST_INPUT.0 | 3) == 0 && lanes == Tag::untouched(first.0);
        is_word.then_some(Tag(Tag::FIRST_WORD.0 + first.0 / 4))
    }
}
