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

use std::sync::{
    Arc, LazyLock, Mutex, OnceLock, PoisonError, Weak,
    atomic::{AtomicBool, Ordering},
};

use contrail_machine::{
    Address, Cpu, Event, Instruction, InstructionCount, Memory, Observer, Op, Program, Register,
};
use contrail_query::Policy;
use contrail_summary::Logger;

use crate::{
    analysis::{Analysis, Variant},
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

/// Whether this process makes no native code. An executor has no environment, and is told.
// Set `CONTRAIL_INTERPRET` to rule native code out as the cause of a fault, or to check it, as the
// oracle of `journal/fault-campaigns.md` did. It gains only that. Unset by default, since plain
// replay of routing took about 4 ns an instruction interpreted, and 1.0 natively (a busy machine;
// `journal/native-code.md`).
static IS_OFF: LazyLock<AtomicBool> = LazyLock::new(|| {
    std::env::var_os("CONTRAIL_INTERPRET").is_some_and(|set| !set.is_empty()).into()
});

pub fn is_native_code_off() -> bool {
    IS_OFF.load(Ordering::Relaxed)
}

/// Call it before any guest has run.
pub fn turn_native_code_off() {
    IS_OFF.store(true, Ordering::Relaxed);
}

/// Each is made when first needed, and is `None` if it cannot be.
#[derive(Debug)]
struct Compilations {
    program: Arc<Program>,
    likely_bytes: usize,
    listing: OnceLock<Option<Listing>>,
    plain: OnceLock<Option<Code>>,
    /// By the three fields of a [`Variant`].
    logging: [[[LoggingCompilations; 2]; 2]; Policy::ALL.len()],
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

/// For the latest programs, whose code is kept though nobody may hold it.
const CACHED_BYTES_MAX: u64 = 64 << 20;
/// For the tables and analyses of plain replay and of two policies. Data and gaps cost this too.
const LIKELY_BYTES_PER_LISTED_WORD: usize = 300;
/// For the code of the same.
const LIKELY_BYTES_PER_INSTRUCTION: usize = 300;

/// The programs that have native code.
#[derive(Default)]
struct Cache {
    in_use: Vec<Weak<Compilations>>,
    latest_first: Vec<Native>,
}

impl Cache {
    fn find_or_add(&mut self, program: &Arc<Program>, cached_bytes_max: u64) -> Native {
        self.in_use.retain(|compilations| compilations.strong_count() > 0);
        let mut known = self.in_use.iter().filter_map(Weak::upgrade);
        let compilations = known.find(|known| known.program == *program).unwrap_or_else(|| {
            let compilations = Arc::new(Compilations::of(program));
            self.in_use.push(Arc::downgrade(&compilations));
            compilations
        });
        if compilations.memory_bytes() <= cached_bytes_max {
            self.latest_first.retain(|other| !Arc::ptr_eq(&other.0, &compilations));
            self.latest_first.insert(0, Native(compilations.clone()));
        }
        let mut bytes = 0;
        self.latest_first.retain(|native| {
            bytes += native.0.memory_bytes();
            bytes <= cached_bytes_max
        });
        Native(compilations)
    }
}

impl Native {
    /// Equal programs share their code, which is compiled when it is first needed. It is kept while
    /// anybody holds it, and after that only if it is among the latest and is not large.
    pub fn of(program: &Arc<Program>) -> Native {
        static CACHE: LazyLock<Mutex<Cache>> = LazyLock::new(Mutex::default);
        CACHE.lock().unwrap_or_else(PoisonError::into_inner).find_or_add(program, CACHED_BYTES_MAX)
    }

    /// The program that this was made for, which is equal to the one that was asked about.
    pub fn program(&self) -> &Arc<Program> {
        &self.0.program
    }

    /// About what the program and its code take, once it has been queried under two policies.
    pub fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes()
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
        let is_possible = || !is_native_code_off() && x64::runs_here();
        let make = || is_possible().then(|| Listing::new(&self.0.program))?;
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
        variant: Variant,
        misaligned: Misaligned,
    ) -> Option<&Code> {
        let LoggingCompilations { analysis, codes } = &self.0.logging[variant.policy as usize]
            [usize::from(variant.shaped)][usize::from(variant.every_register)];
        let analysis = analysis.get_or_init(|| Arc::new(Analysis::new(listing, variant)));
        let compile = || Code::compile(listing, Some((analysis.clone(), misaligned)));
        codes[misaligned as usize].get_or_init(compile).as_ref()
    }
}

impl Compilations {
    fn of(program: &Arc<Program>) -> Compilations {
        let (words, instructions) = Listing::measure(program);
        let likely_bytes =
            words * LIKELY_BYTES_PER_LISTED_WORD + instructions * LIKELY_BYTES_PER_INSTRUCTION;
        let (listing, plain, logging) = Default::default();
        Compilations { program: program.clone(), likely_bytes, listing, plain, logging }
    }

    fn memory_bytes(&self) -> u64 {
        self.program.memory_bytes() + self.likely_bytes as u64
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
        let limit = self.1.native_limit(cpu.instructions);
        if limit <= cpu.instructions {
            return self.1.run_ahead(cpu, memory, until);
        }
        let (until, every_register) = (until.min(limit), self.1.needs_every_register());
        let (native, mut tracker, misaligned) = (self.0, self.1.raw(), &mut self.2);
        let turn = native.run_ahead(cpu, |listing, index, cpu| {
            for shaped in [true, false] {
                let variant = Variant { policy: tracker.policy(), shaped, every_register };
                if let Some(code) = native.logging_code(listing, variant, *misaligned)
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
        });
        self.1.interpret_from(cpu.instructions);
        turn
    }
}

#[cfg(test)]
mod tests {
    use contrail_testkit::Guest;

    use super::*;

    #[test]
    fn equal_programs_share_code_and_idle_code_is_dropped() {
        let load = |seed| Arc::new(Program::load(&Guest::soup(seed).elf).unwrap());
        let mut cache = Cache::default();
        let in_use = cache.find_or_add(&load(0), 0);
        let room = in_use.memory_bytes() * 5 / 2;
        (1..10).for_each(|seed| drop(cache.find_or_add(&load(seed), room)));
        let alive = |cache: &Cache| -> Vec<_> {
            cache.in_use.iter().filter_map(|code| Some(code.upgrade()?.program.clone())).collect()
        };
        assert_eq!(alive(&cache), [0, 8, 9].map(load));
        assert!(Arc::ptr_eq(&in_use.0, &cache.find_or_add(&load(0), room).0));

        drop((in_use, cache.find_or_add(&load(10), 0)));
        assert_eq!(alive(&cache), [], "even the latest program must fit");
    }
}
