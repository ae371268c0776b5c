//! Measures what a linked graph costs to make, to keep and to read, in CPU time.
//!
//!     cargo run --release -p contrail-graph --example graph_costs -- REC POLICY EPOCHS [QUERY...]
//!
//! It replays `REC` in about that many epochs and links them in memory. A `QUERY` is JSON, or
//! `narrow` for random queries of one event in each direction. With `GRAPH=FOLDER` in the environment
//! the graph is kept there, and a later run goes straight to the queries. `MEMORY_MIB` is what
//! each part is given, by default 1024.
//!
//! In the place of `EPOCHS`, `follow:SECONDS`
//! links as one follower does in lengths of so many seconds, and `ahead:SECONDS` as it does while nobody asks.

mod streaming;

use std::{
    collections::BTreeMap,
    error::Error,
    fs, io,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use contrail_graph::{
    InMemory, Manifest, Objects, Read, Root,
    link::{self, Wave, WaveKind, stream::Tip},
    read::{self, Extent},
};
use contrail_jit::Native;
use contrail_machine::{InstructionCount, Memory, Span};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, sets::Spelling};
use contrail_recording::{Recording, Side};
use contrail_summary::{Logger, Summary};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use sha2::{Digest, Sha256};

const THREADS: usize = 8;
const SHARDS: usize = 64;
/// What a query is planned for.
const CORES: u32 = 32;

const LOGGER_BYTES: usize = 2 << 30;
const NARROW_QUERIES: usize = 300;

/// For each stage, its seconds, those of its longest call, and the bytes that it made.
#[derive(Default)]
struct Stages(Mutex<BTreeMap<&'static str, (f64, f64, usize)>>);

/// Counts round trips and bytes.
struct Counting<'a>(&'a InMemory, [AtomicU64; 2]);

/// Counts the bytes that it passes on.
struct Sink<'a>(u64, &'a mut dyn io::Write);

fn main() -> Result<(), Box<dyn Error + Send + Sync>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, policy, epochs, queries @ ..] = &arguments[..] else {
        return Err("usage: graph_costs REC POLICY EPOCHS [QUERY...]".into());
    };
    let recording = Recording::open_folder(Path::new(folder))?;
    let policy = Policy::ALL.into_iter().find(|it| it.name() == policy).ok_or("no such policy")?;
    // Set `GRAPH` to time queries again without linking again. Off by default, since a run that
    // finds a graph measures no link. The gain was not measured, and no journal entry covers it.
    let (objects, kept) = (InMemory::default(), std::env::var_os("GRAPH"));
    let kept = kept.as_ref().map(Path::new);
    let root = match kept.filter(|kept| kept.exists()) {
        Some(kept) => load(kept, &objects)?,
        None => {
            let root = link_by(epochs, &recording, policy, &objects)?;
            kept.map(|kept| save(kept, &root, &objects)).transpose()?;
            root
        }
    };
    let root_bytes = objects.contents()[&root].len() as u32;
    let manifest =
        Root::load(&root, root_bytes, &objects)?.open(Span::new(0, u64::MAX), &objects)?;
    let sizes = manifest.sizes().map(|(name, bytes)| format!("{name} {:.1}", megabytes(bytes)));
    println!(
        "graph {:.1} MB ({}), recording {:.1} MB",
        megabytes(manifest.stored_bytes()),
        sizes.join(", "),
        megabytes(recording.manifest().stored_bytes()),
    );
    let memory_bytes =
        std::env::var("MEMORY_MIB").map_or(Ok(1024), |mib| mib.parse::<usize>())? << 20;
    let graph = Graph {
        recording,
        policy,
        manifest,
        objects,
        memory_bytes,
        runtime: tokio::runtime::Runtime::new()?,
    };
    for query in queries {
        match &query[..] {
            "narrow" => graph.narrow_queries(),
            json => graph.one_query(&Query::from_json(json.as_bytes())?, json),
        }
    }
    Ok(())
}

fn save(folder: &Path, root: &str, objects: &InMemory) -> io::Result<()> {
    fs::create_dir(folder)?;
    for (name, bytes) in objects.contents().iter() {
        fs::write(folder.join(name.replace('/', "+")), bytes)?;
    }
    fs::write(folder.join("root"), root)
}

