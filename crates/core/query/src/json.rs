//! The JSON that users write: `docs/spec/machine.md`, section 3, and `docs/spec/questions.md`.
//!
//! To put a query inside a larger document, use `#[serde(with = "contrail_query::json")]`.

use std::{fmt, marker::PhantomData};

use contrail_machine::InstructionCount;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, IgnoredAny, IntoDeserializer, value::MapAccessDeserializer},
};

use crate::{Grain, Observed, Policy, Query, Range, RunSet, Selector, Term};

/// Says what is wrong, and at which line and column.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct QueryError(serde_json::Error);

impl Query {
    pub fn from_json(text: &[u8]) -> Result<Query, QueryError> {
        let mut deserializer = serde_json::Deserializer::from_slice(text);
        let query = deserialize(&mut deserializer).map_err(QueryError)?;
        deserializer.end().map_err(QueryError)?;
        Ok(query)
    }

    /// One line, which [`Query::from_json`] reads back to an equal query.
    pub fn to_json(&self) -> String {
        serde_json::to_string(&WrittenQuery::from(self)).expect("every query has a JSON form")
    }
}

pub fn serialize<S: Serializer>(query: &Query, serializer: S) -> Result<S::Ok, S::Error> {
    WrittenQuery::from(query).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Query, D::Error> {
    let Object(WrittenQuery { sources, sinks, state, branches, policy, grain, ends }) =
        Object::deserialize(deserializer)?;
    let selector = |terms: Option<Vec<Object<WrittenTerm>>>| match terms {
        Some(terms) => {
            Selector { terms: terms.into_iter().map(|Object(term)| term.into()).collect() }
        }
        None => Selector::everything(),
    };
    let observed = match (&sinks, state, branches) {
        (_, None, None) => Observed::Outputs,
        (None, Some(Object(state)), None) => state.into(),
        (None, None, Some(Pair(range))) => Observed::branches(range),
        _ => {
            return Err(de::Error::custom(
                "a query may have only one of `sinks`, `state` and `branches`",
            ));
        }
    };
    Ok(Query { sources: selector(sources), sinks: selector(sinks), observed, policy, grain, ends })
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct WrittenQuery {
    #[serde(deserialize_with = "present")]
    sources: Option<Vec<Object<WrittenTerm>>>,
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    sinks: Option<Vec<Object<WrittenTerm>>>,
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    state: Option<Object<WrittenState>>,
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    branches: Option<Pair>,
    #[serde(deserialize_with = "word")]
    policy: Policy,
    #[serde(deserialize_with = "word")]
    grain: Grain,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    ends: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct WrittenState {
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    at: Option<Bound>,
    registers: Vec<Pair>,
    memory: Vec<Pair>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct WrittenTerm {
    #[serde(skip_serializing_if = "Pair::is_all")]
    events: Pair,
    #[serde(skip_serializing_if = "Pair::is_all")]
    channels: Pair,
    #[serde(skip_serializing_if = "Pair::is_all")]
    time: Pair,
    #[serde(skip_serializing_if = "Pair::is_all")]
    bytes: Pair,
}

/// A range, written `[first, last]`.
struct Pair(Range);

/// One end of a range, with a plainer complaint than "expected u64".
#[derive(Serialize)]
#[serde(transparent)]
struct Bound(u64);

/// Accepts only an object, where a derived struct would also take an array of its fields.
#[derive(Serialize)]
#[serde(transparent)]
struct Object<T>(T);

impl From<&Query> for WrittenQuery {
    fn from(query: &Query) -> WrittenQuery {
        let terms = |selector: &Selector| {
            Some(selector.terms.iter().map(|&term| Object(WrittenTerm::from(term))).collect())
        };
        let Query { policy, grain, ends, .. } = *query;
        let mut written = WrittenQuery {
            sources: terms(&query.sources),
            policy,
            grain,
            ends,
            ..Default::default()
        };
        match &query.observed {
            Observed::Outputs => written.sinks = terms(&query.sinks),
            Observed::State { at, registers, memory, .. } => {
                let numbers = (0..32).filter(|number| registers >> number & 1 == 1);
                let mut runs = RunSet::default();
                numbers.for_each(|number| runs.add(&[Range::only(number)]));
                written.state = Some(Object(WrittenState {
                    at: (at.0 != u64::MAX).then_some(Bound(at.0)),
                    registers: runs.into_runs().into_iter().map(Pair).collect(),
                    memory: memory.iter().copied().map(Pair).collect(),
                }));
            }
            Observed::Branches { first, last, .. } => {
                written.branches = Some(Pair(Range { first: first.0, last: last.0 }));
            }
            Observed::LeadIn | Observed::Nothing => written.sinks = Some(Vec::new()),
        }
        written
    }
}

impl From<WrittenState> for Observed {
    fn from(WrittenState { at, registers, memory }: WrittenState) -> Observed {
        let [registers, memory]: [Vec<Range>; 2] =
            [registers, memory].map(|pairs| pairs.into_iter().map(|Pair(range)| range).collect());
        Observed::state(InstructionCount(at.map_or(u64::MAX, |Bound(at)| at)), &registers, &memory)
    }
}

impl From<Term> for WrittenTerm {
    fn from(term: Term) -> WrittenTerm {
        let [events, channels, time, bytes] =
            [term.events, term.channels, term.time, term.bytes].map(Pair);
        WrittenTerm { events, channels, time, bytes }
    }
}

impl From<WrittenTerm> for Term {
    fn from(WrittenTerm { events, channels, time, bytes }: WrittenTerm) -> Term {
        Term { events: events.0, channels: channels.0, time: time.0, bytes: bytes.0 }
    }
}

/// For a key that may be left out, where a derived `Option` would also take `null`.
fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// Accepts only a string, where a derived enum would also take `{"data": null}`.
fn word<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::deserialize(String::deserialize(deserializer)?.into_deserializer())
}

impl Pair {
    fn is_all(&self) -> bool {
        self.0 == Range::ALL
    }
}

impl Default for Pair {
    fn default() -> Pair {
        Pair(Range::ALL)
    }
}

impl Serialize for Pair {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        [self.0.first, self.0.last].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Pair {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Pair, D::Error> {
        struct Visitor;
        impl<'de> de::Visitor<'de> for Visitor {
            type Value = Pair;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a range, written [first, last]")
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<Pair, A::Error> {
                let not_two = || de::Error::custom("a range needs two numbers, [first, last]");
                let Bound(first) = items.next_element()?.ok_or_else(not_two)?;
                let Bound(last) = items.next_element()?.ok_or_else(not_two)?;
                if items.next_element::<IgnoredAny>()?.is_some() {
                    return Err(not_two());
                }
                if first > last {
                    let problem = format!("the range [{first}, {last}] ends before it begins");
                    return Err(de::Error::custom(problem));
                }
                Ok(Pair(Range { first, last }))
            }
        }
        deserializer.deserialize_seq(Visitor)
    }
}

impl<'de> Deserialize<'de> for Bound {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Bound, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = Bound;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an integer from 0 to 2^64 - 1")
            }

            fn visit_u64<E>(self, value: u64) -> Result<Bound, E> {
                Ok(Bound(value))
            }
        }
        deserializer.deserialize_u64(Visitor)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Object<T>, D::Error> {
        struct Visitor<T>(PhantomData<T>);
        impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Visitor<T> {
            type Value = T;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an object")
            }

            fn visit_map<A: de::MapAccess<'de>>(self, entries: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(entries))
            }
        }
        deserializer.deserialize_map(Visitor(PhantomData)).map(Object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_out_selects_everything() {
        assert_eq!(Query::from_json(b"{}").unwrap(), Query::default());
        assert_eq!(Query::from_json(br#"{"sinks": [{}]}"#).unwrap(), Query::default());
    }

    #[test]
    fn bounds_keep_all_their_bits_both_ways() {
        let text = r#"{"sources":[{"channels":[7,7],"time":[1700000000000000001,18446744073709551615]}],"sinks":[],"policy":"index","grain":"event","ends":true}"#;
        let query = Query::from_json(text.as_bytes()).unwrap();
        let time = Range { first: 1_700_000_000_000_000_001, last: u64::MAX };
        let term = Term { channels: Range::only(7), time, ..Term::EVERYTHING };
        assert_eq!(query.sources.terms, [term]);
        assert_eq!(query.to_json(), text);
    }

    #[test]
    fn the_state_and_branches_are_read_back_in_their_simplest_form() {
        for (given, simplest) in [
            (r#""state":{}"#, r#""state":{"registers":[],"memory":[]}"#),
            (
                r#""state":{"at":7,"registers":[[30,99],[1,2],[2,3]],"memory":[[0,65536],[65537,65540]]}"#,
                r#""state":{"at":7,"registers":[[1,3],[30,31]],"memory":[[65536,65540]]}"#,
            ),
            (r#""branches":[5,9]"#, r#""branches":[5,9]"#),
        ] {
            let query = Query::from_json(format!("{{{given}}}").as_bytes()).unwrap();
            let text = format!(r#"{{"sources":[{{}}],{simplest},"policy":"data","grain":"byte"}}"#);
            assert_eq!(query.to_json(), text);
            assert_eq!(Query::from_json(text.as_bytes()).unwrap(), query);
        }
    }

    #[test]
    fn a_query_has_one_kind_of_sink() {
        for keys in [
            r#""sinks":[{}],"state":{}"#,
            r#""sinks":[],"branches":[1,2]"#,
            r#""state":{},"branches":[1,2]"#,
        ] {
            let error = Query::from_json(format!("{{{keys}}}").as_bytes()).unwrap_err();
            assert!(error.to_string().contains("only one of"), "{error}");
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_place() {
        for (text, complaint) in [
            ("", "EOF"),
            ("[]", "expected an object"),
            ("{} {}", "trailing characters"),
            (r#"{"source": []}"#, "unknown field `source`"),
            (r#"{"sinks": [], "sinks": []}"#, "duplicate field `sinks`"),
            (r#"{"sinks": null}"#, "null"),
            (r#"{"sinks": {}}"#, "expected a sequence"),
            (r#"{"sinks": [[]]}"#, "expected an object"),
            (r#"{"sinks": [{"event": [1, 2]}]}"#, "unknown field `event`"),
            (r#"{"sinks": [{"time": [1, 2], "time": [1, 2]}]}"#, "duplicate field `time`"),
            (r#"{"sinks": [{"time": null}]}"#, "expected a range"),
            (r#"{"sinks": [{"time": {"first": 1, "last": 2}}]}"#, "expected a range"),
            (r#"{"sinks": [{"time": [1]}]}"#, "two numbers"),
            (r#"{"sinks": [{"time": [1, 2, 3]}]}"#, "two numbers"),
            (r#"{"sinks": [{"time": [2, 1]}]}"#, "ends before it begins"),
            (r#"{"sinks": [{"time": [1.0, 2]}]}"#, "expected an integer"),
            (r#"{"sinks": [{"time": [-1, 2]}]}"#, "expected an integer"),
            (r#"{"sinks": [{"time": [0, 18446744073709551616]}]}"#, "expected an integer"),
            (r#"{"state": null}"#, "expected an object"),
            (r#"{"state": {"at": null}}"#, "expected an integer"),
            (r#"{"state": {"register": []}}"#, "unknown field `register`"),
            (r#"{"branches": [[1, 2]]}"#, "expected an integer"),
            (r#"{"policy": "Data"}"#, "expected one of `copy`, `data`, `table`, `index`"),
            (r#"{"policy": {"data": null}}"#, "expected a string"),
            (r#"{"ends": "sinks"}"#, "expected a boolean"),
            (r#"{"grain": "bit"}"#, "expected `byte` or `event`"),
        ] {
            let error = Query::from_json(text.as_bytes()).unwrap_err().to_string();
            assert!(
                error.contains(complaint) && error.contains("line 1 column"),
                "{text}: {error}"
            );
        }
    }
}
