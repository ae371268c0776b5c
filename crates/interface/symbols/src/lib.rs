//! What the guest's ELF file calls things.
//!
//! The file is not trusted. Whatever in it is malformed merely goes without a name, and names are
//! cut short and stripped of all that could steer a terminal or reorder a line.

mod assembly;
mod dwarf;
mod entries;
mod frames;
mod globals;
mod meter;
mod script;
mod sections;
mod sources;
mod stack;
mod storage;
mod types;
mod values;

use std::{collections::BTreeMap, ops::Range};

use contrail_api::Code;
use contrail_machine::{Address, Program};
use object::{
    LittleEndian,
    elf::{STT_FUNC, STT_OBJECT, Sym32},
};

use crate::sections::Sections;
pub use crate::{
    assembly::{REGISTER_NAMES, assembly},
    globals::{Global, GlobalError},
    script::script_stack,
    stack::call_stack,
    types::Bits,
};

#[derive(Debug)]
pub struct Symbols<'a> {
    /// Each in ascending order of address.
    functions: Vec<Symbol>,
    globals: Vec<Symbol>,
    sites: Sites,
    statics: Statics,
    /// The symbols' names, each ending in a zero.
    names: &'a [u8],
}

#[derive(Debug)]
struct Symbol {
    address: u32,
    size: u32,
    name_offset: u32,
}

/// By address.
type Sites = BTreeMap<u64, Site>;

/// By address, what debug information calls a global, and how far into that global the address is.
/// A symbol's own name may be mangled, or stand for one piece.
type Statics = BTreeMap<u64, (String, u64)>;

/// What is known at one instruction, before it runs.
#[derive(Debug, Default)]
struct Site {
    /// Finding variables takes far longer than finding the function and the line.
    wants_variables: bool,
    access: Option<Access>,
    /// The latest start of a function that claims it.
    function_start: u64,
    code: Code,
    /// The calls by which its function was inlined, from the outermost in.
    inlined_into: Vec<Code>,
    registers: BTreeMap<u16, String>,
    accessed: Option<String>,
}

/// A load or a store of `width` bytes, at `offset` from the register `base`.
#[derive(Clone, Copy, Debug)]
struct Access {
    base: u16,
    offset: i64,
    width: u64,
}

const LONGEST_NAME: usize = 200;

