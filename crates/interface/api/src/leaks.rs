//! Sources by pattern, and the flows from one customer's secret into another customer's output.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Big, Excerpt, Framing, PolicyNote};

/// Narrows a query's sources, which may have one term, to the matches of a regular expression.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SourcePattern {
    /// Of each match its first group counts, or else all of it.
    pub expression: String,
    #[serde(default)]
    pub ignore_case: bool,
    /// With too many matches, or too much to search, the sources are then more than the matches.
    /// Without it that is an error. A query's `leaks` are exact either way.
    #[serde(default)]
    pub may_widen: bool,
}

/// Which flows of an answer are leaks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LeakQuestion {
    /// A regular expression. The first group of each match in an input is a secret, or else all of the match.
    pub secret: String,
    /// A regular expression whose first group names a message's customer. Without it, every flow
    /// of a secret is listed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// Gives each byte the `field` of its own request. Without it, an event could belong to any
    /// customer of its connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub framing: Option<Framing>,
    /// In place of `framing`, a regular expression for the first line of each request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub requests: Option<String>,
    /// With `requests`, a regular expression for the first line of each reply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replies: Option<String>,
    #[serde(default)]
    pub ignore_case: bool,
    /// Also lists the flows of which an end names no customer, such as those into a log.
    #[serde(default)]
    pub unnamed: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct LeaksRequest {
    /// The previous page's `next_sink`.
    pub first_sink: Option<Big>,
}

/// In the order of their outputs. A page may be empty and still have a `next_sink`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LeakPage {
    #[serde(flatten)]
    pub note: PolicyNote,
    pub leaks: Vec<Leak>,
    /// How many further outputs hold a secret, and are left out since an end names no customer.
    pub unnamed_outputs: Big,
    pub next_sink: Option<Big>,
    /// The query is running and has no more rows yet, so wait a moment before the next page.
    pub growing: bool,
}

/// Secrets of one input that reached one output. The bytes that take part are `marked`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Leak {
    pub kind: LeakKind,
    pub input: Excerpt,
    pub output: Excerpt,
    /// The customers to whom the secrets may belong.
    pub from: Vec<String>,
    /// Those who may have got them.
    pub to: Vec<String>,
    /// An output is listed with its 100 gravest inputs. With the last of those, how many more it has.
    pub further_inputs: Big,
    /// How many of those are of each kind.
    pub further_certain: Big,
    pub further_possible: Big,
}

/// The later is the graver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum LeakKind {
    /// The input or the output names no customer.
    Unnamed,
    /// An end could belong to several customers, so the two may differ.
    Possible,
    /// The two ends belong to different customers.
    Certain,
}

impl LeakQuestion {
    /// For the query whose answer it is asked of.
    pub fn sources(&self) -> SourcePattern {
        let expression = self.secret.clone();
        SourcePattern { expression, ignore_case: self.ignore_case, may_widen: true }
    }
}
