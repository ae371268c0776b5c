//! `contrail leaks`

use std::time::Duration;

use anyhow::{Context, anyhow};
use contrail_api::{
    Big, Excerpt, Framing, Leak, LeakKind, LeakPage, LeakQuestion, LeaksRequest, POLICY_FOR_PEOPLE,
    PolicyNote,
};
use contrail_machine::EventNumber;
use contrail_query::{Policy, Query, Range, Selector, Term};
use contrail_recording::{Legend, Recording, Side};
use contrail_views::{AnswerReader, Flows, LeakSearch, Stop};
use serde::Serialize;

use crate::{
    advice,
    exit::bad_input,
    help,
    influence::matching_sources,
    listing::{Filter, Style},
    local::Local,
    output,
    target::Target,
    values,
    words::counted,
};

const POLL_PERIOD: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
#[command(after_help = r#"Example:
  contrail leaks shop --secret '"card": "(\d{16})' --field 'customer=(\w+)' --framing http"#)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    question: Question,
    /// Look for secrets only in these inputs: 99, 99-120 or 99-
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    #[arg(help_heading = help::FILTERS)]
    input: Option<Range>,
    /// Look for leaks only in these outputs
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    #[arg(help_heading = help::FILTERS)]
    output: Option<Range>,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    style: Style,
    #[command(flatten)]
    local: Local,
}

#[derive(Debug, clap::Args)]
pub(super) struct Question {
    /// Treat each match of this regular expression in an input as a secret, or only its first group
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true)]
    secret: String,
    /// Take each message's customer from this regular expression's first group. Without it, every flow of a secret counts
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true)]
    #[arg(help_heading = help::CUSTOMERS)]
    field: Option<String>,
    /// Match each reply to its request by this protocol, for connections that customers share
    #[arg(long, value_name = "http|lines", value_parser = values::word::<Framing>, requires = "field")]
    #[arg(help_heading = help::CUSTOMERS)]
    framing: Option<Framing>,
    /// In place of --framing: a request begins at each line that this regular expression matches
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true, conflicts_with = "framing")]
    #[arg(requires_all = ["field", "replies"])]
    #[arg(help_heading = help::CUSTOMERS)]
    requests: Option<String>,
    /// With --requests: a reply begins at each line that this regular expression matches
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true, requires = "requests")]
    #[arg(help_heading = help::CUSTOMERS)]
    replies: Option<String>,
    /// Ignore case in the regular expressions
    #[arg(long, short = 'i')]
    ignore_case: bool,
    /// Also count flows whose input or output names no customer, such as those into a log
    #[arg(long, requires = "field")]
    #[arg(help_heading = help::CUSTOMERS)]
    unnamed: bool,
    #[arg(long, value_parser = values::policy, default_value_t = POLICY_FOR_PEOPLE)]
    #[arg(help = advice::POLICY_HELP)]
    pub(super) policy: Policy,
}

/// The first leaks, and a count of all.
#[derive(Default, Serialize)]
struct Found {
    #[serde(flatten)]
    note: PolicyNote,
    /// On a cluster.
    #[serde(skip_serializing_if = "Option::is_none")]
    query: Option<String>,
    leaks: Vec<Leak>,
    count: u64,
    certain: u64,
    possible: u64,
    unnamed_outputs: u64,
    #[serde(skip)]
    limit: usize,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, question, input, output, filter, style, local } = arguments;
    let (policy, question) = (question.policy, LeakQuestion::from(question));
    let search = LeakSearch::new(&question).map_err(|problem| bad_input(anyhow!(problem)))?;
    target.await_present(filter.times()).await?;
    let recording = target.open().await?;
    let only = |events: Option<Range>, term| Selector {
        terms: vec![Term { events: events.unwrap_or(Range::ALL), ..term }],
    };
    let term = filter.term(&recording).await?;
    let (sources, sinks) = (only(input, Term::EVERYTHING), only(output, term));
    let mut query = Query { sources, sinks, policy, ..Query::default() };
    let mut found = Found { limit: style.limit(), ..Found::default() };
    if let Some((client, id)) = target.on_cluster().await?.filter(|_| !local.sequential) {
        let (id, pattern) = (id.to_string(), question.sources());
        let id = client.submit_matching(&id, &query, pattern, local.cold).await?.id;
        let mut request = Some(LeaksRequest::default());
        while let Some(asked) = request {
            let page = client.leaks(&id, &question, asked).await;
            let page = page.with_context(|| format!("query {id}"))?;
            if page.growing {
                tokio::time::sleep(POLL_PERIOD).await;
            }
            request = found.add(page).map(|sink| LeaksRequest { first_sink: Some(sink) });
        }
        found.query = Some(id);
    } else {
        query.sources = matching_sources(&recording, &query.sources, &question.sources())?;
        let mut flows = Flows::default();
        let mut drain = |flows: &mut Flows, stop| {
            let mut previous = None;
            loop {
                let next = found.add(flows.next_page(&recording, &search, policy, stop)?);
                if next.is_none() || std::mem::replace(&mut previous, next) == next {
                    return anyhow::Ok(());
                }
            }
        };
        let take = &mut |block: &_| match flows.take(block)? {
            true => Ok(()),
            false => drain(&mut flows, Stop::Full),
        };
        target.answer(&query, &local, take).await?;
        drain(&mut flows, Stop::End)?;
    }
    match style.json {
        true => output::json(&found)?,
        false => found.print(&recording, &question, &style, local.resources.room_for_an_event())?,
    }
    target.expect_no_later_run(term.time)
}

