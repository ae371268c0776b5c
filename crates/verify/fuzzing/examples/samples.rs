//! Writes each target's samples into a folder of its own, for a fuzzer to start from.

use std::{fs, io, path::PathBuf};

fn main() -> io::Result<()> {
    let corpus = std::env::args_os().nth(1).ok_or(io::Error::other("usage: samples FOLDER"))?;
    for target in contrail_fuzzing::TARGETS {
        let folder = PathBuf::from(&corpus).join(target.name);
        fs::create_dir_all(&folder)?;
        for (number, sample) in (target.samples)().iter().enumerate() {
            fs::write(folder.join(format!("sample-{number}")), sample)?;
        }
    }
    Ok(())
}
