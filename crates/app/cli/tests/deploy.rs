//! The systemd units in `deploy/`. `make test-systemd`, `test-kubernetes` and `test-slurm` check the rest.

use std::process::Command;

#[test]
fn the_systemd_units_are_valid_and_their_commands_answer_a_query() {
    let _slot = contrail_launcher::testing::StartSlot::wait().unwrap();
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/deploy/run"))
        .args(["units", env!("CARGO_BIN_EXE_contrail")])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
