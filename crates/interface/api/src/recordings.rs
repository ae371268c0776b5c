//! Recordings, and the uploads that make them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use contrail_query::Range;
use contrail_recording::Start;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Big, KnownSpan, Moment, MomentError, fits_pattern, times_between};

/// A name that is taken gets so many of its claim's first digits.
pub(crate) const NAME_SUFFIX_DIGITS: usize = 8;

/// One user's claim on a saved recording. Several may have the same ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedRecording {
    /// BLAKE3 of the manifest, in hex. While a run is being recorded, each length of it has its own.
    pub id: String,
    /// Identifies this claim, and never any other.
    #[serde(default)]
    pub claim: String,
    /// Grows with each change of the claim, and when it is uploaded again.
    #[serde(default)]
    pub version: u64,
    /// No other claim has it now.
    pub name: String,
    pub owner: String,
    /// Who else may read it: `user:NAME`, `group:NAME` or `everyone`.
    pub readers: Vec<String>,
    pub uploaded_unix_seconds: u64,
    /// When its recorder began, or else its upload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub started_unix_milliseconds: Option<u64>,
    pub chunks: u64,
    /// The size of one copy.
    pub stored_bytes: Big,
    pub facts: RunFacts,
    /// In nanoseconds since 1970 by the run's own clock, which stands at 0 until the first message.
    /// Events of that time do not count. Absent with no events.
    #[serde(default)]
    pub first_time: Option<Big>,
    /// Of the last event.
    #[serde(default)]
    pub last_time: Option<Big>,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    /// A claim that is held is deleted neither by hand nor for its age.
    #[serde(default)]
    pub held: bool,
    /// In a list: a save of the last few seconds that goes further than `id` does. A name means this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fresh: Option<FreshLength>,
    /// In a list, for a run that can still grow: the cluster has all of its events up to this time. That
    /// is the time of the last, unless the recorder has reported since that the run is idle.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saved_until: Option<Big>,
    /// In a list, for a run that was cut short: its recorder is known to have been gone by this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub over_by: Option<Big>,
    /// In the reply to a save: queries are being asked about the run, so its recorder should send every save.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_asked_about: bool,
}

/// A length whose ID stays good for about two minutes, or far longer once a request has named it.
/// Its fields are those of `SavedRecording`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FreshLength {
    pub id: String,
    pub chunks: u64,
    pub stored_bytes: Big,
    pub facts: RunFacts,
    pub first_time: Option<Big>,
    pub last_time: Option<Big>,
}

/// How much of a run has expired before a recording of it begins. Nothing in that part is a source or a
/// sink. Numbers, positions and counts stay those of the whole run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeptFrom {
    pub instruction: Big,
    /// The number of the first input that is kept.
    pub input: Big,
    pub input_position: Big,
    pub output: Big,
    pub output_position: Big,
}

impl SavedRecording {
    /// The claim at its fresh length, if it has one.
    pub fn freshest(mut self) -> SavedRecording {
        let Some(fresh) = self.fresh.take() else { return self };
        let FreshLength { id, chunks, stored_bytes, facts, first_time, last_time } = fresh;
        SavedRecording { id, chunks, stored_bytes, facts, first_time, last_time, ..self }
    }
}

impl KeptFrom {
    /// `None` if the recording has all of its run.
    pub fn of(start: Start) -> Option<KeptFrom> {
        (!start.is_zero()).then_some(KeptFrom {
            instruction: Big(start.instructions.0),
            input: Big(start.inputs),
            input_position: Big(start.input_bytes),
            output: Big(start.outputs),
            output_position: Big(start.output_bytes),
        })
    }
}

/// A sentence to show beside an answer.
impl fmt::Display for KeptFrom {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let KeptFrom {
            instruction: Big(instruction), input: Big(input), output: Big(output), ..
        } = self;
        write!(
            formatter,
            "The run's start has expired: only what follows instruction {instruction} is covered, \
             from input {input} and output {output} on. A connection that was opened earlier has no \
             known peer. Earlier IDs of the run cover its start, unless retention has deleted it."
        )
    }
}

