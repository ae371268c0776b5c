//! What a flow's summary needs of its recordings. It is stored with the flow, since they may expire first.

use contrail_api::{Big, EventGroup, Fate, Gaps, Grouping, KeptFrom, RecordingName};
use contrail_query::{Grain, Range};
use contrail_recording::{Error, Recording, RecordingId};
use contrail_views::{Involved, Sifting};
use serde::{Deserialize, Serialize};

use crate::side_by_side::side_by_side;
use crate::{Flow, Part, Scope, far_side};

const PEERS_TOLD: usize = 5;
const READS_AT_ONCE: usize = 4;
/// Above a word's 32 bits, and one more that keeps two numbers from joining into a run.
const WORD_PLACE_SHIFT: u32 = 33;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// One for each of the flow's recordings. Names can change, so each has its ID for a name at first.
    pub recordings: Vec<RecordingName>,
    /// One for each of [`Flow::legs`].
    pub(crate) tallies: Vec<Tally>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) gaps: Vec<(RecordingId, Gaps)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) events: Big,
    pub(crate) bytes: Big,
    pub(crate) first_time: Big,
    pub(crate) peers: Vec<EventGroup>,
}

impl Outline {
    /// It depends only on the flow and its recordings, so every attempt stores the same bytes.
    pub fn of<E: From<Error> + Send>(
        flow: &Flow,
        scope: &Scope,
        open: impl Fn(RecordingId) -> Result<Recording, E> + Sync,
    ) -> Result<Outline, E> {
        let describe = |&id: &RecordingId| {
            let recording = open(id)?;
            let unfinished = scope.service(id).is_some_and(|it| it.is_unfinished(&recording));
            let kept_from = KeptFrom::of(recording.start());
            Ok::<_, E>(RecordingName {
                id: id.to_string(),
                name: id.to_string(),
                unfinished,
                kept_from,
            })
        };
        let tally = |part: &&Part| {
            let has_peers = !matches!(part.fate, Fate::Crossed | Fate::Ended | Fate::Unaddressed);
            let grouping = has_peers.then_some(Grouping::Peer);
            let sifting = Sifting { grouping, limit: PEERS_TOLD, ..Sifting::default() };
            let (recording, side) = (open(part.recording)?, far_side(flow.direction));
            let Involved { events, bytes, times, groups: peers, .. } =
                Involved::find(&recording, side, Grain::Byte, part.runs.clone(), &sifting)?;
            let first_time = Big(times.unwrap_or_default().0.0);
            Ok::<_, E>(Tally { events: Big(events), bytes: Big(bytes), first_time, peers })
        };
        Ok(Outline {
            recordings: side_by_side(&flow.recordings, READS_AT_ONCE, describe)?,
            tallies: side_by_side(&Vec::from_iter(flow.legs()), READS_AT_ONCE, tally)?,
            gaps: flow.gaps.clone(),
        })
    }

    /// An answer holds only sets of numbers. Each of these has four bytes of JSON, and above them their place.
    pub(crate) fn to_set(&self) -> Vec<Range> {
        let mut json = serde_json::to_vec(self).expect("it has only plain values");
        json.resize(json.len().next_multiple_of(size_of::<u32>()), b' ');
        let words = json.as_chunks().0.iter().map(|&word| u64::from(u32::from_le_bytes(word)));
        let number = |(place, word): (u64, u64)| Range::only(place << WORD_PLACE_SHIFT | word);
        (0..).zip(words).map(number).collect()
    }

    /// `None` unless the set is an outline that fits `flow`.
    pub(crate) fn from_set(set: &[Range], flow: &Flow) -> Option<Outline> {
        let json = Vec::from_iter(set.iter().flat_map(|run| (run.first as u32).to_le_bytes()));
        let outline: Outline = serde_json::from_slice(&json).ok()?;
        let ids = outline.recordings.iter().map(|it| it.id.parse().ok());
        let fits = ids.eq(flow.recordings.iter().copied().map(Some))
            && outline.tallies.len() == flow.legs().count();
        fits.then_some(outline)
    }
}
