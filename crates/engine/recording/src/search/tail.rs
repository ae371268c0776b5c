//! The latest bytes of one channel, in which a text may have begun.

use std::{borrow::Cow, collections::VecDeque, ops};

use contrail_machine::Event;
use contrail_query::Range;
use memchr::memmem::{self, Finder};

use super::TextPart;

/// Fragments that follow each other in their channel's stream.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tail<'a> {
    fragments: VecDeque<Fragment<'a>>,
    len: usize,
}

/// Some bytes of an event, from `offset` on.
#[derive(Clone, Debug)]
pub(crate) struct Fragment<'a> {
    pub(crate) event: Event,
    pub(crate) offset: u64,
    pub(crate) bytes: Cow<'a, [u8]>,
}

impl<'a> Tail<'a> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn fragments(&self) -> usize {
        self.fragments.len()
    }

    pub(crate) fn bytes(&self) -> impl Iterator<Item = u8> {
        self.fragments.iter().flat_map(|fragment| fragment.bytes.iter().copied())
    }

    /// Drops the earlier fragments that the last `reach` bytes do not need.
    pub(crate) fn push(&mut self, fragment: Fragment<'a>, reach: usize) {
        self.len += fragment.bytes.len();
        while let Some(first) = self.fragments.front()
            && self.len - first.bytes.len() >= reach
        {
            self.len -= first.bytes.len();
            self.fragments.pop_front();
        }
        // There may be very many channels, and most need only one fragment.
        if self.fragments.capacity() == 0 {
            self.fragments.reserve_exact(1);
        }
        self.fragments.push_back(fragment);
    }

    /// Drops the last fragment whose bytes fit, and all before it.
    pub(crate) fn keep_after(&mut self, fits: impl Fn(&[u8]) -> bool) {
        if let Some(last) = self.fragments.iter().rposition(|it| fits(&it.bytes)) {
            self.len -= self.fragments.drain(..=last).map(|it| it.bytes.len()).sum::<usize>();
        }
    }

    pub(crate) fn append(&mut self, later: Tail<'a>) {
        self.len += later.len;
        self.fragments.extend(later.fragments);
    }

    /// Replaces the contents of `seam` by its bytes, and then those of `head`.
    pub(crate) fn join(&self, head: &[u8], seam: &mut Vec<u8>) {
        seam.clear();
        self.fragments.iter().for_each(|fragment| seam.extend_from_slice(&fragment.bytes));
        seam.extend_from_slice(head);
    }

    /// The bytes of the occurrences that begin here and end in `head`, which is shorter than `text`.
    pub(crate) fn parts_of(&self, text: &Finder<'_>, head: &Fragment<'a>) -> Vec<TextPart> {
        let (mut seam, len) = (Vec::new(), text.needle().len());
        self.join(&head.bytes, &mut seam);
        let skipped = self.len.saturating_sub(len - 1);
        let within_reach = &seam[skipped..];
        let Some(first) = text.find(within_reach) else { return Vec::new() };
        let last = memmem::rfind(within_reach, text.needle()).unwrap_or(first);
        self.parts_at(skipped + first..skipped + last + len, head)
    }

    /// Where these of the bytes lie that [`Tail::join`] gives.
    pub(crate) fn parts_at(&self, joined: ops::Range<usize>, head: &Fragment<'a>) -> Vec<TextPart> {
        let (mut parts, mut start) = (Vec::new(), 0);
        for Fragment { event, offset, bytes } in self.fragments.iter().chain([head]) {
            let (from, to) = (joined.start.max(start), joined.end.min(start + bytes.len()));
            if from < to {
                let [first, last] = [from, to - 1].map(|place| offset + (place - start) as u64);
                parts.push(TextPart { event: *event, offsets: Range { first, last } });
            }
            start += bytes.len();
        }
        parts
    }
}

/// Whether the first bytes of `head` are the last of `text`.
pub(crate) fn may_end(head: &[u8], text: &[u8]) -> bool {
    text.last()
        .is_some_and(|&last| memchr::memchr_iter(last, head).any(|at| text.ends_with(&head[..=at])))
}
