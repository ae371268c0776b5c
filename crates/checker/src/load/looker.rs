//! A user who has flows explained, and searches for events.

use std::time::Duration;

use tokio::time::sleep;

use super::http::{Call, Client};
use super::{Saved, Scene};
use crate::history::Request;
use crate::lookups::Lookup;

const PAUSE: Duration = Duration::from_millis(200);

pub(super) async fn run(client: Client, scene: &Scene) {
    while let Some(Saved { recording, run }) = scene.any_recording().await {
        let lookups = &scene.corpus.runs[run].lookups;
        let lookup = rand::random_range(0..lookups.len());
        let base = format!("/v1/recordings/{recording}");
        let call = match &lookups[lookup] {
            Lookup::Explain { input, output, policy, .. } => Call::get(
                Request::Explain { recording, run, lookup },
                format!(
                    "{base}/explanation?input_position={input}&output_position={output}&policy={policy}"
                ),
            ),
            Lookup::Search { side, hex, .. } => Call::get(
                Request::Search { recording, run, lookup },
                format!("{base}/events?side={side}&contains={hex}"),
            ),
        };
        client.insist(&call).await;
        sleep(PAUSE).await;
    }
}
