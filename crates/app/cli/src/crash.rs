//! Where a run faulted, as a person reads it.

use contrail_api::{Crash, Frame, Operand};
use indicatif::HumanCount;

use crate::{listing::Entry, story};

pub(crate) fn tell(crash: &Crash) -> String {
    let Crash { instruction, assembly, operands, stack, script_stack, request, .. } = crash;
    let mut lines = vec![format!(
        "It stood at {:#x}, after {} instructions: {}",
        stack[0].pc,
        HumanCount(instruction.0),
        assembly.as_deref().unwrap_or("no instruction")
    )];
    for Operand { register, value, variable, .. } in operands {
        let name = variable.as_ref().map_or(String::new(), |name| format!(" ({name})"));
        lines.push(format!("    {register}{name} = {value:#x}"));
    }
    for (depth, Frame { pc, code }) in stack.iter().enumerate() {
        lines.push(format!("#{depth:<2} {}", story::place_in_code(code, *pc)));
        lines.extend(code.text.iter().map(|text| format!("        {text}")));
    }
    if stack.len() == Crash::FRAMES_MAX {
        lines.push("... any further callers are not shown".into());
    }
    lines.extend((!script_stack.is_empty()).then(|| "\nThe script was in".into()));
    for (depth, code) in script_stack.iter().enumerate() {
        lines.push(format!("#{depth:<2} {}", story::place_in_code(code, stack[0].pc)));
    }
    if let Some(request) = request {
        lines.push(format!("\nThe last message was {}", Entry::from(request).text().trim_end()));
    }
    lines.join("\n")
}
