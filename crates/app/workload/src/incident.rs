//! Incidents planted in the traffic, whose answers follow from how they were planted.
//!
//! A plot is a few requests, hours apart, about things that no other client touches. It states
//! which parts of the replies come from which parts of the requests. The machine's counters say
//! where each request and reply lie among all inputs and outputs; no taint is tracked here.

use contrail_machine::{Channel, Cpu, EventNumber, InstructionCount, Position, Register, Time};
use contrail_query::{Grain, Observed, Policy, Query, Range, Row, Selector, Term};

use crate::clients::Outbox;

/// The first plot talks on this channel, and each further one on the next.
const FIRST_CHANNEL: u32 = 100;

/// A question about a generated run, and its exact answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Incident {
    pub name: &'static str,
    pub story: &'static str,
    pub query: Query,
    pub answer: Vec<Row>,
}

#[derive(Debug)]
pub(crate) struct Plot {
    pub(crate) name: &'static str,
    pub(crate) story: &'static str,
    pub(crate) policy: Policy,
    pub(crate) question: Question,
    pub(crate) steps: &'static [Step],
}

#[derive(Debug)]
pub(crate) enum Question {
    /// Which of all inputs influenced the parts of replies that the flows name?
    Sources,
    /// Which of all outputs did this part of a request touch?
    Sinks(&'static str),
    /// When the run ends, in a fault, which inputs are behind the register of the first argument?
    /// It is computed from this part of a request.
    FinalArgument(&'static str),
}

#[derive(Debug)]
pub(crate) struct Step {
    due: Time,
    /// One message, small enough for one `recv`.
    request: &'static str,
    /// How the next output begins.
    reply: &'static str,
    flows: &'static [Flow],
}

/// Parts of requests and replies are named by their text. A request's part is its last occurrence
/// in the latest of the plot's requests so far that has it.
#[derive(Debug)]
pub(crate) enum Flow {
    /// Each byte of this part of the reply is a copy of its counterpart in a request.
    Copied(&'static str),
    /// Each byte of this part of the reply depends on all bytes of those parts of requests.
    Computed(&'static str, &'static [&'static str]),
}

impl Step {
    pub(crate) const fn new(due: Time, request: &'static str) -> Step {
        Step { due, request, reply: "", flows: &[] }
    }

    pub(crate) const fn expect(self, reply: &'static str, flows: &'static [Flow]) -> Step {
        Step { reply, flows, ..self }
    }
}

/// Sends the steps of plots as they fall due, and notes where they land.
#[derive(Debug)]
pub(crate) struct Planter {
    plantings: Vec<Planting>,
}

#[derive(Debug)]
struct Planting {
    plot: &'static Plot,
    sent: Vec<Exchange>,
}

#[derive(Debug)]
struct Exchange {
    request: Place,
    reply: Place,
}

/// Where an event starts.
#[derive(Clone, Copy, Debug)]
struct Place {
    number: EventNumber,
    position: Position,
}

/// Some bytes of an event.
struct Part {
    place: Place,
    offsets: Range,
}

impl Planter {
    pub(crate) fn new(plots: &'static [Plot]) -> Planter {
        Planter {
            plantings: plots.iter().map(|plot| Planting { plot, sent: Vec::new() }).collect(),
        }
    }

    pub(crate) fn next(&mut self, time: Time, cpu: &Cpu, outbox: &mut Outbox) -> Option<Channel> {
        (FIRST_CHANNEL..).zip(&mut self.plantings).find_map(|(channel, planting)| {
            let step = planting.plot.steps.get(planting.sent.len())?;
            (step.due <= time).then(|| {
                outbox.put(step.request);
                planting.sent.push(Exchange {
                    request: Place { number: cpu.next_input, position: cpu.input_position },
                    reply: Place { number: cpu.next_output, position: cpu.output_position },
                });
                Channel(channel)
            })
        })
    }

    pub(crate) fn incidents(&self) -> Vec<Incident> {
        let is_over = |planting: &&Planting| planting.sent.len() == planting.plot.steps.len();
        self.plantings.iter().filter(is_over).map(Planting::incident).collect()
    }
}

impl Planting {
    fn incident(&self) -> Incident {
        let Plot { name, story, policy, ref question, steps } = *self.plot;
        let (mut answer, mut terms) = (Vec::new(), Vec::new());
        for (index, step) in steps.iter().enumerate() {
            for flow in step.flows {
                let (Flow::Copied(text) | Flow::Computed(text, _)) = flow;
                let sink = Part::find(text, step.reply, self.sent[index].reply);
                let sink = sink.expect("a flow ends in its step's reply");
                let Range { first, last } = sink.positions();
                answer.extend((first..=last).map(|position| Row {
                    sink: position,
                    sources: self.sources(flow, index, position - first),
                }));
                terms.push(sink.term());
            }
        }
        answer.sort_by_key(|row| row.sink);
        let mut query = Query { policy, grain: Grain::Byte, ..Query::default() };
        let origin = |text| self.origin(text, steps.len() - 1);
        match question {
            Question::Sources => query.sinks = Selector { terms },
            Question::Sinks(text) => query.sources = Selector { terms: vec![origin(text).term()] },
            Question::FinalArgument(text) => {
                let registers = [Range::only(Register::A0.index() as u64)];
                query.observed = Observed::state(InstructionCount(u64::MAX), &registers, &[]);
                let Range { first, last } = Observed::lanes_of(Register::A0);
                let row = |sink| Row { sink, sources: vec![origin(text).positions()] };
                answer.extend((first..=last).map(row));
            }
        }
        Incident { name, story, query, answer }
    }

    /// The set of the byte at `offset` in the flow's part of the reply to `step`.
    fn sources(&self, flow: &Flow, step: usize, offset: u64) -> Vec<Range> {
        let positions = |text| self.origin(text, step).positions();
        let mut sources = match *flow {
            Flow::Copied(text) => vec![Range::only(positions(text).first + offset)],
            Flow::Computed(_, texts) => texts.iter().copied().map(positions).collect(),
        };
        sources.sort();
        sources
    }

    fn origin(&self, text: &str, step: usize) -> Part {
        let exchanges = self.plot.steps[..=step].iter().zip(&self.sent);
        let part =
            exchanges.rev().find_map(|(step, at)| Part::find(text, step.request, at.request));
        part.expect("a flow starts in an earlier request")
    }
}

impl Part {
    fn find(text: &str, event: &str, place: Place) -> Option<Part> {
        let first = event.rfind(text)? as u64;
        Some(Part { place, offsets: Range { first, last: first + text.len() as u64 - 1 } })
    }

    fn positions(&self) -> Range {
        let start = self.place.position.0;
        Range { first: start + self.offsets.first, last: start + self.offsets.last }
    }

    fn term(&self) -> Term {
        Term { events: Range::only(self.place.number.0), bytes: self.offsets, ..Term::EVERYTHING }
    }
}
