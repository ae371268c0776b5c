//! `contrail watch`

use contrail_api::{Alert, Big, NewWatch, Watch};
use contrail_machine::Time;
use serde_json::json;

use super::leaks::Question;
use crate::{cluster::Cluster, output, words};

#[derive(Debug, clap::Args)]
#[command(after_help = r#"Example:
  contrail watch add shop --secret '"card": "(\d{16})' --field 'customer=(\w+)' --framing http --webhook oncall"#)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// Print one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Check each new output of a service as `contrail leaks` does, and print the watch's ID
    Add {
        /// A run's name. Later runs that take the name are watched too
        name: String,
        #[command(flatten)]
        question: Question,
        /// Post each alert to this webhook, which the operator must have configured
        #[arg(long, value_name = "NAME")]
        webhook: Option<String>,
        /// Also check the outputs that are saved already
        #[arg(long)]
        from_start: bool,
        /// Make retries safe: adding a watch again with the same text prints the same watch's ID
        #[arg(long, value_name = "TEXT")]
        idempotency_key: Option<String>,
    },
    /// List your watches, or all if you are an administrator
    List,
    /// Show a watch and its alerts, the latest first
    Alerts {
        id: String,
        /// List at most this many
        #[arg(long, value_name = "N", default_value_t = 20)]
        limit: usize,
    },
    /// Delete a watch and its alerts
    Delete { id: String },
}

pub(crate) async fn run(Arguments { action, json, cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.client()?;
    match action {
        Action::Add { name, question, webhook, from_start, idempotency_key } => {
            let (policy, question) = (question.policy, question.into());
            let new = NewWatch { name, question, policy, webhook, from_start };
            let watch = client.save_watch(&new, idempotency_key.as_deref()).await?;
            if json { output::json(&watch) } else { output::line(watch.id) }
        }
        Action::List if json => output::json(&client.watches().await?),
        Action::List => client.watches().await?.watches.iter().try_for_each(print_watch),
        Action::Alerts { id, limit } => {
            let (watch, mut alerts) =
                tokio::try_join!(client.watch(&id), client.alerts(&id, limit))?;
            let more = alerts.len() > limit;
            alerts.truncate(limit);
            if json {
                return output::json(&json!({"watch": watch, "alerts": alerts, "more": more}));
            }
            print_watch(&watch)?;
            alerts.iter().try_for_each(print_alert)?;
            if more { output::line("... and more; --limit lists them") } else { Ok(()) }
        }
        Action::Delete { id } => {
            client.watch(&id).await?;
            Ok(client.delete_watch(&id).await?)
        }
    }
}

fn print_watch(watch: &Watch) -> anyhow::Result<()> {
    let Watch { id, user, asked: NewWatch { name, question, .. }, state, .. } = watch;
    let field = question.field.as_ref().map_or(String::new(), |it| format!(" --field '{it}'"));
    let alerts = words::counted(watch.alerts.into(), "alert");
    output::line(format!("{id}  {}  {name}  by {user}  {alerts}", state.name()))?;
    output::line(format!("    --secret '{}'{field}", question.secret))?;
    output::line(format!("    checked until {} UTC", moment(watch.checked_until)))?;
    watch.reason.iter().try_for_each(|reason| output::line(format!("    {reason}")))?;
    let undelivered = words::counted(watch.undelivered.into(), "alert");
    let mut problem = watch.webhook_problem.iter();
    problem.try_for_each(|it| {
        output::line(format!("    {undelivered} could not be delivered to the webhook: {it}"))
    })
}

fn print_alert(Alert { time, text, link, .. }: &Alert) -> anyhow::Result<()> {
    output::line(format!("\n{}  {text}\n    {link}", moment(*time)))
}

fn moment(Big(nanoseconds): Big) -> String {
    words::time(Time(nanoseconds))
}
