//! The heart of a worker. It starts from what others want, which is pages and frontiers, walks
//! against each pass to find all that those depend on, and starts whatever can run.
//!
//! It is called after every change, and a node may have thousands of epochs. So it looks only at
//! the epochs that were touched, and at their neighbours as far as a change of need goes. Every
//! tick touches them all.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use contrail_machine::{InstructionCount, Span};
use contrail_passes::{Allowance, Pass};

use super::{Assignment, Purpose};
use crate::{
    Effect, Limits, NodeId, Step,
    crossing::Intake,
    message::{Body, Duty, Findings, FrontierName},
    peer::Context,
    task::{Control, Work},
    worker::{epoch::Epoch, exchange::Requests, stock::Stock},
};

/// What the last advance found. Epochs are named by their indexes.
#[derive(Debug, Default)]
pub(super) struct Agenda {
    /// The epochs that something has happened to since.
    touched: BTreeSet<usize>,
    /// The frontiers that other nodes had asked for.
    requested: BTreeSet<FrontierName>,
    /// The frontiers that other nodes have to send.
    downloads: BTreeMap<FrontierName, NodeId>,
    /// Those that wait for a core, as the number of a pass and a position in its order.
    waiting: BTreeSet<(usize, usize)>,
}

/// A page is made of whole chunks, and a coordinator with many epochs asks for small pages.
const CHUNKS_PER_PAGE: u32 = 64;
const LEAST_BYTES_PER_PAGE_RUN: u64 = 8;

impl Assignment {
    /// The next advance will look at the epochs that overlap or adjoin `span`.
    pub(in crate::worker) fn touch(&mut self, span: Span) {
        let indexes = self.epochs_near(span);
        self.agenda.touched.extend(indexes);
    }

    pub(in crate::worker) fn touch_all(&mut self) {
        self.agenda = Agenda { touched: (0..self.epochs.len()).collect(), ..Agenda::default() };
    }

    /// Returns whether the epochs that it lacks may have changed.
    pub(in crate::worker) fn advance(
        &mut self,
        stock: &mut Stock,
        requests: &mut Requests,
        context: &mut Context,
    ) -> bool {
        let requested = requests.names(self.owner.query);
        let before = std::mem::replace(&mut self.agenda.requested, requested.clone());
        for name in before.symmetric_difference(&requested) {
            self.touch(Span { start: name.cut, end: name.cut });
        }
        for &name in &requested {
            self.exchange.forget_if_past(name, None, context);
        }
        let mut touched = std::mem::take(&mut self.agenda.touched);
        self.find_needs(&mut touched, context);
        let lacks_others = self.pin_summaries(&touched, stock, context);
        if self.has_turn {
            self.start_steps(&mut touched, context);
        }
        self.send_pages(&touched, context);
        for name in requested {
            self.exchange.serve(name, requests, context);
            self.pack(name, context);
        }
        for name in self.frontiers_put_by(&touched) {
            self.pack(name, context);
        }
        self.drop_spent_frontiers(&touched, context);
        lacks_others
    }

    fn pack(&mut self, name: FrontierName, context: &mut Context) {
        let packs = |purpose| matches!(purpose, Purpose::Packing(own, _) if own == name);
        if !self.steps.values().any(|step| packs(step.0))
            && let Some(stream) = self.exchange.streams.get(&name)
            && let Some((part, frontier)) = stream.first_open()
        {
            self.start(Purpose::Packing(name, part), Work::Pack(frontier), context);
        }
    }

    /// Finds what each pass needs of the touched epochs, touches those that they depend on where
    /// that has changed, and fetches the frontiers that other nodes make.
    fn find_needs(&mut self, touched: &mut BTreeSet<usize>, context: &mut Context) {
        for (number, &pass) in self.job.passes().iter().enumerate().rev() {
            let mut positions: BTreeSet<usize> =
                touched.iter().map(|&index| self.position(pass, index)).collect();
            while let Some(position) = positions.pop_last() {
                let index = self.position(pass, position);
                touched.insert(index);
                let made = self.name(pass, self.epochs[index].far_side(pass).0);
                let is_wanted = self.is_wanted(made) && !self.exchange.is_complete(made);
                let epoch = &mut self.epochs[index];
                let need = epoch.need(pass, is_wanted, epoch.needs.get(number + 1).copied());
                if std::mem::replace(&mut epoch.needs[number], need).carry != need.carry {
                    positions.extend(position.checked_sub(1));
                }
                let ((cut, neighbour), due) = (epoch.near_side(pass), epoch.part_due(pass));
                let name = self.name(pass, cut);
                let is_reading = need.carry && !self.epochs[index].busy;
                if is_reading && self.exchange.forget_if_past(name, due, context) {
                    positions.extend(position.checked_sub(1));
                }
                let is_missing = need.carry && !self.exchange.is_complete(name);
                match neighbour.filter(|&neighbour| is_missing && neighbour != context.id) {
                    Some(neighbour) => self.agenda.downloads.insert(name, neighbour),
                    None => self.agenda.downloads.remove(&name),
                };
            }
        }
        self.exchange.fetch(&self.agenda.downloads, context);
    }

