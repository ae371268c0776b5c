//! The upload of a run that cannot be recorded again: what its user is told, and when it is left.

use std::{
    mem::{Discriminant, discriminant},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use contrail_api::SavedRecording;
use contrail_recording::{Ending, Manifest};
use contrail_spool::{Address, Error, Login, Report, Sender, Spool, keep_sending_leftovers};
use tokio::{
    runtime::Handle,
    sync::watch,
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    cluster,
    exit::{Status, bad_input},
    output::escaped,
    progress::{self, say_later},
    signals::Signals,
    values, words,
};

/// How long a recorder that was told to exit still waits for a cluster that is not known to be away.
const EXIT_PATIENCE: Duration = Duration::from_secs(10);
/// A recorder whose run has ended says what it is waiting for after this long.
const QUIET_WAIT: Duration = Duration::from_secs(3);
const REMINDER_PERIOD: Duration = Duration::from_secs(600);

#[derive(Debug, clap::Args)]
pub(crate) struct SpoolRoot {
    /// The folder that buffers live and piped runs until the cluster has them [default: ~/.local/state/contrail/spool]
    #[arg(long, env = "CONTRAIL_SPOOL", value_name = "FOLDER")]
    #[arg(value_parser = values::path_or_nothing())]
    spool: Option<PathBuf>,
}

/// A spool, and the task that sends it.
#[derive(Debug)]
pub(crate) struct Spooling {
    pub(crate) spool: Arc<Spool>,
    sender: JoinHandle<Result<Option<SavedRecording>, Error>>,
    is_in_outage: watch::Receiver<bool>,
}

/// The task that sends the spools of earlier recorders.
#[derive(Debug)]
pub(crate) struct Leftovers {
    sender: JoinHandle<()>,
    end: CancellationToken,
}

/// Tells the user how the upload is going.
struct Announcer {
    spool: PathBuf,
    /// Until the first length is saved.
    wanted_name: Option<String>,
    is_in_outage: watch::Sender<bool>,
    last_warning: Option<Warning>,
}

struct Warning {
    at: Instant,
    is_of_outage: bool,
    kind: Discriminant<Error>,
}

impl SpoolRoot {
    pub(crate) fn path(&self) -> anyhow::Result<PathBuf> {
        let given = self.spool.clone().filter(|path| path != "");
        let no_home = || {
            bad_input(anyhow!(
                "this user has no home folder for the spool; name a folder with --spool"
            ))
        };
        given.or_else(contrail_spool::default_root).ok_or_else(no_home)
    }
}

impl Spooling {
    /// Does not wait for the cluster.
    pub(crate) fn start(spool: Arc<Spool>, address: Address, login: Login) -> Spooling {
        let mut announcer = Announcer {
            spool: spool.path().into(),
            wanted_name: Some(address.name.clone()),
            is_in_outage: watch::Sender::new(false),
            last_warning: None,
        };
        let is_in_outage = announcer.is_in_outage.subscribe();
        let sender = Sender::new(spool.clone(), address, login);
        let sender = on_own_thread(sender.follow(move |report| announcer.announce(report)));
        Spooling { spool, sender, is_in_outage }
    }

    /// Waits until the cluster has all of the run, refuses it for good, or the recorder is told to exit.
    /// Gives `None` if nothing was recorded.
    pub(crate) async fn finish(self, signals: &Signals) -> anyhow::Result<Option<SavedRecording>> {
        let Spooling { spool, mut sender, mut is_in_outage } = self;
        spool.close();
        let sending = async {
            if let Ok(outcome) = timeout(QUIET_WAIT, &mut sender).await {
                return outcome;
            }
            let path = spool.path().display();
            say_later(format!(
                "The run has ended, and is being sent. Ctrl-C leaves the rest in {path}."
            ));
            sender.await
        };
        let out_of_time = async {
            signals.exit_soon.cancelled().await;
            _ = timeout(EXIT_PATIENCE, async {
                if is_in_outage.wait_for(|is_in_outage| *is_in_outage).await.is_err() {
                    // The sender has ended, and its outcome is about to arrive.
                    std::future::pending::<()>().await;
                }
            })
            .await;
        };
        let left = || {
            let advice = how_to_send(spool.path());
            Status::Busy.because(anyhow!("the cluster does not have all of the run yet. {advice}"))
        };
        let outcome = tokio::select! {
            biased;
            outcome = sending => outcome?,
            () = signals.next_interrupt() => return Err(left()),
            () = out_of_time => return Err(left()),
        };
        outcome.map_err(|error| match Spool::is_at(spool.path()) {
            true => anyhow!("cannot send the run: {error}. {}", how_to_send(spool.path())),
            false => anyhow!("{error}"),
        })
    }
}

impl Leftovers {
    pub(crate) fn start(root: &Path, login: Login) -> Leftovers {
        let mention = |path: &Path, outcome| say_later(leftover_news(path, &outcome));
        let end = CancellationToken::new();
        let sending = keep_sending_leftovers(root.into(), login, end.clone(), mention);
        Leftovers { sender: on_own_thread(sending), end }
    }

    /// Tries each a last time, unless the recorder is told to exit.
    pub(crate) async fn finish(self, signals: &Signals) -> anyhow::Result<()> {
        self.end.cancel();
        tokio::select! {
            outcome = self.sender => Ok(outcome?),
            () = signals.next_interrupt() => Ok(()),
            () = signals.exit_soon.cancelled() => Ok(()),
        }
    }
}

/// A sender waits for the disk and for standard error, and either may hang. On the runtime's own threads
/// that would stop its timers and signals, and in the end the guest.
fn on_own_thread<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    spawn_blocking(|| Handle::current().block_on(work))
}

