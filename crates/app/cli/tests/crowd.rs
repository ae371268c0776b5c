//! `bench/crowd` in small: what a node costs must not grow with the cluster.

use std::collections::BTreeMap;
use std::process::Command;

/// These are counts and not speeds, so a slow machine can only lower them.
const FLAT: [&str; 5] = [
    "start: etcd sends, KB a node",
    "quiet: etcd sends, bytes a node and second",
    "quiet: etcd's watchers",
    "quiet: a node's sockets",
    "quiet: a node's threads",
];

#[test]
fn a_node_costs_no_more_among_sixty_four_than_among_eight() {
    let output = Command::new("python3")
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../../../bench/crowding")])
        .args(["--contrail", env!("CARGO_BIN_EXE_contrail")])
        .args("--nodes 8 64 --queries 4 --cores-per-query 4 --quiet-seconds 6 --json".split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let figures: BTreeMap<u32, BTreeMap<String, f64>> =
        serde_json::from_slice(&output.stdout).unwrap();
    let (small, large) = (&figures[&8], &figures[&64]);
    for name in FLAT {
        assert!(large[name] <= 2.0 * small[name], "{name} grows: {figures:#?}");
    }
    assert_eq!([large["cold: answered exactly"], large["warm: answered exactly"]], [4.0; 2]);
}
