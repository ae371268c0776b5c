//! A pass's way across one epoch, while its frontier comes in parts.
//!
//! How a frontier is divided depends on the cuts and on what was in memory, so two attempts may do
//! it differently. Any part of any attempt is true, but only all the parts of one are complete. So
//! each attempt has its own [`Stamp`], and a crossing that meets a new one starts again from
//! nothing, under a new stamp of its own.

use std::sync::Arc;

use bytes::Bytes;
use contrail_passes::{Arrivals, Frontier, Headway, Helpers, Hop, Relay, Role, Terms};

use crate::{
    Failure, Mishap,
    message::{PartName, Stamp},
    task::{Product, Site},
};

/// A step takes it away and hands it back. If the step fails it is lost, and the epoch starts again.
#[derive(Debug)]
pub(crate) struct Crossing {
    /// The next part to take, and the next to make.
    pub(crate) due: PartName,
    made: PartName,
    relay: Relay,
    /// For each of the epoch's summaries.
    headways: Vec<Headway>,
    /// A batch has ended since the last sweep.
    pub(crate) may_sweep: bool,
}

/// What one step takes of the neighbour's frontier: one part, or all that are left.
#[derive(Debug)]
pub(crate) struct Intake {
    pub(crate) first: PartName,
    pub(crate) parts: Vec<Part>,
}

/// Consecutive parts of the frontier that leaves an epoch.
#[derive(Debug)]
pub(crate) struct Output {
    pub(crate) first: PartName,
    pub(crate) parts: Vec<Part>,
}

#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub(crate) role: Role,
    pub(crate) parcel: Parcel,
}

/// Between epochs of one node, a part is never packed.
#[derive(Clone, Debug)]
pub(crate) enum Parcel {
    Open(Arc<Frontier>),
    Packed { bytes: Bytes, digest: [u8; 32] },
}

type ShouldStop<'a> = &'a (dyn Fn() -> bool + Sync);

impl Crossing {
    /// Takes the parts of `source`, and makes those of `own`.
    pub(crate) fn new(source: Stamp, own: Stamp, headways: Vec<Headway>, part_runs: u32) -> Self {
        Crossing {
            due: source.first_part(),
            made: own.first_part(),
            relay: Relay::new(part_runs as usize),
            headways,
            may_sweep: false,
        }
    }

    pub(crate) fn take(
        mut self,
        intake: Intake,
        site: &Site,
        stop: ShouldStop<'_>,
        helpers: &dyn Helpers,
    ) -> Result<Product, Mishap> {
        assert_eq!(intake.first, self.due);
        self.due = self.due.after(intake.parts.len());
        let (role, incoming) = intake.open(helpers)?;
        if role == Role::Last {
            return self.finish(incoming, site, stop, helpers);
        }
        let relayed = self.relay(&incoming, role, site, stop, helpers)?;
        let parts = self.relay.pass_on(role, relayed, helpers);
        let output = Output::new(self.made, parts);
        self.made = self.made.after(output.parts.len());
        self.may_sweep = role == Role::EndsBatch;
        Ok(Product::Relayed { pass: site.pass, output: Some(output), crossing: self.into() })
    }

    /// What one summary makes goes straight on through the others, so a flow needs one more batch
    /// for each epoch that it crosses, and not for each summary.
    pub(crate) fn sweep_ahead(
        mut self,
        site: &Site,
        stop: ShouldStop<'_>,
        helpers: &dyn Helpers,
    ) -> Result<Product, Mishap> {
        let (mut made, mut farthest) = (Frontier::default(), 0);
        site.each(stop, helpers, |hop, index| {
            (made, farthest) = (hop.sweep_ahead(&made, &mut self.headways[index])?, index);
            Ok(())
        })?;
        self.headways[farthest].add(made, helpers);
        self.may_sweep = false;
        Ok(Product::Relayed { pass: site.pass, output: None, crossing: self.into() })
    }

