//! The recording that a command is about. Commands see only this, wherever the recording is kept.

use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use contrail_api::{KeptFrom, KnownSpan, Moment, Named, Newcomer, RecordingFilter, SavedRecording};
use contrail_client::Client;
use contrail_machine::Time;
use contrail_query::{Query, Range, Row, canonical_text, sets};
use contrail_recording::{Ending, Recording, RecordingId};
use tokio::sync::OnceCell;

use crate::{
    cluster,
    cluster::Cluster,
    exit::bad_input,
    finding::Home,
    local::{GraphStore, Local, Question},
    many::{self, Labels, Run},
    pulse,
    recording_folder::has_recording,
    remote::{self, DeliverBlocks},
    sandbox::Sandbox,
    words,
};

#[derive(Debug, clap::Args)]
pub(crate) struct Target {
    /// The recording: a folder, or on a cluster a name, NAME@TIME, an ID or a prefix of an ID
    #[arg(value_name = "REC")]
    recording: PathBuf,
    #[command(flatten)]
    cluster: Cluster,
    /// A run may grow meanwhile, so these two keep a command to one length of it.
    #[arg(skip)]
    found: OnceCell<(RecordingId, Named)>,
    #[arg(skip)]
    opened: OnceCell<Recording>,
    /// All of a command's requests share its connection.
    #[arg(skip)]
    client: OnceCell<Client>,
}

/// Takes an answer's rows in ascending order, some at a time. An error from it ends the query.
pub(crate) type Deliver<'a> = &'a mut dyn FnMut(&[Row]) -> anyhow::Result<()>;

impl Target {
    pub(crate) fn of_folder(folder: PathBuf, recording: Recording) -> Target {
        let (cluster, found, client) = Default::default();
        Target { recording: folder, cluster, found, opened: recording.into(), client }
    }

    /// Whether it stands for every recording whose name fits it.
    pub(crate) fn is_pattern(&self) -> bool {
        self.as_typed().contains('*') && !self.recording.is_dir()
    }

    /// The recordings that a pattern stands for. There is at least one. `needed` is the latest time that matters.
    /// Also gives the present time.
    pub(crate) async fn runs(
        &self,
        labels: &Labels,
        filter: &RecordingFilter,
    ) -> anyhow::Result<(Vec<Run>, u64)> {
        let (runs, now) = match self.client().await? {
            Some(client) => many::on_cluster(client, filter).await?,
            None => {
                labels.expect_none()?;
                let folders = many::folders(&self.recording)?;
                (folders.into_iter().map(Run::Folder).collect(), contrail_api::unix_nanoseconds())
            }
        };
        let none = || anyhow!("no recording fits {}, so nothing was searched", self.as_typed());
        if runs.is_empty() { Err(bad_input(none())) } else { Ok((runs, now)) }
    }

    /// Waits for a live run to save the present, and returns that time if it knows it. Call it before the
    /// recording is opened, since that chooses its length.
    pub(crate) async fn await_present(
        &self,
        (from, to): (Option<Moment>, Option<Moment>),
    ) -> anyhow::Result<Option<u64>> {
        let Ok(filter) = RecordingFilter::of_runs(Some(self.as_typed()), None, from, to) else {
            return Ok(None);
        };
        Ok(match self.client().await? {
            Some(client) => {
                let found = many::on_cluster(client, &filter).await?;
                Some(found.1).filter(|_| !found.0.is_empty())
            }
            None => {
                let now = contrail_api::unix_nanoseconds().min(filter.times().last);
                // Opening the folder again reports a failure, with the usual advice.
                many::open_folder(&self.recording, now).await.ok().map(|_| now)
            }
        })
    }

    pub(crate) async fn open(&self) -> anyhow::Result<Recording> {
        let open = async || {
            let opened = match self.on_cluster().await? {
                Some((client, id)) => Recording::open(client.recording_store(id)).await,
                None => Recording::open_folder(&self.recording).inspect(|recording| {
                    let kept_from = KeptFrom::of(recording.start());
                    if recording.facts().end == Ending::CutShort {
                        cluster::mention_length(
                            recording.id(),
                            recording.facts().instructions.0,
                            kept_from,
                        );
                    }
                    cluster::mention_expiry(kept_from);
                }),
            };
            opened.with_context(|| self.cannot_open())
        };
        self.opened.get_or_try_init(open).await.cloned()
    }

    pub(crate) async fn known_span(&self) -> anyhow::Result<KnownSpan> {
        let recording = self.open().await?;
        let lifetime = match self.on_cluster().await? {
            _ if recording.facts().end != Ending::CutShort => Default::default(),
            Some((client, id)) => {
                let client = &client;
                let list = |filter| async move { client.recordings_that_fit(&filter).await };
                SavedRecording::lifetime_of(&id.to_string(), list).await?
            }
            None => pulse::lifetime(&self.recording, recording.facts().instructions),
        };
        Ok(KnownSpan::of_recording(&recording, lifetime).await?)
    }

    /// When later runs of the name, which have saved nothing, may have had events. The recording must be open.
    pub(crate) fn later_runs(&self) -> Option<Range> {
        self.found.get()?.1.later_runs
    }

