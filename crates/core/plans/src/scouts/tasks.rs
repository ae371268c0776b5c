//! What the tasks of a query that scouts do. Executors and the simulation both run this code.
//!
//! `contrail_scout` has the method, and `mod.rs` orders the tasks.

use contrail_machine::{InstructionCount, Span};
use contrail_passes::{Pass, stages::Context};
use contrail_scheduler::{Blob, Failure, TaskError};
use contrail_scout::{
    Course, Excerpt, Findings, Order, Outline, Position, Run, Sample, Scout, Survey, Tuning,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Host, Job, Method, OutputKind, WorkError, encode,
    execute::{malformed, open},
    parts::PartWriter,
};

/// Whether scouts can answer a job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Scouting {
    #[default]
    TooWide,
    TooShort,
    /// See [`Course`] for the fields.
    Possible {
        seeds: Vec<Span>,
        mapped: Span,
        tuning: Tuning,
    },
}

/// One task. Its first input is a [`Position`], which is empty before the first crossing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScoutStep {
    /// Makes a note that lists its [`Product`]s, and then a result for each.
    Scout(Order),
    /// Takes the position as far as its other inputs allow, which are so many excerpts and then surveys.
    /// It makes a note of the progress, and carries the new position and its findings.
    Cross { excerpts: usize },
    /// Makes the text from its other inputs, which are the findings of each crossing.
    Conclude,
}

/// What a planner knows of one result of a scout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Product {
    Excerpt(Outline),
    Survey(Span),
}

/// A longer leg than a planner orders would be needed to make more.
pub(crate) const PRODUCTS_MAX: usize = 64;
/// A note travels in messages. A frontier that needs more is dense.
const NOTE_BYTES_MAX: usize = 60 << 10;

impl Job {
    /// `None` unless scouts can answer it. Workers are not sent the recording's `checkpoints`.
    pub fn course(&self, checkpoints: Vec<InstructionCount>) -> Option<Course> {
        let Scouting::Possible { seeds, mapped, tuning } = self.scouting.clone() else {
            return None;
        };
        let (is_forward, span) = (self.method == Method::Forward, self.span());
        Some(Course { is_forward, span, seeds, checkpoints, mapped, tuning })
            .filter(Course::is_sound)
    }
}

/// What an executor keeps from one task to the next.
#[derive(Debug)]
pub struct ScoutKit<R> {
    run: R,
    /// With the tuning that it was made for.
    scout: Option<(Tuning, Scout)>,
}

impl<R: Run> ScoutKit<R> {
    pub fn new(run: R) -> ScoutKit<R> {
        ScoutKit { run, scout: None }
    }

    pub fn execute(
        &mut self,
        job: &Job,
        step: &ScoutStep,
        inputs: &[Blob],
        host: &dyn Host,
    ) -> Result<(), WorkError> {
        let mut course = job.course(self.run.checkpoints()).ok_or_else(malformed)?;
        let pass = if course.is_forward { Pass::Forward } else { Pass::Backward };
        let (seeds, helpers) = (course.seeds_hull(), host.helpers());
        let context = Context { query: &job.query, pass, seeds, is_trail: false, helpers };
        let (position, inputs) = inputs.split_first().ok_or_else(malformed)?;
        let position = match position.is_empty() {
            true => Position::first(&course),
            false => decode(position, host)?,
        };
        match step {
            ScoutStep::Scout(order) => {
                let spare_bytes = host.memory_bytes().saturating_sub(job.layout.guest_bytes);
                course.tuning = course.tuning.within(spare_bytes);
                self.scout(&course, context, order, &position.sample, host)
            }
            ScoutStep::Cross { excerpts } => {
                let (excerpts, surveys) =
                    inputs.split_at_checked(*excerpts).ok_or_else(malformed)?;
                let read = |blob| Excerpt::from_bytes(open(blob, host)?).map_err(WorkError::from);
                let excerpts: Vec<Excerpt> = excerpts.iter().map(read).collect::<Result<_, _>>()?;
                let surveys: Vec<Survey> =
                    surveys.iter().map(|blob| decode(blob, host)).collect::<Result<_, _>>()?;
                let mut rows = Vec::new();
                let mut findings = Findings { rows: &mut rows, parts: Vec::new() };
                let run = &mut self.run;
                let position =
                    position.advance(&course, context, &excerpts, &surveys, run, &mut findings)?;
                let mut pieces = findings.parts;
                pieces.extend(Some(rows).filter(|rows| !rows.is_empty()));
                emit_crossing(position, &pieces, host)
            }
            ScoutStep::Conclude => conclude(&course, inputs, host),
        }
    }

