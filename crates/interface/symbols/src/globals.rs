//! Where a global variable lies, or a part of one, by its name in C.

use contrail_machine::{Address, MEMORY_END, MEMORY_START};
use gimli::constants as dw;

use crate::{
    Symbols,
    entries::{Entry, Unit, for_each_unit},
    meter::Meter,
    sections::Sections,
    storage::Storage,
    types::{Bits, Member, Part, ReadWord},
    values::Format,
};

/// A global is not empty, and lies within memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Global {
    pub address: Address,
    pub size: u32,
    pub bits: Option<Bits>,
    /// `None` without debug information.
    pub type_name: Option<String>,
    format: Option<Format>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GlobalError {
    #[error("write a variable like total, shop.orders[3].price or main.c:total")]
    Malformed,
    #[error(
        "the guest's ELF file has been stripped, so nothing in it has a name; record a build that \
         keeps its symbols, or ask about an address with a query's `state`"
    )]
    Stripped,
    #[error(
        "the guest has no global or static variable {0}; the compiler may have removed it, and \
         locals and thread-locals cannot be asked about"
    )]
    Unknown(String),
    #[error("the guest has no debug information on {0}; ask about all of it, or build it with -g")]
    Untyped(String),
    #[error("several variables have that name; write one of: {}", .0.join(", "))]
    Ambiguous(Vec<String>),
    #[error("there is no field {0}; the fields there are: {fields}", fields = .1.join(", "))]
    NoField(String, Vec<String>),
    #[error("several base classes have that field; write one of: {}", .0.join(", "))]
    AmbiguousField(Vec<String>),
    #[error(
        "{0} is a field of a virtual base class, whose place is known only while its object exists"
    )]
    Virtual(String),
    #[error("there is no element {0}; the array has {1}")]
    NoElement(u64, u64),
    #[error(
        "only a structure has fields and only an array has elements; pointers are not followed"
    )]
    WrongKind,
    #[error(
        "the compiler has split the variable and kept only the fields that are used; ask about one"
    )]
    Split,
    #[error("the debug information does not say where that lies")]
    Unplaced,
}

/// A name such as `main.c:shop.orders[3]`.
struct Path<'t> {
    /// A file, a function, a class or a namespace.
    qualifier: Option<&'t str>,
    variable: &'t str,
    steps: Vec<Step<'t>>,
    read: ReadWord<'t>,
}

#[derive(Clone, Copy)]
enum Step<'t> {
    /// It may begin with base classes, as `Buyer::id` does.
    Field(&'t str),
    Element(u64),
}

/// A variable that has the wanted name.
struct Candidate {
    address: u64,
    file: String,
    /// The file and the line.
    place: String,
    /// Empty outside all functions, classes and namespaces.
    scope: String,
    global: Result<Global, GlobalError>,
}

/// Each is listed in the error.
const CANDIDATES_MAX: usize = 8;
const SOURCE_ENDINGS: [&str; 5] = [".c", ".cc", ".cpp", ".cxx", ".rs"];
const FIELDS_LISTED_MAX: usize = 40;

impl Global {
    /// A field of a virtual base class needs [`Global::find_in`].
    pub fn find(elf: &[u8], name: &str) -> Result<Global, GlobalError> {
        Global::find_in(elf, name, &|_| None)
    }

    /// In a running program.
    pub fn find_in(elf: &[u8], name: &str, read: ReadWord<'_>) -> Result<Global, GlobalError> {
        let path = Path::parse(name, read).ok_or(GlobalError::Malformed)?;
        let (sections, meter, mut found) = (Sections::of(elf), Meter::start(), Vec::new());
        for_each_unit(&sections, &meter, |unit| path.search(unit, &meter, &mut found));
        if found.len() <= 1 {
            return found.pop().map_or_else(|| path.in_symbol_table(elf), |only| only.global);
        }
        let full_name = |Candidate { file, place, scope, .. }: &Candidate| {
            let shares_file = found.iter().filter(|other| other.file == *file).count() > 1;
            let twins = found.iter().filter(|other| (&other.file, &other.scope) == (file, scope));
            let qualifier = match twins.count() {
                2.. => place,
                _ if shares_file && !scope.is_empty() => scope,
                _ => file,
            };
            format!("{qualifier}:{}", path.variable)
        };
        let names = Vec::from_iter(found.iter().map(full_name));
        let written = format!("{}:{}", path.qualifier.unwrap_or_default(), path.variable);
        let mut exact = found.into_iter().zip(&names).filter(|(_, name)| **name == written);
        match (exact.next(), exact.next()) {
            (Some((only, _)), None) => only.global,
            _ => Err(GlobalError::Ambiguous(names.clone())),
        }
    }

