//! `--across`: following a flow into other recorded services, and printing where it went.

use std::{
    collections::{BTreeSet, HashMap},
    io::Write,
    path::PathBuf,
};

use anyhow::{Context, anyhow, bail, ensure};
use contrail_api::{
    Across, Direction, ErrorCode, Fate, FlowLeg, FlowSummary, RecordingName, not_followed,
    unix_nanoseconds,
};
use contrail_client::Client;
use contrail_flows::{
    Chosen, Demand, Flow, Outline, Scope, SiftedPart, Site, Totals, far_side, latest_time_asked,
};
use contrail_query::{Peers, Query, sets::Block};
use contrail_recording::{Recording, RecordingId, Side};
use contrail_views::Sifting;
use serde_json::{Value, json};
use tokio::{runtime::Handle, task::block_in_place};

use crate::{
    exit::bad_input,
    found::{self, Found},
    help,
    listing::{Filter, Style, noun},
    local::{self, Local},
    many::{self, Labels, Run},
    output, progress, recording_folder,
    target::Target,
    words::counted,
};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = help::ACROSS)]
#[group(id = "across_options")]
pub(crate) struct Options {
    /// Follow the data over network connections into other recorded services
    #[arg(long, conflicts_with = "channel")]
    pub(crate) across: bool,
    /// Follow it only into these recordings, such as 'shop-*' [default: all you may read, or the folders beside REC]
    #[arg(long, value_name = "PATTERN", requires = "across")]
    among: Option<String>,
    #[command(flatten)]
    labels: Labels,
    /// Declare peers that are not recorded, so that the flow may end there: 203.0.113.0/24,10.1.2.3:5432
    #[arg(long, value_name = "PEERS", value_delimiter = ',', requires = "across")]
    outside: Vec<Peers>,
    /// Also list the events by which the flow went from one service to the next
    #[arg(long, requires = "across")]
    crossings: bool,
}

/// A flow, with the recordings that it has reached.
pub(crate) struct Followed {
    flow: Flow,
    summary: FlowSummary,
    /// Less those that have expired, or been deleted.
    recordings: HashMap<RecordingId, Recording>,
    with_crossings: bool,
}

/// The recordings of some folders, each with an engine of its own while it is asked.
struct Folders<'a> {
    targets: HashMap<RecordingId, (Target, Recording)>,
    local: &'a Local,
    runtime: Handle,
}

