//! A user who runs continuous recorders, harms them, and asks about each length that they save.

use std::collections::HashSet;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use contrail_recording::Manifest;
use contrail_settings::ClientSettings;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{Stream, StreamExt};
use rand::seq::{IteratorRandom, SliceRandom};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::commands::Shell;
use super::relay::Relay;
use super::{COMMAND, SETTLE_LIMIT, querier, uploader};
use crate::history::{self, Exchange, Harm, Length, Reply, Request, Seconds, Submission};

/// A run's traffic is given to its recorder in this many pieces, one after each pause.
const PIECES: usize = 24;
const PIECE_PAUSE: Duration = Duration::from_millis(200);
/// Some cuts and pauses pass unnoticed, and some outlast a request's patience.
const HARM_MILLISECONDS_MAX: u64 = 4000;
/// Of the recorders, one in this many runs to its end. The others are killed.
const SURVIVOR_ONE_IN: u32 = 3;
/// Once a run is over, this many of its lengths are asked about again, in any order.
const LENGTHS_ASKED_AGAIN: usize = 3;

/// An ID that a recorder printed.
struct Acknowledgement {
    recording: String,
    at: Seconds,
}

impl Shell<'_> {
    pub(super) async fn record_continuously(&self) -> Result<()> {
        let relay = Relay::start(&self.client.settings.nodes).await;
        while !self.scene.stop.is_cancelled() {
            let run = rand::random_range(0..self.scene.corpus.runs.len() - 1);
            let (began, (sender, acknowledgements)) = (history::now(), unbounded());
            let (outcome, mut lengths) = tokio::join!(
                self.record(run, relay.as_ref(), sender),
                self.follow(run, began, acknowledgements)
            );
            outcome?;
            lengths.shuffle(&mut rand::rng());
            for (recording, length) in lengths.into_iter().take(LENGTHS_ASKED_AGAIN) {
                self.ask_about(recording, run, length).await;
            }
        }
        Ok(())
    }

    /// Returns when the recorder has ended.
    async fn record(
        &self,
        run: usize,
        relay: Option<&Relay>,
        sender: UnboundedSender<Acknowledgement>,
    ) -> Result<()> {
        let (folder, corpus) = (tempfile::tempdir()?, self.scene.corpus.clone());
        let (elf, traffic) = spawn_blocking(move || corpus.runs[run].guest_and_traffic()).await??;
        let mut settings = ClientSettings::load(self.client_file)?;
        settings.nodes = relay.map_or(settings.nodes, |relay| relay.nodes.clone());
        contrail_settings::write(&folder.path().join("client.toml"), &settings)?;
        std::fs::write(folder.path().join("guest.elf"), elf)?;
        let gap = self.scene.corpus.runs[run].checkpoint_gap(self.scene.next_edition());

        let mut pending = self.client.begin(COMMAND, Request::Record);
        let mut recorder = start(self.contrail, folder.path(), gap)?;
        let mut messages = BufReader::new(recorder.stderr.take().context("no pipe")?).lines();
        let acknowledge = |recording: &str| {
            _ = sender.unbounded_send(Acknowledgement {
                recording: recording.into(),
                at: history::now(),
            });
        };
        let listening = async {
            let mut last = String::new();
            while let Some(line) = messages.next_line().await? {
                let saved =
                    line.strip_prefix("Saved the first").and_then(|rest| rest.rsplit(' ').next());
                // A kill may cut a line short.
                saved.filter(|id| id.len() == 2 * blake3::OUT_LEN).inspect(|id| acknowledge(id));
                last = line;
            }
            anyhow::Ok(last)
        };
        let (was_killed, last_message) =
            tokio::try_join!(self.feed_and_harm(&mut recorder, &traffic, relay), listening)?;
        let output = recorder.wait_with_output().await?;
        // It may have ended by itself before the signal came.
        let was_killed = was_killed && output.status.signal() == Some(Signal::KILL.as_raw());
        if output.status.success() {
            acknowledge(String::from_utf8_lossy(&output.stdout).trim());
        }
        pending.reply = match output.status.success() {
            true => Reply::Done,
            false if was_killed => match self.send_spool(folder.path()).await? {
                Ok(printed) => {
                    printed.lines().for_each(acknowledge);
                    Reply::Lost(last_message)
                }
                Err(message) => Reply::Garbled(format!("its spool cannot be sent: {message}")),
            },
            // A recorder is to outlast any fault, from its very start.
            false => Reply::Garbled(format!("{}: {last_message}", output.status)),
        };
        Ok(())
    }

    /// Sends what a killed recorder has left. Gives what `contrail upload` printed, or its last error
    /// if it still fails long after the last fault.
    async fn send_spool(&self, folder: &Path) -> Result<Result<String, String>> {
        let mut deadline = None;
        loop {
            let output = command(self.contrail, folder).arg("upload").output().await?;
            if output.status.success() {
                return Ok(Ok(String::from_utf8_lossy(&output.stdout).into()));
            }
            if self.scene.stop.is_cancelled()
                && Instant::now() > *deadline.get_or_insert(Instant::now() + SETTLE_LIMIT)
            {
                return Ok(Err(String::from_utf8_lossy(&output.stderr).into()));
            }
            sleep(PIECE_PAUSE).await;
        }
    }

    /// Returns whether it has killed the recorder.
    async fn feed_and_harm(
        &self,
        recorder: &mut Child,
        traffic: &[u8],
        relay: Option<&Relay>,
    ) -> Result<bool> {
        let mut input = recorder.stdin.take().context("no pipe")?;
        // The process is not waited for until this returns, so the number stays its own.
        let pid = recorder.id().and_then(|id| Pid::from_raw(id as i32)).context("no process")?;
        let feeding = async move {
            for piece in traffic.chunks(traffic.len().div_ceil(PIECES)) {
                sleep(PIECE_PAUSE).await;
                if input.write_all(piece).await.is_err() {
                    break;
                }
            }
        };
        let some_pieces =
            || sleep(PIECE_PAUSE.mul_f64(rand::random_range(0.0..PIECES as f64 / 2.0)));
        let note =
            |harm| self.client.begin(COMMAND, Request::HarmRecorder(harm)).reply = Reply::Done;
        let harming = async {
            some_pieces().await;
            let time = Duration::from_millis(rand::random_range(0..HARM_MILLISECONDS_MAX));
            if let Some(relay) = relay.filter(|_| rand::random_ratio(3, 4)) {
                note(Harm::CutOff);
                relay.cut(time).await;
            } else {
                note(Harm::Paused);
                kill_process(pid, Signal::STOP)?;
                sleep(time).await;
                kill_process(pid, Signal::CONT)?;
            }
            if rand::random_ratio(1, SURVIVOR_ONE_IN) {
                return anyhow::Ok(false);
            }
            some_pieces().await;
            note(Harm::Killed);
            Ok(kill_process(pid, Signal::KILL).map(|()| true)?)
        };
        tokio::join!(feeding, harming).1
    }

    /// Enters each length in the history, with the chunks that it adds to the last, so that the audit
    /// reads every chunk once. Asks about a length at once, unless a newer one has come.
    async fn follow(
        &self,
        run: usize,
        began: Seconds,
        acknowledgements: impl Stream<Item = Acknowledgement> + Unpin,
    ) -> Vec<(String, Length)> {
        let (mut lengths, mut seen) = (Vec::new(), HashSet::new());
        let mut batches = acknowledgements.ready_chunks(PIECES);
        while let Some(batch) = batches.next().await {
            for Acknowledgement { recording, at } in batch {
                let (_, stored) =
                    self.client.insist(&uploader::fetch_call(&recording, &recording)).await;
                // If it is lost or damaged, the history now shows that.
                let manifest = Manifest::parse(&stored).ok();
                let chunks = manifest.iter().flat_map(Manifest::chunks).map(|chunk| chunk.hash);
                let chunks = chunks.filter(|hash| seen.insert(*hash)).map(|hash| hash.to_string());
                self.client.history.write(&Exchange {
                    client: self.client.name.clone(),
                    node: COMMAND.into(),
                    began,
                    ended: at,
                    request: Request::Save {
                        recording: recording.clone(),
                        run,
                        chunks: chunks.collect(),
                    },
                    reply: Reply::Saved { recording: recording.clone() },
                });
                lengths.extend(manifest.map(|manifest| {
                    let facts = manifest.facts();
                    (recording, Length { outputs: facts.outputs, output_bytes: facts.output_bytes })
                }));
            }
            if let Some((recording, length)) = lengths.last().cloned() {
                self.ask_about(recording, run, length).await;
            }
        }
        lengths
    }

    /// Many questions are about the end of the run, so one that has rows by this length is preferred.
    async fn ask_about(&self, recording: String, run: usize, length: Length) {
        let whole = &self.scene.corpus.runs[run];
        let usual = whole.questions[..whole.usual_questions()].iter().enumerate();
        let possible = usual.filter(|(_, question)| question.query.has_rows_by_output());
        let with_rows = possible.clone().filter(|(_, one)| !one.answer_at(Some(length)).is_empty());
        let chosen = with_rows.choose(&mut rand::rng()).or(possible.choose(&mut rand::rng()));
        if let Some((question, _)) = chosen {
            let submission = Submission {
                length: Some(length),
                ..Submission::fresh(recording, run, question, rand::random())
            };
            querier::ask(&self.client, self.scene, &submission).await;
        }
    }
}

fn command(contrail: &Path, folder: &Path) -> Command {
    let mut command = Command::new(contrail);
    command.env("CONTRAIL_CLUSTER", folder.join("client.toml"));
    command.env("CONTRAIL_SPOOL", folder.join("spool")).kill_on_drop(true);
    command
}

fn start(contrail: &Path, folder: &Path, checkpoint_gap: u64) -> Result<Child> {
    let mut command = command(contrail, folder);
    command.arg("record").arg(folder.join("guest.elf"));
    command.args(["--traffic=-", "--continuous", "--upload=growing"]);
    command.arg(format!("--checkpoint-every={checkpoint_gap}"));
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    child.with_context(|| format!("cannot run {}", contrail.display()))
}
