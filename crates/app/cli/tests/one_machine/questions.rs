//! The commands for a wrong choice, a voided row, a variable and a crash, on the guest `shop.c`.

use contrail_machine::{Channel, Time};
use contrail_recording::{Message, TrafficWriter};
use serde_json::{Value, json};

use crate::{bad_input::BAD_INPUT, harness::Folder};

/// Output 0 is a total that leaves out order 1, and output 1 says FRAUD. Then the shop crashes.
const DAY: [&str; 9] =
    ["A1 250", "A2 700", "A3 40", "L0 500", "V1 1", "T0 ", "F2 ", "N0 12", "C0 "];

pub(crate) const KIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../guests/kit");
pub(crate) const RECORD: &str = "contrail record shop.elf --traffic traffic.bin --out";

/// A folder with `rec`, in which the shop gets one request each second.
fn shop(requests: &[impl AsRef<str>], then: &str) -> Folder {
    let messages = (0..).zip(requests).map(|(second, request)| (second, 7, request.as_ref()));
    let folder = built(include_str!("shop.c"), &Vec::from_iter(messages));
    folder.ok(&format!("{then} && {RECORD} rec --checkpoint-every 50"));
    folder
}

/// A folder for [`RECORD`]. Each message has its second, its channel and its text.
pub(crate) fn built(source: &str, messages: &[(u64, u32, &str)]) -> Folder {
    let folder = Folder::new();
    let mut traffic = Vec::new();
    let mut writer = TrafficWriter::new(&mut traffic).unwrap();
    for &(second, channel, text) in messages {
        let (time, channel) = (Time(second * 1_000_000_000), Channel(channel));
        writer.write(&Message { time, channel, bytes: text.into() }).unwrap();
    }
    drop(writer);
    folder.write("traffic.bin", traffic);
    folder.write("shop.c", source);
    folder
        .ok(&format!("'{KIT}/build' -o shop.elf shop.c && '{KIT}/embed-sources' shop.elf shop.c"));
    folder
}

pub(crate) fn each<'a>(list: &'a Value, pointer: &str) -> Vec<&'a Value> {
    list.as_array().unwrap().iter().map(|item| item.pointer(pointer).unwrap()).collect()
}

fn sources(folder: &Folder, options: &str) -> Value {
    let answer = folder.json(&format!("contrail sources rec {options} --json"));
    json!(each(&answer["inputs"]["listed"], "/text"))
}

#[test]
fn a_bad_address_is_shown_with_its_stack_and_traced_to_its_input() {
    let folder = shop(&DAY, "true");
    let crash = &folder.json("contrail info rec --json")["crash"];
    assert_eq!(
        each(&crash["stack"], "/code/function"),
        ["write_note", "close_the_day", "main", "_start"]
    );
    assert_eq!(crash["stack"][1]["code"]["text"], "write_note();");
    assert_eq!(crash["operands"][0]["value"], 12);
    assert_eq!(crash["request"]["number"], "8");
    let told = folder.ok("contrail info rec");
    assert!(told.contains("*shop.note = 1;") && told.contains("sources rec --fault"), "{told}");
    assert_eq!(sources(&folder, "--fault"), json!(["N0 12"]));
}

#[test]
fn a_bad_jump_is_blamed_on_the_call_that_made_it() {
    let folder = shop(&["H0 4000", "A1 2", "C0 "], "true");
    let crash = &folder.json("contrail info rec --json")["crash"];
    assert_eq!(crash["stack"][0]["code"]["text"], "shop.hook();");
    assert_eq!(crash["operands"][0]["value"], 4000);
    assert_eq!(sources(&folder, "--fault"), json!(["H0 4000"]));
    let why = folder.json("contrail why rec --fault --json");
    assert_eq!(why["lines"][0]["code"]["text"], "shop.hook();");
}

/// Its deltas may leave out a page of tainted zeros, whose bytes would be missing from the answer.
#[test]
fn a_recording_of_format_1_refuses_a_question_about_more_memory_than_is_all_looked_at() {
    let folder = Folder::new();
    let [format_1, format_2] = [1, 2].map(contrail_testkit::older_recording);
    let [format_1, format_2] = [format_1.display(), format_2.display()];
    for (name, last) in [("narrow", 0x10_ffff), ("wide", 0x11_0000)] {
        let state = json!({"at": 1_000_000, "memory": [[0x1_0000, last]]});
        folder.write(name, json!({"state": state, "policy": "data", "grain": "byte"}).to_string());
    }
    folder.ok(&format!("cp -r {format_1} old && cp -r {format_2} rec"));
    let answer = folder.ok("contrail query rec --spec narrow");
    assert!(!answer.is_empty());
    assert!(folder.ok("contrail query rec --spec wide").starts_with(&answer));

    assert_eq!(folder.ok("contrail query old --spec narrow"), answer);
    folder.fails("contrail query old --spec wide", BAD_INPUT, &["version 1", "ask about less"]);
}

