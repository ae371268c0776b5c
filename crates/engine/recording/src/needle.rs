//! What a search of events looks for: an exact text, a regular expression, or whole words.
//!
//! Each is found even if several events of a channel split it. An exact text has [a search of its
//! own](crate::search). The others are matched against each event, so that `^` and `$` mean its ends, and
//! against [its seam](seams) with the one before. [Filters](crate::words) spare most blocks of events a
//! search for whole words.

mod expressions;
mod seams;
mod streams;

use std::{collections::VecDeque, ops, sync::Arc};

use contrail_machine::Event;
use contrail_query::{Range, Selector};
use regex::bytes::Regex;
use regex_syntax::is_word_character;
use rustc_hash::FxHashMap;

pub use self::expressions::{Expression, regular_expression};
pub use self::streams::StreamExpression;
use self::{
    expressions::{compile, escaped},
    seams::Seams,
};
use crate::{
    Error, Hit, Recording, Side, WordFilters,
    events::Cursor,
    index::Block,
    occurrences,
    search::{CORES, LookBack},
    storage::Task,
    words::{self, Filter, FilterWriter, Verdict},
};

/// A regular expression needs an event in one piece.
const MATCHED_EVENT_BYTES_MAX: u32 = 16 << 20;
const EXPRESSION_REACH: usize = 256;
const CHARACTER_BYTES_MAX: usize = 4;
/// Each takes a block of the index, a chunk of bytes and its hits: about 30 MiB at worst.
const BLOCKS_AT_ONCE_MAX: usize = 8;
/// The filters of so many blocks are read in one round trip.
const FILTERS_AT_ONCE: usize = 64;

#[derive(Clone, Debug)]
pub enum Needle {
    /// Every event contains the empty text.
    Text(Vec<u8>),
    Expression(Expression),
    Words(Words),
}

/// How a search compares its text.
#[derive(Clone, Copy, Debug)]
pub struct Matching {
    pub ignores_case: bool,
    pub whole_words: bool,
}

/// A text in any case, or one that must begin and end where words do.
#[derive(Clone, Debug)]
pub struct Words {
    expression: Regex,
    reach: usize,
    are_whole: bool,
    hashes: Vec<u64>,
    filters: Option<WordFilters>,
}

/// A block of events that has to be searched.
#[derive(Debug)]
struct Candidate {
    numbers: Range,
    /// It is made on the way.
    missing_filter: Option<Filter>,
}

#[derive(Debug)]
struct Wanted {
    recording: Recording,
    side: Side,
    selector: Selector,
    needle: Needle,
    look_back: LookBack,
}

/// The selected events that an expression matches, in order. It ends at the first error.
#[derive(Debug)]
struct Matches {
    wanted: Arc<Wanted>,
    /// The filters, and the hashes of the words that a match must have.
    words: Option<(WordFilters, Vec<u64>)>,
    /// The blocks whose filters have not been read, last first.
    unsifted: Vec<Block>,
    waiting: VecDeque<Candidate>,
    under_way: VecDeque<Task<Vec<Hit>>>,
    /// It starts small, so that a match that is found at once costs little.
    window: usize,
    found: std::vec::IntoIter<Hit>,
}

impl Needle {
    /// From the options of a search, which may give a text or an expression.
    pub fn new(
        text: Vec<u8>,
        expression: Option<&str>,
        Matching { ignores_case, whole_words }: Matching,
    ) -> Result<Needle, String> {
        match (expression, text.is_empty()) {
            (Some(_), _) if whole_words => {
                Err("a search for whole words takes a text, not a regular expression".into())
            }
            (None, _) if whole_words => Needle::whole_words(&text, ignores_case),
            (Some(_), false) => Err("give a text or a regular expression, but not both".into()),
            (Some(written), true) => {
                regular_expression(written, ignores_case).map(Needle::Expression)
            }
            (None, false) if ignores_case => Words::anywhere(&text, true).map(Needle::Words),
            (None, _) => Ok(Needle::Text(text)),
        }
    }

    /// It matches where no letter, digit or underscore lengthens the text's first word or its last.
    pub fn whole_words(text: &[u8], ignores_case: bool) -> Result<Needle, String> {
        let characters = String::from_utf8_lossy(text);
        if !characters.contains(is_word_character) {
            return Err("a search for whole words needs a text with a letter or a digit".into());
        }
        let anywhere = Words::anywhere(text, ignores_case)?;
        // The long s and the Kelvin sign match ASCII letters, which would lengthen the filters' words.
        let can_filter = !characters.contains(['\u{17f}', '\u{212a}']);
        let hashes = if can_filter { words::telling_words(text) } else { Vec::new() };
        let reach = anywhere.reach.max(words::FILTERED_REACH);
        Ok(Needle::Words(Words { reach, are_whole: true, hashes, ..anywhere }))
    }

