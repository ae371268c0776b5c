//! Runs one request against whichever gateway will answer it.
//!
//! This is the store's policy for [`contrail_failover`]. A gateway that fails or is overtaken becomes
//! a *suspect* and goes to the back of the line, so that only the requests under way at the time pay
//! for its silence.
//!
//! All gateways read an object from the same storage daemon, so when the store is saturated a second
//! attempt only lengthens the queue that the first is in. Hence only one request at a time goes ahead
//! as a *hedged request*. The others follow if it overtakes their gateway, and otherwise stay.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use contrail_failover::{Attempt, Backoff, Failure, OnError, Policy, Progress};
use object_store::{Error, ObjectStore, Result};
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::errors::{self, Meaning};
use crate::pace::{Avoidance, OVERDUE};

/// A request fails after this long without an answer. Ceph took up to 14 s to get over a frozen
/// storage daemon or a lost monitor, and a request should outlast that.
pub const STORE_DEADLINE: Duration = Duration::from_secs(25);
/// What to tell people when every gateway answers 403.
pub const DENIAL: &str = "the store refuses this node's credentials: check the keys or the role, \
                          the bucket's policy, and the node's clock";
/// How long a suspect is passed over before one request tries it again.
const SUSPICION: Duration = Duration::from_secs(5);
/// The pause before a gateway that has failed a request is given the same request again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const THROTTLING_BACKOFF: Backoff =
    Backoff { next: Duration::from_millis(100), max: Duration::from_secs(4) };
/// A denial must last this long to be believed, since keys may just be being replaced.
const DENIAL_GRACE: Duration = Duration::from_secs(2);
/// A node that stores nothing more would otherwise never learn that the store is mended.
const PUT_DENIAL_LIFETIME: Duration = Duration::from_secs(60);
/// Silence counts once it is this many times the usual wait, so that a store which is merely busy
/// does not get every request twice.
const HEDGE_DELAY_FACTOR: u32 = 4;
const HEDGE_DELAY_MAX: Duration = Duration::from_secs(5);
/// While a gateway answers other requests, this much of one request's silence is put down to its
/// queue. A cold start asks for hundreds of chunks at once, before any usual wait is known.
const QUEUEING_MAX: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Failover {
    /// The nearest first.
    gateways: Vec<Gateway>,
    pub(crate) reads: HedgeDelay,
    pub(crate) writes: HedgeDelay,
    failovers: AtomicU64,
    is_denied: AtomicBool,
    /// A store may refuse only to take objects, so no other request that succeeds clears this.
    put_denied_at: Mutex<Option<Instant>>,
    new_suspect: Arc<Notify>,
    new_overdue: Notify,
    silence: Arc<Mutex<Silence>>,
}

#[derive(Debug, Default)]
struct Silence {
    requests: usize,
    /// The last sign of life from any gateway, or the start of the first request after it. Only an
    /// answer ends a silence: giving a request up does not.
    since: Option<Instant>,
}

/// Counts a request for as long as it waits.
struct Waiting<'a>(&'a Mutex<Silence>);

#[derive(Debug)]
struct Gateway {
    name: String,
    store: Arc<dyn ObjectStore>,
    suspect_until: Mutex<Option<Instant>>,
    /// Whether a request has been [overdue](crate::pace) here since the last comparison.
    has_overdue: AtomicBool,
    avoidance: Mutex<Option<Avoidance>>,
    last_answer: Mutex<Option<Instant>>,
    last_hedge: Mutex<Option<Instant>>,
    /// Each attempt that is under way here holds a clone.
    attempts: Arc<()>,
}

/// Which gateway is asked first, among those that are not suspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Choice {
    Nearest,
    /// The one with the fewest of this node's requests. A gateway's CPU is what limits a sweep.
    LeastBusy,
    /// The nearest, and no gateway twice at once. Probes would otherwise flood a silent store.
    EachOnce,
}

/// How long one kind of request may be silent before another gateway is asked too.
#[derive(Debug)]
pub(crate) struct HedgeDelay {
    least: Duration,
    /// A moving average of the wait for a first sign of life.
    usual: Mutex<Duration>,
}

/// An attempt reports here whenever part of its answer arrives.
#[derive(Clone, Debug)]
pub(crate) struct Pulse {
    progress: Progress,
    silence: Arc<Mutex<Silence>>,
}