    /// Holds the summaries that will be needed, lets go of the rest, and lists those missing.
    /// Returns whether it made that list anew.
    fn pin_summaries(
        &mut self,
        touched: &BTreeSet<usize>,
        stock: &mut Stock,
        context: &mut Context,
    ) -> bool {
        // Orders may have taken a missing epoch away, and they touch all that they leave.
        let mut has_changed = touched.len() == self.epochs.len();
        for &index in touched {
            let epoch = &mut self.epochs[index];
            let is_needed = epoch.is_needed();
            let is_held = is_needed && !epoch.is_deferred;
            if let Some(trail) = epoch.trail.take_if(|_| !is_held && !epoch.busy) {
                context.discard(trail);
            }
            if let Some(findings) = epoch.findings.take_if(|_| epoch.order.duty == Duty::Rest) {
                context.discard(findings);
            }
            let mut is_unsealed = is_needed && epoch.trail.is_none() && epoch.failure.is_none();
            if is_unsealed
                && is_held
                && let Some(sealed) = stock.pin((self.job.series, epoch.order.span))
            {
                epoch.pin(sealed);
                is_unsealed = false;
            }
            has_changed |= std::mem::replace(&mut epoch.is_unsealed, is_unsealed) != is_unsealed;
        }
        if has_changed {
            let mut unsealed: Vec<usize> =
                (0..self.epochs.len()).filter(|&index| self.epochs[index].is_unsealed).collect();
            unsealed.sort_by_cached_key(|&index| self.turn_of(index));
            self.unsealed = unsealed.iter().map(|&index| self.epochs[index].order.span).collect();
        }
        has_changed
    }

    /// The serial chain never waits for a core. All other steps do. An epoch that gets its turn
    /// counts as touched.
    fn start_steps(&mut self, touched: &mut BTreeSet<usize>, context: &mut Context) {
        let passes = self.job.passes();
        for (number, &pass) in passes.iter().enumerate() {
            for &index in touched.iter() {
                let need = self.epochs[index].needs[number];
                if need.carry && self.intake(pass, index).is_some() {
                    self.start_step(number, index, context);
                } else if need.carry || need.conclude {
                    self.agenda.waiting.insert((number, self.position(pass, index)));
                }
            }
        }
        while self.steps.len() < context.limits.cores as usize
            && let Some((number, position)) = self.agenda.waiting.pop_first()
        {
            let index = self.position(passes[number], position);
            self.start_step(number, index, context);
            touched.insert(index);
        }
    }

    /// An epoch that can do nothing now will be touched when it can.
    fn start_step(&mut self, number: usize, index: usize, context: &mut Context) {
        let pass = self.job.passes()[number];
        let (intake, allowance) = (self.intake(pass, index), self.allowance(&context.limits));
        let epoch = &mut self.epochs[index];
        let need = epoch.needs[number];
        if !epoch.busy
            && epoch.failure.is_none()
            && let Some(work) = epoch.next_work(&self.job, pass, need, intake, allowance, context)
        {
            epoch.busy = true;
            let (purpose, (cut, _)) = (Purpose::Epoch(epoch.order.span), epoch.near_side(pass));
            let name = self.name(pass, cut);
            if let Work::Carry { intake, .. } = &work
                && !self.agenda.requested.contains(&name)
                && !self.is_cramped
                && let Some(stream) = self.exchange.streams.get_mut(&name)
            {
                stream.let_go(intake.first);
            }
            self.start(purpose, work, context);
        }
    }

    /// Going backward, all epochs hold findings at once. A harvest for less than a few pages would
    /// be mostly sweep.
    fn allowance(&self, limits: &Limits) -> Allowance {
        let share = limits.findings_bytes / self.epochs.len() as u64;
        let bytes = share.max(u64::from(limits.page_runs) * LEAST_BYTES_PER_PAGE_RUN) as usize;
        Allowance { bytes, runs_per_chunk: limits.page_runs.div_ceil(CHUNKS_PER_PAGE) as usize }
    }

