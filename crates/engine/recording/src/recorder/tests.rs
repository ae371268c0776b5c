//! The limits that a continuous recorder reaches only after days, made small.

use contrail_machine::{Channel, Cpu, Received};
use contrail_testkit::echo_elf;
use futures::executor::block_on;

use super::*;
use crate::{Ending, TrafficError};

fn ping() -> Message {
    Message { time: Time(1), channel: Channel(1), bytes: "ping".into() }
}

/// Live traffic that is silent after each message until the recorder has saved the reply.
struct Live {
    messages: Messages<'static>,
    replies: u64,
    /// How many outputs each length has.
    saves: mpsc::Receiver<u64>,
    saved: u64,
}

impl Traffic for Live {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        while self.saved < self.replies {
            let save = self.saves.recv_timeout(Duration::from_secs(300));
            self.saved = save.expect("an idle guest is saved");
        }
        self.messages.receive(cpu, capacity)
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        false
    }

    fn send(&mut self, _: Channel, _: &[u8]) {
        self.replies += 1;
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(Time(0))
    }
}

#[test]
fn a_live_guest_that_falls_idle_is_saved_though_saves_have_thinned_out() {
    let (sender, saves) = mpsc::channel();
    let listener: Listener = Box::new(move |notice| {
        if let Notice::Saved(manifest) = notice {
            sender.send(manifest.facts().outputs).unwrap();
        }
    });
    let mut traffic =
        Live { messages: Messages::new(vec![ping(); 9]), replies: 0, saves, saved: 0 };
    let options = Options { cadence: Cadence::time(Duration::from_millis(1)) };
    let continuous = Some((listener, Limits { exact_saves: 2, ..Limits::DEFAULT }));
    let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
    let whole = record_with(store, &echo_elf(8), &mut traffic, &options, go_on, continuous);
    assert_eq!(whole.unwrap().facts().outputs, 9);
}

/// A pipe that outlasts the recorder's patience before every message.
struct SlowPipe(Messages<'static>);

impl Traffic for SlowPipe {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        // Lengths that fall due while another is being stored are saved as one.
        std::thread::sleep(Duration::from_millis(2));
        self.0.receive(cpu, capacity)
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, _: Instant) -> bool {
        false
    }
}

#[test]
fn a_wait_at_a_checkpoint_that_was_not_saved_does_not_change_the_id() {
    let messages = || Messages::new(vec![ping(); 9]);
    let record = |traffic: &mut dyn Traffic, every| {
        let (store, (sender, saves)) = (Arc::new(InMemory::new()), mpsc::channel());
        let source = store.clone();
        let keep: Listener = Box::new(move |_| sender.send(source.fork()).unwrap());
        let continuous = Some((keep, Limits { exact_saves: 2, ..Limits::DEFAULT }));
        let (options, go_on) =
            (Options::checkpoint_every(every), &mut |_| ControlFlow::Continue(()));
        let whole = record_with(store.clone(), &echo_elf(8), traffic, &options, go_on, continuous);
        let whole = whole.unwrap();
        for saved in saves.try_iter() {
            let length = block_on(Recording::open(Arc::new(saved))).unwrap();
            length.verify(std::num::NonZero::<usize>::MIN, &|_| ()).unwrap();
            if let Some(prefix) = length.manifest().prefix() {
                let continues = whole.manifest().continues(length.id(), &prefix, store.clone());
                assert!(block_on(continues).unwrap());
            }
        }
        whole.id()
    };
    for every in [1, 3, 5] {
        assert_eq!(record(&mut SlowPipe(messages()), every), record(&mut messages(), every));
    }
}

#[test]
fn a_run_whose_manifest_is_full_is_stopped_with_all_of_it_saved() {
    // Some of these fill it at a checkpoint that is saved anyway, and some at one that is not.
    (20_000..21_000).step_by(100).for_each(fill_a_manifest);
}

fn fill_a_manifest(listed_bytes: u64) {
    let limits = Limits { manifest_bytes: MANIFEST_RESERVE_BYTES + listed_bytes, exact_saves: 16 };
    let (store, mut given) = (Arc::new(InMemory::new()), 0);
    let mut traffic = Messages::new(std::iter::repeat_n(ping(), 9999).inspect(|_| given += 1));
    let (options, go_on) = (Options::checkpoint_every(45), &mut |_| ControlFlow::Continue(()));
    let continuous = Some((Box::new(|_: Notice<'_>| {}) as Listener, limits));
    let outcome =
        record_with(store.clone(), &echo_elf(8), &mut traffic, &options, go_on, continuous);
    drop(traffic);
    assert!(matches!(outcome, Err(Error::Full)), "{outcome:?}");

    let saved = block_on(Recording::open(store)).unwrap();
    assert_eq!((saved.facts().inputs, saved.facts().end), (given, Ending::CutShort));
    saved.verify(std::num::NonZero::<usize>::MIN, &|_| ()).unwrap();
    let manifest_bytes = saved.contents().encode().len() as u64;
    let expected = listed_bytes - 3000..listed_bytes + 1000;
    assert!(expected.contains(&manifest_bytes), "it has {manifest_bytes} bytes");
}
