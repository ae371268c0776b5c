//! The earlier lengths of a run that is recorded continuously.
//!
//! Such a run's manifests differ only in a few fields, and in how far each of their lists goes. So a
//! store need keep only the newest manifest, and a few dozen bytes for each earlier one.

use contrail_machine::{End, Fault, InstructionCount};
use serde::{Deserialize, Serialize};

use crate::{
    Manifest, RecordingId,
    manifest::{Contents, Log},
    state_hash::StateHash,
    stream::Stream,
};

/// What it takes to make a manifest that is cut short again, from any later one of the same run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    instructions: InstructionCount,
    #[serde(with = "hex")]
    final_state: [u8; 16],
    #[serde(with = "hex")]
    output_sha256: [u8; 32],
    pages: u32,
    state_chunks: usize,
    checkpoints: usize,
    /// For each side, how many blocks its index has, and how many chunks its bytes.
    logs: [[usize; 2]; 2],
}

impl Manifest {
    /// `None` unless the recording is cut short.
    pub fn prefix(&self) -> Option<Prefix> {
        let contents = &self.contents;
        let counts = |log: &Log| [log.index.len(), log.bytes.pieces().len()];
        (contents.end == End::Fault(Fault::CutShort)).then(|| Prefix {
            instructions: contents.instructions,
            final_state: contents.final_state.0,
            output_sha256: contents.output_sha256,
            pages: contents.pages,
            state_chunks: contents.states.pieces().len(),
            checkpoints: contents.checkpoints.len(),
            logs: [&contents.inputs, &contents.outputs].map(counts),
        })
    }

    /// Whether this manifest has all of the length `id`, and adds nothing before that length's end.
    /// If so, no part of that length replays differently in this one, even if this one is forged.
    pub fn continues(&self, id: RecordingId, prefix: &Prefix) -> bool {
        let Contents { checkpoints, inputs, outputs, .. } = &self.contents;
        let first_new_event = |(log, [blocks, _]): (&Log, [usize; 2])| {
            log.index.get(blocks).map(|block| InstructionCount(block.summary.instructions.first))
        };
        let events = [inputs, outputs].into_iter().zip(prefix.logs).filter_map(first_new_event);
        let checkpoint = checkpoints.get(prefix.checkpoints).map(|new| new.instructions);
        events.chain(checkpoint).all(|moment| moment >= prefix.instructions)
            && self.truncated(prefix).is_some_and(|earlier| RecordingId::of(&earlier) == id)
    }

    /// The stored manifest that `prefix` was taken from, if this one continues the same run. Only
    /// its hash can tell whether it does.
    pub fn truncated(&self, prefix: &Prefix) -> Option<Vec<u8>> {
        let contents = &self.contents;
        let stream = |stream: &Stream, count| Some(stream.pieces().get(..count)?.to_vec().into());
        let log = |log: &Log, [blocks, chunks]: [usize; 2]| {
            Some(Log { index: log.index.get(..blocks)?.into(), bytes: stream(&log.bytes, chunks)? })
        };
        let earlier = Contents {
            instructions: prefix.instructions,
            end: End::Fault(Fault::CutShort),
            final_state: StateHash(prefix.final_state),
            output_sha256: prefix.output_sha256,
            pages: prefix.pages,
            program: contents.program.clone(),
            states: stream(&contents.states, prefix.state_chunks)?,
            checkpoints: contents.checkpoints.get(..prefix.checkpoints)?.to_vec(),
            inputs: log(&contents.inputs, prefix.logs[0])?,
            outputs: log(&contents.outputs, prefix.logs[1])?,
        };
        Some(earlier.encode_as(self.version))
    }
}
