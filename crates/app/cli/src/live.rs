//! The options of `contrail record` that join a guest to the real world.

use std::{
    env,
    ffi::OsString,
    io,
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use contrail_live::{Bridge, Destination, FIRST_CHANNEL, HostFiles, Listener, Surroundings};
use indicatif::ProgressBar;
use tokio_util::sync::CancellationToken;

use crate::{exit::bad_input, progress};

#[derive(Debug, clap::Args)]
#[group(id = "live", conflicts_with = "traffic")]
pub(crate) struct Live {
    /// Talk to the guest over TCP until Ctrl-C, at an address such as 127.0.0.1:7000
    ///
    /// For a guest with several ports, repeat it, and name each port: 127.0.0.1:7000=6379
    ///
    /// If no client of this listener is a recorded service, add `,outside`, as in 0.0.0.0:80,outside.
    /// A flow across services is then complete where it reaches those clients
    #[arg(long, value_name = "ADDRESS")]
    listen: Vec<String>,
    /// Give the guest this program's standard input, output and error, as channels 0, 1 and 2
    #[arg(long, conflicts_with = "json")]
    stdio: bool,
    /// Let the guest read this file or folder, under the same path; may be repeated
    #[arg(long = "file", value_name = "PATH")]
    files: Vec<PathBuf>,
    /// Let the guest make and change files here, and discard them when the run ends; may be repeated
    ///
    /// PATH is a file or a folder. Everywhere else but in /tmp, the guest's disk is read-only. The
    /// host's files never change.
    #[arg(long, value_name = "PATH")]
    scratch: Vec<PathBuf>,
    /// Let the guest dial this address, such as db.example.com:6379; may be repeated
    #[arg(long, value_name = "ADDRESS")]
    connect: Vec<String>,
    /// Put NAME=VALUE in the guest's environment, or NAME with its value here; may be repeated
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    environment: Vec<OsString>,
    /// The guest's arguments
    #[arg(last = true, value_name = "ARGUMENT")]
    arguments: Vec<OsString>,
}

impl Live {
    /// Whether the run is live, and so has no traffic file.
    pub(crate) fn is_wanted(&self) -> bool {
        let Live { listen, stdio, files, scratch, connect, environment, arguments } = self;
        let paths = files.len() + scratch.len();
        *stdio || listen.len() + paths + connect.len() + environment.len() + arguments.len() > 0
    }

    pub(crate) fn progress_bar(&self) -> ProgressBar {
        match self.stdio {
            // A progress bar would be drawn over the guest's own output.
            true => ProgressBar::hidden(),
            false => progress::bar("recording", None),
        }
    }

    /// Starts to listen, and says where.
    pub(crate) fn bridge(&self, guest: &Path, stop: CancellationToken) -> anyhow::Result<Bridge> {
        let surroundings = self.surroundings(guest).map_err(bad_input)?;
        let mut listeners = Vec::new();
        for option in &self.listen {
            let listener = listen(option).with_context(|| format!("cannot listen on {option}"));
            listeners.push(listener.map_err(bad_input)?);
        }
        for listener in &listeners {
            say!(
                "Listening on {}. Connections become channels {FIRST_CHANNEL} and up. \
                 Ctrl-C ends the run.",
                listener.socket.local_addr()?
            );
        }
        let warn = |warning: &str| progress::say_later(format!("warning: {warning}"));
        Bridge::new(listeners, surroundings, warn, stop)
            .with_context(|| format!("cannot serve {}", guest.display()))
    }

    fn surroundings(&self, guest: &Path) -> anyhow::Result<Surroundings> {
        let name = guest.file_stem().unwrap_or_default().to_owned();
        let mut destinations = Vec::new();
        for address in &self.connect {
            destinations
                .extend(resolve(address).with_context(|| format!("cannot find {address}"))?);
        }
        Ok(Surroundings {
            stdio: self.stdio,
            arguments: [name].into_iter().chain(self.arguments.iter().cloned()).collect(),
            environment: self
                .environment
                .iter()
                .cloned()
                .map(variable)
                .collect::<Result<_, _>>()?,
            files: HostFiles::list(&self.files, &self.scratch)?,
            destinations,
        })
    }
}

/// `option` is `ADDRESS`, or `ADDRESS=PORT`. Either may end in `,outside`.
fn listen(option: &str) -> anyhow::Result<Listener> {
    let (option, flag) =
        option.split_once(',').map_or((option, None), |(head, flag)| (head, Some(flag)));
    ensure!(flag.is_none_or(|flag| flag == "outside"), "only `outside` may follow a comma");
    let (address, port) = option.split_once('=').unzip();
    let guest_port =
        port.map(str::parse).transpose().context("expected the guest's port after =")?;
    let socket = TcpListener::bind(address.unwrap_or(option)).map_err(explain_address)?;
    Ok(Listener { socket, guest_port, has_outside_clients: flag.is_some() })
}

/// A name is looked up once, now.
fn resolve(address: &str) -> anyhow::Result<Vec<Destination>> {
    let is_named = address.parse::<SocketAddr>().is_err();
    let name = address.rsplit_once(':').filter(|_| is_named).map(|(name, _)| name.to_owned());
    let found = address.to_socket_addrs().map_err(explain_address)?;
    Ok(found.map(|address| Destination { address, host_name: name.clone() }).collect())
}

fn explain_address(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::InvalidInput => anyhow!("expected an address such as 127.0.0.1:7000"),
        _ => error.into(),
    }
}

/// Gives `NAME=VALUE`.
fn variable(mut option: OsString) -> anyhow::Result<OsString> {
    let bytes = option.as_encoded_bytes();
    ensure!(bytes.first().is_some_and(|&first| first != b'='), "--env needs a name");
    if !bytes.contains(&b'=') {
        let value = env::var_os(&option);
        let value = value.with_context(|| format!("--env {}: it is not set", option.display()))?;
        option.extend(["=".into(), value] as [OsString; 2]);
    }
    Ok(option)
}
