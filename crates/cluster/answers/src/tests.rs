use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use contrail_api::JsonRow;
use contrail_query::{Range, Row, canonical_text};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use proptest::prelude::*;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::{
    Answer, Compactor, Cursor, Error, Expander, JsonRows, PART_BYTES, PartMemory, PartStore,
    Reservation, RowsThrough, SpareParts, Writer,
};

/// Sinks 0, 2, 4 and so on, with `runs` runs of about 13 bytes each.
fn rows(runs: impl IntoIterator<Item = u64>) -> Vec<Row> {
    let sources = |runs| (0..runs).map(|run| Range::only(100_000_000_000 + 2 * run)).collect();
    let row = |(place, runs)| Row { sink: 2 * place as u64, sources: sources(runs) };
    runs.into_iter().enumerate().map(row).collect()
}

/// About 50 MB, with a row that is longer than two parts.
fn large_rows() -> Vec<Row> {
    rows((0..3000).map(|place| if place == 1000 { 800_000 } else { 1000 }))
}

/// A writer has one part of its own, and borrows half of what is spare.
const PARTS_HELD_MAX: usize = 8;

async fn write(part_store: &PartStore, rows: &[Row]) -> Writer {
    let spare = SpareParts::new((2 * (PARTS_HELD_MAX - 1) * PART_BYTES) as u64);
    write_with(part_store, rows, &spare).await
}

async fn write_with(part_store: &PartStore, rows: &[Row], spare: &SpareParts) -> Writer {
    let mut writer = Writer::new(part_store.clone(), spare.clone());
    // A prime, so that the cuts fall anywhere in a row.
    for piece in canonical_text(rows).as_bytes().chunks(99_991) {
        writer.append(piece).await.unwrap();
    }
    writer.close();
    writer
}

async fn read(answer: &Answer, after: Option<u64>) -> Result<String, Error> {
    let (mut reader, mut cursor, mut text) = (answer.read(after), Cursor::after(after), Vec::new());
    while let Some(piece) = reader.next().await? {
        text.extend_from_slice(&cursor.feed(&piece));
    }
    Ok(String::from_utf8(text).unwrap())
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
    assert!(growing.bytes() as usize > (PARTS_HELD_MAX + 2) * PART_BYTES);
    assert!(growing.bytes_in_memory() <= (PARTS_HELD_MAX + 2) * PART_BYTES);
    let stored = Answer::open(part_store, &writer.store().await.unwrap()).unwrap();
    for after in [None, Some(0), Some(1998), Some(2000), Some(2001), Some(5998), Some(u64::MAX)] {
        let expected = canonical_text(&rows[rows.partition_point(|row| Some(row.sink) <= after)..]);
        assert!(read(&growing, after).await.unwrap() == expected, "growing, after {after:?}");
        assert!(read(&stored, after).await.unwrap() == expected, "stored, after {after:?}");
    }
    drop(writer);
    assert_eq!(growing.bytes_in_memory(), 0);
    assert!(read(&growing, None).await.unwrap() == canonical_text(&rows));
}

#[tokio::test]
async fn a_long_row_leaves_its_thread_to_others_while_it_is_written() {
    let (part_store, rows) = (stalled_folder(), rows([1, PART_BYTES as u64 / 6, 1]));
    let mut writer = Writer::new(part_store, SpareParts::new(4 * PART_BYTES as u64));
    let (answer, expected) = (writer.answer(), canonical_text(&rows));
    let mut appending = Box::pin(writer.append(expected.as_bytes()));
    assert!(futures::poll!(&mut appending).is_pending());
    assert!(answer.bytes() < expected.len() as u64 * 2 / 3);
    appending.await.unwrap();
    assert_eq!(writer.close().sha256.unwrap(), hex::encode(Sha256::digest(&expected)));
    assert!(read(&answer, None).await.unwrap() == expected);
}

#[tokio::test]
async fn a_missing_or_damaged_part_is_never_read_as_text() {
    let store = Arc::new(InMemory::new());
    let part_store = PartStore::new(store.clone(), "query");
    let mut index = write(&part_store, &rows([10_000])).await.store().await.unwrap();
    let answer = Answer::open(part_store.clone(), &index).unwrap();
    store.put(&"answers/query/000000".into(), "0\t1\n".into()).await.unwrap();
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
    let [small, large] = [rows([10]), rows([100_000])].map(|rows| canonical_text(&rows));
    let mut first = writer();
    first.append(large.as_bytes()).await.unwrap();
    writer().append(small.as_bytes()).await.unwrap();
    let mut second = writer();
    assert!(matches!(second.append(large.as_bytes()).await, Err(Error::NoMemory)));
    assert_eq!(second.answer().bytes_in_memory(), 0);
    first.close();
    first.store().await.unwrap();
    writer().append(large.as_bytes()).await.unwrap();
}

