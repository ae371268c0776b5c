//! The first monitor's supervisor, while it prepares the store for the gateways.

use std::fs;
use std::process::Command;

use contrail_launcher::Role;
use contrail_launcher::testing::TestCluster;

use crate::{await_detail, eventually};

/// Whether some process runs `program` with the files of this cluster.
fn runs(cluster: &TestCluster, program: &str) -> bool {
    let client_file = cluster.client_file();
    let folder = client_file.parent().unwrap().file_name().unwrap().to_str().unwrap();
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let mut lines = processes.flat_map(|entry| fs::read_to_string(entry.path().join("cmdline")));
    lines.any(|line| line.contains(program) && line.contains(folder))
}

/// Until it has ended, nothing can start the monitor again.
#[test]
fn a_supervisor_ends_with_its_monitor_though_the_store_keeps_its_tool_waiting() {
    let cluster = TestCluster::with_roles(0, &[Role::Etcd, Role::Monitor]).unwrap();
    eventually("pausing", || cluster.ceph("osd set", &["key=pause".into()]));
    (0..5).for_each(|index| cluster.begin_start(&format!("storage-{index}")).unwrap());
    eventually("the tool", || runs(&cluster, "radosgw-admin").then_some(()).ok_or(()));
    let pid = cluster.status("monitor-0").unwrap().pid.unwrap();
    assert!(
        Command::new("sh").args(["-c", &format!("kill -KILL {pid}")]).status().unwrap().success()
    );
    await_detail(&cluster, "monitor-0", "killed");

    eventually("going on", || cluster.ceph("osd unset", &["key=pause".into()]));
    cluster.start_roles(&[Role::Monitor, Role::Storage, Role::Gateway]).unwrap();
}

/// The tool writes the user first, and then the entry by which a gateway finds it from its key.
#[test]
fn a_user_that_was_half_made_is_made_again() {
    let cluster = TestCluster::with_roles(0, &[Role::Etcd, Role::Monitor, Role::Storage]).unwrap();
    eventually("the end of the preparation", || {
        let log = fs::read(cluster.status("monitor-0").unwrap().log).unwrap();
        String::from_utf8_lossy(&log).contains("the store acknowledges").then_some(()).ok_or(())
    });
    let options = cluster.client_file().with_file_name("hosts/monitor-1/run/monitor-1/ceph.conf");
    let mut remove = Command::new("rados");
    remove.arg("--conf").arg(options).arg("--no-mon-config");
    remove.args(["--pool", "default.rgw.meta", "--namespace", "users.keys", "rm", "contrail"]);
    eventually("removing the entry", || {
        let output = remove.output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr).into_owned();
        let is_gone = output.status.success() || complaint.contains("No such file");
        is_gone.then_some(()).ok_or(complaint)
    });
    cluster.kill("monitor-0").unwrap();
    eventually("removing the key", || cluster.ceph("auth del", &["entity=client.gateway".into()]));
    cluster.start_roles(&[Role::Monitor, Role::Gateway]).unwrap();
}
