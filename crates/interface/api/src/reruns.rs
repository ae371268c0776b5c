//! A recording's inputs, run again with something changed.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Big;

/// What to change. All bytes are in Base64.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RerunRequest {
    /// The ELF file of a new build. It needs no symbols.
    pub program: Option<String>,
    #[serde(default)]
    pub files: Vec<NewFile>,
    /// They are applied in turn.
    #[serde(default)]
    pub replace: Vec<TextChange>,
    /// The budget. By default it is twice what was recorded, and a billion more.
    pub instructions: Option<Big>,
}

/// Takes the place of a file that the guest was given, or joins those.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFile {
    /// Absolute, or from the guest's first working folder.
    pub path: String,
    pub content: String,
}

/// Replaces a text wherever it lies within one input, other than the clock, random bytes and notices.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TextChange {
    pub old: String,
    pub new: String,
    /// Only in the input with this number.
    pub input: Option<Big>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rerun {
    pub end: RerunEnd,
    /// How it ended, in words, and how the recorded run did.
    pub ending: String,
    pub recorded_ending: String,
    pub instructions: Big,
    pub recorded_instructions: Big,
    /// How many recorded replies were compared. A reply is all that was sent on a channel between two
    /// of its inputs.
    pub replies: Big,
    pub differing: DifferenceCounts,
    /// The first hundred of each kind, by kind and then by time.
    pub differences: Vec<Difference>,
    /// Absent if all calls came in the recorded order.
    pub divergence: Option<Divergence>,
    /// For each of the request's `replace`, how many inputs it changed.
    pub replaced: Vec<Big>,
    /// For each of the request's `files`.
    pub files: Vec<FileUse>,
    /// What the guest asked for, and the recording does not have: the first few files and connections.
    pub lacking: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RerunEnd {
    Exit,
    Fault,
    /// It came to the end of a recording whose run went on.
    CutShort,
    /// It was stopped, so the later replies were not compared.
    OverBudget,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DifferenceCounts {
    pub replies: Big,
    pub printed: Big,
    pub written: Big,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceKind {
    Reply,
    /// On the standard output or error.
    Printed,
    /// To a file.
    Written,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    pub kind: DifferenceKind,
    pub channel: u32,
    /// The file, for what was `written`.
    pub path: Option<String>,
    /// Nanoseconds since 1970.
    pub time: Big,
    /// The recording's last input on that channel, or on any if that has had none.
    pub input: Option<Big>,
    /// The output that has the first byte that differs. It is absent if that run sent no such byte.
    pub recorded_output: Option<Big>,
    pub new_output: Option<Big>,
    /// The first few lines that only the recording has, and only the rerun. They are escaped, and
    /// long ones are cut down to where they differ.
    pub removed: Vec<String>,
    pub added: Vec<String>,
}

/// The first call that was not the one that the recording has next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Divergence {
    pub time: Big,
    /// How many instructions the rerun had completed.
    pub instruction: Big,
    /// Such as `reads the clock`.
    pub call: String,
    /// Such as `output 7, on channel 101`.
    pub recorded: String,
    pub recorded_instruction: Big,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileUse {
    /// As the guest sees it.
    pub path: String,
    /// Whether the recorded run had no file of that path.
    pub is_new: bool,
    pub was_read: bool,
}
