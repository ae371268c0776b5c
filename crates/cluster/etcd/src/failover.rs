//! Sends one request to as many members as it takes: etcd's policy for [`contrail_failover`].

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_failover::{Attempt, Failure, OnError, Policy};
use etcd_client::Client;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tonic::Code;

use crate::Error;

/// Above the p99 of a write to a saturated etcd (185 ms), so that load alone causes few repeats.
pub const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// Past the first silence there is probably an election, and a copy sent soon after its end wins.
/// A call that outlasts that more likely meets a saturated etcd, and repeats would make it worse.
const ELECTION_SPAN: Duration = Duration::from_millis(1500);
const HEDGE_IN_ELECTION: Duration = Duration::from_millis(100);
const HEDGE_AFTER_ELECTION: Duration = Duration::from_millis(500);
/// While answers are slow, further copies wait this many times as long as those took, up to the limit. Otherwise
/// an etcd that has once fallen behind would get ten copies of each call, and stay behind.
const HEDGE_PER_LATENCY: u32 = 2;
const HEDGE_WHEN_SLOW_MAX: Duration = Duration::from_secs(1);
/// No answer counts as slower than this, so every call has time for a second copy.
const LATENCY_MAX: Duration = Duration::from_millis(1500);
/// Long enough for an election and a second try at it.
pub(crate) const CALL_DEADLINE: Duration = Duration::from_secs(5);
/// How long a member that has answered with an error is left alone.
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Members {
    clients: Arc<[Client]>,
    preferred: Arc<AtomicUsize>,
    /// How many calls have been answered.
    answers: Arc<AtomicU64>,
    /// How long the winning copies of the latest calls took, in milliseconds. Each quick one halves it.
    latency: Arc<AtomicU64>,
    /// When any call last sent a further copy.
    hedged_at: Arc<Mutex<Instant>>,
    is_silent: watch::Sender<bool>,
    is_full: watch::Sender<bool>,
}

/// The decisions for one call.
struct CallPolicy<'a> {
    members: &'a Members,
    start: Instant,
    /// When an attempt last failed.
    failed_at: Option<Instant>,
}

/// Of one call.
#[derive(Default)]
struct Copies {
    unanswered: usize,
    /// Whether an answer is waiting for the others.
    is_one_held: bool,
}

impl Copies {
    fn note_no_success(&mut self, is_held: bool) {
        self.unanswered -= 1;
        self.is_one_held |= is_held;
    }
}

impl Members {
    pub(crate) fn new(clients: Vec<Client>) -> Members {
        // A random start spreads the nodes over the members.
        let preferred = Arc::new(rand::random_range(0..clients.len()).into());
        Members {
            clients: clients.into(),
            preferred,
            answers: Arc::default(),
            latency: Arc::default(),
            hedged_at: Arc::new(Instant::now().into()),
            is_silent: watch::Sender::new(false),
            is_full: watch::Sender::new(false),
        }
    }

    pub(crate) fn silence(&self) -> watch::Receiver<bool> {
        self.is_silent.subscribe()
    }

    pub(crate) fn fullness(&self) -> watch::Receiver<bool> {
        self.is_full.subscribe()
    }

    pub(crate) fn set_full(&self, is_full: bool) {
        self.is_full.send_if_modified(|before| std::mem::replace(before, is_full) != is_full);
    }

    pub(crate) fn client(&self, member: usize) -> Client {
        self.clients[member].clone()
    }

    /// The member at which calls begin.
    pub(crate) fn preferred(&self) -> usize {
        self.preferred.load(Relaxed)
    }

    /// Makes later calls begin at `member`.
    pub(crate) fn prefer(&self, member: usize) {
        self.preferred.store(member, Relaxed);
    }

