//! `contrail link`

use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use contrail_api::{ErrorCode, Follower, Graph, GraphState};
use contrail_client::Client;
use contrail_engine::{Engine, QueryId};
use contrail_node::describe_graph;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use indicatif::HumanCount;
use tokio::time::timeout;

use crate::{
    local::{self, Resources},
    output, progress, remote,
    target::Target,
    values,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  contrail link day.rec --policy table")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Build the graph for this policy. `sources`, `sinks`, `explain` and the web page default to
    /// `table`, and a query file to `data` [default: data]
    #[arg(long, value_parser = values::policy)]
    policy: Option<Policy>,
    /// Build the graph again, even if it exists or was found too large to keep
    // Turn it on when a graph is damaged, or its verdict may be wrong: one `too_large` came of a
    // neighbour's use of the disk, and barred linking until it was deleted
    // (`journal/tenth-size.md`). It gains only that, which was not measured. Off by default, since
    // it throws a sound graph away too, and pays for a whole link.
    #[arg(long)]
    again: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    resources: Resources,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, policy, again, json, resources } = arguments;
    // `docs/spec/cli.md` fixes the default, and linking a second policy would double the wait.
    let policy = policy.unwrap_or_else(|| {
        let rec = target.as_typed();
        say!(
            "linking under `data`, for query files. `sources`, `sinks`, `explain` and the page ask \
             under `table`: for those, run `contrail link {rec} --policy table`"
        );
        Policy::Data
    });
    let graph = match target.on_cluster().await? {
        Some((client, id)) => {
            if again {
                client.unlink(id, policy).await?;
            }
            link_on_cluster(&client, id, policy).await?
        }
        None => link_here(&target, policy, again, &resources).await?,
    };
    if json {
        output::json(&graph)
    } else {
        output::line(format!("{policy}: {}", describe(&graph)))
    }
}

async fn link_here(
    target: &Target,
    policy: Policy,
    again: bool,
    resources: &Resources,
) -> anyhow::Result<Graph> {
    let recording = target.open().await?;
    let (id, engine) = (
        recording.id(),
        resources.start(resources.config()?, &recording, target.graph_store(&recording))?,
    );
    if again {
        engine.unlink(id, policy).await?;
    }
    let outcome = link_on(&engine, id, policy, resources).await;
    engine.shut_down().await;
    outcome
}

async fn link_on(
    engine: &Engine,
    id: RecordingId,
    policy: Policy,
    resources: &Resources,
) -> anyhow::Result<Graph> {
    let mut run = engine.admit_link(QueryId(0), id, policy).await.map_err(local::explain)?;
    let (bar, monitor) = (progress::bar("linking", Some(1)), run.monitor());
    let outcome = loop {
        match timeout(PROGRESS_INTERVAL, run.next()).await {
            Ok(outcome) => break outcome,
            Err(_) => local::show(&bar, &monitor.progress()),
        }
    };
    resources.write_trace(&monitor)?;
    outcome.map_err(local::explain)?;
    let stored = engine.graph(id, policy).await?.context("the new graph is gone")?;
    Ok(describe_graph(policy, Some(stored)))
}

/// The link goes on if this command is stopped.
async fn link_on_cluster(
    client: &Client,
    id: RecordingId,
    policy: Policy,
) -> anyhow::Result<Graph> {
    loop {
        let graph = client.link(id, policy).await?;
        let Some(link) = &graph.link else { return Ok(graph) };
        say!("The link is saved. `contrail cancel {link}` stops it.");
        let outcome = remote::follow(client.results(link, None), "linking", &mut |_| Ok(())).await;
        // Its user's token was revoked. If that is this user, the next request is refused too.
        let error = outcome.as_ref().err().and_then(anyhow::Error::downcast_ref);
        if error.and_then(contrail_client::Error::code) != Some(ErrorCode::Forbidden) {
            outcome.with_context(|| format!("link {link}"))?;
        }
    }
}

pub(super) fn describe(graph: &Graph) -> String {
    if let Some(follower) = &graph.follower {
        return format!(
            "{}, in {}",
            describe_follower(follower),
            ByteSize(follower.stored_bytes.0)
        );
    }
    match graph.state {
        GraphState::Absent => "not linked".into(),
        GraphState::Linking => {
            let [link, user] =
                [&graph.link, &graph.user].map(|text| text.as_deref().unwrap_or("?"));
            let progress = graph.progress.as_ref().map(remote::describe);
            let progress = progress.map_or(String::new(), |progress| format!(": {progress}"));
            format!("being linked for {user}, as {link}{progress}")
        }
        GraphState::Linked => {
            format!("linked, in {}", ByteSize(graph.stored_bytes.unwrap_or_default().0))
        }
        GraphState::TooLarge => {
            let reason = graph.reason.as_deref().unwrap_or_default();
            format!("the graph is too large to keep, so queries replay the recording ({reason})")
        }
    }
}

pub(super) fn describe_follower(follower: &Follower) -> String {
    match follower {
        Follower { stopped: Some(reason), linked_until, .. } => {
            format!("linked only up to instruction {}, since {reason}", HumanCount(linked_until.0))
        }
        Follower { lag_seconds, .. } if *lag_seconds > 0.0 => {
            format!("linked as it arrives, {:.0} s behind", lag_seconds.ceil())
        }
        Follower { node: Some(_), .. } => "linked as it arrives".into(),
        Follower { linked_until, .. } => {
            format!("linked up to instruction {}", HumanCount(linked_until.0))
        }
    }
}
