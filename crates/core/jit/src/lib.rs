//! Native code for plain replay and for logging, compiled once for each program and policy.
//!
//! The code has only fast paths. Whatever is rare or needs care, which is a call, a fault, a first
//! store to a page, a jump to an unexpected place or the last instructions before a cut, makes it
//! stop just before that instruction and leave it to the interpreter. So the interpreter remains
//! the one definition of the machine, and is also what runs where there is no native code: on
//! other processors, for vast programs, and when `CONTRAIL_INTERPRET` is set.
//!
//! A guest is confined by explicit checks on every address. There are no signal handlers.

mod analysis;
mod flow;
mod listing;
mod overlap;
mod run;
mod x64;

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use contrail_machine::{
    Address, Cpu, Event, Instruction, InstructionCount, Memory, Observer, Op, Program, Register,
};
use contrail_query::Policy;
use contrail_summary::Logger;

use crate::{
    analysis::Analysis,
    listing::Listing,
    x64::{Code, Misaligned},
};

/// A program's native code. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Native(Arc<Compilations>);

/// An observer that runs the machine natively, and tells `O` only of calls.
#[derive(Debug)]
pub struct Plain<'a, O>(&'a Native, &'a mut O);

/// An observer that runs the machine natively, and logs what a [`Logger`] would, except for values
/// that can never reach memory. Once it has met a misaligned word, it uses code that expects more.
#[derive(Debug)]
pub struct Logging<'a>(&'a Native, &'a mut Logger, Misaligned);

/// Each is made when first needed, and is `None` if it cannot be.
#[derive(Debug)]
struct Compilations {
    program: Arc<Program>,
    likely_bytes: usize,
    listing: OnceLock<Option<Listing>>,
    plain: OnceLock<Option<Code>>,
    /// By policy: what assumes shapes for registers, then what assumes none.
    logging: [[LoggingCompilations; 2]; 3],
}

#[derive(Debug, Default)]
struct LoggingCompilations {
    analysis: OnceLock<Arc<Analysis>>,
    /// By [`Misaligned`].
    codes: [OnceLock<Option<Code>>; 2],
}

/// How long the interpreter runs where there is no native code, before looking for some again.
const TURN_OUTSIDE_THE_LISTING: u64 = 64;

/// Observers are asked between turns whether they want a pause.
const TURN_WITHOUT_NATIVE_CODE: u64 = 1024;

/// For programs that no replay is running. The very latest is kept whatever its size.
const MOST_IDLE_BYTES: usize = 64 << 20;
/// For the analyses and the code of two policies.
const LIKELY_BYTES_PER_INSTRUCTION: usize = 600;

impl Native {
    /// Equal programs share their code. It is kept while it is in use, and after that only if it is
    /// among the latest, since a node may have many recordings open.
    pub fn of(program: &Arc<Program>) -> Native {
        static LATEST_FIRST: Mutex<Vec<Native>> = Mutex::new(Vec::new());
        let mut known = LATEST_FIRST.lock().unwrap_or_else(PoisonError::into_inner);
        Native::find_or_add(&mut known, program, MOST_IDLE_BYTES)
    }

    fn find_or_add(known: &mut Vec<Native>, program: &Arc<Program>, idle_bytes: usize) -> Native {
        let native = match known.iter().position(|native| native.0.program == *program) {
            Some(index) => known.remove(index),
            None => Native(Arc::new(Compilations::of(program))),
        };
        known.insert(0, native.clone());
        let mut bytes = 0;
        known.retain(|Native(compilations)| {
            Arc::strong_count(compilations) > 1 || {
                bytes += compilations.likely_bytes;
                bytes <= idle_bytes
            }
        });
        native
    }

    /// For a machine that runs this program.
    pub fn plain<'a, O: Observer>(&'a self, observer: &'a mut O) -> Plain<'a, O> {
        Plain(self, observer)
    }

    /// For a machine that runs this program.
    pub fn logging<'a>(&'a self, logger: &'a mut Logger) -> Logging<'a> {
        Logging(self, logger, Misaligned::Stops)
    }

    /// Whether this host can run the program natively.
    pub fn is_available(&self) -> bool {
        self.listing().is_some()
    }

    fn listing(&self) -> Option<&Listing> {
        let make = || {
            let is_allowed =
                std::env::var_os("CONTRAIL_INTERPRET").is_none_or(|set| set.is_empty());
            (is_allowed && x64::runs_here()).then(|| Listing::new(&self.0.program))?
        };
        self.0.listing.get_or_init(make).as_ref()
    }

