//! The pages of a checkpoint in formats 1 to 4: whole lines, which in a delta are the XOR of two states.

use contrail_machine::{LINE_SIZE, Memory, Page, set_bits};

use super::{Flaw, Lines, ZERO_PAGE, differing_lines, reader::PageSink};
use crate::stream::StreamReader;

/// A page's number and the mask of its lines.
const HEADER_SIZE: usize = 12;

/// Applies the next page of `stream`.
pub(super) fn read_page(stream: &mut StreamReader, sink: &mut PageSink<'_>) -> Result<(), Flaw> {
    let header = stream.read(HEADER_SIZE)?;
    let number = u32::from_le_bytes(*header.first_chunk().expect("the header is whole"));
    let mask = u64::from_le_bytes(*header.last_chunk().expect("the header is whole"));
    let is_key = sink.is_key;
    let lines = sink.open(number)?;
    let stored = stream.read(mask.count_ones() as usize * LINE_SIZE)?;
    let stored = set_bits(mask).zip(stored.as_chunks().0);
    if is_key {
        set_bits(!mask).for_each(|line| lines[line] = [0; LINE_SIZE]);
        stored.for_each(|(line, bytes)| lines[line] = *bytes);
    } else {
        stored.for_each(|(line, bytes)| lines[line] = super::xor(&lines[line], bytes));
    }
    Ok(())
}

/// Only for making a lost chunk again. `earlier` is `None` in a key, and for a page's first use.
pub(super) fn write_page(
    page: Page,
    memory: &Memory,
    earlier: Option<&Lines>,
    write: &mut impl FnMut(&[u8]),
) {
    let (now, base) = (super::lines(memory, page), earlier.unwrap_or(&ZERO_PAGE));
    let mask = differing_lines(now, base);
    if mask != 0 || earlier.is_none() {
        write(&page.number().to_le_bytes());
        write(&mask.to_le_bytes());
        set_bits(mask).for_each(|line| write(&super::xor(&now[line], &base[line])));
    }
}
