//! From a folded path to steps that a person can read.

use std::{cmp::Reverse, collections::BTreeMap};

use contrail_api::{Big, Code, Cut, Place, Repeats, Step, StepKind};
use contrail_engine::{AsJson, Inspection, InspectionError, Site};
use contrail_machine::{Address, Instruction, Memory, Time};
use contrail_query::Policy;
use contrail_recording::{Error, Recording, Replay};
use contrail_symbols::{REGISTER_NAMES, Symbols, assembly, script_stack};
use serde::{Deserialize, Serialize};

use crate::{
    path::{Fold, Move, Role},
    rules::operands,
    symbols::{after, of_path},
};

const MOST_FUNCTIONS_IN_A_LOOP: usize = 8;

/// It runs no guest, but reads the guest's debug information, which is no more to be trusted.
#[derive(Serialize, Deserialize)]
pub(crate) struct DescribePath {
    pub(crate) folds: Vec<Fold>,
    pub(crate) cuts: Vec<Move>,
}

impl Inspection for DescribePath {
    const NAME: &str = "describe a path";
    type Finding = AsJson<(Vec<Step>, Vec<Cut>)>;

    fn run(self, site: &mut Site<'_, Self>) -> Result<(), InspectionError> {
        let symbols = of_path(site.recording, &self.folds, &self.cuts);
        let steps = steps(site.recording, &self.folds, &symbols)?;
        let cuts = self.cuts.iter().map(|step| cut(site.recording, step, &symbols)).collect();
        site.report(&AsJson((steps, cuts)))
    }
}

fn cut(recording: &Recording, step: &Move, symbols: &Symbols<'_>) -> Cut {
    let instruction = recording.program().instruction_at(step.pc).expect("it was executed");
    let address = Address(step.value.wrapping_add(instruction.immediate));
    let without_offset = |name: String| name.split('+').next().unwrap_or_default().to_owned();
    Cut {
        instruction: Big(step.instruction.0),
        pc: step.pc.0,
        code: symbols.code(step.pc),
        function: symbols.function(step.pc),
        is_store: instruction.op.store_width() > 0,
        address: address.0,
        table: symbols.global(address).map(without_offset),
    }
}

fn steps(recording: &Recording, folds: &[Fold], symbols: &Symbols<'_>) -> Result<Vec<Step>, Error> {
    let program = recording.program();
    let moments: Vec<_> =
        folds.iter().flat_map(|fold| [fold.first.instruction, fold.last]).collect();
    let times = recording.times_at(&moments)?;

    let mut steps: Vec<Step> = Vec::new();
    for (index, (fold, &times)) in folds.iter().zip(times.as_chunks().0).enumerate() {
        let instruction = &program.instruction_at(fold.first.pc).expect("it was executed");
        let to = folds.get(index + 1).map(|next| next.first);
        let mut step = step(fold, instruction, to, times, symbols);
        // A place is often named at only one of the two instructions that meet there.
        if let Some((left, found)) =
            steps.last_mut().and_then(|last| last.to.as_mut()).zip(step.from.as_mut())
        {
            found.variable = found.variable.take().or_else(|| left.variable.clone());
            left.variable = left.variable.take().or_else(|| found.variable.clone());
        }
        steps.push(step);
    }
    if let Some(function) = symbols.script_stack_function() {
        let mut replay = None;
        for (step, fold) in steps.iter_mut().zip(folds) {
            step.script = script_line(recording, &mut replay, function, fold)?;
        }
    }
    Ok(steps)
}

