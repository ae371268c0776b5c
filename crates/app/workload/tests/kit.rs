//! The kit, used as its guide says, and the routing server against its native build.

use std::{fs, ops::ControlFlow, path::Path, process::Command, sync::Arc};

use contrail_machine::{Address, Channel, End, Event, Fault, InstructionCount, Observer, Time};
use contrail_recording::{Message, TrafficWriter};
use contrail_workload::{Guest, Workload};
use object_store::memory::InMemory;

const GUESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../guests");

#[derive(Default)]
struct Outputs(Vec<u8>);

impl Observer for Outputs {
    fn output(&mut self, _event: &Event, _buffer: Address, bytes: &[u8]) {
        self.0.extend(bytes);
    }
}

fn shell(folder: &Path, script: &str) -> Vec<u8> {
    let mut command = Command::new("sh");
    let output = command.args(["-ec", script]).env("GUESTS", GUESTS).current_dir(folder).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn build(source: &str) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("guest.c"), source).unwrap();
    shell(folder.path(), r#""$GUESTS/kit/build" -o guest.elf guest.c; cat guest.elf"#)
}

fn traffic(messages: &[(u32, &str)]) -> Vec<u8> {
    let mut writer = TrafficWriter::new(Vec::new()).unwrap();
    for &(channel, text) in messages {
        let (time, channel) = (Time(3_600_000_000_000), Channel(channel));
        writer.write(&Message { time, channel, bytes: text.into() }).unwrap();
    }
    writer.finish().unwrap()
}

fn run(elf: &[u8], traffic: Vec<u8>) -> (String, End) {
    let mut outputs = Outputs::default();
    let (_, end) = contrail_testkit::Guest { elf: elf.to_vec(), traffic }.run(&mut outputs);
    (String::from_utf8(outputs.0).unwrap(), end)
}

#[test]
fn the_example_in_the_guide_works() {
    let guide = fs::read_to_string(format!("{GUESTS}/kit/README.md")).unwrap();
    let source = guide.split("```").find_map(|block| block.strip_prefix("c\n")).unwrap();
    let outcome = run(&build(source), traffic(&[(7, "hello\n"), (8, "again\n")]));
    assert_eq!(outcome, ("HELLO\nAGAIN\nmessages: 2\n".to_owned(), End::Exit { code: 0 }));
}

#[test]
fn a_guest_has_what_the_guide_lists() {
    let (outputs, end) = run(&build(include_str!("library.c")), traffic(&[(7, "wake up")]));
    assert!(outputs.starts_with("constructed 41 range 1.414 time 3600 heap ok\n"), "{outputs}");
    assert!(outputs.contains("the last check"), "{outputs}");
    assert_eq!(end, End::Fault(Fault::Breakpoint));
}

#[test]
fn a_guest_is_the_same_wherever_it_is_built() {
    let script = r#"cp -R "$GUESTS" elsewhere; cd elsewhere
        kit/build -Wall -Wextra -Werror -o a.elf chains/main.c common/text.c
        sh kit/embed-sources a.elf chains common kit/calls.c kit/heap.c; cat a.elf"#;
    let elf = shell(tempfile::tempdir().unwrap().path(), script);
    assert!(elf == Guest::Chains.elf());
}

/// The native build is also checked for undefined behaviour.
#[test]
fn the_routing_server_agrees_with_its_native_build() {
    let workload = Workload::new(Guest::Routing, InstructionCount(300_000_000), 7).unwrap();
    let (store, mut traffic) = (Arc::new(InMemory::new()), Vec::new());
    let progress = &mut |_| ControlFlow::Continue(());
    workload.record(store, &workload.options(), Some(&mut traffic), progress).unwrap();
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("traffic"), &traffic).unwrap();
    let script = r#""$GUESTS/kit/build" --native -o routing -fsanitize=undefined \
        -fno-sanitize-recover "$GUESTS"/routing/*.c "$GUESTS/common/text.c"; ./routing < traffic"#;
    let native = shell(folder.path(), script);

    let (outputs, _) = run(Guest::Routing.elf(), traffic);
    assert!(outputs.as_bytes() == native);
    // Equal outputs would prove little if the server refused its traffic.
    let count = |start| outputs.lines().filter(|line| line.starts_with(start)).count();
    for reply in ["BOOKED", "DELIVERED", "ROUTE", "TRACK", "ETA", "LABEL"] {
        assert!(count(reply) > 5 * count("ERROR"), "{reply}");
    }
    assert!((60..=72).contains(&count("REPORT")));
}

#[test]
fn the_routing_server_holds_a_conversation() {
    let too_long = "x".repeat(600) + "\n";
    let messages = [
        (5, "JUNCTION 1 0 0 Quay\r\nJUNCTION 2 1000 0 Mill\nJUNCTION 3 500 500 Hill\n"),
        (5, "ROAD 1 2 1000 60\nROAD 1 3 800 50\nROAD 3 2 800 50\nROU"),
        (6, "ROUTE 2 1\n"),
        (5, "TE 1 2\nTRAFFIC 1 2 70\nROUTE 1 2\nTRAFFIC 1 2 500\nROUTE 1 2\n"),
        (5, "ACCOUNT A Ann\nBOOK W A 1 2 2000 Bob, The Mill\nSCAN W 3 H sorted\nTRACK W\nETA W\n"),
        (5, "DELIVER W Bob\nLABEL W\nROAD 1\nfly\n"),
        (5, &too_long),
        (5, "QUIT\nHELP\n"),
    ];
    let (outputs, end) = run(Guest::Routing.elf(), traffic(&messages));
    let replies: Vec<_> = outputs.lines().filter(|line| !line.starts_with("01:00:00 [")).collect();
    let expected = "OK\nOK\nOK\nOK\nOK\nOK
ROUTE seconds=60 metres=1000 via 2 1
ROUTE seconds=60 metres=1000 via 1 2
OK was=60
ROUTE seconds=70 metres=1000 via 1 2
OK was=70
ROUTE seconds=100 metres=1600 via 1 3 2
OK
BOOKED W cents=488
OK H to=2
TRACK W to Mill
  01:00:00 Hill: sorted
  01:00:00 Quay: booked
ETA W 01:10:50 metres=800 from Hill
DELIVERED W seconds=0
ERROR unknown waybill
ERROR usage: ROAD from to metres seconds
ERROR unknown command; try HELP
ERROR a line may have at most 512 bytes
BYE";
    assert_eq!((replies.join("\n").as_str(), end), (expected, End::Exit { code: 0 }));
}
