//! A summary as flat arrays, which can be used in place from a mapped file.
//!
//! The bytes are in the host's order and are not validated: whoever stores them must check that
//! what it reads back is what it wrote.

use std::io::{self, Write};

use bytemuck::{Pod, cast_slice};
use bytes::{Buf, Bytes};
use contrail_machine::{EventNumber, Position, Span};

use crate::{
    Adjacency, Blocks, Column, Events, Hub, Ports, Reaches, Summary, Wiring, port_list::PackedPorts,
};

/// Each column starts at a multiple of this, after a header of this size that holds its length.
const ALIGNMENT: usize = crate::prefetch::CACHE_LINE_BYTES;

impl Summary {
    pub fn memory_bytes(&self) -> usize {
        self.columns().iter().map(|column| column.len()).sum()
    }

    /// The part of that which its edges take.
    pub fn graph_bytes(&self) -> usize {
        self.parents.bytes.len() + self.children.bytes.len()
    }

    pub fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        write(self.span, [&self.input_events, &self.output_events], self.columns(), writer)
    }

    /// Borrows what [`Summary::write_to`] wrote, and ignores anything after it. Nothing is copied
    /// if `bytes` start at a multiple of 8.
    pub fn from_bytes(bytes: Bytes) -> io::Result<Summary> {
        let mut reader = Columns(bytes);
        let [span, inputs, outputs] = reader.header()?;
        Ok(Summary {
            span: Span::new(span[0], span[1]),
            parents: reader.adjacency()?,
            children: reader.adjacency()?,
            entries: reader.ports()?,
            exits: reader.ports()?,
            inputs: reader.ports()?,
            outputs: reader.ports()?,
            reach: Reaches(reader.column()?),
            written: reader.column()?,
            hub: Hub { entries: reader.column()?, exits: reader.column()? },
            input_events: reader.events(inputs)?,
            output_events: reader.events(outputs)?,
        })
    }

    fn columns(&self) -> Vec<&[u8]> {
        fn lists(adjacency: &Adjacency) -> [&[u8]; 2] {
            let Adjacency { groups, bytes } = adjacency;
            [cast_slice(groups), bytes]
        }
        let mut columns = [lists(&self.parents), lists(&self.children)].concat();
        for ports in [&self.entries, &self.exits, &self.inputs, &self.outputs] {
            columns.extend([cast_slice(&ports.ports.chunks), &ports.ports.bytes[..]]);
            columns.extend(lists(&ports.by_block));
        }
        columns.push(cast_slice(&self.reach.0));
        columns
            .extend([&self.written, &self.hub.entries, &self.hub.exits].map(|it| cast_slice(it)));
        columns
            .extend([&self.input_events, &self.output_events].into_iter().flat_map(event_columns));
        columns
    }
}

impl Blocks {
    pub fn memory_bytes(&self) -> usize {
        self.columns().iter().map(|column| column.len()).sum()
    }

    fn columns(&self) -> Vec<&[u8]> {
        let mut columns = Vec::new();
        for Wiring { bounds, wires, lane_wires } in [&self.inner, &self.exits, &self.outputs] {
            columns.extend([cast_slice(bounds), cast_slice(wires), cast_slice(lane_wires)]);
        }
        columns.extend([cast_slice(&self.written), cast_slice(&self.regions)]);
        columns
            .extend([&self.input_events, &self.output_events].into_iter().flat_map(event_columns));
        columns
    }
}

fn event_columns(events: &Events) -> [&[u8]; 2] {
    [cast_slice(&events.entries), cast_slice(&events.sinks)]
}

fn write(
    span: Span,
    events: [&Events; 2],
    columns: Vec<&[u8]>,
    writer: &mut dyn Write,
) -> io::Result<()> {
    let [inputs, outputs] = events.map(|events| [events.first_number.0, events.first_position.0]);
    let header = [[span.start.0, span.end.0], inputs, outputs];
    for column in [cast_slice(&header)].into_iter().chain(columns) {
        writer.write_all(&(column.len() as u64).to_ne_bytes())?;
        writer.write_all(&[0; ALIGNMENT - size_of::<u64>()])?;
        writer.write_all(column)?;
        writer.write_all(&[0; ALIGNMENT][..column.len().wrapping_neg() % ALIGNMENT])?;
    }
    Ok(())
}

struct Columns(Bytes);

impl Columns {
    fn header(&mut self) -> io::Result<[[u64; 2]; 3]> {
        self.column()?[..].try_into().map_err(|_| io::ErrorKind::InvalidData.into())
    }

    fn column<T: Pod>(&mut self) -> io::Result<Column<T>> {
        let len = self.take(ALIGNMENT)?.get_u64_ne() as usize;
        let column = self.take(len)?;
        self.take(len.wrapping_neg() % ALIGNMENT)?;
        Column::borrowing(column).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    fn take(&mut self, len: usize) -> io::Result<Bytes> {
        match len <= self.0.len() {
            true => Ok(self.0.split_to(len)),
            false => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }

    fn adjacency(&mut self) -> io::Result<Adjacency> {
        Ok(Adjacency { groups: self.column()?, bytes: self.column()? })
    }

    fn ports(&mut self) -> io::Result<Ports> {
        let ports = PackedPorts { chunks: self.column()?, bytes: self.column()? };
        Ok(Ports { ports, by_block: self.adjacency()? })
    }

    fn events(&mut self, [number, position]: [u64; 2]) -> io::Result<Events> {
        let (first_number, first_position) = (EventNumber(number), Position(position));
        Ok(Events { first_number, first_position, entries: self.column()?, sinks: self.column()? })
    }
}
