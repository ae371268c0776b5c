//! A moment by the host's uptime, which no step of its wall clock moves.

use std::{fs, sync::LazyLock, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

static BOOT: LazyLock<Option<String>> = LazyLock::new(|| {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into())
});

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uptime {
    boot: String,
    milliseconds: u64,
}

impl Uptime {
    pub(crate) fn now() -> Option<Uptime> {
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
        Some(Uptime { boot: BOOT.clone()?, milliseconds: uptime.as_millis() as u64 })
    }

    /// `None` after a reboot, and on another host.
    pub(crate) fn milliseconds_ago(&self) -> Option<u64> {
        let now = Uptime::now().filter(|now| now.boot == self.boot)?;
        now.milliseconds.checked_sub(self.milliseconds)
    }
}
