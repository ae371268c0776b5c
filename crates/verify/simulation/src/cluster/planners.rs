//! The thread of a node's series planners. Its steps take simulated time by the work that they count, and never by a
//! real clock, so a seed still determines a run.

use std::time::Duration;

use contrail_plans::make_plan;
use contrail_scheduler::{Effect, Limits, Message, NodeId, SeriesPlanners, Step};

use super::{Cluster, Event};

#[derive(Debug)]
pub(super) struct PlannerThread {
    planners: SeriesPlanners,
    /// What has come during the step that is under way.
    inbox: Vec<News>,
    is_busy: bool,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most news is a message")]
pub(super) enum News {
    Message(NodeId, Message),
    Suspect(NodeId),
    Tick,
}

impl PlannerThread {
    pub(super) fn new(id: NodeId, limits: Limits) -> PlannerThread {
        let planners = SeriesPlanners::new(id, limits, make_plan);
        PlannerThread { planners, inbox: Vec::new(), is_busy: false }
    }

    fn step(&mut self) -> Step {
        // As in the engine, the ticks that fall into one step count as one.
        let mut is_tick_due = false;
        for news in self.inbox.drain(..) {
            match news {
                News::Message(from, message) => self.planners.receive(from, message),
                News::Suspect(node) => self.planners.suspect(node),
                News::Tick => is_tick_due = true,
            }
        }
        if is_tick_due {
            self.planners.tick();
        }
        self.planners.step()
    }
}

impl Cluster {
    pub(super) fn tell_planners(&mut self, id: NodeId, news: News) {
        if let Some(node) = self.nodes.get_mut(&id) {
            node.planner_thread.inbox.push(news);
            if !node.planner_thread.is_busy {
                self.begin_step(id);
            }
        }
    }

    pub(super) fn end_step(&mut self, id: NodeId, effects: Vec<Effect>, is_unfinished: bool) {
        self.perform_all(id, effects);
        if let Some(node) = self.nodes.get_mut(&id) {
            node.planner_thread.is_busy = false;
            if is_unfinished || !node.planner_thread.inbox.is_empty() {
                self.begin_step(id);
            }
        }
    }

    fn begin_step(&mut self, id: NodeId) {
        let (is_checked, thread) = (self.is_check_due(), &mut self.node(id).planner_thread);
        let Step { effects, work, is_unfinished } = thread.step();
        if is_checked {
            thread.planners.check_invariants();
        }
        let time = self.pace.planning * work as u32;
        if time == Duration::ZERO && !is_unfinished {
            return self.perform_all(id, effects);
        }
        self.node(id).planner_thread.is_busy = true;
        self.tally.time("a planner's step", time);
        self.schedule(time, id, Event::Planned { effects, is_unfinished });
    }
}
