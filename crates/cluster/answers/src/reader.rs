//! Follows an answer's blocks, from memory where it can and from the store where it must.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use contrail_query::sets::Block;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::stored_text::Parsing;
use crate::{Answer, Error, PART_BYTES};

/// Parts being fetched at once, if there is memory for them.
const FETCHES_MAX: usize = 4;
/// How often a reader or a writer that was refused memory asks again.
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Pays for the parts that a reader fetches from the store, or a writer sends there.
pub trait PartMemory: Debug + Send + Sync {
    fn try_reserve(&self, bytes: u64) -> Option<Reservation>;
}

/// Dropped when the part's bytes are.
pub type Reservation = Box<dyn Reserved>;

pub trait Reserved: Debug + Send + Sync {}

impl<T: Debug + Send + Sync> Reserved for T {}

type Task<T> = AbortOnDropHandle<Result<T, Error>>;

struct FetchedPart {
    bytes: Bytes,
    _reservation: Option<Reservation>,
}

#[derive(Debug)]
pub struct Reader {
    answer: Answer,
    /// The part of the block after `ready`, and its place there. The tail counts as a further part.
    part: usize,
    block: usize,
    ready: std::vec::IntoIter<Block>,
    /// Consecutive parts, from `part` on.
    fetches: VecDeque<Task<Vec<Block>>>,
    fetches_max: usize,
    /// `None` stands for no limit.
    memory: Option<Arc<dyn PartMemory>>,
    /// Stands in for all of that, if the answer was stored as text.
    text: Option<TextReader>,
}

#[derive(Debug)]
struct TextReader {
    offset: u64,
    part: Arc<AtomicUsize>,
    /// Begins with the first call for a block.
    parsing: Option<(mpsc::Receiver<Block>, Task<()>)>,
}

enum Next {
    Block(Block),
    Fetching,
    ShortOfMemory,
    Waiting,
    End,
}

impl Reader {
    pub(crate) fn new(answer: Answer, part: usize) -> Reader {
        let (ready, fetches) = Default::default();
        Reader {
            answer,
            part,
            block: 0,
            ready,
            fetches,
            fetches_max: FETCHES_MAX,
            memory: None,
            text: None,
        }
    }

    pub(crate) fn of_text(answer: Answer, offset: u64) -> Reader {
        let text = TextReader { offset, part: Arc::default(), parsing: None };
        Reader { text: Some(text), ..Reader::new(answer, 0) }
    }

    /// For a reader that a writer's charge must cover.
    pub(crate) fn one_part_at_a_time(self) -> Reader {
        Reader { fetches_max: 1, ..self }
    }

    pub fn charged_to(self, memory: Arc<dyn PartMemory>) -> Reader {
        Reader { memory: Some(memory), ..self }
    }

    /// After an error, this is the part that could not be read.
    pub fn part(&self) -> usize {
        self.text.as_ref().map_or(self.part, |text| text.part.load(Ordering::Relaxed))
    }

    /// `None` only at the end of the whole answer. Dropping the future loses nothing. After an error
    /// or the end, the reader must be dropped.
    pub async fn next(&mut self) -> Result<Option<Block>, Error> {
        if let Some(text) = &mut self.text {
            return text.next(&self.answer, &self.memory).await;
        }
        loop {
            if let Some(block) = self.ready.next() {
                return Ok(Some(block));
            }
            match self.look() {
                Next::Block(block) => return Ok(Some(block)),
                Next::Fetching => {
                    let fetched = (&mut self.fetches[0]).await;
                    self.fetches.pop_front();
                    let mut blocks = fetched.map_err(|error| Error::Store(error.to_string()))??;
                    blocks.drain(..self.block.min(blocks.len()));
                    (self.ready, self.part, self.block) = (blocks.into_iter(), self.part + 1, 0);
                }
                Next::ShortOfMemory => tokio::time::sleep(MEMORY_POLL_INTERVAL).await,
                Next::Waiting => {
                    self.answer.contents.changed().await.map_err(|_| Error::Abandoned)?
                }
                Next::End => return Ok(None),
            }
        }
    }

    fn look(&mut self) -> Next {
        let contents = self.answer.contents.borrow_and_update();
        let first_held = contents.parts.len() - contents.held.len();
        while let Some(held) = self.part.checked_sub(first_held) {
            if let Some(block) = contents.held.get(held).unwrap_or(&contents.tail).get(self.block) {
                self.block += 1;
                return Next::Block(block.clone());
            }
            if held >= contents.held.len() {
                return if contents.is_whole { Next::End } else { Next::Waiting };
            }
            (self.part, self.block) = (self.part + 1, 0);
        }
        for wanted in self.part + self.fetches.len()..first_held.min(self.part + self.fetches_max) {
            let reserve = |memory: &Arc<dyn PartMemory>| memory.try_reserve(PART_BYTES as u64);
            let _reservation = match self.memory.as_ref().map(reserve) {
                Some(None) => break,
                reservation => reservation.flatten(),
            };
            let fetch = self.answer.part_store.clone().get(contents.parts[wanted].hash);
            self.fetches.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let part = FetchedPart { bytes: fetch.await?, _reservation };
                Ok(Block::split_all(Bytes::from_owner(part))?)
            })));
        }
        if self.fetches.is_empty() { Next::ShortOfMemory } else { Next::Fetching }
    }
}

impl TextReader {
    async fn next(
        &mut self,
        answer: &Answer,
        memory: &Option<Arc<dyn PartMemory>>,
    ) -> Result<Option<Block>, Error> {
        let (blocks, task) = self.parsing.get_or_insert_with(|| {
            let (sender, blocks) = mpsc::channel(1);
            let parsing = Parsing {
                index: answer.text_index.clone().expect("the answer was stored as text"),
                part_store: answer.part_store.clone(),
                memory: memory.clone(),
                part: self.part.clone(),
                blocks: sender,
            };
            (blocks, AbortOnDropHandle::new(tokio::spawn(parsing.run(self.offset))))
        });
        match blocks.recv().await {
            Some(block) => Ok(Some(block)),
            None => task.await.map_err(|error| Error::Store(error.to_string()))?.map(|()| None),
        }
    }
}

impl AsRef<[u8]> for FetchedPart {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) async fn reserve_when_free(memory: &dyn PartMemory, bytes: u64) -> Reservation {
    loop {
        if let Some(reservation) = memory.try_reserve(bytes) {
            return reservation;
        }
        tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
    }
}
