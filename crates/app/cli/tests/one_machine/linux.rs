//! What the kit gives a program that was written for Linux, and what the recorder keeps from it.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::{TcpListener, TcpStream},
};

use serde_json::json;

use crate::{
    harness::Folder,
    live::{Recorder, only_event},
    programs::{ROOT, built_by, sources_of, texts},
};

fn built(compiler: &str, source: &str) -> Folder {
    built_by(&format!(
        "$kit/{compiler} -o guest.elf $root/crates/app/cli/tests/one_machine/linux/{source}"
    ))
}

#[test]
fn threads_timers_signals_and_epoll_behave_as_on_linux() {
    let folder = built("cc", "threads.c");
    let printed = folder.ok("contrail record guest.elf --stdio --out rec 2>&1");
    assert!(printed.starts_with("all is well"), "{printed}");
    folder.ok("contrail replay rec");
    // The program asks the time in a loop for 20 ms, and so more often on a faster machine.
    // Each of those readings is an input, and so is the end of each time slice.
    let readings: u64 = printed.lines().nth(1).unwrap().parse().unwrap();
    let inputs = folder.json("contrail info rec --json")["inputs"].as_u64().unwrap();
    assert!(inputs < 300 + readings + readings / 16_000, "{inputs} for {readings} readings");
}

#[test]
fn cxx_has_exceptions_threads_and_streams() {
    let folder = built("c++", "library.cpp");
    let printed = folder.ok("contrail record guest.elf --stdio --out rec 2>&1");
    assert!(printed.starts_with("all is well"), "{printed}");
}

#[test]
fn a_guest_reads_only_the_given_files_and_changes_none() {
    const RATES: &str = "# in euros\r\nrate 0.00\r\nlimit 7\r\n";
    let folder = built("cc", "files.c");
    folder.ok("mkdir given; echo hidden >secret; ln -s ../secret given/leak; ln -s .. given/above");
    folder.write("given/rates.conf", RATES);
    folder.write("given/large", Vec::from_iter((0..3 << 20).map(|offset| (offset % 251) as u8)));
    let printed = folder
        .ok("PRIVATE=hidden PASSED=on contrail record guest.elf --stdio --out rec \
         --file given --scratch given --env PASSED --env SET=a=b -- given/rates.conf '' 12.5 2>&1");
    for words in ["price 0.00\n", "all is well", "tried fork,", "tried inotify_init1,"] {
        assert!(printed.contains(words), "{printed}");
    }
    assert_eq!(fs::read_to_string(folder.path("given/rates.conf")).unwrap(), RATES);
    assert_eq!(folder.ok("ls given"), "above\nlarge\nleak\nrates.conf\n");
    assert_eq!(texts(&folder, "--contains hidden"), "");
    folder.ok("rm -r given; contrail replay rec");

    let sources = sources_of(&folder, "--contains price", "0.00");
    let path = folder.path("given/rates.conf");
    let expected = [json!({"kind": "argument"}), json!({"kind": "file", "path": path, "line": 2})];
    assert_eq!(Vec::from_iter(sources.iter().map(|input| input["channel_info"].clone())), expected);
    let price = &only_event(&folder, "rec --outputs --contains price")["number"];
    let told = folder.ok(&format!("contrail why rec --output {price}"));
    assert!(told.contains(&format!("  file {}:2  ", path.display())), "{told}");
    assert!(folder.ok("contrail events rec --limit 1").contains("  the control channel  "));
    let told = folder.ok("contrail events rec --contains overwritten");
    assert!(told.contains(&format!("  file {}  ", path.display())), "{told}");
}