/// Returns the name of the root.
fn load(folder: &Path, objects: &InMemory) -> Result<String, Box<dyn Error + Send + Sync>> {
    for file in fs::read_dir(folder)? {
        let file = file?;
        objects
            .put(&file.file_name().to_string_lossy().replace('+', "/"), fs::read(file.path())?)?;
    }
    Ok(fs::read_to_string(folder.join("root"))?)
}

/// Returns the name of the root.
fn link_by(
    method: &str,
    recording: &Recording,
    policy: Policy,
    objects: &InMemory,
) -> Result<String, Box<dyn Error + Send + Sync>> {
    let (method, number) = method.split_once(':').unwrap_or(("", method));
    let number = number.parse()?;
    let tip = match method {
        "" => link_all(recording, policy, number, objects)?,
        "follow" | "ahead" => {
            streaming::follow(recording, policy, number, method == "follow", objects)?
        }
        _ => return Err("no such way of linking".into()),
    };
    Ok(tip.root().ok_or("the run is empty")?.name.clone())
}

fn span_of(recording: &Recording, epoch: usize, epochs: u64) -> Span {
    let end = u128::from(recording.facts().instructions.0);
    let [start, end] = [epoch, epoch + 1].map(|at| (end * at as u128 / u128::from(epochs)) as u64);
    Span::new(start, end)
}

fn link_all(
    recording: &Recording,
    policy: Policy,
    epochs: u64,
    objects: &InMemory,
) -> Result<Tip, contrail_graph::Error> {
    let (stages, layout) = (Stages::default(), link::Layout::default());
    let wave = Wave::first(InstructionCount(0), SHARDS, WaveKind::of_whole_run(policy));
    let prepared = in_parallel(epochs as usize, |epoch| {
        let prepare = |summary: &Summary| {
            stages.time_all("1 prepare", || layout.prepare_for_shards(summary, SHARDS).unwrap())
        };
        let summaries = replay(recording, policy, span_of(recording, epoch, epochs), &stages);
        Vec::from_iter(summaries.iter().map(prepare))
    });
    let prepared = Vec::from_iter(prepared.into_iter().flatten());
    let join = |shard| wave.join(shard, &[], &column(&prepared, shard)).unwrap();
    let joined = in_parallel(SHARDS, |shard| stages.time_all("2 join", || join(shard)));
    let tie = |at: usize| wave.tie(&prepared[at][SHARDS], &column(&joined, at)).unwrap();
    let tied = in_parallel(prepared.len(), |at| stages.time_all("3 tie", || tie(at)));
    drop(joined);
    stages.add("  of which knots", 0.0, tied.iter().map(|tied| tied[0].len()).sum());
    let solved = stages.time_all("4 solve", || wave.solve(&column(&tied, 0), 1).unwrap());
    let write = |at: usize| {
        let inputs = [&prepared[at][SHARDS][..], &tied[at][1], &solved[at]];
        wave.write(layout, inputs, &format!("s{at}"), objects).unwrap()
    };
    let written = in_parallel(prepared.len(), |at| stages.time("5 write segment", || write(at)));
    drop((prepared, tied, solved));
    let tip = finish(&written, &stages, objects)?;
    println!("{} summaries", written.len());
    stages.print();
    Ok(tip)
}

fn finish(
    written: &[Vec<u8>],
    stages: &Stages,
    objects: &InMemory,
) -> Result<Tip, contrail_graph::Error> {
    let (finish, tip) = (link::Finish::new(link::Layout::default(), SHARDS), Tip::default());
    let written = Vec::from_iter(written.iter().map(Vec::as_slice));
    let rename = || finish.rename_families(&tip, &written, 1, "d", objects).unwrap();
    let (draft, sorting) =
        (stages.time("6 rename families", rename), Counting(objects, Default::default()));
    let sort = |stretch| finish.sort_entries(stretch, &draft, &sorting).unwrap();
    let sorted = in_parallel(finish.sorts(), |at| stages.time_all("7 sort entries", || sort(at)));
    let [trips, bytes] = sorting.1.map(AtomicU64::into_inner);
    println!("sort entries: {trips} round trips, {:.1} MB", megabytes(bytes));
    let write = |at| {
        finish.write_bucket(at, &draft, &column(&sorted, at), &format!("b{at}"), objects).unwrap()
    };
    let buckets = in_parallel(finish.buckets(), |at| stages.time("8 write bucket", || write(at)));
    let buckets = Vec::from_iter(buckets.iter().map(Vec::as_slice));
    Ok(finish.extend(&tip, &draft, &buckets, None, objects)?.tip)
}

