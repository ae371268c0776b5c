//! Lost chunks are made again, or the run is cut before them.

use contrail_recording::{ChunkHash, MANIFEST_NAME, Messages, record_continuously};
use contrail_testkit::echo_elf;
use futures::executor::block_on;
use object_store::{ObjectStoreExt, memory::InMemory};

use super::*;

/// With and without stamps.
fn samples() -> impl Iterator<Item = Recording> {
    (0..6).map(|seed| {
        let (guest, store) = (Guest::random(seed, 2000), Arc::new(InMemory::new()));
        let (traffic, options) =
            (&mut TrafficReader::new(&guest.traffic[..]).unwrap(), &with_maps(300, 700));
        let go_on = &mut |_| ControlFlow::Continue(());
        match seed % 2 {
            0 => record_to(store, &guest.elf, traffic, options).unwrap(),
            _ => record_continuously(store, &guest.elf, traffic, options, go_on, Box::new(|_| ()))
                .unwrap(),
        }
    })
}

#[test]
fn a_replay_gives_back_every_chunk_of_checkpoints_and_of_outputs() {
    let (store, options) = (Arc::new(InMemory::new()), Options::checkpoint_every(14));
    // Its keys take three chunks each, and a delta two.
    let sizes = (0..).zip([17 << 20, 9 << 20, 100, 17 << 20]);
    let messages = &mut Messages::new(sizes.map(|(seed, len)| message(seed, 0, noise(seed, len))));
    let large = record_to(store, &echo_elf(17 << 20), messages, &options).unwrap();
    for run in samples().chain([large]) {
        let remake = |hash| run.remake_chunk(hash).unwrap().filter(|it| ChunkHash::of(it) == hash);
        let remade = run.manifest().chunks().into_iter().filter_map(|chunk| remake(chunk.hash));
        let sizes = run.manifest().sizes();
        assert_eq!(
            remade.map(|it| it.len() as u64).sum::<u64>(),
            sizes.checkpoints + sizes.outputs
        );
    }
}

#[test]
fn the_part_before_any_lost_chunk_replays_and_the_whole_run_continues_it() {
    let mut parts = 0;
    for run in samples() {
        let program = run.manifest().program_chunks();
        for lost in run.manifest().chunks().into_iter().filter(|it| !program.contains(it)) {
            let part = run.sound_part(&|hash| hash == lost.hash, InstructionCount(0)).unwrap();
            let Some(part) = part else { continue };
            assert!(!part.chunks().contains(&lost));
            block_on(run.store().put(&MANIFEST_NAME.into(), part.stored().clone().into())).unwrap();
            verify(&block_on(Recording::open(run.store())).unwrap()).unwrap();
            if let Some(prefix) = part.prefix() {
                assert!(
                    block_on(run.manifest().continues(part.id(), &prefix, run.store())).unwrap()
                );
                parts += 1;
            }
        }
    }
    assert!(parts > 30, "{parts}");
}
