//! `contrail ui`

use anyhow::{Context, bail};
use bytesize::ByteSize;
use contrail_node::{LocalServer, Machine};

use crate::{local::Resources, output, target::Target};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The port to listen on, at 127.0.0.1 [default: any that is free]
    #[arg(long, value_name = "N")]
    port: Option<u16>,
    /// Keep answers up to this size on disk. Larger ones are computed as they are read
    #[arg(long, value_name = "SIZE", default_value = "1GB")]
    answer_size: ByteSize,
    #[command(flatten)]
    resources: Resources,
}

pub(crate) async fn run(
    Arguments { target, port, answer_size, resources }: Arguments,
) -> anyhow::Result<()> {
    let recording = target.open().await?;
    if !contrail_web::IS_BUILT_IN {
        bail!(contrail_web::NOT_BUILT_IN);
    }
    let config = resources.config()?;
    let graph_store = target.graph_store(&recording);
    let (name, answer_bytes_max) = (target.name(), answer_size.as_u64());
    let machine = Machine { recording, name, config, graph_store, answer_bytes_max };
    let server = LocalServer::listen(machine, port.unwrap_or(0)).await?;
    let stop = super::node::stop_signal().context("cannot watch for signals")?;
    say!("Open this link, which holds the page's token. Ctrl-C stops the server.");
    output::line(server.link())?;
    server.serve(stop).await;
    Ok(())
}
