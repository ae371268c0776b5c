use contrail_recording::{ChunkHash, RecordingId};

use crate::UploadId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "there is no recording {0} on this cluster: it was never saved, was deleted, or has expired"
    )]
    UnknownRecording(RecordingId),
    #[error("there is no upload {0}: it never began, or it was abandoned or deleted")]
    UnknownUpload(UploadId),
    #[error("the store has no chunk {object} of recording {recording}")]
    UnknownChunk { recording: RecordingId, object: ChunkHash },
    #[error("the chunk sent as {claimed} does not match that hash: its bytes hash to {actual}")]
    WrongHash { claimed: ChunkHash, actual: ChunkHash },
    #[error("the manifest cannot be used: {0}")]
    BadManifest(String),
    #[error("upload {upload} is of recording {expected}, but this is the manifest of {actual}")]
    OtherRecording { upload: UploadId, expected: RecordingId, actual: RecordingId },
    #[error(
        "this manifest does not continue {newest}, the latest saved snapshot of upload {upload}"
    )]
    NoContinuation { upload: UploadId, newest: RecordingId },
    #[error("upload {upload} is saved already, and its manifest does not name chunk {chunk}")]
    ForeignChunk { upload: UploadId, chunk: ChunkHash },
    #[error(
        "the upload lacks {missing} of the {total} chunks that its manifest names, or has them \
         damaged, such as {example}"
    )]
    Incomplete { missing: usize, example: ChunkHash, total: usize },
    #[error("the store's copy of chunk {object} of recording {recording} does not match its hash")]
    Damaged { recording: RecordingId, object: ChunkHash },
    #[error(
        "the store has lost or damaged {}, which is an earlier chunk of this run. All else is kept \
         under the run's name; upload a copy that has the chunk under that name to repair it",
        upload.chunk(*chunk)
    )]
    DamagedRun { upload: UploadId, chunk: ChunkHash },
    /// No repeat gets past this, unlike [`Error::Store`].
    #[error("the store has lost or damaged {0}")]
    Lost(String),
    #[error("this belongs to {0}; only that user or an administrator may change it")]
    NotOwner(String),
    #[error("you have no upload of recording {0}")]
    NoClaim(RecordingId),
    #[error("{recording} is in several of your uploads; name one of them: {}", names.join(", "))]
    Ambiguous { recording: RecordingId, names: Vec<String> },
    #[error(
        "{recording} is an earlier snapshot of your run {name}, and other uploads can have it too; \
         if you mean that whole run, name it"
    )]
    SharedLength { recording: RecordingId, name: String },
    #[error("{0} has changed since this request was made")]
    Changed(String),
    #[error("{left} of the {total} stored chunks are still to be checked; send the manifest again")]
    Checking { left: usize, total: usize },
    #[error("recording {recording} is in use by query {query}; wait for it to end, or cancel it")]
    InUse { recording: RecordingId, query: String },
    #[error("{0} is held against deletion; release it first")]
    Held(String),
    /// By a check of the caller's, which gives the reason.
    #[error("{0}")]
    NoMoreReaders(String),
    #[error("the name {0} is taken")]
    NameTaken(String),
    #[error("{0}")]
    BadLabel(String),
    #[error("this user has {0} unfinished uploads already; finish some, or wait until they expire")]
    TooManyUploads(usize),
    #[error("{0}; delete some, or ask an administrator")]
    OverQuota(String),
    #[error(
        "{user} has made {limit} uploads, the deleted ones included, which is all that \
         `uploads_per_user` allows; ask an administrator to raise that"
    )]
    TooManyTombstones { user: String, limit: u64 },
    #[error("nothing can be saved, because {0}")]
    NotDurable(String),
    #[error("{0}")]
    Full(String),
    #[error(
        "the store is nearly full, and is dropping caches or unfinished uploads to make room; try again"
    )]
    Reclaiming,
    #[error(
        "this node must reach both etcd and the store, to see that etcd has lost nothing; try again"
    )]
    Unconfirmed,
    #[error("etcd has lost data, and the catalog is being rebuilt from the store: {0}; try again")]
    Rebuilding(String),
    #[error(
        "{what} must wait until all nodes are upgraded. {node} still runs an earlier release, or \
         did in the last ten minutes; try again"
    )]
    Upgrading { what: &'static str, node: String },
    #[error(
        "the store has failed on a recording since etcd was rebuilt, and this may be it; try again, or \
         ask an administrator to run `contrail recordings rebuild`"
    )]
    Unentered,
    #[error("the catalog kept changing under this request; try again")]
    Contended,
    #[error("{key} is unreadable: {problem}")]
    Unreadable { key: String, problem: serde_json::Error },
    #[error(transparent)]
    Etcd(#[from] contrail_etcd::Error),
    #[error("the store failed: {}", reason(.0))]
    Store(#[source] object_store::Error),
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Error {
        match contrail_store::is_full(&error) {
            true => Error::Full(reason(&error)),
            false => Error::Store(error),
        }
    }
}

/// Leaves out the library's opening words, which tell a user nothing.
fn reason(error: &object_store::Error) -> String {
    match error {
        object_store::Error::Generic { source, .. } => source.to_string(),
        other => other.to_string(),
    }
}

impl Error {
    /// Whether the same step may succeed later, with nothing mended.
    pub(crate) fn may_pass(&self) -> bool {
        use Error::*;
        matches!(self, Etcd(_) | Store(_) | Contended | NotDurable(_))
    }

    /// Fails as [`Error::Incomplete`] if any of an upload's `total` chunks is `missing`.
    pub(crate) fn unless_complete(
        mut missing: impl Iterator<Item = ChunkHash>,
        total: usize,
    ) -> Result<(), Error> {
        let Some(example) = missing.next() else { return Ok(()) };
        Err(Error::Incomplete { missing: 1 + missing.count(), example, total })
    }
}
