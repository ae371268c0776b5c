//! When each fault struck. It is plain text, so that whatever injects faults can write it.
//!
//! A line is `BEGAN LIFTED KIND TARGET [RECOVERED]`, with times in seconds since 1970 and any
//! words for the kind and the target. What follows a `#` is for people.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};

use crate::history::Seconds;

const FILE_NAME: &str = "faults.log";
/// The kind of a fault that leaves fewer than three storage machines from its beginning until it
/// is lifted.
pub(crate) const TOO_FEW_STORAGE: &str = "too-few-storage";
/// The same for a fault that leaves etcd without a majority.
pub(crate) const NO_QUORUM: &str = "no-quorum";
/// The target of a fault that strikes more than one machine.
pub(crate) const SEVERAL: &str = "several";
/// The target of a fault that harms the linked graphs in the store.
pub(crate) const GRAPHS: &str = "graphs";
/// The target of a fault that puts one user's claims at risk.
pub(crate) const CLAIMS: &str = "claims";
/// The target of a fault that takes etcd's data away or damages it.
pub(crate) const ETCD: &str = "etcd";
/// The same, if a node loses its disk at that moment too.
pub(crate) const ETCD_AND_NODE: &str = "etcd-and-node";

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Fault {
    pub began: Seconds,
    pub lifted: Seconds,
    pub kind: String,
    pub target: String,
    /// When every process was ready again.
    pub recovered: Option<Seconds>,
}

impl Fault {
    pub(crate) fn ended(&self) -> Seconds {
        self.recovered.unwrap_or(self.lifted)
    }

    /// Whether all of something happened while the fault was in force.
    pub(crate) fn covers(&self, began: Seconds, ended: Seconds) -> bool {
        self.began <= began && ended <= self.lifted
    }

    pub(crate) fn overlaps(&self, began: Seconds, ended: Seconds) -> bool {
        self.began <= ended && began <= self.ended()
    }
}

pub(crate) fn append(folder: &Path, fault: &Fault, remark: &str) -> Result<()> {
    let Fault { began, lifted, kind, target, .. } = fault;
    let recovered = fault.recovered.map(|time| format!(" {time:.3}")).unwrap_or_default();
    let mut file = File::options().create(true).append(true).open(folder.join(FILE_NAME))?;
    Ok(writeln!(file, "{began:.3} {lifted:.3} {kind} {target}{recovered} # {remark}")?)
}

/// In the order in which they began. A folder with no log had no faults.
pub(crate) fn read(folder: &Path) -> Result<Vec<Fault>> {
    let path = folder.join(FILE_NAME);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut faults = Vec::new();
    for (index, line) in text.lines().enumerate() {
        faults.extend(
            parse(line).with_context(|| format!("{}, line {}", path.display(), index + 1))?,
        );
    }
    faults.sort_by(|one, other| one.began.total_cmp(&other.began));
    Ok(faults)
}

fn parse(line: &str) -> Result<Option<Fault>> {
    let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
    let (began, lifted, kind, target, recovered) = match words[..] {
        [] => return Ok(None),
        [began, lifted, kind, target] => (began, lifted, kind, target, None),
        [began, lifted, kind, target, recovered] => (began, lifted, kind, target, Some(recovered)),
        _ => bail!("a fault is `BEGAN LIFTED KIND TARGET [RECOVERED]`"),
    };
    let time = |word: &str| word.parse().with_context(|| format!("`{word}` is not a time"));
    Ok(Some(Fault {
        began: time(began)?,
        lifted: time(lifted)?,
        kind: kind.to_owned(),
        target: target.to_owned(),
        recovered: recovered.map(time).transpose()?,
    }))
}
