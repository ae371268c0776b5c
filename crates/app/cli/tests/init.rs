//! What `cluster init` and `rotate-certificates` do to the files that they find.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use contrail_settings::{ClientSettings, Secret};
use tempfile::TempDir;

const EXAMPLE: &str = include_str!("../../../../deploy/cluster.toml");

/// A working folder, with the example as `plan.toml` and an empty folder `cluster`.
struct Scratch(TempDir);

impl Scratch {
    fn new() -> Scratch {
        let scratch = Scratch(tempfile::tempdir().unwrap());
        fs::create_dir(scratch.path("cluster")).unwrap();
        scratch.write("plan.toml", EXAMPLE);
        scratch
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    fn run(&self, words: &str) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_contrail"));
        command.arg("cluster").args(words.split(' ')).current_dir(&self.0).output().unwrap()
    }

    /// Returns what the command said.
    fn must(&self, words: &str) -> String {
        let output = self.run(words);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn check_is_refused_with_no_change(&self, words: &str) {
        let before = files_in(self.0.path());
        assert_eq!(self.run(words).status.code(), Some(2), "{words}");
        assert!(files_in(self.0.path()) == before, "{words}");
    }
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(files).collect()
}

#[test]
fn the_files_of_another_cluster_are_not_replaced() {
    let other = Scratch::new();
    other.must("init plan.toml");
    for name in ["cluster/client.toml", "cluster/hosts/alpha/host.toml"] {
        let scratch = Scratch::new();
        scratch.write(name, &other.read(name));
        scratch.check_is_refused_with_no_change("init plan.toml");

        fs::remove_dir_all(scratch.path("cluster")).unwrap();
        scratch.must("init plan.toml");
        scratch.write(name, &other.read(name));
        scratch.check_is_refused_with_no_change("init plan.toml");
        scratch.check_is_refused_with_no_change("rotate-certificates");
    }
    let scratch = Scratch::new();
    scratch.write("cluster/cluster.toml", &EXAMPLE.replace("bravo", "zulu"));
    scratch.check_is_refused_with_no_change("init plan.toml");
}

#[test]
fn voters_cannot_change_by_an_edit_of_the_folders_own_file() {
    let scratch = Scratch::new();
    scratch.must("init plan.toml");
    scratch.write("cluster/cluster.toml", &EXAMPLE.replace("bravo", "zulu"));
    scratch.check_is_refused_with_no_change("init cluster/cluster.toml");
    scratch.check_is_refused_with_no_change("rotate-certificates");
    scratch.must("init plan.toml");
}

#[test]
fn what_the_operator_wrote_is_kept() {
    let scratch = Scratch::new();
    scratch.write("cluster/cluster.toml", EXAMPLE);
    scratch.must("init cluster/cluster.toml");
    let path = scratch.path("cluster/client.toml");
    let token = Secret::new("the only copy");
    let client = ClientSettings { token: token.clone(), ..ClientSettings::load(&path).unwrap() };
    contrail_settings::write(&path, &client).unwrap();
    (0..3).for_each(|_| drop(scratch.must("rotate-certificates")));
    assert_eq!(scratch.read("cluster/cluster.toml"), EXAMPLE);

    scratch.write("plan.toml", &format!("{EXAMPLE}\n[[host]]\nname = 'zulu'\nroles = ['node']\n"));
    scratch.must("init plan.toml");
    assert!(scratch.read("cluster/cluster.toml").contains("zulu"));
    assert!(files_in(&scratch.path("cluster")).values().any(|file| file == EXAMPLE.as_bytes()));
    assert_eq!(ClientSettings::load(&path).unwrap().token, token);
}

#[test]
fn a_step_of_a_rotation_that_was_cut_short_is_finished_and_not_skipped() {
    let (scratch, trusted) = (Scratch::new(), "cluster/hosts/bravo/ca.pem");
    scratch.must("init plan.toml");
    let before = scratch.read(trusted);
    scratch.must("rotate-certificates");
    scratch.write(trusted, &before);
    assert!(scratch.must("rotate-certificates").contains("Step 1"));
    assert!(scratch.must("rotate-certificates").contains("Step 2"));
}

#[test]
fn a_limit_that_would_delete_everything_is_refused() {
    let scratch = Scratch::new();
    for key in [
        "recording_retention_seconds",
        "kept_past_seconds",
        "query_retention_seconds",
        "queries_kept",
        "abandoned_upload_seconds",
    ] {
        scratch.write("plan.toml", &format!("{EXAMPLE}\n[limits]\n{key} = 0\n"));
        scratch.check_is_refused_with_no_change("init plan.toml");
        scratch.write("plan.toml", &format!("{EXAMPLE}\n[limits]\n{key} = 1000\n"));
        scratch.must("init plan.toml");
    }
}

#[test]
fn a_pool_in_a_network_needs_no_alias_beside_named_nodes() {
    let scratch = Scratch::new();
    let plan = "etcd.endpoints = ['https://etcd.example.com']
        store = { endpoints = ['https://s3.example.com'], bucket = 'b', region = 'r', \
                  access_key = 'a', secret_key = 's', durability = 'vouched' }
        defaults = { cores = 2, memory = '4 GiB', data = '/data' }
        host = [{ name = 'named', roles = ['node'] },
                { name = 'pool', roles = ['node'], network = '10.0.0.0/16' }]";
    scratch.write("plan.toml", plan);
    scratch.must("init plan.toml");
    scratch.write("plan.toml", &plan.replace("{ name = 'named', roles = ['node'] },", ""));
    scratch.check_is_refused_with_no_change("init plan.toml");
}

#[test]
fn host_configs_hold_no_order_to_stop() {
    let scratch = Scratch::new();
    scratch.must("init plan.toml");
    // A start has once been tried from this folder.
    scratch.write("cluster/hosts/alpha/run/etcd-alpha/lock", "");
    let before = files_in(&scratch.path("cluster"));
    scratch.must("down");
    assert!(files_in(&scratch.path("cluster")) == before);

    let left_by_an_earlier_release = "cluster/hosts/bravo/run/etcd-bravo/stop";
    scratch.write(left_by_an_earlier_release, "");
    scratch.must("rotate-certificates");
    assert!(!scratch.path(left_by_an_earlier_release).exists());
}

#[test]
fn sign_on_must_say_who_is_admitted_and_have_a_usable_authority() {
    let scratch = Scratch::new();
    let plan_with = |keys: &str| {
        let provider =
            "[access.sign_on]\nissuer = 'https://id.example.com'\nclient_id = 'contrail'";
        scratch.write("plan.toml", &format!("{EXAMPLE}\n{provider}\n{keys}\n"));
    };
    for keys in
        ["required_group = 'a'", "allowed_domains = ['example.com']", "allow_anybody = true"]
    {
        plan_with(keys);
        scratch.must("init plan.toml");
    }
    for keys in [
        "",
        "allowed_domains = []",
        "allowed_domains = ['@example.com']",
        "allow_anybody = true\nrequired_group = 'a'",
        "allow_anybody = true\nca_certificate = '/etc/ssl/provider.pem'",
    ] {
        plan_with(keys);
        scratch.check_is_refused_with_no_change("init plan.toml");
    }
}
