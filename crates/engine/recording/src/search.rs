//! Finding events by their content.
//!
//! There is no index of contents, so the chunks of a log are searched side by side. The events of one
//! channel are one stream of bytes, and a text may begin in one of them and end in a later one.
//! Such a text is reported with the event in which it ends. That needs only a look back, where the
//! event in which it begins could wait until the end of the run for its channel's next.

mod layouts;
mod look_back;
mod survey;
mod tail;

use std::{
    collections::{HashMap, VecDeque},
    num::NonZeroUsize,
    sync::{Arc, LazyLock, Mutex},
};

use contrail_machine::{Channel, Event};
use contrail_query::{Range, Selector};
use memchr::memmem::Finder;
use tokio::sync::Semaphore;

use self::{
    layouts::Layouts,
    survey::{Streams, Survey},
    tail::may_end,
};
pub(crate) use self::{
    look_back::LookBack,
    tail::{Fragment, Tail},
};
use crate::{Error, Recording, Side, events::Cursor, storage::Task, stream::Piece};

/// An event in which the text ends at least once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hit {
    pub event: Event,
    /// Empty unless the text begins in an earlier event. Then these are all of its parts, in order.
    pub split: Vec<TextPart>,
}

/// The bytes that one event holds of a text that spans several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextPart {
    pub event: Event,
    pub offsets: Range,
}

/// The events that a selector selects and in which a text ends, in order. It ends at the first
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
    found: VecDeque<Hit>,
    /// Events before this position have been dealt with.
    position: u64,
    /// The position after the last byte that was searched.
    searched: u64,
    streams: Streams,
}

#[derive(Debug)]
struct Wanted {
    recording: Recording,
    side: Side,
    selector: Selector,
    /// From the lowest channel that the selector names to the highest.
    channels: Range,
    text: Finder<'static>,
    layouts: Layouts,
    look_back: LookBack,
    /// Used again, because fresh memory takes longer to touch than to search.
    buffers: Mutex<Vec<Vec<u8>>>,
}

/// A piece of the log, from some offset on.
#[derive(Clone, Copy, Debug)]
struct Part {
    piece: Piece,
    position: u64,
    skipped: usize,
    /// Whether a split text may end in the piece, once that is known.
    has_split: Option<bool>,
}

#[derive(Debug)]
struct Scan {
    found: Vec<Hit>,
    /// The position after the last byte that was searched.
    end: u64,
    /// What is left of the piece, if it has too many events to return at once.
    rest: Option<Part>,
    /// With the whole piece, if this is its first scan.
    survey: Option<(Part, Survey)>,
}

/// An event that holds the text, or whose first bytes end it.
struct Candidate<'a> {
    hit: Hit,
    is_certain: bool,
    /// The bytes on both sides of the event's start, if too few of those before lie in the scan.
    unchecked: Option<(Tail<'a>, Fragment<'a>)>,
}

const FIRST_WINDOW: usize = 2;
const WINDOW_GROWTH: usize = 8;
/// These bound the pieces under way, as they are stored.
const MOST_PIECES: usize = 64;
const MOST_STORED_BYTES: u64 = 128 << 20;
/// Each takes a buffer of 8 MiB.
const MOST_CORES: usize = 24;
const MOST_EVENTS_PER_SCAN: usize = 1 << 14;
/// In all channels' tails together. That many take about 16 MiB.
const MOST_FRAGMENTS_PER_SCAN: usize = 1 << 17;

/// Many more pieces are fetched at once than are unpacked, to hide the store's latency. All of a
/// process's searches share these, so that several take no more from its queries than one does.
pub(crate) static CORES: LazyLock<Semaphore> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    Semaphore::new(cores.min(MOST_CORES))
});

/// The offsets of all bytes that belong to an occurrence of `text`, as maximal runs.
pub fn occurrences<'a>(text: &'a [u8], bytes: &'a [u8]) -> impl Iterator<Item = Range> + 'a {
    let (finder, mut from) = (Finder::new(text), 0);
    let overlapping = std::iter::from_fn(move || {
        let first = from + finder.find(bytes.get(from..)?)?;
        from = first + 1;
        Some(Range { first: first as u64, last: (first + text.len().checked_sub(1)?) as u64 })
    });
    let mut overlapping = overlapping.peekable();
    std::iter::from_fn(move || {
        let mut run = overlapping.next()?;
        while let Some(next) = overlapping.next_if(|next| next.first <= run.last + 1) {
            run.last = next.last;
        }
        Some(run)
    })
}

impl From<Event> for Hit {
    fn from(event: Event) -> Hit {
        Hit { event, split: Vec::new() }
    }
}

impl Hit {
    /// The parts that one event holds of a hit's split texts all touch the same end of that event.
    fn add(&mut self, part: TextPart) {
        match self.split.binary_search_by_key(&part.event.number, |known| known.event.number) {
            Ok(place) => {
                let known = &mut self.split[place].offsets;
                known.first = known.first.min(part.offsets.first);
                known.last = known.last.max(part.offsets.last);
            }
            Err(place) => self.split.insert(place, part),
        }
    }
}