/// The decisions for one request.
struct RequestPolicy<'a> {
    failover: &'a Failover,
    line: &'a [&'a Gateway],
    choice: Choice,
    hedge_delay: &'a HedgeDelay,
    start: Instant,
    /// Whether it has had a turn to go ahead as a hedged request.
    has_hedged: bool,
    backoff: Backoff,
    /// For each gateway of the line, whether its latest reply was a denial.
    denials: Vec<bool>,
}

impl Failover {
    pub(crate) fn new(gateways: Vec<(String, Arc<dyn ObjectStore>)>) -> Failover {
        let gateway = |(name, store)| Gateway {
            name,
            store,
            suspect_until: Mutex::new(None),
            has_overdue: AtomicBool::new(false),
            avoidance: Mutex::new(None),
            last_answer: Mutex::new(None),
            last_hedge: Mutex::new(None),
            attempts: Arc::new(()),
        };
        Failover {
            gateways: gateways.into_iter().map(gateway).collect(),
            reads: HedgeDelay::at_least(Duration::from_millis(300)),
            // A write shows no progress, and waits for several disks.
            writes: HedgeDelay::at_least(Duration::from_millis(750)),
            failovers: AtomicU64::new(0),
            is_denied: AtomicBool::new(false),
            put_denied_at: Mutex::new(None),
            new_suspect: Arc::default(),
            new_overdue: Notify::new(),
            silence: Arc::default(),
        }
    }

    pub(crate) fn failovers(&self) -> u64 {
        self.failovers.load(Ordering::Relaxed)
    }

    pub(crate) fn is_denied(&self) -> bool {
        self.is_denied.load(Ordering::Relaxed)
            || lock(&self.put_denied_at).is_some_and(|at| at.elapsed() < PUT_DENIAL_LIFETIME)
    }

    pub(crate) fn note_put<T>(&self, outcome: &Result<T>) {
        let is_denied = outcome.as_ref().is_err_and(|error| error.to_string().contains(DENIAL));
        *lock(&self.put_denied_at) = is_denied.then(Instant::now);
    }

    pub(crate) fn trusts_any(&self) -> bool {
        self.gateways.iter().any(|gateway| lock(&gateway.suspect_until).is_none())
    }

    /// For how long requests have been made, and no part of an answer has come.
    pub(crate) fn silence(&self) -> Duration {
        lock(&self.silence).since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// `request` may run several times at once, and must be harmless to repeat.
    pub(crate) async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        hedge_delay: &HedgeDelay,
        request: impl Fn(Arc<dyn ObjectStore>, Pulse) -> F,
    ) -> Result<T> {
        self.run_with(Choice::Nearest, hedge_delay, request).await
    }

    pub(crate) async fn run_with<T, F: Future<Output = Result<T>>>(
        &self,
        choice: Choice,
        hedge_delay: &HedgeDelay,
        request: impl Fn(Arc<dyn ObjectStore>, Pulse) -> F,
    ) -> Result<T> {
        let start = Instant::now();
        let waiting = Waiting::begin(&self.silence, start);
        let line = self.line(choice, start);
        let policy = RequestPolicy {
            failover: self,
            line: &line,
            choice,
            hedge_delay,
            start,
            has_hedged: false,
            backoff: THROTTLING_BACKOFF,
            denials: vec![false; line.len()],
        };
        let attempt = |Attempt { endpoint, progress, .. }| {
            let gateway: &Gateway = line[endpoint];
            let pulse = Pulse { progress, silence: Arc::clone(&self.silence) };
            let (reply, counted) =
                (request(Arc::clone(&gateway.store), pulse), Arc::clone(&gateway.attempts));
            async move {
                let (_counted, mut reply) = (counted, std::pin::pin!(reply));
                let reply = loop {
                    match timeout(OVERDUE, &mut reply).await {
                        Ok(reply) => break reply,
                        Err(_) => self.note_overdue(gateway),
                    }
                };
                match reply {
                    Err(error) if errors::meaning(&error) != Meaning::Answer => Err(error),
                    answer => Ok(answer),
                }
            }
        };
        match contrail_failover::run(policy, attempt).await {
            Ok(answer) => {
                waiting.end_with_answer();
                self.is_denied.store(false, Ordering::Relaxed);
                answer
            }
            Err(Failure::Error(denial)) => {
                self.is_denied.store(true, Ordering::Relaxed);
                Err(errors::generic(format!("{DENIAL} ({denial})")))
            }
            Err(Failure::Deadline { last_error }) => Err(unavailable(last_error)),
        }
    }

