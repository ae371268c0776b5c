//! The cluster, as one node sees it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Big;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterView {
    /// The name of the node that answered.
    pub served_by: String,
    pub running_queries: u32,
    /// In order of name.
    pub nodes: Vec<NodeView>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeView {
    pub name: String,
    /// Where its API is, such as `https://alpha:7400`.
    pub url: String,
    pub cores: u32,
    pub memory_bytes: Big,
}