    /// The value that the global's `size` bytes hold, by its type. `None` without debug information.
    pub fn show(&self, bytes: &[u8]) -> Option<String> {
        Some(self.format.as_ref()?.show(bytes))
    }

    fn new(address: u64, size: u64) -> Result<Global, GlobalError> {
        let fits =
            address >= MEMORY_START.into() && address.saturating_add(size) <= MEMORY_END.into();
        match fits && size > 0 {
            true => Ok(Global {
                address: Address(address as u32),
                size: size as u32,
                bits: None,
                type_name: None,
                format: None,
            }),
            false => Err(GlobalError::Unplaced),
        }
    }
}

impl<'t> Path<'t> {
    fn parse(text: &'t str, read: ReadWord<'t>) -> Option<Path<'t>> {
        // The colons of `deal.Buyer::id` end no qualifier, but that of `main.c:total` does.
        let ends_qualifier = |&(at, _): &(usize, &str)| {
            let is_double = text[..at].ends_with(':') || text[at + 1..].starts_with(':');
            let is_file =
                SOURCE_ENDINGS.iter().any(|it| text[..at].trim_end_matches(':').ends_with(it));
            is_file || !(is_double && text[..at].contains(['.', '-']))
        };
        let (qualifier, rest) = match text.rmatch_indices(':').find(ends_qualifier) {
            Some((at, _)) => (Some(text[..at].trim_end_matches(':')), &text[at + 1..]),
            None => (None, text),
        };
        let name = |text: &'t str| {
            let end = text.find(|one: char| !one.is_alphanumeric() && one != '_');
            Some(text.split_at(end.unwrap_or(text.len()))).filter(|(name, _)| !name.is_empty())
        };
        let ((variable, mut rest), mut steps) = (name(rest)?, Vec::new());
        while !rest.is_empty() {
            if let Some(after) = rest.strip_prefix('.').or_else(|| rest.strip_prefix("->")) {
                rest = name(after)?.1;
                let (whole, _) = after.split_once(['.', '[', '-']).unwrap_or((after, ""));
                if let Some(last) = whole.rfind("::") {
                    rest = name(&after[last + 2..])?.1;
                }
                let field = &after[..after.len() - rest.len()];
                steps.push(Step::Field(field));
            } else {
                let index;
                (index, rest) = rest.strip_prefix('[')?.split_once(']')?;
                steps.push(Step::Element(index.parse().ok()?));
            }
        }
        Some(Path { qualifier, variable, steps, read })
    }

    fn search(&self, unit: &Unit<'_>, meter: &Meter, found: &mut Vec<Candidate>) {
        let mut entries = unit.raw().unit.entries();
        while found.len() < CANDIDATES_MAX
            && meter.renew()
            && let Ok(Some(entry)) = entries.next_dfs()
        {
            if entry.tag() == dw::DW_TAG_variable
                && let Some(candidate) = self.candidate(&unit.entry(entry), meter)
                && found.iter().all(|old| old.address != candidate.address)
            {
                found.push(candidate);
            }
        }
    }

    fn candidate(&self, variable: &Entry<'_>, meter: &Meter) -> Option<Candidate> {
        let storage = Storage::of(variable)?;
        variable.name().filter(|name| name == self.variable)?;
        let (file, scope) = (variable.source_file().unwrap_or_default(), variable.scope(meter)?);
        let place = format!("{file}:{}", variable.number(dw::DW_AT_decl_line).unwrap_or(0));
        let fits = |wanted: &str| {
            format!("::{scope}").ends_with(&format!("::{wanted}"))
                || !wanted.is_empty()
                    && [&file, &place].iter().any(|it| std::path::Path::new(it).ends_with(wanted))
        };
        self.qualifier.is_none_or(fits).then(|| Candidate {
            address: storage.first_address(),
            global: self.follow(variable, &storage),
            file,
            place,
            scope,
        })
    }

    fn follow(&self, variable: &Entry<'_>, storage: &Storage) -> Result<Global, GlobalError> {
        let whole = Part::of(variable, 0).ok_or(GlobalError::Unplaced)?;
        let offset_of = |member: &Member<'_>| member.offset_at(storage.first_address(), self.read);
        let part = self.steps.iter().try_fold(whole, |part, step| step.take(&part, offset_of))?;
        let (size, format) = (part.size().ok_or(GlobalError::Unplaced)?, Format::of(&part));
        let mut pieces = storage.0.iter();
        let holder = pieces.find_map(|piece| Some((piece, piece.place_of(part.offset, size)?)));
        let (piece, within) = holder.ok_or(GlobalError::Split)?;
        let (place, format) = match piece.flag_values {
            None => {
                let place = Global::new(piece.address.saturating_add(within), size)?;
                (Global { bits: part.bits, ..place }, format)
            }
            Some(values) => {
                let show =
                    |bytes: [u8; 8]| format.show(bytes.get(within as usize..).unwrap_or(&[]));
                let values = values.map(u64::to_le_bytes).map(show);
                (Global::new(piece.address, 1)?, Format::of_flag(values))
            }
        };
        Ok(Global { type_name: Some(part.type_name()), format: Some(format), ..place })
    }

    fn in_symbol_table(&self, elf: &[u8]) -> Result<Global, GlobalError> {
        let symbols = Symbols::read_lines(elf, std::iter::empty());
        let is_named =
            |symbol: &&_| symbols.variable_name(symbol).as_deref() == Some(self.variable);
        let named: Vec<_> = symbols.globals.iter().filter(is_named).take(2).collect();
        let name = self.variable.to_owned();
        match named[..] {
            _ if symbols.names.is_empty() => Err(GlobalError::Stripped),
            [_, ..] if self.qualifier.is_some() => {
                Err(GlobalError::Unknown(name + " in that file"))
            }
            [] => Err(GlobalError::Unknown(name)),
            [only] if self.steps.is_empty() => Global::new(only.address.into(), only.size.into()),
            _ => Err(GlobalError::Untyped(name)),
        }
    }
}

