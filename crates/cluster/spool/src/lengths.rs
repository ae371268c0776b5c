//! A spool's list of the lengths that the cluster lacks, for a run whose start has been dropped.
//!
//! If a chunk of such a run is lost, no replay can make the length before it, since a length's hash of the
//! outputs covers the dropped part too. Each line has what makes one length from the newest manifest.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use contrail_recording::{Manifest, Prefix, RecordingId};

const LENGTHS_NAME: &str = "unsent-lengths";

/// Unless the length `follows_unsent` ones, the list begins anew.
pub(crate) fn note(spool: &Path, length: &Manifest, follows_unsent: bool) -> io::Result<()> {
    let mut line = serde_json::to_vec(&(length.id(), length.prefix()))?;
    line.push(b'\n');
    let mut file = File::options().create(true).append(true).open(spool.join(LENGTHS_NAME))?;
    if !follows_unsent {
        file.set_len(0)?;
    }
    file.write_all(&line)
}

/// The longest that `is_sound`, which must then hold of all before it. Its ID shows that it is rightly made.
pub(crate) fn longest(
    spool: &Path,
    newest: &Manifest,
    is_sound: impl Fn(&Manifest) -> bool,
) -> Option<Manifest> {
    let text = fs::read(spool.join(LENGTHS_NAME)).ok()?;
    let lines =
        text.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    let mut lengths: Vec<(RecordingId, Prefix)> = lines.collect();
    lengths.retain(|(_, prefix)| !prefix.has_tail());
    let make = |(id, prefix): &(RecordingId, Prefix)| {
        Manifest::from_stored(newest.truncated(prefix)?.into()).ok().filter(|it| it.id() == *id)
    };
    // The first may have an earlier start, and so cannot be made.
    let count = lengths.partition_point(|length| make(length).is_none_or(|it| is_sound(&it)));
    lengths[..count].iter().rev().filter_map(make).find(is_sound)
}
