//! An answer of several parts that release 0.1.0 stored as text is read as sets.

use std::path::Path;
use std::sync::Arc;

use contrail_answers::{Answer, Error, PartStore};
use contrail_query::sets::{Cursor, Spelling};
use contrail_query::{Range, Row, canonical_text};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use sha2::{Digest, Sha256};

/// As that release's command line gave it.
const SHA256: &str = "7fcb2f5b4a03ef3fea2f47edb7f085d5a15dccb6f24774bd25c54ca588933e5e";

fn rows() -> Vec<Row> {
    let sources = |sink: u64| (0..2000 * (1 + sink / 1000)).step_by(2).map(Range::only).collect();
    (0..2000).map(|sink| Row { sink, sources: sources(sink) }).collect()
}

async fn open() -> (Answer, Arc<InMemory>) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-0.1.0");
    let store = Arc::new(InMemory::new());
    for name in (0..4).map(|part| format!("answers/query/{part:06}")) {
        let part = std::fs::read(folder.join(&name)).unwrap();
        store.put(&name.into(), part.into()).await.unwrap();
    }
    let index = std::fs::read(folder.join("index")).unwrap();
    (Answer::open(PartStore::new(store.clone(), "query"), &index).unwrap(), store)
}

/// On a failure, gives the part that could not be read.
async fn read(answer: &Answer, after: Option<u64>) -> Result<Vec<u8>, (Error, usize)> {
    let (mut reader, mut cursor) = (answer.read(after), Cursor::between(after, None));
    let mut text = Spelling::new(Vec::new());
    while let Some(block) = reader.next().await.map_err(|error| (error, reader.part()))? {
        cursor.feed(block).unwrap().iter().for_each(|new| text.push(new).unwrap());
    }
    Ok(text.finish().unwrap())
}

#[tokio::test]
async fn an_answer_that_was_stored_as_text_is_read_from_any_row() {
    let ((answer, _), rows) = (open().await, rows());
    assert_eq!(hex::encode(Sha256::digest(read(&answer, None).await.unwrap())), SHA256);
    for after in [0, 941, 942, 943, 1400, 1998, 1999] {
        let expected = canonical_text(&rows[after as usize + 1..]);
        assert!(read(&answer, Some(after)).await.unwrap() == expected.as_bytes(), "after {after}");
    }
    assert_eq!(answer.first_and_last_sinks().await.unwrap(), Some((0, 1999)));
}

#[tokio::test]
async fn a_damaged_part_of_an_answer_that_was_stored_as_text_is_never_read_as_rows() {
    let (answer, store) = open().await;
    let other = store.get(&"answers/query/000001".into()).await.unwrap().bytes().await.unwrap();
    store.put(&"answers/query/000002".into(), other.into()).await.unwrap();
    assert!(matches!(read(&answer, None).await, Err((Error::Lost("damaged"), 2))));
    assert!(answer.check_part(1).await.is_ok() && answer.check_part(2).await.is_err());
}
