//! `contrail recordings`

use anyhow::ensure;
use bytesize::ByteSize;
use contrail_api::{ClaimChoice, RecordingList, SavedRecording};
use contrail_machine::Time;
use indicatif::HumanCount;

use crate::{cluster, cluster::Cluster, output, words};

/// As much of an ID as a list shows. Any command takes the start of an ID for the whole.
const SHOWN_DIGITS: usize = 12;

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Option<Action>,
    /// Print one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Give up a claim on a recording, which goes for good with its last claim
    Delete {
        /// The name of one claim; or an ID or its start, for all of your own claims
        recording: String,
    },
    /// Replace the list of those who may read a recording, besides its owner and administrators
    Share {
        /// The name of one claim; or an ID or its start, for all of your own claims
        recording: String,
        /// Each is user:NAME, group:NAME or everyone; with none, the recording is private
        readers: Vec<String>,
    },
    /// Rebuild the catalog from the store, after etcd's data was lost
    Rebuild,
}

pub(crate) async fn run(Arguments { action, json, cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.client()?;
    match action {
        None => print(client.recordings().await?, json),
        Some(Action::Delete { recording }) => {
            let id = cluster::find_recording(&client, &recording).await?;
            let mut claims = client.recordings().await?.into_iter();
            let named = claims.find(|claim| claim.name == recording);
            let choice = ClaimChoice { name: named.as_ref().map(|claim| claim.name.clone()) };
            let deleted = client.delete_claims(id, &choice).await?;
            let deleted = named.unwrap_or(deleted);
            match json {
                true => output::json(&deleted),
                false => output::line(format!("Deleted {id}.")),
            }
        }
        Some(Action::Share { recording, readers }) => {
            let id = cluster::find_recording(&client, &recording).await?;
            let is_name = client.recordings().await?.iter().any(|claim| claim.name == recording);
            print(client.set_readers(id, is_name.then_some(&recording), &readers).await?, json)
        }
        Some(Action::Rebuild) => {
            let rebuild = client.rebuild_catalog().await?;
            print(rebuild.restored, json)?;
            let problems = rebuild.problems.join("\n  ");
            ensure!(problems.is_empty(), "these were left as they are:\n  {problems}");
            Ok(())
        }
    }
}

fn print(recordings: Vec<SavedRecording>, json: bool) -> anyhow::Result<()> {
    if json {
        return output::json(&RecordingList { recordings });
    }
    let line = |[id, uploaded, instructions, stored, owner, name]: [&str; 6]| {
        output::line(format!(
            "{id:SHOWN_DIGITS$.SHOWN_DIGITS$}  {uploaded:16.16}  {instructions:>17}  {stored:>9}  \
             {owner:13}  {name}"
        ))
    };
    line(["ID", "UPLOADED (UTC)", "INSTRUCTIONS", "STORED", "OWNER", "NAME"])?;
    recordings.iter().try_for_each(|recording| {
        line([
            &recording.id,
            &words::time(Time(recording.uploaded_unix_seconds.saturating_mul(1_000_000_000))),
            &HumanCount(recording.facts.instructions.0).to_string(),
            &ByteSize(recording.stored_bytes.0).to_string(),
            &recording.owner,
            &match &recording.readers[..] {
                [] => recording.name.clone(),
                readers => format!("{}  (read by {})", recording.name, readers.join(", ")),
            },
        ])
    })
}
