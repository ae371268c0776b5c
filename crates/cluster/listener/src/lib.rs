//! Accepting connections on a port that strangers can reach.
//!
//! A *stranger* is a connection that has shown no token or certificate yet, so every connection
//! begins as one. A listener that stopped accepting when it had too many would let idle strangers
//! lock everybody out. This one always accepts, and makes room by closing the oldest stranger of
//! the address that has the most.

mod tls;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

pub use crate::tls::{api_acceptor, mutual_tls};

/// The rest after `accept` fails, which it does when the process has no descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Listener {
    socket: TcpListener,
    strangers: Arc<Mutex<Strangers>>,
}

/// A connection's place among the strangers. Drop it once the client has proved who it is.
#[derive(Debug)]
pub struct Stranger {
    strangers: Arc<Mutex<Strangers>>,
    source: IpAddr,
    arrival: u64,
}

#[derive(Debug, Default)]
struct Strangers {
    /// For each source, the tokens that close its connections, in order of arrival.
    by_source: HashMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    count: usize,
    count_max: usize,
    arrivals: u64,
}

impl Listener {
    pub fn new(socket: TcpListener, strangers_max: usize) -> Listener {
        let strangers = Strangers { count_max: strangers_max, ..Strangers::default() };
        Listener { socket, strangers: Arc::new(Mutex::new(strangers)) }
    }

    /// The caller must close the connection when the token is cancelled.
    pub async fn accept(&self) -> (TcpStream, Stranger, CancellationToken) {
        // Lets the task of an evicted connection close it before another descriptor is taken.
        tokio::task::yield_now().await;
        loop {
            match self.socket.accept().await {
                Ok((socket, address)) => {
                    // This fails only if the client has gone, which the first read will show.
                    _ = socket.set_nodelay(true);
                    let (source, close) = (source_of(address.ip()), CancellationToken::new());
                    let arrival = self.strangers.lock().unwrap().add(source, close.clone());
                    let strangers = self.strangers.clone();
                    return (socket, Stranger { strangers, source, arrival }, close);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

impl Stranger {
    /// Its host's address, or for IPv6 its network's.
    pub fn source(&self) -> IpAddr {
        self.source
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.strangers.lock().unwrap().remove(self.source, self.arrival);
    }
}

impl Strangers {
    fn add(&mut self, source: IpAddr, close: CancellationToken) -> u64 {
        self.arrivals += 1;
        self.count += 1;
        self.by_source.entry(source).or_default().insert(self.arrivals, close);
        if self.count > self.count_max {
            let oldest_of_each = self.by_source.iter().filter_map(|(&source, connections)| {
                Some((connections.len(), Reverse(*connections.keys().next()?), source))
            });
            let (_, Reverse(arrival), source) = oldest_of_each.max().expect("one was just added");
            self.remove(source, arrival).expect("it was just found").cancel();
        }
        self.arrivals
    }

    fn remove(&mut self, source: IpAddr, arrival: u64) -> Option<CancellationToken> {
        let connections = self.by_source.get_mut(&source)?;
        let close = connections.remove(&arrival)?;
        if connections.is_empty() {
            self.by_source.remove(&source);
        }
        self.count -= 1;
        Some(close)
    }
}

/// One IPv6 host commonly has a whole /64 network to choose addresses from.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_network_evicts_only_its_own_oldest_connections() {
        let mut strangers = Strangers { count_max: 4, ..Strangers::default() };
        let mut connect = |address: &str| {
            let close = CancellationToken::new();
            strangers.add(source_of(address.parse().unwrap()), close.clone());
            close
        };
        let honest = connect("192.0.2.1");
        let flood: Vec<_> = (0..9).map(|host| connect(&format!("2001:db8::{host}"))).collect();
        assert!(!honest.is_cancelled());
        assert!(flood[..6].iter().all(CancellationToken::is_cancelled));
        assert!(!flood[6..].iter().any(CancellationToken::is_cancelled));
    }
}
