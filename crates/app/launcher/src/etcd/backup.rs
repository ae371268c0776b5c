//! A backup of what only etcd holds: tokens, and queries with their answers.
//!
//! It is a list of keys rather than a snapshot of etcd's files. So it also works on an etcd that
//! belongs to the user, and restoring it is ordinary writing, which the rejoin guard need not know of.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::client::{Client, Pair};
use crate::site::Misuse;

const FORMAT: u32 = 1;
const EVERYTHING: &str = "/contrail/";
/// Left out, as is every key under a lease.
const NOT_KEPT: [&str; 5] = [
    // The store is the catalog's backup, and knows of later uploads and deletions too.
    "/contrail/catalog/",
    // This counts time in revisions, and another etcd's revisions would expire every query at once.
    "/contrail/expiry/",
    "/contrail/joined/",
    "/contrail/launcher/",
    "/contrail/store/",
];
/// These belong to running queries.
const KEPT_ALL_THE_SAME: [&str; 2] = ["/contrail/catalog/pins/", DELETED_UNDER_QUERIES];
/// Where queries find a recording that was deleted after they began.
const DELETED_UNDER_QUERIES: &str = "/contrail/catalog/kept/";
/// If etcd still has one of these keys of the backup, it has not lost its data. To add the others
/// could then bring back an ended session, or half of an expired query.
const MUST_BE_GONE: [&str; 2] = ["/contrail/tokens/", "/contrail/queries/"];
/// Nodes read the tokens again when this is written, so it is the one key that is overwritten.
const TOKENS_VERSION: &str = "/contrail/tokens-version";
/// Below etcd's limits on one transaction, which are 128 operations and 1.5 MiB.
const BATCH_KEYS_MAX: usize = 100;
const BATCH_BYTES_MAX: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
struct Backup {
    format: u32,
    /// Tells this backup's unfinished restoration from another's.
    id: String,
    checksum: u32,
    /// Keys that were last written together are restored together, and in the order of those
    /// writes, by which queries expire.
    writes: Vec<Vec<Pair>>,
}

/// Returns the number of keys, which are all from one moment.
pub(crate) fn back_up(client: &Client, mut output: impl Write) -> Result<usize> {
    let is_kept = |pair: &Pair| {
        let is_among = |prefixes: &[&str]| prefixes.iter().any(|prefix| pair.is_under(prefix));
        !pair.is_leased && (!is_among(&NOT_KEPT) || is_among(&KEPT_ALL_THE_SAME))
    };
    let mut pairs = client.on_any(|member| member.list(EVERYTHING))?;
    pairs.retain(is_kept);
    // A query goes on as soon as it is restored, so its recording must be back by then.
    pairs.sort_by_cached_key(|pair| (!pair.is_under(DELETED_UNDER_QUERIES), pair.revision));
    let id = uuid::Uuid::new_v4().to_string();
    let writes = pairs.chunk_by(|one, other| one.revision == other.revision).map(<[_]>::to_vec);
    let writes = Vec::from_iter(writes);
    let backup = Backup { format: FORMAT, id, checksum: checksum(&writes), writes };
    serde_json::to_writer(&mut output, &backup)?;
    output.flush()?;
    Ok(pairs.len())
}

/// Returns the number of keys. If it is cut short, running it again goes on where it stopped.
pub(crate) fn restore(client: &Client, input: impl Read) -> Result<usize> {
    let not_whole = || Misuse("the input is not a whole backup".to_owned());
    let Backup { format, id, checksum: stated, writes } =
        serde_json::from_reader(input).with_context(not_whole)?;
    ensure!(format == FORMAT && stated == checksum(&writes), not_whole());
    let writes = split_large(writes);
    let progress_key = format!("/contrail/launcher/restored/{id}");
    loop {
        let progress = client.on_any(|member| member.get(&progress_key))?;
        if progress.is_none() {
            check_none_is_present(client, &writes)?;
        }
        let done: usize = progress.as_deref().map_or(Ok(0), str::parse)?;
        let batch = first_batch(writes.get(done..).context("etcd's note of progress is wrong")?);
        if batch.is_empty() {
            return Ok(writes.iter().map(Vec::len).sum());
        }
        let next = (done + batch.len()).to_string();
        client.on_any(|member| {
            let pairs = batch.concat();
            member.add_all_if(&progress_key, progress.as_deref(), &next, &pairs, TOKENS_VERSION)
        })?;
    }
}

fn check_none_is_present(client: &Client, writes: &[Vec<Pair>]) -> Result<()> {
    let keys = BTreeSet::from_iter(writes.iter().flatten().map(|pair| &pair.key));
    for prefix in MUST_BE_GONE {
        let present = client.on_any(|member| member.list(prefix))?;
        ensure!(
            present.iter().all(|pair| !keys.contains(&pair.key)),
            Misuse(format!(
                "etcd has not lost its data: keys of this backup are still in {prefix}"
            ))
        );
    }
    Ok(())
}

/// Splits into single keys each write that no batch can hold. Those of queries and tokens are far smaller.
fn split_large(writes: Vec<Vec<Pair>>) -> Vec<Vec<Pair>> {
    let split = |write: Vec<Pair>| match is_within_limits(write.len(), bytes_in(&write)) {
        true => vec![write],
        false => write.into_iter().map(|pair| vec![pair]).collect(),
    };
    writes.into_iter().flat_map(split).collect()
}

