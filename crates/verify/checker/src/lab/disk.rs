//! A machine's disk, and what can happen to it.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{Rng, rngs::StdRng};
use rustix::fs::{FallocateFlags, fallocate};

use super::{run, wait_until};

/// The image is sparse, and takes only what is written.
const IMAGE_BYTES: u64 = 8 << 30;
const BLOCK_BYTES: u64 = 4096;
const DAMAGED_PLACES_PER_FILE: usize = 16;
const DAMAGED_BYTES_PER_PLACE: u64 = 64;
const BYTES_PER_FLIPPED_BIT: usize = 64 << 10;
const FILLER: &str = "filler";

/// A folder, which may be a file system of its own. Dropping it removes it.
#[derive(Debug)]
pub(crate) struct Disk {
    pub folder: PathBuf,
    image: Option<PathBuf>,
}

impl Disk {
    pub(super) fn new(folder: PathBuf, isolated: bool) -> Result<Disk> {
        fs::create_dir_all(&folder)?;
        let disk = Disk { image: isolated.then(|| folder.with_extension("image")), folder };
        if let Some(image) = &disk.image {
            File::create(image)?.set_len(IMAGE_BYTES)?;
            run(Command::new("mkfs.ext4").args(["-q", "-m0", "-N16384", "-Jsize=16"]).arg(image))?;
            disk.mount(image)?;
        }
        Ok(disk)
    }

    pub(crate) fn wipe(&self) -> Result<()> {
        run(Command::new("find").arg(&self.folder).args(["-mindepth", "1", "-delete"])).map(drop)
    }

    /// Keeps a copy for [`Disk::roll_back`]. The machine must be down or paused.
    pub(crate) fn snapshot(&self) -> Result<()> {
        copy(&self.folder, &self.snapshot_folder())
    }

    pub(crate) fn roll_back(&self) -> Result<()> {
        self.wipe()?;
        copy(&self.snapshot_folder(), &self.folder)?;
        Ok(fs::remove_dir_all(self.snapshot_folder())?)
    }

    /// Overwrites parts of every file.
    pub(crate) fn damage(&self, random: &mut StdRng) -> Result<()> {
        for path in self.files()?.lines() {
            let file = File::options().write(true).open(path)?;
            let metadata = file.metadata()?;
            // The written part of a sparse file is mostly at its start.
            let used = metadata.len().min(metadata.blocks() * 512).max(1);
            for _ in 0..DAMAGED_PLACES_PER_FILE {
                let offset = random.random_range(0..used);
                let noise: Vec<u8> = (0..DAMAGED_BYTES_PER_PLACE.min(used - offset))
                    .map(|_| random.random())
                    .collect();
                file.write_all_at(&noise, offset)?;
            }
        }
        Ok(())
    }

    /// Flips bits in the written part of every file, at least one in each. The machine may be running.
    pub(crate) fn flip_bits(&self, random: &mut StdRng) -> Result<()> {
        for path in self.files()?.lines() {
            // A running daemon may have removed it.
            let Ok(mut file) = File::options().read(true).write(true).open(path) else { continue };
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            for _ in 0..written.div_ceil(BYTES_PER_FLIPPED_BIT) {
                let (offset, mut byte) = (random.random_range(0..written) as u64, [0]);
                file.read_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?;
            }
        }
        Ok(())
    }

    /// One path on each line, of the files that are not empty.
    fn files(&self) -> Result<String> {
        let tests = ["-ignore_readdir_race", "-type", "f", "-size", "+0"];
        run(Command::new("find").arg(&self.folder).args(tests))
    }

    pub(crate) fn fill(&self) -> Result<()> {
        self.image.as_ref().context("only an isolated machine's disk can be filled")?;
        let filler = File::create(self.folder.join(FILLER))?;
        let (mut filled, mut step) = (0, IMAGE_BYTES);
        while step >= BLOCK_BYTES {
            match fallocate(&filler, FallocateFlags::empty(), filled, step) {
                Ok(()) => filled += step,
                Err(_) => step /= 2,
            }
        }
        Ok(())
    }

    pub(crate) fn make_room(&self) -> Result<()> {
        Ok(fs::remove_file(self.folder.join(FILLER))?)
    }

    /// Holds every write up for that `time`.
    pub(crate) fn stall(&self, time: Duration) -> Result<()> {
        self.image.as_ref().context("only an isolated machine's disk can be stalled")?;
        // Or the whole file system around the folder would stand still.
        let is_mounted = self.folder.metadata()?.dev() != self.folder.join("..").metadata()?.dev();
        ensure!(is_mounted, "the disk is not mounted");
        let order = |verb| run(Command::new("xfs_io").args(["-x", "-c", verb]).arg(&self.folder));
        order("freeze")?;
        std::thread::sleep(time);
        order("thaw").map(drop)
    }

    /// From now on nothing reaches the disk, not even what was written and not yet synced.
    pub(crate) fn cut_power(&self) -> Result<()> {
        if self.image.is_some() {
            run(Command::new("xfs_io").args(["-x", "-c", "shutdown"]).arg(&self.folder))?;
        }
        Ok(())
    }

    pub(crate) fn restore_power(&self) -> Result<()> {
        let Some(image) = &self.image else { return Ok(()) };
        self.unmount()?;
        let devices = || run(Command::new("losetup").arg("--associated").arg(image));
        wait_until("a disk to be let go", || Ok(devices()?.is_empty()))?;
        self.mount(image)
    }

    fn mount(&self, image: &Path) -> Result<()> {
        run(Command::new("mount").args(["-o", "loop,discard"]).arg(image).arg(&self.folder))
            .map(drop)
    }

    fn unmount(&self) -> Result<()> {
        run(Command::new("umount").arg("--lazy").arg(&self.folder))?;
        // Processes in network namespaces have mounts of their own, which go with the folder.
        fs::remove_dir(&self.folder)?;
        Ok(fs::create_dir(&self.folder)?)
    }

    fn snapshot_folder(&self) -> PathBuf {
        self.folder.with_extension("snapshot")
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if let Some(image) = &self.image {
            _ = self.unmount();
            _ = fs::remove_file(image);
        }
        _ = fs::remove_dir_all(&self.folder);
        _ = fs::remove_dir_all(self.snapshot_folder());
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp")
        .args(["--archive", "--sparse=always", "--no-target-directory"])
        .args([from, to]))
    .map(drop)
}
