//! A set of positions or of event numbers that may have billions of members, and is filled in any order.
//!
//! It is cut into pages. A page lists the runs that it was given until that would take more than a bit
//! for each number. So the set takes about four bytes for each run given, and never much more than a bitmap.

use rustc_hash::FxHashMap;

use crate::Range;

const PAGE_SHIFT: u32 = u16::BITS;
const PAGE_WORDS: usize = (1 << PAGE_SHIFT) / 64;
const LISTED_RUNS_MAX: usize = size_of::<Bits>() / size_of::<[u16; 2]>();
/// An entry of the map, with its share of the empty ones, and an allocation.
const BYTES_PER_PAGE: usize = 96;

const TOUCHED_TOGETHER: usize = 128;

type Bits = [u64; PAGE_WORDS];

#[derive(Debug, Default)]
pub struct Members {
    pages: FxHashMap<u64, Page>,
    bytes: usize,
}

/// The runs of a set in ascending order. A run ends where its page does, so the next may touch it.
#[derive(Debug, Default)]
pub struct MemberRuns {
    /// In descending order.
    pages: Vec<(u64, Page)>,
    runs: Vec<Range>,
    next: usize,
}

#[derive(Debug)]
enum Page {
    /// The first and the last offset of each, in no order.
    Listed(Vec<[u16; 2]>),
    Bits(Box<Bits>),
}

impl Members {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    /// The least that the set takes once it has `run`. Adding the run takes time in proportion.
    pub fn bytes_for(run: Range) -> u64 {
        ((run.last - run.first) >> PAGE_SHIFT) * BYTES_PER_PAGE as u64
    }

    #[inline]
    pub fn add(&mut self, Range { mut first, last }: Range) {
        loop {
            let own_last = last.min(first | u64::from(u16::MAX));
            let page = self.pages.entry(first >> PAGE_SHIFT).or_insert_with(|| {
                self.bytes += BYTES_PER_PAGE;
                Page::Listed(Vec::new())
            });
            match page {
                Page::Bits(bits) => set_bits(bits, [first as u16, own_last as u16]),
                page => self.bytes += page.list([first as u16, own_last as u16]),
            }
            if own_last == last {
                return;
            }
            first = own_last + 1;
        }
    }

    /// For runs that are scattered over a large set. Each would wait for memory, so many are first touched together.
    pub fn add_scattered(&mut self, runs: &[Range]) {
        for runs in runs.chunks(TOUCHED_TOGETHER) {
            let touch = |run: &Range| match self.pages.get(&(run.first >> PAGE_SHIFT)) {
                Some(Page::Bits(bits)) => bits[usize::from(run.first as u16) / 64],
                Some(Page::Listed(listed)) => listed.last().map_or(0, |&[first, _]| first.into()),
                None => 0,
            };
            std::hint::black_box(runs.iter().map(touch).fold(0, |all, word| all ^ word));
            runs.iter().for_each(|&run| self.add(run));
        }
    }

    /// It frees each page that it has passed.
    pub fn into_runs(self) -> MemberRuns {
        let mut pages = Vec::from_iter(self.pages);
        pages.sort_unstable_by_key(|&(number, _)| std::cmp::Reverse(number));
        MemberRuns { pages, ..MemberRuns::default() }
    }
}

impl Page {
    /// Returns by how many bytes the page has grown.
    fn list(&mut self, [first, last]: [u16; 2]) -> usize {
        let Page::Listed(runs) = self else { unreachable!("the caller sets bits") };
        let before = runs.capacity();
        if let Some([start, end]) = runs.last_mut()
            && (*start..=end.saturating_add(1)).contains(&first)
        {
            *end = last.max(*end);
        } else if runs.len() < LISTED_RUNS_MAX {
            runs.push([first, last]);
            return (runs.capacity() - before) * size_of::<[u16; 2]>();
        } else {
            let mut bits = Box::new([0; PAGE_WORDS]);
            runs.iter().chain([&[first, last]]).for_each(|&run| set_bits(&mut bits, run));
            *self = Page::Bits(bits);
        }
        0
    }

    /// Replaces `runs` by the page's maximal runs. Its first number is `base`.
    fn into_runs(self, base: u64, runs: &mut Vec<Range>) {
        runs.clear();
        let mut push = |first: u64, last: u64| match runs.last_mut() {
            Some(run) if base + first <= run.last.saturating_add(1) => {
                run.last = run.last.max(base + last);
            }
            _ => runs.push(Range { first: base + first, last: base + last }),
        };
        match self {
            Page::Listed(mut listed) => {
                listed.sort_unstable_by_key(|&[first, _]| first);
                listed.into_iter().for_each(|[first, last]| push(first.into(), last.into()));
            }
            Page::Bits(bits) => {
                for (start, mut word) in (0..).step_by(64).zip(*bits) {
                    while word != 0 {
                        let (first, carried) =
                            (word.trailing_zeros(), word.wrapping_add(word & word.wrapping_neg()));
                        push(
                            start + u64::from(first),
                            start + u64::from(carried.trailing_zeros()) - 1,
                        );
                        word &= carried;
                    }
                }
            }
        }
    }
}

#[inline]
fn set_bits(bits: &mut Bits, run: [u16; 2]) {
    let [first, last] = run.map(usize::from);
    let (head, tail) = (u64::MAX << (first % 64), u64::MAX >> (63 - last % 64));
    if first / 64 == last / 64 {
        bits[first / 64] |= head & tail;
    } else {
        bits[first / 64] |= head;
        bits[first / 64 + 1..last / 64].fill(u64::MAX);
        bits[last / 64] |= tail;
    }
}

impl Iterator for MemberRuns {
    type Item = Range;

    #[inline]
    fn next(&mut self) -> Option<Range> {
        if self.next == self.runs.len() {
            let (number, page) = self.pages.pop()?;
            page.into_runs(number << PAGE_SHIFT, &mut self.runs);
            self.next = 0;
        }
        self.next += 1;
        Some(self.runs[self.next - 1])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::RunSet;

    proptest! {
        #[test]
        fn it_gives_back_the_union_whether_its_pages_are_lists_or_bits(
            base in prop_oneof![Just(0), Just(u64::MAX - (1 << 18))],
            runs in prop::collection::vec(
                (0..1_u64 << 17, prop_oneof![3000 => 0..3_u64, 30 => 0..200_u64, 1 => 0..1_u64 << 17]),
                0..8000,
            ),
        ) {
            let (mut members, mut expected) = (Members::default(), RunSet::default());
            for (first, more) in runs {
                let run = Range { first: base + first, last: base + first + more };
                members.add(run);
                expected.add(&[run]);
            }
            prop_assert!(members.memory_bytes() <= 5 * (size_of::<Bits>() + BYTES_PER_PAGE));
            let (found, mut joined) = (Vec::from_iter(members.into_runs()), RunSet::default());
            prop_assert!(found.is_sorted_by(|left, right| left.last < right.first));
            joined.add(&found);
            prop_assert_eq!(joined.into_runs(), expected.into_runs());
        }
    }
}
