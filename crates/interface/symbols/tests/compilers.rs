//! One guest gets the same names and values from GCC and clang, however they optimise and pack it.

use std::{collections::BTreeSet, path::Path, process::Command};

use contrail_machine::{Address, Program};
use contrail_symbols::{Global, GlobalError, Symbols};
use object::{Object, ObjectSection, ObjectSymbol};

/// A name, its type, and its value before the guest runs.
const VARIABLES: &[(&str, &str, &str)] = &[
    ("rate", "rate_t", "1.08"),
    ("tenth", "float", "0.1"),
    ("extremes", "double[3]", "{1e300, -0.0, 5e-324}"),
    ("precise", "long double", "-2.5"),
    ("balance", "int", "-5"),
    ("everything", "unsigned int", "4294967295"),
    ("debt", "money_t", "-9000000000"),
    ("is_open", "_Bool", "true"),
    ("grade", "char", "65 'A'"),
    ("step", "signed char", "-2"),
    ("motto", "char[3]", r#""hi\x00""#),
    ("colours", "enum colour[4]", "{GREEN, UNSET, RED, 7}"),
    ("masks", "enum mask[2]", "{HIGH, TOP}"),
    ("nowhere", "int *", "0x1234"),
    ("grid", "int[2][3]", "{{1, 2, 3}, {4, 5, -6}}"),
    ("grid[1][2]", "int", "-6"),
    ("many", "int[1000]", "{9, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ...}"),
    ("visits", "int", "-3"),
    (
        "last_order",
        "struct order",
        "{id = 7, price = 1.5, cents = -250, low = -250, high = -1, level = -2, is_paid = true}",
    ),
    ("last_order.price", "double", "1.5"),
    ("last_order.cents", "int", "-250"),
    ("last_order.level", "int", "-2"),
    ("flags", "struct", "{low = 5, colour = GREEN}"),
    ("flags.colour", "enum colour", "GREEN"),
    ("shop.c:second_count", "int", "22"),
    ("cache.misses", "int", "44"),
    ("mode", "int", "3"),
    ("is_running", "_Bool", "true"),
    ("last_error", "int", "-1"),
    ("quota.limit", "int", "55"),
    ("quota.used", "int", "66"),
    ("quoted_total", "int", "100"),
    ("buy:calls", "int", "1"),
    ("sell::calls", "int", "2"),
];

fn gcc(options: &str) -> Vec<u8> {
    compile(
        Command::new("riscv64-unknown-elf-gcc"),
        &format!("-march=rv32im -mabi=ilp32 {options}"),
    )
}

fn clang(options: &str) -> Vec<u8> {
    let zig = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../guests/kit/zig");
    let target = "cc -target riscv32-freestanding -mcpu=generic_rv32+m -fno-sanitize=undefined";
    compile(Command::new(zig), &format!("{target} {options}"))
}

/// Builds the shop, unless the options name a C++ file.
fn compile(mut compiler: Command, options: &str) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let elf = folder.path().join("guest.elf");
    compiler.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/guest"));
    compiler.args(options.split(' ')).args(["-g", "-nostdlib", "-o"]).arg(&elf);
    if !options.contains(".cpp") {
        compiler.args(["shop.c", "fill.c"]);
    }
    assert!(compiler.status().unwrap().success());
    std::fs::read(elf).unwrap()
}

fn check(elf: &[u8]) {
    check_values(elf);
    check_names(elf);
}

/// A variable's type, and its value before the guest runs.
fn initial_value(elf: &[u8], name: &str) -> (Option<String>, Option<String>) {
    let file = object::File::parse(elf).unwrap();
    let global = Global::find(elf, name).unwrap_or_else(|error| panic!("{name}: {error}"));
    let (address, size) = (global.address.0.into(), global.size.into());
    let mut loaded = file.sections().filter(|section| section.address() > 0);
    let initial = loaded.find_map(|section| section.data_range(address, size).ok()?);
    let shown = global.show(initial.unwrap_or(&vec![0; size as usize]));
    (global.type_name, shown)
}