/// The events' times that cover these `times` of the host's clock, in a run with this `clock_lead`.
pub fn with_clock_lead(times: Range, clock_lead: u64) -> Range {
    Range { last: times.last.saturating_add(clock_lead), ..times }
}

/// Section 5 of the machine's specification.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunFacts {
    pub instructions: Big,
    pub inputs: Big,
    pub input_bytes: Big,
    pub outputs: Big,
    pub output_bytes: Big,
    pub output_sha256: String,
    /// `exit`, `fault`, or `cut_short` if the recorder is still running or was killed.
    pub end: String,
    /// Present if the recorder's clock was set back: the most nanoseconds by which an event's time is
    /// too late. Searches, flows and a query's written times end this much later, so they miss nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_lead: Option<Big>,
    /// Present if the run's start has expired. The counts and the hash still include that part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<KeptFrom>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RecordingList {
    pub recordings: Vec<SavedRecording>,
    /// The runs of such names and labels that have begun, and have saved nothing yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub newcomers: Vec<Newcomer>,
    /// Present if `limit` has left claims out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Newcomer {
    /// The claim that its first save will make.
    pub claim: String,
    pub name: String,
    /// Absent if it may be anybody's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    pub labels: BTreeMap<String, String>,
    /// In nanoseconds since 1970.
    pub started: Big,
    /// Its recorder is known to have been gone by this time.
    pub over_by: Option<Big>,
    /// It stands for those of one user's runs that are too many to list, so it fits all names and labels.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stands_for_others: bool,
}

impl From<Vec<SavedRecording>> for RecordingList {
    fn from(recordings: Vec<SavedRecording>) -> RecordingList {
        RecordingList { recordings, ..RecordingList::default() }
    }
}

impl Newcomer {
    pub const PROBLEM: &str = "it has begun, and has saved nothing that can be read yet";

    /// What to say of a name that a newcomer is to take.
    pub const TAKES_THE_NAME: &str =
        "a later run of this name has begun, and has saved nothing yet";

    /// The problem, and what to do about a run on a cluster that will never save.
    pub fn problem_and_remedy() -> String {
        let problem = Newcomer::PROBLEM;
        format!("{problem}. If it never will, its owner can run `contrail recordings dismiss NAME`")
    }

