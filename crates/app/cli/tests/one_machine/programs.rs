//! Ordinary programs, built with the kit's `cc` and `c++` as its guide says.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::Shutdown,
    process::{Command, Stdio},
    time::Duration,
};

use contrail_machine::{Channel, Time};
use contrail_recording::{CONTROL_CHANNEL, Message, TrafficWriter};

use crate::{
    harness::Folder,
    live::{Recorder, only_event},
};

pub(crate) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// Runs a line of shell in a new folder, with `$kit` and `$root` set.
pub(crate) fn built_by(script: &str) -> Folder {
    let folder = Folder::new();
    folder.ok(&format!("root='{ROOT}'; kit=$root/guests/kit; {script}"));
    folder
}

/// The texts of the events of `rec` that `options` select, joined.
pub(crate) fn texts(folder: &Folder, options: &str) -> String {
    let page = folder.json(&format!("contrail events rec {options} --limit 1000 --json"));
    let bytes = |event: &serde_json::Value| hex::decode(event["hex"].as_str().unwrap()).unwrap();
    let events = page["events"].as_array().unwrap().iter();
    String::from_utf8_lossy(&events.flat_map(bytes).collect::<Vec<_>>()).into_owned()
}

/// The inputs behind `text`, in the first output of `rec` that `options` select.
pub(crate) fn sources_of(folder: &Folder, options: &str, text: &str) -> Vec<serde_json::Value> {
    let output = only_event(folder, &format!("rec --outputs {options}"))["number"].take();
    let question = format!("contrail sources rec --output {output} --text '{text}' --json");
    folder.json(&question)["inputs"]["listed"].as_array().unwrap().clone()
}

