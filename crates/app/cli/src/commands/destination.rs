//! Where a new recording goes, and how it is announced.

use std::{
    io::ErrorKind,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Context;
use bytesize::ByteSize;
use contrail_api::NewUpload;
use contrail_recording::{
    Ending, Error, LatestEvent, Notice, Options, Progress, Recording, RecordingId, Reserve,
    Retention, Saving, Traffic, record_and_save, serve_unrecorded,
};
use contrail_spool::{Address, Spool, recording_store};
use indicatif::{HumanCount, ProgressBar};
use object_store::ObjectStore;

use super::info;
use crate::{
    cluster::{self, Cluster},
    exit::bad_input,
    output,
    preparation::Preparation,
    progress::{self, say_later},
    pulse::Pulse,
    recording_folder::RecordingFolder,
    signals::Signals,
    spooling::{Leftovers, SpoolRoot, Spooling, mention_length},
    values,
};

/// How long a recorder that was told to exit waits for a standard error that blocks.
const LAST_WORDS_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("place").args(["out", "upload"]).required(true))]
pub(crate) struct Destination {
    /// The folder to put the recording in
    #[arg(long, value_name = "REC")]
    out: Option<PathBuf>,
    /// Save it on the cluster under this name, and print its ID
    #[arg(long, value_name = "NAME")]
    upload: Option<String>,
    /// Label it on the cluster, as in --label service=routing; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = values::label, conflicts_with = "out")]
    labels: Vec<(String, String)>,
    #[command(flatten)]
    cluster: Cluster,
    /// Describe the recording as one JSON object
    #[arg(long)]
    json: bool,
}

/// What is to be recorded.
#[derive(Debug)]
pub(crate) struct Run<'a> {
    pub(crate) elf: &'a [u8],
    pub(crate) options: Options,
    pub(crate) is_continuous: bool,
    /// The caller moves it along as the traffic is used up.
    pub(crate) bar: ProgressBar,
}

impl Destination {
    /// Records traffic that can be had again. It goes straight to the cluster, at the upload's pace.
    pub(crate) async fn record(
        &self,
        run: &Run<'_>,
        traffic: &mut dyn Traffic,
    ) -> anyhow::Result<()> {
        let saving = run.is_continuous.then(|| Saving::continuous(Box::new(announce)));
        if let Some(path) = &self.out {
            let _folder = claim(path)?;
            let outcome =
                recording_store(path).and_then(|store| run.record(store, traffic, saving));
            progress::catch_up().await;
            return self.describe(&outcome.map_err(|error| failure(error, path.display()))?).await;
        }
        let (name, labels) = (self.name(), self.labels.iter().cloned().collect());
        let request = NewUpload { name, labels, ..NewUpload::default() };
        let upload = self.cluster.lasting_client()?.streamed_upload(&request).await?;
        let outcome = run.record(upload.store.clone(), traffic, saving);
        progress::catch_up().await;
        if let Some(saved) = upload.saved() {
            cluster::mention_other_name(&request.name, &saved.name);
        }
        self.describe(&outcome.map_err(|error| failure(error, "the cluster"))?).await
    }

    /// Records live or piped traffic. It goes to a disk first, and goes on whatever becomes of that.
    pub(crate) async fn record_unrepeatable(
        &self,
        run: &Run<'_>,
        traffic: Box<dyn Traffic>,
        spools: &SpoolRoot,
        signals: &Signals,
    ) -> anyhow::Result<()> {
        let Some(path) = &self.out else {
            let id = self.record_through_spool(run, traffic, &spools.path()?, signals).await;
            finish_saying(signals).await;
            return match self.json {
                true => {
                    let (id, client) = (id?, self.cluster.client()?);
                    self.describe(&Recording::open(client.recording_store(id)).await?).await
                }
                false => output::line(id?),
            };
        };
        let recording = run.record_into_folder(path, traffic).await;
        finish_saying(signals).await;
        self.describe(&recording?).await
    }

