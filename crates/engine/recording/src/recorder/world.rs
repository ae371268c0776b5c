//! The world of a guest that is being recorded: it answers calls, and logs every event.

use std::time::{Duration, Instant};

use contrail_machine::{
    Channel, Cpu, Event, Fault, InputCall, InstructionCount, Received, Time, World,
};

use super::{calls::Calls, draft::LogDraft};
use crate::{
    Error, Side, Start, Traffic, TrafficError, index::IndexWriter, stream::StreamWriter,
    tail::OpenChunks, uploader::Uploader,
};

/// A guest that sends much runs few instructions, so its traffic is also asked this often whether
/// the run is to end.
const PATIENCE_CHECK_SPAN: Duration = Duration::from_millis(50);

/// Why a call was not answered. The machine is as it was before the call, and can make it again.
pub(super) enum Interruption {
    Due(Chore),
    /// The recording can go no further: the traffic is flawed, or the disk or the manifest is full.
    Stopped(Error),
    /// The guest has had its time to exit.
    OutOfPatience,
    /// See [`TrafficError::Over`].
    Over(Fault),
}

/// What the recorder does between two instructions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Chore {
    Checkpoint,
    Length,
    InterimSave,
    /// A look at whether the recording is to end, or another to begin.
    Review,
}

/// A limit in the host's time, which counts only once the guest has run past `after`.
#[derive(Clone, Copy)]
pub(super) struct Timer<T> {
    pub(super) after: InstructionCount,
    pub(super) limit: T,
}

pub(super) struct LiveWorld<'a> {
    pub(super) calls: Calls<'a>,
    pub(super) uploader: Uploader,
    pub(super) inputs: LogWriter,
    pub(super) outputs: LogWriter,
    /// The guest is interrupted at its first `recv` or `send` from this time on, or in the one in
    /// which it is then waiting.
    pub(super) next_checkpoint: Option<Timer<Instant>>,
    pub(super) next_interim_save: Option<Timer<Instant>>,
    pub(super) next_review: Option<Timer<Instant>>,
    /// Whether a recording is being made that another can follow, if the clock must go back.
    pub(super) watches_clock: bool,
    /// A length is due once the guest's waits in `recv` add up to this.
    pub(super) patience: Option<Timer<Duration>>,
    /// A length is also due once this much has been stored.
    pub(super) next_length_bytes: u64,
    /// The recording ends once the manifest's lists take more.
    pub(super) max_listed_bytes: u64,
    pub(super) latest_event: super::LatestEvent,
    next_patience_check: Instant,
    /// Whether the guest's last call was a `recv`, which has just seen to the chores.
    has_just_received: bool,
}

#[derive(Default)]
pub(super) struct LogWriter {
    index: IndexWriter,
    bytes: StreamWriter,
}

impl<T> Timer<T> {
    fn limit_at(self, cpu: &Cpu) -> Option<T> {
        (self.after < cpu.instructions).then_some(self.limit)
    }
}

