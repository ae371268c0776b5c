//! What the front does with an executor that a guest has taken over, and how it reads a task's items.

use std::{
    fs::File,
    io::Write,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use contrail_executor::{Channel, Frame};
use contrail_machine::{InstructionCount, Span};
use contrail_plans::{Method, OutputKind, Work};
use contrail_query::{Policy, Query, Range, Selector, Term, sets};
use contrail_recording::{
    Lineage, Options, Recording, RecordingId, TrafficReader, record_in_memory,
};
use contrail_scheduler::{BlobId, Failure, Phase, Position, TICK, TaskError};
use contrail_testkit::Guest;
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use tokio::sync::Notify;

use crate::{
    Config, Engine, Launcher, Library, Local, NodeId, QueryId, Source, Trust,
    files::{PIECE_BYTES, Stamp},
    lock,
    protocol::{Call, Content, FromExecutor, Order, Reply, ToExecutor, frame, parse},
};

const MEMORY_BYTES: u64 = 4 << 30;
/// A chunk of another recording, such as a node's cache holds.
const FOREIGN_CHUNK: &str =
    "chunks/0000000000000000000000000000000000000000000000000000000000000000";

/// Makes the attack on each task, and then fails it with what the attack returns.
fn serve(channel: &Channel, attack: fn(&Channel, Order) -> Option<String>) {
    while let Some(received) = channel.receive() {
        if let Some((ToExecutor::Run(order), _)) = parse(&received.bytes) {
            let report = attack(channel, order).unwrap_or("the attack is over".into());
            tell(channel, &FromExecutor::Done(Err(Failure::Recording(report).into())));
        }
    }
}

fn tell(channel: &Channel, message: &FromExecutor) -> Option<String> {
    _ = channel.send(frame(message, &[], None));
    None
}

fn call(channel: &Channel, call: Call) -> Option<Reply> {
    tell(channel, &FromExecutor::Call(0, call));
    loop {
        if let (ToExecutor::Reply(_, reply), _) = parse(&channel.receive()?.bytes)? {
            return Some(reply);
        }
    }
}

fn create(channel: &Channel) -> Option<File> {
    tell(channel, &FromExecutor::Call(0, Call::Create));
    std::iter::from_fn(|| channel.receive()).find_map(|frame| frame.file)
}

fn write_empty_summary(channel: &Channel, span: Span, bytes: u64) -> Option<String> {
    call(channel, Call::Create)?;
    tell(channel, &FromExecutor::Written { content: Content::Summary(span), bytes, hash: 0 })
}

async fn engine_with(executor: fn(Channel)) -> (RecordingId, Engine) {
    engine_launching(Launcher::Thread(executor)).await
}

async fn engine_launching(launcher: Launcher) -> (RecordingId, Engine) {
    let recording = recording(1);
    recording.store().put(&FOREIGN_CHUNK.into(), "secret".into()).await.unwrap();
    (recording.id(), Engine::local(config(launcher), recording, None).unwrap())
}

pub(crate) fn recording(seed: u64) -> Recording {
    let guest = Guest::random(seed, 20_000);
    let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
    let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
    record_in_memory(&guest.elf, messages, &Options::default()).unwrap()
}

pub(crate) fn config(launcher: Launcher) -> Config {
    Config {
        cores: 1,
        memory_bytes: MEMORY_BYTES,
        cache: None,
        cache_bytes: 0,
        graph_cache_bytes: 0,
        trust: Trust::AnyWriter,
        cores_per_query: 1,
        epoch_instructions: None,
        scout_from_instructions: crate::SCOUT_FROM_INSTRUCTIONS,
        summary_bytes_per_query: u64::MAX,
        launcher,
    }
}

fn small_config(executor: fn(Channel)) -> Config {
    Config { memory_bytes: 128 << 20, ..config(Launcher::Thread(executor)) }
}

async fn failure_under(executor: fn(Channel)) -> Failure {
    let (id, engine) = engine_with(executor).await;
    failure_of(&engine, id).await
}

async fn failure_of(engine: &Engine, id: RecordingId) -> Failure {
    let ask = async {
        engine
            .admit(QueryId(rand::random()), id, Query::default(), Source::Replay)
            .await?
            .next()
            .await
    };
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(60), ask).await.unwrap().unwrap_err()
}

