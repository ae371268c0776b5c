//! All that a guest is given, and the setup that tells it so.

use std::{
    ffi::OsString,
    net::{SocketAddr, TcpListener},
    os::unix::ffi::OsStrExt,
};

use contrail_recording::{ARGUMENTS_CHANNEL, CONTROL_CHANNEL, ENVIRONMENT_CHANNEL};

use crate::{
    HostFiles, TlsClient, TlsServer,
    inbox::{Inbox, LONGEST_MESSAGE},
    network::SEND_WINDOW,
};

#[derive(Debug)]
pub struct Listener {
    pub socket: TcpListener,
    /// The guest's port to which it leads, unless that is left to the bridge.
    pub guest_port: Option<u16>,
    /// None of its clients is a recorded service, so a flow may end at them.
    pub has_outside_clients: bool,
    pub tls: Option<TlsServer>,
}

/// A guest reaches nothing but these and its listeners.
#[derive(Debug, Default)]
pub struct Surroundings {
    /// Whether channels 0, 1 and 2 are this process's standard input, output and error. If so, all
    /// else that the process prints goes to its standard error.
    pub stdio: bool,
    /// The first is the program's name.
    pub arguments: Vec<OsString>,
    /// Each is `NAME=VALUE`.
    pub environment: Vec<OsString>,
    pub files: HostFiles,
    pub destinations: Vec<Destination>,
}

/// An address that the guest may dial.
#[derive(Clone, Debug)]
pub struct Destination {
    pub address: SocketAddr,
    /// The name under which the guest can look it up.
    pub host_name: Option<String>,
    pub tls: Option<TlsClient>,
}

impl Surroundings {
    pub(crate) fn needs_setup(&self) -> bool {
        self.arguments.len() > 1
            || !(self.environment.is_empty()
                && self.files.is_empty()
                && self.destinations.is_empty())
    }

    pub(crate) fn send_setup(&self, inbox: &mut Inbox) {
        let hosts =
            self.destinations.iter().filter_map(|Destination { address, host_name, .. }| {
                Some(format!("host {} {}", address.ip(), host_name.as_ref()?))
            });
        let mut message = format!("setup\nwindow {SEND_WINDOW}\n");
        let stdio = self.stdio.then(|| "stdio".to_owned());
        for line in stdio.into_iter().chain(hosts).chain(self.files.notices()) {
            if message.len() + line.len() >= LONGEST_MESSAGE {
                inbox.push(CONTROL_CHANNEL, std::mem::take(&mut message).as_bytes());
            }
            message += &(line + "\n");
        }
        inbox.push(CONTROL_CHANNEL, message.as_bytes());

        let lists =
            [(ARGUMENTS_CHANNEL, &self.arguments), (ENVIRONMENT_CHANNEL, &self.environment)];
        for (channel, strings) in lists {
            for string in strings {
                inbox.push(channel, &[string.as_bytes(), b"\0"].concat());
            }
        }
        inbox.push(CONTROL_CHANNEL, b"run\n");
    }

    /// The given address that the guest means by `wanted`.
    pub(crate) fn destination(&self, wanted: SocketAddr) -> Option<&Destination> {
        let key = |address: SocketAddr| (address.ip().to_canonical(), address.port());
        self.destinations.iter().find(|given| key(given.address) == key(wanted))
    }
}
