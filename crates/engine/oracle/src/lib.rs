//! The sequential taint pass of `docs/spec/machine.md`, section 2: the oracle.
//!
//! It shares the machine with the engine and nothing else: no rule, no set type, and not even the
//! test of whether a byte is selected. `rules` is the specification's table; `sets` and `shadow`
//! only hold what the rules compute.

mod pass;
mod replay;
mod rules;
mod sets;
mod shadow;

use contrail_query::{Query, Row};

pub use pass::{OverBudget, Pass};
pub use replay::{Error, Plan};

/// The whole answer for a run that `run` shows to the pass. For runs of a test's size.
pub fn rows(query: &Query, run: impl FnOnce(&mut Pass<'_>)) -> Vec<Row> {
    let mut rows = Vec::new();
    let mut keep = |row| {
        rows.push(row);
        std::ops::ControlFlow::Continue(())
    };
    let mut pass = Pass::new(query, u64::MAX, &mut keep);
    run(&mut pass);
    pass.finish().expect("a test's run fits in the largest budget");
    rows
}
