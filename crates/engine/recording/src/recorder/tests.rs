//! The limits that a continuous recorder reaches only after days, made small.

use std::{
    cell::RefCell,
    num::NonZero,
    rc::Rc,
    sync::atomic::{AtomicUsize, Ordering},
};

use bytes::Bytes;
use contrail_machine::{Channel, Cpu, Received};
use contrail_testkit::echo_elf;
use futures::executor::block_on;
use object_store::{Extensions, ObjectStoreExt, path::Path};
use tokio_util::sync::CancellationToken;

use super::*;
use crate::{Ending, Facts, WholeObjects};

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
    let options = Options::from(Cadence::time(Duration::from_millis(1)));
    let continuous =
        Some((Saving::continuous(listener), Limits { exact_saves: 2, ..Limits::DEFAULT }));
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
        let continuous =
            Some((Saving::continuous(keep), Limits { exact_saves: 2, ..Limits::DEFAULT }));
        let (options, go_on) =
            (Options::checkpoint_every(every), &mut |_| ControlFlow::Continue(()));
        let whole = record_with(store.clone(), &echo_elf(8), traffic, &options, go_on, continuous);
        let whole = whole.unwrap();
        for saved in saves.try_iter() {
            let length = block_on(Recording::open(Arc::new(saved))).unwrap();
            length.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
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
    let limits = Limits {
        manifest_bytes: MANIFEST_RESERVE_BYTES + listed_bytes,
        exact_saves: 16,
        ..Limits::DEFAULT
    };
    let (store, mut given) = (Arc::new(InMemory::new()), 0);
    let mut traffic = Messages::new(std::iter::repeat_n(ping(), 9999).inspect(|_| given += 1));
    let (options, go_on) = (Options::checkpoint_every(45), &mut |_| ControlFlow::Continue(()));
    let continuous = Some((Saving::continuous(Box::new(|_| {})), limits));
    let outcome =
        record_with(store.clone(), &echo_elf(8), &mut traffic, &options, go_on, continuous);
    drop(traffic);
    assert!(matches!(outcome, Err(Error::Full)), "{outcome:?}");

    let saved = block_on(Recording::open(store)).unwrap();
    assert_eq!((saved.facts().inputs, saved.facts().end), (given, Ending::CutShort));
    saved.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
    let manifest_bytes = saved.contents().encode().len() as u64;
    let expected = listed_bytes - 3000..listed_bytes + 1000;
    assert!(expected.contains(&manifest_bytes), "it has {manifest_bytes} bytes");
}

/// Under an order that finds nothing old, in a manifest that the run would fill many times.
fn record_crowded(messages: usize) -> Recording {
    let limits = Limits { manifest_bytes: MANIFEST_RESERVE_BYTES + 8000, ..Limits::DEFAULT };
    let saving = Saving::continuous(Box::new(|_| {}));
    let (keep_from, saved) = (InstructionCount(0), InstructionCount(u64::MAX));
    saving.retention.set(Some(RetentionOrder { keep_from, saved, key_period: Duration::ZERO }));
    let mut traffic = Messages::new(std::iter::repeat_n(ping(), messages));
    let options =
        Options { map_instructions: 100.try_into().ok(), ..Options::checkpoint_every(45) };
    let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
    record_with(store, &echo_elf(8), &mut traffic, &options, go_on, Some((saving, limits))).unwrap()
}

#[test]
fn a_run_under_retention_never_fills_its_manifest() {
    let run = record_crowded(3000);
    assert_eq!((run.facts().outputs, run.facts().end), (3000, Ending::Exit));
    assert!((2000..8000).contains(&run.manifest().stored().len()));
    run.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
}

