//! Native code for plain replay, marking, watching and logging, shared by all replays of a program.
//!
//! The code has only fast paths. Whatever is rare or needs care, which is a call, a fault, a first
//! store to a page, a jump to an unexpected place or the last instructions before a cut, makes it
//! stop just before that instruction and leave it to the interpreter. So the interpreter remains
//! the one definition of the machine, and is also what runs where there is no native code: on
//! other processors, and when `CONTRAIL_INTERPRET` is set.
//!
//! A guest is confined by explicit checks on every address. There are no signal handlers.

mod analysis;
mod flow;
mod growing;
mod listing;
mod liveness;
mod marks;
mod overlap;
mod run;
mod vectors;
mod watch;
mod x64;

use std::sync::{
    Arc, LazyLock, Mutex, OnceLock, PoisonError, Weak,
    atomic::{AtomicBool, Ordering},
};

use contrail_machine::{
    Address, Cpu, Event, Instruction, InstructionCount, Memory, Observer, Op, Program, Register,
};
use contrail_query::{Observed, Policy};
use contrail_summary::Logger;

use crate::{
    growing::{Coverage, Growing, Held},
    listing::{Listing, Window},
    liveness::Liveness,
    x64::{Misaligned, Purpose},
};
pub use crate::{
    marks::{Marker, Writes, undo},
    vectors::Vectors,
    watch::Watch,
};

/// A program's native code, and whether its user is to run that. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Native(Arc<Compilations>, bool);

/// An observer that runs the machine natively, and tells `O` only of calls.
#[derive(Debug)]
pub struct Plain<'a, O>(&'a Native, &'a mut O, Held);

/// Like [`Plain`], and it tells a [`Marker`] of every write.
#[derive(Debug)]
pub struct Marking<'a, O>(&'a Native, &'a mut O, &'a mut Marker, Held);

/// An observer that runs the machine natively, until a [`Watch`] wants a pause. It may pass over a
/// load whose taint a logger with the same policy and needs would leave out.
#[derive(Debug)]
pub struct Watching<'a> {
    native: &'a Native,
    watch: &'a mut Watch,
    variant: Variant,
    held: Held,
}

/// An observer that runs the machine natively, and logs what a [`Logger`] would, except for values
/// that can never reach memory. Once it has met a misaligned word, it uses code that expects more.
#[derive(Debug)]
pub struct Logging<'a>(&'a Native, &'a mut Logger, Misaligned, [Held; 2]);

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

#[derive(Debug)]
struct Compilations {
    program: Arc<Program>,
    likely_bytes: usize,
    /// How many words would be compiled.
    likely_words: u64,
    /// See [`Coverage::Reached`]. `None` if all of the program is compiled.
    haste: Option<u64>,
    /// In ascending order of address.
    windows: Vec<(Window, OnceLock<Box<Compiled>>)>,
}

/// A window's code. Each kind is made when first needed.
#[derive(Debug)]
struct Compiled {
    listing: Listing,
    coverage: Coverage,
    plain: Growing,
    marking: Growing,
    /// By the two fields of a [`Variant`].
    logging: [[LoggingCompilations; 2]; Policy::ALL.len()],
}

#[derive(Clone, Copy, Debug)]
struct Variant {
    policy: Policy,
    /// Whether every register is live everywhere.
    every_register: bool,
}

#[derive(Debug, Default)]
struct LoggingCompilations {
    liveness: OnceLock<Arc<Liveness>>,
    /// By whether it assumes shapes, and by [`Misaligned`].
    codes: [[Growing; 2]; 2],
    watching: Growing,
}

/// How long the interpreter runs where there is no native code, before looking for some again.
const TURN_OUTSIDE_THE_CODE: u64 = 64;

/// Observers are asked between turns whether they want a pause.
const TURN_WITHOUT_NATIVE_CODE: u64 = 1024;

/// Logging natively takes about 7 µs a word to compile, and then saves about 15 ns an instruction. So a run
/// with fewer instructions for each word is far from repaying it (`journal/native-code.md`).
const INSTRUCTIONS_PER_WORD_MIN: u64 = 64;
/// A program of up to so many words is compiled before anybody would notice.
const QUICKLY_COMPILED_WORDS_MAX: u64 = 1 << 16;
/// Of a program with more, only the blocks that are run are compiled.
const WHOLLY_COMPILED_INSTRUCTIONS_MAX: usize = 1 << 15;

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
            self.latest_first.insert(0, Native(compilations.clone(), true));
        }
        let mut bytes = 0;
        self.latest_first.retain(|native| {
            bytes += native.0.memory_bytes();
            bytes <= cached_bytes_max
        });
        Native(compilations, true)
    }
}

