//! Telling a store that this node cannot reach from one that is only slow.
//!
//! Both are silent, but only the first is a reason to move work elsewhere: a saturated store is as
//! slow for every node, and what is moved has to be read again. So a node that hears nothing
//! *knocks*. It opens a bare TCP connection to each gateway, which the host's kernel accepts however
//! long the queues behind it are. If most accept, the way is open and the silence gets much longer.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, future};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

/// Time is counted in these, so that a pause of this process adds only one.
const PERIOD: Duration = Duration::from_millis(100);
const SILENCE_BEFORE_KNOCKING: Duration = Duration::from_millis(200);
const PERIODS_BETWEEN_KNOCKS: u32 = 10;
const KNOCK_LIMIT: Duration = Duration::from_secs(2);
/// A gateway that accepts connections may still be frozen, or cut off from the storage daemons.
const BUSY_TIMEOUT_PERIODS: u32 = 45;
/// Probes fall on different storage daemons, so one that is frozen does not silence them all.
pub(crate) const PROBES_AT_ONCE: usize = 4;
/// Enough to pass over one silent gateway.
const PROBE_TIMEOUT_PERIODS: u32 = 6;

/// What the watch needs of a store.
pub(crate) trait Watched {
    /// For how long requests have been waiting with no sign of life.
    fn silence(&self) -> Duration;

    /// Whether most gateways accept a connection, and not all have been failing requests.
    async fn knock(&self) -> bool;

    /// A request whose answer ends the silence.
    async fn probe(&self, number: u64);
}

/// Never returns, and sends nothing while answers keep coming.
///
/// A probe is never given up for a new one. Each would open a connection, and a thousand nodes that
/// did so would keep a busy store from ever answering.
pub(crate) async fn watch(store: &impl Watched, report: impl Fn(bool)) {
    let (mut knocks, mut probes) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut silent_periods, mut doubtful_periods) = (0, 0);
    let (mut was_in_reach, mut is_way_open, mut numbers) = (true, true, 0u64..);
    loop {
        let end = Instant::now() + PERIOD;
        let hear_knock = async {
            if let Some(is_accepted) = knocks.next().await {
                is_way_open = is_accepted;
            }
        };
        _ = timeout_at(end, future::join(hear_knock, probes.by_ref().count())).await;
        sleep_until(end).await;
        // A knock that is late counts as refused, until it is accepted after all.
        is_way_open &= knocks.is_empty();

        if store.silence() < SILENCE_BEFORE_KNOCKING {
            (silent_periods, doubtful_periods, is_way_open) = (0, 0, true);
            knocks.clear();
        } else {
            if silent_periods % PERIODS_BETWEEN_KNOCKS == 0 && knocks.is_empty() {
                knocks.push(store.knock());
            }
            silent_periods += 1;
            if is_way_open && silent_periods <= BUSY_TIMEOUT_PERIODS {
                doubtful_periods = 0;
            } else {
                doubtful_periods += 1;
                let more = numbers.by_ref().take(PROBES_AT_ONCE - probes.len());
                probes.extend(more.map(|number| store.probe(number)));
            }
        }
        let in_reach = doubtful_periods <= PROBE_TIMEOUT_PERIODS;
        if std::mem::replace(&mut was_in_reach, in_reach) != in_reach {
            tracing::warn!(in_reach, is_way_open, "the store's reach from this node has changed");
            report(in_reach);
        }
    }
}

/// One is not enough, since a machine that is cut off still reaches the gateway that it runs itself.
pub(crate) async fn most_accept(addresses: &[String]) -> bool {
    let connect = |address| {
        timeout(KNOCK_LIMIT, TcpStream::connect(address)).map(|one| matches!(one, Ok(Ok(_))))
    };
    let needed = addresses.len() / 2 + 1;
    let knocks: FuturesUnordered<_> = addresses.iter().map(connect).collect();
    knocks.filter(|&is_accepted| future::ready(is_accepted)).take(needed).count().await == needed
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::*;

    const NEVER: u64 = 1_000_000;

    /// Silent from its start until it answers. Times are in milliseconds.
    struct Silent {
        start: Instant,
        answers_at: u64,
        knock_takes: u64,
        accepts_until: u64,
        probes: Cell<usize>,
    }

    impl Watched for Silent {
        fn silence(&self) -> Duration {
            let silence = self.start.elapsed();
            if silence.as_millis() < self.answers_at.into() { silence } else { Duration::ZERO }
        }

        async fn knock(&self) -> bool {
            sleep(Duration::from_millis(self.knock_takes)).await;
            self.start.elapsed().as_millis() < self.accepts_until.into()
        }

        async fn probe(&self, _: u64) {
            self.probes.set(self.probes.get() + 1);
            sleep_until(self.start + Duration::from_millis(self.answers_at)).await;
        }
    }

    /// When the reach changed, and how many probes were sent.
    async fn watched(answers_at: u64, knock_takes: u64, accepts_until: u64) -> (Vec<u128>, usize) {
        let (start, probes, changes) = (Instant::now(), Cell::new(0), RefCell::new(Vec::new()));
        let store = Silent { start, answers_at, knock_takes, accepts_until, probes };
        let note = |_| changes.borrow_mut().push(start.elapsed().as_millis());
        _ = timeout(Duration::from_secs(20), watch(&store, note)).await;
        (changes.into_inner(), store.probes.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_is_neither_reported_nor_probed() {
        assert_eq!(watched(4000, 1, NEVER).await, (vec![], 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_knock_that_is_accepted_late_raises_no_alarm() {
        assert_eq!(watched(4000, 450, NEVER).await.0, []);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_cut_off_knows_within_a_second() {
        for knock_takes in [1, 2000] {
            assert_eq!(watched(3000, knock_takes, 0).await, (vec![900, 3000], PROBES_AT_ONCE));
        }
        assert_eq!(watched(NEVER, 1, 1000).await.0, [1900]);
    }

    #[tokio::test(start_paused = true)]
    async fn gateways_that_accept_and_never_answer_are_reported_in_the_end() {
        assert_eq!(watched(NEVER, 1, NEVER).await, (vec![5300], PROBES_AT_ONCE));
    }

    #[tokio::test]
    async fn half_of_the_gateways_are_not_most() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (open, closed) = (listener.local_addr().unwrap().to_string(), "127.0.0.1:1".to_owned());
        assert!(!most_accept(&[open.clone(), closed.clone()]).await);
        assert!(most_accept(&[open.clone(), closed, open]).await);
    }
}
