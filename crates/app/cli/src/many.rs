//! The recordings that a pattern of names stands for, on a cluster or in a folder.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use contrail_api::{
    KnownSpan, Lifetime, Newcomer, Present, RecordingFilter, RecordingList, RecordingName,
    SAVES_POLL_PERIOD, SAVES_WAIT_MAX, SavedRecording, fits_pattern, unix_nanoseconds,
};
use contrail_client::{Client, Method, Node};
use contrail_query::Range;
use contrail_recording::{Error, Recording};
use futures::{StreamExt, stream};
use jiff::fmt::rfc2822;
use tokio::time::{Instant, sleep};

use crate::{
    exit::bad_input,
    finding::Home,
    pulse::{self, PULSE_NAME},
    recording_folder::{self, has_save, with_later_parts},
    values,
};

/// Each waits for the audit log, and those that a node has at once share that wait.
pub(crate) const REQUESTS_AT_ONCE: usize = 48;

#[derive(Debug, clap::Args)]
pub(crate) struct Labels {
    /// Use only the cluster's recordings that have this label; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = values::label)]
    labels: Vec<(String, String)>,
}

/// A recording that has yet to be opened.
pub(crate) enum Run {
    Folder(PathBuf),
    /// The ID is empty if the run has saved nothing.
    OnCluster(Client, Box<RecordingName>, KnownSpan),
}

impl Labels {
    /// As the API takes them.
    pub(crate) fn joined(&self) -> Option<String> {
        let labels = self.labels.iter().map(|(key, value)| format!("{key}={value}"));
        Some(Vec::from_iter(labels).join(",")).filter(|joined| !joined.is_empty())
    }

    pub(crate) fn expect_none(&self) -> anyhow::Result<()> {
        match self.labels.is_empty() {
            true => Ok(()),
            false => Err(bad_input(anyhow!("--label needs a pattern of names on a cluster"))),
        }
    }
}

impl Run {
    /// The same, read through another node. Each `lane` is one choice of node.
    pub(crate) fn on_lane(&self, lanes: &mut Vec<Client>, lane: usize) -> Option<Run> {
        let Run::OnCluster(client, name, span) = self else { return None };
        lanes.extend((lanes.len()..=lane).map(|lane| client.spread(lane)));
        Some(Run::OnCluster(lanes[lane].clone(), name.clone(), *span))
    }

    pub(crate) fn name(&self) -> String {
        match self {
            Run::Folder(path) => recording_folder::name(path),
            Run::OnCluster(_, name, _) => name.name.clone(),
        }
    }

    pub(crate) fn home(&self) -> Home {
        match self {
            Run::Folder(path) => Home::Folder(path.clone()),
            Run::OnCluster(client, ..) => Home::Cluster(client.clone()),
        }
    }

    /// `needed` is the latest time that matters.
    pub(crate) async fn open(&self, needed: u64) -> anyhow::Result<(Recording, KnownSpan)> {
        let open = async {
            match self {
                Run::Folder(path) => open_folder(path, needed).await,
                Run::OnCluster(_, name, _) if name.id.is_empty() => {
                    Err(anyhow!(Newcomer::problem_and_remedy()))
                }
                Run::OnCluster(client, name, span) => {
                    let id = name.id.parse().map_err(anyhow::Error::msg)?;
                    Ok((Recording::open(client.recording_store(id)).await?, *span))
                }
            }
        };
        open.await.with_context(|| format!("cannot open {}", self.name()))
    }
}

/// Each at its newest length, the earliest first. Also gives the present time, and waits for the runs
/// that are about to save that.
pub(crate) async fn on_cluster(
    client: &Client,
    filter: &RecordingFilter,
) -> anyhow::Result<(Vec<Run>, u64)> {
    let (deadline, mut present) = (Instant::now() + SAVES_WAIT_MAX, None);
    loop {
        let (RecordingList { recordings, newcomers, .. }, now) = dated_list(client, filter).await?;
        filter.check_unit(&recordings).map_err(bad_input)?;
        let saved =
            filter.runs_among(recordings).into_iter().map(|(it, span)| ((&it).into(), span));
        let newcomers = newcomers.iter().filter(|it| filter.fits_newcomer(it));
        let newcomers = newcomers.map(|it| (it.into(), KnownSpan::of_newcomer(it.times())));
        let runs = Vec::from_iter(saved.chain(newcomers));
        let spans = Vec::from_iter(runs.iter().map(|&(_, span)| span));
        let present = present.get_or_insert_with(|| Present::new(now, &spans));
        if Instant::now() >= deadline || !present.must_wait_for(&spans, filter.times().last) {
            keep_lengths(client, runs.iter().map(|(name, _)| name)).await;
            let run = |(name, span)| Run::OnCluster(client.clone(), Box::new(name), span);
            return Ok((runs.into_iter().map(run).collect(), present.time_for(&spans)));
        }
        sleep(SAVES_POLL_PERIOD).await;
    }
}

