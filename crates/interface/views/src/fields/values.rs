//! The values of a field, the sets of them that an event could have, and the groups that those sets make.

use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use contrail_api::LeakKind;
use contrail_recording::Error;

use super::names::{
    BETWEEN_ALTERNATIVES, EXPIRED_VALUES, NO_MATCH, OR_OTHERS, UNKNOWN_VALUE, Wanted, name_of,
};
use crate::sieve::Tally;

/// With more alternatives than this, an event is counted under each, in a group such as `ann or ...`.
const NAMED_TOGETHER_MAX: usize = 4;
/// Bytes that could be those of more customers than this could be anybody's.
const CUSTOMERS_MAX: usize = 16;
/// About what an entry takes in a hash table and a list, beside its own contents.
pub(super) const ENTRY_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Value(u32);

/// The first `count` values of a list. So all events of a connection with thousands of values share one list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Alternatives {
    list: u32,
    count: u32,
}

/// Those to whom some bytes could belong.
#[derive(Debug, Default)]
pub(crate) struct Customers {
    names: Vec<Rc<str>>,
    /// One of the names stands for any, or some are left out.
    is_open: bool,
    /// The bytes could also belong to a message that names no customer.
    may_be_nobody: bool,
}

/// Holds each value and each list once, within a budget of memory.
pub(super) struct Values {
    texts: Vec<Rc<str>>,
    by_text: HashMap<Rc<str>, Value>,
    lists: Vec<Rc<[Value]>>,
    by_list: HashMap<Rc<[Value]>, u32>,
    /// For each list, the first place that has the value that `is_within` is asked about.
    wanted_places: HashMap<u32, Option<usize>>,
    held_bytes: u64,
    held_bytes_max: u64,
}

impl Alternatives {
    pub(super) fn count(self) -> usize {
        self.count as usize
    }

    pub(super) fn first(self, count: usize) -> Alternatives {
        Alternatives { count: self.count.min(count as u32), ..self }
    }
}

impl Customers {
    /// `None` if both are surely one customer.
    pub(crate) fn leak_to(&self, other: &Customers) -> Option<LeakKind> {
        let shares_a_name = self.names.iter().any(|name| other.names.contains(name));
        let may_be_unnamed = self.may_be_nobody || other.may_be_nobody;
        match (self.names.len(), other.names.len()) {
            (0, _) | (_, 0) => Some(LeakKind::Unnamed),
            _ if self.is_open || other.is_open => Some(LeakKind::Possible),
            _ if !shares_a_name && !may_be_unnamed => Some(LeakKind::Certain),
            (1, 1) if shares_a_name => may_be_unnamed.then_some(LeakKind::Unnamed),
            _ => Some(LeakKind::Possible),
        }
    }

    pub(crate) fn add_names(&self, all: &mut BTreeSet<String>) {
        let nobody = (self.may_be_nobody && !self.names.is_empty()).then_some(NO_MATCH);
        for name in self.names.iter().map(|name| &**name).chain(nobody) {
            if !all.contains(name) {
                all.insert(if all.len() > CUSTOMERS_MAX { "...".into() } else { name.to_string() });
            }
        }
    }
}

impl Value {
    pub(super) const EXPIRED: Value = Value(0);
    const UNKNOWN: Value = Value(1);
    pub(super) const NONE: Value = Value(2);

    fn could_be_any(self) -> bool {
        self <= Value::UNKNOWN
    }
}

impl Values {
    pub(super) fn new(held_bytes_max: u64) -> Values {
        Values {
            texts: vec![EXPIRED_VALUES.into(), UNKNOWN_VALUE.into(), NO_MATCH.into()],
            by_text: HashMap::new(),
            lists: vec![Rc::from([])],
            by_list: HashMap::from([(Rc::from([]), 0)]),
            wanted_places: HashMap::new(),
            held_bytes: 0,
            held_bytes_max,
        }
    }

    /// Counts memory against the budget.
    pub(super) fn reserve(&mut self, bytes: usize) -> Result<(), Error> {
        self.held_bytes += bytes as u64;
        let (what, limit) = ("field, on all channels together,", self.held_bytes_max);
        if self.held_bytes > limit { Err(Error::TooLarge { what, limit }) } else { Ok(()) }
    }

    pub(super) fn release(&mut self, bytes: usize) {
        self.held_bytes -= bytes as u64;
    }

    pub(super) fn value(&mut self, bytes: Option<&[u8]>) -> Result<Value, Error> {
        let Some(text) = bytes.map(name_of) else { return Ok(Value::UNKNOWN) };
        if let Some(&known) = self.by_text.get(text.as_str()) {
            return Ok(known);
        }
        self.reserve(text.len() + ENTRY_BYTES)?;
        let (text, value) = (Rc::<str>::from(text), Value(self.texts.len() as u32));
        self.texts.push(text.clone());
        self.by_text.insert(text, value);
        Ok(value)
    }

