//! A timeline as a target of gdb. Nothing can be changed in it, and its only file is the guest's program.

use std::io::{ErrorKind, Read, Write};

use contrail_machine::{Address, End, Fault};
use contrail_recording::Recording;
use gdbstub::{
    common::{Pid, Signal},
    conn::ConnectionExt,
    stub::{
        GdbStub, SingleThreadStopReason,
        run_blocking::{BlockingEventLoop, Event, WaitForStopReasonError},
    },
    target::{
        Target, TargetError, TargetResult,
        ext::{
            base::{
                BaseOps,
                reverse_exec::{
                    ReplayLogPosition, ReverseCont, ReverseContOps, ReverseStep, ReverseStepOps,
                },
                singlethread::{
                    SingleThreadBase, SingleThreadResume, SingleThreadResumeOps,
                    SingleThreadSingleStep, SingleThreadSingleStepOps,
                },
            },
            breakpoints::{
                Breakpoints, BreakpointsOps, HwWatchpoint, HwWatchpointOps, SwBreakpoint,
                SwBreakpointOps, WatchKind,
            },
            exec_file::{ExecFile, ExecFileOps},
            host_io::{
                HostIo, HostIoClose, HostIoCloseOps, HostIoErrno, HostIoError, HostIoOpen,
                HostIoOpenFlags, HostIoOpenMode, HostIoOpenOps, HostIoOps, HostIoPread,
                HostIoPreadOps, HostIoResult,
            },
            monitor_cmd::{ConsoleOutput, MonitorCmd, MonitorCmdOps, outputln},
        },
    },
};
use gdbstub_arch::riscv::{Riscv32, reg::RiscvCoreRegs};

use crate::{
    Direction, Error, FindSources, Place, Reach, Stop, Timeline, Traps, Watchpoint,
    monitor::Monitor, pipe::Pipe,
};

struct Stub {
    timeline: Timeline,
    traps: Traps,
    monitor: Monitor,
    /// The move that gdb has asked for.
    direction: Direction,
    is_stepping: bool,
}

type StopReason = SingleThreadStopReason<u32>;

/// gdb fetches the program under this name, unless it was given a file.
const PROGRAM_PATH: &[u8] = b"/guest.elf";
const PROGRAM_DESCRIPTOR: u32 = 3;
/// That fetch takes a round trip for each packet.
const PACKET_BYTES: usize = 1 << 16;
/// All watched bytes are listed, a line of memory at a time.
const WATCHED_BYTES_MAX: u32 = 1 << 20;

