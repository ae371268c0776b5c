//! `contrail record`

use std::{
    fs::{self, File},
    io::{self, Read},
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use anyhow::Context;
use bytesize::ByteSize;
use contrail_recording::{Cadence, Error, Options, Progress, Traffic, TrafficReader};
use indicatif::{HumanCount, ProgressBar};

use super::info;
use crate::{exit::bad_input, output, progress, values};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// A static RV32IM executable
    #[arg(value_name = "GUEST.elf")]
    guest: PathBuf,
    /// The traffic file, or - for standard input
    #[arg(long, value_name = "FILE")]
    traffic: PathBuf,
    /// A number of instructions, or a span of the run's own time
    #[arg(long, value_name = "N", value_parser = values::cadence, default_value = "30s")]
    checkpoint_every: Cadence,
    #[command(flatten)]
    destination: Destination,
}

/// Where a new recording goes, and how it is announced.
#[derive(Debug, clap::Args)]
pub(super) struct Destination {
    /// The folder to put the recording in
    #[arg(long, value_name = "REC")]
    out: PathBuf,
    /// Describe the recording as one JSON object
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { guest, traffic: path, checkpoint_every: cadence, destination } = arguments;
    let reading = |path: &Path| format!("cannot read {}", path.display());
    let elf = fs::read(&guest).with_context(|| reading(&guest)).map_err(bad_input)?;
    let (file, size) = open(&path).with_context(|| reading(&path)).map_err(bad_input)?;
    let bar = progress::bar("recording", size);
    let traffic = TrafficReader::new(bar.wrap_read(file));
    let mut traffic = traffic.with_context(|| reading(&path)).map_err(bad_input)?;

    let outcome = destination.record(&elf, &mut traffic, &Options { cadence }, &bar);
    outcome.map_err(|error| match error.downcast_ref() {
        Some(Error::Program(_)) => error.context(reading(&guest)),
        Some(Error::Traffic(_)) => error.context(reading(&path)),
        _ => error,
    })
}

/// The traffic, and its size if that is known.
fn open(path: &Path) -> io::Result<(Box<dyn Read>, Option<u64>)> {
    if path == "-" {
        return Ok((Box::new(io::stdin()), None));
    }
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    Ok((Box::new(file), metadata.is_file().then_some(metadata.len())))
}

impl Destination {
    /// Records a run and describes it. The caller moves `bar` along as the traffic is used up.
    pub(super) fn record(
        &self,
        elf: &[u8],
        traffic: &mut dyn Traffic,
        options: &Options,
        bar: &ProgressBar,
    ) -> anyhow::Result<()> {
        let mut report = |Progress { instructions, stored_bytes, .. }| {
            let (instructions, stored) = (HumanCount(instructions.0), ByteSize(stored_bytes));
            bar.set_message(format!("{instructions} instructions, {stored} stored"));
            ControlFlow::Continue(())
        };
        let is_new = !self.out.exists();
        let outcome = contrail_recording::create_folder(&self.out).and_then(|store| {
            contrail_recording::record(store, elf, traffic, options, &mut report)
        });
        bar.finish_and_clear();
        let recording = outcome.map_err(|error| {
            // Chunks without a manifest are harmless, but they may be what has filled the disk.
            if is_new && !matches!(error, Error::Exists) {
                let _ = fs::remove_dir_all(&self.out);
            }
            match error {
                Error::Program(_) | Error::Traffic(_) => anyhow::Error::new(error),
                _ => anyhow::Error::new(error)
                    .context(format!("cannot record into {}", self.out.display())),
            }
        })?;
        match self.json {
            true => output::json(&info::Description::of(&recording)),
            false => output::line(info::text(&recording)),
        }
    }
}