    /// Runs natively from one way in to the next, for as long as `enter` gets somewhere.
    fn run_ahead(
        &self,
        cpu: &mut Cpu,
        mut enter: impl FnMut(&Listing, usize, &mut Cpu) -> run::Exit,
    ) -> u64 {
        let Some(listing) = self.listing() else { return TURN_WITHOUT_NATIVE_CODE };
        loop {
            let Some(index) = listing.index_of(cpu.pc.0) else { return TURN_OUTSIDE_THE_LISTING };
            if !listing.is_way_in(index) || enter(listing, index, cpu) != run::Exit::Jumped {
                return listing.index_of(cpu.pc.0).map_or(1, |index| listing.left_in_block(index));
            }
        }
    }

    fn logging_code(
        &self,
        listing: &Listing,
        policy: Policy,
        shaped: bool,
        misaligned: Misaligned,
    ) -> Option<&Code> {
        let LoggingCompilations { analysis, codes } =
            &self.0.logging[policy as usize][usize::from(!shaped)];
        let analysis = analysis.get_or_init(|| Arc::new(Analysis::new(listing, policy, shaped)));
        let compile = || Code::compile(listing, Some((analysis.clone(), misaligned)));
        codes[misaligned as usize].get_or_init(compile).as_ref()
    }
}

impl Compilations {
    fn of(program: &Arc<Program>) -> Compilations {
        let instructions: usize = program.code().map(|(_, code)| code.len()).sum();
        let likely_bytes =
            instructions * LIKELY_BYTES_PER_INSTRUCTION + 4 * program.words().count();
        let (listing, plain, logging) = Default::default();
        Compilations { program: program.clone(), likely_bytes, listing, plain, logging }
    }
}

/// The parts of an observer that are about calls, passed on to the one inside.
macro_rules! pass_on_calls {
    () => {
        fn input(&mut self, event: &Event, buffer: Address, bytes: &[u8]) {
            self.1.input(event, buffer, bytes);
        }

        fn output(&mut self, event: &Event, buffer: Address, bytes: &[u8]) {
            self.1.output(event, buffer, bytes);
        }

        fn call_result(&mut self, register: Register) {
            self.1.call_result(register);
        }

        fn wants_pause(&self) -> bool {
            self.1.wants_pause()
        }
    };
}

impl<O: Observer> Observer for Plain<'_, O> {
    pass_on_calls!();

    fn run_ahead(&mut self, cpu: &mut Cpu, memory: &mut Memory, until: InstructionCount) -> u64 {
        self.0.run_ahead(cpu, |listing, index, cpu| {
            match self.0.0.plain.get_or_init(|| Code::compile(listing, None)) {
                Some(code) => run::plainly(code, index, cpu, memory, until),
                None => run::Exit::Stopped,
            }
        })
    }
}

impl Observer for Logging<'_> {
    pass_on_calls!();

    #[inline(always)]
    fn instruction(&mut self, op: Op, instruction: &Instruction, address: Address) {
        self.1.instruction(op, instruction, address);
    }

    /// An epoch that begins inside a loop has registers of no known shape, and may keep them for
    /// as long as the loop lasts. That is what the second compilation is for.
    fn run_ahead(&mut self, cpu: &mut Cpu, memory: &mut Memory, until: InstructionCount) -> u64 {
        let (native, mut tracker, misaligned) = (self.0, self.1.raw(), &mut self.2);
        native.run_ahead(cpu, |listing, index, cpu| {
            for shaped in [true, false] {
                if let Some(code) =
                    native.logging_code(listing, tracker.policy(), shaped, *misaligned)
                    && let Some(exit) =
                        run::logging(code, listing, index, cpu, memory, until, &mut tracker)
                {
                    if exit == run::Exit::Misaligned {
                        *misaligned = Misaligned::IsHandled;
                    }
                    return exit;
                }
            }
            run::Exit::Stopped
        })
    }
}

#[cfg(test)]
mod tests {
    use contrail_testkit::Guest;

    use super::*;

    #[test]
    fn equal_programs_share_code_and_idle_code_is_dropped() {
        let load = |seed| Arc::new(Program::load(&Guest::soup(seed).elf).unwrap());
        let mut known = Vec::new();
        let in_use = Native::find_or_add(&mut known, &load(0), 0);
        let room = in_use.0.likely_bytes * 5 / 2;
        (1..10).for_each(|seed| drop(Native::find_or_add(&mut known, &load(seed), room)));
        let kept: Vec<_> = known.iter().map(|native| native.0.program.clone()).collect();
        assert_eq!(kept, [9, 8, 7, 0].map(load));
        assert!(Arc::ptr_eq(&in_use.0, &Native::find_or_add(&mut known, &load(0), room).0));
    }
}
