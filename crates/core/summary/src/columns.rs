//! A summary as flat arrays, for keeping on the local disk.
//!
//! The bytes are in the host's order and are not validated: whoever stores them must check that
//! what it reads back is what it wrote.

use std::io::{self, Read, Write};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use contrail_machine::{EventNumber, Position, Span};

use crate::{Adjacency, Events, Ports, Reaches, Summary, pages, port_list::PackedPorts};

impl Summary {
    pub fn memory_bytes(&self) -> usize {
        self.columns().iter().map(|column| column.len()).sum()
    }

    pub fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        let [inputs, outputs] = [&self.input_events, &self.output_events];
        let header = [
            [self.span.start.0, self.span.end.0],
            [inputs.first_number.0, inputs.first_position.0],
            [outputs.first_number.0, outputs.first_position.0],
        ];
        for column in [cast_slice(&header)].into_iter().chain(self.columns()) {
            writer.write_all(&(column.len() as u64).to_ne_bytes())?;
            writer.write_all(column)?;
        }
        Ok(())
    }

    /// Reads at most `len` bytes, and allocates no more.
    pub fn read_from(reader: &mut dyn Read, len: u64) -> io::Result<Summary> {
        let mut reader = Columns(reader.take(len));
        let [span, inputs, outputs] = reader.column::<[u64; 2]>()?[..] else {
            return Err(io::ErrorKind::InvalidData.into());
        };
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
        columns.push(cast_slice(&self.written));
        columns.push(cast_slice(&self.input_events.entries));
        columns.push(cast_slice(&self.output_events.entries));
        columns
    }
}

struct Columns<'a>(io::Take<&'a mut dyn Read>);

impl Columns<'_> {
    fn column<T: Pod>(&mut self) -> io::Result<Vec<T>> {
        let mut len = [0; 8];
        self.0.read_exact(&mut len)?;
        let len = u64::from_ne_bytes(len);
        if len > self.0.limit() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut column = pages::zeroed(len as usize / size_of::<T>());
        self.0.read_exact(cast_slice_mut(&mut column))?;
        Ok(column)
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
        Ok(Events { first_number, first_position, entries: self.column()? })
    }
}
