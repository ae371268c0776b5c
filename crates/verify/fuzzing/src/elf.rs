//! A program is refused, or else runs, and the passes agree with the oracle on what it does.

use std::sync::Arc;

use contrail_machine::Program;
use contrail_query::{Policy, Query};
use contrail_testkit::{Guest, echo_elf};

use crate::small_run::SmallRun;

pub(crate) fn run(file: &[u8]) -> bool {
    let Ok(program) = Program::load(file) else { return false };
    let policy = Policy::ALL[file.len() % Policy::ALL.len()];
    SmallRun(Arc::new(program)).check(&Query { policy, ..Query::default() });
    true
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    (0..12).map(|seed| Guest::random(seed, 200).elf).chain([echo_elf(8)]).collect()
}
