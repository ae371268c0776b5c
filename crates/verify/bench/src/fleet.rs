//! The nodes that a cluster has now, each within reach by itself.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use contrail_api::NodeView;
use contrail_client::Client;
use contrail_settings::ClientSettings;
use futures::future::try_join_all;

use crate::usage::Metrics;

/// A node keeps the summaries of a query that has just ended, until it has heard of that.
const EMPTYING_PAUSE: Duration = Duration::from_millis(250);
const EMPTYING_ATTEMPTS_MAX: u32 = 120;

#[derive(Debug)]
pub(crate) struct Fleet {
    /// Fails over among these nodes, whichever ones the settings list.
    pub(crate) client: Client,
    pub(crate) nodes: Vec<(NodeView, Client)>,
}

impl Fleet {
    pub(crate) async fn find(settings: &ClientSettings) -> Result<Fleet> {
        let views = Client::new(settings)?.cluster().await?.nodes;
        let reaching = |nodes| Client::new(&ClientSettings { nodes, ..settings.clone() });
        let client = reaching(views.iter().map(|view| view.url.clone()).collect())?;
        let node = |view: NodeView| reaching(vec![view.url.clone()]).map(|client| (view, client));
        Ok(Fleet { client, nodes: views.into_iter().map(node).collect::<Result<_, _>>()? })
    }

    pub(crate) fn cores(&self) -> u32 {
        self.nodes.iter().map(|(view, _)| view.cores).sum()
    }

    /// Makes every recording cold. The processes stay, and so does the memory they have touched.
    pub(crate) async fn empty_caches(&self) -> Result<()> {
        let empty = async |(view, client): &(NodeView, Client)| {
            empty_node(client).await.with_context(|| format!("cannot empty {}", view.name))
        };
        try_join_all(self.nodes.iter().map(empty)).await.map(drop)
    }
}

async fn empty_node(client: &Client) -> Result<()> {
    for _ in 0..EMPTYING_ATTEMPTS_MAX {
        client.empty_caches().await?;
        let metrics = Metrics::parse(&client.metrics().await?);
        let leftovers = ["contrail_summaries", "contrail_epochs_replaying"];
        if leftovers.iter().all(|name| metrics.get(name) == 0.0) {
            return Ok(());
        }
        tokio::time::sleep(EMPTYING_PAUSE).await;
    }
    bail!("it keeps some summaries, so other queries seem to be running")
}

impl fmt::Display for Fleet {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} nodes, {} cores in all", self.nodes.len(), self.cores())
    }
}
