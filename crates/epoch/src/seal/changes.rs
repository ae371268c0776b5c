//! Finds the locations that no longer hold what they began with.

use super::runs;
use crate::{
    Port, Stretch,
    adjacency::bits,
    prefetch::{CACHE_LINE_BYTES, STEPS_AHEAD, prefetch, with_later},
    rules::Tracker,
    shadow::LINE,
    tag::Tag,
};

#[derive(Default)]
pub(super) struct Changes {
    pub(super) written: Vec<Stretch>,
    /// Those that are not clean. The "vertex" of each is a tag.
    pub(super) kept: Vec<Port>,
    lines: Vec<ChangedLine>,
}

#[derive(Clone, Copy)]
struct ChangedLine {
    address: u32,
    /// Among the shadow's lines.
    index: u32,
    changed: u64,
}

impl Changes {
    pub(super) fn find(&mut self, tracker: &Tracker) {
        self.written.clear();
        self.kept.clear();
        for (location, tag) in (0..).zip(tracker.registers.as_flattened()).skip(4) {
            if *tag != Tag(location) {
                self.add(location, std::slice::from_ref(tag));
            }
        }

        // Comparing goes in the order in which the lines lie, which the processor can fetch ahead.
        let (tags, addresses) = tracker.shadow.lines();
        let mut lines = std::mem::take(&mut self.lines);
        lines.clear();
        for (index, (line, &address)) in (0..).zip(tags.iter().zip(addresses)) {
            for offset in (0..LINE).step_by(CACHE_LINE_BYTES / size_of::<Tag>()) {
                prefetch(tags.as_flattened(), (index as usize + STEPS_AHEAD) * LINE + offset);
            }
            let changed = changed(address, line);
            if changed != 0 && !tracker.shadow.is_read_only(address) {
                lines.push(ChangedLine { address, index, changed });
            }
        }
        lines.sort_unstable_by_key(|line| line.address);
        for (&ChangedLine { address, index, changed }, later) in with_later(&lines) {
            for run in runs(later.changed) {
                prefetch(&tags[later.index as usize], run.start as usize);
                prefetch(&tags[later.index as usize], run.end as usize - 1);
            }
            for run in runs(changed) {
                let tags = &tags[index as usize][run.start as usize..run.end as usize];
                self.add(address + run.start, tags);
            }
        }
        self.lines = lines;
    }

    #[inline]
    fn add(&mut self, start: u32, tags: &[Tag]) {
        let end = start + tags.len() as u32;
        match self.written.last_mut() {
            Some(last) if last.end == start => last.end = end,
            _ => self.written.push(Stretch { start, end }),
        }
        Port::append_tags(&mut self.kept, start, tags);
    }
}

/// A bit for each tag that is not its own location.
#[inline]
fn changed(address: u32, line: &[Tag; LINE]) -> u64 {
    bits(std::array::from_fn(|offset| line[offset].0 != address + offset as u32))
}