impl<'a> LiveWorld<'a> {
    pub(super) fn new(
        traffic: &'a mut dyn Traffic,
        uploader: Uploader,
        output_bytes: StreamWriter,
        max_listed_bytes: u64,
        latest_event: super::LatestEvent,
    ) -> LiveWorld<'a> {
        LiveWorld {
            calls: Calls::new(traffic),
            uploader,
            inputs: LogWriter::default(),
            outputs: LogWriter { index: IndexWriter::default(), bytes: output_bytes },
            next_checkpoint: None,
            next_interim_save: None,
            next_review: None,
            watches_clock: false,
            patience: None,
            next_length_bytes: u64::MAX,
            max_listed_bytes,
            latest_event,
            next_patience_check: Instant::now(),
            has_just_received: false,
        }
    }

    #[inline]
    pub(super) fn check_room(&self) -> Result<(), Error> {
        match self.uploader.listed_bytes() > self.max_listed_bytes {
            true => Err(self.uploader.writer().end_early(Error::Full)),
            false => self.uploader.check(),
        }
    }

    fn check_clock(&mut self) -> Result<(), Interruption> {
        match self.watches_clock && self.calls.traffic.needs_clock_set_back() {
            true => Err(Interruption::Due(Chore::Review)),
            false => Ok(()),
        }
    }

    /// The chore whose time has come by `now`, if there is any.
    pub(super) fn overdue(&self, cpu: &Cpu, now: Instant) -> Option<Chore> {
        let mut deadlines = self.deadlines(cpu).into_iter().flatten();
        deadlines.find(|&(deadline, _)| deadline <= now).map(|(_, chore)| chore)
    }

    fn deadlines(&self, cpu: &Cpu) -> [Option<(Instant, Chore)>; 3] {
        [
            (self.next_checkpoint, Chore::Checkpoint),
            (self.next_interim_save, Chore::InterimSave),
            (self.next_review, Chore::Review),
        ]
        .map(|(timer, chore)| Some((timer?.limit_at(cpu)?, chore)))
    }

    /// Gives the chore that falls due before the guest's next message comes, if any does.
    fn await_traffic(&mut self, cpu: &Cpu) -> Option<Chore> {
        // Traffic that cannot fall silent has no timers.
        let patience = self.patience?.limit_at(cpu);
        if patience.is_some() && self.uploader.stored_bytes() >= self.next_length_bytes {
            return Some(Chore::Length);
        }
        let began = Instant::now();
        if let Some(chore) = self.overdue(cpu, began) {
            return Some(chore);
        }
        let [checkpoint, interim_save, review] = self.deadlines(cpu);
        // A checkpoint that is coming will save the run anyway.
        let patience = patience.filter(|_| checkpoint.is_none());
        if patience.is_some() && self.calls.traffic.wait_until(began) {
            return None;
        }
        let length = patience.and_then(|left| Some((began.checked_add(left)?, Chore::Length)));
        let deadlines = [checkpoint, length, interim_save, review].into_iter().flatten();
        let (deadline, chore) = deadlines.min_by_key(|&(deadline, _)| deadline)?;
        let has_come = self.calls.traffic.wait_until(deadline);
        if let Some((timer, left)) = self.patience.as_mut().zip(patience) {
            timer.limit = left.saturating_sub(began.elapsed());
        }
        (!has_come).then_some(chore)
    }

    /// Gives what comes before the guest can send on `channel`, if anything does.
    fn await_room(&mut self, cpu: &Cpu, channel: Channel) -> Option<Interruption> {
        // The run must not end just where a length of it does.
        let is_past_last_length = self.patience?.limit_at(cpu).is_some();
        let now = Instant::now();
        if is_past_last_length && now >= self.next_patience_check {
            self.next_patience_check = now + PATIENCE_CHECK_SPAN;
            if self.calls.traffic.has_lost_patience() {
                return Some(Interruption::OutOfPatience);
            }
        }
        let deadlines = self.deadlines(cpu).into_iter().flatten();
        let (deadline, chore) = deadlines.min_by_key(|&(deadline, _)| deadline)?;
        // A checkpoint between a request and its prompt reply would let the one expire without the other.
        let is_overdue = deadline <= now && !self.has_just_received;
        let is_due = is_overdue || !self.calls.traffic.wait_to_send(channel, deadline);
        is_due.then_some(Interruption::Due(chore))
    }
}

impl World for LiveWorld<'_> {
    type Error = Interruption;

    fn input(
        &mut self,
        cpu: &Cpu,
        call: InputCall,
        capacity: u32,
    ) -> Result<Received<'_>, Interruption> {
        self.check_room()?;
        let is_recv = matches!(call, InputCall::Recv);
        if is_recv && let Some(chore) = self.await_traffic(cpu) {
            return Err(Interruption::Due(chore));
        }
        self.check_clock()?;
        let Received { bytes, channel, time } = self.calls.input(cpu, call, capacity)?;
        self.has_just_received = is_recv;
        // A `recv` that finds the traffic ended is no event.
        if !(is_recv && bytes.is_empty()) {
            let (number, position, instruction) =
                (cpu.next_input, cpu.input_position, cpu.instructions);
            let event =
                Event { number, position, len: bytes.len() as u32, channel, time, instruction };
            self.latest_event.set(&event);
            self.inputs.write(&event, bytes, &mut self.uploader);
        }
        Ok(Received { bytes, channel, time })
    }

    fn output(&mut self, cpu: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, Interruption> {
        self.check_room()?;
        if let Some(interruption) = self.await_room(cpu, channel) {
            return Err(interruption);
        }
        self.check_clock()?;
        self.has_just_received = false;
        let time = self.calls.output(cpu, channel, bytes)?;
        let event = Event {
            number: cpu.next_output,
            position: cpu.output_position,
            len: bytes.len() as u32,
            channel,
            time,
            instruction: cpu.instructions,
        };
        self.latest_event.set(&event);
        self.outputs.write(&event, bytes, &mut self.uploader);
        Ok(time)
    }
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Interruption {
        Interruption::Stopped(error)
    }
}

impl From<TrafficError> for Interruption {
    fn from(error: TrafficError) -> Interruption {
        match error {
            TrafficError::Over(fault) => Interruption::Over(fault),
            flaw => Interruption::Stopped(flaw.into()),
        }
    }
}

impl LogWriter {
    pub(super) fn draft(&mut self, open_chunks: OpenChunks, uploader: &mut Uploader) -> LogDraft {
        let index = self.index.draft(open_chunks, uploader);
        LogDraft { index, bytes: self.bytes.draft(open_chunks, uploader) }
    }

    pub(super) fn drop_before(&mut self, start: Start, side: Side) {
        self.index.drop_before(start.events(side));
        self.bytes.drop_before(start.bytes(side));
    }

    /// Those that are in no ended chunk yet.
    pub(super) fn pending_bytes(&self) -> &[u8] {
        self.bytes.pending()
    }

    /// The call has had its effect, so it must succeed. The uploader keeps a failure for the next call.
    fn write(&mut self, event: &Event, bytes: &[u8], uploader: &mut Uploader) {
        self.index.write(event, uploader);
        self.bytes.write(bytes, uploader);
    }
}
