//! Makes the bucket known again after the gateways' own records of it, or its index, are lost.
//!
//! The records are tiny and rarely change, so the monitors keep a copy of them. The index is made anew
//! from the objects themselves.

use std::io::{Seek, Write};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rusty_s3::{Credentials, S3Action};
use serde_json::{Value, json};

use super::gateway::{SIGNATURE_LIFETIME, bucket_on};
use super::pools::{DATA_POOL, RECORD_POOLS};
use super::rados::{at_once, if_found};
use super::{BUCKET, OPTIONS_FILE, STORE_USER, Session, Setup};
use crate::cluster_file::Role;
use crate::process::Process;
use crate::site::holds_within;
use crate::supervisor::Supervisor;
use crate::tls;

/// Among the monitors' keys, and followed by a pool's name.
const COPY_KEY: &str = "contrail/storage/records/";
/// The S3 user who makes the index anew, while the nodes' is locked out.
const MENDER: &str = "mender";
const OBJECTS_AT_ONCE: usize = 16;
const REQUEST_LIMIT: Duration = Duration::from_secs(30);
/// Gateways may only now be able to start.
const GATEWAY_PATIENCE: Duration = Duration::from_secs(120);

/// Runs Ceph's tools for an operator's command.
pub(super) struct Mender<'a>(pub &'a Process);

/// Returns false if there is no bucket yet. Every object must have all its copies.
pub(super) fn copy_records(
    supervisor: &Supervisor,
    setup: &Setup,
    session: &Session,
) -> Result<bool> {
    let rados = |pool: &str, arguments: &[&str]| {
        let mut tool = setup.program("rados");
        tool.args([
            "--client-mount-timeout=3",
            "--rados-mon-op-timeout=5",
            "--rados-osd-op-timeout=3",
        ]);
        tool.args(["--pool", pool]).args(arguments);
        supervisor.tool_output(tool).and_then(|it| {
            ensure!(it.status.success(), "cannot copy the bucket's records in {pool}");
            Ok(it.stdout)
        })
    };
    let [_, with_the_bucket] = RECORD_POOLS;
    if !String::from_utf8(rados(with_the_bucket, &["--namespace", "root", "ls"])?)?
        .lines()
        .any(|it| it == BUCKET)
    {
        return Ok(false);
    }
    for pool in RECORD_POOLS {
        let request = json!({ "prefix": "config-key set", "key": format!("{COPY_KEY}{pool}") });
        session.exchange(&request, &rados(pool, &["export", "-"])?)?;
    }
    Ok(true)
}

/// `None` if the monitors have never had one.
pub(super) fn copy_of(session: &Session, pool: &str) -> Result<Option<Vec<u8>>> {
    let request = json!({ "prefix": "config-key get", "key": format!("{COPY_KEY}{pool}") });
    Ok(if_found(session.exchange(&request, &[]))?.map(|answer| answer.output))
}

impl Mender<'_> {
    pub(super) fn put_back(&self, pool: &str, copy: &[u8]) -> Result<()> {
        self.run("rados", &["--pool", pool, "import", "-"], copy).map(drop)
    }

    /// A listing that lacked objects would make the nodes take their recordings for lost.
    pub(super) fn lock_the_nodes_out(&self) -> Result<()> {
        // Ceph has no way to allow nothing.
        self.allow_the_nodes("delete")
    }

    /// It lets the nodes in again, and may be repeated.
    pub(super) fn make_index_anew(&self) -> Result<()> {
        let entry: Value =
            self.admin(&["metadata", "get", &format!("bucket:{BUCKET}")])?.parse()?;
        let field = |name| entry["data"]["bucket"][name].as_str().context("the bucket has no ID");
        // Writing its record makes the shards of the index that are missing.
        let instance = format!("bucket.instance:{BUCKET}:{}", field("bucket_id")?);
        let record = self.admin(&["metadata", "get", &instance])?;
        self.run("radosgw-admin", &["metadata", "put", &instance], record.as_bytes())?;

        let (all, start) = (
            self.run("rados", &["--pool", DATA_POOL, "ls"], &[])?,
            format!("{}_", field("marker")?),
        );
        // The later parts of a large object have a second underscore.
        let names =
            all.lines().filter_map(|it| it.strip_prefix(&start)).filter(|it| !it.starts_with('_'));
        let key = uuid::Uuid::new_v4().simple().to_string();
        let remove_mender = || self.admin(&["user", "rm", "--uid", MENDER]);
        // Only an attempt that was cut short has left one.
        let _ = remove_mender();
        let user = [
            "--uid",
            MENDER,
            "--display-name",
            MENDER,
            "--access-key",
            MENDER,
            "--secret-key",
            &key,
        ];
        self.admin(&[&["user", "create", "--admin"], &user[..]].concat())?;
        self.enter(&Vec::from_iter(names), &Credentials::new(MENDER, &key))?;
        remove_mender()?;
        self.allow_the_nodes("read,write,delete")
    }

    /// Has Ceph look for each listed object, and drop the entries of those that do not exist. That
    /// changes only the index, whereas a delete could strike an object that has just been written again.
    pub(super) fn unlist_lost_objects(&self) -> Result<()> {
        self.admin(&["bucket", "check", "--bucket", BUCKET, "--check-objects", "--fix"]).map(drop)
    }

    /// A gateway enters an object in the index whenever its tags are set.
    fn enter(&self, names: &[&str], credentials: &Credentials) -> Result<()> {
        let config = &self.0.config;
        let client = tls::https_client(&config.tls_files(), REQUEST_LIMIT)?;
        let buckets =
            config.cluster.hosts_with(Role::Gateway).map(bucket_on).collect::<Result<Vec<_>>>()?;
        let mut serving = None;
        holds_within(GATEWAY_PATIENCE, || {
            serving = buckets.iter().find(|bucket| {
                let head = bucket.head_bucket(Some(credentials)).sign(SIGNATURE_LIFETIME);
                client.head(head).send().is_ok_and(|reply| reply.status().is_success())
            });
            serving.is_some()
        });
        let bucket = serving.context("no gateway serves the bucket. Restart the gateways")?;
        at_once(OBJECTS_AT_ONCE, names, |name| {
            let mut put = bucket.put_object(Some(credentials), name);
            put.query_mut().insert("tagging", "");
            let tags = "<Tagging><TagSet><Tag><Key>indexed</Key><Value>anew</Value></Tag></TagSet></Tagging>";
            let reply = client.put(put.sign(SIGNATURE_LIFETIME)).body(tags).send();
            let status = reply.map_err(reqwest::Error::without_url)?.status();
            ensure!(status.is_success(), "the gateway answers {status} for {name}");
            Ok(())
        })
    }

    fn allow_the_nodes(&self, operations: &str) -> Result<()> {
        self.admin(&["user", "modify", "--uid", STORE_USER, "--op-mask", operations]).map(drop)
    }

    fn admin(&self, arguments: &[&str]) -> Result<String> {
        self.run("radosgw-admin", arguments, &[])
    }

    fn run(&self, name: &str, arguments: &[&str], input: &[u8]) -> Result<String> {
        let folder = self.0.run_folder();
        let mut stdin = tempfile::tempfile_in(&folder)?;
        stdin.write_all(input)?;
        stdin.rewind()?;
        let mut tool = super::program_with(&folder.join(OPTIONS_FILE), name);
        let output = tool
            .args(arguments)
            .stdin(stdin)
            .output()
            .with_context(|| format!("cannot run {name}"))?;
        ensure!(
            output.status.success(),
            "{name} failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}
