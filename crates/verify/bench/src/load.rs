//! Offering the queries, and noting what becomes of each.

use std::time::Duration;

use contrail_api::ErrorCode;
use contrail_client::{Client, Error, Piece};
use serde::Serialize;
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::oracle::Solution;
use crate::questions::Question;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Outcome {
    #[serde(flatten)]
    pub(crate) question: Question,
    pub(crate) id: Option<String>,
    pub(crate) end: End,
    /// Both are counted from the moment at which the query was due.
    pub(crate) first_result: Option<Duration>,
    pub(crate) wait: Duration,
    pub(crate) answer_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum End {
    Right,
    Wrong,
    Refused,
    Failed(String),
}

/// Submits the question at its time after `start`, once, and reads the answer to its end.
pub(crate) async fn offer(
    client: Client,
    (question, solution): (Question, Solution),
    recording: String,
    start: Instant,
    patience: Duration,
) -> Outcome {
    let due = start + question.slot.arrival;
    sleep_until(due).await;
    let (mut id, mut first_result, mut answer_bytes) = (None, None, 0);
    let answer = async {
        let id = id.insert(client.submit(&recording, &question.query).await?.id);
        let (mut results, mut digest) = (client.results(id, None), Sha256::new());
        loop {
            match results.next().await? {
                Piece::Rows(rows) => {
                    first_result.get_or_insert_with(|| due.elapsed());
                    answer_bytes += rows.len() as u64;
                    digest.update(&rows);
                }
                Piece::Progress(_) => {}
                Piece::End(_) => return Ok(hex::encode(digest.finalize())),
            }
        }
    };
    let answer = timeout_at(due + patience, answer).await;
    let wait = due.elapsed();
    let end = match answer {
        Ok(Ok(sha256)) if sha256 == solution.sha256 => End::Right,
        Ok(Ok(_) | Err(Error::Garbled(_))) => End::Wrong,
        Ok(Err(error)) if id.is_none() && error.code() == Some(ErrorCode::Busy) => End::Refused,
        Ok(Err(error)) => End::Failed(error.to_string()),
        Err(_) => {
            if let Some(id) = &id {
                // It counts as failed either way; this only spares the queries after it.
                let _ = client.cancel(id).await;
            }
            End::Failed(format!("no answer in {} s", patience.as_secs()))
        }
    };
    Outcome { question, id, end, first_result, wait, answer_bytes }
}