/// A slow machine can only lengthen the wait that this demands.
#[tokio::test(flavor = "multi_thread")]
async fn a_task_waits_for_the_memory_of_an_executor_that_dies_slowly_but_not_for_ever() {
    let (id, engine) = engine_with(|channel| serve(&channel, |_, _| Some("it ran".into()))).await;
    let began = std::time::Instant::now();
    engine.0.withhold_memory(MEMORY_BYTES / 2, std::future::pending());
    assert_eq!(failure_of(&engine, id).await, Failure::Recording("it ran".into()));
    assert!(began.elapsed() >= crate::task::EXIT_TIMEOUT, "it ran after {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_executor_reads_no_chunk_that_its_recording_does_not_name() {
    let executor = |channel| {
        serve(&channel, |channel, _| {
            let read = Call::ReadRecording { name: FOREIGN_CHUNK.into(), in_bulk: false };
            Some(format!("{:?}", call(channel, read)?))
        })
    };
    assert_eq!(failure_under(executor).await, Failure::Recording("NotFound".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_executor_that_lies_fails_its_own_query_and_nothing_else() {
    let liars: [fn(Channel); 8] = [
        |it| serve(&it, |channel, _| create(channel).and(create(channel)).and(None)),
        |it| {
            serve(&it, |channel, order| {
                let (content, bytes) =
                    (Content::Summary(order.task.work.span()?), 8 * MEMORY_BYTES);
                create(channel)?.set_len(bytes).ok()?;
                tell(channel, &FromExecutor::Written { content, bytes, hash: 0 })
            })
        },
        |it| {
            serve(&it, |channel, _| {
                tell(channel, &FromExecutor::Verified(BlobId(0), Stamp::default()))
            })
        },
        |it| {
            serve(&it, |channel, _| {
                tell(channel, &FromExecutor::Inline(OutputKind::Text { length: 1 }))
            })
        },
        |it| serve(&it, |channel, _| write_empty_summary(channel, Span::new(9, 3), 0)),
        |it| serve(&it, |it, order| write_empty_summary(it, order.task.work.span()?, u64::MAX)),
        |it| {
            serve(&it, |channel, order| {
                let [at, end] = [InstructionCount(u64::MAX); 2];
                let position = Position { phase: Phase::Replaying, at, end };
                tell(channel, &FromExecutor::Position(order.nonce, position))
            })
        },
        |it| serve(&it, |channel, _| channel.send(Frame::default()).ok().and(None)),
    ];
    for (number, liar) in liars.into_iter().enumerate() {
        let failure = failure_under(liar).await;
        assert!(matches!(failure, Failure::Crashed(_)), "liar {number}: {failure}");
    }
}

/// So it is with a process that passes its limit on memory while its order is on the way.
#[tokio::test(flavor = "multi_thread")]
async fn an_executor_that_does_not_take_all_of_its_order_can_still_be_ended() {
    let (id, engine) = engine_with(|_channel| {
        loop {
            std::thread::park()
        }
    })
    .await;
    // Far more than a socket's buffer holds.
    let far = |number: u64| Range::only(u64::MAX / 2 + 2 * number);
    let terms = (0..19_000).map(|number| Term { events: far(number), ..Term::EVERYTHING });
    let sinks = Selector { terms: terms.chain([Term::EVERYTHING]).collect() };
    let query = Query { sinks, ..Query::default() };
    let run = engine.admit(QueryId(0), id, query, Source::Replay).await.unwrap();
    let await_tasks = async |count| {
        while lock(&engine.0.running).len() != count {
            tokio::time::sleep(TICK).await;
        }
    };
    await_tasks(1).await;
    tokio::time::sleep(5 * TICK).await;
    drop(run);
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(60), await_tasks(0)).await.unwrap();
}

/// Each executor sends the bytes, and then neither runs nor reads. In `folder` it adds a line to
/// `starts` before, and makes `sent` after.
async fn engine_sending(bytes: Vec<u8>, folder: &Path) -> (RecordingId, Engine) {
    std::fs::write(folder.join("frames"), bytes).unwrap();
    let script = "cd $0; echo >> starts; /bin/cat frames >&0 && echo > sent; exec /bin/sleep 600";
    let arguments = vec!["-c".into(), script.into(), folder.into()];
    engine_launching(Launcher::Process { program: "/bin/sh".into(), arguments }).await
}

/// Returns once there are a probe and a second executor, and says whether the front took all calls of the first.
async fn await_replacement_after(calls: impl Iterator<Item = Call>) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let frames = calls.flat_map(|call| {
        let bytes = frame(&FromExecutor::Call(0, call), &[], None).bytes;
        [&bytes.len().to_ne_bytes()[..], &bytes].concat()
    });
    let (id, engine) = engine_sending(frames.collect(), folder.path()).await;
    let _run = engine.admit(QueryId(0), id, Query::default(), Source::Replay).await.unwrap();
    let is_replaced = async {
        // Probes that fail are repeated, so the starts alone do not show that the task runs again.
        let starts = || std::fs::read(folder.path().join("starts")).unwrap_or_default().len();
        while starts() < 3 || engine.0.statistics().load.tasks_running == 0 {
            tokio::time::sleep(TICK).await;
        }
    };
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(60), is_replaced).await.expect("it is replaced");
    engine.shut_down().await;
    folder.path().join("sent").exists()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_executor_is_replaced_on_a_machine_with_no_peers() {
    await_replacement_after(std::iter::empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_is_sick_for_as_long_as_its_executors_die_without_a_guest() {
    static IS_MENDED: AtomicBool = AtomicBool::new(false);
    let (id, engine) = engine_with(|channel| {
        if IS_MENDED.load(Relaxed) {
            crate::serve(channel);
        }
    })
    .await;
    failure_of(&engine, id).await;
    for is_sick in [true, false] {
        let has_come = async {
            while engine.0.statistics().is_sick != is_sick {
                tokio::time::sleep(TICK).await;
            }
        };
        // The limit only turns a hang into a failure.
        tokio::time::timeout(Duration::from_secs(60), has_come).await.expect("it finds out");
        IS_MENDED.store(true, Relaxed);
    }
}

/// The kernel charges a socket's buffer some hundred bytes for each reply, so these overfill it.
#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_executor_is_replaced_while_replies_are_on_their_way() {
    let read = |_| Call::ReadRecording { name: FOREIGN_CHUNK.into(), in_bulk: false };
    await_replacement_after((0..2_000).map(read)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_front_takes_only_so_many_calls_whose_replies_are_not_read() {
    let read = |_| Call::ReadRecording { name: "x".repeat(1000), in_bulk: false };
    assert!(!await_replacement_after((0..5_000).map(read)).await);
}

/// An honest executor can begin such a frame before it is stopped, so it is offered more memory.
#[tokio::test(flavor = "multi_thread")]
async fn a_frame_that_is_longer_than_its_executors_memory_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (id, engine) = engine_sending(MEMORY_BYTES.to_ne_bytes().into(), folder.path()).await;
    assert!(matches!(failure_of(&engine, id).await, Failure::OverBudget(_)));
}

struct TwoRecordings([Recording; 2]);

#[async_trait::async_trait]
impl Library for TwoRecordings {
    async fn open(
        &self,
        id: RecordingId,
        _: crate::Asker,
    ) -> Result<Recording, contrail_recording::Error> {
        Ok(self.0.iter().find(|recording| recording.id() == id).unwrap().clone())
    }

    async fn lineage(&self, _: RecordingId) -> Result<Option<Lineage>, Failure> {
        Ok(None)
    }

    fn graph_store(&self, _: RecordingId) -> Option<Arc<dyn ObjectStore>> {
        None
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_executor_is_given_the_tasks_of_only_one_run() {
    let count_runs = |channel: Channel| {
        let mut runs = std::collections::BTreeSet::new();
        while let Some(received) = channel.receive() {
            if let Some((ToExecutor::Run(order), _)) = parse(&received.bytes) {
                runs.insert(order.job.series.run);
                let report = Failure::Recording(runs.len().to_string());
                tell(&channel, &FromExecutor::Done(Err(report.into())));
            }
        }
    };
    let library = Arc::new(TwoRecordings([1, 2].map(recording)));
    let transport = Arc::new(Local { recording: recording(1), graph_store: None });
    let config = config(Launcher::Thread(count_runs));
    let engine = Engine::start(NodeId(0), config, library.clone(), transport).unwrap();
    for recording in library.0.iter().cycle().take(4) {
        assert_eq!(failure_of(&engine, recording.id()).await, Failure::Recording("1".into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_executor_that_adds_to_a_file_which_it_has_handed_over_is_ended() {
    let executor = |channel| {
        serve(&channel, |channel, order| {
            let (mut file, start) = (create(channel)?, order.task.work.span()?.start.0);
            let content = Content::Summary(Span::new(start, start + 1));
            tell(channel, &FromExecutor::Written { content, bytes: 0, hash: 0 });
            // The reply shows that the front has taken the file.
            call(channel, Call::ReadRecording { name: String::new(), in_bulk: false })?;
            file.write_all(b"more").ok().and(None)
        })
    };
    let expected = Failure::Crashed("its executor wrote more than it may".into());
    assert_eq!(failure_under(executor).await, expected);
}

/// Passes tasks on to a real executor, and returns the first order that is `is_kept`.
fn pass_on(front: &Channel, is_kept: impl Fn(&Work) -> bool) -> Option<Order> {
    let (real, runtime) = (Launcher::Thread(crate::serve), tokio::runtime::Runtime::new().unwrap());
    let real = runtime.block_on(real.spawn(std::time::Duration::ZERO)).unwrap();
    let (sender, receiver) = (front.clone(), real.clone());
    runtime.spawn(async move {
        while let Some(frame) = receiver.receive().await {
            _ = tokio::task::block_in_place(|| sender.send(frame));
        }
    });
    loop {
        let frame = front.receive()?;
        match parse(&frame.bytes) {
            Some((ToExecutor::Run(order), _)) if is_kept(&order.task.work) => return Some(order),
            _ => _ = runtime.block_on(real.send(frame)),
        }
    }
}

fn crash_on_graphs(front: Channel) {
    pass_on(&front, |work| matches!(work, Work::Read { .. }));
}

/// Is honest, but for work of these names, which it says has made these outputs.
fn make_up(front: &Channel, names: &[&str], outputs: impl Iterator<Item = OutputKind> + Clone) {
    let output = sets::from_text(b"0\t0\n").unwrap()[0].bytes().repeat(500);
    while pass_on(front, |work| names.contains(&work.name())).is_some() {
        let mut frames =
            outputs.clone().map(|kind| frame(&FromExecutor::Inline(kind), &output, None));
        _ = frames.try_for_each(|frame| front.send(frame));
        tell(front, &FromExecutor::Done(Ok(())));
    }
}

async fn link_failure_under(executor: fn(Channel)) -> Failure {
    let (recording, store) = (recording(1), Arc::new(InMemory::new()));
    let (id, config) = (recording.id(), small_config(executor));
    let engine = Engine::local(config, recording, Some(store)).unwrap();
    let link = async { engine.admit_link(QueryId(0), id, Policy::Data).await?.next().await };
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(60), link).await.expect("it ends").unwrap_err()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_that_makes_other_outputs_than_its_work_calls_for_fails_its_job() {
    use OutputKind::{Carried, Note, Text};
    let liars: [fn(Channel); 4] = [
        |it| make_up(&it, &["join"], [Carried { is_empty: false }].into_iter()),
        |it| make_up(&it, &["prepare"], [Text { length: 1 }].into_iter()),
        |it| make_up(&it, &["write bucket"], [].into_iter()),
        |it| make_up(&it, &["publish"], [Note].into_iter()),
    ];
    for (number, liar) in liars.into_iter().enumerate() {
        let expected = Failure::Crashed("its executor broke the protocol".into());
        assert_eq!(link_failure_under(liar).await, expected, "liar {number}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_cannot_fill_the_store() {
    let flood = |front: Channel| {
        while let Some(order) = pass_on(&front, |work| work.name() == "write bucket") {
            let Method::Link { bytes_max, .. } = order.job.method else { return };
            // They all have one name, so that the test takes little memory.
            let (object, bytes) = (vec![0; 8 << 20], 5 * (bytes_max + order.memory_bytes));
            let write = FromExecutor::Call(0, Call::WriteGraph { name: "object".into() });
            let mut objects = (0..bytes).step_by(object.len());
            objects.all(|_| {
                front.send(frame(&write, &object, None)).is_ok() && front.receive().is_some()
            });
            tell(&front, &FromExecutor::Done(Err(Failure::Recording("it has".into()).into())));
        }
    };
    let failure = link_failure_under(flood).await;
    assert!(failure.to_string().contains("its graph passes"), "{failure}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_whose_text_is_unread_is_held_back_though_some_parts_are_small() {
    static HAS_WRITTEN: Notify = Notify::const_new();
    let write_text = |front: Channel| {
        pass_on(&front, |work| ["rows", "merge"].contains(&work.name()));
        // The files are holes, and together twice the most that may be unread.
        let (content, bytes) = (Content::Other(OutputKind::Text { length: 1 }), 32 << 20);
        for _ in 0..64 {
            _ = create(&front).map(|file| file.set_len(bytes));
            tell(&front, &FromExecutor::Written { content, bytes, hash: 0 });
            _ = front.send(frame(
                &FromExecutor::Inline(OutputKind::Text { length: 1 }),
                b"\n",
                None,
            ));
        }
        // The reply shows that the front has taken them all.
        create(&front);
        HAS_WRITTEN.notify_one();
        while front.receive().is_some() {}
    };
    let (id, engine) = engine_with(write_text).await;
    let _run = engine.admit(QueryId(0), id, Query::default(), Source::Replay).await.unwrap();
    let is_held_back = async {
        HAS_WRITTEN.notified().await;
        while engine.0.statistics().load.tasks_running > 0 {
            tokio::time::sleep(TICK).await;
        }
    };
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(60), is_held_back).await.expect("it is held back");
}

/// Small parts of a text stay in the front's memory until their task ends.
#[tokio::test(flavor = "multi_thread")]
async fn the_front_holds_no_more_outputs_than_their_task_has_memory() {
    let flood = |it| {
        make_up(&it, &["rows", "merge"], std::iter::repeat_n(OutputKind::Text { length: 1 }, 5_000))
    };
    let recording = recording(1);
    let (id, engine) =
        (recording.id(), Engine::local(small_config(flood), recording, None).unwrap());
    let mut run = engine.admit(QueryId(0), id, Query::default(), Source::Replay).await.unwrap();
    let end = loop {
        match run.next().await {
            Ok(Some(_)) => {}
            end => break end,
        }
    };
    assert!(matches!(end, Err(Failure::OverBudget(_))), "{end:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_graph_whose_reader_keeps_crashing_costs_only_time() {
    let (recording, store) = (recording(1), Arc::new(InMemory::new()));
    let (id, config) = (recording.id(), config(Launcher::Thread(crash_on_graphs)));
    let engine = Engine::local(config, recording, Some(store)).unwrap();
    engine.admit_link(QueryId(0), id, Policy::Data).await.unwrap().next().await.unwrap();
    let mut answers = Vec::new();
    for (number, source) in [(1, Source::Replay), (2, Source::GraphIfLinked)] {
        let mut run = engine.admit(QueryId(number), id, Query::default(), source).await.unwrap();
        let mut text = Vec::new();
        while let Some(more) = run.next().await.unwrap() {
            text.extend_from_slice(more.bytes());
        }
        answers.push(sets::to_text(&text).unwrap());
    }
    assert!(!answers[0].is_empty() && answers[0] == answers[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_item_is_read_whole_however_many_pieces_it_takes() {
    let lengths = [5, 0, PIECE_BYTES, 2 * PIECE_BYTES + 1];
    let items = lengths.map(|len| Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
    // The last offset makes a fifth item that runs past the end of the file.
    let mut offsets = vec![6 * size_of::<u64>() as u64];
    lengths.iter().chain([&9]).for_each(|len| offsets.push(offsets[offsets.len() - 1] + len));
    let table = Vec::from_iter(offsets.iter().flat_map(|offset| offset.to_le_bytes()));
    let (bundle, Engine(driver, _)) =
        ([table, items.concat()].concat(), &engine_with(drop).await.1);
    let mut file = driver.files.create().unwrap();
    file.write_all(&bundle).unwrap();
    let file = driver.files.keep(file, bundle.len() as u64, 0, None);
    for (index, item) in (0..).zip(items) {
        assert!(driver.read_item(file, index).await.unwrap() == item);
    }
    assert_eq!(driver.read_item(file, 4).await, Err(TaskError::Missing(file)));
}