    /// Waits for a gateway that has an overdue request, and returns it and a sound one.
    pub(crate) async fn next_to_compare(&self) -> (usize, usize) {
        loop {
            let sound = (0..self.gateways.len()).filter(|&index| self.gateways[index].is_sound());
            let mut sound = Vec::from_iter(sound);
            sound.shuffle(&mut rand::rng());
            let has_overdue =
                |&index: &usize| self.gateways[index].has_overdue.swap(false, Ordering::Relaxed);
            if let Some(suspect) = sound.iter().copied().find(has_overdue)
                && let Some(&peer) = sound.iter().find(|&&index| index != suspect)
            {
                return (suspect, peer);
            }
            self.new_overdue.notified().await;
        }
    }

    pub(crate) fn store_of(&self, gateway: usize) -> Arc<dyn ObjectStore> {
        Arc::clone(&self.gateways[gateway].store)
    }

    /// Sends the requests that wait at a slow gateway to another too, and asks it last for a while.
    pub(crate) fn avoid(&self, gateway: usize) {
        let Gateway { name, avoidance, .. } = &self.gateways[gateway];
        tracing::warn!(gateway = name, "passing over a gateway that is slower than its peers");
        self.failovers.fetch_add(1, Ordering::Relaxed);
        let earlier = *lock(avoidance);
        *lock(avoidance) = Some(Avoidance::after(earlier));
        self.new_suspect.notify_waiters();
    }

    fn note_overdue(&self, gateway: &Gateway) {
        gateway.has_overdue.store(true, Ordering::Relaxed);
        self.new_overdue.notify_one();
    }

    /// The order in which to ask: slow gateways late, and suspects last.
    fn line(&self, choice: Choice, now: Instant) -> Vec<&Gateway> {
        let mut line = Vec::with_capacity(self.gateways.len());
        let mut suspects = Vec::new();
        let mut gateways = Vec::from_iter(&self.gateways);
        if choice == Choice::LeastBusy {
            gateways.sort_by_cached_key(|gateway| Arc::strong_count(&gateway.attempts));
        }
        gateways.sort_by_cached_key(|gateway| gateway.is_avoided());
        for gateway in gateways {
            match &mut *lock(&gateway.suspect_until) {
                Some(until) if now < *until || !line.is_empty() => suspects.push(gateway),
                Some(until) => {
                    // This request finds out whether it is back, and the others stay away.
                    *until = now + SUSPICION;
                    line.push(gateway);
                }
                None => line.push(gateway),
            }
        }
        line.append(&mut suspects);
        line
    }

    fn suspect(&self, gateway: &Gateway, reason: &str) {
        self.failovers.fetch_add(1, Ordering::Relaxed);
        if lock(&gateway.suspect_until).replace(Instant::now() + SUSPICION).is_none() {
            tracing::warn!(gateway = gateway.name, reason, "passing over a gateway");
            self.new_suspect.notify_waiters();
        }
    }
}

