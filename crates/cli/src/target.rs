//! The recording that a command is about. Commands see only this, wherever the recording is kept.

use std::path::PathBuf;

use anyhow::Context;
use contrail_query::{Query, Row};
use contrail_recording::Recording;

use crate::local::Local;

#[derive(Debug, clap::Args)]
pub(crate) struct Target {
    /// The recording's folder
    #[arg(value_name = "REC")]
    recording: PathBuf,
}

/// Takes an answer's rows in ascending order, some at a time. An error from it ends the query.
pub(crate) type Deliver<'a> = &'a mut dyn FnMut(&[Row]) -> anyhow::Result<()>;

impl Target {
    pub(crate) async fn open(&self) -> anyhow::Result<Recording> {
        Recording::open_folder(&self.recording)
            .with_context(|| format!("cannot open {}", self.recording.display()))
    }

    /// Returns without an error only once the whole answer has been delivered.
    pub(crate) async fn answer(
        &self,
        query: &Query,
        local: &Local,
        deliver: Deliver<'_>,
    ) -> anyhow::Result<()> {
        local.answer(&self.open().await?, query, deliver).await
    }
}
