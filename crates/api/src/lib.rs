//! The public API's JSON types and errors, shared by nodes and clients. See `docs/api.md`.

mod error;
mod number;
mod recordings;
mod tokens;

pub use error::{ApiError, ErrorCode};
pub use number::Big;
pub use recordings::{NewUpload, Rebuild, RecordingList, RunFacts, SavedRecording, Upload};
pub use tokens::{IssuedToken, NewToken, Token, TokenList};
