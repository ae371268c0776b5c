//! A user who has flows explained, and searches for events.

use std::time::Duration;

use tokio::time::sleep;

use super::http::{Call, Client};
use super::querier::BUSY_PAUSE;
use super::{Saved, Scene};
use crate::corpus::Corpus;
use crate::history::{Inquiry, Reply, Request};
use crate::lookups::{Lookup, Search};

const PAUSE: Duration = Duration::from_millis(200);

pub(super) async fn run(client: Client, scene: &Scene) {
    while let Some(Saved { recording, run }) = scene.any_recording().await {
        let lookup = rand::random_range(0..scene.corpus.runs[run].lookups.len());
        look_up(&client, &scene.corpus, Inquiry { recording, run, lookup, start: None }).await;
        sleep(PAUSE).await;
    }
}

/// Asks until it is told something other than `busy`. A search goes on, each page from any node,
/// for as far as its matches are known. The caller bounds the time.
async fn look_up(client: &Client, corpus: &Corpus, mut inquiry: Inquiry) {
    let lookup = &corpus.runs[inquiry.run].lookups[inquiry.lookup];
    loop {
        match (lookup, client.insist(&call(lookup, &inquiry)).await.0) {
            (_, reply) if reply.code() == Some("busy") => sleep(BUSY_PAUSE).await,
            (Lookup::Search(search), Reply::Events(page)) => {
                let ahead = inquiry.start.unwrap_or(0) + 1..search.known_until.unwrap_or(u64::MAX);
                let next = page.next.and_then(|next| next.parse().ok());
                let Some(next) = next.filter(|next| ahead.contains(next)) else { return };
                inquiry.start = Some(next);
            }
            _ => return,
        }
    }
}

fn call(lookup: &Lookup, inquiry: &Inquiry) -> Call {
    let base = format!("/v1/recordings/{}", inquiry.recording);
    match lookup {
        Lookup::Explain { input, output, policy, .. } => Call::get(
            Request::Explain(inquiry.clone()),
            format!(
                "{base}/explanation?input_position={input}&output_position={output}&policy={policy}"
            ),
        ),
        Lookup::Search(Search { side, hex, .. }) => {
            let side = side.as_ref().map(|side| format!("&side={side}")).unwrap_or_default();
            let start = inquiry.start.map(|start| format!("&start={start}")).unwrap_or_default();
            let path = format!("{base}/events?contains={hex}{side}{start}");
            Call::get(Request::Search(inquiry.clone()), path)
        }
    }
}
