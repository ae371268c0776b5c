//! The options of `contrail record` that join a guest to the real world.

use std::{
    env,
    ffi::OsString,
    io,
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use contrail_live::{
    Bridge, Destination, FIRST_CHANNEL, HostFiles, Listener, Surroundings, TlsClient, TlsServer,
};
use indicatif::ProgressBar;
use tokio_util::sync::CancellationToken;

use crate::{exit::bad_input, help, progress};

#[derive(Debug, clap::Args)]
#[group(id = "live", conflicts_with = "traffic")]
pub(crate) struct Live {
    /// Accept TCP clients for the guest at an address such as 127.0.0.1:7000, until Ctrl-C
    ///
    /// For a guest with several ports, repeat it, and name each port: 127.0.0.1:7000=6379
    ///
    /// If no client of this listener is a recorded service, add `,outside`, as in 0.0.0.0:80,outside.
    /// A flow across services is then complete where it reaches those clients
    ///
    /// With `,tls` the clients speak TLS to the recorder, and the guest gets their clear text
    #[arg(long, value_name = "ADDRESS")]
    listen: Vec<String>,
    /// The PEM certificate chain for the listeners that have `,tls`
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    #[arg(help_heading = help::NETWORK)]
    tls_certificate: Option<PathBuf>,
    /// The certificate's PEM key. The guest never sees the key, so it is not recorded
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    #[arg(help_heading = help::NETWORK)]
    tls_key: Option<PathBuf>,
    /// Give the guest this program's standard input, output and error, as channels 0, 1 and 2
    #[arg(long, conflicts_with = "json")]
    stdio: bool,
    /// Let the guest read this file or folder, under the same path; may be repeated
    #[arg(long = "file", value_name = "PATH")]
    #[arg(help_heading = help::FILES)]
    files: Vec<PathBuf>,
    /// Let the guest make and change files here, and discard them when the run ends; may be repeated
    ///
    /// PATH is a file or a folder. Everywhere else but in /tmp and the writable paths, the guest's
    /// disk is read-only.
    #[arg(long, value_name = "PATH")]
    #[arg(help_heading = help::FILES)]
    scratch: Vec<PathBuf>,
    /// Let the guest read and change this file or folder on this host's disk; may be repeated
    ///
    /// PATH must exist. Each change is made before the guest's call returns, and `fsync` waits for
    /// the disk. Nothing else may write there meanwhile.
    #[arg(long, value_name = "PATH")]
    #[arg(help_heading = help::FILES)]
    writable: Vec<PathBuf>,
    /// Let the guest connect to this address, such as db.example.com:6379; may be repeated
    ///
    /// With `,tls` the recorder encrypts the guest's clear text, and checks the server's certificate
    /// against this host's authorities, or those of SSL_CERT_FILE
    #[arg(long, value_name = "ADDRESS")]
    #[arg(help_heading = help::NETWORK)]
    connect: Vec<String>,
    /// Set a variable in the guest's environment. NAME alone passes its current value; may be repeated
    #[arg(long = "env", value_name = "NAME[=VALUE]")]
    #[arg(help_heading = help::FILES)]
    environment: Vec<OsString>,
    /// The guest's arguments
    #[arg(last = true, value_name = "ARGUMENT")]
    arguments: Vec<OsString>,
}

impl Live {
    /// Whether the run is live, and so has no traffic file.
    pub(crate) fn is_wanted(&self) -> bool {
        let Live {
            listen, stdio, files, scratch, writable, connect, environment, arguments, ..
        } = self;
        let paths = files.len() + scratch.len() + writable.len();
        *stdio || listen.len() + paths + connect.len() + environment.len() + arguments.len() > 0
    }

    pub(crate) fn is_listening(&self) -> bool {
        !self.listen.is_empty()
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
        let (mut listeners, tls) = (Vec::new(), self.tls_server().map_err(bad_input)?);
        for option in &self.listen {
            let listener =
                listen(option, tls.as_ref()).with_context(|| format!("cannot listen on {option}"));
            listeners.push(listener.map_err(bad_input)?);
        }
        if tls.is_some() && listeners.iter().all(|listener| listener.tls.is_none()) {
            return Err(bad_input(anyhow!("--tls-certificate needs a --listen ADDRESS,tls")));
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

    fn tls_server(&self) -> anyhow::Result<Option<TlsServer>> {
        let files = self.tls_certificate.as_ref().zip(self.tls_key.as_ref());
        let server = files.map(|(certificate, key)| TlsServer::load(certificate, key));
        server.transpose().context("cannot use the certificate and its key")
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
            files: HostFiles::list(&self.files, &self.scratch, &self.writable)?,
            destinations,
        })
    }
}

/// Takes off what follows commas, and says which of the `known` flags are there.
fn flags<'a, const COUNT: usize>(
    option: &'a str,
    known: [&str; COUNT],
) -> anyhow::Result<(&'a str, [bool; COUNT])> {
    let mut parts = option.split(',');
    let head = parts.next().unwrap_or_default();
    let are_known = parts.clone().all(|flag| known.contains(&flag));
    ensure!(are_known, "only `{}` may follow a comma", known.join("` or `"));
    Ok((head, known.map(|flag| parts.clone().any(|given| given == flag))))
}

/// `option` is `ADDRESS`, or `ADDRESS=PORT`. Either may be followed by `,outside` and `,tls`.
fn listen(option: &str, tls: Option<&TlsServer>) -> anyhow::Result<Listener> {
    let (option, [has_outside_clients, has_tls]) = flags(option, ["outside", "tls"])?;
    ensure!(tls.is_some() || !has_tls, "`tls` needs --tls-certificate and --tls-key");
    let tls = tls.filter(|_| has_tls).cloned();
    let (address, port) = option.split_once('=').unzip();
    let guest_port =
        port.map(str::parse).transpose().context("expected the guest's port after =")?;
    let socket = TcpListener::bind(address.unwrap_or(option)).map_err(explain_address)?;
    Ok(Listener { socket, guest_port, has_outside_clients, tls })
}

/// A name is looked up once, now.
fn resolve(option: &str) -> anyhow::Result<Vec<Destination>> {
    let (address, [has_tls]) = flags(option, ["tls"])?;
    let found = address.to_socket_addrs().map_err(explain_address)?;
    let host = address.rsplit_once(':').unwrap_or_default().0.trim_matches(['[', ']']);
    let name = address.parse::<SocketAddr>().is_err().then(|| host.to_owned());
    let tls = has_tls.then(|| TlsClient::new(host)).transpose()?;
    Ok(found
        .map(|address| Destination { address, host_name: name.clone(), tls: tls.clone() })
        .collect())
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
