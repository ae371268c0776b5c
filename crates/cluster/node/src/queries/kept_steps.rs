//! The answers to a long flow's steps, which its coordinator keeps in the store for a successor.
//!
//! A successor follows the flow from its beginning, and so asks the same steps. It computes only those that it does not find.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use contrail_answers::PartStore;
use contrail_query::Query;
use contrail_query::sets::Block;
use contrail_recording::RecordingId;
use tokio::time::{Instant, timeout};

use super::work::Stop;
use crate::stored::encode;

/// A first attempt that ends sooner costs the store nothing.
const KEPT_FROM_AGE: Duration = Duration::from_secs(2);
const STEP_BYTES_MAX: usize = 1 << 20;
const ATTEMPT_BYTES_MAX: usize = 64 << 20;
const STORE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) type Take<'a> = dyn FnMut(&Block) -> Result<(), Stop> + 'a;

pub(super) struct KeptSteps {
    store: PartStore,
    is_successor: bool,
    began: Instant,
    kept_bytes: AtomicUsize,
    /// Any step can be computed again, so a store that has failed once is not asked any more.
    has_failed: AtomicBool,
}

impl KeptSteps {
    pub(super) fn new(store: PartStore, is_successor: bool) -> KeptSteps {
        let (kept_bytes, has_failed) = Default::default();
        KeptSteps { store, is_successor, began: Instant::now(), kept_bytes, has_failed }
    }

    /// Gives `take` the step's blocks, from the store or else from `compute`.
    pub(super) async fn answer(
        &self,
        (recording, query): (RecordingId, &Query),
        take: &mut Take<'_>,
        compute: impl AsyncFnOnce(&mut Take<'_>) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let step = blake3::hash(&encode(&(recording, query))).into();
        if self.is_successor
            && let Some(Some(blocks)) = self.ask(self.store.read_step(step)).await
        {
            return blocks.iter().try_for_each(take);
        }
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        let mut take_and_keep = |block: &Block| {
            bytes += block.bytes().len();
            blocks.extend((bytes <= STEP_BYTES_MAX).then(|| block.clone()));
            take(block)
        };
        compute(&mut take_and_keep).await?;
        if self.is_long()
            && bytes <= STEP_BYTES_MAX
            && self.kept_bytes.fetch_add(bytes, Relaxed) < ATTEMPT_BYTES_MAX
        {
            self.ask(self.store.write_step(step, &blocks)).await;
        }
        Ok(())
    }

    /// For a flow that is done. Whatever is left goes when its query expires.
    pub(super) async fn delete(&self) {
        if self.is_long() {
            _ = self.store.delete_steps().await;
        }
    }

    fn is_long(&self) -> bool {
        self.is_successor || self.began.elapsed() >= KEPT_FROM_AGE
    }

    async fn ask<T, E>(&self, request: impl Future<Output = Result<T, E>>) -> Option<T> {
        if self.has_failed.load(Relaxed) {
            return None;
        }
        let reply = timeout(STORE_TIMEOUT, request).await.ok().and_then(Result::ok);
        self.has_failed.fetch_or(reply.is_none(), Relaxed);
        reply
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use contrail_query::{Policy, Range, Row, canonical_text, sets};
    use object_store::memory::InMemory;
    use tokio::time::sleep;

    use super::*;

    /// Whether the step had to be computed, which takes so many seconds.
    async fn computes(
        attempt: &KeptSteps,
        (recording, policy): (u8, Policy),
        seconds: u64,
    ) -> bool {
        let row = Row { sink: recording.into(), sources: vec![Range::only(1)] };
        let expected = sets::from_text(canonical_text(&[row]).as_bytes()).unwrap();
        let (mut taken, mut is_computed) = (Vec::new(), false);
        let mut take = |block: &Block| {
            taken.push(block.bytes().clone());
            Ok(())
        };
        let compute = async |take: &mut Take<'_>| {
            is_computed = true;
            sleep(Duration::from_secs(seconds)).await;
            expected.iter().try_for_each(take)
        };
        let step = (RecordingId([recording; 32]), &Query { policy, ..Query::default() });
        assert!(attempt.answer(step, &mut take, compute).await.is_ok());
        assert_eq!(taken, [expected[0].bytes()]);
        is_computed
    }

    #[tokio::test(start_paused = true)]
    async fn a_flows_successor_computes_only_the_steps_that_nobody_has_kept() {
        let store = PartStore::new(Arc::new(InMemory::new()), "flow");
        let attempt = |number| KeptSteps::new(store.clone(), number > 1);
        let [early, late, other] = [(1, Policy::Data), (2, Policy::Data), (2, Policy::Copy)];
        let first = attempt(1);
        assert!(computes(&first, early, 1).await && computes(&first, late, 1).await);
        let second = attempt(2);
        assert!(computes(&second, early, 0).await && computes(&second, other, 0).await);
        assert!(!computes(&second, late, 0).await);
        for step in [early, late, other] {
            assert!(!computes(&attempt(3), step, 0).await);
        }
        second.delete().await;
        assert!(computes(&attempt(4), late, 0).await);
    }
}
