//! One query's progress at one epoch, and the rule that picks its next step.

use std::{collections::BTreeMap, sync::Arc};

use contrail_machine::InstructionCount;
use contrail_passes::{Allowance, Arrivals, Cursor, Findings, Headway, Pass, Pruning};

use super::{
    exchange::{REPEAT_AFTER, UNREACHABLE_AFTER},
    stream::Stream,
};
use crate::{
    Failure, Job, NodeId, Sealed,
    crossing::{Crossing, Intake, Output},
    message::{Duty, Order, PartName, Stamp},
    peer::Context,
    task::{Product, Site, Work},
    units::Tick,
};

#[derive(Debug)]
pub(super) struct Epoch {
    pub(super) order: Order,
    /// For each of the job's passes, as last found.
    pub(super) needs: Vec<Need>,
    /// Its summaries are needed, and have to be made.
    pub(super) is_unsealed: bool,
    /// The node has no room for its summaries yet, so they are neither made nor held.
    pub(super) is_deferred: bool,
    /// Steps at one epoch run one at a time.
    pub(super) busy: bool,
    pub(super) failure: Option<Failure>,
    /// How often its summaries have been lost.
    pub(super) losses: u32,
    /// The passes that have crossed it, whether or not what they left is still kept.
    pub(super) crossed: Vec<Pass>,
    pub(super) trail: Option<Trail>,
    pub(super) findings: Option<Findings>,
    /// The last pass left with nothing, and has no seeds beyond.
    pub(super) ends_pass: bool,
    offer: Option<Offer>,
}

/// What passes leave behind. It refers to one sealing's vertices, and so lives and dies with it.
#[derive(Debug)]
pub(super) struct Trail {
    pub(super) sealed: Arc<dyn Sealed>,
    launched: Option<(Pass, Vec<Headway>)>,
    /// Those that are under way, between their steps.
    crossings: BTreeMap<Pass, Box<Crossing>>,
    arrivals: Option<(Pass, Arc<[Arrivals]>)>,
    pruning: Option<Arc<[Pruning]>>,
}

/// What is wanted of an epoch in one pass.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Need {
    /// To cross it, which takes the neighbour's frontier.
    pub(super) carry: bool,
    /// To end the pass here, by pruning or by harvesting.
    pub(super) conclude: bool,
}

/// A page that has been sent, and is still being asked for.
#[derive(Clone, Copy, Debug)]
struct Offer {
    from: Cursor,
    first_at: Tick,
    last_at: Tick,
}

impl Epoch {
    pub(super) fn new(order: Order, job: &Job) -> Epoch {
        Epoch {
            order,
            needs: vec![Need::default(); job.passes().len()],
            is_unsealed: false,
            is_deferred: false,
            busy: false,
            failure: None,
            losses: 0,
            crossed: Vec::new(),
            trail: None,
            findings: None,
            ends_pass: false,
            offer: None,
        }
    }

    pub(super) fn update(&mut self, order: Order, is_new_coordinator: bool) {
        if is_new_coordinator || order.attempt != self.order.attempt {
            self.failure = None;
        }
        if is_new_coordinator || order.duty != self.order.duty {
            self.offer = None;
        }
        self.order = order;
    }

    pub(super) fn pin(&mut self, sealed: Arc<dyn Sealed>) {
        self.trail = Some(Trail {
            sealed,
            launched: None,
            crossings: BTreeMap::new(),
            arrivals: None,
            pruning: None,
        });
    }

    /// Where a pass comes in, and who has the epoch that it comes from.
    pub(super) fn near_side(&self, pass: Pass) -> (InstructionCount, Option<NodeId>) {
        self.side(!pass.is_forward())
    }

    pub(super) fn far_side(&self, pass: Pass) -> (InstructionCount, Option<NodeId>) {
        self.side(pass.is_forward())
    }

