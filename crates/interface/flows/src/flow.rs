//! The bytes that a flow has reached, each with its fate.

use std::collections::BTreeMap;
use std::str::FromStr;

use contrail_api::{Big, Direction, Fate, FlowPart, FlowSummary, Gaps};
use contrail_query::sets::{self, Block, Malformed};
use contrail_query::{Range, Row, RunSet, canonical_text};
use contrail_recording::RecordingId;

use crate::{Outline, Scope, Service};

/// A stored flow numbers the fates by their places here, so add new ones only at the end.
const FATES: [Fate; 12] = [
    Fate::Entered,
    Fate::Crossed,
    Fate::Ended,
    Fate::Unrecorded,
    Fate::Ambiguous,
    Fate::Differs,
    Fate::Missing,
    Fate::Unaddressed,
    Fate::NotFollowed,
    Fate::Unsaved,
    Fate::Expired,
    Fate::Unpaired,
];
/// For each of the three numbers in a stored part's sink.
const FIELD_BITS: u32 = 16;
/// It comes after that of every part.
const OUTLINE_SINK: u64 = 1 << (3 * FIELD_BITS);
/// [`Flow::earlier_blocks`] tries both ways for so many services.
const GUESSED_GAPS_MAX: usize = 10;

#[derive(Clone, Debug, PartialEq)]
pub struct Flow {
    pub direction: Direction,
    /// Those that it reached, beginning with the one that was asked about, and then any others that a part names.
    pub recordings: Vec<RecordingId>,
    /// In the order of the recordings. None is empty.
    pub parts: Vec<Part>,
    /// The recordings that it has entered, and that lack some of the time in which it may have been there.
    pub gaps: Vec<(RecordingId, Gaps)>,
}

/// The bytes of one recording that have one fate.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    pub recording: RecordingId,
    pub fate: Fate,
    /// Where they crossed to, or the recording that may have lacked their other end.
    pub into: Option<RecordingId>,
    /// Maximal runs of positions, in ascending order.
    pub runs: Vec<Range>,
}

/// Parts that are still growing.
#[derive(Debug, Default)]
pub(crate) struct Parts(BTreeMap<PartKey, RunSet>);

/// Services go by their places in the scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PartKey {
    pub(crate) service: usize,
    fate: Fate,
    into: Option<usize>,
}

impl Flow {
    /// It has no gaps yet.
    pub(crate) fn of(scope: &Scope, parts: Vec<(PartKey, Vec<Range>)>) -> Flow {
        let id = |service: usize| scope.services[service].recording;
        let part = |(PartKey { service, fate, into }, runs)| Part {
            recording: id(service),
            fate,
            into: into.map(id),
            runs,
        };
        let parts = Vec::from_iter(parts.into_iter().map(part));
        let mut recordings =
            Vec::from_iter([id(0)].into_iter().chain(parts.iter().map(|it| it.recording)));
        recordings.dedup();
        for named in parts.iter().filter_map(|part| part.into) {
            if !recordings.contains(&named) {
                recordings.push(named);
            }
        }
        Flow { direction: scope.direction, recordings, parts, gaps: Vec::new() }
    }

    /// `needs_expired` says of a service whether the flow may go on in its expired part.
    pub(crate) fn set_gaps(&mut self, scope: &Scope, mut needs_expired: impl FnMut(usize) -> bool) {
        self.gaps.clear();
        for (place, &Service { recording, mut gaps, .. }) in scope.services.iter().enumerate() {
            if self.has_entered(recording) {
                gaps.expired_before.take_if(|_| !needs_expired(place));
                self.gaps.extend((!gaps.is_empty()).then_some((recording, gaps)));
            }
        }
    }

    /// The blocks that an earlier attempt has stored, which `is_stored` recognises. A graph can rule out an
    /// expired source where a replay cannot, so that attempt may have had other gaps.
    pub fn earlier_blocks(
        mut self,
        scope: &Scope,
        mut outline: Outline,
        is_stored: impl Fn(&[Block]) -> bool,
    ) -> Option<Vec<Block>> {
        let may_need_expired =
            |it: &&Service| it.gaps.expired_before.is_some() && self.has_entered(it.recording);
        let choices = scope.services.iter().filter(may_need_expired).count().min(GUESSED_GAPS_MAX);
        (0..1_u32 << choices).find_map(|guess| {
            let mut bits = (0..choices).map(|bit| guess >> bit & 1 == 1);
            self.set_gaps(scope, |_| bits.next().unwrap_or_default());
            outline.gaps.clone_from(&self.gaps);
            Some(self.to_blocks(scope, &outline)).filter(|blocks| is_stored(blocks))
        })
    }

    fn has_entered(&self, recording: RecordingId) -> bool {
        self.recordings[0] == recording || self.parts.iter().any(|it| it.recording == recording)
    }

    pub fn is_complete(&self) -> bool {
        self.gaps.is_empty() && !self.parts.iter().any(Part::is_in_doubt)
    }