    /// Lets a search for whole words read and make these filters. They must be of the run that is searched.
    pub fn use_filters(&mut self, filters: Option<WordFilters>) {
        if let Needle::Words(words @ Words { are_whole: true, .. }) = self {
            words.filters = filters;
        }
    }

    pub fn is_everywhere(&self) -> bool {
        matches!(self, Needle::Text(text) if text.is_empty())
    }

    /// How far before an event a match that ends in it may begin.
    pub fn reach(&self) -> usize {
        match self {
            Needle::Text(text) => text.len().saturating_sub(1),
            Needle::Expression(expression) if expression.is_within_event => 0,
            Needle::Expression(_) => EXPRESSION_REACH,
            Needle::Words(words) => words.reach,
        }
    }

    pub fn can_search(&self, event: &Event) -> bool {
        matches!(self, Needle::Text(_)) || event.len <= MATCHED_EVENT_BYTES_MAX
    }

    pub fn can_use_filters(&self) -> bool {
        matches!(self, Needle::Words(Words { are_whole: true, .. }))
    }

    pub fn is_in(&self, bytes: &[u8]) -> bool {
        match self {
            Needle::Text(text) => memchr::memmem::find(bytes, text).is_some(),
            Needle::Expression(expression) => expression.is_in(bytes),
            Needle::Words(words) => words.matches_in(bytes, 0).next().is_some(),
        }
    }

    /// The ascending offsets of the bytes that match.
    pub fn runs_in<'a>(&'a self, bytes: &'a [u8]) -> Box<dyn Iterator<Item = Range> + 'a> {
        let mut marked = 0;
        let run = move |found: ops::Range<usize>| {
            let first = found.start.max(marked);
            marked = marked.max(found.end);
            (first < found.end).then(|| Range { first: first as u64, last: found.end as u64 - 1 })
        };
        match self {
            Needle::Text(text) => Box::new(occurrences(text, bytes)),
            Needle::Words(words) => Box::new(words.matches_in(bytes, 0).filter_map(run)),
            Needle::Expression(it) => Box::new(it.matches_in(bytes, 0).filter_map(run)),
        }
    }
}

impl Words {
    fn anywhere(text: &[u8], ignores_case: bool) -> Result<Words, String> {
        // In another case a text may be longer, but not twice as long.
        let (expression, reach) = (compile(&escaped(text), ignores_case)?, 2 * text.len());
        Ok(Words { expression, reach, are_whole: false, hashes: Vec::new(), filters: None })
    }

    /// Those that begin at `from` or later. They may overlap.
    fn matches_in<'a>(
        &'a self,
        bytes: &'a [u8],
        mut from: usize,
    ) -> impl Iterator<Item = ops::Range<usize>> + 'a {
        let all = std::iter::from_fn(move || {
            let found = self.expression.find_at(bytes, from)?;
            from = found.start() + 1;
            Some(found.range())
        });
        all.filter(|it| {
            !self.are_whole || !(splits_word(bytes, it.start) || splits_word(bytes, it.end))
        })
    }
}

fn splits_word(bytes: &[u8], at: usize) -> bool {
    let before = &bytes[at.saturating_sub(CHARACTER_BYTES_MAX)..at];
    let after = &bytes[at..bytes.len().min(at + CHARACTER_BYTES_MAX)];
    String::from_utf8_lossy(before).ends_with(is_word_character)
        && String::from_utf8_lossy(after).starts_with(is_word_character)
}

impl Default for Needle {
    fn default() -> Needle {
        Needle::Text(Vec::new())
    }
}

impl Recording {
    /// The selected events that hold the needle, in order. It ends at the first error.
    pub fn find(
        &self,
        side: Side,
        selector: &Selector,
        needle: &Needle,
    ) -> Box<dyn Iterator<Item = Result<Hit, Error>> + Send> {
        match needle {
            _ if needle.is_everywhere() => {
                Box::new(self.events(side, selector).map(|event| event.map(Hit::from)))
            }
            Needle::Text(text) => Box::new(self.search(side, selector, text)),
            Needle::Expression(_) | Needle::Words(_) => {
                let blocks = self.contents().log(side).index.iter().rev();
                let fits =
                    |block: &&Block| selector.terms.iter().any(|it| block.summary.may_fit(it));
                let words = match needle {
                    Needle::Words(Words { hashes, filters: Some(filters), .. }) => {
                        Some((filters.clone(), hashes.clone()))
                    }
                    _ => None,
                };
                Box::new(Matches {
                    wanted: Arc::new(Wanted {
                        recording: self.clone(),
                        side,
                        selector: selector.clone(),
                        needle: needle.clone(),
                        look_back: LookBack::new(self, side),
                    }),
                    words,
                    unsifted: blocks.filter(fits).copied().collect(),
                    waiting: VecDeque::new(),
                    under_way: VecDeque::new(),
                    window: 1,
                    found: Vec::new().into_iter(),
                })
            }
        }
    }
}

impl Iterator for Matches {
    type Item = Result<Hit, Error>;

