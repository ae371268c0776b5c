//! The headings under which `--help` groups the options.
//!
//! A command's main options have no heading, and are listed first. The headings follow in the order
//! of their first options. A `next_help_heading` also holds for whatever is declared after its struct.

pub(crate) const FILTERS: &str = "Filtering the events";
pub(crate) const GROUPS: &str = "Grouping the events";
pub(crate) const CUSTOMERS: &str = "Telling customers apart";
pub(crate) const OUTPUT: &str = "Output";
pub(crate) const ACROSS: &str = "Across services";
pub(crate) const MANY_RECORDINGS: &str = "Searching many recordings";
pub(crate) const RESOURCES: &str = "Resources on this machine";
pub(crate) const ENGINE: &str = "Checking and tuning the engine";
pub(crate) const NETWORK: &str = "The guest's network";
pub(crate) const FILES: &str = "The guest's files and environment";
pub(crate) const SAVING: &str = "Saving the recording";

/// Lists an option among the main ones, wherever it is declared.
pub(crate) const NO_HEADING: Option<&str> = None;
