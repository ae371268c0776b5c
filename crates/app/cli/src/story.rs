//! An explanation's steps as a person reads them: grouped by function, with the long rests between.

use std::time::Duration;

use contrail_api::{Code, Place, Step, StepKind};
use contrail_machine::Time;
use indicatif::HumanCount;

use crate::words::{self, counted};

/// A shorter wait is part of handling one request.
const LEAST_REST: Duration = Duration::from_secs(1);

pub(crate) fn tell(steps: &[Step]) -> String {
    let (mut lines, mut heading) = (Vec::new(), String::new());
    for (index, step) in steps.iter().enumerate() {
        if let Some(rest) = steps[..index].last().and_then(|before| rest(before, step)) {
            lines.extend([String::new(), rest, String::new()]);
        }
        let own = heading_of(step);
        if own != heading {
            lines.push(own.clone());
            heading = own;
        }
        let (instruction, at) = (HumanCount(step.instruction.0).to_string(), line_of(&step.code));
        lines.push(format!("{instruction:>17}  {:08x}  {at:<18}  {}", step.pc, action(step)));
    }
    lines.join("\n")
}

fn heading_of(step: &Step) -> String {
    let function = |code: &Code| code.function.clone().unwrap_or_else(|| "unnamed code".into());
    let caller = step.caller.as_ref().filter(|caller| caller.function.is_some());
    let caller =
        caller.map(|caller| format!(", called by {} {}", function(caller), line_of(caller)));
    let time = words::time(Time(step.time.0));
    format!("{time}  in {}{}", function(&step.code), caller.unwrap_or_default().trim_end())
}

fn line_of(code: &Code) -> String {
    let Some((file, line)) = code.file.as_ref().zip(code.line) else { return String::new() };
    format!("{}:{line}", file.rsplit('/').next().unwrap_or(file))
}

fn action(step: &Step) -> String {
    let (from, to, assembly) = (place(&step.from), place(&step.to), &step.assembly);
    match (step.kind, &step.repeats) {
        (StepKind::Input, _) => format!("{:<22}  the input arrives in {to}", assembly),
        (StepKind::Output, _) => format!("{:<22}  the output is sent from {from}", assembly),
        (StepKind::Address, _) => format!("{assembly:<22}  {from}, as an address -> {to}"),
        (_, None) => format!("{assembly:<22}  {from} -> {to}"),
        (_, Some(repeats)) => {
            let mut text = format!("a loop of {}", counted(repeats.count.0, "step"));
            text = format!("{text:<22}  {from} -> {to}");
            if repeats.functions.len() > 1 {
                text += &format!(", through {}", repeats.functions.join(", "));
            }
            if repeats.last_time != step.time {
                text += &format!(", until {}", words::time(Time(repeats.last_time.0)));
            }
            text
        }
    }
}

fn place(place: &Option<Place>) -> String {
    let Some(Place { register, byte, variable }) = place else { return String::new() };
    let place = register.clone().unwrap_or_else(|| format!("{byte:#x}"));
    variable.as_ref().map_or(place.clone(), |variable| format!("{place} ({variable})"))
}

fn rest(before: &Step, next: &Step) -> Option<String> {
    let since = before.repeats.as_ref().map_or(before.time, |repeats| repeats.last_time);
    let rest = Some(Duration::from_nanos(next.time.0.saturating_sub(since.0)));
    let seconds = rest.filter(|&rest| rest >= LEAST_REST)?.as_secs();
    let span = jiff::SignedDuration::from_secs(seconds as i64);
    Some(format!("    ... it rests in {} for {span:#} ...", place(&before.to)))
}