impl Options {
    /// Fails if an option of `--across` is given without it.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        if self.across {
            return Ok(());
        }
        // clap waives `requires = "across"` beside an option that conflicts with `--across`.
        if self.among.is_some() || !self.outside.is_empty() || self.crossings {
            return Err(bad_input(anyhow!("--among, --outside and --crossings need --across")));
        }
        self.labels.expect_none()
    }

    /// `query` selects everything on the side that is asked for.
    pub(crate) async fn follow(
        &self,
        target: &Target,
        direction: Direction,
        query: Query,
        filter: &Filter,
        local: &Local,
    ) -> anyhow::Result<Followed> {
        let Some((client, id)) = target.on_cluster().await? else {
            let recording = target.open().await?;
            let times = filter.term(&recording).await?.time;
            let demand = Demand { direction, times, asked_at: unix_nanoseconds() };
            let (folders, scope) = self.open_folders(target, demand, &query, local).await?;
            return block_in_place(|| folders.follow(&scope, query, self.crossings));
        };
        if local.sequential {
            return Err(bad_input(anyhow!(
                "on a cluster, --sequential cannot be combined with --across; leave one out"
            )));
        }
        let (names, labels, (from, to)) =
            (self.among.clone(), self.labels.joined(), filter.times());
        let across = Across { direction, names, labels, from, to, outside: self.outside.clone() };
        let status = client.submit_across(&id.to_string(), &query, across, local.cold).await?;
        let id = status.id;
        say!("The query is saved. `contrail flow {id}` reads it again.");
        let followed =
            Followed::read(&client, &id, Some(target.open().await?), self.crossings).await;
        followed.with_context(|| format!("query {id}"))
    }

    async fn open_folders<'a>(
        &self,
        target: &Target,
        demand: Demand,
        query: &Query,
        local: &'a Local,
    ) -> anyhow::Result<(Folders<'a>, Scope)> {
        self.labels.expect_none()?;
        let own = PathBuf::from(target.as_typed()).canonicalize()?;
        let first = recording_folder::first_part(&own).unwrap_or(&own);
        let pattern = self.among.as_ref().map_or_else(|| first.with_file_name("*"), PathBuf::from);
        let mut others = many::folders(&pattern)?;
        if others.is_empty() && self.among.is_some() {
            return Err(bad_input(anyhow!("no recording's folder matches {}", pattern.display())));
        }
        others.retain(|other| other.canonicalize().is_ok_and(|other| other != own));
        let asked = target.open().await?;
        let needed = demand.time_to_save(block_in_place(|| latest_time_asked(&asked, query))?);
        let (mut targets, mut services, mut unopened) = (HashMap::new(), Vec::new(), Vec::new());
        for path in [own].into_iter().chain(others) {
            let (recording, span) = match Run::Folder(path.clone()).open(needed).await {
                Ok(opened) => opened,
                Err(error) if services.is_empty() => return Err(error),
                Err(error) => {
                    say!("warning: {}; it is left out", output::escaped(&format!("{error:#}")));
                    // One that the user may not read counts as absent.
                    unopened
                        .extend(path.read_dir().is_ok().then(|| many::times_of_unopened(&path)));
                    continue;
                }
            };
            // The folders' recorders share this host's clock, so no earlier look is needed to rule out skew.
            services.push(demand.service(recording.id(), span, None));
            let target = Target::of_folder(path, recording.clone());
            targets.entry(recording.id()).or_insert((target, recording));
        }
        let scope = Scope::new(demand.direction, query.policy, demand.times, services[0], services);
        let scope = scope.map_err(bad_input)?.with_newcomers(&unopened).with_outside(&self.outside);
        Ok((Folders { targets, local, runtime: Handle::current() }, scope))
    }
}

impl Folders<'_> {
    fn follow(self, scope: &Scope, query: Query, with_crossings: bool) -> anyhow::Result<Followed> {
        let query = scope.first_query(query).map_err(bad_input)?;
        let flow = contrail_flows::follow(&self, scope, query)?;
        let mut outline = Outline::of(&flow, scope, |id| self.open(id))?;
        for (id, recording) in flow.recordings.iter().zip(&mut outline.recordings) {
            recording.name = self.targets[id].0.name();
        }
        let recordings = self.targets.into_iter().map(|(id, (_, it))| (id, it)).collect();
        let summary = flow.summary(scope, outline);
        Ok(Followed { flow, summary, recordings, with_crossings })
    }
}

impl Site for Folders<'_> {
    type Error = anyhow::Error;

    fn open(&self, id: RecordingId) -> anyhow::Result<Recording> {
        Ok(self.targets[&id].1.clone())
    }

    fn answer(
        &self,
        id: RecordingId,
        query: &Query,
        take: &mut dyn FnMut(&Block) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.runtime.block_on(self.targets[&id].0.answer(query, self.local, take))
    }

    fn may_have_expired_sources(&self, id: RecordingId, query: &Query) -> anyhow::Result<bool> {
        let ((target, recording), resources) = (&self.targets[&id], &self.local.resources);
        self.runtime.block_on(async {
            let engine =
                resources.start(resources.config()?, recording, target.graph_store(recording))?;
            let finding = engine.may_have_expired_sources(id, query, self.local.source()).await;
            engine.shut_down().await;
            finding.map_err(crate::local::explain)
        })
    }

    /// Each may use all the cores, and all the memory.
    fn queries_at_once(&self) -> usize {
        1
    }
}

impl Followed {
    /// Waits for a saved query. `first` is the recording that it is about, if that is open already.
    pub(crate) async fn read(
        client: &Client,
        query: &str,
        first: Option<Recording>,
        with_crossings: bool,
    ) -> anyhow::Result<Followed> {
        let spinner = progress::bar("following", None);
        let mut summary = client.flow(query).await?;
        drop(spinner);
        let flow = Flow::from_api(&mut summary).map_err(anyhow::Error::msg)?;
        let first = first.filter(|it| flow.recordings.first() == Some(&it.id()));
        let open = |name| open_unless_gone(client, name);
        let others = summary.recordings.iter().skip(first.iter().len()).map(open);
        let others = futures::future::try_join_all(others).await?;
        let recordings =
            first.into_iter().chain(others.into_iter().flatten()).map(|it| (it.id(), it)).collect();
        Ok(Followed { flow, summary, recordings, with_crossings })
    }

