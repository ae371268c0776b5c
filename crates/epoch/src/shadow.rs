//! A tag for every byte of guest memory, at a cost only for the lines that an epoch touches.
//!
//! A server changes nearly every page of its heap in an epoch but few of its bytes, so the unit
//! is a 64-byte line and not a page.

use std::sync::Arc;

use contrail_machine::{Address, MEMORY_END, Program};

use crate::{
    RawShadow, pages,
    tag::{CLEAN_LANES, Lanes, Tag},
};

pub(crate) const LINE: usize = 64;

pub(crate) struct Shadow {
    /// For each line of memory, what [`RawShadow::directory`] describes.
    directory: Vec<u32>,
    lines: Vec<[Tag; LINE]>,
    /// Where each of `lines` starts.
    addresses: Vec<u32>,
    program: Option<Arc<Program>>,
}

impl Shadow {
    pub(crate) fn new() -> Shadow {
        let directory = vec![0; MEMORY_END as usize / LINE];
        Shadow { directory, lines: Vec::new(), addresses: Vec::new(), program: None }
    }

    pub(crate) fn reset(&mut self, program: Arc<Program>) {
        for address in self.addresses.drain(..) {
            self.directory[address as usize / LINE] = 0;
        }
        self.lines.clear();
        self.program = Some(program);
    }

    /// Sets room aside on huge pages, in a shadow that has just been reset. A guest that strays
    /// all over its memory can then make the directory take its whole 128 MiB.
    pub(crate) fn reserve(&mut self, bytes: usize) {
        pages::prefer_huge(&mut self.directory);
        pages::empty_with_room(&mut self.lines, bytes / size_of::<[Tag; LINE]>());
    }

    pub(crate) fn bytes(&self) -> usize {
        // A line also has its address, and an entry in the directory.
        self.lines.len() * (LINE + 2) * size_of::<Tag>()
    }

    /// The tags of `N` bytes, in the lowest lanes.
    #[inline(always)]
    pub(crate) fn load<const N: usize>(&mut self, address: Address) -> Lanes {
        let mut lanes = CLEAN_LANES;
        match self.touch(address.0).get(..N) {
            Some(tags) => lanes[..N].copy_from_slice(tags),
            None => lanes = self.load_across_lines(address.0, N),
        }
        lanes
    }

    #[inline(always)]
    pub(crate) fn store<const N: usize>(&mut self, address: Address, lanes: Lanes) {
        match self.touch(address.0).get_mut(..N) {
            Some(tags) => tags.copy_from_slice(&lanes[..N]),
            None => self.fill(address, N as u32, |offset| lanes[offset as usize]),
        }
    }

    pub(crate) fn fill(&mut self, address: Address, len: u32, tag_at: impl Fn(u32) -> Tag) {
        let mut offset = 0;
        while offset < len {
            for tag in self.touch(address.0 + offset).iter_mut().take((len - offset) as usize) {
                *tag = tag_at(offset);
                offset += 1;
            }
        }
    }

    /// Visits the tags of a buffer. It touches no line, since a buffer can be most of memory.
    pub(crate) fn read(&self, address: Address, len: u32, mut visit: impl FnMut(&[Tag])) {
        let (mut next, end) = (address.0, address.0 + len);
        while next < end {
            let start = next & !(LINE as u32 - 1);
            let line = match self.directory[next as usize / LINE] {
                0 => &self.untouched_line(start),
                entry => &self.lines[line_index(entry, next)],
            };
            let stop = end.min(start + LINE as u32);
            visit(&line[(next - start) as usize..(stop - start) as usize]);
            next = stop;
        }
    }

    pub(crate) fn tags_mut(&mut self) -> &mut [Tag] {
        self.lines.as_flattened_mut()
    }

    /// The touched lines, and where each starts.
    pub(crate) fn lines(&self) -> (&[[Tag; LINE]], &[u32]) {
        (&self.lines, &self.addresses)
    }

    pub(crate) fn raw(&mut self) -> RawShadow {
        let tags = self.lines.as_mut_ptr().cast::<Tag>().wrapping_sub(1);
        RawShadow { directory: self.directory.as_ptr(), tags }
    }

    /// The directory's entry for an address, whose line is added if it was untouched.
    #[inline(always)]
    pub(crate) fn entry(&mut self, address: u32) -> u32 {
        match self.directory[address as usize / LINE] {
            0 => self.add_line(address & !(LINE as u32 - 1)),
            entry => entry,
        }
    }

    /// The tags from `address` to the end of its line.
    #[inline(always)]
    fn touch(&mut self, address: u32) -> &mut [Tag] {
        let entry = self.entry(address);
        &mut self.lines[line_index(entry, address)][address as usize % LINE..]
    }

    #[cold]
    fn add_line(&mut self, start: u32) -> u32 {
        let entry = ((self.lines.len() * LINE) as u32 + 1).wrapping_sub(start);
        self.lines.push(self.untouched_line(start));
        self.addresses.push(start);
        self.directory[start as usize / LINE] = entry;
        entry
    }

    /// No input can ever have reached a read-only page, so its constants are known to be clean.
    fn untouched_line(&self, start: u32) -> [Tag; LINE] {
        if self.is_read_only(start) {
            return [Tag::CLEAN; LINE];
        }
        std::array::from_fn(|offset| Tag(start + offset as u32))
    }

    pub(crate) fn is_read_only(&self, address: u32) -> bool {
        self.program.as_ref().is_some_and(|program| program.is_read_only(Address(address)))
    }

    #[cold]
    fn load_across_lines(&mut self, address: u32, len: usize) -> Lanes {
        std::array::from_fn(|lane| {
            if lane < len { self.touch(address + lane as u32)[0] } else { Tag::CLEAN }
        })
    }
}

#[inline(always)]
fn line_index(entry: u32, address: u32) -> usize {
    (entry.wrapping_add(address) - 1) as usize / LINE
}
