//! A query's own passes as pure functions from bytes to bytes, one summary at a time.
//!
//! | stage | runs | takes | gives |
//! |---|---|---|---|
//! | [`launch`] | in parallel, where there are seeds | | *launched* |
//! | [`Chain::cross`] | serially, in the direction of the pass | launched | *arrivals* |
//! | [`prune`] | in parallel, after [`Pass::Prune`] | launched, arrivals | *pruning* |
//! | [`write_rows`] | in parallel, after [`Pass::Forward`] | arrivals | canonical text |
//! | [`collect_sources`] | in parallel, after [`Pass::Backward`] | arrivals | a *part* |
//! | [`merge`] | once | every part | canonical text |
//!
//! Empty bytes always mean "nothing", and a stage that has nothing gives empty bytes. Inputs need no
//! alignment. They must be checksummed by whoever carries them, and belong to the same summary;
//! only a packed frontier means the same however the run was cut. `pruning` is `None` unless the
//! pass follows a pruning pass.

use std::{fmt, io};

use contrail_machine::Span;
use contrail_query::Query;
use contrail_summary::Summary;

use crate::{
    Arrivals, Frontier, Headway, Helpers, Hop, Interrupted, Pass, Pruning, parts, text::RowWriter,
};

#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub query: &'a Query,
    pub pass: Pass,
    /// Covers every event at which the pass starts: sources going forward, or else sinks.
    pub seeds: Span,
    /// The query has one source and one sink, and each row is a [`Leg`](crate::Leg) between them.
    pub is_trail: bool,
    pub helpers: &'a dyn Helpers,
}

/// A frontier on its way through consecutive summaries.
#[derive(Debug)]
pub struct Chain<'a> {
    context: Context<'a>,
    frontier: Frontier,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the input of a pass is malformed")]
    Malformed,
    #[error("the rows cannot be written: {0}")]
    Write(#[from] io::Error),
}

/// What the summary's own seeds add to the frontier that leaves it.
pub fn launch(
    context: &Context<'_>,
    summary: &Summary,
    pruning: Option<&[u8]>,
) -> Result<Vec<u8>, Error> {
    context.with_hop(summary, pruning, |hop| Ok(hop.launch()?.pack(context.helpers)))
}

