//! The earlier lengths of a run that is recorded continuously.
//!
//! Such a run's manifests differ only in a few fields, and in how far each of their lists goes. So a
//! store need keep only the newest manifest, and a few dozen bytes for each earlier one. A length
//! that ends between two checkpoints also needs its [`Tail`].

use std::sync::Arc;

use contrail_machine::{End, Fault, InstructionCount};
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};

use crate::{
    Chunk, Error, Manifest, RecordingId,
    manifest::{Contents, Log},
    state_hash::StateHash,
    storage::Storage,
    stream::Stream,
    tail::Tail,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tail: Option<Box<Tail>>,
}

impl Prefix {
    /// Whether the length may name chunks that later ones do not.
    pub fn has_tail(&self) -> bool {
        self.tail.is_some()
    }

    pub fn tail_chunks(&self) -> Vec<Chunk> {
        self.tail.iter().flat_map(|tail| tail.pieces()).map(|piece| piece.chunk).collect()
    }

    /// What `contents` has in the places of this length's last entries.
    fn tail_in(&self, contents: &Contents) -> Tail {
        fn last_of<T: Copy>(list: &[T], count: usize) -> Option<T> {
            list.get(count.checked_sub(1)?).copied()
        }
        let logs = [(&contents.inputs, self.logs[0]), (&contents.outputs, self.logs[1])];
        Tail {
            states: last_of(contents.states.pieces(), self.state_chunks),
            blocks: logs.map(|(log, [blocks, _])| last_of(&log.index, blocks)),
            bytes: logs.map(|(log, [_, chunks])| last_of(log.bytes.pieces(), chunks)),
        }
    }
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
            tail: Tail::of(contents).map(Box::new),
        })
    }

    /// Whether this manifest has all of the length `id`, and adds nothing before that length's end.
    /// If so, no part of that length replays differently in this one, even if this one is forged.
    ///
    /// If the length has a tail, some chunks of both are read from `store`. It is an error if one
    /// of them is missing or damaged.
    pub async fn continues(
        &self,
        id: RecordingId,
        prefix: &Prefix,
        store: Arc<dyn ObjectStore>,
    ) -> Result<bool, Error> {
        if !self.continues_lists(id, prefix) {
            return Ok(false);
        }
        let Some(tail) = &prefix.tail else { return Ok(true) };
        let (later, storage) = (prefix.tail_in(&self.contents), Storage::new(store));
        tail.is_continued_by(&later, prefix.instructions, &storage).await
    }

    /// All of [`continues`](Self::continues) that takes no chunk.
    pub fn continues_lists(&self, id: RecordingId, prefix: &Prefix) -> bool {
        let Contents { checkpoints, inputs, outputs, .. } = &self.contents;
        let first_new_event = |(log, [blocks, _]): (&Log, [usize; 2])| {
            log.index.get(blocks).map(|block| InstructionCount(block.summary.instructions.first))
        };
        let events = [inputs, outputs].into_iter().zip(prefix.logs).filter_map(first_new_event);
        let checkpoint = checkpoints.get(prefix.checkpoints).map(|new| new.instructions);
        let end = Some(self.contents.instructions);
        events.chain(checkpoint).chain(end).all(|moment| moment >= prefix.instructions)
            && self.truncated(prefix).is_some_and(|earlier| RecordingId::of(&earlier) == id)
    }

    /// The stored manifest that `prefix` was taken from, if this one continues the same run. Only
    /// its hash can tell whether it does.
    pub fn truncated(&self, prefix: &Prefix) -> Option<Vec<u8>> {
        let contents = &self.contents;
        let tail = prefix.tail.as_deref().cloned().unwrap_or_default();
        let stream =
            |stream: &Stream, count, last| Some(shortened(stream.pieces(), count, last)?.into());
        let log = |log: &Log, side: usize| {
            let [blocks, chunks] = prefix.logs[side];
            let index = shortened(&log.index, blocks, tail.blocks[side])?.into();
            Some(Log { index, bytes: stream(&log.bytes, chunks, tail.bytes[side])? })
        };
        let earlier = Contents {
            instructions: prefix.instructions,
            end: End::Fault(Fault::CutShort),
            final_state: StateHash(prefix.final_state),
            output_sha256: prefix.output_sha256,
            pages: prefix.pages,
            program: contents.program.clone(),
            states: stream(&contents.states, prefix.state_chunks, tail.states)?,
            checkpoints: contents.checkpoints.get(..prefix.checkpoints)?.to_vec(),
            inputs: log(&contents.inputs, 0)?,
            outputs: log(&contents.outputs, 1)?,
        };
        Some(earlier.encode_as(self.version))
    }
}

/// The first `count` entries of `list`, with `last` in place of the last of those if it is given.
fn shortened<T: Copy>(list: &[T], count: usize, last: Option<T>) -> Option<Vec<T>> {
    let mut entries = list.get(..count)?.to_vec();
    if let Some(last) = last {
        *entries.last_mut()? = last;
    }
    Some(entries)
}
