//! Instructions and registers as an assembler writes them.

pub(crate) use contrail_symbols::{REGISTER_NAMES, assembly};
