//! Answering a guest's calls from its traffic.

use contrail_machine::{
    CLOCK_CHANNEL, Channel, Cpu, InputCall, RANDOM_CHANNEL, Received, Time, World,
};

use crate::{Traffic, TrafficError};

/// A world that logs nothing.
pub(super) struct Calls<'a> {
    pub(super) traffic: &'a mut dyn Traffic,
    pub(super) now: Time,
    /// See [`Traffic::as_world`].
    is_world: bool,
    random: SplitMix64,
    /// Holds a clock reading or random bytes.
    buffer: Vec<u8>,
}

#[derive(Default)]
struct SplitMix64(u64);

impl<'a> Calls<'a> {
    pub(super) fn new(traffic: &'a mut dyn Traffic) -> Calls<'a> {
        Calls {
            is_world: traffic.as_world().is_some(),
            traffic,
            now: Time(0),
            random: SplitMix64::default(),
            buffer: Vec::new(),
        }
    }
}

impl World for Calls<'_> {
    type Error = TrafficError;

    #[inline]
    fn input(
        &mut self,
        cpu: &Cpu,
        call: InputCall,
        capacity: u32,
    ) -> Result<Received<'_>, TrafficError> {
        if self.is_world {
            let received =
                self.traffic.as_world().expect("it was one").input(cpu, call, capacity)?;
            self.now = self.now.max(received.time);
            return Ok(received);
        }
        self.buffer.clear();
        let (bytes, channel) = match call {
            InputCall::Recv => match self.traffic.receive(cpu, capacity)? {
                Some(received) => {
                    self.now = received.time;
                    (received.bytes, received.channel)
                }
                None => (&[][..], Channel(0)),
            },
            InputCall::Clock => {
                self.now = self.traffic.real_time().unwrap_or(self.now);
                let reading = self.traffic.steady_time().unwrap_or(self.now);
                self.buffer.extend(reading.0.to_le_bytes());
                (&self.buffer[..], CLOCK_CHANNEL)
            }
            InputCall::Random => {
                self.now = self.traffic.real_time().unwrap_or(self.now);
                for _ in 0..capacity.div_ceil(8) {
                    let value = self.traffic.real_random().unwrap_or_else(|| self.random.next());
                    self.buffer.extend(value.to_le_bytes());
                }
                (&self.buffer[..capacity as usize], RANDOM_CHANNEL)
            }
        };
        Ok(Received { bytes, channel, time: self.now })
    }

    #[inline]
    fn output(&mut self, cpu: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, TrafficError> {
        if self.is_world {
            self.now = self.traffic.as_world().expect("it was one").output(cpu, channel, bytes)?;
            return Ok(self.now);
        }
        self.now = self.traffic.real_time().unwrap_or(self.now);
        self.traffic.send(channel, bytes);
        Ok(self.now)
    }
}

impl SplitMix64 {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ value >> 31
    }
}
