//! The clients. They write down what happens, and leave all judgement to the check.

mod audit;
mod commands;
mod http;
mod keeper;
mod linker;
mod live_run;
mod looker;
pub(crate) mod overload;
mod querier;
mod recorder;
mod relay;
mod results;
mod scene;
mod service;
mod tokens;
mod uploader;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{FutureExt, LocalBoxFuture, TryFutureExt, try_join_all};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

pub use audit::audit;
use http::Client;
pub(crate) use keeper::Keeper;
pub use overload::overload;
use scene::Saved;
pub(crate) use scene::Scene;
pub(crate) use service::{KEPT_PAST_SECONDS, serve};

use crate::corpus::Corpus;

/// How long a cluster with no fault may keep a client waiting before it counts as stuck. It is
/// far more than anything here takes, even on two busy cores.
pub(crate) const SETTLE_LIMIT: Duration = Duration::from_secs(240);
/// Stands for the node in the history when the `contrail` program chose it.
pub(crate) const COMMAND: &str = "contrail";
pub(crate) const KNOCKER: &str = "knocker";
pub(crate) const RECORDER: &str = "recorder";
const SUPPLIERS: usize = 2;

#[derive(Clone, Debug, clap::Args)]
pub struct Crowd {
    /// How many users ask cold queries at once. Half as many again ask queries that may read a
    /// graph, and a few upload, run commands, search and so on.
    #[arg(long, default_value_t = 8)]
    pub clients: usize,
    /// The `contrail` program.
    #[arg(long)]
    pub contrail: PathBuf,
}

/// Loads a cluster for a time, or until told to end by a signal, while something else injects
/// faults. Then it reads everything back.
pub async fn run_for(
    folder: &Path,
    client_file: &Path,
    crowd: &Crowd,
    time: Duration,
) -> Result<()> {
    let scene = Scene::new(Corpus::read(folder)?);
    let mut termination = signal(SignalKind::terminate())?;
    let stopping = async {
        _ = timeout(time, termination.recv()).await;
        scene.stop.cancel();
        Ok(())
    };
    tokio::try_join!(run(folder, client_file, crowd, &scene), stopping)?;
    audit(folder, client_file).await
}

/// Runs the clients until the scene stops them.
pub(crate) async fn run(
    folder: &Path,
    client_file: &Path,
    crowd: &Crowd,
    scene: &Scene,
) -> Result<()> {
    let administrator = Client::administrator("administrator", client_file, folder)?;
    let user = async |role: &str, index: usize| {
        let user = timeout(SETTLE_LIMIT, administrator.new_user(format!("{role}-{index}"))).await;
        user.context("the cluster cannot be reached")?
    };
    let mut clients: Vec<LocalBoxFuture<'_, Result<()>>> = Vec::new();
    for index in 0..crowd.clients + crowd.clients.div_ceil(2) {
        let (client, cold) = (user("querier", index).await?, index < crowd.clients);
        clients.push(querier::run(client, scene, cold).map(Ok).boxed_local());
    }
    for index in 0..SUPPLIERS {
        // They delete each other's recordings, which only an administrator may do.
        let client = administrator.renamed(format!("supplier-{index}"));
        clients.push(uploader::supply(client, scene).boxed_local());
    }
    clients.push(uploader::trickle(user("trickler", 0).await?, scene).boxed_local());
    clients.push(querier::knock(user(KNOCKER, 0).await?, scene).boxed_local());
    clients.push(querier::knock_quickly(user(KNOCKER, 1).await?, scene).boxed_local());
    clients.push(querier::ask_much(user("hoarder", 0).await?, scene).boxed_local());
    clients.push(linker::run(user("linker", 0).await?, scene).boxed_local());
    clients.push(looker::run(user("looker", 0).await?, scene).map(Ok).boxed_local());
    clients.push(tokens::run(administrator.clone(), scene).boxed_local());
    let client = administrator.renamed("shell".into());
    let shell = commands::Shell { client, contrail: &crowd.contrail, client_file, scene };
    clients.push(async move { shell.run().await }.boxed_local());
    let client = administrator.renamed(RECORDER.into());
    let shell = commands::Shell { client, contrail: &crowd.contrail, client_file, scene };
    clients.push(async move { shell.record_continuously().await }.boxed_local());
    let giving_up = scene.stop.cancelled().then(|()| sleep(SETTLE_LIMIT));
    tokio::select! {
        outcome = administrator.history.while_whole(try_join_all(clients).map_ok(drop)) => outcome?,
        () = giving_up => eprintln!("some clients were still waiting after {SETTLE_LIMIT:?}"),
    }
    Ok(())
}
