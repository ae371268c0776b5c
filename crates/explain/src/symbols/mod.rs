//! What the guest's ELF file calls things.
//!
//! The file is not trusted. Whatever in it is malformed merely goes without a name, and names are
//! cut short and stripped of control characters before they reach a terminal.

mod dwarf;
mod types;

use std::collections::BTreeMap;

use contrail_api::Code;
use contrail_machine::{Address, Instruction};
use object::{LittleEndian, Object, ObjectSymbol, SymbolKind, read::elf::ElfFile32};

use crate::rules::{load_width, store_width};

pub(crate) struct Symbols<'a> {
    /// Each in ascending order of address.
    functions: Vec<Symbol>,
    globals: Vec<Symbol>,
    sites: Sites,
    file: Option<ElfFile32<'a, LittleEndian>>,
}

struct Symbol {
    address: u64,
    size: u64,
    index: object::SymbolIndex,
}

/// By address.
type Sites = BTreeMap<u64, Site>;

/// What is known at one instruction, before it runs.
#[derive(Default)]
struct Site {
    /// The base register and the offset, if it loads or stores.
    access: Option<(u16, i64)>,
    code: Code,
    registers: BTreeMap<u16, String>,
    accessed: Option<String>,
}

const LONGEST_NAME: usize = 200;

impl<'a> Symbols<'a> {
    /// Debug information is read only for the instructions that are `wanted`.
    pub(crate) fn read<'b>(
        elf: &'a [u8],
        wanted: impl Iterator<Item = (Address, Option<&'b Instruction>)>,
    ) -> Symbols<'a> {
        let site = |(pc, instruction): (Address, Option<&Instruction>)| {
            let access = (instruction.filter(|one| load_width(one.op) + store_width(one.op) > 0))
                .map(|one| (one.rs1.index() as u16, i64::from(one.immediate as i32)));
            (u64::from(pc.0), Site { access, ..Site::default() })
        };
        let (mut sites, file) = (wanted.map(site).collect(), ElfFile32::parse(elf).ok());
        if let Some(file) = &file {
            dwarf::read(file, &mut sites);
        }
        let [functions, globals] = [SymbolKind::Text, SymbolKind::Data].map(|kind| {
            let all = file.iter().flat_map(|file| file.symbols());
            let mut symbols: Vec<Symbol> = (all.filter(|one| one.kind() == kind && one.size() > 0))
                .map(|one| Symbol { address: one.address(), size: one.size(), index: one.index() })
                .collect();
            symbols.sort_by_key(|symbol| symbol.address);
            symbols
        });
        Symbols { functions, globals, sites, file }
    }

    pub(crate) fn code(&self, pc: Address) -> Code {
        let code = self.site(pc).map(|site| site.code.clone()).unwrap_or_default();
        Code { function: code.function.or_else(|| self.function(pc)), ..code }
    }

    /// By the table of symbols alone, which knows nothing of inlining.
    pub(crate) fn function(&self, pc: Address) -> Option<String> {
        self.find(&self.functions, pc).map(|(name, _)| name)
    }

    pub(crate) fn global(&self, address: Address) -> Option<String> {
        let (name, offset) = self.find(&self.globals, address)?;
        Some(if offset == 0 { name } else { format!("{name}+{offset}") })
    }

    pub(crate) fn in_register(&self, pc: Address, register: usize) -> Option<String> {
        self.site(pc)?.registers.get(&(register as u16)).cloned()
    }

    /// The local variable that a load or a store reaches, or what it reaches through one.
    pub(crate) fn accessed_by(&self, pc: Address) -> Option<String> {
        self.site(pc)?.accessed.clone()
    }

    fn site(&self, pc: Address) -> Option<&Site> {
        self.sites.get(&pc.0.into())
    }

    fn find(&self, symbols: &[Symbol], address: Address) -> Option<(String, u64)> {
        let address = u64::from(address.0);
        let symbol = symbols[..symbols.partition_point(|one| one.address <= address)].last()?;
        let offset = Some(address - symbol.address).filter(|&offset| offset < symbol.size)?;
        let name = self.file.as_ref()?.symbol_by_index(symbol.index).ok()?.name_bytes().ok()?;
        // GCC adds suffixes to the names of static locals and of specialised functions.
        Some((printable(name.split(|&byte| byte == b'.').next()?), offset))
    }
}

fn printable(name: &[u8]) -> String {
    let text = String::from_utf8_lossy(&name[..name.len().min(LONGEST_NAME)]);
    text.replace(char::is_control, "?")
}

#[cfg(test)]
mod tests {
    use object::ObjectSection;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// All that is said of some instructions throughout the program.
    fn names(elf: &[u8], program: &contrail_machine::Program) -> Vec<String> {
        let (start, code) = program.code().next().unwrap();
        let wanted = || (start.0..).step_by(4).map(Address).zip(code.iter().map(Some)).step_by(13);
        let symbols = Symbols::read(elf, wanted());
        let of = |(pc, _)| {
            let Code { function, file, .. } = symbols.code(pc);
            [function, file, symbols.in_register(pc, 10), symbols.accessed_by(pc)]
        };
        wanted().flat_map(of).flatten().collect()
    }

    #[test]
    fn damaged_debug_information_costs_only_names() {
        let elf = contrail_workload::Guest::Routing.elf();
        let (program, file) = (
            contrail_machine::Program::load(elf).unwrap(),
            ElfFile32::<LittleEndian>::parse(elf).unwrap(),
        );
        assert!(names(elf, &program).iter().any(|name| name.contains("->")));
        let sections: Vec<_> = file.sections().filter_map(|section| section.file_range()).collect();
        for seed in 0..300 {
            let (mut damaged, mut random) = (elf.to_vec(), StdRng::seed_from_u64(seed));
            for &(start, len) in sections.iter().filter(|section| section.1 > 0) {
                for _ in 0..random.random_range(0..40) {
                    let byte = [0, 0x1B, 0xFF, random.random()][random.random_range(0..4)];
                    damaged[random.random_range(start..start + len) as usize] = byte;
                }
            }
            assert!(!names(&damaged, &program).concat().contains(char::is_control), "seed {seed}");
        }
    }
}
