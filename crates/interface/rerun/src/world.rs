//! Answers the new guest's calls from the recording.

use std::collections::VecDeque;

use contrail_api::{Big, Divergence, Rerun, RerunEnd};
use contrail_machine::{
    CLOCK_CHANNEL, Channel, Cpu, End, Event, Fault, InputCall, InstructionCount, RANDOM_CHANNEL,
    Received, Time, World,
};
use contrail_recording::{CONTROL_CHANNEL, Error, Recording, Side, Traffic, TrafficError};
use rustc_hash::FxHashSet;

use crate::{
    Changes,
    changes::Editor,
    comparison::{Comparison, Run},
    files::{Files, file_of, is_file},
    script::{Script, channel_in, control_line},
    stand_in::{StandIn, is_answer_to_change, says_full},
};

pub(crate) struct Rehearsal<'a> {
    recording: &'a Recording,
    script: Script,
    editor: Editor<'a>,
    files: Files,
    stand_in: StandIn,
    comparison: Comparison,
    /// Whether the program and its inputs are the recorded ones.
    is_same: bool,
    /// Whether any call has differed from the recorded one, if only in its length.
    has_strayed: bool,
    divergence: Option<Divergence>,
    budget: Budget,
    /// The time of the latest event.
    now: Time,
    clock: Clock,
    /// Recorded random bytes that the guest has not drawn.
    spare_random: VecDeque<u8>,
    made_up_words: u64,
    /// Messages that come before any further recorded one, and of which the recording knows nothing.
    inserted: VecDeque<(Channel, Vec<u8>)>,
    /// The files that the guest gets from the recorded messages, as they come.
    files_in_place: FxHashSet<Channel>,
    /// The files that it has asked for, in whatever way it gets them.
    files_asked: FxHashSet<Channel>,
    /// The input that is being handed over, and how much of it the guest has.
    current: (Channel, Vec<u8>),
    taken: usize,
    /// Holds a reading of the clock, or random bytes.
    drawn: Vec<u8>,
    lacking: Vec<String>,
}

/// Why a call was not answered.
pub(crate) enum Stop {
    Over(Fault),
    Failed(Error),
}

/// Lets the recorder ask a [`Rehearsal`].
pub(crate) struct AsTraffic<'a, 'b> {
    world: &'b mut Rehearsal<'a>,
    pub(crate) failure: Option<Error>,
}

/// A call can cost far more than an instruction, so calls and their bytes are bounded too.
struct Budget {
    instructions: u64,
    events: u64,
    bytes: u64,
}

#[derive(Default)]
struct Clock {
    /// The latest that the guest has had. None is ever less.
    reading: u64,
    /// A guest's clock ignores the steps that the times of events follow. This is how far it is ahead.
    lead: i64,
}

#[derive(Clone, Copy)]
enum Call<'a> {
    Input(InputCall, u32),
    Output(Channel, &'a [u8]),
}

const SPARE_EVENTS: u64 = 1 << 22;
const SPARE_BYTES: u64 = 256 << 20;
/// Events and bytes may be this many times those that were recorded.
const GROWTH_MAX: u64 = 4;
/// A reading that was not recorded is this much later than the last, so that a wait for the clock ends.
const MADE_UP_TICK_NANOSECONDS: u64 = 1000;
const SPARE_RANDOM_BYTES_MAX: usize = 1 << 20;
const LACKS_LISTED_MAX: usize = 8;
/// A guest ignores a notice that it does not know. It fills the place of one that a batch has lost.
const FILLER: &str = "skipped\n";
const SLICE_GOES_ON: &str = "done 0\n";
const SLICE_IS_OVER: &str = "done 50000000\n";

