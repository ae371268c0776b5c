//! Keeps the length of each lane: lanes ADDRESS

use std::{
    collections::HashMap,
    io::Read,
    sync::{Arc, Mutex},
};

use axum::{
    Router,
    body::Bytes,
    extract::{Path, State},
    http::StatusCode,
    routing::{get, post},
};

type Lanes = State<Arc<Mutex<HashMap<String, u32>>>>;

/// The body is gzipped, and has a lane and its kilometres on each line.
async fn load(lanes: Lanes, body: Bytes) -> Result<(), StatusCode> {
    let mut text = String::new();
    let unpacked = flate2::read::GzDecoder::new(&body[..]).read_to_string(&mut text);
    unpacked.or(Err(StatusCode::BAD_REQUEST))?;
    for (lane, kilometres) in text.lines().filter_map(|line| line.split_once(' ')) {
        let kilometres = kilometres.parse().or(Err(StatusCode::BAD_REQUEST))?;
        lanes.lock().unwrap().insert(lane.into(), kilometres);
    }
    Ok(())
}

async fn length(lanes: Lanes, Path(lane): Path<String>) -> Result<String, StatusCode> {
    lanes.lock().unwrap().get(&lane).map(u32::to_string).ok_or(StatusCode::NOT_FOUND)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> std::io::Result<()> {
    let routes = Router::new().route("/lanes", post(load)).route("/lanes/{lane}", get(length));
    let address = std::env::args().nth(1).expect("the first argument is an address");
    axum::serve(tokio::net::TcpListener::bind(address).await?, routes.with_state(Arc::default())).await
}
