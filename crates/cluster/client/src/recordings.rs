//! Uploading, reading back and managing recordings.

use std::collections::HashSet;
use std::fmt;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use contrail_api::{
    ApiError, ChunkOptions, ClaimChange, ClaimChoice, ClaimPrecondition, ErrorCode, Heartbeat,
    Idleness, KeepAlive, ManifestOptions, NewUpload, Newcomer, Readers, Rebuild, RecordingFilter,
    RecordingList, RetentionAdvice, SavedRecording, Upload, UploadOptions,
};
use contrail_recording::{Chunk, ChunkHash, MANIFEST_NAME, Manifest, RecordingId};
use contrail_recording::{Part, PartKind, WholeObjects};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use reqwest::{RequestBuilder, Response};
use tokio_util::task::AbortOnDropHandle;

use crate::downloads::Downloads;
use crate::{Client, Error, Method, Node, for_each_chunk};

/// How many chunks travel at once, each to or from a node of its own if there are enough.
const LANES: usize = 8;
/// An upload starts over if its folder is deleted before it can have been saved.
const UPLOAD_ATTEMPTS_MAX: usize = 3;
/// An upload that has found a node is retried this many times as long as other requests, since a large
/// store takes a minute to come back from a blackout.
const UPLOAD_RETRY_FACTOR: u32 = 5;
/// A change is made again if another surely came between it and the look at the claim's version.
const CHANGE_ATTEMPTS_MAX: usize = 8;
const REBUILD_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often a manifest is sent while the cluster hashes old chunks, for some ten seconds each time.
const CHECK_STEPS_MAX: usize = 3600;
const CHECK_PAUSE: Duration = Duration::from_secs(1);
const HEARTBEAT_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Told the bytes dealt with so far, and the bytes in all.
pub type TransferProgress<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// A recording on the cluster, saved or on its way there, as the objects of a store.
#[derive(Debug)]
struct Remote {
    lanes: Vec<Client>,
    turn: AtomicUsize,
    downloads: Downloads,
    role: Role,
    /// Lasts as long as a recorder may write.
    heartbeat: Option<AbortOnDropHandle<()>>,
}

#[derive(Debug)]
enum Role {
    Reading(RecordingId),
    Uploading { upload: String, saved: Arc<Mutex<Option<SavedRecording>>> },
}

/// An upload that is under way.
#[derive(Debug)]
pub struct Destination {
    pub store: Arc<dyn ObjectStore>,
    client: Client,
    upload: String,
    saved: Arc<Mutex<Option<SavedRecording>>>,
    pulse: Arc<Mutex<Pulse>>,
}

/// What an upload's heartbeats have found.
#[derive(Debug, Default)]
struct Pulse {
    retention: Option<RetentionAdvice>,
    has_failed: bool,
}

impl Client {
    /// Returns once the recording in `source` is saved. Sends only what the cluster lacks.
    pub async fn upload(
        &self,
        source: &dyn ObjectStore,
        name: &str,
        progress: TransferProgress<'_>,
    ) -> Result<RecordingId, Error> {
        let request = NewUpload { name: name.into(), ..NewUpload::default() };
        Ok(self.upload_claim(source, request, progress).await?.0)
    }

