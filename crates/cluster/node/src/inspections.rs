//! The parts of views that run a guest or read its debug information, and therefore run in executors.

use std::iter::Peekable;
use std::sync::Arc;

use contrail_api::{ApiError, Code, Crash, ErrorCode, Rerun, Variable};
use contrail_engine::{
    Admission, AsJson, Failure, Findings, Inspection, InspectionError, Inspector, Site,
};
use contrail_machine::{
    Address, Instruction, InstructionCount, Observer, Op, Program, Register, Span, Time,
};
use contrail_query::Policy;
use contrail_recording::{Recording, RecordingId};
use contrail_rerun::Changes;
use contrail_views::VariableError;
use serde::{Deserialize, Serialize};

use crate::interest::Interest;
use crate::service::{Service, unless_deleted};

/// A server's executors must know these, and those of explanations.
pub const INSPECTORS: &[Inspector] = &[
    Inspector::of::<FindCrash>(),
    Inspector::of::<ReadVariable>(),
    Inspector::of::<ListDecisions>(),
    Inspector::of::<LookUpCode>(),
    Inspector::of::<RunAgain>(),
];

#[derive(Debug, Serialize, Deserialize)]
pub struct FindCrash;

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadVariable {
    pub name: String,
    pub time: Option<Time>,
}

/// Finds when and where each decision of a span was made, in batches.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListDecisions(pub Span);

/// Finds the function, the line and its text for each of some instructions.
#[derive(Debug, Serialize, Deserialize)]
pub struct LookUpCode(pub Vec<Address>);

/// Compares a rerun with the recording, and keeps nothing of it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunAgain(pub(crate) Changes);

/// The front's end of [`ListDecisions`].
pub(crate) struct DecisionSites {
    batches: Findings<ListDecisions>,
    batch: Peekable<std::vec::IntoIter<(InstructionCount, Address)>>,
}

struct DecisionLog {
    program: Arc<Program>,
    now: InstructionCount,
    decisions: Vec<(InstructionCount, Address)>,
}

/// A batch of decisions then takes at most 4 MiB.
const INSTRUCTIONS_PER_BATCH: u64 = 1 << 18;
/// No view follows taint, so this only decides which nodes stand by in case this one is sick.
const POLICY: Policy = Policy::Table;

impl Inspection for FindCrash {
    const NAME: &str = "find a crash";
    type Finding = AsJson<Option<Crash>>;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        site.report(&AsJson(contrail_views::crash(site.recording)?))
    }
}

impl Inspection for ReadVariable {
    const NAME: &str = "read a variable";
    /// The error says what is wrong with the name.
    type Finding = AsJson<Result<Variable, String>>;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        match contrail_views::variable(site.recording, &self.name, self.time) {
            Err(VariableError::Recording(error)) => Err(error.into()),
            found => site.report(&AsJson(found.map_err(|error| error.to_string()))),
        }
    }
}

impl Inspection for RunAgain {
    const NAME: &str = "run again";
    /// The error says what is wrong with the changes.
    type Finding = AsJson<Result<Rerun, String>>;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        match contrail_rerun::rerun(site.recording, &self.0, None, &mut drop) {
            Err(contrail_rerun::Error::Recording(error)) => Err(error.into()),
            found => site.report(&AsJson(found.map_err(|error| error.to_string()))),
        }
    }
}

impl Inspection for LookUpCode {
    const NAME: &str = "look up code";
    type Finding = AsJson<Vec<(Address, Code)>>;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        site.report(&AsJson(contrail_views::look_up_code(site.recording, &self.0)))
    }
}

impl Inspection for ListDecisions {
    const NAME: &str = "list decisions";
    type Finding = Vec<(InstructionCount, Address)>;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let end = self.0.end.min(site.recording.facts().instructions);
        let now = self.0.start.min(end);
        let (mut replay, program) = (site.replay_to(now)?, site.recording.program().clone());
        let mut log = DecisionLog { program, now, decisions: Vec::new() };
        while log.now < end {
            replay.run(end.min(InstructionCount(log.now.0 + INSTRUCTIONS_PER_BATCH)), &mut log)?;
            log.now = replay.machine().cpu.instructions;
            site.report(&log.decisions)?;
            log.decisions.clear();
        }
        Ok(())
    }
}

impl ListDecisions {
    /// How many findings it has.
    pub fn batches(&self, recording: &Recording) -> u64 {
        let end = self.0.end.min(recording.facts().instructions);
        end.0.saturating_sub(self.0.start.0).div_ceil(INSTRUCTIONS_PER_BATCH)
    }
}

impl Observer for DecisionLog {
    #[inline(always)]
    fn instruction(&mut self, op: Op, instruction: &Instruction, _address: Address) {
        if op.is_decision() {
            self.decisions.push((self.now, self.program.address_of(instruction)));
        }
        self.now.0 += 1;
    }

    fn call_result(&mut self, register: Register) {
        // Every call that returns writes this register once.
        self.now.0 += u64::from(register == Register::A0);
    }
}

impl DecisionSites {
    /// Returns once the replay has reached the span, which must be empty or end within the run.
    pub(crate) async fn find(
        service: &dyn Service,
        user: &str,
        recording: RecordingId,
        span: Span,
    ) -> Result<DecisionSites, ApiError> {
        let is_empty = span.start >= span.end;
        let mut batches = inspect(service, user, recording, ListDecisions(span)).await?;
        let first = if is_empty { Ok(Vec::new()) } else { batches.expect_next().await };
        let first = unless_deleted(service, recording, first.map_err(refusal)).await?;
        Ok(DecisionSites { batches, batch: first.into_iter().peekable() })
    }

    /// Blocks. Moments must come in ascending order.
    pub(crate) fn pc_at(
        &mut self,
        moment: InstructionCount,
        interest: &Interest,
    ) -> Result<Address, ApiError> {
        while self.batch.peek().is_none_or(|&(at, _)| at < moment) {
            if self.batch.next().is_none() {
                let batch = interest.block_on(self.batches.expect_next())?;
                self.batch = batch.map_err(refusal)?.into_iter().peekable();
            }
        }
        let decision = self.batch.next_if(|&(at, _)| at == moment);
        let missing = || format!("the replay makes no decision at instruction {moment}");
        decision.map(|(_, pc)| pc).ok_or_else(|| ApiError::new(ErrorCode::Internal, missing()))
    }
}

/// For an inspection with one finding.
pub(crate) async fn inspect_once<I: Inspection + Sync>(
    service: &dyn Service,
    user: &str,
    recording: RecordingId,
    inspection: I,
) -> Result<I::Finding, ApiError> {
    let finding = inspect(service, user, recording, inspection).await?.expect_next().await;
    unless_deleted(service, recording, finding.map_err(refusal)).await
}

async fn inspect<I: Inspection + Sync>(
    service: &dyn Service,
    user: &str,
    recording: RecordingId,
    inspection: I,
) -> Result<Findings<I>, ApiError> {
    service.find_workers(recording, POLICY).await?;
    let inspections = [inspection];
    service
        .engine()
        .for_user(user)
        .inspect(recording, POLICY, &inspections, Admission::Ask)
        .await
        .map_err(refusal)
}

pub(crate) fn refusal(failure: Failure) -> ApiError {
    contrail_explain::Error::Engine(failure).into()
}
