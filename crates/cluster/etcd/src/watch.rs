//! Following the changes of some keys at one member.

use etcd_client::{Event, EventType, WatchOptions, WatchResponse, WatchStream};

use crate::{Error, Etcd, KeyValue, RESPONSE_BYTES_MAX};

/// Gives every change in order, until its first error. It is never resumed, since no revision tells
/// whether etcd was rolled back meanwhile. A member that is frozen gives no error, and no changes.
#[derive(Debug)]
pub struct Watch(WatchStream);

#[derive(Debug)]
pub struct Change {
    pub key: Vec<u8>,
    pub before: Option<Vec<u8>>,
    /// `None` for a deletion.
    pub after: Option<Vec<u8>>,
}

impl Etcd {
    /// Watches the keys from `first` to `last`, both included, from before this returns.
    pub async fn watch(&self, first: &str, last: &str) -> Result<Watch, Error> {
        let options = &WatchOptions::new().with_range(format!("{last}\0")).with_prev_key();
        let begin = |client: etcd_client::Client| async move {
            let mut watches = client.watch_client().max_decoding_message_size(RESPONSE_BYTES_MAX);
            let mut stream = watches.watch(first, Some(options.clone())).await?;
            // The first reply says that the watch has begun.
            next_reply(&mut stream).await.map(|_| Watch(stream))
        };
        self.members.call(begin).await
    }
}

impl Watch {
    /// Call it without pause: changes that are not read hold up other replies of that member.
    pub async fn next(&mut self) -> Result<Vec<Change>, Error> {
        let reply = next_reply(&mut self.0).await;
        let reply = reply.map_err(|error| Error::Unavailable(error.to_string()))?;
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