    /// Like [`Client::upload`], and also gives the name under which the recording was saved.
    pub async fn upload_claim(
        &self,
        source: &dyn ObjectStore,
        request: NewUpload,
        progress: TransferProgress<'_>,
    ) -> Result<(RecordingId, String), Error> {
        let (manifest, bytes) = read_manifest(source).await?;
        let request = NewUpload { recording: Some(manifest.id().to_string()), ..request };
        let patient = self.for_upload().await?;
        let mut attempts = 0;
        loop {
            let mut may_be_saved = false;
            let attempt = async {
                let upload = patient.begin_upload(&request).await?;
                let received =
                    upload.received.iter().filter_map(|hash| hash.parse().ok()).collect();
                let target = Destination::new(&patient, upload.id, None);
                copy_chunks(&manifest, source, &*target.store, &received, progress).await?;
                may_be_saved = true;
                target.store.put(&MANIFEST_NAME.into(), bytes.clone().into()).await?;
                Ok::<_, Error>(target.saved().expect("the manifest was written").name)
            };
            attempts += 1;
            let outcome = attempt.await;
            let starts_over = match outcome.as_ref().err().and_then(Error::code) {
                // A reply may have been lost, and to start over would undo a later deletion.
                Some(code @ ErrorCode::UnknownUpload) if may_be_saved => {
                    return Err(
                        ApiError::new(code, "the recording has been deleted meanwhile").into()
                    );
                }
                code => {
                    matches!(code, Some(ErrorCode::UnknownUpload | ErrorCode::IncompleteUpload))
                }
            };
            if !starts_over || attempts == UPLOAD_ATTEMPTS_MAX {
                return outcome.map(|name| (manifest.id(), name));
            }
        }
    }

    /// A store to record into. The recording is saved once its manifest has been written there.
    /// Until the store is dropped, the cluster is told that the recorder is alive.
    pub async fn streamed_upload(&self, request: &NewUpload) -> Result<Destination, Error> {
        let patient = self.for_upload().await?;
        // With no key, a try that got no answer would leave an open upload of its own.
        let key = request.key.clone().or_else(|| Some(format!("{:032x}", rand::random::<u128>())));
        let upload = patient.begin_upload(&NewUpload { key, ..request.clone() }).await?;
        Ok(patient.resume_upload(upload.id))
    }

    /// A more patient client. A node must be found first, so that a wrong address shows as soon as ever.
    pub async fn for_upload(&self) -> Result<Client, Error> {
        self.find_node().await?;
        let patience = self.retry_timeout().saturating_mul(UPLOAD_RETRY_FACTOR);
        Ok(self.clone().with_retry_timeout(patience))
    }

    /// Like [`Client::streamed_upload`], for an upload that has begun.
    pub fn resume_upload(&self, upload: String) -> Destination {
        let pulse = Arc::<Mutex<_>>::default();
        let heartbeat = tokio::spawn(self.clone().send_heartbeats(upload.clone(), pulse.clone()));
        Destination {
            pulse,
            ..Destination::new(self, upload, Some(AbortOnDropHandle::new(heartbeat)))
        }
    }

    /// Says that the upload's recorder is alive.
    pub async fn heartbeat(&self, upload: &str) -> Result<Heartbeat, Error> {
        self.heartbeat_with(upload, Idleness::default()).await
    }

    /// The same for an upload that began with a key, whatever has become of the token.
    pub async fn keep_alive(&self, body: &KeepAlive) -> Result<(), Error> {
        let post = |node: &Node| node.request(Method::POST, "/v1/keep-alive").json(body);
        self.exchange(post, Response::bytes).await.map(drop)
    }

    async fn heartbeat_with(&self, upload: &str, idleness: Idleness) -> Result<Heartbeat, Error> {
        let path = format!("/v1/uploads/{upload}/heartbeat");
        self.json(|node| node.request(Method::PUT, &path).query(&idleness)).await
    }

    /// Goes on after any failure: even an upload that is unknown comes back with a rebuild.
    async fn send_heartbeats(self, upload: String, pulse: Arc<Mutex<Pulse>>) {
        loop {
            let reply = self.heartbeat(&upload).await;
            pulse.lock().expect("no holder panics").has_failed = reply.is_err();
            let pause = reply.map_or(HEARTBEAT_RETRY_PAUSE, |reply| {
                pulse.lock().expect("no holder panics").retention = reply.retention;
                Duration::from_millis(reply.period_milliseconds)
            });
            tokio::time::sleep(pause).await;
        }
    }

    /// A store to open a saved recording from. It fetches only the chunks that are read.
    pub fn recording_store(&self, id: RecordingId) -> Arc<dyn ObjectStore> {
        Remote::new(self, Role::Reading(id), None).into_store()
    }

