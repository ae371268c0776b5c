//! Channels whose text a search cannot see.

use std::collections::BTreeMap;

use contrail_query::{Range, Selector, Term};
use contrail_recording::{ARGUMENTS_CHANNEL, Recording, Side};

/// Only the beginnings of the first events are read, since this is a hint, and must not slow a search.
const EVENTS_MAX: usize = 1000;
const BYTES_MAX: u32 = 1024;

/// A sentence for each way in which some of the term's channels hide their text.
pub(crate) fn notes(recording: &Recording, term: Term) -> anyhow::Result<Vec<String>> {
    let last = term.channels.last.min(u64::from(ARGUMENTS_CHANNEL.0) - 1);
    let term = Term { channels: Range { last, ..term.channels }, ..term };
    let selector =
        Selector { terms: Vec::from_iter((term.channels.first <= last).then_some(term)) };
    let mut first_channels = BTreeMap::new();
    for side in [Side::Inputs, Side::Outputs] {
        let mut bytes = recording.event_bytes(side);
        for event in recording.events(side, &selector).take(EVENTS_MAX) {
            let event = event?;
            if let Some(kind) = kind_of(bytes.read(event.position, event.len.min(BYTES_MAX))?) {
                first_channels.entry(kind).or_insert(event.channel);
            }
        }
    }
    let note = |(kind, channel)| format!("channel {channel} looks {kind}");
    Ok(first_channels.into_iter().map(note).collect())
}

fn kind_of(bytes: &[u8]) -> Option<&'static str> {
    const COMPRESSED: &str =
        "compressed, so its text was not searched. Search for it where the service has it unpacked";
    let has_encoding = || {
        let mut lines = bytes.split(|&byte| byte == b'\n').map(<[u8]>::to_ascii_lowercase);
        lines.any(|line| {
            line.starts_with(b"content-encoding:") && !line.trim_ascii_end().ends_with(b"identity")
        })
    };
    match bytes {
        [0x16 | 0x17, 3, 1..=3, ..] => Some(
            "encrypted, so its text was not searched. `record --listen ADDRESS,tls` records clear text",
        ),
        [0x1f, 0x8b, 8, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] => Some(COMPRESSED),
        _ if bytes.starts_with(b"PRI * HTTP/2.0") => {
            Some("like HTTP/2, whose headers are compressed, and so were not searched")
        }
        _ => has_encoding().then_some(COMPRESSED),
    }
}
