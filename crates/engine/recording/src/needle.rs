//! What a search of events looks for: an exact text, a regular expression, or whole words.
//!
//! An exact text is found even if several events of a channel split it. A regular expression is
//! matched against each event by itself, so that `^` and `$` mean the ends of an event. So are
//! whole words, and [their filters](crate::words) spare most blocks of events that search.

mod expressions;

use std::collections::VecDeque;

use contrail_machine::Event;
use contrail_query::{Range, Selector, Term};
use regex::bytes::Regex;
use regex_syntax::is_word_character;

pub use self::expressions::regular_expression;
use self::expressions::{compile, escaped};
use crate::{
    Error, Hit, Recording, Side, WordFilters,
    events::Cursor,
    index::Block,
    occurrences,
    search::CORES,
    storage::Task,
    words::{self, Filter, Verdict},
};

/// A regular expression needs an event in one piece.
const MATCHED_EVENT_BYTES_MAX: u32 = 16 << 20;
/// Each takes a block of the index, a chunk of bytes and its hits: about 30 MiB at worst.
const BLOCKS_AT_ONCE_MAX: usize = 8;
/// The filters of so many blocks are read in one round trip.
const FILTERS_AT_ONCE: usize = 64;

#[derive(Clone, Debug)]
pub enum Needle {
    /// Every event contains the empty text.
    Text(Vec<u8>),
    Expression(Regex),
    Words(Words),
}

/// How a search compares its text.
#[derive(Clone, Copy, Debug)]
pub struct Matching {
    pub ignores_case: bool,
    pub whole_words: bool,
}

/// A text that begins and ends where words do.
#[derive(Clone, Debug)]
pub struct Words {
    expression: Regex,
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

/// The selected events that an expression matches, in order. It ends at the first error.
#[derive(Debug)]
struct Matches {
    recording: Recording,
    side: Side,
    selector: Selector,
    needle: Needle,
    /// The filters, and the hashes of the words that a match must have.
    words: Option<(WordFilters, Vec<u64>)>,
    /// The blocks whose filters have not been read, last first.
    unsifted: Vec<Block>,
    waiting: VecDeque<Candidate>,
    under_way: VecDeque<Task<Vec<Event>>>,
    /// It starts small, so that a match that is found at once costs little.
    window: usize,
    found: std::vec::IntoIter<Event>,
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
            (None, false) if ignores_case => compile(&escaped(&text), true).map(Needle::Expression),
            (None, _) => Ok(Needle::Text(text)),
        }
    }

    /// It matches where no letter, digit or underscore lengthens the text's first word or its last.
    pub fn whole_words(text: &[u8], ignores_case: bool) -> Result<Needle, String> {
        let characters = String::from_utf8_lossy(text);
        if !characters.contains(is_word_character) {
            return Err("a search for whole words needs a text with a letter or a digit".into());
        }
        let expression = compile(&escaped(text), ignores_case)?;
        // The long s and the Kelvin sign match ASCII letters, which would lengthen the filters' words.
        let can_filter = !characters.contains(['\u{17f}', '\u{212a}']);
        let hashes = if can_filter { words::telling_words(text) } else { Vec::new() };
        Ok(Needle::Words(Words { expression, hashes, filters: None }))
    }

    /// Lets a search for whole words read and make these filters. They must be of the run that is searched.
    pub fn use_filters(&mut self, filters: Option<WordFilters>) {
        if let Needle::Words(words) = self {
            words.filters = filters;
        }
    }

    pub fn is_everywhere(&self) -> bool {
        matches!(self, Needle::Text(text) if text.is_empty())
    }

    /// The text whose occurrences several events may share. An expression has none.
    pub fn splittable_text(&self) -> &[u8] {
        match self {
            Needle::Text(text) => text,
            Needle::Expression(_) | Needle::Words(_) => &[],
        }
    }

    pub fn is_in(&self, bytes: &[u8]) -> bool {
        match self {
            Needle::Text(text) => memchr::memmem::find(bytes, text).is_some(),
            Needle::Expression(expression) => expression.is_match(bytes),
            Needle::Words(words) => words.runs_in(bytes).next().is_some(),
        }
    }

    /// The ascending offsets of the bytes that match.
    pub fn runs_in<'a>(&'a self, bytes: &'a [u8]) -> Box<dyn Iterator<Item = Range> + 'a> {
        match self {
            Needle::Text(text) => Box::new(occurrences(text, bytes)),
            Needle::Words(words) => Box::new(words.runs_in(bytes)),
            Needle::Expression(expression) => {
                let found = expression.find_iter(bytes).filter(|found| !found.is_empty());
                Box::new(
                    found.map(|it| Range { first: it.start() as u64, last: it.end() as u64 - 1 }),
                )
            }
        }
    }
}

