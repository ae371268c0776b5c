//! Standard output. `println!` panics on a closed pipe or a full disk, so commands use this.

use std::{
    fmt::Display,
    io::{self, BufWriter, IsTerminal, Write},
};

use crate::{exit::ClosedPipe, progress};

const BLOCK_BYTES: usize = 64 << 10;

/// Standard output for an encoder. Pass its errors through [`reveal_closed_pipe`].
#[derive(Debug)]
pub(crate) struct Stream;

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

/// Writes at once, so a command with much to say should gather it into blocks.
pub(crate) fn bytes(bytes: &[u8]) -> anyhow::Result<()> {
    Stream.write_all(bytes).map_err(|error| reveal_closed_pipe(error.into()))
}

pub(crate) fn line(text: impl Display) -> anyhow::Result<()> {
    bytes(format!("{text}\n").as_bytes())
}

pub(crate) fn json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    buffered(|out| {
        serde_json::to_writer_pretty(&mut *out, value).map_err(io::Error::from)?;
        Ok(writeln!(out)?)
    })
}

/// For much text that comes in small pieces.
pub(crate) fn buffered(
    write: impl FnOnce(&mut BufWriter<Stream>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut out = BufWriter::with_capacity(BLOCK_BYTES, Stream);
    write(&mut out).and_then(|()| Ok(out.flush()?)).map_err(reveal_closed_pipe)
}
