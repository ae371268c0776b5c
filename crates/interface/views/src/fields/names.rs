//! How the values of a field are written, and how `within` is read.
//!
//! A value is its bytes. Its name is safe to print and belongs to no other value or group, so names can stand
//! for values wherever groups are merged, compared or passed back.

use crate::{OTHER_GROUPS, unescaped};

pub const BETWEEN_ALTERNATIVES: &str = " or ";
/// Stands for the values in a part of the run that has expired, which may be any.
pub const EXPIRED_VALUES: &str = "(expired)";
/// Stands for the value of a match whose ends cannot be told, which may be any.
pub const UNKNOWN_VALUE: &str = "(unknown)";
/// Stands for having no value, as a request that lacks the field does.
pub const NO_MATCH: &str = "(no match)";
pub(super) const OR_OTHERS: &str = " or ...";
const EMPTY: &str = "(empty)";
const RESERVED: [&str; 6] = [EXPIRED_VALUES, UNKNOWN_VALUE, NO_MATCH, EMPTY, OTHER_GROUPS, "..."];
/// The name of a longer value has its beginning, `...`, and a hash of all its bytes.
const SHOWN_BYTES_MAX: usize = 200;
const HASH_DIGITS: usize = 32;

/// The group or the value whose events are wanted.
pub(super) struct Wanted {
    pub(super) typed: String,
    /// Whether it names a group such as `ann or ...`.
    pub(super) is_one_of_many: bool,
    /// It may be a value's name, the value itself, or the value with the escapes of a search.
    names: Vec<String>,
    ignores_case: bool,
}

impl Wanted {
    pub(super) fn new(typed: &str, ignores_case: bool) -> Wanted {
        let one_of_many = typed.strip_suffix(OR_OTHERS);
        let mut names = vec![one_of_many.unwrap_or(typed).to_owned()];
        if one_of_many.is_none() && !RESERVED.contains(&typed) {
            names.extend([name_of(typed.as_bytes()), name_of(&unescaped(typed))]);
        }
        Wanted { typed: typed.into(), is_one_of_many: one_of_many.is_some(), names, ignores_case }
    }

    pub(super) fn is_value(&self, name: &str) -> bool {
        self.names.iter().any(|own| are_alike([own, name], self.ignores_case))
    }

    /// Tells the group `ann or bob` from the value `Smith or Sons`.
    pub(super) fn is_group(&self, is_known_value: impl Fn(&str) -> bool) -> bool {
        let parts = || self.typed.split(BETWEEN_ALTERNATIVES);
        parts().count() > 1
            && (parts().any(|it| RESERVED.contains(&it)) || parts().all(is_known_value))
    }
}

pub(crate) fn are_alike([one, other]: [&str; 2], ignores_case: bool) -> bool {
    one == other || ignores_case && one.to_uppercase() == other.to_uppercase()
}

pub(super) fn name_of(value: &[u8]) -> String {
    if value.is_empty() {
        return EMPTY.into();
    }
    let is_in_a_character = |end: usize| value.get(end).is_some_and(|byte| byte & 0xc0 == 0x80);
    let end = (SHOWN_BYTES_MAX - 3..=SHOWN_BYTES_MAX).rev().find(|&it| !is_in_a_character(it));
    let mut name = printable(&value[..end.unwrap_or(SHOWN_BYTES_MAX).min(value.len())]);
    if value.len() > SHOWN_BYTES_MAX {
        name = format!("{name}...{}", &blake3::hash(value).to_hex()[..HASH_DIGITS]);
    }
    if RESERVED.contains(&&*name) {
        format!("\\x{:02x}{}", value[0], &name[1..])
    } else if name.split(' ').any(|word| word == BETWEEN_ALTERNATIVES.trim()) {
        name.replace(' ', "\\x20")
    } else {
        name
    }
}

/// A guest's bytes must not be able to steer a terminal, or to reorder the text around them.
fn printable(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        // Unlike a single character's, a text's escapes spare the combining marks after its start.
        for piece in chunk.valid().split_inclusive(['"', '\'']) {
            let unquoted = piece.trim_end_matches(['"', '\'']);
            text.extend(unquoted.escape_debug());
            text += &piece[unquoted.len()..];
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}
