//! Talking to a guest over TCP, stopping it, and asking about that run.

use std::{
    io::{BufRead, BufReader, Lines, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
    process::{Child, ChildStderr, Command, Stdio},
    time::{Duration, SystemTime},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{
    harness::Folder,
    questions::{RECORD, built},
};

/// `contrail record guest.elf --listen`. It is killed if it is dropped before it is stopped.
pub(crate) struct Recorder {
    process: Child,
    messages: Lines<BufReader<ChildStderr>>,
    pub(crate) address: SocketAddr,
}

pub(crate) struct Client {
    pub(crate) socket: TcpStream,
    lines: Lines<BufReader<TcpStream>>,
}

impl Recorder {
    pub(crate) fn start(folder: &Folder, out: &str) -> Recorder {
        Recorder::start_with(folder, &["--out", out])
    }

    pub(crate) fn start_with(folder: &Folder, options: &[&str]) -> Recorder {
        Recorder::listening_on("127.0.0.1:0", folder, options)
    }

    pub(crate) fn listening_on(listener: &str, folder: &Folder, options: &[&str]) -> Recorder {
        let mut process = Command::new(env!("CARGO_BIN_EXE_contrail"))
            .args(["record", "guest.elf", "--listen", listener])
            .args(options)
            .current_dir(folder.path(""))
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut messages = BufReader::new(process.stderr.take().unwrap()).lines();
        Recorder { address: announced_address(&mut messages), process, messages }
    }

    /// That of a further `--listen`.
    pub(crate) fn next_address(&mut self) -> SocketAddr {
        announced_address(&mut self.messages)
    }

    pub(crate) fn connect(&self) -> Client {
        let socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        Client { lines: BufReader::new(socket.try_clone().unwrap()).lines(), socket }
    }

    /// Waits until the run so far has been saved once more.
    pub(crate) fn await_length(&mut self) {
        let is_saved = |message: std::io::Result<String>| message.unwrap().starts_with("Saved the");
        assert!(self.messages.any(is_saved), "the recorder has ended");
    }

    /// Presses Ctrl-C.
    pub(crate) fn stop(self) {
        self.stop_with_status(0);
    }

    fn stop_with_status(mut self, status: i32) {
        kill_process(Pid::from_child(&self.process), Signal::INT).unwrap();
        assert_eq!(self.process.wait().unwrap().code(), Some(status), "{:?}", self.messages.next());
    }
}

pub(crate) fn announced_address(messages: &mut Lines<BufReader<ChildStderr>>) -> SocketAddr {
    let greeting = messages.next().unwrap().unwrap();
    greeting.split(' ').nth(2).unwrap().trim_end_matches('.').parse().expect(&greeting)
}

impl Drop for Recorder {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

impl Client {
    /// `None` once the guest has closed the connection.
    pub(crate) fn line(&mut self) -> Option<String> {
        self.lines.next().map(Result::unwrap)
    }

    /// Up to an end or a reset.
    pub(crate) fn remaining_lines(self) -> impl Iterator<Item = String> {
        self.lines.map_while(Result::ok)
    }

    pub(crate) fn ask(&mut self, request: &str) -> String {
        self.socket.write_all(format!("{request}\n").as_bytes()).unwrap();
        self.line().unwrap()
    }
}

/// Records `guest.elf` into `out` while it answers each of `requests` with a line.
fn talk(folder: &Folder, out: &str, requests: &[&str]) -> Vec<String> {
    let recorder = Recorder::start(folder, out);
    let mut client = recorder.connect();
    let replies = requests.iter().map(|request| client.ask(request)).collect();
    recorder.stop();
    replies
}

pub(crate) fn only_event(folder: &Folder, options: &str) -> Value {
    folder.json(&format!("contrail events {options} --limit 1 --json"))["events"][0].clone()
}

#[test]
fn a_conversation_with_the_routing_server_can_be_explained() {
    let folder = Folder::new();
    folder.ok("contrail guest routing --out guest.elf");
    let nanoseconds = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    let requests =
        ["JUNCTION 1 0 0 Quay", "JUNCTION 2 900 0 Mill", "ROAD 1 2 950 777", "ROUTE 1 2"];
    let (before, replies) = (nanoseconds(), talk(&folder, "chat", &requests));
    assert!(replies[3].starts_with("ROUTE seconds=777 "), "{replies:?}");
    assert_eq!(folder.json("contrail info chat --json")["end"], "exit");
    folder.ok("contrail replay chat");

    let road = only_event(&folder, "chat --inputs --contains ROAD");
    let route = only_event(&folder, "chat --outputs --channel 100 --contains seconds=777");
    let time = |event: &Value| event["time"].as_str().unwrap().parse::<u64>().unwrap();
    assert!([before, time(&road), time(&route), nanoseconds()].is_sorted());
    let (input, output) = (&road["number"], &route["number"]);
    let told = folder.ok(&format!("contrail explain chat --input {input}:13 --output {output}:14"));
    assert!(told.contains("It flows") && told.contains("handle_road"), "{told}");

    talk(&folder, "again", &requests[..1]);
    let seed =
        |name| only_event(&folder, &format!("{name} --inputs --channel 4294967294"))["hex"].clone();
    assert_ne!(seed("chat"), seed("again"));
}

#[test]
fn a_guest_that_will_not_exit_is_stopped_and_still_leaves_a_recording() {
    let (folder, kit) =
        (Folder::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../guests/kit"));
    let source = "#include <contrail.h>
        int main(void) {
            char line[64];
            struct contrail_message message = contrail_recv(line, sizeof line);
            contrail_send(line, message.length, message.channel);
            for (volatile unsigned busy = 1;; busy = 1000003 / (busy | 1)) {}
        }";
    folder.write("stubborn.c", source);
    folder.ok(&format!("{}/build -o guest.elf stubborn.c", kit.display()));
    let recorder = Recorder::start(&folder, "chat");
    assert_eq!(recorder.connect().ask("hello"), "hello");
    recorder.stop_with_status(1);
    assert!(folder.ok("contrail info chat").contains("it was stopped"));
    folder.ok("contrail replay chat");
    assert!(folder.ok("contrail explain chat --input 0 --output 0").contains("in 2 steps"));
}

#[test]
fn an_address_that_cannot_be_listened_on_is_bad_input() {
    let folder = Folder::new();
    folder.ok("contrail guest chains --out guest.elf");
    folder.fails(
        "contrail record guest.elf --listen 7000 --out chat",
        2,
        &["cannot listen on 7000"],
    );
}

#[test]
fn a_piped_run_is_saved_while_its_pipe_is_silent() {
    /// After the first message, within the second's header, and within its bytes.
    const CUTS: [usize; 3] = [28, 36, 46];
    let folder = built("int main(void) {}", &[(1, 7, "ping"), (1, 7, "pong")]);
    folder.write("shop.elf", contrail_testkit::echo_elf(8));
    let facts = |rec| folder.json(&format!("contrail info {rec} --json"))["output_sha256"].take();
    let id = |rec: &str| folder.json(&format!("contrail info {rec} --json"))["id"].take();
    folder.ok(&format!("{RECORD} plain && {RECORD} file --continuous --checkpoint-every 50ms"));
    for cut in CUTS {
        folder.ok(&format!(
            r#"saved() {{ contrail info {cut} --json 2>/dev/null | grep '"outputs": *1,' >/dev/null; }}
            {{
                head -c {cut} traffic.bin
                until saved; do [ $SECONDS -lt 300 ] || exit 9; sleep 0.05; done
                tail -c +$(({cut} + 1)) traffic.bin
            }} | contrail record shop.elf --traffic - --continuous --checkpoint-every 50ms --out {cut}"#
        ));
        assert_eq!(facts(cut.to_string()), facts("plain".into()));
        assert_eq!(id(&cut.to_string()), id("file"));
    }
}

#[test]
fn a_piped_run_that_crashes_is_saved_while_its_pipe_stays_open() {
    let source = "#include <contrail.h>
        int main(void) { static char in[4]; contrail_recv(in, 4); __builtin_trap(); }";
    let folder = built(source, &[(1, 7, "ping"), (1, 7, "pong")]);
    folder.ok(&format!("{RECORD} plain --checkpoint-every 1e9"));
    let id = folder.json("contrail info plain --json")["id"].take();
    folder.ok(&format!(
        r#"saved() {{ contrail info piped --json 2>/dev/null | grep {id} >/dev/null; }}
        {{
            cat traffic.bin
            until saved; do [ $SECONDS -lt 300 ] || exit 9; sleep 0.05; done
        }} | contrail record shop.elf --traffic - --continuous --checkpoint-every 1e9 --out piped"#
    ));
}

#[test]
fn a_pipe_that_closes_within_a_message_leaves_the_run_up_to_there() {
    let folder = built("int main(void) {}", &[(1, 7, "ping"), (1, 7, "pong")]);
    folder.write("shop.elf", contrail_testkit::echo_elf(8));
    // Within the second message's header, and within its bytes.
    for cut in [36, 46] {
        let record = format!("contrail record shop.elf --traffic - --continuous --out {cut}");
        let complaints = ["Saved the first", "message 1", "is cut short"];
        folder.fails(&format!("head -c {cut} traffic.bin | {record}"), 2, &complaints);
        let facts = folder.json(&format!("contrail info {cut} --json"));
        assert!(facts["outputs"] == 1 && facts["end"] == "cut_short", "{facts}");
        folder.ok(&format!("contrail replay {cut}"));
    }
}
