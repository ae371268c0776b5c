//! The work that a peer asks to have done away from its own thread.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use contrail_passes::{
    Allowance, Arrivals, Cursor, Findings, Frontier, Harvest, Headway, Helpers, Hop, Interrupted,
    Pass, Pruning,
};
use contrail_summary::Summary;

use crate::{
    Failure, Job,
    crossing::{Crossing, Intake, Output, Parcel},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub(crate) u64);

/// A sealed epoch, wherever it is kept. Dropping the last handle frees it.
///
/// It is several summaries in a row if the memory budget ended some early.
pub trait Sealed: fmt::Debug + Send + Sync {
    fn summary_count(&self) -> usize;
    fn bytes(&self) -> u64;
    /// `None` if the copy on disk has gone bad.
    fn summary(&self, index: usize) -> Option<Arc<Summary>>;
    /// A hint that a query will come to the summary, after those with a lower `turn`. It is given
    /// again at every tick for as long as that is so, and does not wait.
    fn expect(&self, _index: usize, _turn: u64) {}
    /// A hint that the summary will soon be asked for. It does not wait.
    fn read_ahead(&self, _index: usize) {}
    /// Whether all its summaries can be had without the disk, for now.
    fn is_in_memory(&self) -> bool {
        true
    }
    /// What it was joined from, if it was.
    fn pieces(&self) -> &[Arc<dyn Sealed>] {
        &[]
    }
}

/// Shared between a running step and the peer that asked for it.
#[derive(Debug, Default)]
pub(crate) struct Control {
    abandoned: AtomicBool,
}

/// One step of a pass at one epoch. It is a pure function, so a driver just calls [`Step::run`].
#[derive(Debug)]
pub struct Step {
    pub id: TaskId,
    /// Steps that are not urgent may fill every core for long, and should give way to replays that are.
    pub is_urgent: bool,
    pub(crate) control: Arc<Control>,
    pub(crate) work: Work,
}

#[derive(Debug)]
pub struct Finished {
    pub(crate) id: TaskId,
    pub(crate) outcome: Result<Product, Mishap>,
    pub cpu: Duration,
}

#[derive(Debug)]
pub enum Mishap {
    /// The peer no longer wanted it.
    Abandoned,
    /// The epoch has to be sealed again.
    SummaryLost,
    Failed(Failure),
}

#[derive(Debug)]
pub(crate) enum Work {
    Launch(Site),
    Carry { site: Site, intake: Intake, crossing: Box<Crossing> },
    SweepAhead { site: Site, crossing: Box<Crossing> },
    Prune { site: Site, arrivals: Arc<[Arrivals]> },
    Harvest { site: Site, arrivals: Arc<[Arrivals]>, from: Cursor, allowance: Allowance },
    Pack(Arc<Frontier>),
}

/// The lists in these have one item for each of the epoch's summaries.
#[derive(Debug)]
pub(crate) enum Product {
    Sealed(Arc<dyn Sealed>),
    Launched(Pass, Vec<Headway>),
    /// The last part of the frontier has yet to come.
    Relayed {
        pass: Pass,
        output: Option<Output>,
        crossing: Box<Crossing>,
    },
    /// Freeing `spent` would keep the chain waiting, so it is handed back.
    Carried {
        pass: Pass,
        output: Output,
        arrivals: Arc<[Arrivals]>,
        spent: Option<Arc<Frontier>>,
    },
    Pruned(Arc<[Pruning]>),
    Harvested(Findings),
    Packed(Parcel),
}

/// A pass at an epoch.
#[derive(Debug)]
pub(crate) struct Site {
    pub(crate) job: Arc<Job>,
    pub(crate) pass: Pass,
    pub(crate) sealed: Arc<dyn Sealed>,
    pub(crate) pruning: Option<Arc<[Pruning]>>,
}

impl Control {
    fn is_abandoned(&self) -> bool {
        self.abandoned.load(Relaxed)
    }

    pub(crate) fn abandon(&self) {
        self.abandoned.store(true, Relaxed);
    }
}

impl Finished {
    pub fn sealed(id: TaskId, sealed: Arc<dyn Sealed>) -> Finished {
        Finished { id, outcome: Ok(Product::Sealed(sealed)), cpu: Duration::ZERO }
    }

    pub fn with_mishap(id: TaskId, mishap: Mishap) -> Finished {
        Finished { id, outcome: Err(mishap), cpu: Duration::ZERO }
    }
}

