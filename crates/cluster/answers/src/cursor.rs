//! Cuts a stream of text into whole rows, each passed on exactly once.

use bytes::{Bytes, BytesMut};
use memchr::{memchr, memrchr};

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

fn sink(row: &[u8]) -> Option<u64> {
    std::str::from_utf8(&row[..memchr(b'\t', row)?]).ok()?.parse().ok()
}
