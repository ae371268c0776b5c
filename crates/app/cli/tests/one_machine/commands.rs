//! What the commands print when all is well.

use contrail_query::{Range, Row};
use serde_json::{Value, json};

use crate::harness::Folder;

fn numbers(events: &Value) -> Vec<u64> {
    events.as_array().unwrap().iter().map(|event| event["number"].as_u64().unwrap()).collect()
}

fn rows(canonical: &str) -> Vec<Row> {
    canonical.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn traffic_may_come_through_a_pipe() {
    let folder = Folder::with_recording();
    let piped = folder.json(
        "cat traffic.bin | contrail record guest.elf --traffic - --out piped --checkpoint-every 3e6 --json",
    );
    let mut described = folder.json("contrail info rec --json");
    described.as_object_mut().unwrap().remove("graphs");
    assert_eq!(piped, described);
    assert_eq!(piped["checkpoints"], 9);
    assert_eq!(folder.json("contrail replay piped --jobs 3 --json")["instructions"], 24_565_966);
}

#[test]
fn events_come_in_the_order_in_which_they_happened() {
    let shown = Folder::with_recording().ok("contrail events rec --channel 6 --limit 2");
    let expected = "\
input 2  2023-11-14 22:13:20.000  channel 6  11 bytes
    ADD n43 874
output 0  2023-11-14 22:13:20.000  channel 6  3 bytes
    874
... and more; --limit or --all lists them
";
    assert_eq!(shown, expected);
}

#[test]
fn events_are_found_by_content_number_and_time() {
    let folder = Folder::with_recording();
    let found = folder.json("contrail events rec --inputs --contains 'n51 -60' --all --json");
    assert_eq!(numbers(&found["events"]), [79]);
    assert_eq!(found["events"][0]["marked"], json!([[4, 10]]));
    assert_eq!(found["more"], false);

    let time = found["events"][0]["time"].as_str().unwrap();
    let then =
        folder.json(&format!("contrail events rec --inputs --from {time} --to {time} --json"));
    assert!(numbers(&then["events"]).contains(&79));
    assert!(then["events"].as_array().unwrap().iter().all(|event| event["time"] == time));

    assert_eq!(
        numbers(&folder.json("contrail events rec --outputs 5-7 --json")["events"]),
        [5, 6, 7]
    );
    assert_eq!(folder.ok("contrail events rec --contains 'no such text'"), "No event fits.\n");
}

#[test]
fn sources_point_at_the_bytes_involved() {
    let expected = "\
output 30  2023-11-14 22:13:20.000  channel 1  bytes 1-2 of 3
    -60
     ^^
    the last input before it on its channel is input 79: ADD n51 -60

Influenced by 2 bytes of 1 input under policy table,
on 1 channel, at 2023-11-14 22:13:20.000.
Branches, and look-ups in tables that can change, are not followed.

input 79  2023-11-14 22:13:20.000  channel 1  bytes 9-10 of 11
    ADD n51 -60
             ^^
";
    let folder = Folder::with_recording();
    assert_eq!(folder.ok("contrail sources rec --output 30"), expected);
    let nothing = folder.ok("contrail sources rec --output 30 --bytes 0");
    assert!(nothing.contains("-60\n\nInfluenced by no input under policy table.\n"), "{nothing}");
}

#[test]
fn sinks_count_every_output_and_list_the_first() {
    let folder = Folder::with_recording();
    folder.write(
        "q.json",
        r#"{"sources": [{"events": [2, 2]}], "policy": "table", "grain": "event"}"#,
    );
    let expected: Vec<u64> =
        rows(&folder.ok("contrail query rec --spec q.json")).iter().map(|row| row.sink).collect();

    let all = folder.json("contrail sinks rec --input 2 --all --json");
    assert_eq!(numbers(&all["outputs"]["listed"]), expected);
    let few = folder.json("contrail sinks rec --input 2 --limit 3 --json");
    assert_eq!(numbers(&few["outputs"]["listed"]), expected[..3]);
    assert_eq!(few["outputs"]["events"], expected.len());
}

#[test]
fn an_answer_is_the_same_as_json() {
    let folder = Folder::with_recording();
    let pairs = |runs: &[Range]| runs.iter().map(|run| [run.first, run.last]).collect::<Vec<_>>();
    let expected: Vec<Value> = rows(&folder.ok("contrail query rec --spec all.json"))
        .iter()
        .map(|row| json!({ "sink": row.sink, "sources": pairs(&row.sources) }))
        .collect();
    assert!(!expected.is_empty());
    assert_eq!(folder.json("contrail query rec --spec all.json --json")["rows"], json!(expected));
    let empty = folder.json(r#"echo '{"sinks": []}' | contrail query rec --spec - --json"#);
    assert_eq!(empty["rows"], json!([]));
}

#[test]
fn a_shell_learns_the_commands() {
    let script = "source <(contrail completions bash); COMP_WORDS=(contrail sour); COMP_CWORD=1; \
                  _contrail contrail sour contrail; echo ${COMPREPLY[@]}";
    assert_eq!(Folder::new().ok(script), "sources\n");
}

/// In glibc, to detach a thread just as it ends can crash. Here every detaching does.
#[test]
fn a_command_that_has_done_its_work_detaches_no_thread() {
    let folder = Folder::new();
    folder.write("trap.c", "int pthread_detach(unsigned long thread) { __builtin_trap(); }");
    folder.ok("cc -shared -fPIC trap.c -o trap.so");
    folder.ok("LD_PRELOAD=./trap.so contrail completions bash");
}

#[test]
fn an_empty_variable_is_as_good_as_none() {
    let folder = Folder::with_recording();
    let query = "contrail query rec --spec all.json";
    assert_eq!(folder.ok(&format!("CONTRAIL_CLUSTER= CONTRAIL_CACHE= {query}")), folder.ok(query));
}

#[test]
fn a_run_is_dated_from_its_first_message() {
    let case = contrail_testkit::conformance::cases().into_iter().find(|case| case.name == "calls");
    let folder = Folder::with_guest(&case.unwrap().guest);
    folder.ok("contrail record guest.elf --traffic traffic.bin --out rec");
    let first_message =
        &folder.json("contrail events rec --inputs --channel 0-1000 --json")["events"][0];
    assert_eq!(folder.json("contrail info rec --json")["first_time"], first_message["time"]);
    let shown = folder.ok("contrail info rec");
    assert!(shown.contains("time          2023-11-14"), "{shown}");
}

#[test]
fn no_event_steers_the_terminal_even_as_json() {
    const STEERING: &str = "\u{202e}\u{9b}2J\u{7f}";
    let folder = crate::questions::built("int main(void) {}", &[(1, 7, STEERING)]);
    folder.write("shop.elf", contrail_testkit::echo_elf(16));
    folder.ok(&format!("{} rec", crate::questions::RECORD));
    for (command, text) in
        [("events rec", "/events/0/text"), ("sources rec --output 0", "/inputs/listed/0/text")]
    {
        let printed = folder.ok(&format!("contrail {command} --json"));
        assert!(printed.chars().all(|one| matches!(one, ' '..='~' | '\n')), "{printed:?}");
        let parsed: serde_json::Value = serde_json::from_str(&printed).unwrap();
        assert_eq!(parsed.pointer(text).unwrap(), STEERING);
    }
}

#[test]
fn a_table_is_exact_in_a_pipe_and_steers_no_terminal() {
    // JSON has already escaped the controls of ASCII.
    const STEERING: &str = "\u{9b}2J";
    let folder = crate::questions::built("int main(void) {}", &[(1, 7, STEERING)]);
    folder.write("shop.elf", contrail_testkit::echo_elf(16));
    folder.ok(&format!("{} rec", crate::questions::RECORD));
    folder.write("all.json", "{}");
    let table = "\"$PROGRAM\" query rec --spec all.json --format csv --with-events 2>/dev/null";
    assert!(folder.ok(table).contains(STEERING));
    folder.write("table.sh", table);
    let shown = folder.ok("python3 -c 'import pty; pty.spawn([\"sh\", \"table.sh\"])'");
    assert!(shown.contains("\\u009b2J") && !shown.contains(STEERING), "{shown:?}");
}
