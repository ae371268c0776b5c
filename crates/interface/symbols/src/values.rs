//! A variable's bytes as text, by the variable's type.

use gimli::constants as dw;

use crate::{
    entries::CHAIN_LENGTH_MAX,
    types::{Bits, Member, Part, is_pointer},
};

/// How to show some bytes of a variable. It outlives the debug information that it was made from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Format {
    /// From the start of whatever holds this part.
    offset: usize,
    size: usize,
    shape: Shape,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Shape {
    Integer(Bits),
    Character(Bits),
    /// An enum or a boolean. A number that has no name is shown as it is.
    Named(Bits, Vec<(i128, String)>),
    Float,
    Pointer,
    Array(Box<Format>),
    Structure(Vec<(String, Format)>),
    /// A type that is not understood.
    Bytes,
    /// A part that is too deep or too late to be shown, or whose place is unknown.
    Omitted,
}

/// Stands wherever something has been left out.
const ELLIPSIS: &str = "...";
const PARTS_MAX: usize = 256;
const VALUES_SHOWN_MAX: usize = 64;
const ELEMENTS_SHOWN_MAX: usize = 16;
const BYTES_SHOWN_MAX: usize = 64;

impl Format {
    pub(crate) fn of(part: &Part<'_>) -> Format {
        let mut parts_left = PARTS_MAX;
        Format::build(part, part.offset, 0, &mut parts_left)
    }

    /// For one byte that stands for one of two values, which are already text.
    pub(crate) fn of_flag(values: [String; 2]) -> Format {
        let bits = Bits { first: 0, count: 1, is_signed: false };
        Format { offset: 0, size: 1, shape: Shape::Named(bits, (0..).zip(values).collect()) }
    }

    pub(crate) fn show(&self, bytes: &[u8]) -> String {
        let mut values_left = VALUES_SHOWN_MAX;
        self.show_some(bytes, &mut values_left)
    }

    fn build(part: &Part<'_>, base: u64, depth: usize, parts_left: &mut usize) -> Format {
        let size = part.size().unwrap_or(0) as usize;
        let is_omitted = size == 0 || depth == CHAIN_LENGTH_MAX || *parts_left == 0;
        *parts_left = parts_left.saturating_sub(1);
        let mut inner = |inner: &Part<'_>| Format::build(inner, part.offset, depth + 1, parts_left);
        let shape = if is_omitted {
            Shape::Omitted
        } else if let Some(element) = part.element(0) {
            Shape::Array(Box::new(inner(&element)))
        } else if let Some(members) = part.members().filter(|members| !members.is_empty()) {
            let show = |member: &Member<'_>| {
                let is_shared = members.iter().filter(|it| it.name == member.name).count() > 1;
                let name = if is_shared { member.full_name() } else { member.name.clone() };
                let omitted = Format { offset: 0, size: 0, shape: Shape::Omitted };
                (name, if member.is_virtual() { omitted } else { inner(&member.part) })
            };
            Shape::Structure(members.iter().take(VALUES_SHOWN_MAX + 1).map(show).collect())
        } else {
            scalar(part, size)
        };
        Format { offset: (part.offset - base) as usize, size, shape }
    }

    fn show_some(&self, outer: &[u8], values_left: &mut usize) -> String {
        *values_left = values_left.saturating_sub(1);
        let Some(bytes) = outer.get(self.offset..).and_then(|rest| rest.get(..self.size)) else {
            return ELLIPSIS.into();
        };
        match &self.shape {
            Shape::Integer(bits) => integer(*bits, bytes),
            Shape::Character(bits) => match u8::try_from(bits.read(bytes)) {
                Ok(byte @ b' '..=b'~') => format!("{byte} '{}'", byte.escape_ascii()),
                _ => integer(*bits, bytes),
            },
            Shape::Named(bits, names) => {
                let named = names.iter().find(|(number, _)| *number == bits.read(bytes));
                named.map_or_else(|| integer(*bits, bytes), |(_, name)| name.clone())
            }
            Shape::Float => float(bytes),
            Shape::Pointer => format!("{:#x}", unsigned(bytes)),
            Shape::Array(element) if matches!(element.shape, Shape::Character(_)) => quoted(bytes),
            Shape::Array(element) => {
                let elements = bytes.chunks(element.size).enumerate();
                braced(elements.map(|(index, bytes)| {
                    let is_shown = index < ELEMENTS_SHOWN_MAX && *values_left > 0;
                    is_shown.then(|| element.show_some(bytes, values_left))
                }))
            }
            Shape::Structure(members) => braced(members.iter().map(|(name, member)| {
                let is_shown = *values_left > 0;
                is_shown.then(|| format!("{name} = {}", member.show_some(bytes, values_left)))
            })),
            Shape::Bytes => quoted(bytes),
            Shape::Omitted => ELLIPSIS.into(),
        }
    }
}