impl<'a> Rehearsal<'a> {
    pub(crate) fn new(
        recording: &'a Recording,
        changes: &'a Changes,
    ) -> Result<Rehearsal<'a>, crate::Error> {
        let facts = recording.facts();
        let allowed = |[inputs, outputs]: [u64; 2], spare| {
            inputs.saturating_add(outputs).saturating_mul(GROWTH_MAX).saturating_add(spare)
        };
        Ok(Rehearsal {
            recording,
            script: Script::new(recording)?,
            editor: Editor::new(changes),
            files: Files::new(recording, changes)?,
            stand_in: StandIn::default(),
            comparison: Comparison::default(),
            is_same: changes.are_none(recording),
            has_strayed: false,
            divergence: None,
            budget: Budget {
                instructions: changes.budget(recording),
                events: allowed([facts.inputs, facts.outputs], SPARE_EVENTS),
                bytes: allowed([facts.input_bytes, facts.output_bytes], SPARE_BYTES),
            },
            now: Time(0),
            clock: Clock::default(),
            spare_random: VecDeque::new(),
            made_up_words: 0,
            inserted: VecDeque::new(),
            files_in_place: FxHashSet::default(),
            files_asked: FxHashSet::default(),
            current: Default::default(),
            taken: 0,
            drawn: Vec::new(),
            lacking: Vec::new(),
        })
    }

    pub(crate) fn as_traffic(&mut self) -> AsTraffic<'a, '_> {
        AsTraffic { world: self, failure: None }
    }

    /// The same guest ends just where the recorder has ended it.
    pub(crate) fn limit(&self) -> (InstructionCount, Fault) {
        let (recorded, budget) =
            (self.recording.facts().instructions, InstructionCount(self.budget.instructions));
        match self.recording.end() {
            End::Fault(fault @ (Fault::CutShort | Fault::Stopped))
                if self.is_same && recorded <= budget =>
            {
                (recorded, fault)
            }
            _ => (budget, Fault::Stopped),
        }
    }

    pub(crate) fn finish(
        mut self,
        end: End,
        instructions: InstructionCount,
    ) -> Result<Rerun, Error> {
        let recorded = (self.recording.end(), self.recording.facts().instructions);
        let (kind, ending) = match end {
            End::Exit { .. } => (RerunEnd::Exit, ending(end)),
            End::Fault(Fault::CutShort) => (RerunEnd::CutShort, ending(end)),
            End::Fault(Fault::Stopped) if !self.is_same || (end, instructions) != recorded => {
                let what = match instructions.0 < self.budget.instructions {
                    true => "calls and their bytes",
                    false => "instructions",
                };
                (RerunEnd::OverBudget, format!("has used up its budget of {what}"))
            }
            End::Fault(_) => (RerunEnd::Fault, ending(end)),
        };
        if kind == RerunEnd::OverBudget {
            self.comparison.give_up();
        } else {
            if let Some(next) = self.script.next().filter(|_| kind != RerunEnd::CutShort) {
                self.diverge(instructions, "ends".into(), Some(next));
            }
            // All that the recorded guest went on to send is missing.
            self.pass_outputs()?;
            while self.script.messages.next.is_some() {
                self.comparison.settle();
                self.pass_message()?;
                self.pass_outputs()?;
            }
        }
        let (replies, differing, differences) = self.comparison.finish();
        Ok(Rerun {
            end: kind,
            ending,
            recorded_ending: self::ending(recorded.0),
            instructions: Big(instructions.0),
            recorded_instructions: Big(recorded.1.0),
            replies: Big(replies),
            differing,
            differences,
            divergence: self.divergence,
            replaced: self.editor.counts.into_iter().map(Big).collect(),
            files: self.files.into_uses(),
            lacking: self.lacking,
        })
    }

    fn charge(&mut self, bytes: usize) -> Result<(), Stop> {
        let Budget { events, bytes: left, .. } = &mut self.budget;
        let rest = events.checked_sub(1).zip(left.checked_sub(bytes as u64));
        (*events, *left) = rest.ok_or(Stop::Over(Fault::Stopped))?;
        Ok(())
    }

    /// Notes the first call that is not the recording's next.
    fn check_order(&mut self, cpu: &Cpu, call: Call<'_>) -> Result<(), Error> {
        if self.divergence.is_some() || !self.inserted.is_empty() {
            return Ok(());
        }
        let next = self.script.next();
        let is_in_order = match (call, next) {
            // A `recv` that finds the traffic ended is no event.
            (Call::Input(InputCall::Recv, _), _) if self.script.messages.next.is_none() => true,
            (Call::Input(call, capacity), Some((Side::Inputs, event))) => match call {
                InputCall::Recv => {
                    event.channel <= CONTROL_CHANNEL && self.taken == self.current.1.len()
                }
                InputCall::Clock => event.channel == CLOCK_CHANNEL,
                InputCall::Random => event.channel == RANDOM_CHANNEL && event.len == capacity,
            },
            (Call::Output(channel, bytes), Some((Side::Outputs, event)))
                if event.channel == channel =>
            {
                let recorded = self.script.outputs.peek()?;
                self.has_strayed |= recorded.len() != bytes.len()
                    || (channel == CONTROL_CHANNEL && recorded != bytes);
                match (control_line(channel, recorded), control_line(channel, bytes)) {
                    (recorded @ ("read", _), new) => recorded == new,
                    ((recorded, _), (new, _)) => recorded == new,
                }
            }
            _ => false,
        };
        if !is_in_order {
            self.diverge(cpu.instructions, call.describe(&self.files), next);
        }
        Ok(())
    }

    fn diverge(
        &mut self,
        instruction: InstructionCount,
        call: String,
        next: Option<(Side, Event)>,
    ) {
        let describe = |(side, Event { number, channel, .. }): (Side, Event)| match (side, channel)
        {
            (Side::Inputs, CLOCK_CHANNEL) => format!("input {number}, a reading of the clock"),
            (Side::Inputs, RANDOM_CHANNEL) => format!("input {number}, some random bytes"),
            (_, CONTROL_CHANNEL) => format!("{side} {number}, on the control channel"),
            _ => format!("{side} {number}, on channel {channel}"),
        };
        let end = self.recording.facts().instructions;
        self.has_strayed = true;
        self.divergence.get_or_insert_with(|| Divergence {
            time: Big(self.now.0),
            instruction: Big(instruction.0),
            call,
            recorded: next.map_or("its end".into(), describe),
            recorded_instruction: Big(next.map_or(end, |(_, event)| event.instruction).0),
        });
    }

    fn plays_recorder(&self) -> bool {
        self.has_strayed && self.files.is_live
    }

    fn lack(&mut self, what: String) {
        if self.lacking.len() < LACKS_LISTED_MAX && !self.lacking.contains(&what) {
            self.lacking.push(what);
        }
    }

    /// Passes the next recorded output, unless it follows the next message. Gives its time.
    fn pass_output(&mut self) -> Result<Option<Time>, Error> {
        let horizon = self.script.horizon();
        let Some((event, bytes)) = self.script.outputs.take_before(horizon)? else {
            return Ok(None);
        };
        self.stand_in.recorded.note_output(event.channel, bytes);
        self.comparison.add(Run::Recorded, event, bytes);
        Ok(Some(event.time))
    }

    fn pass_outputs(&mut self) -> Result<(), Error> {
        while self.pass_output()?.is_some() {}
        Ok(())
    }

    fn pass_message(&mut self) -> Result<Option<(Event, &[u8])>, Error> {
        Ok(self.script.messages.take()?.inspect(|(event, bytes)| {
            self.stand_in.recorded.note_message(event.channel, bytes);
            self.comparison.note_input(event, bytes);
        }))
    }

    /// Passes the recorded messages of which the guest gets its own, so that they hide no reading and
    /// no random bytes from it.
    fn look_ahead(&mut self) -> Result<(), Error> {
        let plays_recorder = self.plays_recorder();
        while let Some(Event { channel, .. }) = self.script.messages.next {
            let bytes = self.script.messages.peek()?;
            let is_own = match file_of(channel, bytes) {
                Some(file) if self.files_in_place.contains(&file) => false,
                Some(file) => plays_recorder || self.files.is_replaced(file),
                None => {
                    let (verb, rest) = control_line(channel, bytes);
                    let is_made_up = matches!(verb, "timer" | "ready" | "done" | "room");
                    plays_recorder && (is_made_up || says_full(verb, rest))
                }
            };
            if !is_own {
                break;
            }
            self.pass_outputs()?;
            self.pass_message()?;
        }
        Ok(())
    }

    fn serve_file(&mut self, file: Channel) -> Result<(), Error> {
        if !self.files_asked.insert(file) {
            return Ok(());
        } else if !self.plays_recorder() && !self.files.is_replaced(file) {
            self.files_in_place.insert(file);
            return Ok(());
        }
        let content = self.files.content(file, &mut self.editor)?;
        if content.is_none() {
            self.lack(format!("the file {}", self.files.path(file).escape_debug()));
        }
        let end = format!("{} {file}\n", if content.is_some() { "eof" } else { "reset" });
        let parts = content.into_iter().flatten().filter(|part| !part.is_empty());
        self.inserted.extend(parts.map(|part| (file, part)).chain([(CONTROL_CHANNEL, end.into())]));
        if self.divergence.is_none()
            && let Some(next) = self.script.messages.next
            && control_line(next.channel, self.script.messages.peek()?).0 == "ready"
        {
            self.pass_outputs()?;
            self.pass_message()?;
        }
        self.look_ahead()?;
        // The recorded guest may have read its clock at each line, so the order is checked again from the last.
        let Script { readings, messages, .. } = &mut self.script;
        while self.divergence.is_none() && readings.has_next_before(messages.last) {
            readings.take()?;
        }
        Ok(())
    }

    /// Makes the next message the current one. It is empty once the traffic has ended.
    fn receive(&mut self, cpu: &Cpu) -> Result<(), Stop> {
        (self.current, self.taken) = Default::default();
        let is_past_the_end = self.script.messages.next.is_none() && self.script.next().is_some();
        let has_found_nothing = match self.is_same {
            true => self.script.horizon() != cpu.instructions,
            false => {
                is_past_the_end
                    && !self.has_strayed
                    && self.recording.end() != End::Fault(Fault::CutShort)
            }
        };
        if has_found_nothing && self.inserted.is_empty() {
            // The recorded call found nothing, which is no event.
            return Ok(());
        }
        self.current = loop {
            let owed = self.answer_change()?.map(|text| (CONTROL_CHANNEL, text.into()));
            if let Some(message) = owed.or_else(|| self.inserted.pop_front()) {
                break message;
            }
            self.look_ahead()?;
            self.pass_outputs()?;
            if self.plays_recorder()
                && let Some(notice) = self.make_up_notice()?
            {
                break (CONTROL_CHANNEL, notice.into());
            }
            if let Some(message) = self.next_recorded()? {
                break message;
            }
        };
        self.stand_in.note_new_message(self.current.0, &self.current.1);
        self.comparison.note_outcome(Run::New, self.current.0, &self.current.1);
        Ok(())
    }

    /// A change succeeds, unless the very same one has failed in the recorded run.
    fn answer_change(&mut self) -> Result<Option<String>, Error> {
        let is_about_slice = self.stand_in.new.asks_about_slice();
        if is_about_slice && !self.inserted.is_empty() {
            return Ok(Some(SLICE_GOES_ON.into()));
        }
        let Some(&(_, written)) =
            self.stand_in.new.change.as_ref().filter(|_| self.plays_recorder())
        else {
            return Ok(None);
        };
        // While the calls are in order, the later ones must not be passed.
        if self.divergence.is_none()
            && let Some(next) = self.script.messages.next
            && control_line(next.channel, self.script.messages.peek()?).0 == "done"
        {
            self.pass_outputs()?;
            let recorded = self.pass_message()?.filter(|_| is_about_slice);
            let recorded = recorded.map(|(_, answer)| String::from_utf8_lossy(answer).into());
            return Ok(recorded.or_else(|| Some(format!("done {written}\n"))));
        }
        self.look_ahead()?;
        self.pass_outputs()?;
        if is_about_slice {
            // The guest looks at its traffic where the recorded one did, once it has caught up.
            let is_over = self.stand_in.recorded.is_polling
                && !self.comparison.owes_reply()
                && !self.script.readings.has_next_before(self.script.horizon());
            return Ok(Some(if is_over { SLICE_IS_OVER } else { SLICE_GOES_ON }.into()));
        }
        if self.stand_in.recorded.change == self.stand_in.new.change
            && let Some((_, error)) = self.pass_message()?
        {
            return Ok(Some(String::from_utf8_lossy(error).into()));
        }
        Ok(Some(format!("done {written}\n")))
    }

    /// What a recorder would send before the next recorded message, if anything.
    fn make_up_notice(&mut self) -> Result<Option<String>, Error> {
        let StandIn { recorded, new, .. } = &self.stand_in;
        if new.batch > 0 {
            return Ok((new.batch > recorded.batch).then(|| FILLER.into()));
        }
        if let Some(channel) = self.stand_in.full_prints.first() {
            return Ok(Some(format!("room {channel}\n")));
        }
        let batch = (recorded.batch > 1).then(|| format!("ready {}\n", recorded.batch));
        let owes_reply = self.comparison.owes_reply();
        if new.is_polling {
            return Ok(if self.stand_in.answers_poll(owes_reply) {
                batch
            } else {
                Some("timer\n".into())
            });
        }
        let recorded_guest_waits = !recorded.is_polling;
        if let Some(acknowledgement) = self.stand_in.acknowledge() {
            return Ok(Some(acknowledgement));
        }
        if recorded_guest_waits && let Some((ticket, peer)) = self.stand_in.unrecorded_dial() {
            self.lack(format!("a connection to {}", peer.replace(' ', ":").escape_debug()));
            return Ok(Some(format!("failed {ticket} unreachable\n")));
        }
        if let Some(next) = self.script.messages.next
            && let is_alarm = control_line(next.channel, self.script.messages.peek()?).0 == "alarm"
            && let Some(alarm) =
                self.stand_in.earlier_alarm(self.clock.at(next.time), is_alarm, owes_reply)
        {
            self.clock.reading = self.clock.reading.max(alarm.0);
            self.now = self.now.max(Time(alarm.0.saturating_add_signed(-self.clock.lead)));
            return Ok(Some("alarm\n".into()));
        }
        if recorded_guest_waits {
            self.comparison.settle();
        }
        Ok(batch)
    }

    /// `None` if that message is not for the new guest.
    fn next_recorded(&mut self) -> Result<Option<(Channel, Vec<u8>)>, Stop> {
        let Some(event) = self.script.messages.next else {
            let is_cut = self.recording.end() == End::Fault(Fault::CutShort);
            return if is_cut {
                Err(Stop::Over(Fault::CutShort))
            } else {
                Ok(Some(Default::default()))
            };
        };
        let mut bytes = self.script.messages.peek()?.to_vec();
        if self.plays_recorder() {
            self.stand_in.translate(event.channel, &mut bytes);
        } else {
            let StandIn { recorded, .. } = &self.stand_in;
            let is_busy = recorded.is_polling
                || recorded.batch > 0
                || is_answer_to_change(control_line(event.channel, &bytes).0);
            if !self.files.is_live || !is_busy {
                self.comparison.settle();
            }
        }
        self.pass_readings_and_randoms()?;
        self.pass_message()?;
        self.now = self.now.max(event.time);
        if let Some(amended) = self.files.amend_setup(event.channel, &bytes) {
            self.inserted.extend(amended.into_iter().map(|bytes| (CONTROL_CHANNEL, bytes)));
            return Ok(None);
        }
        Ok(Some((event.channel, self.editor.edit(&event, bytes))).filter(|it| !it.1.is_empty()))
    }

    /// A guest that has drawn fewer than the recorded one must not shift all later ones.
    fn pass_readings_and_randoms(&mut self) -> Result<(), Error> {
        let horizon = self.script.horizon();
        while let Some((event, bytes)) = self.script.readings.take_before(horizon)? {
            self.clock.follow(&event, bytes);
        }
        while let Some((_, bytes)) = self.script.randoms.take_before(horizon)? {
            self.spare_random.extend(bytes);
            self.spare_random
                .drain(..self.spare_random.len().saturating_sub(SPARE_RANDOM_BYTES_MAX));
        }
        Ok(())
    }

    fn read_clock(&mut self) -> Result<u64, Error> {
        if self.has_strayed && !self.script.readings.has_next_before(self.script.horizon()) {
            self.look_ahead()?;
        }
        // The recorded readings are kept for after the messages of which the recording knows nothing.
        let horizon =
            if self.inserted.is_empty() { self.script.horizon() } else { InstructionCount(0) };
        match self.script.readings.take_before(horizon)? {
            Some((event, bytes)) => {
                self.now = self.now.max(event.time);
                let before = self.clock.reading;
                let recorded = self.clock.follow(&event, bytes);
                Ok(if self.is_same { recorded } else { recorded.max(before) })
            }
            None => {
                let tick = if self.files.is_live { MADE_UP_TICK_NANOSECONDS } else { 0 };
                self.clock.reading = self.clock.at(self.now).0.max(self.clock.reading + tick);
                Ok(self.clock.reading)
            }
        }
    }

    /// The bytes that followed the present message come first, then any that the guest has left, and
    /// then ones that are the same in every rerun.
    fn draw_random(&mut self, len: usize) -> Result<Vec<u8>, Error> {
        if self.has_strayed && !self.script.randoms.has_next_before(self.script.horizon()) {
            self.look_ahead()?;
        }
        let (mut drawn, horizon) = (Vec::with_capacity(len), self.script.horizon());
        if let Some((event, bytes)) = self.script.randoms.take_before(horizon)? {
            self.now = self.now.max(event.time);
            let (wanted, rest) = bytes.split_at(len.min(bytes.len()));
            drawn.extend(wanted);
            rest.iter().rev().for_each(|&byte| self.spare_random.push_front(byte));
        }
        drawn.extend(self.spare_random.drain(..self.spare_random.len().min(len - drawn.len())));
        while drawn.len() < len {
            self.made_up_words += 1;
            let word = self.made_up_words.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            drawn.extend(
                (word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93).swap_bytes().to_le_bytes(),
            );
        }
        drawn.truncate(len);
        Ok(drawn)
    }
}

