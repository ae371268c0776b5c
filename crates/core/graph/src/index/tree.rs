//! Sorted entries as a B-tree, so that a look-up reads little however many there are.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::entries::{Address, Codec, Entry, Group, hull, keys_of};
use crate::{
    Error, Objects,
    coding::serialize,
    keys::Run,
    link::{Layout, writer::FolderWriter},
    manifest::{Folder, Stored},
};

/// A volume lists this many of a tree's blocks or pages at most, since every query reads that list.
const MOST_AT_TOP: usize = 4;
/// Most trees have no entry in these, and then no query need look for one.
const RARE_GROUPS: [Group; 2] = [Group::LONG_RUNS, Group::COPIES];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tree {
    pub(crate) folder: Folder,
    /// How many levels of *pages*, which are lists of children, lie between the top and the blocks.
    pub(crate) height: u8,
    pub(crate) top: Vec<Child>,
    /// For each of [`RARE_GROUPS`], whether it has any entry.
    has_rare: [bool; 2],
}

/// A block of entries, or a page. Children ascend by their first addresses, and may overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Child {
    /// The groups of its first and of its highest address, and the keys of those.
    groups: [Group; 2],
    keys: Run,
    pub(crate) stored: Stored,
}

pub(super) struct TreeWriter<'a> {
    layout: &'a Layout,
    folder: FolderWriter<'a>,
    codec: Codec,
    open: Vec<Entry>,
    blocks: Vec<Child>,
    has_rare: [bool; 2],
}

impl Tree {
    pub(crate) fn may_have(&self, group: Group) -> bool {
        let rare = RARE_GROUPS.iter().position(|&rare| rare == group);
        !self.top.is_empty() && rare.is_none_or(|rare| self.has_rare[rare])
    }
}

impl Child {
    pub(crate) fn new(addresses: Range<Address>, stored: Stored) -> Child {
        let groups = [addresses.start, addresses.end].map(Group::of);
        Child { groups, keys: keys_of(&addresses), stored }
    }

    #[inline]
    pub(crate) fn addresses(&self) -> Range<Address> {
        self.groups[0].addresses(self.keys).start..self.groups[1].addresses(self.keys).end
    }
}

impl<'a> TreeWriter<'a> {
    pub(super) fn new(layout: &'a Layout, prefix: &str, objects: &'a dyn Objects) -> Self {
        TreeWriter {
            layout,
            folder: FolderWriter::new(objects, prefix, layout.object_bytes),
            codec: Codec::default(),
            open: Vec::new(),
            blocks: Vec::new(),
            has_rare: [false; 2],
        }
    }

    /// The entries are sorted, and come after all earlier ones.
    pub(super) fn add(&mut self, mut entries: &[Entry]) -> Result<(), Error> {
        while !entries.is_empty() {
            let room = self.layout.entries_per_block - self.open.len();
            let taken;
            (taken, entries) = entries.split_at(room.min(entries.len()));
            self.open.extend_from_slice(taken);
            if taken.len() == room {
                self.close_block()?;
            }
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<Tree, Error> {
        self.close_block()?;
        let (mut top, mut height) = (self.blocks, 0);
        let per_page = self.layout.children_per_page.max(2);
        while top.len() > MOST_AT_TOP.min(per_page) {
            let page = |children: &[Child]| {
                let end = children.iter().map(|child| child.addresses().end).max();
                let addresses = children[0].addresses().start..end.unwrap_or_default();
                Ok(Child::new(addresses, self.folder.add(&serialize(&children))?))
            };
            top = top.chunks(per_page).map(page).collect::<Result<_, Error>>()?;
            height += 1;
        }
        Ok(Tree { folder: self.folder.finish()?, height, top, has_rare: self.has_rare })
    }

    fn close_block(&mut self) -> Result<(), Error> {
        if !self.open.is_empty() {
            for (has, group) in self.has_rare.iter_mut().zip(RARE_GROUPS) {
                *has |= self.open.binary_search_by_key(&group, |entry| entry.group).is_ok();
            }
            let stored = self.folder.add(&self.codec.encode(&self.open))?;
            self.blocks.push(Child::new(hull(&self.open), stored));
            self.open.clear();
        }
        Ok(())
    }
}
