//! Schedules the steps of a stream at random, in every way that a cluster may.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use contrail_graph::link::stream::{IndexJob, Lookahead, MergeJob, Named, Prepared, Published};
use contrail_jit::Native;
use contrail_machine::{Machine, Memory};
use contrail_testkit::TrafficWorld;
use serde::{Serialize, de::DeserializeOwned};

use super::*;

pub(super) type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Clone, Copy)]
pub(super) struct Mishaps {
    /// The store fails at any call, and the attempt ends there.
    pub(super) crashes: bool,
    pub(super) expires: bool,
}

pub(super) struct Linker<'a> {
    case: &'a Case,
    random: StdRng,
    layout: Layout,
    mishaps: Mishaps,
    longest_epoch: u64,
    store: Failing<'a>,
    prefixes: u64,
    /// As the catalog would keep it.
    saved: Tip,
}

/// What is under way in one attempt, and is lost with it.
struct Attempt {
    publisher: Publisher,
    indexing: Option<IndexJob>,
    merging: Option<MergeJob>,
    /// These are deleted when no merge is left that could read them.
    needless: Vec<String>,
}

pub(super) struct Running {
    machine: Machine,
    world: TrafficWorld,
    native: Native,
}

/// Refuses every call after so many.
struct Failing<'a>(&'a InMemory, AtomicI64);

impl Running {
    pub(super) fn at(guest: &Guest, moment: InstructionCount) -> Running {
        let (mut machine, mut world) = guest.start();
        Ok(_) = machine.run(moment, &mut world, &mut ());
        Running { native: Native::of(machine.program()), machine, world }
    }
}

impl stream::Replay for Running {
    type Error = Box<dyn std::error::Error + Send + Sync>;

    fn machine(&self) -> &Machine {
        &self.machine
    }

    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Outcome<()> {
        Ok(_) = self.machine.run(until, &mut self.world, &mut self.native.logging(logger));
        Ok(())
    }

    fn skip(&mut self, until: InstructionCount) -> Outcome<()> {
        Ok(_) = self.machine.run(until, &mut self.world, &mut ());
        Ok(())
    }

    fn fork(&self) -> Outcome<Running> {
        let (machine, world) = (self.machine.fork(Memory::new()?), self.world.clone());
        Ok(Running { machine, world, native: self.native.clone() })
    }
}

impl Failing<'_> {
    fn call(&self) -> Result<(), Error> {
        let is_up = self.1.fetch_sub(1, Relaxed) > 0;
        is_up.then_some(()).ok_or_else(|| Error::Unavailable("the node has crashed".into()))
    }
}

impl Objects for Failing<'_> {
    fn get(&self, reads: &[Read]) -> Result<Vec<Bytes>, Error> {
        self.call().and_then(|()| self.0.get(reads))
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        self.call().and_then(|()| self.0.put(name, bytes))
    }
}

/// What another machine gets.
fn sent<T: Serialize + DeserializeOwned>(value: T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&value).unwrap()).unwrap()
}

