//! A user of the `contrail` program itself, which chooses nodes and retries on its own.

use std::path::Path;
use std::process::Output;

use anyhow::{Context, Result};
use tokio::process::Command;
use tokio::time::sleep;

use super::http::Client;
use super::{Saved, Scene, querier, uploader};
use crate::history::{Ending, Refusal, Reply, Request, Rows, Status};

/// How many submissions the user makes for each recording that it uploads.
const SUBMISSIONS_PER_UPLOAD: usize = 20;
const BAD_INPUT_STATUS: i32 = 2;
const BUSY_STATUS: i32 = 75;

#[derive(Debug)]
pub(super) struct Shell<'a> {
    pub client: Client,
    pub contrail: &'a Path,
    pub client_file: &'a Path,
    pub scene: &'a Scene,
}

impl Shell<'_> {
    pub(super) async fn run(&self) -> Result<()> {
        while !self.scene.stop.is_cancelled() {
            self.upload().await?;
            for _ in 0..SUBMISSIONS_PER_UPLOAD {
                self.query().await?;
            }
        }
        Ok(())
    }

    async fn upload(&self) -> Result<()> {
        let (folder, run) = (tempfile::tempdir()?, self.scene.corpus.runs.len() - 1);
        let path = folder.path().join("recording");
        let store = contrail_recording::create_folder(&path)?;
        let request = uploader::save_request(&uploader::record(self.scene, run, store).await?, run);
        let saved = |output: &Output| printed(output).map(|recording| Reply::Saved { recording });
        let reply = self.call(request, &["upload", &path.to_string_lossy()], saved).await?;
        if let Reply::Saved { recording } = reply {
            self.scene.offer(Saved { recording, run });
        }
        Ok(())
    }

    async fn query(&self) -> Result<()> {
        let cold = rand::random();
        let Some(submission) = self.scene.next_submission(cold).await else { return Ok(()) };
        let file = tempfile::NamedTempFile::new()?;
        serde_json::to_writer(&file, &querier::spec(&self.scene.corpus, &submission))?;
        let path = file.path().to_string_lossy();
        let mut arguments = vec!["submit", &submission.recording, "--spec", &path];
        arguments.extend(submission.cold.then_some("--cold"));
        let accepted = |output: &Output| {
            printed(output).map(|id| Reply::Query(Status { id, ..Status::default() }))
        };
        let reply = self.call(Request::Submit(submission.clone()), &arguments, accepted).await?;
        let Reply::Query(Status { id: query, .. }) = reply else {
            sleep(querier::BUSY_PAUSE).await;
            return Ok(());
        };
        // What a command printed before it failed was reported all the same.
        let rows = |output: &Output| {
            let ending = match output.status.success() {
                true => Ending::Exited,
                false => Ending::Broken(String::from_utf8_lossy(&output.stderr).into()),
            };
            Some(Reply::Rows(Rows::new(&output.stdout, ending)))
        };
        let arguments = ["results", &query, "--format", "canonical"];
        let request = Request::Results { query: query.clone(), after: None, through: None };
        let reading = self.call(request, &arguments, rows);
        tokio::join!(reading, querier::watch(&self.client, &query, self.scene)).0?;
        self.scene.query_ended(&query);
        Ok(())
    }

    async fn call(
        &self,
        request: Request,
        arguments: &[&str],
        interpret: impl Fn(&Output) -> Option<Reply>,
    ) -> Result<Reply> {
        let mut pending = self.client.begin(super::COMMAND, request);
        let mut command = Command::new(self.contrail);
        command.args(arguments).env("CONTRAIL_CLUSTER", self.client_file).kill_on_drop(true);
        let output = command.output().await;
        let output = output.with_context(|| format!("cannot run {}", self.contrail.display()))?;
        pending.reply = interpret(&output).unwrap_or_else(|| failure(&output));
        Ok(pending.reply.clone())
    }
}

fn printed(output: &Output) -> Option<String> {
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

pub(super) fn failure(output: &Output) -> Reply {
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    let code = match output.status.code() {
        Some(1) => return Reply::Lost(message),
        Some(BUSY_STATUS) => "busy",
        Some(BAD_INPUT_STATUS) => "bad_input",
        _ => return Reply::Garbled(format!("{}: {message}", output.status)),
    };
    Reply::Refused(Refusal { code: code.into(), message, retry_after_seconds: None })
}
