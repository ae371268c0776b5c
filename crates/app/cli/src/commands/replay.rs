//! `contrail replay`

use std::time::Instant;

use crate::{local::Jobs, output, progress, target::Target, words};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    jobs: Jobs,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let recording = arguments.target.open().await?;
    let (instructions, started) = (recording.facts().instructions.0, Instant::now());
    let bar = progress::bar("replaying", Some(instructions));
    recording.verify(arguments.jobs.count(), &|done| bar.set_position(done.0))?;
    drop(bar);
    let seconds = started.elapsed().as_secs_f64();
    if arguments.json {
        return output::json(
            &serde_json::json!({ "instructions": instructions, "seconds": seconds }),
        );
    }
    let instructions = words::counted(instructions, "instruction");
    output::line(format!("Replayed {instructions} in {seconds:.1} s, exactly as recorded."))
}
