//! A limit on memory that the kernel enforces.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;

/// A control group for one process and the children that it starts later. It is made within this
/// program's own group, so whatever limits this program goes on limiting that process.
///
/// Dropping it moves its processes back, and removes it.
#[derive(Debug)]
pub(crate) struct MemoryGroup {
    folder: PathBuf,
    /// The file that counts the processes which the kernel has killed for want of memory.
    kills_file: &'static str,
}

impl MemoryGroup {
    pub(crate) fn around(process: Pid, limit_bytes: u64) -> Result<MemoryGroup> {
        let own = fs::read_to_string("/proc/self/cgroup")?;
        let path_after = |marker| own.lines().find_map(|line| Some(line.split_once(marker)?.1));
        // Version 1 limits memory and swap together, and version 2 limits swap by itself.
        let (parent, [limit, swap], swap_bytes, kills_file) = match path_after(":memory:") {
            Some(path) => {
                let files = ["memory.limit_in_bytes", "memory.memsw.limit_in_bytes"];
                (format!("/sys/fs/cgroup/memory{path}"), files, limit_bytes, "memory.oom_control")
            }
            None => {
                let path = path_after("0::").context("this kernel has no control groups")?;
                (
                    format!("/sys/fs/cgroup{path}"),
                    ["memory.max", "memory.swap.max"],
                    0,
                    "memory.events",
                )
            }
        };
        let folder = Path::new(&parent).join(format!("contrail-bench-{}", process.as_raw_pid()));
        fs::create_dir(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let group = MemoryGroup { folder, kills_file };
        ensure!(
            group.folder.join(limit).exists(),
            "{parent} gives its children no limit on memory"
        );
        group.set(limit, limit_bytes)?;
        if group.folder.join(swap).exists() {
            group.set(swap, swap_bytes)?;
        }
        group.set("cgroup.procs", process.as_raw_pid() as u64)?;
        Ok(group)
    }

    pub(crate) fn kills(&self) -> Result<u64> {
        let text = fs::read_to_string(self.folder.join(self.kills_file))?;
        let count = text.lines().find_map(|line| line.strip_prefix("oom_kill "));
        Ok(count.context("this kernel does not count what it kills")?.parse()?)
    }

    fn set(&self, file: &str, value: u64) -> Result<()> {
        let path = self.folder.join(file);
        fs::write(&path, value.to_string())
            .with_context(|| format!("cannot set {}", path.display()))
    }
}

impl Drop for MemoryGroup {
    fn drop(&mut self) {
        /// A node may start an executor while the others are being moved.
        const TRIES: usize = 100;
        for _ in 0..TRIES {
            let members = fs::read_to_string(self.folder.join("cgroup.procs")).unwrap_or_default();
            for process in members.lines() {
                // This fails if the process has just ended.
                _ = fs::write(self.folder.with_file_name("cgroup.procs"), process);
            }
            if fs::remove_dir(&self.folder).is_ok() {
                return;
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        eprintln!("cannot remove {}", self.folder.display());
    }
}
