use std::sync::Arc;
use std::time::Duration;

use contrail_query::sets::{self, Block, Cursor, Spelling};
use contrail_query::{Range, Row, canonical_text};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::{
    Answer, Beginning, Error, INLINE_BYTES_MAX, PART_BYTES, PartMemory, PartStore, Reservation,
    SpareParts, Writer,
};

/// Sinks 0, 2, 4 and so on, with `runs` runs at random, which take about 10 bytes each.
fn rows(runs: impl IntoIterator<Item = u64>) -> Vec<Row> {
    let mut random = blake3::Hasher::new().finalize_xof();
    let mut step = |last: &mut u64| {
        let mut bytes = [0; 8];
        random.fill(&mut bytes[..5]);
        *last += 2 + u64::from_le_bytes(bytes);
        *last
    };
    let row = |(place, runs)| {
        let run = |last: &mut u64, _| Some(Range { first: step(last), last: step(last) });
        Row { sink: 2 * place as u64, sources: (0..runs).scan(0, run).collect() }
    };
    runs.into_iter().enumerate().map(row).collect()
}

/// About 44 MB of sets, with a row that is longer than two parts.
fn large_rows() -> Vec<Row> {
    rows((0..3000).map(|place| if place == 1000 { 900_000 } else { 1100 }))
}

fn blocks_of(rows: &[Row]) -> Vec<Block> {
    let mut writer = sets::Writer::new(Vec::new());
    rows.iter().for_each(|row| writer.rows(Range::only(row.sink), &row.sources).unwrap());
    writer.flush().unwrap();
    Block::split_all(std::mem::take(writer.get_mut()).into()).unwrap()
}

async fn append(writer: &mut Writer, blocks: Vec<Block>) -> Result<(), Error> {
    for block in blocks {
        writer.append(block).await?;
    }
    Ok(())
}

/// A writer has one part of its own, and borrows half of what is spare.
const PARTS_HELD_MAX: usize = 8;

async fn write(part_store: &PartStore, rows: &[Row]) -> Writer {
    let spare = SpareParts::new((2 * (PARTS_HELD_MAX - 1) * PART_BYTES) as u64);
    write_with(part_store, rows, &spare).await
}

async fn write_with(part_store: &PartStore, rows: &[Row], spare: &SpareParts) -> Writer {
    let mut writer = Writer::new(part_store.clone(), spare.clone());
    append(&mut writer, blocks_of(rows)).await.unwrap();
    writer.close().unwrap();
    writer
}

async fn read(answer: &Answer, after: Option<u64>) -> Result<String, Error> {
    let (mut reader, mut cursor) = (answer.read(after), Cursor::between(after, None));
    let mut text = Spelling::new(Vec::new());
    while let Some(block) = reader.next().await? {
        cursor.feed(block).unwrap().iter().for_each(|new| text.push(new).unwrap());
    }
    Ok(String::from_utf8(text.finish().unwrap()).unwrap())
}

async fn names_in(store: &InMemory) -> Vec<object_store::path::Path> {
    store.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
}

fn stalled_folder() -> PartStore {
    let stall = ThrottleConfig { wait_put_per_call: Duration::MAX / 4, ..Default::default() };
    PartStore::new(Arc::new(ThrottledStore::new(InMemory::new(), stall)), "query")
}

#[tokio::test]
async fn a_large_answer_resumes_at_any_cursor_in_bounded_memory() {
    let (part_store, rows) = (PartStore::new(Arc::new(InMemory::new()), "query"), large_rows());
    let mut writer = write(&part_store, &rows).await;
    let growing = writer.answer();
    assert!(growing.stored_bytes() as usize > (PARTS_HELD_MAX + 2) * PART_BYTES);
    assert!(growing.bytes_in_memory() <= (PARTS_HELD_MAX + 2) * PART_BYTES);
    let stored = Answer::open(part_store, &writer.store().await.unwrap()).unwrap();
    for after in [None, Some(0), Some(1998), Some(2000), Some(2001), Some(5998), Some(u64::MAX)] {
        let expected = canonical_text(&rows[rows.partition_point(|row| Some(row.sink) <= after)..]);
        assert!(read(&growing, after).await.unwrap() == expected, "growing, after {after:?}");
        assert!(read(&stored, after).await.unwrap() == expected, "stored, after {after:?}");
    }
    assert_eq!(writer.digest().await.unwrap(), hex::encode(Sha256::digest(canonical_text(&rows))));
    drop(writer);
    assert_eq!(growing.bytes_in_memory(), 0);
    assert!(read(&growing, None).await.unwrap() == canonical_text(&rows));
}

