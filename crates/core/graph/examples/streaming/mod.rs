//! Links as a stream, for `graph_costs`.

use contrail_graph::link::{
    Layout,
    stream::{
        self, Follower, FollowerSettings, Lookahead, Namer, Published, Publisher, Tip, Written,
    },
};

use super::*;

/// The design's server runs this many in a second.
const INSTRUCTIONS_PER_SECOND: f64 = 139e6;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

struct NativeReplay(contrail_recording::Replay, Native);

/// The steps that come after naming.
struct Tail<'a> {
    publisher: Publisher,
    tip: Tip,
    stages: &'a Stages,
    objects: &'a InMemory,
}

impl stream::Replay for NativeReplay {
    type Error = Box<dyn Error + Send + Sync>;

    fn machine(&self) -> &contrail_machine::Machine {
        self.0.machine()
    }

    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Outcome<()> {
        Ok(self.0.run(until, &mut self.1.logging(logger))?)
    }

    fn skip(&mut self, until: InstructionCount) -> Outcome<()> {
        Ok(self.0.run_plainly(until, &mut ())?)
    }

    fn fork(&self) -> Outcome<NativeReplay> {
        Ok(NativeReplay(self.0.fork(Memory::new()?)?, self.1.clone()))
    }
}

/// On one thread, in lengths of so many seconds. If somebody `is_asking`, each is flushed at once.
/// It also resumes wherever that would take longest, which is just before each snapshot.
pub(super) fn follow(
    recording: &Recording,
    policy: Policy,
    seconds: u64,
    is_asking: bool,
    objects: &InMemory,
) -> Outcome<Tip> {
    let (stages, layout, end) =
        (Stages::default(), Layout::default(), recording.facts().instructions);
    let settings = FollowerSettings { policy, layout, logger_bytes: LOGGER_BYTES };
    let (mut follower, mut tail) =
        (Follower::new(Namer::default(), settings), Tail::new(&stages, objects)?);
    let replay = recording.replay_from(InstructionCount(0), Memory::new()?)?;
    let mut replay = NativeReplay(replay, Native::of(recording.program()));
    let length = seconds * INSTRUCTIONS_PER_SECOND as u64;
    let (naming, mut lookahead) = (follower.naming(), Lookahead::default());
    while follower.logged_until() < end {
        let until = end.min(InstructionCount((follower.logged_until().0 / length + 1) * length));
        let mut logged = None;
        stages.time_of("0 log", || follower.log(&mut replay, until, 1, |it| logged = Some(it)))?;
        let earlier = stages.time_of("1 seal", || lookahead.push(logged.unwrap().seal()));
        let own = (is_asking || follower.logged_until() == end).then(|| lookahead.release());
        for released in earlier.into_iter().chain(own.flatten()) {
            let prepared = stages.time_of("2 prepare", || released.prepare(&layout))?;
            let epoch = stages.time_of("3 name", || naming.name(prepared, 1))?;
            if epoch.named.has_snapshot() {
                tail.resume(recording)?;
            }
            let prefix = format!("s{}", tail.tip.span().end);
            let written = stages.time_of("5 write", || layout.write(&epoch, &prefix, objects))?;
            tail.add(written, &prefix)?;
        }
    }
    tail.resume(recording)?;
    let cores = stages.print() / (end.0 as f64 / INSTRUCTIONS_PER_SECOND);
    let names = megabytes(naming.with_namer(|namer| namer.memory_bytes()) as u64);
    println!("{cores:.3} cores at the design's rate; the names take {names:.1} MB");
    Ok(tail.tip)
}

impl<'a> Tail<'a> {
    fn new(stages: &'a Stages, objects: &'a InMemory) -> Outcome<Tail<'a>> {
        let publisher = Publisher::resume(Tip::default(), objects)?;
        Ok(Tail { publisher, tip: Tip::default(), stages, objects })
    }

    fn add(&mut self, written: Written, prefix: &str) -> Outcome<()> {
        self.publisher.add(written)?;
        let index =
            || self.publisher.index(Layout::default(), &format!("{prefix}/i"), self.objects);
        self.stages.time_of("7 index", index)?;
        while let Some(job) = self.publisher.due_merge(InstructionCount(0), u64::MAX) {
            let merge = || job.run(Layout::default(), &format!("m{}", job.span()), self.objects);
            self.publisher.add_merged(
                &job,
                self.stages.time_of("8 merge", merge)?,
                self.objects,
            )?;
        }
        let Published { tip, needless } = self.publisher.publish(self.objects)?;
        needless.iter().for_each(|name| _ = self.objects.contents().remove(name));
        self.tip = tip;
        Ok(())
    }

    fn resume(&self, recording: &Recording) -> Outcome<()> {
        let (began, objects) = (cpu_seconds(), Counting(self.objects, Default::default()));
        Namer::resume(&self.tip, &objects, usize::MAX)?;
        Publisher::resume(self.tip.clone(), &objects)?;
        self.stages.add(
            "  resume the names",
            cpu_seconds() - began,
            objects.1[1].load(Relaxed) as usize,
        );
        let restore = || recording.replay_from(self.tip.span().end, Memory::new().unwrap());
        Ok(self.stages.time_of("  resume the replay", restore).map(drop)?)
    }
}
