//! Who was affected: events by their peers, by regular expressions, and by a field of theirs.

use std::ops::ControlFlow;

use contrail_machine::InstructionCount;
use contrail_query::Range;
use contrail_recording::{
    Needle, Options, Recording, RetentionOrder, Saving, Side, TrafficReader, create_folder,
    record_and_save,
};
use contrail_testkit::{Guest, Mixing, Route, Socket, System};
use contrail_views::EventFilter;
use serde_json::Value;

use crate::harness::Folder;

const TO_LOG: Route = Route { channel: 1, slot: 0, mixing: Mixing::Forward };
const POISONED: &str = "contrail sinks rec --input 0- --text 9999 --json";

/// A feed's price of 9999 goes into the log, and from the guest's memory to the client.
fn quote(system: &mut System, feed: Socket, client: Socket) {
    system.receive(feed, b"9999", Route { slot: 1, ..TO_LOG });
    system.receive(client, b"GET ", Route { slot: 1, mixing: Mixing::Swap, ..Route::to(client) });
}

fn recorded(system: &System) -> Folder {
    let folder = Folder::with_guest(&system.guests()[0]);
    folder.ok("contrail record guest.elf --traffic traffic.bin --out rec");
    folder
}

fn shop() -> Folder {
    shop_whose_greetings_end_with("")
}

fn shop_whose_greetings_end_with(ending: &str) -> Folder {
    let mut system = System::with_services(1);
    let feed = system.accept(0, "198.51.100.7:5000");
    let clients = ["192.0.2.1:4000", "192.0.2.1:4001", "192.0.9.9:4000"];
    let [shared, other, stranger] = clients.map(|client| system.accept(0, client));
    for (client, greeting) in [
        (shared, "Customer: ada"),
        (other, "customer: Bob\x1b"),
        (stranger, "hello"),
        (shared, "Customer: cy"),
    ] {
        system.receive(client, format!("{greeting}{ending}").as_bytes(), TO_LOG);
        quote(&mut system, feed, client);
    }
    recorded(&system)
}

fn groups(folder: &Folder, options: &str) -> Vec<String> {
    let groups = folder.json(&format!("{POISONED} {options}"))["outputs"]["groups"].take();
    let spell = |group: &Value| format!("{} {}", group["events"], group["name"].as_str().unwrap());
    groups.as_array().unwrap().iter().map(spell).collect()
}

fn found(folder: &Folder, options: &str) -> Vec<String> {
    let events =
        folder.json(&format!("contrail events rec --inputs --json {options}"))["events"].take();
    events.as_array().unwrap().iter().map(|event| event["text"].as_str().unwrap().into()).collect()
}

#[test]
fn an_answer_is_grouped_and_filtered_by_peer() {
    let folder = shop();
    let by_peer = ["4 (no known peer)", "3 192.0.2.1", "1 192.0.9.9"];
    assert_eq!(groups(&folder, "--group peer"), by_peer);
    assert_eq!(groups(&folder, "--group port"), ["4 (no known peer)", "4 port 7000"]);
    assert_eq!(groups(&folder, "--group peer --peer 192.0.0.0/16"), by_peer[1..]);
    assert_eq!(groups(&folder, "--group channel --peer 192.0.2.1:4001"), ["1 channel 102"]);
    folder.fails(&format!("{POISONED} --peer ada"), 2, &["write a peer as"]);
}

#[test]
fn the_json_has_every_group_or_counts_those_that_a_limit_leaves_out() {
    let mut system = System::with_services(1);
    let feed = system.accept(0, "198.51.100.7:5000");
    for number in 1..=30 {
        let client = system.accept(0, &format!("192.0.2.{number}:4000"));
        quote(&mut system, feed, client);
    }
    let folder = recorded(&system);
    for question in ["--group peer", "--group peer --across --outside 0.0.0.0/0"] {
        for (limit, listed, further) in [("", 31, 0), ("--limit 20", 20, 11)] {
            let outputs = folder.json(&format!("{POISONED} {question} {limit}"))["outputs"].take();
            assert_eq!(outputs["groups"].as_array().unwrap().len(), listed, "{question} {limit}");
            assert_eq!(outputs["further_groups"], further, "{question} {limit}");
        }
    }
}

