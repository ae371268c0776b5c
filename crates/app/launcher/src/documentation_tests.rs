//! `docs/operators/settings.md` lists every setting that the program reads, and no other.

use std::collections::BTreeSet;
use std::path::Path;

use contrail_settings::{ClientSettings, NodeSettings};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::cluster_file::ClusterFile;

const PAGE: &str = include_str!("../../../../docs/operators/settings.md");

/// A way down to a table: each step is a key, and whether that key holds a list of tables.
type Route = Vec<(String, bool)>;

/// The keys of the table at `route`, as the parser names them when it refuses an unknown one. There
/// are none unless that is a table with fixed keys.
fn keys_at<File: DeserializeOwned>(route: &Route) -> Vec<String> {
    let holding = |key: &str, value| Value::Table(Table::from_iter([(key.to_owned(), value)]));
    let document = route.iter().rfold(holding("?", 0.into()), |inner, (key, is_list)| {
        holding(key, if *is_list { Value::Array(vec![inner]) } else { inner })
    });
    let error = document.try_into::<File>().err().map(|error| error.message().to_owned());
    let expected = error.as_deref().and_then(|error| error.strip_prefix("unknown field `?`"));
    quoted(expected.and_then(|rest| rest.lines().next()).unwrap_or_default()).collect()
}

/// Each as `PLACE key`, where the place is a file's name or a table's, such as `[etcd.tls]`.
fn settings_in<File: DeserializeOwned>(file: &str, route: &Route) -> Vec<String> {
    let names: Vec<&str> = route.iter().map(|(key, _)| key.as_str()).collect();
    let place = match route.last() {
        None => file.to_owned(),
        Some((_, true)) => format!("[[{}]]", names.join(".")),
        Some((_, false)) => format!("[{}]", names.join(".")),
    };
    let settings_of = |key: String| {
        let below = |is_list| [route.clone(), vec![(key.clone(), is_list)]].concat();
        let inner =
            [false, true].map(|is_list| settings_in::<File>(file, &below(is_list))).concat();
        if inner.is_empty() { vec![format!("{place} {key}")] } else { inner }
    };
    keys_at::<File>(route).into_iter().flat_map(settings_of).collect()
}

fn variables_in(folder: &Path, found: &mut Vec<String>) {
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        // What only tests read is no setting.
        if path.is_dir() && !path.ends_with("tests") && !path.ends_with("verify") {
            variables_in(&path, found);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source = std::fs::read_to_string(path).unwrap();
            for way in ["env = ", "env::var(", "env::var_os(", "option_env!("] {
                let names = source.split(way).skip(1).filter_map(|rest| rest.strip_prefix('"'));
                let names = names.filter_map(|rest| rest.split('"').next());
                let ours =
                    names.filter(|name| name.starts_with("CONTRAIL_") || name.starts_with("XDG_"));
                found.extend(ours.map(|name| format!("environment {name}")));
            }
        }
    }
}

fn quoted(text: &str) -> impl Iterator<Item = String> {
    text.split('`').skip(1).step_by(2).map(str::to_owned)
}

/// A heading names places, and each row beneath it names keys in its first cell.
fn documented() -> BTreeSet<String> {
    let (mut places, mut found) = (Vec::new(), BTreeSet::new());
    for line in PAGE.lines() {
        if line.starts_with('#') {
            places = quoted(line).collect();
            places.extend(line.ends_with("environment").then(|| "environment".to_owned()));
        } else if let Some((keys, _)) = line.strip_prefix("| ").and_then(|row| row.split_once('|'))
        {
            for key in quoted(keys) {
                found.extend(places.iter().map(|place| format!("{place} {key}")));
            }
        }
    }
    found
}

#[test]
fn the_documented_settings_are_those_that_are_read() {
    let mut read = [
        settings_in::<ClusterFile>("cluster.toml", &Route::new()),
        settings_in::<NodeSettings>("node.toml", &Route::new()),
        settings_in::<ClientSettings>("client.toml", &Route::new()),
    ]
    .concat();
    variables_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), &mut read);
    let (read, documented) = (BTreeSet::from_iter(read), documented());
    let missing: Vec<_> = read.difference(&documented).collect();
    assert!(missing.is_empty(), "docs/operators/settings.md lacks {missing:?}");
    let gone: Vec<_> = documented.difference(&read).collect();
    assert!(gone.is_empty(), "docs/operators/settings.md has {gone:?}, which nothing reads");
}
