//! `contrail gdb`, driven by Debian's gdb.

use crate::{
    harness::Folder,
    questions::{RECORD, built},
};

const SOURCE: &str = r#"#include <contrail.h>
#include <stdlib.h>
struct { int slot, total; } shop;
int *volatile shelves[4] = {&shop.total, &shop.total};
__attribute__((noipa)) void choose(int slot) {
    shop.slot = slot;
}
__attribute__((noipa)) void stock(int amount) {
    *shelves[shop.slot] += amount;
}
int main(void) {
    for (char text[16] = {0}; contrail_recv(text, 15).length;) {
        if (text[0] == 's') choose(text[1] - '0');
        else stock(atoi(text));
        contrail_send("ok", 2, 7);
        for (volatile int idle = 0; idle < 300000; idle++) {}
    }
}"#;

/// All that gdb prints must have the `expected` parts, in their order.
#[track_caller]
fn check(folder: &Folder, place: &str, script: &[(&str, &[&str])]) {
    let commands = String::from_iter(script.iter().map(|(command, _)| format!(" -ex '{command}'")));
    let printed = folder.run(&format!(
        r#"gdb-multiarch -nx -batch -ex "set remotetimeout 600" -ex "target remote | $PROGRAM gdb rec {place}" {commands} 2>&1"#
    ));
    let printed = String::from_utf8_lossy(&printed.stdout);
    let mut rest = &printed[..];
    for (command, expected) in script {
        for part in *expected {
            let found = rest.split_once(part);
            rest =
                found.unwrap_or_else(|| panic!("`{command}` did not print {part:?}:\n{printed}")).1;
        }
    }
}

#[test]
fn gdb_goes_from_a_crash_back_to_the_input_that_caused_it() {
    let messages =
        [(1, 7, "40 "), (2, 7, "s1 "), (3, 7, "2  "), (4, 7, "s3 "), (5, 7, "s3 "), (6, 7, "9  ")];
    let folder = built(SOURCE, &messages);
    folder.ok(&format!("{RECORD} rec --checkpoint-every 2e6; rm shop.elf"));
    check(
        &folder,
        "--fault",
        &[
            ("backtrace", &["stock (amount=9) at ", "shop.c:9", "main () at ", "shop.c:14"]),
            ("print shop", &["{slot = 3, total = 42}"]),
            ("monitor sources shop.total", &["of 2 inputs", "input 0", "input 2"]),
            ("watch shop.slot", &["Hardware watchpoint 1"]),
            (
                "reverse-continue",
                &["Old value = 3", "New value = 1", "choose (slot=3)", "shop.c:6"],
            ),
            ("monitor sources $a0", &["1 byte of 1 input", "input 3", "s3"]),
            ("continue", &["Old value = 1", "New value = 3"]),
            (r#"eval "monitor sources %u %u", &shop.slot, sizeof(shop.slot)"#, &["input 3"]),
            ("delete", &[]),
            ("break stock", &[]),
            ("reverse-continue", &["Breakpoint 2, stock (amount=2)"]),
            ("reverse-finish", &["shop.c:14"]),
            ("reverse-next", &[]),
            ("reverse-continue", &["Breakpoint 2, stock (amount=40)"]),
            ("reverse-continue", &["No more reverse-execution history"]),
            ("delete", &[]),
            ("set var shop.slot = 0", &["Cannot access memory"]),
            ("continue", &["SIGSEGV", "stock (amount=9)"]),
            ("monitor goto input 2", &["continue"]),
            ("continue", &[]),
            ("print shop", &["{slot = 1, total = 40}"]),
            ("remote get /etc/hostname stolen", &["No such file"]),
        ],
    );
    check(
        &folder,
        "--output 2",
        &[
            ("print shop.total", &["= 42"]),
            ("rwatch shop.slot", &[]),
            ("continue", &["Value = 3", "stock (amount=9)"]),
        ],
    );
    folder.fails("contrail gdb rec --input 6", 2, &["there is no input 6"]);
    folder.fails("contrail gdb rec --instruction 1e12", 2, &["has no 1000000000000"]);
    assert_eq!(folder.ok("contrail gdb rec --at 00:00:03").trim(), "");
}