#[test]
fn a_reply_gets_every_value_that_its_connection_has_carried() {
    let folder = shop_whose_greetings_end_with("\n");
    let field = "--field '^customer: (.*)' --ignore-case --peer 0.0.0.0/0";
    assert_eq!(
        groups(&folder, field),
        ["2 ada or cy or (no match)", "1 Bob\\u{1b} or (no match)", "1 (no match)"]
    );
    assert_eq!(groups(&folder, "--field '9{3}'"), ["4 999", "4 999 or (no match)"]);

    let within = folder.json(&format!("{POISONED} {field} --within cy"))["outputs"].take();
    assert_eq!((&within["matching"], within["listed"].as_array().unwrap().len()), (&2.into(), 2));
    assert_eq!(within["listed"][0]["channel_info"]["peer"], "192.0.2.1:4000");
    folder.fails(&format!("{POISONED} --field '('"), 2, &["not valid: unclosed group"]);
    folder.fails(&format!("{POISONED} --group field"), 2, &["which field"]);
    folder.fails(&format!("{POISONED} --within ada"), 2, &["needs --group"]);
}

#[test]
fn requests_in_one_packet_are_told_apart_by_their_framing() {
    let mut system = System::with_services(1);
    let [proxy, feed] = ["192.0.2.1:4000", "192.0.2.2:1"].map(|peer| system.accept(0, peer));
    let requests =
        ["ann", "bob", "cy"].map(|name| format!("GET / HTTP/1.1\r\nCustomer: {name}\r\n\r\n"));
    system.receive(proxy, requests.concat().as_bytes(), TO_LOG);
    for price in ["1111", "9999", "2222"] {
        let reply = format!("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n{price}\n");
        system.receive(feed, reply.as_bytes(), Route::to(proxy));
    }
    let (folder, field) = (recorded(&system), r"--field 'Customer: (\w+)'");
    assert_eq!(groups(&folder, field), ["1 ann or bob or cy"]);
    assert_eq!(groups(&folder, &format!("{field} --framing http")), ["1 bob"]);
    assert_eq!(groups(&folder, &format!("{field} --requests ^GET --replies ^HTTP")), ["1 bob"]);

    let sources = format!("contrail sources rec --output 0- --text bob {field}");
    let told = folder.ok(&sources);
    assert!(told.contains("ann or bob or cy") && told.contains("--framing"), "{told}");
    for (options, matching) in [("bob", 1), ("bob --framing http", 1), ("ann --framing http", 0)] {
        let inputs = folder.json(&format!("{sources} --json --within {options}"))["inputs"].take();
        assert_eq!(inputs["matching"], matching, "{options}");
    }
    folder.fails(&format!("{POISONED} --framing http"), 2, &["--field"]);
    folder.fails(&format!("{sources} --requests ^GET"), 2, &["--replies"]);
}

#[test]
fn a_connection_without_addresses_is_framed_and_its_peer_is_unknown() {
    let mut system = System::with_services(1);
    let [proxy, backend] = ["open", "connected"].map(|it| system.open_without_addresses(0, it));
    system.receive(proxy, b"to=ann\nto=bob\nto=cy\n", Route::to(backend));
    for price in ["1111\n", "9999\n", "2222\n"] {
        system.receive(backend, price.as_bytes(), Route::to(proxy));
    }
    let (folder, field) = (recorded(&system), r"--field 'to=(\w+)'");
    assert_eq!(groups(&folder, field), ["1 ann or bob or cy"]);
    for framing in ["--framing lines", "--requests ^to --replies '^[0-9]'"] {
        assert_eq!(groups(&folder, &format!("{field} {framing}")), ["1 bob"]);
        // On the connection that the guest dialled, its outputs are the requests.
        let sources = "contrail sources rec --output 0- --text 9999 --json";
        let inputs = folder.json(&format!("{sources} {field} {framing}"))["inputs"].take();
        assert_eq!(inputs["groups"][0]["name"], "bob");
    }
    for command in [POISONED, "contrail events rec --outputs --contains 9999"] {
        let says = ["incomplete", "the peer of 1 further event", "no addresses"];
        folder.fails(&format!("{command} --peer 192.0.2.1"), 1, &says);
    }
}

#[test]
fn a_search_by_peer_says_when_the_guest_has_no_addresses() {
    let folder = Folder::with_recording();
    for command in ["events rec", "sinks rec --input 0"] {
        let told = folder.ok(&format!("contrail {command} --peer 192.0.2.1 2>&1"));
        assert!(told.contains("--peer matches nothing"), "{told}");
    }
}

