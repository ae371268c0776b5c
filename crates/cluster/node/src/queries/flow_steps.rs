//! The admission of a flow's later steps.
//!
//! Each step is judged by the workers, and charged to its user's share, as a new query is. But its flow has been
//! accepted, so a step that finds no room still runs: in the flow's own place, which holds one step at a time.
//! The workers' refusal then falls on new flows.

use std::sync::{Arc, Mutex, Weak};

use contrail_api::ApiError;
use contrail_engine::{Admission, Failure};

/// A node takes no new flow while this many of its own run a step that the workers have refused.
const OVERFLOWING_FLOWS_MAX: usize = 2;

/// The user of each of a node's flows that is running a refused step.
#[derive(Debug, Default)]
pub(super) struct OverflowingFlows(Mutex<Vec<Weak<str>>>);

/// Starts the steps of one flow.
#[derive(Debug)]
pub(super) struct FlowSteps {
    user: String,
    overflowing: Arc<OverflowingFlows>,
    /// Steps that asked together would be taken for a burst.
    asking: tokio::sync::Mutex<()>,
    own_place: tokio::sync::Mutex<()>,
}

/// A running step. It holds its places until it is dropped.
pub(super) struct Step<'a, Run, Charge> {
    pub(super) run: Run,
    _charge: Option<Charge>,
    _overflow: Option<Arc<str>>,
    _own_place: Option<tokio::sync::MutexGuard<'a, ()>>,
}

impl OverflowingFlows {
    /// Those of the one other user who has most do not count, so that nobody alone keeps others out.
    pub(super) fn leave_room_for(&self, user: &str) -> bool {
        let mut users = Vec::from_iter(self.0.lock().unwrap().iter().filter_map(Weak::upgrade));
        users.sort();
        let others = users.chunk_by(|one, next| one == next).filter(|flows| &*flows[0] != user);
        users.len() - others.map(<[_]>::len).max().unwrap_or(0) < OVERFLOWING_FLOWS_MAX
    }

    fn add(&self, user: &str) -> Arc<str> {
        let (mut users, user) = (self.0.lock().unwrap(), Arc::from(user));
        users.retain(|user| user.strong_count() > 0);
        users.push(Arc::downgrade(&user));
        user
    }
}

impl FlowSteps {
    pub(super) fn new(user: String, overflowing: Arc<OverflowingFlows>) -> FlowSteps {
        let (asking, own_place) = Default::default();
        FlowSteps { user, overflowing, asking, own_place }
    }

    /// `submit` gives the step to the workers, and `charge` enters it in its user's share.
    pub(super) async fn start<Run, Charge>(
        &self,
        submit: impl AsyncFn(Admission) -> Result<Run, Failure>,
        charge: impl AsyncFn(&Run, Admission) -> Result<Charge, ApiError>,
    ) -> Result<Step<'_, Run, Charge>, Failure> {
        let asking = self.asking.lock().await;
        let is_refused_by_workers = match submit(Admission::Ask).await {
            Ok(run) => match charge(&run, Admission::Ask).await {
                Ok(charge) => {
                    return Ok(Step {
                        run,
                        _charge: Some(charge),
                        _overflow: None,
                        _own_place: None,
                    });
                }
                Err(_) => false,
            },
            // Accepted work waits where new work fails, so only its own failure counts.
            Err(failure) => failure == Failure::Busy,
        };
        drop(asking);
        let _own_place = Some(self.own_place.lock().await);
        let _overflow = is_refused_by_workers.then(|| self.overflowing.add(&self.user));
        let run = submit(Admission::Granted).await?;
        // A step does not stop for want of etcd.
        let _charge = charge(&run, Admission::Granted).await.ok();
        Ok(Step { run, _charge, _overflow, _own_place })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::queries::shares::share_is_full;

    /// Has room for so many holders, and takes more only if it must.
    struct Room {
        places: usize,
        holders: Arc<()>,
    }

    impl Room {
        fn new(places: usize) -> Room {
            Room { places, holders: Arc::default() }
        }

        fn held(&self) -> usize {
            Arc::strong_count(&self.holders) - 1
        }

        fn take(&self, admission: Admission) -> Option<Arc<()>> {
            let has_room = admission == Admission::Granted || self.held() < self.places;
            has_room.then(|| self.holders.clone())
        }
    }

    /// `None` if the step would have to wait.
    fn start<'a>(
        flow: &'a FlowSteps,
        workers: &Room,
        share: &Room,
    ) -> Option<Step<'a, Arc<()>, Arc<()>>> {
        let step = flow.start(
            async |admission| workers.take(admission).ok_or(Failure::Busy),
            async |_, admission| share.take(admission).ok_or_else(share_is_full),
        );
        step.now_or_never().map(Result::unwrap)
    }

    #[test]
    fn a_flow_runs_and_is_charged_for_one_step_more_than_there_is_room_for() {
        for [at_workers, in_share] in [[0, 9], [2, 9], [9, 0], [9, 2]] {
            let flow = FlowSteps::new("ann".into(), Arc::default());
            let (workers, share) = (Room::new(at_workers), Room::new(in_share));
            for _wave in 0..2 {
                let steps = Vec::from_iter((0..4).filter_map(|_| start(&flow, &workers, &share)));
                let expected = at_workers.min(in_share) + 1;
                assert_eq!([steps.len(), workers.held(), share.held()], [expected; 3]);
            }
        }
    }

    #[test]
    fn steps_that_the_workers_refuse_keep_new_flows_out_but_one_users_only_that_users() {
        let (node, full, roomy) = (Arc::<OverflowingFlows>::default(), Room::new(0), Room::new(9));
        let flows = ["eve", "eve", "bob", "cy"].map(|it| FlowSteps::new(it.into(), node.clone()));
        let has_room = || ["eve", "ann"].map(|user| node.leave_room_for(user));
        let mut steps = Vec::from_iter(flows.iter().map(|flow| start(flow, &full, &roomy)));
        assert_eq!(has_room(), [false, false]);
        steps.truncate(2);
        assert_eq!(has_room(), [false, true]);
        steps.clear();
        steps.extend(flows.iter().map(|flow| start(flow, &roomy, &full)));
        assert_eq!(has_room(), [true, true]);
    }
}
