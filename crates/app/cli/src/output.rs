//! Standard output. `println!` panics on a closed pipe or a full disk, so commands use this.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use crate::{exit::ClosedPipe, progress};

/// Writes at once, so a command with much to say should gather it into blocks.
pub(crate) fn bytes(bytes: &[u8]) -> anyhow::Result<()> {
    let write = || io::stdout().write_all(bytes).and_then(|()| io::stdout().flush());
    let written = if io::stdout().is_terminal() { progress::aside(write) } else { write() };
    written.map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => ClosedPipe.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    })
}

pub(crate) fn line(text: impl Display) -> anyhow::Result<()> {
    bytes(format!("{text}\n").as_bytes())
}

pub(crate) fn json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    line(serde_json::to_string_pretty(value)?)
}