impl<'a> Symbols<'a> {
    /// Debug information is read only for the instructions that are `wanted`.
    pub fn read(
        elf: &'a [u8],
        program: &Program,
        wanted: impl Iterator<Item = Address>,
    ) -> Symbols<'a> {
        let site = |pc: Address| {
            let access = program.instruction_at(pc).map(|one| Access {
                base: one.rs1.index() as u16,
                offset: i64::from(one.immediate as i32),
                width: (one.op.load_width() + one.op.store_width()).into(),
            });
            let access = access.filter(|access| access.width > 0);
            (u64::from(pc.0), Site { wants_variables: true, access, ..Site::default() })
        };
        Symbols::of_sites(elf, wanted.map(site).collect())
    }

    /// The same without local variables, which is quick even for thousands of instructions.
    pub fn read_lines(elf: &'a [u8], wanted: impl Iterator<Item = Address>) -> Symbols<'a> {
        Symbols::of_sites(elf, wanted.map(|pc| (pc.0.into(), Site::default())).collect())
    }

    fn of_sites(elf: &'a [u8], mut sites: Sites) -> Symbols<'a> {
        let sections = Sections::of(elf);
        let statics = dwarf::read(&sections, &mut sites);
        let codes = sites
            .values_mut()
            .flat_map(|site| site.inlined_into.iter_mut().chain([&mut site.code]));
        sources::add_text(&sections, codes);
        let (table, names) = sections.symbols();
        let [functions, globals] = [STT_FUNC, STT_OBJECT].map(|kind| {
            let all = table.iter().filter(|one| one.st_type() == kind).map(Symbol::from);
            // Such as `.L.str`, or `.L_MergedGlobals`, which covers variables that have symbols too.
            let is_label = |symbol: &Symbol| names.get(symbol.name_offset as usize) == Some(&b'.');
            let mut symbols =
                Vec::from_iter(all.filter(|symbol| symbol.size > 0 && !is_label(symbol)));
            symbols.sort_by_key(|symbol| symbol.address);
            symbols
        });
        Symbols { functions, globals, sites, statics, names }
    }

    pub fn code(&self, pc: Address) -> Code {
        let code = self.site(pc).map(|site| site.code.clone()).unwrap_or_default();
        Code { function: code.function.or_else(|| self.function(pc)), ..code }
    }

    /// The calls by which the instruction's function was inlined, from the innermost out.
    pub fn inlined_into(&self, pc: Address) -> Vec<Code> {
        self.site(pc).iter().flat_map(|site| site.inlined_into.iter().rev()).cloned().collect()
    }

    /// By the table of symbols alone, which knows nothing of inlining.
    pub fn function(&self, pc: Address) -> Option<String> {
        // A specialised copy has a suffix, as in `parse.constprop.0`.
        Some(self.name_of(find(&self.functions, pc)?)?.split('.').next()?.into())
    }

    pub fn global(&self, address: Address) -> Option<String> {
        let symbol = find(&self.globals, address)?;
        let (name, start) = match self.statics.get(&symbol.address.into()) {
            Some(described) => described.clone(),
            None => (self.variable_name(symbol)?, 0),
        };
        let offset = start.saturating_add((address.0 - symbol.address).into());
        Some(if offset == 0 { name } else { format!("{name}+{offset}") })
    }

    pub fn in_register(&self, pc: Address, register: usize) -> Option<String> {
        self.site(pc)?.registers.get(&(register as u16)).cloned()
    }

    /// The local variable that a load or a store reaches, or what it reaches through one.
    pub fn accessed_by(&self, pc: Address) -> Option<String> {
        self.site(pc)?.accessed.clone()
    }

    fn site(&self, pc: Address) -> Option<&Site> {
        self.sites.get(&pc.0.into())
    }

    /// GCC calls a static local `total.0`, and clang `function.total`. Link-time optimisation adds
    /// further suffixes.
    fn variable_name(&self, symbol: &Symbol) -> Option<String> {
        let name = self.name_of(symbol)?;
        let is_suffix = |word: &str| {
            ["lto_priv", "llvm", "__uniq"].contains(&word) || word.starts_with(char::is_numeric)
        };
        Some(match Vec::from_iter(name.split('.').take_while(|word| !is_suffix(word)))[..] {
            // What the compiler made up, such as `__func__.main`, keeps its whole name.
            [function, variable] if !function.ends_with("__") => variable.into(),
            ref words => words.join("."),
        })
    }

    fn name_of(&self, symbol: &Symbol) -> Option<String> {
        let name = self.names.get(symbol.name_offset as usize..)?;
        let len = name.iter().take(LONGEST_NAME).take_while(|&&byte| byte != 0).count();
        Some(printable(&name[..len]))
    }
}

impl Access {
    /// The bytes that it reaches of a variable in which it begins at `start`.
    fn bytes_from(self, start: i64) -> Option<Range<u64>> {
        u64::try_from(start).ok().map(|start| start..start + self.width)
    }
}

fn find(symbols: &[Symbol], Address(address): Address) -> Option<&Symbol> {
    let symbol = symbols[..symbols.partition_point(|one| one.address <= address)].last();
    symbol.filter(|symbol| address - symbol.address < symbol.size)
}

impl From<&Sym32<LittleEndian>> for Symbol {
    fn from(entry: &Sym32<LittleEndian>) -> Symbol {
        let [address, size, name_offset] =
            [entry.st_value, entry.st_size, entry.st_name].map(|field| field.get(LittleEndian));
        Symbol { address, size, name_offset }
    }
}

fn printable(name: &[u8]) -> String {
    let text = String::from_utf8_lossy(&name[..name.len().min(LONGEST_NAME)]);
    text.replace(|one: char| !matches!(one, ' '..='~') && !one.is_alphanumeric(), "?")
}

#[cfg(test)]
mod tests;
