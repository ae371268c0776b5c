//! The real program, on recordings in folders.

mod across;
mod as_on_linux;
mod bad_input;
mod commands;
mod conformance;
mod explain;
mod files;
mod graphs;
mod guests;
mod harness;
mod linux;
mod live;
mod no_seccomp;
mod peers;
mod programs;
mod questions;
mod real_services;
mod requests;
mod resources;
mod services;
mod tables;
mod tutorial;
mod variables;
mod whole_answers;
