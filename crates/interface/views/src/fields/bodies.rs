//! The matches in the bodies of a connection that turns out to be HTTP, though no framing says so.
//!
//! In the connection's bytes, a value that ends a body runs into the next message, and a chunk's size can split one.

use contrail_machine::InstructionCount;
use contrail_recording::{Error, StreamExpression};

use super::framed::{Part, Role, Token};
use super::scanner::Scanner;

/// A body is searched whenever it has so many bytes more.
const WINDOW_BYTES: usize = 4 << 10;

/// Takes the role of a match's message, when that message's head ended, and the match's value if that is known.
pub(super) type Found<'a> =
    &'a mut dyn FnMut(Role, InstructionCount, Option<&[u8]>) -> Result<(), Error>;

/// The present body of each direction, and when its head ended.
#[derive(Default)]
pub(super) struct Bodies([(Scanner, InstructionCount); 2]);

impl Bodies {
    pub(super) fn take(
        &mut self,
        pattern: &StreamExpression,
        (role, token): (Role, &Token),
        now: InstructionCount,
        found: Found,
    ) -> Result<(), Error> {
        let (scanner, began) = &mut self.0[role as usize];
        match token {
            Token::Begin => *began = now,
            Token::Text(Part::Body, text) => {
                scanner.text.extend(*text);
                if scanner.text.len() > WINDOW_BYTES {
                    scanner.search(pattern, &mut |_, value| found(role, *began, value))?;
                }
            }
            Token::End => {
                std::mem::take(scanner).finish(pattern, &mut |_, it| found(role, *began, it))?;
            }
            Token::Text(Part::Head, _) | Token::Syntax(_) | Token::EndOfPart => {}
        }
        Ok(())
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.0.iter().map(|(scanner, _)| scanner.text.len()).sum()
    }
}
