//! The owner of one query. It surveys the members, plans, and then keeps its crew of workers told
//! what it wants. All that it knows can be found again, so a successor simply starts afresh.

mod crew;
mod final_rows;
mod gather;
mod grid;
mod plan;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use contrail_machine::Span;

use self::{crew::Crew, gather::Gather, plan::Candidate};
pub use self::{crew::EpochView, final_rows::FinalRows, plan::Layout};
use crate::{
    Effect, Failure, Job, Member, NodeId, Owner, Preference,
    message::{Body, Findings, Holdings, Report},
    peer::Context,
    units::Tick,
    worker,
};

#[derive(Debug)]
pub(crate) struct Coordinator {
    owner: Owner,
    job: Arc<Job>,
    layout: Layout,
    admission: Admission,
    /// How often a worker has refused it after saying that it had room.
    races_lost: u32,
    share: f64,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// A new query, which is refused if there is no room.
    Ask,
    /// An acknowledged query. Recovery outranks admission, so it is never refused.
    Granted,
}

#[derive(Debug)]
pub enum Answer {
    Pending,
    /// At least one.
    Rows(FinalRows),
    Complete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub epochs: usize,
    pub epochs_sealed: usize,
    /// Those that were already sealed when the query reached their workers.
    pub epochs_reused: usize,
    /// How many times an epoch has been given to another worker.
    pub epochs_moved: usize,
    /// In all the epochs, the reused ones included.
    pub instructions: u64,
    pub instructions_replayed: u64,
    /// How many epochs each pass has crossed, or `None` if the query has no such pass.
    pub backward: Option<usize>,
    pub forward: Option<usize>,
    pub workers: usize,
    /// Until the slowest replay ends, as its worker reckons from that replay's own pace.
    pub replay_left: Duration,
    /// As far as the workers have reported it.
    pub cpu: Duration,
}

#[derive(Debug)]
enum Phase {
    Surveying(Survey),
    /// Until it surveys again.
    Waiting(Tick),
    Running(Box<Crew>, Gather),
    Failed(Failure),
}

#[derive(Debug)]
struct Survey {
    /// In the series' order of preference.
    asked: Vec<Member>,
    answers: BTreeMap<NodeId, Holdings>,
    started_at: Tick,
}

/// In ticks: how long to wait for the last answers to a survey, and for the first half. When most
/// are late the fault is probably here, and a plan for the few would be a slow one.
const SURVEY_PATIENCE: u64 = 3;
const SURVEY_LIMIT: u64 = 10;
const REPLAY_TICKS_PER_TICK_OF_PATIENCE: u64 = 8;
/// Queries that arrive together can each take part of the last room, and all be refused. So a
/// refused one lets go, waits up to this many ticks, and asks again.
const LONGEST_WAIT: u64 = 3;
const MOST_RACES_LOST: u32 = 3;

impl Coordinator {
    pub(crate) fn new(
        owner: Owner,
        job: Job,
        layout: Layout,
        admission: Admission,
        context: &mut Context,
    ) -> Coordinator {
        let phase = Phase::Surveying(Survey::start(owner, &job, context));
        Coordinator {
            owner,
            job: Arc::new(job),
            layout,
            admission,
            races_lost: 0,
            share: 0.0,
            phase,
        }
    }

    pub(crate) fn is_admitted(&self) -> Result<bool, Failure> {
        match &self.phase {
            Phase::Surveying(_) | Phase::Waiting(_) => Ok(false),
            Phase::Running(crew, gather) => Ok(crew.is_admitted() || gather.is_complete()),
            Phase::Failed(failure) => Err(failure.clone()),
        }
    }

    pub(crate) fn share(&self) -> f64 {
        self.share
    }

    pub(crate) fn progress(&self) -> Progress {
        match &self.phase {
            Phase::Running(crew, _) => crew.progress(),
            Phase::Surveying(_) | Phase::Waiting(_) | Phase::Failed(_) => Progress::default(),
        }
    }

    pub(crate) fn epochs(&self) -> Vec<EpochView> {
        match &self.phase {
            Phase::Running(crew, _) => crew.view(),
            _ => Vec::new(),
        }
    }

    pub(crate) fn take_rows(&mut self, context: &mut Context) -> Result<Answer, Failure> {
        let (crew, gather) = match &mut self.phase {
            Phase::Surveying(_) | Phase::Waiting(_) => return Ok(Answer::Pending),
            Phase::Running(crew, gather) => (crew, gather),
            Phase::Failed(failure) => return Err(failure.clone()),
        };
        let rows = gather.take_final_rows();
        crew.set_duties(gather, context);
        Ok(match rows.last_sink().is_none() {
            false => Answer::Rows(rows),
            true if gather.is_complete() => Answer::Complete,
            true => Answer::Pending,
        })
    }

