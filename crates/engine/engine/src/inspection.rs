//! Inspections: whatever must run a guest and is not a query, such as tracing one leg of an explanation.
//!
//! The engine need not know what they are. The front names one and encodes it, the scheduler runs it
//! as a task, and the executor looks the name up among its [`Inspector`]s. So an inspection has a
//! sandbox, a reservation and a place in the order of tasks, and is cancelled and retried like any task.
//!
//! The task's text is its findings, each in postcard after four bytes that give its length.

use std::{fmt, io, marker::PhantomData};

use bytes::{Buf, Bytes, BytesMut};
use contrail_graph::{
    link::stream::StoredRoot,
    read::{Holders, Route, holders, route},
};
use contrail_machine::{InstructionCount, Memory, Position, Span};
use contrail_plans::{Host, OutputKind, WorkError, read_manifest};
use contrail_query::Policy;
use contrail_recording::{Recording, RecordingId, Replay};
use contrail_scheduler::{Admission, Failure, QueryId, TaskError};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

use crate::{
    Engine, GraphState, Run,
    expired_sources::{LookUpExpiredSources, ScoutExpiredSources},
    failure, jobs,
    stream::Followed,
};

/// Its findings must be a pure function of itself and the recording, since a second attempt goes on
/// from the byte that the first had reached.
pub trait Inspection: Serialize + DeserializeOwned {
    /// No other kind of inspection has the same.
    const NAME: &str;
    type Finding: Serialize + DeserializeOwned;

    /// Runs in an executor, which is killed if it passes its memory or is no longer wanted.
    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError>;
}

/// How an executor runs one kind of inspection.
#[derive(Clone, Copy, Debug)]
pub struct Inspector {
    name: &'static str,
    run: fn(&[u8], &Recording, &dyn Host) -> Result<(), InspectionError>,
}

/// All that a running inspection can reach.
pub struct Site<'a, I> {
    pub recording: &'a Recording,
    pub(crate) host: &'a dyn Host,
    inspection: PhantomData<I>,
}

#[derive(Debug)]
pub struct InspectionError(pub(crate) TaskError);

/// The findings of some inspections, in order. Dropping it stops them.
#[derive(Debug)]
pub struct Findings<I> {
    run: Run,
    text: BytesMut,
    inspection: PhantomData<fn() -> I>,
}

/// A graph for inspections to read. None of a stream's objects is deleted while this lives.
#[derive(Debug)]
pub struct HeldGraph {
    pub manifest: String,
    pub manifest_bytes: u32,
    /// The recording that it was found for, and the one in whose folder it is.
    recording: RecordingId,
    folder: RecordingId,
    policy: Policy,
    _followed: Option<Followed>,
}

/// For a finding that needs a self-describing format, as the API's types do.
#[derive(Debug)]
pub struct AsJson<T>(pub T);

const OWN_INSPECTORS: &[Inspector] =
    &[Inspector::of::<LookUpExpiredSources>(), Inspector::of::<ScoutExpiredSources>()];
const LENGTH_BYTES: usize = size_of::<u32>();
/// An executor is not trusted, and must not make the front hold more than this.
const FINDING_BYTES_MAX: usize = 8 << 20;

impl Engine {
    /// One that has all the flows within `span`: the recording's own, or else that of its run's stream.
    /// A follower that is nearly there is waited for.
    pub async fn hold_graph(
        &self,
        id: RecordingId,
        policy: Policy,
        span: Span,
    ) -> Result<Option<HeldGraph>, Failure> {
        if let Some(GraphState::Linked { manifest, manifest_bytes, .. }) =
            self.graph(id, policy).await?
        {
            return Ok(Some(HeldGraph {
                manifest,
                manifest_bytes,
                recording: id,
                folder: id,
                policy,
                _followed: None,
            }));
        }
        let (driver, lineage) = (&self.0, self.0.library.lineage(id).await?);
        let find = async || Followed::find(driver, &self.open(id).await?, lineage, policy).await;
        let mut followed = find().await?;
        let is_coming = |followed: &mut Followed| followed.is_near(span, driver.cores_for_query());
        if let Some(coming) = followed.take_if(|it| it.root_for(span).is_none() && is_coming(it)) {
            _ = coming.await_tip(driver, id, span.end).await;
            followed = find().await?;
        }
        Ok(followed.and_then(|followed| {
            let StoredRoot { name: manifest, len, .. } = followed.root_for(span)?.clone();
            let folder = followed.id.key().0;
            Some(HeldGraph {
                manifest,
                manifest_bytes: len,
                recording: id,
                folder,
                policy,
                _followed: Some(followed),
            })
        }))
    }

    /// Like [`Engine::inspect`], for inspections that read the graph.
    pub async fn inspect_graph<I: Inspection>(
        &self,
        graph: &HeldGraph,
        inspections: &[I],
        admission: Admission,
    ) -> Result<Findings<I>, Failure> {
        let (subject, requests) =
            ((graph.recording, self.asker(admission)), inspections.iter().map(encode));
        let mut job = jobs::inspect(&self.0, subject, graph.policy, requests.collect()).await?;
        job.graph = graph.folder.0;
        Ok(Findings::new(
            Run::of_job(self, QueryId(rand::random()), job, admission).admitted().await?,
        ))
    }
}

impl Inspector {
    pub const fn of<I: Inspection>() -> Inspector {
        let run = |request: &[u8], recording: &Recording, host: &dyn Host| {
            let inspection: I = postcard::from_bytes(request).expect("the front is this program");
            inspection.run(&mut Site { recording, host, inspection: PhantomData })
        };
        Inspector { name: I::NAME, run }
    }
}

pub(crate) fn encode<I: Inspection>(inspection: &I) -> Bytes {
    postcard::to_stdvec(&(I::NAME, inspection)).expect("it has only plain fields").into()
}

