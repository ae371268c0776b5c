//! Which stream a length belongs to, and how much of the length that stream can have.
//!
//! Runs that begin alike share IDs, and a copy keeps a length's ID after its run has gone. So a length's run is always
//! read from one claim, and never remembered.

use contrail_catalog::{Entry, Error};
use contrail_engine::StreamId;
use contrail_machine::Span;
use contrail_query::Policy;
use contrail_recording::RecordingId;

use super::StreamRegistry;
use super::record::Record;

/// A length in the claim of a growing run.
pub(super) struct Located {
    pub(super) stream: StreamId,
    pub(super) entry: Entry,
}

/// What a recording that has been saved is a length of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Announced {
    NoRun,
    Run { has_readers: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Coverage {
    /// The graph has all of the length.
    Linked,
    /// A follower can bring that about.
    Whole,
    /// It can reach the length's end, but the graph begins after its start.
    End,
    Nothing,
}

impl StreamRegistry {
    /// For a recording that has just been saved.
    pub(crate) async fn announce_saved(&self, entry: &Entry) -> Result<Announced, Error> {
        let Some(run) = self.run_of(entry).await? else { return Ok(Announced::NoRun) };
        let mut has_readers = false;
        for &policy in &self.followed {
            has_readers |= self.ledger.announce(StreamId { run, policy }, entry).await?;
        }
        Ok(Announced::Run { has_readers })
    }

    /// Has a run linked as far as this length. False if the length needs a graph of its own.
    pub(crate) async fn announce(
        &self,
        length: RecordingId,
        policy: Policy,
    ) -> Result<bool, Error> {
        let Some(length) = self.locate(length, policy).await? else { return Ok(false) };
        self.announce_if(&length, &[Coverage::Linked, Coverage::Whole]).await
    }

    /// The same, for a query that does without the length's start. False if this stream will not reach its end.
    pub(super) async fn announce_end(
        &self,
        length: RecordingId,
        id: StreamId,
    ) -> Result<bool, Error> {
        let length = self.locate(length, id.policy).await?;
        let Some(length) = length.filter(|length| length.stream == id) else { return Ok(false) };
        self.announce_if(&length, &[Coverage::Linked, Coverage::Whole, Coverage::End]).await
    }

    async fn announce_if(&self, length: &Located, wanted: &[Coverage]) -> Result<bool, Error> {
        let record = self.ledger.record(length.stream).await?.value;
        let is_wanted = wanted.contains(&self.coverage(length, record.as_ref()).await?);
        if is_wanted {
            self.ledger.announce(length.stream, &length.entry).await?;
        }
        Ok(is_wanted)
    }

    /// In its oldest claim, on which all nodes agree. This node's later queries go by the same.
    pub(super) async fn locate(
        &self,
        length: RecordingId,
        policy: Policy,
    ) -> Result<Option<Located>, Error> {
        let entry = match self.catalog.describe(length).await {
            Err(Error::UnknownRecording(_)) => return Ok(None),
            entry => entry?,
        };
        let lineage = self.catalog.proved_lineage(&entry).await?;
        self.shelf.note_lineage(length, lineage).await;
        Ok(lineage.map(|lineage| Located { stream: StreamId { run: lineage.run, policy }, entry }))
    }

    pub(super) async fn coverage(
        &self,
        length: &Located,
        record: Option<&Record>,
    ) -> Result<Coverage, Error> {
        let root = record.filter(|it| it.is_of_this_format()).and_then(|it| it.tip.root());
        let newest = match self.catalog.entry(length.entry.folder).await? {
            Some(newest) if self.run_of(&newest).await? == Some(length.stream.run) => Some(newest),
            _ => None,
        };
        Ok(coverage(
            span_of(&length.entry),
            root.map(|root| root.span),
            newest.as_ref().map(span_of),
        ))
    }

    pub(super) async fn run_of(&self, entry: &Entry) -> Result<Option<[u8; 32]>, Error> {
        let lineage = self.catalog.lineage_in(entry.folder, entry.length.id).await?;
        Ok(lineage.map(|lineage| lineage.run))
    }
}

/// A follower replays only its claim's `newest` length, which is `None` if the claim has gone on as another run.
/// A graph that ends before that length begins is made anew from there.
fn coverage(length: Span, linked: Option<Span>, newest: Option<Span>) -> Coverage {
    if linked.is_some_and(|linked| linked.start <= length.start && length.end <= linked.end) {
        return Coverage::Linked;
    }
    let Some(newest) = newest else { return Coverage::Nothing };
    match linked.filter(|linked| linked.end >= newest.start).unwrap_or(newest).start {
        start if start <= length.start && length.start == length.end => Coverage::Linked,
        start if start <= length.start => Coverage::Whole,
        start if start < length.end => Coverage::End,
        _ => Coverage::Nothing,
    }
}

pub(super) fn span_of(entry: &Entry) -> Span {
    Span { start: entry.length.facts.start.instructions, end: entry.length.facts.instructions }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_covers_only_what_it_has_or_can_reach_from_its_tip() {
        let span = |ends: Option<(u64, u64)>| ends.map(|(start, end)| Span::new(start, end));
        for (linked, newest, expected) in [
            (Some((0, 20)), None, Coverage::Linked),
            (Some((10, 30)), Some((25, 40)), Coverage::Linked),
            (None, Some((10, 40)), Coverage::Whole),
            (Some((0, 15)), Some((15, 40)), Coverage::Whole),
            (Some((0, 14)), Some((15, 40)), Coverage::End),
            (Some((15, 40)), Some((15, 40)), Coverage::End),
            (None, Some((15, 40)), Coverage::End),
            (Some((20, 40)), Some((25, 40)), Coverage::Nothing),
            (Some((0, 15)), None, Coverage::Nothing),
        ] {
            let found = coverage(Span::new(10, 20), span(linked), span(newest));
            assert_eq!(found, expected, "{linked:?} is linked, and {newest:?} the newest");
        }
    }
}