impl Announcer {
    fn announce(&mut self, report: Report<'_>) {
        self.is_in_outage
            .send_replace(matches!(report, Report::Failed(error) if error.is_outage()));
        match report {
            Report::Saved(manifest, saved) => {
                if let Some(wanted) = self.wanted_name.take() {
                    let given = saved.name.clone();
                    progress::later(move || {
                        progress::aside(|| cluster::mention_other_name(&wanted, &given))
                    });
                }
                mention_length(manifest);
            }
            Report::KeptWithDamage(error) => say_later(format!("Still recording, but {error}")),
            Report::Failed(error) => self.warn(error),
            Report::Recovered => {
                self.last_warning = None;
                say_later("The cluster is accepting the run's data again.".into());
            }
        }
    }

    fn warn(&mut self, error: &Error) {
        let (is_of_outage, kind) = (error.is_outage(), discriminant(error));
        let is_repeat = self.last_warning.as_ref().is_some_and(|last| {
            (last.is_of_outage, last.kind) == (is_of_outage, kind)
                && last.at.elapsed() < REMINDER_PERIOD
        });
        if !is_repeat {
            self.last_warning = Some(Warning { at: Instant::now(), is_of_outage, kind });
            let (error, spool) = (error.to_string(), self.spool.display());
            say_later(format!(
                "warning: the run waits in {spool}, and sending is tried again: {}",
                escaped(&error)
            ));
        }
    }
}

/// Says that a length is saved, unless it is the end of the run.
pub(crate) fn mention_length(manifest: &Manifest) {
    if manifest.facts().end == Ending::CutShort {
        let instructions = words::counted(manifest.facts().instructions.0, "instruction");
        say_later(format!("Saved the first {instructions} as {}", manifest.id()));
    }
}

pub(crate) fn leftover_news(path: &Path, outcome: &Result<SavedRecording, Error>) -> String {
    let path = path.display();
    let line = match outcome {
        Ok(SavedRecording { name, id, .. }) => {
            format!("Sent the run that an earlier recorder had left in {path}. It is {name}: {id}")
        }
        Err(error @ Error::InUse) => format!("warning: {path} is not sent yet: {error}"),
        Err(error) => format!(
            "warning: an earlier run stays in {path}, until `contrail upload {path}` sends it: {error}"
        ),
    };
    escaped(&line).to_string()
}

fn how_to_send(spool: &Path) -> String {
    let spool = spool.display();
    format!(
        "What it lacks is kept in {spool}. The next recorder sends that, or `contrail upload {spool}`"
    )
}