    fn intake(&self, pass: Pass, index: usize) -> Option<Intake> {
        let epoch = &self.epochs[index];
        let (cut, Some(_)) = epoch.near_side(pass) else { return Some(Intake::nothing()) };
        let stream = self.exchange.streams.get(&self.name(pass, cut));
        stream.and_then(|stream| epoch.intake(&self.job, pass, stream))
    }

    fn start(&mut self, purpose: Purpose, work: Work, context: &mut Context) {
        let (id, control) = (context.next_task(), Arc::new(Control::default()));
        self.steps.insert(id, (purpose, control.clone()));
        let is_urgent = self.job.is_urgent();
        context.effects.push(Effect::Step(Step { id, is_urgent, control, work }));
    }

    fn send_pages(&mut self, touched: &BTreeSet<usize>, context: &mut Context) {
        for &index in touched {
            let epoch = &mut self.epochs[index];
            if let Some((from, page)) = epoch.page_due(context.now) {
                let (owner, ends_pass) = (self.owner, epoch.ends_pass);
                let findings = Findings { owner, epoch: epoch.order.span, from, page, ends_pass };
                context.send(self.coordinator, Body::Findings(findings));
            }
        }
    }

    /// A wide frontier can be as large as a summary, so one that was made and used here is not
    /// kept. If it is wanted again, it is made again.
    fn drop_spent_frontiers(&mut self, touched: &BTreeSet<usize>, context: &mut Context) {
        let is_spent = |name: &FrontierName| {
            let FrontierName { pass, cut, .. } = *name;
            let keeps = |epoch: &Epoch| match epoch.far_side(pass) {
                (far, neighbour) if far == cut => neighbour.is_some_and(|node| node != context.id),
                _ => {
                    let will_cross = epoch.order.duty != Duty::Rest
                        && !epoch.crossed.contains(&pass)
                        || self.is_cramped && epoch.will_harvest();
                    epoch.near_side(pass).0 == cut && will_cross
                }
            };
            !self.is_wanted(*name) && !self.epochs_at(cut).any(keeps)
        };
        let spent: Vec<_> = self.streams_beside(touched).into_iter().filter(is_spent).collect();
        let surplus = self.exchange.surplus(context.limits.kept_frontier_bytes, context.now);
        let unwanted: Vec<_> = surplus.filter(|&name| !self.is_wanted(name)).collect();
        for name in spent.into_iter().chain(unwanted) {
            self.exchange.forget(name, context);
        }
    }

    /// When all epochs were touched, it includes the streams that new orders have left with none.
    fn streams_beside(&self, touched: &BTreeSet<usize>) -> BTreeSet<FrontierName> {
        if touched.len() == self.epochs.len() {
            return self.exchange.streams.keys().copied().collect();
        }
        let spans = touched.iter().map(|&index| self.epochs[index].order.span);
        let cuts = spans.flat_map(|span| [span.start, span.end]);
        let names =
            cuts.flat_map(|cut| self.job.passes().iter().map(move |&pass| self.name(pass, cut)));
        names.filter(|name| self.exchange.streams.contains_key(name)).collect()
    }

    /// Whether another node has asked for it, or an epoch here has to carry it on.
    pub(super) fn is_wanted(&self, name: FrontierName) -> bool {
        let number = self.job.passes().iter().position(|&pass| pass == name.pass);
        let carries_it = |epoch: &Epoch| {
            matches!(epoch.near_side(name.pass), (cut, Some(_)) if cut == name.cut)
                && number.is_some_and(|number| epoch.needs[number].carry)
        };
        self.agenda.requested.contains(&name) || self.epochs_at(name.cut).any(carries_it)
    }

    fn epochs_at(&self, cut: InstructionCount) -> impl Iterator<Item = &Epoch> {
        self.epochs[self.epochs_near(Span { start: cut, end: cut })].iter()
    }

    fn epochs_near(&self, span: Span) -> Range<usize> {
        let first = self.epochs.partition_point(|epoch| epoch.order.span.end < span.start);
        let later = self.epochs[first..].iter();
        first..first + later.take_while(|epoch| epoch.order.span.start <= span.end).count()
    }

    /// Turns an index into a position in the order of the pass, or back.
    pub(super) fn position(&self, pass: Pass, index: usize) -> usize {
        if pass.is_forward() { index } else { self.epochs.len() - 1 - index }
    }
}
