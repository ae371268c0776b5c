//! Checking some outputs of one run, for all watches that have come to the first of them.
//!
//! The query has every input as a source, and so does not depend on what the watches look for.

use std::ops::ControlFlow;
use std::sync::Arc;

use contrail_api::{Alert, ApiError, SavedRecording, Token};
use contrail_query::{Query, Range, Selector, Term};
use contrail_recording::{Error, Recording};
use contrail_views::{AnswerReader, Flows, LeakSearch, Stop};
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::sync::Semaphore;

use crate::alerts::{ALERTS_MAX, AlertLog};
use crate::{Answer, Host, REQUESTS_AT_ONCE, unavailable};

/// Each takes a core, and as much memory as a view.
static SIFTS_AT_ONCE: Semaphore = Semaphore::const_new(2);

pub(crate) struct Part {
    /// At the length that has the outputs.
    pub(crate) run: SavedRecording,
    pub(crate) outputs: Range,
    /// They have one policy. The query is on the account of the first.
    pub(crate) members: Vec<Member>,
}

#[derive(Clone)]
pub(crate) struct Member {
    pub(crate) log: Arc<AlertLog>,
    pub(crate) search: Arc<LeakSearch>,
    pub(crate) token: Token,
    pub(crate) is_audited: bool,
    /// Why this watch alone could not check the part.
    pub(crate) problem: Option<String>,
}

impl Part {
    /// Afterwards the store has every alert of the members that have no problem and have not ended.
    pub(crate) async fn check(&mut self, host: &dyn Host) -> Result<(), ApiError> {
        let run = &self.run;
        let audit = async |member: &mut Member| {
            match host.audit(&member.log.watch.id, &member.token, run).await {
                Ok(()) => member.is_audited = true,
                Err(error) => member.problem = Some(error.message),
            };
        };
        future::join_all(self.members.iter_mut().filter(|it| !it.is_audited).map(audit)).await;
        let Some(first) = self.members.iter().find(|it| it.is_active()) else { return Ok(()) };
        let sinks = Selector { terms: vec![Term { events: self.outputs, ..Term::EVERYTHING }] };
        let query = Query { sinks, policy: first.log.watch.asked.policy, ..Query::default() };
        let Answer { recording, mut blocks } =
            host.answer(&first.token.user, &self.run.id, query).await?;
        let mut flows = Flows::default();
        while let Some(block) = blocks.try_next().await? {
            if !flows.take(&block).map_err(unavailable)? {
                flows = self.sift(&recording, flows, Stop::Full).await?;
            }
            if !self.members.iter().any(Member::is_active) {
                return Ok(());
            }
        }
        drop(blocks);
        self.sift(&recording, flows, Stop::End).await.map(drop)
    }

    /// Stores the alerts of the whole outputs among the `flows`, and gives the rest back.
    async fn sift(
        &mut self,
        recording: &Recording,
        mut flows: Flows,
        stop: Stop,
    ) -> Result<Flows, ApiError> {
        let (recording, claim) = (recording.clone(), self.run.claim.clone());
        let (mut members, turn) = (self.members.clone(), SIFTS_AT_ONCE.acquire().await);
        let sift = move || {
            let _turn = turn;
            let end = flows.end_of_whole_outputs(&recording, stop)?;
            let find = |members: &[&Member]| find_alerts(&recording, &claim, &flows, end, members);
            let mut active = Vec::from_iter(members.iter_mut().filter(|it| it.is_active()));
            let together = find(&Vec::from_iter(active.iter().map(|it| &**it)));
            // One watch that asks for too much must not hold up the others.
            let alerts = together.unwrap_or_else(|_| {
                let alone = |member: &mut &mut Member| {
                    let found = find(&[member]);
                    found.map_err(|error| member.problem = Some(error.to_string())).ok()
                };
                active.iter_mut().filter_map(alone).flatten().collect()
            });
            flows.drop_before(end);
            Ok::<_, Error>((flows, members, alerts))
        };
        let sifted = tokio::task::spawn_blocking(sift).await.map_err(unavailable)?;
        let (flows, members, alerts) = sifted.map_err(unavailable)?;
        self.members = members;
        let add = async |(log, alert): (Arc<AlertLog>, Alert)| log.add(alert).await;
        let additions = stream::iter(alerts).map(add).buffer_unordered(REQUESTS_AT_ONCE);
        additions.try_collect::<()>().await.map(|()| flows)
    }
}

impl Member {
    pub(crate) fn is_active(&self) -> bool {
        self.problem.is_none() && self.log.room() > 0
    }
}

/// The new ones, as far as each watch has room for them.
fn find_alerts(
    recording: &Recording,
    claim: &str,
    flows: &Flows,
    end: u64,
    members: &[&Member],
) -> Result<Vec<(Arc<AlertLog>, Alert)>, Error> {
    let searches = Vec::from_iter(members.iter().map(|member| &*member.search));
    let mut rooms = Vec::from_iter(members.iter().map(|member| member.log.room()));
    let mut alerts = Vec::new();
    flows.sift(recording, &searches, end, ALERTS_MAX, &mut |place, found| {
        let (log, room) = (&members[place].log, &mut rooms[place]);
        let all = found.leaks.iter().map(|leak| log.of_leak(claim, leak));
        for alert in all.filter(|alert| !log.has(alert)).take(*room) {
            *room -= 1;
            alerts.push((log.clone(), alert));
        }
        Ok(if *room == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(alerts)
}
