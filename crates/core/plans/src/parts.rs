//! Gathers the blocks that a task writes into the parts of its answer.

use std::io::{self, Write};

use contrail_query::sets::Header;

use crate::{Host, OutputKind};

/// The first part goes out once it stands for this much text, and each later one once it stands for as
/// much as all before it. So the first rows come early, and there are few small parts.
const FIRST_PART_TEXT_BYTES: u64 = 1 << 20;

/// A part must stand for a stretch of the text, so it never ends within a set that several rows share.
pub(crate) struct PartWriter<'a> {
    host: &'a dyn Host,
    bytes: Vec<u8>,
    /// How many of `bytes` are whole blocks, and the text that those stand for.
    counted_bytes: usize,
    text_bytes: u64,
    emitted_text_bytes: u64,
}

impl<'a> PartWriter<'a> {
    pub(crate) fn new(host: &'a dyn Host) -> PartWriter<'a> {
        let (bytes, counted_bytes, text_bytes, emitted_text_bytes) = Default::default();
        PartWriter { host, bytes, counted_bytes, text_bytes, emitted_text_bytes }
    }

    /// Emits the whole blocks so far.
    pub(crate) fn emit(&mut self) -> io::Result<()> {
        if self.counted_bytes > 0 {
            let length = std::mem::take(&mut self.text_bytes);
            self.host.emit(OutputKind::Text { length }, &self.bytes[..self.counted_bytes])?;
            self.bytes.drain(..std::mem::take(&mut self.counted_bytes));
            self.emitted_text_bytes = self.emitted_text_bytes.saturating_add(length);
        }
        Ok(())
    }
}

impl Write for PartWriter<'_> {
    fn write(&mut self, blocks: &[u8]) -> io::Result<usize> {
        self.bytes.extend_from_slice(blocks);
        while let Some((header, length)) = Header::read(&self.bytes[self.counted_bytes..])?
            && self.counted_bytes + length <= self.bytes.len()
        {
            self.counted_bytes += length;
            self.text_bytes = self.text_bytes.saturating_add(header.text_bytes);
            let is_due = self.counted_bytes >= self.host.part_bytes()
                || self.text_bytes >= self.emitted_text_bytes.max(FIRST_PART_TEXT_BYTES);
            if is_due && header.ends_a_prefix() {
                self.emit()?;
            }
        }
        Ok(blocks.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
