//! `contrail submit`, `status`, `results`, `trace`, `cancel` and `queries`

use bytesize::ByteSize;
use contrail_api::{
    Big, Held, JobKind, PolicyNote, QueryFilter, QueryPage, QueryState, QueryStatus, SinkRange,
    not_followed,
};
use contrail_machine::Time;
use contrail_recording::{Recording, RecordingId};

use super::query::Spec;
use crate::{
    advice, cluster, cluster::Cluster, output, printer::Form, question, remote, table::Events,
    words,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  ID=$(contrail submit shop --spec query.json)
  contrail results $ID")]
pub(crate) struct Submit {
    /// The recording's name, its ID or a prefix of its ID
    recording: String,
    #[command(flatten)]
    spec: Spec,
    /// Make retries safe: submitting again with the same text prints the same query's ID
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
    /// Ignore the linked graph and replay the recording
    // As `Local::cold`, which has the figures: turn it on to check a linked answer
    // (`journal/one-benchmark-program.md`). It gains only that, and is off since a replay is
    // slower.
    #[arg(long, conflicts_with = "idempotency_key")]
    cold: bool,
    /// Print the query's status as one JSON object, in place of its ID
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Args)]
pub(crate) struct OneQuery {
    /// The ID of the query, or of a link
    query: String,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  contrail results $ID
  contrail results $ID --format csv --with-events --out answer.csv")]
pub(crate) struct Results {
    /// The query's ID
    query: String,
    #[command(flatten)]
    form: Form,
    /// Print only the rows after this sink
    #[arg(long, value_name = "SINK")]
    after: Option<u64>,
    /// Print only the rows up to and including this sink
    #[arg(long, value_name = "SINK")]
    through: Option<u64>,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Args)]
pub(crate) struct List {
    /// List only this user's queries
    #[arg(long)]
    user: Option<String>,
    /// List only those that are still running
    #[arg(long)]
    running: bool,
    /// List the jobs of `contrail link` in place of queries
    #[arg(long)]
    links: bool,
    /// List at most this many
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(serde::Serialize)]
struct Listed {
    #[serde(flatten)]
    page: QueryPage,
    /// Whether `--limit` left any out.
    more: bool,
}

pub(crate) async fn submit(arguments: Submit) -> anyhow::Result<()> {
    let (query, client) = (arguments.spec.read()?, arguments.cluster.client()?);
    // Only the node can tell whether this repeats a query whose recording has gone since.
    let may_repeat =
        arguments.idempotency_key.is_some() && arguments.recording.parse::<RecordingId>().is_ok();
    let recording = match cluster::find_recording(&client, &arguments.recording).await {
        Err(_) if may_repeat => arguments.recording,
        found => found?.to_string(),
    };
    let status = match &arguments.idempotency_key {
        Some(key) => client.submit_once(&recording, &query, key).await?,
        None if arguments.cold => client.submit_cold(&recording, &query).await?,
        None => client.submit(&recording, &query).await?,
    };
    if arguments.json { output::json(&status) } else { output::line(status.id) }
}

pub(crate) async fn status(OneQuery { query, json, cluster }: OneQuery) -> anyhow::Result<()> {
    print(&cluster.client()?.status(&query).await?, json)
}

pub(crate) async fn trace(OneQuery { query, cluster, .. }: OneQuery) -> anyhow::Result<()> {
    output::line(String::from_utf8_lossy(&cluster.client()?.trace(&query).await?))
}

pub(crate) async fn cancel(OneQuery { query, json, cluster }: OneQuery) -> anyhow::Result<()> {
    print(&cluster.client()?.cancel(&query).await?, json)
}

pub(crate) async fn results(
    Results { query, form, after, through, cluster }: Results,
) -> anyhow::Result<()> {
    let (client, mut events) = (cluster.client()?, None);
    let status = client.status(&query).await?;
    let asked = status.query.parse()?;
    if form.with_events {
        let id = status.recording.parse().map_err(anyhow::Error::msg)?;
        let recording = Recording::open(client.recording_store(id)).await?;
        events = Some(Events::new(recording, &asked)?);
    }
    let mut printer = form.printer(&PolicyNote::new(asked.policy, status.kept_from), events)?;
    let range = SinkRange { after: after.map(Big), through: through.map(Big) };
    let outcome = remote::follow(client.results_in(&query, range), "tracing", &mut |block| {
        printer.print_block(block)
    })
    .await;
    printer.finish(outcome)?;
    say!("{}", advice::policy_line(asked.policy));
    crate::cluster::mention_expiry(status.kept_from);
    Ok(())
}