#[test]
fn a_forged_start_is_refused_or_fails_its_replay() {
    let run = record_crowded(200);
    let fields: [fn(&mut Start) -> &mut u64; 6] = [
        |start| &mut start.instructions.0,
        |start| &mut start.inputs,
        |start| &mut start.input_bytes,
        |start| &mut start.outputs,
        |start| &mut start.output_bytes,
        |start| &mut start.checkpoint_bytes,
    ];
    for field in fields {
        let honest = *field(&mut run.start());
        for value in [0, honest - 1, honest + 1, 1 << 62, u64::MAX] {
            let mut contents = run.contents().clone();
            *field(&mut contents.start) = value;
            assert!(run.manifest().contents.starting_at(contents.start).is_none());
            let (store, name) = (run.store(), crate::MANIFEST_NAME.into());
            block_on(object_store::ObjectStoreExt::put(&store, &name, contents.encode().into()))
                .unwrap();
            let opened = block_on(Recording::open(store));
            opened.and_then(|forged| forged.verify(NonZero::<usize>::MIN, &|_| ())).unwrap_err();
        }
    }
}

/// Live traffic whose clients never pause.
struct Busy {
    messages: Messages<'static>,
    replies: usize,
}

impl Traffic for Busy {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.messages.receive(cpu, capacity)
    }

    fn send(&mut self, _: Channel, _: &[u8]) {
        self.replies += 1;
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(Time(1))
    }
}

/// A disk with a fault that comes at its `fault_at`th write.
#[derive(Debug)]
struct Disk {
    objects: Arc<InMemory>,
    writes: AtomicUsize,
    fault_at: usize,
    fault: DiskFault,
}

#[derive(Debug)]
enum DiskFault {
    /// One write fails, and then the reserve has made room.
    Full,
    Broken,
    HungUntil(CancellationToken),
}

impl fmt::Display for Disk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a faulty disk")
    }
}

#[async_trait::async_trait]
impl WholeObjects for Disk {
    async fn read(&self, name: &Path, _: &Extensions) -> object_store::Result<Bytes> {
        self.objects.get(name).await?.bytes().await
    }

    async fn write(&self, name: &Path, bytes: Bytes) -> object_store::Result<()> {
        let since_fault = self.writes.fetch_add(1, Ordering::Relaxed).checked_sub(self.fault_at);
        match (&self.fault, since_fault) {
            (DiskFault::Full, Some(0)) | (DiskFault::Broken, Some(_)) => {
                return Err(object_store::Error::Generic { store: "disk", source: "no".into() });
            }
            (DiskFault::HungUntil(end), Some(_)) => end.cancelled().await,
            _ => {}
        }
        self.objects.put(name, bytes.into()).await.map(drop)
    }
}

/// Checks that every client is answered, and that the early end is announced once and returned.
/// `all_served` is cancelled when the traffic ends.
fn serve(store: Arc<dyn ObjectStore>, limits: Limits, all_served: CancellationToken) -> Error {
    const MESSAGES: usize = 3000;
    let (sender, early_ends) = mpsc::channel();
    let listener: Listener = Box::new(move |notice| {
        if let Notice::EndedEarly(reason) = notice {
            sender.send(reason.to_string()).unwrap();
        }
    });
    let no_disk = Reserve::in_folder(std::path::Path::new("/nonexistent"));
    let saving = Saving { reserve: Some(no_disk), ..Saving::continuous(listener) };
    let latest_event = saving.latest_event.clone();
    let end = std::iter::from_fn(move || {
        all_served.cancel();
        None
    });
    let messages = Messages::new(std::iter::repeat_n(ping(), MESSAGES).chain(end));
    let mut traffic = Busy { messages, replies: 0 };
    let (options, go_on) = (Options::checkpoint_every(14), &mut |_| ControlFlow::Continue(()));
    let outcome =
        record_with(store, &echo_elf(8), &mut traffic, &options, go_on, Some((saving, limits)));
    let error = outcome.unwrap_err();
    assert_eq!(traffic.replies, MESSAGES);
    assert!(!latest_event.is_within(InstructionCount(u64::MAX)), "it would be reported as idle");
    assert_eq!(Vec::from_iter(early_ends.try_iter()), [error.to_string()]);
    error
}

