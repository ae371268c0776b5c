//! Makes a run's messages, one at a time.

use std::io::Write;

use contrail_machine::{Channel, Cpu, InstructionCount, Received, Time};
use contrail_recording::{Message, Traffic, TrafficError, TrafficWriter};

use crate::{
    Incident, Workload,
    clients::{self, Clients, Outbox},
    day::{self, Moment},
    incident::Planter,
};

/// The traffic of one run. Its memory is bounded, however long the run.
#[derive(Debug)]
pub struct Generator<W: Write> {
    total: InstructionCount,
    clients: Box<dyn Clients>,
    planter: Planter,
    outbox: Outbox,
    /// The time of the latest message.
    time: Option<Time>,
    copy: Option<TrafficWriter<W>>,
}

impl<W: Write> Generator<W> {
    /// `copy` receives a traffic file that repeats the run.
    pub fn new(workload: Workload, copy: Option<W>) -> Result<Generator<W>, TrafficError> {
        let clients = clients::of(workload);
        Ok(Generator {
            total: workload.instructions,
            planter: Planter::new(clients.plots()),
            clients,
            outbox: Outbox::default(),
            time: None,
            copy: copy.map(TrafficWriter::new).transpose()?,
        })
    }

    /// The incidents that have run their course: all of them, once the traffic has ended.
    pub fn incidents(&self) -> Vec<Incident> {
        self.planter.incidents()
    }

    /// Of all the incidents that the run can come to have.
    pub fn incident_names(&self) -> impl Iterator<Item = &'static str> + use<W> {
        self.clients.plots().iter().map(|plot| plot.name)
    }

    /// Puts the next message in the outbox, unless the traffic has ended.
    fn compose(&mut self, cpu: &Cpu) -> Option<(Time, Channel)> {
        // The day starts with the first message, however long the guest took to ask for it.
        let done = self.time.map_or(InstructionCount(0), |_| cpu.instructions);
        let time = day::time_at(done, self.total);
        self.outbox.clear();
        let channel = match self.planter.next(time, cpu, &mut self.outbox) {
            Some(channel) => channel,
            None if self.time == Some(day::END) => return None,
            None => {
                let now = Moment { time, instructions: cpu.instructions };
                self.clients.next(now, &mut self.outbox)
            }
        };
        self.time = Some(time);
        Some((time, channel))
    }
}

impl<W: Write> Traffic for Generator<W> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        let Some((time, channel)) = self.compose(cpu) else { return Ok(None) };
        let bytes = self.outbox.bytes();
        assert!(bytes.len() <= capacity as usize, "a built-in guest takes its messages whole");
        if let Some(copy) = &mut self.copy {
            copy.write(&Message { time, channel, bytes: bytes.to_vec() })?;
        }
        Ok(Some(Received { bytes, channel, time }))
    }

    fn finish(&mut self) -> Result<(), TrafficError> {
        self.copy.take().map_or(Ok(()), |copy| copy.finish().map(drop))
    }
}
