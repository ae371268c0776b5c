//! The `contrail` program. `docs/spec/cli.md` lists the forms that scripts may rely on.
//!
//! Results go to standard output through [`output`]; progress and messages go to standard error.
//! A command never exits by itself: it returns an error, and [`exit`] picks the status.

#![deny(clippy::print_stderr, clippy::print_stdout, reason = "use `say!` or `output`")]

#[macro_use(say)]
extern crate contrail_launcher;

mod across;
mod advice;
mod cluster;
mod commands;
mod confined;
mod control_group;
mod crash;
mod decisions;
mod executor;
mod exit;
mod files;
mod finding;
mod found;
mod help;
mod incident_folder;
mod influence;
mod listing;
mod live;
mod local;
mod many;
mod opaque;
mod output;
mod pair_file;
mod preparation;
mod printer;
mod progress;
mod pulse;
mod question;
mod recording_folder;
mod remote;
mod sandbox;
mod sequential;
mod service_end;
mod signals;
mod spooling;
mod story;
mod table;
mod target;
mod text;
mod values;
mod words;

use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;

/// Record a program, then ask which inputs influenced an output, or which outputs an input touched
#[derive(Debug, Parser)]
#[command(name = "contrail", version)]
#[command(after_help = "A guest is the recorded program. An event is one of its inputs or outputs.

To try it out:
  contrail generate routing --out morning    record a built-in guest
  contrail events morning --outputs          list its outputs, with their numbers
  contrail sources morning --output 100      find the inputs that influenced one
  contrail ui morning                        do the same in a web browser")]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    if executor::serve_if_asked() {
        return ExitCode::SUCCESS;
    }
    exit::report(run(CommandLine::parse().command))
}

fn run(command: commands::Command) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start threads")?;
    let outcome = runtime.block_on(command.run());
    // A failed command may leave blocking work behind, and the user should not wait for that.
    // Nor is the runtime shut down in the background: that detaches its threads just as they end,
    // and glibc's `pthread_detach` can then read a stack that has been unmapped.
    std::mem::forget(runtime);
    outcome
}
