//! Reading an answer from its coordinator on another node, and deciding when to stop trusting it.
//!
//! A reader need not wait for a silent coordinator's lease to end. Taking the query is a fenced
//! write, and both would produce the same text, so a false alarm only repeats some work.

use std::time::Duration;

use contrail_api::{ErrorCode, Note};
use contrail_engine::QueryId;
use contrail_peers::{Following, Piece};
use tokio::time::{Instant, sleep, timeout_at};

use super::Queries;
use super::attempt::HEARTBEAT;
use super::query_store::Owner;

/// With one doubt for each missed heartbeat, a coordinator outlasts one lost packet.
const FIRST_DOUBTS_MAX: u32 = 3;
/// The timeout doubles with each attempt at a query, so that two nodes which cannot hear each other do
/// not take it in turns for ever. After this many doublings, the lease is the quicker.
const DOUBLINGS_MAX: u32 = 6;
const HEARTBEAT_GRACE: Duration = Duration::from_millis(50);

/// One reader's dealings with one coordinator.
pub(super) struct Relay {
    id: QueryId,
    pub(super) owner: Owner,
    /// Heartbeats in a row that were missed, or came from a degraded node.
    doubts: u32,
    doubts_max: u32,
}

impl Relay {
    pub(super) fn new(id: QueryId, owner: Owner, attempts: u32) -> Relay {
        let doubts_max = FIRST_DOUBTS_MAX << attempts.saturating_sub(1).min(DOUBLINGS_MAX);
        Relay { id, owner, doubts: 0, doubts_max }
    }

    pub(super) fn has_given_up(&self) -> bool {
        self.doubts >= self.doubts_max
    }

    pub(super) fn doubt(&mut self) {
        self.doubts += 1;
    }

    pub(super) fn try_again(&mut self) {
        self.doubts = 0;
    }

    pub(super) async fn open(
        &mut self,
        queries: &Queries,
        after: Option<u64>,
        deadline: Instant,
    ) -> Option<Following> {
        let peer = self.owner.peer.clone();
        let call = queries.parts.dialer.follow(&peer, self.id.to_string(), after);
        self.while_trusted(queries, deadline, call).await
    }

    /// `None` if the reader had better look for another source.
    pub(super) async fn next(
        &mut self,
        queries: &Queries,
        following: &mut Following,
        deadline: Instant,
    ) -> Option<Piece> {
        let piece = self.while_trusted(queries, deadline, following.next()).await?;
        match &piece {
            // The coordinator's failure is no reason to send the client away from this node.
            Piece::Note(Note::Error(error)) if error.code == ErrorCode::Unavailable => {
                self.doubt();
                return None;
            }
            Piece::Note(Note::Progress(_)) if following.is_degraded() => {
                if !queries.parts.health.is_degraded() {
                    self.doubt();
                }
                if self.has_given_up() {
                    return None;
                }
            }
            _ => self.try_again(),
        }
        Some(piece)
    }

    /// Waits for a call to the coordinator, while etcd still names it and the timeout has not passed.
    /// Each doubt waits for a word from etcd, so neither an election nor a pause here adds up to many.
    async fn while_trusted<T>(
        &mut self,
        queries: &Queries,
        deadline: Instant,
        call: impl Future<Output = Result<T, contrail_peers::Error>>,
    ) -> Option<T> {
        let id = self.id;
        let distrust = async {
            sleep(HEARTBEAT_GRACE).await;
            loop {
                sleep(HEARTBEAT).await;
                match queries.query_store.owner(id).await {
                    Ok(owner) if owner.as_ref() != Some(&self.owner) => return,
                    Ok(_) => self.doubt(),
                    Err(_) => {}
                }
                if self.has_given_up() {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = call => outcome.inspect_err(|error| tracing::debug!(query = %id, %error)).ok(),
            _ = timeout_at(deadline, distrust) => None,
        }
    }
}
