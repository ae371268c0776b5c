//! The parts of a variable by its type: where each lies, and what it is called.

use std::{ops::Range, rc::Rc};

use contrail_machine::Address;
use gimli::{AttributeValue, Operation, UnitOffset, constants as dw};

use crate::entries::{CHAIN_LENGTH_MAX, Entry, is_class};

/// A variable, or a member or an element of one.
#[derive(Clone)]
pub(crate) struct Part<'a> {
    /// From the start of the variable.
    pub(crate) offset: u64,
    /// The type without its aliases. For an array, that of its elements.
    pub(crate) kind: Entry<'a>,
    /// The same type as the source wrote it.
    pub(crate) declared: Entry<'a>,
    /// Empty unless this is an array. The outermost comes first, and an unknown one is 0.
    pub(crate) dimensions: Vec<u64>,
    pub(crate) bits: Option<Bits>,
}

#[derive(Clone)]
pub(crate) struct Member<'a> {
    pub(crate) name: String,
    /// The base classes through which it is inherited, the outermost first.
    /// Each has its number within the whole, since classes of two namespaces may share a name.
    pub(crate) bases: Vec<(usize, String)>,
    /// A static member or a `using` declaration on that way gives its name another meaning.
    pub(crate) is_redeclared: bool,
    /// It is inherited by a class whose `using` declarations are unknown.
    pub(crate) may_be_redeclared: bool,
    /// The virtual bases on that way. The part's offset lacks their displacements.
    pub(crate) virtual_bases: Vec<VirtualBase>,
    pub(crate) part: Part<'a>,
}

/// Only the running program knows how far such a base lies from the class that has it.
#[derive(Clone, Copy)]
pub(crate) struct VirtualBase {
    /// Of that class, which begins with the address of its table. It lacks the earlier displacements.
    holder_offset: u64,
    /// How far before that address the table has the displacement.
    slot: Option<u64>,
}

/// A structure whose members count as those of another.
#[derive(Clone)]
struct Holder<'a> {
    way: Member<'a>,
    /// The static members and `using` declarations of the classes on that way, the outermost first: each
    /// name, and the entry that it means.
    declarations: Vec<(String, UnitOffset)>,
}

/// Gives the word at an address of the running program.
pub(crate) type ReadWord<'a> = &'a dyn Fn(Address) -> Option<u32>;

/// A bit field within its bytes: from 1 to 64 bits, of which the lowest is in the first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bits {
    pub first: u32,
    pub count: u32,
    pub is_signed: bool,
}

/// How many anonymous members and base classes one type may hold, at any depth.
const ANONYMOUS_MEMBERS_MAX: usize = 64;
const DECLARATIONS_MAX: usize = 64;
const POINTER_BYTES: u64 = 4;

/// What lies in these `bytes` of what a variable points to, such as `road->seconds`.
pub(crate) fn through(variable: &Entry<'_>, name: &str, bytes: Range<u64>) -> Option<String> {
    let pointer = variable.plain_type().filter(is_pointer)?;
    match member_names(&pointer, bytes)? {
        path if path.is_empty() => Some(format!("*{name}")),
        path => Some(format!("{name}->{}", path.join("."))),
    }
}

/// What lies in these `bytes` of a variable, such as `request.length`.
pub(crate) fn within(variable: &Entry<'_>, name: &str, bytes: Range<u64>) -> Option<String> {
    Some([vec![name.to_owned()], member_names(variable, bytes)?].concat().join("."))
}

/// The nested members that hold `bytes` of the type of `entry`, or `None` if they may be past its end.
fn member_names(entry: &Entry<'_>, bytes: Range<u64>) -> Option<Vec<String>> {
    let Some(mut part) = Part::of(entry, 0) else { return (bytes.start == 0).then(Vec::new) };
    if !part.covers(bytes.start) {
        return None;
    }
    let mut path = Vec::new();
    while path.len() < CHAIN_LENGTH_MAX
        && let Some(member) = part.only_member_in(bytes.clone())
    {
        path.push(member.name);
        part = member.part;
    }
    Some(path)
}