/// `replay` is that of the fold before, which goes on unless a checkpoint is nearer.
fn script_line(
    recording: &Recording,
    replay: &mut Option<Replay>,
    function: Address,
    fold: &Fold,
) -> Result<Option<Code>, Error> {
    let moment = fold.first.instruction;
    let is_near = |replay: &Replay| {
        let between = replay.machine().cpu.instructions..=moment;
        !recording.checkpoints().iter().any(|it| it > between.start() && between.contains(it))
    };
    let mut present = match replay.take() {
        Some(earlier) if is_near(&earlier) => earlier,
        Some(earlier) => recording.replay_from(moment, earlier.into_memory())?,
        None => recording.replay_from(moment, Memory::new().map_err(Error::host)?)?,
    };
    present.run_plainly(moment, &mut ())?;
    Ok(replay
        .insert(present)
        .try_function(function)
        .and_then(|it| script_stack(&it).into_iter().next()))
}

fn step(
    fold: &Fold,
    instruction: &Instruction,
    next: Option<Move>,
    [time, last_time]: [Time; 2],
    symbols: &Symbols<'_>,
) -> Step {
    let (first, kind) = (fold.first, kind(fold, instruction));
    let place = |Move { from: location, value, .. },
                 register_at: Option<Address>,
                 access_at: Option<Address>| {
        let Some((register, lane)) = location.in_register() else {
            let accessed = access_at.and_then(|pc| symbols.accessed_by(pc));
            let variable = symbols.global(Address(location.0)).or(accessed);
            return Place { register: None, byte: location.0, value, variable };
        };
        let variable = register_at.and_then(|pc| symbols.in_register(pc, register));
        Place {
            register: Some(REGISTER_NAMES[register].into()),
            byte: lane as u32,
            value,
            variable,
        }
    };
    let single = Some(first.pc).filter(|_| kind != StepKind::Loop);
    let (mut code, mut inlined_into) = (symbols.code(first.pc), symbols.inlined_into(first.pc));
    if matches!(kind, StepKind::Input | StepKind::Output) {
        // The helper that was inlined to make the call says less than the function around it.
        code.function = symbols.function(first.pc).or(code.function);
        inlined_into.clear();
    }
    Step {
        kind,
        instruction: Big(first.instruction.0),
        time: Big(time.0),
        pc: first.pc.0,
        assembly: assembly(instruction, first.pc),
        code,
        caller: first.caller.map(|pc| symbols.code(pc)),
        inlined_into,
        script: None,
        from: (kind != StepKind::Input).then(|| place(first, Some(first.pc), Some(first.pc))),
        to: next.map(|next| place(next, single.map(after), single)),
        repeats: (kind == StepKind::Loop).then(|| Repeats {
            count: Big(fold.moves()),
            last_instruction: Big(fold.last.0),
            last_time: Big(last_time.0),
            functions: busiest_functions(fold, symbols),
        }),
    }
}

fn kind(fold: &Fold, instruction: &Instruction) -> StepKind {
    match fold.first.role {
        _ if !fold.body.is_empty() => StepKind::Loop,
        Role::Input => StepKind::Input,
        Role::Output => StepKind::Output,
        Role::LookUp | Role::Address => StepKind::Address,
        Role::Data if instruction.op.load_width() > 0 => StepKind::Load,
        Role::Data if instruction.op.store_width() > 0 => StepKind::Store,
        Role::Data => {
            let moves = |policy| (0..4).map(move |lane| operands(instruction, policy, lane));
            let only_copies = moves(Policy::Copy).eq(moves(Policy::Data));
            if only_copies { StepKind::Copy } else { StepKind::Arithmetic }
        }
    }
}

fn busiest_functions(fold: &Fold, symbols: &Symbols<'_>) -> Vec<String> {
    let mut moves: BTreeMap<String, u64> = BTreeMap::new();
    for (&(pc, _), count) in &fold.body {
        if let Some(function) = symbols.function(pc) {
            *moves.entry(function).or_default() += count;
        }
    }
    let mut functions: Vec<_> = moves.into_iter().collect();
    functions.sort_by_key(|&(_, count)| Reverse(count));
    functions.into_iter().take(MOST_FUNCTIONS_IN_A_LOOP).map(|(name, _)| name).collect()
}
