//! The moments of a run that a user can name.

use std::str::FromStr;

use contrail_api::parse_count;
use contrail_machine::{EventNumber, InstructionCount};
use contrail_recording::{Recording, Side};
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Start,
    /// After a fault, that is at the instruction which could not complete.
    End,
    /// When so many have completed.
    Instruction(u64),
    /// Just after its bytes have arrived.
    Input(u64),
    /// Just before it is sent.
    Output(u64),
}

impl Place {
    pub fn moment_in(self, recording: &Recording) -> Result<InstructionCount, Error> {
        let span = recording.span();
        let call = |side, number| {
            let missing = || {
                let expiry = recording.start().expiry_of(side, number);
                Error::NoSuchPlace(expiry.unwrap_or_else(|| format!("there is no {side} {number}")))
            };
            Ok::<_, Error>(
                recording.event(side, EventNumber(number))?.ok_or_else(missing)?.instruction,
            )
        };
        match self {
            Place::Start => Ok(span.start),
            Place::End => Ok(span.end),
            Place::Instruction(count) if (span.start.0..=span.end.0).contains(&count) => {
                Ok(InstructionCount(count))
            }
            Place::Instruction(count) => Err(Error::NoSuchPlace(format!(
                "the recording goes from instruction {} to {}, and so has no {count}",
                span.start, span.end
            ))),
            Place::Input(number) => Ok(InstructionCount(call(Side::Inputs, number)?.0 + 1)),
            Place::Output(number) => call(Side::Outputs, number),
        }
    }
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Place, Self::Err> {
        let place = match Vec::from_iter(text.split_whitespace())[..] {
            ["start"] => Some(Place::Start),
            ["end"] => Some(Place::End),
            ["instruction", count] => parse_count(count).map(Place::Instruction),
            ["input", number] => parse_count(number).map(Place::Input),
            ["output", number] => parse_count(number).map(Place::Output),
            _ => None,
        };
        place.ok_or("say start, end, input N, output N or instruction N")
    }
}
