//! Numbers, times and bytes as people like to read them.

use std::fmt::Write;

use contrail_machine::{CLOCK_CHANNEL, Channel, RANDOM_CHANNEL, Time};
use contrail_query::Range;
use indicatif::HumanCount;

/// The most columns of bytes on one line.
const LINE_COLUMNS_MAX: usize = 92;
/// The most runs that [`runs`] spells out.
const RUNS_MAX: usize = 6;

/// Such as "1 input" or "12,000 inputs".
pub(crate) fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}

/// In UTC, to the millisecond.
pub(crate) fn time(time: Time) -> String {
    let moment = jiff::Timestamp::from_nanosecond(time.0.into());
    moment.expect("64 bits end before the year 2600").strftime("%F %T%.3f").to_string()
}

pub(crate) fn expiry(token: &contrail_api::Token) -> String {
    let minute =
        |seconds: u64| format!("{:.16} UTC", time(Time(seconds.saturating_mul(1_000_000_000))));
    token.expires_unix_seconds.map_or("it is revoked".into(), minute)
}

pub(crate) fn channel(channel: Channel) -> String {
    match channel {
        CLOCK_CHANNEL => "the clock".into(),
        RANDOM_CHANNEL => "random bytes".into(),
        _ => format!("channel {channel}"),
    }
}

/// Such as "4-7,12".
pub(crate) fn runs(runs: &[Range]) -> String {
    let spell = |run: &Range| match run.last - run.first {
        0 => run.first.to_string(),
        _ => format!("{}-{}", run.first, run.last),
    };
    let spelled: Vec<String> = runs.iter().take(RUNS_MAX).map(spell).collect();
    spelled.join(",") + if runs.len() > RUNS_MAX { ",..." } else { "" }
}

/// Indented lines of escaped bytes, with carets under those at the `marked` offsets.
///
/// A guest's bytes never reach the terminal unescaped. If there are more than `lines_max` lines,
/// those without marks are the first to be left out.
pub(crate) fn excerpt(bytes: &[u8], marked: &[Range], lines_max: usize) -> String {
    let mut lines = lines(bytes, marked);
    let count = lines.len();
    if count > lines_max && lines.iter().any(|line| line.carets.contains('^')) {
        lines.retain(|line| line.carets.contains('^'));
    }
    lines.truncate(lines_max);

    let mut excerpt = String::new();
    for Line { text, carets } in &lines {
        for part in [text.as_str(), carets.trim_end()].into_iter().filter(|part| !part.is_empty()) {
            writeln!(excerpt, "    {part}").expect("a string takes any text");
        }
    }
    if lines.len() < count {
        excerpt += &format!("    ({} not shown)\n", counted((count - lines.len()) as u64, "line"));
    }
    excerpt
}

#[derive(Default)]
struct Line {
    text: String,
    carets: String,
}

fn lines(bytes: &[u8], marked: &[Range]) -> Vec<Line> {
    let (mut lines, mut line) = (Vec::new(), Line::default());
    let mut marked = marked.iter().peekable();
    for (offset, &byte) in (0..).zip(bytes) {
        while marked.next_if(|run| run.last < offset).is_some() {}
        let is_marked = marked.peek().is_some_and(|run| run.contains(offset));
        let escaped = match byte {
            b'"' | b'\'' => char::from(byte).to_string(),
            _ => byte.escape_ascii().to_string(),
        };
        line.text += &escaped;
        line.carets += &if is_marked { "^" } else { " " }.repeat(escaped.len());
        if byte == b'\n' || line.text.len() >= LINE_COLUMNS_MAX {
            lines.push(std::mem::take(&mut line));
        }
    }
    lines.extend((!line.text.is_empty()).then_some(line));
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn carets_stay_under_their_bytes_when_others_are_escaped() {
        let marked = [Range::only(2), Range { first: 4, last: 5 }];
        assert_eq!(
            excerpt(b"\x1b[abc\nd", &marked, 2),
            "    \\x1b[abc\\n\n         ^ ^^^\n    d\n"
        );
    }

    #[test]
    fn a_long_event_is_cut_down_to_its_marked_lines() {
        let shown = excerpt(b"a\nb\nc\nd\n", &[Range::only(4)], 2);
        assert_eq!(shown, "    c\\n\n    ^\n    (3 lines not shown)\n");
    }
}
