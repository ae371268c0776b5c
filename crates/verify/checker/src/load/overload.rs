//! Offers the same cold query at the rate that the cluster can take, and then at three times that.
//! Last come bursts, in which many reach an idle cluster at the same moment.

use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use tokio::time::{sleep, timeout};

use super::http::Client;
use super::{SETTLE_LIMIT, Saved, Scene, querier, results, uploader};
use crate::corpus::Corpus;
use crate::history::{Reply, Submission};

/// The names of the clients of each phase.
const SATURATION: &str = "saturation";
pub(crate) const FULL_LOAD: &str = "full-load";
pub(crate) const TRIPLE_LOAD: &str = "triple-load";
pub(crate) const BURST: &str = "burst";
/// Enough that no user's share is what limits the load.
const USERS: usize = 16;
/// To find the cluster's capacity, a query is offered this often.
const SATURATING_GAP: Duration = Duration::from_millis(20);
/// The two loads take turns, so that a machine whose speed drifts favours neither.
const ROUNDS: usize = 2;
/// Long enough for the nodes to forget an overload, so that each burst is a first one.
const QUIET_BEFORE_BURST: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Bench<'a> {
    scene: &'a Scene,
    users: Vec<Client>,
    /// Recordings that no accepted query has touched.
    cold: Mutex<Vec<Saved>>,
}

/// Each of five phases lasts until `queries` have been accepted, and each burst offers as many.
pub async fn overload(folder: &Path, client_file: &Path, queries: usize) -> Result<()> {
    let scene = &Scene::new(Corpus::read(folder)?);
    let administrator = &Client::administrator("administrator", client_file, folder)?;
    let users = (0..USERS).map(|index| administrator.new_user(format!("overloader-{index}")));
    let users = timeout(SETTLE_LIMIT, futures::future::try_join_all(users)).await??;
    let uploads = stream::iter(0..queries * (1 + 3 * ROUNDS)).map(async |_| {
        let saved = timeout(SETTLE_LIMIT, uploader::upload(administrator, scene, 0)).await??;
        saved.context("an upload was refused")
    });
    let cold = uploads.buffer_unordered(std::thread::available_parallelism()?.get().div_ceil(2));
    let bench = Bench { scene, users, cold: Mutex::new(cold.try_collect().await?) };

    let gap = bench.phase(SATURATION, queries, SATURATING_GAP).await? / queries as u32;
    eprintln!("the cluster answers a query every {gap:.2?}");
    for _ in 0..ROUNDS {
        bench.phase(FULL_LOAD, queries, gap).await?;
        bench.phase(TRIPLE_LOAD, queries, gap / 3).await?;
    }
    for _ in 0..ROUNDS {
        sleep(QUIET_BEFORE_BURST).await;
        let offers = (0..queries).map(|_| bench.offer(BURST, &bench.cold));
        timeout(SETTLE_LIMIT, join_all(offers)).await.context("a burst is not answered")?;
    }
    super::audit(folder, client_file).await
}

impl Bench<'_> {
    /// Arrivals are random, and wait for nothing. Returns how long it took to answer them.
    async fn phase(&self, name: &str, queries: usize, mean_gap: Duration) -> Result<Duration> {
        let started = Instant::now();
        let cold = &Mutex::new(self.cold.lock().unwrap().drain(..queries).collect::<Vec<_>>());
        let arrivals = stream::repeat(())
            .then(|()| sleep(mean_gap.mul_f64(-(1.0 - rand::random::<f64>()).ln())))
            .map(|()| self.offer(name, cold));
        let answers =
            arrivals.buffer_unordered(usize::MAX).filter(|&answered| async move { answered });
        let mut answers = std::pin::pin!(answers);
        for _ in 0..queries {
            timeout(SETTLE_LIMIT, answers.next()).await.context("no more queries are answered")?;
        }
        Ok(started.elapsed())
    }

    async fn offer(&self, name: &str, cold: &Mutex<Vec<Saved>>) -> bool {
        let Some(saved) = cold.lock().unwrap().pop() else { return false };
        let client = self.users[rand::random_range(0..USERS)].renamed(name.into());
        let recording = saved.recording.clone();
        let submission = Submission::fresh(recording, saved.run, 0, false);
        let (reply, _) =
            client.insist(&querier::submit_call(&self.scene.corpus, &submission)).await;
        let Reply::Query(status) = reply else {
            cold.lock().unwrap().push(saved);
            return false;
        };
        results::follow(&client, &status.id, |_| {}).await;
        true
    }
}
