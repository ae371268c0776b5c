//! What the front does with an executor that a guest has taken over, and how it reads a task's items.

use std::{io::Write, time::Duration};

use contrail_executor::{Channel, Frame};
use contrail_machine::{InstructionCount, Span};
use contrail_query::{Query, Range, Selector, Term};
use contrail_recording::{Options, RecordingId, TrafficReader, record_in_memory};
use contrail_scheduler::{BlobId, Failure, OutputKind, Phase, Position, TICK, TaskError};
use contrail_testkit::Guest;
use object_store::ObjectStoreExt;

use crate::{
    Config, Engine, Launcher, QueryId, Source,
    files::PIECE_BYTES,
    lock,
    protocol::{Call, Content, FromExecutor, Order, Reply, ToExecutor, frame, parse},
};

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

fn write_empty_summary(channel: &Channel, span: Span, bytes: u64) -> Option<String> {
    call(channel, Call::Create)?;
    tell(channel, &FromExecutor::Written { content: Content::Summary(span), bytes, hash: 0 })
}

async fn engine_with(executor: fn(Channel)) -> (RecordingId, Engine) {
    engine_launching(Launcher::Thread(executor)).await
}

async fn engine_launching(launcher: Launcher) -> (RecordingId, Engine) {
    let guest = Guest::random(1, 20_000);
    let mut traffic = TrafficReader::new(&guest.traffic[..]).unwrap();
    let messages = std::iter::from_fn(|| traffic.read_message().unwrap());
    let recording = record_in_memory(&guest.elf, messages, &Options::default()).unwrap();
    recording.store().put(&FOREIGN_CHUNK.into(), "secret".into()).await.unwrap();
    let config = Config {
        cores: 1,
        memory_bytes: 1 << 40,
        cache: None,
        cache_bytes: 0,
        graph_cache_bytes: 0,
        cores_per_query: 1,
        epoch_instructions: None,
        launcher,
    };
    (recording.id(), Engine::local(config, recording, None).unwrap())
}

async fn failure_under(executor: fn(Channel)) -> Failure {
    let (id, engine) = engine_with(executor).await;
    let ask = async {
        engine.admit(QueryId(0), id, Query::default(), Source::Replay).await?.next().await
    };
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(60), ask).await.unwrap().unwrap_err()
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
    let liars: [fn(Channel); 6] = [
        |it| serve(&it, |channel, _| tell(channel, &FromExecutor::Verified(BlobId(0)))),
        |it| serve(&it, |channel, _| tell(channel, &FromExecutor::Inline(OutputKind::Text))),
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

/// Each executor sends the calls, and then neither runs nor reads. Returns once there is a second.
async fn await_replacement_after(calls: impl Iterator<Item = Call>) {
    let folder = tempfile::tempdir().unwrap();
    let frames = calls.flat_map(|call| {
        let bytes = frame(&FromExecutor::Call(0, call), &[], None).bytes;
        [&bytes.len().to_ne_bytes()[..], &bytes].concat()
    });
    std::fs::write(folder.path().join("frames"), Vec::from_iter(frames)).unwrap();
    let script = "cd $0; echo >> starts; /bin/cat frames >&0; exec /bin/sleep 600";
    let arguments = vec!["-c".into(), script.into(), folder.path().into()];
    let (id, engine) =
        engine_launching(Launcher::Process { program: "/bin/sh".into(), arguments }).await;
    let _run = engine.admit(QueryId(0), id, Query::default(), Source::Replay).await.unwrap();
    let is_replaced = async {
        while std::fs::read(folder.path().join("starts")).unwrap_or_default().len() < 2 {
            tokio::time::sleep(TICK).await;
        }
    };
    // The limit only turns a hang into a failure.
    tokio::time::timeout(Duration::from_secs(60), is_replaced).await.expect("it is replaced");
    engine.shut_down().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_executor_is_replaced_on_a_machine_with_no_peers() {
    await_replacement_after(std::iter::empty()).await;
}

/// The kernel charges a socket's buffer some hundred bytes for each reply, so these overfill it.
#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_executor_is_replaced_while_replies_are_on_their_way() {
    let read = |_| Call::ReadRecording { name: FOREIGN_CHUNK.into(), in_bulk: false };
    await_replacement_after((0..2_000).map(read)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_item_is_read_whole_however_many_pieces_it_takes() {
    let lengths = [5, 0, PIECE_BYTES, 2 * PIECE_BYTES + 1];
    let items = lengths.map(|len| Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
    // The last offset makes a fifth item that runs past the end of the file.
    let mut offsets = vec![6 * size_of::<u64>() as u64];
    lengths.iter().chain([&9]).for_each(|len| offsets.push(offsets[offsets.len() - 1] + len));
    let table = Vec::from_iter(offsets.iter().flat_map(|offset| offset.to_le_bytes()));
    let (bundle, Engine(driver)) = ([table, items.concat()].concat(), &engine_with(drop).await.1);
    let mut file = driver.files.create().unwrap();
    file.write_all(&bundle).unwrap();
    let file = driver.files.keep(file, bundle.len() as u64, 0, None);
    for (index, item) in (0..).zip(items) {
        assert!(driver.read_item(file, index).await.unwrap() == item);
    }
    assert_eq!(driver.read_item(file, 4).await, Err(TaskError::Missing(file)));
}
