//! What the monitors' supervisors do beside guarding: they prepare the pools and the S3 user once,
//! and keep telling the nodes how many copies an acknowledgement stands for.

use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError};
use std::time::Duration;

use anyhow::{Result, ensure};
use contrail_settings::ATTESTED_COPIES_KEY;
use serde_json::json;

use super::map::{Map, Pool, Rule, RuleStep};
use super::rados::if_found;
use super::upkeep::Upkeep;
use super::{ADMINISTRATOR, GATEWAY, STORE_USER, Session, Setup, keyring, needed};
use crate::cluster_file::{COPIES_KEPT, Role};
use crate::etcd;
use crate::process::State;
use crate::supervisor::{POLL, Supervisor};

pub(super) const DATA_POOL: &str = "default.rgw.buckets.data";
pub(super) const INDEX_POOL: &str = "default.rgw.buckets.index";
/// The other pools that a gateway uses. They hold little.
const SMALL_POOLS: [&str; 6] = [
    ".rgw.root",
    "default.rgw.control",
    "default.rgw.meta",
    "default.rgw.log",
    INDEX_POOL,
    "default.rgw.buckets.non-ec",
];
/// What matters in these is kept in the daemons' databases, and not as objects' bytes.
pub(super) const BOOKKEEPING_POOLS: [&str; 3] =
    [INDEX_POOL, "default.rgw.control", "default.rgw.log"];
/// The gateways' records of their zone, and of the user and the bucket.
pub(super) const RECORD_POOLS: [&str; 2] = [".rgw.root", "default.rgw.meta"];
/// How many of the data pool's placement groups each storage daemon should hold, at least. Chance
/// deals them, and with the fewest one of 30 daemons got 1.5 times its share of reads and one none.
const GROUPS_PER_DAEMON_MIN: usize = 24;
const GROUPS_PER_DAEMON_MAX: usize = 96;
const DATA_GROUPS_PER_INDEX_GROUP: usize = 32;
const ATTESTATION_PERIOD: Duration = Duration::from_secs(5);
/// Long enough to outlast an election, or the loss of any one monitor.
const ATTESTATION_LIFETIME: Duration = Duration::from_secs(120);

/// Runs until the other end of `ended` is dropped.
pub(super) fn tend(supervisor: &Supervisor, setup: &Setup, ended: &Receiver<()>) {
    // One monitor prepares, because two that both made the gateways' zone would make two.
    let first = supervisor.process.config.cluster.hosts_with(Role::Monitor).next();
    let mut must_prepare = first.is_some_and(|host| host.name == supervisor.process.host().name);
    let (mut pause, mut last_outcome) = (POLL, String::new());
    let mut upkeep = Upkeep::new(supervisor);
    while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        if supervisor.process.progress().state != State::Ready {
            continue;
        }
        let attested = setup.connect(ADMINISTRATOR).and_then(|session| {
            if must_prepare {
                create_pools(supervisor, &session)?;
            }
            let attested = attest(supervisor, &session);
            if must_prepare {
                admit_gateways(supervisor, setup, &session, ended)?;
                must_prepare = false;
            }
            if let Err(error) = upkeep.step(supervisor, setup, &session) {
                supervisor.note(&format!("the store's upkeep must wait: {error:#}"));
            }
            attested
        });
        pause = if attested.is_ok() { ATTESTATION_PERIOD } else { POLL * 3 };
        let outcome = match attested {
            Ok(copies) => format!("the store acknowledges at {copies} copies"),
            Err(error) => format!("cannot vouch for the store yet: {error:#}"),
        };
        if outcome != last_outcome {
            supervisor.note(&outcome);
            last_outcome = outcome;
        }
    }
}

/// How many placement groups a pool should have at least.
pub(super) fn groups_for(pool: &str, daemons: usize) -> u32 {
    // Among a few daemons, each has most groups anyway, and more groups only slow the start.
    let share = (daemons * COPIES_KEPT).clamp(GROUPS_PER_DAEMON_MIN, GROUPS_PER_DAEMON_MAX);
    let for_data = daemons * share / COPIES_KEPT;
    let groups = match pool {
        DATA_POOL => for_data,
        INDEX_POOL => for_data.div_ceil(DATA_GROUPS_PER_INDEX_GROUP),
        _ => 1,
    };
    groups.next_power_of_two() as u32
}

