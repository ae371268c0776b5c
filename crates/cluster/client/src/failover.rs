//! Choosing a node, and choosing another: the client's policies for [`contrail_failover`].

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode};
use contrail_failover::{Attempt, Backoff, Failure, OnError, Policy};
use contrail_settings::ClientSettings;
use futures::FutureExt;
use futures::future::{OptionFuture, select_ok};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::connections::{CONNECT_TIMEOUT, Connections};

/// How long a request is retried, unless [`Client::with_retry_timeout`] says otherwise.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a node that answers pings may take over an ordinary request.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// A request that outlasts so many nodes may be what stops them.
const FRESH_STARTS_MAX: u32 = 10;
const BULK_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(300);
/// Each node's head start over the next in the race of health checks.
const RACE_STAGGER: Duration = Duration::from_millis(50);
/// Whenever a node has kept its client waiting this long, it must win a race to keep that client.
const SILENCE_BEFORE_RACE: Duration = Duration::from_millis(100);
/// Its head start there. That doubles each time a request moves, so that one which needs long on a
/// congested link is not begun again for ever.
const FIRST_HEAD_START: Duration = Duration::from_millis(200);
const HEAD_START_DOUBLINGS_MAX: u32 = 5;
const RACE_ENTRANTS_MAX: usize = 16;
/// A request is not taken to a further node while this many that it was sent to stay silent.
/// It may be what stopped them.
const SILENCED_NODES_MAX: usize = 2;
const RETRY_BACKOFF: Backoff =
    Backoff { next: Duration::from_millis(10), max: Duration::from_millis(500) };
/// To send a larger body again costs a thin link much.
const LARGE_BODY_BYTES: usize = 256 << 10;
/// Health checks get lost on a full link. So such a request stays with a node that loses races for as long
/// as it had been under way, up to this.
const LOSING_STREAK_MAX: Duration = Duration::from_secs(5);
/// A refused body takes up the link until the refusal arrives. Once it has been refused so often, it
/// pauses so many times as long, and leaves the link to those that were let in.
const FREE_REFUSALS: u32 = 3;
const PAUSE_PER_REFUSAL: u32 = 20;
const REFUSAL_PAUSE_MAX: Duration = Duration::from_secs(8);
/// A later refusal has waited for the store.
const REFUSAL_TIME_MAX: Duration = Duration::from_secs(2);

/// Cheap to clone. Clones share connections and the choice of node.
#[derive(Clone, Debug)]
pub struct Client {
    connections: Arc<Connections>,
    chosen: Arc<Mutex<Choice>>,
    retry_timeout: Duration,
    /// How often a request's time for retries may begin anew.
    fresh_starts: u32,
}

/// One node, for building a request to it.
#[derive(Clone, Debug)]
pub struct Node {
    url: String,
    connections: Arc<Connections>,
}

#[derive(Clone, Copy, Debug)]
enum Choice {
    Working(usize),
    /// The next race begins with this node.
    Open(usize),
}

/// The races that one request, or one answer's stream, holds against its node.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// How often it has left a node for a readier one.
    moves: u32,
    /// Since the last race. The short waits for the pieces of a stream add up.
    waited: Duration,
    race: Option<AbortOnDropHandle<Result<usize, String>>>,
    is_stream: bool,
    /// When the attempt began, if it has a large body.
    sending_since: Option<Instant>,
    /// Since when its node has lost every race.
    losing_since: Option<Instant>,
}

/// Where one request has been.
#[derive(Default)]
struct Itinerary {
    watch: Watch,
    /// The nodes that took the request and gave no answer, the latest last.
    silenced: Vec<usize>,
    refusals: u32,
}

struct FailedAttempt {
    error: Error,
    /// The next attempt has a better node or a new token, so there is nothing to wait for.
    has_remedy: bool,
    least_pause: Duration,
}

/// Repeats a request, one attempt at a time. Each goes to the node that is chosen by then.
struct RetryPolicy {
    deadline: Instant,
    backoff: Backoff,
    retry_timeout: Duration,
    fresh_starts: u32,
}

/// Asks one node after another whether it is ready.
struct RacePolicy {
    entrants: usize,
    head_start: Duration,
}

