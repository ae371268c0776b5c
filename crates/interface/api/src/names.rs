//! Which claims a name stands for.
//!
//! An uploader chooses names, labels and times freely, and can share a recording with everyone. So
//! the owner is settled first, and only then is a name or a time chosen among that owner's claims.

use std::collections::BTreeSet;

use contrail_query::Range;
use contrail_recording::RecordingId;

use crate::recordings::NAME_SUFFIX_DIGITS;
use crate::{
    ApiError, ErrorCode, Moment, Newcomer, RecordingFilter, RecordingList, SavedRecording,
};

/// The claims that a user may read and that a name may stand for.
#[derive(Debug)]
pub struct Readable {
    /// Each at its newest length.
    pub newest: Vec<SavedRecording>,
    /// If the name can be the start of an ID, every length whose ID starts so.
    pub by_digits: Vec<SavedRecording>,
    /// The runs that may take the name at their first save.
    pub newcomers: Vec<Newcomer>,
}

#[derive(Debug)]
pub struct Named {
    pub claim: SavedRecording,
    /// Whether the name picks this claim, and not only its recording.
    pub is_one_claim: bool,
    /// When later runs of the name, which have saved nothing, may have had events.
    pub later_runs: Option<Range>,
}

impl Readable {
    /// Those for `wanted`. `list` gives the claims that fit a filter, and that the user may read.
    pub async fn find<E, L: Into<RecordingList>, F: Future<Output = Result<L, E>>>(
        wanted: &str,
        list: impl Fn(RecordingFilter) -> F,
    ) -> Result<Readable, E> {
        let RecordingList { recordings: mut newest, newcomers, .. } =
            list(RecordingFilter::going_by(wanted)).await?.into();
        if let Some((name, _)) = wanted.rsplit_once('@') {
            let mut timed = list(RecordingFilter::going_by(name)).await?.into().recordings;
            timed.retain(|claim| newest.iter().all(|known| known.claim != claim.claim));
            newest.extend(timed);
        }
        let mut by_digits = Vec::new();
        if RecordingId::may_begin_with(wanted) {
            by_digits = list(RecordingFilter::with_id(wanted)).await?.into().recordings;
            // The error says whether the length may have expired, which any run's can have.
            if by_digits.is_empty() && newest.is_empty() {
                newest = list(RecordingFilter::default()).await?.into().recordings;
            }
        }
        Ok(Readable { newest, by_digits, newcomers })
    }

    /// What `user` means by `wanted`: a name, the start of an ID, or `NAME@TIME`.
    pub fn resolve(self, user: &str, wanted: &str) -> Result<Named, ApiError> {
        let Readable { newest, by_digits, newcomers } = self;
        let mut all = Vec::from_iter(newest.into_iter().map(SavedRecording::freshest));
        let is_digits = !by_digits.is_empty();
        let begins_id = |claim: &SavedRecording| is_digits && claim.id.starts_with(wanted);
        all.retain(|claim| !begins_id(claim));
        all.extend(by_digits);
        let timed = wanted.rsplit_once('@').map(|(name, time)| (name, time.parse::<Moment>()));
        let found = match &timed {
            Some((name, Ok(moment))) => at_moment(&all, user, wanted, name, *moment)?,
            _ => by_name_or_id(&all, user, wanted, begins_id)?,
        };
        match (found.first(), timed) {
            (None, Some((_, Err(problem)))) => {
                Err(ApiError::new(ErrorCode::MalformedRequest, problem))
            }
            (None, _) => Err(not_found(&all, wanted)),
            (Some(first), _) if found.iter().any(|claim| claim.id != first.id) => {
                Err(ambiguous(wanted, &found))
            }
            (Some(&first), _) => {
                let is_one_claim = found.len() == 1 && (first.name == wanted || !begins_id(first));
                let later_runs = later_runs(first, &newcomers).filter(|_| first.name == wanted);
                Ok(Named { claim: first.clone(), is_one_claim, later_runs })
            }
        }
    }
}

fn later_runs(claim: &SavedRecording, newcomers: &[Newcomer]) -> Option<Range> {
    let is_later = |it: &&Newcomer| it.stands_for_others || it.started.0 >= claim.started();
    // A name stays its owner's.
    let may_take_it = |it: &&Newcomer| it.owner.as_ref().is_none_or(|owner| *owner == claim.owner);
    let times = newcomers.iter().filter(may_take_it).filter(is_later).map(Newcomer::times);
    let hull = |one: Range, other: Range| Range {
        first: one.first.min(other.first),
        last: one.last.max(other.last),
    };
    times.reduce(hull).filter(|_| claim.name == claim.requested_name())
}

/// Whether `name` fits `pattern`, in which each `*` stands for any text.
pub fn fits_pattern(pattern: &str, name: &str) -> bool {
    let Some((start, rest)) = pattern.split_once('*') else { return pattern == name };
    let (middle, end) = rest.rsplit_once('*').unwrap_or(("", rest));
    let between = name.strip_prefix(start).and_then(|name| name.strip_suffix(end));
    let left = |between| {
        middle.split('*').try_fold(between, |left: &str, part| Some(left.split_once(part)?.1))
    };
    between.and_then(left).is_some()
}

