//! When a run took place.

use std::sync::Arc;

use contrail_machine::{Event, RANDOM_CHANNEL, Time};
use object_store::ObjectStore;

use crate::{
    Error, Manifest, Recording,
    extent::reserve_for,
    index::{Block, BlockDecoder},
    storage::Storage,
};

impl Manifest {
    /// From the first event that has a time of its own to the last, if there are any events.
    ///
    /// A run's clock stands at 0 until its first message, and that says nothing of when it ran. So
    /// if the run begins at 0, one block of the index is read from `store`.
    pub async fn time_span(
        &self,
        store: Arc<dyn ObjectStore>,
    ) -> Result<Option<(Time, Time)>, Error> {
        let times = self.times();
        let Some((Time(0), last)) = times else { return Ok(times) };
        let sets_the_clock =
            |block: &Block| block.summary.times.last > 0 || block.summary.channels[0].is_some();
        let Some(block) = self.contents.inputs.index.iter().find(sets_the_clock) else {
            return Ok(times);
        };
        let (storage, memory) = (Storage::new(store), reserve_for(block).await);
        let stored = storage.fetch(block.piece.chunk).join().await?;
        let decode = move || (first_time(block, &stored), drop(memory)).0;
        let first = storage.compute(decode).join().await?;
        Ok(Some((first, last)))
    }
}

impl Recording {
    /// See [`Manifest::time_span`].
    pub async fn time_span(&self) -> Result<Option<(Time, Time)>, Error> {
        self.manifest().time_span(self.store()).await
    }
}

fn first_time(block: Block, stored: &[u8]) -> Result<Time, Error> {
    let mut content = Vec::new();
    block.piece.chunk.unpack(stored, block.piece.len, &mut content)?;
    let mut decoder = BlockDecoder::new(block, content);
    while let Some(Event { time, channel, .. }) = decoder.next()? {
        if time > Time(0) || channel < RANDOM_CHANNEL {
            return Ok(time);
        }
    }
    Ok(Time(0))
}