pub(crate) fn is_pointer(kind: &Entry<'_>) -> bool {
    matches!(
        kind.tag(),
        dw::DW_TAG_pointer_type | dw::DW_TAG_reference_type | dw::DW_TAG_rvalue_reference_type
    )
}

fn is_static(entry: &Entry<'_>) -> bool {
    matches!(entry.tag(), dw::DW_TAG_member | dw::DW_TAG_variable)
        && entry.raw.has_attr(dw::DW_AT_declaration)
}

fn is_virtual_base(entry: &Entry<'_>) -> bool {
    entry.tag() == dw::DW_TAG_inheritance && entry.raw.has_attr(dw::DW_AT_virtuality)
}

impl VirtualBase {
    /// Its location is an expression whose one constant is the slot.
    fn of(entry: &Entry<'_>, holder_offset: u64) -> Option<VirtualBase> {
        let slot = || {
            let location = entry.raw.attr_value(dw::DW_AT_data_member_location)?.exprloc_value()?;
            let mut operations = location.operations(entry.unit.raw().encoding());
            loop {
                if let Operation::UnsignedConstant { value } = operations.next().ok()?? {
                    return Some(value);
                }
            }
        };
        is_virtual_base(entry).then(|| VirtualBase { holder_offset, slot: slot() })
    }
}

impl Member<'_> {
    /// Such as `Buyer::id`.
    pub(crate) fn full_name(&self) -> String {
        self.bases.iter().rfold(self.name.clone(), |name, (_, base)| format!("{base}::{name}"))
    }

    pub(crate) fn is_virtual(&self) -> bool {
        !self.virtual_bases.is_empty()
    }

    /// Its true offset, in a variable that lies at `address`.
    pub(crate) fn offset_at(&self, address: u64, read: ReadWord<'_>) -> Option<u64> {
        let (read, mut displacement) = (|at: u64| read(Address(at.try_into().ok()?)), 0);
        for &VirtualBase { holder_offset, slot } in &self.virtual_bases {
            let table =
                read(address.checked_add(holder_offset)?.checked_add_signed(displacement)?)?;
            displacement += i64::from(read(u64::from(table).checked_sub(slot?)?)?.cast_signed());
        }
        self.part.offset.checked_add_signed(displacement)
    }

    /// A class's own member hides those of its bases that have the same name.
    pub(crate) fn hides(&self, other: &Member<'_>) -> bool {
        self.name == other.name
            && self.bases.len() < other.bases.len()
            && other.bases.starts_with(&self.bases)
    }
}

impl<'a> Part<'a> {
    /// All of a variable or a member, or of what a pointer type points to.
    pub(crate) fn of(entry: &Entry<'a>, offset: u64) -> Option<Part<'a>> {
        let (mut typed, mut dimensions) = (entry.clone(), Vec::new());
        for _ in 0..CHAIN_LENGTH_MAX {
            let kind = typed.plain_type()?.definition();
            if kind.tag() != dw::DW_TAG_array_type {
                let declared = typed.declared_type()?;
                return Some(Part { offset, kind, declared, dimensions, bits: None });
            }
            for dimension in kind.children().filter(|all| all.len() <= CHAIN_LENGTH_MAX)? {
                let from_bound = || dimension.number(dw::DW_AT_upper_bound)?.checked_add(1);
                dimensions.push(dimension.number(dw::DW_AT_count).or_else(from_bound).unwrap_or(0));
            }
            typed = kind;
        }
        None
    }

    /// `None` if the size is unknown or 0.
    pub(crate) fn size(&self) -> Option<u64> {
        if let Some(Bits { first, count, .. }) = self.bits {
            return Some((first + count).div_ceil(8).into());
        }
        let stated = self.kind.number(dw::DW_AT_byte_size);
        let each = stated.or(is_pointer(&self.kind).then_some(POINTER_BYTES))?;
        let size = self.dimensions.iter().try_fold(each, |size, &count| size.checked_mul(count));
        size.filter(|&size| size > 0)
    }

    pub(crate) fn is_structure(&self) -> bool {
        self.dimensions.is_empty() && is_class(&self.kind.raw)
    }

    /// How a number's bits are read. An enum may leave that to its underlying type.
    pub(crate) fn encoding(&self) -> Option<gimli::DwAte> {
        let of = |kind: &Entry<'_>| match kind.raw.attr_value(dw::DW_AT_encoding)? {
            AttributeValue::Encoding(encoding) => Some(encoding),
            _ => None,
        };
        let is_enum = self.kind.tag() == dw::DW_TAG_enumeration_type;
        of(&self.kind).or_else(|| of(&self.kind.plain_type().filter(|_| is_enum)?))
    }