#[test]
fn a_full_manifest_ends_the_recording_and_not_the_live_guest() {
    let limits = Limits { manifest_bytes: MANIFEST_RESERVE_BYTES + 20_000, ..Limits::DEFAULT };
    let store = Arc::new(InMemory::new());
    assert!(matches!(serve(store.clone(), limits, CancellationToken::new()), Error::Full));
    block_on(Recording::open(store)).unwrap().verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
}

#[test]
fn a_full_disk_ends_the_recording_with_what_there_is_and_the_live_guest_goes_on() {
    let objects = Arc::new(InMemory::new());
    let disk =
        Disk { objects: objects.clone(), writes: 0.into(), fault_at: 60, fault: DiskFault::Full };
    serve(disk.into_store(), Limits::DEFAULT, CancellationToken::new());
    let saved = block_on(Recording::open(objects)).unwrap();
    saved.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
    // A reply takes five chunks and at most one manifest.
    assert!(saved.facts().outputs >= 10 && saved.facts().end == Ending::CutShort);
}

#[test]
fn a_disk_that_is_broken_or_hung_does_not_stop_a_live_guest() {
    let all_served = CancellationToken::new();
    for fault in [DiskFault::HungUntil(all_served.clone()), DiskFault::Broken] {
        let disk = Disk { objects: Arc::default(), writes: 0.into(), fault_at: 60, fault };
        let live_slack = Slack { backlog_bytes: 0, silence: Duration::from_millis(500) };
        let limits = Limits { live_slack, ..Limits::DEFAULT };
        assert!(serve(disk.into_store(), limits, all_served.clone()).is_transient());
    }
}

/// A pipe whose guest is far behind when the recorder is told to stop.
struct Backlog(Messages<'static>);

impl Traffic for Backlog {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.0.receive(cpu, capacity)
    }

    fn has_lost_patience(&mut self) -> bool {
        true
    }
}

#[test]
fn a_piped_guest_that_is_behind_at_a_signal_is_cut_short() {
    let mut traffic = Backlog(Messages::new(std::iter::repeat(ping())));
    let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
    let saving = Saving { is_continuous: false, ..Saving::continuous(Box::new(|_| {})) };
    let run =
        record_and_save(store, &echo_elf(8), &mut traffic, &Options::default(), go_on, saving);
    let run = run.unwrap();
    assert_eq!(run.facts().end, Ending::CutShort);
    run.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
}

/// Live traffic in which a checkpoint falls due while each message is being received.
struct Sluggish(SlowPipe);

impl Traffic for Sluggish {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.0.receive(cpu, capacity)
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(Time(1))
    }
}

#[test]
fn no_checkpoint_comes_between_a_request_and_its_prompt_reply() {
    let mut traffic = Sluggish(SlowPipe(Messages::new(vec![ping(); 9])));
    let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
    let options = Options::from(Cadence::time(Duration::from_millis(1)));
    let run =
        record_continuously(store, &echo_elf(8), &mut traffic, &options, go_on, Box::new(|_| {}))
            .unwrap();
    for moment in run.checkpoints() {
        let cpu = run.replay_from(moment, Memory::new().unwrap()).unwrap().into_machine().cpu;
        assert_eq!(cpu.next_input, cpu.next_output);
    }
}

#[test]
fn a_hung_disk_does_not_hold_up_a_pipes_writer() {
    let all_read = CancellationToken::new();
    let fault = DiskFault::HungUntil(all_read.clone());
    let disk = Disk { objects: Arc::default(), writes: 0.into(), fault_at: 60, fault };
    let (reader, writer) = std::io::pipe().unwrap();
    std::thread::spawn(move || {
        let mut file = crate::TrafficWriter::new(writer).unwrap();
        (0..200_000).for_each(|_| file.write(&ping()).unwrap());
        file.finish().unwrap();
        all_read.cancel();
    });
    let mut traffic = crate::PipedTraffic::new(reader, CancellationToken::new()).unwrap();
    let live_slack = Slack { backlog_bytes: 0, silence: Duration::from_millis(500) };
    let saving =
        Some((Saving::continuous(Box::new(|_| {})), Limits { live_slack, ..Limits::DEFAULT }));
    let (options, go_on) = (Options::checkpoint_every(14), &mut |_| ControlFlow::Continue(()));
    let outcome =
        record_with(disk.into_store(), &echo_elf(8), &mut traffic, &options, go_on, saving);
    assert!(outcome.unwrap_err().is_transient());
}