#[test]
fn a_variable_is_traced_as_it_was_at_a_time() {
    let folder = shop(&["L0 500", "A2 700", "V2 1", "L0 600", "A2 9"], "true");
    for (options, expected) in [
        ("shop.limit --at 2999999999", json!(["L0 500"])),
        ("shop.limit --at 3000000000", json!(["L0 600"])),
        ("'shop.c:shop.orders[2].cents'", json!(["A2 9"])),
        ("'shop.orders[2].is_void'", json!(["V2 1"])),
        ("'shop.orders[1]'", json!([])),
        ("shop.orders --at 2000000000", json!(["A2 700", "V2 1"])),
    ] {
        assert_eq!(sources(&folder, &format!("--variable {options}")), expected, "{options}");
    }
    let told = folder.ok("contrail sources rec --variable shop.limit --at 0");
    assert!(told.contains("\n    500, of type "), "{told}");

    for (name, complaint) in [
        ("absent", "no global or static variable absent"),
        ("shop.total", "the fields there are: limit, orders, note, hook"),
        ("shop.orders[10]", "the array has 10"),
        ("shop.note.x", "pointers are not followed"),
        ("shop..", "write a variable like"),
    ] {
        folder.fails(&format!("contrail sources rec --variable '{name}'"), 2, &[complaint]);
    }
    folder.fails("contrail sources rec --fault", 2, &["did not end in a fault"]);
}

#[test]
fn a_stripped_guest_has_no_variables_but_its_crash_is_still_traced() {
    let folder = shop(&DAY, "riscv64-unknown-elf-strip shop.elf");
    folder.fails("contrail sources rec --variable shop", 2, &["stripped", "`state`"]);
    assert_eq!(sources(&folder, "--fault"), json!(["N0 12"]));
}

#[test]
fn why_finds_the_request_that_voided_a_row_and_those_behind_a_choice() {
    let folder = shop(&DAY, "true");
    assert_eq!(sources(&folder, "--output 0"), json!(["A2 700", "A3 40"]));
    for (output, line, inputs) in [
        ("0 --request 5", "order->is_void", &["4"][..]),
        ("1 --request 6", "> shop.limit", &["3", "1"]),
    ] {
        let why = folder.json(&format!("contrail why rec --output {output} --json"));
        let first = &why["lines"][0];
        assert!(first["code"]["text"].as_str().unwrap().contains(line), "{why}");
        assert_eq!(each(&first["suspects"], "/input/number"), inputs);
        assert_eq!(why["inputs"], inputs.len().to_string());
    }
    let told = folder.ok("contrail why rec --output 1 --request 6 --limit 1");
    assert!(told.contains("is a guess") && told.contains("... and 1 more"), "{told}");
    // Most of the shop's messages get no reply, so unless one is named, each can be the request.
    let why = folder.json("contrail why rec --output 0 --json");
    assert_eq!(each(&why["lines"][0]["suspects"], "/input/number"), ["4"]);
    let why = folder.json("contrail why rec --output 1 --json");
    assert_eq!(each(&why["lines"][0]["suspects"], "/input/number"), ["3", "1"]);
    assert_eq!((&why["request"], &why["candidates"]["count"]), (&Value::Null, &json!("7")));

    let compared = folder.json("contrail sinks rec --input 4 --compared --from 5e9 --json");
    assert_eq!(each(&compared["lines"], "/code/function"), ["total"]);
}

#[test]
fn a_range_with_too_many_branches_is_refused_with_a_remedy() {
    let folder = Folder::new();
    folder.ok("contrail generate routing --instructions 1e8 --out rec");
    let last = folder.json("contrail info rec --json")["outputs"].as_u64().unwrap() - 1;
    let command = format!("contrail why rec --output {last} --instructions 9e7");
    folder.fails(&command, 2, &["a shorter range, with --instructions"]);
}

#[test]
fn an_empty_answer_says_what_was_not_followed_and_what_to_ask_next() {
    let folder = shop(&DAY, "true");
    for (command, wanted, unwanted) in [
        ("sinks rec --input 4", "sinks rec --input 4 --compared --from TIME", "index"),
        ("sources rec --output 1", "why rec --output 1", "index"),
        ("sources rec --output 0 --policy data", "--policy table", "index"),
        ("sinks rec --input 7", "nothing flows backward", "`contrail"),
        ("sources rec --output 0 --from 7e9", "nothing flows backward", "`contrail"),
        ("sources rec --output 0 --channel 99", "No input fits", "backward"),
        ("explain rec --input 7 --output 0", "before the input arrived", "--policy"),
    ] {
        let told = folder.ok(&format!("contrail {command}"));
        assert!(told.contains(wanted) && !told.contains(unwanted), "{command}: {told}");
    }
}

