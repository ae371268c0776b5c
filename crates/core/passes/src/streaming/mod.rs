//! A narrow query's pass over [`Blocks`], which needs no summaries and no disk.
//!
//! Workers make the blocks of an *interval*, which is some consecutive epochs, just ahead of the
//! frontier. The frontier is swept through them once for each of its strands, and they are dropped.
//! So the wait depends only on how many wires there are, whatever the guest does with its data.
//! `journal/blocks.md` has the measurements.
//!
//! | step | runs | takes | gives |
//! |---|---|---|---|
//! | `Logger::make_blocks` | in parallel, for each epoch | a log, begun with [`observed`] | blocks |
//! | [`Sweeper::cross`] | serially, for each interval | a frontier | a frontier, and *arrivals* |
//! | [`write_rows`] | in parallel, going forward | arrivals | rows |
//! | [`collect_sources`] | in parallel, going backward | arrivals | a *part* |
//!
//! Rows and parts are those of [`stages`].
//! Empty bytes mean "nothing", and inputs must be checksummed by whoever carries them.

mod bitmap;
mod places;
mod strands;

use std::{
    fmt, io,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
};

use contrail_machine::Span;
use contrail_query::{Grain, Observed, Range, sets};
use contrail_summary::Blocks;

use self::{
    bitmap::{Bitmap, Seed},
    strands::Strand,
};
use crate::{
    Helpers, Pass,
    helpers::map,
    labels::Labels,
    parts,
    set_table::Label,
    side::Side,
    stages::{self, Context},
};

/// It keeps a bitmap for each thread that has swept, since fresh pages are slow to get.
#[derive(Default)]
pub struct Sweeper {
    idle: Mutex<Vec<Bitmap>>,
}

#[derive(Debug)]
pub struct Crossed {
    /// It means the same however the run was cut. If it is empty, and no seeds lie further on, the
    /// pass is over.
    pub frontier: Vec<u8>,
    /// For each epoch in the order of the run, what was reached among its own inputs or outputs.
    pub arrivals: Vec<Vec<u8>>,
    /// How many strands were swept.
    pub strands: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the input of a pass is malformed")]
    Malformed,
    #[error("more than {STRANDS_MAX} sources or sinks would each need a sweep")]
    TooWide,
    #[error("the frontier needs more memory than the task has")]
    OutOfMemory,
    #[error(transparent)]
    Stage(#[from] stages::Error),
}

/// A strand, and where it begins if that is within the interval.
struct Work {
    strand: Strand,
    /// Counted in the direction of the pass.
    first_epoch: usize,
    /// For that epoch and the next ones.
    seeds: Vec<Vec<Seed>>,
}

pub const STRANDS_MAX: usize = 4096;
/// Many seeds mostly come to share a few strands.
const PREPARED_BITMAPS_MAX: usize = 4;
const SOUND: &str = "nothing panics while holding the lock";

/// What to log for an epoch of at most this span. An output that is no sink would keep alive all
/// that it is made from. `sinks` covers every sink.
pub fn observed(of_query: &Observed, sinks: Span, span: Span) -> Observed {
    match of_query {
        Observed::Outputs if !sinks.overlaps(span) => Observed::Nothing,
        _ => of_query.within(span),
    }
}

impl Sweeper {
    /// Starts the threads and the bitmaps that so many strands will need, before the chain has to wait for that.
    pub fn prepare(&self, interval: &[Blocks], strands: usize, helpers: &dyn Helpers) {
        let wanted = threads_for(interval, strands, helpers).min(PREPARED_BITMAPS_MAX);
        let mut idle = self.idle.lock().expect(SOUND);
        while idle.len() < wanted
            && let Ok(mut bitmap) = Bitmap::new()
        {
            interval.iter().for_each(|blocks| bitmap.warm_up(blocks));
            idle.push(bitmap);
        }
    }