    fn next(&mut self) -> Option<Result<Hit, Error>> {
        let next = self.try_next().inspect_err(|_| {
            self.unsifted.clear();
            self.waiting.clear();
            self.under_way.clear();
        });
        next.transpose()
    }
}

impl Matches {
    fn try_next(&mut self) -> Result<Option<Hit>, Error> {
        loop {
            if let Some(hit) = self.found.next() {
                return Ok(Some(hit));
            }
            while self.under_way.is_empty() && self.waiting.is_empty() && !self.unsifted.is_empty()
            {
                self.sift_some()?;
            }
            while self.under_way.len() < self.window
                && let Some(candidate) = self.waiting.pop_front()
            {
                self.under_way.push_back(self.start(candidate));
            }
            self.window = BLOCKS_AT_ONCE_MAX.min(2 * self.window);
            let Some(scan) = self.under_way.pop_front() else { return Ok(None) };
            self.found = scan.wait()?.into_iter();
        }
    }

    /// Lets the next blocks wait, unless their filters rule them out.
    fn sift_some(&mut self) -> Result<(), Error> {
        let Some((filters, hashes)) = &self.words else {
            let numbers = self.unsifted.drain(..).rev().map(|block| block.summary.numbers);
            self.waiting.extend(numbers.map(|numbers| Candidate { numbers, missing_filter: None }));
            return Ok(());
        };
        let blocks = self.unsifted.drain(self.unsifted.len().saturating_sub(FILTERS_AT_ONCE)..);
        let Wanted { recording, side, .. } = &*self.wanted;
        let look_ups = Vec::from_iter(blocks.rev().map(|block| {
            let (filter, hashes) = (filters.of(recording, *side, &block), hashes.clone());
            recording.storage().spawn(async move {
                let verdict = filter.look_up(&hashes).await;
                let missing_filter = (verdict == Verdict::NoFilter).then_some(filter);
                let candidate = Candidate { numbers: block.summary.numbers, missing_filter };
                Ok((verdict != Verdict::OneIsAbsent).then_some(candidate))
            })
        }));
        look_ups
            .into_iter()
            .try_for_each(|look_up| look_up.wait().map(|it| self.waiting.extend(it)))
    }

    fn start(&self, Candidate { numbers, missing_filter }: Candidate) -> Task<Vec<Hit>> {
        let (wanted, storage) = (self.wanted.clone(), self.wanted.recording.storage().clone());
        self.wanted.recording.storage().spawn(async move {
            let core = CORES.acquire().await;
            let scan = storage.compute(move || {
                let (_core, mut filter) = (core, missing_filter.map(Filter::into_writer));
                Ok((wanted.scan(numbers, &mut filter)?, filter))
            });
            let (found, filter) = scan.join().await?;
            if let Some(filter) = filter {
                filter.store().await;
            }
            Ok(found)
        })
    }
}

impl Wanted {
    /// Searches the block with these events, and fills its `filter` or else drops it.
    fn scan(&self, numbers: Range, filter: &mut Option<FilterWriter>) -> Result<Vec<Hit>, Error> {
        let Wanted { recording, side, needle, .. } = self;
        let terms = self.selector.terms.iter().filter(|term| term.events.overlaps(numbers));
        let (selector, mut offsets) = (Selector { terms: terms.copied().collect() }, Vec::new());
        let mut is_selected = |event: &Event| {
            selector.select(event, &mut offsets);
            !offsets.is_empty()
        };
        let events = || Cursor::new(recording, *side, |it| it.summary.numbers == numbers);

        let (mut cursor, mut start, mut last_events) = (events(), None, FxHashMap::default());
        while let Some(event) = cursor.find(|event| filter.is_some() || is_selected(event))? {
            start.get_or_insert(event.position);
            last_events.insert(event.channel, event.number);
        }
        let Some(start) = start else { return Ok(Vec::new()) };
        let mut seams = Seams::new(needle, &self.look_back, start, last_events, filter.as_mut())?;

        let (mut cursor, mut reader, mut found) =
            (events(), recording.event_bytes(*side), Vec::new());
        while let Some(event) = cursor.find(|event| event.position >= start)? {
            recording.storage().check_not_stopped()?;
            let is_selected = is_selected(&event);
            if is_selected && !needle.can_search(&event) {
                let what = "event that an expression is to search";
                return Err(Error::TooLarge { what, limit: MATCHED_EVENT_BYTES_MAX.into() });
            }
            filter.take_if(|_| !needle.can_search(&event));
            if is_selected || filter.is_some() {
                let bytes = reader.of(&event)?;
                filter.iter_mut().for_each(|filter| filter.add(bytes));
                let split = seams.parts_ending_in(event, bytes, filter.as_mut());
                if is_selected && (!split.is_empty() || needle.is_in(bytes)) {
                    found.push(Hit { event, split });
                }
            }
            seams.pass(event, &mut reader)?;
        }
        Ok(found)
    }
}