#[test]
fn a_large_answer_is_called_large_and_can_be_sifted() {
    let folder = Folder::new();
    folder.ok("contrail generate chains --instructions 1e7 --out rec");
    let all = "contrail sources rec --output 0- --policy index";
    assert!(folder.ok(all).contains("nearly every input"));
    assert!(!folder.ok("contrail sources rec --output 9").contains("nearly every input"));

    let groups = &folder.json(&format!("{all} --group word --json"))["inputs"]["groups"];
    let word = groups[0]["name"].as_str().unwrap();
    let found = &folder.json(&format!("{all} --contains {word} --sort latest --json"))["inputs"];
    assert_eq!(found["matching"], groups[0]["events"]);
    assert!(each(&found["listed"], "/number").is_sorted_by(|a, b| a.as_u64() > b.as_u64()));
}

/// The marked bytes of each input of an answer.
fn marked(folder: &Folder, options: &str) -> Vec<String> {
    let answer = folder.json(&format!("contrail sources rec {options} --json"));
    let of_input = |input: &Value| {
        let [first, last] = [0, 1].map(|end| input["marked"][0][end].as_u64().unwrap() as usize);
        input["text"].as_str().unwrap()[first..=last].to_owned()
    };
    answer["inputs"]["listed"].as_array().unwrap().iter().map(of_input).collect()
}

#[test]
fn a_text_is_looked_for_in_each_event_of_a_range() {
    let texts = ["no fault", "ERROR 17", "18 ERROR", "19 ERROR", "20 is ok"];
    let folder = built("int main(void) {}", &texts.map(|text| (0, 1, text)));
    folder.write("shop.elf", contrail_testkit::echo_elf(8));
    folder.ok(&format!("{RECORD} rec"));
    assert_eq!(marked(&folder, "--output 1-2 --text ERROR"), ["ERROR"; 2]);
    assert_eq!(marked(&folder, "--output 0- --text ERROR"), ["ERROR"; 3]);
    folder.fails("contrail sources rec --output 0- --text absent", 2, &["none of those outputs"]);
}

#[test]
fn a_window_of_comparisons_that_ends_early_says_so_in_json_too() {
    let folder = shop(&DAY, "true");
    let compared = "contrail sinks rec --input 4 --compared";
    assert_eq!(folder.json(&format!("{compared} --json"))["cut_short"], false);
    assert_eq!(folder.json(&format!("{compared} --instructions 9 --json"))["cut_short"], true);
    assert!(folder.ok(&format!("{compared} --instructions 9")).contains("were not looked at"));
}

#[test]
fn a_bit_field_is_shown_without_its_neighbours() {
    let source =
        "struct { char pad; unsigned zone : 3, lane : 9; int tilt : 4; } parcel = {1, 5, 300, -2};
                  int main(void) { __asm__ volatile(\"\" :: \"r\"(&parcel) : \"memory\"); }";
    let folder = built(source, &[]);
    for version in [4, 5] {
        folder.ok(&format!(
            "'{KIT}/build' -gdwarf-{version} -o shop.elf shop.c && {RECORD} {version}"
        ));
        for (field, value) in [("zone", "5, in"), ("lane", "300, in"), ("tilt", "-2, in")] {
            let told = folder.ok(&format!("contrail sources {version} --variable parcel.{field}"));
            assert!(told.contains(&format!("\n    {value}")), "DWARF {version}: {told}");
        }
    }
}

#[test]
fn a_bad_buffer_is_blamed_only_on_the_registers_that_its_call_reads() {
    for (call, blamed) in [(3, "A"), (4, "AB")] {
        let source = format!(
            r#"#include <contrail.h>
            unsigned char in[2];
            int main(void) {{
                contrail_recv(in, 2);
                __asm__ volatile("lbu a0, 0(%0); lbu a1, 1(%0); li a7, {call}; ecall"
                                 :: "r"(in) : "a0", "a1", "a7", "memory");
            }}"#
        );
        let folder = built(&source, &[(0, 1, "AB")]);
        folder.ok(&format!("{RECORD} rec"));
        assert_eq!(marked(&folder, "--fault"), [blamed]);
    }
}

/// A bundle's start script is what launches an executor. With `--sequential` the query needs none.
#[test]
fn the_replays_of_commands_run_in_executors() {
    let folder = shop(&DAY, "true");
    folder.write("launcher", "#!/bin/sh\ntouch \"$0.ran\"\nexec \"$0.real\" \"$@\"\n");
    folder.ok("install -D launcher bin/contrail && ln -s \"$PROGRAM\" bin/contrail.real");
    for command in [
        "info rec",
        "replay rec",
        "sources rec --fault --sequential",
        "sources rec --variable shop --sequential",
        "why rec --output 1 --sequential",
        "sinks rec --input 4 --compared --sequential",
    ] {
        folder.ok(&format!("CONTRAIL_BUNDLE=$PWD contrail {command} && rm bin/contrail.ran"));
    }
}