    /// Whether its findings will be wanted and have not been made.
    pub(super) fn owes_findings(&self) -> bool {
        match (self.order.duty, &self.findings) {
            (Duty::Rest, _) | (Duty::Prepare, Some(_)) => false,
            (Duty::Send { from, .. }, Some(findings)) => !findings.has_page(from),
            (_, None) => true,
        }
    }

    /// Whether it will have to harvest, now or once the findings that it has are gathered.
    pub(super) fn will_harvest(&self) -> bool {
        let has_more = self.findings.as_ref().is_some_and(Findings::is_partial);
        self.owes_findings() || (has_more && self.order.duty != Duty::Rest)
    }

    /// Whether its summaries are needed, now or later.
    pub(super) fn is_needed(&self) -> bool {
        self.will_harvest() || self.needs.iter().any(|need| need.carry)
    }

    /// `later_need` is that of the pass after this one, if there is one.
    pub(super) fn need(&self, pass: Pass, frontier_wanted: bool, later_need: Option<Need>) -> Need {
        let trail = self.trail.as_ref();
        let conclude = match later_need {
            None => self.owes_findings() && self.order.duty != Duty::Prepare,
            Some(later) => {
                (later.carry || self.owes_findings())
                    && trail.is_none_or(|trail| trail.pruning.is_none())
            }
        };
        let has_arrivals = trail.is_some_and(|trail| trail.arrivals(pass).is_some());
        Need { carry: frontier_wanted || (conclude && !has_arrivals), conclude }
    }

    /// The part of the neighbour's frontier that it wants next, if it has taken some.
    pub(super) fn part_due(&self, pass: Pass) -> Option<PartName> {
        Some(self.trail.as_ref()?.crossings.get(&pass)?.due)
    }

    /// What its next step would take of the neighbour's frontier.
    pub(super) fn intake(&self, job: &Job, pass: Pass, stream: &Stream) -> Option<Intake> {
        let trail = self.trail.as_ref()?;
        let intake =
            stream.intake(self.part_due(pass), || job.may_overlap_at(pass, &*trail.sealed))?;
        // A batch waits for the sweep of the one before, so as to take along what that makes.
        let must_sweep = trail.crossings.get(&pass).is_some_and(|crossing| crossing.may_sweep);
        (intake.is_last() || !must_sweep).then_some(intake)
    }

    /// The step that would help with `need`, if one can run now.
    pub(super) fn next_work(
        &mut self,
        job: &Arc<Job>,
        pass: Pass,
        need: Need,
        intake: Option<Intake>,
        allowance: Allowance,
        context: &mut Context,
    ) -> Option<Work> {
        let trail = self.trail.as_mut()?;
        let pruning = if pass == Pass::Prune { None } else { trail.pruning.clone() };
        if pass != job.passes()[0] && pruning.is_none() {
            return None;
        }
        let site = Site { job: job.clone(), pass, sealed: trail.sealed.clone(), pruning };
        let has_seeds = job.seeds(pass).overlaps(self.order.span);

        if need.carry {
            if let (Some(intake), Some(crossing)) = (&intake, trail.crossings.get(&pass))
                && intake.first != crossing.due
            {
                context.discard(trail.crossings.remove(&pass));
            }
            let is_launched = trail.crossings.contains_key(&pass)
                || trail.launched.as_ref().is_some_and(|(own, _)| *own == pass);
            if has_seeds && !is_launched {
                return Some(Work::Launch(site));
            }
            return trail.cross(site, intake, context);
        }
        let arrivals = trail.arrivals(pass).filter(|_| need.conclude)?.clone();
        if pass == Pass::Prune {
            return Some(Work::Prune { site, arrivals });
        }
        let Duty::Send { from, .. } = self.order.duty else { return None };
        let is_reached = has_seeds || !arrivals.iter().all(Arrivals::is_empty);
        self.findings = (!is_reached || !job.may_find_in(self.order.span)).then(Findings::none);
        self.findings.is_none().then_some(Work::Harvest { site, arrivals, from, allowance })
    }