impl Client {
    /// Connections are made when first used.
    pub fn new(settings: &ClientSettings) -> Result<Client, Error> {
        Connections::new(settings, None).map(Client::over)
    }

    /// Like [`Client::new`], for the `settings` of `file`. Whenever its token is refused or no node
    /// can be reached, it takes the token, the authority and the nodes that the file then has.
    pub fn following(file: &Path, settings: &ClientSettings) -> Result<Client, Error> {
        Connections::new(settings, Some(file.into())).map(Client::over)
    }

    fn over(connections: Connections) -> Client {
        let (connections, chosen) = (Arc::new(connections), Arc::new(Mutex::new(Choice::Open(0))));
        Client { connections, chosen, retry_timeout: RETRY_TIMEOUT, fresh_starts: 0 }
    }

    fn node(&self, index: usize) -> Node {
        Node { url: self.connections.url(index), connections: self.connections.clone() }
    }

    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Client {
        Client { retry_timeout, ..self }
    }

    /// For a request that a node may work on for minutes. That work takes none of its time for retries.
    pub(crate) fn for_long_request(&self) -> Client {
        Client { fresh_starts: FRESH_STARTS_MAX, ..self.clone() }
    }

    /// A client that starts at another node, so that parallel transfers do not all use one.
    pub fn spread(&self, lane: usize) -> Client {
        let chosen = Arc::new(Mutex::new(Choice::Open(lane % self.connections.node_count())));
        Client { chosen, ..self.clone() }
    }

    /// Sends the request that `build` makes until a node answers, and parses the answer.
    pub async fn json<T: DeserializeOwned>(
        &self,
        build: impl Fn(&Node) -> RequestBuilder,
    ) -> Result<T, Error> {
        self.exchange(build, Response::json).await
    }

