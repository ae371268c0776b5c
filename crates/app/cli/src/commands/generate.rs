//! `contrail generate`

use std::{fs::File, path::PathBuf};

use anyhow::Context;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use contrail_machine::{Cpu, InstructionCount, Received};
use contrail_recording::{Cadence, Options, Traffic, TrafficError};
use contrail_workload::{Generator, Guest, Workload};
use indicatif::ProgressBar;

use super::destination::{Destination, Run};
use crate::{
    exit::bad_input,
    files::{Draft, NewFolders, writing},
    help, incident_folder, progress, values,
};

/// Moving the bar reads the clock, which is too slow to do for every message.
const INSTRUCTIONS_PER_TICK: u64 = 1 << 20;

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  contrail generate routing --instructions 1e9 --out morning")]
pub(crate) struct Arguments {
    /// The built-in guest to run
    #[arg(value_name = "NAME", value_parser = guest_parser())]
    guest: Guest,
    /// Run this many instructions. The simulated clock always spans six hours
    #[arg(long, value_name = "N", value_parser = values::count, default_value = "1e9")]
    instructions: u64,
    /// Seed the generated traffic. The same seed gives the same recording
    #[arg(long, value_name = "N", value_parser = values::count, default_value = "7")]
    seed: u64,
    /// Take a checkpoint every N instructions, or at an interval [default: 30s, or less often below 1e11]
    #[arg(long, value_name = "N", value_parser = values::cadence)]
    #[arg(help_heading = help::SAVING)]
    checkpoint_every: Option<Cadence>,
    /// Save each planted bug here: its story as NAME.txt, a query about its symptom as
    /// NAME.query.json, and that query's exact answer as NAME.answer
    #[arg(long, value_name = "FOLDER")]
    #[arg(help_heading = help::SAVING)]
    incidents: Option<PathBuf>,
    /// Also save the run's traffic file
    #[arg(long, value_name = "FILE")]
    #[arg(help_heading = help::SAVING)]
    traffic_out: Option<PathBuf>,
    #[command(flatten)]
    destination: Destination,
}

/// Traffic that shows on a bar how far the guest has come.
struct Metered<'a> {
    generator: Generator<File>,
    bar: &'a ProgressBar,
    shown: u64,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { guest, instructions, seed, incidents, traffic_out, .. } = arguments;
    let workload = Workload::new(guest, InstructionCount(instructions), seed).map_err(bad_input)?;
    let options = arguments.checkpoint_every.map_or(workload.options(), Options::from);
    // A path that cannot be written should fail now, and not after an hour of recording.
    let create = |path| NewFolders::create(path).with_context(|| writing(path)).map_err(bad_input);
    let made = incidents.as_deref().map(create).transpose()?;
    // A traffic file has no end marker, so part of one would pass for the whole.
    let (copy, draft) = traffic_out.as_deref().map(Draft::create).transpose()?.unzip();

    let bar = progress::bar("generating", Some(instructions));
    let mut traffic = Metered { generator: Generator::new(workload, copy)?, bar: &bar, shown: 0 };
    if let Some(folder) = &incidents {
        incident_folder::check(folder, traffic.generator.incident_names())?;
    }
    let run = Run { elf: guest.elf(), options, is_continuous: false, bar: bar.clone() };
    arguments.destination.record(&run, &mut traffic).await?;
    draft.map(Draft::publish).transpose()?;
    made.into_iter().for_each(NewFolders::keep);
    incidents
        .map_or(Ok(()), |folder| incident_folder::save(&folder, &traffic.generator.incidents()))
}

pub(super) fn guest_parser() -> impl TypedValueParser<Value = Guest> {
    let names = Guest::ALL.map(|guest| PossibleValue::new(guest.name()).help(guest.description()));
    PossibleValuesParser::new(names).try_map(|name| name.parse::<Guest>())
}

impl Traffic for Metered<'_> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        if cpu.instructions.0 >= self.shown + INSTRUCTIONS_PER_TICK {
            self.shown = cpu.instructions.0;
            self.bar.set_position(self.shown);
        }
        self.generator.receive(cpu, capacity)
    }

    fn finish(&mut self) -> Result<(), TrafficError> {
        self.generator.finish()
    }
}
