//! The built-in guests, their recordings, and the events in those.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::Rng;
use serde::{Deserialize, Deserializer};
use tempfile::TempDir;

use crate::Bench;
use crate::cluster::Cluster;
use crate::program::{Call, Program};

#[derive(Debug)]
pub(crate) struct Guest {
    pub(crate) name: &'static str,
    /// A text in those replies that draw on much of the guest's state.
    pub(crate) report: &'static str,
    /// So many of its instructions stay alive that linking may give up, and the oracle is slow.
    pub(crate) is_dense: bool,
}

/// In the order of their popularity in the mix.
const GUESTS: &[Guest] = &[
    Guest { name: "routing", report: "REPORT ", is_dense: false },
    Guest { name: "sqlite", report: "REPORT", is_dense: false },
    Guest { name: "compactor", report: "HASH", is_dense: false },
    Guest { name: "duktape", report: "INVOICE", is_dense: false },
    Guest { name: "mixer", report: "SEAL", is_dense: false },
    Guest { name: "chains", report: "DIGEST", is_dense: false },
    Guest { name: "skew", report: "PARITY", is_dense: false },
    Guest { name: "blowup", report: "LOAD", is_dense: true },
    Guest { name: "learner", report: "SCORE", is_dense: true },
];
/// These are measured only when they are asked for by name.
const EXTREME_GUESTS: &[Guest] = &[
    Guest { name: "classifier", report: "SCORE", is_dense: true },
    Guest { name: "walker", report: "PAGE", is_dense: false },
    Guest { name: "scatter", report: "CELL", is_dense: true },
    Guest { name: REDIS, report: "total:", is_dense: false },
];
/// It is no built-in guest, since it is built from Debian's source. This script does that, and records it.
const REDIS: &str = "redis";
const REDIS_SCRIPT: &str = "guests/kit/examples/redis/generate";
/// A run that falls further short of the length asked for would make the figures look too good.
const LENGTH_PERCENT_MIN: u64 = 90;

#[derive(Debug)]
pub(crate) struct Recording {
    pub(crate) guest: &'static Guest,
    pub(crate) facts: Facts,
    place: Place,
    reference: Program,
}

/// For recordings that are too large for this machine's disk.
#[derive(Debug, clap::Args)]
pub(crate) struct Uploaded {
    /// Generate none, and use these recordings of the cluster, the most popular first
    #[arg(long, value_name = "GUEST=ID", value_delimiter = ',', value_parser = guest_and_id, requires = "cluster")]
    uploaded: Vec<(&'static Guest, String)>,
}

#[derive(Debug)]
enum Place {
    /// It has the recording in `rec`, and the planted incidents in `incidents`. No measured
    /// command is ever given it, since a query or `link` may leave a graph there.
    Folder { path: PathBuf, _removal: Option<TempDir> },
    /// Only the cluster with this `client.toml` has the recording.
    Cluster(PathBuf),
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Facts {
    pub(crate) id: String,
    pub(crate) instructions: u64,
    pub(crate) inputs: u64,
    pub(crate) outputs: u64,
    pub(crate) output_sha256: String,
    #[serde(deserialize_with = "digits")]
    pub(crate) first_time: u64,
    pub(crate) stored_bytes: u64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Event {
    pub(crate) number: u64,
    pub(crate) position: u64,
    pub(crate) length: u64,
    pub(crate) channel: u64,
    pub(crate) instruction: u64,
    #[serde(deserialize_with = "digits")]
    pub(crate) time: u64,
}

impl Guest {
    pub(crate) const ROUTING: &'static Guest = &GUESTS[0];

    pub(crate) fn all() -> Vec<&'static Guest> {
        GUESTS.iter().collect()
    }

    pub(crate) fn named(name: &str) -> Result<&'static Guest, String> {
        let mut guests = GUESTS.iter().chain(EXTREME_GUESTS);
        let names: Vec<_> = guests.clone().map(|guest| guest.name).collect();
        let guest = guests.find(|guest| guest.name == name);
        guest.ok_or_else(|| format!("the guests are {}", names.join(", ")))
    }
}

impl Uploaded {
    /// It is empty if none was named. Otherwise the benchmark takes the longest one's length.
    pub(crate) async fn open(
        &self,
        bench: &mut Bench,
        cluster: &Cluster,
    ) -> Result<Vec<Arc<Recording>>> {
        let opening = self.uploaded.iter().map(|(guest, id)| bench.uploaded(cluster, guest, id));
        let recordings = try_join_all(opening).await?;
        let longest = recordings.iter().map(|recording| recording.facts.instructions).max();
        bench.instructions = longest.unwrap_or(bench.instructions);
        Ok(recordings)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.uploaded.is_empty()
    }
}

fn guest_and_id(text: &str) -> Result<(&'static Guest, String), String> {
    let (guest, id) = text.split_once('=').ok_or("expected a guest, `=`, and an ID or a name")?;
    Ok((Guest::named(guest)?, id.into()))
}

impl Bench {
    pub(crate) async fn generate(&mut self, guest: &'static Guest) -> Result<Arc<Recording>> {
        Ok(self.generate_all(&[guest]).await?.remove(0))
    }