    /// Fails if such a run may have had events at these `times`.
    pub(crate) fn expect_no_later_run(&self, times: Range) -> anyhow::Result<()> {
        ensure!(
            self.later_runs().is_none_or(|later| !later.overlaps(times)),
            "the result is incomplete, since {}; ask again later, or leave it out with --to. If it \
             never will save, its owner can run `contrail recordings dismiss NAME`",
            Newcomer::TAKES_THE_NAME
        );
        Ok(())
    }

    /// Fails unless the run ended in a fault. A service that crashes is usually started again, and
    /// its new run takes the name, so the error names the latest namesake that did end so.
    pub(crate) async fn expect_a_fault(&self) -> anyhow::Result<()> {
        if self.open().await?.facts().end == Ending::Fault {
            return Ok(());
        }
        let mut problem = "the run did not end in a fault".to_owned();
        if let Some((client, _)) = self.on_cluster().await? {
            let (_, _, own) = cluster::find_claim(&client, &self.as_typed()).await?;
            let namesakes = RecordingFilter::going_by(own.requested_name());
            let mut runs = client.recordings_that_fit(&namesakes).await?;
            runs.retain(|run| run.is_namesake_of(&own) && run.facts.end == "fault");
            if let Some(run) = runs.iter().max_by_key(|run| run.started()) {
                let time = words::time(Time(run.last_time.unwrap_or_default().0));
                problem += &format!(
                    ". Another run of that name did, with its last event at {time} UTC: ask about {}",
                    run.name
                );
            }
        }
        Err(bad_input(anyhow!(problem)))
    }

    fn cannot_open(&self) -> String {
        let name = self.as_typed();
        if self.cluster.is_named() || name.contains('/') || has_recording(&self.recording) {
            format!("cannot open {name}")
        } else {
            format!("cannot open {name}, which means a folder since CONTRAIL_CLUSTER is not set")
        }
    }

    pub(crate) async fn home(&self) -> anyhow::Result<Home> {
        let client = self.client().await?.cloned();
        Ok(client.map_or_else(|| Home::Folder(self.recording.clone()), Home::Cluster))
    }

    /// For a command that is suggested next.
    pub(crate) fn as_typed(&self) -> String {
        self.recording.display().to_string()
    }

    /// What a person would call it.
    pub(crate) fn name(&self) -> String {
        let path = self.recording.canonicalize().unwrap_or_else(|_| self.recording.clone());
        path.file_name().unwrap_or_default().to_string_lossy().into()
    }

    /// `None` for a folder. A recording here wins over one of the same name on the cluster. Any other
    /// folder does not, since a service's source is often in a folder of its name.
    pub(crate) async fn on_cluster(&self) -> anyhow::Result<Option<(Client, RecordingId)>> {
        let Some(client) = self.client().await? else { return Ok(None) };
        let name = self.recording.to_string_lossy();
        let (id, _) = self.found.get_or_try_init(|| cluster::find_length(client, &name)).await?;
        Ok(Some((client.clone(), *id)))
    }

    pub(crate) async fn kept_from(&self) -> anyhow::Result<Option<KeptFrom>> {
        self.on_cluster().await?;
        match self.found.get() {
            Some((_, named)) => Ok(named.claim.facts.kept_from),
            None => Ok(KeptFrom::of(self.open().await?.start())),
        }
    }

    async fn client(&self) -> anyhow::Result<Option<&Client>> {
        let name = self.recording.to_string_lossy();
        let may_be_remote = self.cluster.is_named() || name.parse::<RecordingId>().is_ok();
        if !may_be_remote || name.contains('/') || has_recording(&self.recording) {
            return Ok(None);
        }
        self.client.get_or_try_init(async || self.cluster.client()).await.map(Some)
    }

    /// Returns without an error only once the whole answer has been delivered.
    pub(crate) async fn answer_sequentially(
        &self,
        query: &Query,
        local: &Local,
        deliver: Deliver<'_>,
    ) -> anyhow::Result<()> {
        let sandbox = Sandbox { recording: &self.open().await?, resources: &local.resources };
        sandbox.run_sequential(query, deliver).await.map(drop)
    }

    /// Returns without an error only once the whole answer has been delivered.
    pub(crate) async fn answer(
        &self,
        query: &Query,
        local: &Local,
        deliver: DeliverBlocks<'_>,
    ) -> anyhow::Result<()> {
        if local.sequential {
            let pack = &mut |rows: &[Row]| {
                sets::from_text(canonical_text(rows).as_bytes())?.iter().try_for_each(&mut *deliver)
            };
            return self.answer_sequentially(query, local, pack).await;
        }
        // Looking a whole ID up only finds what to tell the user, so the query does not wait for that.
        if let Some(client) = self.client().await?
            && let Ok(id) = self.as_typed().parse()
        {
            let answer = remote::answer(client, id, query, local.cold, deliver);
            return tokio::try_join!(self.on_cluster(), answer).map(drop);
        }
        if let Some((client, id)) = self.on_cluster().await? {
            return remote::answer(&client, id, query, local.cold, deliver).await;
        }
        let question = Question { recording: &self.open().await?, query, source: local.source() };
        local
            .resources
            .run_engine(question, self.graph_store(question.recording), deliver)
            .await
            .map(drop)
    }

    /// Only a recording in a folder has one on this machine.
    pub(crate) fn graph_store(&self, recording: &Recording) -> GraphStore {
        contrail_engine::graph_folder(&self.recording, recording.id())
    }
}
