//! Restoring checkpoints.

use contrail_jit::Vectors;
use contrail_machine::{Cpu, Machine, Memory, PAGE_SIZE, Page, set_bits};
use contrail_summary::prefetch;

use super::{Checkpoint, Encoding, Flaw, Lines, lines, words};
use crate::{Error, Recording, stream::StreamReader};

/// Takes a newly loaded machine through a key and the deltas after it.
#[derive(Debug)]
pub(crate) struct CheckpointReader<'a> {
    stream: StreamReader,
    chain: std::slice::Iter<'a, Checkpoint>,
    encoding: Encoding,
    page_limit: usize,
}

/// The memory into which one checkpoint's pages go.
pub(super) struct PageSink<'a> {
    pub(super) is_key: bool,
    memory: &'a mut Memory,
    last_page: Option<Page>,
    page_limit: usize,
}

impl<'a> CheckpointReader<'a> {
    /// Starts to fetch the chain that ends with the last of the recording's first `count`.
    pub(crate) fn new(recording: &'a Recording, count: usize) -> CheckpointReader<'a> {
        let checkpoints = &recording.contents().checkpoints[..count];
        let key = checkpoints.iter().rposition(|checkpoint| checkpoint.is_key).unwrap_or(0);
        let first = recording.start().checkpoint_bytes;
        let end_of = |checkpoints: &[Checkpoint]| checkpoints.last().map_or(first, |last| last.end);
        let stream = recording.state_reader(end_of(&checkpoints[..key])..end_of(checkpoints));
        let (encoding, page_limit) =
            (recording.contents().encoding, recording.contents().pages as usize);
        CheckpointReader { stream, chain: checkpoints[key..].iter(), encoding, page_limit }
    }

    /// Brings `machine` to the next checkpoint of the chain, if there is one. Its state hash is
    /// left for the caller to check.
    pub(crate) fn apply_next(
        &mut self,
        machine: &mut Machine,
    ) -> Result<Option<&'a Checkpoint>, Error> {
        let Some(checkpoint) = self.chain.next() else { return Ok(None) };
        let cpu_size = self.stream.read(1)?[0];
        machine.cpu = postcard::from_bytes(self.stream.read(cpu_size.into())?)
            .ok()
            .filter(|cpu| is_plausible(cpu, checkpoint))
            .ok_or_else(|| checkpoint.damaged("holds registers that do not fit the manifest"))?;

        let sink = &mut PageSink::new(&mut machine.memory, checkpoint.is_key, self.page_limit);
        while self.stream.offset() < checkpoint.end {
            let outcome = match self.encoding {
                Encoding::Lines => lines::read_page(&mut self.stream, sink),
                Encoding::Words => words::read_segment(&mut self.stream, sink, Vectors::best()),
            };
            outcome.and_then(|()| sink.check_page_limit()).map_err(|flaw| match flaw {
                Flaw::Unreadable(error) => error,
                Flaw::Malformed(problem) => checkpoint.damaged(problem),
            })?;
        }
        if self.stream.offset() != checkpoint.end {
            return Err(checkpoint.damaged("does not end where the manifest says"));
        }
        Ok(Some(checkpoint))
    }
}

impl<'a> PageSink<'a> {
    pub(super) fn new(memory: &'a mut Memory, is_key: bool, page_limit: usize) -> PageSink<'a> {
        PageSink { is_key, memory, last_page: None, page_limit }
    }

    /// The pages must ascend.
    pub(super) fn open(&mut self, number: u32) -> Result<&mut Lines, Flaw> {
        self.check_page_limit()?;
        self.last_page = Page::new(number).filter(|&page| Some(page) > self.last_page);
        let bytes =
            self.last_page.and_then(|page| self.memory.write(page.address(), PAGE_SIZE as u32));
        let bytes = bytes.ok_or(Flaw::Malformed(
            "holds a page out of order, or one that the guest cannot write",
        ))?;
        Ok(bytes.as_chunks_mut().0.try_into().expect("a page is whole lines"))
    }

    /// Only a hint, that these lines will soon be written.
    pub(super) fn prefetch(&self, number: u32, mask: u64) {
        if let Some(page) = Page::new(number) {
            set_bits(mask).for_each(|line| prefetch(super::lines(self.memory, page), line));
        }
    }

    fn check_page_limit(&self) -> Result<(), Flaw> {
        if self.memory.used_pages().len() > self.page_limit {
            return Err(Flaw::Malformed("holds more pages than the manifest allows"));
        }
        Ok(())
    }
}

/// The bounds on the counters keep a forged checkpoint from overflowing them.
fn is_plausible(cpu: &Cpu, checkpoint: &Checkpoint) -> bool {
    cpu.instructions == checkpoint.instructions
        && cpu.input_position == checkpoint.input_position
        && cpu.next_input.0.max(cpu.next_output.0) <= checkpoint.instructions.0
        && cpu.output_position.0 <= u64::MAX / 2
        && cpu.registers[0] == 0
}
