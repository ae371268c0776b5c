//! Runs a recording's inputs again, against a new build or with an input changed, and compares the outputs.
//!
//! While the guest makes the calls that were recorded, each gets the recorded answer, so with no change
//! nothing differs. After its first other call it has *strayed*. Messages still come in the recorded order,
//! each with the clock readings and random bytes that followed it. But many of the recorder's notices
//! answer a request, so for a guest of the kit a [stand-in](stand_in) then plays the recorder.
//!
//! Nothing here opens a file or a connection. `journal/rerun.md` has the alternatives.

mod changes;
mod comparison;
mod files;
mod script;
mod stand_in;
mod world;

use std::{ops::ControlFlow, sync::Arc};

use contrail_api::Rerun;
use contrail_jit::Native;
use contrail_machine::{End, InstructionCount, LoadError, Machine, Memory, Program};
use contrail_recording::{Options, Recording};
use object_store::ObjectStore;

pub use crate::changes::{Changes, Replacement};
use crate::world::{Rehearsal, Stop};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The mistake is in what was asked for.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Recording(#[from] contrail_recording::Error),
}

/// Where the new run is to be recorded.
#[derive(Debug)]
pub struct Destination {
    pub store: Arc<dyn ObjectStore>,
    pub options: Options,
}

const INSTRUCTIONS_BETWEEN_REPORTS: u64 = 1 << 28;

/// It runs a guest, and so belongs in an executor. `progress` is told now and then how many
/// instructions have completed. The result is the same with and without a `destination`.
pub fn rerun(
    recording: &Recording,
    changes: &Changes,
    destination: Option<Destination>,
    progress: &mut dyn FnMut(InstructionCount),
) -> Result<Rerun, Error> {
    changes.check(recording)?;
    let program = match &changes.program {
        Some(elf) => Arc::new(Program::load(elf).map_err(refusal_of_program)?),
        None => recording.program().clone(),
    };
    let mut world = Rehearsal::new(recording, changes)?;
    let (end, instructions) = match destination {
        None => run_unrecorded(&program, &mut world, progress)?,
        Some(Destination { store, options }) => {
            let elf = changes.program.as_deref().unwrap_or(recording.elf());
            let report = &mut |done: contrail_recording::Progress| {
                progress(done.instructions);
                ControlFlow::Continue(())
            };
            let mut traffic = world.as_traffic();
            let outcome = contrail_recording::record(store, elf, &mut traffic, &options, report);
            let new = traffic.failure.map_or(outcome, Err)?;
            (new.end(), new.facts().instructions)
        }
    };
    Ok(world.finish(end, instructions)?)
}

fn refusal_of_program(problem: LoadError) -> Error {
    Error::Refused(format!("the new program is no guest, such as guests/kit/cc builds: {problem}"))
}

fn run_unrecorded(
    program: &Arc<Program>,
    world: &mut Rehearsal<'_>,
    progress: &mut dyn FnMut(InstructionCount),
) -> Result<(End, InstructionCount), contrail_recording::Error> {
    let memory = Memory::new().map_err(contrail_recording::Error::host)?;
    let (mut machine, native) = (Machine::new(program.clone(), memory), Native::of(program));
    let (last, fault) = world.limit();
    while machine.cpu.instructions < last {
        let until = InstructionCount(machine.cpu.instructions.0 + INSTRUCTIONS_BETWEEN_REPORTS);
        match machine.run(until.min(last), world, &mut native.plain(&mut ())) {
            Ok(None) => progress(machine.cpu.instructions),
            Ok(Some(end)) => return Ok((end, machine.cpu.instructions)),
            Err(Stop::Over(fault)) => return Ok((End::Fault(fault), machine.cpu.instructions)),
            Err(Stop::Failed(error)) => return Err(error),
        }
    }
    Ok((End::Fault(fault), last))
}