    /// Returns the first answer, and the member that gave it.
    pub(crate) async fn call<T, F>(
        &self,
        request: impl Fn(Client) -> F,
    ) -> Result<(usize, T), Error>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        self.call_with_doubts(request, |_| false).await
    }

    /// The same, but an answer that `may_be_echo` first waits briefly for the other copies that are out.
    /// A write's conditions fail once another copy has been applied, and the two answers then race.
    pub(crate) async fn call_with_doubts<T, F>(
        &self,
        request: impl Fn(Client) -> F,
        may_be_echo: impl Fn(&T) -> bool,
    ) -> Result<(usize, T), Error>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let (start, answers_before) = (Instant::now(), self.answers.load(Relaxed));
        let first = self.preferred.load(Relaxed);
        let (copies, may_be_echo) = (&watch::Sender::new(Copies::default()), &may_be_echo);
        let attempt = |attempt: Attempt| {
            if start.elapsed() >= HEDGE_AFTER && self.answers.load(Relaxed) == answers_before {
                self.set_silent(true);
            }
            if attempt.number > 0 {
                *self.hedged_at.lock().unwrap() = attempt.started_at;
            }
            let member = (first + attempt.endpoint) % self.clients.len();
            let response = request(self.client(member));
            async move {
                // The call has an answer already, so a further copy would only be more work for etcd.
                if copies.borrow().is_one_held {
                    return std::future::pending().await;
                }
                copies.send_modify(|copies| copies.unanswered += 1);
                let outcome = response.await;
                let is_held = outcome.as_ref().is_ok_and(may_be_echo);
                if is_held || outcome.is_err() {
                    copies.send_modify(|copies| copies.note_no_success(is_held));
                }
                let value = outcome.map_err(classify)?;
                self.note_latency(attempt.started_at.elapsed());
                if is_held {
                    let until = Instant::now().min(start + CALL_DEADLINE - 2 * HEDGE_AFTER);
                    let mut others = copies.subscribe();
                    let all_answered = others.wait_for(|copies| copies.unanswered == 0);
                    _ = timeout_at(until + HEDGE_AFTER, all_answered).await;
                }
                Ok((member, value))
            }
        };
        let policy = CallPolicy { members: self, start, failed_at: None };
        let (member, value) = match contrail_failover::run(policy, attempt).await {
            Ok(answer) => answer,
            Err(Failure::Error(error) | Failure::Deadline { last_error: Some(error) }) => {
                if matches!(error, Error::Full) {
                    self.set_full(true);
                }
                return Err(error);
            }
            Err(Failure::Deadline { last_error: None }) => {
                return Err(Error::Unavailable("no member answered".into()));
            }
        };
        self.answers.fetch_add(1, Relaxed);
        self.set_silent(false);
        if member != first {
            self.prefer(member);
        }
        Ok((member, value))
    }

    /// For a call that has been repeated already, and has lasted for `age`.
    fn pause_between_copies(&self, age: Duration) -> Duration {
        let usual = if age < ELECTION_SPAN { HEDGE_IN_ELECTION } else { HEDGE_AFTER_ELECTION };
        let latency = Duration::from_millis(self.latency.load(Relaxed));
        (latency * HEDGE_PER_LATENCY).clamp(usual, HEDGE_WHEN_SLOW_MAX)
    }

    /// When a copy that was sent then may be followed by another. While it is no later than answers have lately been, all
    /// calls take turns: one copy finds a better member, and a copy of each would double the load of a saturated etcd.
    fn turn_to_hedge(&self, sent_at: Instant) -> Instant {
        let latency = Duration::from_millis(self.latency.load(Relaxed));
        (*self.hedged_at.lock().unwrap() + HEDGE_AFTER).min(sent_at + latency * HEDGE_PER_LATENCY)
    }

    fn note_latency(&self, latency: Duration) {
        let milliseconds = latency.min(LATENCY_MAX).as_millis() as u64;
        self.latency.store(milliseconds.max(self.latency.load(Relaxed) / 2), Relaxed);
    }

    fn set_silent(&self, is_silent: bool) {
        self.is_silent.send_if_modified(|before| std::mem::replace(before, is_silent) != is_silent);
    }
}

impl Policy<Error> for CallPolicy<'_> {
    fn endpoint_count(&self) -> usize {
        self.members.clients.len()
    }

    /// Members are asked again even while their first copy is pending, because a follower loses
    /// what it forwarded to a leader that then died.
    fn attempts_per_endpoint(&self) -> usize {
        usize::MAX
    }

    fn deadline(&self, _: &[Attempt]) -> Option<Instant> {
        Some(self.start + CALL_DEADLINE)
    }

    fn hedge_at(&mut self, running: &[Attempt]) -> Option<Instant> {
        let &Attempt { number, started_at, .. } = running.last()?;
        let pause = match number {
            0 => HEDGE_AFTER,
            _ => self.members.pause_between_copies(started_at - self.start),
        };
        let due = (started_at + pause).max(self.members.turn_to_hedge(started_at));
        // A copy that has failed is replaced at once.
        self.failed_at.filter(|&failed_at| failed_at > started_at).or(Some(due))
    }

    fn on_error(&mut self, _: &Attempt, error: &Error) -> OnError {
        self.failed_at = Some(Instant::now());
        match error {
            Error::Unavailable(_) => OnError::RetryAfter(RETRY_PAUSE),
            _ => OnError::Fail,
        }
    }
}