#[test]
fn mosquitto_serves_its_own_clients_and_a_message_is_traced_to_its_publisher() {
    let folder = built_by(
        r#"$kit/examples/mosquitto/build "$($root/scripts/debian-source mosquitto)" guest.elf"#,
    );
    let mut recorder = Recorder::start_with(&folder, &["--out", "rec", "--checkpoint-every", "1s"]);
    let place = format!("-h 127.0.0.1 -p {}", recorder.address.port());
    let publish = |options| folder.ok(&format!("mosquitto_pub {place} -q 2 {options}"));
    publish("-t depot/state -m open --retain");
    let subscribe = format!("exec mosquitto_sub {place} -t 'depot/#' -v -C 3 -W 120");
    let mut subscriber =
        Command::new("sh").args(["-c", &subscribe]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(subscriber.stdout.take().unwrap()).lines().map(Result::unwrap);
    // The retained message also shows that the subscription stands.
    assert_eq!(lines.next().unwrap(), "depot/state open");
    publish("-t harbour/gate -m unheard");
    publish("-t depot/gate -m 'lorry 4711'");
    assert_eq!(lines.next().unwrap(), "depot/gate lorry 4711");

    // The run is asked about while it goes on, and the subscriber is served again afterwards.
    recorder.await_length();
    // A search of a run that goes on may lack its newest time, and then ends with 1.
    let first_with_the_text = |side: &str| {
        let found = folder.run(&format!("contrail events rec --{side} --contains lorry --json"));
        let lacks_time =
            String::from_utf8_lossy(&found.stderr).contains("lacks a part of the wanted");
        assert_eq!(found.status.code(), Some(lacks_time.into()), "{found:?}");
        serde_json::from_slice::<serde_json::Value>(&found.stdout).unwrap()["events"][0].take()
    };
    while first_with_the_text("outputs").is_null() {
        recorder.await_length();
    }
    let published = first_with_the_text("inputs");
    let delivered = first_with_the_text("outputs");
    let (input, output) = (&published["number"], &delivered["number"]);
    let sinks = format!(r#"[{{"events": [{output}, {output}]}}]"#);
    folder.write("q.json", format!(r#"{{"sinks": {sinks}, "policy": "copy", "grain": "event"}}"#));
    let answer = format!("{output}\t{input}\n");
    assert_eq!(folder.ok("contrail query rec --spec q.json"), answer);
    assert_eq!(folder.json("contrail info rec --json")["end"], "cut_short");

    // The broker publishes a will when it sees its client's connection end without a goodbye.
    let mut doomed = recorder.connect();
    let connect = b"\x10\x1d\0\x04MQTT\x04\x06\0\x3c\0\x01d\0\x08depot/me\0\x04gone";
    doomed.socket.write_all(connect).unwrap();
    doomed.socket.read_exact(&mut [0; 4]).unwrap();
    drop(doomed);
    assert_eq!(lines.next().unwrap(), "depot/me gone");
    assert!(subscriber.wait().unwrap().success());
    recorder.stop();

    assert_eq!(folder.json("contrail info rec --json")["end"], "exit");
    assert!(texts(&folder, "--outputs --channel 2").contains("terminating"));
    folder.ok("contrail replay rec");
    assert_eq!(folder.ok("contrail query rec --spec q.json"), answer);
}

#[test]
fn lua_runs_on_standard_input_and_serves_many_clients_with_timeouts() {
    let folder = built_by(
        r#"$kit/examples/lua/build "$($root/scripts/debian-source lua5.4)" lua.elf guest.elf"#,
    );
    let script = "print(_VERSION, 1 << 40, 2^0.5, io.open('x')) io.stderr:write('warned')";
    let command = format!("echo \"{script}\" | contrail record lua.elf --stdio --out script 2>&1");
    let printed = folder.ok(&command);
    assert!(printed.contains("1099511627776\t1.4142135623731\tnil\tx: No such file"), "{printed}");
    assert!(printed.contains("warned"), "{printed}");

    let recorder = Recorder::start(&folder, "rec");
    let mut clients: Vec<_> = (0..40).map(|_| recorder.connect()).collect();
    for (count, client) in (1..).zip(&mut clients) {
        assert_eq!(client.line().unwrap(), "Lua 5.4");
        assert_eq!(client.ask("visits = (visits or 0) + 1"), "ok");
        assert_eq!(client.ask("visits"), count.to_string());
    }
    let mut leaving = clients.pop().unwrap();
    leaving.socket.shutdown(Shutdown::Write).unwrap();
    assert_eq!(leaving.line(), None);
    // From here on nobody speaks, so only a timeout can wake the server.
    assert_eq!(clients[0].ask("idle_seconds = 1"), "ok");
    for client in &mut clients {
        assert_eq!((client.line().unwrap().as_str(), client.line()), ("idle for too long", None));
    }
    recorder.stop();

    folder.ok("contrail replay rec");
    let notices = texts(&folder, &format!("--inputs --channel {}", CONTROL_CHANNEL.0));
    for notice in ["open 139 127.0.0.1 ", "eof 139\n", "alarm\n"] {
        assert!(notices.contains(notice), "{notices}");
    }
}

#[test]
fn the_calls_behave_as_the_guide_says_under_a_traffic_file() {
    let folder = built_by(
        r#"CONTRAIL_ARGUMENTS='"--port", "80"' $kit/cc -Wall -Werror -o guest.elf \
           $root/crates/app/cli/tests/one_machine/posix.c 2>&1 | (! grep .)"#,
    );
    let control = CONTROL_CHANNEL.0;
    let mut traffic = TrafficWriter::new(Vec::new()).unwrap();
    for (seconds, channel, text) in [
        (1, 0, "typed\n"),
        (2, control, "open 7 10.1.2.3 4567\n"),
        (3, 7, "abc"),
        (3, 7, "de"),
        (4, 8, "nobody"),
        (5, control, "timer\n"),
        (9, 8, "nobody"),
        (10, control, "reset 7\n"),
    ] {
        let (time, channel) = (Time(seconds * 1_000_000_000), Channel(channel));
        traffic.write(&Message { time, channel, bytes: text.into() }).unwrap();
    }
    folder.write("traffic", traffic.finish().unwrap());
    folder.ok("contrail record guest.elf --traffic traffic --out rec");
    assert_eq!(texts(&folder, "--outputs --channel 2"), "");
    assert_eq!(texts(&folder, "--outputs --channel 1"), "10.1.2.3:4567 at 2\nstopping\n");
    assert_eq!(texts(&folder, "--outputs --channel 7"), "got abcde\n");
    assert_eq!(folder.json("contrail info rec --json")["end"], "exit");
}

#[test]
fn a_client_is_held_back_while_the_program_does_not_read_it_and_loses_nothing() {
    let folder = Folder::new();
    let source = "#include <stdio.h>
        #include <sys/socket.h>
        #include <unistd.h>
        int main(void) {
            static char bytes[1 << 16];
            int listener = socket(AF_INET, SOCK_STREAM, 0), total = 0, count;
            listen(listener, 2);
            int first = accept(listener, NULL, NULL), second = accept(listener, NULL, NULL);
            while ((count = read(first, bytes, sizeof bytes)) > 0) total += count;
            write(second, bytes, sprintf(bytes, \"%d\\n\", total));
            shutdown(second, SHUT_WR);
            pause();
        }";
    folder.write("counter.c", source);
    folder.ok(&format!("{ROOT}/guests/kit/cc -o guest.elf counter.c"));
    let recorder = Recorder::start(&folder, "rec");
    let (mut flood, mut sent) = (recorder.connect().socket, 0);
    flood.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    while let Ok(count) = flood.write(&[7; 1 << 16]) {
        sent += count;
        assert!(sent < 128 << 20, "the guest buffers without limit");
    }
    flood.shutdown(Shutdown::Write).unwrap();
    let mut second = recorder.connect();
    assert_eq!((second.line(), second.line()), (Some(sent.to_string()), None));
    recorder.stop();
}

#[test]
fn the_cxx_example_counts_words() {
    let folder = built_by("$kit/c++ -o guest.elf $kit/examples/cxx/concordance.cpp");
    folder.ok(&format!("{ROOT}/guests/kit/examples/check-concordance \"$PROGRAM\" guest.elf"));
}

#[test]
fn a_program_for_another_machine_is_told_its_extension_and_how_to_build() {
    let folder = Folder::new();
    folder.write("traffic", "TRAFFIC1");
    for (instruction, advice) in [
        (".word 0x00b5252f", "atomic instruction (extension A)"),
        (".word 0x02b57553", "floating-point instruction"),
        (".word 0x00010001", "compressed instruction"),
        ("li a7, 64; ecall", "written for Linux"),
    ] {
        folder.write("guest.c", format!(r#"int main(void) {{ __asm__("{instruction}"); }}"#));
        folder.ok(&format!("rm -rf rec; {ROOT}/guests/kit/build -o guest.elf guest.c"));
        let told = folder.ok("contrail record guest.elf --traffic traffic --out rec");
        assert!(told.contains(advice) && told.contains("guests/kit/cc"), "{told}");
    }
}
