//! The threads that take a follower's logged epochs to its tips.
//!
//! ```text
//! logged ─► seal ─► LOOK AHEAD ─► prepare ─► NAME ─► write ─► PUBLISH ◄─► INDEX
//! ```
//!
//! A step in capitals is done in order, and has one thread. Each of the others has a thread for each epoch, whose handle
//! is passed on in order. An error takes the same way as its epoch would, and ends the publishing thread.

use std::{
    sync::{
        Arc, Weak,
        mpsc::{Receiver, RecvTimeoutError, Sender, channel},
    },
    thread::{Scope, ScopedJoinHandle},
    time::{Duration, Instant},
};

use contrail_graph::{
    Error,
    link::stream::{
        Epoch, IndexJob, Indexed, Logged, Lookahead, Naming, Prepared, Published, Publisher, Tip,
        Written,
    },
};
use contrail_plans::{
    WorkError,
    stream::{FollowerCall, Report, Tidying},
};
use contrail_summary::Summary;
use rustix::time::ClockId;

use super::{Shift, cpu_time, join};
use crate::lock;

/// A segment waits this long for its index, so a quiet service has one tip for each save and not two.
const INDEX_AWAITED_FOR: Duration = Duration::from_millis(25);
/// Forward queries scan the segments that lack an index, so no tip has more than this many for each thread.
const UNINDEXED_PER_THREAD: usize = 2;

pub(super) struct Pipeline<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    shift: &'env Shift<'env>,
    epochs: Sender<(Arrival<'scope>, Naming)>,
    /// Indexes are begun only while this lives.
    events: Arc<Sender<Event>>,
    stages: [ScopedJoinHandle<'scope, ()>; 4],
    publishing: ScopedJoinHandle<'scope, Result<(), WorkError>>,
}

/// How far the publishing thread has come.
#[derive(Clone, Default)]
pub(super) struct Progress {
    /// The last that was reported. The objects of an earlier one may be deleted at any time.
    pub(super) tip: Tip,
    is_indexing: bool,
    unreported_tidyings: usize,
    /// Since the last report.
    naming_time: Duration,
}

enum Arrival<'scope> {
    Sealing(ScopedJoinHandle<'scope, Summary>),
    Flush,
}

enum Event {
    Written(Result<Box<Written>, Error>),
    Indexed(Result<Indexed, Error>),
    Tidy(Box<Tidying>),
}

struct Publishing<'a> {
    shift: &'a Shift<'a>,
    publisher: &'a mut Publisher,
    own_events: Weak<Sender<Event>>,
    index_jobs: Sender<(IndexJob, Sender<Event>)>,
    /// Since the last report.
    tidyings: usize,
    /// The process's, at that report.
    cpu_time: Duration,
}

impl<'scope, 'env> Pipeline<'scope, 'env> {
    pub(super) fn start(
        scope: &'scope Scope<'scope, 'env>,
        shift: &'env Shift<'env>,
        lookahead: &'env mut Lookahead,
        publisher: &'env mut Option<Publisher>,
    ) -> Pipeline<'scope, 'env> {
        let (layout, objects) = (shift.settings.layout, &shift.objects);
        let (epochs, arrivals) = channel();
        let (to_naming, prepared) = channel();
        let (to_publishing, written) = channel();
        let (index_jobs, jobs) = channel::<(IndexJob, Sender<Event>)>();
        let (events, inbox) = channel();
        let looking_ahead = scope.spawn(move || {
            for (arrival, naming) in arrivals {
                let released = match arrival {
                    Arrival::Sealing(sealing) => lookahead.push(join(sealing)),
                    Arrival::Flush => lookahead.release(),
                };
                if let Some(released) = released {
                    _ = to_naming.send((scope.spawn(move || released.prepare(&layout)), naming));
                }
            }
        });
        let naming = scope.spawn(move || {
            for (preparing, naming) in prepared {
                let epoch = join(preparing).and_then(|prepared| name(shift, &naming, prepared));
                let write = move || layout.write(&epoch?, &shift.fresh_prefix(), objects);
                _ = to_publishing.send(scope.spawn(write));
            }
        });
        let sender = events.clone();
        let collecting = scope.spawn(move || {
            for writing in written {
                _ = sender.send(Event::Written(join(writing).map(Box::new)));
            }
        });
        let indexing = scope.spawn(move || {
            for (job, events) in jobs {
                let indexed = job.run(layout, shift.threads(), &shift.fresh_prefix(), objects);
                _ = events.send(Event::Indexed(indexed));
            }
        });
        let events = Arc::new(events);
        let own_events = Arc::downgrade(&events);
        let tip = lock(&shift.progress).tip.clone();
        let publishing = scope.spawn(move || {
            let publisher = match publisher {
                Some(publisher) => publisher,
                None => publisher.insert(Publisher::resume(tip, objects)?),
            };
            let cpu_time = cpu_time(ClockId::ProcessCPUTime);
            Publishing { shift, publisher, own_events, index_jobs, tidyings: 0, cpu_time }
                .run(&inbox)
        });
        let stages = [looking_ahead, naming, collecting, indexing];
        Pipeline { scope, shift, epochs, events, stages, publishing }
    }

