//! Whether etcd has run without a restart, and so cannot have been given older disks.
//!
//! Neither the term nor the revision shows that, since an etcd that went back soon reaches both again.
//! But a stream ends with the process that serves it. So one idle stream is held to each member. It
//! watches no key, and its connection of its own outlasts elections and pauses.
//!
//! Ended streams show only that members *may* have restarted, and not when: a node that wakes from a pause sees
//! all of them end at once. A member is known to be down only from the end of its stream until the last attempt
//! to open another that failed.

use std::time::Duration;

use etcd_client::{Client, ConnectOptions, WatchOptions, WatchStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Etcd;

/// A member shows that it is alive by beginning to watch this key, which nobody writes.
const PROBED_KEY: &str = "/contrail/continuity";
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
/// It doubles with each attempt that fails.
const FIRST_REOPENING_PAUSE: Duration = Duration::from_millis(25);
const REOPENING_PAUSE_MAX: Duration = Duration::from_millis(500);
/// Keeps an idle connection through firewalls, and ends one whose machine was reset.
const TCP_KEEPALIVE: Duration = Duration::from_secs(30);

/// The streams end when this is dropped.
#[derive(Debug)]
pub struct Continuity {
    streams: watch::Sender<Vec<StreamState>>,
    probes: watch::Sender<()>,
    _tasks: JoinSet<()>,
}

#[derive(Clone, Copy, Debug, Default)]
struct StreamState {
    was_tried: bool,
    /// `None` while the member has no stream.
    opened_at: Option<Instant>,
    /// When the latest probe that the member answered was sent.
    alive_at: Option<Instant>,
    /// When the latest stream that was open ended.
    ended_at: Option<Instant>,
    /// When the latest attempt to open one that failed began.
    failed_at: Option<Instant>,
}

/// Holds the stream to one member.
struct StreamKeeper {
    endpoint: String,
    options: ConnectOptions,
    index: usize,
    streams: watch::Sender<Vec<StreamState>>,
    probes: watch::Receiver<()>,
}

impl Continuity {
    /// Returns once most members have a stream, or each has been tried.
    pub async fn follow(etcd: &Etcd) -> Continuity {
        let streams = watch::Sender::new(vec![StreamState::default(); etcd.endpoints.len()]);
        let (probes, mut tasks) = (watch::Sender::new(()), JoinSet::new());
        for (index, endpoint) in etcd.endpoints.iter().cloned().enumerate() {
            let options = ConnectOptions::clone(&etcd.options).with_tcp_keepalive(TCP_KEEPALIVE);
            let (streams, probes) = (streams.clone(), probes.subscribe());
            tasks.spawn(StreamKeeper { endpoint, options, index, streams, probes }.run());
        }
        let continuity = Continuity { streams, probes, _tasks: tasks };
        let is_settled = |streams: &[StreamState]| {
            most(streams, |it| it.opened_at.is_some()) || streams.iter().all(|it| it.was_tried)
        };
        continuity.until(is_settled).await;
        continuity
    }

    /// Whether so many streams have ended that etcd may have restarted. It asks nobody.
    pub fn was_broken_since(&self, moment: Instant) -> bool {
        !most(&self.streams.borrow(), |stream| stream.ended_at < Some(moment))
    }

    /// The latest moment at which most members were down, or out of this node's reach, together.
    pub fn last_outage(&self) -> Option<Instant> {
        last_outage(&self.streams.borrow())
    }

    /// When a member whose stream had ended was last reached again. It may have restarted or rejoined.
    pub fn last_return(&self) -> Option<Instant> {
        self.streams.borrow().iter().filter_map(|it| it.ended_at.and(it.opened_at)).max()
    }

    /// Returns once most members have shown that they ran from `moment` until this call. Each committed
    /// write is then still on one of them. The caller bounds the time.
    pub async fn until_shown_since(&self, moment: Instant) {
        let now = Instant::now();
        self.probes.send_replace(());
        let has_run = |stream: &StreamState| {
            stream.opened_at.is_some_and(|at| at <= moment) && stream.alive_at >= Some(now)
        };
        self.until(|streams| most(streams, has_run)).await;
    }

    async fn until(&self, holds: impl Fn(&[StreamState]) -> bool) {
        let mut streams = self.streams.subscribe();
        streams.wait_for(|streams| holds(streams)).await.expect("this holds a sender");
    }
}

impl StreamKeeper {
    async fn run(mut self) {
        let mut pause = REOPENING_PAUSE_MAX;
        loop {
            let began = Instant::now();
            if let Err(error) = self.hold().await {
                tracing::debug!(%error, member = self.endpoint, "no stream to a member of etcd");
            }
            self.update(|stream| {
                stream.was_tried = true;
                match stream.opened_at.take() {
                    Some(_) => {
                        (stream.ended_at, pause) = (Some(Instant::now()), FIRST_REOPENING_PAUSE)
                    }
                    None => stream.failed_at = Some(began),
                }
            });
            sleep(pause).await;
            pause = REOPENING_PAUSE_MAX.min(pause * 2);
        }
    }

    /// Returns when the stream has ended.
    async fn hold(&mut self) -> Result<(), etcd_client::Error> {
        let (mut probe, mut sent_at) = (1, Instant::now());
        let opening = timeout(OPENING_TIMEOUT, self.open(probe)).await;
        let mut stream = opening.map_err(std::io::Error::from)??;
        self.update(|it| (it.was_tried, it.opened_at) = (true, Some(Instant::now())));
        loop {
            tokio::select! {
                Ok(()) = self.probes.changed() => {
                    (probe, sent_at) = (probe + 1, Instant::now());
                    stream.watch(PROBED_KEY, Some(numbered(probe))).await?;
                }
                reply = stream.message() => {
                    let Some(reply) = reply? else { return Ok(()) };
                    if reply.watch_id() == probe {
                        self.update(|stream| stream.alive_at = Some(sent_at));
                    }
                    if reply.created() {
                        stream.cancel(reply.watch_id()).await?;
                    }
                }
            }
        }
    }

    async fn open(&self, probe: i64) -> Result<WatchStream, etcd_client::Error> {
        let mut client = Client::connect([&self.endpoint], Some(self.options.clone())).await?;
        client.watch(PROBED_KEY, Some(numbered(probe))).await
    }

    fn update(&self, change: impl FnOnce(&mut StreamState)) {
        self.streams.send_modify(|streams| change(&mut streams[self.index]));
    }
}

fn numbered(probe: i64) -> WatchOptions {
    WatchOptions::new().with_watch_id(probe)
}

fn last_outage(streams: &[StreamState]) -> Option<Instant> {
    if let [lone] = streams {
        return lone.ended_at;
    }
    let was_down_at = |moment: Instant, stream: &StreamState| {
        stream.ended_at.is_some_and(|at| at <= moment) && stream.failed_at >= Some(moment)
    };
    let ends = streams.iter().filter_map(|stream| stream.ended_at);
    ends.filter(|&moment| most(streams, |stream| was_down_at(moment, stream))).max()
}

fn most(streams: &[StreamState], holds: impl Fn(&StreamState) -> bool) -> bool {
    2 * streams.iter().filter(|stream| holds(stream)).count() > streams.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member has the second in which its stream ended, and that of the last attempt that failed.
    fn outage(members: &[(Option<u64>, Option<u64>)]) -> Option<u64> {
        let start = Instant::now();
        let at = |second: Option<u64>| second.map(|second| start + Duration::from_secs(second));
        let stream = |&(ended, failed)| StreamState {
            ended_at: at(ended),
            failed_at: at(failed),
            ..StreamState::default()
        };
        let streams = Vec::from_iter(members.iter().map(stream));
        last_outage(&streams).map(|moment| (moment - start).as_secs())
    }

    #[test]
    fn an_outage_needs_most_members_to_be_down_at_one_moment() {
        let (sound, woken) = ((None, None), (Some(5), None));
        assert_eq!(outage(&[(Some(1), Some(4)), (Some(3), Some(6)), sound]), Some(3));
        assert_eq!(outage(&[(Some(1), Some(2)), (Some(3), Some(4)), (Some(5), Some(6))]), None);
        assert_eq!(outage(&[woken, woken, woken]), None);
        assert_eq!(outage(&[woken, (Some(4), Some(9)), (Some(5), Some(0))]), None);
        assert_eq!(outage(&[woken]), Some(5));
    }
}
