//! Logs and seals a part of a recording on one thread, as a replay does, and tells what each phase costs.
//!
//!     cargo run --release -p contrail-passes --example logging_costs -- REC POLICY START INSTRUCTIONS
//!
//! The first two million instructions are counted apart, since they wait for the compiler.

use std::{error::Error, io};

use contrail_machine::{InstructionCount, Memory};
use contrail_query::{Observed, Policy};
use contrail_recording::Recording;
use contrail_summary::Logger;
use rustix::time::{ClockId, clock_gettime};

/// What a replay has on a worker with 4 GiB for each core.
const GRAPH_BYTES: usize = 2 << 30;
const COMPILING_INSTRUCTIONS: u64 = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [recording, policy, start, len] = &arguments[..] else {
        return Err("usage: logging_costs REC POLICY START INSTRUCTIONS".into());
    };
    let recording = Recording::open_folder(recording.as_ref())?;
    let policy = Policy::ALL.into_iter().find(|known| known.to_string() == *policy);
    let policy = policy.ok_or("there is no such policy")?;
    let (start, len) = (start.parse::<f64>()? as u64, len.parse::<f64>()? as u64);
    let end = recording.facts().instructions.min(InstructionCount(start + len));

    let mut replay = recording.replay_from(InstructionCount(start), Memory::new()?)?;
    let (native, mut logger) = (replay.native(), Logger::new());
    let [mut compiling, mut logging, mut collecting, mut lowering, mut sealing] = [0.0; 5];
    let (mut at, mut summaries, mut bytes, mut clock) = (InstructionCount(start), 0, 0, cpu());
    let mut lap = || cpu() - std::mem::replace(&mut clock, cpu());
    while at < end {
        logger.begin(replay.machine(), policy, &Observed::Outputs, GRAPH_BYTES);
        let mut has_room = true;
        while has_room && at < end {
            let stop = end.min(InstructionCount(at.0 + Logger::STRIDE));
            replay.run(stop, &mut native.logging(&mut logger))?;
            *if at.0 - start < COMPILING_INSTRUCTIONS { &mut compiling } else { &mut logging } +=
                lap();
            (at, has_room) = (replay.machine().cpu.instructions, logger.tidy()?);
            collecting += lap();
        }
        let unsealed = logger.end_epoch(at);
        lowering += lap();
        let summary = unsealed.seal();
        summary.write_to(&mut io::sink())?;
        (summaries, bytes) = (summaries + 1, bytes + summary.memory_bytes());
        drop(summary);
        sealing += lap();
    }
    let [logging, collecting, lowering, sealing] =
        [logging, collecting, lowering, sealing].map(|it| it * 1e9 / (end.0 - start) as f64);
    println!(
        "ns: log {logging:.3} collect {collecting:.3} lower {lowering:.3} seal {sealing:.3} all {:.3}; \
         compiling {compiling:.2} s; {summaries} summaries, {:.1} MB",
        logging + collecting + lowering + sealing,
        bytes as f64 / 1e6,
    );
    Ok(())
}

fn cpu() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
