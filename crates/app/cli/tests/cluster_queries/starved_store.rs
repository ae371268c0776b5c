//! A store that is slow for all gets no more work for that, and so everybody's work ends.

use std::cell::Cell;
use std::collections::HashSet;
use std::time::{Duration, Instant};

use contrail_api::ErrorCode;
use futures::future::join_all;

use crate::harness::{Site, assert_answer, echo};
use crate::outages::until_ok;

const NODES: u8 = 3;
const CLIENTS_PER_NODE: u8 = 2;
const TIME_PER_REQUEST: Duration = Duration::from_millis(25);

#[tokio::test(flavor = "multi_thread")]
async fn clients_ask_read_and_upload_while_the_store_is_starved_and_it_gets_few_repeats() {
    let (site, gate) = Site::with_gate(NODES).await;
    let (recording, (query, expected)) = (site.record_echo(1).await, echo(1));
    let began = Instant::now();
    gate.starve(TIME_PER_REQUEST);
    let ask_and_read = async |client: u8| {
        let client = site.through(client % NODES);
        let submit = async || {
            let reply = client.submit(&recording, &query).await;
            reply.inspect_err(|error| assert_eq!(error.code(), Some(ErrorCode::Busy), "{error}"))
        };
        let id = until_ok("a query is accepted", submit).await.id;
        assert_answer(&client, &id, &expected).await;
    };
    let has_uploaded = Cell::new(false);
    let upload = async {
        site.record_echo(2).await;
        has_uploaded.set(true);
    };
    let keep_asking = async |client| {
        while !has_uploaded.get() {
            ask_and_read(client).await;
        }
    };
    tokio::join!(join_all((0..NODES * CLIENTS_PER_NODE).map(keep_asking)), upload);

    let (mut names, mut contents) = (HashSet::new(), HashSet::new());
    let requests = gate.queued_requests();
    for (name, content) in requests.iter().filter_map(|head| put_of_round(head)) {
        names.insert(name);
        contents.insert(content);
    }
    let (rounds, repeats) = (contents.len() as u64, (names.len() - contents.len()) as u64);
    // Each node's budget, and a few that have overtaken a put.
    let allowed = u64::from(NODES) * (4 + began.elapsed().as_secs() / 5) + rounds / 4;
    assert!(rounds > 0 && repeats <= allowed, "{rounds} rounds had {repeats} repeats");
}

/// The object's name and the hash of its content, if the request stores a round of the ledger.
fn put_of_round(head: &str) -> Option<(&str, &str)> {
    let path = head.strip_prefix("PUT ")?.split(' ').next()?;
    let name = path.split_once("/ledger/")?.1;
    let hash = head.lines().find_map(|line| line.strip_prefix("x-amz-content-sha256: "))?;
    name.contains('.').then_some((name, hash))
}
