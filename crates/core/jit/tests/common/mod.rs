use contrail_jit::Native;
use contrail_machine::Machine;

/// Half of all programs are compiled whole, and the others as a large one is, in many steps.
pub(crate) fn native_for(machine: &Machine) -> Native {
    let program = machine.program();
    let digest = program.words().fold(0_u32, |sum, word| sum.rotate_left(5) ^ word);
    match digest.wrapping_mul(0x9E37_79B1) >> 30 {
        0 => Native::growing(program, 16),
        1 => Native::growing(program, 256),
        _ => Native::of(program),
    }
}
