//! The JSON that users write: `docs/spec/machine.md`, section 3.
//!
//! To put a query inside a larger document, use `#[serde(with = "contrail_query::json")]`.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, IgnoredAny, IntoDeserializer, value::MapAccessDeserializer},
};

use crate::{Grain, Policy, Query, Range, Selector, Term};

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
    let Object(WrittenQuery { sources, sinks, policy, grain }) = Object::deserialize(deserializer)?;
    let selector = |terms: Vec<Object<WrittenTerm>>| Selector {
        terms: terms.into_iter().map(|Object(term)| term.into()).collect(),
    };
    Ok(Query { sources: selector(sources), sinks: selector(sinks), policy, grain })
}

#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct WrittenQuery {
    sources: Vec<Object<WrittenTerm>>,
    sinks: Vec<Object<WrittenTerm>>,
    #[serde(deserialize_with = "word")]
    policy: Policy,
    #[serde(deserialize_with = "word")]
    grain: Grain,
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
struct Bound(u64);

/// Accepts only an object, where a derived struct would also take an array of its fields.
#[derive(Serialize)]
#[serde(transparent)]
struct Object<T>(T);

impl Default for WrittenQuery {
    fn default() -> WrittenQuery {
        WrittenQuery::from(&Query::default())
    }
}

impl From<&Query> for WrittenQuery {
    fn from(query: &Query) -> WrittenQuery {
        let terms = |selector: &Selector| {
            selector.terms.iter().map(|&term| Object(WrittenTerm::from(term))).collect()
        };
        let Query { sources, sinks, policy, grain } = query;
        WrittenQuery {
            sources: terms(sources),
            sinks: terms(sinks),
            policy: *policy,
            grain: *grain,
        }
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
        let text = r#"{"sources":[{"channels":[7,7],"time":[1700000000000000001,18446744073709551615]}],"sinks":[],"policy":"index","grain":"event"}"#;
        let query = Query::from_json(text.as_bytes()).unwrap();
        let time = Range { first: 1_700_000_000_000_000_001, last: u64::MAX };
        let term = Term { channels: Range::only(7), time, ..Term::EVERYTHING };
        assert_eq!(query.sources.terms, [term]);
        assert_eq!(query.to_json(), text);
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
            (r#"{"policy": "Data"}"#, "expected one of `copy`, `data`, `index`"),
            (r#"{"policy": {"data": null}}"#, "expected a string"),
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