#[tokio::test]
async fn all_rows_are_read_long_before_a_vast_text_is_hashed() {
    let mut blocks = sets::Writer::new(Vec::new());
    blocks.rows(Range { first: 0, last: 1 << 40 }, &[Range::only(7)]).unwrap();
    blocks.flush().unwrap();
    let mut writer = Writer::new(stalled_folder(), SpareParts::new(0));
    append(&mut writer, Block::split_all(blocks.get_mut().clone().into()).unwrap()).await.unwrap();
    let summary = writer.close().unwrap();
    assert_eq!((summary.rows.0, summary.sha256), ((1 << 40) + 1, None));
    let mut reader = writer.answer().read(None);
    assert!(reader.next().await.unwrap().is_some() && reader.next().await.unwrap().is_none());
}

#[tokio::test]
async fn a_short_text_lies_in_its_index_however_many_tasks_wrote_it() {
    let rows =
        Vec::from_iter((0..2000).map(|sink| Row { sink, sources: vec![Range::only(sink * sink)] }));
    let mut writer = Writer::new(stalled_folder(), SpareParts::new(0));
    append(&mut writer, rows.chunks(1).flat_map(blocks_of).collect()).await.unwrap();
    let (summary, text) = (writer.close().unwrap(), canonical_text(&rows));
    assert_eq!(summary.sha256.unwrap(), hex::encode(Sha256::digest(&text)));
    let index = writer.store().await.unwrap();
    assert!(index.len() < INLINE_BYTES_MAX);
    assert_eq!(
        Answer::open(stalled_folder(), &index).unwrap().small_text().unwrap(),
        text.as_bytes()
    );
}

#[tokio::test]
async fn an_attempt_deletes_the_parts_of_earlier_ones_and_never_of_later_ones() {
    let (store, rows) = (Arc::new(InMemory::new()), rows([10_000]));
    let attempt = |number| PartStore::new(store.clone(), "query").for_attempt(number);
    let mut index = Vec::new();
    for number in [1, 2, 10] {
        index = write(&attempt(number), &rows).await.store().await.unwrap();
    }
    for (number, left) in [(2, 2), (10, 1)] {
        attempt(number).delete_earlier_attempts().await.unwrap();
        assert_eq!(names_in(&store).await.len(), left);
    }
    assert!(
        read(&Answer::open(attempt(1), &index).unwrap(), None).await.unwrap()
            == canonical_text(&rows)
    );
}

