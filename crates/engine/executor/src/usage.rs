//! What a child process uses, as the kernel tells it.

use std::{fs::File, io, os::unix::fs::FileExt, time::Duration};

use rustix::process::Pid;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Of all threads since the start, in the kernel too.
    pub cpu: Duration,
    /// Private memory that has been touched. Pages of mapped files do not count.
    pub resident_bytes: u64,
}

/// Reading takes none of the process's locks, so a process that is faulting cannot delay it.
#[derive(Debug)]
pub(crate) struct Meter {
    statm: File,
    cpu_clock: libc::clockid_t,
}

#[expect(unsafe_code, reason = "no crate that we use reads the clock of another process")]
impl Meter {
    pub(crate) fn new(process: Pid) -> io::Result<Meter> {
        let statm = File::open(format!("/proc/{}/statm", process.as_raw_pid()))?;
        let mut cpu_clock = 0;
        // SAFETY: the call writes one clock ID.
        match unsafe { libc::clock_getcpuclockid(process.as_raw_pid(), &raw mut cpu_clock) } {
            0 => Ok(Meter { statm, cpu_clock }),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    pub(crate) fn read(&self) -> Usage {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call writes one time, or nothing if the process has gone.
        unsafe { libc::clock_gettime(self.cpu_clock, &raw mut time) };
        let cpu = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        let pages = self.private_pages().unwrap_or(0);
        Usage { cpu, resident_bytes: pages * rustix::param::page_size() as u64 }
    }

    fn private_pages(&self) -> Option<u64> {
        let mut text = [0; 160];
        let len = self.statm.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..len]).ok()?.split(' ').skip(1);
        let mut next = || fields.next()?.parse::<u64>().ok();
        let (resident, of_files) = (next()?, next()?);
        resident.checked_sub(of_files)
    }
}
