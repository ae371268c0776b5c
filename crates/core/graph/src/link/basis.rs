//! What the names at an epoch were made from.
//!
//! Two attempts at a link need not cut the run alike, nor number their unions alike, so the same name
//! can mean other things in each. All that carries names also says which pruned epochs they come
//! from, and each stage refuses inputs that disagree.

use serde::{Deserialize, Serialize};

use crate::coding::{Hash, quick_hash};

/// Digests of all pruned epochs up to the start of one epoch, and up to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Basis {
    pub(super) before: Hash,
    pub(super) after: Hash,
}

impl Basis {
    /// `epoch` is the digest of the pruned epoch itself.
    pub(super) fn new(before: Hash, epoch: Hash) -> Basis {
        Basis { before, after: quick_hash([before, epoch].as_flattened()) }
    }
}

pub(super) fn digest<'a>(sections: impl IntoIterator<Item = &'a [u8]>) -> Hash {
    quick_hash(&Vec::from_iter(sections.into_iter().flat_map(quick_hash)))
}