#[tokio::test]
async fn a_missing_or_damaged_part_is_never_read_as_rows() {
    let store = Arc::new(InMemory::new());
    let part_store = PartStore::new(store.clone(), "query");
    let mut index = write(&part_store, &rows([10_000])).await.store().await.unwrap();
    let answer = Answer::open(part_store.clone(), &index).unwrap();
    let other = blocks_of(&rows([1])).remove(0).bytes().clone();
    store.put(&names_in(&store).await[0], other.into()).await.unwrap();
    assert!(matches!(read(&answer, None).await, Err(Error::Lost("damaged"))));
    part_store.delete().await.unwrap();
    assert_eq!(store.list(None).try_collect::<Vec<_>>().await.unwrap(), []);
    assert!(matches!(read(&answer, None).await, Err(Error::Lost("missing"))));
    *index.last_mut().unwrap() ^= 1;
    assert!(matches!(Answer::open(part_store, &index), Err(Error::Lost("damaged"))));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_store_holds_back_only_a_large_answer() {
    let (part_store, hour) = (stalled_folder(), Duration::from_secs(3600));
    let small = rows([1, 2, 3]);
    let index = timeout(hour, write(&part_store, &small).await.store()).await.unwrap().unwrap();
    let stored = Answer::open(part_store.clone(), &index).unwrap();
    assert_eq!(read(&stored, None).await.unwrap(), canonical_text(&small));

    let medium = rows([1000; 1000]);
    let mut writer = timeout(hour, write(&part_store, &medium)).await.unwrap();
    assert!(read(&writer.answer(), None).await.unwrap() == canonical_text(&medium));
    assert!(timeout(hour, writer.store()).await.is_err(), "it must not count as stored");
    assert!(timeout(hour, write(&part_store, &large_rows())).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn spare_parts_carry_one_large_answer_past_a_stalled_store_and_come_back() {
    let (part_store, rows, hour) = (stalled_folder(), large_rows(), Duration::from_secs(3600));
    let spare = SpareParts::new(20 * PART_BYTES as u64);
    let first = timeout(hour, write_with(&part_store, &rows, &spare)).await.unwrap();
    assert!(read(&first.answer(), None).await.unwrap() == canonical_text(&rows));
    assert!(timeout(hour, write_with(&part_store, &rows, &spare)).await.is_err());
    drop(first);
    assert!(timeout(hour, write_with(&part_store, &rows, &spare)).await.is_ok());
}

/// Has room for one reservation.
#[derive(Debug)]
struct OnePlace(Arc<Semaphore>);

impl PartMemory for OnePlace {
    fn try_reserve(&self, _: u64) -> Option<Reservation> {
        Some(Box::new(self.0.clone().try_acquire_owned().ok()?))
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_pays_before_it_holds_much_and_until_its_answer_is_stored() {
    let memory = Arc::new(OnePlace(Semaphore::new(1).into()));
    let writer = || {
        let part_store = PartStore::new(Arc::new(InMemory::new()), "query");
        Writer::new(part_store, SpareParts::new(0)).charged_to(memory.clone())
    };
    let [small, large] = [rows([10]), rows([100_000])].map(|rows| blocks_of(&rows));
    let mut first = writer();
    append(&mut first, large.clone()).await.unwrap();
    append(&mut writer(), small).await.unwrap();
    let mut second = writer();
    assert!(matches!(append(&mut second, large.clone()).await, Err(Error::NoMemory)));
    assert_eq!(second.answer().bytes_in_memory(), 0);
    first.close().unwrap();
    first.store().await.unwrap();
    append(&mut writer(), large).await.unwrap();
}

#[tokio::test]
async fn a_cut_answer_does_not_look_whole() {
    let rows = rows([1, 1]);
    let mut writer = Writer::new(stalled_folder(), SpareParts::new(0));
    let answer = writer.answer();
    append(&mut writer, blocks_of(&rows)).await.unwrap();
    drop(writer);
    assert!(matches!(read(&answer, None).await, Err(Error::Abandoned)));
}

#[tokio::test]
async fn a_replaced_coordinators_late_trace_does_not_hide_its_successors() {
    let first = PartStore::new(Arc::new(InMemory::new()), "query");
    let attempt = |number| first.clone().for_attempt(number);
    for number in [1, 2, 10, 1, 2] {
        attempt(number).write_trace(number.to_string().into(), async |_| true).await.unwrap();
    }
    assert_eq!(attempt(10).read_trace().await.unwrap().unwrap(), "10");
    assert_eq!(attempt(11).read_latest_trace().await.unwrap().unwrap(), "10");
}

#[tokio::test]
async fn a_beginning_has_only_whole_rows_that_the_store_has() {
    let (rows, stalled) = (large_rows(), stalled_folder());
    let waiting = write(&stalled, &rows[..900]).await;
    assert_eq!(Beginning::save(&waiting.answer(), None).await.unwrap(), None);

    // The last of these rows begins in one part, fills two more, and ends in none.
    let part_store = PartStore::new(Arc::new(InMemory::new()), "query");
    let writer = write_with(&part_store, &rows[..=1000], &SpareParts::new(0)).await;
    assert_eq!(Beginning::save(&writer.answer(), None).await.unwrap(), Some(rows[999].sink));
    let mut beginning = Beginning::find(part_store.for_attempt(2)).await.unwrap().unwrap();
    let mut text = Spelling::new(Vec::new());
    while let Some(block) = beginning.next().await.unwrap() {
        text.push(&block).unwrap();
    }
    assert!(text.finish().unwrap() == canonical_text(&rows[..1000]).as_bytes());
}

#[tokio::test]
async fn hashers_of_large_shared_sets_take_turns() {
    let (sources, spare) = (rows([900_000]).remove(0).sources, SpareParts::new(0));
    let write_rows = async |last| {
        let mut blocks = sets::Writer::new(Vec::new());
        blocks.rows(Range { first: 0, last }, &sources).unwrap();
        blocks.flush().unwrap();
        let blocks = Block::split_all(std::mem::take(blocks.get_mut()).into()).unwrap();
        let part_store = PartStore::new(Arc::new(InMemory::new()), "query");
        let mut writer = Writer::new(part_store, spare.clone());
        append(&mut writer, blocks).await.unwrap();
        writer.close().unwrap();
        writer
    };
    let _endless = [write_rows(1 << 30).await, write_rows(1 << 30).await];
    while spare.large_sets.available_permits() > 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    // This has a gigabyte of text, and so needs several turns.
    let digest = timeout(Duration::from_secs(600), write_rows(39).await.digest()).await;
    let row = canonical_text(&[Row { sink: 0, sources: sources.clone() }]);
    let add_row =
        |all: Sha256, sink: u64| all.chain_update(sink.to_string()).chain_update(&row[1..]);
    assert_eq!(
        digest.unwrap().unwrap(),
        hex::encode((0..40).fold(Sha256::new(), add_row).finalize())
    );
}

#[tokio::test]
async fn the_store_holds_a_beginning_at_most_twice_however_often_it_is_copied() {
    let (store, rows) = (Arc::new(InMemory::new()), rows([1100; 1000]));
    for attempt in 1..=6 {
        let part_store = PartStore::new(store.clone(), "query").for_attempt(attempt);
        let beginning = Beginning::find(part_store.clone()).await.unwrap();
        let mut writer = write(&part_store, &rows).await;
        writer.store().await.unwrap();
        let is_listed = [1, 6].contains(&attempt);
        if is_listed {
            Beginning::save(&writer.answer(), beginning.map(|it| it.last_sink())).await.unwrap();
        }
        let parts = writer.answer().contents.borrow().parts.len();
        let copies = if is_listed { 1 } else { 2 };
        assert_eq!(names_in(&store).await.len(), copies * parts + 1, "in attempt {attempt}");
    }
}

#[tokio::test]
async fn a_flows_step_is_read_back_only_whole_and_as_that_step() {
    let store = Arc::new(InMemory::new());
    let part_store = PartStore::new(store.clone(), "query");
    let blocks = sets::from_text(canonical_text(&rows([3, 1])).as_bytes()).unwrap();
    part_store.write_step([1; 32], &blocks).await.unwrap();
    part_store.write_step([2; 32], &[]).await.unwrap();
    let successor = part_store.for_attempt(2);
    successor.delete_earlier_attempts().await.unwrap();
    let read = async |step| successor.read_step([step; 32]).await.unwrap();
    assert_eq!(read(1).await.unwrap()[0].bytes(), blocks[0].bytes());
    assert!(read(2).await.unwrap().is_empty() && read(3).await.is_none());

    let names: Vec<_> = store.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
    store.copy(&names[1], &names[0]).await.unwrap();
    assert!(read(1).await.is_none());
    successor.delete_steps().await.unwrap();
    assert!(read(2).await.is_none());
}