    /// When it may have had events.
    pub fn times(&self) -> Range {
        Range { first: self.started.0, last: self.over_by.map_or(u64::MAX, |time| time.0) }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUpload {
    /// For people: up to 200 bytes, with no control characters. Of one user's runs that ask for it,
    /// the newest has it, and the others get a suffix. So does a run whose name is empty or another user's.
    #[serde(default)]
    pub name: String,
    /// The recording's ID, if it is known already. An earlier upload of it is then resumed.
    #[serde(default)]
    pub recording: Option<String>,
    /// Up to 16, such as `service` and `host`. A key has letters, digits, or any of `._-/`.
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    /// Is sent among the [`UploadOptions`], since a node refuses a body with a field that it does not know.
    #[serde(skip)]
    pub started_unix_milliseconds: Option<u64>,
    /// Likewise.
    #[serde(skip)]
    pub replaces: Option<String>,
    /// Likewise.
    #[serde(skip)]
    pub key: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct UploadOptions {
    /// When the run began, by default now. A run that arrives late takes no name from a newer one.
    pub started_unix_milliseconds: Option<u64>,
    /// The time now, by the same clock. If that is far off, the start is corrected by as much.
    pub sent_unix_milliseconds: Option<u64>,
    /// An earlier upload of this run. If that was saved and then deleted, the answer is `unknown_upload`.
    pub replaces: Option<String>,
    /// A text that nobody else can guess. A repeat with the same key gives the same upload, or
    /// `unknown_upload` if that was saved and then deleted.
    pub key: Option<String>,
}

/// A recorder's sign of life while its token is refused.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeepAlive {
    /// Who began its upload.
    pub user: String,
    /// With which that began.
    pub key: String,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ChunkOptions {
    /// The chunk is for a length that drops its run's old part, and so may use the store's reserve.
    pub makes_room: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    pub id: String,
    /// The hashes of the chunks that need not be sent again.
    pub received: Vec<String>,
}

/// What a heartbeat says of the times at which its run had no events.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Idleness {
    /// Up to this time, in nanoseconds since 1970, the run had no event beyond its first `instructions`.
    pub idle_at: Option<Big>,
    pub instructions: Option<Big>,
    /// From whoever sends a spool that its recorder has left: the run had stopped by this time.
    pub over_by: Option<Big>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Heartbeat {
    /// When the next one is due.
    pub period_milliseconds: u64,
    /// Present if the cluster keeps only so much of a run's past.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<RetentionAdvice>,
}

/// A recorder that ignores it has all of its run kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetentionAdvice {
    /// Later manifests should begin at the last key checkpoint up to this instruction.
    pub keep_from: Big,
    /// How often a key checkpoint should be taken.
    pub key_period_milliseconds: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ManifestOptions {
    /// No longer manifest will follow. If there is no room for another length, this one ends the run.
    pub last: Option<bool>,
    /// The length is only for questions about the last few seconds. Nothing is promised of it.
    pub fresh: Option<bool>,
    /// With `fresh`: such lengths come every second and not every three, so three times as many are kept.
    pub frequent: Option<bool>,
}

/// A comparison of the catalog with the store. What it found is given once it has ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rebuild {
    pub running: bool,
    pub folders_done: u64,
    /// Zero until the store has been listed.
    pub folders_total: u64,
    /// Why the latest step failed. It is tried again.
    pub obstacle: Option<String>,
    pub restored: Vec<SavedRecording>,
    /// One sentence for each folder of the store that could not be dealt with.
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ClaimChoice {
    /// The claim that is meant, which for an administrator may be another user's.
    pub claim: Option<String>,
    /// The version that a change is to replace. It does not narrow the search.
    pub version: Option<u64>,
    /// Without `claim`, the claim that has this name. With neither, the caller's own claim on the
    /// recording; the request is refused if that could mean several.
    pub name: Option<String>,
}

/// Every change of a claim must give these, so that a delayed request cannot undo a later one.
#[derive(Clone, Debug, Serialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ClaimPrecondition {
    /// The claim to change, which for an administrator may be another user's.
    pub claim: String,
    /// If the claim has another version by now, nothing is changed.
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Readers {
    /// Up to 64, each `user:NAME`, `group:NAME` or `everyone`.
    pub readers: Vec<String>,
}

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ClaimChange {
    pub name: Option<String>,
    /// A label whose value is null is removed.
    pub labels: BTreeMap<String, Option<String>>,
    pub held: Option<bool>,
}

/// A claim is listed if it fits all that is given.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RecordingFilter {
    /// Six or more first digits of an ID. A claim is then listed at each of its lengths that fits,
    /// and not at its newest.
    pub id: Option<String>,
    /// Its name, with or without the suffix that it got if that was taken, or any label's value.
    pub of: Option<String>,
    /// Its name, with or without that suffix, fits this pattern, in which `*` stands for any text.
    pub names: Option<String>,
    /// `KEY=VALUE`, or several with commas between them.
    pub labels: Option<String>,
    /// It has an event at or after this time: nanoseconds since 1970, or ISO 8601.
    #[serde(default, deserialize_with = "crate::time_bounds::first_nanosecond")]
    #[param(value_type = Option<String>)]
    pub from: Option<Big>,
    /// It has an event at or before this time.
    #[serde(default, deserialize_with = "crate::time_bounds::last_nanosecond")]
    #[param(value_type = Option<String>)]
    pub to: Option<Big>,
    /// For a search: also list the runs that may lack events of that time, and whatever else tells what they lack.
    /// Only `names`, `labels`, `from` and `to` narrow such a list.
    pub to_search: Option<bool>,
    /// List at most so many claims. Only the first page has the newcomers.
    pub limit: Option<u32>,
    /// The previous page's `next`.
    pub start: Option<String>,
}

impl SavedRecording {
    pub fn is_unfinished(&self) -> bool {
        self.facts.end == "cut_short"
    }

    /// In nanoseconds since 1970. It stays as it is while a run grows and expires.
    pub fn started(&self) -> u64 {
        let uploaded = self.uploaded_unix_seconds.saturating_mul(1000);
        self.started_unix_milliseconds.unwrap_or(uploaded).saturating_mul(1_000_000)
    }

    /// Whether one user gave two claims the same name, so that one of them got a suffix.
    pub fn is_namesake_of(&self, other: &SavedRecording) -> bool {
        self.claim != other.claim
            && (&self.owner, self.requested_name()) == (&other.owner, other.requested_name())
    }

    /// The name less the suffix that it got if it was taken. A user's own names may have a `~` too.
    pub fn requested_name(&self) -> &str {
        let own_suffix = self.claim.get(..NAME_SUFFIX_DIGITS);
        let parts = self.name.rsplit_once('~').filter(|&(_, suffix)| Some(suffix) == own_suffix);
        parts.map_or(&self.name, |(requested, _)| requested)
    }
}

impl RecordingFilter {
    pub fn with_id(digits: &str) -> RecordingFilter {
        RecordingFilter { id: Some(digits.into()), ..RecordingFilter::default() }
    }

    pub fn going_by(name: &str) -> RecordingFilter {
        RecordingFilter { of: Some(name.into()), ..RecordingFilter::default() }
    }

    /// For a question about many recordings, which gives no run to take a date from.
    pub fn of_runs(
        names: Option<String>,
        labels: Option<String>,
        from: Option<Moment>,
        to: Option<Moment>,
    ) -> Result<RecordingFilter, String> {
        let dated = |moment: Moment| {
            moment.dated().ok_or_else(|| format!("with many recordings, {moment} needs a date"))
        };
        let (first, last) = (from.map(dated).transpose()?, to.map(dated).transpose()?);
        times_between(from, to, Range::ALL).map_err(|error| error.to_string())?;
        let (from, to) = (first.map(|times| Big(times.first)), last.map(|times| Big(times.last)));
        Ok(RecordingFilter { names, labels, from, to, ..RecordingFilter::default() })
    }

    pub fn times(&self) -> Range {
        Range { first: self.from.map_or(0, |it| it.0), last: self.to.map_or(u64::MAX, |it| it.0) }
    }

    /// Fails if a time is in another unit than nanoseconds for each run of those names and labels.
    pub fn check_unit(&self, claims: &[SavedRecording]) -> Result<(), MomentError> {
        let at_any_time = self.at_any_time();
        let fitting = claims.iter().filter(|claim| at_any_time.fits(claim));
        let first = fitting.filter_map(|claim| Some(claim.first_time?.0)).min().unwrap_or(0);
        let [from, to] = [self.from, self.to].map(|bound| bound.map(|Big(time)| time.into()));
        times_between(from, to, Range { first, last: u64::MAX }).map(drop)
    }

    /// One claim for each recording that fits, the earliest run first. A run that lacks the wanted time
    /// is among them, so that the answer can say what it lacks.
    pub fn runs_among(&self, claims: Vec<SavedRecording>) -> Vec<(SavedRecording, KnownSpan)> {
        let all = Vec::from_iter(claims.into_iter().map(SavedRecording::freshest));
        let (at_any_time, mut seen) = (self.at_any_time(), BTreeSet::new());
        let fitting = all.iter().filter(|claim| at_any_time.fits(claim));
        let mut by_name = HashMap::<_, Vec<_>>::new();
        all.iter().for_each(|it| by_name.entry(it.requested_name()).or_default().push(it));
        let span_of = |claim: &SavedRecording| {
            KnownSpan::of_claim(claim, by_name[claim.requested_name()].iter().copied())
        };
        let mut runs = Vec::from_iter(fitting.map(|it| (it.clone(), span_of(it))));
        // Of runs that share a length, the one that lags most must speak for all.
        runs.sort_by_key(|(claim, _)| claim.saved_until.map_or(u64::MAX, |time| time.0));
        runs.retain(|(claim, span)| {
            (self.fits(claim) || !span.gaps_in(self.times()).is_empty())
                && seen.insert(claim.id.clone())
        });
        runs.sort_by_cached_key(|(claim, span)| (span.events.first, claim.claim.clone()));
        runs
    }

    pub fn fits_newcomer(&self, newcomer: &Newcomer) -> bool {
        self.id.is_none()
            && (newcomer.stands_for_others
                || self.of.as_ref().is_none_or(|name| *name == newcomer.name)
                    && self.fits_names_and_labels(&[&newcomer.name], &newcomer.labels))
            && newcomer.times().overlaps(self.times())
    }

    fn at_any_time(&self) -> RecordingFilter {
        RecordingFilter { from: None, to: None, ..self.clone() }
    }

    /// `names` are those of one run.
    pub fn fits_names_and_labels(&self, names: &[&str], labels: &BTreeMap<String, String>) -> bool {
        let is_named = |pattern: &String| names.iter().any(|name| fits_pattern(pattern, name));
        self.names.as_ref().is_none_or(is_named)
            && self.labels.as_ref().is_none_or(|wanted| has_labels(labels, wanted))
    }

    pub fn fits(&self, claim: &SavedRecording) -> bool {
        let goes_by = |name: &String| {
            claim.name == *name
                || claim.requested_name() == name
                || claim.labels.values().any(|value| value == name)
        };
        let last_time = claim.fresh.as_ref().map_or(claim.last_time, |fresh| fresh.last_time);
        let first_time = claim.fresh.as_ref().map_or(claim.first_time, |fresh| fresh.first_time);
        let facts = claim.fresh.as_ref().map_or(&claim.facts, |fresh| &fresh.facts);
        let times = with_clock_lead(self.times(), facts.clock_lead.unwrap_or_default().0);
        self.id.as_ref().is_none_or(|digits| claim.id.starts_with(digits))
            && self.of.as_ref().is_none_or(goes_by)
            && self.fits_names_and_labels(&[&claim.name, claim.requested_name()], &claim.labels)
            && self.from.is_none_or(|from| last_time.is_some_and(|last| last.0 >= from.0))
            && self.to.is_none_or(|_| first_time.is_some_and(|first| first.0 <= times.last))
    }
}

/// `wanted` has commas between its labels, and a value may have commas too. So each label is taken
/// off its front as the claim has it.
fn has_labels(labels: &BTreeMap<String, String>, mut wanted: &str) -> bool {
    loop {
        let (key, rest) = wanted.split_at(wanted.find(['=', ',']).unwrap_or(wanted.len()));
        let rest = rest.strip_prefix('=').unwrap_or(rest);
        match labels.get(key).and_then(|value| rest.strip_prefix(value.as_str())) {
            Some("") => return true,
            Some(rest) if rest.starts_with(',') => wanted = &rest[1..],
            _ => return false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_labels_value_may_have_commas() {
        let labels = [("regions", "eu,us"), ("tier", "front")];
        let labels = labels.map(|(key, value)| (key.into(), value.into())).into();
        for wanted in ["regions=eu,us", "regions=eu,us,tier=front", "tier=front,regions=eu,us"] {
            assert!(has_labels(&labels, wanted), "{wanted}");
        }
        for wanted in ["regions=eu", "regions=eu,tier=front", "regions=eu,usa", "tier", ""] {
            assert!(!has_labels(&labels, wanted), "{wanted}");
        }
    }
}
