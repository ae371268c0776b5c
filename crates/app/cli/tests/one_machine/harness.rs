//! Running `contrail` as a user would, in a folder of its own.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
};

use contrail_testkit::{Guest, conformance};
use tempfile::TempDir;

pub(crate) struct Folder(TempDir);

impl Folder {
    pub(crate) fn new() -> Folder {
        Folder(tempfile::tempdir().unwrap())
    }

    /// Holds `guest.elf` and `traffic.bin`.
    pub(crate) fn with_guest(guest: &Guest) -> Folder {
        let folder = Folder::new();
        folder.write("guest.elf", &guest.elf);
        folder.write("traffic.bin", &guest.traffic);
        folder
    }

    /// Holds the guest of the case `hash-table`, its recording `rec`, and the query `all.json`.
    pub(crate) fn with_recording() -> Folder {
        let case = conformance::cases().into_iter().find(|case| case.name == "hash-table");
        let folder = Folder::with_guest(&case.unwrap().guest);
        folder
            .ok("contrail record guest.elf --traffic traffic.bin --out rec --checkpoint-every 3e6");
        folder.write("all.json", "{}");
        folder
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub(crate) fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    /// Runs a line of shell, in which `contrail` is the program under test.
    pub(crate) fn run(&self, script: &str) -> Output {
        Command::new("bash")
            .args(["-o", "pipefail", "-c"])
            .arg(format!("contrail() {{ \"$PROGRAM\" \"$@\"; }}; {script}"))
            .env("PROGRAM", env!("CARGO_BIN_EXE_contrail"))
            .env("XDG_STATE_HOME", Path::new(env!("CARGO_TARGET_TMPDIR")).join("state"))
            .env_remove("CONTRAIL_CACHE")
            .env_remove("CONTRAIL_CLUSTER")
            .current_dir(self.0.path())
            .stdin(Stdio::null())
            .output()
            .unwrap()
    }

    /// The standard output of a script that must succeed.
    #[track_caller]
    pub(crate) fn ok(&self, script: &str) -> String {
        let Output { status, stdout, stderr } = self.run(script);
        assert!(status.success(), "{script}: {status}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    #[track_caller]
    pub(crate) fn json(&self, script: &str) -> serde_json::Value {
        serde_json::from_str(&self.ok(script)).unwrap()
    }

    /// The script must end with this status and one error that says all of these things.
    #[track_caller]
    pub(crate) fn fails(&self, script: &str, status: i32, says: &[&str]) -> String {
        let output = self.run(script);
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(status), "{script}: {message}");
        let errors = message.lines().filter(|line| line.starts_with("error: ")).count();
        assert_eq!(errors, 1, "{script}: {message}");
        assert!(says.iter().all(|words| message.contains(words)), "{script}: {message}");
        String::from_utf8(output.stdout).unwrap()
    }
}