    fn finish(
        mut self,
        incoming: Arc<Frontier>,
        site: &Site,
        stop: ShouldStop<'_>,
        helpers: &dyn Helpers,
    ) -> Result<Product, Mishap> {
        let (mut relayed, mut outgoing) = (Frontier::default(), None);
        if self.relay.may_be_a_batch(&incoming, Terms::WITH_CLAIMS)
            && site.job.may_overlap_at(site.pass, &*site.sealed)
        {
            relayed = self.relay(&incoming, Role::Last, site, stop, helpers)?;
            outgoing = Some(Frontier::default());
        }
        let arrivals: Vec<Arrivals> = site.each(stop, helpers, |hop, index| {
            let headway = std::mem::take(&mut self.headways[index]);
            let cross = if site.job.follows(site.pass) { Hop::follow } else { Hop::carry };
            let (next, arrivals) = cross(&hop, outgoing.as_ref().unwrap_or(&*incoming), headway)?;
            outgoing = Some(next);
            Ok(arrivals)
        })?;
        let outgoing = outgoing.expect("an epoch has at least one summary");
        let with_claims = arrivals.iter().filter(|one| one.had_claims()).count();
        let terms =
            if 2 * with_claims > arrivals.len() { Terms::WITH_CLAIMS } else { Terms::USUAL };
        Ok(Product::Carried {
            pass: site.pass,
            output: Output::new(self.made, self.relay.finish(relayed, outgoing, terms, helpers)),
            arrivals: arrivals.into(),
            spent: (!incoming.is_empty()).then_some(incoming),
        })
    }

    fn relay(
        &mut self,
        incoming: &Frontier,
        role: Role,
        site: &Site,
        stop: ShouldStop<'_>,
        helpers: &dyn Helpers,
    ) -> Result<Frontier, Mishap> {
        let mut relayed = None;
        site.each(stop, helpers, |hop, index| {
            let part = relayed.as_ref().unwrap_or(incoming);
            let relay = if role == Role::InBatch { Hop::relay } else { Hop::relay_all };
            relayed = Some(relay(&hop, part, &mut self.headways[index]));
            Ok(())
        })?;
        Ok(relayed.expect("an epoch has at least one summary"))
    }
}

impl Intake {
    /// For the epoch at which a pass begins.
    pub(crate) fn nothing() -> Intake {
        let part = Part { role: Role::Last, parcel: Parcel::Open(Arc::default()) };
        Intake { first: Stamp::NOBODY.first_part(), parts: vec![part] }
    }

    pub(crate) fn is_last(&self) -> bool {
        self.parts.last().is_some_and(|part| part.role == Role::Last)
    }

    /// Its parts as one, with the role of the last.
    fn open(self, helpers: &dyn Helpers) -> Result<(Role, Arc<Frontier>), Mishap> {
        let role = self.parts.last().expect("it has at least one").role;
        let opened = self.parts.into_iter().map(|part| part.parcel.open(helpers));
        let whole = match <[_; 1]>::try_from(opened.collect::<Result<Vec<_>, _>>()?) {
            Ok([only]) => only,
            Err(all) => {
                let all = all.into_iter().map(Arc::unwrap_or_clone).collect();
                Arc::new(Frontier::union(all, helpers))
            }
        };
        Ok((role, whole))
    }
}

impl Output {
    /// Whether it is the whole of a frontier that has no location.
    pub(crate) fn is_empty_frontier(&self) -> bool {
        let is_empty = |part: &Part| matches!(&part.parcel, Parcel::Open(open) if open.is_empty());
        self.first.index == 0 && self.parts.iter().all(is_empty)
    }

    fn new(first: PartName, parts: impl IntoIterator<Item = (Role, Frontier)>) -> Output {
        let part = |(role, frontier)| Part { role, parcel: Parcel::Open(Arc::new(frontier)) };
        Output { first, parts: parts.into_iter().map(part).collect() }
    }
}

impl Parcel {
    fn open(self, helpers: &dyn Helpers) -> Result<Arc<Frontier>, Mishap> {
        let crashed = |reason: String| Mishap::Failed(Failure::Crashed(reason));
        match self {
            Parcel::Open(frontier) => Ok(frontier),
            Parcel::Packed { bytes, .. } => Frontier::unpack(&bytes, helpers)
                .map(Arc::new)
                .map_err(|error| crashed(error.to_string())),
        }
    }
}