    /// Takes a frontier across consecutive epochs, which are in the order of the run. What it gives
    /// takes at most `bytes_max`, and while it is being packed twice that.
    pub fn cross(
        &self,
        context: &Context<'_>,
        incoming: &[u8],
        interval: &[Blocks],
        bytes_max: usize,
    ) -> Result<Crossed, Error> {
        assert!(context.pass != Pass::Prune && !context.is_trail, "those need summaries");
        let mut epochs = Vec::from_iter(interval);
        if !context.pass.is_forward() {
            epochs.reverse();
        }
        let arrived = strands::unpack(incoming)?.into_iter();
        let mut works = Vec::from_iter(arrived.map(|strand| Work {
            strand,
            first_epoch: 0,
            seeds: Vec::new(),
        }));
        for (index, blocks) in epochs.iter().enumerate() {
            add_seeds(context, blocks, index, &mut works)?;
        }

        let (strands, bytes) = (works.len(), AtomicUsize::new(0));
        let threads = threads_for(interval, strands, context.helpers);
        let swept = map(context.helpers, threads, works.into_iter(), |work| {
            if bytes.load(Ordering::Relaxed) > bytes_max {
                return Err(Error::OutOfMemory);
            }
            let (strand, reached) = self.sweep(context.pass, work, &epochs)?;
            let made = strand.places.len() + reached.iter().map(Vec::len).sum::<usize>();
            let is_over = bytes.fetch_add(made, Ordering::Relaxed) + made > bytes_max;
            if is_over { Err(Error::OutOfMemory) } else { Ok((strand, reached)) }
        });
        let (leaving, mut reached): (Vec<_>, Vec<_>) =
            swept.into_iter().collect::<Result<_, _>>()?;

        let arrivals_at = |epoch: usize| {
            let own = |(strand, reached): (&Strand, &mut Vec<Vec<u8>>)| Strand {
                ids: strand.ids.clone(),
                places: std::mem::take(&mut reached[epoch]),
            };
            strands::pack(&Vec::from_iter(leaving.iter().zip(&mut reached).map(own)))
        };
        let mut arrivals = Vec::from_iter((0..epochs.len()).map(arrivals_at));
        if !context.pass.is_forward() {
            arrivals.reverse();
        }
        Ok(Crossed { frontier: strands::pack(&leaving), arrivals, strands })
    }

