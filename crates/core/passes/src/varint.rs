//! Numbers in seven bits a byte, lowest first, and byte strings that start with their length.

const LENGTH_BYTES_MAX: usize = 10;

#[inline(always)]
pub(crate) fn put(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline(always)]
pub(crate) fn take(bytes: &mut &[u8]) -> Option<u64> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
}

pub(crate) fn put_section(bytes: &mut Vec<u8>, section: &[u8]) {
    put(bytes, section.len() as u64);
    bytes.extend_from_slice(section);
}

pub(crate) fn take_section<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take(bytes)? as usize;
    bytes.split_off(..len)
}

/// Empty if all the sections are.
pub(crate) fn join<const N: usize>(sections: [&[u8]; N]) -> Vec<u8> {
    let mut bytes = Vec::new();
    if sections.iter().any(|section| !section.is_empty()) {
        bytes.reserve(sections.iter().map(|section| section.len() + LENGTH_BYTES_MAX).sum());
        sections.iter().for_each(|section| put_section(&mut bytes, section));
    }
    bytes
}

pub(crate) fn split<const N: usize>(mut bytes: &[u8]) -> Option<[&[u8]; N]> {
    let mut sections = [&[][..]; N];
    if !bytes.is_empty() {
        for section in &mut sections {
            *section = take_section(&mut bytes)?;
        }
    }
    bytes.is_empty().then_some(sections)
}