impl Recording {
    /// `text` must end in a selected event, though not within its selected bytes. Every event
    /// contains an empty text.
    pub fn search(&self, side: Side, selector: &Selector, text: &[u8]) -> Search {
        let log = self.contents().log(side);
        let fitting = log.index.iter().map(|block| &block.summary);
        let mut fitting = fitting
            .filter(|block| selector.terms.iter().any(|term| block.may_fit(term)))
            .peekable();
        let (mut waiting, mut position) = (Vec::new(), log.bytes.first());
        let has_split = (text.len() <= 1).then_some(false);
        for &piece in log.bytes.pieces() {
            let end = position + u64::from(piece.len);
            while fitting.next_if(|block| block.positions.last < position).is_some() {}
            if fitting.peek().is_some_and(|block| block.positions.first < end) {
                waiting.push(Part { piece, position, skipped: 0, has_split });
            }
            position = end;
        }
        waiting.reverse();
        let text = Finder::new(text).into_owned();
        let largest = waiting.iter().map(|part| part.piece.chunk.size).max().unwrap_or(1);
        let channels = selector.terms.iter().map(|term| term.channels).reduce(|all, next| Range {
            first: all.first.min(next.first),
            last: all.last.max(next.last),
        });
        Search {
            wanted: Arc::new(Wanted {
                recording: self.clone(),
                side,
                selector: selector.clone(),
                channels: channels.unwrap_or(Range::ALL),
                text,
                layouts: Layouts::new(self, side),
                look_back: LookBack::new(self, side),
                buffers: Mutex::default(),
            }),
            waiting,
            under_way: VecDeque::new(),
            window: FIRST_WINDOW,
            widest_window: MOST_PIECES.min((MOST_STORED_BYTES / largest) as usize),
            found: VecDeque::new(),
            position: 0,
            searched: 0,
            streams: Streams::default(),
        }
    }
}

impl Iterator for Search {
    type Item = Result<Hit, Error>;