/// Returns when gdb detaches, or closes the connection.
pub fn serve(
    recording: &Recording,
    start: Place,
    reader: impl Read + Send + 'static,
    writer: impl Write + 'static,
    find_sources: FindSources,
) -> Result<(), Error> {
    let mut stub = Stub {
        timeline: Timeline::new(recording, start.moment_in(recording)?, Reach::DEFAULT)?,
        traps: Traps::default(),
        monitor: Monitor { find_sources, destination: None },
        direction: Direction::Forward,
        is_stepping: false,
    };
    let server =
        GdbStub::builder(Pipe::new(reader, writer)).packet_buffer_size(PACKET_BYTES).build();
    let Err(error) = server.expect("it has a buffer").run_blocking::<Stub>(&mut stub) else {
        return Ok(());
    };
    let failure = Error::Protocol(error.to_string());
    if error.is_target_error() {
        return Err(error.into_target_error().map_or(failure, Error::from));
    }
    match error.into_connection_error().map(|(error, _)| error.kind()) {
        Some(ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(failure),
    }
}

impl Stub {
    fn ask_for(
        &mut self,
        direction: Direction,
        is_stepping: bool,
    ) -> Result<(), contrail_recording::Error> {
        (self.direction, self.is_stepping) = (direction, is_stepping);
        Ok(())
    }

    /// `None` if gdb has sent something meanwhile.
    fn advance(
        &mut self,
        pipe: &mut Pipe,
    ) -> Result<Option<StopReason>, contrail_recording::Error> {
        if let Some(moment) = self.monitor.destination.take() {
            self.timeline.go_to(moment)?;
            return Ok(Some(StopReason::Signal(Signal::SIGZERO)));
        }
        let (before, interrupt) = (self.timeline.now(), &mut || !matches!(pipe.peek(), Ok(None)));
        let stop = match self.is_stepping {
            true => self.timeline.step(self.direction, &self.traps)?,
            false => self.timeline.run(self.direction, &self.traps, interrupt)?,
        };
        let edge = |pos| StopReason::ReplayLog { tid: None, pos };
        Ok(Some(match stop {
            Stop::Step => StopReason::DoneStep,
            Stop::Breakpoint => StopReason::SwBreak(()),
            Stop::Watchpoint(Watchpoint { addresses, on_read, on_write }) => {
                let kind = match (on_read, on_write) {
                    (true, true) => WatchKind::ReadWrite,
                    (true, false) => WatchKind::Read,
                    (false, _) => WatchKind::Write,
                };
                StopReason::Watch { tid: (), kind, addr: addresses.start }
            }
            Stop::Edge if self.direction == Direction::Backward => edge(ReplayLogPosition::Begin),
            Stop::Edge => match signal_of(self.timeline.recording().end()) {
                Some(signal) if self.timeline.now() > before => StopReason::Signal(signal),
                _ => edge(ReplayLogPosition::End),
            },
            Stop::Interrupted => return Ok(None),
        }))
    }
}

/// An exit is only the end of the history, so that the user can still go back.
fn signal_of(end: End) -> Option<Signal> {
    match end {
        End::Exit { .. } | End::Fault(Fault::CutShort | Fault::Stopped) => None,
        End::Fault(Fault::Illegal) => Some(Signal::SIGILL),
        End::Fault(Fault::Breakpoint) => Some(Signal::SIGABRT),
        End::Fault(Fault::UnknownCall { .. }) => Some(Signal::SIGSYS),
        End::Fault(
            Fault::Fetch | Fault::Load { .. } | Fault::Store { .. } | Fault::CallBuffer { .. },
        ) => Some(Signal::SIGSEGV),
    }
}

fn copy_part(whole: &[u8], offset: u64, most: usize, buffer: &mut [u8]) -> usize {
    let rest = whole.get(offset as usize..).unwrap_or_default();
    let len = rest.len().min(most).min(buffer.len());
    buffer[..len].copy_from_slice(&rest[..len]);
    len
}

fn watchpoint(address: u32, len: u32, kind: WatchKind) -> Watchpoint {
    let (on_read, on_write) = (kind != WatchKind::Write, kind != WatchKind::Read);
    Watchpoint { addresses: address..address.saturating_add(len), on_read, on_write }
}

impl BlockingEventLoop for Stub {
    type Target = Stub;
    type Connection = Pipe;
    type StopReason = StopReason;

    fn wait_for_stop_reason(
        stub: &mut Stub,
        pipe: &mut Pipe,
    ) -> Result<Event<StopReason>, WaitForStopReasonError<contrail_recording::Error, std::io::Error>>
    {
        match stub.advance(pipe).map_err(WaitForStopReasonError::Target)? {
            Some(reason) => Ok(Event::TargetStopped(reason)),
            None => {
                pipe.read().map(Event::IncomingData).map_err(WaitForStopReasonError::Connection)
            }
        }
    }

    fn on_interrupt(_: &mut Stub) -> Result<Option<StopReason>, contrail_recording::Error> {
        Ok(Some(StopReason::Signal(Signal::SIGINT)))
    }
}

impl Target for Stub {
    type Arch = Riscv32;
    type Error = contrail_recording::Error;

    fn base_ops(&mut self) -> BaseOps<'_, Riscv32, Self::Error> {
        BaseOps::SingleThread(self)
    }

    fn support_breakpoints(&mut self) -> Option<BreakpointsOps<'_, Self>> {
        Some(self)
    }

    fn support_monitor_cmd(&mut self) -> Option<MonitorCmdOps<'_, Self>> {
        Some(self)
    }

    fn support_exec_file(&mut self) -> Option<ExecFileOps<'_, Self>> {
        Some(self)
    }

    fn support_host_io(&mut self) -> Option<HostIoOps<'_, Self>> {
        Some(self)
    }
}

impl SingleThreadBase for Stub {
    fn read_registers(&mut self, registers: &mut RiscvCoreRegs<u32>) -> TargetResult<(), Self> {
        *registers = RiscvCoreRegs { x: *self.timeline.registers(), pc: self.timeline.pc().0 };
        Ok(())
    }

    fn write_registers(&mut self, _: &RiscvCoreRegs<u32>) -> TargetResult<(), Self> {
        Err(TargetError::NonFatal)
    }

    fn read_addrs(&mut self, start: u32, buffer: &mut [u8]) -> TargetResult<usize, Self> {
        let bytes = (start..=u32::MAX).map_while(|address| self.timeline.byte(address));
        match buffer.iter_mut().zip(bytes).map(|(place, byte)| *place = byte).count() {
            0 if !buffer.is_empty() => Err(TargetError::NonFatal),
            len => Ok(len),
        }
    }

    fn write_addrs(&mut self, _: u32, _: &[u8]) -> TargetResult<(), Self> {
        Err(TargetError::NonFatal)
    }

