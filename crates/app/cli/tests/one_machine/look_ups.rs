//! Look-ups in tables that can change, which `table` follows only where a program declares them.

use crate::{
    harness::Folder,
    programs::{ROOT, built_by, sources_of},
};

/// The texts of the inputs behind `text`, once the guest has run on `input`.
fn sources(folder: &Folder, input: &str, text: &str) -> Vec<String> {
    folder
        .ok(&format!("rm -rf rec; {input} | contrail record guest.elf --stdio --out rec >printed"));
    let inputs = sources_of(folder, "--channel 1", text);
    let marked = |input: &serde_json::Value| {
        let bytes = hex::decode(input["hex"].as_str().unwrap()).unwrap();
        let runs: Vec<[usize; 2]> = serde_json::from_value(input["marked"].clone()).unwrap();
        let runs = runs.iter().map(|&[first, last]| bytes[first..=last].escape_ascii().to_string());
        Vec::from_iter(runs).join(" ")
    };
    inputs.iter().map(marked).collect()
}

#[test]
fn a_table_with_first_values_is_followed_and_any_other_once_it_is_named() {
    let folder = Folder::new();
    folder.write(
        "guest.c",
        r#"#include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        unsigned char given[256] = {['1'] = 1, 2, 3, 4, 5, 6, 7, 8, 9}, filled[256], *allocated;
        __attribute__((noinline)) int decode(unsigned char digit) { return allocated[digit]; }
        int main(void) {
            unsigned char text[9];
            allocated = calloc(256, 1);
            for (int i = 0; i < 10; i++) filled['0' + i] = allocated['0' + i] = i;
            read(0, text, sizeof text);
            printf("sum %d\n", given[text[0]] + filled[text[2]] + decode(text[4]));
        }"#,
    );
    for output in ["-oguest.elf", "--output=guest.elf"] {
        folder.ok(&format!("{ROOT}/guests/kit/cc {output} guest.c"));
        assert_eq!(sources(&folder, "echo 7+8+9", "24"), ["7"], "{output}");
    }
    folder.ok(&format!("{ROOT}/guests/kit/cc -o guest.elf guest.c"));
    let follow = format!("{ROOT}/guests/kit/follow-look-ups guest.elf");
    assert_eq!(sources(&folder, "echo 7+8+9", "24"), ["7"]);
    let explain = |offset: u32| {
        folder.ok(&format!(
            "number() {{ contrail events rec $1 --contains $2 | awk 'NR == 1 {{ print $2 }}'; }}
            contrail explain rec --input $(number --inputs 7+8):{offset} --output $(number --outputs 24)"
        ))
    };
    for (offset, expected) in [
        (1, ["No flow", "No look-up has cut it"]),
        (2, ["main guest.c:11 looks up in filled", "follow-look-ups PROGRAM 'filled'\n"]),
        (4, ["decode guest.c:5 looks up in memory at", "follow-look-ups PROGRAM 'decode'\n"]),
    ] {
        let told = explain(offset);
        assert!(expected.iter().all(|part| told.contains(part)), "{told}");
    }
    folder.ok(&format!("{follow} filled"));
    assert_eq!(sources(&folder, "echo 7+8+9", "24"), ["7 8"]);
    folder.ok(&format!("{follow} 'deco*'"));
    assert_eq!(sources(&folder, "echo 7+8+9", "24"), ["7 8 9"]);
    folder.fails(&format!("{follow} decode encode"), 1, &["nothing is named encode"]);
}

#[test]
fn a_text_keeps_its_sources_when_zlib_packs_or_unpacks_it() {
    let source = r#"#include <unistd.h>
        #include <zlib.h>
        static unsigned char in[9999], out[9999];
        int main(void) {
            z_stream stream = {.next_in = in, .avail_in = read(0, in, 9999), .next_out = out, .avail_out = 9999};
            if (in[0] == 0x1f) inflateInit2(&stream, 31), inflate(&stream, Z_FINISH);
            else deflateInit2(&stream, 6, Z_DEFLATED, -15, 8, 0), deflate(&stream, Z_FINISH);
            write(1, out, stream.total_out);
        }"#;
    let folder = built_by(&format!(
        r#"echo '{source}' >guest.c; cp "$($root/scripts/debian-source zlib)"/*.[ch] .; rm gz*.c
        ls *.c | xargs -P 4 -n 1 $kit/cc -w -I. -c && $kit/cc -o guest.elf *.o
        seq -f 'lane %g 1.00' 40 | sed '9s/1.00/KEY/' >feed"#
    ));
    assert_eq!(sources(&folder, "gzip <feed", "KEY").len(), 1);

    folder.ok("rm -r rec; contrail record guest.elf --stdio --out rec <feed >printed");
    let touched = folder.json("contrail sinks rec --input 0- --text KEY --json");
    assert_eq!(touched["outputs"]["listed"][0]["channel"], 1, "{touched}");
}

#[test]
fn a_search_that_finds_nothing_says_which_channels_it_cannot_read() {
    let messages = [
        (1, 7, "plain"),
        (2, 8, "\u{16}\u{3}\u{1}\0\u{5}hello"),
        (3, 9, "POST / HTTP/1.1\r\ncontent-Encoding: gzip\r\n"),
    ];
    let folder = crate::questions::built("int main(void) {}", &messages);
    folder.write("shop.elf", contrail_testkit::echo_elf(99));
    folder.ok(&format!("{} rec", crate::questions::RECORD));
    let search = |options| folder.ok(&format!("contrail events rec {options} 2>&1"));
    let told = search("--contains 4111");
    assert!(told.contains("channel 8 looks encrypted"), "{told}");
    assert!(told.contains("channel 9 looks compressed"), "{told}");
    assert_eq!(search("--contains 4111 --channel 7"), "No event fits.\n");
}
