//! Reading many large objects at once, over a link that may be thin.
//!
//! There a read waits behind the others, and so do pings and health checks. A node also refuses reads
//! while it holds too many bytes for their user. None of that is a fault while bytes keep coming.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use contrail_recording::MAX_CHUNK_BYTES;
use reqwest::Response;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::failover::{Watch, describe};
use crate::{Client, Error, Method, Node};

/// If no read gets a byte for so long, each must win a race to keep its node.
const SILENCE_BEFORE_RACE: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A body that takes longer shows that the link is full, and a large one that takes a tenth of it that it is not.
const SLOW_BODY: Duration = Duration::from_secs(2);
const LARGE_BODY_BYTES: usize = 1 << 20;
const READS_ON_A_FULL_LINK: u32 = 4;

#[derive(Debug)]
pub(crate) struct Downloads {
    received_bytes: AtomicU64,
    is_link_full: AtomicBool,
    /// Set once a connection has broken while a repeated read's bytes were arriving.
    is_link_thin: AtomicBool,
    /// On a full link each read takes one. A read that has failed twice takes all.
    turns: Semaphore,
}

impl Default for Downloads {
    fn default() -> Downloads {
        let (received_bytes, is_link_full, is_link_thin) = Default::default();
        Downloads {
            received_bytes,
            is_link_full,
            is_link_thin,
            turns: Semaphore::new(READS_ON_A_FULL_LINK as usize),
        }
    }
}

impl Downloads {
    /// Gives up once the client's time for retries has passed with no byte for any other read.
    pub(crate) async fn read(&self, client: &Client, route: &str) -> Result<Bytes, Error> {
        let (mut stalled_since, mut failures, mut _all_turns) = (Instant::now(), 0, None);
        loop {
            let (before, mut body) = (self.received_bytes.load(Relaxed), BytesMut::new());
            let needs_turn = failures < 2 && self.is_link_full.load(Relaxed);
            let _turn = if needs_turn { self.turns.acquire().await.ok() } else { None };
            if failures == 2 {
                _all_turns = self.turns.acquire_many(READS_ON_A_FULL_LINK).await.ok();
            }
            let request = |node: &Node| match self.is_link_thin.load(Relaxed) {
                true => node.thin_stream(route),
                false => node.bulk(Method::GET, route),
            };
            let (outcome, was_retried) = match client.exchange_at(request, async |it| Ok(it)).await
            {
                Ok((response, node)) => {
                    (self.read_body(client, response, node, &mut body).await, false)
                }
                Err(error) => (Err(error), true),
            };
            let Err(error @ Error::Unreachable(_)) = outcome else {
                return outcome.map(|()| body.freeze());
            };
            if self.received_bytes.load(Relaxed) - before > body.len() as u64 {
                stalled_since = Instant::now();
            } else if was_retried || stalled_since.elapsed() >= client.retry_timeout() {
                return Err(error);
            }
            self.is_link_thin.fetch_or(failures > 0 && !body.is_empty(), Relaxed);
            failures += 1;
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn read_body(
        &self,
        client: &Client,
        mut response: Response,
        node: usize,
        body: &mut BytesMut,
    ) -> Result<(), Error> {
        body.reserve(response.content_length().unwrap_or(0).min(MAX_CHUNK_BYTES) as usize);
        let began = Instant::now();
        loop {
            let mut next = pin!(async {
                let piece = timeout(SILENCE_MAX, response.chunk()).await;
                let piece =
                    piece.map_err(|_| Error::Unreachable("the node stopped responding".into()))?;
                piece.map_err(|error| Error::Unreachable(describe(error)))
            });
            let piece = loop {
                let before = self.received_bytes.load(Relaxed);
                match timeout(SILENCE_BEFORE_RACE, &mut next).await {
                    Ok(piece) => break piece,
                    Err(_) if self.received_bytes.load(Relaxed) > before => {}
                    Err(_) => {
                        break client.unless_overtaken(node, &mut Watch::default(), next).await;
                    }
                }
            };
            if piece.is_err() {
                client.abandon(node).await;
            }
            let Some(piece) = piece? else {
                let is_quick = body.len() >= LARGE_BODY_BYTES && began.elapsed() < SLOW_BODY / 10;
                self.is_link_full.fetch_and(!is_quick, Relaxed);
                return Ok(());
            };
            self.is_link_full.fetch_or(began.elapsed() > SLOW_BODY, Relaxed);
            self.received_bytes.fetch_add(piece.len() as u64, Relaxed);
            body.extend_from_slice(&piece);
        }
    }
}
