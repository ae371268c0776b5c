//! Which chunks a spool must keep, and what it is to send next. This module does no I/O.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use contrail_recording::{Chunk, ChunkHash, ChunkSet, Ending, Manifest, Stamp};

use crate::backlog::Backlog;

/// A pipe may get this far ahead of an upload that is making progress.
const LEAD_BYTES_MAX: u64 = 1 << 30;
/// An upload that has sent nothing for this long holds no pipe back.
const STALL_TIME: Duration = Duration::from_secs(5);
/// Once the cluster has lost the start of a run, the spool takes only this much more. That leaves time
/// to put the start back, and keeps a run that was deleted on purpose from filling the disk.
const UNSENDABLE_BYTES_MAX: u64 = 1 << 30;

/// A manifest that the recorder has written.
#[derive(Debug)]
pub(crate) struct Save {
    /// As in [`contrail_recording::Part`].
    pub(crate) number: u64,
    pub(crate) manifest: Manifest,
    pub(crate) chunks: ChunkSet,
    /// Whether it is sent so that the run's old part can expire from a full store.
    pub(crate) makes_room: bool,
    /// Whether it is only the sound part of the save with its number, which is then still to be sent.
    pub(crate) is_part: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Ledger {
    chunks: HashMap<ChunkHash, Held>,
    /// The save whose manifest is on the disk.
    newest: Option<Arc<Save>>,
    /// The newest length, until the cluster has kept it.
    due: Option<Arc<Save>>,
    pub(crate) backlog: Backlog,
    /// The length that the sender has in hand.
    sending: Option<Arc<Save>>,
    /// The number of the last save that the cluster has kept.
    delivered: Option<u64>,
    /// The number of the last save that was sent as a fresh length.
    shown: Option<u64>,
    pub(crate) stage: Stage,
    /// Whether a live guest has been loaded.
    pub(crate) is_serving: bool,
    /// When the upload last got any further, or `None` if it is failing.
    progressed_at: Option<Instant>,
    /// How much of the spool an outage has left. A pipe does not wait for that part.
    backlog_bytes: u64,
    /// Set while the cluster lacks the start of the run.
    bytes_max: Option<u64>,
    has_overflowed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    #[default]
    Recording,
    /// No further length may come, so an interim save is sent as one.
    Ending,
    /// Nothing more is written.
    Closed,
}

#[derive(Debug)]
struct Held {
    /// The last save for which the chunk was written.
    save: u64,
    bytes: u64,
    is_sent: bool,
    /// Whether it is a copy of a chunk that was still being filled, so that every later save has all
    /// of its bytes. Not once a length that stays in the folder has named it.
    is_replaceable: bool,
}

impl Save {
    pub(crate) fn new(number: u64, manifest: Manifest) -> Save {
        Save { number, chunks: manifest.chunk_set(), manifest, makes_room: false, is_part: false }
    }

    pub(crate) fn names(&self, hash: ChunkHash) -> bool {
        self.chunks.place_of_hash(hash).is_some()
    }
}

impl Ledger {
    pub(crate) fn add_chunk(&mut self, chunk: Chunk, stamp: Option<Stamp>, save: u64) {
        let is_replaceable = matches!(stamp, Some(Stamp::Copy(_)));
        let new = Held { save, bytes: chunk.size, is_sent: false, is_replaceable };
        let held = self.chunks.entry(chunk.hash).or_insert(new);
        held.save = held.save.max(save);
    }

    /// For one whose file is damaged. The file stays.
    pub(crate) fn forget_chunk(&mut self, hash: ChunkHash) {
        self.chunks.remove(&hash);
    }

    pub(crate) fn holds(&self, hash: ChunkHash) -> bool {
        self.chunks.contains_key(&hash)
    }

    /// Whether there is a run for the cluster to know of. A pipe's is none until it has been saved.
    pub(crate) fn has_run(&self) -> bool {
        self.is_serving || self.newest.is_some()
    }

    pub(crate) fn has_unsent_length(&self) -> bool {
        self.due.is_some()
    }