impl<'a> Chain<'a> {
    pub fn new(context: Context<'a>, incoming: &[u8]) -> Result<Chain<'a>, Error> {
        Ok(Chain { context, frontier: Frontier::from_bytes(incoming, context.helpers)? })
    }

    /// Takes the frontier across the next summary, and returns the part that matters there.
    pub fn cross(
        &mut self,
        summary: &Summary,
        launched: &[u8],
        pruning: Option<&[u8]>,
    ) -> Result<Vec<u8>, Error> {
        let Chain { context, frontier } = self;
        context.with_hop(summary, pruning, |hop| {
            let headway = Headway::unpack(launched, context.pass, context.helpers)?;
            let follows = context.is_trail && context.pass.is_forward();
            let cross = if follows { Hop::follow } else { Hop::carry };
            let arrivals;
            (*frontier, arrivals) = cross(hop, frontier, headway)?;
            Ok(hop.pack_arrivals(&arrivals))
        })
    }

    /// If so, and no seeds lie further on, the pass is over.
    pub fn is_empty(&self) -> bool {
        self.frontier.is_empty()
    }

    pub fn pack(&self) -> Vec<u8> {
        self.frontier.to_bytes(self.context.helpers)
    }
}

/// The parts of the summary that some sink uses.
pub fn prune(
    context: &Context<'_>,
    summary: &Summary,
    launched: &[u8],
    arrivals: &[u8],
) -> Result<Vec<u8>, Error> {
    context.with_hop(summary, None, |hop| {
        let headway = Headway::unpack(launched, context.pass, context.helpers)?;
        let arrivals = Arrivals::unpack(arrivals, context.helpers)?.with_uses_of(headway);
        Ok(hop.prune(&arrivals)?.pack())
    })
}

/// Streams the rows of the summary's own sinks, or on a trail the row of its leg.
pub fn write_rows(
    context: &Context<'_>,
    summary: &Summary,
    arrivals: &[u8],
    pruning: Option<&[u8]>,
    out: &mut dyn io::Write,
) -> Result<(), Error> {
    assert_eq!(context.pass, Pass::Forward);
    let arrivals = Arrivals::unpack(arrivals, context.helpers)?;
    let mut rows = RowWriter::new(out);
    if context.is_trail {
        if let Some((sink, fields)) = arrivals.leg.map(|leg| leg.to_row()) {
            rows.write(sink, |row| fields.iter().for_each(|&field| row.push(field)))?;
        }
        return Ok(rows.finish()?);
    }
    context.with_hop(summary, pruning, |hop| {
        let (found, mut labels) = hop.find(&arrivals)?;
        for alike in found.chunk_by(|a, b| a.1 == b.1 && a.0.last + 1 == b.0.first) {
            let ((mut sinks, label), end) = (alike[0], alike[alike.len() - 1].0.last);
            sinks.last = end;
            let set = labels.settle(label, &|| false)?;
            rows.write(sinks, |row| set.for_each_run(&mut |run| row.push(run)))?;
        }
        Ok(rows.finish()?)
    })
}

/// The summary's part of each row, for [`merge`].
pub fn collect_sources(
    context: &Context<'_>,
    summary: &Summary,
    arrivals: &[u8],
) -> Result<Vec<u8>, Error> {
    assert_eq!(context.pass, Pass::Backward);
    context.with_hop(summary, None, |hop| {
        let (found, mut labels) = hop.find(&Arrivals::unpack(arrivals, context.helpers)?)?;
        Ok(parts::transpose(&found, &mut labels))
    })
}

/// Streams the whole answer of a backward pass.
pub fn merge(parts_in_run_order: &[&[u8]], out: &mut dyn io::Write) -> Result<(), Error> {
    let mut rows = RowWriter::new(out);
    parts::merge(parts_in_run_order, &mut rows)?;
    Ok(rows.finish()?)
}

/// Runs every stage on one thread, and skips all that a scheduler may skip. Each of `passes` is the
/// context of one pass. The chain is packed and started again wherever `should_repack` says so.
pub fn in_sequence(
    passes: &[Context<'_>],
    summaries: &[Summary],
    should_repack: &mut dyn FnMut() -> bool,
    out: &mut dyn io::Write,
) -> Result<(), Error> {
    let mut prunings: Option<Vec<Vec<u8>>> = None;
    for context in passes {
        let pruning = |index: usize| prunings.as_ref().map(|prunings| &prunings[index][..]);
        let has_seeds = |index: usize| summaries[index].span.overlaps(context.seeds);
        let mut order = Vec::from_iter(0..summaries.len());
        if !context.pass.is_forward() {
            order.reverse();
        }
        let mut chain = Chain::new(*context, &[])?;
        let mut results = vec![Vec::new(); summaries.len()];
        for index in order {
            let (summary, pruning) = (&summaries[index], pruning(index));
            let launched =
                if has_seeds(index) { launch(context, summary, pruning)? } else { Vec::new() };
            if should_repack() {
                chain = Chain::new(*context, &chain.pack())?;
            }
            let arrivals = chain.cross(summary, &launched, pruning)?;
            match context.pass {
                Pass::Prune if launched.is_empty() && arrivals.is_empty() => {}
                Pass::Prune => results[index] = prune(context, summary, &launched, &arrivals)?,
                _ if arrivals.is_empty() && !has_seeds(index) => {}
                Pass::Forward => write_rows(context, summary, &arrivals, pruning, out)?,
                Pass::Backward => results[index] = collect_sources(context, summary, &arrivals)?,
            }
        }
        match context.pass {
            Pass::Prune => prunings = Some(results),
            Pass::Forward => {}
            Pass::Backward => merge(&Vec::from_iter(results.iter().map(Vec::as_slice)), out)?,
        }
    }
    Ok(())
}

impl Context<'_> {
    fn with_hop<T>(
        &self,
        summary: &Summary,
        pruning: Option<&[u8]>,
        act: impl FnOnce(&Hop<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let Context { query, pass, seeds, helpers, .. } = *self;
        let pruning = pruning.map(Pruning::unpack).transpose()?;
        act(&Hop {
            summary,
            query,
            pass,
            seeds,
            pruning: pruning.as_ref(),
            should_stop: &|| false,
            helpers,
        })
    }
}

impl From<Interrupted> for Error {
    fn from(Interrupted: Interrupted) -> Error {
        unreachable!("nothing interrupts a stage")
    }
}

impl fmt::Debug for Context<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Context({:?} from {})", self.pass, self.seeds)
    }
}
