//! `contrail audit`

use contrail_api::{AuditEntry, AuditFilter};
use contrail_client::Client;
use contrail_machine::Time;
use contrail_recording::RecordingId;

use crate::{cluster, cluster::Cluster, output, values, words};

const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;
/// In 1973. A lesser count is one of seconds, milliseconds or microseconds.
const NANOSECONDS_MIN: u64 = 100_000_000_000_000_000;

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  contrail audit --recording morning --since 2026-03-02T06:00:00Z")]
pub(crate) struct Arguments {
    /// List only entries from this time on, such as 2026-03-02T06:00:00Z
    #[arg(long, value_parser = real_time)]
    since: Option<Time>,
    /// List only this user's entries
    #[arg(long)]
    user: Option<String>,
    /// List only entries about this recording, in any of its snapshots. Give a name, an ID or a
    /// prefix of an ID. A deleted recording needs its whole ID
    #[arg(long)]
    recording: Option<String>,
    /// Print one JSON object for each entry
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

fn real_time(text: &str) -> Result<Time, String> {
    match values::time(text).map_err(|error| error.to_string())? {
        Time(1..NANOSECONDS_MIN) => {
            Err("that time is before 1973; a plain number must count nanoseconds since 1970".into())
        }
        time => Ok(time),
    }
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { since, user, mut recording, json, cluster } = arguments;
    let client = cluster.client()?;
    if let Some(name) = recording.as_mut().filter(|name| name.parse::<RecordingId>().is_err()) {
        *name = cluster::find_recording(&client, name).await?.to_string();
    }
    let since_unix_milliseconds = since.map(|time| (time.0 / NANOSECONDS_PER_MILLISECOND).into());
    let filter =
        AuditFilter { since_unix_milliseconds, user, recording, claims: None, after: None };
    for_each_entry(&client, filter, |entry| {
        output::line(if json { serde_json::to_string(&entry)? } else { describe(&entry) })
    })
    .await
}

async fn for_each_entry(
    client: &Client,
    mut filter: AuditFilter,
    mut take: impl FnMut(AuditEntry) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    loop {
        let page = client.audit(&filter).await?;
        page.entries.into_iter().try_for_each(&mut take)?;
        match page.next {
            Some(next) => filter.after = Some(next),
            None => return Ok(()),
        }
    }
}

fn describe(AuditEntry { unix_milliseconds, action, count, .. }: &AuditEntry) -> String {
    let time = words::time(Time(unix_milliseconds.0.saturating_mul(NANOSECONDS_PER_MILLISECOND)));
    let repeats = if *count > 1 { format!("  ({count} times)") } else { String::new() };
    let detail = action.detail.as_deref().unwrap_or_default();
    let line = format!(
        "{time:19.19}  {}  {}  {}{repeats}  {detail}",
        action.user, action.status, action.request
    );
    // Users chose much of this text, and it must not steer the terminal.
    line.trim_end().replace(char::is_control, " ")
}