    /// Like [`Client::json`], with `read` for the body. A failure of `read` is retried too.
    pub async fn exchange<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        build: impl Fn(&Node) -> RequestBuilder,
        read: impl Fn(Response) -> F,
    ) -> Result<T, Error> {
        Ok(self.exchange_at(build, read).await?.0)
    }

    /// Also says which node answered.
    pub(crate) async fn exchange_at<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        build: impl Fn(&Node) -> RequestBuilder,
        read: impl Fn(Response) -> F,
    ) -> Result<(T, usize), Error> {
        let policy = self.retry_policy();
        let itinerary = Mutex::default();
        let request =
            |_| async { self.exchange_once(&build, &read, &mut *itinerary.lock().await).await };
        contrail_failover::run(policy, request).await.map_err(|failure| last_error(failure).error)
    }

    async fn exchange_once<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        build: &impl Fn(&Node) -> RequestBuilder,
        read: &impl Fn(Response) -> F,
        Itinerary { watch, silenced, refusals }: &mut Itinerary,
    ) -> Result<(T, usize), FailedAttempt> {
        let generation = self.connections.generation();
        let unreachable = |problem| self.unreachable(generation, problem);
        let chosen = match silenced.last_chunk::<SILENCED_NODES_MAX>() {
            Some(latest) => self.choose_unless_stopped(latest).await,
            None => self.choose().await,
        };
        let index = chosen.map_err(unreachable)?;
        watch.begin_anew();
        let (moves_before, was_answered) = (watch.moves, AtomicBool::new(false));
        let request = build(&self.node(index));
        watch.sending_since = has_large_body(&request).then(Instant::now);
        let attempt = attempt(request, read, &was_answered);
        let error = match self.unless_overtaken(index, watch, attempt).await {
            Ok(value) => return Ok((value, index)),
            Err(error) => error,
        };
        silenced.retain(|&node| node != index);
        let was_answered = was_answered.into_inner();
        silenced.extend((!was_answered).then_some(index));
        *refusals += u32::from(was_answered);
        let wasted = watch.sending_since.map(|since| since.elapsed());
        let wasted = wasted
            .filter(|&time| was_answered && time < REFUSAL_TIME_MAX && *refusals > FREE_REFUSALS);
        let least_pause = REFUSAL_PAUSE_MAX.min(wasted.unwrap_or_default() * PAUSE_PER_REFUSAL);
        let has_remedy = match error {
            // Finding a better node is no failure, so the first few moves are free.
            _ if watch.moves > moves_before && watch.moves <= HEAD_START_DOUBLINGS_MAX => true,
            Error::Unreachable(problem) => {
                self.abandon(index).await;
                return Err(FailedAttempt { least_pause, ..unreachable(problem) });
            }
            Error::Api(ApiError { code: ErrorCode::Unauthenticated, .. }) => {
                self.connections.renew(generation)
            }
            _ => false,
        };
        Err(FailedAttempt { error, has_remedy, least_pause })
    }

    /// Returns once a node has said that it is ready. The next request then goes there with no race.
    pub(crate) async fn find_node(&self) -> Result<(), Error> {
        let search = |_| async {
            let generation = self.connections.generation();
            self.choose().await.map(drop).map_err(|problem| self.unreachable(generation, problem))
        };
        let found = contrail_failover::run(self.retry_policy(), search).await;
        found.map_err(|failure| last_error(failure).error)
    }

    fn retry_policy(&self) -> RetryPolicy {
        RetryPolicy::new(self.retry_timeout, self.fresh_starts)
    }

    fn unreachable(&self, generation: u64, problem: String) -> FailedAttempt {
        // Only the file may know yet of the nodes' new authority, or of their new addresses.
        self.connections.renew(generation);
        FailedAttempt {
            error: Error::Unreachable(problem),
            has_remedy: false,
            least_pause: Duration::ZERO,
        }
    }

    pub(crate) fn retry_timeout(&self) -> Duration {
        self.retry_timeout
    }

    /// Waits for a call to a node, unless another node turns out readier and is chosen in its place.
    ///
    /// No timeout could tell a paused node from a long request or a distant cluster, but a race of
    /// health checks can. A node that knows itself to be degraded loses that race on purpose.
    pub(crate) async fn unless_overtaken<T>(
        &self,
        index: usize,
        watch: &mut Watch,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if self.connections.node_count() == 1 {
            return call.await;
        }
        let (mut call, mut since) = (pin!(call), Instant::now());
        let winner = loop {
            let due = since + SILENCE_BEFORE_RACE.saturating_sub(watch.waited);
            // The call comes last, or an answer that trickles in would never be left.
            tokio::select! {
                biased;
                Some(winner) = OptionFuture::from(watch.race.as_mut()) => {
                    (watch.race, watch.waited, since) = (None, Duration::ZERO, Instant::now());
                    if let Ok(Ok(winner)) = winner && watch.leaves_node(winner != index) {
                        if !watch.is_stream && let Some(outcome) = call.as_mut().now_or_never() {
                            return outcome;
                        }
                        break winner;
                    }
                }
                () = sleep_until(due), if watch.race.is_none() => {
                    let (client, is_stream) = (self.clone(), watch.is_stream);
                    let head_start =
                        FIRST_HEAD_START * (1 << HEAD_START_DOUBLINGS_MAX.min(watch.moves));
                    let race = async move { client.race(index, head_start, is_stream).await };
                    watch.race = Some(AbortOnDropHandle::new(tokio::spawn(race)));
                }
                outcome = &mut call => {
                    watch.waited += since.elapsed();
                    return outcome;
                }
            }
        };
        watch.moves += 1;
        *self.chosen.lock().await = Choice::Working(winner);
        Err(Error::Unreachable("another node answered first".into()))
    }

    /// Makes the next request look for another node, unless one has been chosen already.
    pub(crate) async fn abandon(&self, index: usize) {
        let mut chosen = self.chosen.lock().await;
        if matches!(*chosen, Choice::Working(current) if current == index) {
            *chosen = Choice::Open(index + 1);
        }
    }

    async fn choose_unless_stopped(&self, silenced: &[usize]) -> Result<usize, String> {
        let check = |&index: &usize| {
            let request = self.node(index).stream("/healthz").timeout(CONNECT_TIMEOUT);
            async { request.send().await?.error_for_status() }.boxed()
        };
        if select_ok(silenced.iter().map(check)).await.is_ok() {
            return self.choose().await;
        }
        let urls: Vec<String> = silenced.iter().map(|&index| self.node(index).url).collect();
        Err(format!(
            "{} stopped answering while they had this request, so it is sent to no other node",
            urls.join(" and ")
        ))
    }

    async fn choose(&self) -> Result<usize, String> {
        let mut chosen = self.chosen.lock().await;
        let first = match *chosen {
            Choice::Working(index) => return Ok(index),
            Choice::Open(first) => first,
        };
        *chosen = Choice::Open(first + self.connections.node_count().min(RACE_ENTRANTS_MAX));
        let index = self.race(first, RACE_STAGGER, false).await?;
        *chosen = Choice::Working(index);
        Ok(index)
    }

    /// Which node is the first to say that it is ready, of those from `first` on.
    ///
    /// A race `beside_stream` takes the other connection. Behind the stream's bytes, the node in use
    /// would lose whenever the thin link is the client's own.
    async fn race(
        &self,
        first: usize,
        head_start: Duration,
        beside_stream: bool,
    ) -> Result<usize, String> {
        let node_count = self.connections.node_count();
        let check = |attempt: Attempt| {
            let index = (first + attempt.endpoint) % node_count;
            let request = match beside_stream {
                true => self.node(index).bulk(Method::GET, "/readyz"),
                false => self.node(index).stream("/readyz"),
            };
            async move { check_readiness(request).await.map(|()| index) }
        };
        let policy = RacePolicy { entrants: node_count.min(RACE_ENTRANTS_MAX), head_start };
        contrail_failover::run(policy, check).await.map_err(last_error)
    }
}

