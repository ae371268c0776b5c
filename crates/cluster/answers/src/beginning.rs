//! The rows that an unfinished attempt has stored, which its successor copies and need not compute.
//!
//! One object lists their parts, in the form of an index. Any attempt's list is true, so its writes need no
//! fence. The parts may be gone by the time that they are read, and the answer then begins again.
//! The store holds the rows at most twice: the listed parts, and the copy that is being made of them.

use contrail_query::sets::{Block, Cursor};

use crate::{Answer, Contents, Error, PartStore, Reader};

const NAME: &str = "beginning";

#[derive(Debug)]
pub struct Beginning {
    part_store: PartStore,
    reader: Reader,
    /// Drops the slices of a row that goes on in a later part.
    cursor: Cursor,
    last_sink: u64,
}

impl Beginning {
    /// `None` if no attempt has left one.
    pub async fn find(part_store: PartStore) -> Result<Option<Beginning>, Error> {
        let index = part_store.get_checked(NAME, Some).await;
        let answer = match index.and_then(|index| Answer::open(part_store.clone(), &index)) {
            Err(Error::Lost(_)) => return Ok(None),
            answer => answer?,
        };
        // Those have only begun to copy it.
        part_store.delete_earlier_attempts_but(Some(answer.part_store.attempt())).await?;
        Ok(answer.first_and_last_sinks().await?.map(|(_, last_sink)| {
            let (reader, cursor) = (answer.read(None), Cursor::between(None, Some(last_sink)));
            Beginning { part_store, reader: reader.one_part_at_a_time(), cursor, last_sink }
        }))
    }

    /// Lists the stored rows of an `answer` that is being written, once they reach the last sink of the
    /// beginning that it has `inherited`, and deletes that. Returns the sink that they reach.
    pub async fn save(answer: &Answer, inherited: Option<u64>) -> Result<Option<u64>, Error> {
        let Answer { part_store, contents, .. } = answer;
        let stored = {
            let contents = contents.borrow();
            let parts = contents.parts.iter().take_while(|part| part_store.has_put(part.hash));
            let parts = Vec::from_iter(parts.copied());
            let last_sink = parts.last().and_then(|part| part.last_whole_sink);
            let sinks = contents.sinks.map(|(first, _)| first).zip(last_sink);
            Contents { parts, sinks, ..Contents::default() }
        };
        let last_sink = stored.sinks.map(|(_, last)| last);
        if last_sink.is_some() && last_sink >= inherited {
            part_store.put_plainly(NAME, stored.index(part_store.attempt())?.into()).await?;
            if inherited.is_some() {
                part_store.delete_earlier_attempts().await?;
            }
        }
        Ok(last_sink)
    }

    pub async fn delete(part_store: &PartStore) -> Result<(), Error> {
        part_store.delete_those(|name| name.filename() == Some(NAME)).await
    }

    /// It has every row up to this sink's.
    pub fn last_sink(&self) -> u64 {
        self.last_sink
    }

    /// `None` only after all those rows. It is safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Block>, Error> {
        while self.cursor.last_sink() != Some(self.last_sink) {
            match self.reader.next().await.and_then(|it| it.ok_or(Error::Lost("cut short"))) {
                Ok(block) => {
                    if let Some(block) = self.cursor.feed(block)? {
                        return Ok(Some(block));
                    }
                }
                Err(loss @ Error::Lost(_)) => {
                    return Beginning::delete(&self.part_store).await.and(Err(loss));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
