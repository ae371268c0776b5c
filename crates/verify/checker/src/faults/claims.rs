//! Rare orders of events that put a claim, its hold or its readers at risk.

use std::process::Stdio;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::detour::Detour;
use super::{Mishap, Nemesis};
use crate::history::Change;
use crate::lab::{self, Role};
use crate::load::{Keeper, SETTLE_LIMIT};

/// How many copies of one recording a user may have. Runs that only begin alike are no copies.
const COPIES_MAX: usize = 16;
/// A rebuild takes long enough over these to be interrupted.
const LENGTHS_OF_A_LONG_RUN: usize = 100;
/// No command sends this many pieces.
const PIECES_MAX: usize = 100;

impl Nemesis<'_> {
    pub(super) fn endanger_claims(&mut self, mishap: Mishap) -> Result<()> {
        let keeper = self.keeper.expect("a campaign with a mishap has a keeper");
        self.begin();
        match mishap {
            Mishap::AlikeRuns => block_on(delete_a_false_start(keeper)),
            Mishap::LateRequests => block_on(self.delay_requests(keeper)),
            Mishap::EtcdRollback => self.change_claims_across_a_rollback(keeper),
            Mishap::InterruptedRebuild => self.interrupt_a_rebuild(keeper),
        }?;
        block_on(keeper.inspect_all())
    }

    /// Each change is held up at one node, so that the program repeats it at another. It arrives
    /// after the next change has undone it.
    async fn delay_requests(&self, keeper: &Keeper) -> Result<()> {
        for (late, undoing) in [
            (Change::Delete, Change::Save),
            (Change::Release, Change::Hold),
            (share("early"), share("late")),
        ] {
            let claim = keeper.new_claim("late").await?;
            keeper.make(&claim, undoing.clone()).await?;
            for pieces_to_pass in 0..PIECES_MAX {
                let detour = Detour::start(self.lab, keeper.nodes(), pieces_to_pass)?;
                keeper.attempt(&claim, &claim, late.clone(), &detour.nodes).await?;
                keeper.make(&claim, undoing.clone()).await?;
                if !detour.deliver().await {
                    break;
                }
                keeper.inspect(&claim).await?;
                // This repeat changes nothing, unless there was harm to make good.
                keeper.make(&claim, undoing.clone()).await?;
            }
        }
        Ok(())
    }

    /// The user goes on at once, before a rebuild has brought back what etcd has forgotten.
    fn change_claims_across_a_rollback(&self, keeper: &Keeper) -> Result<()> {
        let label = |key: &str| Change::Label { key: key.into(), value: "set".into() };
        let pairs = [
            (Change::Hold, label("after")),
            (Change::Hold, Change::Delete),
            (share("before"), Change::Hold),
            (label("before"), share("after")),
        ];
        let claims = pairs.iter().map(|_| block_on(keeper.new_claim("rolled-back")));
        let claims = claims.collect::<Result<Vec<_>>>()?;
        let mut run = block_on(keeper.begin_run("rolled-back"))?;
        self.forget_in_etcd(async {
            for (claim, (before, _)) in claims.iter().zip(&pairs) {
                keeper.make(claim, before.clone()).await?;
            }
            run.grow(3).await?;
            keeper.keep(run);
            Ok(())
        })?;
        for (claim, (_, after)) in claims.iter().zip(pairs) {
            block_on(keeper.attempt(claim, claim, after, keeper.nodes()))?;
        }
        self.lab.rebuild_catalog()
    }

    /// One forgotten run is uploaded again first. The rebuild is interrupted as soon as the other is known.
    fn interrupt_a_rebuild(&self, keeper: &Keeper) -> Result<()> {
        let record = async |lengths| {
            let mut run = keeper.begin_run("forgotten").await?;
            run.grow(lengths).await?;
            run.end().await?;
            let last = run.lengths.last().cloned().unwrap_or_default();
            let claim = keeper.keep(run);
            keeper.make(&claim, Change::Hold).await?;
            keeper.download(&claim).await?;
            anyhow::Ok((claim, last))
        };
        let ((missed, _), (_, last)) = self.forget_in_etcd(async {
            Ok((record(3).await?, record(LENGTHS_OF_A_LONG_RUN).await?))
        })?;
        block_on(keeper.make(&missed, Change::Save))?;
        let mut rebuild = self.lab.rebuild_command().stdout(Stdio::null()).spawn()?;
        let watching = async { while !keeper.finds(&last).await {} };
        let is_found = block_on(async { timeout(SETTLE_LIMIT, watching).await.is_ok() });
        lab::signal(&[Pid::from_child(&rebuild)], Signal::INT);
        rebuild.wait()?;
        ensure!(is_found, "a rebuild does not enter the recording {last}");
        self.lab.rebuild_catalog()
    }

    /// Afterwards all members of etcd have disks from before `work`. The nodes are started again,
    /// so that only the store can tell them.
    fn forget_in_etcd<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let members = self.lab.with_role(Role::Etcd);
        members.iter().try_for_each(|member| self.snapshot(member))?;
        self.lab.heal()?;
        let outcome = block_on(work)?;
        self.lab.kill(&[&members[..], &self.lab.with_role(Role::Node)].concat())?;
        self.lab.roll_etcd_back()?;
        self.lab.heal()?;
        Ok(outcome)
    }
}

/// The false start is called by its only ID, which is also the first length of every other run.
/// That may be refused, but must not reach the others.
async fn delete_a_false_start(keeper: &Keeper) -> Result<()> {
    record_alike(keeper, 2).await?;
    let false_start = keeper.begin_run("false-start").await?;
    let (claim, id) = (false_start.claim.clone(), false_start.lengths[0].clone());
    drop(false_start);
    for change in [share("stranger"), Change::Delete] {
        keeper.attempt(&claim, &id, change, keeper.nodes()).await?;
        keeper.inspect_all().await?;
    }
    keeper.attempt(&claim, &claim, Change::Delete, keeper.nodes()).await?;
    record_alike(keeper, COPIES_MAX).await
}

async fn record_alike(keeper: &Keeper, runs: usize) -> Result<()> {
    for _ in 0..runs {
        let mut run = keeper.begin_run("alike").await?;
        run.grow(1).await?;
        keeper.make(&keeper.keep(run), share("friend")).await?;
    }
    Ok(())
}

fn share(user: &str) -> Change {
    Change::Share { reader: format!("user:{user}") }
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    Handle::current().block_on(work)
}
