//! The folder of one run: a recording, less the chunks that the cluster has acknowledged.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{self, Path},
    sync::{Arc, Mutex, MutexGuard},
    time::UNIX_EPOCH,
};

use contrail_recording::{LatestEvent, MANIFEST_NAME, Manifest, Retention, WholeObjects};
use object_store::ObjectStore;
use rustix::process::geteuid;

use crate::{
    Address, Error, Login, address_file,
    ledger::{Ledger, Save, Stage},
    saves::{Intake, Purpose, Saves},
};

/// Only the kernel's lock on this file counts, so it ends with its process. It begins with its own identity.
const LOCK_NAME: &str = "lock";
const IDENTITY_BYTES: usize = 32;
/// This file is there until the first save, and again once the cluster has acknowledged the last. Without
/// it, a spool that has no manifest has lost it.
pub(crate) const EMPTY_NAME: &str = "nothing-to-send";
/// A copy of the manifest, without which no chunk could be read. It is written first, so it is never older.
pub(crate) const SPARE_NAME: &str = "spare-manifest";
/// The lock file holds this much space, so that the address can be rewritten on a full disk.
const SPARE_BYTES: usize = 64 << 10;

/// No other process uses the folder while this lives.
#[derive(Debug)]
pub struct Spool {
    pub(crate) saves: Arc<Saves>,
    /// For the recorder. The sender passes on what the cluster advises.
    pub retention: Retention,
    /// Also for the recorder. The sender tells the cluster when it has all events.
    pub latest_event: LatestEvent,
    /// The newest, even if the disk has refused it.
    address: Mutex<Option<Address>>,
    lock: File,
}

impl Spool {
    /// Makes a folder under `root` that only this user can enter. Names sort by the time of creation.
    pub fn create(root: &Path, address: &Address) -> Result<Arc<Spool>, Error> {
        Spool::create_for(root, address, Retention::default(), LatestEvent::default())
    }

    /// The same for a recorder that may have begun already.
    pub fn create_for(
        root: &Path,
        address: &Address,
        retention: Retention,
        latest_event: LatestEvent,
    ) -> Result<Arc<Spool>, Error> {
        let time = jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ");
        let path = path::absolute(root)?.join(format!("{time}-{:08x}", rand::random::<u32>()));
        let new_folders = path.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let fill = || {
            // Until it has an address, nobody takes the folder for a leftover.
            let mut lock = File::create(path.join(LOCK_NAME))?;
            lock.write_all(&[identity_of(&lock)?.as_slice(), &vec![0; SPARE_BYTES]].concat())?;
            lock.sync_all()?;
            File::create(path.join(EMPTY_NAME))?;
            let spool = Spool { retention, latest_event, ..Spool::lock(&path)? };
            spool.write_address(address)?;
            for parent in path.ancestors().skip(1).take(new_folders) {
                File::open(parent)?.sync_all()?;
            }
            Ok(Arc::new(spool))
        };
        fill().inspect_err(|_| _ = fs::remove_dir_all(&path))
    }

    /// Takes over a spool whose recorder has gone.
    pub(crate) fn open(path: &Path) -> Result<Arc<Spool>, Error> {
        let spool = Spool::lock(path)?;
        let mut ledger = spool.ledger();
        let manifest = match read_manifest(&path.join(MANIFEST_NAME)) {
            Ok(Some(manifest)) => Some(manifest),
            flaw => read_manifest(&path.join(SPARE_NAME))?.map_or(flaw, |spare| Ok(Some(spare)))?,
        };
        if let Some(manifest) = manifest {
            for chunk in manifest.chunk_set().iter() {
                if path.join(chunk.name()).try_exists()? {
                    ledger.add_chunk(chunk, None, 0);
                }
            }
            ledger.add_length(Save::new(0, manifest));
        } else if !path.join(EMPTY_NAME).try_exists()? && path.join("chunks").try_exists()? {
            return Err(Error::NoManifest);
        }
        ledger.end(Stage::Closed);
        drop(ledger);
        Ok(Arc::new(spool))
    }

