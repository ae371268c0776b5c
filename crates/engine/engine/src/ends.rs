//! Gathers a query's ends from whatever its jobs give.
//!
//! The ends are two unions, so nothing is lost if a job repeats what an earlier one gave. Each job may
//! therefore give its share in the form that is cheapest for it.

use contrail_plans::{Job, Method};
use contrail_query::{
    Members, Range,
    sets::{Block, End, EndsWriter, Rows},
};
use contrail_scheduler::Failure;

/// The ends of one query may take one part in this many of the node's memory, and always so many bytes.
const MEMORY_DIVISOR: u64 = 16;
const BYTES_MIN: u64 = 64 << 20;

#[derive(Debug)]
pub(crate) struct Ends {
    /// By [`End`].
    found: [Members; 2],
    bytes_max: u64,
    given: Given,
    /// Once all are found.
    writer: Option<EndsWriter>,
}

/// What the rows of the current job are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Given {
    /// Those of the whole answer.
    Rows,
    /// Those of a pass whose seeds all had one name, so that only its other end means anything.
    Only(End),
    Ends,
}

impl Ends {
    pub(crate) fn new(node_bytes: u64) -> Ends {
        let bytes_max = BYTES_MIN.max(node_bytes / MEMORY_DIVISOR);
        Ends { found: Default::default(), bytes_max, given: Given::Rows, writer: None }
    }

    /// The next blocks are from this job.
    pub(crate) fn expect(&mut self, job: &Job) {
        self.given = match job.method {
            _ if !job.query.ends => Given::Rows,
            Method::Backward => Given::Only(End::Sources),
            Method::Forward => Given::Only(End::Sinks),
            _ => Given::Ends,
        };
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.found.iter().all(Members::is_empty)
    }

    pub(crate) fn add(&mut self, block: &Block) -> Result<(), Failure> {
        let rows = Rows::unpack(block).map_err(|error| Failure::Crashed(error.to_string()))?;
        let (Ends { found, bytes_max, given, .. }, mut fits) = (self, true);
        let mut add = |end: End, runs: &[Range]| {
            for &run in runs {
                let held: usize = found.iter().map(Members::memory_bytes).sum();
                fits &= held as u64 + Members::bytes_for(run) <= *bytes_max;
                if fits {
                    found[end as usize].add(run);
                }
            }
        };
        match *given {
            Given::Rows => rows.visit_ends(add),
            Given::Only(only) => {
                rows.visit_ends(|end, runs| add(end, if end == only { runs } else { &[] }))
            }
            Given::Ends => rows.visit_as_ends(add),
        }
        let advice = "its ends do not fit in memory; ask at the grain of events, or about fewer";
        fits.then_some(()).ok_or_else(|| Failure::OverBudget(advice.into()))
    }

    /// As [`EndsWriter::next_blocks`]. Nothing may be added afterwards.
    pub(crate) fn next_blocks(&mut self) -> Option<Vec<u8>> {
        let found = &mut self.found;
        self.writer.get_or_insert_with(|| EndsWriter::new(0, std::mem::take(found))).next_blocks()
    }
}
