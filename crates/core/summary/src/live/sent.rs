//! What the bytes of an epoch's outputs held when they were sent.

use super::{Term, log::Log, shadow::Shadow};

/// Ascending by place, and without the bytes that were clean.
#[derive(Default)]
pub(crate) struct Sent {
    pub(super) runs: Vec<Run>,
    /// How many runs there were at the last collection.
    pub(super) old: usize,
    /// How many runs have been weighed, and the unions that spelling those out may take.
    weighed: usize,
    unions: usize,
}

/// Consecutive bytes that hold one uniform term, or else consecutive lanes of one cell.
#[derive(Clone, Copy)]
pub(super) struct Run {
    /// An offset among the epoch's outputs.
    pub(super) place: u32,
    pub(super) first: Term,
    pub(super) len: u16,
    pub(super) steps: bool,
}

impl Sent {
    pub(super) fn clear(&mut self) {
        self.runs.clear();
        (self.old, self.weighed, self.unions) = (0, 0, 0);
    }

    /// A word that is sent again and again is spelt out each time, for no new node.
    pub(crate) fn weigh(&mut self, log: &Log) {
        let unions = |run: &Run| match log.defers_unions(run.first) {
            true if run.steps => usize::from(run.len),
            defers => usize::from(defers),
        };
        self.unions += self.runs[self.weighed..].iter().map(unions).sum::<usize>();
        self.weighed = self.runs.len();
    }

    /// The runs that have not been weighed are taken at their worst.
    pub(crate) fn deferred_unions(&self) -> usize {
        self.unions + 4 * (self.runs.len() - self.weighed)
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&self.runs[..])
    }

    pub(super) fn add(&mut self, shadow: &Shadow, buffer: u32, len: u32, first_place: u32) {
        let (mut address, end) = (buffer, buffer + len);
        while address < end {
            let (lane, place) = (address % 4, first_place + (address - buffer));
            let len = (4 - lane).min(end - address);
            match shadow.word(address & !3) {
                Ok(term) if term.is_apart() => {
                    self.runs.push(Run {
                        place,
                        first: term.lane(lane),
                        len: len as u16,
                        steps: true,
                    });
                }
                Ok(term) => self.add_alike(place, term, len as u16),
                Err(lanes) => (0..len).for_each(|offset| {
                    self.add_alike(place + offset, lanes[(lane + offset) as usize % 4], 1);
                }),
            }
            address += len;
        }
    }

    /// Each of the bytes holds the uniform term `first`.
    #[inline(always)]
    pub(crate) fn add_alike(&mut self, place: u32, first: Term, len: u16) {
        match self.runs.last_mut() {
            _ if first == Term::CLEAN => {}
            Some(last) if last.first == first && last.goes_on(place, len) && !last.steps => {
                last.len += len
            }
            // As when a string has been copied a byte at a time.
            Some(last)
                if first.0 == last.first.0 + u32::from(last.len)
                    && last.goes_on(place, len)
                    && (last.steps || last.len == 1)
                    && (len == 1 && first < Term::FIRST_OF_CELL && !first.0.is_multiple_of(4)) =>
            {
                (last.len, last.steps) = (last.len + 1, true);
            }
            _ => self.runs.push(Run { place, first, len, steps: false }),
        }
    }
}

impl Run {
    #[inline(always)]
    fn goes_on(&self, place: u32, len: u16) -> bool {
        self.place + u32::from(self.len) == place && self.len <= u16::MAX - len
    }
}
