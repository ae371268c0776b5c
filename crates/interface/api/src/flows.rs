//! A flow through several recorded services: `docs/users/across-services.md`.

use contrail_query::Peers;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Big, EventGroup, Moment, Newcomer, PolicyNote, SavedRecording};

/// Makes a query follow its flow into other recordings. The query's grain must be `byte`, and it must
/// select everything on the side that is asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Across {
    pub direction: Direction,
    /// Looks for the other ends of connections only in recordings with such names, in which `*`
    /// stands for anything. The default is all that the user may read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub names: Option<String>,
    /// And only in those with these labels: `KEY=VALUE`, or several with commas between them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub labels: Option<String>,
    /// Leaves out the ends of the flow that are earlier, each by its own service's clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<Moment>,
    /// The same for those that are later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<Moment>,
    /// Declares peers as outside, besides the cluster's `outside_networks`. Each is written as
    /// `10.1.2.3`, `10.1.2.3:4567` or `10.1.0.0/16`. A flow is complete where it reaches such a peer,
    /// and still crosses each connection whose other end is recorded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub outside: Vec<Peers>,
}

/// What is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// The flow is followed back from the query's sinks.
    Sources,
    /// The flow is followed on from the query's sources.
    Sinks,
}

/// What some bytes of one recording are to a flow. All but the first are on the side that was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// The question is about them, or the flow was followed into the recording by them.
    Entered,
    /// They were followed into another recording, or another part of the same.
    Crossed,
    /// They are on no connection, but in a file, an argument, the clock or a standard stream.
    Ended,
    /// No recording that was looked at has the other end of their connection, and its peer is declared as outside.
    Unrecorded,
    /// Several connections fit.
    Ambiguous,
    /// The other end has other bytes at their offset.
    Differs,
    /// The other end has no bytes at their offset. Unless the leg is `in_doubt`, it never read them.
    Missing,
    /// The recording does not give the addresses of their channel.
    Unaddressed,
    /// The flow had crossed too many times to be followed further, or had gone beyond the 1,000 nearest runs.
    NotFollowed,
    /// Their other end may be in a part of an unfinished run that had not been saved.
    Unsaved,
    /// Their connection's opening has expired, in this recording or in one that may have its other end.
    Expired,
    /// No recording that was looked at has the other end of their connection, and nobody has declared its peer as outside.
    Unpaired,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FlowRequest {
    /// Adds the positions of all its bytes.
    pub parts: Option<bool>,
}

/// Where a flow went, and where it leaves what is recorded.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FlowSummary {
    #[serde(flatten)]
    pub note: PolicyNote,
    pub direction: Direction,
    /// False if any leg is `in_doubt`.
    pub complete: bool,
    /// The peers that the question and the cluster's settings declared as outside.
    #[serde(default)]
    #[schema(value_type = Vec<String>, required = true)]
    pub outside: Vec<Peers>,
    /// Those that it reached, beginning with the query's, and then any others that a leg names.
    pub recordings: Vec<RecordingName>,
    /// By their first events' times, away from the question.
    pub legs: Vec<FlowLeg>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<FlowPart>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordingName {
    pub id: String,
    pub name: String,
    /// Its run was still being recorded, or was cut short. Only this length of it was looked at.
    pub unfinished: bool,
    /// Present if its run's start has expired. No flow is followed back beyond that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<crate::KeptFrom>,
}

/// The events of one recording that have one fate. A leg with no events says that the flow has entered
/// a run that is `unsaved` or `expired` for some of the time that was asked about.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FlowLeg {
    pub recording_name: String,
    pub fate: Fate,
    /// The flow may go on from here, within what is recorded.
    #[serde(default)]
    #[schema(required = true)]
    pub in_doubt: bool,
    /// Of the recording that they were followed into, or that may have lacked their other end.
    pub into_name: Option<String>,
    pub events: Big,
    pub bytes: Big,
    pub first_time: Big,
    /// Unless they crossed, the five peers that have the most of them.
    pub peers: Vec<EventGroup>,
    /// All this, as a sentence.
    pub told: String,
}

/// The bytes of one recording that have one fate.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FlowPart {
    pub recording: String,
    pub fate: Fate,
    /// The recording that they were followed into, or that may have lacked their other end.
    pub into: Option<String>,
    /// Their positions, as maximal runs in ascending order, each `[first, last]`.
    pub runs: Vec<[Big; 2]>,
}

impl Across {
    /// Looks into every recording, at all times, and declares nobody as outside.
    pub fn new(direction: Direction) -> Across {
        Across { direction, names: None, labels: None, from: None, to: None, outside: Vec::new() }
    }
}

impl From<&SavedRecording> for RecordingName {
    fn from(claim: &SavedRecording) -> RecordingName {
        RecordingName {
            id: claim.id.clone(),
            name: claim.name.clone(),
            unfinished: claim.is_unfinished(),
            kept_from: claim.facts.kept_from,
        }
    }
}

/// It has an empty ID.
impl From<&Newcomer> for RecordingName {
    fn from(newcomer: &Newcomer) -> RecordingName {
        let name = newcomer.name.clone();
        RecordingName { id: String::new(), name, unfinished: true, kept_from: None }
    }
}