    /// Copies a whole recording into `target`, checking every chunk, and the manifest last.
    pub async fn download(
        &self,
        id: RecordingId,
        target: &dyn ObjectStore,
        progress: TransferProgress<'_>,
    ) -> Result<(), Error> {
        let source = self.recording_store(id);
        let (manifest, bytes) = read_manifest(&*source).await?;
        if manifest.id() != id {
            return Err(damaged("the manifest", "is that of another recording"));
        }
        copy_chunks(&manifest, &*source, target, &HashSet::new(), progress).await?;
        target.put(&MANIFEST_NAME.into(), bytes.into()).await?;
        Ok(())
    }

    pub async fn recordings(&self) -> Result<Vec<SavedRecording>, Error> {
        self.recordings_that_fit(&RecordingFilter::default()).await
    }

    pub async fn recordings_that_fit(
        &self,
        filter: &RecordingFilter,
    ) -> Result<Vec<SavedRecording>, Error> {
        Ok(self.recording_list(filter).await?.recordings)
    }

    /// The same, with the runs that have saved nothing.
    pub async fn recording_list(&self, filter: &RecordingFilter) -> Result<RecordingList, Error> {
        self.json(|node| node.request(Method::GET, "/v1/recordings").query(filter)).await
    }

    /// The runs that have begun, and have saved nothing.
    pub async fn newcomers(&self) -> Result<Vec<Newcomer>, Error> {
        let list: RecordingList =
            self.json(|node| node.request(Method::GET, "/v1/recordings?limit=1")).await?;
        Ok(list.newcomers)
    }

    pub async fn dismiss(&self, newcomer: &Newcomer) -> Result<(), Error> {
        let path = &format!("/v1/newcomers/{}", newcomer.claim);
        self.exchange(|node| node.request(Method::DELETE, path), Response::bytes).await.map(drop)
    }

    pub async fn change_claim(
        &self,
        id: RecordingId,
        choice: &ClaimChoice,
        change: &ClaimChange,
    ) -> Result<SavedRecording, Error> {
        let path = &format!("/v1/recordings/{id}");
        let patch = |node: &Node| node.bulk(Method::PATCH, path).json(change);
        self.change_exact_claim(id, choice, patch, Response::json).await?.1
    }