    pub(crate) fn add_length(&mut self, save: Save) {
        self.backlog.push(self.newest.insert(Arc::new(save)));
        self.due = self.newest.clone();
    }

    /// For a folder that has no sender. The length's tail stays too, since it may have a reader.
    pub(crate) fn keep_length(&mut self, save: Save) {
        for (&hash, held) in self.chunks.iter_mut().filter(|(_, held)| held.is_replaceable) {
            held.is_replaceable = !save.names(hash);
        }
        self.newest = Some(Arc::new(save));
    }

    /// Whether `save` adds no instruction to one that may have been sent, as an idle guest's checkpoint
    /// does. The cluster would refuse it for good.
    pub(crate) fn is_needless(&self, save: &Save) -> bool {
        let facts = save.manifest.facts();
        let is_as_long = |other: &Save| other.manifest.facts().instructions == facts.instructions;
        self.stage != Stage::Recording
            && facts.end == Ending::CutShort
            && self.newest.as_deref().is_some_and(is_as_long)
    }

    pub(crate) fn add_interim_save(&mut self, save: Save) {
        match self.stage {
            Stage::Recording => self.newest = Some(Arc::new(save)),
            Stage::Ending | Stage::Closed => self.add_length(save),
        }
    }

    pub(crate) fn end(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
        self.due = self.newest.clone().filter(|newest| Some(newest.number) != self.delivered);
    }

    pub(crate) fn take_in_hand(&mut self) -> Option<Arc<Save>> {
        self.sending = Some(self.due.clone()?);
        self.sending.clone()
    }

    /// The newest save, if no length is due and the cluster has not seen it. The cluster promises nothing
    /// of a fresh length, so its chunks stay. One whose sending has failed is tried again, since the
    /// cluster could not remove the tails of a row of failures.
    pub(crate) fn take_fresh_in_hand(&mut self) -> Option<Arc<Save>> {
        let is_unseen = |save: &Arc<Save>| Some(save.number) > self.delivered.max(self.shown);
        let save = self.sending.clone().or(self.newest.clone()).filter(is_unseen);
        self.sending = save.filter(|_| self.due.is_none() && self.stage == Stage::Recording);
        self.sending.clone()
    }

    /// Of the newest save.
    pub(crate) fn newest_length(&self) -> contrail_machine::InstructionCount {
        self.newest.as_ref().map(|save| save.manifest.facts().instructions).unwrap_or_default()
    }

    pub(crate) fn note_shown(&mut self, save: &Save) {
        (self.shown, self.sending) = (Some(save.number), None);
    }

    /// The chunks of `save` that are here, and have not been sent, in the order of their saves.
    pub(crate) fn unsent(&self, save: &Save) -> Vec<Chunk> {
        let mut unsent = self.held(save);
        unsent.retain(|chunk| !self.chunks[&chunk.hash].is_sent);
        unsent.sort_by_cached_key(|chunk| self.chunks[&chunk.hash].save);
        unsent
    }

    /// The number of the first save that lacks any of those.
    pub(crate) fn first_unsent(&self, save: &Save) -> u64 {
        self.unsent(save).first().map_or(u64::MAX, |chunk| self.chunks[&chunk.hash].save)
    }

    /// The chunks of `save` that are here.
    pub(crate) fn held(&self, save: &Save) -> Vec<Chunk> {
        let held = self.chunks.iter().map(|(&hash, held)| Chunk { hash, size: held.bytes });
        held.filter(|chunk| save.names(chunk.hash)).collect()
    }

    pub(crate) fn note_lost_by_cluster(&mut self, hash: ChunkHash) {
        self.chunks.entry(hash).and_modify(|held| held.is_sent = false);
    }

    pub(crate) fn note_sent(&mut self, hash: ChunkHash) {
        self.chunks.entry(hash).and_modify(|held| held.is_sent = true);
        (self.progressed_at, self.bytes_max) = (Some(Instant::now()), None);
    }

    pub(crate) fn note_start_is_gone(&mut self) {
        self.bytes_max = self.bytes_max.or(Some(self.bytes() + UNSENDABLE_BYTES_MAX));
    }