fn check_values(elf: &[u8]) {
    for &(name, type_name, value) in VARIABLES {
        assert_eq!(
            initial_value(elf, name),
            (Some(type_name.into()), Some(value.into())),
            "{name}"
        );
    }
    let Err(GlobalError::Ambiguous(mut names)) = Global::find(elf, "calls") else { panic!() };
    names.sort();
    assert_eq!(names, ["buy:calls", "sell:calls"]);
}

fn check_names(elf: &[u8]) {
    let (file, program) = (object::File::parse(elf).unwrap(), Program::load(elf).unwrap());
    let functions = file.symbols().filter(|symbol| symbol.kind() == object::SymbolKind::Text);
    let wanted = functions.flat_map(|it| (it.address()..it.address() + it.size()).step_by(4));
    let wanted = Vec::from_iter(wanted.map(|pc| Address(pc as u32)));
    let by_table = Symbols::read_lines(elf, std::iter::empty());
    let is_ours = |&pc: &Address| {
        by_table
            .function(pc)
            .is_some_and(|name| ["_start", "quote", "fill", "settle"].contains(&&*name))
    };
    let wanted = || wanted.iter().copied().filter(is_ours);
    let symbols = Symbols::read(elf, &program, wanted());

    let total = Global::find(elf, "quoted_total").unwrap().address;
    for symbols in [&symbols, &by_table] {
        assert_eq!(symbols.global(total).unwrap(), "quoted_total");
    }
    assert_eq!(
        symbols.global(Global::find(elf, "cache.misses").unwrap().address).unwrap(),
        "cache+4"
    );
    let accessed = BTreeSet::from_iter(wanted().filter_map(|pc| symbols.accessed_by(pc)));
    assert!(accessed.contains("draft.cents") && accessed.contains("draft.id"), "{accessed:?}");
    let of_bill = Vec::from_iter(accessed.iter().filter(|name| name.starts_with("bill")));
    assert_eq!(of_bill, ["bill"], "a member was guessed");
    let files = BTreeSet::from_iter(wanted().filter_map(|pc| symbols.code(pc).file));
    assert!(files.iter().any(|file| file.ends_with("fill.c")), "{files:?}");
}

#[test]
fn gcc_without_optimisation() {
    check(&gcc("-O0"));
}

#[test]
fn gcc_with_old_dwarf() {
    check(&gcc("-O2 -gdwarf-2"));
}

#[test]
fn gcc_with_link_time_optimisation() {
    check(&gcc("-O2 -flto"));
}

#[test]
fn gcc_with_sections_compressed_by_zlib() {
    check(&gcc("-O2 -gz"));
}

#[test]
fn gcc_with_unwind_tables() {
    check(&gcc("-O2 -fasynchronous-unwind-tables"));
}

#[test]
fn clang_without_optimisation() {
    check(&clang("-O0 -gdwarf-4"));
}

#[test]
fn clang_with_dwarf_5_and_no_frame_pointer() {
    check(&clang("-O2 -gdwarf-5 -fomit-frame-pointer"));
}

#[test]
fn clang_with_merged_globals() {
    check(&clang("-O2 -gdwarf-5 -fno-data-sections -mllvm -riscv-enable-global-merge"));
}

#[test]
fn clang_with_link_time_optimisation_and_sections_compressed_by_zstd() {
    check(&clang("-O2 -gdwarf-5 -flto -Wl,--compress-debug-sections=zstd"));
}

#[test]
fn classes_and_namespaces_tell_variables_apart() {
    for elf in [gcc("-O2 scopes.cpp"), gcc("-O2 -flto scopes.cpp"), clang("-O2 scopes.cpp")] {
        let names = ["north::depot::stock", "south::depot::stock", "Van::count", "Truck::count"];
        for (name, value) in names.into_iter().chain(["scopes.cpp:count"]).zip(1..) {
            assert_eq!(initial_value(&elf, name).1, Some(value.to_string()), "{name}");
        }
        for (name, count) in [("depot::stock", 2), ("count", 3)] {
            let Err(GlobalError::Ambiguous(offered)) = Global::find(&elf, name) else { panic!() };
            let values = BTreeSet::from_iter(offered.iter().map(|it| initial_value(&elf, it).1));
            assert_eq!(values.len(), count, "{offered:?}");
        }
    }
}

