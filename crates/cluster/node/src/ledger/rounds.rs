//! Replacing many small rounds by one object. Their audit entries move to the audit log, and all other
//! lines stay, even damaged ones.
//!
//! A node merges its own rounds from memory. Those of a process that has ended are read back by another node.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use bytes::Bytes;
use contrail_api::ApiError;
use contrail_peers::Roster;
use futures::{StreamExt, TryStreamExt, stream};

use super::entry::{Content, lines_in, push_line};
use super::index::READS_AT_ONCE;
use super::objects::Name;
use super::{Keeper, Ledger};
use crate::queries::unix_milliseconds;
use crate::stored::{encode, unavailable};

const MERGED_BYTES_MAX: usize = 4 << 20;
/// A deletion costs Ceph as much as a put, and the puts that users wait for queue behind it. A node has one put
/// under way, so this many keep up in half of the time. `journal/cost-of-the-store.md` has the numbers.
const GENTLE_DELETES_AT_ONCE: usize = 2;
const RECOVERED_AT_ONCE: usize = 64;
/// A round of this age is a repeated put that came after its process had merged the rest.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);
/// etcd allows 128 operations in a transaction.
const PROCESSES_PER_READ: usize = 100;

#[derive(Clone)]
pub(super) struct StoredRound {
    /// The store has at least one of these.
    pub(super) names: Vec<Name>,
    pub(super) entry_lines: Bytes,
}

impl Keeper {
    /// False if there were none.
    pub(crate) async fn merge_own_rounds(&self) -> Result<bool, ApiError> {
        self.merge_own(usize::MAX).await
    }

    /// The same, for when nobody waits.
    pub(super) async fn merge_own_rounds_gently(&self) -> Result<bool, ApiError> {
        self.merge_own(GENTLE_DELETES_AT_ONCE).await
    }

    async fn merge_own(&self, deletes_at_once: usize) -> Result<bool, ApiError> {
        // In this order, so that the audit log has every request that relied on these rounds.
        let rounds = self.ledger.queue.lock().unwrap().stored.clone();
        self.audit.store_waiting().await?;
        self.ledger.merge(&rounds, deletes_at_once).await?;
        let merged = HashSet::<&Name>::from_iter(rounds.iter().flat_map(|round| &round.names));
        self.ledger.queue.lock().unwrap().stored.retain(|round| !merged.contains(&round.names[0]));
        Ok(!rounds.is_empty())
    }

    /// Merges the rounds that their own processes never will.
    pub(crate) async fn recover_rounds(&self, roster: &Roster) -> Result<(), ApiError> {
        self.recover_among(self.ledger.objects.list().await?, roster).await
    }

    pub(super) async fn recover_among(
        &self,
        mut names: Vec<Name>,
        roster: &Roster,
    ) -> Result<(), ApiError> {
        let mut processes = BTreeSet::from_iter(names.iter().filter_map(Name::process));
        processes.remove(&self.ledger.process);
        let mut departed = Vec::new();
        for some in Vec::from_iter(processes).chunks(PROCESSES_PER_READ) {
            departed.extend(roster.departed(some).await.map_err(unavailable)?);
        }
        let horizon = unix_milliseconds().saturating_sub(FORGOTTEN_AFTER.as_millis() as u64);
        names.retain(|name| {
            name.process().is_some_and(|id| departed.contains(&id) || !name.is_later_than(horizon))
        });
        self.recover(&names).await
    }

    /// Two nodes that do this at once write the same objects of the audit log.
    pub(super) async fn recover(&self, names: &[Name]) -> Result<(), ApiError> {
        for some in names.chunks(RECOVERED_AT_ONCE) {
            let reads = Vec::from_iter(some.iter().map(|name| self.ledger.objects.get(name)));
            let texts: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
            let (mut rounds, mut requests) = (Vec::new(), Vec::new());
            for (name, text) in some.iter().zip(texts) {
                let Some(text) = text else { continue };
                let mut kept = Vec::new();
                for (line, content) in lines_in(&text) {
                    match content {
                        Content::Audit(request) => requests.push(*request),
                        _ => push_line(&mut kept, line),
                    }
                }
                rounds.push(StoredRound { names: vec![name.clone()], entry_lines: kept.into() });
            }
            // A round may have been stored under several names.
            let mut seen = HashSet::new();
            requests.retain(|request| seen.insert(encode(request)));
            self.audit.store_recovered(0, &requests).await?;
            self.ledger.merge(&rounds, usize::MAX).await?;
        }
        Ok(())
    }
}

impl Ledger {
    async fn merge(
        &self,
        mut rounds: &[StoredRound],
        deletes_at_once: usize,
    ) -> Result<(), ApiError> {
        while !rounds.is_empty() {
            let (mut text, mut names) = (Vec::new(), Vec::new());
            while text.len() < MERGED_BYTES_MAX
                && let Some(round) = rounds.split_off_first()
            {
                text.extend(&round.entry_lines);
                names.extend(round.names.iter().cloned());
            }
            if let Some(last) = names.iter().max().filter(|_| !text.is_empty()) {
                self.objects.put(&last.successor(), text.into()).await?;
            }
            for some in names.chunks(deletes_at_once) {
                self.objects.delete(some).await?;
            }
        }
        Ok(())
    }
}
