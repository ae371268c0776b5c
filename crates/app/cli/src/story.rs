//! An explanation's steps as a person reads them: grouped by function, with the long rests between.

use std::{collections::BTreeSet, time::Duration};

use contrail_api::{Code, Cut, Place, Step, StepKind};
use contrail_machine::Time;
use indicatif::HumanCount;

use crate::words::{self, counted};

/// A shorter wait is part of handling one request.
const LEAST_REST: Duration = Duration::from_secs(1);

/// Unless `each_instruction` is wanted, steps that follow each other on a source line are one.
pub(crate) fn tell(steps: &[Step], each_instruction: bool) -> String {
    let is_one_line = |before: &Step, next: &Step| {
        !each_instruction
            && next.code.line.is_some()
            && (&before.code, &before.caller, &before.script)
                == (&next.code, &next.caller, &next.script)
            && rest(before, next).is_none()
    };
    let (mut lines, mut heading, mut before) = (Vec::new(), String::new(), None);
    let mut script = &None;
    for steps in steps.chunk_by(is_one_line) {
        let (first, last) = (&steps[0], &steps[steps.len() - 1]);
        if let Some(rest) = before.replace(last).and_then(|before| rest(before, first)) {
            lines.extend([String::new(), rest, String::new()]);
        }
        if let Some(code) = first.script.as_ref().filter(|_| first.script != *script) {
            lines.push(format!("== the script is in {}", place_in_code(code, first.pc)));
            heading.clear();
        }
        script = &first.script;
        let own = heading_of(first);
        if own != heading {
            lines.push(own.clone());
            heading = own;
        }
        let (at, movement) = (line_of(&first.code), movement(steps));
        if each_instruction {
            let (instruction, pc) = (HumanCount(first.instruction.0).to_string(), first.pc);
            lines.push(format!(
                "{instruction:>17}  {pc:08x}  {at:<18}  {:<22}  {movement}",
                first.assembly
            ));
        } else {
            let at = if at.is_empty() { format!("{:#x}", first.pc) } else { at };
            let source = first.code.text.iter().map(|text| format!("{text}\n    {:<18}  ", ""));
            lines.push(format!("    {at:<18}  {}{movement}", source.collect::<String>()));
        }
    }
    lines.join("\n")
}

/// Where `table` loses a path that `index` has found, and how to mend that.
pub(crate) fn tell_cuts(cuts: &[Cut]) -> String {
    let line = |cut: &Cut| {
        let verb = if cut.is_store { "stores into" } else { "looks up in" };
        let table = cut.table.clone().unwrap_or_else(|| format!("memory at {:#x}", cut.address));
        format!("\n    {} {verb} {table}", place_in_code(&cut.code, cut.pc))
    };
    let mut text = format!(
        "The value is used as an address here, which only policy index follows:{}",
        String::from_iter(cuts.iter().map(line))
    );
    // No declaration makes `table` follow a store.
    let name = |cut: &Cut| cut.table.clone().or(cut.function.clone()).filter(|_| !cut.is_store);
    if let Some(names) = Option::<BTreeSet<String>>::from_iter(cuts.iter().map(name)) {
        text += &format!(
            "\nTo have policy table follow that in later recordings, run the kit's\n    follow-look-ups PROGRAM{}",
            String::from_iter(names.iter().map(|name| format!(" '{name}'")))
        );
    }
    text
}

/// Such as `handle_label shipments.c:165`.
pub(crate) fn place_in_code(code: &Code, pc: u32) -> String {
    let line = Some(line_of(code)).filter(|line| !line.is_empty());
    let function = code.function.as_deref().unwrap_or("unnamed code");
    format!("{function} {}", line.unwrap_or_else(|| format!("{pc:#x}")))
}

fn heading_of(step: &Step) -> String {
    let function = |code: &Code| code.function.clone().unwrap_or_else(|| "unnamed code".into());
    let caller = step.caller.as_ref().filter(|caller| caller.function.is_some());
    let caller =
        caller.map(|caller| format!(", called by {} {}", function(caller), line_of(caller)));
    let time = words::time(Time(step.time.0));
    let inlined = |code| format!(", inlined into {} {}", function(code), line_of(code));
    let inlined = String::from_iter(step.inlined_into.iter().map(inlined));
    format!("{time}  in {}{inlined}{}", function(&step.code), caller.unwrap_or_default().trim_end())
}

fn line_of(code: &Code) -> String {
    let Some((file, line)) = code.file.as_ref().zip(code.line) else { return String::new() };
    format!("{}:{line}", file.rsplit('/').next().unwrap_or(file))
}

/// Where some steps took the value, with what it was before and after.
fn movement(steps: &[Step]) -> String {
    let (first, last) = (&steps[0], &steps[steps.len() - 1]);
    let mut text = match (&first.from, &last.to) {
        (None, to) => format!("the input arrives in {}", with_value(to)),
        (from, None) => format!("the output is sent from {}", with_value(from)),
        (from, to) => format!("{} -> {}", with_value(from), with_value(to)),
    };
    if steps.iter().any(|step| step.kind == StepKind::Address) {
        text += ", by way of an address";
    }
    for (step, repeats) in steps.iter().filter_map(|step| Some((step, step.repeats.as_ref()?))) {
        text += &format!(", in a loop of {}", counted(repeats.count.0, "step"));
        if repeats.functions.len() > 1 {
            text += &format!(" through {}", repeats.functions.join(", "));
        }
        if repeats.last_time != step.time {
            text += &format!(" until {}", words::time(Time(repeats.last_time.0)));
        }
    }
    text
}

fn place(place: &Option<Place>) -> String {
    let Some(Place { register, byte, variable, .. }) = place else { return String::new() };
    let place = register.clone().unwrap_or_else(|| format!("{byte:#x}"));
    variable.as_ref().map_or(place.clone(), |variable| format!("{place} ({variable})"))
}

fn with_value(at: &Option<Place>) -> String {
    let value = at.as_ref().map_or(0, |place| place.value);
    match u8::try_from(value).ok().filter(u8::is_ascii_graphic) {
        Some(letter) => format!("{} = {value} '{}'", place(at), char::from(letter)),
        None => format!("{} = {}", place(at), value as i32),
    }
}

fn rest(before: &Step, next: &Step) -> Option<String> {
    let since = before.repeats.as_ref().map_or(before.time, |repeats| repeats.last_time);
    let rest = Some(Duration::from_nanos(next.time.0.saturating_sub(since.0)));
    let seconds = rest.filter(|&rest| rest >= LEAST_REST)?.as_secs();
    let span = jiff::SignedDuration::from_secs(seconds as i64);
    Some(format!("    ... it rests in {} for {span:#} ...", place(&before.to)))
}