impl From<Question> for LeakQuestion {
    fn from(question: Question) -> LeakQuestion {
        let Question { secret, field, framing, requests, replies, ignore_case, unnamed, .. } =
            question;
        LeakQuestion { secret, field, framing, requests, replies, ignore_case, unnamed }
    }
}

impl Found {
    /// Returns where the next page begins.
    fn add(&mut self, page: LeakPage) -> Option<Big> {
        for leak in page.leaks {
            self.count += 1 + leak.further_inputs.0;
            self.certain += u64::from(leak.kind == LeakKind::Certain) + leak.further_certain.0;
            self.possible += u64::from(leak.kind == LeakKind::Possible) + leak.further_possible.0;
            if self.leaks.len() < self.limit {
                self.leaks.push(leak);
            }
        }
        self.unnamed_outputs += page.unnamed_outputs.0;
        self.note = page.note;
        page.next_sink
    }

    fn print(
        &self,
        recording: &Recording,
        question: &LeakQuestion,
        style: &Style,
        room: u64,
    ) -> anyhow::Result<()> {
        let mut legend = Legend::new(recording);
        let mut show = |side, excerpt: &Excerpt| {
            let event = recording.event(side, EventNumber(excerpt.number.0))?;
            let marks = excerpt.further.iter().flat_map(|passage| &passage.marked);
            let run = |&[first, last]: &[u32; 2]| Range { first: first.into(), last: last.into() };
            let marked = excerpt.marked.iter().chain(marks).map(run).collect();
            let event = event.context("the event of a leak is not in the recording")?;
            let entry = style.read(side, &mut recording.event_bytes(side), event, marked, room)?;
            output::text(&style.text(&entry.described(&mut legend)?))
        };
        for leak in &self.leaks {
            output::line(heading(leak))?;
            show(Side::Inputs, &leak.input)?;
            show(Side::Outputs, &leak.output)?;
            output::line("")?;
        }
        if let rest @ 1.. = self.count - self.leaks.len() as u64 {
            let advice = match self.leaks.len() < self.limit {
                true => "an output is listed with 100 inputs, and --input chooses others",
                false => "--limit or --all lists them",
            };
            output::line(format!("... and {rest} more; {advice}"))?;
        }
        let (flows, policy) = (counted(self.count, "flow"), self.note.policy);
        output::line(match question.field {
            None => format!("{flows} of a secret into an output, under policy {policy}."),
            Some(_) => format!(
                "{} to another customer, and {} possible, under policy {policy}.",
                counted(self.certain, "leak"),
                self.possible
            ),
        })?;
        if self.possible > 0 && question.framing.is_none() && question.requests.is_none() {
            output::line("--framing tells the customers of a shared connection apart.")?;
        }
        if self.unnamed_outputs > 0 {
            output::line(format!(
                "Secrets also reached {} where they or their inputs name no customer; --unnamed lists those.",
                counted(self.unnamed_outputs, "output")
            ))?;
        }
        output::line(&self.note.not_followed)
    }
}

fn heading(Leak { kind, from, to, .. }: &Leak) -> String {
    let names = |all: &[String], none: &str| match all {
        [] => none.to_owned(),
        all => all.join(contrail_views::BETWEEN_ALTERNATIVES),
    };
    let (owner, reader) = (names(from, "no named customer"), names(to, "no named customer"));
    match kind {
        LeakKind::Unnamed if from.is_empty() && to.is_empty() => {
            "A secret reached an output:".into()
        }
        LeakKind::Possible => format!("Possibly a leak: a secret of {owner} reached {reader}:"),
        LeakKind::Unnamed | LeakKind::Certain => format!("A secret of {owner} reached {reader}:"),
    }
}