    /// Prints the object `head` with the flow's keys. Only the side that was asked for is sifted.
    pub(crate) fn print_json(
        &self,
        mut head: Value,
        sifting: &Sifting,
        style: &Style,
    ) -> anyhow::Result<()> {
        head.as_object_mut()
            .expect("it is an object")
            .append(json!(self.summary).as_object_mut().expect("so is this"));
        if let Err(gone) =
            [Side::Inputs, Side::Outputs].into_iter().try_for_each(|side| self.check_kept(side))
        {
            return output::buffered(|out| Ok(writeln!(out, "{head}")?)).and(Err(gone));
        }
        let plain = Sifting {
            limit: sifting.limit,
            event_bytes_max: sifting.event_bytes_max,
            ..Sifting::default()
        };
        let sift = |side| {
            self.sift(side, if side == far_side(self.flow.direction) { sifting } else { &plain })
        };
        let sides = [(Side::Inputs, sift(Side::Inputs)?), (Side::Outputs, sift(Side::Outputs)?)];
        let unknown_peers = sides.iter().map(|(_, (totals, _))| totals.unknown_peers).sum();
        output::buffered(|out| {
            write!(out, "{}", found::left_open(&head))?;
            for (side, (totals, parts)) in sides {
                found::write_side(out, side, &found::totals(&totals), parts, style)?;
            }
            Ok(writeln!(out, "}}")?)
        })?;
        found::check_peers_known(unknown_peers)?;
        self.check_complete()
    }

    /// `next` is the question to offer if the flow goes nowhere.
    pub(crate) fn print_text(
        &self,
        next: &str,
        sifting: &Sifting,
        style: &Style,
    ) -> anyhow::Result<()> {
        let FlowSummary { note, recordings, legs, outside, .. } = &self.summary;
        let (policy, side) = (note.policy, far_side(self.flow.direction));
        let verb = if side == Side::Inputs { "Influenced by" } else { "Touched" };
        let unfinished = recordings[1..].iter().filter(|it| it.unfinished);
        if let names @ [_, ..] = &Vec::from_iter(unfinished.map(|it| &*it.name))[..] {
            let names = names.join(", ");
            say!(
                "Of these, only the saved part was followed, whose ID --json gives: {}",
                output::escaped(&names)
            );
        }
        for RecordingName { name, kept_from, .. } in &recordings[1..] {
            kept_from.inspect(|kept_from| say!("{}: {kept_from}", output::escaped(name)));
        }
        if legs.is_empty() {
            let advice = crate::advice::after_nothing(policy, next);
            return output::line(format!(
                "{verb} no {} under policy {policy}.\n{advice}",
                noun(side)
            ));
        }
        legs.iter().try_for_each(|leg| output::line(&leg.told))?;
        if !outside.is_empty() {
            let declared = Vec::from_iter(outside.iter().map(Peers::to_string));
            output::line(format!("Declared as outside: {}.", declared.join(", ")))?;
        }
        self.check_kept(side)?;
        let (totals, parts) = self.sift(side, sifting)?;
        let is_entered = |it: &&RecordingName| {
            self.flow.parts.iter().any(|part| part.recording.to_string() == it.id)
        };
        output::line(format!(
            "\n{verb} {} of {} under policy {policy}, through {}.\n{}",
            counted(totals.bytes, "byte"),
            counted(totals.events, noun(side)),
            counted(recordings.iter().filter(is_entered).count() as u64, "recording"),
            not_followed(policy),
        ))?;
        let unsent: u64 =
            legs.iter().filter(|it| it.fate == Fate::Ended).map(|it| it.events.0).sum();
        if side == Side::Outputs && (1..totals.events).contains(&unsent) && !self.with_crossings {
            output::line(format!(
                "Among them, logs and files have {}.",
                counted(unsent, "output")
            ))?;
        }
        found::print_matching(side, &totals, sifting, parts, style)?;
        self.check_complete()
    }