pub(crate) fn run(
    inspectors: &[Inspector],
    request: &[u8],
    recording: &Recording,
    host: &dyn Host,
) -> Result<(), TaskError> {
    let (name, request): (&str, _) =
        postcard::take_from_bytes(request).expect("the front is this program");
    let inspector =
        inspectors.iter().chain(OWN_INSPECTORS).find(|inspector| inspector.name == name);
    let unknown = || Failure::Crashed(format!("an executor cannot {name}"));
    (inspector.ok_or_else(unknown)?.run)(request, recording, host).map_err(|error| error.0)
}

impl<I: Inspection> Site<'_, I> {
    /// Restores the checkpoint before `moment`, and replays plainly up to it.
    pub fn replay_to(&self, moment: InstructionCount) -> Result<Replay, InspectionError> {
        let memory = Memory::new().map_err(|_| InspectionError(TaskError::OutOfMemory))?;
        Ok(self.recording.replay_from(moment, memory)?)
    }

    /// From a source to a sink, in the linked graph whose manifest is the object `manifest`.
    pub fn route(
        &self,
        manifest: &str,
        manifest_bytes: u32,
        ends: [Position; 2],
    ) -> Result<Route, InspectionError> {
        let objects = self.host.objects();
        let manifest =
            read_manifest(manifest, manifest_bytes, objects).map_err(InspectionError::of)?;
        route(&manifest, ends, objects).map_err(InspectionError::of)
    }

    /// What holds the value at the start of one span of that route.
    pub fn holders(
        &self,
        manifest: &str,
        manifest_bytes: u32,
        ends: [Position; 2],
        span: usize,
    ) -> Result<Option<Vec<Holders>>, InspectionError> {
        let objects = self.host.objects();
        let manifest =
            read_manifest(manifest, manifest_bytes, objects).map_err(InspectionError::of)?;
        holders(&manifest, ends, span, objects).map_err(InspectionError::of)
    }

    pub fn report(&mut self, finding: &I::Finding) -> Result<(), InspectionError> {
        emit_finding(self.host, finding).map_err(InspectionError)
    }
}

pub(crate) fn emit_finding(host: &dyn Host, finding: &impl Serialize) -> Result<(), TaskError> {
    let text = postcard::to_extend(finding, vec![0; LENGTH_BYTES]);
    let mut text = text.expect("it has only plain fields");
    let len = text.len() - LENGTH_BYTES;
    if len > FINDING_BYTES_MAX {
        let reason = format!("what it has found takes over {} MiB", FINDING_BYTES_MAX >> 20);
        return Err(Failure::OverBudget(reason).into());
    }
    text[..LENGTH_BYTES].copy_from_slice(&(len as u32).to_le_bytes());
    let emit = |part: &[u8]| host.emit(OutputKind::Text { length: part.len() as u64 }, part);
    Ok(text.chunks(host.part_bytes()).try_for_each(emit)?)
}

impl<I: Inspection> Findings<I> {
    /// For a caller that knows that there is one more. It is safe to cancel.
    pub async fn expect_next(&mut self) -> Result<I::Finding, Failure> {
        self.expect_next_if(|_| Ok(())).await
    }

    /// The same, but `admit` is told the finding's encoded size before it is gathered, and may refuse.
    pub async fn expect_next_if(
        &mut self,
        admit: impl Fn(usize) -> Result<(), Failure>,
    ) -> Result<I::Finding, Failure> {
        self.decode_next(admit).await
    }
}

impl<I> Findings<I> {
    pub(crate) fn new(run: Run) -> Findings<I> {
        Findings { run, text: BytesMut::new(), inspection: PhantomData }
    }

    /// Waits until the tasks have ended, and so are in the engine's statistics.
    pub async fn finish(mut self) -> Result<(), Failure> {
        while self.run.next_findings().await?.is_some() {}
        Ok(())
    }

    pub(crate) async fn decode_next<T: DeserializeOwned>(
        &mut self,
        admit: impl Fn(usize) -> Result<(), Failure>,
    ) -> Result<T, Failure> {
        let malformed = || Failure::Crashed("a finding is missing or malformed".into());
        loop {
            if let Some((len, rest)) = self.text.split_first_chunk() {
                let len = u32::from_le_bytes(*len) as usize;
                if len > FINDING_BYTES_MAX {
                    return Err(malformed());
                }
                admit(len)?;
                if let Some(finding) = rest.get(..len) {
                    let finding = postcard::from_bytes(finding).map_err(|_| malformed());
                    self.text.advance(LENGTH_BYTES + len);
                    return finding;
                }
            }
            self.text.extend_from_slice(&self.run.next_findings().await?.ok_or_else(malformed)?);
        }
    }
}

impl From<contrail_recording::Error> for InspectionError {
    fn from(error: contrail_recording::Error) -> InspectionError {
        InspectionError(failure(error).into())
    }
}

impl InspectionError {
    pub(crate) fn of(error: impl Into<WorkError>) -> InspectionError {
        InspectionError(error.into().0)
    }
}

impl From<contrail_scout::Error> for InspectionError {
    fn from(error: contrail_scout::Error) -> InspectionError {
        InspectionError::of(error)
    }
}

impl From<io::Error> for InspectionError {
    fn from(error: io::Error) -> InspectionError {
        InspectionError(error.into())
    }
}

impl<T: Serialize> Serialize for AsJson<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(&self.0).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for AsJson<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<AsJson<T>, D::Error> {
        let text = String::deserialize(deserializer)?;
        serde_json::from_str(&text).map(AsJson).map_err(serde::de::Error::custom)
    }
}

impl<I> fmt::Debug for Site<'_, I> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Site({})", self.recording.id())
    }
}