impl Policy<Error> for RequestPolicy<'_> {
    fn endpoint_count(&self) -> usize {
        self.line.len()
    }

    /// A lone address has many servers behind it, and a second connection may reach another.
    fn attempts_per_endpoint(&self) -> usize {
        if self.line.len() == 1 && self.choice != Choice::EachOnce { 2 } else { 1 }
    }

    fn deadline(&self, running: &[Attempt]) -> Option<Instant> {
        Some(running.iter().filter_map(last_heard).max().unwrap_or(self.start) + STORE_DEADLINE)
    }

    fn hedge_at(&mut self, running: &[Attempt]) -> Option<Instant> {
        let (now, delay) = (Instant::now(), self.hedge_delay.current());
        if running.iter().all(|attempt| self.line[attempt.endpoint].is_avoided())
            && self.line.iter().any(|gateway| gateway.is_sound())
        {
            return Some(now);
        }
        let quiet_since = |attempt: &Attempt| self.line[attempt.endpoint].quiet_since(attempt);
        // Each further attempt is waited for twice as long as the one before.
        let due =
            running.iter().map(quiet_since).max()? + delay * (1 << (running.len() - 1).min(8));
        let mut asked = running.iter().map(|attempt| self.line[attempt.endpoint]);
        match asked.find(|gateway| lock(&gateway.suspect_until).is_none()) {
            Some(trusted) if due <= now && !self.has_hedged => {
                let turn = trusted.claim_hedge(now, delay);
                self.has_hedged = turn == now;
                Some(turn)
            }
            _ => Some(due),
        }
    }

    fn changes(&self) -> Arc<Notify> {
        Arc::clone(&self.failover.new_suspect)
    }

    fn on_error(&mut self, attempt: &Attempt, error: &Error) -> OnError {
        let meaning = errors::meaning(error);
        self.denials[attempt.endpoint] = meaning == Meaning::Denied;
        if meaning == Meaning::Throttled {
            return OnError::RetryAfter(self.backoff.pause());
        }
        self.failover.suspect(self.line[attempt.endpoint], &error.to_string());
        if !self.denials.contains(&false) && self.start.elapsed() >= DENIAL_GRACE {
            return OnError::Fail;
        }
        OnError::RetryAfter(RETRY_PAUSE)
    }

    fn on_success(&mut self, winner: &Attempt, still_running: &[Attempt]) {
        let gateway = self.line[winner.endpoint];
        *lock(&gateway.last_answer) = Some(Instant::now());
        let first_sign =
            winner.progress.arrivals().map_or_else(Instant::now, |arrivals| arrivals.first);
        self.hedge_delay.observe(first_sign - winner.started_at);
        if lock(&gateway.suspect_until).take().is_some() {
            tracing::info!(gateway = gateway.name, "a gateway answers again");
        }
        for loser in still_running {
            if loser.started_at < winner.started_at && loser.endpoint != winner.endpoint {
                self.failover.suspect(self.line[loser.endpoint], "another gateway answered first");
            }
        }
    }
}

impl Gateway {
    fn is_avoided(&self) -> bool {
        lock(&self.avoidance).is_some_and(|avoidance| Instant::now() < avoidance.until)
    }

    fn is_sound(&self) -> bool {
        !self.is_avoided() && lock(&self.suspect_until).is_none()
    }

    fn quiet_since(&self, attempt: &Attempt) -> Instant {
        let own = last_heard(attempt).unwrap_or(attempt.started_at);
        lock(&self.last_answer).map_or(own, |other| other.clamp(own, own + QUEUEING_MAX))
    }

    /// When a request that waits here may go ahead as a hedged request. If that is `now`, it has the turn.
    fn claim_hedge(&self, now: Instant, interval: Duration) -> Instant {
        let mut last_hedge = lock(&self.last_hedge);
        match last_hedge.map(|last| last + interval) {
            Some(next) if next > now => next,
            _ => *last_hedge.insert(now),
        }
    }
}

impl<'a> Waiting<'a> {
    fn begin(silence: &'a Mutex<Silence>, now: Instant) -> Waiting<'a> {
        let mut state = lock(silence);
        state.requests += 1;
        state.since.get_or_insert(now);
        Waiting(silence)
    }

    fn end_with_answer(self) {
        let mut silence = lock(self.0);
        silence.since = (silence.requests > 1).then(Instant::now);
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(self.0).requests -= 1;
    }
}

impl HedgeDelay {
    fn at_least(least: Duration) -> HedgeDelay {
        HedgeDelay { least, usual: Mutex::new(Duration::ZERO) }
    }

    fn current(&self) -> Duration {
        (*lock(&self.usual) * HEDGE_DELAY_FACTOR).clamp(self.least, HEDGE_DELAY_MAX)
    }