#[tokio::test]
async fn a_cut_answer_does_not_look_whole() {
    let rows = rows([1, 1]);
    let mut writer = Writer::new(stalled_folder(), SpareParts::new(0));
    let answer = writer.answer();
    writer.append(canonical_text(&rows).as_bytes()).await.unwrap();
    drop(writer);
    assert!(matches!(read(&answer, None).await, Err(Error::Abandoned)));
}

proptest! {
    /// Each stream starts from the top, comes in pieces of its own size, and breaks anywhere.
    #[test]
    fn a_cursor_passes_each_row_once(
        runs in prop::collection::vec(1..4u64, 0..20),
        breaks in prop::collection::vec((1..60usize, 0..900usize), 0..5),
    ) {
        let text = canonical_text(&rows(runs)).into_bytes();
        let (mut cursor, mut passed) = (Cursor::after(None), Vec::new());
        for (piece, length) in breaks.into_iter().chain([(17, usize::MAX)]) {
            cursor.restart();
            for piece in text[..length.min(text.len())].chunks(piece) {
                passed.extend_from_slice(&cursor.feed(piece));
                prop_assert!(passed.last().is_none_or(|&last| last == b'\n'));
            }
        }
        prop_assert_eq!(passed, text);
    }
}

/// What a node does with an answer on its way to a client, with rows of up to 800 KB.
fn pieces_through(text: &[u8], last: u64, breaks: Vec<(usize, usize)>) -> Vec<Bytes> {
    let (mut cursor, mut bound) = (Cursor::splitting(Some(0)), RowsThrough::new(last));
    let mut pieces = Vec::new();
    for (piece_bytes, length) in breaks.into_iter().chain([(99_991, usize::MAX)]) {
        cursor.restart();
        for piece in text[..length.min(text.len())].chunks(piece_bytes) {
            let rows = cursor.feed(piece);
            assert!(rows.len() <= piece_bytes + (256 << 10));
            if !rows.is_empty() {
                let (wanted, is_past) = bound.feed(rows);
                pieces.push(wanted);
                if is_past {
                    return pieces;
                }
            }
        }
    }
    pieces
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_long_row_is_passed_on_and_converted_in_pieces(
        runs in prop::collection::vec(prop_oneof![Just(2_u64), Just(25_000), 1..60_000_u64], 1..8),
        breaks in prop::collection::vec((1000..900_000_usize, 0..2_000_000_usize), 0..5),
        last in 0..16_u64,
    ) {
        let mut rows = rows(runs.iter().copied());
        rows.iter_mut().for_each(|row| row.sources.insert(0, Range { first: 5, last: 70 }));
        let pieces = pieces_through(canonical_text(&rows).as_bytes(), last, breaks);
        rows.retain(|row| (1..=last).contains(&row.sink));
        let expected = canonical_text(&rows).into_bytes();
        prop_assert!(pieces.concat() == expected);

        let (mut compactor, mut json) = (Compactor::default(), JsonRows::default());
        let compact = Vec::from_iter(pieces.iter().map(|piece| compactor.compact(piece))).concat();
        prop_assert!(Expander::default().expand(&mut compact.into(), usize::MAX).unwrap() == expected);
        let line = |row| serde_json::to_string(&JsonRow::from(row)).unwrap() + "\n";
        let lines = Vec::from_iter(pieces.iter().map(|piece| json.convert(piece))).concat();
        prop_assert!(lines == rows.into_iter().map(line).collect::<String>().as_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn writers_share_the_memory_for_compressed_copies() {
    const WRITERS: u64 = 4;
    let (spare, part) = (SpareParts::new(1 << 40), vec![b'1'; PART_BYTES]);
    let copies_of = async |writers, parts| {
        let (part_store, mut stalled) = (stalled_folder(), Vec::new());
        for _ in 0..writers {
            let mut writer = Writer::new(part_store.clone(), spare.clone());
            for _ in 0..=parts {
                writer.append(&part).await.unwrap();
            }
            stalled.push(writer);
        }
        // The clock moves only once nothing is being compressed.
        tokio::time::sleep(Duration::from_secs(1)).await;
        part_store.packed_bytes()
    };
    let copies = copies_of(WRITERS, 8).await / copies_of(1, 1).await;
    let unpaid_bytes = (copies - WRITERS) * PART_BYTES as u64 / 2;
    assert!(copies > WRITERS && unpaid_bytes <= crate::COPIES_BYTES_MAX, "{copies} copies");
}
