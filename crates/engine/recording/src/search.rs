//! Finding events by their content.
//!
//! There is no index of contents. The chunks of a log are searched side by side, as plain bytes,
//! and the index of events is read only where the text turns up.

use std::{
    collections::VecDeque,
    num::NonZeroUsize,
    sync::{Arc, LazyLock, Mutex},
};

use contrail_machine::{Event, Position};
use contrail_query::Selector;
use memchr::memmem::Finder;
use tokio::sync::Semaphore;

use crate::{Error, Recording, Side, events::Cursor, storage::Task, stream::Piece};

/// The events that a selector selects and that contain a text, in order. It ends at the first
/// error.
#[derive(Debug)]
pub struct Search {
    wanted: Arc<Wanted>,
    /// The pieces that have not been started, last first.
    waiting: Vec<Part>,
    under_way: VecDeque<Task<Scan>>,
    /// It starts small, so that a text that is found at once costs little.
    window: usize,
    widest_window: usize,
    found: VecDeque<Event>,
    /// Events before this position have been dealt with.
    position: u64,
    /// The last bytes that were searched, too few to hold the text, and the position after them.
    tail: (Vec<u8>, u64),
}

#[derive(Debug)]
struct Wanted {
    recording: Recording,
    side: Side,
    selector: Selector,
    text: Finder<'static>,
    /// Used again, because fresh memory takes longer to touch than to search.
    buffers: Mutex<Vec<Vec<u8>>>,
}

/// A piece of the log, from some offset on.
#[derive(Clone, Copy, Debug)]
struct Part {
    piece: Piece,
    position: u64,
    skipped: usize,
}

#[derive(Debug)]
struct Scan {
    part: Part,
    /// The piece's first bytes and its last, each one too few to hold the text.
    edges: [Vec<u8>; 2],
    found: Vec<Event>,
    /// What is left of the piece, if it has too many events to return at once.
    rest: Option<Part>,
}

const FIRST_WINDOW: usize = 2;
const WINDOW_GROWTH: usize = 8;
/// These bound the pieces under way, as they are stored.
const MOST_PIECES: usize = 64;
const MOST_STORED_BYTES: u64 = 128 << 20;
/// Each takes a buffer of 8 MiB.
const MOST_CORES: usize = 24;
const MOST_EVENTS_PER_SCAN: usize = 1 << 14;

/// Many more pieces are fetched at once than are unpacked, to hide the store's latency. All of a
/// process's searches share these, so that several take no more from its queries than one does.
static CORES: LazyLock<Semaphore> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    Semaphore::new(cores.min(MOST_CORES))
});

impl Recording {
    /// `text` must lie within one event, though not within its selected bytes. Every event
    /// contains an empty text.
    pub fn search(&self, side: Side, selector: &Selector, text: &[u8]) -> Search {
        let log = self.contents().log(side);
        let fitting = log.index.iter().map(|block| &block.summary);
        let mut fitting = fitting
            .filter(|block| selector.terms.iter().any(|term| block.may_fit(term)))
            .peekable();
        let (mut waiting, mut position) = (Vec::new(), 0);
        for &piece in log.bytes.pieces() {
            let end = position + u64::from(piece.len);
            while fitting.next_if(|block| block.positions.last < position).is_some() {}
            if fitting.peek().is_some_and(|block| block.positions.first < end) {
                waiting.push(Part { piece, position, skipped: 0 });
            }
            position = end;
        }
        waiting.reverse();
        let text = Finder::new(text).into_owned();
        let largest = waiting.iter().map(|part| part.piece.chunk.size).max().unwrap_or(1);
        Search {
            wanted: Arc::new(Wanted {
                recording: self.clone(),
                side,
                selector: selector.clone(),
                text,
                buffers: Mutex::default(),
            }),
            waiting,
            under_way: VecDeque::new(),
            window: FIRST_WINDOW,
            widest_window: MOST_PIECES.min((MOST_STORED_BYTES / largest) as usize),
            found: VecDeque::new(),
            position: 0,
            tail: (Vec::new(), 0),
        }
    }
}

impl Iterator for Search {
    type Item = Result<Event, Error>;

    fn next(&mut self) -> Option<Result<Event, Error>> {
        loop {
            // An event that spans pieces may be found in each of them.
            while let Some(event) = self.found.pop_front() {
                if event.position.0 >= self.position {
                    self.position = end_of(&event);
                    return Some(Ok(event));
                }
            }
            while self.under_way.len() < self.window
                && let Some(part) = self.waiting.pop()
            {
                self.under_way.push_back(self.start(part));
            }
            if let Err(error) = self.under_way.pop_front()?.wait().and_then(|scan| self.take(scan))
            {
                self.waiting.clear();
                self.under_way.clear();
                self.found.clear();
                return Some(Err(error));
            }
        }
    }
}

