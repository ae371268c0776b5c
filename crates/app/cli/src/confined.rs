//! An *errand*: work in an executor that cannot be an inspection, since it writes a recording or talks to its user.
//!
//! A recording may be a stranger's, and this process can read the user's token. So the executor has no
//! file and no network, and asks this process, its front, for each object.

use std::{
    collections::HashMap,
    fmt,
    fs::File,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, anyhow, bail};
use async_trait::async_trait;
use bytes::Bytes;
use contrail_executor::{Channel, Executor, Exit, Frame};
use contrail_recording::{ChunkHash, MANIFEST_NAME, Recording, WholeObjects};
use futures::{StreamExt, stream::FuturesUnordered};
use object_store::{Extensions, ObjectStore, ObjectStoreExt, path::Path};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::oneshot;

use crate::{
    commands::{gdb, rerun},
    executor,
    exit::bad_input,
    local::Resources,
};

#[derive(Serialize, Deserialize)]
pub(crate) enum Errand {
    Rerun(rerun::Errand),
    Gdb(gdb::Errand),
}

/// What the front does for an errand, besides reading its recording.
pub(crate) trait Host {
    /// Where the errand may write a new recording.
    fn destination(&self) -> Option<&dyn ObjectStore> {
        None
    }

    /// Answers [`Front::ask`]. The question is not to be trusted.
    async fn answer(&self, question: &[u8]) -> anyhow::Result<Vec<u8>>;
}

/// The executor's way to its front.
#[derive(Clone, Debug)]
pub(crate) struct Front {
    channel: Channel,
    waiting: Arc<Mutex<HashMap<u64, oneshot::Sender<Reply>>>>,
    next_id: Arc<AtomicU64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub(crate) message: String,
    pub(crate) is_bad_input: bool,
}

#[derive(Serialize, Deserialize)]
enum Call {
    Read(String),
    Write(String, Bytes),
    Ask(Bytes),
    Finish(Result<Bytes, Failure>),
}

/// `None` for an object that is missing.
type Reply = Result<Option<Bytes>, String>;

#[derive(Debug)]
struct Objects {
    front: Front,
    /// The new recording's, and not the old one's.
    are_new: bool,
}

const CALLS_AT_ONCE_MAX: usize = 64;
const START_PATIENCE: Duration = Duration::from_secs(60);

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it has only plain fields")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    postcard::from_bytes(bytes).context("a message of an executor is malformed")
}

/// Gives the errand's result. The errand gets `file` too.
pub(crate) async fn run(
    errand: Errand,
    file: Option<File>,
    recording: &Recording,
    resources: &Resources,
    host: &impl Host,
) -> anyhow::Result<Bytes> {
    let launcher = executor::launcher_for_an_errand()?;
    let executor = launcher.spawn(START_PATIENCE).await.context("cannot start an executor")?;
    executor.set_memory_limit(resources.memory_bytes());
    let first = Frame { bytes: encode(&(recording.requests_at_once(), errand)).into(), file };
    let serve = async {
        // If this fails, so does the next `receive`.
        _ = executor.send(first).await;
        serve_calls(&executor, recording, host).await
    };
    let outcome = tokio::select! {
        outcome = serve => outcome?,
        () = executor.limit_passed() => bail!("the guest needs more memory; allow it with --memory"),
    };
    match outcome {
        Some(Ok(result)) => Ok(result),
        Some(Err(Failure { message, is_bad_input: true })) => Err(bad_input(anyhow!(message))),
        Some(Err(Failure { message, .. })) => Err(anyhow!(message)),
        None => match executor.exit().await {
            Exit::Crashed(reason) => bail!("the executor has crashed: {reason}"),
            Exit::OutOfMemory => bail!("the executor has run out of memory"),
            Exit::Killed => bail!("the executor was killed"),
        },
    }
}

/// `None` if the executor has ended without a result.
async fn serve_calls(
    executor: &Executor,
    recording: &Recording,
    host: &impl Host,
) -> anyhow::Result<Option<Result<Bytes, Failure>>> {
    let mut under_way = FuturesUnordered::new();
    loop {
        let frame = tokio::select! {
            Some(()) = under_way.next() => continue,
            frame = executor.receive(), if under_way.len() < CALLS_AT_ONCE_MAX => frame,
        };
        let Some(frame) = frame else { return Ok(None) };
        match decode::<(u64, Call)>(&frame.bytes)? {
            (_, Call::Finish(outcome)) => return Ok(Some(outcome)),
            (id, call) => under_way.push(async move {
                let reply: Reply =
                    reply_to(call, recording, host).await.map_err(|it| format!("{it:#}"));
                _ = executor.send(Frame { bytes: encode(&(id, reply)).into(), file: None }).await;
            }),
        }
    }
}

