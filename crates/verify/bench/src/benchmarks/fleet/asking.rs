//! What people ask of the fleet while it runs, and how far the cluster is behind it.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use contrail_api::{ManyEventsPage, SavedRecording, unix_nanoseconds};
use contrail_client::Method;
use contrail_query::{Range, Row};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::time::Instant;

use super::shops::{REQUEST_BYTES, Shop};
use crate::cluster::Cluster;
use crate::questions::TABLE;

const SEARCHED_SPAN: Duration = Duration::from_secs(600);

/// For each run, at one moment, in seconds.
pub(super) struct Lags {
    /// The age of its oldest request that is not saved.
    pub(super) of_saves: Vec<f64>,
    /// The age of its oldest save that is not linked.
    pub(super) of_links: Vec<f64>,
}

pub(super) struct Searched {
    pub(super) seconds: f64,
    /// Whether no shop was said to lack a part of the time.
    pub(super) is_complete: bool,
}

pub(super) async fn lags(cluster: &Cluster, shops: &[Shop]) -> Result<Lags> {
    let (client, now) = (cluster.client(), unix_nanoseconds());
    let (claims, followers) = tokio::try_join!(client.recordings(), client.followers())?;
    let saved = claims.into_iter().map(SavedRecording::freshest);
    let saved = HashMap::<_, _>::from_iter(saved.map(|it| (it.name, it.facts.outputs.0)));
    let age = |shop: &Shop| {
        let oldest = shop.time_of(saved.get(&shop.name).copied().unwrap_or(0));
        oldest.map_or(0.0, |time| now.saturating_sub(time) as f64 / 1e9)
    };
    // A run that is linked no further has an endless lag.
    let of_links =
        followers.iter().map(|it| it.stopped.as_ref().map_or(it.lag_seconds, |_| f64::INFINITY));
    Ok(Lags { of_saves: shops.iter().map(age).collect(), of_links: of_links.collect() })
}

/// Searches all runs for the word of one request. The search ends `age` before the present.
pub(super) async fn search(
    cluster: &Cluster,
    shops: &[Shop],
    age: Duration,
    random: &mut StdRng,
) -> Result<Searched> {
    let last = unix_nanoseconds() - age.as_nanos() as u64;
    let first = last - SEARCHED_SPAN.as_nanos() as u64;
    // A request's event is a little earlier than its reply.
    let within = |shop: &Shop| shop.answered_by(first + 10_000_000_000)..shop.answered_by(last);
    let served = Vec::from_iter(shops.iter().filter(|shop| !within(shop).is_empty()));
    let Some(shop) = served.choose(random) else { anyhow::bail!("no shop has had a request") };
    let request = random.random_range(within(shop));
    let word = String::from_iter(shop.word(request).bytes().map(|byte| format!("{byte:02x}")));
    let end = if age.is_zero() { String::new() } else { format!("&to={last}") };
    let path = format!("/v1/events?contains={word}&from={first}{end}&pages=512");
    let (began, mut pages, mut start) = (Instant::now(), Vec::new(), Some(String::new()));
    while let Some(path) = start.map(|start| format!("{path}{start}")) {
        let mut page: ManyEventsPage =
            cluster.client().json(|node| node.request(Method::GET, &path)).await?;
        let following = std::mem::take(&mut page.following);
        pages.extend([page].into_iter().chain(following));
        start = pages.last().and_then(|page| Some(format!("&start={}", page.next.as_ref()?)));
    }
    let (seconds, mut is_complete, mut is_covered) = (began.elapsed().as_secs_f64(), true, false);
    for page in &pages {
        let name = page.recording.as_ref().map_or("", |it| &it.name);
        ensure!(page.failure.is_none(), "{name} cannot be searched: {:?}", page.failure);
        is_complete &= page.gaps.is_empty() || !name.starts_with("shop-");
        let found = Vec::from_iter(page.events.iter().map(|event| event.number.0));
        let is_right = match name == shop.name {
            true => {
                let lacks_it =
                    page.gaps.unsaved_after.is_some_and(|it| Some(it.0) < shop.time_of(request));
                found == [request; 2] || (lacks_it && found.iter().all(|&it| it == request))
            }
            false => found.is_empty(),
        };
        ensure!(is_right, "a search for request {request} of {} was WRONG: {page:?}", shop.name);
        is_covered |= name == shop.name;
    }
    ensure!(is_covered, "a search was WRONG, since it left out {}", shop.name);
    Ok(Searched { seconds, is_complete })
}

/// Asks by name for the sources of a shop's newest saved reply, and returns the wait.
pub(super) async fn query(cluster: &Cluster, shop: &Shop) -> Result<f64> {
    let (began, path) = (Instant::now(), format!("/v1/recordings/{}", shop.name));
    let saved: SavedRecording = cluster.client().json(|it| it.request(Method::GET, &path)).await?;
    let reply = saved.facts.outputs.0.saturating_sub(1);
    let query = json!({"sinks": [{"events": [reply, reply]}], "policy": TABLE});
    let call = cluster.call().query(&shop.name, query.to_string()).timeout(cluster.timeout());
    let rows = call.text().await?.lines().map(str::parse).collect::<Result<Vec<Row>, _>>()?;
    let positions = reply * REQUEST_BYTES..(reply + 1) * REQUEST_BYTES;
    let right = positions.map(|sink| Row { sink, sources: vec![Range::only(sink)] });
    ensure!(right.eq(rows), "the answer about reply {reply} of {} was WRONG", shop.name);
    Ok(began.elapsed().as_secs_f64())
}
