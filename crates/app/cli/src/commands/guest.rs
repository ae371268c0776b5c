//! `contrail guest`

use std::path::PathBuf;

use contrail_workload::Guest;

use super::generate::guest_parser;
use crate::files;

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  contrail guest routing --out routing.elf\n  \
                        contrail record routing.elf --listen 127.0.0.1:7000 --out chat")]
pub(crate) struct Arguments {
    /// The built-in guest
    #[arg(value_name = "NAME", value_parser = guest_parser())]
    guest: Guest,
    /// Write the guest's ELF file here, with symbols and debug information
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub(crate) fn run(Arguments { guest, out }: Arguments) -> anyhow::Result<()> {
    files::write(&out, guest.elf())
}
