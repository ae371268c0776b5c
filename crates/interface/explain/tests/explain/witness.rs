//! A whole run, instruction by instruction, and the rules of `docs/spec/machine.md` applied to it.
//! It shares nothing with the crate under test, and spells each rule out as the table does.

use std::collections::BTreeSet;

use contrail_machine::{Address, Instruction, InstructionCount, Op, decode};
use contrail_query::Policy;
use contrail_testkit::Guest;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Byte {
    Lane(usize, u32),
    Memory(u32),
}

pub(crate) struct Executed {
    pub(crate) pc: u32,
    /// Each byte that it wrote, with the bytes whose sets went into it.
    pub(crate) writes: Vec<(Byte, Vec<Byte>)>,
    /// What each of those bytes then held.
    values: Vec<u8>,
    /// The value of `a0` before it, which for a call is the buffer.
    pub(crate) buffer: u32,
    /// What it would access, unless it is a look-up.
    pub(crate) unfollowed_address: Option<u32>,
}

pub(crate) fn run(guest: &Guest, policy: Policy) -> Vec<Executed> {
    let (mut machine, mut world) = guest.start();
    let mut run = Vec::new();
    for count in 1..=guest.history().instructions.0 {
        let before = machine.cpu.clone();
        let word = machine.memory.read(before.pc, 4).unwrap().try_into().unwrap();
        let instruction = decode(u32::from_le_bytes(word));
        let Ok(_) = machine.run(InstructionCount(count), &mut world, &mut ());
        let (buffer, call) = (before.registers[10], before.registers[17]);
        let mut unfollowed_address = None;
        let writes: Vec<_> = if instruction.op == Op::Ecall {
            let received = (machine.cpu.input_position.0 - before.input_position.0) as u32;
            let results = lanes(10).into_iter().chain(lanes(11).into_iter().filter(|_| call == 1));
            let memory = (0..received).map(|offset| Byte::Memory(buffer + offset));
            results.chain(memory).map(|byte| (byte, Vec::new())).collect()
        } else {
            let base = before.registers[instruction.rs1.index()];
            let address = base.wrapping_add(instruction.immediate);
            // A store that completes is never to a read-only page.
            let is_declared =
                |at| instruction.op.load_width() > 0 && machine.program().look_ups().contains(at);
            let is_look_up = !machine.memory.is_writable(Address(address), 1)
                || is_declared(before.pc)
                || is_declared(Address(address));
            unfollowed_address = Some(address).filter(|_| !is_look_up);
            writes(
                &instruction,
                address,
                if is_look_up && policy == Policy::Table { Policy::Index } else { policy },
            )
        };
        let value = |byte| match byte {
            Byte::Lane(register, lane) => (machine.cpu.registers[register] >> (8 * lane)) as u8,
            Byte::Memory(address) => machine.memory.read(Address(address), 1).unwrap()[0],
        };
        let values = writes.iter().map(|write| value(write.0)).collect();
        run.push(Executed { pc: before.pc.0, writes, values, buffer, unfollowed_address });
    }
    run
}

/// Whether what `from` holds before these instructions is part of what `to` holds after them.
pub(crate) fn flows(instructions: &[Executed], from: Byte, to: Byte) -> bool {
    let mut needed = BTreeSet::from([to]);
    for Executed { writes, .. } in instructions.iter().rev() {
        let used: Vec<_> = writes.iter().filter(|(written, _)| needed.remove(written)).collect();
        needed.extend(used.into_iter().flat_map(|(_, sources)| sources));
    }
    needed.contains(&from)
}

/// What these instructions last wrote to a byte.
pub(crate) fn value_after(instructions: &[Executed], byte: Byte) -> Option<u8> {
    let written =
        |one: &Executed| Some(one.values[one.writes.iter().position(|write| write.0 == byte)?]);
    instructions.iter().rev().find_map(written)
}

fn writes(instruction: &Instruction, address: u32, policy: Policy) -> Vec<(Byte, Vec<Byte>)> {
    use Op::*;
    let Instruction { op, rd, rs1, rs2, .. } = *instruction;
    let index = if policy == Policy::Index { lanes(rs1.index()) } else { Vec::new() };
    let memory = |offset| Byte::Memory(address.wrapping_add(offset));
    let with_index = |byte| [vec![byte], index.clone()].concat();
    let stored =
        |width| (0..width).map(|i| (memory(i), with_index(Byte::Lane(rs2.index(), i)))).collect();
    let lane = |i| match (op, i) {
        (Lw, _) | (Lh | Lhu, 0 | 1) | (Lb | Lbu, 0) => with_index(memory(i)),
        (Lh, _) if policy != Policy::Copy => with_index(memory(1)),
        (Lb, _) if policy != Policy::Copy => with_index(memory(0)),
        (Lh | Lhu | Lb | Lbu | Lui | Auipc | Jal | Jalr, _) => Vec::new(),
        _ => arithmetic(instruction, i, policy == Policy::Copy),
    };
    match op {
        Sb => stored(1),
        Sh => stored(2),
        Sw => stored(4),
        _ if rd.index() == 0 => Vec::new(),
        _ => (0..4).map(|i| (Byte::Lane(rd.index(), i), lane(i))).collect(),
    }
}

fn arithmetic(instruction: &Instruction, i: u32, copy: bool) -> Vec<Byte> {
    use Op::*;
    let Instruction { op, rs1, rs2, immediate, .. } = *instruction;
    let (first, byte) = (|lane| Byte::Lane(rs1.index(), lane), immediate >> (8 * i) & 0xFF);
    let bits = 8 * i..8 * i + 8;
    match (op, copy) {
        (Addi, _) if immediate == 0 => vec![first(i)],
        (Xor | Sub, _) if rs1 == rs2 => Vec::new(),
        (Andi, false) if byte == 0 => Vec::new(),
        (Andi, true) if byte != 0xFF => Vec::new(),
        (Ori, false) if byte == 0xFF => Vec::new(),
        (Ori | Xori, true) if byte != 0 => Vec::new(),
        (Andi | Ori | Xori, _) => vec![first(i)],
        (And | Or | Xor, false) => vec![first(i), Byte::Lane(rs2.index(), i)],
        (Slli | Srli | Srai, true) if immediate % 8 != 0 => Vec::new(),
        (Slli, _) => bits.filter_map(|bit| Some(first(bit.checked_sub(immediate)? / 8))).collect(),
        (Srai, false) => bits.map(|bit| first((bit + immediate).min(31) / 8)).collect(),
        (Srli | Srai, _) => bits
            .filter(|bit| bit + immediate < 32)
            .map(|bit| first((bit + immediate) / 8))
            .collect(),
        (_, true) => Vec::new(),
        (Slt | Sltu | Slti | Sltiu, _) if i > 0 => Vec::new(),
        _ => [lanes(rs1.index()), lanes(rs2.index())].concat(),
    }
}

fn lanes(register: usize) -> Vec<Byte> {
    (0..4).map(|lane| Byte::Lane(register, lane)).collect()
}
