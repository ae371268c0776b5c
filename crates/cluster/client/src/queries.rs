//! Submitting, watching and cancelling queries.

use contrail_api::{
    Across, ClusterView, EventPage, EventSearch, Explanation, ExplanationRequest, FlowRequest,
    FlowSummary, Follower, FollowerList, Graph, GraphList, IDEMPOTENCY_KEY, LeakPage, LeakQuestion,
    LeaksRequest, NewQuery, QueryFilter, QueryPage, QueryStatus, RangeList, RangesRequest,
    SinkRange, SourcePattern, Spec,
};
use contrail_query::{Policy, Query};
use contrail_recording::RecordingId;

use crate::{Client, Error, Method};

impl Client {
    /// Returns once the query is saved. If the status has `text`, that is the whole answer. A busy
    /// cluster is an error, and is not asked again.
    pub async fn submit(&self, recording: &str, query: &Query) -> Result<QueryStatus, Error> {
        self.submit_once(recording, query, &fresh_key()).await
    }

    /// The same for a query that is to replay the recording, even if that is linked.
    pub async fn submit_cold(&self, recording: &str, query: &Query) -> Result<QueryStatus, Error> {
        self.post_query(recording, query, &fresh_key(), true).await
    }

    /// However often this is called with one `key`, by any of a user's clients, it makes one query.
    pub async fn submit_once(
        &self,
        recording: &str,
        query: &Query,
        key: &str,
    ) -> Result<QueryStatus, Error> {
        self.post_query(recording, query, key, false).await
    }

    async fn post_query(
        &self,
        recording: &str,
        query: &Query,
        key: &str,
        cold: bool,
    ) -> Result<QueryStatus, Error> {
        let body = NewQuery {
            recording: recording.into(),
            query: Spec::new(query),
            cold,
            across: None,
            matching: None,
        };
        self.post(&body, key).await
    }

    /// For a query that follows its flow into other recordings. [`Client::flow`] reads it.
    pub async fn submit_across(
        &self,
        recording: &str,
        query: &Query,
        across: Across,
        cold: bool,
    ) -> Result<QueryStatus, Error> {
        let (recording, query) = (recording.into(), Spec::new(query));
        let body = NewQuery { recording, query, cold, across: Some(across), matching: None };
        self.post(&body, &fresh_key()).await
    }

    /// For a query whose sources the node narrows to the matches of a pattern.
    pub async fn submit_matching(
        &self,
        recording: &str,
        query: &Query,
        pattern: SourcePattern,
        cold: bool,
    ) -> Result<QueryStatus, Error> {
        let (recording, query) = (recording.into(), Spec::new(query));
        let body = NewQuery { recording, query, cold, across: None, matching: Some(pattern) };
        self.post(&body, &fresh_key()).await
    }

    pub async fn leaks(
        &self,
        id: &str,
        question: &LeakQuestion,
        request: LeaksRequest,
    ) -> Result<LeakPage, Error> {
        let path = query_path(id, "/leaks");
        self.json(|node| node.bulk(Method::POST, &path).query(&request).json(question)).await
    }

    /// With its parts. It waits for the query to end, through any failover.
    pub async fn flow(&self, id: &str) -> Result<FlowSummary, Error> {
        let (path, request) = (query_path(id, "/flow"), FlowRequest { parts: Some(true) });
        let client = self.for_saved_query().for_long_request();
        client.json(|node| node.stream(&path).query(&request)).await
    }

    async fn post(&self, body: &NewQuery, key: &str) -> Result<QueryStatus, Error> {
        self.json(|node| {
            node.request(Method::POST, "/v1/queries").header(IDEMPOTENCY_KEY, key).json(body)
        })
        .await
    }

    pub async fn status(&self, id: &str) -> Result<QueryStatus, Error> {
        self.json(|node| node.request(Method::GET, &query_path(id, ""))).await
    }

    /// At most `count` ranges, which together hold each row of the query's answer once.
    pub async fn ranges(&self, id: &str, count: u32) -> Result<Vec<SinkRange>, Error> {
        let (path, request) = (query_path(id, "/ranges"), RangesRequest { count });
        let list = self.json::<RangeList>(|node| node.request(Method::GET, &path).query(&request));
        Ok(list.await?.ranges)
    }

    /// A query that has already ended stays as it is.
    pub async fn cancel(&self, id: &str) -> Result<QueryStatus, Error> {
        self.json(|node| node.request(Method::POST, &query_path(id, "/cancel"))).await
    }

    pub async fn queries(&self, filter: &QueryFilter) -> Result<QueryPage, Error> {
        self.json(|node| node.request(Method::GET, "/v1/queries").query(filter)).await
    }

    /// It waits for as long as the node works on it, and starts again elsewhere if that one fails.
    pub async fn explain(
        &self,
        recording: RecordingId,
        request: ExplanationRequest,
    ) -> Result<Explanation, Error> {
        let path = format!("/v1/recordings/{recording}/explanation");
        self.for_long_request().json(|node| node.stream(&path).query(&request)).await
    }

    pub async fn search_events(
        &self,
        recording: RecordingId,
        search: &EventSearch,
    ) -> Result<EventPage, Error> {
        let path = format!("/v1/recordings/{recording}/events");
        self.json(|node| node.request(Method::GET, &path).query(search)).await
    }

    /// JSON that Perfetto opens.
    pub async fn trace(&self, id: &str) -> Result<bytes::Bytes, Error> {
        let request = |node: &crate::Node| node.request(Method::GET, &query_path(id, "/trace"));
        self.exchange(request, reqwest::Response::bytes).await
    }

    pub async fn followers(&self) -> Result<Vec<Follower>, Error> {
        let list: FollowerList =
            self.json(|node| node.request(Method::GET, "/v1/followers")).await?;
        Ok(list.followers)
    }

    pub async fn graphs(&self, recording: RecordingId) -> Result<GraphList, Error> {
        self.json(|node| node.request(Method::GET, &format!("/v1/recordings/{recording}/graphs")))
            .await
    }

    /// Starts a link if need be. While one is under way, its ID serves as a query's does.
    pub async fn link(&self, recording: RecordingId, policy: Policy) -> Result<Graph, Error> {
        let path = format!("/v1/recordings/{recording}/graphs/{policy}");
        self.json(|node| node.request(Method::PUT, &path)).await
    }

    pub async fn unlink(&self, recording: RecordingId, policy: Policy) -> Result<Graph, Error> {
        let path = format!("/v1/recordings/{recording}/graphs/{policy}");
        self.json(|node| node.request(Method::DELETE, &path)).await
    }

    pub async fn cluster(&self) -> Result<ClusterView, Error> {
        self.json(|node| node.request(Method::GET, "/v1/cluster")).await
    }

    /// Empties one node's caches. To choose the node, list no other.
    pub async fn empty_caches(&self) -> Result<(), Error> {
        let request = |node: &crate::Node| node.request(Method::DELETE, "/v1/caches");
        self.exchange(request, reqwest::Response::bytes).await.map(drop)
    }

    /// One node's metrics, as Prometheus reads them. To choose the node, list no other.
    pub async fn metrics(&self) -> Result<String, Error> {
        self.exchange(|node| node.request(Method::GET, "/metrics"), reqwest::Response::text).await
    }
}

pub(crate) fn query_path(id: &str, action: &str) -> String {
    format!("/v1/queries/{}{action}", in_path(id))
}

/// A mistyped ID must not lead to another route, so what no ID holds is replaced.
pub(crate) fn in_path(id: &str) -> String {
    id.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_")
}

pub(crate) fn fresh_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}