fn column(results: &[impl AsRef<[Vec<u8>]>], item: usize) -> Vec<&[u8]> {
    results.iter().map(|items| &items.as_ref()[item][..]).collect()
}

fn replay(recording: &Recording, policy: Policy, span: Span, stages: &Stages) -> Vec<Summary> {
    let mut replay = recording.replay_from(span.start, Memory::new().unwrap()).unwrap();
    let (native, mut logger, began) =
        (Native::of(recording.program()), Logger::new(), cpu_seconds());
    let (mut summaries, mut now) = (Vec::new(), span.start);
    while now < span.end {
        logger.begin(replay.machine(), policy, &Observed::Outputs, LOGGER_BYTES);
        loop {
            let until = span.end.min(InstructionCount(now.0 + Logger::STRIDE));
            replay.run(until, &mut native.logging(&mut logger)).unwrap();
            now = replay.machine().cpu.instructions;
            if !logger.tidy().unwrap() || now == span.end {
                break;
            }
        }
        summaries.push(logger.seal(now));
    }
    stages.add(
        "0 replay",
        cpu_seconds() - began,
        summaries.iter().map(Summary::memory_bytes).sum(),
    );
    summaries
}

struct Graph {
    recording: Recording,
    policy: Policy,
    manifest: Manifest,
    objects: InMemory,
    memory_bytes: usize,
    runtime: tokio::runtime::Runtime,
}

impl Graph {
    fn plan(&self, query: &Query) -> Vec<read::Part> {
        let sides = [(Side::Inputs, &query.sources), (Side::Outputs, &query.sinks)];
        let [sources, sinks] = sides.map(|(side, selector)| {
            let extent = self.runtime.block_on(self.recording.extent(side, selector)).unwrap();
            let nothing = Extent { span: Span::new(0, 0), events: 0, bytes: 0 };
            extent.map_or(nothing, |it| Extent {
                span: it.span,
                events: it.events,
                bytes: it.bytes,
            })
        });
        read::plan(&self.manifest, query, sources, sinks, CORES)
    }

    /// Its seconds, round trips, megabytes read and megabytes written.
    fn answer(&self, query: &Query, part: &read::Part, sink: &mut dyn io::Write) -> [f64; 4] {
        let (objects, began) = (Counting(&self.objects, Default::default()), cpu_seconds());
        let mut sink = Sink(0, sink);
        let budget = read::Budget { bytes: self.memory_bytes, if_short: read::IfShort::CarryOn };
        let query = &Query { policy: self.policy, ..query.clone() };
        read::answer(&self.manifest, query, part, &objects, budget, &mut sink).unwrap();
        let [rounds, bytes] = objects.1.map(AtomicU64::into_inner);
        [cpu_seconds() - began, rounds as f64, megabytes(bytes), megabytes(sink.0)]
    }

    /// With `DIGEST` in the environment, the parts run in turn and their text is hashed.
    fn one_query(&self, query: &Query, name: &str) {
        let parts = self.plan(query);
        // Set it to compare two builds' answers, which is all that it gains. Off by default, since
        // the parts then use one core. That was not measured, and no journal entry covers it.
        let costs = if std::env::var_os("DIGEST").is_some() {
            let mut sink = Spelling::new(Sha256::new());
            let costs =
                Vec::from_iter(parts.iter().map(|part| self.answer(query, part, &mut sink)));
            println!("sha256 {:x}", sink.finish().unwrap().finalize());
            costs
        } else {
            in_parallel(parts.len(), |at| self.answer(query, &parts[at], &mut io::sink()))
        };
        let sum = |index: usize| costs.iter().map(|cost| cost[index]).sum::<f64>();
        let most = |index: usize| costs.iter().map(|cost| cost[index]).fold(0.0, f64::max);
        println!(
            "{name}: {} parts {:?}, {:.3} s (most {:.3}), at most {} round trips, read {:.1} MB, wrote {:.1} MB",
            parts.len(),
            parts[0].strategy,
            sum(0),
            most(0),
            most(1),
            sum(2),
            sum(3),
        );
    }

