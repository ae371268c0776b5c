//! Each mistake gives one error that says what is wrong and where, and the right status.

use std::fs;

use contrail_testkit::Guest;

use crate::harness::Folder;

const FAILURE: i32 = 1;
pub(crate) const BAD_INPUT: i32 = 2;
const RECORD: &str = "contrail record guest.elf --traffic traffic.bin --out rec";
const QUERIES: [&str; 2] =
    ["contrail query rec --spec all.json", "contrail query rec --spec all.json --sequential"];

#[test]
fn a_malformed_guest_or_traffic_file_leaves_no_recording() {
    let Guest { elf, traffic } = Guest::random(1, 1000);
    for (file, contents, says) in [
        ("guest.elf", &b"#!/bin/sh"[..], "not a 32-bit little-endian ELF file"),
        ("guest.elf", &elf[..elf.len() - 1], "reaches past the end of the file"),
        ("traffic.bin", b"", "does not begin with TRAFFIC1"),
        ("traffic.bin", &traffic[..12], "message 0 of the traffic, at byte 8"),
        ("traffic.bin", &traffic[..traffic.len() - 1], "of the traffic, at byte"),
    ] {
        let folder = Folder::with_guest(&Guest { elf: elf.clone(), traffic: traffic.clone() });
        folder.write(file, contents);
        folder.fails(RECORD, BAD_INPUT, &[file, says]);
        assert!(!folder.path("rec").exists());
    }
    Folder::new().fails(RECORD, BAD_INPUT, &["guest.elf", "No such file"]);
}

#[test]
fn a_new_users_mistakes_are_answered_with_what_to_do() {
    let folder = Folder::new();
    for (script, says) in [
        ("contrail record /bin/sh --stdio --out rec </dev/null", "guests/kit/cc"),
        ("contrail record /bin/sh --out rec", "--listen ADDRESS"),
        ("contrail sources shop --output 1", "CONTRAIL_CLUSTER is not set"),
    ] {
        folder.fails(script, BAD_INPUT, &[says]);
    }
}

#[test]
fn a_recording_is_never_overwritten() {
    let folder = Folder::with_recording();
    folder.fails(RECORD, BAD_INPUT, &["rec", "already"]);
    folder.ok("contrail replay rec");
}

#[test]
fn a_malformed_query_or_option_is_refused() {
    let folder = Folder::with_recording();
    folder.write("q.json", "{\n  \"sinks\": [{\"events\": [9, 8]}]\n}");
    for (script, says) in [
        ("query rec --spec q.json", &["q.json", "[9, 8]", "line 2"][..]),
        ("query rec --spec absent.json", &["absent.json", "No such file"]),
        ("query rec --spec /dev/zero", &["/dev/zero", "at most"]),
        ("query absent --spec all.json", &["absent", "not a recording"]),
        ("query rec --spec all.json --jobs 0", &["--jobs"]),
        ("query rec --spec all.json --memory lots", &["--memory"]),
        ("record guest.elf --traffic - --out new --checkpoint-every 0", &["--checkpoint-every"]),
        ("sources rec --output 2554", &["there is no output 2554", "2,554 outputs"]),
        ("sinks rec --input 2 --bytes 11", &["input 2 has no byte at offset 11"]),
        ("events rec --from 2 --to 1", &["is later than the last"]),
    ] {
        assert_eq!(folder.fails(&format!("contrail {script}"), BAD_INPUT, says), "");
    }
}

#[test]
fn an_interrupted_recording_is_not_taken_for_a_whole_one() {
    let folder = Folder::with_recording();
    // Nobody closes the pipe, so the recorder is still waiting for traffic when it is killed.
    folder.ok("mkfifo pipe; \"$PROGRAM\" record guest.elf --traffic pipe --out cut & \
               exec 3>pipe; cat traffic.bin >&3; kill -9 $!; ! wait $!");
    folder.fails("contrail info cut", BAD_INPUT, &["cut", "interrupted"]);
}

#[test]
fn an_unknown_format_version_is_named() {
    let folder = Folder::with_recording();
    let name = format!("rec/{}", contrail_recording::MANIFEST_NAME);
    let mut manifest = fs::read(folder.path(&name)).unwrap();
    manifest[8] = 99;
    folder.write(&name, manifest);
    folder.fails("contrail info rec", BAD_INPUT, &["rec", "format version 99"]);
}

/// A query need not read every file, so it may succeed; but it must never print a wrong line.
#[test]
fn damage_to_any_file_is_found_and_never_changes_an_answer() {
    let folder = Folder::with_guest(&Guest::random(3, 20_000));
    folder.ok(&format!("{RECORD} --checkpoint-every 7000"));
    folder.write("all.json", "{}");
    let answer = folder.ok(QUERIES[1]);
    for name in folder.ok("find rec -type f").lines() {
        let whole = fs::read(folder.path(name)).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() / 2]] {
            folder.write(name, damaged);
            folder.fails("contrail replay rec", BAD_INPUT, &["damaged", &name["rec/".len()..]]);
            for query in QUERIES {
                let output = folder.run(query);
                match output.status.code() {
                    Some(0) => assert!(output.stdout == answer.as_bytes(), "{name}"),
                    Some(BAD_INPUT) => assert!(answer.as_bytes().starts_with(&output.stdout)),
                    other => panic!("{name}: {other:?}: {}", output.stderr.escape_ascii()),
                }
            }
        }
        folder.write(name, whole);
    }
}

/// A limit on the size of files stands in for the disk, since a test may not mount one.
#[test]
fn a_full_disk_fails_a_recording() {
    let folder = Folder::with_guest(&Guest::random(1, 1_000_000));
    let script = format!("trap '' XFSZ; ulimit -f 16; {RECORD}");
    folder.fails(&script, FAILURE, &["cannot record into rec", "File too large"]);
    assert!(!folder.path("rec").exists());
}

#[test]
fn output_that_cannot_be_written_is_a_failure() {
    let folder = Folder::with_recording();
    for command in ["contrail info rec", "contrail events rec --all"].iter().chain(&QUERIES) {
        folder.fails(&format!("{command} >/dev/full"), FAILURE, &["standard output", "No space"]);
    }
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let folder = Folder::with_recording();
    for command in ["contrail events rec --all"].iter().chain(&QUERIES) {
        let output = folder.run(&format!("{command} | head -c 1"));
        assert_eq!((output.status.code(), &output.stderr[..]), (Some(FAILURE), &b""[..]));
    }
}

#[test]
fn too_little_memory_is_an_error_and_not_a_short_answer() {
    let folder = Folder::with_recording();
    for query in QUERIES {
        assert_eq!(folder.fails(&format!("{query} --memory 1MiB"), FAILURE, &["--memory"]), "");
    }
}

#[test]
fn a_replay_puts_back_the_checkpoints_that_a_folder_has_lost() {
    let folder = Folder::with_guest(&Guest::random(1, 1000));
    folder.ok(&format!("{RECORD} --checkpoint-every 100 --continuous && cp -r rec whole"));
    let recording = contrail_recording::Recording::open_folder(&folder.path("rec")).unwrap();
    for chunk in &recording.manifest().checkpoint_chunks()[1..4] {
        fs::remove_file(folder.path("rec").join(chunk.name())).unwrap();
    }
    folder.ok("contrail replay rec && diff -r rec/chunks whole/chunks");
}
