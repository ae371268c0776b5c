//! Faults that strike every copy of one acknowledged object, on the storage machines' disks.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use contrail_launcher::testing::Spot;
use contrail_store::Gateways;
use object_store::{ObjectStoreExt, path::Path};
use rand::Rng;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::Nemesis;
use super::single::LASTING;
use crate::lab::{self, Machine};

const OBJECT_BYTES: usize = 1 << 20;
/// Long enough for the supervisors to look at the object several times.
const UNREADABLE_FOR: Duration = Duration::from_secs(45);

/// An object of the fault's own, since the load may delete any of its.
struct Victim {
    store: Gateways,
    path: Path,
    content: Bytes,
}

impl Nemesis<'_> {
    /// A machine restarts meanwhile, so that Ceph's map changes.
    pub(super) fn fail_reads(&mut self, storage: &[&Machine]) -> Result<()> {
        let victim = self.store_victim()?;
        let spots =
            storage.iter().map(|machine| victim.spots(machine)).collect::<Result<Vec<_>>>()?;
        ensure!(spots.iter().any(|spots| !spots.is_empty()), "no disk shows the object");
        self.begin();
        spots.iter().flatten().try_for_each(Spot::flip)?;
        victim.is_readable()?;
        self.lab.kill(&storage[..1])?;
        self.lab.begin_start(&storage[..1], &[])?;
        sleep(UNREADABLE_FOR);
        spots.iter().flatten().try_for_each(Spot::flip)?;
        victim.read_back_and_delete()
    }

    pub(super) fn spoil_sectors(&mut self, storage: &[&Machine]) -> Result<()> {
        let victim = self.store_victim()?;
        self.begin();
        for machine in storage {
            self.lab.kill(&[machine])?;
            victim.spots(machine)?.iter().try_for_each(Spot::flip)?;
            self.lab.heal()?;
        }
        victim.read_back_and_delete()
    }

    fn store_victim(&mut self) -> Result<Victim> {
        let content = Bytes::from_iter((&mut self.random).random_iter::<u8>().take(OBJECT_BYTES));
        let (store, path) = (self.lab.store()?, Path::from("checker/victim"));
        Handle::current().block_on(store.put(&path, content.clone().into()))?;
        Ok(Victim { store, path, content })
    }
}

impl Victim {
    fn spots(&self, machine: &Machine) -> Result<Vec<Spot>> {
        Ok(Spot::find(&machine.disk.folder.join(&machine.name), &self.content)?)
    }

    /// A read may fail or wait, but it must not deny the object or change it.
    fn is_readable(&self) -> Result<bool> {
        let read = async { self.store.get(&self.path).await?.bytes().await };
        match Handle::current().block_on(async { timeout(LASTING, read).await }) {
            Ok(Ok(content)) => {
                ensure!(content == self.content, "an acknowledged object has changed");
                Ok(true)
            }
            Ok(Err(lost @ object_store::Error::NotFound { .. })) => Err(lost.into()),
            Ok(Err(_)) | Err(_) => Ok(false),
        }
    }

    fn read_back_and_delete(self) -> Result<()> {
        lab::wait_until("the object to be readable", || self.is_readable())?;
        Ok(Handle::current().block_on(self.store.delete(&self.path))?)
    }
}
