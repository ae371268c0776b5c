//! Source text, from the archive that `guests/kit/embed-sources` puts in an ELF file.

use std::{
    collections::BTreeMap,
    io::{self, Read},
};

use contrail_api::Code;

use crate::{printable, sections::Sections};

/// It holds a tar archive, compressed with gzip.
const SECTION: &str = ".contrail.sources";
/// A small archive may unpack to any size. SQLite's source has 9 MiB.
const UNPACKED_BYTES_MAX: u64 = 64 << 20;

/// Gives each place in the code the text of its line, if its file is in the archive.
pub(crate) fn add_text<'c>(sections: &Sections<'_>, places: impl Iterator<Item = &'c mut Code>) {
    let mut by_file: BTreeMap<String, Vec<&mut Code>> = BTreeMap::new();
    for code in places {
        if let Some(file) = code.file.as_deref().filter(|_| code.line.is_some()) {
            by_file.entry(relative(file).to_owned()).or_default().push(code);
        }
    }
    // What was read before any damage is kept.
    _ = read_archive(sections.named(SECTION), by_file);
}

fn read_archive(archive: &[u8], mut by_file: BTreeMap<String, Vec<&mut Code>>) -> io::Result<()> {
    let unpacked = flate2::read::GzDecoder::new(archive).take(UNPACKED_BYTES_MAX);
    let mut archive = tar::Archive::new(unpacked);
    let mut files = archive.entries()?;
    // The holes of a sparse file are filled in after unpacking, so the texts need their own limit.
    let mut left_bytes = UNPACKED_BYTES_MAX;
    while !by_file.is_empty()
        && let Some(mut file) = files.next().transpose()?
    {
        let Some(mut places) = by_file.remove(relative(&printable(&file.path_bytes()))) else {
            continue;
        };
        left_bytes = left_bytes.checked_sub(file.size()).ok_or(io::ErrorKind::FileTooLarge)?;
        let mut text = Vec::new();
        file.read_to_end(&mut text)?;
        places.sort_by_key(|code| code.line);
        let mut lines = (1..).zip(text.split(|&byte| byte == b'\n')).peekable();
        for code in places {
            while lines.next_if(|&(number, _)| Some(number) < code.line).is_some() {}
            code.text = lines.peek().map(|(_, line)| printable(&without_tabs(line.trim_ascii())));
        }
    }
    Ok(())
}

/// `tar` drops a leading slash, and the debug information a leading dot.
fn relative(path: &str) -> &str {
    path.trim_start_matches("./").trim_start_matches('/')
}

fn without_tabs(line: &[u8]) -> Vec<u8> {
    let shown = line.iter().take(crate::LONGEST_NAME);
    shown.map(|&byte| if byte == b'\t' { b' ' } else { byte }).collect()
}

#[cfg(test)]
mod tests {
    use flate2::{Compression, write::GzEncoder};
    use tar::{Builder, EntryType, Header};

    use super::*;

    /// The text of the first line of each of some files, which are all hole.
    fn first_lines_of_holes(sizes: &[u64]) -> Vec<Option<String>> {
        let mut archive = Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
        for (number, &size) in sizes.iter().enumerate() {
            let mut header = Header::new_gnu();
            header.set_entry_type(EntryType::GNUSparse);
            header.set_size(0);
            let extension = header.as_gnu_mut().unwrap();
            extension.set_real_size(size);
            extension.sparse[0].set_offset(size);
            extension.sparse[0].set_length(0);
            archive.append_data(&mut header, number.to_string(), io::empty()).unwrap();
        }
        let archive = archive.into_inner().unwrap().finish().unwrap();
        let mut places = vec![Code { line: Some(1), ..Code::default() }; sizes.len()];
        let by_file = places.iter_mut().enumerate().map(|(at, code)| (at.to_string(), vec![code]));
        _ = read_archive(&archive, by_file.collect());
        places.into_iter().map(|code| code.text).collect()
    }

    #[test]
    fn the_holes_of_sparse_files_count_toward_the_limit() {
        let lines = first_lines_of_holes(&[1000, UNPACKED_BYTES_MAX / 2, UNPACKED_BYTES_MAX / 2]);
        assert_eq!(Vec::from_iter(lines.iter().map(Option::is_some)), [true, true, false]);
    }
}
