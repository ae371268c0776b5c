//! The sealed epochs that a node holds, and the replays that make more. They belong to no query,
//! so simultaneous queries share a replay and later ones skip it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use contrail_machine::Span;

use crate::{Build, Control, Effect, Load, Sealed, Series, TaskId, peer::Context};

pub(super) type Key = (Series, Span);

#[derive(Debug, Default)]
pub(super) struct Stock {
    /// Each with the moment of its last use.
    sealed: BTreeMap<Key, (Arc<dyn Sealed>, u64)>,
    bytes: u64,
    building: BTreeMap<Key, (TaskId, Arc<Control>)>,
    /// Left over by queries that ended early. Follow-ups usually come, and will want them.
    idle_work: VecDeque<Key>,
}

/// In epochs. The oldest are forgotten first.
const MOST_IDLE_WORK: usize = 1024;

impl Stock {
    pub(super) fn load(&self) -> Load {
        Load {
            queries: 0,
            epochs_replaying: self.building.len(),
            epochs_sealed: self.sealed.len(),
            summary_bytes: self.bytes,
        }
    }

    pub(super) fn has(&self, key: Key) -> bool {
        self.sealed.contains_key(&key)
    }

    /// The epoch cannot be evicted while the handle lives.
    pub(super) fn pin(&mut self, key: Key, context: &mut Context) -> Option<Arc<dyn Sealed>> {
        let (sealed, used) = self.sealed.get_mut(&key)?;
        *used = context.next_number();
        Some(sealed.clone())
    }

    /// How far its replay has come, if one is under way.
    pub(super) fn replayed(&self, key: Key) -> Option<u64> {
        self.building.get(&key).map(|(_, control)| control.replayed())
    }

    pub(super) fn spans(&self, series: Series) -> impl Iterator<Item = Span> {
        let all = (series, Span::new(0, 0))..=(series, Span::new(u64::MAX, u64::MAX));
        let sealed = self.sealed.range(all).map(|(key, _)| key);
        (sealed.chain(self.building.keys()).chain(&self.idle_work))
            .filter(move |key| key.0 == series)
            .map(|key| key.1)
    }

    pub(super) fn add(&mut self, key: Key, sealed: Arc<dyn Sealed>, context: &mut Context) {
        self.remove(key);
        self.bytes += sealed.bytes();
        self.sealed.insert(key, (sealed, context.next_number()));
        self.idle_work.retain(|&other| other != key);
    }

    /// Forgets a copy that has gone bad, unless it has been replaced already.
    pub(super) fn discard(&mut self, key: Key, bad: &Arc<dyn Sealed>) {
        if self.sealed.get(&key).is_some_and(|(sealed, _)| Arc::ptr_eq(sealed, bad)) {
            self.remove(key);
        }
    }

    pub(super) fn evict(&mut self, context: &mut Context) {
        while self.bytes > context.limits.summary_bytes {
            let unpinned =
                self.sealed.iter().filter(|(_, (sealed, _))| Arc::strong_count(sealed) == 1);
            let Some((&oldest, _)) = unpinned.min_by_key(|(_, (_, used))| *used) else { return };
            context.discard(self.remove(oldest));
        }
    }

    pub(super) fn seal_when_idle(&mut self, series: Series, spans: &[Span]) {
        for key in spans.iter().take(MOST_IDLE_WORK).map(|&span| (series, span)) {
            if !self.idle_work.contains(&key) {
                self.idle_work.push_front(key);
            }
        }
        self.idle_work.truncate(MOST_IDLE_WORK);
    }

    pub(super) fn forget_idle_work(&mut self, series: Series) {
        self.idle_work.retain(|key| key.0 != series);
    }

    pub(super) fn take_build(&mut self, task: TaskId) -> Option<Key> {
        let (&key, _) = self.building.iter().find(|(_, (id, _))| *id == task)?;
        self.building.remove(&key);
        Some(key)
    }

    /// `wanted` has the epochs that each query lacks, senior queries and urgent epochs first.
    pub(super) fn schedule(&mut self, wanted: &[(Series, &[Span])], context: &mut Context) {
        let has_free_core = |stock: &Stock, cores| stock.building.len() < cores as usize;
        while has_free_core(self, context.limits.cores) {
            let idle =
                || self.idle_work.iter().copied().find(|key| !self.building.contains_key(key));
            let Some(key) = self.most_deserving(wanted).or_else(idle) else { break };
            let (id, control) = (context.next_task(), Arc::new(Control::default()));
            self.building.insert(key, (id, control.clone()));
            context.effects.push(Effect::Build(Build { id, series: key.0, span: key.1, control }));
        }

        let a_query_waits = self.most_deserving(wanted).is_some();
        for (key @ (series, span), (_, control)) in &self.building {
            let is_wanted =
                wanted.iter().any(|(other, spans)| other == series && spans.contains(span));
            let must_yield = a_query_waits && control.replayed() < span.len() / 2;
            if !is_wanted && (must_yield || !self.idle_work.contains(key)) {
                control.abandon();
            }
        }
    }

    /// The next epoch of the series that has the fewest cores.
    fn most_deserving(&self, wanted: &[(Series, &[Span])]) -> Option<Key> {
        let next = wanted.iter().filter_map(|&(series, spans)| {
            let mut keys = spans.iter().map(|&span| (series, span));
            keys.find(|key| !self.building.contains_key(key) && !self.has(*key))
        });
        next.min_by_key(|key| self.building.keys().filter(|other| other.0 == key.0).count())
    }

    fn remove(&mut self, key: Key) -> Option<Arc<dyn Sealed>> {
        let (sealed, _) = self.sealed.remove(&key)?;
        self.bytes -= sealed.bytes();
        Some(sealed)
    }
}

impl Drop for Stock {
    fn drop(&mut self) {
        self.building.values().for_each(|(_, control)| control.abandon());
    }
}
