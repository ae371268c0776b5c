//! Moving many chunks at once, over a link that may have room for only a few.

use std::collections::VecDeque;

use contrail_recording::Chunk;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use crate::Error;

/// Makes up to `lanes` requests at once, in order. After a failure no further one begins, but those under
/// way go on. On a thin link they could otherwise be begun again for ever.
///
/// A node may have no room for a request for as long as slow ones last. So one that found no node while
/// others got through is made again, with fewer beside it.
pub async fn for_each_chunk<F: Future<Output = Result<(), Error>>>(
    chunks: Vec<Chunk>,
    mut lanes: usize,
    request: impl Fn(Chunk) -> F,
) -> Result<(), Error> {
    let (mut waiting, mut running) = (VecDeque::from(chunks), FuturesUnordered::new());
    let (mut failures, mut last_success) = (Vec::<Failure>::new(), None);
    loop {
        while running.len() < lanes
            && failures.is_empty()
            && let Some(chunk) = waiting.pop_front()
        {
            let (began, outcome) = (Instant::now(), request(chunk));
            running.push(async move {
                let halfway = || began + began.elapsed() / 2;
                outcome.await.map_err(|error| Failure { chunk, error, halfway: halfway() })
            });
        }
        match running.next().await {
            None => return failures.into_iter().next().map_or(Ok(()), |first| Err(first.error)),
            Some(Ok(())) => last_success = Some(Instant::now()),
            Some(Err(failure)) => failures.push(failure),
        }
        let was_crowded_out = |failure: &mut Failure| {
            matches!(failure.error, Error::Unreachable(_)) && Some(failure.halfway) < last_success
        };
        for Failure { chunk, .. } in failures.extract_if(.., was_crowded_out) {
            waiting.push_front(chunk);
            lanes = (lanes - 1).max(1);
        }
    }
}

struct Failure {
    chunk: Chunk,
    error: Error,
    /// Of its request. A success before this may have come just before an outage.
    halfway: Instant,
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use contrail_recording::ChunkHash;
    use tokio::{
        sync::Semaphore,
        time::{sleep, timeout},
    };

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    /// Sends 20 chunks of 40 s each to a node that has room for three, until it is `away_after` some time.
    async fn send(away_after: Duration) -> Result<(), Error> {
        let (room, began) = (Semaphore::new(3), Instant::now());
        let request = async |_| {
            let wanted = if began.elapsed() < away_after { 1 } else { 4 };
            let permit = timeout(PATIENCE, room.acquire_many(wanted)).await;
            let _permit = permit.map_err(|_| Error::Unreachable("no room".into()))?;
            sleep(Duration::from_secs(40)).await;
            Ok(())
        };
        for_each_chunk(vec![Chunk { hash: ChunkHash([0; 32]), size: 1 }; 20], 8, request).await
    }

    #[tokio::test(start_paused = true)]
    async fn chunks_that_are_crowded_out_on_a_thin_link_get_their_turn() {
        send(Duration::MAX).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_ends_a_transfer_after_one_requests_patience() {
        let began = Instant::now();
        send(Duration::ZERO).await.unwrap_err();
        assert_eq!(began.elapsed(), PATIENCE);
    }
}
