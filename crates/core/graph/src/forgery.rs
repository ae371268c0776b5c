//! What a forger can do, for tests: give a changed graph hashes that fit.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, InMemory, Manifest, Objects, Read,
    coding::{deserialize, hash, serialize},
    manifest::{EventBlock, Folder, RecordBlock, Skeleton, Stored, Stream},
};

/// Rewrites the tables in `objects`, and decodes `manifest` as if it had named them so.
pub fn with_good_hashes(manifest: &[u8], objects: &InMemory) -> Result<Manifest, Error> {
    let mut manifest = Manifest::parse(manifest)?;
    for segment in &mut manifest.segments {
        let forger = Forger { folder: &segment.folder, objects };
        segment.streams.iter_mut().for_each(|stream| forger.mend_records(stream));
        for (_, stream) in &mut segment.events {
            forger.mend_table(stream, |block: &mut EventBlock| {
                block.columns.iter_mut().for_each(|column| forger.mend(column));
            });
        }
        if let Skeleton::Stored(skeleton) = &mut segment.skeleton {
            forger.mend(skeleton);
        }
        let others = segment.channels.iter_mut().chain([&mut segment.changes]);
        others.flatten().for_each(|stored| forger.mend(stored));
    }
    for bucket in &mut manifest.buckets {
        Forger { folder: &bucket.folder, objects }.mend_records(&mut bucket.stream);
    }
    let (name, bytes) = manifest.encode();
    Manifest::decode(&name, &bytes)
}

struct Forger<'a> {
    folder: &'a Folder,
    objects: &'a InMemory,
}

impl Forger<'_> {
    fn mend_records(&self, stream: &mut Stream) {
        self.mend_table(stream, |block: &mut RecordBlock| self.mend(&mut block.stored));
    }

    /// The new table goes after all else in its object.
    fn mend_table<T: Serialize + DeserializeOwned>(
        &self,
        stream: &mut Stream,
        mend_entry: impl FnMut(&mut T),
    ) {
        let Some(table) = &mut stream.table else { return };
        if let Ok(mut entries) = self.read(table).and_then(|bytes| deserialize::<Vec<T>>(&bytes)) {
            entries.iter_mut().for_each(mend_entry);
            let (bytes, mut contents) = (serialize(&entries), self.objects.contents());
            let object = contents.entry(self.folder.name(table.object)).or_default();
            (table.offset, table.len) = (object.len() as u32, bytes.len() as u32);
            *object = [&object[..], &bytes].concat().into();
        }
        self.mend(table);
    }

    fn mend(&self, stored: &mut Stored) {
        stored.hash = self.read(stored).map_or(stored.hash, |bytes| hash(&bytes));
    }

    fn read(&self, &Stored { object, offset, len, .. }: &Stored) -> Result<Vec<u8>, Error> {
        let read =
            Read { name: self.folder.name(object), offset: offset.into(), len, is_shared: false };
        Ok(self.objects.get(&[read])?.concat())
    }
}
