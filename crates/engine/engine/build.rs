//! Names this build's *edition*: a hash of all the code that gives summaries and messages their
//! form and meaning. A version number would do the same, until somebody forgot to raise it.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Every crate in these folders counts. All paths are relative to `crates/`.
const LAYERS: [&str; 2] = ["core", "engine"];
/// So do the libraries, and the inspections, which run in executors though they lie above the engine.
const OTHER_SOURCES: [&str; 5] = [
    "../Cargo.lock",
    "interface/explain/src",
    "interface/symbols/src",
    "interface/views/src",
    "cluster/node/src/inspections.rs",
];

fn main() -> io::Result<()> {
    let (crates, mut hasher) = (Path::new("../.."), blake3::Hasher::new());
    let mut sources = Vec::from(OTHER_SOURCES.map(|source| crates.join(source)));
    for layer in LAYERS {
        let folders = entries(&crates.join(layer))?.into_iter().map(|folder| folder.join("src"));
        sources.extend(folders.filter(|folder| folder.is_dir()));
    }
    for source in sources {
        println!("cargo::rerun-if-changed={}", source.display());
        add(&source, &mut hasher)?;
    }
    println!("cargo::rustc-env=CONTRAIL_EDITION={}", &hasher.finalize().to_hex()[..12]);
    Ok(())
}

fn add(path: &Path, hasher: &mut blake3::Hasher) -> io::Result<()> {
    if !path.is_dir() {
        hasher.update(blake3::hash(&fs::read(path)?).as_bytes());
        return Ok(());
    }
    let mut paths = entries(path)?;
    // An editor's stray files must not make two builds of one commit strangers.
    paths.retain(|path| path.is_dir() || path.extension().is_some_and(|ending| ending == "rs"));
    paths.iter().try_for_each(|path| add(path, hasher))
}

/// In order of their names.
fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<PathBuf>>>()?;
    paths.sort();
    Ok(paths)
}
