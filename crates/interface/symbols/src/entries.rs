//! DWARF's entries, and the references between them, which may lead into another unit.

use std::{
    cell::{OnceCell, RefCell},
    collections::{HashMap, VecDeque},
    convert::Infallible,
    rc::Rc,
};

use gimli::{AttributeValue, DebugInfoOffset, DwAt, DwTag, UnitOffset, constants as dw};

use crate::{
    meter::{Meter, Reader},
    printable,
    sections::Sections,
};

type RawEntry<'a> = gimli::DebuggingInformationEntry<Reader<'a>>;

/// A unit of compilation. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Unit<'a> {
    all: Rc<Units<'a>>,
    parsed: Parsed<'a>,
}

#[derive(Clone)]
pub(crate) struct Entry<'a> {
    pub(crate) unit: Unit<'a>,
    pub(crate) raw: RawEntry<'a>,
}

struct Units<'a> {
    dwarf: gimli::Dwarf<Reader<'a>>,
    /// Where each unit begins in `.debug_info`, in ascending order.
    starts: Vec<usize>,
    /// The units that were parsed last, by their starts.
    recent: RefCell<VecDeque<(usize, Parsed<'a>)>>,
    /// The first few definitions of each class, by its name. They are sought only if one is needed.
    classes: OnceCell<HashMap<String, Vec<DebugInfoOffset>>>,
    meter: &'a Meter,
}

type Parsed<'a> = Rc<gimli::Unit<Reader<'a>>>;

/// Chains of origins, of qualifiers and of nested types may be cycles in a hostile file.
pub(crate) const CHAIN_LENGTH_MAX: usize = 8;
const CHILDREN_MAX: usize = 1024;
/// An attribute may take no bytes, so the meter does not see what a great many of them cost.
const ATTRIBUTES_MAX: usize = 64;
const RECENT_UNITS_MAX: usize = 4;
const SCOPES_MAX: usize = 64;
const CLASSES_MAX: usize = 1 << 16;
const DEFINITIONS_MAX: usize = 16;

/// Leaves out the units that are malformed, and stops when time is up.
pub(crate) fn for_each_unit<'a>(
    sections: &'a Sections<'_>,
    meter: &'a Meter,
    mut visit: impl FnMut(&Unit<'a>),
) {
    let section = |name| meter.reader(sections.named(name));
    let Ok(dwarf) = gimli::Dwarf::load(|id| Ok::<_, Infallible>(section(id.name())));
    let (mut headers, mut starts) = (dwarf.units(), Vec::new());
    while meter.renew()
        && let Ok(Some(header)) = headers.next()
    {
        starts.push(header.offset().0);
    }
    let all = Rc::new(Units {
        dwarf,
        starts,
        recent: RefCell::default(),
        classes: OnceCell::new(),
        meter,
    });
    let starts = all.starts.iter().take_while(|_| meter.renew());
    starts.filter_map(|&start| Unit::at(&all, start)).for_each(|unit| visit(&unit));
}

fn find_classes(all: &Rc<Units<'_>>) -> HashMap<String, Vec<DebugInfoOffset>> {
    let mut classes = HashMap::<_, Vec<_>>::new();
    for &start in all.starts.iter().take_while(|_| all.meter.renew()) {
        let Some(unit) = Unit::at(all, start) else { continue };
        let mut entries = unit.parsed.entries();
        while classes.len() < CLASSES_MAX
            && all.meter.renew()
            && let Ok(Some(entry)) = entries.next_dfs()
        {
            if is_class(entry)
                && !entry.has_attr(dw::DW_AT_declaration)
                && let Some(name) = unit.entry(entry).name()
            {
                let known = classes.entry(name).or_default();
                known.push(DebugInfoOffset(start + entry.offset().0));
                known.truncate(DEFINITIONS_MAX);
            }
        }
    }
    classes
}

impl<'a> Unit<'a> {
    pub(crate) fn raw(&self) -> gimli::UnitRef<'_, Reader<'a>> {
        self.parsed.unit_ref(&self.all.dwarf)
    }

