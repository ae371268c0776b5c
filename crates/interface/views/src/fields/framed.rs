//! The value of each byte, when the user has said how a channel's bytes divide into messages.
//!
//! The nth reply answers the nth request, and the two make an *exchange*. Every byte of an exchange has the
//! exchange's value. Events that break the framing are left to [`super::unframed`].

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use contrail_machine::{Channel, Event, EventNumber, Position};
use contrail_recording::{Error, Expression, Side, StreamExpression};

use super::scanner::Scanner;
use super::values::{ENTRY_BYTES, Value, Values};
use super::{Asked, Question, http::Http, lines::Lines};
use crate::Marked;

/// An event is read, and a message is searched, in pieces of about this size.
const WINDOW_BYTES: usize = 1 << 20;

/// How the bytes of a protocol that answers in order divide into messages.
#[derive(Clone, Debug)]
pub enum Framing {
    Http,
    /// Each line is a message.
    Lines,
    /// A message begins at each line that its expression matches.
    FirstLines {
        requests: Expression,
        replies: Expression,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    Request,
    Reply,
}

/// What a protocol finds in the bytes of one direction. Together the tokens cover each byte once, in order.
pub(super) enum Token<'a> {
    Begin,
    Text(Part, &'a [u8]),
    /// So many bytes of the message that hold no value, such as the size of a chunk.
    Syntax(usize),
    /// The present part of the message has no more text.
    EndOfPart,
    /// Nor has the message. Only a protocol whose bytes show that says so.
    End,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    #[default]
    Head,
    Body,
}

/// The bytes do not follow the framing.
pub(super) struct Unframed;

pub(super) type Emit<'a> = &'a mut dyn FnMut(Role, Token<'_>);

/// Divides the two directions of one channel into messages.
pub(super) trait Protocol {
    fn take(&mut self, role: Role, bytes: &[u8], emit: Emit) -> Result<(), Unframed>;

    /// Called after the channel's last event, or after `take` has failed. It says how many of the
    /// first exchanges were framed beyond doubt.
    fn finish(&mut self, has_failed: bool, emit: Emit) -> u64;

    fn held_bytes(&self) -> usize;
}

struct Conversation<'a> {
    protocol: Box<dyn Protocol + 'a>,
    has_failed: bool,
    messages: Messages<'a>,
}

/// Takes a protocol's tokens, and finds the values of the exchanges that hold marked bytes.
struct Messages<'a> {
    pattern: &'a StreamExpression,
    directions: [Direction; 2],
    /// By number, those that have a value and are unfinished, and those that hold marked bytes.
    exchanges: BTreeMap<u64, Exchange>,
    /// The exchanges in which each event has marked bytes, and the offset in the event of the first
    /// such byte. `None` is for bytes before the first message.
    marked: Vec<(EventNumber, Option<u64>, u64)>,
}

#[derive(Default)]
struct Direction {
    received_bytes: u64,
    framed_bytes: u64,
    messages: u64,
    /// The marked bytes that no token has covered yet, by their offsets in this direction. Each
    /// run has its event, and the offset at which that begins.
    marked: VecDeque<(std::ops::Range<u64>, EventNumber, u64)>,
    part: Part,
    /// Of that part.
    scanner: Scanner,
}

#[derive(Default)]
struct Exchange {
    /// Only the first of these places that has a match counts: the request's head, its body, and those of the reply.
    place: Option<(Role, Part)>,
    values: Vec<Value>,
    is_marked: bool,
}

/// Leaves undecided the events that cannot be framed. The result is incomplete if the question's deadline has passed.
pub(super) fn assign(
    question: &Question,
    framing: &Framing,
    asked: &mut Asked,
    marks: impl Fn(Event) -> Marked,
    values: &mut Values,
) -> Result<(), Error> {
    let &Question { recording, expression, ref channels, .. } = question;
    let pattern = StreamExpression::of_one_message(expression);
    let mut conversations = HashMap::<Channel, Conversation>::new();
    let [mut inputs, mut outputs] =
        [Side::Inputs, Side::Outputs].map(|it| recording.event_bytes(it));
    for event in question.events() {
        let (side, event) = event?;
        let kind = channels.get(&event.channel).filter(|kind| !kind.lacks_start);
        let Some(requests) = kind.and_then(|kind| kind.requests) else { continue };
        let role = if side == requests { Role::Request } else { Role::Reply };
        values.release(conversations.get(&event.channel).map_or(0, Conversation::held_bytes));
        let conversation = conversations
            .entry(event.channel)
            .or_insert_with(|| Conversation::new(framing, &pattern));
        let is_asked = side == question.side && asked.is_undecided(event.number);
        if is_asked && !conversation.has_failed {
            conversation.messages.mark(role, &marks(event));
        }
        let reader = if side == Side::Inputs { &mut inputs } else { &mut outputs };
        for offset in (0..event.len).step_by(WINDOW_BYTES) {
            if !conversation.has_failed {
                let position = Position(event.position.0 + u64::from(offset));
                let len = (event.len - offset).min(WINDOW_BYTES as u32);
                conversation.take(role, reader.read(position, len)?, values)?;
            }
        }
        values.reserve(conversation.held_bytes())?;
    }
    for conversation in conversations.into_values() {
        values.release(conversation.held_bytes());
        conversation.finish(asked, values)?;
    }
    Ok(())
}

