//! Reads the database file of a stopped member, or a copy of a running one's, which is a B+ tree in the format of bbolt.
//!
//! A page has a header of 16 bytes, then elements of 16 bytes, and then the keys and values to which
//! those point. The root tree's values are *buckets*, which are trees in turn.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};

const HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const BRANCH: u64 = 1;
const LEAF: u64 = 2;
const MAGIC: u64 = 0xed0c_daed;
/// These two stop the walk in a damaged file.
const DEPTH_MAX: usize = 16;
const PAGE_BYTES_MAX: u64 = 64 << 20;

pub(super) struct Database<'a> {
    file: &'a File,
    page_bytes: u64,
    root: u64,
}

/// Bytes of the file, with their place in it.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    pub(super) offset: u64,
    pub(super) bytes: &'a [u8],
}

/// Is given a key and its value.
type Visitor<'a> = &'a mut dyn FnMut(&[u8], Span<'_>) -> Result<()>;

impl Database<'_> {
    pub(super) fn open(file: &File) -> Result<Database<'_>> {
        let read_meta = |offset| {
            let mut bytes = [0; 72];
            file.read_exact_at(&mut bytes, offset)?;
            let meta = Span { offset, bytes: &bytes };
            ensure!(meta.number(16, 4)? == MAGIC, "the file is not a database");
            let (page_bytes, root) = (meta.number(24, 4)?, meta.number(32, 8)?);
            Ok((meta.number(64, 8)?, Database { file, page_bytes, root }))
        };
        // Transactions write the first two pages in turn.
        let (first_transaction, first) = read_meta(0)?;
        let (second_transaction, second) = read_meta(first.page_bytes)?;
        Ok(if first_transaction > second_transaction { first } else { second })
    }

    /// Goes through a bucket in the order of its keys.
    pub(super) fn visit_bucket(&self, name: &[u8], visit: Visitor<'_>) -> Result<()> {
        self.visit_tree(self.root, 0, &mut |key, bucket| match bucket.number(0, 8)? {
            _ if key != name => Ok(()),
            // A small bucket has its one page inside itself.
            0 => {
                let length = bucket.bytes.len().saturating_sub(HEADER_BYTES);
                self.visit_page(bucket.part(HEADER_BYTES, length)?, 0, visit)
            }
            root => self.visit_tree(root, 0, visit),
        })
    }

    fn visit_tree(&self, root: u64, depth: usize, visit: Visitor<'_>) -> Result<()> {
        let (offset, mut bytes) = (root.saturating_mul(self.page_bytes), vec![0; HEADER_BYTES]);
        self.file.read_exact_at(&mut bytes, offset)?;
        let header = Span { offset, bytes: &bytes };
        let (number, length) =
            (header.number(0, 8)?, (header.number(12, 4)? + 1) * self.page_bytes);
        let is_plausible = number == root && depth < DEPTH_MAX && length <= PAGE_BYTES_MAX;
        ensure!(is_plausible, "page {root} is damaged");
        bytes.resize(length as usize, 0);
        self.file.read_exact_at(&mut bytes, offset)?;
        self.visit_page(Span { offset, bytes: &bytes }, depth, visit)
    }

    fn visit_page(&self, page: Span<'_>, depth: usize, visit: Visitor<'_>) -> Result<()> {
        let (kind, count) = (page.number(8, 2)?, page.number(10, 2)? as usize);
        for element in (0..count).map(|index| HEADER_BYTES + index * ELEMENT_BYTES) {
            let field = |at| page.number(element + at, 4).map(|number| number as usize);
            match kind {
                BRANCH => self.visit_tree(page.number(element + 8, 8)?, depth + 1, visit)?,
                LEAF => {
                    let (start, key_bytes) = (element + field(4)?, field(8)?);
                    let value = page.part(start + key_bytes, field(12)?)?;
                    visit(page.part(start, key_bytes)?.bytes, value)?;
                }
                _ => bail!("the page at byte {} is damaged", page.offset),
            }
        }
        Ok(())
    }
}

impl<'a> Span<'a> {
    fn part(self, start: usize, length: usize) -> Result<Span<'a>> {
        let bytes = self.bytes.get(start..start + length).context("a page is damaged")?;
        Ok(Span { offset: self.offset + start as u64, bytes })
    }

    fn number(self, start: usize, length: usize) -> Result<u64> {
        let bytes = self.part(start, length)?.bytes;
        Ok(bytes.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }
}
