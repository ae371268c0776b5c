//! An answer as sets: the form in which it is sent and stored. `docs/spec/sets.md` gives the bytes.
//!
//! The canonical text repeats a set for each sink that has it, and spells each number in full. Here
//! neighbouring rows share one copy of their set, and numbers are compressed distances.
//!
//! An answer is a series of [`Block`]s, none of which refers to another. So the blocks of several
//! tasks can be put end to end, and a reader can begin at any. A set that is too large for one block
//! is cut into numbered *slices*, each a block that names all of the set's sinks.
//!
//! The text is a pure function of the recording and the query, but the blocks are not: they depend on
//! how the work was cut. So a place in an answer is always a sink, or an offset in the text, and a
//! [`Cursor`] joins the blocks of different attempts. One thing shows at such a seam. If the attempts
//! share a sliced set among different sinks, the set *begins again*: any block but its next slice
//! voids the slices so far. The first row is still the same row, so what was spelled of it stands.

mod block;
mod columns;
mod cursor;
mod decimal;
mod ends;
mod gatherer;
mod parallel;
mod parser;
mod rows;
mod speller;
mod writer;

pub use block::{BLOCK_BYTES_MAX, BLOCK_MARK, Block, Header};
pub use cursor::{Cursor, Size};
pub use decimal::put_number;
pub use ends::{End, EndsWriter};
pub use gatherer::Gatherer;
pub use parallel::ParallelSpelling;
pub use parser::Parser;
pub use rows::{Group, Joiner, Rows, Sources};
pub use speller::{Canonical, Notation, Speller, Spelling};
pub use writer::{Limits, SetWriter, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an answer's rows are malformed: {0}")]
pub struct Malformed(pub &'static str);

/// The canonical text of some whole blocks, for an answer that fits in memory.
pub fn to_text(blocks: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut text = Vec::new();
    let mut spelling = Spelling::new(&mut text);
    std::io::Write::write_all(&mut spelling, blocks)?;
    spelling.finish()?;
    Ok(text)
}

/// The blocks of some whole lines of canonical text.
pub fn from_text(text: &[u8]) -> Result<Vec<Block>, Malformed> {
    let mut parser = Parser::default();
    let mut blocks = parser.feed(text)?;
    blocks.extend(parser.flush()?);
    Ok(blocks)
}

impl From<Malformed> for std::io::Error {
    fn from(error: Malformed) -> std::io::Error {
        std::io::Error::new(std::io::ErrorKind::InvalidData, error)
    }
}
