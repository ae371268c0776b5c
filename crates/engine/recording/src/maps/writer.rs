//! Making write maps. The guest's thread only marks, and another thread gathers the marks.

use std::{sync::mpsc, thread::Builder};

use contrail_jit::{Marker, Vectors, Writes};
use contrail_machine::{InstructionCount, MAP_PARTS, Span, WriteMap};

use super::{LEVELS, MapId, Maps, Tile};
use crate::{
    Error, Stamp,
    chunk::Level,
    uploader::{Ticket, Uploader},
};

/// Before compression. A look-up unpacks a tile in about 2 ms, and smaller ones lengthen the manifest.
const TILE_BYTES: usize = 2 << 20;
/// The marks are looked at this often, which bounds them by 24 MiB and those of one input.
const TURN_INSTRUCTIONS: u64 = 1 << 20;
/// Marks are handed over once they are of this many lines.
const BATCH_LINES: usize = 1 << 15;
/// Enough for the guest to run on while the other thread cuts a map into tiles.
const MAX_WAITING_BATCHES: usize = 64;

pub(crate) struct MapWriter {
    pub(crate) marker: Marker,
    pub(crate) is_stamped: bool,
    instructions: u64,
    /// That of the map that is being made.
    span: Span,
    /// The part of it in which the guest is.
    part: usize,
    work: mpsc::SyncSender<Work>,
    emptied: mpsc::Receiver<Writes>,
    finished: mpsc::Receiver<Vec<CutTile>>,
    /// Whether the last map to end has yet to be taken from `finished`.
    is_owed_tiles: bool,
    tiles: Vec<TileDraft>,
}

/// Maps whose tiles may still be on their way to the store.
pub(crate) struct MapsDraft {
    instructions: u64,
    tiles: Vec<TileDraft>,
}

#[derive(Clone)]
struct TileDraft {
    ticket: Ticket,
    first_line: u32,
    /// Of its map's span.
    end: InstructionCount,
}

enum Work {
    Add { writes: Writes, part: usize },
    EndMap,
}

struct CutTile {
    stored: Vec<u8>,
    first_line: u32,
}

const GATHERER_LIVES: &str = "the gathering thread outlives the writer";

impl MapWriter {
    /// Each map of the lowest level covers so many `instructions`.
    pub(crate) fn start(instructions: u64) -> Result<MapWriter, Error> {
        let (work, inbox) = mpsc::sync_channel(MAX_WAITING_BATCHES);
        let ((give_back, emptied), (finish, finished)) = (mpsc::channel(), mpsc::channel());
        let gather = move || gather(&inbox, &give_back, &finish);
        Builder::new().name("write-maps".into()).spawn(gather).map_err(Error::host)?;
        Ok(MapWriter {
            marker: Marker::of_writes(Vectors::best()),
            is_stamped: false,
            instructions,
            span: Span::new(0, instructions),
            part: 0,
            work,
            emptied,
            finished,
            is_owed_tiles: false,
            tiles: Vec::new(),
        })
    }

    /// By this moment the guest must stop, and [`follow`](Self::follow) be called.
    pub(crate) fn next_stop(&self, now: InstructionCount) -> InstructionCount {
        self.span.map_part(self.part).end.min(InstructionCount(now.0 + TURN_INSTRUCTIONS))
    }

    pub(crate) fn follow(&mut self, now: InstructionCount, uploader: &mut Uploader) {
        let ends_part = now == self.span.map_part(self.part).end;
        if ends_part {
            self.marker.flush();
        }
        if ends_part || self.marker.writes().lines.len() >= BATCH_LINES {
            let spare = self.emptied.try_recv().unwrap_or_default();
            let writes = std::mem::replace(self.marker.writes(), spare);
            self.work.send(Work::Add { writes, part: self.part }).expect(GATHERER_LIVES);
        }
        self.part += usize::from(ends_part);
        // The tiles are taken at a moment of the run and not of the host, and by then are ready.
        if self.part >= MAP_PARTS as usize / 2 || now == self.span.end {
            self.upload_tiles(uploader);
        }
        if now == self.span.end {
            self.work.send(Work::EndMap).expect(GATHERER_LIVES);
            let span = Span::new(now.0, now.0.saturating_add(self.instructions));
            (self.span, self.part, self.is_owed_tiles) = (span, 0, true);
        }
    }

    /// Every map whose span has ended.
    pub(crate) fn draft(&mut self, uploader: &mut Uploader) -> MapsDraft {
        self.upload_tiles(uploader);
        MapsDraft { instructions: self.instructions, tiles: self.tiles.clone() }
    }

    /// Later drafts lack the maps that have ended by `start`.
    pub(crate) fn drop_before(&mut self, start: InstructionCount) {
        self.tiles.retain(|tile| tile.end > start);
    }

    /// A failure loses a write, so no manifest can follow it and list only some tiles of a map.
    fn upload_tiles(&mut self, uploader: &mut Uploader) {
        if std::mem::take(&mut self.is_owed_tiles) {
            // Any save may ask for the tiles, and must leave no trace in them.
            let end = self.span.start;
            let stamp = self.is_stamped.then_some(Stamp::Lasting(InstructionCount(end.0 - 1)));
            for CutTile { stored, first_line } in self.finished.recv().expect(GATHERER_LIVES) {
                let ticket = uploader.upload_as(stored.into(), stamp, Level::Quick);
                self.tiles.push(TileDraft { ticket, first_line, end });
                uploader.count_chunk_in_manifest();
                uploader.count_in_manifest(&first_line);
            }
        }
    }
}

impl MapsDraft {
    /// Waits until the tiles are stored.
    pub(crate) fn wait(&self) -> Result<Maps, Error> {
        let tile = |TileDraft { ticket, first_line, .. }: &TileDraft| {
            Ok(Tile { piece: ticket.wait()?, first_line: *first_line })
        };
        let tiles = self.tiles.iter().map(tile).collect::<Result<_, Error>>()?;
        Ok(Maps { instructions: self.instructions, tiles })
    }
}

fn gather(
    inbox: &mpsc::Receiver<Work>,
    give_back: &mpsc::Sender<Writes>,
    finish: &mpsc::Sender<Vec<CutTile>>,
) {
    let (mut levels, mut next) = (<[WriteMap; LEVELS]>::default(), MapId::FIRST);
    // A writer that has gone wants no answer.
    for work in inbox {
        match work {
            Work::Add { mut writes, part } => {
                writes.iter().for_each(|bytes| levels[0].add(bytes, part));
                writes.clear();
                _ = give_back.send(writes);
            }
            Work::EndMap => _ = finish.send(end_maps(&mut levels, &mut next)),
        }
    }
}

/// Ends the `next` map, and those above it that end with it.
fn end_maps(levels: &mut [WriteMap; LEVELS], next: &mut MapId) -> Vec<CutTile> {
    let mut tiles = Vec::new();
    loop {
        let (map, above) = levels[next.level..].split_first_mut().expect("the level exists");
        if let Some(parent) = above.first_mut() {
            parent.add_map(map, next.part_of_parent());
        }
        for (place, tile) in map.take_tiles(TILE_BYTES).into_iter().enumerate() {
            let first_line = if place == 0 { 0 } else { tile.first_line() };
            tiles.push(CutTile { stored: tile.to_stored(), first_line });
        }
        *next = next.next();
        if next.level == 0 {
            return tiles;
        }
    }
}
