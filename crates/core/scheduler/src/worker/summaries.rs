//! The summaries on this node's disk.
//!
//! While a series has a planner, that planner evicts its summaries, since it knows which are
//! needed next. The others are a cache, from which the least recently used series goes first.

use std::collections::BTreeMap;

use contrail_machine::Span;

use crate::{BlobId, Effect, Series, Stored, peer::Context, units::Tick};

#[derive(Debug)]
pub(crate) struct Summaries {
    pub(crate) room_bytes: u64,
    inventories: BTreeMap<Series, Inventory>,
}

#[derive(Debug, Default)]
struct Inventory {
    version: u64,
    files: BTreeMap<BlobId, (Span, Stored)>,
    bytes: u64,
    used_at: Tick,
}

impl Summaries {
    pub(super) fn new() -> Summaries {
        Summaries { room_bytes: u64::MAX, inventories: BTreeMap::new() }
    }

    pub(crate) fn insert(
        &mut self,
        series: Series,
        span: Span,
        file: Stored,
        context: &mut Context,
    ) {
        let inventory = self.inventories.entry(series).or_default();
        inventory.files.insert(file.id, (span, file));
        inventory.bytes += file.bytes;
        (inventory.version, inventory.used_at) = (context.next_serial(), context.now);
    }

    /// Does nothing if the file is no summary of the series.
    pub(super) fn delete(&mut self, series: Series, id: BlobId, context: &mut Context) {
        let Some(inventory) = self.inventories.get_mut(&series) else { return };
        let Some((_, file)) = inventory.files.remove(&id) else { return };
        inventory.bytes -= file.bytes;
        inventory.version = context.next_serial();
        context.effects.push(Effect::Delete(id));
        if inventory.files.is_empty() {
            self.inventories.remove(&series);
        }
    }

    /// Changes whenever the series' summaries do, and is never zero.
    pub(super) fn version(&self, series: Series) -> u64 {
        self.inventories.get(&series).map_or(u64::MAX, |inventory| inventory.version)
    }

    pub(crate) fn of(&self, series: Series) -> impl Iterator<Item = (Span, Stored)> {
        self.inventories
            .get(&series)
            .into_iter()
            .flat_map(|inventory| inventory.files.values().copied())
    }

    pub(super) fn contains(&self, series: Series, id: BlobId) -> bool {
        self.inventories.get(&series).is_some_and(|inventory| inventory.files.contains_key(&id))
    }

    pub(super) fn bytes(&self) -> u64 {
        self.inventories.values().map(|inventory| inventory.bytes).sum()
    }

    pub(super) fn count(&self) -> usize {
        self.inventories.values().map(|inventory| inventory.files.len()).sum()
    }

    /// Evicts from the series that are not `in_use`, until all together take at most `bytes_max`.
    pub(super) fn trim(&mut self, in_use: &[Series], bytes_max: u64, context: &mut Context) {
        for series in in_use {
            if let Some(inventory) = self.inventories.get_mut(series) {
                inventory.used_at = context.now;
            }
        }
        while self.bytes() > bytes_max {
            let unused = self.inventories.iter().filter(|(series, _)| !in_use.contains(series));
            let Some((&series, oldest)) = unused.min_by_key(|(_, one)| one.used_at) else { return };
            let id = *oldest.files.keys().next().expect("an inventory is never empty");
            self.delete(series, id, context);
        }
    }
}
