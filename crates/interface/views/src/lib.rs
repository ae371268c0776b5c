//! What the web page and the command line show of a recording and of an answer.
//!
//! Recordings and answers may be of any size, and a browser can take only a little. So every view
//! has a limit on what it reads and on what it returns, and says when it has reached one. Nothing
//! is computed ahead of time or kept. All calls may wait for the store, so they belong on plain
//! threads.

mod columns;
mod decisions;
mod ends;
mod escapes;
mod excerpt;
mod fields;
mod involved;
mod leaks;
mod matches;
mod obstacle;
mod page;
mod peers;
mod picture;
mod requests;
mod search;
mod sieve;
mod split_texts;
mod state;
#[cfg(test)]
mod testing;
mod timeline;

use contrail_query::sets::{Block, Malformed};

pub use decisions::{DecisionReader, Locator, fills_the_list, look_up_code};
pub use ends::Ends;
pub use escapes::unescaped;
pub use excerpt::event;
pub use fields::{BETWEEN_ALTERNATIVES, EXPIRED_VALUES, Framing, NO_MATCH, UNKNOWN_VALUE};
pub use involved::{Involved, Marked, Rank, Sifting};
pub use leaks::{Flows, Leak, LeakSearch, LeakyOutput};
pub use matches::{PatternError, matching_sources};
pub use obstacle::{Obstacle, obstacle_to};
pub use page::PageReader;
pub use peers::{EventFilter, Fit, Hits};
pub use picture::PictureReader;
pub use requests::{LastInput, Reach, Request, describe_reply, last_inputs, request_of};
pub use search::{Search, search};
pub use sieve::OTHER_GROUPS;
pub use split_texts::split_texts;
pub use state::{VariableError, crash, fault_of, last_message, moment_of, variable};
pub use timeline::timeline;

/// Takes in as much of an answer as one view needs.
pub trait AnswerReader {
    /// Takes the next block that a cursor has passed on, and says whether it wants another.
    fn take(&mut self, block: &Block) -> Result<bool, Malformed>;
}

impl<F: FnMut(&Block) -> Result<bool, Malformed>> AnswerReader for F {
    fn take(&mut self, block: &Block) -> Result<bool, Malformed> {
        self(block)
    }
}

/// Bounds the time that one view spends on an answer.
#[derive(Debug, Default)]
pub struct Effort {
    numbers_read: usize,
}

/// How reading an answer came to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The reader wanted no more.
    Full,
    /// The query is running, and has no more rows yet.
    CaughtUp,
    End,
}

/// The most runs and groups that one view reads. A core unpacks them in about a second.
const NUMBERS_READ_MAX: usize = 1 << 27;
const EVENTS_PER_CLOCK_READING: u64 = 64;
/// About the most memory that one view takes.
pub const VIEW_BYTES_MAX: u64 = 48 << 20;
/// What a run takes while its set is sorted.
const RUN_BYTES: usize = size_of::<contrail_query::Range>() * 3 / 2;

/// Whether a view that holds so much takes a row that adds so much. It always takes its first.
fn has_room(held_bytes: u64, added_bytes: usize) -> bool {
    held_bytes == 0 || held_bytes + added_bytes as u64 <= VIEW_BYTES_MAX
}

impl Effort {
    /// Gives `reader` the block, and says whether to go on.
    pub fn feed(
        &mut self,
        reader: &mut impl AnswerReader,
        block: &Block,
    ) -> Result<bool, Malformed> {
        let header = block.header();
        self.numbers_read += header.runs + header.groups;
        Ok(reader.take(block)? && (header.continues || self.numbers_read < NUMBERS_READ_MAX))
    }
}