pub(crate) async fn list(
    List { user, running, links, limit, json, cluster }: List,
) -> anyhow::Result<()> {
    let client = cluster.client()?;
    let (state, kind) = (running.then_some(QueryState::Running), links.then_some(JobKind::Link));
    let mut filter = QueryFilter { user, state, kind, after: None };
    let mut queries = Vec::new();
    loop {
        let page = client.queries(&filter).await?;
        queries.extend(page.queries);
        filter.after = page.next;
        if queries.len() > limit || filter.after.is_none() {
            break;
        }
    }
    let more = queries.len() > limit;
    queries.truncate(limit);
    if json {
        return output::json(&Listed { page: QueryPage { queries, next: None }, more });
    }
    let line = |[id, submitted, state, recording, user, asked]: [&str; 6]| {
        output::line(format!(
            "{id:32}  {submitted:19.19}  {state:9}  {recording:12.12}  {user:13}  {asked}"
        ))
    };
    line(["ID", "SUBMITTED (UTC)", "STATE", "RECORDING", "USER", "ASKED"])?;
    queries.iter().try_for_each(|query| {
        let submitted = moment(query.submitted_unix_milliseconds);
        line([
            &query.id,
            &submitted,
            query.state.name(),
            &query.recording,
            &query.user,
            &question::describe(query)?,
        ])
    })?;
    if more { output::line("... and more; --limit lists them") } else { Ok(()) }
}

fn print(status: &QueryStatus, json: bool) -> anyhow::Result<()> {
    if json {
        return output::json(status);
    }
    let submitted = status.submitted_unix_milliseconds;
    let (policy, progress) = (status.query.parse()?.policy, status.progress.as_ref());
    let seconds_left = progress.and_then(|progress| progress.seconds_left);
    let took = |ended: Big| ended.0.saturating_sub(submitted.0) as f64 / 1000.0;
    let answer = status.answer.as_ref().filter(|_| status.kind == JobKind::Query);
    let answer = answer.map(|answer| match status.across {
        Some(_) => format!("a flow across services, which `contrail flow {}` prints", status.id),
        None => remote::describe_answer(answer),
    });
    let held = progress.filter(|_| status.state == QueryState::Running).map(|progress| {
        let Held { tasks, memory_bytes, disk_bytes } = progress.held;
        let (memory, disk) = (ByteSize(memory_bytes.0), ByteSize(disk_bytes.0));
        format!("{}, {memory} of memory, {disk} of disk", words::counted(tasks.into(), "task"))
    });
    let lines = [
        ("state", Some(status.state.name().to_owned())),
        ("reason", status.error.as_ref().map(ToString::to_string)),
        ("recording", Some(status.recording.clone())),
        ("asked", Some(question::describe(status)?)),
        ("submitted", Some(format!("{} UTC by {}", moment(submitted), status.user))),
        ("coordinator", Some(format!("{} (attempt {})", status.coordinator, status.attempts))),
        ("progress", progress.map(remote::describe)),
        ("class", progress.and_then(|progress| progress.class.clone())),
        ("holds", held),
        ("time left", seconds_left.map(|seconds| format!("about {seconds:.0} s"))),
        ("took", status.ended_unix_milliseconds.map(|ended| format!("{:.3} s", took(ended)))),
        ("cost", progress.map(|progress| format!("{:.2} core-seconds", progress.core_seconds))),
        ("answer", answer),
        ("policy", Some(format!("{policy}. {}", not_followed(policy)))),
        ("span", status.kept_from.as_ref().map(ToString::to_string)),
    ];
    let lines = lines.into_iter().filter_map(|(name, value)| Some(format!("{name:12} {}", value?)));
    output::line(lines.collect::<Vec<_>>().join("\n"))
}

fn moment(unix_milliseconds: Big) -> String {
    words::time(Time(unix_milliseconds.0.saturating_mul(1_000_000)))
}
