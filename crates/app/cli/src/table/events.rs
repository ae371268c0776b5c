//! The columns that describe the events in which a record's sink and sources lie.

use anyhow::{Context, anyhow};
use contrail_machine::Event;
use contrail_query::{Grain, Observed, Query, Range, RunSet};
use contrail_recording::{Recording, Side, identities};

use super::{Cell, Column, Run, Type, Writer};
use crate::exit::bad_input;

/// As much of an event as the API lists.
const TEXT_BYTES_MAX: u32 = 1024;
/// Many programs end a text at a NUL, and `sqlite3` does so silently.
const SYMBOL_FOR_NUL: &str = "\u{2400}";
/// How many inputs are held at once. Their texts take at most three times [`TEXT_BYTES_MAX`] each.
const INPUTS_HELD_MAX: usize = 1 << 14;
/// The same for outputs. Each run has one.
const OUTPUTS_HELD_MAX: usize = 1 << 12;

const COLUMNS: [(&str, Type); 5] = [
    ("event", Type::Number),
    ("offset", Type::Number),
    ("time", Type::Time),
    ("channel", Type::Number),
    ("text", Type::Text),
];
/// These follow the [`COLUMNS`] of both events. They hold what a time or a text may leave out.
const LAST_COLUMNS: [(&str, Type); 2] = [("time_ns", Type::Number), ("bytes_cut", Type::Number)];

pub(crate) struct Events {
    recording: Recording,
    grain: Grain,
    /// Otherwise they are registers, memory or branches, and lie in no event.
    sinks_are_outputs: bool,
}

struct Described {
    event: Event,
    /// The positions of the event's bytes, or its number, by the grain.
    identities: Range,
    text: String,
}

impl Events {
    pub(crate) fn new(recording: Recording, query: &Query) -> anyhow::Result<Events> {
        if query.ends {
            let advice = "--with-events describes rows, and this query asks only for its `ends`";
            return Err(bad_input(anyhow!(advice)));
        }
        Ok(Events {
            recording,
            grain: query.grain,
            sinks_are_outputs: query.observed == Observed::Outputs,
        })
    }

    pub(super) fn columns(&self) -> impl Iterator<Item = Column> {
        let ends = self.sinks_are_outputs.then_some("sink").into_iter().chain(["source"]);
        let of_each_end = move |columns: &'static [(&str, Type)]| {
            ends.clone().flat_map(move |end| {
                columns.iter().map(move |&(name, kind)| (format!("{end}_{name}"), kind))
            })
        };
        of_each_end(&COLUMNS).chain(of_each_end(&LAST_COLUMNS))
    }

    /// Writes a record for each input that each of `runs` touches, in order.
    pub(super) fn write(&self, runs: &[Run], writer: &mut dyn Writer) -> anyhow::Result<()> {
        let sources = runs.iter().map(|run| run.sources);
        let inputs = self.look_up(Side::Inputs, sources, INPUTS_HELD_MAX + 1)?;
        match runs {
            _ if inputs.len() <= INPUTS_HELD_MAX => runs
                .chunks(OUTPUTS_HELD_MAX)
                .try_for_each(|some| self.write_records(some, &inputs, writer)),
            [run] => self.write_long_run(*run, inputs, writer),
            _ => {
                drop(inputs);
                runs.chunks(runs.len().div_ceil(2)).try_for_each(|half| self.write(half, writer))
            }
        }
    }

    /// `inputs` are the first of those that `run` touches.
    fn write_long_run(
        &self,
        mut run: Run,
        mut inputs: Vec<Described>,
        writer: &mut dyn Writer,
    ) -> anyhow::Result<()> {
        loop {
            let reached = inputs.last().context("a source lies in no input")?.identities.last;
            self.write_records(&[run], &inputs, writer)?;
            if reached >= run.sources.last {
                return Ok(());
            }
            run.sources.first = reached + 1;
            inputs = self.look_up(Side::Inputs, [run.sources].into_iter(), INPUTS_HELD_MAX)?;
        }
    }

    fn write_records(
        &self,
        runs: &[Run],
        inputs: &[Described],
        writer: &mut dyn Writer,
    ) -> anyhow::Result<()> {
        let sinks = runs.iter().filter(|_| self.sinks_are_outputs).map(|run| Range::only(run.sink));
        let outputs = self.look_up(Side::Outputs, sinks, usize::MAX)?;
        let mut record = Vec::new();
        for &Run { sink, sources } in runs {
            let output = touching(&outputs, Range::only(sink)).first();
            anyhow::ensure!(output.is_some() == self.sinks_are_outputs, "a sink lies in no output");
            for input in touching(inputs, sources) {
                let first = sources.first.max(input.identities.first);
                let last = sources.last.min(input.identities.last);
                record.clear();
                record.extend(Run { sink, sources: Range { first, last } }.cells());
                record.extend(output.into_iter().flat_map(|output| output.cells(sink)));
                record.extend(input.cells(first));
                record.extend(output.into_iter().chain([input]).flat_map(Described::last_cells));
                writer.push(&record)?;
            }
        }
        Ok(())
    }

    /// The first `limit` of the events that hold any of `wanted`, in order.
    fn look_up(
        &self,
        side: Side,
        wanted: impl Iterator<Item = Range>,
        limit: usize,
    ) -> anyhow::Result<Vec<Described>> {
        let mut set = RunSet::default();
        wanted.for_each(|range| set.add(&[range]));
        let (runs, mut bytes) = (set.into_runs(), self.recording.event_bytes(side));
        let describe = |event: Result<Event, _>| {
            let event = event?;
            let text = bytes.read(event.position, event.len.min(TEXT_BYTES_MAX))?;
            let text = String::from_utf8_lossy(text).replace('\0', SYMBOL_FOR_NUL);
            Ok(Described { event, identities: identities(&event, self.grain), text })
        };
        self.recording.events_among(side, self.grain, &runs).take(limit).map(describe).collect()
    }
}

impl Described {
    /// In the order of [`COLUMNS`].
    fn cells(&self, identity: u64) -> [Cell<'_>; 5] {
        [
            Cell::Number(self.event.number.0),
            Cell::Number(identity - self.identities.first),
            Cell::Time(self.event.time),
            Cell::Number(self.event.channel.0.into()),
            Cell::Text(&self.text),
        ]
    }

    /// In the order of [`LAST_COLUMNS`].
    fn last_cells(&self) -> [Cell<'_>; 2] {
        [self.event.time.0, self.event.len.saturating_sub(TEXT_BYTES_MAX).into()].map(Cell::Number)
    }
}

fn touching(events: &[Described], range: Range) -> &[Described] {
    let rest = &events[events.partition_point(|event| event.identities.last < range.first)..];
    &rest[..rest.partition_point(|event| event.identities.first <= range.last)]
}
