//! Standing questions about leaks, and the alerts that they raise.

use contrail_query::Policy;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Big, LeakQuestion, POLICY_FOR_PEOPLE};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWatch {
    /// A run's name. The watch covers every run to which that run's owner gives the name, now or later.
    pub name: String,
    pub question: LeakQuestion,
    /// The default is `table`.
    #[serde(default = "policy_for_people")]
    #[schema(value_type = String, required = false)]
    pub policy: Policy,
    /// The name of one of the cluster's `webhooks`, to which each alert is posted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub webhook: Option<String>,
    /// Also checks the outputs that were saved before the watch began.
    #[serde(default)]
    pub from_start: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Watch {
    pub id: String,
    pub user: String,
    pub asked: NewWatch,
    /// Whose runs it covers.
    pub run_owner: String,
    /// In nanoseconds since 1970, as are the other times.
    pub created: Big,
    /// This and the rest may be half a minute old.
    pub state: WatchState,
    /// Why it is behind, or has ended.
    pub reason: Option<String>,
    /// Every output that the cluster had by this time has been checked.
    pub checked_until: Big,
    pub alerts: u32,
    /// How many of those the webhook has not accepted yet.
    pub undelivered: u32,
    pub webhook_problem: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum WatchState {
    Watching,
    /// Outputs have waited for over a minute. They are checked once the watch can.
    Behind,
    /// It checks nothing any more.
    Ended,
}

/// The newest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WatchList {
    pub watches: Vec<Watch>,
    /// The names of the webhooks that a watch may use.
    pub webhooks: Vec<String>,
}

/// It holds no recorded bytes, and so no customer's name. It is also the body of a webhook's request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    /// A webhook may get an alert twice, but then with the same ID.
    pub id: String,
    pub watch: String,
    pub kind: AlertKind,
    /// A sentence for people.
    pub text: String,
    /// Of the output, or else the same as `raised`.
    pub time: Big,
    pub raised: Big,
    /// Identifies the run.
    pub claim: Option<String>,
    /// The number of the input that had the secret.
    pub input: Option<Big>,
    /// The number of the output that got it.
    pub output: Option<Big>,
    /// The page that shows the flow, or else the watch.
    pub link: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    /// A secret reached another customer.
    Leak,
    PossibleLeak,
    /// A secret reached an output, and an end names no customer.
    Flow,
    /// Some outputs expired or were deleted before they were checked.
    Unread,
    Behind,
    Ended,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AlertsRequest {
    /// The previous page's `next`.
    pub after: Option<String>,
}

/// The latest `time` first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AlertPage {
    pub alerts: Vec<Alert>,
    pub next: Option<String>,
}

impl WatchState {
    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            WatchState::Watching => "watching",
            WatchState::Behind => "behind",
            WatchState::Ended => "ended",
        }
    }
}

impl AlertKind {
    pub const ALL: [AlertKind; 6] = [
        AlertKind::Leak,
        AlertKind::PossibleLeak,
        AlertKind::Flow,
        AlertKind::Unread,
        AlertKind::Behind,
        AlertKind::Ended,
    ];

    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            AlertKind::Leak => "leak",
            AlertKind::PossibleLeak => "possible_leak",
            AlertKind::Flow => "flow",
            AlertKind::Unread => "unread",
            AlertKind::Behind => "behind",
            AlertKind::Ended => "ended",
        }
    }
}

fn policy_for_people() -> Policy {
    POLICY_FOR_PEOPLE
}
