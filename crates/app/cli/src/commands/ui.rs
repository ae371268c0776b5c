//! `contrail ui`

use anyhow::{Context, bail};
use contrail_node::{LocalServer, Machine};

use crate::{local::Resources, output, target::Target};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The port to listen on, at 127.0.0.1 [default: any that is free]
    #[arg(long, value_name = "N")]
    port: Option<u16>,
    #[command(flatten)]
    resources: Resources,
}

pub(crate) async fn run(Arguments { target, port, resources }: Arguments) -> anyhow::Result<()> {
    let recording = target.open().await?;
    if !contrail_web::IS_BUILT_IN {
        bail!(contrail_web::NOT_BUILT_IN);
    }
    let config = resources.config();
    let graph_store = target.graph_store(&recording);
    let machine = Machine { recording, name: target.name(), config, graph_store };
    let server = LocalServer::listen(machine, port.unwrap_or(0)).await?;
    let stop = super::node::stop_signal().context("cannot watch for signals")?;
    eprintln!("Open this link, which holds the page's token. Ctrl-C stops the server.");
    output::line(server.link())?;
    server.serve(stop).await;
    Ok(())
}