fn scalar(part: &Part<'_>, size: usize) -> Shape {
    if size > size_of::<u128>() {
        return Shape::Bytes;
    }
    let whole = Bits { first: 0, count: 8 * size as u32, is_signed: part.is_signed() };
    let bits = part.bits.unwrap_or(whole);
    match part.encoding() {
        _ if is_pointer(&part.kind) => Shape::Pointer,
        _ if part.kind.tag() == dw::DW_TAG_enumeration_type => {
            let names = part.kind.children().into_iter().flatten();
            let names =
                names.filter_map(|it| it.signed_number(dw::DW_AT_const_value).zip(it.name()));
            Shape::Named(bits, names.collect())
        }
        Some(dw::DW_ATE_boolean) => {
            Shape::Named(bits, vec![(0, "false".into()), (1, "true".into())])
        }
        Some(dw::DW_ATE_signed_char | dw::DW_ATE_unsigned_char) => Shape::Character(bits),
        Some(dw::DW_ATE_signed | dw::DW_ATE_unsigned | dw::DW_ATE_UTF) => Shape::Integer(bits),
        Some(dw::DW_ATE_float) => Shape::Float,
        _ => Shape::Bytes,
    }
}

/// The list ends with an ellipsis at the first `None`.
fn braced(items: impl Iterator<Item = Option<String>>) -> String {
    let mut shown = Vec::new();
    for item in items {
        let Some(item) = item else {
            shown.push(ELLIPSIS.into());
            break;
        };
        shown.push(item);
    }
    format!("{{{}}}", shown.join(", "))
}

fn quoted(bytes: &[u8]) -> String {
    let (shown, rest) = bytes.split_at(bytes.len().min(BYTES_SHOWN_MAX));
    format!("\"{}\"{}", shown.escape_ascii(), if rest.is_empty() { "" } else { ELLIPSIS })
}

fn integer(bits: Bits, bytes: &[u8]) -> String {
    let number = bits.read(bytes);
    if bits.is_signed { number.to_string() } else { (number as u128).to_string() }
}

fn unsigned(bytes: &[u8]) -> u128 {
    Bits { first: 0, count: u128::BITS, is_signed: false }.read(bytes) as u128
}

/// With the fewest digits that still tell the number from all others of its type.
fn float(bytes: &[u8]) -> String {
    match bytes.len() {
        4 => format!("{:?}", f32::from_bits(unsigned(bytes) as u32)),
        8 => format!("{:?}", f64::from_bits(unsigned(bytes) as u64)),
        16 => long_double(unsigned(bytes)),
        _ => quoted(bytes),
    }
}

/// RISC-V's `long double` is IEEE's binary128, which Rust lacks. So it is shown as the nearest
/// `double`, or in C's hexadecimal form if no `double` is near.
fn long_double(bits: u128) -> String {
    const FRACTION_BITS: u32 = 112;
    const EXPONENT_BIAS: i32 = 16383;
    const EXPONENT_MAX: i32 = 0x7fff;
    let sign = if bits >> 127 == 1 { "-" } else { "" };
    let exponent = (bits >> FRACTION_BITS) as i32 & EXPONENT_MAX;
    let fraction = bits & ((1 << FRACTION_BITS) - 1);
    let (unit, power) = (exponent.min(1), exponent.max(1) - EXPONENT_BIAS);
    let significand = f64::from(unit) + fraction as f64 / (1_u128 << FRACTION_BITS) as f64;
    let nearest = significand * 2_f64.powi(power);
    let is_exact = fraction.trailing_zeros() > FRACTION_BITS - f64::MANTISSA_DIGITS;
    match (exponent, fraction) {
        (0, 0) => format!("{sign}0.0"),
        (EXPONENT_MAX, 0) => format!("{sign}inf"),
        (EXPONENT_MAX, _) => "NaN".into(),
        _ if !nearest.is_normal() => format!("{sign}0x{unit}.{fraction:028x}p{power}"),
        _ if is_exact => format!("{sign}{nearest:?}"),
        _ => format!("about {sign}{nearest:?}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_double_is_never_rounded_silently() {
        let with_head = |head: u128, fraction: u128| long_double(head << 112 | fraction);
        assert_eq!(with_head(0x3fff, 1 << 60), "1.0000000000000002");
        assert_eq!(with_head(0x3fff, 1 << 58), "about 1.0");
        assert_eq!(with_head(0xfffe, 1), "-0x1.0000000000000000000000000001p16383");
        assert_eq!([with_head(0x8000, 0), with_head(0x7fff, 0)], ["-0.0", "inf"]);
    }
}
