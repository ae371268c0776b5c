//! Saving, listing and deleting watches.

use contrail_api::{Alert, AlertPage, AlertsRequest, IDEMPOTENCY_KEY, NewWatch, Watch, WatchList};

use crate::queries::{fresh_key, in_path};
use crate::{Client, Error, Method};

const WATCHES: &str = "/v1/watches";

impl Client {
    /// Returns once it is saved. All of a user's calls with one `key` make one watch.
    pub async fn save_watch(&self, watch: &NewWatch, key: Option<&str>) -> Result<Watch, Error> {
        let key = key.map_or_else(fresh_key, Into::into);
        self.json(|node| {
            node.request(Method::POST, WATCHES).header(IDEMPOTENCY_KEY, &key).json(watch)
        })
        .await
    }

    pub async fn watches(&self) -> Result<WatchList, Error> {
        self.json(|node| node.request(Method::GET, WATCHES)).await
    }

    pub async fn watch(&self, id: &str) -> Result<Watch, Error> {
        self.json(|node| node.request(Method::GET, &watch_path(id, ""))).await
    }

    pub async fn delete_watch(&self, id: &str) -> Result<(), Error> {
        let request = |node: &crate::Node| node.request(Method::DELETE, &watch_path(id, ""));
        self.exchange(request, reqwest::Response::bytes).await.map(drop)
    }

    /// The latest first. It stops reading once it has more than `limit`.
    pub async fn alerts(&self, id: &str, limit: usize) -> Result<Vec<Alert>, Error> {
        let (path, mut all) = (watch_path(id, "/alerts"), Vec::new());
        let mut request = AlertsRequest::default();
        loop {
            let page: AlertPage =
                self.json(|node| node.request(Method::GET, &path).query(&request)).await?;
            all.extend(page.alerts);
            request.after = page.next;
            if request.after.is_none() || all.len() > limit {
                return Ok(all);
            }
        }
    }
}

fn watch_path(id: &str, rest: &str) -> String {
    format!("{WATCHES}/{}{rest}", in_path(id))
}