    /// Finds the one claim that `choice` means, and has the request name it and its version. So a copy that
    /// failover has left behind can reach neither a newer claim nor a later state. Gives that claim, and
    /// the request's outcome.
    async fn change_exact_claim<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        id: RecordingId,
        choice: &ClaimChoice,
        build: impl Fn(&Node) -> RequestBuilder,
        read: impl Fn(Response) -> F,
    ) -> Result<(SavedRecording, Result<T, Error>), Error> {
        let (mut choice, mut attempts) = (choice.clone(), 0);
        loop {
            let claim = self.claim(id, &choice).await?;
            choice = ClaimChoice { claim: Some(claim.claim.clone()), name: None, ..choice };
            let version = choice.version.unwrap_or(claim.version);
            let exact = ClaimPrecondition { claim: claim.claim.clone(), version };
            let sendings = AtomicUsize::new(0);
            let request = |node: &Node| {
                sendings.fetch_add(1, Ordering::Relaxed);
                build(node).query(&exact)
            };
            let outcome = self.exchange(request, &read).await;
            attempts += 1;
            let code = outcome.as_ref().err().and_then(Error::code);
            if code != Some(ErrorCode::ClaimChanged) || attempts == CHANGE_ATTEMPTS_MAX {
                return Ok((claim, outcome));
            }
            // An earlier sending may have worked, and a new request would undo what came after it.
            if sendings.into_inner() > 1 {
                let reason = format!(
                    "{} was changed by another request while this one had no answer, and was left so; \
                     look at it, and repeat this if it is still wanted",
                    claim.name
                );
                return Err(ApiError::new(ErrorCode::ClaimChanged, reason).into());
            }
        }
    }

    /// The claim that a change with this `choice` would be about.
    pub async fn claim(
        &self,
        id: RecordingId,
        choice: &ClaimChoice,
    ) -> Result<SavedRecording, Error> {
        let path = format!("/v1/recordings/{id}/claim");
        self.json(|node| node.request(Method::GET, &path).query(choice)).await
    }

    pub async fn recording(&self, id: RecordingId) -> Result<SavedRecording, Error> {
        self.json(|node| node.request(Method::GET, &format!("/v1/recordings/{id}"))).await
    }

    /// Gives up the caller's only claim on a recording.
    pub async fn delete_recording(&self, id: RecordingId) -> Result<SavedRecording, Error> {
        self.delete_claim(id, &ClaimChoice::default()).await
    }

    pub async fn delete_claim(
        &self,
        id: RecordingId,
        choice: &ClaimChoice,
    ) -> Result<SavedRecording, Error> {
        let path = &format!("/v1/recordings/{id}");
        let delete = |node: &Node| node.bulk(Method::DELETE, path);
        match self.change_exact_claim(id, choice, delete, Response::bytes).await? {
            // It was there a moment ago, so this is the repeat of a request that worked.
            (claim, Err(error)) if error.code() == Some(ErrorCode::UnknownRecording) => Ok(claim),
            (claim, outcome) => outcome.map(|_| claim),
        }
    }

    pub async fn set_readers(
        &self,
        id: RecordingId,
        choice: &ClaimChoice,
        readers: &[String],
    ) -> Result<Vec<SavedRecording>, Error> {
        let path = &format!("/v1/recordings/{id}/readers");
        let body = &Readers { readers: readers.into() };
        let put = |node: &Node| node.request(Method::PUT, path).json(body);
        let (_, list) =
            self.change_exact_claim(id, choice, put, Response::json::<RecordingList>).await?;
        Ok(list?.recordings)
    }

    /// Begins a rebuild or joins the one that runs, and tells `progress` of it until it has ended.
    pub async fn rebuild_catalog(
        &self,
        mut progress: impl FnMut(&Rebuild),
    ) -> Result<Rebuild, Error> {
        let path = "/v1/catalog/rebuild";
        let mut rebuild: Rebuild = self.json(|node| node.bulk(Method::PUT, path)).await?;
        while rebuild.running {
            progress(&rebuild);
            tokio::time::sleep(REBUILD_POLL_INTERVAL).await;
            rebuild = self.json(|node| node.bulk(Method::GET, path)).await?;
        }
        Ok(rebuild)
    }

    pub async fn begin_upload(&self, request: &NewUpload) -> Result<Upload, Error> {
        let options = || UploadOptions {
            started_unix_milliseconds: request.started_unix_milliseconds,
            sent_unix_milliseconds: UNIX_EPOCH.elapsed().ok().map(|now| now.as_millis() as u64),
            replaces: request.replaces.clone(),
            key: request.key.clone(),
        };
        self.json(|node| node.bulk(Method::POST, "/v1/uploads").query(&options()).json(request))
            .await
    }
}

impl Destination {
    fn new(
        client: &Client,
        upload: String,
        heartbeat: Option<AbortOnDropHandle<()>>,
    ) -> Destination {
        let saved = Arc::<Mutex<_>>::default();
        let role = Role::Uploading { upload: upload.clone(), saved: saved.clone() };
        Destination {
            store: Remote::new(client, role, heartbeat).into_store(),
            client: client.clone(),
            upload,
            saved,
            pulse: Arc::default(),
        }
    }

    /// Tells the cluster that it has all of the run's events so far.
    pub async fn report(&self, idleness: Idleness) -> Result<(), Error> {
        self.client.heartbeat_with(&self.upload, idleness).await.map(drop)
    }

    /// From the answer to the latest heartbeat.
    pub fn retention(&self) -> Option<RetentionAdvice> {
        self.pulse.lock().expect("no holder panics").retention
    }

    /// Whether the latest heartbeat was refused, or reached nobody.
    pub fn has_missed_heartbeat(&self) -> bool {
        self.pulse.lock().expect("no holder panics").has_failed
    }

