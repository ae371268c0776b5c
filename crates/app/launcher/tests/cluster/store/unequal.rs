//! Storage hosts of very different sizes.

use super::{DISKS, OBJECTS, Store};
use crate::eventually;

/// A daemon's weight is its size, so this makes a store of an earlier release with one huge host.
#[test]
fn every_group_finds_its_hosts_beside_one_that_is_a_thousand_times_as_large() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.write(0..OBJECTS);
    store.kill(&["storage-4"]);
    store.ceph("osd crush reweight", &format!("name=osd.{} weight=10.0", store.id_of("storage-4")));
    store.start_and_fill(&DISKS);

    store.kill(&["storage-0"]);
    store.ceph("osd out", &format!("ids={}", store.id_of("storage-0")));
    eventually("four copies on four hosts", || store.cluster.check_copies());
    store.kill(&["storage-1"]);
    store.have_copies_confirmed();
    store.check(0..OBJECTS);
}