/// With the time of the request. Where this machine's clock differs from the node's, the node's counts.
async fn dated_list(
    client: &Client,
    filter: &RecordingFilter,
) -> anyhow::Result<(RecordingList, u64)> {
    let (own_time, sent) = (unix_nanoseconds(), Instant::now());
    let filter = RecordingFilter { to_search: Some(true), ..filter.clone() };
    let request = |node: &Node| node.request(Method::GET, "/v1/recordings").query(&filter);
    let reply = client.exchange(request, |reply| async move {
        let date =
            reply.headers().get("date").and_then(|it| rfc2822::parse(it.to_str().ok()?).ok());
        Ok((reply.json().await?, date.map(|it| it.timestamp().as_nanosecond() as u64)))
    });
    let (list, date) = reply.await?;
    // The date is rounded down to a second.
    let corrected = |date: u64| {
        own_time.clamp(date.saturating_sub(sent.elapsed().as_nanos() as u64), date + 1_000_000_000)
    };
    Ok((list, date.map_or(own_time, corrected)))
}

/// A fresh length that no request has named may be dropped before its turn comes. A failure shows when it is opened.
async fn keep_lengths(client: &Client, lengths: impl Iterator<Item = &RecordingName>) {
    let name = async |length: &RecordingName| {
        let route = format!("/v1/recordings/{}", length.id);
        _ = client.json::<SavedRecording>(|node| node.request(Method::GET, &route)).await;
    };
    let growing = lengths.skip(1).filter(|it| it.unfinished && !it.id.is_empty());
    stream::iter(growing).for_each_concurrent(REQUESTS_AT_ONCE, name).await;
}

/// When the run of a folder that cannot be opened may have had events.
pub(crate) fn times_of_unopened(folder: &Path) -> Range {
    let Lifetime { began, over_by, .. } = pulse::lifetime(folder, Default::default());
    Range { first: began.unwrap_or(0), last: over_by.unwrap_or(u64::MAX) }
}

/// If the folder's run is idle, this waits for its pulse to pass `needed`. A busy run's next length
/// may be half a minute away.
pub(crate) async fn open_folder(
    path: &Path,
    needed: u64,
) -> anyhow::Result<(Recording, KnownSpan)> {
    let recording = match Recording::open_folder(path) {
        Err(Error::Missing) => return Err(anyhow!(Newcomer::PROBLEM)),
        opened => opened?,
    };
    let look = || pulse::lifetime_beyond(path, &recording);
    let (mut lifetime, deadline) = (look(), Instant::now() + SAVES_WAIT_MAX);
    loop {
        let span = KnownSpan::of_recording(&recording, lifetime).await?;
        if lifetime.idle_until.is_none()
            || !span.is_about_to_save(needed)
            || Instant::now() >= deadline
        {
            return Ok((recording, span));
        }
        sleep(SAVES_POLL_PERIOD).await;
        lifetime = look();
        if lifetime.idle_until.is_none() {
            return Ok((recording, span));
        }
    }
}

/// In the order of their names. Only the last part of `pattern` may have a `*`.
pub(crate) fn folders(pattern: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let parent = pattern.parent().filter(|&parent| parent != "").unwrap_or(".".as_ref());
    let wanted = pattern.file_name().unwrap_or_default().to_string_lossy();
    let entries = parent.read_dir().with_context(|| format!("cannot list {}", parent.display()));
    let mut found = Vec::new();
    for entry in entries.map_err(bad_input)? {
        let entry = entry?;
        // A folder that cannot be entered may be a recording, and the user must hear of it.
        let may_be_recording =
            |path: &PathBuf| path.is_dir() && (has_save(path) || path.join(PULSE_NAME).exists());
        if fits_pattern(&wanted, &entry.file_name().to_string_lossy()) {
            found.extend(with_later_parts(entry.path()).filter(may_be_recording));
        }
    }
    found.sort();
    Ok(found)
}
