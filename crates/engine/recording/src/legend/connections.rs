//! Finding connections by their two ends.

use std::{
    collections::{HashMap, HashSet},
    net::{IpAddr, SocketAddr},
};

use contrail_query::{Range, RunSet, Selector, Term};

use super::{CONTROL_CHANNEL, Connection, announcements::announced_in, on_channel};
use crate::{Error, Events, Recording, Side};

/// So few connections are each looked for by their port, which is far rarer than their verb.
const SEARCHES_BY_PORT_MAX: usize = 2;
/// Each is tested against every event that is found, so more spans are joined into this many.
const SPANS_MAX: usize = 64;
/// A service's own addresses are always sought among so many of its last inputs.
const LAST_INPUTS: u64 = 4096;
const OWN_ADDRESSES_MAX: usize = 1024;

/// A service's own ends of its connections.
#[derive(Debug, Default)]
pub struct OwnAddresses {
    hosts: HashSet<IpAddr>,
    /// Where it has accepted clients.
    listeners: HashSet<SocketAddr>,
}

/// A connection as one of its two services would have recorded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Addresses {
    pub peer: SocketAddr,
    pub local: SocketAddr,
    pub dialled: bool,
}

impl Addresses {
    /// As the other end sees them.
    pub fn mirrored(self) -> Addresses {
        Addresses { peer: self.local, local: self.peer, dialled: !self.dialled }
    }

    fn port_of_client(&self) -> String {
        format!(" {} ", if self.dialled { self.local.port() } else { self.peer.port() })
    }

    fn verb(&self) -> String {
        if self.dialled { "connected " } else { "open " }.into()
    }
}

impl OwnAddresses {
    /// A service of which no address is known, or too many, may have any.
    pub fn may_include(&self, host: IpAddr) -> bool {
        !(1..OWN_ADDRESSES_MAX).contains(&self.hosts.len()) || self.hosts.contains(&host)
    }

    pub fn listeners(&self) -> &HashSet<SocketAddr> {
        &self.listeners
    }
}

impl Connection {
    pub fn addresses(&self) -> Addresses {
        Addresses { peer: self.peer, local: self.local, dialled: self.dialled }
    }
}

impl Recording {
    /// As the first `notices_max` notices among its first `inputs` show them, and the last few of those.
    pub fn own_addresses(&self, inputs: u64, notices_max: usize) -> Result<OwnAddresses, Error> {
        let inputs = inputs.min(self.facts().inputs);
        let Some(last) = inputs.checked_sub(1) else { return Ok(OwnAddresses::default()) };
        let notices_from =
            |first| on_channel(self, Side::Inputs, CONTROL_CHANNEL, Range { first, last });
        let last = notices_from(inputs.saturating_sub(LAST_INPUTS));
        let (mut own, mut bytes) = (OwnAddresses::default(), self.event_bytes(Side::Inputs));
        for event in notices_from(0).take(notices_max).chain(last) {
            let announced = announced_in(Side::Inputs, event?, &mut bytes)?;
            for Connection { local, dialled, .. } in
                announced.iter().filter_map(|it| it.connection())
            {
                own.hosts.extend((own.hosts.len() < OWN_ADDRESSES_MAX).then_some(local.ip()));
                if !dialled && own.listeners.len() < OWN_ADDRESSES_MAX {
                    own.listeners.insert(local);
                }
            }
        }
        Ok(own)
    }

    /// Up to `limit` of the connections that have any of these addresses, and were opened within one
    /// of the spans of time that go with them.
    pub fn connections(
        &self,
        wanted: &HashMap<Addresses, Vec<Range>>,
        limit: usize,
    ) -> Result<Vec<Connection>, Error> {
        let text_of = match wanted.len() <= SEARCHES_BY_PORT_MAX {
            true => Addresses::port_of_client,
            false => Addresses::verb,
        };
        let mut searches = HashMap::<String, RunSet>::new();
        for (addresses, spans) in wanted {
            searches.entry(text_of(addresses)).or_default().add(spans);
        }
        let (mut found, mut bytes) = (HashMap::new(), self.event_bytes(Side::Inputs));
        for (text, spans) in searches {
            for hit in
                self.search(Side::Inputs, &notices_within(&spans.into_runs()), text.as_bytes())
            {
                let announced = announced_in(Side::Inputs, hit?.event, &mut bytes)?;
                for connection in announced.iter().filter_map(|one| one.connection()) {
                    let mut spans = wanted.get(&connection.addresses()).into_iter().flatten();
                    if found.len() < limit && spans.any(|it| it.contains(connection.opening.time.0))
                    {
                        found.entry(connection.channel).or_insert(connection);
                    }
                }
            }
        }
        Ok(found.into_values().collect())
    }

    /// The inputs on the control channel within `time`, which may be empty.
    pub fn notices(&self, time: Range) -> Events {
        self.events(
            Side::Inputs,
            &notices_within((time.first <= time.last).then_some(time).as_slice()),
        )
    }
}

/// The `spans` ascend.
fn notices_within(spans: &[Range]) -> Selector {
    let channels = Range::only(CONTROL_CHANNEL.0.into());
    let term = |joined: &[Range]| {
        let time = Range { first: joined[0].first, last: joined[joined.len() - 1].last };
        Term { time, channels, ..Term::EVERYTHING }
    };
    Selector { terms: spans.chunks(spans.len().div_ceil(SPANS_MAX).max(1)).map(term).collect() }
}
