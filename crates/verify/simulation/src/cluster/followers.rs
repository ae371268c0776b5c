//! The tasks of a stream. The graph's steps are the real ones, and any may be the task's last.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use contrail_graph::{
    InMemory, Volume,
    link::{
        Layout,
        stream::{
            Follower, FollowerSettings, Indexed, Lookahead, Namer, Prepared, Published, Publisher,
            Tip,
        },
    },
};
use contrail_machine::InstructionCount;
use contrail_plans::{
    Grant, Method, OutputKind, Work, WorkError,
    stream::{Beginning, Course, Position, Report, Request, Role, Step, Tidying},
};
use contrail_scheduler::{Blob, Failure, NodeId};
use rand::Rng;

use super::{
    Cluster,
    streams::{Front, Stream},
    tasks::State,
};
use crate::{Subject, disk::replaying};

/// A follower's task that has begun.
#[derive(Debug)]
pub(super) struct Shift {
    resident: Resident,
    start: InstructionCount,
    /// As in the engine, these wait for the publishing thread.
    unreported: VecDeque<Unreported>,
    is_ending: bool,
}

/// What a follower's task leaves in its executor.
#[derive(Debug, Default)]
pub(super) struct Resident {
    tip: Tip,
    follower: Option<Follower>,
    lookahead: Lookahead,
    publisher: Option<Publisher>,
}

#[derive(Debug)]
enum Unreported {
    Epoch(Prepared),
    Index(Indexed),
    Tidy(Box<Tidying>),
}

/// What one step works with.
struct Site<'a> {
    subject: &'a Subject,
    objects: &'a InMemory,
    settings: FollowerSettings,
    /// No other step has the same.
    prefix: String,
    now: Duration,
    idle_cores: u32,
    /// For logging, on one thread.
    seconds_per_instruction: f64,
    plain_speedup: f64,
}

const UNREPORTED_MAX: usize = 4;

impl Cluster {
    /// Does the next step of a stream's task. Returns its next state, and how long that lasts.
    pub(super) fn continue_following(
        &mut self,
        id: NodeId,
        grant: &Grant,
        shift: Option<Box<Shift>>,
    ) -> (State, Duration) {
        if let Some(error) =
            self.injected_failure(id, grant, self.network.weather.task_failure / 16.0)
        {
            return (State::Ending(Err(error)), Duration::ZERO);
        }
        let (Work::Follow { request, .. }, Method::Follow { requests, .. }) =
            (&grant.task.work, &grant.job.method)
        else {
            unreachable!("it is a stream's task")
        };
        let Request { folder, logger_bytes, role } = Request::decode(&requests[*request]);
        let idle_cores = self.nodes[&id].peer.idle_cores();
        let stream = self.stream.as_mut().expect("limit: nobody has asked for a stream");
        let (subject, series) = (stream.question.subject.clone(), stream.question.job.series);
        let site = Site {
            subject: &subject,
            objects: &self.graphs.entry(series).or_default().objects,
            settings: FollowerSettings {
                policy: series.policy,
                layout: Layout::default(),
                logger_bytes,
            },
            prefix: format!("{folder}/{}", self.scheduled),
            now: self.now,
            idle_cores,
            seconds_per_instruction: self.pace.replay.as_secs_f64() / subject.instructions() as f64,
            plain_speedup: self.pace.plain_speedup,
        };
        let outcome = match role {
            Role::Follow => stream.continue_shift((id, grant), shift, &site, self.random.random()),
            Role::Merge(job) => (job.run(site.settings.layout, &site.prefix, site.objects))
                .map(|volume| (stream.emit(volume), 0.0))
                .map_err(WorkError::from),
        };
        let (state, logged) = outcome.unwrap_or_else(|error| (State::Ending(Err(error.0)), 0.0));
        let logging = self.pace.replay.mul_f64(logged / subject.instructions() as f64);
        (state, self.draw((self.pace.step + logging) * self.nodes[&id].slowness))
    }
}

impl Stream {
    /// A merge's text is the place of its volume in a list, in so few bytes that it is always inline.
    fn emit(&mut self, finding: Volume) -> State {
        let place = (self.findings.len() as u32).to_le_bytes();
        self.findings.push(finding);
        let kind = OutputKind::Text { length: place.len() as u64 };
        State::Emitting([(kind, Blob::Inline(Bytes::copy_from_slice(&place)))].into())
    }

