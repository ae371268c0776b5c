//! Finding events by their content.
//!
//! There is no index of contents. The chunks of a log are searched side by side, as plain bytes,
//! and the index of events is read only where the text turns up.

use std::{collections::VecDeque, num::NonZeroUsize, sync::Arc};

use contrail_machine::{Event, Position};
use contrail_query::Selector;
use memchr::memmem::Finder;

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
    /// Used again, because fresh memory takes longer to touch than to search.
    buffers: Vec<Vec<u8>>,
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
    content: Vec<u8>,
    found: Vec<Event>,
    /// What is left of the piece, if it has too many events to return at once.
    rest: Option<Part>,
}

/// Each holds up to 17 MiB, and takes a core.
const MOST_PIECES_AT_ONCE: usize = 32;
/// Fewer would leave a small machine waiting for the store.
const LEAST_PIECES_AT_ONCE: usize = 8;
const MOST_EVENTS_PER_SCAN: usize = 1 << 14;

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
        Search {
            wanted: Arc::new(Wanted {
                recording: self.clone(),
                side,
                selector: selector.clone(),
                text,
            }),
            waiting,
            under_way: VecDeque::new(),
            window: 1,
            buffers: Vec::new(),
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
                let task = self.start(part);
                self.under_way.push_back(task);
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
    fn start(&mut self, part: Part) -> Task<Scan> {
        let (wanted, mut content) = (self.wanted.clone(), self.buffers.pop().unwrap_or_default());
        let storage = wanted.recording.storage().clone();
        self.wanted.recording.storage().spawn(async move {
            let stored = storage.fetch(part.piece.chunk).join().await?;
            let scan = storage.compute(move || {
                part.piece.chunk.unpack(&stored, part.piece.len, &mut content)?;
                wanted.scan(part, content)
            });
            scan.join().await
        })
    }

    fn take(&mut self, Scan { part, content, found, rest }: Scan) -> Result<(), Error> {
        if part.skipped == 0 {
            self.search_seam(part.position, &content)?;
        }
        if found.is_empty() {
            let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
            let most = cores.clamp(LEAST_PIECES_AT_ONCE, MOST_PIECES_AT_ONCE);
            self.window = most.min(8 * self.window);
        }
        self.found.extend(found);
        self.buffers.push(content);
        if let Some(rest) = rest {
            let task = self.start(rest);
            self.under_way.push_front(task);
        }
        Ok(())
    }

    /// Looks for a text that begins before a piece and ends in it.
    fn search_seam(&mut self, position: u64, content: &[u8]) -> Result<(), Error> {
        let reach = self.wanted.text.needle().len().saturating_sub(1);
        let (mut seam, tail_end) = std::mem::take(&mut self.tail);
        if tail_end != position {
            seam.clear();
        }
        let start = position - seam.len() as u64;
        seam.extend(&content[..reach.min(content.len())]);
        if reach > 0 {
            self.found.extend(self.wanted.events_in(start, &seam, usize::MAX)?);
        }
        let last = if content.len() < reach { &seam } else { content };
        let tail = last[last.len().saturating_sub(reach)..].to_vec();
        self.tail = (tail, position + content.len() as u64);
        Ok(())
    }
}

impl Wanted {
    fn scan(&self, part: Part, content: Vec<u8>) -> Result<Scan, Error> {
        let start = part.position + part.skipped as u64;
        let found = self.events_in(start, &content[part.skipped..], MOST_EVENTS_PER_SCAN)?;
        let rest = (found.get(MOST_EVENTS_PER_SCAN - 1))
            .map(|last| Part { skipped: (end_of(last) - part.position) as usize, ..part })
            .filter(|rest| rest.skipped < content.len());
        Ok(Scan { part, content, found, rest })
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