    fn narrow_queries(&self) {
        let (facts, mut random) = (self.recording.facts(), StdRng::seed_from_u64(1));
        println!("median / p90 / p99 / most: ms; round trips; MB read; MB written");
        for (grain, is_forward) in
            [Grain::Byte, Grain::Event].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let queries = Vec::from_iter((0..NARROW_QUERIES).map(|_| {
                let event =
                    random.random_range(0..if is_forward { facts.inputs } else { facts.outputs });
                let one = Selector {
                    terms: vec![Term { events: Range::only(event), ..Term::EVERYTHING }],
                };
                match is_forward {
                    true => Query { sources: one, grain, ..Query::default() },
                    false => Query { sinks: one, grain, ..Query::default() },
                }
            }));
            let costs = in_parallel(queries.len(), |at| {
                let parts = self.plan(&queries[at]).into_iter();
                let costs = parts.map(|part| self.answer(&queries[at], &part, &mut io::sink()));
                costs.fold([0.0; 4], |sum, cost| {
                    std::array::from_fn(|index| sum[index] + cost[index])
                })
            });
            let columns = [(0, 1000.0, 1), (1, 1.0, 0), (2, 1.0, 2), (3, 1.0, 2)].map(
                |(index, unit, digits)| {
                    let mut values = Vec::from_iter(costs.iter().map(|cost| cost[index] * unit));
                    values.sort_by(f64::total_cmp);
                    let ranks = [50, 90, 99, 100].map(|percent| (values.len() - 1) * percent / 100);
                    ranks.map(|rank| format!("{:.digits$}", values[rank])).join(" / ")
                },
            );
            println!(
                "{grain:?} {}: {}",
                if is_forward { "forward" } else { "backward" },
                columns.join(";  ")
            );
            let mean = 1000.0 * costs.iter().map(|cost| cost[0]).sum::<f64>() / costs.len() as f64;
            let slowest =
                queries.iter().zip(&costs).max_by(|left, right| left.1[0].total_cmp(&right.1[0]));
            slowest.inspect(|(query, _)| {
                println!("  mean {mean:.1} ms; the slowest: {}", query.to_json())
            });
        }
    }
}

impl Stages {
    /// Returns the sum of their seconds, without those whose names are indented.
    fn print(&self) -> f64 {
        let mut sum = 0.0;
        for (stage, (seconds, longest, bytes)) in &*self.0.lock().unwrap() {
            let megabytes = megabytes(*bytes as u64);
            println!(
                "{stage:30} {seconds:8.3} s, at most {longest:7.3} at once {megabytes:9.2} MB"
            );
            sum += if stage.starts_with(' ') { 0.0 } else { *seconds };
        }
        println!("{:30} {sum:8.3} s", "in all");
        sum
    }

    fn time_of<T>(&self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, made) = (cpu_seconds(), work());
        self.add(stage, cpu_seconds() - began, 0);
        made
    }

    fn time(&self, stage: &'static str, work: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
        let [bytes] = self.time_all(stage, || [work()]);
        bytes
    }

    fn time_all<T: AsRef<[Vec<u8>]>>(&self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, made) = (cpu_seconds(), work());
        self.add(stage, cpu_seconds() - began, made.as_ref().iter().map(Vec::len).sum());
        made
    }

    fn add(&self, stage: &'static str, seconds: f64, bytes: usize) {
        let mut stages = self.0.lock().unwrap();
        let so_far = stages.entry(stage).or_default();
        *so_far = (so_far.0 + seconds, so_far.1.max(seconds), so_far.2 + bytes);
    }
}

impl Objects for Counting<'_> {
    fn get(&self, reads: &[Read]) -> Result<Vec<Bytes>, contrail_graph::Error> {
        self.1[0].fetch_add(1, Relaxed);
        self.1[1].fetch_add(reads.iter().map(|read| u64::from(read.len)).sum(), Relaxed);
        self.0.get(reads)
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), contrail_graph::Error> {
        self.0.put(name, bytes)
    }
}

impl io::Write for Sink<'_> {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        self.0 += text.len() as u64;
        self.1.write_all(text).map(|()| text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn in_parallel<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let (next, done) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                for index in std::iter::repeat_with(|| next.fetch_add(1, Relaxed))
                    .take_while(|&at| at < count)
                {
                    let result = work(index);
                    done.lock().unwrap().insert(index, result);
                }
            });
        }
    });
    done.into_inner().unwrap().into_values().collect()
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