/// The stores of a service's later recordings.
#[derive(Clone, Default)]
struct LaterStores(Rc<RefCell<Vec<Arc<InMemory>>>>);

impl Sequels for LaterStores {
    fn has_room(&mut self) -> bool {
        true
    }

    fn begin(&mut self) -> (Arc<dyn ObjectStore>, Saving) {
        let store = Arc::new(InMemory::new());
        self.0.borrow_mut().push(store.clone());
        (store, Saving { has_interim_saves: true, ..Saving::continuous(Box::new(|_| {})) })
    }
}

/// Live traffic that falls silent half way, until a second recording has begun.
struct TwoHalves {
    clients: Busy,
    later: LaterStores,
    has_wrong_clock: bool,
}

impl TwoHalves {
    const HALF: usize = 200;

    fn is_silent(&self) -> bool {
        self.clients.replies == TwoHalves::HALF && self.later.0.borrow().is_empty()
    }

    /// Gives the outcome, once it has checked that the second recording has just the second half.
    fn record(first: Arc<dyn ObjectStore>, has_wrong_clock: bool) -> Result<Recording, Error> {
        let (mut later, messages) = (LaterStores::default(), vec![ping(); 2 * TwoHalves::HALF]);
        let clients = Busy { messages: Messages::new(messages.clone()), replies: 0 };
        let traffic = &mut TwoHalves { clients, later: later.clone(), has_wrong_clock };
        let options =
            Options { map_instructions: NonZero::new(64), ..Options::checkpoint_every(99) };
        let (elf, go_on) = (echo_elf(8), &mut |_| ControlFlow::Continue(()));
        let saving = Saving::continuous(Box::new(|_| {}));
        let outcome = record_service(first, &elf, traffic, &options, go_on, saving, &mut later);

        let sequel = block_on(Recording::open(later.0.borrow()[0].clone())).unwrap();
        sequel.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
        assert_eq!([sequel.start().inputs, sequel.start().outputs], [TwoHalves::HALF as u64; 2]);
        let whole = record_in_memory(&elf, messages, &options).unwrap();
        assert_eq!(*sequel.facts(), Facts { start: sequel.start(), ..whole.facts().clone() });
        outcome
    }
}

impl Traffic for TwoHalves {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        let time = self.real_time().unwrap();
        Ok(self.clients.receive(cpu, capacity)?.map(|message| Received { time, ..message }))
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        if self.is_silent() {
            std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        }
        !self.is_silent()
    }

    fn send(&mut self, channel: Channel, bytes: &[u8]) {
        self.clients.send(channel, bytes);
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(Time(if self.has_wrong_clock { 9 } else { 1 }))
    }

    fn set_clock_back(&mut self) -> bool {
        self.is_silent() && std::mem::take(&mut self.has_wrong_clock)
    }
}

/// Busy traffic whose clock is set back half way.
struct SteppedClock {
    clients: Busy,
    is_set_back: bool,
}

impl Traffic for SteppedClock {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        let time = self.real_time().unwrap();
        Ok(self.clients.receive(cpu, capacity)?.map(|message| Received { time, ..message }))
    }

    fn send(&mut self, channel: Channel, bytes: &[u8]) {
        self.clients.send(channel, bytes);
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(Time(if self.is_set_back { 1 } else { 9 }))
    }

    fn needs_clock_set_back(&mut self) -> bool {
        self.clients.replies >= TwoHalves::HALF && !self.is_set_back
    }

    fn set_clock_back(&mut self) -> bool {
        let is_needed = self.needs_clock_set_back();
        self.is_set_back |= is_needed;
        is_needed
    }
}