impl Watch {
    pub(crate) fn of_stream() -> Watch {
        Watch { is_stream: true, ..Watch::default() }
    }

    /// For a new connection, to which the last race says nothing.
    pub(crate) fn begin_anew(&mut self) {
        (self.waited, self.race, self.losing_since) = (Duration::ZERO, None, None);
    }

    fn leaves_node(&mut self, has_lost_race: bool) -> bool {
        let now = Instant::now();
        self.losing_since = has_lost_race.then(|| self.losing_since.unwrap_or(now));
        self.losing_since.is_some_and(|since| {
            let invested = since - self.sending_since.unwrap_or(since);
            now - since >= invested.min(LOSING_STREAK_MAX)
        })
    }
}

impl RetryPolicy {
    fn new(retry_timeout: Duration, fresh_starts: u32) -> RetryPolicy {
        let deadline = Instant::now() + retry_timeout;
        RetryPolicy { deadline, backoff: RETRY_BACKOFF, retry_timeout, fresh_starts }
    }
}

impl Policy<FailedAttempt> for RetryPolicy {
    fn endpoint_count(&self) -> usize {
        1
    }

    /// An attempt has a timeout of its own, and is never cut short.
    fn deadline(&self, _: &[Attempt]) -> Option<Instant> {
        None
    }

    fn hedge_at(&mut self, _: &[Attempt]) -> Option<Instant> {
        None
    }

    fn on_error(&mut self, attempt: &Attempt, failed: &FailedAttempt) -> OnError {
        if self.fresh_starts > 0 && attempt.started_at.elapsed() > ATTEMPT_TIMEOUT {
            *self = RetryPolicy::new(self.retry_timeout, self.fresh_starts - 1);
        }
        if failed.has_remedy {
            return OnError::RetryAfter(Duration::ZERO);
        }
        let pause = self.backoff.pause();
        match failed.error {
            Error::Unreachable(_) if Instant::now() + pause < self.deadline => OnError::RetryAfter(
                pause.max(failed.least_pause).min(self.deadline - Instant::now()),
            ),
            _ => OnError::Fail,
        }
    }
}

impl Policy<String> for RacePolicy {
    fn endpoint_count(&self) -> usize {
        self.entrants
    }

    fn deadline(&self, _: &[Attempt]) -> Option<Instant> {
        None
    }

    fn hedge_at(&mut self, running: &[Attempt]) -> Option<Instant> {
        let latest = running.last()?;
        Some(latest.started_at + if latest.number == 0 { self.head_start } else { RACE_STAGGER })
    }

    fn on_error(&mut self, _: &Attempt, _: &String) -> OnError {
        OnError::Exclude
    }
}

