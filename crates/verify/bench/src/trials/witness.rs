//! Answers as they are kept in the folder, whoever gave them: `NAME.answer` has the text, and
//! `NAME.witness`, which is written last, says what it is about.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::plan::Inquiry;
use super::timing::Timing;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Witness {
    pub(super) name: String,
    pub(super) inquiry: Inquiry,
    /// Only a cluster's answer has one.
    pub(super) timing: Option<Timing>,
}

/// An answer that is being written.
#[derive(Debug)]
pub(super) struct Testimony {
    name: String,
    path: PathBuf,
    file: BufWriter<File>,
}

impl Witness {
    pub(super) fn load_all(folder: &Path) -> Result<Vec<Witness>> {
        let reading = |path: &Path| format!("cannot read {}", path.display());
        let mut witnesses = Vec::<Witness>::new();
        for entry in fs::read_dir(folder).with_context(|| reading(folder))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "witness") {
                let text = fs::read(&path).with_context(|| reading(&path))?;
                witnesses.push(serde_json::from_slice(&text).with_context(|| reading(&path))?);
            }
        }
        witnesses.sort_by_key(|it| it.timing.as_ref().map(|timing| timing.submitted));
        Ok(witnesses)
    }

    pub(super) fn lines(&self, folder: &Path) -> Result<std::io::Lines<impl BufRead + use<>>> {
        Ok(BufReader::new(File::open(folder.join(format!("{}.answer", self.name)))?).lines())
    }
}

impl Testimony {
    /// Never replaces an answer, so that a bad run cannot be made to vanish by another.
    pub(super) fn begin(folder: &Path, name: &str) -> Result<Testimony> {
        let path = folder.join(format!("{name}.answer"));
        let file = fs::create_dir_all(folder).and_then(|()| File::create_new(&path));
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Testimony { name: name.into(), path, file: BufWriter::new(file) })
    }

    pub(super) fn add(&mut self, lines: &[u8]) -> Result<()> {
        self.file.write_all(lines).with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub(super) fn end(mut self, inquiry: Inquiry, timing: Option<Timing>) -> Result<()> {
        let sha256 = timing.as_ref().and_then(|timing| timing.sha256.clone());
        let witness = serde_json::to_vec(&Witness { name: self.name, inquiry, timing })?;
        let path = self.path.with_extension("witness");
        let written = self.file.flush().and_then(|()| fs::write(&path, witness));
        let shared = written.and_then(|()| sha256.map_or(Ok(()), |it| share(&self.path, &it)));
        shared.with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Makes equal answers one file, since each may have gigabytes.
fn share(answer: &Path, sha256: &str) -> std::io::Result<()> {
    let first = answer.with_file_name(sha256);
    if !first.exists() {
        return fs::hard_link(answer, first);
    }
    fs::remove_file(answer)?;
    fs::hard_link(first, answer)
}