impl Step {
    /// What to call it in a profile.
    pub fn name(&self) -> &'static str {
        match &self.work {
            Work::Launch(_) => "launch",
            Work::Carry { intake, .. } if !intake.is_last() => "relay",
            Work::Carry { .. } => "carry",
            Work::SweepAhead { .. } => "sweep",
            Work::Prune { .. } => "prune",
            Work::Harvest { .. } => "harvest",
            Work::Pack(_) => "pack",
        }
    }

    /// Whether other epochs are waiting for it.
    pub fn is_on_chain(&self) -> bool {
        matches!(self.work, Work::Carry { .. } | Work::Pack(_))
    }

    /// `out_of_memory` is asked now and then, and fails the step when it says yes.
    pub fn run(self, out_of_memory: &(dyn Fn() -> bool + Sync), helpers: &dyn Helpers) -> Finished {
        let control = self.control;
        let outcome = self.work.run(&|| control.is_abandoned() || out_of_memory(), helpers);
        let outcome = outcome.map_err(|mishap| match mishap {
            Mishap::Abandoned if !control.is_abandoned() => Mishap::Failed(Failure::OverBudget(
                "its passes need more memory than there is; select fewer bytes, or use event grain"
                    .into(),
            )),
            mishap => mishap,
        });
        Finished { id: self.id, outcome, cpu: Duration::ZERO }
    }
}

impl Product {
    pub(crate) fn into_sealed(self) -> Arc<dyn Sealed> {
        let Product::Sealed(sealed) = self else { panic!("a build gave {self:?}") };
        sealed
    }
}

impl Work {
    fn run(
        self,
        stop: &(dyn Fn() -> bool + Sync),
        helpers: &dyn Helpers,
    ) -> Result<Product, Mishap> {
        Ok(match self {
            Work::Launch(site) => {
                Product::Launched(site.pass, site.each(stop, helpers, |hop, _| hop.launch())?)
            }
            Work::Carry { site, intake, crossing } => {
                crossing.take(intake, &site, stop, helpers)?
            }
            Work::SweepAhead { site, crossing } => crossing.sweep_ahead(&site, stop, helpers)?,
            Work::Prune { site, arrivals } => Product::Pruned(
                site.each(stop, helpers, |hop, index| hop.prune(&arrivals[index]))?.into(),
            ),
            Work::Harvest { site, arrivals, from, allowance } => {
                let mut harvest = Harvest::new(from, allowance);
                let indexes = (0..arrivals.len()).filter(|&index| !arrivals[index].precede(from));
                site.visit(indexes, stop, helpers, |hop, index| {
                    hop.harvest(&arrivals[index], &mut harvest)?;
                    Ok(!harvest.is_full())
                })?;
                Product::Harvested(harvest.finish(stop).map_err(|Interrupted| Mishap::Abandoned)?)
            }
            Work::Pack(frontier) => {
                let bytes = Bytes::from(frontier.pack(helpers));
                Product::Packed(Parcel::Packed { digest: blake3::hash(&bytes).into(), bytes })
            }
        })
    }
}

/// Reading a summary from the disk takes far longer than a narrow hop through it.
const SUMMARIES_READ_AHEAD: usize = 4;

impl Site {
    /// Visits the summaries in the order of the pass, and returns the results in the order of the
    /// run.
    pub(crate) fn each<T>(
        &self,
        should_stop: &(dyn Fn() -> bool + Sync),
        helpers: &dyn Helpers,
        mut visit: impl FnMut(Hop<'_>, usize) -> Result<T, Interrupted>,
    ) -> Result<Vec<T>, Mishap> {
        let (count, pass) = (self.sealed.summary_count(), self.pass);
        let mut results = Vec::with_capacity(count);
        let index_at = |step| if pass.is_forward() { step } else { count - 1 - step };
        self.visit((0..count).map(index_at), should_stop, helpers, |hop, index| {
            results.push(visit(hop, index)?);
            Ok(true)
        })?;
        if !pass.is_forward() {
            results.reverse();
        }
        Ok(results)
    }

    /// Holds one summary at a time, and goes on while `visit` says so.
    fn visit(
        &self,
        indexes: impl Iterator<Item = usize> + Clone,
        should_stop: &(dyn Fn() -> bool + Sync),
        helpers: &dyn Helpers,
        mut visit: impl FnMut(Hop<'_>, usize) -> Result<bool, Interrupted>,
    ) -> Result<(), Mishap> {
        let (mut ahead, pass) = (indexes.clone().skip(1), self.pass);
        for (step, index) in indexes.enumerate() {
            let more = if step == 0 { SUMMARIES_READ_AHEAD } else { 1 };
            ahead.by_ref().take(more).for_each(|index| self.sealed.read_ahead(index));
            if should_stop() {
                return Err(Mishap::Abandoned);
            }
            let hop = Hop {
                summary: &*self.sealed.summary(index).ok_or(Mishap::SummaryLost)?,
                query: &self.job.query,
                pass,
                seeds: self.job.seeds(pass),
                pruning: self.pruning.as_ref().map(|pruning| &pruning[index]),
                should_stop,
                helpers,
            };
            if !visit(hop, index).map_err(|Interrupted| Mishap::Abandoned)? {
                break;
            }
        }
        Ok(())
    }
}
