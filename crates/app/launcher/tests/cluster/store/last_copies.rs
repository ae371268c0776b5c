//! Acknowledged objects whose last copies are away, unreadable or gone.

use std::time::Duration;

use contrail_launcher::testing::Spot;
use rusty_s3::S3Action;
use serde_json::json;

use super::joining::tell;
use super::{DISKS, OBJECTS, SIGNATURE_LIFETIME, Store, content};
use crate::disks::wipe;
use crate::eventually;

const MONITORS: [&str; 3] = ["monitor-0", "monitor-1", "monitor-2"];

impl Store {
    fn spots(&self, name: &str, object: u64) -> Vec<Spot> {
        Spot::find(&self.cluster.status(name).unwrap().data, &content(object)).unwrap()
    }

    /// What the leading monitor's supervisor asks of an operator, if it contains `words`.
    pub(super) fn alarm(&self, words: &str) -> Result<String, Vec<String>> {
        let statuses = MONITORS.map(|name| self.cluster.status(name).unwrap());
        let alarms = Vec::from_iter(statuses.into_iter().filter(|it| it.alarm).map(|it| it.detail));
        alarms.iter().find(|alarm| alarm.contains(words)).cloned().ok_or(alarms)
    }

    pub(super) fn declare_lost(&self, id: usize) {
        self.ceph("osd lost", &format!("id={id} yes_i_really_mean_it=true"));
    }
}

#[test]
fn an_object_that_no_disk_can_read_for_a_while_is_kept() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    // Ceph forgets the copy of each daemon that fails to read it while it leads the group.
    store.ceph("osd set", "key=nodown");
    store.ceph("osd set", "key=noout");
    store.write(0..1);
    let spots = eventually("four copies on the disks", || {
        let spots = DISKS.map(|name| store.spots(name, 0));
        let disks = spots.iter().filter(|spots| !spots.is_empty()).count();
        if disks >= 4 { Ok(spots) } else { Err(disks) }
    });
    spots.iter().flatten().try_for_each(Spot::flip).unwrap();
    let url = store.bucket.get_object(Some(&store.credentials), "0").sign(SIGNATURE_LIFETIME);
    eventually("an alarm", || {
        for name in DISKS {
            let _ = tell(store.await_pid(name), &json!({ "prefix": "cache drop" }));
        }
        let _ = store.http.get(url.clone()).timeout(Duration::from_secs(10)).send();
        // This makes a new map, as any daemon's restart would.
        store.ceph("osd set", "key=noout");
        store.alarm("objects are unfound")
    });
    spots.iter().flatten().try_for_each(Spot::flip).unwrap();
    store.check(0..1);
    eventually("no alarm", || store.alarm("").err().ok_or(()));
}

#[test]
fn objects_are_kept_whose_last_holder_is_away_and_was_declared_lost() {
    let store = Store::start();
    store.write_to_three_disks();
    let holders = [0, 1, 2].map(|index| store.id_of(DISKS[index]));
    // It learns of the objects, and gets none.
    store.ceph("osd set", "key=norecover");
    store.ceph("osd in", &format!("ids={}", store.id_of("storage-3")));
    store.cluster.start("storage-3").unwrap();
    store.await_settled();
    store.kill(&DISKS[..3]);
    DISKS[..2].iter().for_each(|name| wipe(&store.cluster, name));
    store.ceph("osd unset", "key=norecover");
    store.begin_start(&DISKS[..2]);
    holders.into_iter().for_each(|id| store.declare_lost(id));
    eventually("an alarm", || store.alarm("placement groups"));
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

/// Nothing reads the object in between, which would mend the copy of the daemon that leads.
#[test]
fn a_bad_sector_on_one_disk_after_another_loses_nothing() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.ceph("osd set", "key=noout");
    store.write(0..1);
    for name in DISKS {
        store.kill(&[name]);
        store.spots(name, 0).iter().try_for_each(Spot::flip).unwrap();
        store.start_and_fill(&DISKS);
        eventually("all copies", || store.cluster.check_copies());
    }
    store.check(0..1);
}

#[test]
fn nobody_vouches_for_a_returned_disk_before_it_has_been_read() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.write(0..OBJECTS);
    let flags = ["key=noout", "key=noscrub", "key=nodeep-scrub"];
    flags.iter().for_each(|flag| drop(store.ceph("osd set", flag)));
    store.kill(&["storage-0"]);
    store.cluster.start("storage-0").unwrap();
    eventually("a refusal for that reason alone", || {
        let refusal = store.cluster.check_copies().expect_err("it vouches").to_string();
        refusal.contains("the copies on storage-0").then_some(()).ok_or(refusal)
    });
    flags.iter().for_each(|flag| drop(store.ceph("osd unset", flag)));
    eventually("all copies", || store.cluster.check_copies());
}
