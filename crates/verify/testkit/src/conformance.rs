//! The runs with known answers in `tests/conformance`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use contrail_query::Query;

use crate::Guest;

#[derive(Debug)]
pub struct Case {
    pub name: String,
    /// Holds `guest.elf`, `traffic.bin` and `facts.json`.
    pub folder: PathBuf,
    pub guest: Guest,
    pub questions: Vec<Question>,
}

#[derive(Debug)]
pub struct Question {
    pub file: PathBuf,
    pub query: Query,
    /// In canonical text.
    pub answer: String,
}

/// The cases of `docs/spec/machine.md`, in order of name.
pub fn cases() -> Vec<Case> {
    cases_in("")
}

/// The cases of `docs/spec/questions.md`, in order of name.
pub fn question_cases() -> Vec<Case> {
    cases_in("questions")
}

fn cases_in(folder: &str) -> Vec<Case> {
    let root =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/conformance").join(folder);
    let is_case = |path: &PathBuf| path.join("facts.json").exists();
    let cases: Vec<Case> = entries(&root).filter(is_case).map(case).collect();
    assert!(!cases.is_empty(), "no cases in {}", root.display());
    cases
}

fn case(folder: PathBuf) -> Case {
    let name = folder.file_name().expect("an entry has a name").to_string_lossy().into_owned();
    let guest =
        Guest { elf: read(&folder.join("guest.elf")), traffic: read(&folder.join("traffic.bin")) };
    Case { name, guest, questions: entries(&folder).filter_map(question).collect(), folder }
}

fn question(file: PathBuf) -> Option<Question> {
    let stem = file.to_str()?.strip_suffix(".query.json")?;
    let answer = read(Path::new(&format!("{stem}.answer")));
    let answer = String::from_utf8(answer).expect("an answer is text");
    let query = Query::from_json(&read(&file)).expect("a case's query is well-formed");
    Some(Question { file, query, answer })
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let listing = fs::read_dir(folder).expect("the cases are part of the source tree");
    let mut paths: Vec<_> = listing.map(|entry| entry.expect("a readable folder").path()).collect();
    paths.sort();
    paths.into_iter()
}

fn read(path: &Path) -> Vec<u8> {
    fs::read(path).unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()))
}