#[test]
fn an_option_that_would_be_ignored_is_refused() {
    let folder = shop();
    for option in ["--among 're*'", "--outside 192.0.2.1", "--crossings"] {
        folder.fails(&format!("{POISONED} --channel 1 {option}"), 2, &["--across"]);
        folder.fails(&format!("{POISONED} --compared {option}"), 2, &["--compared"]);
    }
    folder.fails(&format!("{POISONED} --compared --label a=b"), 2, &["--compared"]);
}

#[test]
fn every_event_with_the_text_that_is_asked_about_is_shown_or_counted() {
    let folder = shop();
    let shows = |question: &str, options: &str, expected: &str| {
        let told = folder.ok(&format!("contrail {question} {options} || true"));
        assert!(told.contains(expected), "{question} {options}: {told}");
    };
    let replies = "sources rec --output 0- --text 9999";
    shows(replies, "--across", "192.0.9.9");
    shows(replies, "--across --limit 3", "... and 5 more");
    shows(replies, "--channel 12345", "192.0.9.9");
    shows("sinks rec --input 0- --text GET", "--compared", "192.0.9.9");
    shows("sinks rec --input 0- --text Customer", "--across", "Customer: cy");
    shows("sinks rec --input 0- --text 9999", "--channel 102", "also in 3 more inputs");
}

#[test]
fn a_search_takes_a_regular_expression_a_peer_and_any_case() {
    let folder = shop();
    assert_eq!(found(&folder, "--matches '^C\\w+: [a-c]'"), ["Customer: ada", "Customer: cy"]);
    assert_eq!(found(&folder, "--contains 'R: bOB' --ignore-case"), ["customer: Bob\x1b"]);
    assert!(found(&folder, "--contains 'R. bOB' --ignore-case").is_empty());
    assert_eq!(found(&folder, "--peer 192.0.9.9"), ["hello", "GET "]);
    let marked =
        folder.json("contrail events rec --inputs --matches 'l+|h' --peer 192.0.9.9 --json");
    assert_eq!(marked["events"][0]["marked"], serde_json::json!([[0, 0], [2, 3]]));
    folder.fails("contrail events rec --matches 'a{9999}{9999}'", 2, &["size limit"]);
}

#[test]
fn case_is_also_ignored_in_what_is_asked_about_and_in_a_groups_name() {
    let folder = shop_whose_greetings_end_with("\n");
    for (option, counts) in [("", [2, 2, 0, 0]), ("--ignore-case", [3, 3, 1, 1])] {
        let questions = [
            "--text Customer",
            "--pattern Customer",
            r"--text 9999 --peer 0.0.0.0/0 --field 'r: (\w+)' --within BOB",
            "--text ada --group word --within CUSTOMER",
        ];
        let matching = |question| {
            let command = format!("contrail sinks rec --input 0- --json {question} {option}");
            folder.json(&command)["outputs"]["matching"].take()
        };
        assert_eq!(questions.map(matching), counts, "{option}");
    }
}

#[test]
fn a_search_for_whole_words_passes_over_longer_words() {
    let folder = shop();
    assert_eq!(found(&folder, "--contains customer --whole-word"), ["customer: Bob\x1b"]);
    assert_eq!(found(&folder, "--contains 'CUSTOMER: cy' -w -i"), ["Customer: cy"]);
    assert!(found(&folder, "--contains ustomer --whole-word").is_empty());
    folder.fails("contrail events rec --contains ': ' --whole-word", 2, &["a letter or a digit"]);
}

#[test]
fn a_peer_is_found_however_long_ago_its_connection_was_opened() {
    let mut system = System::with_services(1);
    let feed = system.accept(0, "198.51.100.7:5000");
    let chatter = |system: &mut System, rounds| {
        for _ in 0..rounds {
            let passer_by = system.accept(0, "203.0.113.1:4000");
            (0..500).for_each(|_| system.receive(passer_by, b".", TO_LOG));
        }
    };
    chatter(&mut system, 300);
    let patient = system.accept(0, "192.0.2.1:4000");
    chatter(&mut system, 1200);
    quote(&mut system, feed, patient);
    assert_eq!(groups(&recorded(&system), "--group peer"), ["1 (no known peer)", "1 192.0.2.1"]);
}