#[test]
fn no_event_comes_between_a_step_back_and_the_new_recording() {
    let messages = Messages::new(vec![ping(); 2 * TwoHalves::HALF]);
    let traffic = &mut SteppedClock { clients: Busy { messages, replies: 0 }, is_set_back: false };
    let (first, later) = (Arc::new(InMemory::new()), &mut LaterStores::default());
    let (options, go_on) = (Options::default(), &mut |_| ControlFlow::Continue(()));
    let saving = Saving::continuous(Box::new(|_| {}));
    let second =
        record_service(first, &echo_elf(8), traffic, &options, go_on, saving, later).unwrap();
    assert_eq!([second.start().inputs, second.start().outputs], [TwoHalves::HALF as u64; 2]);
    assert_eq!(second.manifest().times(), Some((Time(1), Time(1))));
}

#[test]
fn a_service_is_recorded_again_whichever_write_has_failed() {
    for fault_at in 0..12 {
        let fault = DiskFault::Broken;
        let disk = Disk { objects: Arc::default(), writes: 0.into(), fault_at, fault };
        assert!(TwoHalves::record(disk.into_store(), false).unwrap_err().is_transient());
    }
}

#[test]
fn a_clock_that_goes_back_divides_a_run_between_two_recordings_with_no_gap() {
    let store = Arc::new(InMemory::new());
    let second = TwoHalves::record(store.clone(), true).unwrap();
    let first = block_on(Recording::open(store)).unwrap();
    first.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
    assert_eq!(first.span().end, second.span().start);
    let times = [first, second].map(|it| it.manifest().times().unwrap());
    assert_eq!(times, [(Time(9), Time(9)), (Time(1), Time(1))]);
}

/// A live guest's last seconds.
struct Stopping(Busy);

impl Traffic for Stopping {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.0.receive(cpu, capacity)
    }

    fn send(&mut self, channel: Channel, bytes: &[u8]) {
        self.0.send(channel, bytes);
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(Time(1))
    }

    fn is_stopping(&mut self) -> bool {
        self.0.replies > 0
    }
}

#[test]
fn no_checkpoint_is_taken_during_a_stop() {
    for options in [Options::checkpoint_every(99), Cadence::time(Duration::from_nanos(1)).into()] {
        let traffic = &mut Stopping(Busy { messages: Messages::new(vec![ping(); 99]), replies: 0 });
        let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
        let run =
            record_continuously(store, &echo_elf(8), traffic, &options, go_on, Box::new(|_| {}))
                .unwrap();
        run.verify(NonZero::<usize>::MIN, &|_| ()).unwrap();
        for moment in run.checkpoints() {
            let cpu = run.replay_from(moment, Memory::new().unwrap()).unwrap().into_machine().cpu;
            assert_eq!(cpu.next_output.0, 0);
        }
    }
}

/// Live traffic that is silent until its first save, and whose recorder is held up within each save.
struct Delaying {
    messages: Messages<'static>,
    saves: AtomicUsize,
    /// The least that the recorder has been willing to wait since.
    shortest_wait: Duration,
}

impl Traffic for Delaying {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.messages.receive(cpu, capacity)
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        let wait = deadline.saturating_duration_since(Instant::now());
        if self.saves.load(Ordering::Relaxed) == 0 {
            std::thread::sleep(wait);
            return false;
        }
        self.shortest_wait = self.shortest_wait.min(wait);
        true
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(Time(1))
    }

    fn clock_lead(&self) -> u64 {
        self.saves.fetch_add(1, Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(300));
        0
    }
}

#[test]
fn a_delay_within_a_save_does_not_put_the_next_one_off() {
    let messages = Messages::new(vec![ping(); 9]);
    let traffic = &mut Delaying { messages, saves: 0.into(), shortest_wait: Duration::MAX };
    let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
    let saving = Saving { has_interim_saves: true, ..Saving::continuous(Box::new(|_| {})) };
    record_and_save(store, &echo_elf(8), traffic, &Options::default(), go_on, saving).unwrap();
    assert!(traffic.shortest_wait <= Duration::from_secs(1), "{:?}", traffic.shortest_wait);
}