    fn lock(path: &Path) -> Result<Spool, Error> {
        let lock = File::options().write(true).open(path.join(LOCK_NAME));
        let lock = lock.or_else(|error| match error.kind() {
            io::ErrorKind::NotFound => Err(Error::NoLock),
            io::ErrorKind::ReadOnlyFilesystem => Ok(File::open(path.join(LOCK_NAME))?),
            _ => Err(error.into()),
        })?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse,
            TryLockError::Error(error) => error.into(),
        })?;
        // The lock's last holder may have removed the spool.
        fs::metadata(path.join(LOCK_NAME))?;
        Ok(Spool {
            saves: Saves::new(path)?,
            retention: Retention::default(),
            latest_event: LatestEvent::default(),
            address: Mutex::default(),
            lock,
        })
    }

    pub fn is_at(path: &Path) -> bool {
        let has = |name| path.join(name).is_file();
        has(address_file::NAME)
            || has(address_file::SPARE_NAME)
            || (has(LOCK_NAME) && (has(MANIFEST_NAME) || has(SPARE_NAME)))
    }

    pub fn path(&self) -> &Path {
        &self.saves.path
    }

    /// The store to record into. It never waits for the cluster.
    pub fn store(&self) -> Arc<dyn ObjectStore> {
        Intake { saves: self.saves.clone(), purpose: Purpose::Spool }.into_store()
    }

    /// The store for a pipe, which may be faster than the upload. It slows the recorder to the pace of
    /// an upload that is working, and never waits for one that is not.
    pub fn paced_store(&self) -> Arc<dyn ObjectStore> {
        Intake { saves: self.saves.clone(), purpose: Purpose::PacedSpool }.into_store()
    }

    /// The recording is ending, though its run goes on. All that is saved from now on is sent at once.
    pub fn flush(&self) {
        self.ledger().end(Stage::Ending);
        self.saves.changed.notify_one();
    }

    /// The recorder writes nothing more, so the sender returns once it has sent what there is.
    pub fn close(&self) {
        self.ledger().end(Stage::Closed);
        self.saves.changed.notify_one();
    }

    /// Whether this process's user made it, and so has run its guest with no sandbox already.
    pub(crate) fn is_own(&self) -> bool {
        self.lock.metadata().is_ok_and(|lock| lock.uid() == geteuid().as_raw())
    }

    /// Whether this has the very lock that the recorder held, and not a copy, beside which the recorder may
    /// go on. `None` for a spool of release 0.2.0.
    pub(crate) fn is_original(&self) -> Option<bool> {
        let noted = *fs::read(self.path().join(LOCK_NAME)).ok()?.first_chunk()?;
        (noted != [0; IDENTITY_BYTES]).then(|| identity_of(&self.lock).is_ok_and(|it| it == noted))
    }

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.saves.ledger()
    }

    /// The address of a spool that the user of `login` has asked to send. Removing the file of a spool
    /// that has reached no cluster frees it for another.
    pub(crate) fn address_for(&self, login: &Login) -> Result<Address, Error> {
        let is_removed = !self.path().join(address_file::NAME).try_exists()?;
        match address_file::read(self.path()) {
            Ok(spare) if is_removed && spare.user.is_none() => {
                Ok(Address { cluster: login.cluster(), ..spare })
            }
            Ok(address) => Ok(address),
            Err(_) if !self.ledger().is_whole() => Err(Error::UnknownStart),
            Err(_) => {
                let folder = self.path().canonicalize()?;
                let name = folder.file_name().unwrap_or_default().display().to_string();
                let made_at = self.lock.metadata()?.modified()?.duration_since(UNIX_EPOCH);
                let started_unix_milliseconds = made_at.unwrap_or_default().as_millis() as u64;
                Ok(Address { started_unix_milliseconds, ..Address::new(login, name, [].into()) })
            }
        }
    }

    pub(crate) fn address(&self) -> Option<Address> {
        self.address.lock().expect("no holder panics").clone()
    }

    pub(crate) fn write_address(&self, address: &Address) -> io::Result<()> {
        *self.address.lock().expect("no holder panics") = Some(address.clone());
        let write = || address_file::write(self.path(), address);
        write().or_else(|_| self.lock.set_len(IDENTITY_BYTES as u64).and_then(|()| write()))
    }

    /// A spool that is half removed counts as empty.
    pub(crate) fn remove(&self) {
        // What stays behind is sent once more, which is harmless.
        _ = fs::remove_file(self.saves.path.join(SPARE_NAME));
        _ = fs::rename(self.saves.path.join(MANIFEST_NAME), self.saves.path.join(EMPTY_NAME));
        _ = fs::remove_dir_all(self.saves.path.join("chunks"));
        for name in [address_file::SPARE_NAME, address_file::NAME] {
            _ = fs::remove_file(self.saves.path.join(name));
        }
        _ = fs::remove_dir_all(&self.saves.path);
    }
}

/// A copy has another, even if it has the same inode on another disk.
fn identity_of(file: &File) -> io::Result<[u8; IDENTITY_BYTES]> {
    let metadata = file.metadata()?;
    let birth = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let marks = [metadata.ino().into(), birth.unwrap_or_default().as_nanos()];
    Ok(blake3::hash(marks.map(u128::to_le_bytes).as_flattened()).into())
}

fn read_manifest(file: &Path) -> Result<Option<Manifest>, Error> {
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        stored => Ok(Some(Manifest::from_stored(stored?.into())?)),
    }
}
