//! Looks for objects in a store whose daemon does not run.
//!
//! A daemon keeps a list of the objects that it lacks. If it fails to read an object while it leads the
//! group, it puts that on the list too, and never reads it again. So only the disk can tell what it holds.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Setup;
use super::unfound::{Name, Object, Version};
use crate::supervisor::{self, Supervisor};

/// The tool takes Ceph's options only from its environment. The second spares it a second of waiting.
const TOOL_OPTIONS: &str = "--log-to-stderr=false --bdev-aio-poll-ms=1";

/// What one disk has of an unfound object.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Found {
    Nothing,
    Earlier(Version),
    /// Another version, of which the daemon does not know.
    Overlooked,
    /// The very version, though it may not have been readable.
    Wanted,
}

pub(super) struct StoppedStore<'a> {
    pub supervisor: &'a Supervisor,
    pub setup: &'a Setup,
    pub folder: &'a Path,
}

impl StoppedStore<'_> {
    /// The tool crashes if it is asked about any other.
    pub(super) fn groups(&self) -> Result<BTreeSet<String>> {
        let list = self.supervisor.run_tool(self.tool(&["--op", "list-pgs"]))?;
        Ok(list.lines().map(str::to_owned).collect())
    }

    /// A read that fails may end the list early, and silently.
    pub(super) fn objects(&self, group: &str) -> Result<BTreeSet<Name>> {
        let list = self.run(group, &["--op", "list"])?;
        list.lines().map(|line| Ok(serde_json::from_str::<(String, Name)>(line)?.1)).collect()
    }

    /// If the wanted version is there, and passes its checksums, the daemon will know that it has it.
    pub(super) fn look_for(&self, group: &str, object: &Object) -> Result<Found> {
        let name = serde_json::to_string(&object.name)?;
        let Some(version) = self.version_of(group, &name)? else { return Ok(Found::Nothing) };
        if version != object.need {
            let believed = self.believed_version(group, object.need)?;
            let is_known = version < object.need && believed.is_none_or(|it| it == version);
            return Ok(if is_known { Found::Earlier(version) } else { Found::Overlooked });
        }
        let oid = &object.name.oid;
        match self.supervisor.tool_output(self.group_tool(group, &[&name, "get-bytes"]))? {
            read if read.status.success() => {
                self.run(group, &["", "rm-omap", &missing_key(&object.name)])?;
                self.supervisor.note(&format!("the unfound {oid} is here, and is sound"));
            }
            _ => self.supervisor.note(&format!("the unfound {oid} is here, but cannot be read")),
        }
        Ok(Found::Wanted)
    }

    fn version_of(&self, group: &str, name: &str) -> Result<Option<Version>> {
        let dump = self.supervisor.tool_output(self.group_tool(group, &[name, "dump"]))?;
        let complaints = String::from_utf8_lossy(&dump.stderr);
        let says_absent = |line: &str| {
            line.starts_with("Error stat on") && line.ends_with("(2) No such file or directory")
        };
        if complaints.lines().any(says_absent) {
            return Ok(None);
        }
        ensure!(dump.status.success(), "cannot look {name} up ({})", dump.status);
        let dump: Value = serde_json::from_slice(&dump.stdout)?;
        Ok(Some(Version::deserialize(&dump["info"]["version"])?))
    }

    /// The version that the daemon takes itself to have in the place of one that it `need`s.
    fn believed_version(&self, group: &str, need: Version) -> Result<Option<Version>> {
        let log: Value = self.run(group, &["--op", "log"])?.parse()?;
        let lacking = Vec::<Object>::deserialize(&log["pg_missing_t"]["missing"])?;
        Ok(lacking.iter().find(|object| object.need == need).map(|object| object.have))
    }

    fn run(&self, group: &str, arguments: &[&str]) -> Result<String> {
        self.supervisor.run_tool(self.group_tool(group, arguments))
    }

    fn group_tool(&self, group: &str, arguments: &[&str]) -> Command {
        self.tool(&[&["--pgid", group], arguments].concat())
    }

    fn tool(&self, arguments: &[&str]) -> Command {
        let mut tool = supervisor::program("ceph-objectstore-tool");
        tool.env("CEPH_CONF", &self.setup.file).env("CEPH_ARGS", TOOL_OPTIONS);
        tool.args(["--no-mon-config", "--data-path"]).arg(self.folder).args(arguments);
        tool
    }
}

/// The object's entry in the list of those that a daemon lacks.
fn missing_key(name: &Name) -> String {
    let hash = String::from_iter(format!("{:08X}", name.hash).chars().rev());
    let escape = |part: &String| part.replace('%', "%p").replace('.', "%e").replace('_', "%u");
    let parts = [&name.oid, &name.key, &name.namespace].map(escape);
    format!("missing/{:016X}.{hash}.head.{}", name.pool, parts.join("."))
}
