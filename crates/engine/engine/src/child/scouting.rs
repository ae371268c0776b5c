//! A stored recording, as scouts see it.

use std::sync::Arc;

use contrail_machine::{
    InstructionCount, LineBytes, Machine, Memory, Nearest, Observer, Program, Span, Write,
};
use contrail_plans::ScoutKit;
use contrail_recording::{Recording, WriteMaps};
use contrail_scheduler::TaskError;
use contrail_scout::{Replay, Run, RunError};

use super::{front::Front, replay::open_recording};
use crate::{failure, protocol::Order};

/// What one task of a query that scouts leaves to the next: fresh pages, native code and write maps.
pub(super) struct Scouter {
    recording: [u8; 32],
    kit: ScoutKit<Recorded>,
}

pub(crate) struct Recorded {
    recording: Recording,
    maps: WriteMaps,
}

pub(crate) struct Replaying(contrail_recording::Replay);

impl Scouter {
    pub(super) fn reuse<'a>(
        earlier: &'a mut Option<Scouter>,
        front: &Arc<Front>,
        order: &Order,
    ) -> Result<&'a mut ScoutKit<Recorded>, TaskError> {
        let id = order.job.layout.recording;
        if let Some(scouter) = earlier.take().filter(|scouter| scouter.recording == id) {
            return Ok(&mut earlier.insert(scouter).kit);
        }
        let kit = ScoutKit::new(Recorded::new(open_recording(front, order)?));
        Ok(&mut earlier.insert(Scouter { recording: id, kit }).kit)
    }
}

impl Recorded {
    pub(crate) fn new(recording: Recording) -> Recorded {
        Recorded { maps: recording.write_maps(), recording }
    }
}

impl Run for Recorded {
    type Replay = Replaying;

    fn program(&self) -> &Arc<Program> {
        self.recording.program()
    }

    fn checkpoints(&self) -> Vec<InstructionCount> {
        self.recording.checkpoints()
    }

    fn restore(&self, checkpoint: InstructionCount, memory: Memory) -> Result<Replaying, RunError> {
        Ok(Replaying(self.recording.replay_from(checkpoint, memory).map_err(failure)?))
    }

    fn nearest_writes(
        &mut self,
        bytes: &[LineBytes],
        within: Span,
        nearest: Nearest,
    ) -> Result<Vec<Write>, RunError> {
        Ok(self.maps.nearest_writes(bytes, within, nearest).map_err(failure)?)
    }
}

impl Replay for Replaying {
    fn run(
        &mut self,
        until: InstructionCount,
        observer: &mut impl Observer,
    ) -> Result<(), RunError> {
        Ok(self.0.run(until, observer).map_err(failure)?)
    }

    fn machine(&self) -> &Machine {
        self.0.machine()
    }

    fn into_machine(self) -> Machine {
        self.0.into_machine()
    }
}
