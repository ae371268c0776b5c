//! A recorder that saves the run at each checkpoint.

use std::{
    ops::ControlFlow,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use contrail_machine::{Cpu, Received};
use contrail_recording::{
    Cadence, Ending, Error, Listener, Messages, Notice, Options, Prefix, Recording, RecordingId,
    Traffic, TrafficError, TrafficReader, record_continuously,
};
use contrail_testkit::{Guest, echo_elf};
use futures::{executor::block_on, future::try_join_all};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};

use crate::{message, verify, with_maps};

/// `None` for a failed write.
type Heard = Option<(RecordingId, Option<Prefix>)>;

fn listener() -> (Listener, mpsc::Receiver<Heard>) {
    let (sender, heard) = mpsc::channel();
    let tell = move |notice: Notice<'_>| {
        let saved = match notice {
            Notice::Saved(manifest) => Some((manifest.id(), manifest.prefix())),
            Notice::NotSaved(_) | Notice::EndedEarly(_) | Notice::Closed => None,
        };
        sender.send(saved).unwrap();
    };
    (Box::new(tell), heard)
}

fn record(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    checkpoint_every: u64,
    listener: Listener,
) -> Result<Recording, Error> {
    let (options, go_on) = (with_maps(checkpoint_every, 150), &mut |_| ControlFlow::Continue(()));
    record_continuously(store, elf, traffic, &options, go_on, listener)
}

#[test]
fn every_saved_length_is_a_recording_that_the_last_manifest_gives_back() {
    let mut lengths = 0;
    for seed in 0..40 {
        let (guest, store) = (Guest::random(seed, 5000), Arc::new(InMemory::new()));
        let ((listener, heard), traffic) =
            (listener(), &mut TrafficReader::new(&guest.traffic[..]).unwrap());
        let whole = record(store.clone(), &guest.elf, traffic, 97, listener).unwrap();
        assert_eq!(whole.facts().instructions, guest.history().instructions);
        verify(&whole).unwrap();
        for (id, prefix) in heard.try_iter().flatten() {
            let Some(prefix) = prefix else { continue };
            let manifest = whole.manifest().truncated(&prefix).unwrap();
            block_on(store.put(&"manifest".into(), manifest.into())).unwrap();
            let length = block_on(Recording::open(store.clone())).unwrap();
            assert_eq!((length.id(), length.facts().end), (id, Ending::CutShort));
            verify(&length).unwrap();
            lengths += 1;
        }
    }
    assert_ne!(lengths, 0);
}

/// Each message takes a moment, but the guest has to wait for it only if the pipe `is_slow`.
struct Pipe<T> {
    messages: T,
    is_slow: bool,
}

impl<T: Traffic> Traffic for Pipe<T> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.messages.receive(cpu, capacity)
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        if self.is_slow && deadline <= Instant::now() {
            return false;
        }
        thread::sleep(Duration::from_millis(1));
        true
    }
}

#[test]
fn no_wait_for_a_pipe_changes_the_id() {
    let span = Duration::from_millis(20);
    let cadence = Cadence::Time { span, min_instructions: 1, max_instructions: 1 << 30 };
    let id_of = |traffic: &mut dyn Traffic| {
        let (options, store) = (Options::from(cadence), InMemory::new());
        let (go_on, listener) = (&mut |_| ControlFlow::Continue(()), Box::new(|_: Notice<'_>| {}));
        record_continuously(Arc::new(store), &echo_elf(8), traffic, &options, go_on, listener)
            .unwrap()
            .id()
    };
    let messages = || Messages::new((0..100).map(|_| message(1, 1, b"ping".to_vec())));
    let from_a_file = id_of(&mut messages());
    assert_eq!(id_of(&mut Pipe { messages: messages(), is_slow: false }), from_a_file);
    assert_eq!(id_of(&mut Pipe { messages: messages(), is_slow: true }), from_a_file);
}

#[test]
fn every_length_that_is_saved_in_a_silence_replays_and_is_continued_by_all_later_ones() {
    let mut tails = 0;
    for seed in 0..40 {
        let guest = Guest::random(seed, 5000);
        let file = || TrafficReader::new(&guest.traffic[..]).unwrap();
        let from_a_file =
            record(Arc::new(InMemory::new()), &guest.elf, &mut file(), 700, Box::new(|_| {}));

        let (store, (sender, saves)) = (Arc::new(InMemory::new()), mpsc::channel());
        let source = store.clone();
        let keep = move |_: Notice<'_>| {
            sender.send(block_on(Recording::open(Arc::new(source.fork()))).unwrap()).unwrap();
        };
        let traffic = &mut Halting(file());
        let whole = record(store.clone(), &guest.elf, traffic, 700, Box::new(keep)).unwrap();
        assert_eq!(whole.id(), from_a_file.unwrap().id());

        let lengths = Vec::from_iter(saves.try_iter());
        for (place, length) in lengths.iter().enumerate() {
            verify(length).unwrap();
            let Some(prefix) = length.manifest().prefix() else { continue };
            tails += u32::from(prefix.has_tail());
            let continues = lengths[place + 1..]
                .iter()
                .map(|later| later.manifest().continues(length.id(), &prefix, store.clone()));
            let verdicts = block_on(try_join_all(continues)).unwrap();
            assert!(!verdicts.contains(&false), "seed {seed}, length {place}");
        }
    }
    assert_ne!(tails, 0);
}

/// A pipe that outlasts the recorder's patience before every message.
struct Halting<T>(T);

impl<T: Traffic> Traffic for Halting<T> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        // Lengths that fall due while another is being stored are saved as one.
        thread::sleep(Duration::from_millis(1));
        self.0.receive(cpu, capacity)
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, _: Instant) -> bool {
        false
    }
}
