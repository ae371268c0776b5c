//! Whether some sinks hold anything that is older than a course.
//!
//! A recording whose start has expired cannot tell which inputs its first checkpoint holds. But if a
//! backward pass gets there with only constants on its frontier, no expired input has reached the sinks.

use std::io;

use contrail_machine::{Address, MEMORY_START, Program, Register};
use contrail_passes::stages::Context;

use crate::{
    Board, Course, Error, Findings, Lead, Made, Order, Position, Run, Scout, Step,
    lead::places_within, next_step,
};

/// To log an instruction takes about as long as to replay so many.
const REPLAYED_PER_LOGGED: u64 = 8;

/// False only if the seeds of this backward course draw on nothing that the machine held at its start,
/// but for read-only memory. It gives up, with true, after work worth `instructions_max` of replay.
pub fn may_draw_on_start(
    course: &Course,
    context: Context<'_>,
    run: &mut impl Run,
    instructions_max: u64,
) -> Result<bool, Error> {
    let (mut scout, mut position) = (Scout::new(&course.tuning)?, Position::first(course));
    let mut instructions_left = instructions_max;
    loop {
        let progress = position.progress.clone();
        if progress.is_dense || has_old_place(&progress.lead, course, run.program()) {
            return Ok(true);
        }
        let order = match next_step(course, &progress, &Board::default(), 1) {
            Step::Done => return Ok(false),
            Step::Scout(mut orders) if instructions_left > 0 => orders.swap_remove(0),
            _ => return Ok(true),
        };
        let order = Order { logged_max: instructions_left / REPLAYED_PER_LOGGED, ..order };
        let Made { excerpts, surveys, work } =
            scout.carry_out(course, context, (&order, &position.sample), run)?;
        instructions_left =
            instructions_left.saturating_sub(work.replayed + work.logged * REPLAYED_PER_LOGGED);
        let unwanted = &mut Findings { rows: &mut io::sink(), parts: Vec::new() };
        position = position.advance(course, context, &excerpts, &surveys, run, unwanted)?;
        if position.progress == progress {
            return Ok(true);
        }
    }
}

/// Whether the frontier has a place that is sure to be on it at the start, and may hold an input there.
fn has_old_place(lead: &Lead, course: &Course, program: &Program) -> bool {
    // The stack pointer is written all the time, but from itself.
    let stack_pointer = 4 * Register::SP.index() as u32;
    let written = places_within(&lead.needs(course), course.span);
    let mut unwritten = lead.places.without(&written).runs().into_iter().flatten();
    lead.places.runs().iter().any(|run| run.contains(&stack_pointer))
        || unwritten.any(|place| place < MEMORY_START || !program.is_read_only(Address(place)))
}