    async fn record_through_spool(
        &self,
        run: &Run<'_>,
        mut traffic: Box<dyn Traffic>,
        root: &Path,
        signals: &Signals,
    ) -> anyhow::Result<RecordingId> {
        let login = self.cluster.login()?;
        let address = Address::new(&login, self.name(), self.labels.iter().cloned().collect());
        let no_spool = format!("cannot make a spool in {} (--spool moves it)", root.display());
        // Leftovers may be what has filled the disk, so they are sent even if no spool can be made.
        let leftovers = Leftovers::start(root, login.clone());
        let made = Arc::<OnceLock<Arc<Spool>>>::default();
        let to_flush = made.clone();
        // Only the cluster's acknowledgement makes a length saved, so the spool's is not announced.
        let saving = run.saving_to_disk(move |notice| match notice {
            Notice::Saved(_) => {}
            Notice::NotSaved(_) => announce(notice),
            Notice::EndedEarly(_) => to_flush.get().into_iter().for_each(|spool| spool.flush()),
        });
        let (retention, latest_event) = (saving.retention.clone(), saving.latest_event.clone());
        let (root, reserve) = (root.to_owned(), saving.reserve.clone().unwrap_or_default());
        let is_service = is_live(&mut *traffic);
        let preparation = Preparation::start(move || {
            let spool =
                Spool::create_for(&root, &address, retention, latest_event).context(no_spool)?;
            reserve.fill(spool.path());
            _ = made.set(spool.clone());
            let store = if is_service { spool.store() } else { spool.paced_store() };
            Ok((Spooling::start(spool, address, login), store))
        });
        let preparation =
            preparation.await.map_err(|error| run.cannot_begin(&mut *traffic, error))?;

        let outcome = run.record(preparation.store(), &mut *traffic, Some(saving));
        // The service's next process needs the port, and the upload may take hours yet.
        drop(traffic);
        if is_service && outcome.as_ref().is_ok_and(|run| run.facts().end == Ending::Fault) {
            // A service that has crashed is started again only once this process has gone.
            signals.exit_soon.cancel();
        }
        let id = outcome.map(|recording| recording.id());
        let spooling = preparation.finish().await?;
        let path = spooling.spool.path().to_owned();
        let sent = spooling.finish(signals).await;
        if sent.is_ok() {
            leftovers.finish(signals).await?;
        }
        if let (Err(error), Err(_)) = (&id, &sent) {
            say!("warning: {error}");
        }
        sent.and(id.map_err(|error| failure(error, path.display())))
    }

    fn name(&self) -> String {
        self.upload.clone().unwrap_or_default()
    }

    async fn describe(&self, recording: &Recording) -> anyhow::Result<()> {
        match (self.json, &self.out) {
            (true, _) => output::json(&info::Description::of(recording).await?),
            (false, Some(_)) => output::line(info::text(recording).await?),
            (false, None) => output::line(recording.id()),
        }
    }
}

