//! The names of cached summaries. A name says all that a later process needs to know of its file.
//!
//! It is `EDITION-RUN-...-START-END-HASHSEAL.summary`, and the seal covers all before it, the file's hash included.
//! The two share a field, so that the span stands where it does in the names of earlier editions.

use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;
use contrail_scheduler::{Direction, Series};

use crate::{EDITION, Trust};

const ENDING: &str = ".summary";
const RUN_DIGITS: usize = 64;
const HASH_DIGITS: usize = 32;
/// No edition has had fewer.
const FIELDS_MIN: usize = 8;
const HUBS: [Option<Direction>; 3] = [None, Some(Direction::Forward), Some(Direction::Backward)];

pub(crate) fn name(series: Series, Span { start, end }: Span, hash: u128, trust: Trust) -> String {
    let Series { run, policy, sinks, shared_until, hubs } = series;
    let hubs = HUBS.iter().position(|known| *known == hubs).expect("it lists all");
    let (run, [shared_until, start, end]) = (hex::encode(run), [shared_until.0, start.0, end.0]);
    let fields = format!(
        "{EDITION}-{run}-{policy}-{hubs}{sinks:x}-{shared_until}-{start}-{end}-{hash:0HASH_DIGITS$x}"
    );
    format!("{fields}{}{ENDING}", trust.seal(fields.as_bytes()))
}

/// `None` unless this edition gave the name, and with a seal that is trusted.
pub(crate) fn parse(text: &str, trust: Trust) -> Option<(Series, Span, u128)> {
    let fields: Vec<&str> = text.split('-').collect();
    let [EDITION, run, policy, kind, shared_until, start, end, sealed_hash] = fields[..] else {
        return None;
    };
    let (hubs, sinks) = kind.split_at_checked(1)?;
    let series = Series {
        run: hex::decode(run).ok()?.try_into().ok()?,
        policy: Policy::ALL.into_iter().find(|known| known.name() == policy)?,
        sinks: u128::from_str_radix(sinks, 16).ok()?,
        shared_until: InstructionCount(shared_until.parse().ok()?),
        hubs: *HUBS.get(hubs.parse::<usize>().ok()?)?,
    };
    let span = Span::new(start.parse().ok()?, end.parse().ok()?);
    let hash = u128::from_str_radix(sealed_hash.get(..HASH_DIGITS)?, 16).ok()?;
    (name(series, span, hash, trust) == text).then_some((series, span, hash))
}

/// Whether any edition gave this name. The cache may be a folder that the user also has files in, and
/// only such a file may be deleted. Later editions must keep to this form.
pub(crate) fn is_of_any_edition(text: &str) -> bool {
    let fields: Vec<&str> = text.strip_suffix(ENDING).unwrap_or_default().split('-').collect();
    let is_hex = |field: &&str| !field.is_empty() && field.chars().all(|it| it.is_ascii_hexdigit());
    let [edition, run, policy, numbers @ ..] = &fields[..] else { return false };
    fields.len() >= FIELDS_MIN
        && run.len() == RUN_DIGITS
        && policy.chars().all(|it| it.is_ascii_lowercase())
        && numbers.iter().chain([run]).all(is_hex)
        && edition.chars().all(|it| it.is_ascii_alphanumeric())
}
