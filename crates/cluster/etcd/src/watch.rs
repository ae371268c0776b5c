//! Following the changes of some keys at one member.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use etcd_client::{
    Client, ConnectOptions, Event, EventType, WatchOptions, WatchResponse, WatchStream,
};
use tokio::time::timeout;

use crate::{Error, Etcd, KeyValue, RESPONSE_BYTES_MAX};

const PING_INTERVAL: Duration = Duration::from_secs(30);
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// Gives every change in order, until its first error. It is never resumed, since no revision tells
/// whether etcd was rolled back meanwhile. A member that is frozen or cut off gives no changes.
#[derive(Debug)]
pub struct Watch(WatchStream);

#[derive(Debug)]
pub struct Change {
    pub key: Vec<u8>,
    pub before: Option<Vec<u8>>,
    /// `None` for a deletion.
    pub after: Option<Vec<u8>>,
}

/// How a watch connects. It has a connection of its own, which outlasts an election or a stall.
#[derive(Clone)]
pub(crate) struct Watchers(Arc<(Vec<String>, ConnectOptions)>);

impl Watchers {
    pub(crate) fn new(endpoints: &[String], options: ConnectOptions) -> Watchers {
        Watchers(Arc::new((
            endpoints.to_vec(),
            options.with_keep_alive(PING_INTERVAL, SILENCE_MAX),
        )))
    }
}

/// Leaves out the options, which have a private key.
impl fmt::Debug for Watchers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Watchers").field(&self.0.0).finish()
    }
}

impl Etcd {
    pub fn member_count(&self) -> usize {
        self.watchers.0.0.len()
    }

    /// Watches the keys in `range` at one member, from before this returns.
    pub async fn watch(&self, member: usize, range: Range<&str>) -> Result<Watch, Error> {
        let (endpoints, options) = &*self.watchers.0;
        let begin = async {
            let client = Client::connect([&endpoints[member]], Some(options.clone())).await?;
            let mut watches = client.watch_client().max_decoding_message_size(RESPONSE_BYTES_MAX);
            let options = WatchOptions::new().with_range(range.end).with_prev_key();
            let mut stream = watches.watch(range.start, Some(options)).await?;
            // The first reply says that the watch has begun.
            next_reply(&mut stream).await.map(|_| Watch(stream))
        };
        timeout(SILENCE_MAX, begin).await.map_err(unavailable)?.map_err(unavailable)
    }
}

impl Watch {
    pub async fn next(&mut self) -> Result<Vec<Change>, Error> {
        let reply = next_reply(&mut self.0).await.map_err(unavailable)?;
        Ok(reply.events().iter().filter_map(Change::of).collect())
    }
}

impl Change {
    fn of(event: &Event) -> Option<Change> {
        let (entry, value) = (event.kv()?, |entry: &KeyValue| entry.value().to_vec());
        Some(Change {
            key: entry.key().to_vec(),
            before: event.prev_kv().map(value),
            after: (event.event_type() == EventType::Put).then(|| value(entry)),
        })
    }
}

async fn next_reply(stream: &mut WatchStream) -> Result<WatchResponse, etcd_client::Error> {
    let reply = stream.message().await?.filter(|reply| !reply.canceled());
    reply.ok_or_else(|| etcd_client::Error::WatchError("the member has ended the watch".into()))
}

fn unavailable(error: impl ToString) -> Error {
    Error::Unavailable(error.to_string())
}
