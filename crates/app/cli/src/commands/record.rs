//! `contrail record`

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail};
use contrail_live::GuestEnd;
use contrail_machine::Program;
use contrail_recording::{Cadence, Error, Options, PipedTraffic, TrafficReader};

use super::destination::{Destination, Run};
use crate::{
    exit::bad_input, help, live::Live, progress, service_end, signals::Signals,
    spooling::SpoolRoot, values,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  contrail record server.elf --listen 127.0.0.1:7000 --out run
  contrail record server.elf --listen 0.0.0.0:80 --file site.conf --upload shop -- -c site.conf
  contrail record server.elf --traffic requests.bin --out run")]
pub(crate) struct Arguments {
    /// The program to record: a static RV32IM executable, which guests/kit/cc builds
    #[arg(value_name = "GUEST.elf")]
    guest: PathBuf,
    /// Read the guest's inputs from this traffic file, or - for standard input
    #[arg(long, value_name = "FILE")]
    traffic: Option<PathBuf>,
    #[command(flatten)]
    live: Live,
    /// Take a checkpoint every N instructions, or at an interval of the run's own time such as 30s
    #[arg(long, value_name = "N", value_parser = values::cadence, default_value = "30s")]
    #[arg(help_heading = help::SAVING)]
    checkpoint_every: Cadence,
    /// Save the run so far at each checkpoint, as --listen and --stdio always do
    // With it each saved length ends at a checkpoint, so the newest events are not stored twice. Turn
    // it on when the traffic is a pipe from a live system. It is off by default because it changes the
    // run's ID. It took 876 MiB in place of 870, and 33.5 s of user time in place of 32.1 (routing,
    // 1e10 instructions, 721 checkpoints, one run each on a busy machine; `journal/growing-runs.md`).
    #[arg(long)]
    #[arg(help_heading = help::SAVING)]
    continuous: bool,
    #[command(flatten)]
    destination: Destination,
    #[command(flatten, next_help_heading = help::SAVING)]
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
        refuse_old_kit(&elf)?;
        let (signals, disk) = (watch_signals()?, destination.folder(spools)?);
        let mut bridge = Box::new(live.bridge(guest, signals.end_run.clone())?);
        let failure = bridge.output_failure();
        let end = service_end::watch(&mut bridge, live.is_listening(), disk, &signals);
        let run = run(live.progress_bar());
        let name = destination.record_unrepeatable(&run, bridge, spools, &signals).await?;
        let advice = format!("Its run is saved: see `contrail info {name}`");
        return match (end.get(), failure.get()) {
            (Some(GuestEnd::Crash(crash)), _) => bail!("the guest crashed, {crash}. {advice}"),
            (Some(GuestEnd::Forced), _) => bail!("the guest was ended by force. {advice}"),
            (_, Some(error)) => bail!("what the guest printed is only recorded: {error}"),
            (_, None) => Ok(()),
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
    destination.record_unrepeatable(&run(bar), Box::new(pipe), spools, &signals).await.map(drop)
}

fn refuse_old_kit(elf: &[u8]) -> anyhow::Result<()> {
    match contrail_live::is_from_an_old_kit(Program::load(elf).map_err(Error::from)?)? {
        false => Ok(()),
        true => Err(bad_input(anyhow!(
            "the guest was built with the kit of 0.3.0 or earlier, in which it could change files \
             and take that for saved. Link it again with this release's guests/kit/cc, and name \
             the files that it changes with --writable or --scratch. Its recordings still open"
        ))),
    }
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
