//! The folder of `generate --incidents`. Its files have plain names, which a user's may have too.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, anyhow};
use contrail_query::canonical_text;
use contrail_workload::Incident;
use sha2::{Digest, Sha256};

use crate::{
    exit::bad_input,
    files::{self, writing},
};

/// Has a line for each content that was ever saved in the folder. Only those are replaced.
const LEDGER_NAME: &str = ".contrail-incidents";
const ENDINGS: [&str; 3] = ["query.json", "answer", "txt"];

/// Refuses a folder in which saving incidents of these names would replace a file of the user's.
pub(crate) fn check<'a>(folder: &Path, names: impl Iterator<Item = &'a str>) -> anyhow::Result<()> {
    let ledger = fs::read_to_string(folder.join(LEDGER_NAME)).unwrap_or_default();
    for file in names.flat_map(|name| ENDINGS.map(|ending| format!("{name}.{ending}"))) {
        let path = folder.join(&file);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Ok(content) if ledger.contains(&ledger_line(&file, &content)) => {}
            _ => {
                let problem = anyhow!(
                    "this command did not write that file, or it has been changed since; move it away first"
                );
                return Err(bad_input(problem.context(writing(&path))));
            }
        }
    }
    Ok(())
}

pub(crate) fn save(folder: &Path, incidents: &[Incident]) -> anyhow::Result<()> {
    check(folder, incidents.iter().map(|incident| incident.name))?;
    let path = folder.join(LEDGER_NAME);
    let note = |line: String| {
        let mut ledger = File::options().append(true).create(true).open(&path)?;
        ledger.write_all(line.as_bytes())?;
        ledger.sync_all()
    };
    for Incident { name, story, query, answer } in incidents {
        let texts = [query.to_json() + "\n", canonical_text(answer), format!("{story}\n")];
        for (ending, text) in ENDINGS.iter().zip(texts) {
            let file = format!("{name}.{ending}");
            note(ledger_line(&file, text.as_bytes())).with_context(|| writing(&path))?;
            files::write(&folder.join(file), text.as_bytes())?;
        }
    }
    Ok(())
}

fn ledger_line(file: &str, content: &[u8]) -> String {
    format!("{}  {file}\n", hex::encode(Sha256::digest(content)))
}
