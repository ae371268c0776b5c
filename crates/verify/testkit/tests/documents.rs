//! Every test that `docs/promises.md` names exists, and the README lists every open bug.

use std::fs;
use std::path::{Path, PathBuf};

/// Where tests are, from the top of the repository.
const SOURCE_FOLDERS: [&str; 4] = ["crates", "python/tests", "tests", "web/tests"];
const SOURCE_EXTENSIONS: [&str; 3] = [".rs", ".py", ".ts"];
/// A test's name is a sentence. A shorter name is that of an error's code or of a setting.
const TEST_NAME_WORDS_MIN: usize = 4;
const CHECKS_FILE: &str = "crates/verify/checker/src/check/mod.rs";

struct Source {
    path: String,
    text: String,
}

#[test]
fn every_test_that_holds_a_promise_exists() {
    let document = fs::read_to_string(top().join("docs/promises.md")).unwrap();
    let missing = missing_from(&document, &sources());
    assert!(missing.is_empty(), "docs/promises.md names what does not exist: {missing:#?}");
}

#[test]
fn the_readme_lists_each_open_bug_with_its_test() {
    let readme = fs::read_to_string(top().join("README.md")).unwrap();
    let mut sources = sources();
    assert_eq!(missing_from(&readme, &sources), [""; 0], "the README names what does not exist");
    sources.retain(|source| !source.path.contains("/testkit/"));
    for source in sources {
        for (at, call) in source.text.match_indices("open_bug(") {
            let (before, after) = (&source.text[..at], &source.text[at + call.len()..]);
            let bug = between(after, "\"").next().unwrap();
            let (_, function) = before.rsplit("#[test]").next().unwrap().split_once("fn ").unwrap();
            let test = function.split('(').next().unwrap();
            let lists_it = |row: &str| row.starts_with(&format!("| {bug} |")) && row.contains(test);
            assert!(readme.lines().any(lists_it), "the README lacks {bug}, with `{test}`");
        }
    }
}

#[test]
fn a_missing_test_file_or_check_is_noticed() {
    let row = "| `a_promise_may_quote_anything` | **ExactAnswer**, **NeverWrong**, **No test:** \
               `documents.rs` `a_missing_test_file_or_check_is_noticed` and `nobody_wrote_this_test`; \
               `testkit/tests/`; `uments.rs`; `store_full` |";
    assert_eq!(
        missing_from(row, &sources()),
        ["nobody_wrote_this_test", "uments.rs", "NeverWrong"]
    );
}

fn missing_from<'a>(document: &'a str, sources: &[Source]) -> Vec<&'a str> {
    let checks = &sources.iter().find(|source| source.path.ends_with(CHECKS_FILE)).unwrap().text;
    let mut missing = Vec::new();
    for holders in document.lines().filter_map(|row| Some(row.split_once(" | ")?.1)) {
        missing.extend(between(holders, "`").filter(|name| is_missing(name, sources)));
        let named_checks = between(holders, "**").filter(|name| is_name_of_check(name));
        missing.extend(named_checks.filter(|name| !checks.contains(&format!(" {name},\n"))));
    }
    missing
}

fn between<'a>(text: &'a str, mark: &'static str) -> impl Iterator<Item = &'a str> {
    text.split(mark).skip(1).step_by(2)
}

fn is_missing(name: &str, sources: &[Source]) -> bool {
    if name.ends_with('/') || is_source(name) {
        let part = format!("/{name}");
        return !sources.iter().any(|source| source.path.contains(&part));
    }
    let is_test = name.split('_').count() >= TEST_NAME_WORDS_MIN
        && name.chars().all(|each| each == '_' || each.is_ascii_alphanumeric());
    let definitions = [format!("fn {name}("), format!("def {name}(")];
    let defines = |source: &Source| definitions.iter().any(|each| source.text.contains(each));
    is_test && !sources.iter().any(defines)
}

fn is_name_of_check(name: &str) -> bool {
    name.chars().all(char::is_alphabetic)
        && name.chars().filter(char::is_ascii_uppercase).count() > 1
}

fn is_source(path: &str) -> bool {
    SOURCE_EXTENSIONS.iter().any(|extension| path.ends_with(extension))
}

fn sources() -> Vec<Source> {
    let mut folders = SOURCE_FOLDERS.map(|folder| top().join(folder)).to_vec();
    let mut sources = Vec::new();
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            let path = entry.path().to_string_lossy().into_owned();
            if entry.file_type().unwrap().is_dir() {
                folders.push(entry.path());
            } else if is_source(&path) {
                sources.push(Source { text: fs::read_to_string(&path).unwrap(), path });
            }
        }
    }
    sources
}

fn top() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").canonicalize().unwrap()
}
