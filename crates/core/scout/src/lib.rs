//! Answers a narrow query with nothing prepared, by logging only where its flow moves.
//!
//! A stretch of a run that neither writes a backward frontier nor touches a forward one leaves that
//! frontier as it was. So a pass needs summaries of only a few *slices*, and a *scout* finds those
//! with a nearly plain replay. There are no new rules of taint: the slices are logged and crossed as
//! any epoch is, and the frontier is that of `contrail_passes`.
//!
//! | step | takes | gives | cost |
//! |---|---|---|---|
//! | [`next_step`] | the [`Progress`] and the [`Board`] | a [`Step`] | pure |
//! | [`Scout::carry_out`] | an [`Order`] | [`Excerpt`]s, or [`Survey`]s | a restore and a replay |
//! | [`Position::cross`] | an excerpt | rows or parts, and the next progress | milliseconds, and reads of write maps |
//! | [`Position::consult`] | a survey | the next progress | milliseconds |
//!
//! An excerpt has the slices of its span that matter to some *places*, and serves any frontier that
//! needs no others there. So scouts may run ahead of the pass, from places that are only likely or are
//! guessed. Only crossing touches the true frontier, and it checks what it is given.
//!
//! The scheduler runs the steps as tasks. `docs/internals/scouts.md` says more.

mod course;
mod excerpt;
mod lead;
mod origins;
mod places;
mod plan;
mod position;
mod run;
mod sample;
mod scout;
mod tape;
mod tuning;

pub use course::Course;
pub use excerpt::{Excerpt, Outline, Survey};
pub use lead::Lead;
pub use origins::may_draw_on_start;
pub use places::Places;
pub use plan::{Board, Order, Reason, Start, Step, instructions_due, next_step};
pub use position::{Findings, Position, Progress};
pub use run::{Error, Replay, Run, RunError};
pub use sample::Sample;
pub use scout::{Made, Scout, Work};
pub use tuning::Tuning;
