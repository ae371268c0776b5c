//! Tells whether nodes of release 0.4.0 still serve, as they do during a rolling upgrade.
//!
//! They cannot read all that later nodes can save, and they change folders without telling [the index](crate::mirror).
//! The nodes' records decide, and not the list of members, since a record outlasts its node's pause or restart.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_etcd::{
    Compare, CompareOp, Error as EtcdError, Etcd, GetOptions, KeyValue, RECENT_MEMBERS_PREFIX, Txn,
    TxnOp, reads,
};
use serde::Deserialize;
use tokio::time::Instant;

use crate::shared_read::SharedRead;
use crate::{Catalog, Error};

pub(crate) const LAST_FORMAT_OF_OLDER_NODES: u32 = 4;
/// A node that starts with the older program is noticed within this time.
const LOOK_LASTS: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct OlderNodes {
    latest: Mutex<Option<Look>>,
    looks: SharedRead<Result<Look, EtcdError>>,
}

#[derive(Clone, Debug)]
struct Look {
    began: Instant,
    revision: i64,
    /// Of one such node.
    name: Option<String>,
}

/// All that matters here of a node's record.
#[derive(Deserialize)]
struct Record {
    /// Nodes before 0.5.0 do not say.
    release: Option<String>,
}

impl Catalog {
    /// Call it before saving `what`, in a form that nodes of 0.4.0 would drop or take for damage.
    pub async fn require_upgraded_nodes(&self, what: &'static str) -> Result<(), Error> {
        self.older_node().await?.map_or(Ok(()), |node| Err(Error::Upgrading { what, node }))
    }

    /// The name of a node that runs 0.4.0, or did until it went away in the last few minutes.
    pub(crate) async fn older_node(&self) -> Result<Option<String>, EtcdError> {
        let latest = self.older_nodes.latest.lock().unwrap().clone();
        if let Some(look) = latest.filter(|look| look.began.elapsed() < LOOK_LASTS) {
            return Ok(look.name);
        }
        let look = self.older_nodes.clone().look(self.etcd.clone());
        Ok(self.older_nodes.looks.get(look).await?.name)
    }
}

impl OlderNodes {
    pub(crate) fn new() -> OlderNodes {
        OlderNodes { latest: Mutex::default(), looks: SharedRead::new() }
    }

    /// In an upgraded cluster, the records are read only if a node has joined since the last look.
    async fn look(self: Arc<Self>, etcd: Etcd) -> Result<Look, EtcdError> {
        let (began, latest) = (Instant::now(), self.latest.lock().unwrap().clone());
        let get = [TxnOp::get(RECENT_MEMBERS_PREFIX, Some(GetOptions::new().with_prefix()))];
        let txn = match latest {
            Some(Look { revision, name: None, .. }) => {
                let earlier =
                    Compare::mod_revision(RECENT_MEMBERS_PREFIX, CompareOp::Less, revision + 1);
                Txn::new().when([earlier.with_prefix()]).or_else(get)
            }
            _ => Txn::new().and_then(get),
        };
        let response = etcd.txn(txn).await?;
        let name = reads(&response).iter().flatten().find_map(name_if_older);
        let look = Look { began, revision: response.revision(), name };
        Ok(self.latest.lock().unwrap().insert(look).clone())
    }
}

/// A record that cannot be read may be an older node's.
fn name_if_older(record: &KeyValue) -> Option<String> {
    let is_upgraded = record.json::<Record>().is_ok_and(|record| record.release.is_some());
    let key = String::from_utf8_lossy(record.key());
    key.rsplit('/').next().filter(|_| !is_upgraded).map(String::from)
}