fn ending(end: End) -> String {
    match end {
        End::Exit { code } => format!("exited with code {code}"),
        End::Fault(Fault::CutShort) => "went on to the end of what was recorded".into(),
        End::Fault(fault) => format!("ended in a fault: {fault}"),
    }
}

impl Clock {
    fn at(&self, time: Time) -> Time {
        Time(time.0.saturating_add_signed(self.lead))
    }

    /// Gives the reading that was recorded.
    fn follow(&mut self, event: &Event, bytes: &[u8]) -> u64 {
        let recorded = bytes.first_chunk().copied().map_or(0, u64::from_le_bytes);
        self.lead = (recorded.wrapping_sub(event.time.0) as i64).max(-i64::MAX);
        self.reading = self.reading.max(recorded).min(i64::MAX as u64);
        recorded
    }
}

impl Call<'_> {
    fn describe(self, files: &Files) -> String {
        match self {
            Call::Input(InputCall::Recv, _) => "takes a message".into(),
            Call::Input(InputCall::Clock, _) => "reads the clock".into(),
            Call::Input(InputCall::Random, len) => format!("draws {len} random bytes"),
            Call::Output(channel, bytes) => match control_line(channel, bytes) {
                ("", _) => format!("sends on channel {channel}"),
                ("read", rest) if let Some(file) = channel_in(rest) => {
                    format!("opens {}", files.path(file).escape_debug())
                }
                (verb, rest) => {
                    format!("asks the recorder for {:?}", format!("{verb:.20} {rest:.100}"))
                }
            },
        }
    }
}

