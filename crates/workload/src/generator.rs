//! Makes a run's messages, one at a time.

use contrail_machine::{Cpu, InstructionCount, Time};
use contrail_recording::Message;

use crate::{
    Incident, Workload,
    clients::{self, Clients, Outbox},
    day::{self, Moment},
    incident::Planter,
};

/// The traffic of one run. Its memory is bounded, however long the run.
#[derive(Debug)]
pub struct Generator {
    total: InstructionCount,
    clients: Box<dyn Clients>,
    planter: Planter,
    outbox: Outbox,
    /// The time of the latest message.
    time: Option<Time>,
}

impl Generator {
    pub fn new(workload: Workload) -> Generator {
        let clients = clients::of(workload);
        let planter = Planter::new(clients.plots());
        let outbox = Outbox::default();
        Generator { total: workload.instructions, clients, planter, outbox, time: None }
    }

    /// The message for a guest that waits in `recv` in the state `cpu`, or `None` at the end.
    pub fn next_message(&mut self, cpu: &Cpu) -> Option<Message> {
        let time = match self.time {
            None => day::at(6, 0),
            Some(_) => day::time_at(cpu.instructions, self.total),
        };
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
        Some(Message { time, channel, bytes: self.outbox.bytes().to_vec() })
    }

    /// The incidents that have run their course: all of them, once the traffic has ended.
    pub fn incidents(&self) -> Vec<Incident> {
        self.planter.incidents()
    }
}