impl Node {
    /// A request with a small body and a small answer.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.connections
            .prompt()
            .request(method, format!("{}{path}", self.url))
            .timeout(ATTEMPT_TIMEOUT)
    }

    /// A request that moves megabytes, on a connection of its own.
    pub fn bulk(&self, method: Method, path: &str) -> RequestBuilder {
        self.connections
            .bulk()
            .request(method, format!("{}{path}", self.url))
            .timeout(BULK_ATTEMPT_TIMEOUT)
    }

    /// Like [`Node::stream`], on a connection that a late ping does not end.
    pub(crate) fn thin_stream(&self, path: &str) -> RequestBuilder {
        self.connections.thin().get(format!("{}{path}", self.url))
    }

    /// A `GET` whose body may take any time.
    pub fn stream(&self, path: &str) -> RequestBuilder {
        self.connections.prompt().get(format!("{}{path}", self.url))
    }
}

/// A node whose etcd is full is no worse than any other. It serves what it can, and says why it
/// refuses the rest.
async fn check_readiness(request: RequestBuilder) -> Result<(), String> {
    let response = request.timeout(CONNECT_TIMEOUT).send().await.map_err(describe)?;
    match response.status() {
        StatusCode::OK | StatusCode::INSUFFICIENT_STORAGE => Ok(()),
        _ => response.error_for_status().map(drop).map_err(describe),
    }
}

fn has_large_body(request: &RequestBuilder) -> bool {
    let bytes = || Some(request.try_clone()?.build().ok()?.body()?.as_bytes()?.len());
    bytes() > Some(LARGE_BODY_BYTES)
}

fn last_error<E>(failure: Failure<E>) -> E {
    match failure {
        Failure::Error(error) => error,
        Failure::Deadline { .. } => unreachable!("the client's policies set no deadline"),
    }
}

/// A refused connection counts as an answer, since the request reached nobody.
async fn attempt<T, F: Future<Output = reqwest::Result<T>>>(
    request: RequestBuilder,
    read: impl Fn(Response) -> F,
    was_answered: &AtomicBool,
) -> Result<T, Error> {
    let unreachable = |error| Error::Unreachable(describe(error));
    let response = request.send().await;
    was_answered.store(response.as_ref().err().is_none_or(reqwest::Error::is_connect), Relaxed);
    let response = response.map_err(unreachable)?;
    let status = response.status();
    if status.is_success() {
        return read(response).await.map_err(unreachable);
    }
    match timeout(ATTEMPT_TIMEOUT, response.json::<ApiError>()).await {
        Ok(Ok(error)) if error.code == ErrorCode::Unavailable => {
            Err(Error::Unreachable(error.message))
        }
        Ok(Ok(error)) => Err(Error::Api(error)),
        _ => Err(Error::Unreachable(format!("a node answered {status} without a reason"))),
    }
}

/// The error with its causes, which is where "connection refused" and the like are.
pub(crate) fn describe(error: reqwest::Error) -> String {
    let chain = std::iter::successors(Some(&error as &dyn std::error::Error), |link| link.source());
    chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_request_outlasts_nodes_that_die_after_minutes_of_work() {
        let attempts = async |seconds_of_work: u64| {
            let mut count = 0;
            let die = |_| {
                count += 1;
                sleep(Duration::from_secs(seconds_of_work)).map(|()| {
                    let error = Error::Unreachable("the node has died".into());
                    Err::<(), _>(FailedAttempt {
                        error,
                        has_remedy: false,
                        least_pause: Duration::ZERO,
                    })
                })
            };
            _ = contrail_failover::run(RetryPolicy::new(RETRY_TIMEOUT, FRESH_STARTS_MAX), die)
                .await;
            count
        };
        assert_eq!(attempts(300).await, FRESH_STARTS_MAX + 1);
        assert_eq!(attempts(16).await, 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_is_half_sent_leaves_only_a_node_that_keeps_losing() {
        let mut watch = Watch { sending_since: Some(Instant::now()), ..Watch::default() };
        for (has_lost_race, leaves) in [(true, false), (false, false), (true, false), (true, true)]
        {
            sleep(LOSING_STREAK_MAX).await;
            assert_eq!(watch.leaves_node(has_lost_race), leaves);
        }
        assert!(Watch::default().leaves_node(true));
    }
}
