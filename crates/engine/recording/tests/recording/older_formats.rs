//! Recordings that earlier versions of the recorder wrote, byte for byte.

use std::{fs, path::Path, sync::Arc};

use contrail_machine::InstructionCount;
use contrail_recording::{ChunkHash, MANIFEST_NAME, Prefix, Recording, RecordingId};
use contrail_testkit::older_recording;
use futures::executor::block_on;
use object_store::{ObjectStoreExt, memory::InMemory};
use serde::Deserialize;

use crate::verify;

/// What a catalog kept of the run's first length.
#[derive(Deserialize)]
struct Length {
    id: RecordingId,
    prefix: Prefix,
}

fn first_length(folder: &Path) -> Length {
    serde_json::from_slice(&fs::read(folder.join("first-length.json")).unwrap()).unwrap()
}

#[test]
fn older_formats_replay_and_give_back_their_earlier_lengths() {
    for format in 1..=4 {
        let folder = older_recording(format);
        let recording = Recording::open_folder(&folder).unwrap();
        verify(&recording).unwrap();
        assert_eq!(recording.write_maps().span().is_empty(), format != 3);

        let (Length { id, prefix }, manifest) = (first_length(&folder), recording.manifest());
        assert!(manifest.continues_lists(id, &prefix));
        assert_eq!(RecordingId::of(&manifest.truncated(&prefix).unwrap()), id);
    }
}

#[test]
fn a_lost_checkpoint_of_an_older_format_is_made_again_or_the_run_is_cut_before_it() {
    for format in 2..=4 {
        let (folder, store) = (older_recording(format), Arc::new(InMemory::new()));
        let put = |name: &str, bytes: Vec<u8>| block_on(store.put(&name.into(), bytes.into()));
        let chunks = Recording::open_folder(&folder).unwrap().manifest().chunks();
        for name in chunks.iter().map(|chunk| chunk.name()).chain([MANIFEST_NAME.into()]) {
            put(&name, fs::read(folder.join(&name)).unwrap()).unwrap();
        }
        let run = block_on(Recording::open(store.clone())).unwrap();
        for lost in run.manifest().checkpoint_chunks() {
            assert_eq!(ChunkHash::of(&run.remake_chunk(lost.hash).unwrap().unwrap()), lost.hash);
            let part = run.sound_part(&|hash| hash == lost.hash, InstructionCount(0)).unwrap();
            put(MANIFEST_NAME, part.unwrap().stored().to_vec()).unwrap();
            verify(&block_on(Recording::open(store.clone())).unwrap()).unwrap();
        }
    }
}
