//! The files that a guest of the kit is given: those that were recorded, and those that replace or join them.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use contrail_api::FileUse;
use contrail_machine::{Channel, Event};
use contrail_recording::{
    CONTROL_CHANNEL, Error, EventBytes, FIRST_FILE_CHANNEL, FIRST_WRITTEN_FILE_CHANNEL,
    LONGEST_FILE_BY_LINES, Recording, Side,
};
use rustc_hash::FxHashMap;

use crate::{
    Changes,
    changes::Editor,
    script::{Track, channel_in, control_line},
};

pub(crate) struct Files {
    /// Whether the setup came from a recorder that answered requests, and not from a traffic file.
    pub(crate) is_live: bool,
    paths: FxHashMap<Channel, String>,
    replacements: Vec<NewFile>,
    is_in_setup: bool,
    /// The lines that announce the files which the recorded run did not have, until they are sent.
    additions: String,
    /// It reads ahead of the rerun, only as far as the files that are asked for.
    scanner: Track,
    recorded: FxHashMap<Channel, RecordedFile>,
    bytes: EventBytes,
}

struct NewFile {
    usage: FileUse,
    channel: Channel,
    content: Bytes,
}

#[derive(Default)]
struct RecordedFile {
    inputs: Vec<Event>,
    /// Once its end has been seen, whether that was a clean one.
    is_whole: Option<bool>,
}

/// The kit's kernel takes no more at once.
const LONGEST_MESSAGE: usize = 16 << 10;
const LONGEST_PATH: usize = 4095;

pub(crate) fn is_file(channel: Channel) -> bool {
    (FIRST_FILE_CHANNEL..FIRST_WRITTEN_FILE_CHANNEL).contains(&channel)
}

/// The file that a message is a part of, or whose end it announces.
pub(crate) fn file_of(channel: Channel, bytes: &[u8]) -> Option<Channel> {
    match control_line(channel, bytes) {
        ("eof" | "reset", rest) => channel_in(rest),
        _ => Some(channel),
    }
    .filter(|&channel| is_file(channel))
}

/// The words of a setup's line `file`: the channel, the time of the last change, and the path.
fn announced(line: &str) -> Option<(Channel, u64, &str)> {
    let words = Vec::from_iter(line.strip_prefix("file ")?.splitn(4, ' '));
    let [channel, _, modified, path] = words[..] else { return None };
    Some((channel_in(channel)?, modified.parse().ok()?, path))
}

/// The recording's setup, or nothing if it has none.
fn setup_of(recording: &Recording) -> Result<String, Error> {
    let (mut notices, mut setup) =
        (Track::new(recording, Side::Inputs, [CONTROL_CHANNEL; 2])?, String::new());
    while let Some((event, bytes)) = notices.take()? {
        if setup.is_empty() && (event.number.0 > 0 || !bytes.starts_with(b"setup\n")) {
            break;
        }
        let text = String::from_utf8_lossy(bytes);
        setup += &text;
        if text.lines().any(|line| line == "run") {
            break;
        }
    }
    Ok(setup)
}

impl Files {
    pub(crate) fn new(recording: &Recording, changes: &Changes) -> Result<Files, crate::Error> {
        let setup = setup_of(recording)?;
        let given = setup.lines().filter_map(announced);
        let mut files = Files {
            is_live: setup.lines().any(|line| line.starts_with("window ")),
            paths: given.map(|(channel, _, path)| (channel, path.into())).collect(),
            replacements: Vec::new(),
            is_in_setup: !changes.files.is_empty(),
            additions: String::new(),
            scanner: Track::new(recording, Side::Inputs, [FIRST_FILE_CHANNEL, CONTROL_CHANNEL])?,
            recorded: FxHashMap::default(),
            bytes: recording.event_bytes(Side::Inputs),
        };
        if setup.is_empty() && !changes.files.is_empty() {
            let problem = "this guest has no files, since it was not built with guests/kit/cc";
            return Err(crate::Error::Refused(problem.into()));
        }
        let folder = setup.lines().find_map(|line| line.strip_prefix("cwd ")).unwrap_or("/");
        for (path, content) in &changes.files {
            let path = PathBuf::from_iter(Path::new(folder).join(path).components());
            files.replace(path.to_string_lossy().into(), content.clone())?;
        }
        Ok(files)
    }

