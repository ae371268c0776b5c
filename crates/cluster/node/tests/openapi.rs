//! The web page's client is generated from `docs/openapi.json`, so that must be what nodes serve.

use std::{env, fs};

#[test]
fn the_committed_document_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/openapi.json");
    let current = contrail_node::openapi().to_pretty_json().unwrap() + "\n";
    if env::var_os("UPDATE_OPENAPI").is_some() {
        fs::write(path, &current).unwrap();
    }
    let committed = fs::read_to_string(path).unwrap();
    assert!(committed == current, "docs/openapi.json is stale; `make openapi` writes it anew");
}
