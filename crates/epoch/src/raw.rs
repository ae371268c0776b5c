//! A logger's state, laid open for generated code that does the work of `rules.rs`.

use std::fmt;

use contrail_machine::Address;
use contrail_query::Policy;

use crate::{Lanes, Tag, rules::Tracker};

pub struct RawTracker<'a>(pub(crate) &'a mut Tracker);

/// The pointers last until a line is added.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct RawShadow {
    /// An entry for each line of memory, or 0 if the line is untouched. Adding an address to its
    /// line's entry, modulo 2^32, gives the index of its tag from `tags`.
    pub directory: *const u32,
    /// One place before the first tag, so that no entry in use is 0.
    pub tags: *mut Tag,
}

/// A true statement about the log, in any slot: so whoever uses the table may hash as it likes.
#[derive(Clone, Copy, Debug)]
#[repr(C, align(16))]
pub struct RecentUnion {
    /// The older first.
    pub parents: [Tag; 2],
    pub tag: Tag,
}

impl RawShadow {
    pub const LINE: usize = crate::shadow::LINE;
}

impl RecentUnion {
    /// Few enough to stay in the processor's cache. Repeats come close together or not at all.
    pub const COUNT: usize = 1024;
    pub(crate) const NONE: RecentUnion = RecentUnion { parents: [Tag::CLEAN; 2], tag: Tag::CLEAN };
}

impl RawTracker<'_> {
    pub fn policy(&self) -> Policy {
        self.0.policy
    }

    pub fn registers(&mut self) -> &mut [Lanes; 32] {
        &mut self.0.registers
    }

    pub fn shadow(&mut self) -> RawShadow {
        self.0.shadow.raw()
    }

    /// Adds the line of an address in memory, and returns its entry in the directory.
    pub fn touch(&mut self, address: Address) -> u32 {
        self.0.shadow.entry(address.0)
    }

    /// Entry `i` has the parents of the tag that is `i` after [`Tag::FIRST_UNION`].
    pub fn unions(&mut self) -> &mut Vec<[Tag; 2]> {
        &mut self.0.unions.parents
    }

    pub fn recent_unions(&mut self) -> &mut [RecentUnion; RecentUnion::COUNT] {
        &mut self.0.unions.recent
    }
}

impl fmt::Debug for RawTracker<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RawTracker({:?})", self.policy())
    }
}
