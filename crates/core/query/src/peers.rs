//! A set of peers, as users and operators write it.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// A host, a network, or a host and a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Peers {
    hosts: IpNet,
    port: Option<u16>,
}

impl Peers {
    /// Every address of IPv4, and every address of IPv6.
    pub fn everybody() -> [Peers; 2] {
        ["0.0.0.0/0", "::/0"].map(|network| network.parse().expect("it is a network"))
    }

    pub fn contains(&self, peer: SocketAddr) -> bool {
        self.hosts.contains(&peer.ip()) && self.port.is_none_or(|port| port == peer.port())
    }
}

impl FromStr for Peers {
    type Err = &'static str;

    fn from_str(written: &str) -> Result<Peers, Self::Err> {
        let host = |address: IpAddr| IpNet::from(address.to_canonical());
        if let Ok(end) = written.parse::<SocketAddr>() {
            return Ok(Peers { hosts: host(end.ip()), port: Some(end.port()) });
        }
        let hosts = written.parse().map(host).or_else(|_| written.parse());
        let hosts = hosts.map_err(|_| "write a peer as 10.1.2.3, 10.1.2.3:4567 or 10.1.0.0/16")?;
        // Recordings never write IPv4 as IPv6.
        let unmapped =
            || IpNet::new(hosts.addr().to_canonical(), hosts.prefix_len().checked_sub(96)?).ok();
        let is_mapped = hosts.addr() != hosts.addr().to_canonical();
        Ok(Peers { hosts: is_mapped.then(unmapped).flatten().unwrap_or(hosts), port: None })
    }
}

impl fmt::Display for Peers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Peers { hosts, port } = *self;
        match port {
            Some(port) => SocketAddr::new(hosts.addr(), port).fmt(formatter),
            None if hosts.prefix_len() == hosts.max_prefix_len() => hosts.addr().fmt(formatter),
            None => hosts.fmt(formatter),
        }
    }
}

impl TryFrom<String> for Peers {
    type Error = String;

    fn try_from(written: String) -> Result<Peers, String> {
        written.parse().map_err(|advice| format!("{written:?} is no peer; {advice}"))
    }
}

impl From<Peers> for String {
    fn from(peers: Peers) -> String {
        peers.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_may_be_written_in_the_mapped_form() {
        assert_eq!("::ffff:127.0.0.0/104".parse::<Peers>(), "127.0.0.0/8".parse());
    }

    #[test]
    fn peers_are_stored_as_they_were_written() {
        for written in ["10.1.2.3", "10.1.2.3:80", "10.1.0.0/16", "::1", "[::1]:80", "::/0"] {
            let peers: Peers = serde_json::from_value(written.into()).unwrap();
            assert_eq!(serde_json::json!(peers), written);
        }
    }
}
