//! One path from an input byte to an output byte.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Big, POLICY_FOR_PEOPLE, PolicyNote};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ExplanationRequest {
    pub input_position: Big,
    pub output_position: Big,
    /// `copy`, `data`, `table` (the default) or `index`.
    #[serde(default = "default_policy")]
    #[param(value_type = Option<String>)]
    pub policy: contrail_query::Policy,
}

fn default_policy() -> contrail_query::Policy {
    POLICY_FOR_PEOPLE
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    #[serde(flatten)]
    pub note: PolicyNote,
    pub flows: bool,
    /// In time order, from the call that read the input to the call that sent the output. There
    /// are none without a flow, and never more than 200.
    pub steps: Vec<Step>,
    /// Under `index`, where `table` would lose this path: in time order, and at most eight.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cuts: Vec<Cut>,
    /// How many instructions were replayed to find the steps.
    pub instructions_traced: Big,
}

impl Explanation {
    pub fn no_flow(note: PolicyNote) -> Explanation {
        Explanation {
            note,
            flows: false,
            steps: Vec::new(),
            cuts: Vec::new(),
            instructions_traced: Big(0),
        }
    }
}

/// An instruction that carried the value, or a loop of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Step {
    pub kind: StepKind,
    /// How many instructions completed before it, or before a loop's first.
    pub instruction: Big,
    /// Nanoseconds since 1970, as of the latest event.
    pub time: Big,
    pub pc: u32,
    /// Such as `lbu a5, 0(a1)`.
    pub assembly: String,
    pub code: Code,
    /// Where the function was called, if that was seen. It tells one `memcpy` from another.
    pub caller: Option<Code>,
    /// The calls by which `code` was inlined, from the innermost out. `caller` follows those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inlined_into: Vec<Code>,
    /// If the guest is an interpreter, such as the kit's Python, the line of the script that it was running.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub script: Option<Code>,
    /// Where the value was before. An `input` has none.
    pub from: Option<Place>,
    /// Where it was after, which is where the next step finds it. An `output` has none.
    pub to: Option<Place>,
    /// Present for a `loop`.
    pub repeats: Option<Repeats>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum StepKind {
    Input,
    Load,
    Store,
    /// From one register to another, unchanged.
    Copy,
    Arithmetic,
    /// The value was part of the address of a load or a store. `index` follows that, and `table`
    /// does for a look-up.
    Address,
    Loop,
    Output,
}

/// A load or a store whose address carried the value, and which is no look-up that `table` follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cut {
    /// How many instructions completed before it.
    pub instruction: Big,
    pub pc: u32,
    pub code: Code,
    /// The function that has the instruction, into which that of `code` may be inlined.
    pub function: Option<String>,
    pub is_store: bool,
    /// What it read or wrote.
    pub address: u32,
    /// The global variable at that address.
    pub table: Option<String>,
}

/// What the guest's ELF file says of an instruction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Code {
    /// The innermost, if some were inlined.
    pub function: Option<String>,
    pub file: Option<String>,
    pub line: Option<u32>,
    /// That line, if the ELF file holds its source.
    pub text: Option<String>,
}

/// One byte, of a register or of memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Place {
    /// Such as `a0`. Absent for memory.
    pub register: Option<String>,
    /// The address in memory, or the register's lane from 0 to 3.
    pub byte: u32,
    /// The whole register, or all that the next load reads along with the byte.
    pub value: u32,
    /// Such as `count`, `buffer+12` or `road->seconds`.
    pub variable: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repeats {
    /// How many instructions carried the value in all.
    pub count: Big,
    pub last_instruction: Big,
    pub last_time: Big,
    /// The functions that they were in, the busiest first, and at most eight.
    pub functions: Vec<String>,
}