#[test]
fn every_change_outside_the_scratch_paths_fails_and_its_path_is_named() {
    let folder = built("cc", "read_only.c");
    folder.ok("mkdir -p given/empty cache; echo old >given/orders; echo old >given/log");
    let printed = folder.ok("contrail record guest.elf --stdio --out rec --file given \
         --scratch given/log --scratch cache --scratch /run/shop/pid --scratch /var/shop/ 2>&1");
    assert!(printed.contains("all is well"), "{printed}");
    let own = ["given/orders", "given/empty", "given/new", "given/moved", "cache2"];
    let own = own.map(|name| folder.path(name).display().to_string());
    for path in own.iter().map(String::as_str).chain(["/no/such/folder/file", "/run/shop/pid2"]) {
        assert_eq!(printed.matches(&format!("may not change {path},")).count(), 1, "{printed}");
    }
    assert_eq!(folder.ok("cat given/orders given/log; ls cache"), "old\nold\n");
    folder.ok("contrail replay rec");
}

#[test]
fn a_guest_of_an_older_kit_is_not_served_and_its_recordings_still_open() {
    let folder = Folder::new();
    folder.write("traffic", "TRAFFIC1");
    for (name, greeting) in [("third", r"start 3\nstart 2\n"), ("second", r"start 2\n")] {
        let source = format!(
            r#"#include <contrail.h>
            int main(void) {{ contrail_send("{greeting}", sizeof "{greeting}" - 1, 4294967293u); }}"#
        );
        folder.write("guest.c", source);
        folder.ok(&format!("{ROOT}/guests/kit/build -o guest.elf guest.c"));
        for live in ["--listen 127.0.0.1:0", "--stdio"] {
            let command = format!("contrail record guest.elf {live} --out {name}");
            folder.fails(&command, 2, &["kit of 0.3.0 or earlier", "guests/kit/cc"]);
            assert!(!folder.path(name).exists());
        }
        folder.ok(&format!("contrail record guest.elf --traffic traffic --out {name}"));
        folder.ok(&format!("contrail replay {name}"));
    }
}

#[test]
fn a_guest_of_the_fourth_kit_is_served_with_advice_to_link_it_again() {
    let folder = Folder::new();
    let source = r#"#include <contrail.h>
        int main(void) {
            contrail_send("start 4\nstart 3\nstart 2\n", 24, 4294967293u);
            contrail_send("served", 6, 1);
        }"#;
    folder.write("fourth.c", source);
    folder.ok(&format!("{ROOT}/guests/kit/build -o fourth.elf fourth.c"));
    let told = folder.ok("contrail record fourth.elf --stdio --out fourth 2>&1");
    assert!(told.contains("served") && told.contains("kit of 0.4.0"), "{told}");
    folder.write("present.c", "int main(void) {}");
    folder.ok(&format!("{ROOT}/guests/kit/cc -o present.elf present.c"));
    let told = folder.ok("contrail record present.elf --stdio --out present 2>&1");
    assert!(!told.contains("warning"), "{told}");
}

#[test]
fn a_bad_file_address_or_variable_is_refused_before_the_run() {
    let folder = Folder::new();
    folder.ok("contrail guest chains --out guest.elf; mkfifo pipe");
    for (options, complaint) in [
        ("--file missing", "\"missing\": No such file"),
        ("--file pipe", "neither an ordinary file nor a folder"),
        ("--scratch guest.elf/logs", "Not a directory"),
        ("--connect 6379", "expected an address"),
        ("--env CONTRAIL_NOT_SET", "it is not set"),
        ("--listen 127.0.0.1:0=http", "the guest's port"),
    ] {
        folder.fails(&format!("contrail record guest.elf {options} --out rec"), 2, &[complaint]);
    }
    let warned = folder.ok("contrail record guest.elf --out rec -- --verbose 2>&1");
    assert!(warned.contains("gets no arguments"), "{warned}");
}