    pub(crate) fn take_holdings(
        &mut self,
        from: NodeId,
        holdings: Holdings,
        context: &mut Context,
    ) {
        if let Phase::Surveying(survey) = &mut self.phase {
            survey.answers.insert(from, holdings);
            self.plan_if_ready(context);
        }
    }

    pub(crate) fn take_report(&mut self, from: NodeId, report: Report, context: &mut Context) {
        let before = self.is_admitted();
        self.while_running(context, |crew, gather, context| {
            crew.take_report(from, report, gather, context)
        });
        if self.is_admitted() != before {
            context.effects.push(Effect::Wake(self.owner));
        }
    }

    pub(crate) fn take_findings(
        &mut self,
        from: NodeId,
        findings: Findings,
        context: &mut Context,
    ) {
        self.while_running(context, |crew, gather, context| {
            crew.note_page(from, context);
            if let Some(epoch) = crew.index_of(findings.epoch) {
                gather.add(epoch, findings.from, findings.page, findings.ends_pass)?;
                crew.set_duties(gather, context);
            }
            Ok(())
        });
        context.effects.push(Effect::Wake(self.owner));
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        match &self.phase {
            Phase::Surveying(survey) => {
                survey.ask(self.owner, &self.job, context);
                self.plan_if_ready(context);
            }
            Phase::Waiting(until) if context.now >= *until => {
                self.phase = Phase::Surveying(Survey::start(self.owner, &self.job, context));
            }
            _ => self.while_running(context, |crew, gather, context| crew.tick(gather, context)),
        }
    }

    pub(crate) fn bury(&mut self, node: NodeId, context: &mut Context) {
        self.while_running(context, |crew, gather, context| crew.bury(node, gather, context));
    }

    pub(crate) fn release_workers(&mut self, context: &mut Context) {
        if let Phase::Running(crew, _) = &mut self.phase {
            crew.dismiss(context);
        }
    }

    fn while_running(
        &mut self,
        context: &mut Context,
        act: impl FnOnce(&mut Crew, &mut Gather, &mut Context) -> Result<(), Failure>,
    ) {
        if let Phase::Running(crew, gather) = &mut self.phase
            && let Err(failure) = act(crew, gather, context)
        {
            crew.dismiss(context);
            self.races_lost += u32::from(failure == Failure::Busy);
            self.phase = match failure {
                Failure::Busy if self.races_lost < MOST_RACES_LOST => {
                    let lot = (self.owner.query.0 % u128::from(LONGEST_WAIT)) as u64;
                    Phase::Waiting(Tick(context.now.0 + 1 + lot))
                }
                failure => Phase::Failed(failure),
            };
            context.effects.push(Effect::Wake(self.owner));
        }
    }

    fn plan_if_ready(&mut self, context: &mut Context) {
        let Phase::Surveying(survey) = &mut self.phase else { return };
        if let Some(candidates) = survey.conclude(self.job.span(), context) {
            self.phase = self.plan(candidates, context).unwrap_or_else(Phase::Failed);
            context.effects.push(Effect::Wake(self.owner));
        }
    }

