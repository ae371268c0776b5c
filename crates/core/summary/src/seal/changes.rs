//! The locations that no longer hold what they began with.

use crate::{Port, Stretch, pages, tag::Tag};

#[derive(Default)]
pub(crate) struct Changes {
    pub(super) written: Vec<Stretch>,
    /// Those that are not clean. The "vertex" of each is a tag.
    pub(crate) kept: Vec<Port>,
}

impl Changes {
    pub(crate) fn reset(&mut self, expected_ports: usize) {
        self.written.clear();
        pages::empty_with_room(&mut self.kept, expected_ports);
    }

    /// In ascending order of location.
    #[inline]
    pub(crate) fn add(&mut self, start: u32, tags: &[Tag]) {
        Stretch::append(&mut self.written, start..start + tags.len() as u32);
        Port::append_tags(&mut self.kept, start, tags);
    }

    /// The same for a word whose bytes all have one tag.
    #[inline]
    pub(crate) fn add_uniform_word(&mut self, start: u32, tag: Tag) {
        Stretch::append(&mut self.written, start..start + 4);
        Port::append_alike(&mut self.kept, start, tag, 4);
    }
}