    pub(crate) fn is_signed(&self) -> bool {
        matches!(self.encoding(), Some(dw::DW_ATE_signed | dw::DW_ATE_signed_char))
    }

    /// Those of anonymous members and of base classes count as the structure's own. `None` if this
    /// is no structure, or its members are too many.
    pub(crate) fn members(&self) -> Option<Vec<Member<'a>>> {
        // The entries still to look at, the next one last, each with the structure that has it.
        let children_of = |mut holder: Holder<'a>| {
            let Holder { way: Member { part, .. }, declarations } = &mut holder;
            let children = part.is_structure().then(|| part.kind.children())??;
            let meant = children
                .iter()
                .filter_map(|it| if is_static(it) { Some(it.clone()) } else { it.imported() });
            declarations.extend(meant.filter_map(|it| Some((it.name()?, it.raw.offset()))));
            declarations.truncate(DECLARATIONS_MAX);
            let holder = Rc::new(holder);
            Some(Vec::from_iter(children.into_iter().rev().map(|child| (holder.clone(), child))))
        };
        let (name, bases, is_redeclared, may_be_redeclared, virtual_bases, declarations) =
            Default::default();
        let way = Member {
            name,
            bases,
            is_redeclared,
            may_be_redeclared,
            virtual_bases,
            part: self.clone(),
        };
        let mut pending = children_of(Holder { way, declarations })?;
        let (mut members, mut anonymous) = (Vec::new(), 0);
        while let Some((holder, entry)) = pending.pop() {
            let Holder { way, declarations } = &*holder;
            let Some(part) = Part::of_member(&entry, way.part.offset) else { continue };
            let mut member = Member { part, ..way.clone() };
            member.virtual_bases.extend(VirtualBase::of(&entry, way.part.offset));
            match entry.name() {
                Some(name) => {
                    let declared = declarations.iter().find(|(known, _)| *known == name);
                    let is_redeclared = declared.is_some_and(|&(_, it)| it != entry.raw.offset());
                    members.push(Member { name, is_redeclared, ..member });
                }
                None if !member.part.is_structure() => {}
                None if anonymous == ANONYMOUS_MEMBERS_MAX => return None,
                None => {
                    anonymous += 1;
                    if entry.tag() == dw::DW_TAG_inheritance {
                        member.may_be_redeclared |= !entry.has_all_declarations();
                        member.bases.push((anonymous, member.part.kind.name().unwrap_or_default()));
                    }
                    pending.extend(children_of(Holder {
                        way: member,
                        declarations: declarations.clone(),
                    })?);
                }
            }
        }
        Some(members)
    }

    /// `None` unless this is an array whose elements have a known size.
    pub(crate) fn element(&self, index: u64) -> Option<Part<'a>> {
        let first = Part { dimensions: self.dimensions.get(1..)?.into(), ..self.clone() };
        let offset = first.size()?.checked_mul(index)?.checked_add(self.offset)?;
        Some(Part { offset, ..first })
    }

    /// Such as `struct order *[4]`, without qualifiers.
    pub(crate) fn type_name(&self) -> String {
        let chain = std::iter::successors(Some(self.declared.clone()), Entry::declared_type);
        let (mut name, mut stars) = ("void".to_owned(), String::new());
        for kind in chain.take(CHAIN_LENGTH_MAX).filter(|kind| !kind.is_qualifier()) {
            let keyword = match kind.tag() {
                _ if is_pointer(&kind) && kind.name().is_none() => {
                    stars.push('*');
                    continue;
                }
                dw::DW_TAG_structure_type => "struct",
                dw::DW_TAG_union_type => "union",
                dw::DW_TAG_class_type => "class",
                dw::DW_TAG_enumeration_type => "enum",
                dw::DW_TAG_subroutine_type => "function",
                dw::DW_TAG_array_type => "array",
                _ => "",
            };
            name = format!("{keyword} {}", kind.name().unwrap_or_default());
            break;
        }
        let name = format!("{} {stars}", name.trim()).trim_end().to_owned();
        self.dimensions.iter().fold(name, |name, count| format!("{name}[{count}]"))
    }

    /// The member that a load or a store of `bytes` must mean. `None` where it can mean several, as
    /// in a union or among bit fields.
    fn only_member_in(&self, bytes: Range<u64>) -> Option<Member<'a>> {
        let has_all = |part: &Part<'_>| bytes.clone().all(|byte| part.covers(byte));
        let has_bits =
            |part: &Part<'_>| part.bits.is_some() && bytes.clone().any(|it| part.covers(it));
        let mut members = self.members()?;
        members.retain(|it| !it.is_virtual() && (has_all(&it.part) || has_bits(&it.part)));
        members.pop().filter(|last| members.is_empty() && has_all(&last.part))
    }

    /// A part whose size is unknown has only its first byte for certain.
    pub(crate) fn covers(&self, offset: u64) -> bool {
        offset.checked_sub(self.offset).is_some_and(|within| within < self.size().unwrap_or(1))
    }

    /// `None` unless `entry` is a member or a base class.
    fn of_member(entry: &Entry<'a>, base: u64) -> Option<Part<'a>> {
        if is_static(entry) || !matches!(entry.tag(), dw::DW_TAG_member | dw::DW_TAG_inheritance) {
            return None;
        }
        let offset = match entry.raw.attr_value(dw::DW_AT_data_member_location) {
            None => 0,
            Some(_) if is_virtual_base(entry) => 0,
            Some(AttributeValue::Exprloc(sum)) => {
                match sum.operations(entry.unit.raw().encoding()).next() {
                    Ok(Some(Operation::PlusConstant { value })) => value,
                    _ => return None,
                }
            }
            Some(constant) => constant.udata_value()?,
        };
        let part = Part::of(entry, base.checked_add(offset)?)?;
        match entry.number(dw::DW_AT_bit_size) {
            Some(count) => part.bit_field(entry, count),
            None => Some(part),
        }
    }

    /// The `count` bits that `member` has, of the word that begins here.
    fn bit_field(self, member: &Entry<'a>, count: u64) -> Option<Part<'a>> {
        let first = match member.signed_number(dw::DW_AT_bit_offset) {
            // Before DWARF 5, compilers counted from the word's highest bit, and below 0 if packed.
            Some(above) => {
                let bytes = member.number(dw::DW_AT_byte_size).or(self.size())?;
                bytes.checked_mul(8)?.checked_sub_signed(above as i64)?.checked_sub(count)?
            }
            None => member.number(dw::DW_AT_data_bit_offset).unwrap_or(0),
        };
        let is_signed = self.is_signed();
        let bits = Some(Bits { first: (first % 8) as u32, count: count as u32, is_signed });
        let offset = self.offset.checked_add(first / 8)?;
        (1..=64).contains(&count).then_some(Part { offset, bits, ..self })
    }
}

impl Bits {
    /// The number that these bits of `bytes` hold.
    pub fn read(self, bytes: &[u8]) -> i128 {
        let all = bytes.iter().rfold(0, |all, &byte| all << 8 | u128::from(byte));
        let unused = u128::BITS - self.count;
        let at_top = all >> self.first << unused;
        if self.is_signed { at_top as i128 >> unused } else { (at_top >> unused) as i128 }
    }
}
