//! Random traffic files, and a world that plays one from memory.

use std::{convert::Infallible, sync::Arc};

use contrail_machine::{
    CLOCK_CHANNEL, Channel, Cpu, InputCall, RANDOM_CHANNEL, Received, Time, World,
};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

const MAGIC: &[u8] = b"TRAFFIC1";

/// A second reading of the specification's traffic rules, independent of the recorder's. A clone
/// goes on from the same point.
#[derive(Clone, Debug)]
pub struct TrafficWorld {
    file: Arc<[u8]>,
    /// How much of the file has been consumed.
    offset: usize,
    /// How much of the current message is left.
    waiting: usize,
    channel: Channel,
    now: Time,
    random_state: u64,
    made: Vec<u8>,
}

/// About enough for `receives` calls of `recv`; one file in five runs out early.
pub(crate) fn generate(random: &mut StdRng, receives: u64) -> Vec<u8> {
    let count = if random.random_ratio(1, 5) { receives / 3 + 1 } else { receives };
    let mut time: u64 = *[0, 1000, 1_700_000_000_000_000_001].choose(random).expect("not empty");
    let mut file = MAGIC.to_vec();
    for _ in 0..count {
        time += [0, 1, 1, 1_000_000].choose(random).expect("not empty");
        let channel = *[0, 1, 2, 3, 7, RANDOM_CHANNEL.0 - 1].choose(random).expect("not empty");
        let len: u32 = random.random_range(1..=40);
        file.extend(time.to_le_bytes());
        file.extend(channel.to_le_bytes());
        file.extend(len.to_le_bytes());
        file.extend((0..len).map(|_| random.random::<u8>()));
    }
    file
}

impl TrafficWorld {
    pub(crate) fn new(file: &[u8]) -> TrafficWorld {
        assert!(file.starts_with(MAGIC), "not a traffic file");
        TrafficWorld {
            file: file.into(),
            offset: MAGIC.len(),
            waiting: 0,
            channel: Channel(0),
            now: Time(0),
            random_state: 0,
            made: Vec::new(),
        }
    }

    fn take<const N: usize>(&mut self) -> [u8; N] {
        self.offset += N;
        self.file[self.offset - N..self.offset].try_into().expect("N bytes")
    }

    fn receive(&mut self, capacity: usize) -> Received<'_> {
        if self.waiting == 0 && self.offset < self.file.len() {
            self.now = Time(u64::from_le_bytes(self.take()));
            self.channel = Channel(u32::from_le_bytes(self.take()));
            self.waiting = u32::from_le_bytes(self.take()) as usize;
        }
        let (start, len) = (self.offset, self.waiting.min(capacity));
        self.offset += len;
        self.waiting -= len;
        Received { bytes: &self.file[start..self.offset], channel: self.channel, time: self.now }
    }

    /// SplitMix64.
    fn draw(&mut self) -> u64 {
        self.random_state = self.random_state.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mixed = [(30, 0xBF58_476D_1CE4_E5B9), (27, 0x94D0_49BB_1331_11EB), (31, 1)];
        mixed.iter().fold(self.random_state, |value, &(shift, factor)| {
            (value ^ value >> shift).wrapping_mul(factor)
        })
    }
}

impl World for TrafficWorld {
    type Error = Infallible;

    fn input(
        &mut self,
        _cpu: &Cpu,
        call: InputCall,
        capacity: u32,
    ) -> Result<Received<'_>, Infallible> {
        let channel;
        (self.made, channel) = match call {
            InputCall::Recv => return Ok(self.receive(capacity as usize)),
            InputCall::Clock => (self.now.0.to_le_bytes().into(), CLOCK_CHANNEL),
            InputCall::Random => {
                let values = (0..capacity.div_ceil(8)).flat_map(|_| self.draw().to_le_bytes());
                (values.collect(), RANDOM_CHANNEL)
            }
        };
        Ok(Received { bytes: &self.made[..capacity as usize], channel, time: self.now })
    }

    fn output(&mut self, _cpu: &Cpu, _channel: Channel, _bytes: &[u8]) -> Result<Time, Infallible> {
        Ok(self.now)
    }
}
