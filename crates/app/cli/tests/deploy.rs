//! The files in `deploy/`, checked and run by `tests/deploy`.

use std::process::Command;

fn check(system: &str) {
    let output = Command::new("unshare")
        .args(["--map-root-user", "--net", "--mount"])
        // Debian's own Python, which is the one that has Kubernetes' types.
        .args([
            "/usr/bin/python3",
            "-B",
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/deploy"),
        ])
        .args([env!("CARGO_BIN_EXE_contrail"), system])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn the_kubernetes_manifests_are_valid_and_their_pods_answer_a_query() {
    check("kubernetes");
}

#[test]
fn the_systemd_units_are_valid_and_their_commands_answer_a_query() {
    check("systemd");
}
