//! `contrail upload` and `contrail download`

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use contrail_api::NewUpload;
use contrail_spool::{Error, Sender, Spool, foreign_spools, leftovers, send_leftover};
use indicatif::ProgressBar;

use crate::{
    cluster,
    cluster::Cluster,
    exit::bad_input,
    local::Resources,
    output, progress,
    recording_folder::RecordingFolder,
    sandbox::restore_checkpoints,
    spooling::{SpoolRoot, leftover_news},
    values,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  contrail upload day.rec --name shop --label service=routing")]
pub(crate) struct Upload {
    /// The folder of a recording, or of a spool that a recorder left unsent [default: all such spools]
    #[arg(value_name = "REC")]
    folder: Option<PathBuf>,
    /// Name the recording on the cluster [default: the folder's name]
    #[arg(long, requires = "folder")]
    name: Option<String>,
    /// Label the recording, as in --label service=routing; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = values::label, requires = "folder")]
    labels: Vec<(String, String)>,
    /// Print the ID and the name in a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    spools: SpoolRoot,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Download {
    /// The recording's name, its ID or a prefix of its ID
    recording: String,
    /// Save the recording in this folder
    #[arg(long, value_name = "REC")]
    out: PathBuf,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn upload(upload: Upload) -> anyhow::Result<()> {
    match &upload.folder {
        Some(folder) if Spool::is_at(folder) => upload.send_spool(folder).await,
        Some(folder) => upload.send_recording(folder).await,
        None => upload.send_leftovers().await,
    }
}

impl Upload {
    async fn send_recording(&self, folder: &Path) -> anyhow::Result<()> {
        let client = self.cluster.lasting_client()?;
        restore_checkpoints(folder, &Resources::default()).await?;
        let source =
            contrail_recording::existing_folder(folder).with_context(|| uploading(folder))?;
        let own_name = || Some(folder.canonicalize().ok()?.file_name()?.display().to_string());
        let name = self.name.clone().or_else(own_name).unwrap_or_default();
        let bar = progress::bar("uploading", Some(0));
        let labels = self.labels.iter().cloned().collect();
        let request = NewUpload { name: name.clone(), labels, ..NewUpload::default() };
        let saved =
            client.upload_claim(&*source, request, &|done, total| show(&bar, done, total)).await;
        drop(bar);
        let (id, given) = saved.with_context(|| uploading(folder))?;
        cluster::mention_other_name(&name, &given);
        self.print(&id.to_string(), &given)
    }

    async fn send_spool(&self, folder: &Path) -> anyhow::Result<()> {
        let failed = || uploading(folder);
        let mut sender = Sender::open(folder, self.cluster.login()?).with_context(failed)?;
        if !sender.relabel(self.name.clone(), self.labels.iter().cloned().collect()) {
            return Err(bad_input(anyhow!(
                "the start of this run is on the cluster already; send the rest without --name and \
                 --label, and change those with `contrail recordings`"
            )));
        }
        let bar = progress::bar("uploading", None);
        let saved = sender.send_all().await.with_context(failed)?;
        drop(bar);
        let saved = saved.context("its recorder had saved nothing").with_context(failed)?;
        self.print(&saved.id, &saved.name)
    }

    async fn send_leftovers(&self) -> anyhow::Result<()> {
        let (root, login) = (self.spools.path()?, self.cluster.login()?);
        let unreadable = || format!("cannot read {}", root.display());
        let foreign = foreign_spools(&root).with_context(unreadable)?;
        for path in &foreign {
            let path = path.display().to_string();
            say!(
                "warning: {} stays, since another user of this machine owns it; run this as that user",
                output::escaped(&path)
            );
        }
        let (mut found, mut failed) = (foreign.len(), foreign.len());
        for path in leftovers(&root).with_context(unreadable)? {
            let Some(outcome) = send_leftover(&path, &login).await.transpose() else { continue };
            say!("{}", leftover_news(&path, &outcome));
            found += 1;
            match outcome {
                Ok(saved) => self.print(&saved.id, &saved.name)?,
                Err(Error::InUse) => {}
                Err(error) if error.is_for_another() => {}
                Err(_) => failed += 1,
            }
        }
        if found == 0 {
            say!("No recorder has left a run in {}.", root.display());
        }
        ensure!(failed == 0, "{failed} of the spools in {} could not be sent", root.display());
        Ok(())
    }

    fn print(&self, id: &str, name: &str) -> anyhow::Result<()> {
        match self.json {
            true => output::json(&serde_json::json!({ "id": id, "name": name })),
            false => output::line(id),
        }
    }
}

fn uploading(folder: &Path) -> String {
    format!("cannot upload {}", folder.display())
}

pub(crate) async fn download(Download { recording, out, cluster }: Download) -> anyhow::Result<()> {
    let client = cluster.lasting_client()?;
    let id = cluster::find_recording(&client, &recording).await?;
    let failed = || format!("cannot download into {}", out.display());
    let folder = RecordingFolder::claim(&out).with_context(failed)?;
    let target = folder.store().with_context(failed)?;
    let bar = progress::bar("downloading", Some(0));
    client.download(id, &*target, &|done, total| show(&bar, done, total)).await.with_context(failed)
}

fn show(bar: &ProgressBar, done: u64, total: u64) {
    bar.set_length(total);
    bar.set_position(done);
    bar.set_message(format!("{} of {}", ByteSize(done), ByteSize(total)));
}
