//! `contrail node`

use std::{io::IsTerminal, net::Ipv4Addr, path::PathBuf};

use contrail_launcher::{command::is_bad_input, pool};
use contrail_settings::ByteSize;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

use crate::exit::bad_input;

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The node's settings file, which docs/operators/settings.md describes
    #[arg(long, value_name = "FILE")]
    settings: PathBuf,
    /// This node's name, if a pool of nodes shares the settings
    #[arg(long)]
    name: Option<String>,
    /// This node's address, if the pool's settings give a `network`
    #[arg(long, value_name = "IP")]
    address: Option<Ipv4Addr>,
    /// Override the setting `cores`, for example with what a cluster manager has granted
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    cores: Option<u32>,
    /// Override the setting `memory`
    #[arg(long)]
    memory: Option<ByteSize>,
    /// Which messages to log, such as "debug" or "info,contrail_scheduler=debug"
    #[arg(long, env = "CONTRAIL_LOG", default_value = "info,object_store=warn")]
    log: String,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (name, address) = (arguments.name.as_deref(), arguments.address);
    let mut settings = pool::node_settings(&arguments.settings, name, address)
        .map_err(|error| if is_bad_input(&error) { bad_input(error) } else { error })?;
    settings.cores = arguments.cores.unwrap_or(settings.cores);
    settings.memory = arguments.memory.unwrap_or(settings.memory);
    let logs = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(&arguments.log).map_err(bad_input)?)
        // A full disk must not stop the node, and complaining about it would panic.
        .log_internal_errors(false)
        .with_writer(std::io::stderr);
    if std::io::stderr().is_terminal() {
        logs.init();
    } else {
        logs.json().flatten_event(true).with_span_list(false).init();
    }
    contrail_node::run(settings, crate::executor::launcher()?, stop_signal()?).await
}

/// Cancelled when the process is asked to stop.
pub(super) fn stop_signal() -> anyhow::Result<CancellationToken> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let leave = CancellationToken::new();
    let on_signal = leave.clone().drop_guard();
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        drop(on_signal);
    });
    Ok(leave)
}
