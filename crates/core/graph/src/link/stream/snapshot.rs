//! Keeps the names in the store, as a snapshot and the changes of the segments after it.
//!
//! A snapshot is coded as the changes of an epoch that writes every tainted location, so one routine
//! applies both.

use std::collections::VecDeque;

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use super::{Namer, Tip, namer::LogLength};
use crate::{
    Error, Objects, Read, checks,
    coding::{deserialize, serialize},
    error::{damaged, ensure},
    events::INPUTS,
    keys::{LASTING, NO_NAME, Run, STREAMED, TIERS},
    link::{
        Layout, Names, Transfers,
        pieces::{Name, Piece},
        shards::{PAGE, PIECE_BLOCK_BYTES, Stretch, append},
        threads::on_threads,
        writer::FolderWriter,
    },
    manifest::{Folder, Stored},
    records::{Head, Records, SeriesEncoder},
};

/// A part is closed when it has this many pieces, and so takes about a megabyte.
const PIECES_PER_PART: usize = 1 << 18;
/// So many changes are applied at once, which bounds the memory that they take.
const CHANGES_AT_ONCE: usize = 1 << 20;
const READ_BYTES_MAX: u32 = 8 << 20;
const BATCH_BYTES_MAX: u32 = 32 << 20;

/// The names at one cut, in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub(super) at: InstructionCount,
    pub(super) folder: Folder,
    /// Lists the parts, and the [known regions](Names::known_regions).
    table: Stored,
}

/// A snapshot that is not stored yet.
#[derive(Clone, Debug)]
pub(super) struct Encoded {
    pub(super) parts: Vec<Vec<u8>>,
    pub(super) known_regions: Option<Vec<u32>>,
}

/// Makes the names again from what is stored, which it does not trust.
struct Restorer {
    names: Names,
    /// The inputs and the lasting unions that there are so far.
    keys: [Run; 2],
    memory_bytes: usize,
    retired: Vec<Stretch>,
    added: Vec<Piece>,
}

pub(super) fn encode(names: &Names, threads: usize) -> Encoded {
    let (mut parts, mut open, mut pieces) = (Vec::new(), Vec::new(), 0);
    for region in names.regions() {
        open.push(region);
        pieces += region.len();
        if pieces >= PIECES_PER_PART {
            parts.push(std::mem::take(&mut open));
            pieces = 0;
        }
    }
    let parts = on_threads(threads, parts.into_iter().chain([open]), |regions| {
        let mut series = SeriesEncoder::new([0; TIERS], PIECE_BLOCK_BYTES);
        for piece in regions.into_iter().flat_map(|region| region.pieces()) {
            let head = piece.head();
            series.push(Head { start: STREAMED + head.start, ..head }, &[piece.name.run()]);
        }
        series.finish()
    });
    Encoded { parts, known_regions: names.known_regions() }
}

impl Layout {
    pub(super) fn store_snapshot(
        &self,
        at: InstructionCount,
        Encoded { parts, known_regions }: &Encoded,
        prefix: &str,
        objects: &dyn Objects,
    ) -> Result<Snapshot, Error> {
        let mut folder = FolderWriter::new(objects, prefix, self.object_bytes);
        let parts = parts.iter().map(|part| folder.add(part)).collect::<Result<Vec<_>, _>>()?;
        let table = folder.add(&serialize(&(parts, known_regions)))?;
        Ok(Snapshot { at, table, folder: folder.finish()? })
    }
}

