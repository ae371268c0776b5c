//! Recordings, and the uploads that make them.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Big;

/// One user's claim on a saved recording. Several may have the same ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedRecording {
    /// BLAKE3 of the manifest, in hex.
    pub id: String,
    /// No other claim has it.
    pub name: String,
    pub owner: String,
    /// Who else may read it: `user:NAME`, `group:NAME` or `everyone`.
    pub readers: Vec<String>,
    pub uploaded_unix_seconds: u64,
    pub chunks: u64,
    /// The size of one copy.
    pub stored_bytes: Big,
    pub facts: RunFacts,
}

/// Section 5 of the machine's specification.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunFacts {
    pub instructions: Big,
    pub inputs: Big,
    pub input_bytes: Big,
    pub outputs: Big,
    pub output_bytes: Big,
    pub output_sha256: String,
    /// `exit` or `fault`.
    pub end: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecordingList {
    pub recordings: Vec<SavedRecording>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUpload {
    /// For people: up to 200 bytes, with no control characters. If it is empty or taken, the
    /// recording is saved under it with a suffix.
    #[serde(default)]
    pub name: String,
    /// The recording's ID, if it is known already. An earlier upload of it is then resumed.
    #[serde(default)]
    pub recording: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    pub id: String,
    /// The hashes of the chunks that need not be sent again.
    pub received: Vec<String>,
}

/// What comparing the catalog with the store led to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rebuild {
    pub restored: Vec<SavedRecording>,
    /// One sentence for each folder of the store that could not be dealt with.
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ClaimChoice {
    /// The one claim that is meant, which for an administrator may be another user's. With no name,
    /// all of the caller's own are meant.
    pub name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Readers {
    /// Up to 64, each `user:NAME`, `group:NAME` or `everyone`.
    pub readers: Vec<String>,
}
