//! Faults that strike the linked graphs in the store. Those are caches, so no query may fail.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::{Harm, Nemesis};

const LASTS: Duration = Duration::from_secs(5);
const ROUND_PAUSE: Duration = Duration::from_millis(50);
/// Each round looks at this many of the newest objects, which queries are the likeliest to read.
const NEWEST_OBJECTS: usize = 128;
/// So some graphs stay whole, and the others fail at any point of a query.
const HARMED_ONE_IN: u32 = 6;
const FLIPPED_BITS: usize = 32;

impl Nemesis<'_> {
    pub(super) fn harm_graphs(&mut self, harm: Harm) -> Result<()> {
        let store = self.lab.store()?;
        self.begin();
        let (until, mut seen, mut harmed) = (Instant::now() + LASTS, HashSet::new(), 0);
        Handle::current().block_on(async {
            while Instant::now() < until {
                let mut objects: Vec<_> = store.list(Some(&"derived".into())).try_collect().await?;
                objects.sort_by_key(|object| std::cmp::Reverse(object.last_modified));
                objects.truncate(NEWEST_OBJECTS);
                for object in &objects {
                    if seen.insert(object.location.clone())
                        && self.random.random_ratio(1, HARMED_ONE_IN)
                    {
                        match spoil(&store, harm, object, &objects, &mut self.random).await {
                            Err(object_store::Error::NotFound { .. }) => {}
                            outcome => harmed += outcome.map(|()| 1)?,
                        }
                    }
                }
                sleep(ROUND_PAUSE).await;
            }
            anyhow::Ok(())
        })?;
        self.remark = format!("{harmed} objects");
        ensure!(harmed > 0, "the store holds no graph to harm");
        Ok(())
    }
}

async fn spoil(
    store: &dyn ObjectStore,
    harm: Harm,
    object: &ObjectMeta,
    all: &[ObjectMeta],
    random: &mut StdRng,
) -> object_store::Result<()> {
    let source = match harm {
        Harm::Delete => return store.delete(&object.location).await,
        Harm::Replace => all.choose(random).unwrap_or(object),
        Harm::Truncate | Harm::Corrupt => object,
    };
    let mut bytes = Vec::from(store.get(&source.location).await?.bytes().await?);
    match (harm, bytes.len()) {
        (Harm::Truncate, len @ 1..) => bytes.truncate(random.random_range(0..len)),
        (Harm::Corrupt, len @ 1..) => {
            for _ in 0..random.random_range(1..=FLIPPED_BITS) {
                bytes[random.random_range(0..len)] ^= 1 << random.random_range(0..u8::BITS);
            }
        }
        _ => {}
    }
    store.put(&object.location, bytes.into()).await.map(drop)
}
