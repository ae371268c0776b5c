use axum::Extension;
use axum::extract::Path;
use axum::routing::{get, put};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::timeout;

use super::*;
use crate::memory::MemoryPlan;
use crate::quota::Quotas;

const PATIENCE: Duration = Duration::from_secs(60);

/// Gives its address. A request for `/as/USER` makes its connection that user's.
async fn start(router: Router) -> String {
    let connections = Quotas::new(&MemoryPlan::of(0), &Default::default()).connections;
    let sign_on = move |connection: Extension<Arc<Connection>>, user: Path<String>| {
        std::future::ready(connection.recognise(&user, &connections))
    };
    let router = router.route("/as/{user}", get(sign_on));
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    tokio::spawn(serve(socket, None, router, 10 * PATIENCE, CancellationToken::new()));
    url
}

async fn connect(url: &str, user: &str) -> reqwest::Client {
    let client = reqwest::Client::builder().http2_prior_knowledge().no_proxy().tls_certs_only([]);
    let client = client.build().unwrap();
    client.get(format!("{url}/as/{user}")).send().await.unwrap().error_for_status().unwrap();
    client
}

#[test]
fn the_plan_has_room_for_what_connections_hold_unpaid() {
    let unpaid = CONNECTIONS * UNPAID_BYTES_MAX as u64;
    let memory = 4 << 30;
    let left = memory - MemoryPlan::of(memory).front() - MemoryPlan::of(memory).engine();
    assert!(unpaid <= left, "connections can hold {unpaid} bytes, and the plan leaves {left}");
}

#[tokio::test]
async fn a_connection_pays_for_the_most_streams_that_it_has_had_until_it_closes() {
    const STREAMS: usize = 1000;
    let all_there = Arc::new(tokio::sync::Barrier::new(STREAMS));
    let meet = move || async move { _ = all_there.wait().await };
    let url = start(Router::new().route("/", get(meet))).await;
    let mut idle = Vec::new();
    loop {
        let client = connect(&url, "eve").await;
        let burst = FuturesUnordered::from_iter((0..STREAMS).map(|_| client.get(&url).send()));
        if timeout(PATIENCE, burst.any(async |reply| reply.is_err())).await.unwrap() {
            break;
        }
        idle.push(client);
        let kept_bytes = idle.len() * STREAMS * KEPT_BYTES_PER_STREAM;
        assert!(kept_bytes < OPEN_REQUESTS_MAX as usize * OPEN_REQUEST_BYTES, "all were taken");
    }
    assert!(!idle.is_empty());
    connect(&url, "ann").await;
}

#[tokio::test]
async fn requests_with_long_heads_count_as_several() {
    let url = start(Router::new().route("/", get(std::future::pending::<()>))).await;
    let (mut stuck, long) = (FuturesUnordered::new(), "x".repeat(15_000));
    for _ in 0..3 {
        let client = connect(&url, "eve").await;
        stuck.extend((0..1000).map(|_| client.get(&url).header("long", &long).send()));
    }
    let first = timeout(PATIENCE, stuck.next()).await.expect("all were taken");
    first.unwrap().unwrap_err();
}

#[tokio::test]
async fn a_body_is_taken_in_only_once_its_handler_asks_for_it() {
    const BODY_BYTES: usize = 8 << 20;
    async fn hesitate(request: Request) -> String {
        // What has not arrived by then can only make the count smaller.
        sleep(Duration::from_secs(1)).await;
        let (mut frames, mut early) = (request.into_body().into_data_stream(), 0);
        while let Some(Some(frame)) = frames.next().now_or_never() {
            early += frame.unwrap().len();
        }
        let late = frames.fold(0, async |sum, frame| sum + frame.unwrap().len()).await;
        assert_eq!(early + late, BODY_BYTES);
        early.to_string()
    }
    let url = start(Router::new().route("/", put(hesitate))).await;
    let client = connect(&url, "eve").await;
    let send = async |_| {
        let response = client.put(&url).body(vec![0; BODY_BYTES]).send().await.unwrap();
        response.text().await.unwrap().parse::<usize>().unwrap()
    };
    let early: usize = futures::future::join_all((0..3).map(send)).await.iter().sum();
    assert!(early < 4 << 20, "{early} bytes were held unpaid");
}

#[tokio::test]
async fn requests_that_need_no_token_count_against_the_user_of_their_connection() {
    let url = start(Router::new().route("/", get(std::future::pending::<()>))).await;
    let mut stuck = FuturesUnordered::new();
    for _ in 0..9 {
        let client = connect(&url, "eve").await;
        stuck.extend((0..1000).map(|_| client.get(&url).send()));
    }
    let first = timeout(PATIENCE, stuck.next()).await.expect("all were taken");
    first.unwrap().unwrap_err();
    let honest = connect(&url, "ann").await;
    honest.get(format!("{url}/as/ann")).send().await.unwrap().error_for_status().unwrap();
}
