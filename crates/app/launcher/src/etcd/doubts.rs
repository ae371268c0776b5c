//! Compares a member with the others whenever it may have copied a damaged database.
//!
//! etcd does not check its database file, and a member that catches up is sent the leader's. Nobody has
//! to decide which member is right: any difference discards the data of all. The nodes compare regularly too.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::{Result, ensure};
use contrail_etcd::DISCARD_KEY;

use super::Client;
use crate::cluster_file::Port;
use crate::process::Process;

const CHECK_PERIOD: Duration = Duration::from_millis(250);
/// etcd sends its database only to a member that lacks at least so many entries of the log.
const ENTRIES_BEFORE_COPY: u64 = 5000;

/// etcd tells nobody when it sends its database to a member that has fallen far behind. So this watches for
/// a leap of the member's log, until the result is dropped. Nobody waits for the thread.
pub(super) fn begin_watching(process: &Process) -> Result<Sender<()>> {
    let (client, url) =
        (Client::for_cluster(&process.config)?, process.host().url(Port::EtcdClient));
    let (running, ended) = mpsc::channel();
    std::thread::spawn(move || {
        let (mut index, mut may_be_copy) = (None, false);
        while ended.recv_timeout(CHECK_PERIOD) == Err(RecvTimeoutError::Timeout) {
            let Ok(status) = client.connect(url.clone()).status() else { continue };
            let earlier = index.replace(status.index);
            may_be_copy |= earlier.is_some_and(|it| status.index >= it + ENTRIES_BEFORE_COPY);
            may_be_copy = may_be_copy && agrees_with_others(&client, &url).is_err();
        }
    });
    Ok(running)
}

/// Orders the data to be discarded if any members differ. Fails unless the member at `url` was compared.
pub(super) fn agrees_with_others(client: &Client, url: &str) -> Result<bool> {
    let comparison = client.on_cluster(|etcd| async move { Ok(etcd.compare_members().await?) })?;
    if comparison.differ {
        return order_discarding(client, "the members' contents differ").map(|()| false);
    }
    let compared = comparison.compared;
    ensure!(compared.len() > 1 && compared.iter().any(|it| it == url), "too few members answer");
    Ok(true)
}

/// The order goes away with the etcd that it is about. Guards follow it once the data is disposable.
pub(super) fn order_discarding(client: &Client, reason: &str) -> Result<()> {
    client.on_any(|member| member.put(DISCARD_KEY, reason, None))
}
