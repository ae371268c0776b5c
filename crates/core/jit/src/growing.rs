//! Code that has only the blocks which have been run, and is compiled again as more are.
//!
//! A server runs about a tenth of its program. Compiling only that is quicker, and leaves the code that runs close
//! together. Any other block is left to the interpreter, which is a *miss*. Once the misses have cost about as much as
//! compiling would, the code is replaced. `journal/compiling-what-runs.md` has the measurements.

use std::sync::{
    Arc, Mutex, PoisonError,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use contrail_machine::Cpu;

use crate::{
    listing::Listing,
    run::Exit,
    x64::{Code, Purpose},
};

/// Which of a listing's blocks deserve code.
#[derive(Debug)]
pub(crate) enum Coverage {
    /// So what a replay logs does not depend on what others have run before it, as a simulation needs.
    Whole,
    Reached {
        /// For each instruction, whether the interpreter has been given it.
        flags: Box<[AtomicBool]>,
        /// The misses that are put up with are divided by this.
        haste: u64,
    },
}

/// One kind of a window's code.
#[derive(Debug, Default)]
pub(crate) struct Growing {
    /// `None` at first, and if the host will not give executable memory.
    latest: Mutex<Option<Arc<Code>>>,
    /// That of the latest, or 0 before the first. No two compilations in the process have the same.
    edition: AtomicU64,
    misses: AtomicU64,
}

/// An observer's hold on some code, which spares it a lock at each of the guest's calls.
#[derive(Debug, Default)]
pub(crate) struct Held {
    edition: u64,
    code: Option<Arc<Code>>,
}

/// A miss takes about 80 ns. Compiling an instruction takes this many times as long, and each listed one costs about a
/// miss more, for the tables and the analysis.
const MISSES_PER_COMPILED_INSTRUCTION: u64 = 8;

impl Coverage {
    pub(crate) fn reached(listing: &Listing, haste: u64) -> Coverage {
        Coverage::Reached { flags: (0..listing.len()).map(|_| false.into()).collect(), haste }
    }

    #[inline]
    pub(crate) fn note(&self, index: usize) {
        // Threads that share the code would otherwise keep taking the line from each other.
        if let Coverage::Reached { flags, .. } = self
            && !flags[index].load(Relaxed)
        {
            flags[index].store(true, Relaxed);
        }
    }

    pub(crate) fn includes(&self, index: usize) -> bool {
        match self {
            Coverage::Whole => true,
            Coverage::Reached { flags, .. } => flags[index].load(Relaxed),
        }
    }
}

impl Growing {
    /// Calls `run` if there is code for the way in at `index`.
    #[inline]
    pub(crate) fn enter(
        &self,
        (listing, coverage): (&Listing, &Coverage),
        held: &mut Held,
        (index, cpu): (usize, &mut Cpu),
        purpose: impl FnOnce() -> Purpose,
        run: impl FnOnce(&Code, &mut Cpu) -> Option<Exit>,
    ) -> Option<Exit> {
        let (edition, misses) = (self.edition.load(Relaxed), self.misses.load(Relaxed));
        if edition != held.edition {
            *held = self.hold();
        }
        let compiled = held.code.as_ref().map_or(0, |code| code.instructions());
        let is_due = match coverage {
            Coverage::Whole => edition == 0,
            Coverage::Reached { haste, .. } => {
                misses * haste > listing.len() as u64 + MISSES_PER_COMPILED_INSTRUCTION * compiled
            }
        };
        if is_due {
            self.replace(edition, || Code::compile(listing, coverage, &purpose()));
            *held = self.hold();
        }
        let Some(code) = held.code.as_deref().filter(|code| code.has_block(index)) else {
            self.misses.fetch_add(1, Relaxed);
            return Some(Exit::Stopped);
        };
        let exit = run(code, cpu)?;
        let is_missing = |index| listing.starts_block(index) && !code.has_block(index);
        if exit == Exit::Stopped && listing.index_of(cpu.pc.0).is_some_and(is_missing) {
            self.misses.fetch_add(1, Relaxed);
        }
        Some(exit)
    }

    fn hold(&self) -> Held {
        let latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        Held { edition: self.edition.load(Relaxed), code: latest.clone() }
    }

    /// Unless another thread has replaced that edition meanwhile.
    #[cold]
    fn replace(&self, edition: u64, compile: impl FnOnce() -> Option<Code>) {
        static EDITIONS: AtomicU64 = AtomicU64::new(1);
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if self.edition.load(Relaxed) == edition {
            self.misses.store(0, Relaxed);
            *latest = compile().map(Arc::new).or(latest.take());
            self.edition.store(EDITIONS.fetch_add(1, Relaxed), Relaxed);
        }
    }
}