    /// Returns the strand at the far side, and what it has reached in each of the epochs.
    fn sweep(
        &self,
        pass: Pass,
        work: Work,
        epochs: &[&Blocks],
    ) -> Result<(Strand, Vec<Vec<u8>>), Error> {
        let (Work { mut strand, first_epoch, seeds }, idle) =
            (work, self.idle.lock().expect(SOUND).pop());
        let mut bitmap = idle.map_or_else(Bitmap::new, Ok).map_err(|_| Error::OutOfMemory)?;
        bitmap.fill(&strand.places).ok_or(Error::Malformed)?;
        let mut reached = vec![Vec::new(); first_epoch];
        for (index, blocks) in epochs[first_epoch..].iter().enumerate() {
            let seeds = seeds.get(index).map_or(&[][..], Vec::as_slice);
            reached.push(match pass.is_forward() {
                true => bitmap.sweep_forward(blocks, seeds),
                false => bitmap.sweep_backward(blocks, seeds),
            });
        }
        strand.places = bitmap.take();
        self.idle.lock().expect(SOUND).push(bitmap);
        Ok((strand, reached))
    }
}

/// Streams the rows of the epoch's own sinks.
pub fn write_rows(
    context: &Context<'_>,
    blocks: &Blocks,
    arrivals: &[u8],
    out: &mut dyn io::Write,
) -> Result<(), Error> {
    assert_eq!(context.pass, Pass::Forward);
    Ok(find(
        context,
        Side::sinks(context.query, &blocks.output_events),
        arrivals,
        |found, labels| stages::write_found(found, labels, out),
    )??)
}

/// The epoch's part of each row, for [`stages::merge`].
pub fn collect_sources(
    context: &Context<'_>,
    blocks: &Blocks,
    arrivals: &[u8],
) -> Result<Vec<u8>, Error> {
    assert_eq!(context.pass, Pass::Backward);
    find(context, Side::sources(context.query, &blocks.input_events), arrivals, parts::transpose)
}

/// Runs every step on one thread, and writes the canonical text. `intervals` come in the direction
/// of the pass, and are asked for only while the answer can still grow.
pub fn in_sequence(
    context: &Context<'_>,
    intervals: impl IntoIterator<Item = impl AsRef<[Blocks]>>,
    out: &mut dyn io::Write,
) -> Result<(), Error> {
    let (sweeper, out) = (Sweeper::default(), &mut sets::Spelling::new(out));
    let (mut frontier, mut parts) = (Vec::new(), Vec::new());
    for interval in intervals {
        let interval = interval.as_ref();
        let Some((first, last)) = interval.first().zip(interval.last()) else { continue };
        let crossed = sweeper.cross(context, &frontier, interval, usize::MAX)?;
        let epochs = interval.iter().zip(&crossed.arrivals);
        let has_seeds_ahead = if context.pass.is_forward() {
            for (blocks, arrivals) in epochs {
                write_rows(context, blocks, arrivals, out)?;
            }
            last.span.end < context.seeds.end
        } else {
            for (blocks, arrivals) in epochs.rev() {
                parts.push(collect_sources(context, blocks, arrivals)?);
            }
            context.seeds.start < first.span.start
        };
        frontier = crossed.frontier;
        if frontier.is_empty() && !has_seeds_ahead {
            break;
        }
    }
    Ok(stages::merge(&Vec::from_iter(parts.iter().rev().map(Vec::as_slice)), out)?)
}

fn threads_for(interval: &[Blocks], strands: usize, helpers: &dyn Helpers) -> usize {
    let wires: usize = interval.iter().map(Blocks::wire_count).sum();
    // Asking the helpers may start their threads.
    if strands <= 1 { 1 } else { helpers.parts_for(wires.saturating_mul(strands)).min(strands) }
}

/// Starts a strand for each of the epoch's sources, going forward, or else for each of its sinks.
fn add_seeds(
    context: &Context<'_>,
    blocks: &Blocks,
    epoch: usize,
    works: &mut Vec<Work>,
) -> Result<(), Error> {
    let side = if context.pass.is_forward() {
        Side::sources(context.query, &blocks.input_events)
    } else {
        Side::sinks(context.query, &blocks.output_events)
    };
    let are_alike = context.query.ends;
    let first_new = if are_alike { 0 } else { works.len() };
    side.for_each_selected(context.seeds, |event, stretches| {
        for stretch in stretches {
            let is_by_byte = side.grain == Grain::Byte && !are_alike;
            let step = if is_by_byte { 1 } else { stretch.end - stretch.start };
            for start in (stretch.start..stretch.end).step_by(step as usize) {
                if works.len() > STRANDS_MAX {
                    return;
                }
                let ids = vec![if are_alike {
                    Range::only(0)
                } else {
                    side.ids(event, start..start + step)
                }];
                if works[first_new..].last().is_none_or(|last| last.strand.ids != ids) {
                    let strand = Strand { ids, places: Vec::new() };
                    works.push(Work { strand, first_epoch: epoch, seeds: Vec::new() });
                }
                let seeds =
                    places::words_of(start..start + step).map(|(word, bits)| Seed { word, bits });
                let work = works.last_mut().expect("there is one now");
                work.seeds.resize_with(epoch - work.first_epoch + 1, Vec::new);
                work.seeds[epoch - work.first_epoch].extend(seeds);
            }
        }
    });
    if works.len() > STRANDS_MAX { Err(Error::TooWide) } else { Ok(()) }
}

/// Lends `then` the selected bytes among the arrivals, each with a settled label.
fn find<T>(
    context: &Context<'_>,
    side: Side<'_>,
    arrivals: &[u8],
    then: impl FnOnce(&[(Range, Label)], &Labels<'_>) -> T,
) -> Result<T, Error> {
    let arrivals = strands::to_frontier(&strands::unpack(arrivals)?, context.helpers)?;
    let (reached, mut labels) =
        (Vec::from_iter(arrivals.runs().copied()), Labels::new(&arrivals.sets));
    if reached.last().is_some_and(|last| last.end > side.events.end()) {
        return Err(Error::Malformed);
    }
    let mut found = side.selected(&reached, &mut labels);
    labels.settle(&mut found, |item| &mut item.1);
    Ok(then(&found, &labels))
}

impl fmt::Debug for Sweeper {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Sweeper")
    }
}