/// The `expected` patterns that none of the `listed` names fits. An earlier run of a name counts too.
pub fn absent_names<'a>(
    expected: impl IntoIterator<Item = &'a str>,
    listed: &[String],
) -> Vec<&'a str> {
    let is_suffix = |digits: &str| {
        digits.len() == NAME_SUFFIX_DIGITS && digits.bytes().all(|it| it.is_ascii_hexdigit())
    };
    let fits = |pattern, name: &str| {
        let requested = name.rsplit_once('~').filter(|(_, digits)| is_suffix(digits));
        fits_pattern(pattern, name)
            || requested.is_some_and(|(name, _)| fits_pattern(pattern, name))
    };
    expected.into_iter().filter(|pattern| !listed.iter().any(|name| fits(pattern, name))).collect()
}

fn by_name_or_id<'a>(
    all: &'a [SavedRecording],
    user: &str,
    wanted: &str,
    begins_id: impl Fn(&SavedRecording) -> bool,
) -> Result<Vec<&'a SavedRecording>, ApiError> {
    let found: Vec<_> =
        all.iter().filter(|claim| claim.name == wanted || begins_id(claim)).collect();
    let Some(&taken) = found.iter().find(|claim| claim.name == wanted && claim.owner != user)
    else {
        return Ok(found);
    };
    // The user asked for this name too, and got a suffix since the other had it first.
    let is_displaced = |claim: &&SavedRecording| {
        claim.owner == user && claim.id != taken.id && claim.requested_name() == wanted
    };
    match Vec::from_iter(all.iter().filter(is_displaced)) {
        displaced if displaced.is_empty() => Ok(found),
        displaced => Err(ambiguous(wanted, &[found, displaced].concat())),
    }
}

/// `wanted` is `name` at `moment`, but may also be the whole name of a claim.
fn at_moment<'a>(
    all: &'a [SavedRecording],
    user: &str,
    wanted: &str,
    name: &str,
    moment: Moment,
) -> Result<Vec<&'a SavedRecording>, ApiError> {
    let filter = RecordingFilter::going_by(name);
    let mut found: Vec<_> =
        all.iter().filter(|claim| claim.name == wanted || filter.fits(claim)).collect();
    let owners: BTreeSet<&str> = found.iter().map(|claim| claim.owner.as_str()).collect();
    if owners.contains(user) {
        found.retain(|claim| claim.owner == user);
    } else if owners.len() > 1 {
        return Err(ambiguous(wanted, &found));
    }
    Ok(match found.iter().find(|claim| claim.name == wanted) {
        Some(&named) => vec![named],
        None => moment.select(found),
    })
}

fn not_found(all: &[SavedRecording], wanted: &str) -> ApiError {
    let mut trimmed = all
        .iter()
        .filter_map(|claim| Some((claim, crate::KnownSpan::of_claim(claim, &[]).expired?)));
    let may_have_expired = match wanted.rsplit_once('@') {
        Some((name, time)) => {
            let times = time.parse().ok().and_then(Moment::dated);
            let filter = RecordingFilter::going_by(name);
            trimmed.any(|(claim, expired)| {
                filter.fits(claim) && times.is_none_or(|it| it.first <= expired.last)
            })
        }
        None => RecordingId::may_begin_with(wanted) && trimmed.next().is_some(),
    };
    let problem = match may_have_expired {
        true => format!(
            "{wanted:.300} was not found, and may have expired with the start of its run; ask by the run's name, which covers all that is kept"
        ),
        false => format!(
            "there is no recording {wanted:.300} on this cluster; `contrail recordings` lists them"
        ),
    };
    ApiError::new(ErrorCode::UnknownRecording, problem)
}

fn ambiguous(wanted: &str, claims: &[&SavedRecording]) -> ApiError {
    let line =
        |claim: &&SavedRecording| format!("\n  {}  {}, of {}", claim.id, claim.name, claim.owner);
    let lines = String::from_iter(claims.iter().map(line));
    ApiError::new(
        ErrorCode::MalformedRequest,
        format!("{wanted} may be any of these recordings:{lines}"),
    )
}

#[cfg(test)]
mod tests {
    use super::fits_pattern;

    #[test]
    fn each_star_of_a_pattern_stands_for_any_text() {
        for (pattern, name) in
            [("*", ""), ("a*", "a"), ("*-eu*", "gw-eu-1"), ("a*b*c", "abbc"), ("a", "a")]
        {
            assert!(fits_pattern(pattern, name), "{pattern} {name}");
        }
        for (pattern, name) in
            [("a*a", "a"), ("a*b*c", "acb"), ("*b*b*", "abc"), ("a", "ab"), ("?", "a")]
        {
            assert!(!fits_pattern(pattern, name), "{pattern} {name}");
        }
    }
}