    pub(super) fn add_logged(&self, logged: Logged, naming: Naming) {
        _ = self.epochs.send((Arrival::Sealing(self.scope.spawn(|| logged.seal())), naming));
    }

    /// Releases the last epoch that was logged.
    pub(super) fn flush(&self, naming: Naming) {
        _ = self.epochs.send((Arrival::Flush, naming));
    }

    pub(super) fn tidy(&self, tidying: Box<Tidying>) {
        lock(&self.shift.progress).unreported_tidyings += 1;
        _ = self.events.send(Event::Tidy(tidying));
    }

    pub(super) fn has_failed(&self) -> bool {
        self.publishing.is_finished() || self.stages.iter().any(ScopedJoinHandle::is_finished)
    }

    /// Publishes all that has been released, and the indexes that have been begun.
    pub(super) fn finish(self) -> Result<(), WorkError> {
        drop((self.epochs, self.events));
        self.stages.into_iter().for_each(join);
        join(self.publishing)
    }
}

impl Progress {
    /// Until the publishing thread has looked, the tip may lack an index.
    pub(super) fn beginning_at(tip: Tip) -> Progress {
        Progress { tip, is_indexing: true, ..Progress::default() }
    }

    pub(super) fn is_idle(&self) -> bool {
        !self.is_indexing && self.unreported_tidyings == 0
    }
}

impl Publishing<'_> {
    fn run(mut self, inbox: &Receiver<Event>) -> Result<(), WorkError> {
        self.begin_index();
        lock(&self.shift.progress).is_indexing = self.publisher.unindexed() > 0;
        while let Ok(event) = inbox.recv() {
            let deadline = Instant::now() + INDEX_AWAITED_FOR;
            let mut next = Ok(event);
            while let Ok(event) = next {
                self.take(event)?;
                self.begin_index();
                next = match self.publisher.unindexed() {
                    0 => inbox.recv_timeout(Duration::ZERO),
                    many if many > UNINDEXED_PER_THREAD * self.shift.threads() => {
                        inbox.recv().map_err(RecvTimeoutError::from)
                    }
                    _ => inbox.recv_timeout(deadline.saturating_duration_since(Instant::now())),
                };
            }
            self.report()?;
        }
        Ok(())
    }

    fn take(&mut self, event: Event) -> Result<(), Error> {
        let objects = &self.shift.objects;
        match event {
            Event::Written(written) => self.publisher.add(*written?),
            Event::Indexed(indexed) => self.publisher.add_indexed(indexed?, objects),
            Event::Tidy(tidying) => {
                if let Some(merged) = tidying.merged {
                    self.publisher.add_merged(&merged.job, merged.volume, objects)?;
                }
                self.publisher.expire(tidying.kept_from);
                self.tidyings += 1;
                Ok(())
            }
        }
    }

    fn begin_index(&mut self) {
        if let Some(events) = self.own_events.upgrade()
            && let Some(job) = self.publisher.begin_index(self.shift.threads())
        {
            _ = self.index_jobs.send((job, Sender::clone(&events)));
        }
    }

    fn report(&mut self) -> Result<(), WorkError> {
        let Published { tip, needless } = self.publisher.publish(&self.shift.objects)?;
        self.shift.objects.settle()?;
        let (root, unindexed) = (self.publisher.root().clone(), self.publisher.unindexed());
        let before = std::mem::replace(&mut self.cpu_time, cpu_time(ClockId::ProcessCPUTime));
        let progress = &mut *lock(&self.shift.progress);
        let (cpu_time, serial_time) =
            (self.cpu_time - before, std::mem::take(&mut progress.naming_time));
        (progress.tip, progress.is_indexing) = (tip.clone(), unindexed > 0);
        progress.unreported_tidyings -= std::mem::take(&mut self.tidyings);
        let withholds_objects = self.publisher.withholds_objects();
        let report =
            Report { tip, root, unindexed, needless, withholds_objects, cpu_time, serial_time };
        self.shift.ask(FollowerCall::Report(Box::new(report)))
    }
}

fn name(shift: &Shift<'_>, naming: &Naming, prepared: Prepared) -> Result<Epoch, Error> {
    let began = cpu_time(ClockId::ThreadCPUTime);
    let epoch = naming.name(prepared, shift.threads());
    lock(&shift.progress).naming_time += cpu_time(ClockId::ThreadCPUTime) - began;
    epoch
}