fn with_classes() -> [Vec<u8>; 2] {
    [gcc, clang].map(|compiler| compiler("-O1 -fno-rtti -fno-exceptions classes.cpp till.cpp"))
}

#[test]
fn an_inherited_field_is_the_one_that_cpp_means_or_is_refused_with_the_reason() {
    for elf in with_classes() {
        let offered = vec!["Buyer::id".into(), "Seller::id".into()];
        assert_eq!(Global::find(&elf, "deal.id"), Err(GlobalError::AmbiguousField(offered)));
        for (name, value) in [
            ("deal.Buyer::id", "1"),
            ("classes.cpp:deal.Seller::id", "3"),
            ("deal.rank", "4"),
            ("deal.Buyer::rank", "2"),
            ("deal", "{Buyer::id = 1, Buyer::rank = 2, Seller::id = 3, rank = 4}"),
        ] {
            assert_eq!(initial_value(&elf, name).1.unwrap(), value, "{name}");
        }
        assert_eq!(Global::find(&elf, "shop.name"), Err(GlobalError::Virtual("name".into())));
        assert_eq!(initial_value(&elf, "classes.cpp::chain.Branded::name").1.unwrap(), "0");
        assert!(matches!(Global::find(&elf, "agent.id"), Err(GlobalError::NoField(..))));
        assert!(matches!(Global::find(&elf, "merger.id"), Err(GlobalError::AmbiguousField(_))));
        assert!(initial_value(&elf, "shop").1.unwrap().contains("name = ..."));
    }
}

#[test]
fn a_using_declaration_chooses_the_field() {
    let [by_gcc, by_clang] = with_classes();
    assert_eq!(initial_value(&by_gcc, "resale.rank").1.unwrap(), "2");
    let Err(GlobalError::AmbiguousField(names)) = Global::find(&by_clang, "resale.rank") else {
        panic!("nothing in the program says which is meant");
    };
    let values =
        names.iter().map(|name| initial_value(&by_clang, &format!("resale.{name}")).1.unwrap());
    assert_eq!(Vec::from_iter(values), ["2", "4"]);
}

#[test]
fn a_using_declaration_brings_back_the_field_of_a_virtual_base() {
    let [by_gcc, by_clang] = with_classes();
    assert!(matches!(Global::find(&by_gcc, "unbranded.name"), Err(GlobalError::Virtual(_))));
    let offered = vec!["Branded::Named::name".into(), "Branded::name".into()];
    assert_eq!(
        Global::find(&by_clang, "unbranded.name"),
        Err(GlobalError::AmbiguousField(offered))
    );
    let hidden = Global::find(&by_clang, "unbranded.Branded::Named::name");
    assert!(matches!(hidden, Err(GlobalError::Virtual(_))));
    assert_eq!(initial_value(&by_clang, "unbranded.Branded::name").0.unwrap(), "short");
}

#[test]
fn a_using_declaration_brings_back_the_field_at_the_top_of_a_diamond() {
    let [by_gcc, by_clang] = with_classes();
    assert!(matches!(Global::find(&by_gcc, "outlet.name"), Err(GlobalError::Virtual(_))));
    assert_eq!(initial_value(&by_gcc, "chain.name").0.unwrap(), "short int");
    // Clang describes the two classes alike, so neither name can be answered.
    for name in ["outlet.name", "chain.name"] {
        let Err(GlobalError::AmbiguousField(offered)) = Global::find(&by_clang, name) else {
            panic!("{name} was given one of two meanings");
        };
        for field in ["Branded::name", "Branded::Named::name"] {
            assert!(offered.iter().any(|it| it == field), "{offered:?}");
        }
    }
    assert_eq!(initial_value(&by_clang, "outlet.Branded::name").0.unwrap(), "short");
}

#[test]
fn a_class_is_found_in_the_unit_of_its_constructor() {
    for elf in with_classes() {
        assert_eq!(initial_value(&elf, "till").1.unwrap(), "{total = 0}");
        assert_eq!(initial_value(&elf, "till.total").0.unwrap(), "int");
    }
}
