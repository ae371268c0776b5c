//! Bits that flip in the keys of etcd's database while the power is off.

use std::fs;

use contrail_launcher::Role;
use contrail_launcher::testing::TestCluster;

use crate::disks::etcd_database;
use crate::eventually;

const REWRITTEN: &str = "/contrail/tokens/a";
const WRITTEN_ONCE: &str = "/contrail/queries/a";
/// A value under this key has no checksum.
const UNCHECKED: &str = "/contrail/links/a";

/// Each member gets the same flips, since any of them may be the one that the others copy.
#[test]
fn a_flipped_bit_in_a_key_neither_hides_an_entry_nor_shows_its_older_value() {
    let cluster = TestCluster::etcd(0).unwrap();
    let keys = [REWRITTEN, UNCHECKED, WRITTEN_ONCE];
    let write = |key, value| eventually("writing", || cluster.etcd_put(key, value));
    keys[..2].iter().for_each(|key| write(key, "older"));
    keys.iter().for_each(|key| write(key, "newer"));
    let databases = [0, 1, 2].map(|member| {
        let path = etcd_database(&cluster, &format!("etcd-{member}"));
        let last_write = || newer_records(&fs::read(&path).unwrap(), WRITTEN_ONCE).pop();
        eventually("the database has the writes", || last_write().ok_or(()));
        path
    });
    cluster.kill_all().unwrap();
    for path in databases {
        let mut database = fs::read(&path).unwrap();
        for place in keys.map(|key| newer_records(&database, key)).concat() {
            database[place + 1] ^= 1;
        }
        fs::write(path, database).unwrap();
    }
    cluster.start_roles(&[Role::Etcd]).unwrap();
    let values = keys.map(|key| eventually("reading", || cluster.etcd_get(key)));
    assert_eq!(values.each_ref().map(Option::as_deref), [Some("newer"); 3]);
}

/// Where `key` stands, with its revisions and then the newer value after it.
fn newer_records(database: &[u8], key: &str) -> Vec<usize> {
    let is_at = |&place: &usize| {
        let rest = database[place..].strip_prefix(key.as_bytes());
        rest.is_some_and(|rest| rest.windows(5).take(12).any(|text| text == b"newer"))
    };
    (0..database.len()).filter(is_at).collect()
}
