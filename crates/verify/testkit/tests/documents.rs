//! The manual names only tests and pages that exist, and lists every open bug.

use std::fs;
use std::path::{Path, PathBuf};

/// Where tests are, from the top of the repository.
const SOURCE_FOLDERS: [&str; 4] = ["crates", "python/tests", "tests", "web/tests"];
const MANUAL_PATHS: [&str; 8] = [
    "README.md",
    "CHANGELOG.md",
    "CONTRIBUTING.md",
    "crates",
    "deploy",
    "docs",
    "guests",
    "python",
];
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
fn the_known_issues_name_the_test_of_each_open_bug() {
    let page = fs::read_to_string(top().join("docs/known-issues.md")).unwrap();
    let mut sources = sources();
    assert_eq!(missing_from(&page, &sources), [""; 0], "the page names what does not exist");
    sources.retain(|source| !source.path.contains("/testkit/"));
    for source in sources {
        for (at, _) in source.text.match_indices("open_bug(") {
            let last_test = source.text[..at].rsplit("#[test]").next().unwrap();
            let last_test = last_test.rsplit("#[tokio::test").next().unwrap();
            let test = last_test.split_once("fn ").unwrap().1.split('(').next().unwrap();
            assert!(page.contains(&format!("`{test}`")), "docs/known-issues.md lacks `{test}`");
        }
    }
}

#[test]
fn every_link_in_the_manual_leads_to_a_file_and_a_heading() {
    let mut broken = Vec::new();
    for page in files_in(&MANUAL_PATHS, |path| path.ends_with(".md")) {
        let links = page.text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        let is_broken = |link: &&str| !link.contains("://") && !leads_somewhere(&page, link);
        broken.extend(links.filter(is_broken).map(|link| format!("{}: {link}", page.path)));
    }
    assert!(broken.is_empty(), "{broken:#?}");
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

fn leads_somewhere(page: &Source, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let own_path = Path::new(&page.path);
    let target = if file.is_empty() { own_path.into() } else { own_path.with_file_name(file) };
    let has_anchor = |text: String| {
        text.lines().filter(|line| line.starts_with('#')).any(|line| anchor_of(line) == anchor)
    };
    if anchor.is_empty() {
        target.exists()
    } else {
        fs::read_to_string(target).is_ok_and(has_anchor)
    }
}

fn anchor_of(heading: &str) -> String {
    let words = heading.trim_start_matches(['#', ' ']).to_lowercase().replace(' ', "-");
    words.replace(|each: char| !each.is_alphanumeric() && !"-_".contains(each), "")
}

fn sources() -> Vec<Source> {
    files_in(&SOURCE_FOLDERS, is_source)
}

fn files_in(roots: &[&str], is_wanted: fn(&str) -> bool) -> Vec<Source> {
    let mut unvisited = Vec::from_iter(roots.iter().map(|root| top().join(root)));
    let mut files = Vec::new();
    while let Some(entry) = unvisited.pop() {
        let path = entry.to_string_lossy().into_owned();
        if entry.is_dir() {
            unvisited.extend(fs::read_dir(entry).unwrap().map(|inner| inner.unwrap().path()));
        } else if is_wanted(&path) {
            files.push(Source { text: fs::read_to_string(&path).unwrap(), path });
        }
    }
    files
}

fn top() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").canonicalize().unwrap()
}
