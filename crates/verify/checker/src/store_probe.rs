//! When the store has stalled, by the checker's own requests. A node's word alone excuses nothing.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use contrail_store::Gateways;
use tokio::time::sleep;

use crate::history::{self, Seconds};
use crate::node_logs::StoreOutage;

/// A line has the beginning and the end of one stall.
const FILE_NAME: &str = "store-stalls.jsonl";
const PROBE_PAUSE: Duration = Duration::from_millis(100);
/// No node gives the store up sooner.
const STALL_MIN: Seconds = 0.7;

/// Ends only with an error.
pub(crate) async fn keep_probing(store: Gateways, trial: PathBuf) -> Result<()> {
    let (mut file, mut answered) = (File::create(trial.join(FILE_NAME))?, history::now());
    loop {
        sleep(PROBE_PAUSE).await;
        if store.answers_probe(rand::random()).await {
            let before = std::mem::replace(&mut answered, history::now());
            if answered - before >= STALL_MIN {
                file.write_all(format!("[{before}, {answered}]\n").as_bytes())?;
            }
        }
    }
}

/// The parts of the nodes' `outages` in which the store did stall.
pub(crate) fn confirm(trial: &Path, outages: &[StoreOutage]) -> Result<Vec<StoreOutage>> {
    let text = match fs::read_to_string(trial.join(FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text?,
    };
    let mut confirmed = Vec::new();
    for line in text.lines() {
        let (began, ended): (Seconds, Seconds) = serde_json::from_str(line)?;
        let clip = |outage: &StoreOutage| StoreOutage {
            node: outage.node.clone(),
            began: began.max(outage.began),
            ended: ended.min(outage.ended),
        };
        confirmed.extend(outages.iter().map(clip).filter(|part| part.began <= part.ended));
    }
    Ok(confirmed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_outage_counts_only_while_the_store_stalls_for_the_checker_too() {
        let trial = tempfile::tempdir().unwrap();
        let outage = |began, ended| StoreOutage { node: "node".into(), began, ended };
        let logged = [outage(1.0, 2.0), outage(5.0, Seconds::INFINITY)];
        assert_eq!(confirm(trial.path(), &logged).unwrap(), []);
        fs::write(trial.path().join(FILE_NAME), "[4, 6.5]\n").unwrap();
        assert_eq!(confirm(trial.path(), &logged).unwrap(), [outage(5.0, 6.5)]);
    }
}
