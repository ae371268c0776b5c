//! Streams: long runs of bytes, cut into chunks and read from any offset.

use std::{
    ops::Range,
    sync::{Arc, mpsc::SyncSender},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Chunk, Error, MAX_CHUNK_BYTES,
    buffers::Buffers,
    chunk::{Level, MAX_CONTENT_BYTES},
    recorder::HashWork,
    storage::{Onlooker, Prefetcher, Storage},
    tail::OpenChunks,
    unpacking::{Meeting, Unpacker},
    uploader::{Ticket, Uploader},
};

/// A chunk, and the length of its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) chunk: Chunk,
    pub(crate) len: u32,
}

#[derive(Clone, Debug, Serialize)]
#[serde(into = "Vec<Piece>")]
pub(crate) struct Stream {
    /// The offset of the first piece. What came before has expired.
    first: u64,
    pieces: Arc<[Piece]>,
    /// The offset just past each piece.
    ends: Arc<[u64]>,
}

#[derive(Debug, Default)]
pub(crate) struct StreamWriter {
    pending: Vec<u8>,
    len: u64,
    tickets: Vec<Ticket>,
    /// The offset just past each ticket's chunk.
    ends: Vec<u64>,
    /// How many bytes are in ended chunks.
    ended: u64,
    listener: Option<SyncSender<HashWork>>,
    level: Level,
}

#[derive(Debug)]
pub(crate) struct StreamReader {
    stream: Stream,
    /// What errors call the stream.
    name: &'static str,
    /// What is left to read. Nothing past its end is fetched.
    range: Range<u64>,
    supply: Supply,
    content: Bytes,
    content_offset: u64,
    /// Holds a read that spans chunks.
    joined: Vec<u8>,
}

#[derive(Debug)]
enum Supply {
    /// Follows the reader wherever it seeks.
    Own {
        prefetcher: Prefetcher,
        buffers: Buffers,
    },
    Shared(Unpacker),
}

/// The guest takes far longer to use up a chunk of input than the store takes to send one.
pub(crate) const CHUNKS_AHEAD: usize = 1;

/// The best that zstd can do is four bytes for a block of 128 KiB.
const MAX_COMPRESSION_RATIO: u64 = 1 << 15;

impl Piece {
    pub(crate) fn is_within_limits(&self) -> bool {
        (1..=MAX_CONTENT_BYTES).contains(&(self.len as usize))
            && (1..=MAX_CHUNK_BYTES).contains(&self.chunk.size)
            && u64::from(self.len) <= self.chunk.size * MAX_COMPRESSION_RATIO
    }
}

impl Stream {
    pub(crate) fn new(first: u64, pieces: Arc<[Piece]>) -> Stream {
        let mut end = first;
        let ends = pieces.iter().map(|piece| {
            end += u64::from(piece.len);
            end
        });
        Stream { first, ends: ends.collect(), pieces }
    }

    /// Waits until the chunks are stored.
    pub(crate) fn from_draft(tickets: &[Ticket]) -> Result<Stream, Error> {
        tickets.iter().map(Ticket::wait).collect::<Result<Vec<_>, _>>().map(Stream::from)
    }

    pub(crate) fn first(&self) -> u64 {
        self.first
    }

    /// Including what has expired.
    pub(crate) fn len(&self) -> u64 {
        self.ends.last().copied().unwrap_or(self.first)
    }

    pub(crate) fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    pub(crate) fn pieces_of(&self, range: &Range<u64>) -> &[Piece] {
        &self.pieces[self.places(range)]
    }

    /// The same, with the offset at which the first of them begins.
    pub(crate) fn placed_pieces_of(&self, range: &Range<u64>) -> (u64, &[Piece]) {
        let (place, pieces) = (self.places(range).start, self.pieces_of(range));
        (pieces.first().map_or(0, |first| self.ends[place] - u64::from(first.len)), pieces)
    }

    /// The places of the pieces that overlap `range`.
    fn places(&self, range: &Range<u64>) -> Range<usize> {
        if range.is_empty() {
            return 0..0;
        }
        let place_of = |offset| self.ends.partition_point(|&end| end <= offset);
        place_of(range.start)..self.pieces.len().min(place_of(range.end - 1) + 1)
    }
}

