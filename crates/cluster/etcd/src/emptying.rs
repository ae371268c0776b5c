//! Which of Contrail's keys go when etcd is emptied. No key outside `/contrail/` ever does.

use crate::{
    DISCARD_KEY, DeleteOptions, IMPORT_READY_KEY, IMPORTED_PREFIX, MEMBERS_PREFIX,
    RECENT_MEMBERS_PREFIX, TxnOp,
};

pub(crate) const START: &str = "/contrail/";
pub(crate) const END: &str = "/contrail0";
/// A name that ends with a slash stands for all keys below it.
const SPARED: [&str; 13] = [
    // The supervisors' own.
    "/contrail/joined/",
    "/contrail/launcher/",
    "/contrail/store/",
    DISCARD_KEY,
    // Their holders write them again only when a lease has ended.
    MEMBERS_PREFIX,
    RECENT_MEMBERS_PREFIX,
    "/contrail/unfit/",
    "/contrail/catalog/rebuilder",
    // Members that go on differing must not have etcd emptied without a pause.
    "/contrail/inspections/",
    // These are on their way to the store.
    "/contrail/audit/unstored/",
    "/contrail/pending-revocations/",
    IMPORTED_PREFIX,
    IMPORT_READY_KEY,
];

/// The deletions that empty etcd. etcd refuses a transaction that both deletes and puts a key, so the
/// caller names the keys that it has `written` in the same one.
pub fn empty(written: &[&str]) -> Vec<TxnOp> {
    let mut spared = Vec::from_iter(SPARED.iter().chain(written).copied());
    spared.sort_unstable();
    let (mut start, mut deletions) = (START.to_owned(), Vec::new());
    for name in spared.into_iter().chain([END]) {
        assert!(name.starts_with(START) || name == END, "{name} is not Contrail's");
        deletions.push(TxnOp::delete(start, Some(DeleteOptions::new().with_range(name))));
        start = name.strip_suffix('/').map_or(format!("{name}\0"), |folder| format!("{folder}0"));
    }
    deletions
}

pub(crate) fn is_spared(key: &[u8]) -> bool {
    let covers = |name: &&str| match name.ends_with('/') {
        true => key.starts_with(name.as_bytes()),
        false => key == name.as_bytes(),
    };
    SPARED.iter().any(covers)
}
