//! Where a new recording goes, and how it is announced.

use std::{
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use anyhow::Context;
use bytesize::ByteSize;
use contrail_api::{NewUpload, unix_nanoseconds};
use contrail_recording::{
    Error, LatestEvent, Notice, Options, Progress, Recording, Reserve, Retention, Saving, Sequels,
    Traffic, record_and_save, record_service,
};
use contrail_spool::{Address, Login, Spool, Succession, recording_store};
use futures::future::join_all;
use indicatif::{HumanCount, ProgressBar};
use object_store::ObjectStore;

use super::info;
use crate::{
    cluster::{self, Cluster},
    exit::Status,
    help, output,
    preparation::{Preparation, Preparations},
    progress::{self, say_later},
    pulse::Pulse,
    recording_folder::{PART_PREFIX, RecordingFolder},
    signals::Signals,
    spooling::{Leftovers, SpoolRoot, Spooling, mention_length},
    values,
};

/// How long a recorder that was told to exit waits for an output that blocks.
const LAST_WORDS_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("place").args(["out", "upload"]).required(true))]
pub(crate) struct Destination {
    /// Save the recording in this folder
    #[arg(long, value_name = "REC")]
    out: Option<PathBuf>,
    /// Save the recording on the cluster under this name, and print its ID
    #[arg(long, value_name = "NAME")]
    upload: Option<String>,
    /// Label the recording on the cluster, as in --label service=routing; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = values::label, conflicts_with = "out")]
    #[arg(help_heading = help::SAVING)]
    labels: Vec<(String, String)>,
    #[command(flatten)]
    cluster: Cluster,
    /// Describe the recording as one JSON object
    #[arg(long)]
    #[arg(help_heading = help::SAVING)]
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

/// It is emptied once its service is recorded in another, so that readers see its end.
type OpenFolder = Arc<Mutex<Option<(RecordingFolder, Pulse)>>>;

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
    /// Gives the name under which `contrail info` finds the run's end.
    pub(crate) async fn record_unrepeatable(
        &self,
        run: &Run<'_>,
        traffic: Box<dyn Traffic>,
        spools: &SpoolRoot,
        signals: &Signals,
    ) -> anyhow::Result<String> {
        let saved = async {
            let recording = match &self.out {
                Some(path) => run.record_into_folder(path, traffic).await?,
                None => self.record_through_spool(run, traffic, &spools.path()?, signals).await?,
            };
            let description = if self.json && self.out.is_none() {
                let store = self.cluster.client()?.recording_store(recording.id());
                self.description(&Recording::open(store).await?).await?
            } else {
                self.description(&recording).await?
            };
            anyhow::Ok((recording, description))
        };
        let saved = saved.await;
        finish_saying(signals).await;
        // All that is left is to print, which a stalled terminal or pipe could hold up for ever.
        let status = saved.as_ref().err().map_or(Status::Failure, Status::of);
        signals.exit_if_held_up(LAST_WORDS_PATIENCE, status);
        let (recording, description) = saved?;
        output::line(description)?;
        let folder = self.out.as_deref().map(|path| last_part(path).display().to_string());
        Ok(folder.unwrap_or_else(|| recording.id().to_string()))
    }

    async fn record_through_spool(
        &self,
        run: &Run<'_>,
        mut traffic: Box<dyn Traffic>,
        root: &Path,
        signals: &Signals,
    ) -> anyhow::Result<Recording> {
        let login = self.cluster.login()?;
        // Leftovers may be what has filled the disk, so they are sent even if no spool can be made.
        let leftovers = Leftovers::start(root, login.clone());
        let is_service = traffic.real_time().is_some();
        let succession = Succession::default();
        let mut spools = Preparations::new(root, |earlier| {
            if earlier > 0 {
                mention_sequel(format!("as a new run of {}", self.name()));
            }
            self.prepare_spool(run, root, login.clone(), is_service, succession.clone())
        });
        let first = spools.first().await?;
        let outcome = run.record_all(first, &mut *traffic, &mut spools);
        // The service's next process needs the port, and the upload may take hours yet.
        drop(traffic);
        let mut sent = Ok(());
        let finish = async |spooling: anyhow::Result<Spooling>| spooling?.finish(signals).await;
        for outcome in join_all(spools.finish().await.into_iter().map(finish)).await {
            if let (Err(_), Err(error)) = (&sent, &outcome) {
                say_later(format!("warning: {error:#}"));
            }
            sent = sent.and(outcome.map(drop));
        }
        if sent.is_ok() {
            leftovers.finish(signals).await?;
        }
        if let (Err(error), Err(_)) = (&outcome, &sent) {
            say_later(format!("warning: {error}"));
        }
        sent.and(outcome.map_err(|error| failure(error, root.display())))
    }

    fn prepare_spool(
        &self,
        run: &Run<'_>,
        root: &Path,
        login: Login,
        is_service: bool,
        succession: Succession,
    ) -> (Preparation<Spooling>, Saving) {
        let made = Arc::<OnceLock<Arc<Spool>>>::default();
        let spool = made.clone();
        // Only the cluster's acknowledgement makes a length saved, so the spool's is not announced.
        let saving = run.saving_to_disk(move |notice| match notice {
            Notice::Saved(_) => {}
            Notice::NotSaved(_) => announce(notice),
            Notice::EndedEarly(_) => spool.get().into_iter().for_each(|spool| spool.flush()),
            Notice::Closed => spool.get().into_iter().for_each(|spool| spool.close()),
        });
        let (retention, latest_event) = (saving.retention.clone(), saving.latest_event.clone());
        let (root, reserve) = (root.to_owned(), saving.reserve.clone().unwrap_or_default());
        let address = Address::new(&login, self.name(), self.labels.iter().cloned().collect());
        let address = succession.next(address);
        let preparation = Preparation::start(move || {
            let no_spool = format!("cannot make a spool in {} (--spool moves it)", root.display());
            let spool =
                Spool::create_for(&root, &address, retention, latest_event).context(no_spool)?;
            reserve.fill(spool.path());
            _ = made.set(spool.clone());
            succession.note_made(spool.clone());
            let store = if is_service { spool.store() } else { spool.paced_store() };
            Ok((Spooling::start(spool, address, login), store))
        });
        (preparation, saving)
    }