impl From<Vec<Piece>> for Stream {
    fn from(pieces: Vec<Piece>) -> Stream {
        Stream::new(0, pieces.into())
    }
}

impl From<Stream> for Vec<Piece> {
    fn from(stream: Stream) -> Vec<Piece> {
        stream.pieces.to_vec()
    }
}

/// How far a [`StreamWriter`] had got at some time.
#[derive(Clone, Debug)]
pub(crate) struct Mark {
    chunks: usize,
    pending: Bytes,
}

impl StreamWriter {
    /// A writer that also sends the contents of each chunk to `listener`, in order.
    pub(crate) fn with_listener(listener: SyncSender<HashWork>) -> StreamWriter {
        StreamWriter { listener: Some(listener), ..StreamWriter::default() }
    }

    pub(crate) fn with_level(level: Level) -> StreamWriter {
        StreamWriter { level, ..StreamWriter::default() }
    }

    pub(crate) fn len(&self) -> u64 {
        self.len
    }

    /// What the chunk being filled holds.
    pub(crate) fn pending(&self) -> &[u8] {
        &self.pending
    }

    #[inline]
    pub(crate) fn write(&mut self, mut bytes: &[u8], uploader: &mut Uploader) {
        self.len += bytes.len() as u64;
        while let Some((fitting, rest)) =
            bytes.split_at_checked(MAX_CONTENT_BYTES - self.pending.len())
        {
            self.pending.extend_from_slice(fitting);
            self.cut(uploader);
            bytes = rest;
        }
        self.pending.extend_from_slice(bytes);
    }

    /// Ends the chunk being filled.
    pub(crate) fn cut(&mut self, uploader: &mut Uploader) {
        if !self.pending.is_empty() {
            let content = uploader.take(&mut self.pending);
            if let Some(listener) = &self.listener {
                listener
                    .send(HashWork::Add(content.clone()))
                    .expect("the listener outlives the writer");
            }
            self.ended += content.len() as u64;
            self.tickets.push(uploader.upload_as(content, uploader.stamp, self.level));
            self.ends.push(self.ended);
            uploader.count_chunk_in_manifest();
        }
    }

    /// Later drafts begin at `offset`, where a chunk was ended. No earlier [`Mark`] may be used.
    pub(crate) fn drop_before(&mut self, offset: u64) {
        let dropped = self.ends.partition_point(|&end| end <= offset);
        self.ends.drain(..dropped);
        self.tickets.drain(..dropped);
    }

    pub(crate) fn mark(&self) -> Mark {
        Mark { chunks: self.tickets.len(), pending: Bytes::copy_from_slice(&self.pending) }
    }

    /// Names chunks that hold the stream up to `mark`, and ends none.
    pub(crate) fn draft_to(&self, mark: Mark, uploader: &mut Uploader) -> Vec<Ticket> {
        let mut tickets = self.tickets[..mark.chunks].to_vec();
        if !mark.pending.is_empty() {
            tickets.push(uploader.upload(mark.pending));
        }
        tickets
    }

    /// Names chunks that hold the whole stream so far.
    pub(crate) fn draft(
        &mut self,
        open_chunks: OpenChunks,
        uploader: &mut Uploader,
    ) -> Vec<Ticket> {
        if open_chunks == OpenChunks::End {
            self.cut(uploader);
        }
        self.draft_to(self.mark(), uploader)
    }
}

impl StreamReader {
    /// A reader with nothing to read until [`seek`](Self::seek) is called.
    pub(crate) fn new(storage: &Storage, stream: &Stream, name: &'static str) -> StreamReader {
        let supply =
            Supply::Own { prefetcher: Prefetcher::new(storage), buffers: Buffers::default() };
        StreamReader::with_supply(stream, name, 0..0, supply)
    }