impl Run<'_> {
    async fn record_into_folder(
        &self,
        path: &Path,
        mut traffic: Box<dyn Traffic>,
    ) -> anyhow::Result<Recording> {
        let saving = self.saving_to_disk(announce);
        let (own_path, latest_event) = (path.to_owned(), saving.latest_event.clone());
        let reserve = saving.reserve.clone().unwrap_or_default();
        let preparation = Preparation::start(move || {
            let folder = claim(&own_path)?;
            reserve.fill(&own_path);
            let store = recording_store(&own_path).map_err(|it| failure(it, own_path.display()))?;
            Ok(((folder, Pulse::start(&own_path, latest_event)), store))
        });
        let preparation =
            preparation.await.map_err(|error| self.cannot_begin(&mut *traffic, error))?;
        let outcome = self.record(preparation.store(), &mut *traffic, Some(saving));
        drop(traffic);
        let (mut folder, mut pulse) = preparation.finish().await?;
        let outcome = outcome.inspect(|recording| pulse.end_with(recording));
        if !outcome.as_ref().is_err_and(Error::is_bad_input) {
            folder.keep_chunks();
        }
        outcome.map_err(|error| failure(error, path.display()))
    }

    fn record(
        &self,
        store: Arc<dyn ObjectStore>,
        traffic: &mut dyn Traffic,
        saving: Option<Saving>,
    ) -> Result<Recording, Error> {
        let Run { elf, options, bar, .. } = self;
        let is_shown = !bar.is_hidden();
        let report = &mut |Progress { instructions, stored_bytes, .. }| {
            let (instructions, stored) = (HumanCount(instructions.0), ByteSize(stored_bytes));
            if is_shown {
                let bar = bar.clone();
                progress::later(move || {
                    bar.set_message(format!("{instructions} instructions, {stored} stored"))
                });
            }
            ControlFlow::Continue(())
        };
        let outcome = match saving {
            Some(saving) => record_and_save(store, elf, traffic, options, report, saving),
            None => contrail_recording::record(store, elf, traffic, options, report),
        };
        let bar = bar.clone();
        progress::later(move || bar.finish_and_clear());
        outcome
    }

    fn saving_to_disk(&self, on_notice: impl Fn(Notice<'_>) + Send + Sync + 'static) -> Saving {
        let listener = move |notice: Notice<'_>| {
            on_notice(notice);
            let Notice::EndedEarly(reason) = notice else { return };
            say_later(format!(
                "RECORDING STOPPED: {reason}. What is saved so far is kept. The service goes on, \
                 but is NOT RECORDED until it is started again."
            ));
        };
        Saving {
            listener: Box::new(listener),
            is_continuous: self.is_continuous,
            has_interim_saves: true,
            reserve: Some(Reserve::default()),
            retention: Retention::default(),
            latest_event: LatestEvent::default(),
        }
    }

    /// A folder that is wrongly chosen is refused at once. A disk that is full or broken keeps no
    /// service from running, and its error is returned when that has ended.
    fn cannot_begin(&self, traffic: &mut dyn Traffic, error: anyhow::Error) -> anyhow::Error {
        let of_disk = match error.downcast_ref() {
            Some(contrail_spool::Error::Disk(cause)) => Some(cause),
            _ => error.downcast_ref::<std::io::Error>(),
        };
        let is_trouble = of_disk.is_some_and(|cause| {
            use ErrorKind::{FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
            matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem)
                || rustix::io::Errno::from_io_error(cause) == Some(rustix::io::Errno::IO)
        });
        if !is_trouble {
            return error;
        }
        say_later(format!("RECORDING STOPPED: {error:#}. The service runs, but is NOT RECORDED."));
        if is_live(traffic) {
            return serve_unrecorded(self.elf, traffic).map_or_else(bad_input, |()| error);
        }
        // Whoever writes to a pipe is blocked or killed if nobody reads it.
        _ = traffic.finish();
        error
    }
}

fn is_live(traffic: &mut dyn Traffic) -> bool {
    traffic.real_time().is_some()
}

fn claim(path: &Path) -> anyhow::Result<RecordingFolder> {
    RecordingFolder::claim(path).with_context(|| format!("cannot record into {}", path.display()))
}

fn failure(error: Error, place: impl std::fmt::Display) -> anyhow::Error {
    match error {
        Error::Program(_) | Error::Traffic(_) => error.into(),
        _ => anyhow::Error::new(error).context(format!("cannot record into {place}")),
    }
}

fn announce(notice: Notice<'_>) {
    match notice {
        Notice::Saved(manifest) => mention_length(manifest),
        Notice::NotSaved(error) => say_later(format!("Still recording, but {error}")),
        // The recorder returns that error.
        Notice::EndedEarly(_) => {}
    }
}

async fn finish_saying(signals: &Signals) {
    let out_of_time = async {
        signals.exit_soon.cancelled().await;
        tokio::time::sleep(LAST_WORDS_PATIENCE).await;
    };
    tokio::select! {
        () = progress::catch_up() => {}
        () = out_of_time => {}
    }
}