    pub(crate) fn entry(&self, raw: &RawEntry<'a>) -> Entry<'a> {
        Entry { unit: self.clone(), raw: raw.clone() }
    }

    fn at(all: &Rc<Units<'a>>, start: usize) -> Option<Unit<'a>> {
        let mut recent = all.recent.borrow_mut();
        if let Some((_, parsed)) = recent.iter().find(|(known, _)| *known == start) {
            return Some(Unit { all: all.clone(), parsed: parsed.clone() });
        }
        let header = all.dwarf.unit_header(DebugInfoOffset(start)).ok()?;
        let parsed = Rc::new(all.dwarf.unit(header).ok()?);
        recent.push_front((start, parsed.clone()));
        recent.truncate(RECENT_UNITS_MAX);
        Some(Unit { all: all.clone(), parsed })
    }
}

impl<'a> Entry<'a> {
    pub(crate) fn tag(&self) -> DwTag {
        self.raw.tag()
    }

    pub(crate) fn number(&self, attribute: DwAt) -> Option<u64> {
        self.raw.attr(attribute)?.udata_value()
    }

    /// Only a signed form can give a negative number.
    pub(crate) fn signed_number(&self, attribute: DwAt) -> Option<i128> {
        let value = self.raw.attr(attribute)?;
        value.udata_value().map(i128::from).or(value.sdata_value().map(i128::from))
    }

    pub(crate) fn name(&self) -> Option<String> {
        let (origin, name) = self.inherited(dw::DW_AT_name)?;
        Some(printable(origin.unit.raw().attr_string(name).ok()?.slice()))
    }

    /// The file that was compiled. After link-time optimisation, only the entry's origin knows it.
    pub(crate) fn source_file(&self) -> Option<String> {
        Some(printable(self.inherited(dw::DW_AT_name)?.0.unit.parsed.name?.slice()))
    }

    /// The namespaces, classes and functions that declare the entry, such as `shop::Till`. This
    /// reads its unit from the start. `None` if that is malformed, or time is up.
    pub(crate) fn scope(&self, meter: &Meter) -> Option<String> {
        let Entry { unit, raw: declaration } = self.inherited(dw::DW_AT_name)?.0;
        let (mut entries, mut parents) = (unit.parsed.entries(), Vec::<(isize, UnitOffset)>::new());
        while meter.renew() {
            let entry = entries.next_dfs().ok()??;
            parents.truncate(parents.partition_point(|&(depth, _)| depth < entry.depth()));
            if entry.offset() == declaration.offset() {
                let name = |(_, offset)| unit.entry(&unit.parsed.entry(offset).ok()?).name();
                return Some(Vec::from_iter(parents.into_iter().filter_map(name)).join("::"));
            }
            if entry.depth() > 0 && parents.len() < SCOPES_MAX {
                parents.push((entry.depth(), entry.offset()));
            }
        }
        None
    }

    /// What a `using` declaration names.
    pub(crate) fn imported(&self) -> Option<Entry<'a>> {
        self.follow(self.raw.attr_value(dw::DW_AT_import)?)
    }

    /// Clang writes nothing of the `using` declarations in a class.
    pub(crate) fn has_all_declarations(&self) -> bool {
        let mut entries = self.unit.parsed.entries();
        let root = entries.next_dfs().ok().flatten();
        let producer = root.and_then(|it| it.attr_value(dw::DW_AT_producer));
        let producer = producer.and_then(|it| self.unit.raw().attr_string(it).ok());
        producer
            .is_some_and(|it| gimli::Reader::to_slice(&it).is_ok_and(|it| it.starts_with(b"GNU ")))
    }

    pub(crate) fn declared_type(&self) -> Option<Entry<'a>> {
        let (origin, reference) = self.inherited(dw::DW_AT_type)?;
        origin.follow(reference)
    }