impl Native {
    /// Equal programs share their code, which is compiled when it is first needed. It is kept while
    /// anybody holds it, and after that only if it is among the latest and is not large.
    pub fn of(program: &Arc<Program>) -> Native {
        static CACHE: LazyLock<Mutex<Cache>> = LazyLock::new(Mutex::default);
        CACHE.lock().unwrap_or_else(PoisonError::into_inner).find_or_add(program, CACHED_BYTES_MAX)
    }

    /// For tests: code of its own, which has only the blocks that were run however small the program is, and is
    /// replaced `haste` times sooner than would pay.
    pub fn growing(program: &Arc<Program>, haste: u64) -> Native {
        Native(Arc::new(Compilations { haste: Some(haste), ..Compilations::of(program) }), true)
    }

    /// The same as before, unless a whole run of so many instructions is interpreted long before its program is compiled.
    pub fn for_run_of(self, instructions: u64) -> Native {
        let words = self.0.likely_words;
        let pays = words <= QUICKLY_COMPILED_WORDS_MAX
            || instructions >= words * INSTRUCTIONS_PER_WORD_MIN;
        Native(self.0, pays)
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
        Plain(self, observer, Held::default())
    }

    /// For a machine that runs this program.
    pub fn marking<'a, O: Observer>(
        &'a self,
        marker: &'a mut Marker,
        observer: &'a mut O,
    ) -> Marking<'a, O> {
        Marking(self, observer, marker, Held::default())
    }

    /// For a machine that runs this program. `observed` is what a logger would be begun with.
    pub fn watching<'a>(
        &'a self,
        watch: &'a mut Watch,
        policy: Policy,
        observed: &Observed,
    ) -> Watching<'a> {
        let every_register = observed.needs_every_register();
        let variant = Variant { policy, every_register };
        Watching { native: self, watch, variant, held: Held::default() }
    }

    /// For a machine that runs this program.
    pub fn logging<'a>(&'a self, logger: &'a mut Logger) -> Logging<'a> {
        Logging(self, logger, Misaligned::Stops, Default::default())
    }

    /// Whether this host can run the program natively, and is to.
    pub fn is_available(&self) -> bool {
        self.1 && !is_native_code_off() && x64::runs_here()
    }

    /// Runs natively from one way in to the next, for as long as `enter` gets somewhere.
    fn run_ahead(
        &self,
        cpu: &mut Cpu,
        mut enter: impl FnMut(&Compiled, usize, &mut Cpu) -> Option<run::Exit>,
    ) -> u64 {
        if !self.is_available() {
            return TURN_WITHOUT_NATIVE_CODE;
        }
        loop {
            let Some((compiled, index)) = self.0.at(cpu.pc) else { return TURN_OUTSIDE_THE_CODE };
            let listing = &compiled.listing;
            if !listing.is_way_in(index) || enter(compiled, index, cpu) != Some(run::Exit::Jumped) {
                let Some(index) = listing.index_of(cpu.pc.0) else { return 1 };
                compiled.coverage.note(index);
                return listing.left_in_block(index);
            }
        }
    }
}

impl Compiled {
    fn blocks(&self) -> (&Listing, &Coverage) {
        (&self.listing, &self.coverage)
    }

    fn logging(&self, variant: Variant) -> &LoggingCompilations {
        &self.logging[variant.policy as usize][usize::from(variant.every_register)]
    }

    fn liveness(&self, variant @ Variant { policy, every_register }: Variant) -> Arc<Liveness> {
        let analyse = || Arc::new(Liveness::new(&self.listing, policy, every_register));
        self.logging(variant).liveness.get_or_init(analyse).clone()
    }
}

impl Compilations {
    fn of(program: &Arc<Program>) -> Compilations {
        let windows = Window::all_of(program);
        let likely_run = windows.iter().filter(|window| window.is_likely_run);
        let likely_words = likely_run.clone().map(|it| it.addresses.len() as u64 / 4).sum();
        let (mut likely_bytes, mut instructions) = (0, 0);
        for (words, legal) in likely_run.map(|window| window.measure(program)) {
            likely_bytes +=
                words * LIKELY_BYTES_PER_LISTED_WORD + legal * LIKELY_BYTES_PER_INSTRUCTION;
            instructions += legal;
        }
        let windows = windows.into_iter().map(|window| (window, OnceLock::new())).collect();
        let haste = (instructions > WHOLLY_COMPILED_INSTRUCTIONS_MAX).then_some(1);
        Compilations { program: program.clone(), likely_bytes, likely_words, haste, windows }
    }

