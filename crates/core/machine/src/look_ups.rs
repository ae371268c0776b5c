//! The ranges of code and of memory in which a program asks the policy `table` to follow look-ups.
//! Section 1 of `docs/spec/questions.md` defines them.

use std::ops::Range;

use object::{
    LittleEndian, elf,
    read::elf::{FileHeader, SectionHeader},
};

use crate::{Address, LoadError};

const SECTION_NAME: &[u8] = b".contrail.lookups\0";
pub(crate) const RANGES_MAX: usize = 4096;

/// They ascend, and neither touch nor overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LookUps(Vec<Range<u32>>);

impl LookUps {
    /// A file whose sections cannot be read declares none, since the machine needs no sections.
    pub(crate) fn of(
        header: &elf::FileHeader32<LittleEndian>,
        file: &[u8],
    ) -> Result<LookUps, LoadError> {
        let (entries, _) = section(header, file).unwrap_or_default().as_chunks::<8>();
        if entries.len() > RANGES_MAX {
            return Err(LoadError::TooManyLookUps);
        }
        let mut ranges = Vec::from_iter(entries.iter().map(|&entry| {
            let entry = u64::from_le_bytes(entry);
            entry as u32..(entry >> 32) as u32
        }));
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, range| {
            let touches = next.start <= range.end;
            range.end = if touches { range.end.max(next.end) } else { range.end };
            touches
        });
        Ok(LookUps(ranges))
    }

    pub fn ranges(&self) -> &[Range<u32>] {
        &self.0
    }

    pub fn contains(&self, Address(address): Address) -> bool {
        let place = self.0.partition_point(|range| range.end <= address);
        self.0.get(place).is_some_and(|range| range.start <= address)
    }
}

fn section<'a>(header: &elf::FileHeader32<LittleEndian>, file: &'a [u8]) -> Option<&'a [u8]> {
    let sections = header.section_headers(LittleEndian, file).ok()?;
    let names = sections.get(header.shstrndx(LittleEndian, file).ok()? as usize)?;
    let names = names.data(LittleEndian, file).ok()?;
    // Only so many bytes of a name are read, since it may never end.
    let is_wanted = |section: &&elf::SectionHeader32<LittleEndian>| {
        let name = names.get(section.sh_name(LittleEndian) as usize..);
        name.is_some_and(|name| name.starts_with(SECTION_NAME))
    };
    sections.iter().find(is_wanted)?.data(LittleEndian, file).ok()
}