fn classify(error: etcd_client::Error) -> Error {
    match error {
        etcd_client::Error::LeaseKeepAliveError(text) if text.contains("not found") => {
            Error::LeaseExpired
        }
        etcd_client::Error::GRpcStatus(status) => match status.code() {
            Code::NotFound if status.message().contains("lease") => Error::LeaseExpired,
            Code::ResourceExhausted if status.message().contains("space exceeded") => Error::Full,
            Code::InvalidArgument | Code::OutOfRange | Code::PermissionDenied => {
                Error::Refused(status.message().into())
            }
            _ => Error::Unavailable(status.message().into()),
        },
        other => Error::Unavailable(other.to_string()),
    }
}

impl std::fmt::Debug for Members {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} etcd members", self.clients.len())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    async fn members() -> Members {
        Members::new(vec![Client::connect(["http://127.0.0.1:1"], None).await.unwrap(); 3])
    }

    /// Returns how many copies a call sent, if one that is sent so long after its start takes so long.
    async fn copies(members: &Members, takes: impl Fn(Duration) -> Duration) -> usize {
        let (start, sent) = (Instant::now(), AtomicUsize::new(0));
        let request = |_| {
            sent.fetch_add(1, Relaxed);
            let answer = sleep(takes(start.elapsed()));
            async {
                answer.await;
                Ok(())
            }
        };
        members.call(request).await.unwrap();
        sent.into_inner()
    }

    /// Gives whether a write is said to have succeeded, and when. `reply` has each copy's verdict and delay.
    async fn write(reply: impl Fn(usize) -> (bool, Duration)) -> (bool, Duration) {
        let (members, start, sent) = (members().await, Instant::now(), AtomicUsize::new(0));
        let request = |_| {
            let (has_succeeded, takes) = reply(sent.fetch_add(1, Relaxed));
            async move {
                sleep(takes).await;
                Ok(has_succeeded)
            }
        };
        let outcome = members.call_with_doubts(request, |has_succeeded| !has_succeeded).await;
        (outcome.unwrap().1, start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_has_succeeded_though_its_second_copy_is_answered_a_moment_sooner() {
        let late = HEDGE_AFTER * 3 / 2;
        let reply = |copy| if copy == 0 { (true, late) } else { (false, Duration::ZERO) };
        assert_eq!(write(reply).await, (true, late));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_write_waits_only_briefly_for_a_silent_member_and_otherwise_not_at_all() {
        assert_eq!(write(|_| (false, Duration::ZERO)).await, (false, Duration::ZERO));
        let reply = |copy| (false, if copy == 0 { CALL_DEADLINE } else { Duration::ZERO });
        assert_eq!(write(reply).await, (false, 2 * HEDGE_AFTER));
        let nearly_too_late = CALL_DEADLINE - HEDGE_AFTER / 2;
        assert_eq!(write(|_| (false, nearly_too_late)).await, (false, nearly_too_late));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_etcd_is_not_flooded_with_copies() {
        let members = members().await;
        copies(&members, |_| SECOND).await;
        for _ in 0..10 {
            assert_eq!(copies(&members, |_| SECOND).await, 2);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_calls_to_a_slow_etcd_send_only_a_few_further_copies_between_them() {
        let members = members().await;
        copies(&members, |_| SECOND).await;
        let sent = join_all((0..100).map(|_| copies(&members, |_| SECOND))).await;
        assert!(sent.iter().sum::<usize>() <= 104, "{sent:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn many_calls_leave_a_silent_member_soon_after_one_has_found_a_quick_one() {
        let members = members().await;
        copies(&members, |_| SECOND).await;
        let takes = |at: Duration| if at.is_zero() { CALL_DEADLINE } else { Duration::ZERO };
        let start = Instant::now();
        join_all((0..100).map(|_| copies(&members, takes))).await;
        assert!(start.elapsed() <= 3 * HEDGE_AFTER);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_member_is_passed_over_as_soon_after_slow_answers() {
        let members = members().await;
        copies(&members, |_| SECOND).await;
        let start = Instant::now();
        copies(&members, |at| if at.is_zero() { CALL_DEADLINE } else { Duration::ZERO }).await;
        assert!(start.elapsed() < HEDGE_AFTER + HEDGE_IN_ELECTION);
    }

    #[tokio::test(start_paused = true)]
    async fn once_it_is_quick_again_a_call_ends_soon_after_each_election() {
        let members = members().await;
        copies(&members, |_| SECOND).await;
        for _ in 0..5 {
            copies(&members, |_| Duration::ZERO).await;
        }
        for _ in 0..3 {
            let start = Instant::now();
            copies(&members, |at| if at < SECOND { CALL_DEADLINE } else { Duration::ZERO }).await;
            assert!(start.elapsed() <= SECOND + HEDGE_IN_ELECTION);
        }
    }
}