    /// A reader that is to take all of `range` as fast as it can. It must not seek.
    pub(crate) fn eager(
        storage: &Storage,
        meeting: &Meeting,
        stream: &Stream,
        name: &'static str,
        range: Range<u64>,
    ) -> StreamReader {
        let range = range.start..range.end.min(stream.len());
        let unpacker = Unpacker::new(storage, meeting, stream.pieces_of(&range).to_vec());
        StreamReader::with_supply(stream, name, range, Supply::Shared(unpacker))
    }

    fn with_supply(
        stream: &Stream,
        name: &'static str,
        range: Range<u64>,
        supply: Supply,
    ) -> StreamReader {
        let (stream, content, joined) = (stream.clone(), Bytes::new(), Vec::new());
        StreamReader { stream, name, range, supply, content, content_offset: 0, joined }
    }

    /// Makes `range` what is left to read, and starts to fetch it.
    pub(crate) fn seek(&mut self, range: Range<u64>) {
        self.range = range.start..range.end.min(self.stream.len());
        if self.buffered().is_empty() {
            self.prefetch();
        }
    }

    pub(crate) fn report_waits_to(&mut self, onlooker: Onlooker) {
        if let Supply::Own { prefetcher, .. } = &mut self.supply {
            prefetcher.onlooker = Some(onlooker);
        }
    }

    pub(crate) fn offset(&self) -> u64 {
        self.range.start
    }

    /// Exactly the next `len` bytes.
    #[inline]
    pub(crate) fn read(&mut self, len: usize) -> Result<&[u8], Error> {
        if self.buffered().len() >= len {
            return self.read_some(len);
        }
        self.require(len as u64)?;
        let mut joined = std::mem::take(&mut self.joined);
        joined.clear();
        joined.reserve_exact(len);
        while joined.len() < len {
            joined.extend_from_slice(self.read_some(len - joined.len())?);
        }
        self.joined = joined;
        Ok(&self.joined)
    }

    /// Some of the next `limit` bytes: at least one, unless `limit` is 0.
    #[inline]
    pub(crate) fn read_some(&mut self, limit: usize) -> Result<&[u8], Error> {
        if limit == 0 {
            return Ok(&[]);
        }
        if self.buffered().is_empty() {
            self.load()?;
        }
        let len = self.buffered().len().min(limit);
        let start = (self.range.start - self.content_offset) as usize;
        self.range.start += len as u64;
        Ok(&self.content[start..start + len])
    }

    #[inline]
    fn buffered(&self) -> &[u8] {
        let start = self.range.start.wrapping_sub(self.content_offset) as usize;
        let rest = self.content.get(start..).unwrap_or_default();
        &rest[..rest.len().min(self.range.end.saturating_sub(self.range.start) as usize)]
    }

    fn require(&self, len: u64) -> Result<(), Error> {
        if self.range.end.saturating_sub(self.range.start) < len {
            let problem = format!("ends at byte {}, in the middle of a record", self.range.end);
            return Err(Error::damaged(self.name, problem));
        }
        Ok(())
    }

    fn prefetch(&mut self) {
        if let Supply::Own { prefetcher, .. } = &mut self.supply {
            let pieces = self.stream.pieces_of(&self.range).iter().take(1 + CHUNKS_AHEAD);
            prefetcher.want(pieces.map(|piece| piece.chunk));
        }
    }

    #[cold]
    fn load(&mut self) -> Result<(), Error> {
        self.require(1)?;
        if self.range.start < self.stream.first {
            return Err(Error::BeforeStart(format!("byte {} of {}", self.range.start, self.name)));
        }
        self.prefetch();
        let place = self.stream.places(&self.range).start;
        let len = self.stream.pieces[place].len;
        // This frees the buffer, and a failure leaves nothing to be read.
        self.content = Bytes::new();
        self.content = match &mut self.supply {
            Supply::Own { prefetcher, buffers } => {
                let mut content = buffers.empty();
                prefetcher.take(len, &mut content)?;
                buffers.lend(content)
            }
            Supply::Shared(unpacker) => unpacker.take().expect("the range has a chunk left")?,
        };
        self.content_offset = self.stream.ends[place] - u64::from(len);
        Ok(())
    }
}
