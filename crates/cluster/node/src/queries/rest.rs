//! Saves a query's last chances for a time when nodes stay up.
//!
//! After `DEATHS_TO_REST` deaths, each new coordinator *rests*: it holds the query for a while without running it.
//! While nodes keep dying for other reasons, they die during their rests, and those deaths are not counted.
//!
//! Such a death forgives no earlier one. So a guilty query still stops no more than `DEATHS_TO_FAIL`
//! coordinators, even if another guilty query kills the nodes on which it rests.

use std::time::Duration;

use contrail_api::ApiError;
use tokio::time::{Instant, sleep};

use super::Queries;
use super::failures::{DEATHS_TO_FAIL, DEATHS_TO_SUSPECT, FailureHistory, rest_after};
use super::setbacks::PAUSE_MIN;
use super::work::Stop;
use crate::stored::unavailable;

impl Queries {
    /// Any count below `DEATHS_TO_SUSPECT` may be given as 0.
    pub(super) async fn count_deaths(&self, failures: &FailureHistory) -> Result<usize, ApiError> {
        let departed = match failures.lost() {
            few if few.len() < DEATHS_TO_SUSPECT => Vec::new(),
            lost => self.parts.roster.departed(lost).await.map_err(unavailable)?,
        };
        Ok(failures.deaths(|node| !departed.contains(&node)))
    }

    /// Waits for as long as the deaths call for. They are counted again at the end, since a
    /// machine that has just died is still a member.
    pub(super) async fn rest(&self, failures: &FailureHistory) -> Result<(), Stop> {
        let stall_timeout = Duration::from_secs(self.parts.limits.stall_timeout_seconds);
        let began = Instant::now();
        loop {
            let left = match self.count_deaths(failures).await {
                // The next takeover gives the query up.
                Ok(DEATHS_TO_FAIL..) => return Err(Stop::LetGo),
                Ok(deaths) => rest_after(deaths, stall_timeout).saturating_sub(began.elapsed()),
                Err(_) => PAUSE_MIN,
            };
            if left.is_zero() {
                return Ok(());
            }
            sleep(left).await;
        }
    }
}
