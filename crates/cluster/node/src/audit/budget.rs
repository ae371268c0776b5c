//! How much of the store each user's entries may take.
//!
//! etcd has each user's bytes by the hour, so that hours which an operator has removed from the
//! bucket stop counting. A node adds to that only in large steps, so most users cause no
//! writes. A store that does not report its size sets no limit.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use contrail_api::{ApiError, ErrorCode};
use contrail_catalog::{Catalog, Space};
use contrail_etcd::{Compare, CompareOp, Etcd, Txn, TxnOp};
use contrail_settings::Fullness;
use object_store::ObjectStore;

use super::layout::{current_hour, stored_hours};
use crate::stored::{decode, encode, unavailable};

const PREFIX: &str = "/contrail/audit/bytes/";
/// A node tells etcd once a user has added this much on it.
const STEP_BYTES: u64 = 256 << 10;
/// It reads what other nodes have added this often, while the user sends it requests.
const READING_LIFETIME: Duration = Duration::from_secs(10);
/// Beyond this many, a user's smallest hour is added to the next.
const HOURS_MAX: usize = 64;
/// A user has one of this many parts of the store,
const PARTS_OF_A_ROOMY_STORE: u64 = 10;
/// or of this many once it fills, so that the log cannot take the room that deletions need.
const PARTS_OF_A_FILLING_STORE: u64 = 100;

#[derive(Default)]
pub(super) struct Budgets(Mutex<State>);

#[derive(Default)]
struct State {
    limit_bytes: Option<u64>,
    accounts: HashMap<String, Account>,
}

#[derive(Default)]
struct Account {
    /// What etcd had when this node last looked.
    settled_bytes: u64,
    settled_at: Option<Instant>,
    unsettled_bytes: u64,
    /// Whether the user has had an entry since the last settlement.
    is_active: bool,
}

type BytesByHour = BTreeMap<u64, u64>;

impl Budgets {
    pub(super) fn charge(&self, user: &str, bytes: u64) {
        let mut state = self.0.lock().unwrap();
        let account = state.accounts.entry(user.into()).or_default();
        account.unsettled_bytes += bytes;
        account.is_active = true;
    }

    pub(super) fn check(&self, user: &str) -> Result<(), ApiError> {
        let state = self.0.lock().unwrap();
        match state.limit_bytes.zip(state.accounts.get(user)) {
            Some((limit, account)) if account.bytes() > limit => Err(ApiError::new(
                ErrorCode::StoreFull,
                format!(
                    "the audit log of {user} has passed its part of the store, which is {} MiB; \
                     {user} can only upload, list, label, hold, unshare, cancel and delete until an operator removes \
                     old entries or adds storage",
                    limit >> 20
                ),
            )),
            _ => Ok(()),
        }
    }

    /// Brings the limit and the accounts of active users up to date.
    pub(super) async fn settle(
        &self,
        etcd: &Etcd,
        catalog: &Catalog,
        store: &dyn ObjectStore,
    ) -> Result<(), ApiError> {
        if !self.0.lock().unwrap().accounts.values().any(|account| account.is_active) {
            return Ok(());
        }
        let limit_bytes = catalog.space().await.map(limit_in);
        for (user, added_bytes, is_over) in self.take_due(limit_bytes) {
            let hours = if is_over { Some(stored_hours(store).await?) } else { None };
            let Some(total) = add(etcd, &user, added_bytes, hours.as_deref()).await? else {
                continue;
            };
            let mut state = self.0.lock().unwrap();
            let account = state.accounts.get_mut(&user).expect("accounts stay");
            (account.settled_bytes, account.settled_at) = (total, Some(Instant::now()));
            account.unsettled_bytes -= added_bytes;
        }
        Ok(())
    }

    /// Each user to settle, the bytes to add, and whether the user is past the limit.
    fn take_due(&self, limit_bytes: Option<u64>) -> Vec<(String, u64, bool)> {
        let mut state = self.0.lock().unwrap();
        state.limit_bytes = limit_bytes;
        let due = state.accounts.iter_mut().filter_map(|(user, account)| {
            let is_over = limit_bytes.is_some_and(|limit| account.bytes() > limit);
            let is_due = is_over || account.unsettled_bytes >= STEP_BYTES;
            let is_stale = account.settled_at.is_none_or(|at| at.elapsed() > READING_LIFETIME);
            let added_bytes = if is_due { account.unsettled_bytes } else { 0 };
            (std::mem::take(&mut account.is_active) && (is_due || is_stale))
                .then(|| (user.clone(), added_bytes, is_over))
        });
        due.collect()
    }
}

impl Account {
    fn bytes(&self) -> u64 {
        self.settled_bytes + self.unsettled_bytes
    }
}

fn limit_in(space: Space) -> u64 {
    let is_roomy = space.fullness() == Fullness::Roomy;
    space.capacity_bytes / if is_roomy { PARTS_OF_A_ROOMY_STORE } else { PARTS_OF_A_FILLING_STORE }
}

/// The user's new total, or `None` if another node wrote first. Past hours that are not among
/// `stored_hours` are dropped.
async fn add(
    etcd: &Etcd,
    user: &str,
    bytes: u64,
    stored_hours: Option<&[u64]>,
) -> Result<Option<u64>, ApiError> {
    let (key, now) = (format!("{PREFIX}{user}"), current_hour());
    let found = etcd.get(&key).await.map_err(unavailable)?;
    let mut by_hour: BytesByHour = found.as_ref().map(decode).transpose()?.unwrap_or_default();
    if bytes == 0 {
        return Ok(Some(by_hour.values().sum()));
    }
    if let Some(stored) = stored_hours {
        by_hour.retain(|hour, _| *hour >= now || stored.binary_search(hour).is_ok());
    }
    *by_hour.entry(now).or_default() += bytes;
    shorten(&mut by_hour);
    let revision = found.map_or(0, |found| found.mod_revision());
    let unchanged = Compare::mod_revision(&*key, CompareOp::Equal, revision);
    let write = Txn::new().when([unchanged]).and_then([TxnOp::put(key, encode(&by_hour), None)]);
    let is_written = etcd.txn(write).await.map_err(unavailable)?.succeeded();
    Ok(is_written.then(|| by_hour.values().sum()))
}

fn shorten(by_hour: &mut BytesByHour) {
    while by_hour.len() > HOURS_MAX {
        let earlier = by_hour.iter().take(by_hour.len() - 1);
        let (&hour, &bytes) = earlier.min_by_key(|(_, bytes)| **bytes).expect("there are many");
        by_hour.remove(&hour);
        *by_hour.range_mut(hour..).next().expect("it was not the last").1 += bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_account_keeps_its_total_and_its_largest_hour() {
        let mut by_hour: BytesByHour = (0..1000).map(|hour| (hour, 1)).collect();
        by_hour.insert(500, 1_000_001);
        shorten(&mut by_hour);
        assert_eq!((by_hour.len(), by_hour.values().sum()), (HOURS_MAX, 1_001_000));
        assert!(by_hour[&500] > 1_000_000);
    }
}
