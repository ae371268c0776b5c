//! `contrail rerun`

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, anyhow, bail};
use contrail_api::{Difference, DifferenceKind, Divergence, Rerun, RerunEnd};
use contrail_machine::{EventNumber, InstructionCount, Time};
use contrail_recording::{Legend, Options, Recording, Side};
use contrail_rerun::{Changes, Destination, Replacement};
use indicatif::{HumanCount, ProgressBar};
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};

use crate::{
    confined::{self, Failure, Front, Host},
    exit::bad_input,
    help,
    listing::Style,
    local::Resources,
    output, progress,
    recording_folder::RecordingFolder,
    target::Target,
    text::Text,
    values,
    words::{self, counted},
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  contrail rerun shop --program fixed.elf --out fixed\n  \
                        contrail rerun shop --file shop.py\n  \
                        contrail rerun shop --input 812 --replace 1300 13.0")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Run this new build of the guest
    #[arg(long, value_name = "GUEST.elf")]
    program: Option<PathBuf>,
    /// Give the guest the current contents of this file, or with GUESTS_PATH=FILE under another path; may be repeated
    #[arg(long = "file", value_name = "FILE")]
    files: Vec<String>,
    /// Replace a text in every input; may be repeated. Escapes: \n \r \t \\ \x1b
    #[arg(long, value_names = ["OLD", "NEW"], num_args = 2, allow_hyphen_values = true)]
    replace: Vec<String>,
    /// Apply --replace only to the input with this number
    #[arg(long, value_name = "N", value_parser = values::count, requires = "replace")]
    input: Option<u64>,
    /// Stop after this many instructions [default: twice those recorded, plus a billion]
    #[arg(long, value_name = "N", value_parser = values::positive_count)]
    instructions: Option<u64>,
    /// Record the new run into this folder
    #[arg(long, value_name = "REC")]
    #[arg(help_heading = help::OUTPUT)]
    out: Option<PathBuf>,
    /// List this many differences of each kind, up to 100
    #[arg(long, value_name = "N", default_value_t = 10)]
    #[arg(help_heading = help::OUTPUT)]
    limit: usize,
    /// Print one JSON object
    #[arg(long)]
    #[arg(help_heading = help::OUTPUT)]
    json: bool,
    #[command(flatten)]
    resources: Resources,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Errand {
    changes: Changes,
    is_recorded: bool,
}

struct RerunHost {
    destination: Option<Arc<dyn ObjectStore>>,
    bar: ProgressBar,
}

impl Errand {
    pub(crate) fn perform(self, recording: &Recording, front: &Front) -> Result<Vec<u8>, Failure> {
        let destination =
            || Destination { store: front.destination(), options: Options::default() };
        let (destination, progress) =
            (self.is_recorded.then(destination), &mut |done| _ = front.ask(&done));
        match contrail_rerun::rerun(recording, &self.changes, destination, progress) {
            Ok(found) => Ok(serde_json::to_vec(&found).expect("it has only plain fields")),
            Err(contrail_rerun::Error::Refused(message)) => {
                Err(Failure { message, is_bad_input: true })
            }
            Err(contrail_rerun::Error::Recording(error)) => Err(error.into()),
        }
    }
}

impl Host for RerunHost {
    fn destination(&self) -> Option<&dyn ObjectStore> {
        self.destination.as_deref()
    }

    async fn answer(&self, progress: &[u8]) -> anyhow::Result<Vec<u8>> {
        self.bar.set_position(confined::decode::<InstructionCount>(progress)?.0);
        Ok(Vec::new())
    }
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (changes, recording) =
        (arguments.changes().map_err(bad_input)?, arguments.target.open().await?);
    let claim = |path: &Path| {
        RecordingFolder::claim(path)
            .with_context(|| format!("cannot record into {}", path.display()))
    };
    let folder = arguments.out.as_deref().map(claim).transpose()?;
    let host = RerunHost {
        destination: folder.as_ref().map(RecordingFolder::store).transpose()?,
        bar: progress::bar("running", Some(recording.facts().instructions.0)),
    };
    let errand = confined::Errand::Rerun(Errand { changes, is_recorded: folder.is_some() });
    let found = confined::run(errand, None, &recording, &arguments.resources, &host).await;
    host.bar.finish_and_clear();
    let found: Rerun =
        serde_json::from_slice(&found?).context("the executor's result is malformed")?;
    if arguments.json {
        output::json(&found)?;
    } else {
        arguments.print(&recording, &found)?;
    }
    arguments.check(&found)
}

impl Arguments {
    fn changes(&self) -> anyhow::Result<Changes> {
        let read = |path: &Path| {
            anyhow::Ok(
                fs::read(path).with_context(|| format!("cannot read {}", path.display()))?.into(),
            )
        };
        let file = |given: &String| {
            let pair = given.split_once('=').filter(|_| !Path::new(given).exists());
            let (guests, own) = pair.unwrap_or((given, given));
            anyhow::Ok((guests.into(), read(Path::new(own))?))
        };
        let bytes = |text: &String| text.parse::<Text>().unwrap_or_default().0;
        let replacement = |[old, new]: &[String; 2]| Replacement {
            old: bytes(old),
            new: bytes(new),
            input: self.input,
        };
        Ok(Changes {
            program: self.program.as_deref().map(read).transpose()?,
            files: self.files.iter().map(file).collect::<Result<_, _>>()?,
            replacements: self.replace.as_chunks().0.iter().map(replacement).collect(),
            instructions: self.instructions,
        })
    }

    /// A script must not take "nothing differs" for proof, if a change had no effect or the run was stopped.
    fn check(&self, found: &Rerun) -> anyhow::Result<()> {
        if found.end == RerunEnd::OverBudget {
            bail!("the rerun {}, so the later replies were not compared", found.ending);
        }
        let mut texts = self.replace.iter().step_by(2).zip(&found.replaced);
        if let Some((text, _)) = texts.find(|(_, count)| count.0 == 0) {
            return Err(bad_input(anyhow!(
                "no input that the guest read contains \"{text}\", so nothing was replaced"
            )));
        }
        match found.files.iter().find(|file| !file.was_read) {
            Some(file) if file.is_new => Err(bad_input(anyhow!(
                "the guest never read {}, and the recorded run had no such file. \
                 Give its path as the guest knows it, with --file GUESTS_PATH=FILE",
                file.path
            ))),
            Some(file) => Err(bad_input(anyhow!("the guest never read {}", file.path))),
            None => Ok(()),
        }
    }

    fn print(&self, recording: &Recording, found: &Rerun) -> anyhow::Result<()> {
        let mut legend = Legend::new(recording);
        for of_a_kind in found.differences.chunk_by(|one, next| one.kind == next.kind) {
            for difference in of_a_kind.iter().take(self.limit) {
                output::line(self.tell(recording, &mut legend, difference)?)?;
            }
        }
        let counts = [found.differing.replies, found.differing.printed, found.differing.written];
        let [replies, printed, written] = counts.map(|count| count.0);
        let others = [(printed, "what it printed"), (written, "what it wrote to files")];
        output::line(format!(
            "{} of {} replies differ.",
            HumanCount(replies),
            HumanCount(found.replies.0)
        ))?;
        for (count, what) in others.into_iter().filter(|other| other.0 > 0) {
            output::line(format!("In {} {what} differs.", counted(count, "place")))?;
        }
        if counts.iter().any(|count| count.0 > self.limit as u64) {
            output::line("--limit lists more of them.")?;
        }
        output::line(
            found
                .divergence
                .as_ref()
                .map_or("All calls came in the recorded order.".into(), tell_divergence),
        )?;
        for lack in &found.lacking {
            output::line(format!(
                "The guest wanted {lack}, which the recording lacks, so that failed."
            ))?;
        }
        let after = counted(found.instructions.0, "instruction");
        output::line(format!("The rerun {}, after {after}.", found.ending))?;
        if found.ending != found.recorded_ending {
            output::line(format!("The recorded run {}.", found.recorded_ending))?;
        }
        let saved =
            |folder: &PathBuf| output::line(format!("It is recorded in {}.", folder.display()));
        self.out.iter().try_for_each(saved)
    }

    fn tell(
        &self,
        recording: &Recording,
        legend: &mut Legend,
        difference: &Difference,
    ) -> anyhow::Result<String> {
        let Difference {
            kind,
            channel,
            path,
            time,
            input,
            recorded_output,
            new_output,
            removed,
            added,
        } = difference;
        let outputs = match (recorded_output, new_output) {
            (Some(old), Some(new)) if old == new => format!("output {}", old.0),
            (Some(old), Some(new)) => format!("output {}, now {}", old.0, new.0),
            (Some(old), None) => format!("output {}, now missing", old.0),
            (None, new) => format!("new output {}", new.unwrap_or_default().0),
        };
        let place = path
            .as_ref()
            .map_or(format!("channel {channel}"), |path| format!("file {}", path.escape_debug()));
        let mut text = format!("{outputs}  {}  {place}\n", words::time(Time(time.0)));
        for (sign, lines) in [('-', removed), ('+', added)] {
            text.extend(lines.iter().map(|line| format!("  {sign} {line}\n")));
        }
        if let Some(number) = input.filter(|_| *kind == DifferenceKind::Reply)
            && let Some(event) = recording.event(Side::Inputs, EventNumber(number.0))?
        {
            let (bytes, room) =
                (&mut recording.event_bytes(Side::Inputs), self.resources.room_for_an_event());
            let entry = Style::default().read(Side::Inputs, bytes, event, Vec::new(), room)?;
            text += &format!("  after {}", entry.described(legend)?.in_brief());
        }
        Ok(text)
    }
}

fn tell_divergence(Divergence { time, instruction, call, recorded, .. }: &Divergence) -> String {
    format!(
        "The calls first left the recorded order at {}, after {}:\n    the guest {call}, where the recording has {recorded}.",
        words::time(Time(time.0)),
        counted(instruction.0, "instruction"),
    )
}
