//! The tasks of a stream. The graph's steps are the real ones, and any may be the task's last.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use contrail_graph::{
    InMemory, Volume,
    link::{
        Layout,
        stream::{
            Epoch, Follower, FollowerSettings, Namer, Published, Publisher, Tip, prepare_ahead,
        },
    },
};
use contrail_machine::InstructionCount;
use contrail_plans::{
    Grant, Method, OutputKind, Work, WorkError,
    stream::{Beginning, Course, Position, Report, Request, Role, Step, Stretch, Tidying},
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
    publisher: Option<Publisher>,
}

#[derive(Debug)]
enum Unreported {
    Segment(Box<Epoch>),
    Tidy(Box<Tidying>),
}

/// A task's text is the place of its finding in a list, in so few bytes that it is always inline.
#[derive(Clone, Debug)]
pub(super) enum Finding {
    Stretch(Stretch),
    Volume(Volume),
}

/// What one step works with.
struct Site<'a> {
    subject: &'a Subject,
    objects: &'a InMemory,
    settings: FollowerSettings,
    /// No other step has the same.
    prefix: String,
    now: Duration,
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
        };
        let outcome = match role {
            Role::Follow => stream.continue_shift((id, grant), shift, &site, self.random.random()),
            Role::Prepare(span) => replaying(&subject, span.start, |replay| {
                prepare_ahead(replay, span.end, site.settings, &site.prefix, site.objects)
            })
            .map(|epochs| {
                (
                    stream.emit(Finding::Stretch(Stretch { epochs, cpu_time: Duration::ZERO })),
                    span.len(),
                )
            }),
            Role::Merge(job) => (job.run(site.settings.layout, &site.prefix, site.objects))
                .map(|volume| (stream.emit(Finding::Volume(volume)), 0))
                .map_err(WorkError::from),
        };
        let (state, logged) = outcome.unwrap_or_else(|error| (State::Ending(Err(error.0)), 0));
        let logging = self.pace.replay.mul_f64(logged as f64 / subject.instructions() as f64);
        (state, self.draw((self.pace.step + logging) * self.nodes[&id].slowness))
    }
}

impl Stream {
    fn emit(&mut self, finding: Finding) -> State {
        let place = (self.findings.len() as u32).to_le_bytes();
        self.findings.push(finding);
        let kind = OutputKind::Text { length: place.len() as u64 };
        State::Emitting([(kind, Blob::Inline(Bytes::copy_from_slice(&place)))].into())
    }

    /// Returns the task's next state, and how many instructions it has logged.
    fn continue_shift(
        &mut self,
        (id, grant): (NodeId, &Grant),
        shift: Option<Box<Shift>>,
        site: &Site<'_>,
        prefers_publishing: bool,
    ) -> Result<(State, u64), WorkError> {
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
                    && resident.follower.as_ref().is_none_or(|it| it.named_until() == at)
            };
            let resident = self.residents.remove(&(id, grant.executor)).filter(goes_on);
            let resident = Resident { tip, ..resident.unwrap_or_default() };
            let shift =
                Shift { resident, start: at, unreported: VecDeque::new(), is_ending: false };
            return Ok((State::Following(Box::new(shift)), 0));
        };
        let publishes = prefers_publishing
            || shift.is_ending
            || shift.resident.follower.is_none()
            || shift.unreported.len() >= UNREPORTED_MAX;
        let logged = match shift.unreported.pop_front_if(|_| publishes) {
            Some(item) => shift.resident.publish(item, course, site).map(|()| 0)?,
            None if shift.is_ending => {
                self.residents.insert((id, grant.executor), shift.resident);
                return Ok((State::Ending(Ok(())), 0));
            }
            None => shift.take_step(course, site)?,
        };
        Ok((State::Following(shift), logged))
    }
}

impl Shift {
    /// Returns how many instructions it has logged.
    fn take_step(&mut self, course: &mut Course, site: &Site<'_>) -> Result<u64, WorkError> {
        let Shift { resident, start, unreported, is_ending } = self;
        let at = resident.follower.as_ref().map_or(*start, Follower::logged_until);
        let holds_epoch = resident.follower.as_ref().is_some_and(Follower::holds_epoch);
        let step = course.next_step(Position { logged_until: at, holds_epoch }, site.now);
        let mut write = |epoch| unreported.push_back(Unreported::Segment(Box::new(epoch)));
        if matches!(step, None | Some(Step::Take(_)))
            && let Some(follower) = &mut resident.follower
        {
            follower.name_released(&mut write)?;
        }
        match step {
            Some(Step::Log { until, .. }) => {
                let follower = resident.follower(site)?;
                replaying(site.subject, at, |replay| follower.log(replay, until, write))?;
                return Ok(follower.logged_until().0 - at.0);
            }
            Some(Step::Flush) => resident.follower(site)?.release(),
            Some(Step::Take(stored)) => {
                write(resident.follower(site)?.take(stored.load(site.objects)?, 1)?);
            }
            Some(Step::Tidy(tidying)) => unreported.push_back(Unreported::Tidy(tidying)),
            Some(Step::End) => *is_ending = true,
            None => *is_ending = unreported.is_empty(),
        }
        Ok(0)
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

    fn publish(
        &mut self,
        item: Unreported,
        course: &mut Course,
        site: &Site<'_>,
    ) -> Result<(), WorkError> {
        let (layout, objects, prefix) = (site.settings.layout, site.objects, &site.prefix);
        let publisher = match &mut self.publisher {
            Some(publisher) => publisher,
            missing => missing.insert(Publisher::resume(layout, self.tip.clone(), objects)?),
        };
        match item {
            Unreported::Segment(epoch) => {
                let written = layout.write(&epoch, &format!("{prefix}/segment"), objects)?;
                publisher.add(written, &format!("{prefix}/index"), objects)?;
            }
            Unreported::Tidy(tidying) => {
                if let Some(merged) = tidying.merged {
                    publisher.add_merged(&merged.job, merged.volume, objects)?;
                }
                publisher.expire(tidying.kept_from);
            }
        }
        let Published { tip, needless } = publisher.publish(objects)?;
        self.tip = tip.clone();
        let (root, (cpu_time, serial_time)) = (publisher.root().clone(), Default::default());
        course.note_report(Report { tip, root, needless, cpu_time, serial_time }, site.now);
        Ok(())
    }
}