    /// Side by side, each with a seed of its own.
    pub(crate) async fn generate_all(
        &mut self,
        guests: &[&'static Guest],
    ) -> Result<Vec<Arc<Recording>>> {
        let seeds: Vec<u32> = guests.iter().map(|_| self.random.random()).collect();
        let record = |(&guest, seed)| self.record(guest, self.instructions, seed, None);
        try_join_all(guests.iter().zip(seeds).map(record)).await
    }

    /// So many runs of the routing server, each of this length and with so many checkpoints.
    pub(crate) async fn generate_routing(
        &mut self,
        count: usize,
        instructions: u64,
        checkpoints: u64,
    ) -> Result<Vec<Arc<Recording>>> {
        let seeds: Vec<u32> = (0..count).map(|_| self.random.random()).collect();
        let option = format!("--checkpoint-every={}", instructions / checkpoints);
        let record = |seed| self.record(Guest::ROUTING, instructions, seed, Some(&option));
        try_join_all(seeds.into_iter().map(record)).await
    }

    /// Each also has the [traffic](Recording::traffic) that repeats it.
    pub(crate) async fn generate_with_traffic(
        &mut self,
        guests: &[&'static Guest],
        instructions: u64,
    ) -> Result<Vec<Arc<Recording>>> {
        let seeds: Vec<u32> = guests.iter().map(|_| self.random.random()).collect();
        let record =
            |(&guest, seed)| self.record(guest, instructions, seed, Some("--traffic-out=traffic"));
        try_join_all(guests.iter().zip(seeds).map(record)).await
    }

    async fn record(
        &self,
        guest: &'static Guest,
        instructions: u64,
        seed: u32,
        option: Option<&str>,
    ) -> Result<Arc<Recording>> {
        let name = format!("{}-{instructions:e}-{seed}", guest.name);
        let kept = self.keep.as_ref().map(|keep| keep.join(&name));
        let (path, removal) = match kept {
            Some(kept) if kept.exists() => (kept, None),
            kept => {
                eprintln!("generating {name}");
                let folder = tempfile::tempdir_in(self.keep.as_ref().unwrap_or(&self.scratch))?;
                let call = self.generator(guest, instructions, seed)?.args(option);
                call.with(|command| command.current_dir(folder.path())).text().await?;
                match kept {
                    Some(kept) => fs::rename(folder.keep(), &kept).map(|()| (kept, None))?,
                    None => (folder.path().to_owned(), Some(folder)),
                }
            }
        };
        let facts: Facts = self.reference.call(["info"]).arg(path.join("rec")).json().await?;
        ensure!(
            facts.instructions >= instructions / 100 * LENGTH_PERCENT_MIN,
            "the run {name} has ended after only {} instructions",
            facts.instructions
        );
        let place = Place::Folder { path, _removal: removal };
        Ok(Arc::new(Recording { guest, facts, place, reference: self.reference.clone() }))
    }

    /// Leaves the recording in `rec`, and any planted incidents in `incidents`.
    fn generator(&self, guest: &Guest, instructions: u64, seed: u32) -> Result<Call> {
        if guest.name == REDIS {
            let script = Path::new(REDIS_SCRIPT).canonicalize();
            let script = script
                .context("the guest redis needs the root of the source as the working folder")?;
            let size = [instructions.to_string(), seed.to_string()];
            return Ok(Call::new(script).arg(self.reference.path()).args(size));
        }
        let size = [format!("--instructions={instructions}"), format!("--seed={seed}")];
        let call = self.reference.call(["generate", guest.name]).args(size);
        Ok(call.args(["--out=rec", "--incidents=incidents"]))
    }

    /// A generated recording that `cluster` has already, under this ID or name.
    pub(crate) async fn uploaded(
        &self,
        cluster: &Cluster,
        guest: &'static Guest,
        id: &str,
    ) -> Result<Arc<Recording>> {
        let client_file = cluster.client_file().to_owned();
        let facts = self.reference.call(["info", id, "--cluster"]).arg(&client_file).json().await?;
        let place = Place::Cluster(client_file);
        Ok(Arc::new(Recording { guest, facts, place, reference: self.reference.clone() }))
    }
}

impl Recording {
    pub(crate) fn is_local(&self) -> bool {
        matches!(self.place, Place::Folder { .. })
    }

    /// Where `generate` left one of its other outputs, such as `incidents`.
    pub(crate) fn file(&self, name: &str) -> Option<PathBuf> {
        match &self.place {
            Place::Folder { path, .. } => Some(path.join(name)),
            Place::Cluster(_) => None,
        }
    }

    pub(crate) fn traffic(&self) -> Result<PathBuf> {
        self.file("traffic").context("only a generated recording has its traffic")
    }

    /// A length of this run that `cluster` has. Only its ID is its own.
    pub(crate) fn length(&self, cluster: &Cluster, id: &str) -> Arc<Recording> {
        let (facts, place) = (
            Facts { id: id.into(), ..self.facts.clone() },
            Place::Cluster(cluster.client_file().into()),
        );
        Arc::new(Recording { guest: self.guest, facts, place, reference: self.reference.clone() })
    }

    /// The first event of one side, `--inputs` or `--outputs`, that comes after so many instructions.
    pub(crate) async fn first_after(&self, side: &str, instructions: u64) -> Result<Event> {
        let event = async |number| {
            self.events(&[&format!("{side}={number}")], 1)
                .await?
                .pop()
                .context("the run has no such event")
        };
        let count = if side == "--inputs" { self.facts.inputs } else { self.facts.outputs };
        let (mut low, mut high) = (0, count.saturating_sub(1));
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if event(middle).await?.instruction < instructions {
                (middle + 1, high)
            } else {
                (low, middle)
            };
        }
        event(low).await
    }

    /// A folder that holds the recording and nothing derived from it. Its files are hard links.
    pub(crate) fn fresh_copy(&self) -> Result<TempDir> {
        let Place::Folder { path, .. } = &self.place else {
            anyhow::bail!("only the cluster has the recording {}", self.facts.id);
        };
        let copy = tempfile::tempdir_in(path)?;
        link_files(&path.join("rec"), copy.path()).context("cannot copy a recording")?;
        Ok(copy)
    }

    /// At most `limit` of the events that the options of `contrail events` choose.
    pub(crate) async fn events(&self, options: &[&str], limit: usize) -> Result<Vec<Event>> {
        #[derive(Deserialize)]
        struct Listing {
            events: Vec<Event>,
        }
        let target: Vec<OsString> = match &self.place {
            Place::Folder { path, .. } => vec![path.join("rec").into()],
            Place::Cluster(file) => vec![(&self.facts.id).into(), "--cluster".into(), file.into()],
        };
        let call = self.reference.call(["events"]).args(target).args(options);
        Ok(call.arg(format!("--limit={limit}")).json::<Listing>().await?.events)
    }
}

fn link_files(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => link_files(&entry.path(), &to.join(entry.file_name()))?,
            false => fs::hard_link(entry.path(), to.join(entry.file_name()))?,
        }
    }
    Ok(())
}

pub(crate) fn bytes_in(path: &Path) -> std::io::Result<u64> {
    match path.is_dir() {
        true => fs::read_dir(path)?.map(|entry| bytes_in(&entry?.path())).sum(),
        false => Ok(path.metadata()?.len()),
    }
}

/// A time is written as a string, since it is too large for JavaScript's numbers.
fn digits<'a, D: Deserializer<'a>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}
