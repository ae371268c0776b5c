//! Cuts a stream of text into whole rows, each passed on exactly once.

use bytes::{Bytes, BytesMut};
use memchr::{memchr, memchr_iter, memrchr};

/// Remembers the last sink that it let through, so that a stream can be started over from any
/// earlier row with no gap and no repeat. It holds at most one unfinished row.
#[derive(Debug)]
pub struct Cursor {
    last_sink: Option<u64>,
    unfinished: BytesMut,
}

impl Cursor {
    pub fn after(last_sink: Option<u64>) -> Cursor {
        Cursor { last_sink, unfinished: BytesMut::new() }
    }

    /// Prepares for a new stream, which must begin with a row and reach back to the returned sink.
    pub fn restart(&mut self) -> Option<u64> {
        self.unfinished.clear();
        self.last_sink
    }

    pub fn last_sink(&self) -> Option<u64> {
        self.last_sink
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished.len()
    }

    /// The new whole rows that `text` completes. There may be none.
    pub fn feed(&mut self, text: &[u8]) -> Bytes {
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
        }
        rows.freeze()
    }
}

/// Those of some whole rows whose sink is at most `last`, and whether no later row can be such.
pub fn rows_through(rows: Bytes, last: u64) -> (Bytes, bool) {
    let last_row = memrchr(b'\n', &rows[..rows.len().saturating_sub(1)]).map_or(0, |end| end + 1);
    if sink(&rows[last_row..]) < Some(last) {
        return (rows, false);
    }
    let mut starts = std::iter::once(0).chain(memchr_iter(b'\n', &rows).map(|end| end + 1));
    let first_beyond = starts.find(|&start| sink(&rows[start..]) > Some(last));
    (rows.slice(..first_beyond.unwrap_or(rows.len())), true)
}

/// The last sink that follows a newline in some text, which may be cut anywhere.
pub fn last_sink_in(text: &[u8]) -> Option<u64> {
    sink(&text[memrchr(b'\n', &text[..memrchr(b'\t', text)?])? + 1..])
}

fn sink(row: &[u8]) -> Option<u64> {
    std::str::from_utf8(&row[..memchr(b'\t', row)?]).ok()?.parse().ok()
}