    /// Whether a run that cannot be sent has used up its room. True only once, so that its end is saved.
    pub(crate) fn take_overflow(&mut self) -> bool {
        let overflows = self.bytes_max.is_some_and(|max| self.bytes() > max);
        self.has_overflowed |= overflows;
        self.bytes_max.take_if(|_| overflows).is_some()
    }

    /// Whether the cluster has, or will get, a length of the run.
    pub(crate) fn makes_a_recording(&self) -> bool {
        self.newest.is_some() && self.bytes_max.is_none() && !self.has_overflowed
    }

    fn bytes(&self) -> u64 {
        self.chunks.values().map(|held| held.bytes).sum()
    }

    pub(crate) fn note_failure(&mut self) {
        self.progressed_at = None;
    }

    pub(crate) fn forget_what_was_sent(&mut self) {
        self.chunks.values_mut().for_each(|held| held.is_sent = false);
    }

    /// The cluster has kept `save`, and has vouched for each of its chunks that is here. Returns the
    /// chunks to remove. The program stays, so that what follows can be read in the spool.
    pub(crate) fn deliver(&mut self, save: &Save) -> Vec<ChunkHash> {
        if !save.is_part {
            (self.delivered, self.sending) = (Some(save.number), None);
            self.due.take_if(|due| due.number == save.number);
        }
        self.backlog.forget_through(save.number);
        let program = save.manifest.program_chunks();
        let is_delivered = |&hash: &ChunkHash, held: &mut Held| {
            held.save <= save.number
                && save.names(hash)
                && !program.iter().any(|chunk| chunk.hash == hash)
        };
        self.chunks.extract_if(is_delivered).map(|(hash, _)| hash).collect()
    }

    /// Returns the copies to remove because a later save has longer chunks in their places. That no save
    /// names a chunk proves nothing by itself: one that ends at a checkpoint leaves that checkpoint out.
    pub(crate) fn take_replaced(&mut self) -> Vec<ChunkHash> {
        let Some(newest) = &self.newest else { return Vec::new() };
        let needed = [&self.newest, &self.due, &self.sending];
        let is_replaced = |&hash: &ChunkHash, held: &mut Held| {
            held.is_replaceable
                && held.save <= newest.number
                && !needed.into_iter().flatten().any(|save| save.names(hash))
        };
        self.chunks.extract_if(is_replaced).map(|(hash, _)| hash).collect()
    }

    /// Whether the spool has all of the run, so that it can go to a new upload.
    pub(crate) fn is_whole(&self) -> bool {
        let mut saves = [&self.newest, &self.due].into_iter().flatten();
        saves.all(|save| save.chunks.iter().all(|chunk| self.chunks.contains_key(&chunk.hash)))
    }