    /// The `values` must differ. Their order is kept, for [`Alternatives::first`].
    pub(super) fn list(&mut self, values: &[Value]) -> Result<Alternatives, Error> {
        let count = values.len() as u32;
        if let Some(&list) = self.by_list.get(values) {
            return Ok(Alternatives { list, count });
        }
        self.reserve(size_of_val(values) + ENTRY_BYTES)?;
        let (values, list) = (Rc::<[Value]>::from(values), self.lists.len() as u32);
        self.lists.push(values.clone());
        self.by_list.insert(values, list);
        Ok(Alternatives { list, count })
    }

    /// The `values` may repeat.
    pub(super) fn set(&mut self, mut values: Vec<Value>) -> Result<Alternatives, Error> {
        values.sort_unstable();
        values.dedup();
        self.list(&values)
    }

    /// Whether `wanted` is one of the alternatives, or the name of their group. It must be the same in every call.
    pub(super) fn is_within(&mut self, alternatives: Alternatives, wanted: &Wanted) -> bool {
        let Alternatives { list, count } = alternatives;
        let is_named_together = count as usize <= NAMED_TOGETHER_MAX;
        if is_named_together && self.name(alternatives) == wanted.typed {
            return true;
        }
        let fits = |&value: &Value| {
            wanted.is_value(&self.texts[value.0 as usize])
                || (value.could_be_any() && !wanted.is_group(|it| self.by_text.contains_key(it)))
        };
        let find = || self.lists[list as usize].iter().position(fits);
        let place = *self.wanted_places.entry(list).or_insert_with(find);
        place.is_some_and(|place| place < count as usize)
            && !(is_named_together && wanted.is_one_of_many)
    }

    /// Of the groups such as `ann or ...`, only those that are `within` the wanted one are made.
    pub(super) fn groups(
        &self,
        tallies: HashMap<Alternatives, Tally>,
        within: Option<&Wanted>,
    ) -> HashMap<String, Tally> {
        let mut groups = HashMap::<String, Tally>::new();
        let (mut many, few): (Vec<_>, Vec<_>) =
            tallies.into_iter().partition(|(it, _)| it.count as usize > NAMED_TOGETHER_MAX);
        for (alternatives, tally) in few {
            groups.entry(self.name(alternatives)).or_default().add(tally);
        }
        many.sort_unstable_by_key(|&(alternatives, _)| std::cmp::Reverse(alternatives));
        for of_one_list in many.chunk_by(|(one, _), (other, _)| one.list == other.list) {
            // A value counts the events of every part of the list that is long enough to hold it.
            let (mut longer, mut total) = (of_one_list.iter().peekable(), Tally::default());
            for (place, &value) in self.of(of_one_list[0].0).iter().enumerate().rev() {
                while let Some((_, tally)) = longer.next_if(|(it, _)| it.count as usize > place) {
                    total.add(*tally);
                }
                let text = &*self.texts[value.0 as usize];
                if within.is_none_or(|wanted| wanted.is_value(text) || value.could_be_any()) {
                    groups.entry(format!("{text}{OR_OTHERS}")).or_default().add(total);
                }
            }
        }
        groups
    }

    pub(super) fn customers(&self, alternatives: Alternatives) -> Customers {
        let listed = self.of(alternatives.first(CUSTOMERS_MAX));
        let named = listed.iter().filter(|&&value| value != Value::NONE);
        let mut names = Vec::from_iter(named.map(|it| self.texts[it.0 as usize].clone()));
        let is_cut = listed.len() < alternatives.count();
        names.extend(is_cut.then(|| "...".into()));
        let is_open = is_cut || listed.iter().any(|value| value.could_be_any());
        Customers { names, is_open, may_be_nobody: listed.contains(&Value::NONE) }
    }

    fn of(&self, Alternatives { list, count }: Alternatives) -> &[Value] {
        &self.lists[list as usize][..count as usize]
    }

    fn name(&self, alternatives: Alternatives) -> String {
        let values = self.of(alternatives).iter();
        let mut names = Vec::from_iter(values.map(|value| &*self.texts[value.0 as usize]));
        let stand_ins = [EXPIRED_VALUES, NO_MATCH, UNKNOWN_VALUE];
        names.sort_unstable_by_key(|&name| (stand_ins.contains(&name), name));
        if names.is_empty() { NO_MATCH.into() } else { names.join(BETWEEN_ALTERNATIVES) }
    }
}
