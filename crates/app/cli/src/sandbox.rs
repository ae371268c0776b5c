//! The replays that commands need besides their queries.
//!
//! A recording may be a stranger's, and this process can read the user's token. So these run in
//! executors, as a node's do.

use std::path::Path;

use anyhow::Context;
use contrail_api::{Code, Crash, Variable};
use contrail_engine::{
    Admission, Config, Engine, Findings, Inspection, InspectionError, Inspector, Site, Statistics,
};
use contrail_machine::{Address, InstructionCount, Span, Time};
use contrail_node::{FindCrash, ListDecisions, LookUpCode, ReadVariable};
use contrail_query::Policy;
use contrail_recording::{Check, ChunkHash, Recording};
use serde::{Deserialize, Serialize};

use crate::{
    exit::bad_input,
    local::{self, Resources},
    pair_file::PairFile,
    sequential::SequentialPass,
    words,
};

pub(crate) const INSPECTORS: &[Inspector] = &[
    Inspector::of::<Verify>(),
    Inspector::of::<Remake>(),
    Inspector::of::<Replay>(),
    Inspector::of::<SequentialPass>(),
];

#[derive(Clone, Copy)]
pub(crate) struct Sandbox<'a> {
    pub(crate) recording: &'a Recording,
    pub(crate) resources: &'a Resources,
}

/// Its one finding says that the check has passed, and how many instructions it replayed.
#[derive(Serialize, Deserialize)]
struct Verify(Check);

impl Inspection for Verify {
    const NAME: &str = "verify a recording";
    type Finding = u64;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        site.recording.run_check(self.0)?;
        site.report(&self.0.instructions())
    }
}

/// Replays the span plainly. It has no findings.
#[derive(Serialize, Deserialize)]
struct Replay(Span);

impl Inspection for Replay {
    const NAME: &str = "replay";
    type Finding = ();

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        Ok(site.replay_to(self.0.start)?.run_plainly(self.0.end, &mut ())?)
    }
}

/// Its findings are the two halves of a chunk, which may be too large for one. Both are empty if no
/// replay can make it.
#[derive(Serialize, Deserialize)]
struct Remake(ChunkHash);

impl Inspection for Remake {
    const NAME: &str = "make a chunk again";
    type Finding = Vec<u8>;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let mut first = site.recording.remake_chunk(self.0)?.unwrap_or_default();
        let second = first.split_off(first.len() / 2);
        [first, second].iter().try_for_each(|half| site.report(half))
    }
}

/// Makes the checkpoints again that are missing from a recording's folder.
pub(crate) async fn restore_checkpoints(
    folder: &Path,
    resources: &Resources,
) -> anyhow::Result<()> {
    let remake = async |recording: &Recording, hash| {
        let mut stored = Vec::new();
        let take = |half: Vec<u8>| {
            stored.extend(half);
            Ok(())
        };
        Sandbox { recording, resources }.inspect(&[Remake(hash)], 2, take).await?;
        anyhow::Ok(Some(stored).filter(|stored| !stored.is_empty()))
    };
    let failed = || format!("cannot recompute the missing checkpoints of {}", folder.display());
    let count = contrail_spool::restore_checkpoints(folder, remake).await.with_context(failed)?;
    if count > 0 {
        say!(
            "Repaired the recording by recomputing {} of checkpoints.",
            words::counted(count, "missing chunk")
        );
    }
    Ok(())
}

impl Sandbox<'_> {
    /// `None` unless the run ended in a fault.
    pub(crate) async fn crash(self) -> anyhow::Result<Option<Crash>> {
        match contrail_views::fault_of(self.recording) {
            Some(_) => Ok(self.inspect_once(FindCrash).await?.0),
            None => Ok(None),
        }
    }

    pub(crate) async fn variable(self, name: &str, time: Option<Time>) -> anyhow::Result<Variable> {
        let found = self.inspect_once(ReadVariable { name: name.into(), time }).await?.0;
        found.map_err(|problem| bad_input(anyhow::Error::msg(problem)))
    }

    /// When and where each decision of `span` was made, in order.
    pub(crate) async fn decisions(
        self,
        span: Span,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<(InstructionCount, Address)>> + use<>>
    {
        let (inspection, mut file) = (ListDecisions(span), PairFile::default());
        let batches = inspection.batches(self.recording);
        self.inspect(&[inspection], batches, |batch| {
            batch.iter().try_for_each(|(moment, pc)| file.push([moment.0, pc.0.into()]))
        })
        .await?;
        let decision = |[moment, pc]: [u64; 2]| (InstructionCount(moment), Address(pc as u32));
        Ok(file.read()?.map(move |pair| pair.map(decision)))
    }

    /// What the guest's debug information says of each place.
    pub(crate) async fn codes(self, places: Vec<Address>) -> anyhow::Result<Vec<(Address, Code)>> {
        Ok(self.inspect_once(LookUpCode(places)).await?.0)
    }

    /// Proves the whole recording sound. `progress` is told of each further count of instructions.
    pub(crate) async fn verify(self, progress: impl Fn(u64)) -> anyhow::Result<()> {
        let checks = self.recording.checks(self.resources.cores());
        let checks: Vec<_> = checks.into_iter().map(Verify).collect();
        self.inspect(&checks, checks.len() as u64, |instructions| {
            progress(instructions);
            Ok(())
        })
        .await
    }

    pub(crate) async fn replay(self, span: Span) -> anyhow::Result<Statistics> {
        self.with_findings(&[Replay(span)], async |findings| {
            findings.finish().await.map_err(local::explain)
        })
        .await
    }

    async fn inspect_once<I: Inspection>(self, inspection: I) -> anyhow::Result<I::Finding> {
        let mut only = None;
        self.inspect(&[inspection], 1, |finding| {
            only = Some(finding);
            Ok(())
        })
        .await?;
        Ok(only.expect("one finding was taken"))
    }

    async fn inspect<I: Inspection>(
        self,
        inspections: &[I],
        findings: u64,
        mut take: impl FnMut(I::Finding) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let read = async |mut run: Findings<I>| {
            for _ in 0..findings {
                take(run.expect_next().await.map_err(local::explain)?)?;
            }
            Ok(())
        };
        self.with_findings(inspections, read).await.map(drop)
    }

    /// The engine has ended when this returns, so that a query can have its memory.
    pub(crate) async fn with_findings<I: Inspection>(
        self,
        inspections: &[I],
        read: impl AsyncFnOnce(Findings<I>) -> anyhow::Result<()>,
    ) -> anyhow::Result<Statistics> {
        let config = Config { cache: None, ..self.resources.config()? };
        let engine = Engine::local(config, self.recording.clone(), None)?;
        let work = async {
            // None of these uses summaries, so any policy serves.
            let run =
                engine.inspect(self.recording.id(), Policy::Table, inspections, Admission::Ask);
            read(run.await.map_err(local::explain)?).await
        };
        let outcome = work.await.map(|()| engine.statistics());
        engine.shut_down().await;
        outcome
    }
}