fn first_batch(writes: &[Vec<Pair>]) -> &[Vec<Pair>] {
    let (mut keys, mut bytes) = (0, 0);
    let fits = |write: &&Vec<Pair>| {
        keys += write.len();
        bytes += bytes_in(write);
        is_within_limits(keys, bytes)
    };
    let count = writes.iter().take_while(fits).count();
    &writes[..count.max(1).min(writes.len())]
}

fn is_within_limits(keys: usize, bytes: usize) -> bool {
    keys <= BATCH_KEYS_MAX && bytes <= BATCH_BYTES_MAX
}

fn bytes_in(write: &[Pair]) -> usize {
    write.iter().map(|pair| pair.key.len() + pair.value.len()).sum()
}

fn checksum(writes: &[Vec<Pair>]) -> u32 {
    let texts = writes.iter().flatten().flat_map(|pair| [&pair.key, &pair.value]);
    texts.fold(0, |sum, text| crc32c::crc32c_append(sum, text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use base64::prelude::{BASE64_STANDARD, Engine};

    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn a_restoration_keeps_what_was_written_since_the_loss() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        let keys = ["/contrail/keys/repeated", "/contrail/links/run/data", TOKENS_VERSION];
        keys.iter().for_each(|key| old.etcd_put(key, "old").unwrap());
        keys.iter().for_each(|key| new.etcd_put(key, "new").unwrap());
        let mut file = Vec::new();
        back_up(old.etcd_client().unwrap(), &mut file).unwrap();
        restore(new.etcd_client().unwrap(), &file[..]).unwrap();
        assert_eq!(keys.map(|key| new.etcd_get(key).unwrap().unwrap()), ["new", "new", "old"]);
    }

    #[test]
    fn what_is_kept_for_a_running_query_is_restored_before_the_query() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        let queries = (0..BATCH_KEYS_MAX).map(|n| format!("/contrail/queries/{n}"));
        queries.for_each(|key| old.etcd_put(&key, "running").unwrap());
        let keys = ["/contrail/catalog/kept/run/folder", "/contrail/queries/0"];
        old.etcd_put(keys[0], "length").unwrap();
        let (client, mut file) = (new.etcd_client().unwrap(), Vec::new());
        back_up(old.etcd_client().unwrap(), &mut file).unwrap();
        restore(client, &file[..]).unwrap();
        let [kept, query] = keys.map(|key| client.on_any(|it| it.revision_of(key)).unwrap());
        assert!((1..=query).contains(&kept), "{kept} and {query}");
    }

    #[test]
    fn a_write_that_passes_the_limits_of_one_transaction_is_restored() {
        let new = TestCluster::etcd(0).unwrap();
        let client = new.etcd_client().unwrap();
        let write = |prefix: &str, keys: usize, bytes: usize| {
            Vec::from_iter((0..keys).map(|n| Pair {
                key: BASE64_STANDARD.encode(format!("/contrail/{prefix}/{n:03}")),
                value: BASE64_STANDARD.encode("x".repeat(bytes)),
                revision: 0,
                is_leased: false,
            }))
        };
        let writes =
            vec![write("strays", 128, 0), write("answers", 3, 800_000), write("tokens", 1, 1)];
        let backup = Backup { format: FORMAT, id: "1".into(), checksum: checksum(&writes), writes };
        assert_eq!(restore(client, &serde_json::to_vec(&backup).unwrap()[..]).unwrap(), 132);
        let count = |prefix| client.on_any(|member| member.list(prefix)).unwrap().len();
        let prefixes = ["/contrail/strays/", "/contrail/answers/", "/contrail/tokens/"];
        assert_eq!(prefixes.map(count), [128, 3, 1]);
    }

    #[test]
    fn a_backup_of_many_pages_is_restored_in_order_without_leases_or_the_catalog() {
        let [old, new] = [(); 2].map(|()| TestCluster::etcd(0).unwrap());
        let (from, to) = (old.etcd_client().unwrap(), new.etcd_client().unwrap());
        let put = |key: &str, value: &str, lifetime| {
            from.on_any(|member| member.put(key, value, lifetime)).unwrap();
        };
        let keys = Vec::from_iter((0..250).rev().map(|n| format!("/contrail/queries/{n:03}")));
        // The first five fill more than one transaction by their size alone.
        let value = |index: usize| "x".repeat(if index < 5 { 400_000 } else { index });
        keys.iter().enumerate().for_each(|(index, key)| put(key, &value(index), None));
        put("/contrail/owners/1", "leased", Some(Duration::from_secs(3600)));
        put("/contrail/catalog/names/day", "rebuilt", None);
        let mut file = Vec::new();
        assert_eq!(back_up(from, &mut file).unwrap(), keys.len());

        assert!(restore(from, &file[..]).unwrap_err().to_string().contains("has not lost"));
        let changed = String::from_utf8(file.clone()).unwrap().replacen("eHh4", "eXl5", 1);
        for damaged in [&file[..file.len() - 1], changed.as_bytes()] {
            assert!(restore(to, damaged).unwrap_err().to_string().contains("not a whole backup"));
        }
        restore(to, &file[..]).unwrap();
        new.etcd_put(&keys[249], "changed since").unwrap();
        restore(to, &file[..]).unwrap();
        for (index, key) in keys[..249].iter().enumerate() {
            assert!(new.etcd_get(key).unwrap() == Some(value(index)));
        }
        assert_eq!(new.etcd_get(&keys[249]).unwrap().unwrap(), "changed since");
        let restored = to.on_any(|member| member.list("/contrail/queries/")).unwrap();
        assert!(restored.is_sorted_by(|low, high| low.revision >= high.revision));
    }
}
