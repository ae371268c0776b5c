//! What a saved query has asked, in a few words.

use contrail_api::{JobKind, QueryStatus};
use contrail_machine::Time;
use contrail_query::{Observed, Query, Range, Selector, Term};

use crate::words;

/// Such as "from any input to bytes 4-7 of output 12, under table".
pub(crate) fn describe(status: &QueryStatus) -> anyhow::Result<String> {
    let query = status.query.parse()?;
    let across = if status.across.is_some() { ", across services" } else { "" };
    Ok(match status.kind {
        JobKind::Link => format!("a link under {}", query.policy),
        JobKind::Query => format!("{}{across}", of_query(&query)),
    })
}

fn of_query(Query { sources, sinks, observed, policy, .. }: &Query) -> String {
    let sinks = match observed {
        Observed::State { at, .. } if at.0 == u64::MAX => "the state at the end".into(),
        Observed::State { at, .. } => format!("the state after instruction {}", at.0),
        Observed::Branches { first, last, .. } => {
            format!("the branches of instructions {}-{}", first.0, last.0)
        }
        _ => selection(sinks, "output"),
    };
    format!("from {} to {sinks}, under {policy}", selection(sources, "input"))
}

fn selection(selector: &Selector, noun: &str) -> String {
    let Term { events, channels, time, bytes } = match selector.terms[..] {
        [] => return format!("no {noun}"),
        [term] => term,
        [Term { events, .. }, ..] => {
            let is_one = selector.terms.iter().all(|term| term.events == events);
            let within = if is_one { numbered(noun, events) } else { None };
            return format!(
                "{} parts of {}",
                selector.terms.len(),
                within.unwrap_or(format!("the {noun}s"))
            );
        }
    };
    let parts = [
        numbered("byte", bytes).map(|bytes| format!("{bytes} of")),
        Some(numbered(noun, events).unwrap_or(format!("any {noun}"))),
        numbered("channel", channels).map(|channels| format!("on {channels}")),
        (time.first > 0).then(|| format!("since {}", words::time(Time(time.first)))),
        (time.last < u64::MAX).then(|| format!("until {}", words::time(Time(time.last)))),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}

/// `None` for all of them.
fn numbered(noun: &str, numbers: Range) -> Option<String> {
    match numbers {
        Range::ALL => None,
        Range { first, last: u64::MAX } => Some(format!("{noun}s {first}-")),
        Range { first, last } if first == last => Some(format!("{noun} {first}")),
        Range { first, last } => Some(format!("{noun}s {first}-{last}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_is_told_by_its_two_ends() {
        for (query, told) in [
            ("{}", "from any input to any output, under data"),
            (
                r#"{"sinks": [{"events": [12, 12], "bytes": [4, 7]}], "policy": "table"}"#,
                "from any input to bytes 4-7 of output 12, under table",
            ),
            (
                r#"{"sources": [{"events": [1, 1]}, {"events": [5, 5]}], "branches": [7, 9]}"#,
                "from 2 parts of the inputs to the branches of instructions 7-9, under data",
            ),
        ] {
            assert_eq!(of_query(&Query::from_json(query.as_bytes()).unwrap()), told);
        }
    }
}