    fn chosen(&self, side: Side) -> Chosen {
        Chosen { side, with_crossings: self.with_crossings, after_in: None }
    }

    fn check_kept(&self, side: Side) -> anyhow::Result<()> {
        let needed = self.flow.recordings_with(self.chosen(side));
        match needed.iter().find(|id| !self.recordings.contains_key(id)) {
            Some(id) => bail!(
                "only the flow's legs are left, and not its events, since the recording {id} has \
                 expired or been deleted; ask again"
            ),
            None => Ok(()),
        }
    }

    fn sift(&self, side: Side, sifting: &Sifting) -> anyhow::Result<(Totals, Vec<Found>)> {
        let (chosen, mut parts) = (self.chosen(side), Vec::new());
        let room = sifting.event_bytes_max.unwrap_or(u64::MAX);
        let keep = |SiftedPart { recording, name, involved, sifting }: SiftedPart<'_>| {
            let name = Some(name.name.clone());
            parts.push(Found { recording, name, side, involved, sifting, room });
            anyhow::Ok(())
        };
        let open = |id| Ok(self.recordings[&id].clone());
        let totals = self.flow.sift(chosen, sifting, &self.summary.recordings, open, keep)?;
        match totals.cut_short {
            true => Err(local::over_budget("an event is too long to search in this much memory")),
            false => Ok((totals, parts)),
        }
    }

    fn check_complete(&self) -> anyhow::Result<()> {
        let reason = |leg: &FlowLeg| match leg.fate {
            Fate::NotFollowed => Some(
                "it crosses too many times, or spans too many runs; --from, --to or --among shortens it",
            ),
            Fate::Unsaved => Some(
                "it may continue in a part of a run that has not been saved yet; ask again later if that is \
                 still being recorded, or leave it out with --among or --to",
            ),
            Fate::Expired if leg.events.0 == 0 => {
                Some("it may begin in a part of a run that has expired; --from leaves that out")
            }
            Fate::Expired => Some("the opening of a connection has expired"),
            Fate::Unpaired => None,
            _ => leg.in_doubt.then_some("the other end of a connection could not be identified"),
        };
        let reasons = self.summary.legs.iter().find_map(reason).map(String::from);
        let reasons = Vec::from_iter(reasons.into_iter().chain(self.advice_on_unpaired_peers()));
        ensure!(
            reasons.is_empty(),
            "this is only a part of the flow, since {}",
            reasons.join("; and since ")
        );
        Ok(())
    }

    /// Names the peers that nobody has declared, if there are any, and the ways to declare them.
    fn advice_on_unpaired_peers(&self) -> Option<String> {
        let unpaired = || self.summary.legs.iter().filter(|leg| leg.fate == Fate::Unpaired);
        unpaired().next()?;
        let peers = BTreeSet::from_iter(unpaired().flat_map(|leg| &leg.peers).map(|it| &*it.name));
        let listed = |leg: &FlowLeg| leg.peers.iter().map(|peer| peer.events.0).sum::<u64>();
        let has_more = unpaired().any(|leg| listed(leg) < leg.events.0);
        Some(format!(
            "it reaches peers that have no recording here. If they are not recorded services, ask again \
             with `--outside {}`{}. The setting `outside_networks` and `record --listen ADDRESS,outside` \
             declare peers for every question",
            output::escaped(&Vec::from_iter(peers).join(",")),
            if has_more {
                " and the others, which --group peer lists, or with their networks"
            } else {
                ""
            },
        ))
    }
}

async fn open_unless_gone(
    client: &Client,
    name: &RecordingName,
) -> anyhow::Result<Option<Recording>> {
    use ErrorCode::{Forbidden, LengthExpired, UnknownRecording};
    let id = name.id.parse().map_err(anyhow::Error::msg)?;
    let opened = Recording::open(client.recording_store(id)).await;
    let opened = opened.with_context(|| format!("cannot open {}", name.name));
    if opened.is_err()
        && let Err(refusal) = client.recording(id).await
        && matches!(refusal.code(), Some(LengthExpired | UnknownRecording | Forbidden))
    {
        return Ok(None);
    }
    opened.map(Some)
}