    /// Where live or piped traffic goes first.
    pub(crate) fn folder(&self, spools: &SpoolRoot) -> anyhow::Result<PathBuf> {
        self.out.clone().map_or_else(|| spools.path(), Ok)
    }

    fn name(&self) -> String {
        self.upload.clone().unwrap_or_default()
    }

    async fn describe(&self, recording: &Recording) -> anyhow::Result<()> {
        output::line(self.description(recording).await?)
    }

    async fn description(&self, recording: &Recording) -> anyhow::Result<String> {
        Ok(match (self.json, &self.out) {
            (true, _) => serde_json::to_string_pretty(&info::Description::of(recording).await?)?,
            (false, Some(_)) => info::text(recording).await?,
            (false, None) => recording.id().to_string(),
        })
    }
}

impl Run<'_> {
    async fn record_into_folder(
        &self,
        path: &Path,
        mut traffic: Box<dyn Traffic>,
    ) -> anyhow::Result<Recording> {
        let began = unix_nanoseconds();
        let mut folders = Preparations::new(path, |earlier| {
            if earlier == 0 {
                return self.prepare_folder(path.into(), began);
            }
            let part = path.join(format!("{PART_PREFIX}{}", earlier + 1));
            mention_sequel(format!("into {}", part.display()));
            self.prepare_folder(part, began)
        });
        let first = folders.first().await?;
        let outcome = self.record_all(first, &mut *traffic, &mut folders);
        drop(traffic);
        let if_open = |kept: anyhow::Result<OpenFolder>| kept.map(|kept| take(&kept)).transpose();
        let mut folders = Vec::from_iter(folders.finish().await.into_iter().filter_map(if_open));
        if let (Ok(recording), Some(Ok((_, pulse)))) = (&outcome, folders.first_mut()) {
            pulse.end_with(recording);
        }
        if !outcome.as_ref().is_err_and(Error::is_bad_input) {
            folders.iter_mut().flatten().for_each(|(folder, _)| folder.keep_chunks());
        }
        folders.into_iter().try_for_each(|folder| folder.map(drop))?;
        outcome.map_err(|error| failure(error, path.display()))
    }

    fn prepare_folder(&self, path: PathBuf, began: u64) -> (Preparation<OpenFolder>, Saving) {
        let open = OpenFolder::default();
        let to_close = open.clone();
        let saving = self.saving_to_disk(move |notice| match notice {
            Notice::Closed => take(&to_close).into_iter().for_each(|(folder, _)| folder.keep_all()),
            _ => announce(notice),
        });
        let latest_event = saving.latest_event.clone();
        let reserve = saving.reserve.clone().unwrap_or_default();
        let preparation = Preparation::start(move || {
            let folder = claim(&path)?;
            reserve.fill(&path);
            let store = recording_store(&path).map_err(|it| failure(it, path.display()))?;
            let pulse = Pulse::start(&path, began, latest_event);
            *open.lock().expect("no holder panics") = Some((folder, pulse));
            Ok((open, store))
        });
        (preparation, saving)
    }

    fn record_all(
        &self,
        (store, saving): (Arc<dyn ObjectStore>, Saving),
        traffic: &mut dyn Traffic,
        sequels: &mut dyn Sequels,
    ) -> Result<Recording, Error> {
        self.with_progress(|report| {
            record_service(store, self.elf, traffic, &self.options, report, saving, sequels)
        })
    }

    fn record(
        &self,
        store: Arc<dyn ObjectStore>,
        traffic: &mut dyn Traffic,
        saving: Option<Saving>,
    ) -> Result<Recording, Error> {
        let Run { elf, options, .. } = self;
        self.with_progress(|report| match saving {
            Some(saving) => record_and_save(store, elf, traffic, options, report, saving),
            None => contrail_recording::record(store, elf, traffic, options, report),
        })
    }

    fn with_progress<T>(
        &self,
        record: impl FnOnce(&mut dyn FnMut(Progress) -> ControlFlow<()>) -> T,
    ) -> T {
        let bar = &self.bar;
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
        let outcome = record(report);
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
                 but is NOT RECORDED until a new recording begins."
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
}

fn take(folder: &OpenFolder) -> Option<(RecordingFolder, Pulse)> {
    folder.lock().expect("no holder panics").take()
}

/// The folder of the recording in which a service's run ended.
fn last_part(first: &Path) -> PathBuf {
    let parts = (2..).map(|number| first.join(format!("{PART_PREFIX}{number}")));
    parts.take_while(|part| part.is_dir()).last().unwrap_or_else(|| first.into())
}

fn mention_sequel(place: String) {
    say_later(format!(
        "RECORDING AGAIN, {place}. It begins with the service's present state, and lacks all earlier events."
    ));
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
        Notice::EndedEarly(_) | Notice::Closed => {}
    }
}

async fn finish_saying(signals: &Signals) {
    let out_of_time = async {
        tokio::select! {
            () = signals.exit_soon.cancelled() => {}
            () = signals.end_run.cancelled() => {}
        }
        tokio::time::sleep(LAST_WORDS_PATIENCE).await;
    };
    tokio::select! {
        () = progress::catch_up() => {}
        () = out_of_time => {}
    }
}
