//! Keeps a member with a damaged database from leading while another may be sent that database.
//!
//! etcd sends its leader's to a learner, and also to a member that has fallen 5,000 entries behind.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

use super::client::Connection;
use super::{Client, damage};
use crate::cluster_file::{Host, Port, Role};
use crate::guard::Damage;
use crate::process::Process;
use crate::supervisor::write_note;

pub(super) const LEAD_HAS_MOVED: &str =
    "etcd's leader has a damaged database: another takes the lead";
const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// A member counts as behind from this many entries on. The leader looks as often.
const LAG_MAX: u64 = 1000;
/// The pause after an examination is so many times as long as that was.
const PAUSE_FACTOR: u32 = 10;

struct Watcher {
    process: Process,
    client: Client,
    /// The last entry at which no member was behind.
    in_step_at: u64,
    pause: Duration,
}

/// Gives the lead to the soundest of `members`, and returns whether that has moved it.
pub(super) fn appoint<'a>(
    members: impl Iterator<Item = Connection<'a>>,
    scratch: &Path,
) -> Result<bool> {
    let (leaders, followers): (Vec<_>, Vec<_>) = members
        .filter_map(|member| Some((member.status().ok().filter(|it| !it.is_learner)?, member)))
        .partition(|(status, _)| status.leads);
    // One that hangs may still take itself for the leader.
    let Some((_, leader)) = leaders.iter().max_by_key(|(status, _)| status.term) else {
        bail!("the others are electing a leader")
    };
    let of_leader = damage::in_service(leader, scratch)?;
    if of_leader == Damage::NONE {
        return Ok(false);
    }
    let examined = followers
        .iter()
        .map(|(status, member)| Ok((damage::in_service(member, scratch)?, status.id)));
    match examined.collect::<Result<Vec<_>>>()?.into_iter().min() {
        Some((damage, id)) if damage < of_leader => leader.move_lead_to(id).map(|()| true),
        _ => Ok(false),
    }
}

/// Watches for members that are behind, until the result is dropped. Nobody waits for the thread.
pub(super) fn begin_watching(process: &Process) -> Result<Sender<()>> {
    let (client, log) = (Client::for_cluster(&process.config)?, process.open_log()?);
    let mut watcher =
        Watcher { process: process.clone(), client, in_step_at: 0, pause: CHECK_PERIOD };
    let (running, ended) = mpsc::channel();
    std::thread::spawn(move || {
        while ended.recv_timeout(watcher.pause) == Err(RecvTimeoutError::Timeout) {
            // A step that fails is taken again.
            if watcher.step().unwrap_or(false) {
                write_note(&log, LEAD_HAS_MOVED);
            }
        }
    });
    Ok(running)
}

impl Watcher {
    /// Returns whether this member has given the lead away.
    fn step(&mut self) -> Result<bool> {
        self.pause = CHECK_PERIOD;
        let connect = |host: &Host| self.client.connect(host.url(Port::EtcdClient));
        let (own, scratch) = (connect(self.process.host()), self.process.data());
        let status = own.status()?;
        if !status.leads || status.index.abs_diff(self.in_step_at) < LAG_MAX {
            return Ok(false);
        }
        let members = self.process.config.cluster.hosts_with(Role::Etcd).map(connect);
        let (in_step, behind): (Vec<_>, Vec<_>) = members
            .partition(|member| member.status().is_ok_and(|it| it.index + LAG_MAX > status.index));
        if behind.is_empty() {
            self.in_step_at = status.index;
            return Ok(false);
        }
        let (began, damage) = (Instant::now(), damage::in_service(&own, &scratch)?);
        self.pause = CHECK_PERIOD.max(began.elapsed() * PAUSE_FACTOR);
        Ok(damage > Damage::NONE && appoint(in_step.into_iter(), &scratch)?)
    }
}
