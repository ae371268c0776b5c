//! Standard output. `println!` panics on a closed pipe or a full disk, so commands use this.

use std::{
    fmt::Display,
    io::{self, Write},
};

use crate::exit::ClosedPipe;

/// Writes at once, so a command with much to say should gather it into blocks.
pub(crate) fn bytes(bytes: &[u8]) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(bytes).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => ClosedPipe.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    })
}

pub(crate) fn line(text: impl Display) -> anyhow::Result<()> {
    bytes(format!("{text}\n").as_bytes())
}
