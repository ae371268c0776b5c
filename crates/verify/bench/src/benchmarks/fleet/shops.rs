//! Small live services, each with a user of its own. They echo their requests, so every answer is known beforehand.

use std::path::Path;
use std::process::Stdio;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use contrail_api::{SavedRecording, unix_nanoseconds};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Child;
use tokio::time::sleep;

use crate::cluster::Cluster;

pub(super) const REQUEST_BYTES: u64 = 256;

/// Dropping it kills its recorder.
pub(super) struct Shop {
    pub(super) name: String,
    /// When each request had been answered, in nanoseconds since 1970.
    answered: Mutex<Vec<u64>>,
    connection: tokio::sync::Mutex<TcpStream>,
    recorder: tokio::sync::Mutex<Child>,
    folder: TempDir,
}

impl Shop {
    pub(super) async fn start(cluster: &Cluster, number: usize, scratch: &Path) -> Result<Shop> {
        let (name, folder) = (format!("shop-{number}"), tempfile::tempdir_in(scratch)?);
        let [elf, login, log] = ["echo.elf", "client.toml", "log"].map(|it| folder.path().join(it));
        std::fs::write(&elf, contrail_testkit::echo_elf(REQUEST_BYTES as u32))?;
        contrail_settings::write(&login, &cluster.settings_of(name.clone()).await?)?;
        let call = cluster.call().arg("record").arg(elf).args(["--listen=127.0.0.1:0", "--upload"]);
        let call = call.arg(&name).arg("--cluster").arg(login).arg("--spool").arg(folder.path());
        let stderr = std::fs::File::create(&log)?;
        let recorder = call.with(|it| it.stdin(Stdio::null()).stdout(Stdio::null()).stderr(stderr));
        let recorder = recorder.spawn()?.into();
        let look = || async {
            let said = std::fs::read_to_string(&log)?;
            let mut words =
                said.lines().filter(|_| said.contains('\n')).flat_map(str::split_whitespace);
            Ok(words
                .find_map(|word| word.trim_end_matches('.').parse::<std::net::SocketAddr>().ok()))
        };
        let address = cluster.wait_for(&format!("{name} does not listen"), look).await?;
        let connection = TcpStream::connect(address).await?.into();
        Ok(Shop { name, answered: Mutex::default(), connection, recorder, folder })
    }

    /// It is in one request, and in its reply.
    pub(super) fn word(&self, request: u64) -> String {
        format!("order{}x{request}z", &self.name["shop-".len()..])
    }

    /// How many requests had been answered by this time.
    pub(super) fn answered_by(&self, time: u64) -> u64 {
        self.answered.lock().unwrap().partition_point(|&answered| answered <= time) as u64
    }

    /// When the request was answered.
    pub(super) fn time_of(&self, request: u64) -> Option<u64> {
        self.answered.lock().unwrap().get(request as usize).copied()
    }

    pub(super) async fn ask(&self) -> Result<()> {
        let mut connection = self.connection.lock().await;
        let word = self.word(self.answered_by(u64::MAX));
        let request = format!("GET /{word:<0$}\n", REQUEST_BYTES as usize - "GET /\n".len());
        connection.write_all(request.as_bytes()).await?;
        let mut reply = vec![0; request.len()];
        connection
            .read_exact(&mut reply)
            .await
            .with_context(|| format!("{} has gone", self.name))?;
        ensure!(reply == request.as_bytes(), "{} has sent another reply", self.name);
        self.answered.lock().unwrap().push(unix_nanoseconds());
        Ok(())
    }

    /// Sends requests at random times, until `end`.
    pub(super) async fn serve(
        &self,
        per_second: f64,
        end: tokio::time::Instant,
        seed: u64,
    ) -> Result<()> {
        let mut random = StdRng::seed_from_u64(seed);
        loop {
            let pause = Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / per_second);
            if tokio::time::Instant::now() + pause >= end {
                return Ok(());
            }
            sleep(pause).await;
            self.ask().await?;
        }
    }

    /// Ends the run, and checks that the cluster has all of it, and that it replays.
    pub(super) async fn finish(&self, cluster: &Cluster) -> Result<()> {
        let (name, mut recorder) = (&self.name, self.recorder.lock().await);
        let pid = recorder.id().and_then(|id| Pid::from_raw(id as i32));
        kill_process(pid.with_context(|| format!("{name} has stopped"))?, Signal::INT)?;
        let status = tokio::time::timeout(cluster.timeout(), recorder.wait()).await??;
        let log = std::fs::read_to_string(self.folder.path().join("log"))?;
        ensure!(status.success(), "{name}: {status}: {}", log.lines().last().unwrap_or_default());
        let path = format!("/v1/recordings/{name}");
        let saved: SavedRecording =
            cluster.client().json(|node| node.request(contrail_client::Method::GET, &path)).await?;
        let bytes = REQUEST_BYTES * self.answered_by(u64::MAX);
        let facts = &saved.facts;
        ensure!([facts.input_bytes.0, facts.output_bytes.0] == [bytes; 2], "{name} lacks events");
        Ok(cluster.call().args(["replay", &saved.id, "--jobs=1"]).text().await.map(drop)?)
    }
}
