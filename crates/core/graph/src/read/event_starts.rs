//! From positions to event numbers, in about two bytes an event.
//!
//! A wide query at the event grain looks up positions all over the run, so this is held for every
//! input, and look-ups are made many at a time, so that their waits for memory overlap.

use contrail_summary::prefetch;

use crate::{events::Outline, keys::Run};

/// A stretch has about this many events, or else 65,536 positions.
const EVENTS_PER_STRETCH: u64 = 16;

/// This many starts are compared at once, by vector instructions.
const WINDOW: usize = 32;
/// A window's worth of ones and then of zeros, from which to cut a mask for any count of starts.
const OWN: &[u16] = [[1; WINDOW], [0; WINDOW]].as_flattened();

/// The events of one block, whose positions are cut into aligned stretches.
pub(super) struct EventStarts {
    first_position: u64,
    first_number: u64,
    /// The base-2 logarithm of the length of a stretch.
    shift: u32,
    /// For each stretch and one more, how many events start before it.
    before: Vec<u32>,
    /// For each event, the low bits of the offset of its first byte. A window's worth of
    /// padding follows.
    starts: Vec<u16>,
}

impl EventStarts {
    pub(super) fn new(outline: &Outline, lengths: &[u64]) -> EventStarts {
        let Outline { positions, numbers, .. } = *outline;
        let shift = (positions.len() * EVENTS_PER_STRETCH / numbers.len()).ilog2().min(u16::BITS);
        let (mut before, mut offset) = (vec![0; (positions.len() >> shift) as usize + 2], 0);
        let start = |len: &u64| {
            before[(offset >> shift) as usize + 1] += 1;
            offset += len;
            (offset - len) as u16
        };
        let starts = lengths.iter().map(start).chain([0; WINDOW]).collect();
        (1..before.len()).for_each(|stretch| before[stretch] += before[stretch - 1]);
        EventStarts {
            first_position: positions.start,
            first_number: numbers.start,
            shift,
            before,
            starts,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.before[..]) + size_of_val(&self.starts[..])
    }

    /// A look-up waits for memory twice. This starts the first wait.
    #[inline]
    pub(super) fn prefetch_stretch(&self, position: u64) {
        prefetch(&self.before, ((position - self.first_position) >> self.shift) as usize);
    }

    /// This starts the second, and is best called once the first is over.
    #[inline]
    pub(super) fn prefetch_starts(&self, position: u64) {
        let first = self.before[((position - self.first_position) >> self.shift) as usize] as usize;
        prefetch(&self.starts, first);
        prefetch(&self.starts, first + WINDOW - 1);
    }

    #[inline]
    pub(super) fn number_at(&self, position: u64) -> u64 {
        let offset = position - self.first_position;
        let stretch = (offset >> self.shift) as usize;
        let [first, end] = [stretch, stretch + 1].map(|stretch| self.before[stretch] as usize);
        let has_begun = |start: &u16| *start <= offset as u16;
        let begun =
            match self.starts[first..].first_chunk::<WINDOW>().filter(|_| end - first <= WINDOW) {
                Some(window) => {
                    let is_own = &OWN[WINDOW - (end - first)..][..WINDOW];
                    let count =
                        |(start, is_own): (&u16, &u16)| u16::from(has_begun(start)) & is_own;
                    usize::from(window.iter().zip(is_own).map(count).sum::<u16>())
                }
                None => self.starts[first..end].partition_point(has_begun),
            };
        self.first_number + (first + begun) as u64 - 1
    }

    /// The events that have any of `positions`.
    #[inline]
    pub(super) fn numbers_of(&self, positions: Run) -> Run {
        let first = self.number_at(positions.start);
        // Most runs end before the next event starts, which its low bits can show.
        let offset = (positions.start - self.first_position) as u16;
        let room = self.starts[(first - self.first_number) as usize + 1].wrapping_sub(offset);
        let is_one = positions.len() <= room.into();
        Run {
            start: first,
            end: 1 + if is_one { first } else { self.number_at(positions.end - 1) },
        }
    }

    /// Where the event ends that has the first of `positions`, or where those end if that is sooner.
    #[inline]
    pub(super) fn end_of(&self, number: u64, positions: Run) -> u64 {
        let next = (number - self.first_number) as usize + 1;
        let [mut stretch, last] = [positions.start, positions.end - 1]
            .map(|at| ((at - self.first_position) >> self.shift) as usize);
        while self.before[stretch + 1] as usize <= next {
            if stretch == last {
                return positions.end;
            }
            stretch += 1;
        }
        let offset = (stretch as u64) << self.shift | u64::from(self.starts[next]);
        positions.end.min(self.first_position + offset)
    }
}