    pub(crate) fn legs(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| part.fate != Fate::Entered)
    }

    /// A row for each part and one for the outline, so that a flow is stored, checked and repaired as any
    /// answer is.
    pub fn to_blocks(&self, scope: &Scope, outline: &Outline) -> Vec<Block> {
        let place =
            |id| scope.services.iter().position(|it| it.recording == id).expect("it is in scope");
        let row = |Part { recording, fate, into, runs }: &Part| {
            let fate = FATES.iter().position(|known| known == fate).expect("all are listed");
            let fields = [place(*recording), fate, into.map_or(0, |id| place(id) + 1)];
            let sink = fields.into_iter().fold(0, |sink, field| sink << FIELD_BITS | field as u64);
            Row { sink, sources: runs.clone() }
        };
        let mut rows = Vec::from_iter(self.parts.iter().map(row));
        rows.sort_by_key(|row| row.sink);
        rows.push(Row { sink: OUTLINE_SINK, sources: outline.to_set() });
        sets::from_text(canonical_text(&rows).as_bytes()).expect("the rows are canonical")
    }

    /// `blocks` are those of [`Flow::to_blocks`], joined.
    pub fn from_blocks(scope: &Scope, blocks: &[u8]) -> Result<(Flow, Outline), Malformed> {
        let malformed = Malformed("it is no flow");
        let text = sets::to_text(blocks).ok().and_then(|text| String::from_utf8(text).ok());
        let part = |line: &str| {
            let Row { sink, sources } = line.parse().ok()?;
            let [service, fate, into] =
                [2, 1, 0].map(|field| (sink >> (field * FIELD_BITS)) as u16 as usize);
            let fate = *FATES.get(fate)?;
            let key = PartKey { service, fate, into: into.checked_sub(1) };
            (into.max(service + 1) <= scope.services.len()).then_some((key, sources))
        };
        let mut lines = text.as_ref().ok_or(malformed)?.lines();
        let last = lines.next_back().and_then(|line| line.parse::<Row>().ok());
        let last = last.filter(|row| row.sink == OUTLINE_SINK).ok_or(malformed)?;
        let flow = Flow::of(scope, lines.map(part).collect::<Option<_>>().ok_or(malformed)?);
        let outline = Outline::from_set(&last.sources, &flow).ok_or(malformed)?;
        Ok((Flow { gaps: outline.gaps.clone(), ..flow }, outline))
    }

    pub fn parts_for_api(&self) -> Vec<FlowPart> {
        let part = |Part { recording, fate, into, runs }: &Part| FlowPart {
            recording: recording.to_string(),
            fate: *fate,
            into: into.map(|id| id.to_string()),
            runs: runs.iter().map(|run| [Big(run.first), Big(run.last)]).collect(),
        };
        self.parts.iter().map(part).collect()
    }

    /// Takes the summary's parts. Only its legs tell of gaps.
    pub fn from_api(summary: &mut FlowSummary) -> Result<Flow, <RecordingId as FromStr>::Err> {
        let mut parts = Vec::new();
        for FlowPart { recording, fate, into, runs } in std::mem::take(&mut summary.parts) {
            let runs = runs.iter().map(|&[Big(first), Big(last)]| Range { first, last }).collect();
            let into = into.map(|id| id.parse()).transpose()?;
            parts.push(Part { recording: recording.parse()?, fate, into, runs });
        }
        let recordings =
            summary.recordings.iter().map(|it| it.id.parse()).collect::<Result<_, _>>()?;
        Ok(Flow { direction: summary.direction, recordings, parts, gaps: Vec::new() })
    }
}

impl Part {
    pub(crate) fn is_in_doubt(&self) -> bool {
        is_in_doubt(self.fate, self.into.is_some())
    }
}

/// Whether bytes of this fate may go on within what is recorded.
pub(crate) fn is_in_doubt(fate: Fate, names_a_recording: bool) -> bool {
    match fate {
        Fate::Entered | Fate::Crossed | Fate::Ended | Fate::Unrecorded => false,
        // Those that are known to have been left unread name none.
        Fate::Missing => names_a_recording,
        Fate::Unpaired | Fate::Ambiguous | Fate::Differs | Fate::Unaddressed => true,
        Fate::NotFollowed | Fate::Unsaved | Fate::Expired => true,
    }
}

impl Parts {
    pub(crate) fn add(&mut self, service: usize, fate: Fate, into: Option<usize>, runs: &[Range]) {
        if !runs.is_empty() {
            self.0.entry(PartKey { service, fate, into }).or_default().add(runs);
        }
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.0.values().map(|runs| (runs.runs_held() * size_of::<Range>()) as u64).sum()
    }

    pub(crate) fn into_runs(self) -> Vec<(PartKey, Vec<Range>)> {
        self.0.into_iter().map(|(key, runs)| (key, runs.into_runs())).collect()
    }
}

/// Here and below, all are maximal runs in ascending order.
pub(crate) fn union(one: &[Range], other: &[Range]) -> Vec<Range> {
    let mut both = RunSet::default();
    both.add(one);
    both.add(other);
    both.into_runs()
}

pub(crate) fn without(runs: &[Range], taken: &[Range]) -> Vec<Range> {
    let mut left = Vec::new();
    for run in runs {
        let mut first = run.first;
        for hole in run.clip(taken) {
            left.extend((first < hole.first).then(|| Range { first, last: hole.first - 1 }));
            first = hole.last + 1;
        }
        left.extend((first <= run.last).then_some(Range { first, last: run.last }));
    }
    left
}