impl Step<'_> {
    fn take<'a>(
        self,
        part: &Part<'a>,
        offset_of: impl Fn(&Member<'_>) -> Option<u64>,
    ) -> Result<Part<'a>, GlobalError> {
        match (self, part.dimensions.first()) {
            (Step::Field(name), _) if part.is_structure() => {
                let own = part.kind.name().and_then(|class| name.strip_prefix(&(class + "::")));
                let members = part.members().ok_or(GlobalError::Unplaced)?;
                let member = field_among(&members, own.unwrap_or(name), &offset_of)?;
                let offset =
                    offset_of(member).filter(|&it| !member.is_virtual() || part.covers(it));
                let offset = offset.ok_or_else(|| GlobalError::Virtual(name.into()))?;
                Ok(Part { offset, ..member.part.clone() })
            }
            (Step::Element(_), Some(0)) => Err(GlobalError::Unplaced),
            (Step::Element(index), Some(&count)) if index >= count => {
                Err(GlobalError::NoElement(index, count))
            }
            (Step::Element(index), Some(_)) => part.element(index).ok_or(GlobalError::Unplaced),
            _ => Err(GlobalError::WrongKind),
        }
    }
}

/// Looks a field up as C++ does.
fn field_among<'m, 'a>(
    members: &'m [Member<'a>],
    written: &str,
    offset_of: impl Fn(&Member<'_>) -> Option<u64>,
) -> Result<&'m Member<'a>, GlobalError> {
    let is_meant = |member: &&Member<'_>| {
        let (mut words, mut bases) = (written.rsplit("::"), member.bases.iter().rev());
        member.full_name() == written
            || words.next() == Some(&member.name)
                && words.all(|word| bases.any(|(_, it)| it == word))
    };
    let meant = Vec::from_iter(members.iter().filter(is_meant));
    let is_redeclared = |member: &Member<'_>| member.name == written && member.is_redeclared;
    // All ways to a virtual base lead to the same fields.
    let class = |member: &Member<'_>| {
        member.bases.last().filter(|_| member.is_virtual()).map(|it| it.1.clone())
    };
    let is_hidden = |member: &Member<'_>| {
        // A declaration may bring a hidden field back, so both are offered.
        let may_yield = |it: &Member<'_>| it.name == written && it.may_be_redeclared;
        is_redeclared(member)
            || meant.iter().any(|it| !is_redeclared(it) && !may_yield(it) && it.hides(member))
    };
    let hidden_classes =
        Vec::from_iter(meant.iter().filter(|it| is_hidden(it)).filter_map(|it| class(it)));
    let visible = meant
        .iter()
        .filter(|it| !is_hidden(it) && class(it).is_none_or(|it| !hidden_classes.contains(&it)));
    match &Vec::from_iter(visible)[..] {
        [] => {
            let names = members.iter().take(FIELDS_LISTED_MAX).map(Member::full_name);
            Err(GlobalError::NoField(written.into(), names.collect()))
        }
        [first, others @ ..]
            if others.iter().all(|it| it.is_virtual() && offset_of(it) == offset_of(first)) =>
        {
            Ok(first)
        }
        several => {
            let names = several.iter().take(FIELDS_LISTED_MAX).map(|member| member.full_name());
            Err(GlobalError::AmbiguousField(names.collect()))
        }
    }
}
