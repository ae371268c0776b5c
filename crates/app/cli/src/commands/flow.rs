//! `contrail flow`

use anyhow::Context;
use serde_json::json;

use crate::{
    across::Followed,
    cluster::Cluster,
    listing::{Sift, Style},
    local::Resources,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  contrail flow QUERY --group peer")]
pub(crate) struct Arguments {
    /// The ID of the query that `sources --across` or `sinks --across` has saved
    query: String,
    /// Also list the events by which the flow went from one service to the next
    #[arg(long)]
    crossings: bool,
    #[command(flatten)]
    sift: Sift,
    #[command(flatten)]
    style: Style,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { query, sift, crossings, style, cluster } = arguments;
    let sifting = sift.sifting(&style, Resources::default().room_for_an_event())?;
    let followed = Followed::read(&cluster.client()?, &query, None, crossings).await;
    let followed = followed.with_context(|| format!("query {query}"))?;
    match style.json {
        true => followed.print_json(json!({}), &sifting, &style),
        false => followed.print_text("", &sifting, &style),
    }
}