impl<'a> Conversation<'a> {
    fn new(framing: &'a Framing, pattern: &'a StreamExpression) -> Conversation<'a> {
        let protocol: Box<dyn Protocol> = match framing {
            Framing::Http => Box::new(Http::default()),
            Framing::Lines => Box::new(Lines::new(None)),
            Framing::FirstLines { requests, replies } => {
                Box::new(Lines::new(Some([requests, replies])))
            }
        };
        let (directions, exchanges, marked) = Default::default();
        let messages = Messages { pattern, directions, exchanges, marked };
        Conversation { protocol, has_failed: false, messages }
    }

    fn take(&mut self, role: Role, bytes: &[u8], values: &mut Values) -> Result<(), Error> {
        self.messages.directions[role as usize].received_bytes += bytes.len() as u64;
        let framed = self.messages.follow(values, |emit| self.protocol.take(role, bytes, emit))?;
        self.has_failed = framed.is_err();
        Ok(())
    }

    fn finish(mut self, asked: &mut Asked, values: &mut Values) -> Result<(), Error> {
        let certain = self.messages.follow(values, |emit| {
            let certain = self.protocol.finish(self.has_failed, emit);
            emit(Role::Request, Token::EndOfPart);
            emit(Role::Reply, Token::EndOfPart);
            certain
        })?;
        let Messages { directions, exchanges, mut marked, .. } = self.messages;
        marked.extend(directions.iter().flat_map(|it| &it.marked).map(|it| (it.1, None, 0)));
        for of_event in marked.chunk_by(|one, other| one.0 == other.0) {
            if of_event.iter().all(|(_, exchange, _)| exchange.is_some_and(|it| it < certain)) {
                let mut parts = Vec::new();
                for (exchange, offset) in of_event.iter().filter_map(|it| Some((it.1?, it.2))) {
                    parts.push((offset, values.set(exchanges[&exchange].values.clone())?));
                }
                let distinct = BTreeSet::from_iter(parts.iter().map(|&(_, own)| own));
                distinct.into_iter().for_each(|it| asked.decide(of_event[0].0, it, values));
                asked.set_parts(of_event[0].0, &parts);
            }
        }
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        let Messages { directions, exchanges, marked, .. } = &self.messages;
        size_of::<Conversation>()
            + self.protocol.held_bytes()
            + directions.iter().map(|it| it.scanner.text.len()).sum::<usize>()
            + exchanges.len() * ENTRY_BYTES
            + size_of_val(&marked[..])
    }
}

impl Messages<'_> {
    /// Comes before the event's bytes.
    fn mark(&mut self, role: Role, Marked { event, offsets }: &Marked) {
        let Direction { received_bytes: start, marked, .. } = &mut self.directions[role as usize];
        let runs = offsets.iter().map(|run| *start + run.first..*start + run.last + 1);
        marked.extend(runs.map(|run| (run, event.number, *start)));
    }

    /// Takes all tokens that `step` emits.
    fn follow<T>(&mut self, values: &mut Values, step: impl FnOnce(Emit) -> T) -> Result<T, Error> {
        let mut outcome = Ok(());
        let result = step(&mut |role, token| {
            if outcome.is_ok() {
                outcome = self.take(role, token, values);
            }
        });
        outcome.map(|()| result)
    }

    fn take(&mut self, role: Role, token: Token, values: &mut Values) -> Result<(), Error> {
        match token {
            Token::Begin => {
                self.search(role, true, values)?;
                self.directions[role as usize].messages += 1;
                // Once both directions have begun later messages, an exchange gets no more bytes.
                let [requests, replies] = self.directions.each_ref().map(|it| it.messages);
                if let Some(finished) = requests.min(replies).checked_sub(2)
                    && self.exchanges.get(&finished).is_some_and(|it| !it.is_marked)
                {
                    self.exchanges.remove(&finished);
                }
            }
            Token::Text(part, text) => {
                self.cover(role, text.len());
                let direction = &mut self.directions[role as usize];
                direction.part = part;
                direction.scanner.text.extend(text);
                if direction.scanner.text.len() > WINDOW_BYTES {
                    self.search(role, false, values)?;
                }
            }
            Token::Syntax(len) => self.cover(role, len),
            Token::EndOfPart | Token::End => self.search(role, true, values)?,
        }
        Ok(())
    }

    /// Gives the next `len` bytes to the present message.
    fn cover(&mut self, role: Role, len: usize) {
        let Direction { framed_bytes, messages, marked, .. } = &mut self.directions[role as usize];
        *framed_bytes += len as u64;
        let exchange = messages.checked_sub(1);
        while let Some((run, event, start)) =
            marked.front_mut().filter(|(run, ..)| run.start < *framed_bytes)
        {
            if self.marked.last().is_none_or(|last| (last.0, last.1) != (*event, exchange)) {
                self.marked.push((*event, exchange, run.start - *start));
                exchange.inspect(|&it| self.exchanges.entry(it).or_default().is_marked = true);
            }
            run.start = *framed_bytes;
            marked.pop_front_if(|(run, ..)| run.is_empty());
        }
    }

    /// Takes the values out of the text so far. Unless that `is_whole`, its end is kept for the next search.
    fn search(&mut self, role: Role, is_whole: bool, values: &mut Values) -> Result<(), Error> {
        let direction = &mut self.directions[role as usize];
        let Direction { scanner, part, messages, .. } = direction;
        let (number, place) = (messages.checked_sub(1), (role, *part));
        let report = &mut |_, value: Option<&[u8]>| {
            let Some(number) = number else { return Ok(()) };
            let exchange = self.exchanges.entry(number).or_default();
            match exchange.place {
                Some(known) if known < place => return Ok(()),
                Some(known) if known == place => {}
                _ => (exchange.place, exchange.values) = (Some(place), Vec::new()),
            }
            let value = values.value(value)?;
            if let Err(place) = exchange.values.binary_search(&value) {
                exchange.values.insert(place, value);
            }
            Ok(())
        };
        match is_whole {
            true => std::mem::take(scanner).finish(self.pattern, report),
            false => scanner.search(self.pattern, report),
        }
    }
}
