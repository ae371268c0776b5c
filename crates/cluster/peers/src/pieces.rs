//! An answer on its way from its coordinator to another node.

use std::collections::VecDeque;

use bytes::Bytes;
use contrail_api::{AnswerSummary, Note};
use contrail_query::sets::{Block, Malformed};

use crate::Error;
use crate::wire::piece::Content;

/// A step of an answer on its way to a client.
#[derive(Clone, Debug, PartialEq)]
pub enum Piece {
    Rows(Block),
    /// All rows have come, and the query can only become done. The text is still being hashed, and
    /// whoever needs its SHA-256 waits for the `end` note.
    AllRows(AnswerSummary),
    Note(Note),
}

/// Splits a coordinator's messages into pieces.
#[derive(Debug, Default)]
pub(crate) struct PieceReader {
    ready: VecDeque<Piece>,
}

impl PieceReader {
    pub(crate) fn next(&mut self) -> Option<Piece> {
        self.ready.pop_front()
    }

    pub(crate) fn push(&mut self, content: Option<Content>) -> Result<(), Error> {
        let unreadable = |error| Error(format!("a peer's note is unreadable: {error}"));
        match content.ok_or_else(|| Error("a peer sent an empty piece".into()))? {
            Content::Blocks(bytes) => {
                self.ready.extend(Block::split_all(bytes)?.into_iter().map(Piece::Rows));
            }
            Content::AllRows(json) => {
                self.ready
                    .push_back(Piece::AllRows(serde_json::from_slice(&json).map_err(unreadable)?));
            }
            Content::Note(json) => {
                self.ready
                    .push_back(Piece::Note(serde_json::from_slice(&json).map_err(unreadable)?));
            }
        }
        Ok(())
    }
}

impl From<Piece> for Content {
    fn from(piece: Piece) -> Content {
        let json = |text: serde_json::Result<Vec<u8>>| Bytes::from(text.expect("a note is JSON"));
        match piece {
            Piece::Rows(block) => Content::Blocks(block.bytes().clone()),
            Piece::AllRows(summary) => Content::AllRows(json(serde_json::to_vec(&summary))),
            Piece::Note(note) => Content::Note(json(serde_json::to_vec(&note))),
        }
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Error {
        Error(error.to_string())
    }
}