    fn plan(
        &mut self,
        mut candidates: Vec<Candidate>,
        context: &mut Context,
    ) -> Result<Phase, Failure> {
        let limit = u64::from(context.limits.cores_per_query);
        let members =
            |candidates: &[Candidate]| candidates.iter().map(|one| one.member).collect::<Vec<_>>();
        let spares = members(&candidates);
        // When most are unfit the fault is not theirs, and the few would be slower.
        let fit = candidates.iter().filter(|one| one.holdings.is_fit_to_replay).count();
        let most_are_fit = 2 * fit > candidates.len();
        let is_usable = |one: &Candidate| one.holdings.is_fit_to_replay || !most_are_fit;
        // Epochs for a member that is silent or unfit would make the others take a second wave.
        let usable = candidates.iter().filter(|one| is_usable(one));
        let cores = usable.map(|one| u64::from(one.member.cores)).sum::<u64>().min(limit);
        let mut epochs = plan::tile(self.job.span(), &self.layout, cores, &candidates);
        if self.job.is_urgent() && plan::is_nearly_all(&epochs, &self.layout, cores) {
            let run = Span::new(0, self.layout.instructions.0);
            epochs = plan::tile(run, &self.layout, cores, &candidates);
        }

        let is_asking = self.admission == Admission::Ask;
        candidates.retain(|one| {
            !is_asking || one.holdings.room_for_query && one.holdings.room_at_a_pinch
        });
        candidates.retain(is_usable);
        let roomy = candidates.iter().filter(|one| !is_asking || one.holdings.room_for_replay);
        let room: u64 = roomy.map(|one| u64::from(one.member.cores)).sum();
        candidates.sort_by_key(|candidate| candidate.holdings.rivals);
        let team = plan::enough(members(&candidates), limit);
        // On a small part of its cores a replay would be no better than one that queues.
        let is_cold = epochs.iter().any(|(_, holder)| holder.is_none());
        if is_cold && 2 * room < cores {
            return Err(Failure::Busy);
        }

        let places = worker::places_for(is_cold, self.job.is_wide());
        self.share = cores as f64 / plan::cores(&context.members) as f64 / places as f64;

        let is_under_way = is_cold && candidates.iter().any(|one| one.holdings.is_replaying);
        let joined = is_under_way.then(|| plan::join(&epochs, &team)).flatten();
        let idle = candidates.iter().filter(|one| one.holdings.rivals == 0).map(|one| one.member);
        // A successor's predecessor may have been killed by an epoch that nobody holds now.
        let [team, idle] = [team, plan::enough(idle, limit)].map(|members| match is_asking {
            true => members,
            false => plan::sparing(context.id, members, &epochs),
        });
        let epochs = joined
            .or_else(|| plan::spread(&epochs, self.job.span(), &self.layout, cores, &idle))
            .unwrap_or_else(|| plan::deal(epochs, &team));
        let mut gather = Gather::new(&self.job, epochs.len(), cores, &context.limits);
        let mut crew = Crew::new(
            self.owner,
            self.job.clone(),
            &self.layout,
            self.admission,
            epochs,
            spares,
            context,
        );
        crew.set_duties(&mut gather, context);
        Ok(Phase::Running(Box::new(crew), gather))
    }
}

impl Survey {
    fn start(owner: Owner, job: &Job, context: &mut Context) -> Survey {
        let preference = Preference::new(job.series, context.limits.cores_per_query);
        let asked = plan::enough(preference.rank(&context.members), preference.cores);
        let survey = Survey { asked, answers: BTreeMap::new(), started_at: context.now };
        survey.ask(owner, job, context);
        survey
    }

    fn ask(&self, owner: Owner, job: &Job, context: &mut Context) {
        let (series, span, queue) = (job.series, job.span(), job.queue());
        let nodes = self.asked.iter().map(|member| member.id);
        let is_stranded =
            self.answers.is_empty() && context.now.since(self.started_at) >= SURVEY_LIMIT;
        for node in nodes.chain(is_stranded.then_some(context.id)) {
            if !self.answers.contains_key(&node) {
                context.send(node, Body::Survey { owner, series, span, queue });
            }
        }
    }

    /// If those who have answered hold only a part of `span`, the others probably hold the rest. It
    /// would have to be replayed again without them, so a dear replay makes them worth a longer wait.
    fn patience(&self, span: Span, context: &Context) -> u64 {
        let held = self.answers.values().flat_map(|holdings| &holdings.epochs);
        let mut held: Vec<Span> = held.copied().filter(|epoch| epoch.overlaps(span)).collect();
        held.sort_unstable();
        let extend = |end, epoch: &Span| if epoch.start <= end { epoch.end.max(end) } else { end };
        if held.iter().fold(span.start, extend) >= span.end {
            return 0;
        }
        let longest = held.iter().map(|epoch| epoch.len()).max().unwrap_or(0);
        let replay = (longest as f64 / context.limits.instructions_per_tick) as u64;
        replay / REPLAY_TICKS_PER_TICK_OF_PATIENCE
    }

    /// The members that answered, once there is no point in waiting for more.
    fn conclude(&mut self, span: Span, context: &mut Context) -> Option<Vec<Candidate>> {
        let missing: Vec<NodeId> = (self.asked.iter().map(|member| member.id))
            .filter(|node| !self.answers.contains_key(node))
            .collect();
        let waited = context.now.since(self.started_at);
        let most_answered = 2 * missing.len() <= self.asked.len();
        let rest_are_doubted =
            missing.iter().all(|&node| context.doubted.contains(&node) || !context.is_member(node));
        let is_over = waited >= SURVEY_LIMIT
            || most_answered
                && (rest_are_doubted
                    || waited >= SURVEY_PATIENCE && waited >= self.patience(span, context));
        if !is_over || self.answers.is_empty() {
            return None;
        }
        context.doubted.extend(missing);
        let itself = Member { id: context.id, cores: context.limits.cores };
        let candidate = |&member: &Member| {
            Some(Candidate { member, holdings: self.answers.remove(&member.id)? })
        };
        Some(self.asked.iter().chain([&itself]).filter_map(candidate).collect())
    }
}