    /// Sends a chunk of a length that drops the run's old part. Even a full store takes that.
    pub async fn put_to_make_room(&self, hash: ChunkHash, bytes: Bytes) -> Result<(), Error> {
        let route = format!("/v1/uploads/{}/{}", self.upload, hash.name());
        let options = ChunkOptions { makes_room: Some(true) };
        let put = |node: &Node| node.bulk(Method::PUT, &route).query(&options).body(bytes.clone());
        self.client.exchange(put, Response::bytes).await.map(drop)
    }

    /// Reads a chunk of a length back. False if the store has lost or damaged it.
    pub async fn has_sound_chunk(
        &self,
        length: RecordingId,
        hash: ChunkHash,
    ) -> Result<bool, Error> {
        let is_damage = |code| matches!(code, ErrorCode::UnknownChunk | ErrorCode::BadRecording);
        let route = format!("/v1/recordings/{length}/{}", hash.name());
        match self.client.exchange(|node| node.bulk(Method::GET, &route), Response::bytes).await {
            Err(error) if error.code().is_some_and(is_damage) => Ok(false),
            bytes => Ok(ChunkHash::of(&bytes?) == hash),
        }
    }

    /// The cluster's latest acknowledgement.
    pub fn saved(&self) -> Option<SavedRecording> {
        self.saved.lock().expect("no holder panics").clone()
    }
}

impl Remote {
    fn new(client: &Client, role: Role, heartbeat: Option<AbortOnDropHandle<()>>) -> Remote {
        let lanes = (0..LANES).map(|lane| client.spread(lane)).collect();
        Remote {
            lanes,
            turn: AtomicUsize::new(0),
            downloads: Downloads::default(),
            role,
            heartbeat,
        }
    }

    fn lane(&self) -> &Client {
        &self.lanes[self.turn.fetch_add(1, Ordering::Relaxed) % LANES]
    }

    async fn send(
        &self,
        path: &Path,
        bytes: Bytes,
        options: ManifestOptions,
    ) -> object_store::Result<()> {
        let Role::Uploading { upload, saved } = &self.role else {
            let source = "a saved recording cannot be changed".into();
            return Err(object_store::Error::NotSupported { source });
        };
        let route = format!("/v1/uploads/{upload}/{path}");
        let put = |node: &Node| node.bulk(Method::PUT, &route).query(&options).body(bytes.clone());
        if path.as_ref() != MANIFEST_NAME {
            return self
                .lane()
                .exchange(put, Response::bytes)
                .await
                .map(drop)
                .map_err(through_store);
        }
        let mut outcome = self.lane().json(put).await;
        for _ in 0..CHECK_STEPS_MAX {
            if outcome.as_ref().err().and_then(Error::code) != Some(ErrorCode::Busy) {
                break;
            }
            tokio::time::sleep(CHECK_PAUSE).await;
            outcome = self.lane().json(put).await;
        }
        let is_kept = match outcome.as_ref().err().and_then(Error::code) {
            Some(ErrorCode::DamagedRun) => true,
            // The cluster takes a recorder's repeat for the upload of a copy, if one has begun.
            Some(ErrorCode::IncompleteUpload) if self.heartbeat.is_some() => {
                self.has_saved(upload, RecordingId::of(&bytes)).await
            }
            _ => false,
        };
        let acknowledgement = outcome.map_err(|error| match is_kept {
            true => contrail_recording::kept_with_damage(error),
            false => through_store(error),
        })?;
        *saved.lock().expect("no holder panics") = Some(acknowledgement);
        Ok(())
    }

    /// False also if that cannot be found out.
    async fn has_saved(&self, upload: &str, id: RecordingId) -> bool {
        let route = format!("/v1/recordings/{id}/claim?claim={upload}");
        self.lane().json::<SavedRecording>(|node| node.request(Method::GET, &route)).await.is_ok()
    }
}