impl Namer {
    /// The names at the end of the tip, on any node. The next epoch may end anywhere.
    ///
    /// It fails with [`Error::WantsMemory`] if they would take more than `memory_bytes`.
    pub fn resume(tip: &Tip, objects: &dyn Objects, memory_bytes: usize) -> Result<Namer, Error> {
        let (start, end) = (tip.log_start(), tip.span().end);
        // The last segment is needed even if the snapshot is at its end.
        let span = Span::new(start.0.min(end.0).saturating_sub(1), end.0);
        let segments = tip.load_root(objects)?.open(span, objects)?.segments;
        let log = &segments[segments.partition_point(|segment| segment.span.end <= start)..];
        let reached = log.first().map_or(end, |segment| segment.span.start);
        ensure(reached == start, "the log of the names has a gap")?;

        let next_node = segments.last().map_or(0, |last| last.nodes.end);
        let next_input = segments.last().map_or(0, |last| last.positions(INPUTS).end);
        let mut restorer = Restorer {
            names: Names::empty(end, tip.digest, None)?,
            keys: [Run::at(0, next_input), Run::at(LASTING, next_node)],
            memory_bytes,
            retired: Vec::new(),
            added: Vec::new(),
        };
        if let Some(Snapshot { folder, table, .. }) = &tip.snapshot {
            let mut parts = Vec::<Stored>::new();
            visit_stored(&[(folder, *table)], objects, memory_bytes, |table| {
                let known_regions;
                (parts, known_regions) = deserialize(table)?;
                Names::empty(end, tip.digest, known_regions).map(|names| restorer.names = names)
            })?;
            let parts = Vec::from_iter(parts.into_iter().map(|part| (folder, part)));
            visit_stored(&parts, objects, memory_bytes, |part| restorer.apply(part).map(drop))?;
        }
        let changes = log.iter().filter_map(|segment| Some((&segment.folder, segment.changes?)));
        let mut log = LogLength { segments: log.len(), records: 0 };
        visit_stored(&Vec::from_iter(changes), objects, memory_bytes, |changes| {
            restorer.apply(changes).map(|records| log.records += records)
        })?;
        Ok(Namer { chain: Transfers { next_node, names: restorer.names }, log })
    }
}

/// Shows `visit` the checked bytes of each item in turn, and reads many in one round trip.
pub(in crate::link) fn visit_stored(
    items: &[(&Folder, Stored)],
    objects: &dyn Objects,
    memory_bytes: usize,
    mut visit: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    let starts = |stored: Stored| (0..stored.len).step_by(READ_BYTES_MAX as usize);
    let mut reads = items.iter().flat_map(|&(folder, stored)| {
        starts(stored).map(move |start| Read {
            name: folder.name(stored.object),
            offset: u64::from(stored.offset) + u64::from(start),
            len: READ_BYTES_MAX.min(stored.len - start),
            is_shared: false,
        })
    });
    let (mut fetched, mut bytes) = (VecDeque::new(), Vec::new());
    for &(folder, stored) in items {
        bytes.clear();
        for _ in starts(stored) {
            if fetched.is_empty() {
                let mut batch_bytes = 0;
                let batch = std::iter::from_fn(|| {
                    let read = (batch_bytes < BATCH_BYTES_MAX).then(|| reads.next())??;
                    batch_bytes += read.len;
                    Some(read)
                });
                fetched.extend(objects.get(&Vec::from_iter(batch))?);
            }
            bytes
                .extend_from_slice(&fetched.pop_front().ok_or_else(|| damaged("a read was lost"))?);
            if bytes.len() > memory_bytes {
                return Err(Error::WantsMemory);
            }
        }
        stored.check(folder, &bytes)?;
        visit(&bytes)?;
    }
    Ok(())
}

impl Restorer {
    /// Applies one series of changes, and says how many there were.
    fn apply(&mut self, mut series: &[u8]) -> Result<usize, Error> {
        let (mut records, mut reached, mut count) = (Records::default(), STREAMED, 0);
        while records.decode_next(&mut series)? {
            checks::changes(&records)?;
            ensure(reached <= records.hull().start, "the log of the names is out of order")?;
            (reached, count) = (records.hull().end, count + records.len());
            for (&head, &name) in records.heads.iter().zip(&records.runs) {
                let (start, end) = (head.start as u32, head.run().end as u32);
                let is_sound = start / PAGE == (end - 1) / PAGE && self.may_hold(head, name);
                ensure(is_sound, "a location holds what cannot exist")?;
                append(&mut self.retired, start..end);
                self.added.extend((name != NO_NAME).then(|| Piece::of_record(head, name)));
            }
            if self.added.len().max(self.retired.len()) >= CHANGES_AT_ONCE {
                self.flush()?;
            }
        }
        self.flush().map(|()| count)
    }

    #[inline]
    fn may_hold(&self, head: Head, name: Run) -> bool {
        let keys = if head.steps { Run::at(name.start, head.len.into()) } else { name };
        let is_name = Name::for_short(name).is_some() && (!head.steps || name.len() == 1);
        name == NO_NAME || is_name && self.keys.iter().any(|known| known.includes(keys))
    }

    fn flush(&mut self) -> Result<(), Error> {
        self.names.replace(&self.retired, &self.added, 1, |pieces| pieces);
        self.retired.clear();
        self.added.clear();
        if self.names.memory_bytes() > self.memory_bytes { Err(Error::WantsMemory) } else { Ok(()) }
    }
}