    /// Looks through `typedef`, `const`, `_Atomic` and the like.
    pub(crate) fn plain_type(&self) -> Option<Entry<'a>> {
        let chain = std::iter::successors(self.declared_type(), Entry::declared_type);
        // The C++ library stacks its aliases deeply.
        let mut chain = chain.take(4 * CHAIN_LENGTH_MAX);
        chain.find(|kind| kind.tag() != dw::DW_TAG_typedef && !kind.is_qualifier())
    }

    /// Of a class that is only declared here, the definition if there is one. Compilers describe a class
    /// only in the unit that has its constructor or its table of methods.
    pub(crate) fn definition(self) -> Entry<'a> {
        let find = || {
            let all = &self.unit.all;
            let namesakes = all.classes.get_or_init(|| find_classes(all)).get(&self.name()?)?;
            let scope = self.scope(all.meter)?;
            let at = |&offset| self.follow(AttributeValue::DebugInfoRef(offset));
            namesakes.iter().filter_map(at).find(|it| it.scope(all.meter).as_ref() == Some(&scope))
        };
        let is_declared = is_class(&self.raw) && self.raw.has_attr(dw::DW_AT_declaration);
        is_declared.then(find).flatten().unwrap_or(self)
    }

    pub(crate) fn is_qualifier(&self) -> bool {
        matches!(
            self.tag(),
            dw::DW_TAG_const_type
                | dw::DW_TAG_volatile_type
                | dw::DW_TAG_restrict_type
                | dw::DW_TAG_atomic_type
        )
    }

    /// A structure's members, an array's dimensions or an enum's names. `None` if they are too many.
    pub(crate) fn children(&self) -> Option<Vec<Entry<'a>>> {
        let mut entries = self.unit.parsed.entries_at_offset(self.raw.offset()).ok()?;
        entries.next_dfs().ok()?;
        let mut found = Vec::new();
        // A class's methods have children of their own.
        for _ in 0..4 * CHILDREN_MAX {
            let Some(entry) = entries.next_dfs().ok()?.filter(|entry| entry.depth() > 0) else {
                return Some(found);
            };
            if !is_modest(entry) || found.len() == CHILDREN_MAX {
                return None;
            }
            if entry.depth() == 1 {
                found.push(self.unit.entry(entry));
            }
        }
        None
    }

    /// An attribute, and the entry that has it. An inlined function and its variables leave most
    /// attributes to their abstract origins, and a definition leaves them to its declaration.
    fn inherited(&self, attribute: DwAt) -> Option<(Entry<'a>, AttributeValue<Reader<'a>>)> {
        let mut entry = self.clone();
        for _ in 0..CHAIN_LENGTH_MAX {
            if let Some(value) = entry.raw.attr_value(attribute) {
                return Some((entry, value));
            }
            let links = [dw::DW_AT_abstract_origin, dw::DW_AT_specification];
            entry = entry.follow(links.into_iter().find_map(|link| entry.raw.attr_value(link))?)?;
        }
        None
    }

    fn follow(&self, reference: AttributeValue<Reader<'a>>) -> Option<Entry<'a>> {
        let (unit, offset) = match reference {
            AttributeValue::UnitRef(offset) => (self.unit.clone(), offset),
            AttributeValue::DebugInfoRef(DebugInfoOffset(offset)) => {
                let starts = &self.unit.all.starts;
                let &start = starts[..starts.partition_point(|&start| start <= offset)].last()?;
                (Unit::at(&self.unit.all, start)?, UnitOffset(offset - start))
            }
            _ => return None,
        };
        let raw = unit.parsed.entry(offset).ok().filter(is_modest)?;
        Some(Entry { unit, raw })
    }
}

pub(crate) fn is_class(entry: &RawEntry<'_>) -> bool {
    [dw::DW_TAG_structure_type, dw::DW_TAG_union_type, dw::DW_TAG_class_type].contains(&entry.tag())
}

fn is_modest(entry: &RawEntry<'_>) -> bool {
    entry.attrs().len() <= ATTRIBUTES_MAX
}
