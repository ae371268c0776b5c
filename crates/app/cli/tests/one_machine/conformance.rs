//! The cases of `tests/conformance`, through the script that checks any build against them.

use crate::harness::Folder;

#[test]
fn every_case_passes() {
    let check = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/conformance/check");
    let output = Folder::new().run(&format!("'{check}' \"$PROGRAM\""));
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}{}", String::from_utf8_lossy(&output.stderr));
    assert!(report.ends_with(" passed, 0 failed\n"), "{report}");
}
