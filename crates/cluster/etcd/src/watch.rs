//! Hearing of changes to a range of keys, from the member that answers this handle's calls.
//!
//! A watch proves nothing by its silence, since its member may be paused. Whoever needs to be exact
//! compares what it has heard with a read.

use std::time::Duration;

use etcd_client::{EventType, WatchOptions, WatchStream};
use tokio::time::timeout;

use crate::{Era, Error, Etcd, GetOptions, KeyValue, RESPONSE_BYTES_MAX};

/// How often a watch checks that calls still go to its member. That takes no request.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Gives every change in order, until it ends.
#[derive(Debug)]
pub struct Watch {
    etcd: Etcd,
    member: usize,
    era: Era,
    era_changes: u64,
    stream: WatchStream,
}

#[derive(Debug)]
pub struct Change {
    /// Of a deletion, only the key and the `mod_revision` count.
    pub entry: KeyValue,
    pub is_deletion: bool,
}

impl Etcd {
    /// The key as it was at `revision`. That is refused if it is compacted, yet to come, or of another era.
    pub async fn get_at(&self, revision: i64, key: &str) -> Result<Option<KeyValue>, Error> {
        let then = GetOptions::new().with_revision(Era::strip(revision));
        let mut found = self.range(key, then).await?;
        match Era::of(found.revision()) == Era::of(revision) {
            true => Ok(found.take_kvs().pop()),
            false => Err(Error::Refused("the revision is of another era".into())),
        }
    }

    /// Watches the keys that start with `prefix`, from the revision after `revision`. The caller must
    /// just have read at that revision.
    pub async fn watch(&self, prefix: &str, revision: i64) -> Result<Watch, Error> {
        let (member, era_changes) = (self.members.preferred(), self.era_changes());
        let client = self.members.client(member).watch_client();
        let mut client = client.max_decoding_message_size(RESPONSE_BYTES_MAX);
        let options = WatchOptions::new().with_prefix();
        let options = options.with_start_revision(Era::strip(revision) + 1);
        let stream =
            match timeout(4 * crate::HEDGE_AFTER, client.watch(prefix, Some(options))).await {
                Ok(Ok(stream)) => stream,
                Ok(Err(error)) => return Err(Error::Unavailable(error.to_string())),
                Err(_) => return Err(Error::Unavailable("a member begins no watch".into())),
            };
        Ok(Watch { etcd: self.clone(), member, era: Era::of(revision), era_changes, stream })
    }
}

impl Watch {
    /// The changes of one or more whole revisions. `None` once the stream has ended, calls have turned to
    /// another member, or the era has changed. It is safe to cancel.
    pub async fn next(&mut self) -> Option<Vec<Change>> {
        while self.etcd.members.preferred() == self.member
            && self.etcd.era_changes() == self.era_changes
        {
            let Ok(response) = timeout(CHECK_INTERVAL, self.stream.message()).await else {
                continue;
            };
            let response = response.ok().flatten().filter(|response| !response.canceled())?;
            let change = |event: &etcd_client::Event| {
                let entry = KeyValue::in_era(event.kv()?, self.era);
                Some(Change { entry, is_deletion: event.event_type() == EventType::Delete })
            };
            if !response.events().is_empty() {
                return response.events().iter().map(change).collect();
            }
        }
        None
    }
}
