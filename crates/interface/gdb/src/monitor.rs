//! gdb's `monitor` commands.

use contrail_api::parse_count;
use contrail_machine::{InstructionCount, MEMORY_END, MEMORY_START};
use contrail_query::{Observed, Range};
use contrail_symbols::{Global, REGISTER_NAMES};

use crate::{Place, Timeline};

/// Tells in words which inputs are behind a part of the state, or why that has failed.
pub type FindSources = Box<dyn FnMut(Observed) -> String>;

pub(crate) struct Monitor {
    pub(crate) find_sources: FindSources,
    /// Where the next `continue` goes. gdb would not notice a move during a `monitor` command.
    pub(crate) destination: Option<InstructionCount>,
}

const HELP: &str = "\
monitor sources NAME             the inputs behind a global variable, such as shop.total
monitor sources $a0              behind a register
monitor sources ADDRESS LENGTH   behind some memory. For any variable x, that is
                                 eval \"monitor sources %u %u\", &x, sizeof(x)
monitor when                     how many instructions have completed
monitor goto PLACE               makes the next `continue` go to start, end, input N, output N or instruction N";

impl Monitor {
    pub(crate) fn obey(&mut self, command: &str, timeline: &Timeline) -> String {
        let (verb, rest) = command.trim().split_once(' ').unwrap_or((command.trim(), ""));
        let told = match verb {
            "when" => Ok(format!(
                "After {} of {} instructions.",
                timeline.now(),
                timeline.recording().span().end
            )),
            "goto" => self.aim(rest, timeline),
            "sources" => subject(rest.trim(), timeline).map(&mut self.find_sources),
            _ => Ok(HELP.into()),
        };
        told.unwrap_or_else(|problem| format!("error: {problem}"))
    }

    fn aim(&mut self, place: &str, timeline: &Timeline) -> Result<String, String> {
        let moment =
            place.parse::<Place>()?.moment_in(timeline.recording()).map_err(|it| it.to_string())?;
        self.destination = Some(moment);
        Ok(format!("Now type `continue`, which goes to instruction {moment}."))
    }
}

fn subject(text: &str, timeline: &Timeline) -> Result<Observed, String> {
    if let Some(name) = text.strip_prefix('$') {
        let name = if name == "fp" { "s0" } else { name };
        let number = REGISTER_NAMES.iter().position(|&known| known == name);
        let number = number.ok_or_else(|| format!("there is no register {text}"))?;
        return Ok(Observed::state(timeline.now(), &[Range::only(number as u64)], &[]));
    }
    let number = |word: &str| match word.strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).ok(),
        None => parse_count(word),
    };
    let (first, len) =
        match Option::<Vec<u64>>::from_iter(text.split_whitespace().map(number)).as_deref() {
            Some(&[address, len]) if len > 0 => (address, len),
            Some(_) => {
                return Err("give a global's name, a register, or an address and a length".into());
            }
            None => {
                let word = |address: contrail_machine::Address| {
                    let bytes = (0..4).map(|offset| timeline.byte(address.0.checked_add(offset)?));
                    Some(u32::from_le_bytes(Option::<Vec<u8>>::from_iter(bytes)?.try_into().ok()?))
                };
                let global = Global::find_in(timeline.recording().elf(), text, &word);
                let global = global.map_err(|it| {
                    format!("{it}. `monitor help` shows how to ask about a local variable")
                })?;
                (global.address.0.into(), global.size.max(1).into())
            }
        };
    let last = first.saturating_add(len - 1);
    if first < MEMORY_START.into() || last >= MEMORY_END.into() {
        return Err(format!("{first:#x} to {last:#x} is not within memory"));
    }
    Ok(Observed::state(timeline.now(), &[], &[Range { first, last }]))
}