fn create_pools(supervisor: &Supervisor, session: &Session) -> Result<()> {
    let map = Map::read(session)?;
    let is_missing = |name: &&str| map.pools.iter().all(|pool| pool.pool_name != *name);
    let daemons = supervisor.process.config.cluster.hosts_with(Role::Storage).count();
    for pool in SMALL_POOLS.into_iter().chain([DATA_POOL]).filter(is_missing) {
        // Groups that are made on few daemons would have to move as soon as the rest appear.
        ensure!(map.daemons_up() >= COPIES_KEPT, "fewer than {COPIES_KEPT} storage daemons are up");
        let groups = groups_for(pool, daemons);
        let request = json!({ "prefix": "osd pool create", "pool": pool, "pg_num": groups });
        session.command(&request, "")?;
    }
    Ok(())
}

/// Makes the S3 user, and with it the zone. The gateways' key comes last: they wait for it.
fn admit_gateways(
    supervisor: &Supervisor,
    setup: &Setup,
    session: &Session,
    ended: &Receiver<()>,
) -> Result<()> {
    let key = session.command(&json!({ "prefix": "auth get", "entity": GATEWAY }), "");
    if if_found(key)?.is_some() {
        return Ok(());
    }
    let identity = &supervisor.process.config.identity;
    // The tool waits for the store, which may wait for this monitor to be started again.
    let user = |arguments: &[&str]| {
        let mut tool = setup.program("radosgw-admin");
        tool.arg("user").args(arguments);
        supervisor.run_tool_while(tool, || ended.try_recv() == Err(TryRecvError::Empty))
    };
    let names = ["--uid", STORE_USER, "--display-name", STORE_USER, "--access-key", STORE_USER];
    let create = [&["create"], &names[..], &["--secret-key", identity.store_key.reveal()]].concat();
    // An earlier attempt may have been cut short after it had made the user, or half of it.
    if let Err(error) = user(&create).or_else(|_| user(&["info", "--access-key", STORE_USER])) {
        // The next attempt begins anew. Ceph refuses to remove a user that has a bucket.
        let _ = user(&["rm", "--uid", STORE_USER]);
        return Err(error);
    }
    let permissions = [("mon", "allow r"), ("osd", "allow rwx")];
    let entry = keyring(GATEWAY, needed(&identity.gateway_key)?, &permissions);
    session.command(&json!({ "prefix": "auth import" }), &entry).map(drop)
}

fn attest(supervisor: &Supervisor, session: &Session) -> Result<u32> {
    let map = Map::read(session)?;
    ensure!(!map.pools.is_empty(), "there are no pools");
    let copies = guaranteed_copies(&map.pools, &Rule::read_all(session)?);
    etcd::Client::for_cluster(&supervisor.process.config)?.on_any(|member| {
        member.put(ATTESTED_COPIES_KEY, copies.to_string(), Some(ATTESTATION_LIFETIME))
    })?;
    Ok(copies)
}

/// On how many hosts the weakest pool has an object when it acknowledges it.
fn guaranteed_copies(pools: &[Pool], rules: &[Rule]) -> u32 {
    let separates_hosts = |rule: &Rule| {
        let mut choices = rule.steps.iter().filter(|step| step.op.starts_with("choose"));
        let across_hosts = |step: &RuleStep| step.across.as_deref().is_some_and(|at| at != "osd");
        choices.next().is_some_and(across_hosts) && choices.next().is_none()
    };
    let copies = |pool: &Pool| {
        let rule = rules.iter().find(|rule| rule.rule_id == pool.crush_rule);
        let is_plain = pool.erasure_code_profile.is_empty() && rule.is_some_and(separates_hosts);
        if is_plain { pool.min_size } else { 1 }
    };
    pools.iter().map(copies).min().unwrap_or(0)
}
