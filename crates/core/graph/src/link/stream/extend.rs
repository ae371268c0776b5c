//! What a [wave](crate::link::Wave) needs of a tip, and how it makes the next.

use super::{
    Namer, Published, StoredRoot, Tip,
    snapshot::{self, Snapshot},
};
use crate::{
    Error, Objects, Volume,
    coding::{Hash, deserialize, serialize},
    error::{damaged, ensure},
    link::{Layout, Names, transfer::Transfers},
};

impl Tip {
    pub(in crate::link) fn digest(&self) -> Hash {
        self.digest
    }

    pub(in crate::link) fn load_names(
        &self,
        objects: &dyn Objects,
        memory_bytes: usize,
    ) -> Result<Transfers, Error> {
        Namer::resume(self, objects, memory_bytes).map(|namer| namer.chain)
    }

    /// Stores the volume and a root that ends with it. `digest` is that of all epochs up to its end, and `names` is the
    /// result of [`Layout::store_names`] there.
    pub(in crate::link) fn extended(
        &self,
        volume: &Volume,
        digest: Hash,
        names: Option<&[u8]>,
        objects: &dyn Objects,
    ) -> Result<Published, Error> {
        let (mut root, mut needless) = (self.load_root(objects)?, Vec::new());
        let follows = self.root.is_none() || self.span().end == volume.span().start;
        ensure(follows, "a volume does not follow its tip")?;
        let mut snapshot = self.snapshot.clone();
        if let Some(names) = names {
            let (own, stored): (Hash, Snapshot) = deserialize(names)?;
            ensure(own == digest, "a snapshot is of another attempt")?;
            needless.extend(self.snapshot_objects());
            snapshot = Some(stored);
        }
        root.volumes.push(volume.store(objects)?);
        let (name, bytes) = root.encode();
        let len = u32::try_from(bytes.len()).map_err(|_| damaged("a root is too large"))?;
        objects.put(&name, bytes)?;
        needless.extend(self.root.iter().map(|old| old.name.clone()));
        let root = Some(StoredRoot { name, len, span: root.span() });
        Ok(Published { tip: Tip { root, digest, snapshot }, needless })
    }
}

impl Layout {
    /// Stores a snapshot as `prefix/...`, and returns a short note.
    pub(in crate::link) fn store_names(
        &self,
        names: &Names,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Vec<u8>, Error> {
        let stored =
            self.store_snapshot(names.at(), &snapshot::encode(names, 1), prefix, objects)?;
        Ok(serialize(&(names.digest(), stored)))
    }
}
