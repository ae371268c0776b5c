//! The sequential pass, in an executor. The engine only confines it, and carries its text.

use std::ops::ControlFlow;

use anyhow::anyhow;
use contrail_engine::{Findings, Inspection, InspectionError, Site, Statistics};
use contrail_oracle::{Error, OverBudget, Plan};
use contrail_query::{Query, Row, canonical_text};
use serde::{Deserialize, Serialize};

use crate::{local, progress, sandbox::Sandbox, target::Deliver};

/// What `--memory` sets aside, beside the pass, for the code, threads and output of two processes.
const PROGRAMS_BYTES: u64 = 48 << 20;
/// A row may be longer than any finding.
const TEXT_PIECE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct SequentialPass {
    query: Query,
    memory_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Finding {
    /// More of the answer's canonical text.
    Text(Vec<u8>),
    /// So many instructions are done, and the text so far ends with a row.
    Progress(u64),
    OverBudget,
    End,
}

impl Sandbox<'_> {
    pub(crate) async fn run_sequential(
        self,
        query: &Query,
        deliver: Deliver<'_>,
    ) -> anyhow::Result<Statistics> {
        let span = Plan::new(self.recording, query).await?.span();
        let (bar, mut text) = (progress::bar("tracing", Some(span.len())), Vec::new());
        let read = async |mut findings: Findings<SequentialPass>| loop {
            match findings.expect_next().await.map_err(local::explain)? {
                Finding::Text(more) => text.extend(more),
                Finding::Progress(done) => {
                    bar.set_position(done);
                    deliver(&rows_in(&std::mem::take(&mut text))?)?;
                }
                Finding::OverBudget => return Err(local::over_budget(OverBudget)),
                Finding::End => return findings.finish().await.map_err(local::explain),
            }
        };
        let memory_bytes = self.resources.memory_bytes().saturating_sub(PROGRAMS_BYTES);
        self.with_findings(&[SequentialPass { query: query.clone(), memory_bytes }], read).await
    }
}

impl Inspection for SequentialPass {
    const NAME: &str = "run the sequential pass";
    type Finding = Finding;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let (plan, mut reported) = (Plan::new(site.recording, &self.query), Ok(()));
        let mut report = |rows: &[Row], done| {
            let text = canonical_text(rows);
            let pieces = text.as_bytes().chunks(TEXT_PIECE_BYTES);
            let mut findings =
                pieces.map(|it| Finding::Text(it.into())).chain([Finding::Progress(done)]);
            reported = findings.try_for_each(|finding| site.report(&finding));
            if reported.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let outcome = futures::executor::block_on(plan)
            .and_then(|plan| plan.run(self.memory_bytes, &mut report));
        reported?;
        match outcome {
            Ok(()) => site.report(&Finding::End),
            Err(Error::OverBudget(_)) => site.report(&Finding::OverBudget),
            Err(Error::Recording(error)) => Err(error.into()),
            Err(Error::Host(error)) => Err(error.into()),
        }
    }
}

fn rows_in(text: &[u8]) -> anyhow::Result<Vec<Row>> {
    let parse = |line: &str| line.parse().map_err(|_| anyhow!("the pass has sent a malformed row"));
    str::from_utf8(text)?.lines().map(parse).collect()
}
