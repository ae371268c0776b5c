//! The real program, on recordings in folders.

mod bad_input;
mod commands;
mod conformance;
mod guests;
mod harness;
mod resources;
