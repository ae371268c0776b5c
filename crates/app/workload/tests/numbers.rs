//! A floating-point result depends on all of its operands, whatever their values.

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command};

use contrail_machine::{Address, Channel, End, Event, Observer, Time};
use contrail_query::Query;
use contrail_recording::{Message, TrafficWriter};
use contrail_testkit::{Guest, open_bug};

const HERE: &str = env!("CARGO_MANIFEST_DIR");
const NUMBERS: [&str; 9] =
    ["0", "-0.00", "1", "137.25", "0.001", "1e-320", "1e999", "-infinity", "nan"];
/// The channels of the first and the second number of each pair.
const OPERANDS: [u32; 2] = [7, 8];

#[derive(Default)]
struct Outputs(Vec<(Event, Vec<u8>)>);

impl Observer for Outputs {
    fn output(&mut self, event: &Event, _buffer: Address, bytes: &[u8]) {
        // The other channels are the kit's own.
        if event.channel.0 < 10_000 {
            self.0.push((*event, bytes.to_vec()));
        }
    }
}

fn build(compiler: &str, arguments: &[PathBuf]) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let elf = folder.path().join("guest.elf");
    let mut build = Command::new(format!("{HERE}/../../../guests/kit/{compiler}"));
    assert!(build.arg("-o").arg(&elf).args(arguments).status().unwrap().success());
    fs::read(elf).unwrap()
}

fn guest(elf: Vec<u8>) -> Guest {
    let mut traffic = TrafficWriter::new(Vec::new()).unwrap();
    for pair in NUMBERS.into_iter().flat_map(|first| NUMBERS.map(|second| [first, second])) {
        for (channel, number) in OPERANDS.map(Channel).into_iter().zip(pair) {
            traffic.write(&Message { time: Time(1), channel, bytes: number.into() }).unwrap();
        }
    }
    Guest { elf, traffic: traffic.finish().unwrap() }
}

fn check(compiler: &str) {
    let outputs = check_sources(build(compiler, &[format!("{HERE}/tests/numbers.c").into()]));
    assert!(outputs.0.len() > 60 * NUMBERS.len().pow(2));
    assert_eq!(outputs.0.last().unwrap().1, b"a|  1.3|1099511627776|0.00  |z%|-01.50");
}

fn check_sources(elf: Vec<u8>) -> Outputs {
    let (guest, mut outputs) = (guest(elf), Outputs::default());
    assert_eq!(guest.run(&mut outputs).1, End::Exit { code: 0 });

    for (operand, channel) in (1..).zip(OPERANDS) {
        let query = format!(r#"{{"sources": [{{"channels": [{channel}, {channel}]}}]}}"#);
        let query = Query::from_json(query.as_bytes()).unwrap();
        let rows = contrail_oracle::rows(&query, |pass| _ = guest.run(pass));
        let sources: BTreeMap<_, _> = rows.into_iter().map(|row| (row.sink, row.sources)).collect();
        for (event, bytes) in &outputs.0 {
            let (line, operands) = (event.channel.0 / 10, event.channel.0 % 10);
            for position in (event.position.0..).take(bytes.len()) {
                // A second run of sources would be the number of an earlier pair.
                let runs = sources.get(&position).map_or(0, Vec::len);
                let expected = usize::from(operand <= operands);
                assert_eq!(runs, expected, "operand {operand}, line {line}, {event:?}: {bytes:?}");
            }
        }
    }
    outputs
}

#[test]
fn numbers_keep_their_sources_in_a_guest_made_by_cxx() {
    let arguments = [format!("{HERE}/tests/numbers.cpp").into(), "-std=c++20".into()];
    assert!(check_sources(build("c++", &arguments)).0.len() > 4 * NUMBERS.len().pow(2));
}

#[test]
fn numbers_keep_their_sources_in_a_guest_made_by_build() {
    check("build");
}

#[test]
fn numbers_keep_their_sources_in_a_guest_made_by_cc() {
    check("cc");
}

#[test]
fn a_zero_keeps_its_sources_in_a_program_that_prints_it_with_its_own_code() {
    let folder = tempfile::tempdir().unwrap();
    let source = "#include <contrail.h>
        int main(void) {
            for (char text[64]; contrail_recv(text, 64).length; contrail_recv(text, 64)) {
                volatile char digit = '0';
                if (*text != '0') digit = *text;
                contrail_send((char *)&digit, 1, 11);
            }
        }";
    fs::write(folder.path().join("main.c"), source).unwrap();
    let elf = build("build", &[folder.path().join("main.c")]);
    open_bug("K16", "operand 1, line 1", || _ = check_sources(elf));
}

#[test]
fn a_program_may_have_globals_with_the_names_of_mathematical_functions() {
    let folder = tempfile::tempdir().unwrap();
    let sources = ["globals.c", "main.c"].map(|name| folder.path().join(name));
    fs::write(&sources[0], "int round = 40, log;").unwrap();
    fs::write(&sources[1], "extern int round, log; int main(void) { return round + (log += 2); }")
        .unwrap();
    let arguments = [&sources[..], &["-fno-builtin".into()]].concat();
    for compiler in ["build", "cc"] {
        let guest = Guest { elf: build(compiler, &arguments), traffic: b"TRAFFIC1".into() };
        assert_eq!(guest.run(&mut ()).1, End::Exit { code: 42 }, "{compiler}");
    }
}