    fn support_resume(&mut self) -> Option<SingleThreadResumeOps<'_, Self>> {
        Some(self)
    }
}

impl SingleThreadResume for Stub {
    fn resume(&mut self, _: Option<Signal>) -> Result<(), Self::Error> {
        self.ask_for(Direction::Forward, false)
    }

    fn support_single_step(&mut self) -> Option<SingleThreadSingleStepOps<'_, Self>> {
        Some(self)
    }

    fn support_reverse_step(&mut self) -> Option<ReverseStepOps<'_, (), Self>> {
        Some(self)
    }

    fn support_reverse_cont(&mut self) -> Option<ReverseContOps<'_, (), Self>> {
        Some(self)
    }
}

impl SingleThreadSingleStep for Stub {
    fn step(&mut self, _: Option<Signal>) -> Result<(), Self::Error> {
        self.ask_for(Direction::Forward, true)
    }
}

impl ReverseCont<()> for Stub {
    fn reverse_cont(&mut self) -> Result<(), Self::Error> {
        self.ask_for(Direction::Backward, false)
    }
}

impl ReverseStep<()> for Stub {
    fn reverse_step(&mut self, (): ()) -> Result<(), Self::Error> {
        self.ask_for(Direction::Backward, true)
    }
}

impl Breakpoints for Stub {
    fn support_sw_breakpoint(&mut self) -> Option<SwBreakpointOps<'_, Self>> {
        Some(self)
    }

    fn support_hw_watchpoint(&mut self) -> Option<HwWatchpointOps<'_, Self>> {
        Some(self)
    }
}

impl SwBreakpoint for Stub {
    fn add_sw_breakpoint(&mut self, address: u32, _: usize) -> TargetResult<bool, Self> {
        self.traps.breakpoints.insert(Address(address));
        Ok(true)
    }

    fn remove_sw_breakpoint(&mut self, address: u32, _: usize) -> TargetResult<bool, Self> {
        Ok(self.traps.breakpoints.remove(&Address(address)))
    }
}

impl HwWatchpoint for Stub {
    fn add_hw_watchpoint(
        &mut self,
        address: u32,
        len: u32,
        kind: WatchKind,
    ) -> TargetResult<bool, Self> {
        let fits = len <= WATCHED_BYTES_MAX;
        self.traps.watchpoints.extend(fits.then(|| watchpoint(address, len, kind)));
        Ok(fits)
    }

    fn remove_hw_watchpoint(
        &mut self,
        address: u32,
        len: u32,
        kind: WatchKind,
    ) -> TargetResult<bool, Self> {
        let (watchpoints, removed) = (&mut self.traps.watchpoints, watchpoint(address, len, kind));
        Ok(watchpoints
            .iter()
            .position(|it| *it == removed)
            .map(|place| watchpoints.remove(place))
            .is_some())
    }
}

impl MonitorCmd for Stub {
    fn handle_monitor_cmd(
        &mut self,
        command: &[u8],
        mut out: ConsoleOutput<'_>,
    ) -> Result<(), Self::Error> {
        let told = self.monitor.obey(&String::from_utf8_lossy(command), &self.timeline);
        outputln!(out, "{}", told.trim_end());
        Ok(())
    }
}

impl ExecFile for Stub {
    fn get_exec_file(
        &self,
        _: Option<Pid>,
        offset: u64,
        most: usize,
        buffer: &mut [u8],
    ) -> TargetResult<usize, Self> {
        Ok(copy_part(PROGRAM_PATH, offset, most, buffer))
    }
}

impl HostIo for Stub {
    fn support_open(&mut self) -> Option<HostIoOpenOps<'_, Self>> {
        Some(self)
    }

    fn support_close(&mut self) -> Option<HostIoCloseOps<'_, Self>> {
        Some(self)
    }

    fn support_pread(&mut self) -> Option<HostIoPreadOps<'_, Self>> {
        Some(self)
    }
}

impl HostIoOpen for Stub {
    fn open(
        &mut self,
        path: &[u8],
        _: HostIoOpenFlags,
        _: HostIoOpenMode,
    ) -> HostIoResult<u32, Self> {
        (path == PROGRAM_PATH)
            .then_some(PROGRAM_DESCRIPTOR)
            .ok_or(HostIoError::Errno(HostIoErrno::ENOENT))
    }
}

impl HostIoClose for Stub {
    fn close(&mut self, _: u32) -> HostIoResult<(), Self> {
        Ok(())
    }
}

impl HostIoPread for Stub {
    fn pread(
        &mut self,
        _: u32,
        most: usize,
        offset: u64,
        buffer: &mut [u8],
    ) -> HostIoResult<usize, Self> {
        Ok(copy_part(self.timeline.recording().elf(), offset, most, buffer))
    }
}
