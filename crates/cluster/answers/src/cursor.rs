//! Cuts a stream of text into rows, each passed on exactly once.

use bytes::{Buf, Bytes, BytesMut};
use memchr::{memchr, memchr_iter, memrchr};

/// [`Cursor::splitting`] holds at most this much of an unfinished row.
const WHOLE_ROW_BYTES_MAX: usize = 256 << 10;

/// Remembers how much it has let through, so that a stream can be started over from any earlier row
/// with no gap and no repeat. It holds at most one unfinished row.
#[derive(Clone, Debug)]
pub struct Cursor {
    /// Of the last row that has been passed on to its end.
    last_sink: Option<u64>,
    /// How much of the row after that has been passed on.
    passed_bytes: usize,
    unfinished: BytesMut,
    unfinished_bytes_max: usize,
    /// The row that the stream is in, if that is too long to hold.
    long_row: Option<LongRow>,
}

#[derive(Clone, Copy, Debug)]
struct LongRow {
    sink: Option<u64>,
    fed_bytes: usize,
}

/// Cuts off what a [`Cursor`] passes on after a last sink.
#[derive(Debug)]
pub struct RowsThrough {
    last_wanted: u64,
    /// The sink of the row that the text so far has left unfinished.
    open_row: Option<u64>,
}

impl Cursor {
    /// It passes on only whole rows.
    pub fn after(last_sink: Option<u64>) -> Cursor {
        Cursor { unfinished_bytes_max: usize::MAX, ..Cursor::splitting(last_sink) }
    }

    /// It passes on a long row in pieces, of which the first has the sink and its tab.
    pub fn splitting(last_sink: Option<u64>) -> Cursor {
        Cursor {
            last_sink,
            passed_bytes: 0,
            unfinished: BytesMut::new(),
            unfinished_bytes_max: WHOLE_ROW_BYTES_MAX,
            long_row: None,
        }
    }

    /// Prepares for a new stream, which must begin with a row and reach back to the returned sink.
    pub fn restart(&mut self) -> Option<u64> {
        self.unfinished.clear();
        self.long_row = None;
        self.last_sink
    }

    pub fn last_sink(&self) -> Option<u64> {
        self.last_sink
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished.len()
    }

    /// How much it has passed on of a row that has not ended.
    pub fn open_row_bytes(&self) -> usize {
        self.passed_bytes
    }

    /// What `text` adds to all that has been passed on. That may be nothing.
    pub fn feed(&mut self, mut text: &[u8]) -> Bytes {
        let mut before = Bytes::new();
        if let Some(row) = self.long_row {
            let length = memchr(b'\n', text).map_or(text.len(), |newline| newline + 1);
            let piece = text.split_off(..length).expect("it is within the text");
            before = self.feed_long_row(row, Bytes::copy_from_slice(piece));
        }
        let (rows, mut after) = (self.feed_whole_rows(text), Bytes::new());
        if self.unfinished.len() > self.unfinished_bytes_max {
            let piece = std::mem::take(&mut self.unfinished).freeze();
            after = self.feed_long_row(LongRow { sink: sink(&piece), fed_bytes: 0 }, piece);
        }
        if before.is_empty() && after.is_empty() {
            rows
        } else {
            [before, rows, after].concat().into()
        }
    }

    fn feed_long_row(&mut self, row: LongRow, piece: Bytes) -> Bytes {
        let (fed_bytes, has_ended) = (row.fed_bytes + piece.len(), piece.ends_with(b"\n"));
        self.long_row = (!has_ended).then_some(LongRow { fed_bytes, ..row });
        if row.sink <= self.last_sink || fed_bytes <= self.passed_bytes {
            return Bytes::new();
        }
        let new = piece.slice(self.passed_bytes - row.fed_bytes..);
        (self.last_sink, self.passed_bytes) =
            if has_ended { (row.sink, 0) } else { (self.last_sink, fed_bytes) };
        new
    }

    fn feed_whole_rows(&mut self, text: &[u8]) -> Bytes {
        let Some(last_newline) = memrchr(b'\n', text) else {
            self.unfinished.extend_from_slice(text);
            return Bytes::new();
        };
        // Only the new text is searched, since the row that it ends may have gigabytes.
        let before_last_row = memrchr(b'\n', &text[..last_newline]);
        let last_row = before_last_row.map_or(0, |newline| self.unfinished.len() + newline + 1);
        self.unfinished.extend_from_slice(&text[..=last_newline]);
        let mut rows = std::mem::replace(&mut self.unfinished, text[last_newline + 1..].into());
        let last_sink = sink(&rows[last_row..]);
        while sink(&rows) <= self.last_sink
            && let Some(newline) = memchr(b'\n', &rows)
        {
            _ = rows.split_to(newline + 1);
        }
        if !rows.is_empty() {
            self.last_sink = last_sink;
            // An earlier stream may have brought the first of these in pieces.
            rows.advance(std::mem::take(&mut self.passed_bytes));
        }
        rows.freeze()
    }
}

impl RowsThrough {
    pub fn new(last_wanted: u64) -> RowsThrough {
        RowsThrough { last_wanted, open_row: None }
    }

    /// The wanted beginning of `text`, and whether no later text can be wanted.
    pub fn feed(&mut self, text: Bytes) -> (Bytes, bool) {
        let open_row = self.open_row;
        let sink_at =
            |start: usize| open_row.filter(|_| start == 0).or_else(|| sink(&text[start..]));
        let last_row =
            memrchr(b'\n', &text[..text.len().saturating_sub(1)]).map_or(0, |end| end + 1);
        let (last_sink, has_ended) = (sink_at(last_row), text.ends_with(b"\n"));
        self.open_row = last_sink.filter(|_| !has_ended);
        if last_sink <= Some(self.last_wanted) {
            return (text, has_ended && last_sink == Some(self.last_wanted));
        }
        let mut starts = std::iter::once(0).chain(memchr_iter(b'\n', &text).map(|end| end + 1));
        let first_beyond = starts.find(|&start| sink_at(start) > Some(self.last_wanted));
        (text.slice(..first_beyond.expect("the last row is beyond")), true)
    }
}

/// The last sink that follows a newline in some text, which may be cut anywhere.
pub fn last_sink_in(text: &[u8]) -> Option<u64> {
    sink(&text[memrchr(b'\n', &text[..memrchr(b'\t', text)?])? + 1..])
}

fn sink(row: &[u8]) -> Option<u64> {
    std::str::from_utf8(&row[..memchr(b'\t', row)?]).ok()?.parse().ok()
}
