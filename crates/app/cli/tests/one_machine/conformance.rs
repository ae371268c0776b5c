//! The cases of `tests/conformance`, through the script that checks any build against them.

use crate::harness::Folder;

#[test]
fn every_case_passes() {
    check("");
}

#[test]
fn every_case_of_the_further_questions_passes() {
    check("questions");
}

fn check(cases: &str) {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/conformance");
    let output = Folder::new().run(&format!("'{root}/check' \"$PROGRAM\" '{root}/{cases}'"));
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}{}", String::from_utf8_lossy(&output.stderr));
    assert!(report.ends_with(" passed, 0 failed\n"), "{report}");
}
