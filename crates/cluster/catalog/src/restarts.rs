//! Telling a restart of most members of etcd, which [empties it](crate::doubts), from all that looks like one.
//!
//! It takes three things. The node has found most members down at one moment, which neither a rolling restart nor
//! a pause of the node brings about. The members have held an election, which no reset connection causes. And no
//! other node denies the outage, as it would if only this one was cut off.
//!
//! A restart that goes unnoticed loses nothing. Ended streams alone have etcd compared with the store.

use std::sync::Mutex;
use std::time::Duration;

use contrail_etcd::{Continuity, DeleteOptions, Era, KeyValue, PutOptions, TxnOp, TxnResponse};
use tokio::time::{Instant, sleep};

use crate::doubts::Doubt;
use crate::{Catalog, Error};

/// `MILLISECONDS-RANDOM`: a node saw an outage so long before it wrote this. Another deletes the key to deny that.
pub(crate) const OUTAGES: &str = "/contrail/catalog/outages/";
/// Time for three looks of every other node.
const DENIAL_PATIENCE: Duration = Duration::from_secs(3);
const DENIAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
const OUTAGE_LEASE: Duration = Duration::from_secs(20);
/// A node that has had no answer for so long may have missed an outage. An election takes less.
const ANSWERS_APART_MAX: Duration = Duration::from_secs(10);

/// What one node has seen.
#[derive(Debug, Default)]
pub(crate) struct Restarts {
    last_answer: Mutex<Option<Answer>>,
    /// Until it has been denied or acted on.
    suspected: Mutex<Option<Outage>>,
}

/// etcd's answer to a look.
#[derive(Clone, Copy, Debug)]
struct Answer {
    asked_at: Instant,
    era: Era,
    raft_term: u64,
    /// Since then, answers have kept coming and most members have been up.
    served_since: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Outage {
    at: Instant,
    era: Era,
}

impl Restarts {
    pub(crate) fn note_answer(
        &self,
        asked_at: Instant,
        response: &TxnResponse,
        continuity: &Continuity,
    ) {
        let (era, raft_term) = (Era::of(response.revision()), response.raft_term());
        let mut answer = Answer { asked_at, era, raft_term, served_since: Instant::now() };
        let mut last_answer = self.last_answer.lock().unwrap();
        if let Some(last) = *last_answer {
            match continuity.last_outage().filter(|&at| at >= last.asked_at) {
                None if last.asked_at.elapsed() < ANSWERS_APART_MAX => {
                    answer.served_since = last.served_since;
                }
                Some(at)
                    if last.era == era
                        && last.raft_term < raft_term
                        && continuity.was_broken_since(last.asked_at) =>
                {
                    *self.suspected.lock().unwrap() = Some(Outage { at, era });
                }
                _ => {}
            }
        }
        *last_answer = Some(answer);
    }

    pub(crate) fn is_suspected(&self) -> bool {
        self.suspected.lock().unwrap().is_some()
    }
}

impl Catalog {
    pub(crate) async fn act_on_restart(&self) -> Result<(), Error> {
        let suspected = &self.trust.restarts.suspected;
        let Some(outage) = *suspected.lock().unwrap() else { return Ok(()) };
        if self.etcd.era().await? == outage.era && !self.is_denied(outage).await? {
            self.start_over(Doubt::Restart, outage.era).await?;
        }
        suspected.lock().unwrap().take_if(|latest| *latest == outage);
        Ok(())
    }

    /// Also true if another node has emptied etcd meanwhile.
    async fn is_denied(&self, outage: Outage) -> Result<bool, Error> {
        let (began, lease) = (Instant::now(), self.etcd.grant(OUTAGE_LEASE).await?);
        let key = format!("{}-{}", key_for(outage.at.elapsed()), rand::random::<u64>());
        let with_lease = PutOptions::new().with_lease(lease.0);
        self.change([], [TxnOp::put(&*key, "", Some(with_lease))]).await?;
        let deadline = Instant::now() + DENIAL_PATIENCE;
        while Instant::now() < deadline {
            sleep(DENIAL_POLL_INTERVAL).await;
            if self.etcd.get(&key).await?.is_none() {
                // If this node has been paused, the lease may have run out instead.
                return if began.elapsed() < OUTAGE_LEASE {
                    Ok(true)
                } else {
                    Err(Error::Contended)
                };
            }
        }
        Ok(false)
    }

    /// Denies each outage that would lie in the time for which etcd has served this node.
    pub(crate) async fn deny_outages(self, latest: KeyValue) -> Result<(), Error> {
        let Some(last) = *self.trust.restarts.last_answer.lock().unwrap() else { return Ok(()) };
        // A key that somebody still waits for is at most so old.
        let end = key_for(last.served_since.elapsed().saturating_sub(DENIAL_PATIENCE));
        if latest.key() < end.as_bytes() {
            let within = DeleteOptions::new().with_range(end);
            self.change([], [TxnOp::delete(OUTAGES, Some(within))]).await?;
        }
        Ok(())
    }
}

fn key_for(age: Duration) -> String {
    format!("{OUTAGES}{:020}", age.as_millis())
}