    fn observe(&self, wait: Duration) {
        // One long stall says little about the usual wait.
        let wait = wait.min(self.current());
        let mut usual = lock(&self.usual);
        *usual = (*usual * 7 + wait) / 8;
    }
}

impl Pulse {
    pub(crate) fn beat(&self) {
        self.progress.report();
        lock(&self.silence).since = Some(Instant::now());
    }
}

fn last_heard(attempt: &Attempt) -> Option<Instant> {
    attempt.progress.arrivals().map(|arrivals| arrivals.latest)
}

fn unavailable(last_error: Option<Error>) -> Error {
    let seconds = STORE_DEADLINE.as_secs();
    let cause = match &last_error {
        Some(error) if errors::status(error).is_some() => "the store answers with errors",
        _ => "too few storage machines are up, or none of the gateways can be reached",
    };
    let detail =
        last_error.map(|error| format!(" (the last failure: {error})")).unwrap_or_default();
    errors::generic(format!("no gateway completed the request in {seconds} s: {cause}{detail}"))
}

/// Every value locked here is valid at all times, so a panic elsewhere cannot spoil it.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use object_store::memory::InMemory;
    use tokio::time::sleep;

    use super::*;

    #[derive(Clone, Copy)]
    enum Health {
        AnswersIn(u64),
        /// Sends a part every 100 ms, this many times.
        Trickles(u64),
        Dead,
        Paused,
    }
    use Health::*;

    fn gateways(count: usize) -> Failover {
        let gateway = |index: usize| (index.to_string(), Arc::new(InMemory::new()) as _);
        Failover::new((0..count).map(gateway).collect())
    }

    /// One read, on the test's own clock: who answered, the milliseconds taken, who was asked.
    async fn read(failover: &Failover, health: &[Health]) -> (Option<usize>, u128, Vec<usize>) {
        read_with(Choice::Nearest, failover, health).await
    }