    fn replace(&mut self, path: String, content: Bytes) -> Result<(), crate::Error> {
        let is_repeated = self.replacements.iter().any(|file| file.usage.path == path);
        if is_repeated || path.contains('\n') || path.len() > LONGEST_PATH {
            let problem = if is_repeated {
                "is given twice"
            } else {
                "is too long for a guest's path, or contains a newline"
            };
            return Err(crate::Error::Refused(format!("{path:.200?} {problem}")));
        }
        let same = self.paths.iter().filter(|(_, given)| Path::new(given) == Path::new(&path));
        let recorded = same.map(|(&channel, _)| channel).min();
        let channel = recorded.unwrap_or_else(|| {
            let last = self.paths.keys().filter(|&&channel| is_file(channel)).max();
            let channel = last.map_or(FIRST_FILE_CHANNEL, |last| Channel(last.0 + 1));
            self.additions += &format!("file {channel} {} 0 {path}\n", content.len());
            self.paths.insert(channel, path.clone());
            channel
        });
        let usage = FileUse { path, is_new: recorded.is_none(), was_read: false };
        self.replacements.push(NewFile { usage, channel, content });
        Ok(())
    }

    /// The messages that take the place of one of the setup's, if any do.
    pub(crate) fn amend_setup(&mut self, channel: Channel, bytes: &[u8]) -> Option<Vec<Vec<u8>>> {
        if !self.is_in_setup || channel != CONTROL_CHANNEL {
            return None;
        }
        let mut amended = String::new();
        for line in String::from_utf8_lossy(bytes).lines() {
            if matches!(line.split(' ').next(), Some("scratch" | "writable" | "run")) {
                amended += &std::mem::take(&mut self.additions);
            }
            self.is_in_setup &= line != "run";
            amended += &match announced(line).and_then(|it| Some((self.replacement(it.0)?, it))) {
                // A later time tells the program that what it has cached of the file is stale.
                Some((file, (channel, modified, path))) => {
                    let (size, modified) = (file.content.len(), modified.saturating_add(1));
                    format!("file {channel} {size} {modified} {path}\n")
                }
                None => format!("{line}\n"),
            };
        }
        let mut messages: Vec<Vec<u8>> = Vec::new();
        for line in amended.split_inclusive('\n') {
            match messages.last_mut().filter(|last| last.len() + line.len() < LONGEST_MESSAGE) {
                Some(last) => last.extend(line.as_bytes()),
                None => messages.push(line.into()),
            }
        }
        Some(messages)
    }

    pub(crate) fn is_replaced(&self, channel: Channel) -> bool {
        self.replacement(channel).is_some()
    }

    fn replacement(&self, channel: Channel) -> Option<&NewFile> {
        self.replacements.iter().find(|file| file.channel == channel)
    }

    pub(crate) fn path(&self, channel: Channel) -> &str {
        self.paths.get(&channel).map_or("", String::as_str)
    }

    /// A file's messages. `None` if the recorded run did not read all of it.
    pub(crate) fn content(
        &mut self,
        channel: Channel,
        editor: &mut Editor<'_>,
    ) -> Result<Option<Vec<Vec<u8>>>, Error> {
        if let Some(file) = self.replacements.iter_mut().find(|file| file.channel == channel) {
            file.usage.was_read = true;
            let by_lines = file.content.len() < LONGEST_FILE_BY_LINES && !file.content.contains(&0);
            let parts = file.content.split_inclusive(|&byte| by_lines && byte == b'\n');
            return Ok(Some(
                parts.flat_map(|it| it.chunks(LONGEST_MESSAGE)).map(Into::into).collect(),
            ));
        }
        while self.recorded.get(&channel).is_none_or(|file| file.is_whole.is_none()) {
            let Some((event, bytes)) = self.scanner.take()? else { return Ok(None) };
            let Some(file) = file_of(event.channel, bytes) else { continue };
            let file = self.recorded.entry(file).or_default();
            match control_line(event.channel, bytes).0 {
                "" => file.inputs.push(event),
                verb => file.is_whole = Some(verb == "eof"),
            }
        }
        let RecordedFile { inputs, is_whole } = &self.recorded[&channel];
        let read = |input: &Event| Ok(editor.edit(input, self.bytes.of(input)?.to_vec()));
        (*is_whole == Some(true)).then(|| inputs.iter().map(read).collect()).transpose()
    }

    pub(crate) fn into_uses(self) -> Vec<FileUse> {
        self.replacements.into_iter().map(|file| file.usage).collect()
    }
}
