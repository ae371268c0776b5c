//! Standard output. `println!` panics on a closed pipe or a full disk, so commands use this.
//!
//! Much of what they print was chosen by other users or by a guest's clients, so all text is
//! [`escaped`] on its way out.

use std::{
    borrow::Cow,
    fmt::{Display, Write as _},
    io::{self, BufWriter, IsTerminal, Write},
};

use crate::{exit::ClosedPipe, progress};

const BLOCK_BYTES: usize = 64 << 10;

/// Standard output for an encoder. Pass its errors through [`reveal_closed_pipe`].
#[derive(Debug)]
pub(crate) struct Stream;

/// Each write must be of whole characters.
#[derive(Debug)]
pub(crate) struct Text(BufWriter<Stream>);

impl Text {
    pub(crate) fn new() -> Text {
        Text(BufWriter::with_capacity(BLOCK_BYTES, Stream))
    }
}

impl Write for Text {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let text = str::from_utf8(bytes).map_err(io::Error::other)?;
        for part in text.split_inclusive(steers) {
            self.0.write_all(escaped(part).as_bytes())?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let write = || io::stdout().write_all(bytes).and_then(|()| io::stdout().flush());
        let written = if io::stdout().is_terminal() { progress::aside(write) } else { write() };
        written.map(|()| bytes.len()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write to standard output: {error}"))
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A reader that has seen enough is no failure, however deep in `error` its leaving is reported.
pub(crate) fn reveal_closed_pipe(error: anyhow::Error) -> anyhow::Error {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    let is_closed = causes.any(|cause| cause.kind() == io::ErrorKind::BrokenPipe);
    if is_closed { ClosedPipe.into() } else { error }
}

/// Spells each character that could steer a terminal as JSON does, so JSON keeps its meaning.
pub(crate) fn escaped(text: &str) -> Cow<'_, str> {
    if !text.contains(steers) {
        return text.into();
    }
    let mut safe = String::new();
    for character in text.chars() {
        match steers(character) {
            true => _ = write!(safe, "\\u{:04x}", u32::from(character)),
            false => safe.push(character),
        }
    }
    safe.into()
}

fn steers(character: char) -> bool {
    match character {
        '\n' | '\t' => false,
        // These set the direction of text, break lines, or are not seen.
        '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{2028}'..='\u{202e}' => true,
        '\u{2060}'..='\u{206f}' | '\u{feff}' => true,
        _ => character.is_control(),
    }
}

/// Writes at once, so a command with much to say should gather it into blocks.
pub(crate) fn text(text: &str) -> anyhow::Result<()> {
    Stream.write_all(escaped(text).as_bytes()).map_err(|error| reveal_closed_pipe(error.into()))
}

pub(crate) fn line(line: impl Display) -> anyhow::Result<()> {
    text(&format!("{line}\n"))
}

pub(crate) fn json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    buffered(|out| {
        serde_json::to_writer_pretty(&mut *out, value).map_err(io::Error::from)?;
        Ok(writeln!(out)?)
    })
}

/// For much text that comes in small pieces.
pub(crate) fn buffered(write: impl FnOnce(&mut Text) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let mut out = Text::new();
    write(&mut out).and_then(|()| Ok(out.flush()?)).map_err(reveal_closed_pipe)
}