    async fn read_with(
        choice: Choice,
        failover: &Failover,
        health: &[Health],
    ) -> (Option<usize>, u128, Vec<usize>) {
        let (start, asked) = (Instant::now(), Mutex::new(Vec::new()));
        let request = |store, pulse: Pulse| {
            let is_asked = |gateway: &Gateway| Arc::ptr_eq(&gateway.store, &store);
            let index = failover.gateways.iter().position(is_asked).unwrap();
            lock(&asked).push(index);
            async move {
                match health[index] {
                    AnswersIn(milliseconds) => sleep(Duration::from_millis(milliseconds)).await,
                    Trickles(parts) => {
                        for _ in 0..parts {
                            sleep(Duration::from_millis(100)).await;
                            pulse.beat();
                        }
                    }
                    Dead => return Err(unavailable(None)),
                    Paused => std::future::pending().await,
                }
                Ok(index)
            }
        };
        let answer = failover.run_with(choice, &failover.reads, request).await;
        (answer.ok(), start.elapsed().as_millis(), asked.into_inner().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_gateway_costs_one_request_a_moment_and_is_used_again_when_it_returns() {
        for (lost, cost) in [(Dead, 0), (Paused, 300)] {
            let failover = gateways(2);
            let (broken, mended) = ([lost, AnswersIn(10)], [AnswersIn(10); 2]);
            assert_eq!(read(&failover, &broken).await, (Some(1), cost + 10, vec![0, 1]));
            assert_eq!(read(&failover, &broken).await, (Some(1), 10, vec![1]));
            sleep(SUSPICION).await;
            let (trial, other) = tokio::join!(read(&failover, &mended), read(&failover, &mended));
            assert_eq!((trial.2, other.2), (vec![0], vec![1]));
            assert_eq!(read(&failover, &mended).await, (Some(0), 10, vec![0]));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn simultaneous_reads_are_spread_over_the_gateways_that_answer() {
        let (failover, health) = (gateways(3), [AnswersIn(10), Paused, AnswersIn(10)]);
        let burst = async || {
            let reads = join_all((0..6).map(|_| read_with(Choice::LeastBusy, &failover, &health)));
            Vec::from_iter(reads.await.into_iter().map(|(.., asked)| asked[0]))
        };
        assert_eq!(burst().await, [0, 1, 2, 0, 1, 2]);
        assert_eq!(burst().await, [0, 2, 0, 2, 0, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_answer_that_keeps_arriving_is_neither_repeated_nor_cut_off() {
        let outcome = read(&gateways(2), &[Trickles(600), AnswersIn(10)]).await;
        assert_eq!(outcome, (Some(0), 60_000, vec![0]));
    }

    /// Does `work` while gateways are compared, whose probes take so many milliseconds.
    async fn comparing<T>(
        failover: &Failover,
        probes: [u64; 2],
        work: impl Future<Output = T>,
    ) -> T {
        let probe = |store, _| async move {
            let index = usize::from(Arc::ptr_eq(&failover.gateways[1].store, &store));
            sleep(Duration::from_millis(probes[index])).await;
            true
        };
        tokio::select! {
            output = work => output,
            () = crate::pace::watch(failover, probe) => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_thin_gateway_is_left_within_half_a_second_and_used_again_later() {
        let (failover, thin) = (gateways(2), [Trickles(600), AnswersIn(10)]);
        let outcome = comparing(&failover, [400, 1], read(&failover, &thin)).await;
        assert_eq!(outcome, (Some(1), 370, vec![0, 1]));
        assert_eq!(read(&failover, &thin).await, (Some(1), 10, vec![1]));
        sleep(SUSPICION * 2).await;
        assert_eq!(read(&failover, &[AnswersIn(10); 2]).await, (Some(0), 10, vec![0]));
    }

    #[tokio::test(start_paused = true)]
    async fn no_gateway_is_left_when_all_are_slow_or_only_the_answer_is_long() {
        for probes in [[400, 100], [1, 1]] {
            let failover = gateways(2);
            let long = read(&failover, &[Trickles(600), AnswersIn(10)]);
            assert_eq!(comparing(&failover, probes, long).await, (Some(0), 60_000, vec![0]));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_everywhere_soon_gets_each_request_only_once() {
        let (failover, slow) = (gateways(2), [AnswersIn(1000); 2]);
        assert_eq!(read(&failover, &slow).await, (Some(0), 1000, vec![0, 1]));
        for _ in 0..10 {
            read(&failover, &slow).await;
        }
        assert_eq!(read(&failover, &slow).await, (Some(0), 1000, vec![0]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_at_a_busy_gateway_is_waited_out_but_a_stuck_request_is_not() {
        let failover = gateways(2);
        let queued =
            (1..=20).map(async |place| read(&failover, &[AnswersIn(100 * place); 2]).await);
        assert!(join_all(queued).await.iter().all(|(.., asked)| *asked == [0]));

        let failover = gateways(2);
        let others = async {
            loop {
                read(&failover, &[AnswersIn(10); 2]).await;
            }
        };
        let stuck = read(&failover, &[Paused, AnswersIn(10)]);
        let outcome = tokio::select! { outcome = stuck => outcome, never = others => never };
        assert_eq!(outcome, (Some(1), QUEUEING_MAX.as_millis() + 310, vec![0, 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_saturated_store_gets_few_second_attempts() {
        let failover = gateways(4);
        let reads = (0..100).map(|place| {
            let failover = &failover;
            async move { read(failover, &[AnswersIn(4000 + 50 * place); 4]).await.2 }
        });
        let hedges = join_all(reads).await.iter().filter(|asked| asked.len() > 1).count();
        assert!(hedges <= 15, "{hedges} of 100 requests were repeated");
    }

    #[tokio::test(start_paused = true)]
    async fn all_requests_follow_a_hedged_request_past_a_paused_gateway() {
        let failover = gateways(2);
        let outcomes = join_all((0..50).map(|_| read(&failover, &[Paused, AnswersIn(10)]))).await;
        assert_eq!(outcomes.iter().map(|outcome| outcome.1).max(), Some(320));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silence_lasts_from_the_last_bytes_for_as_long_as_any_request_waits() {
        let failover = gateways(1);
        let silence_at = async |seconds| {
            sleep(Duration::from_secs(seconds)).await;
            failover.silence().as_millis()
        };
        let (_, _, while_trickling, afterwards) = tokio::join!(
            read(&failover, &[Paused]),
            read(&failover, &[Trickles(20)]),
            silence_at(1),
            silence_at(5)
        );
        assert!(while_trickling <= 100 && afterwards == 3000, "{while_trickling}, {afterwards}");
        read(&failover, &[AnswersIn(10)]).await;
        assert_eq!(silence_at(5).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_nobody_answers_ends_at_the_deadline() {
        for health in [[Paused, Paused], [Dead, Paused], [Dead, Dead]] {
            let (answer, taken, asked) = read(&gateways(2), &health).await;
            assert_eq!((answer, taken), (None, STORE_DEADLINE.as_millis()));
            assert!(asked.len() <= 102, "{} attempts", asked.len());
        }
    }
}
