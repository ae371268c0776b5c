//! `contrail replay`

use std::time::Instant;

use crate::{
    finding::Home,
    local::{Jobs, Resources},
    output, progress,
    sandbox::{Sandbox, restore_checkpoints},
    target::Target,
    words,
};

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
    let resources = &Resources::with_jobs(arguments.jobs);
    if let Home::Folder(folder) = arguments.target.home().await? {
        restore_checkpoints(&folder, resources).await?;
    }
    let recording = arguments.target.open().await?;
    let (instructions, started) = (recording.span().len(), Instant::now());
    let bar = progress::bar("replaying", Some(instructions));
    Sandbox { recording: &recording, resources }.verify(|more| bar.inc(more)).await?;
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
