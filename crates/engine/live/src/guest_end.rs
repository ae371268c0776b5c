//! What a bridge tells its owner of the guest's end, while the recording may still be on its way.

use std::fmt;

use contrail_machine::{End, Fault};

/// As a shell does, the kit reports a fatal signal as this plus its number.
const SIGNAL_BASE: i64 = 128;
const SIGTERM: i64 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestEnd {
    Exit {
        code: u32,
    },
    Crash(Crash),
    /// It had not finished when its time to stop was over.
    Forced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    Signal(i64),
    Fault(Fault),
}

pub(crate) struct EndListener(pub(crate) Box<dyn FnOnce(GuestEnd) + Send>);

impl GuestEnd {
    /// A guest of the kit exits if it is still waiting when a stop ends its traffic.
    pub(crate) fn of(end: End, was_cut_off: bool) -> GuestEnd {
        match end {
            End::Fault(Fault::Stopped) => GuestEnd::Forced,
            End::Fault(fault) => GuestEnd::Crash(Crash::Fault(fault)),
            End::Exit { .. } if was_cut_off => GuestEnd::Forced,
            End::Exit { code } => match i64::from(code) - SIGNAL_BASE {
                signal @ 1..=64 if signal != SIGTERM => GuestEnd::Crash(Crash::Signal(signal)),
                _ => GuestEnd::Exit { code },
            },
        }
    }
}

impl fmt::Display for Crash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Crash::Signal(signal) => write!(formatter, "with the signal {signal}"),
            Crash::Fault(fault) => write!(formatter, "with a fault: {fault}"),
        }
    }
}

impl fmt::Debug for EndListener {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("EndListener").finish_non_exhaustive()
    }
}
