//! An administrator who keeps issuing and revoking tokens, and their holders, who keep trying them.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use super::Scene;
use super::http::{self, Body, Call, Client};
use crate::history::{AUDITOR, Request};

const ISSUE_INTERVAL: Duration = Duration::from_secs(1);
const USE_INTERVAL: Duration = Duration::from_millis(200);
/// A rollback would undo the latest tokens and revocations, so the holders try those.
const RECENT: usize = 30;

#[derive(Clone)]
struct Holder {
    id: String,
    client: Client,
}

/// Every second token is revoked. At the end all are tried once more.
pub(super) async fn run(administrator: Client, scene: &Scene) -> Result<()> {
    let holders = RefCell::new(Vec::new());
    // A holder waits for no earlier reply, so that some request meets each node as soon as it answers again.
    let try_one = async |()| {
        let recent = holders.borrow().rchunks(RECENT).next().map(<[Holder]>::to_vec);
        if let Some(holder) = recent.unwrap_or_default().choose(&mut rand::rng()) {
            holder.client.attempt(&holder.call(), http::patience(1)).await;
        }
    };
    let ticks = stream::repeat(()).then(|()| sleep(USE_INTERVAL));
    let trying = ticks.take_until(scene.stop.cancelled()).for_each_concurrent(None, try_one);
    let (issued, ()) = tokio::join!(issue_and_revoke(&administrator, &holders, scene), trying);
    for holder in holders.take() {
        holder.client.renamed(AUDITOR.into()).insist(&holder.call()).await;
    }
    issued
}

async fn issue_and_revoke(
    administrator: &Client,
    holders: &RefCell<Vec<Holder>>,
    scene: &Scene,
) -> Result<()> {
    for number in (0..).take_while(|_| !scene.stop.is_cancelled()) {
        let name = format!("holder-{number}");
        let body = Body::Json(json!({ "user": name }));
        let issue = Call::new(Request::IssueToken, Method::POST, "/v1/tokens".into(), body);
        let (reply, body) = administrator.insist(&issue).await;
        let fields = http::field(&body, "id").zip(http::field(&body, "secret"));
        let (id, secret) = fields.with_context(|| format!("no token: {reply:?}"))?;
        let mut client = administrator.renamed(name);
        client.token = secret;
        holders.borrow_mut().push(Holder { id: id.clone(), client });
        sleep(ISSUE_INTERVAL).await;
        if number % 2 == 1 {
            let path = format!("/v1/tokens/{id}");
            let request = Request::RevokeToken { token: id };
            administrator.insist(&Call::new(request, Method::DELETE, path, Body::None)).await;
        }
    }
    Ok(())
}

impl Holder {
    fn call(&self) -> Call {
        Call::get(Request::UseToken { token: self.id.clone() }, "/v1/session".into())
    }
}
