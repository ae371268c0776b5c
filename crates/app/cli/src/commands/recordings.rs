//! `contrail recordings`

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use contrail_api::{
    ClaimChange, Follower, Moment, Rebuild, RecordingList, SavedRecording, fits_pattern,
};
use contrail_client::Client;
use contrail_machine::Time;
use indicatif::HumanCount;

use super::{link::describe_follower, share};
use crate::{cluster, cluster::Cluster, exit::bad_input, output, progress, values, words};

/// As much of an ID as a list shows. Any command takes the start of an ID for the whole.
const SHOWN_DIGITS: usize = 12;

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  contrail recordings --label service=routing --at 11:45
  contrail recordings share morning user:ann@example.com group:routing")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Option<Action>,
    /// List only recordings with this label; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = values::label)]
    labels: Vec<(String, String)>,
    /// List only recordings that span this time in UTC, such as 11:45 or 2026-03-02T11:45
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
    /// Print one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Delete your upload of a recording. The data goes for good once no other upload has it
    Delete {
        /// The upload's name, or an ID or a prefix that matches only one of your uploads
        recording: String,
    },
    /// Stop waiting for runs that began but saved nothing, so that searches and flows can be complete again
    Dismiss {
        /// The run's name, as a search reports it, or a pattern with `*`
        name: String,
    },
    /// Replace the list of those who may read some recordings, besides their owner and administrators
    Share(share::Arguments),
    /// Give a recording another name
    Rename { recording: String, name: String },
    /// Set labels with KEY=VALUE, and remove them with KEY=
    Label {
        recording: String,
        #[arg(value_name = "KEY=VALUE", value_parser = values::label, required = true)]
        labels: Vec<(String, String)>,
    },
    /// Protect a recording from deletion and expiry
    Hold { recording: String },
    /// Undo `hold`
    Release { recording: String },
    /// Rebuild the catalog from the store, or follow the rebuild that is running
    Rebuild,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { action, labels, at, json, cluster } = arguments;
    let client = cluster.client()?;
    let change = async |recording: String, change: ClaimChange| {
        let (id, choice, _) = cluster::find_claim(&client, &recording).await?;
        let changed = client.change_claim(id, &choice, &change).await?;
        if json { output::json(&changed) } else { print(vec![changed], false) }
    };
    let held = |held| ClaimChange { held: Some(held), ..ClaimChange::default() };
    match action {
        None => {
            let all = client.recordings().await?;
            let has_labels = |claim: &&SavedRecording| {
                labels.iter().all(|(key, value)| claim.labels.get(key) == Some(value))
            };
            let mut listed = all.iter().filter(has_labels).collect();
            if let Some(moment) = at {
                listed = moment.select(listed);
            }
            let followers = if json { Ok(Vec::new()) } else { client.followers().await };
            let followers = followers.unwrap_or_else(|error| {
                say!("The graphs of live runs are left out: {error}");
                Vec::new()
            });
            print_with(listed.into_iter().cloned().collect(), &followers, json)
        }
        Some(Action::Rename { recording, name }) => {
            change(recording, ClaimChange { name: Some(name), ..ClaimChange::default() }).await
        }
        Some(Action::Label { recording, labels }) => {
            let unless_empty =
                |(key, value): (_, String)| (key, (!value.is_empty()).then_some(value));
            let labels = labels.into_iter().map(unless_empty).collect();
            change(recording, ClaimChange { labels, ..ClaimChange::default() }).await
        }
        Some(Action::Hold { recording }) => change(recording, held(true)).await,
        Some(Action::Release { recording }) => change(recording, held(false)).await,
        Some(Action::Delete { recording }) => {
            let (id, choice, _) = cluster::find_claim(&client, &recording).await?;
            let deleted = client.delete_claim(id, &choice).await?;
            match json {
                true => output::json(&deleted),
                false => output::line(format!("Deleted {id}.")),
            }
        }
        Some(Action::Dismiss { name }) => dismiss(&client, &name, json).await,
        Some(Action::Share(arguments)) => {
            let mut shared = Vec::new();
            let outcome = share::run(&client, arguments, &mut shared).await;
            if shared.is_empty() { outcome } else { print(shared, json).and(outcome) }
        }
        Some(Action::Rebuild) => {
            let rebuild = client.rebuild_catalog(show_rebuild()).await?;
            print(rebuild.restored, json)?;
            let problems = rebuild.problems.join("\n  ");
            ensure!(problems.is_empty(), "these were left as they are:\n  {problems}");
            Ok(())
        }
    }
}

