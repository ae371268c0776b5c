//! The two settings files: a node's (`contrail node --settings FILE`) and a client's
//! (`client.toml`). The launcher writes both, and people may write them by hand.

mod access;
mod authority;
mod client;
mod node;
mod secret;
mod space;

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub use bytesize::ByteSize;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use crate::access::{Access, SignOnSettings};
pub use crate::client::ClientSettings;
pub use crate::node::{
    ATTESTED_COPIES_KEY, COPIES_ASKED_KEY, COPIES_CONFIRMED_KEY, COPIES_MIN, Durability, Endpoint,
    EtcdSettings, GATEWAYS_PER_NODE, Limits, NodeSettings, POOL_MARK, SLOW_NODE_REPLY,
    StoreCredentials, StoreSettings, TlsFiles,
};
pub use crate::secret::Secret;
pub use crate::space::{Fullness, SPACE_REPORTS_PREFIX, Space, SpaceReport};

/// A settings file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct Error {
    path: PathBuf,
    problem: String,
}

impl Error {
    pub fn new(path: &Path, problem: impl ToString) -> Error {
        Error { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Reads any TOML file, naming the file and the line in an error.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = std::fs::read_to_string(path).map_err(|error| Error::new(path, error))?;
    toml::from_str(&text).map_err(|error| Error::new(path, error))
}

/// Writes any TOML file with [`write_private`].
pub fn write(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let text = toml::to_string_pretty(value).map_err(|error| Error::new(path, error))?;
    write_private(path, text.as_bytes()).map_err(|error| Error::new(path, error))
}

/// Replaces a file so that only its owner can read it, and so that a power loss leaves either the
/// old content or the new.
pub fn write_private(path: &Path, content: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension(format!("{:08x}.draft", rand::random::<u32>()));
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
    let written = file.write_all(content).and_then(|()| file.sync_all());
    if let Err(error) = written.and_then(|()| std::fs::rename(&draft, path)) {
        // The first error is the one worth reporting.
        let _ = std::fs::remove_file(&draft);
        return Err(error);
    }
    std::fs::File::open(folder_of(path))?.sync_all()
}

/// The folder from which the relative paths in a settings file start.
fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