impl World for Rehearsal<'_> {
    type Error = Stop;

    fn input(&mut self, cpu: &Cpu, call: InputCall, capacity: u32) -> Result<Received<'_>, Stop> {
        let capacity_bytes = capacity as usize;
        self.charge(if call == InputCall::Recv { 0 } else { capacity_bytes })?;
        if !self.is_same {
            self.check_order(cpu, Call::Input(call, capacity))?;
        }
        let (channel, bytes) = match call {
            InputCall::Recv => {
                if self.taken == self.current.1.len() {
                    self.receive(cpu)?;
                }
                let (channel, bytes) = &self.current;
                let part = self.taken..bytes.len().min(self.taken + capacity_bytes);
                self.taken = part.end;
                (*channel, &bytes[part])
            }
            InputCall::Clock => {
                self.drawn = self.read_clock()?.to_le_bytes().into();
                (CLOCK_CHANNEL, &self.drawn[..])
            }
            InputCall::Random => {
                self.drawn = self.draw_random(capacity_bytes)?;
                (RANDOM_CHANNEL, &self.drawn[..])
            }
        };
        Ok(Received { bytes, channel, time: self.now })
    }

    fn output(&mut self, cpu: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, Stop> {
        self.charge(bytes.len())?;
        self.check_order(cpu, Call::Output(channel, bytes))?;
        self.now = self.pass_output()?.map_or(self.now, |time| time.max(self.now));
        let event = Event {
            number: cpu.next_output,
            position: cpu.output_position,
            len: bytes.len() as u32,
            channel,
            time: self.now,
            instruction: cpu.instructions,
        };
        self.comparison.add(Run::New, event, bytes);
        self.stand_in.note_new_output(channel, bytes);
        // The answer passes the rest of a message that was too long for one call.
        if self.stand_in.new.asks_about_slice() && self.taken < self.current.1.len() {
            self.inserted.push_front((self.current.0, self.current.1.split_off(self.taken)));
        }
        if let ("read", rest) = control_line(channel, bytes)
            && let Some(file) = channel_in(rest).filter(|&file| is_file(file))
        {
            self.serve_file(file)?;
        }
        Ok(self.now)
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(error)
    }
}