async fn dismiss(client: &Client, pattern: &str, json: bool) -> anyhow::Result<()> {
    let mut runs = client.newcomers().await?;
    runs.retain(|run| fits_pattern(pattern, &run.name));
    if runs.is_empty() {
        return Err(bad_input(anyhow!(
            "no run named {pattern} is waiting for its first save, so there is nothing to dismiss"
        )));
    }
    // Another user's run of the same name must not keep the user's own from being dismissed.
    let (mut dismissed, mut outcome) = (Vec::new(), Ok(()));
    for run in runs {
        match client.dismiss(&run).await {
            Ok(()) => dismissed.push(run),
            Err(error) => outcome = Err(error).context(format!("cannot dismiss {}", run.name)),
        }
    }
    match json {
        true => output::json(&serde_json::json!({"dismissed": dismissed}))?,
        false => {
            output::line(format!("Dismissed {}.", words::counted(dismissed.len() as u64, "run")))?
        }
    }
    outcome
}

/// Draws a bar on a terminal, and otherwise prints a line for each step.
fn show_rebuild() -> impl FnMut(&Rebuild) {
    let (bar, mut shown) = (progress::bar("Rebuilding", Some(1)), (0, None));
    move |Rebuild { folders_done, folders_total, obstacle, .. }| {
        bar.set_length((*folders_total).max(1));
        bar.set_position(*folders_done);
        if bar.is_hidden() && *folders_done != shown.0 {
            say!("Compared {folders_done} of {folders_total} folders with the store.");
        }
        if let Some(obstacle) = obstacle.as_ref().filter(|_| *obstacle != shown.1) {
            say!("The rebuild is held up, and keeps trying: {obstacle}");
        }
        shown = (*folders_done, obstacle.clone());
    }
}

fn print(recordings: Vec<SavedRecording>, json: bool) -> anyhow::Result<()> {
    print_with(recordings, &[], json)
}

fn print_with(
    recordings: Vec<SavedRecording>,
    followers: &[Follower],
    json: bool,
) -> anyhow::Result<()> {
    if json {
        return output::json(&RecordingList::from(recordings));
    }
    let line = |[id, from, to, instructions, stored, owner, name]: [&str; 7]| {
        output::line(format!(
            "{id:SHOWN_DIGITS$.SHOWN_DIGITS$}  {from:16.16}  {to:16.16}  {instructions:>17}  \
             {stored:>9}  {owner:13}  {name}"
        ))
    };
    line(["ID", "FROM (UTC)", "TO", "INSTRUCTIONS", "STORED", "OWNER", "NAME"])?;
    recordings.iter().try_for_each(|recording| {
        let [from, to] = [recording.first_time, recording.last_time]
            .map(|time| time.map_or("-".into(), |time| words::time(Time(time.0))));
        let mut words = vec![recording.name.clone()];
        words.extend(recording.labels.iter().map(|(key, value)| format!("{key}={value}")));
        words.extend(recording.held.then(|| "(held)".into()));
        words.extend((recording.facts.end == "cut_short").then(|| "(growing or cut short)".into()));
        words.extend((recording.facts.end == "fault").then(|| "(ended in a fault)".into()));
        let is_news = |follower: &&Follower| {
            follower.claim == recording.claim
                && (follower.node.is_some()
                    || follower.lag_seconds > 0.0
                    || follower.stopped.is_some())
        };
        let describe =
            |follower: &Follower| format!("({}: {})", follower.policy, describe_follower(follower));
        words.extend(followers.iter().filter(is_news).map(describe));
        if !recording.readers.is_empty() {
            words.push(format!("(read by {})", recording.readers.join(", ")));
        }
        line([
            &recording.id,
            &from,
            &to,
            &HumanCount(recording.facts.instructions.0).to_string(),
            &ByteSize(recording.stored_bytes.0).to_string(),
            &recording.owner,
            &words.join("  "),
        ])
    })
}