/// The routes name a recording's objects by the same paths as its folder does.
#[async_trait]
impl WholeObjects for Remote {
    async fn read(&self, path: &Path, _: &object_store::Extensions) -> object_store::Result<Bytes> {
        let not_found = |source| object_store::Error::NotFound { path: path.to_string(), source };
        let id = match &self.role {
            Role::Reading(id) => id.to_string(),
            Role::Uploading { saved, .. } => {
                let saved = saved.lock().expect("no holder panics").clone();
                saved.ok_or_else(|| not_found("it is not saved yet".into()))?.id
            }
        };
        let route = format!("/v1/recordings/{id}/{path}");
        self.downloads.read(self.lane(), &route).await.map_err(|error| match error.code() {
            Some(ErrorCode::UnknownRecording) => {
                not_found(contrail_recording::Error::Deleted.into())
            }
            Some(ErrorCode::UnknownChunk) => not_found(error.into()),
            _ => through_store(error),
        })
    }

    async fn write(&self, path: &Path, bytes: Bytes) -> object_store::Result<()> {
        self.send(path, bytes, ManifestOptions::default()).await
    }

    async fn write_part(&self, path: &Path, bytes: Bytes, part: Part) -> object_store::Result<()> {
        let last = (part.kind == PartKind::Last).then_some(true);
        let fresh = (part.kind == PartKind::Interim).then_some(true);
        let frequent = fresh.filter(|_| match &self.role {
            Role::Uploading { saved, .. } => {
                saved.lock().expect("no holder panics").as_ref().is_some_and(|it| it.is_asked_about)
            }
            Role::Reading(_) => false,
        });
        self.send(path, bytes, ManifestOptions { last, fresh, frequent }).await
    }
}

impl fmt::Display for Remote {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the cluster")
    }
}

async fn read_manifest(source: &dyn ObjectStore) -> Result<(Manifest, Bytes), Error> {
    let bytes = read(source, &MANIFEST_NAME.into()).await?;
    let manifest = Manifest::parse(&bytes)?;
    Ok((manifest, bytes))
}

async fn read(source: &dyn ObjectStore, path: &Path) -> Result<Bytes, Error> {
    Ok(source.get(path).await?.bytes().await?)
}

/// Copies every chunk that is not `present`.
async fn copy_chunks(
    manifest: &Manifest,
    source: &dyn ObjectStore,
    target: &dyn ObjectStore,
    present: &HashSet<ChunkHash>,
    progress: TransferProgress<'_>,
) -> Result<(), Error> {
    let (done, total) = (&AtomicU64::new(0), manifest.stored_bytes());
    let copy_one = |chunk: Chunk| async move {
        if !present.contains(&chunk.hash) {
            let path = chunk.name().into();
            let bytes = read(source, &path).await?;
            chunk.hash.verify(&bytes)?;
            target.put(&path, bytes.into()).await?;
        }
        progress(done.fetch_add(chunk.size, Ordering::Relaxed) + chunk.size, total);
        Ok(())
    };
    for_each_chunk(manifest.chunks(), LANES, copy_one).await
}

fn absent(path: &str) -> Error {
    match path.rsplit_once("chunks/") {
        Some((_, hash)) => damaged(&format!("chunks/{hash}"), "is missing"),
        None => contrail_recording::Error::Missing.into(),
    }
}

fn damaged(place: &str, problem: &str) -> Error {
    contrail_recording::Error::Damaged { place: place.into(), problem: problem.into() }.into()
}

fn through_store(error: Error) -> object_store::Error {
    object_store::Error::Generic { store: "cluster", source: error.into() }
}

/// Gets back an error of ours that has passed through a store.
impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Error {
        match error {
            object_store::Error::Generic { source, .. } => {
                if let Some(error) = source.downcast_ref::<contrail_recording::Error>() {
                    return error.clone().into();
                }
                source.downcast().map_or_else(|other| Error::Files(other.to_string()), |ours| *ours)
            }
            object_store::Error::NotFound { path, source } => {
                source.downcast().map_or_else(|_| absent(&path), |ours| *ours)
            }
            other => Error::Files(other.to_string()),
        }
    }
}
