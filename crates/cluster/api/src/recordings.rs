//! Recordings, and the uploads that make them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Big;

/// A saved recording.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedRecording {
    /// BLAKE3 of the manifest, in hex.
    pub id: String,
    pub name: String,
    /// The user who uploaded it first.
    pub owner: String,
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
    /// For people: up to 200 bytes, with no control characters. It need not be unique.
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
