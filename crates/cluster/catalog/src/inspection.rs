//! When etcd's members are compared: every ten minutes, after one has come back, and after a damaged read.
//! One node does it for the whole cluster.

use std::time::Duration;

use contrail_etcd::{Compare, CompareOp, Continuity, DISCARD_KEY, KeyValue, TxnOp};
use tokio::time::{Instant, sleep};

use crate::doubts::Doubt;
use crate::{Catalog, Error};

/// Is under a lease that lasts until the next regular inspection is due.
const TURN_KEY: &str = "/contrail/inspections/turn";
const PERIOD: Duration = Duration::from_secs(600);
const TURN_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// Is written as each inspection for a cause begins.
const BEGUN_KEY: &str = "/contrail/inspections/begun";
const CAUSE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Within this time every node has seen the same cause, so that one inspection serves them all.
const GATHERING_TIME: Duration = Duration::from_secs(2);

/// Any change of these calls for an inspection.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Causes {
    damaged_reads: u64,
    last_return: Option<Instant>,
}

impl Catalog {
    /// Never returns.
    pub(crate) async fn keep_inspecting(&self) {
        let regularly = async {
            loop {
                if self.take_turn(TURN_KEY, PERIOD).await.is_ok_and(|is_due| is_due) {
                    self.inspect_when_possible().await;
                }
                sleep(TURN_POLL_INTERVAL).await;
            }
        };
        let for_cause = async {
            let mut served = Causes::default();
            loop {
                sleep(CAUSE_POLL_INTERVAL).await;
                let causes = Causes {
                    damaged_reads: self.etcd.damaged_reads(),
                    last_return: self.trust.continuity.get().and_then(Continuity::last_return),
                };
                if causes != served && self.have_inspected_soon().await.is_ok() {
                    served = causes;
                }
            }
        };
        tokio::join!(regularly, for_cause);
    }

    /// Inspects etcd, unless another node begins to after this call.
    async fn have_inspected_soon(&self) -> Result<(), Error> {
        let begun = self.etcd.get(BEGUN_KEY).await?.as_ref().map_or(0, KeyValue::mod_revision);
        sleep(GATHERING_TIME).await;
        let is_first = Compare::mod_revision(BEGUN_KEY, CompareOp::Equal, begun);
        let own = rand::random::<u64>().to_string();
        self.change([is_first], [TxnOp::put(BEGUN_KEY, &*own, None)]).await?;
        // etcd may have applied one copy of the write, and answered another.
        if self.etcd.get(BEGUN_KEY).await?.is_some_and(|found| found.value() == own.as_bytes()) {
            self.inspect_when_possible().await;
        }
        Ok(())
    }

    async fn inspect_when_possible(&self) {
        while let Err(error) = self.inspect_etcd().await {
            tracing::warn!(%error, "cannot compare the members of etcd now");
            sleep(GATHERING_TIME).await;
        }
    }

    /// Compares the members, and orders a rebuild if they differ or have a damaged value.
    pub async fn inspect_etcd(&self) -> Result<(), Error> {
        let (era, comparison) = (self.etcd.era().await?, self.etcd.compare_members().await?);
        let doubt = match (comparison.differ, comparison.has_damage) {
            (true, _) => Doubt::MembersDiffer,
            (false, true) => Doubt::DamagedValue,
            (false, false) => return Ok(()),
        };
        if self.start_over(doubt, era).await?.is_some() {
            // A member's file stays damaged, though its keys have gone.
            self.change([], [TxnOp::put(DISCARD_KEY, doubt.to_string(), None)]).await?;
        }
        Ok(())
    }
}
