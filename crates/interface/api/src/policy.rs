//! What an answer leaves out. Every interface takes these words from here.

use contrail_query::Policy;
use contrail_recording::Recording;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::KeptFrom;

/// What every interface for people asks under. A query that names no policy means `data`.
pub const POLICY_FOR_PEOPLE: Policy = Policy::Table;

/// The policy of an answer, and the influence that the answer therefore cannot show.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyNote {
    /// `copy`, `data`, `table` or `index`.
    #[schema(value_type = String)]
    pub policy: Policy,
    /// A sentence to show beside the answer.
    pub not_followed: String,
    /// Present if the run's start had expired. Both ends of the answer are clipped to what follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<KeptFrom>,
}

impl PolicyNote {
    pub fn new(policy: Policy, kept_from: Option<KeptFrom>) -> PolicyNote {
        PolicyNote { policy, not_followed: not_followed(policy).into(), kept_from }
    }

    pub fn of(policy: Policy, recording: &Recording) -> PolicyNote {
        PolicyNote::new(policy, KeptFrom::of(recording.start()))
    }
}

pub fn not_followed(policy: Policy) -> &'static str {
    match policy {
        Policy::Copy => "Arithmetic, look-ups and branches are not followed.",
        Policy::Data => "Branches and look-ups, even in constant tables, are not followed.",
        Policy::Table => "Branches, and look-ups in tables that can change, are not followed.",
        Policy::Index => "Branches are not followed.",
    }
}
