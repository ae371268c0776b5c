//! Running a `contrail` program, and timing what it prints.

use std::ffi::OsStr;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout};

use crate::processes;

/// The exit status with which a cluster's `busy` reaches a script.
const BUSY_STATUS: i32 = 75;
/// The default pipe is so small that it would set the pace of an answer of gigabytes.
const PIPE_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Program {
    path: PathBuf,
    /// Whether it has `link`, and with that `query --cold`.
    pub(crate) can_link: bool,
    pub(crate) timeout: Duration,
}

/// A command that has not been run yet.
#[derive(Debug)]
pub(crate) struct Call {
    command: Command,
    input: String,
    timeout: Option<Duration>,
}

/// Stands for a whole answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    blake3: String,
    pub(crate) bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Failure {
    Busy,
    TimedOut,
    Error(String),
}

/// What became of one command. Times are in seconds.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Timed {
    pub(crate) answer: Result<Digest, Failure>,
    pub(crate) first_row: Option<f64>,
    pub(crate) elapsed: f64,
    /// Of a local command, this is right only if no other command ended meanwhile.
    pub(crate) core_seconds: f64,
    /// The query's ID on a cluster, by which its trace and the nodes' logs are found.
    pub(crate) id: Option<String>,
}

/// How `contrail link` ended.
#[derive(Debug)]
pub(crate) struct Linked {
    pub(crate) timed: Timed,
    /// False also if the graph was too large to keep.
    pub(crate) has_graph: bool,
}

impl Program {
    pub(crate) async fn find(path: &Path, timeout: Duration) -> Result<Program> {
        let missing = || format!("there is no program {}; `make bench` builds it", path.display());
        let path = path.canonicalize().with_context(missing)?;
        let program = Program { path, can_link: false, timeout };
        let can_link = program.call(["link", "--help"]).text().await.is_ok();
        Ok(Program { can_link, ..program })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn require_link(&self) -> Result<()> {
        let path = self.path.display();
        ensure!(self.can_link, "{path} has no `link` command, which this benchmark needs");
        Ok(())
    }

    pub(crate) fn call(&self, words: impl IntoIterator<Item: AsRef<OsStr>>) -> Call {
        Call::new(&self.path).args(words)
    }

    /// The program sees only so many of this machine's cores.
    pub(crate) fn on_cores(&self, count: usize) -> Result<Call> {
        let cores = usable_cores()?;
        ensure!(count <= cores.len(), "this machine has {} cores, not {count}", cores.len());
        let list: Vec<_> = cores[..count].iter().map(usize::to_string).collect();
        let call = Call::new("taskset").args(["--cpu-list", &list.join(",")]).arg(&self.path);
        Ok(call.timeout(self.timeout))
    }

    /// A query on this machine, with all its cores.
    pub(crate) fn local_query(&self, folder: &Path, query: String) -> Call {
        Call::new(&self.path).query(folder, query).timeout(self.timeout)
    }

    /// The options with which a query ignores any linked graph.
    pub(crate) fn cold_options(&self) -> Option<&'static str> {
        self.can_link.then_some("--cold")
    }
}

pub(crate) fn usable_cores() -> Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

impl Call {
    pub(crate) fn new(program: impl AsRef<OsStr>) -> Call {
        let mut command = Command::new(program);
        command.env_remove("CONTRAIL_CLUSTER").env_remove("CONTRAIL_CACHE").kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Call { command, input: String::new(), timeout: None }
    }

    pub(crate) fn arg(mut self, word: impl AsRef<OsStr>) -> Call {
        self.command.arg(word);
        self
    }

    pub(crate) fn args(self, words: impl IntoIterator<Item: AsRef<OsStr>>) -> Call {
        words.into_iter().fold(self, Call::arg)
    }

    pub(crate) fn with(mut self, change: impl FnOnce(&mut Command) -> &mut Command) -> Call {
        change(&mut self.command);
        self
    }

    pub(crate) fn timeout(self, timeout: Duration) -> Call {
        Call { timeout: Some(timeout), ..self }
    }

    /// Gives the query to the command on its standard input.
    pub(crate) fn spec(self, query: String) -> Call {
        Call { input: query, ..self.args(["--spec", "-"]) }
    }

    /// Appends the whole stable form of `query`.
    pub(crate) fn query(self, recording: impl AsRef<OsStr>, query: String) -> Call {
        self.arg("query").arg(recording).spec(query).args(["--format", "canonical"])
    }

    /// For a command that the caller watches as it runs.
    pub(crate) fn spawn(mut self) -> std::io::Result<Child> {
        self.command.spawn()
    }

