//! What a forger can do, for tests: give a changed graph hashes that fit.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, InMemory, Manifest, Objects, Read, Volume,
    coding::{deserialize, hash, serialize},
    index::tree::Child,
    manifest::{EventBlock, Folder, RecordBlock, Skeleton, Stored, Stream},
    volume,
};

/// A forged tree may be of any height, and its pages may list one another.
const HEIGHT_MENDED: u8 = 6;

/// Rewrites the tables in `objects`, and decodes a volume as if it had named them so.
pub fn with_good_hashes(volume: &[u8], objects: &InMemory) -> Result<Manifest, Error> {
    let mut volume: Volume = volume::parse(volume)?;
    for segment in volume.segments.iter_mut().chain(&mut volume.index.bridges) {
        let forger = Forger { folder: &segment.folder, objects };
        segment.streams.iter_mut().for_each(|stream| forger.mend_records(stream));
        for (_, stream) in &mut segment.events {
            forger.mend_table(stream.table.as_mut(), |block: &mut EventBlock| {
                block.columns.iter_mut().for_each(|column| forger.mend(column));
            });
        }
        if let Skeleton::Stored(skeleton) = &mut segment.skeleton {
            forger.mend(skeleton);
        }
        let others = segment.channels.iter_mut().chain([&mut segment.changes]);
        others.flatten().for_each(|stored| forger.mend(stored));
    }
    for tree in volume.index.buckets.iter_mut().chain([&mut volume.index.directory]) {
        let forger = Forger { folder: &tree.folder, objects };
        tree.top.iter_mut().for_each(|child| forger.mend_child(child, tree.height));
    }
    Manifest::of([volume])
}

struct Forger<'a> {
    folder: &'a Folder,
    objects: &'a InMemory,
}

impl Forger<'_> {
    fn mend_records(&self, stream: &mut Stream) {
        self.mend_table(stream.table.as_mut(), |block: &mut RecordBlock| {
            self.mend(&mut block.stored)
        });
    }

    fn mend_child(&self, child: &mut Child, height: u8) {
        if (1..=HEIGHT_MENDED).contains(&height) {
            self.mend_table(Some(&mut child.stored), |below| self.mend_child(below, height - 1));
        }
        self.mend(&mut child.stored);
    }

    /// The new table goes after all else in its object.
    fn mend_table<T: Serialize + DeserializeOwned>(
        &self,
        table: Option<&mut Stored>,
        mend_entry: impl FnMut(&mut T),
    ) {
        let Some(table) = table else { return };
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