    fn scout(
        &mut self,
        course: &Course,
        context: Context<'_>,
        order: &Order,
        sample: &Sample,
        host: &dyn Host,
    ) -> Result<(), WorkError> {
        let kept = self.scout.take().filter(|(tuning, _)| *tuning == course.tuning);
        let scout = kept.map_or_else(|| Scout::new(&course.tuning), |(_, scout)| Ok(scout))?;
        let (_, scout) = self.scout.insert((course.tuning, scout));
        let made = scout.carry_out(course, context, (order, sample), &mut self.run)?;

        let outlines = made.excerpts.iter().map(|one| Product::Excerpt(one.outline.clone()));
        let surveys = made.surveys.iter().map(|survey| Product::Survey(survey.span));
        let mut products = Vec::from_iter(outlines.chain(surveys).take(PRODUCTS_MAX));
        while encode(&products).len() > NOTE_BYTES_MAX {
            products.pop();
        }
        host.emit(OutputKind::Note, &encode(&products))?;
        for excerpt in made.excerpts.iter().take(products.len()) {
            let mut bytes = Vec::new();
            excerpt.write_to(&mut bytes)?;
            host.emit(OutputKind::Result, &bytes)?;
        }
        for survey in made.surveys.iter().take(products.len().saturating_sub(made.excerpts.len())) {
            host.emit(OutputKind::Result, &encode(survey))?;
        }
        Ok(())
    }
}

/// `pieces` are parts for a merge going backward, and blocks of the answer going forward.
fn emit_crossing(
    mut position: Position,
    pieces: &[Vec<u8>],
    host: &dyn Host,
) -> Result<(), WorkError> {
    if encode(&position.progress).len() > NOTE_BYTES_MAX {
        position.progress.give_up();
    }
    let findings = if pieces.is_empty() { Vec::new() } else { encode(&pieces) };
    host.emit(OutputKind::Note, &encode(&position.progress))?;
    for bytes in [encode(&position), findings] {
        host.emit(OutputKind::Carried { is_empty: bytes.is_empty() }, &bytes)?;
    }
    Ok(())
}

fn conclude(course: &Course, crossings: &[Blob], host: &dyn Host) -> Result<(), WorkError> {
    let mut text = PartWriter::new(host);
    let mut findings = Findings { rows: &mut text, parts: Vec::new() };
    for crossing in crossings {
        let pieces: Vec<Vec<u8>> = decode(crossing, host)?;
        match course.is_forward {
            true => pieces.iter().try_for_each(|rows| findings.rows.write_all(rows))?,
            false => findings.parts.extend(pieces),
        }
    }
    findings.finish()?;
    Ok(text.emit()?)
}

fn decode<T: DeserializeOwned>(blob: &Blob, host: &dyn Host) -> Result<T, WorkError> {
    postcard::from_bytes(&open(blob, host)?).map_err(|_| malformed())
}

impl From<contrail_scout::Error> for WorkError {
    fn from(error: contrail_scout::Error) -> WorkError {
        use contrail_scout::Error;
        match error {
            Error::Run(error) => match error.downcast::<Failure>() {
                Ok(failure) => (*failure).into(),
                Err(other) => Failure::Recording(other.to_string()).into(),
            },
            Error::Pass(error) => error.into(),
            Error::Host(_) => TaskError::OutOfMemory.into(),
            Error::EventTooLarge(_) => Failure::OverBudget(error.to_string()).into(),
            Error::HiddenWrite { .. } => Failure::Recording(error.to_string()).into(),
            Error::WrongExcerpt => Failure::Crashed(error.to_string()).into(),
        }
    }
}