impl Search {
    fn start(&self, part: Part) -> Task<Scan> {
        let (wanted, storage) = (self.wanted.clone(), self.wanted.recording.storage().clone());
        self.wanted.recording.storage().spawn(async move {
            let stored = storage.fetch(part.piece.chunk).join().await?;
            let core = CORES.acquire().await;
            let scan = storage.compute(move || {
                let scan = wanted.scan(part, &stored);
                drop(core);
                scan
            });
            scan.join().await
        })
    }

    fn take(&mut self, Scan { part, edges, found, rest }: Scan) -> Result<(), Error> {
        if part.skipped == 0 {
            self.search_seam(part, edges)?;
        }
        if found.is_empty() {
            self.window = self.widest_window.min(WINDOW_GROWTH * self.window);
        }
        self.found.extend(found);
        if let Some(rest) = rest {
            self.under_way.push_front(self.start(rest));
        }
        Ok(())
    }

    /// Looks for a text that begins before a piece and ends in it.
    fn search_seam(&mut self, part: Part, [head, tail]: [Vec<u8>; 2]) -> Result<(), Error> {
        let (mut seam, tail_end) = std::mem::take(&mut self.tail);
        if tail_end != part.position {
            seam.clear();
        }
        let (start, reach) = (part.position - seam.len() as u64, self.wanted.reach());
        seam.extend(head);
        self.found.extend(self.wanted.events_in(start, &seam, usize::MAX)?);
        // A piece that is shorter than the text leaves some of the seam in reach of the next.
        let tail = if tail.len() < reach { last(&seam, reach) } else { tail };
        self.tail = (tail, part.position + u64::from(part.piece.len));
        Ok(())
    }
}

impl Wanted {
    fn scan(&self, part: Part, stored: &[u8]) -> Result<Scan, Error> {
        let buffers = || self.buffers.lock().expect("no holder panics");
        let mut content = buffers().pop().unwrap_or_default();
        part.piece.chunk.unpack(stored, part.piece.len, &mut content)?;
        let start = part.position + part.skipped as u64;
        let found = self.events_in(start, &content[part.skipped..], MOST_EVENTS_PER_SCAN)?;
        let rest = (found.get(MOST_EVENTS_PER_SCAN - 1))
            .map(|last| Part { skipped: (end_of(last) - part.position) as usize, ..part })
            .filter(|rest| rest.skipped < content.len());
        let edges =
            [content[..self.reach().min(content.len())].to_vec(), last(&content, self.reach())];
        buffers().push(content);
        Ok(Scan { part, edges, found, rest })
    }

    /// How far an occurrence may extend past a boundary.
    fn reach(&self) -> usize {
        self.text.needle().len().saturating_sub(1)
    }

    /// The first `limit` wanted events that have the text within `bytes`, which lie at `start`.
    fn events_in(&self, start: u64, bytes: &[u8], limit: usize) -> Result<Vec<Event>, Error> {
        let (end, len) = (start + bytes.len() as u64, self.text.needle().len() as u64);
        let next_from = |position: u64| {
            let rest = bytes.get((position - start) as usize..).filter(|rest| !rest.is_empty())?;
            Some(Position(position + self.text.find(rest)? as u64))
        };
        let Some(mut hit) = next_from(start) else { return Ok(Vec::new()) };
        let mut cursor = Cursor::new(&self.recording, self.side, |block| {
            block.summary.positions.last >= hit.0 && block.summary.positions.first < end
        });
        let (mut found, mut offsets) = (Vec::new(), Vec::new());
        while found.len() < limit
            && let Some(event) = cursor.find(|event| hit.0 < end_of(event))?
        {
            self.selector.select(&event, &mut offsets);
            // If the first occurrence runs past the event's end, so do all the later ones.
            if hit.0 + len <= end_of(&event) && !offsets.is_empty() {
                found.push(event);
            }
            let Some(next) = next_from(end_of(&event)) else { break };
            hit = next;
        }
        Ok(found)
    }
}

fn end_of(event: &Event) -> u64 {
    event.position.0 + u64::from(event.len)
}

fn last(bytes: &[u8], len: usize) -> Vec<u8> {
    bytes[bytes.len().saturating_sub(len)..].to_vec()
}