async fn reply_to(
    call: Call,
    recording: &Recording,
    host: &impl Host,
) -> anyhow::Result<Option<Bytes>> {
    let is_of_a_recording = |name: &str| {
        let hash = name.rsplit('/').next().and_then(|hash| hash.parse::<ChunkHash>().ok());
        hash.map_or(name == MANIFEST_NAME, |hash| hash.name() == name)
    };
    match call {
        // The folder of a run that grows may have a longer one by now.
        Call::Read(name) if name == MANIFEST_NAME => {
            Ok(Some(recording.manifest().stored().clone()))
        }
        Call::Read(name) if recording.names(&name) => {
            match recording.store().get(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.bytes().await?)),
            }
        }
        Call::Write(name, bytes) => {
            let store = host.destination().filter(|_| is_of_a_recording(&name));
            store
                .context("the executor may not write that")?
                .put(&name.into(), bytes.into())
                .await?;
            Ok(Some(Bytes::new()))
        }
        Call::Ask(question) => Ok(Some(host.answer(&question).await?.into())),
        Call::Read(_) | Call::Finish(_) => Ok(None),
    }
}

/// The executor's main function.
pub(crate) fn serve(channel: Channel) {
    let Some(first) = channel.receive() else { return };
    let (requests_at_once, errand) = decode(&first.bytes).expect("the front is this program");
    let front = Front { channel, waiting: Arc::default(), next_id: Arc::default() };
    let Front { channel, waiting, .. } = front.clone();
    std::thread::spawn(move || {
        while let Some(frame) = channel.receive() {
            let (id, reply) =
                decode::<(u64, Reply)>(&frame.bytes).expect("the front is this program");
            let caller = waiting.lock().expect("no holder panics").remove(&id);
            caller.into_iter().zip([reply]).for_each(|(caller, reply)| _ = caller.send(reply));
        }
    });
    let store = Objects { front: front.clone(), are_new: false }.into_store();
    let outcome = Recording::open_blocking(store, requests_at_once).map_err(Failure::from);
    let outcome = outcome.and_then(|recording| match errand {
        Errand::Rerun(errand) => errand.perform(&recording, &front),
        Errand::Gdb(errand) => errand.perform(&recording, &front, first.file),
    });
    drop(front.call(Call::Finish(outcome.map(Bytes::from))));
}

impl Front {
    /// Blocks until [`Host::answer`] has answered.
    pub(crate) fn ask(&self, question: &impl Serialize) -> Result<Bytes, String> {
        let reply = self.call(Call::Ask(encode(question).into())).blocking_recv();
        Ok(reply.map_err(|gone| gone.to_string())??.unwrap_or_default())
    }

    /// Writes to [`Host::destination`], which is taken for empty.
    pub(crate) fn destination(&self) -> Arc<dyn ObjectStore> {
        Objects { front: self.clone(), are_new: true }.into_store()
    }

    fn call(&self, call: Call) -> oneshot::Receiver<Reply> {
        let (id, (caller, reply)) =
            (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.waiting.lock().expect("no holder panics").insert(id, caller);
        // An executor is killed once its front has gone.
        _ = self.channel.send(Frame { bytes: encode(&(id, call)).into(), file: None });
        reply
    }
}

impl Objects {
    async fn call(&self, path: &Path, call: Call) -> object_store::Result<Bytes> {
        match self.front.call(call).await.unwrap_or_else(|gone| Err(gone.to_string())) {
            Ok(found) => found.ok_or_else(|| missing(path)),
            Err(reason) => {
                Err(object_store::Error::Generic { store: "front", source: reason.into() })
            }
        }
    }
}

fn missing(path: &Path) -> object_store::Error {
    object_store::Error::NotFound { path: path.to_string(), source: "it is missing".into() }
}

#[async_trait]
impl WholeObjects for Objects {
    async fn read(&self, path: &Path, _: &Extensions) -> object_store::Result<Bytes> {
        if self.are_new {
            Err(missing(path))
        } else {
            self.call(path, Call::Read(path.to_string())).await
        }
    }

    async fn write(&self, path: &Path, bytes: Bytes) -> object_store::Result<()> {
        self.call(path, Call::Write(path.to_string(), bytes)).await.map(drop)
    }
}

impl fmt::Display for Objects {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.are_new { "the new recording" } else { "the recording" })
    }
}

impl From<contrail_recording::Error> for Failure {
    fn from(error: contrail_recording::Error) -> Failure {
        let is_bad_input = error.is_bad_input();
        Failure { message: format!("{:#}", anyhow!(error)), is_bad_input }
    }
}
