//! Compares what two runs send, as they go.
//!
//! Each channel is compared as a stream of bytes, so it does not matter how those are cut into outputs.
//! The streams are *settled* whenever both guests wait: what then differs is reported and dropped, so one
//! longer reply does not put all later ones out of step. If one run has merely sent more, the other may
//! yet catch up, as when a timer flushes a buffer. So that *lingers*, until the channel's next input.

use std::collections::BTreeMap;

use contrail_api::{Big, Difference, DifferenceCounts, DifferenceKind};
use contrail_machine::{Channel, Event, EventNumber};
use contrail_recording::{CONTROL_CHANNEL, FIRST_WRITTEN_FILE_CHANNEL};
use rustc_hash::FxHashMap;

use crate::{
    script::{channel_in, control_line},
    stand_in::says_full,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Run {
    Recorded,
    New,
}

#[derive(Default)]
pub(crate) struct Comparison {
    /// Those that have had an output since they were settled.
    fresh: BTreeMap<Key, Stream>,
    lingering: BTreeMap<Key, Stream>,
    /// Each run numbers the files that it writes in its own order.
    paths: [FxHashMap<Channel, String>; 2],
    turns: FxHashMap<Channel, Turn>,
    /// The recorded guest has closed these since the last settling.
    closed: Vec<Channel>,
    last_input: Option<EventNumber>,
    /// The stream of each run's last output, if that may yet be refused.
    last_print: [Option<Key>; 2],
    replies: u64,
    counts: [u64; 3],
    differences: Vec<Difference>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Channel(Channel),
    File(String),
}

/// What is known of a channel's present reply.
#[derive(Default)]
struct Turn {
    /// The channel's last input.
    request: Option<EventNumber>,
    /// The inputs whose replies were last counted, and last found to differ.
    counted: Option<Option<EventNumber>>,
    differed: Option<Option<EventNumber>>,
}

#[derive(Default)]
struct Stream {
    runs: [Sent; 2],
}

#[derive(Default)]
struct Sent {
    bytes: Vec<u8>,
    /// Each output, with where it ends in `bytes`, and the input that it follows.
    outputs: Vec<(usize, Event, Option<EventNumber>)>,
}

const LISTED_OF_A_KIND_MAX: u64 = 100;
const LINGERING_MAX: usize = 1024;
/// A stream is settled without waiting, once both runs have sent this much on it.
const UNSETTLED_BYTES_MAX: usize = 4 << 20;
const LINES_MAX: usize = 6;
const LINE_BYTES_MAX: usize = 160;

impl Comparison {
    pub(crate) fn add(&mut self, run: Run, event: Event, bytes: &[u8]) {
        let (channel, paths) = (event.channel, &mut self.paths[run as usize]);
        match control_line(channel, bytes) {
            ("write", rest)
                if let Some((file, path)) = channel_in(rest).zip(rest.split_once(' ')) =>
            {
                paths.insert(file, path.1.into());
            }
            ("close", rest) if run == Run::Recorded => self.closed.extend(channel_in(rest)),
            _ => {}
        }
        if channel == CONTROL_CHANNEL {
            return;
        }
        let path = paths.get(&channel).filter(|_| channel >= FIRST_WRITTEN_FILE_CHANNEL);
        let key = path.map_or(Key::Channel(channel), |path| Key::File(path.clone()));
        let turn = self.turns.entry(channel).or_default();
        let input = turn.request.or(self.last_input);
        if run == Run::Recorded && key.kind() == DifferenceKind::Reply {
            self.replies += u64::from(turn.counted.replace(input) != Some(input));
        }
        self.last_print[run as usize] =
            (key.kind() == DifferenceKind::Printed).then(|| key.clone());
        let resume = || self.lingering.remove(&key).unwrap_or_default();
        let stream = self.fresh.entry(key.clone()).or_insert_with(resume);
        let sent = &mut stream.runs[run as usize];
        sent.bytes.extend(bytes);
        sent.outputs.push((sent.bytes.len(), event, input));
        if stream.runs.iter().all(|sent| sent.bytes.len() > UNSETTLED_BYTES_MAX) {
            let stream = self.fresh.remove(&key).expect("it was just added to");
            self.settle_one(key, stream);
        }
    }

    /// For each recorded message, once all that came before it has been added.
    pub(crate) fn note_input(&mut self, input: &Event, bytes: &[u8]) {
        self.note_outcome(Run::Recorded, input.channel, bytes);
        if input.channel == CONTROL_CHANNEL {
            return;
        }
        if let Some((key, stream)) = self.lingering.remove_entry(&Key::Channel(input.channel)) {
            self.report(&key, &stream);
        }
        self.last_input = Some(input.number);
        self.turns.entry(input.channel).or_default().request = self.last_input;
    }

    /// Takes a print back, if this message says that there was no room for it.
    pub(crate) fn note_outcome(&mut self, run: Run, channel: Channel, bytes: &[u8]) {
        let (verb, rest) = control_line(channel, bytes);
        if let Some(key) = self.last_print[run as usize].take()
            && verb == "error"
            && says_full(verb, rest)
            && let Some(stream) = self.fresh.get_mut(&key)
        {
            let sent = &mut stream.runs[run as usize];
            sent.outputs.pop();
            sent.bytes.truncate(sent.outputs.last().map_or(0, |output| output.0));
        }
    }

    /// Whether the recorded guest has sent more of some reply than the new one, and the two agree so far.
    pub(crate) fn owes_reply(&self) -> bool {
        self.fresh.iter().any(|(key, Stream { runs: [recorded, new] })| {
            key.kind() == DifferenceKind::Reply
                && new.bytes.len() < recorded.bytes.len()
                && recorded.bytes.starts_with(&new.bytes)
        })
    }

    pub(crate) fn settle(&mut self) {
        while let Some((key, stream)) = self.fresh.pop_first() {
            self.settle_one(key, stream);
        }
        if self.lingering.len() > LINGERING_MAX {
            self.report_lingering();
        }
        for channel in std::mem::take(&mut self.closed) {
            self.turns.remove(&channel);
        }
    }

    /// For a rerun that was stopped: what it had yet to send is not known to differ.
    pub(crate) fn give_up(&mut self) {
        self.fresh.retain(|_, stream| stream.common() < stream.runs[Run::New as usize].bytes.len());
    }

    /// Also gives the number of recorded replies.
    pub(crate) fn finish(mut self) -> (u64, DifferenceCounts, Vec<Difference>) {
        self.settle();
        self.report_lingering();
        self.differences.sort_by_key(|it| (it.kind, it.time.0, it.input.map(|number| number.0)));
        let [replies, printed, written] = self.counts.map(Big);
        (self.replies, DifferenceCounts { replies, printed, written }, self.differences)
    }

    fn settle_one(&mut self, key: Key, mut stream: Stream) {
        let common = stream.common();
        match stream.runs.each_ref().map(|sent| sent.bytes.len() > common) {
            [false, false] => {}
            [true, true] => self.report(&key, &stream),
            _ => {
                let kept = stream.start_of_line(common).max(common.saturating_sub(LINE_BYTES_MAX));
                stream.runs.iter_mut().for_each(|sent| sent.drop_before(kept));
                self.lingering.insert(key, stream);
            }
        }
    }

    fn report_lingering(&mut self) {
        for (key, stream) in std::mem::take(&mut self.lingering) {
            self.report(&key, &stream);
        }
    }

    fn report(&mut self, key: &Key, stream: &Stream) {
        let (kind, common) = (key.kind(), stream.common());
        let [recorded, new] =
            stream.runs.each_ref().map(|sent| sent.outputs.iter().find(|it| it.0 > common));
        let &(_, event, input) = recorded.or(new).expect("one run has a byte that differs");
        // A long reply can be settled several times.
        let turn = self.turns.get_mut(&event.channel).filter(|_| kind == DifferenceKind::Reply);
        if turn.is_some_and(|turn| turn.differed.replace(input) == Some(input)) {
            return;
        }
        self.counts[kind as usize] += 1;
        if self.counts[kind as usize] > LISTED_OF_A_KIND_MAX {
            return;
        }
        let start = stream.start_of_line(common);
        let [removed, added] =
            differing_lines(stream.runs.each_ref().map(|sent| &sent.bytes[start..]));
        let [recorded_output, new_output] =
            [recorded, new].map(|it| it.map(|it| Big(it.1.number.0)));
        self.differences.push(Difference {
            kind,
            channel: event.channel.0,
            path: if let Key::File(path) = key { Some(path.clone()) } else { None },
            time: Big(event.time.0),
            input: input.map(|number| Big(number.0)),
            recorded_output,
            new_output,
            removed,
            added,
        });
    }
}

impl Key {
    fn kind(&self) -> DifferenceKind {
        match self {
            Key::Channel(Channel(1 | 2)) => DifferenceKind::Printed,
            Key::Channel(_) => DifferenceKind::Reply,
            Key::File(_) => DifferenceKind::Written,
        }
    }
}

impl Stream {
    /// How many of their first bytes the runs share.
    fn common(&self) -> usize {
        common_start(&self.runs[0].bytes, &self.runs[1].bytes)
    }

    fn start_of_line(&self, place: usize) -> usize {
        memchr::memrchr(b'\n', &self.runs[0].bytes[..place]).map_or(0, |end| end + 1)
    }
}

impl Sent {
    fn drop_before(&mut self, place: usize) {
        if place > 0 {
            self.bytes.drain(..place);
            self.outputs.retain(|output| output.0 > place);
            self.outputs.iter_mut().for_each(|output| output.0 -= place);
        }
    }
}

fn common_start(one: &[u8], other: &[u8]) -> usize {
    let len = one.len().min(other.len());
    if one[..len] == other[..len] {
        len
    } else {
        one.iter().zip(other).take_while(|(a, b)| a == b).count()
    }
}

/// The lines that only the first text has, and only the second. If those are none, the lines are in
/// another order, and it gives the first of each.
fn differing_lines(texts: [&[u8]; 2]) -> [Vec<String>; 2] {
    let lines = |run: usize| texts[run].split_inclusive(|&byte| byte == b'\n');
    let mut own = [0, 1].map(|run| {
        let mut others = FxHashMap::<&[u8], usize>::default();
        lines(1 - run).for_each(|line| *others.entry(line).or_default() += 1);
        let is_own = |line: &&[u8]| match others.get_mut(*line) {
            Some(left @ 1..) => {
                *left -= 1;
                false
            }
            _ => true,
        };
        Vec::from_iter(lines(run).filter(is_own).take(LINES_MAX))
    });
    if own.iter().all(Vec::is_empty) {
        own = [0, 1].map(|run| Vec::from_iter(lines(run).next()));
    }
    [0, 1].map(|run| {
        let show = |(place, line): (usize, &&[u8])| {
            excerpt(line, own[1 - run].get(place).map_or(0, |other| common_start(line, other)))
        };
        own[run].iter().enumerate().map(show).collect()
    })
}

fn excerpt(line: &[u8], differs_at: usize) -> String {
    let near = &line
        [differs_at.saturating_sub(LINE_BYTES_MAX)..line.len().min(differs_at + LINE_BYTES_MAX)];
    let is_text = near.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace());
    let len = if is_text { LINE_BYTES_MAX } else { LINE_BYTES_MAX / r"\x00".len() };
    let start = if line.len() <= len { 0 } else { differs_at.saturating_sub(len / 4) };
    let end = line.len().min(start + len);
    let [before, after] =
        [start > 0, end < line.len()].map(|is_cut| if is_cut { "..." } else { "" });
    let escape = |&byte: &u8| match byte {
        b'"' | b'\'' => char::from(byte).to_string(),
        _ => byte.escape_ascii().to_string(),
    };
    format!("{before}{}{after}", String::from_iter(line[start..end].iter().map(escape)))
}