    /// Returns the task's next state, and how many instructions one thread would log in that time.
    fn continue_shift(
        &mut self,
        (id, grant): (NodeId, &Grant),
        shift: Option<Box<Shift>>,
        site: &Site<'_>,
        prefers_publishing: bool,
    ) -> Result<(State, f64), WorkError> {
        let is_elsewhere =
            |(&node, front): (&NodeId, &Front)| node != id && front.following == Some(grant.job_id);
        assert!(!self.fronts.iter().any(is_elsewhere), "limit: a shift has left its stream's node");
        let front = self.fronts.get_mut(&id).filter(|front| front.following == Some(grant.job_id));
        let course =
            &mut front.ok_or(Failure::Unavailable("the stream is not here".into()))?.course;
        let Some(mut shift) = shift else {
            let Beginning { tip, at } = course.begin_task(site.now);
            let goes_on = |resident: &Resident| {
                resident.tip == tip
                    && resident.follower.as_ref().is_none_or(|it| it.naming().at() == at)
            };
            let resident = self.residents.remove(&(id, grant.executor)).filter(goes_on);
            let resident = Resident { tip, ..resident.unwrap_or_default() };
            let shift =
                Shift { resident, start: at, unreported: VecDeque::new(), is_ending: false };
            return Ok((State::Following(Box::new(shift)), 0.0));
        };
        let publishes = prefers_publishing
            || shift.is_ending
            || shift.resident.follower.is_none()
            || shift.unreported.len() >= UNREPORTED_MAX;
        let logged = match shift.unreported.pop_front_if(|_| publishes) {
            Some(item) => shift.publish(item, course, site).map(|()| 0.0)?,
            None if shift.is_ending => {
                self.residents.insert((id, grant.executor), shift.resident);
                return Ok((State::Ending(Ok(())), 0.0));
            }
            None => shift.take_step(course, site)?,
        };
        Ok((State::Following(shift), logged))
    }
}

impl Shift {
    /// Returns how many instructions one thread would log in that time.
    fn take_step(&mut self, course: &mut Course, site: &Site<'_>) -> Result<f64, WorkError> {
        let Shift { resident, start, unreported, is_ending } = self;
        let at = resident.follower.as_ref().map_or(*start, Follower::logged_until);
        let position = Position {
            logged_until: at,
            holds_epoch: resident.lookahead.holds_epoch(),
            seconds_per_instruction: resident
                .follower
                .as_ref()
                .and(Some(site.seconds_per_instruction)),
        };
        let (mut released, mut logged) = (Vec::new(), 0.0);
        match course.next_step(position, site.idle_cores, site.now) {
            Some(Step::Log { until, pieces, .. }) => {
                let (follower, mut epochs) = (resident.follower(site)?, Vec::new());
                replaying(site.subject, at, |replay| {
                    follower.log(replay, until, pieces as usize, |epoch| epochs.push(epoch))
                })?;
                // The last piece begins once the others have been replayed plainly.
                let (all, last) = (follower.logged_until().0 - at.0, &epochs[epochs.len() - 1]);
                let last = last.span().len().max(all.div_ceil(pieces.into()));
                logged = last as f64 + (all - last) as f64 / site.plain_speedup;
                released
                    .extend(epochs.into_iter().filter_map(|it| resident.lookahead.push(it.seal())));
            }
            Some(Step::Flush) => released.extend(resident.lookahead.release()),
            Some(Step::Tidy(tidying)) => unreported.push_back(Unreported::Tidy(tidying)),
            Some(Step::End) => *is_ending = true,
            None => *is_ending = unreported.is_empty(),
        }
        for epoch in released {
            unreported.push_back(Unreported::Epoch(epoch.prepare(&site.settings.layout)?));
        }
        Ok(logged)
    }

    fn publish(
        &mut self,
        item: Unreported,
        course: &mut Course,
        site: &Site<'_>,
    ) -> Result<(), WorkError> {
        let (layout, objects, prefix) = (site.settings.layout, site.objects, &site.prefix);
        let Resident { tip, follower, publisher, .. } = &mut self.resident;
        let publisher = match publisher {
            Some(publisher) => publisher,
            missing => missing.insert(Publisher::resume(tip.clone(), objects)?),
        };
        match item {
            Unreported::Epoch(prepared) => {
                let naming = follower.as_ref().expect("it has come from there").naming();
                let epoch = naming.name(prepared, 1)?;
                publisher.add(layout.write(&epoch, &format!("{prefix}/segment"), objects)?)?;
            }
            Unreported::Index(indexed) => publisher.add_indexed(indexed, objects)?,
            Unreported::Tidy(tidying) => {
                if let Some(merged) = tidying.merged {
                    publisher.add_merged(&merged.job, merged.volume, objects)?;
                }
                publisher.expire(tidying.kept_from);
            }
        }
        if !self.is_ending
            && let Some(job) = publisher.begin_index(UNREPORTED_MAX)
        {
            let indexed = job.run(layout, 1, &format!("{prefix}/index"), objects)?;
            self.unreported.push_back(Unreported::Index(indexed));
        }
        let Published { tip: next, needless } = publisher.publish(objects)?;
        *tip = next.clone();
        let (root, unindexed) = (publisher.root().clone(), publisher.unindexed());
        let (cpu_time, serial_time) = Default::default();
        let withholds_objects = publisher.withholds_objects();
        let report = Report {
            tip: next,
            root,
            unindexed,
            needless,
            withholds_objects,
            cpu_time,
            serial_time,
        };
        course.note_report(report, site.now);
        Ok(())
    }
}

impl Resident {
    fn follower(&mut self, site: &Site<'_>) -> Result<&mut Follower, WorkError> {
        let follower = match self.follower.take() {
            Some(follower) => follower,
            None => {
                Follower::new(Namer::resume(&self.tip, site.objects, usize::MAX)?, site.settings)
            }
        };
        Ok(self.follower.insert(follower))
    }
}
