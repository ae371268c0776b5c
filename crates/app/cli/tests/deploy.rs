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

#[test]
fn a_script_that_replaces_its_output_deletes_nobody_elses_files() {
    let cases = [
        ("bundle", "libexec/contrail", "prod/secrets.toml"),
        ("release", "SHA256SUMS", "another.iso"),
        ("demo", "notes.txt", "morning/manifest"),
    ];
    for (script, sign, foreign) in cases {
        let folder = tempfile::tempdir().unwrap();
        for file in [sign, foreign].map(|name| folder.path().join(name)) {
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, "").unwrap();
        }
        let script = format!("{}/../../../scripts/{script}", env!("CARGO_MANIFEST_DIR"));
        let output = Command::new(&script).arg("/bin/false").arg(folder.path()).output().unwrap();
        assert!(folder.path().join(foreign).exists(), "{script}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("move it away"), "{script}");
    }
}

#[test]
fn a_bundled_program_starts_executors_after_an_upgrade_has_replaced_it() {
    let folder = tempfile::tempdir().unwrap();
    let script = r#"
        mkdir -p bundle/lib/loaders bundle/libexec
        cp "$(ldd "$1" | grep -o '/[^ ]*ld-linux[^ ]*')" bundle/lib/loaders/contrail
        ln -s "$1" bundle/libexec/contrail
        "$1" generate routing --instructions 1e6 --out run
        mkfifo spec
        CONTRAIL_BUNDLE=$PWD/bundle bundle/lib/loaders/contrail bundle/libexec/contrail query run --spec spec &
        exec 3>spec
        ln -sf /bin/false bundle/libexec/contrail
        echo '{"grain": "event"}' >&3
        exec 3>&-
        wait $!
    "#;
    let mut shell = Command::new("bash");
    shell.args(["-ec", script, "-", env!("CARGO_BIN_EXE_contrail")]).current_dir(&folder);
    let output = shell.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn an_executor_of_another_edition_refuses_to_serve() {
    let mut executor = Command::new(env!("CARGO_BIN_EXE_contrail"));
    let output = executor.args(["--as-executor", "older"]).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("another edition"), "{complaint}");
}