    /// Whether a pipe is to wait, because it is faster than an upload that is working.
    pub(crate) fn is_too_far_ahead(&mut self) -> bool {
        let bytes = self.bytes();
        let is_working = self.progressed_at.is_some_and(|at| at.elapsed() < STALL_TIME);
        self.backlog_bytes = if is_working { self.backlog_bytes.min(bytes) } else { bytes };
        self.due.is_some() && bytes > self.backlog_bytes + LEAD_BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use contrail_recording::{Message, Options, record_in_memory};

    use super::*;

    /// Enters the chunks of a run whose one message is `text`, as copies.
    fn write(ledger: &mut Ledger, number: u64, text: &str) -> Save {
        let messages = [Message { bytes: text.into(), ..Message::default() }];
        let run = record_in_memory(&contrail_testkit::echo_elf(8), messages, &Options::default());
        let save = Save::new(number, Manifest::parse(run.unwrap().manifest().stored()).unwrap());
        let stamp = Some(Stamp::Copy(save.manifest.facts().instructions));
        save.chunks.iter().for_each(|chunk| ledger.add_chunk(chunk, stamp, number));
        save
    }

    #[test]
    fn a_length_keeps_its_chunks_until_it_is_delivered_though_later_saves_replace_them() {
        let mut ledger = Ledger::default();
        let length = write(&mut ledger, 0, "a");
        ledger.add_length(length);
        let length = ledger.take_in_hand().unwrap();
        let next = write(&mut ledger, 1, "ab");
        ledger.add_length(next);
        assert_eq!(ledger.take_replaced(), []);
        assert_ne!(ledger.deliver(&length), []);
        assert!(ledger.is_whole());
    }

    #[test]
    fn a_chunk_that_is_written_again_for_a_coming_save_is_not_removed() {
        let mut ledger = Ledger::default();
        for (number, text) in [(0, "a"), (1, "ab")] {
            let save = write(&mut ledger, number, text);
            ledger.add_interim_save(save);
        }
        let coming = write(&mut ledger, 2, "a");
        assert_eq!(ledger.take_replaced(), []);
        ledger.add_interim_save(coming);
        assert_ne!(ledger.take_replaced(), []);
        assert!(ledger.is_whole());
    }

    #[test]
    fn an_interim_save_is_sent_as_a_length_only_once_the_recording_ends() {
        let mut ledger = Ledger::default();
        let save = write(&mut ledger, 0, "a");
        ledger.add_interim_save(save);
        assert!(ledger.take_in_hand().is_none());
        ledger.end(Stage::Ending);
        let save = ledger.take_in_hand().unwrap();
        ledger.deliver(&save);
        ledger.end(Stage::Closed);
        assert!(ledger.take_in_hand().is_none());
    }

    #[test]
    fn a_fresh_length_is_sent_once_and_leaves_its_chunks_in_the_spool() {
        let mut ledger = Ledger::default();
        let save = write(&mut ledger, 0, "a");
        ledger.add_interim_save(save);
        let failed = ledger.take_fresh_in_hand().unwrap();
        let next = write(&mut ledger, 1, "ab");
        ledger.add_interim_save(next);
        assert_eq!(ledger.take_fresh_in_hand().unwrap().number, failed.number);
        ledger.note_shown(&failed);
        let next = ledger.take_fresh_in_hand().unwrap();
        ledger.note_shown(&next);
        assert!(ledger.take_fresh_in_hand().is_none());
        ledger.take_replaced();
        assert!(ledger.is_whole());
        ledger.end(Stage::Closed);
        assert_eq!(ledger.take_in_hand().unwrap().number, next.number);
    }

    #[test]
    fn a_run_whose_start_is_gone_gets_only_so_much_more_room() {
        let mut ledger = Ledger::default();
        let grow = |ledger: &mut Ledger, number: u8| {
            let chunk = Chunk { hash: ChunkHash([number; 32]), size: UNSENDABLE_BYTES_MAX };
            ledger.add_chunk(chunk, None, 0);
            let overflows = ledger.take_overflow();
            ledger.note_start_is_gone();
            overflows
        };
        assert_eq!([0, 1].map(|number| grow(&mut ledger, number)), [false; 2]);
        ledger.note_sent(ChunkHash([0; 32]));
        assert_eq!([2, 3, 4].map(|number| grow(&mut ledger, number)), [false, false, true]);
        assert!(!ledger.take_overflow());
    }

    #[test]
    fn the_tail_of_a_length_that_stays_in_its_folder_is_never_removed() {
        let mut ledger = Ledger::default();
        for (number, text) in [(0, "a"), (1, "ab")] {
            let length = write(&mut ledger, number, text);
            ledger.keep_length(length);
        }
        assert_eq!(ledger.take_replaced(), []);
    }

    #[test]
    fn a_pipe_waits_for_a_slow_upload_but_not_for_an_outage_or_its_backlog() {
        let mut ledger = Ledger::default();
        let length = write(&mut ledger, 0, "a");
        let sent = length.chunks.get(0).hash;
        ledger.add_length(length);
        ledger.note_sent(sent);
        ledger.add_chunk(Chunk { hash: ChunkHash([0; 32]), size: 2 * LEAD_BYTES_MAX }, None, 1);
        assert!(ledger.is_too_far_ahead());
        ledger.note_failure();
        assert!(!ledger.is_too_far_ahead());
        ledger.note_sent(sent);
        assert!(!ledger.is_too_far_ahead());
    }
}