impl Words {
    /// The edges are checked here, since the library's `\b` misreads bytes that are in no character.
    fn runs_in<'a>(&'a self, bytes: &'a [u8]) -> impl Iterator<Item = Range> + 'a {
        let mut from = 0;
        std::iter::from_fn(move || {
            loop {
                let found = self.expression.find_at(bytes, from)?;
                if !splits_word(bytes, found.start()) && !splits_word(bytes, found.end()) {
                    from = found.end();
                    return Some(Range { first: found.start() as u64, last: from as u64 - 1 });
                }
                from = found.start() + 1;
            }
        })
    }
}

fn splits_word(bytes: &[u8], at: usize) -> bool {
    const CHARACTER_BYTES_MAX: usize = 4;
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
                    recording: self.clone(),
                    side,
                    selector: selector.clone(),
                    needle: needle.clone(),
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
            if let Some(event) = self.found.next() {
                return Ok(Some(event.into()));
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
        let look_ups = Vec::from_iter(blocks.rev().map(|block| {
            let (filter, hashes) = (filters.of(&self.recording, self.side, &block), hashes.clone());
            self.recording.storage().spawn(async move {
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

    fn start(&self, Candidate { numbers, missing_filter }: Candidate) -> Task<Vec<Event>> {
        let (recording, side) = (self.recording.clone(), self.side);
        let terms = self.selector.terms.iter().filter(|term| term.events.overlaps(numbers));
        let selector = Selector { terms: terms.copied().collect::<Vec<Term>>() };
        let (needle, storage) = (self.needle.clone(), recording.storage().clone());
        self.recording.storage().spawn(async move {
            let core = CORES.acquire().await;
            let scan = storage.compute(move || {
                let _core = core;
                let mut cursor = Cursor::new(&recording, side, |it| it.summary.numbers == numbers);
                let (mut bytes, mut offsets) = (recording.event_bytes(side), Vec::new());
                let (mut found, mut filter) = (Vec::new(), missing_filter.map(Filter::into_writer));
                while let Some(event) = cursor.find(|_| true)? {
                    selector.select(&event, &mut offsets);
                    if offsets.is_empty() {
                        filter.take_if(|_| check_length(&event).is_err());
                    } else {
                        recording.storage().check_not_stopped()?;
                        check_length(&event)?;
                    }
                    if !offsets.is_empty() || filter.is_some() {
                        let bytes = bytes.of(&event)?;
                        filter.iter_mut().for_each(|filter| filter.add(bytes));
                        found.extend((!offsets.is_empty() && needle.is_in(bytes)).then_some(event));
                    }
                }
                Ok((found, filter))
            });
            let (found, filter) = scan.join().await?;
            if let Some(filter) = filter {
                filter.store().await;
            }
            Ok(found)
        })
    }
}

fn check_length(event: &Event) -> Result<(), Error> {
    let (what, limit) = ("event that an expression is to search", MATCHED_EVENT_BYTES_MAX.into());
    if event.len <= MATCHED_EVENT_BYTES_MAX { Ok(()) } else { Err(Error::TooLarge { what, limit }) }
}