    /// Hands standard output to `read` as it comes, and returns standard error.
    pub(crate) async fn stream(
        mut self,
        mut read: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<String, Failure> {
        let limit = self.timeout.unwrap_or(Duration::MAX);
        let name = format!("{:?}", self.command.as_std());
        let run = async {
            let mut child = self.command.spawn()?;
            let (stdin, mut stdout) = (child.stdin.take(), child.stdout.take().context("no pipe")?);
            // Only the speed depends on this, and the kernel refuses it to a user with many pipes.
            _ = rustix::pipe::fcntl_setpipe_size(&stdout, PIPE_BYTES);
            let writing = async {
                if let Some(mut stdin) = stdin {
                    // A command that ends without reading says why on standard error.
                    _ = stdin.write_all(self.input.as_bytes()).await;
                }
                anyhow::Ok(())
            };
            let reading = async {
                let mut buffer = Vec::with_capacity(PIPE_BYTES);
                while stdout.read_buf(&mut buffer).await? > 0 {
                    read(&buffer)?;
                    buffer.clear();
                }
                anyhow::Ok(())
            };
            let ending = async { anyhow::Ok(child.wait_with_output().await?) };
            anyhow::Ok(tokio::try_join!(writing, reading, ending)?.2)
        };
        let output = timeout(limit, run).await.map_err(|_| Failure::TimedOut)?;
        let output = output.map_err(|error| Failure::Error(format!("{name}: {error:#}")))?;
        let messages = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        match output.status.code() {
            Some(0) => Ok(messages),
            Some(BUSY_STATUS) => Err(Failure::Busy),
            _ => Err(Failure::Error(format!("{name}: {}: {messages}", output.status))),
        }
    }

    pub(crate) async fn text(self) -> Result<String, Failure> {
        Ok(self.texts().await?.0)
    }

    /// Standard output and standard error.
    async fn texts(self) -> Result<(String, String), Failure> {
        let mut bytes = Vec::new();
        let messages = self.stream(|piece| Ok(Write::write_all(&mut bytes, piece)?)).await?;
        Ok((String::from_utf8_lossy(&bytes).trim().to_owned(), messages))
    }

    pub(crate) async fn json<T: DeserializeOwned>(self) -> Result<T> {
        Ok(serde_json::from_str(&self.arg("--json").text().await?)?)
    }

    pub(crate) async fn time(self) -> Timed {
        self.time_from(Instant::now()).await
    }

    pub(crate) async fn time_from(self, start: Instant) -> Timed {
        let (mut hasher, mut first_row) = (blake3::Hasher::new(), None);
        let cpu_before = processes::ended_children_cpu();
        let outcome = self.stream(|piece| {
            first_row.get_or_insert_with(|| start.elapsed().as_secs_f64());
            hasher.update(piece);
            Ok(())
        });
        let answer = outcome.await.map(|_| Digest::of(&hasher));
        let elapsed = start.elapsed().as_secs_f64();
        let core_seconds = processes::ended_children_cpu() - cpu_before;
        Timed { answer, first_row, elapsed, core_seconds, id: None }
    }

    /// Appends `link`, and runs it.
    pub(crate) async fn link(self, recording: impl AsRef<OsStr>, policy: &str) -> Linked {
        let (start, cpu_before) = (Instant::now(), processes::ended_children_cpu());
        let said = self.arg("link").arg(recording).args(["--policy", policy]).texts().await;
        let has_graph =
            said.as_ref().is_ok_and(|(out, err)| !format!("{out}{err}").contains("too large"));
        let timed = Timed {
            answer: said.map(|_| Digest::default()),
            first_row: None,
            elapsed: start.elapsed().as_secs_f64(),
            core_seconds: processes::ended_children_cpu() - cpu_before,
            id: None,
        };
        Linked { timed, has_graph }
    }
}

impl Digest {
    pub(crate) fn of(hasher: &blake3::Hasher) -> Digest {
        Digest { blake3: hasher.finalize().to_string(), bytes: hasher.count() }
    }
}

impl Timed {
    /// Any failure counts as an endless wait.
    pub(crate) fn wait(&self) -> f64 {
        if self.answer.is_ok() { self.elapsed } else { f64::INFINITY }
    }

    pub(crate) fn is_refused(&self) -> bool {
        self.answer == Err(Failure::Busy)
    }

    /// Says on standard error how it went.
    pub(crate) fn announce(self, what: impl std::fmt::Display) -> Timed {
        let Timed { elapsed, core_seconds, .. } = self;
        match &self.answer {
            Ok(Digest { bytes, .. }) => {
                eprintln!("{what}: {elapsed:.2} s, {core_seconds:.1} core-seconds, {bytes} bytes");
            }
            Err(failure) => eprintln!("{what}: {failure}, after {elapsed:.2} s"),
        }
        self
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str(match self {
            Failure::Busy => "refused as busy",
            Failure::TimedOut => "stopped at the time limit",
            Failure::Error(message) => message,
        })
    }
}

impl std::error::Error for Failure {}
