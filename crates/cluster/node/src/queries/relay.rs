//! Reading an answer from its coordinator on another node, and deciding when to stop trusting it.
//!
//! A reader need not wait for a silent coordinator's lease to end. Taking the query is a fenced
//! write, and both would produce the same text, so a false alarm only repeats the work so far. That is
//! cheap only for a short query. A long one gives a busy coordinator as much time as its lease does.

use std::time::Duration;

use contrail_api::{ErrorCode, Note};
use contrail_engine::QueryId;
use contrail_peers::{Following, Piece};
use tokio::time::{Instant, sleep, timeout_at};

use super::Queries;
use super::attempt::HEARTBEAT;
use super::leases::LEASE_LIFE;
use super::query_store::{Owner, QuerySnapshot};
use crate::health::Health;

/// With one doubt for each missed heartbeat, a coordinator outlasts one lost packet.
const FIRST_DOUBTS_MAX: u32 = 3;
/// The timeout doubles with each coordinator that was distrusted, so that two nodes which cannot
/// hear each other do not take a query in turns for ever.
const DOUBLINGS_MAX: u32 = 6;
const HEARTBEAT_GRACE: Duration = Duration::from_millis(50);

/// One reader's dealings with one coordinator.
pub(super) struct Relay {
    id: QueryId,
    pub(super) owner: Owner,
    doubts: Doubts,
}

/// Heartbeats in a row that were missed, or came from a degraded node.
struct Doubts {
    count: u32,
    count_max: u32,
    first_at: Option<Instant>,
    /// From then on the query is known to be a long one.
    long_from: Instant,
}

impl Relay {
    pub(super) fn new(snapshot: &QuerySnapshot, owner: Owner, health: &Health) -> Relay {
        // On starved nodes every query is a long one.
        let is_long = snapshot.has_mark || health.is_starved();
        let doubts = Doubts::new(snapshot.record.failures.distrusted(), is_long);
        Relay { id: snapshot.id, owner, doubts }
    }

    pub(super) fn has_given_up(&self) -> bool {
        self.doubts.are_too_many()
    }

    pub(super) fn doubt(&mut self) {
        self.doubts.add();
    }

    pub(super) fn try_again(&mut self) {
        self.doubts.clear();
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

impl Doubts {
    fn new(distrusted: u32, is_long: bool) -> Doubts {
        let count_max = FIRST_DOUBTS_MAX << distrusted.min(DOUBLINGS_MAX);
        let long_from = Instant::now() + if is_long { Duration::ZERO } else { LEASE_LIFE };
        Doubts { count: 0, count_max, first_at: None, long_from }
    }

    fn add(&mut self) {
        self.count += 1;
        self.first_at.get_or_insert_with(Instant::now);
    }

    fn clear(&mut self) {
        (self.count, self.first_at) = (0, None);
    }

    /// A long query's wait is a time and not a count, which a slow etcd could stretch past a reader's search.
    fn are_too_many(&self) -> bool {
        let has_waited = |first: Instant| first < self.long_from || first.elapsed() >= LEASE_LIFE;
        self.count >= self.count_max && self.first_at.is_some_and(has_waited)
    }
}

#[cfg(test)]
mod tests {
    use contrail_peers::PeerId;

    use super::*;
    use crate::queries::failures::FailureHistory;

    async fn silence_until_given_up(doubts: &mut Doubts) -> Duration {
        let began = Instant::now();
        while !doubts.are_too_many() {
            sleep(HEARTBEAT).await;
            doubts.add();
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_query_is_taken_after_three_missed_heartbeats() {
        assert_eq!(silence_until_given_up(&mut Doubts::new(0, false)).await, 3 * HEARTBEAT);
    }

    /// After a rolling upgrade, the fifth coordinator falls silent. A reader searches for four seconds.
    #[tokio::test(start_paused = true)]
    async fn orderly_handovers_do_not_make_a_reader_wait_longer_than_it_searches() {
        let mut failures = FailureHistory::default();
        for node in 1..=5 {
            failures.let_go();
            failures.pass_to(PeerId(node));
        }
        let silence = silence_until_given_up(&mut Doubts::new(failures.distrusted(), true)).await;
        assert!(silence < Duration::from_secs(4), "it waits for {silence:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_query_is_left_to_a_stalled_coordinator_for_the_life_of_a_lease() {
        let early_reader = Doubts::new(0, false);
        sleep(LEASE_LIFE).await;
        let late_reader = Doubts::new(0, true);
        for mut doubts in [early_reader, late_reader] {
            for _stall in 0..2 {
                assert_eq!(silence_until_given_up(&mut doubts).await, HEARTBEAT + LEASE_LIFE);
                doubts.clear();
            }
        }
    }
}
