//! Callers that were inlined, and the lines of an interpreter's script.

use crate::{harness::Folder, programs::ROOT};

/// It doubles a digit on its script's line 7, prints it on line 8, and crashes on line 9.
const INTERPRETER: &str = r#"#include <stdio.h>
#include <unistd.h>
static volatile int line, calls, *volatile nowhere;
static volatile char digit;
size_t contrail_script_stack(char *buffer, size_t capacity) {
    calls++;
    return snprintf(buffer, capacity, "%d\tprice\tshop.script\n1\tmain\tshop.script\n", line);
}
static inline void twice(void) { digit = 2 * digit - '0'; }
static inline void poke(void) { *nowhere = calls; }
static inline void finish(void) { poke(); }
int main(void) {
    read(0, (char *)&digit, 1);
    line = 7, twice();
    line = 8;
    // A store of the function that was not undone would send the replay astray.
    if (!calls) write(1, (char *)&digit, 1);
    line = 9, finish();
}"#;

#[test]
fn an_explanation_and_a_crash_name_inlined_callers_and_the_scripts_lines() {
    let folder = Folder::new();
    folder.write("guest.c", INTERPRETER);
    folder.ok(&format!(
        "{ROOT}/guests/kit/cc -Wl,--undefined=contrail_script_stack -o guest.elf guest.c"
    ));
    folder.run("printf 3 | contrail record guest.elf --stdio --out rec");

    let number = |options| crate::live::only_event(&folder, options)["number"].take();
    let [input, output] = ["rec --inputs --channel 0", "rec --outputs --channel 1"].map(number);
    let told = folder.ok(&format!("contrail explain rec --input {input} --output {output}"));
    let mut rest = &told[..];
    for words in [
        "script is in price shop.script:7",
        "in twice, inlined into main guest.c:14",
        "shop.script:8",
    ] {
        rest = rest.split_once(words).unwrap_or_else(|| panic!("no {words} in {told}")).1;
    }

    let told = folder.ok("contrail info rec");
    for words in [
        "#0  poke guest.c:10\n#1  finish guest.c:11\n#2  main guest.c:18\n",
        "The script was in\n#0  price shop.script:9\n#1  main shop.script:1\n",
    ] {
        assert!(told.contains(words), "{told}");
    }
}