    /// The window that has the instruction at `pc`, and that instruction's index.
    fn at(&self, Address(pc): Address) -> Option<(&Compiled, usize)> {
        let place = self.windows.partition_point(|(window, _)| window.addresses.end <= pc);
        let (window, compiled) = self.windows.get(place).filter(|it| it.0.addresses.start <= pc)?;
        let compiled = compiled.get_or_init(|| {
            let (listing, (plain, marking, logging)) =
                (Listing::new(&self.program, window), Default::default());
            let coverage = self.haste.map_or(Coverage::Whole, |it| Coverage::reached(&listing, it));
            Box::new(Compiled { listing, coverage, plain, marking, logging })
        });
        Some((compiled, compiled.listing.index_of(pc)?))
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
        self.0.run_ahead(cpu, |compiled, index, cpu| {
            let run = |code: &_, cpu: &mut _| Some(run::plainly(code, index, cpu, memory, until));
            compiled.plain.enter(
                compiled.blocks(),
                &mut self.2,
                (index, cpu),
                || Purpose::Plain,
                run,
            )
        })
    }
}

impl<O: Observer> Observer for Marking<'_, O> {
    pass_on_calls!();

    fn before_write(&mut self, memory: &Memory, address: Address, len: u32) {
        self.2.mark(memory, address, len);
    }

    fn run_ahead(&mut self, cpu: &mut Cpu, memory: &mut Memory, until: InstructionCount) -> u64 {
        self.2.follow(memory);
        self.0.run_ahead(cpu, |compiled, index, cpu| {
            let run =
                |code: &_, cpu: &mut _| Some(run::marking(code, index, cpu, memory, until, self.2));
            let purpose = || Purpose::Marking;
            compiled.marking.enter(compiled.blocks(), &mut self.3, (index, cpu), purpose, run)
        })
    }
}

impl Observer for Watching<'_> {
    #[inline(always)]
    fn instruction(&mut self, op: Op, _instruction: &Instruction, address: Address) {
        if op.store_width() > 0 {
            self.watch.overwrite(address, op.store_width());
        }
    }

    fn input(&mut self, event: &Event, buffer: Address, _bytes: &[u8]) {
        self.watch.overwrite(buffer, event.len);
    }

    /// The interpreter cannot stop before a load, so it is given one instruction at a time.
    fn run_ahead(&mut self, cpu: &mut Cpu, memory: &mut Memory, until: InstructionCount) -> u64 {
        self.native.run_ahead(cpu, |compiled, index, cpu| {
            let run = |code: &_, cpu: &mut _| {
                Some(run::watching(code, index, cpu, memory, until, self.watch))
            };
            let purpose = || Purpose::Watching(compiled.liveness(self.variant));
            let code = &compiled.logging(self.variant).watching;
            code.enter(compiled.blocks(), &mut self.held, (index, cpu), purpose, run)
        });
        u64::from(cpu.instructions >= until || !self.watch.look_ahead(cpu, memory))
    }

    fn wants_pause(&self) -> bool {
        self.watch.is_about_to_be_read() || self.watch.is_empty()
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
        let (native, mut tracker, misaligned, held) =
            (self.0, self.1.raw(), &mut self.2, &mut self.3);
        let turn = native.run_ahead(cpu, |compiled, index, cpu| {
            let exit = [true, false].into_iter().zip(&mut *held).find_map(|(shaped, held)| {
                let variant = Variant { policy: tracker.policy(), every_register };
                let purpose = || Purpose::Logging {
                    liveness: compiled.liveness(variant),
                    shaped,
                    misaligned: *misaligned,
                };
                let run = |code: &_, cpu: &mut _| {
                    run::logging(code, &compiled.listing, index, cpu, memory, until, &mut tracker)
                };
                let code =
                    &compiled.logging(variant).codes[usize::from(shaped)][*misaligned as usize];
                code.enter(compiled.blocks(), held, (index, cpu), purpose, run)
            });
            if exit == Some(run::Exit::Misaligned) {
                *misaligned = Misaligned::IsHandled;
            }
            exit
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
