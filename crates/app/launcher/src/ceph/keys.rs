//! What supervisors note among the monitors' keys, which the rejoin guard protects.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use anyhow::Result;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::json;

use super::Session;

/// The keys that begin with this text. Each goes on with a name, and holds JSON.
pub(super) struct Folder(pub &'static str);

impl Folder {
    pub(super) fn read<N, V>(&self, session: &Session) -> Result<BTreeMap<N, V>>
    where
        N: FromStr + Ord,
        V: DeserializeOwned,
    {
        read_after(session, self.0)
    }

    /// The entries whose names begin with `subfolder` and a slash, by the rest.
    pub(super) fn read_within<N, V>(
        &self,
        session: &Session,
        subfolder: &str,
    ) -> Result<BTreeMap<N, V>>
    where
        N: FromStr + Ord,
        V: DeserializeOwned,
    {
        read_after(session, &format!("{}{subfolder}/", self.0))
    }

    pub(super) fn clear(&self, session: &Session) -> Result<()> {
        self.read::<String, IgnoredAny>(session)?
            .keys()
            .try_for_each(|name| self.remove(session, name))
    }

    pub(super) fn put(
        &self,
        session: &Session,
        name: impl Display,
        value: &impl Serialize,
    ) -> Result<()> {
        let (key, value) = (format!("{}{name}", self.0), serde_json::to_string(value)?);
        let request = json!({ "prefix": "config-key set", "key": key, "val": value });
        session.command(&request, "").map(drop)
    }

    pub(super) fn remove(&self, session: &Session, name: impl Display) -> Result<()> {
        let request = json!({ "prefix": "config-key rm", "key": format!("{}{name}", self.0) });
        session.command(&request, "").map(drop)
    }
}

fn read_after<N, V>(session: &Session, start: &str) -> Result<BTreeMap<N, V>>
where
    N: FromStr + Ord,
    V: DeserializeOwned,
{
    let request = json!({ "prefix": "config-key dump", "key": start });
    let values: BTreeMap<String, String> = session.query_with(request)?;
    let entries = values.iter().filter_map(|(key, value)| {
        Some((key.strip_prefix(start)?.parse().ok()?, serde_json::from_str(value).ok()?))
    });
    Ok(entries.collect())
}
