//! SQLite, unmodified, compiled for Contrail's machine. All the work is in the build script.
//!
//! Compiling takes half a minute. It has a crate of its own so that a change to a guest, the kit's
//! library or any other crate does not repeat it.
