//! Whether etcd has run without a restart, and so cannot have been given older disks.
//!
//! Neither the term nor the revision shows that, since an etcd that went back soon reaches both again.
//! But a stream ends with the process that serves it. So one idle stream is held to each member. It
//! watches no key, and its connection of its own outlasts elections and pauses.

use std::time::Duration;

use etcd_client::{Client, ConnectOptions, WatchOptions, WatchStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Etcd;

/// A member shows that it is alive by beginning to watch this key, which nobody writes.
const PROBED_KEY: &str = "/contrail/continuity";
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
const REOPENING_PAUSE: Duration = Duration::from_millis(500);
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
        loop {
            if let Err(error) = self.hold().await {
                tracing::debug!(%error, member = self.endpoint, "no stream to a member of etcd");
            }
            self.update(|stream| {
                stream.was_tried = true;
                if stream.opened_at.take().is_some() {
                    stream.ended_at = Some(Instant::now());
                }
            });
            sleep(REOPENING_PAUSE).await;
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

fn most(streams: &[StreamState], holds: impl Fn(&StreamState) -> bool) -> bool {
    2 * streams.iter().filter(|stream| holds(stream)).count() > streams.len()
}
