//! `contrail guest`

use std::{fs, path::PathBuf};

use anyhow::Context;
use contrail_workload::Guest;

use super::generate::{guest_parser, writing};
use crate::exit::bad_input;

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  contrail guest routing --out routing.elf\n  \
                        contrail record routing.elf --listen 127.0.0.1:7000 --out chat")]
pub(crate) struct Arguments {
    /// The built-in guest
    #[arg(value_name = "NAME", value_parser = guest_parser())]
    guest: Guest,
    /// Where to put its ELF file, with symbols and debug information
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub(crate) fn run(Arguments { guest, out }: Arguments) -> anyhow::Result<()> {
    fs::write(&out, guest.elf()).with_context(|| writing(&out)).map_err(bad_input)
}
