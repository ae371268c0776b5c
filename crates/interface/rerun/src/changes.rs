//! What a rerun changes, and how far it may go.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use contrail_api::{NewFile, RerunRequest, TextChange};
use contrail_machine::Event;
use contrail_recording::{CONTROL_CHANNEL, Recording};
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// The ELF file of a new build.
    pub program: Option<Bytes>,
    /// Each has a path, which is absolute or from the guest's first working folder, and its content.
    pub files: Vec<(String, Bytes)>,
    pub replacements: Vec<Replacement>,
    pub instructions: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replacement {
    pub old: Vec<u8>,
    pub new: Vec<u8>,
    /// Without it, the text is replaced in every input.
    pub input: Option<u64>,
}

/// Applies the replacements, and counts the inputs that each has changed.
pub(crate) struct Editor<'a> {
    replacements: &'a [Replacement],
    pub(crate) counts: Vec<u64>,
}

/// Each is looked for in every input.
const REPLACEMENTS_MAX: usize = 64;
/// A short run may well do this much more, as when it compiles a script that had been cached.
const SPARE_INSTRUCTIONS: u64 = 1_000_000_000;

impl Changes {
    pub fn budget(&self, recording: &Recording) -> u64 {
        let usual = recording.facts().instructions.0.saturating_mul(2);
        self.instructions.unwrap_or(usual.saturating_add(SPARE_INSTRUCTIONS))
    }

    /// Finds the mistakes that show without reading the recording's events.
    pub fn check(&self, recording: &Recording) -> Result<(), Error> {
        let inputs = recording.facts().inputs;
        let mut numbers = self.replacements.iter().filter_map(|it| it.input);
        let problem = if recording.start().instructions.0 > 0 {
            "a rerun begins with the program's start, and this recording does not have that".into()
        } else if self.instructions == Some(0) {
            "the budget must be at least one instruction".into()
        } else if self.replacements.len() > REPLACEMENTS_MAX {
            format!("at most {REPLACEMENTS_MAX} texts can be replaced")
        } else if self.replacements.iter().any(|it| it.old.is_empty()) {
            "a text that is to be replaced is empty".into()
        } else if let Some(number) = numbers.find(|&number| number >= inputs) {
            format!("there is no input {number}: the run has {inputs}")
        } else {
            return Ok(());
        };
        Err(Error::Refused(problem))
    }

    pub(crate) fn are_none(&self, recording: &Recording) -> bool {
        self.program.as_deref().is_none_or(|elf| elf == recording.elf())
            && self.files.is_empty()
            && self.replacements.is_empty()
    }
}

impl TryFrom<RerunRequest> for Changes {
    type Error = Error;

    fn try_from(request: RerunRequest) -> Result<Changes, Error> {
        let decode = |key: &str, text: String| {
            let refusal = |problem| Error::Refused(format!("`{key}` is not Base64: {problem}"));
            BASE64_STANDARD.decode(text).map_err(refusal)
        };
        let file = |NewFile { path, content }| Ok((path, decode("content", content)?.into()));
        let replacement = |TextChange { old, new, input }| {
            let (old, new) = (decode("old", old)?, decode("new", new)?);
            Ok(Replacement { old, new, input: input.map(|number| number.0) })
        };
        Ok(Changes {
            program: request
                .program
                .map(|it| decode("program", it).map(Bytes::from))
                .transpose()?,
            files: request.files.into_iter().map(file).collect::<Result<_, Error>>()?,
            replacements: request
                .replace
                .into_iter()
                .map(replacement)
                .collect::<Result<_, Error>>()?,
            instructions: request.instructions.map(|count| count.0),
        })
    }
}

impl<'a> Editor<'a> {
    pub(crate) fn new(changes: &'a Changes) -> Editor<'a> {
        Editor { replacements: &changes.replacements, counts: vec![0; changes.replacements.len()] }
    }

    /// The result may be empty.
    pub(crate) fn edit(&mut self, input: &Event, mut bytes: Vec<u8>) -> Vec<u8> {
        for (Replacement { old, new, input: only }, count) in
            self.replacements.iter().zip(&mut self.counts)
        {
            if input.channel == CONTROL_CHANNEL || only.is_some_and(|only| only != input.number.0) {
                continue;
            }
            let (mut edited, mut copied) = (Vec::new(), 0);
            for place in memchr::memmem::find_iter(&bytes, old) {
                edited.extend(bytes[copied..place].iter().chain(new));
                copied = place + old.len();
            }
            if copied > 0 {
                edited.extend(&bytes[copied..]);
                (bytes, *count) = (edited, *count + 1);
            }
        }
        bytes
    }
}
