//! The names that a path needs from the guest's ELF file.

use contrail_machine::Address;
use contrail_recording::Recording;
use contrail_symbols::Symbols;

use crate::path::{Fold, Move};

/// For each step, its instruction, its caller, and the instruction after it, at which its result
/// first has a name.
pub(crate) fn of_path<'a>(recording: &'a Recording, folds: &[Fold], cuts: &[Move]) -> Symbols<'a> {
    let sites = |fold: &Fold| [Some(fold.first.pc), Some(after(fold.first.pc)), fold.first.caller];
    let wanted = folds.iter().flat_map(sites).flatten().chain(cuts.iter().map(|cut| cut.pc));
    Symbols::read(recording.elf(), recording.program(), wanted)
}

pub(crate) fn after(pc: Address) -> Address {
    Address(pc.0 + 4)
}