    /// Returns what the step made of the frontier that leaves the epoch.
    pub(super) fn keep(&mut self, product: Product, job: &Job) -> Option<(Pass, Output)> {
        let trail = self.trail.as_mut().expect("a busy epoch keeps its trail");
        match product {
            Product::Launched(pass, launched) => trail.launched = Some((pass, launched)),
            Product::Relayed { pass, output, crossing } => {
                trail.crossings.insert(pass, crossing);
                return output.map(|output| (pass, output));
            }
            Product::Carried { pass, output, arrivals, .. } => {
                trail.arrivals = Some((pass, arrivals));
                if !self.crossed.contains(&pass) {
                    self.crossed.push(pass);
                }
                if pass == job.last_pass() {
                    self.ends_pass =
                        output.is_empty_frontier() && !job.has_seeds_beyond(pass, self.order.span);
                }
                return Some((pass, output));
            }
            Product::Pruned(pruning) => (trail.pruning, trail.arrivals) = (Some(pruning), None),
            Product::Harvested(findings) => self.findings = Some(findings),
            Product::Sealed(_) | Product::Packed(_) => panic!("not a step of a pass"),
        }
        None
    }

    /// The page that the coordinator asks for, if it is ready and has not just been sent.
    pub(super) fn page_due(&mut self, now: Tick) -> Option<(Cursor, contrail_passes::Page)> {
        let (Duty::Send { from, runs }, Some(findings)) = (self.order.duty, &self.findings) else {
            return None;
        };
        let earlier = self.offer.filter(|offer| offer.from == from);
        // The waits double, since the page may only be queued on a link that repeats would choke.
        let patience = |offer: Offer| REPEAT_AFTER.max(offer.last_at.since(offer.first_at));
        if earlier.is_some_and(|offer| now.since(offer.last_at) < patience(offer)) {
            return None;
        }
        let page = findings.page(from, runs as usize)?;
        let first_at = earlier.map_or(now, |offer| offer.first_at);
        self.offer = Some(Offer { from, first_at, last_at: now });
        Some((from, page))
    }

    /// Whether orders kept asking for a page long after it was first sent.
    pub(super) fn page_is_not_arriving(&self, ordered_at: Tick) -> bool {
        self.offer.is_some_and(|offer| ordered_at.0 >= offer.first_at.0 + UNREACHABLE_AFTER)
    }

    fn side(&self, later: bool) -> (InstructionCount, Option<NodeId>) {
        let Order { span, neighbours, .. } = self.order;
        if later { (span.end, neighbours[1]) } else { (span.start, neighbours[0]) }
    }
}

impl Trail {
    /// The next step across the epoch, once it has been launched.
    fn cross(&mut self, site: Site, intake: Option<Intake>, context: &mut Context) -> Option<Work> {
        let Some(intake) = intake else {
            self.crossings.get(&site.pass).filter(|crossing| crossing.may_sweep)?;
            let crossing = self.crossings.remove(&site.pass)?;
            return Some(Work::SweepAhead { site, crossing });
        };
        if let Some(crossing) = self.crossings.remove(&site.pass) {
            return Some(Work::Carry { site, intake, crossing });
        }
        let headways = match self.launched.take_if(|(pass, _)| *pass == site.pass) {
            Some((_, launched)) => launched,
            None => (0..self.sealed.summary_count()).map(|_| Headway::default()).collect(),
        };
        let own = Stamp { node: context.id, number: context.next_number() };
        let crossing = Crossing::new(intake.first.stamp, own, headways, context.limits.part_runs);
        Some(Work::Carry { site, intake, crossing: crossing.into() })
    }

    fn arrivals(&self, pass: Pass) -> Option<&Arc<[Arrivals]>> {
        self.arrivals.as_ref().filter(|(own, _)| *own == pass).map(|(_, arrivals)| arrivals)
    }
}