/// Ann's connection was opened in the part of the run that has expired, and Bob's later.
fn shop_with_an_expired_start() -> Folder {
    let mut system = System::with_services(1);
    let ann = system.accept(0, "192.0.2.1:4000");
    system.receive(ann, b"Customer: ann\n", TO_LOG);
    (0..500).for_each(|_| system.receive(ann, b".", TO_LOG));
    let [feed, bob] = ["198.51.100.7:5000", "192.0.2.2:4000"].map(|peer| system.accept(0, peer));
    system.receive(bob, b"Customer: bob\n", TO_LOG);
    [ann, bob].into_iter().for_each(|client| quote(&mut system, feed, client));
    recorded_without_its_start(&system.guests()[0])
}

fn recorded_without_its_start(guest: &Guest) -> Folder {
    let folder = Folder::new();
    let (saving, saved) = (Saving::continuous(Box::new(|_| {})), InstructionCount(u64::MAX));
    let (keep_from, key_period) = (InstructionCount(3000), Default::default());
    saving.retention.set(Some(RetentionOrder { keep_from, saved, key_period }));
    let (store, options) =
        (create_folder(&folder.path("rec")).unwrap(), Options::checkpoint_every(500));
    let traffic = &mut TrafficReader::new(&guest.traffic[..]).unwrap();
    let carry_on = &mut |_| ControlFlow::Continue(());
    record_and_save(store, &guest.elf, traffic, &options, carry_on, saving).unwrap();
    folder
}

#[test]
fn a_search_by_peer_counts_the_events_whose_peers_have_expired() {
    let folder = shop_with_an_expired_start();
    let incomplete = |command: &str| {
        let command = format!("{command} --peer 192.0.2.0/24");
        let printed = folder.fails(&command, 1, &["incomplete", "the peer of 1 further event"]);
        serde_json::from_str::<Value>(&printed).unwrap_or_default()
    };
    for recordings in ["rec", "'re*'"] {
        let found = incomplete(&format!("contrail events {recordings} --contains 9999 --json"));
        assert_eq!(
            (found["events"].as_array().unwrap().len(), &found["unknown_peers"]),
            (1, &1.into())
        );
    }
    let outputs = incomplete(POISONED)["outputs"].take();
    assert_eq!([&outputs["matching"], &outputs["unknown_peers"]], [1, 1]);
    incomplete("contrail sinks rec --input 0- --text 9999");
    let of_bob = "contrail events rec --contains bob --peer 192.0.2.0/24 --json";
    let printed = folder.fails(of_bob, 1, &["lacks a part of the wanted time"]);
    assert_eq!(serde_json::from_str::<Value>(&printed).unwrap()["unknown_peers"], 0);

    let search = contrail_views::Search {
        sides: vec![Side::Inputs, Side::Outputs],
        times: Range::ALL,
        channels: Range::ALL,
        filter: EventFilter {
            needle: Needle::Text("9999".into()),
            peers: "192.0.2.0/24".parse().ok(),
        },
        start: 0,
    };
    let page =
        contrail_views::search(&Recording::open_folder(&folder.path("rec")).unwrap(), &search)
            .unwrap();
    assert_eq!((page.events.len(), page.unknown_peers.0), (1, 1));
}

#[test]
fn a_reply_on_a_connection_whose_start_has_expired_could_be_anybodys() {
    let folder = shop_with_an_expired_start();
    for framing in ["", "--framing lines"] {
        let field = format!(r"--field 'Customer: (\w+)' {framing}");
        assert!(groups(&folder, &field).contains(&"1 bob or (no match)".into()));
        // The first group is the log's.
        let within = groups(&folder, &format!("{field} --within ann"));
        assert_eq!(within, ["2 bob or (expired)", "1 (expired)"]);
    }
}

#[test]
fn a_lasting_connection_stays_one_though_every_notice_has_expired() {
    let mut system = System::with_services(1);
    let proxy = system.accept(0, "192.0.2.1:4000");
    (0..500).for_each(|_| system.receive(proxy, b".", TO_LOG));
    system.receive(proxy, b"9999 as for to=bob\n", Route::to(proxy));
    let mut guest = system.guests().remove(0);
    let folder = recorded_without_its_start(&guest);
    for command in [POISONED, "contrail events rec --outputs --contains 9999"] {
        folder.fails(&format!("{command} --peer 192.0.2.1"), 1, &["the peer of 1 further event"]);
    }
    // As in every program that the kit has built.
    guest.elf.extend(b"start 4\n");
    let folder = recorded_without_its_start(&guest);
    assert_eq!(groups(&folder, r"--field 'to=(\w+)'"), ["1 bob or (expired)"]);
}