impl Stop {
    /// The recorder has no place for a failure to read another recording, so that is kept aside.
    fn for_recorder(self, failure: &mut Option<Error>) -> TrafficError {
        match self {
            Stop::Over(fault) => TrafficError::Over(fault),
            Stop::Failed(error) => {
                TrafficError::Io(std::io::Error::other(failure.insert(error).clone()))
            }
        }
    }
}

impl World for AsTraffic<'_, '_> {
    type Error = TrafficError;

    fn input(
        &mut self,
        cpu: &Cpu,
        call: InputCall,
        capacity: u32,
    ) -> Result<Received<'_>, TrafficError> {
        self.world.input(cpu, call, capacity).map_err(|stop| stop.for_recorder(&mut self.failure))
    }

    fn output(&mut self, cpu: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, TrafficError> {
        self.world.output(cpu, channel, bytes).map_err(|stop| stop.for_recorder(&mut self.failure))
    }
}

impl Traffic for AsTraffic<'_, '_> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        Ok(Some(self.input(cpu, InputCall::Recv, capacity)?).filter(|it| !it.bytes.is_empty()))
    }

    fn as_world(&mut self) -> Option<&mut dyn World<Error = TrafficError>> {
        Some(self)
    }

    fn limit(&self) -> Option<(InstructionCount, Fault)> {
        Some(self.world.limit())
    }
}
