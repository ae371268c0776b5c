//! A spool's [`Address`] on its disk. Nothing can be sent without it, so it is kept twice, with a checksum.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Address, Error};

pub(crate) const NAME: &str = "spool.json";
/// It is written first, so it is never older.
pub(crate) const SPARE_NAME: &str = "spare-spool.json";

#[derive(Serialize, Deserialize)]
struct Stored {
    /// With any fields that a later release has added.
    #[serde(flatten)]
    address: Value,
    /// Release 0.2.0 wrote none.
    checksum: Option<String>,
}

pub(crate) fn read(spool: &Path) -> Result<Address, Error> {
    read_copy(&spool.join(NAME))
        .or_else(|flaw| read_copy(&spool.join(SPARE_NAME)).map_err(|_| Error::NoAddress(flaw)))
}

pub(crate) fn write(spool: &Path, address: &Address) -> io::Result<()> {
    let address = serde_json::to_value(address)?;
    let text = serde_json::to_vec_pretty(&Stored { checksum: Some(checksum(&address)), address })?;
    [SPARE_NAME, NAME]
        .iter()
        .try_for_each(|name| contrail_settings::write_private(&spool.join(name), &text))
}

fn read_copy(file: &Path) -> io::Result<Address> {
    let stored: Stored = serde_json::from_slice(&fs::read(file)?)?;
    if stored.checksum.is_some_and(|expected| expected != checksum(&stored.address)) {
        return Err(io::Error::other("its checksum is wrong"));
    }
    Ok(serde_json::from_value(stored.address)?)
}

fn checksum(address: &Value) -> String {
    let mut sorted = address.clone();
    sorted.sort_all_objects();
    blake3::hash(sorted.to_string().as_bytes()).to_string()
}