#[test]
fn a_guest_dials_only_the_given_addresses_and_both_ends_are_recorded() {
    let folder = built("cc", "ports.c");
    let [given, other] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [port, other_port] = [&given, &other].map(|server| server.local_addr().unwrap().port());
    let recorder =
        Recorder::start_with(&folder, &["--out", "rec", "--connect", &format!("localhost:{port}")]);
    let mut client = recorder.connect();
    writeln!(client.socket, "localhost {port}").unwrap();
    let (mut dialled, dialler) = given.accept().unwrap();
    dialled.write_all(b"hello").unwrap();
    assert_eq!(client.line().unwrap(), "hello");

    assert_eq!(client.ask(&format!("127.0.0.1 {other_port}")), "Network unreachable");
    other.set_nonblocking(true).unwrap();
    assert_eq!(other.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    let accepted = [client.socket.local_addr().unwrap(), recorder.address];
    recorder.stop();

    let outgoing = [given.local_addr().unwrap(), dialler];
    for (side, [peer, local], dialled) in [("outputs", accepted, false), ("inputs", outgoing, true)]
    {
        let event = only_event(&folder, &format!("rec --{side} --contains hello"));
        let info = json!({"kind": "connection", "peer": peer, "local": local, "dialled": dialled});
        assert_eq!(event["channel_info"], info);
    }
    folder.ok("contrail replay rec");
}

#[test]
fn a_client_that_does_not_read_stalls_nobody_and_loses_nothing() {
    let folder = built("cc", "ports.c");
    let mut recorder =
        Recorder::start_with(&folder, &["--out", "rec", "--listen", "127.0.0.1:0=81"]);
    let mut slow = TcpStream::connect(recorder.next_address()).unwrap();
    slow.read_exact(&mut [0]).unwrap();
    // The name is looked up within the guest. Had the flood held this reply up, it would be cut off.
    assert_eq!(recorder.connect().ask("localhost nothing"), "unknown");
    assert_eq!(slow.read_to_end(&mut Vec::new()).unwrap(), (32 << 20) - 1);
    recorder.stop();
}

#[test]
fn a_guest_that_speaks_version_1_of_the_protocol_is_served() {
    let folder = Folder::new();
    let source = r#"#include <contrail.h>
        int main(void) {
            char bytes[256];
            contrail_send("start 1\n", 8, 4294967293u);
            for (unsigned length; (length = contrail_recv(bytes, sizeof bytes).length);) {
                if (*bytes == 'o' || *bytes == 't') contrail_send(bytes, length, 100);
                else if (*bytes != 'e') contrail_send(bytes, length, 4294967293u);
            }
        }"#;
    folder.write("guest.c", source);
    folder.ok(&format!("{ROOT}/guests/kit/build -o guest.elf guest.c"));
    let recorder = Recorder::start(&folder, "rec");
    let mut client = recorder.connect();
    assert!(client.line().unwrap().starts_with("open 100 127.0.0.1 "));
    assert_eq!(client.ask("wait 1000"), "timer");
    client.socket.write_all(b"close 100\n").unwrap();
    assert_eq!(client.line(), None);
    recorder.stop();
}

#[test]
fn zeros_from_calloc_do_not_come_from_the_zeros_of_an_earlier_input() {
    let folder = Folder::new();
    let source = "#include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        int main(void) {
            enum { SIZE = 10000, COUNT = 100 };
            char *blocks[COUNT];
            for (int i = 0; i < COUNT; i++) fread(blocks[i] = malloc(SIZE), 1, SIZE, stdin);
            for (int i = 0; i < COUNT; i += 2) free(blocks[i]);
            for (int i = 0; i < COUNT; i += 2) write(1, calloc(1, SIZE), SIZE);
        }";
    folder.write("guest.c", source);
    folder.ok(&format!("{ROOT}/guests/kit/cc -o guest.elf guest.c; head -c 1M /dev/zero >zeros"));
    assert_eq!(folder.ok("contrail record guest.elf --stdio --out rec <zeros").len(), 500_000);
    folder.write("q.json", r#"{"sources": [{"channels": [0, 0]}], "grain": "event"}"#);
    assert_eq!(folder.ok("contrail query rec --spec q.json"), "");
}