impl<'a> Linker<'a> {
    pub(super) fn new(case: &'a Case, epochs: u64, mishaps: Mishaps) -> Linker<'a> {
        let mut random = StdRng::seed_from_u64(!case.seed);
        let (layout, store) = (random_layout(&mut random).0, Failing(&case.objects, 0.into()));
        let longest_epoch = (2 * case.history.instructions.0 / epochs).max(1);
        let saved = Tip::default();
        Linker { case, random, layout, mishaps, longest_epoch, store, prefixes: 0, saved }
    }

    pub(super) fn link_all(mut self) -> Tip {
        // An attempt that has got nowhere is given longer next time.
        let mut most_calls = 100;
        while self.saved.span().end < self.case.history.instructions {
            let calls = self.random.random_range(0..most_calls);
            self.store.1.store(if self.mishaps.crashes { calls } else { i64::MAX }, Relaxed);
            let before = self.saved.span().end;
            if let Err(error) = self.attempt() {
                assert!(matches!(error.downcast_ref(), Some(Error::Unavailable(_))), "{error}");
            }
            most_calls += most_calls * i64::from(self.saved.span().end == before) / 2;
        }
        self.saved
    }

    fn attempt(&mut self) -> Outcome<()> {
        let namer = Namer::resume(&self.saved, &self.store, 1 << 30)?;
        let publisher = Publisher::resume(self.saved.clone(), &self.store)?;
        let (indexing, merging, needless) = Default::default();
        let mut attempt = Attempt { publisher, indexing, merging, needless };
        let mut cuts = vec![namer.at().0];
        let end = self.case.history.instructions.0;
        while let Some(&last) = cuts.last().filter(|&&last| last < end) {
            cuts.push(end.min(last + self.random.random_range(1..=self.longest_epoch)));
        }
        match self.random.random() {
            true => self.follow(namer, &cuts[1..], &mut attempt)?,
            false => self.spread(namer, &cuts, &mut attempt)?,
        }
        self.finish_jobs(&mut attempt, true)?;
        if self.random.random() {
            attempt.publisher.index(self.layout, &self.prefix(), &self.store)?;
        }
        self.publish(&mut attempt)
    }

    fn follow(&mut self, namer: Namer, cuts: &[u64], attempt: &mut Attempt) -> Outcome<()> {
        let mut replay = Running::at(&self.case.guest, namer.at());
        let logger_bytes = *[1 << 18, 4 << 20, LOGGER_BUDGET].choose(&mut self.random).unwrap();
        let settings =
            FollowerSettings { policy: self.case.policy, layout: self.layout, logger_bytes };
        let (mut follower, asked) =
            (Follower::new(namer, settings), self.random.random_range(0..=4));
        let (naming, mut lookahead) = (follower.naming(), Lookahead::default());
        let (mut released, most_pieces) = (Vec::new(), self.random.random_range(1..5));
        for cut in cuts.iter().copied().map(InstructionCount) {
            let is_last = cut == self.case.history.instructions;
            while follower.logged_until() < cut {
                let pieces = self.random.random_range(1..=most_pieces);
                follower.log(&mut replay, cut, pieces, |logged| {
                    released.extend(lookahead.push(logged.seal()));
                })?;
            }
            if is_last || self.random.random_ratio(asked, 4) {
                released.extend(lookahead.release());
            }
            // The naming thread may be any number of epochs behind the logger.
            let count = released.len();
            let count = if is_last { count } else { count.min(self.random.random_range(0..8)) };
            for epoch in released.drain(..count) {
                let epoch = naming.name(epoch.prepare(&self.layout)?, 1)?;
                naming.with_namer(|namer| self.take(epoch, namer, attempt))?;
            }
        }
        Ok(())
    }

    /// `cuts` begin with the one where the names are.
    fn spread(&mut self, mut namer: Namer, cuts: &[u64], attempt: &mut Attempt) -> Outcome<()> {
        let (mut replay, mut logger) = (Running::at(&self.case.guest, namer.at()), Logger::new());
        let summarize = |&cut: &u64| {
            logger.begin(&replay.machine, self.case.policy, &Observed::Outputs, LOGGER_BUDGET);
            while replay.machine.cpu.instructions.0 < cut {
                let until = cut.min(replay.machine.cpu.instructions.0 + Logger::STRIDE);
                stream::Replay::run(&mut replay, InstructionCount(until), &mut logger).unwrap();
                assert!(logger.tidy().unwrap());
            }
            logger.seal(InstructionCount(cut))
        };
        let mut summaries = cuts[1..].iter().map(summarize).peekable();
        while let Some(summary) = summaries.next() {
            let doomed = summaries.peek().filter(|_| self.random.random()).map(Doomed::by);
            let doomed = doomed.map(|doomed| Doomed::unpack(&doomed.pack())).transpose()?;
            let Prepared { transfer, pruned } = self.layout.prepare(&summary, doomed.as_ref())?;
            let transfer = misaligned(stream::unpack_transfer(&stream::pack_transfer(&transfer)?)?);
            let named = namer.name(&transfer[1..], self.random.random_range(1..4))?;
            let prepared = Prepared { transfer: transfer[1..].to_vec(), pruned };
            let epoch = Epoch { prepared, named: Named::unpack(&named.pack())? };
            self.take(epoch, &mut namer, attempt)?;
        }
        Ok(())
    }

    fn take(&mut self, mut epoch: Epoch, namer: &mut Namer, attempt: &mut Attempt) -> Outcome<()> {
        if self.random.random_ratio(1, 5) {
            namer.add_snapshot(&mut epoch.named)?;
        }
        let prefix = self.prefix();
        attempt.publisher.add(sent(self.layout.write(&epoch, &prefix, &self.store)?))?;
        if attempt.indexing.is_none() && self.random.random_ratio(2, 3) {
            attempt.indexing = attempt.publisher.begin_index(self.random.random_range(1..9));
        }
        self.finish_jobs(attempt, false)?;
        if attempt.merging.is_none() {
            let grain = self.longest_epoch * *[5, 1000].choose(&mut self.random).unwrap();
            attempt.merging = attempt.publisher.due_merge(InstructionCount(0), grain).map(sent);
        }
        if self.mishaps.expires && self.random.random_ratio(1, 4) {
            let end = attempt.publisher.root().span().end.0;
            attempt.publisher.expire(InstructionCount(self.random.random_range(0..=end)));
        }
        if self.random.random_ratio(2, 3) { self.publish(attempt) } else { Ok(()) }
    }

    fn finish_jobs(&mut self, attempt: &mut Attempt, is_last: bool) -> Outcome<()> {
        if let Some(job) = attempt.indexing.take_if(|_| is_last || self.random.random()) {
            let threads = self.random.random_range(1..3);
            let indexed = job.run(self.layout, threads, &self.prefix(), &self.store)?;
            attempt.publisher.add_indexed(indexed, &self.store)?;
        }
        if let Some(job) = attempt.merging.take_if(|_| is_last || self.random.random()) {
            let merged = sent(job.run(self.layout, &self.prefix(), &self.store)?);
            attempt.publisher.add_merged(&job, merged, &self.store)?;
        }
        Ok(())
    }

    fn publish(&mut self, attempt: &mut Attempt) -> Outcome<()> {
        let Published { tip, needless } = attempt.publisher.publish(&self.store)?;
        self.store.call()?;
        self.saved = sent(tip);
        attempt.needless.extend(needless);
        if attempt.merging.is_none() {
            for name in attempt.needless.drain(..) {
                self.case.objects.contents().remove(&name).expect("it is needless only once");
            }
        }
        Ok(())
    }

    fn prefix(&mut self) -> String {
        self.prefixes += 1;
        format!("p{}", self.prefixes)
    }
}
