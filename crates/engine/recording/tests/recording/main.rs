//! The crate as its users see it. `src/forgery.rs` tests what needs the format's insides.

mod cadence;
mod continuous;
mod failures;
mod index;
mod maps;
mod mending;
mod older_formats;
mod retention;
mod round_trip;
mod search;
mod traffic;
mod weight;
mod words;

use std::{ops::ControlFlow, sync::Arc};

use contrail_machine::{Channel, InstructionCount, Memory, Time};
use contrail_recording::{
    Error, Message, Options, Recording, Replay, Traffic, TrafficReader, record,
};
use contrail_testkit::Guest;
use object_store::ObjectStore;
use rand::{RngCore, SeedableRng, rngs::StdRng};

fn message(time: u64, channel: u32, bytes: impl Into<Vec<u8>>) -> Message {
    Message { time: Time(time), channel: Channel(channel), bytes: bytes.into() }
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn record_to(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
) -> Result<Recording, Error> {
    record(store, elf, traffic, options, &mut |_| ControlFlow::Continue(()))
}

/// A short run with a chunk of every kind.
fn record_sample_to(store: Arc<dyn ObjectStore>) -> Result<Recording, Error> {
    let guest = Guest::random(1, 2000);
    let mut traffic = TrafficReader::new(&guest.traffic[..])?;
    record_to(store, &guest.elf, &mut traffic, &with_maps(300, 700))
}

fn with_maps(checkpoint_every: u64, map_instructions: u64) -> Options {
    let map_instructions = map_instructions.try_into().ok();
    Options { map_instructions, ..Options::checkpoint_every(checkpoint_every) }
}

fn replay_from(recording: &Recording, at: u64) -> Replay {
    recording.replay_from(InstructionCount(at), Memory::new().unwrap()).unwrap()
}

fn verify(recording: &Recording) -> Result<(), Error> {
    recording.verify(2.try_into().unwrap(), &|_| ())
}