    fn next(&mut self) -> Option<Result<Hit, Error>> {
        loop {
            if self.found.front().is_some_and(|hit| self.is_complete(hit)) {
                let hit = self.found.pop_front()?;
                self.position = end_of(&hit.event);
                return Some(Ok(hit));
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

    fn take(&mut self, Scan { found, end, rest, survey }: Scan) -> Result<(), Error> {
        if let Some((part, survey)) = survey
            && self.streams.join(survey, &self.wanted)?
        {
            self.under_way.push_front(self.start(Part { has_split: Some(true), ..part }));
            return Ok(());
        }
        if found.is_empty() {
            self.window = self.widest_window.min(WINDOW_GROWTH * self.window);
        }
        // An event that spans pieces may be found in each of them.
        for hit in found.into_iter().filter(|hit| hit.event.position.0 >= self.position) {
            match self.found.back_mut().filter(|last| last.event == hit.event) {
                Some(last) => hit.split.into_iter().for_each(|part| last.add(part)),
                None => self.found.push_back(hit),
            }
        }
        self.searched = end;
        if let Some(rest) = rest {
            self.under_way.push_front(self.start(rest));
        }
        Ok(())
    }

    /// Whether no later piece can hold the end of a text that begins before the hit's event.
    fn is_complete(&self, Hit { event, .. }: &Hit) -> bool {
        self.searched >= end_of(event).min(event.position.0 + self.wanted.reach() as u64)
            || (self.waiting.is_empty() && self.under_way.is_empty())
    }
}

impl Wanted {
    fn scan(&self, part: Part, stored: &[u8]) -> Result<Scan, Error> {
        let buffers = || self.buffers.lock().expect("no holder panics");
        let mut content = buffers().pop().unwrap_or_default();
        part.piece.chunk.unpack(stored, part.piece.len, &mut content)?;
        let start = part.position + part.skipped as u64;
        let bytes = &content[part.skipped..];
        let (has_split, survey) = match part.has_split {
            Some(known) => (known, None),
            None => {
                let survey = Survey::of(self, start, bytes)?;
                (survey.has_split, Some((part, survey)))
            }
        };
        let (found, end) = if has_split {
            let (candidates, end) = self.candidates(start, bytes)?;
            (self.settle(start, candidates)?, end)
        } else {
            self.unsplit_hits(start, bytes)?
        };
        let skipped = (end - part.position) as usize;
        let rest = Part { skipped, has_split: Some(has_split), ..part };
        let rest = (skipped < content.len()).then_some(rest);
        buffers().push(content);
        Ok(Scan { found, end, rest, survey })
    }

    /// Over the blocks that hold the positions from `start` to before `end`.
    fn cursor(&self, start: u64, end: u64) -> Cursor {
        Cursor::new(&self.recording, self.side, |block| {
            block.summary.positions.last >= start && block.summary.positions.first < end
        })
    }

    fn is_selected(&self) -> impl FnMut(&Event) -> bool {
        let mut offsets = Vec::new();
        move |event| {
            self.selector.select(event, &mut offsets);
            !offsets.is_empty()
        }
    }

    /// The first events that hold the whole text within `bytes`, which lie at `start`, and the
    /// position at which it stopped. It decodes events only as far as the last of them.
    fn unsplit_hits(&self, start: u64, bytes: &[u8]) -> Result<(Vec<Hit>, u64), Error> {
        let (end, mut is_selected) = (start + bytes.len() as u64, self.is_selected());
        let (mut hits, mut cursor, mut from) = (Vec::new(), None, start);
        while from < end
            && let Some(offset) = self.text.find(&bytes[(from - start) as usize..])
        {
            let first = from + offset as u64;
            let cursor = cursor.get_or_insert_with(|| self.cursor(first, end));
            let Some(event) = cursor.find(|event| end_of(event) > first)? else { break };
            from = end_of(&event).min(end);
            if first + self.text.needle().len() as u64 <= from && is_selected(&event) {
                hits.push(event.into());
            }
            if hits.len() == MOST_EVENTS_PER_SCAN {
                return Ok((hits, from));
            }
        }
        Ok((hits, end))
    }

    /// How far an occurrence may extend past a boundary.
    fn reach(&self) -> usize {
        self.text.needle().len().saturating_sub(1)
    }

    /// The first candidates in `bytes`, which lie at `start`, and the position at which it stopped.
    fn candidates<'a>(
        &self,
        start: u64,
        bytes: &'a [u8],
    ) -> Result<(Vec<Candidate<'a>>, u64), Error> {
        let (end, text, reach) = (start + bytes.len() as u64, self.text.needle(), self.reach());
        let (mut cursor, mut is_selected) = (self.cursor(start, end), self.is_selected());
        let (mut candidates, mut tails) = (Vec::new(), HashMap::<Channel, Tail<'a>>::new());
        let (mut next_start, mut events_held, mut fragments_held) = (self.text.find(bytes), 0, 0);
        while let Some(event) = cursor.find(|event| end_of(event) > start)?
            && event.position.0 < end
        {
            let from = event.position.0.saturating_sub(start) as usize;
            let to = (end_of(&event).min(end) - start) as usize;
            let offset = start.saturating_sub(event.position.0);
            let fragment = |first: usize, end: usize| Fragment {
                event,
                offset: offset + (first - from) as u64,
                bytes: bytes[first..end].into(),
            };
            if next_start.is_some_and(|next| next < from) {
                next_start = self.text.find(&bytes[from..]).map(|next| from + next);
            }
            let is_certain = next_start.is_some_and(|next| next + text.len() <= to);
            let head = fragment(from, to.min(from + reach));
            let (may_end_text, tail) =
                (may_end(&head.bytes, text), tails.entry(event.channel).or_default());
            if (is_certain || may_end_text) && is_selected(&event) {
                let mut candidate = Candidate { hit: event.into(), is_certain, unchecked: None };
                if may_end_text && tail.len() >= reach {
                    candidate.add(tail.parts_of(&self.text, &head));
                } else if may_end_text {
                    events_held += tail.fragments();
                    candidate.unchecked = Some((tail.clone(), head));
                }
                if candidate.is_certain || candidate.unchecked.is_some() {
                    events_held += 1 + candidate.hit.split.len();
                    candidates.push(candidate);
                }
            }
            fragments_held -= tail.fragments();
            tail.push(fragment(from.max(to.saturating_sub(reach)), to), reach);
            fragments_held += tail.fragments();
            if events_held >= MOST_EVENTS_PER_SCAN || fragments_held >= MOST_FRAGMENTS_PER_SCAN {
                return Ok((candidates, start + to as u64));
            }
        }
        Ok((candidates, end))
    }

    /// Checks the candidates that need bytes from before `start`.
    fn settle(&self, start: u64, mut candidates: Vec<Candidate<'_>>) -> Result<Vec<Hit>, Error> {
        let unchecked = candidates.iter().filter(|candidate| candidate.unchecked.is_some());
        let channels = unchecked.map(|candidate| candidate.hit.event.channel);
        let earlier = self.look_back.tails(start, channels, self.reach())?;
        for candidate in &mut candidates {
            let Some((in_scan, head)) = candidate.unchecked.take() else { continue };
            let mut tail = earlier.get(&head.event.channel).cloned().unwrap_or_default();
            tail.append(in_scan);
            candidate.add(tail.parts_of(&self.text, &head));
        }
        candidates.retain(|candidate| candidate.is_certain);
        Ok(candidates.into_iter().map(|candidate| candidate.hit).collect())
    }
}

impl Candidate<'_> {
    /// If the end of a piece cuts an event, the `parts` may all lie in that event.
    fn add(&mut self, parts: Vec<TextPart>) {
        self.is_certain |= !parts.is_empty();
        if parts.first().is_some_and(|first| first.event != self.hit.event) {
            parts.into_iter().for_each(|part| self.hit.add(part));
        }
    }
}

fn end_of(event: &Event) -> u64 {
    event.position.0 + u64::from(event.len)
}
