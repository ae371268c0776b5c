//! Following one value: where it is at each cut, on one path from a source to a sink.
//!
//! After pruning, a forward frontier holds just the locations that are derived from the source and
//! used by the sink. Any one of them leads on to the sink, so a hop may drop all the others.

use contrail_machine::Span;
use contrail_query::{Range, Row};
use contrail_summary::Summary;
use serde::{Deserialize, Serialize};

use crate::{
    frontier::Frontier,
    shard::{Run, Shard},
};

/// A trail's way through one summary. A location is an address, or four times the number of a
/// register plus a lane.
///
/// Unlike other findings, the choice of locations depends on the cuts. So after a recovery two
/// neighbouring legs may fail to meet, and their reader must check that they do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    pub span: Span,
    /// `None` until the source has come in.
    pub from: Option<u32>,
    /// `None` once the sink has gone out.
    pub to: Option<u32>,
    /// The summary leaves `from` as it found it, and `to` is the same.
    pub rests: bool,
}

/// A leg travels as a row, whose runs are its fields, each raised by this above the one before.
const FIELD_SPACING: u64 = 1 << 33;
/// This is a lane of `x0`, which never holds anything.
const NOWHERE: u32 = 0;

impl Leg {
    /// `None` if the row is not a leg.
    pub fn from_row(row: &Row) -> Option<Leg> {
        let field =
            |index: usize| row.sources.get(index)?.first.checked_sub(index as u64 * FIELD_SPACING);
        let location = |index| {
            let location = u32::try_from(field(index)?).ok()?;
            Some((location != NOWHERE).then_some(location))
        };
        let span = Span::new(row.sink, field(3)?);
        Some(Leg { span, from: location(0)?, to: location(1)?, rests: field(2)? == 1 })
    }

    /// Leaves only one location in `outgoing`, the frontier that `from` has become across `summary`.
    pub(crate) fn choose(summary: &Summary, from: Option<u32>, outgoing: &mut Frontier) -> Leg {
        let has =
            |location: &u32| outgoing.runs().any(|run| (run.start..run.end).contains(location));
        let stay = from.filter(has);
        // Memory comes after the registers, and a value there is likelier to rest.
        let last = outgoing.runs().last().copied();
        let to = stay.or(last.map(|run| run.start));
        let written = &summary.written;
        let rests = stay.is_some_and(|location| {
            let next = written.get(written.partition_point(|stretch| stretch.end <= location));
            next.is_none_or(|stretch| location < stretch.start)
        });
        let run = to.zip(last).map(|(start, last)| Run { start, end: start + 1, ..last });
        outgoing.shards.clear();
        Shard::extend(&mut outgoing.shards, run.as_slice());
        Leg { span: summary.span, from, to, rests }
    }

    pub(crate) fn to_row(self) -> (Range, Vec<Range>) {
        let [from, to] = [self.from, self.to].map(|place| place.unwrap_or(NOWHERE).into());
        let fields = [from, to, self.rests.into(), self.span.end.0].into_iter().zip(0..);
        let sources = fields.map(|(field, index)| Range::only(field + index * FIELD_SPACING));
        (Range::only(self.span.start.0), sources.collect())
    }
}
