//! `contrail record`

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail};
use contrail_recording::{Cadence, Error, Options, PipedTraffic, TrafficReader};

use super::destination::{Destination, Run};
use crate::{exit::bad_input, live::Live, progress, signals::Signals, spooling::SpoolRoot, values};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// A static RV32IM executable, such as guests/kit/cc builds
    #[arg(value_name = "GUEST.elf")]
    guest: PathBuf,
    /// The traffic file, or - for standard input
    #[arg(long, value_name = "FILE")]
    traffic: Option<PathBuf>,
    #[command(flatten)]
    live: Live,
    /// A number of instructions, or a span of the run's own time
    #[arg(long, value_name = "N", value_parser = values::cadence, default_value = "30s")]
    checkpoint_every: Cadence,
    /// Save the run so far at each checkpoint, as --listen and --stdio always do
    // With it each saved length ends at a checkpoint, so the newest events are not stored twice. Turn
    // it on when the traffic is a pipe from a live system. It is off by default because it changes the
    // run's ID. It took 876 MiB in place of 870, and 33.5 s of user time in place of 32.1 (routing,
    // 1e10 instructions, 721 checkpoints, one run each on a busy machine; `journal/growing-runs.md`).
    #[arg(long)]
    continuous: bool,
    #[command(flatten)]
    destination: Destination,
    #[command(flatten)]
    spools: SpoolRoot,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.traffic.is_none() && !arguments.live.is_wanted() {
        let choices = "--listen ADDRESS, --stdio or --traffic FILE";
        return Err(bad_input(anyhow!("say where the guest's inputs come from: {choices}")));
    }
    let traffic = arguments.traffic.clone().unwrap_or_default();
    record(&arguments, &traffic).await.map_err(|error| match error.downcast_ref() {
        Some(Error::Program(_)) => error.context(format!(
            "{} as a guest, such as guests/kit/cc builds",
            reading(&arguments.guest)
        )),
        Some(Error::Traffic(_)) => error.context(reading(&traffic)),
        _ => error,
    })
}

async fn record(arguments: &Arguments, path: &Path) -> anyhow::Result<()> {
    let Arguments { guest, live, destination, spools, .. } = arguments;
    let elf = fs::read(guest).with_context(|| reading(guest)).map_err(bad_input)?;
    let run = |bar| Run {
        elf: &elf,
        options: Options::from(arguments.checkpoint_every),
        is_continuous: arguments.continuous || live.is_wanted(),
        bar,
    };
    let watch_signals = || Signals::watch().context("cannot watch for signals");
    if live.is_wanted() {
        let signals = watch_signals()?;
        let bridge = Box::new(live.bridge(guest, signals.end_run.clone())?);
        let (failure, lost_write) = (bridge.output_failure(), bridge.lost_write());
        let run = run(live.progress_bar());
        let outcome = destination.record_unrepeatable(&run, bridge, spools, &signals).await;
        if let Some(path) = lost_write.get() {
            if let Err(error) = outcome {
                say!("warning: {error:#}");
            }
            bail!(
                "the run was stopped, since the guest wrote to {path}, and took that for saved. It \
                 was built with an older kit, which cannot refuse a write. Rebuild it with this \
                 release's guests/kit/cc, or give --scratch with that path if the file may be lost"
            );
        }
        outcome?;
        return match failure.get() {
            Some(error) => Err(anyhow!("what the guest printed is only recorded: {error}")),
            None => Ok(()),
        };
    }
    let (file, size) = open(path).with_context(|| reading(path)).map_err(bad_input)?;
    let bar = progress::bar("recording", size);
    let file = bar.wrap_read(file);
    if size.is_some() {
        let mut traffic = TrafficReader::new(file).map_err(Error::from)?;
        return destination.record(&run(bar), &mut traffic).await;
    }
    let signals = watch_signals()?;
    let pipe = PipedTraffic::new(signals.watch_pipe(file), signals.end_run.clone())
        .map_err(Error::from)?;
    destination.record_unrepeatable(&run(bar), Box::new(pipe), spools, &signals).await
}

fn reading(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// The traffic, and its size if that is known.
fn open(path: &Path) -> io::Result<(Box<dyn Read + Send>, Option<u64>)> {
    if path == "-" {
        return Ok((Box::new(io::stdin()), None));
    }
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    Ok((Box::new(file), metadata.is_file().then_some(metadata.len())))
}
