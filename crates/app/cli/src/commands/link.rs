//! `contrail link`

use bytesize::ByteSize;
use contrail_api::{Graph, GraphState};
use contrail_node::describe_link;
use contrail_query::Policy;

use crate::{
    local::{self, Resources},
    output, progress, remote,
    target::Target,
    values,
};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The graph serves the queries under this policy
    #[arg(long, default_value = "data", value_parser = values::policy)]
    policy: Policy,
    /// First delete the graph that is there, or the verdict that it is too large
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
    let graph = match target.on_cluster().await? {
        Some((client, id)) => {
            if again {
                client.unlink(id, policy).await?;
            }
            follow(async || Ok(client.link(id, policy).await?)).await?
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
        resources.start(resources.config(), &recording, target.graph_store(&recording))?,
    );
    if again {
        engine.unlink(id, policy).await?;
    }
    let mut monitor = None;
    let outcome = follow(async || {
        let state = engine.link_watched(id, policy, |one| monitor = Some(one.clone()));
        let state = state.await.map_err(local::explain)?;
        Ok(describe_link(policy, Some(state)))
    });
    let outcome = outcome.await;
    engine.shut_down().await;
    monitor.iter().try_for_each(|monitor| resources.write_trace(monitor))?;
    outcome
}

/// Each call of `ask` takes a moment, unless linking ends in it.
async fn follow(mut ask: impl AsyncFnMut() -> anyhow::Result<Graph>) -> anyhow::Result<Graph> {
    let bar = progress::bar("linking", Some(1));
    loop {
        let graph = ask().await?;
        let Some(progress) = &graph.progress else { return Ok(graph) };
        bar.set_length(progress.instructions.0.max(1));
        bar.set_position(progress.instructions_done.0);
        bar.set_message(remote::describe(progress));
    }
}

pub(super) fn describe(graph: &Graph) -> String {
    match graph.state {
        GraphState::Absent => "not linked".into(),
        GraphState::Linking => "being linked".into(),
        GraphState::Linked => {
            format!("linked, in {}", ByteSize(graph.stored_bytes.unwrap_or_default().0))
        }
        GraphState::TooLarge => {
            let reason = graph.reason.as_deref().unwrap_or_default();
            format!("the graph is too large to keep, so queries replay the recording ({reason})")
        }
    }
}
