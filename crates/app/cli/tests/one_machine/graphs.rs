//! `contrail link`, and queries that read its graph or do without it.

use std::collections::BTreeSet;
use std::fs;

use contrail_testkit::Guest;

use crate::harness::Folder;

const WIDE: &str = r#"{"grain": "event"}"#;

/// Checks the answer, and returns the names of the tasks in the query's trace.
fn tasks_of(folder: &Folder, options: &str, expected: &str) -> BTreeSet<String> {
    let query = "contrail query rec --spec q.json --format canonical --jobs 2 --trace trace.json";
    assert!(folder.ok(&format!("{query} {options}")) == expected, "the answer is wrong");
    let trace = folder.json("cat trace.json");
    let slices = trace["traceEvents"].as_array().unwrap().iter().filter(|event| event["ph"] == "X");
    let tasks: BTreeSet<_> = slices.map(|slice| slice["name"].to_string()).collect();
    assert!(!tasks.is_empty(), "{trace}");
    tasks
}

#[test]
fn a_graph_spares_the_replay_and_a_damaged_one_costs_only_time() {
    let folder = Folder::new();
    folder.ok("contrail generate routing --instructions 1e7 --out rec");
    folder.write("q.json", WIDE);
    let expected = folder.ok("contrail query rec --spec q.json --format canonical --sequential");
    let replaying = tasks_of(&folder, "", &expected);
    let replays = |options| !tasks_of(&folder, options, &expected).is_disjoint(&replaying);
    assert!(!folder.ok("contrail info rec").contains("linked"));

    let said = folder.ok("contrail link rec --jobs 2 --trace link.json");
    assert!(said.starts_with("data: linked, in "), "{said}");
    assert!(folder.json("cat link.json")["traceEvents"].is_array());
    assert!(folder.ok("contrail info rec").contains(said.trim()));
    assert!(!replays(""));
    assert!(replays("--cold"));

    let harms: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.iter_mut().step_by(64).for_each(|byte| *byte ^= 1),
        Vec::clear,
        |bytes| bytes.truncate(bytes.len() / 64),
    ];
    // The largest object is a segment. The two smallest are the state and the manifest.
    for choice in ["tail -1", "head -1", "head -2 | tail -1"] {
        for harm in harms {
            let by_size = "find rec/derived -type f -printf '%s %p\\n' | sort -n | cut -d' ' -f2";
            let path = folder.path(folder.ok(&format!("{by_size} | {choice}")).trim());
            let mut bytes = fs::read(&path).unwrap();
            harm(&mut bytes);
            fs::write(&path, bytes).unwrap();
            assert!(replays(""), "{}", path.display());
            folder.ok("contrail link rec --jobs 2");
            assert!(!replays(""), "{} was not made again", path.display());
        }
    }
}

/// Holds the recordings `rec-1` and `rec-2`, of two guests, and the query `all.json`.
fn two_recordings() -> Folder {
    let folder = Folder::new();
    for seed in [1, 2] {
        let guest = Guest::random(seed, 20_000);
        folder.write("guest.elf", &guest.elf);
        folder.write("traffic.bin", &guest.traffic);
        folder.ok(&format!("contrail record guest.elf --traffic traffic.bin --out rec-{seed}"));
    }
    folder.write("all.json", "{}");
    folder
}

/// The same happens when a run grows in its folder after it was linked.
#[test]
fn the_graph_of_another_recording_changes_no_answer() {
    let folder = two_recordings();
    folder.ok("contrail link rec-1 && cp -r rec-1/derived rec-2/");
    let expected = folder.ok("contrail query rec-2 --spec all.json --sequential");
    assert!(!expected.is_empty());
    assert!(folder.ok("contrail query rec-2 --spec all.json") == expected);
}

#[test]
fn a_graph_in_the_place_of_another_recordings_or_policys_changes_no_answer() {
    let folder = two_recordings();
    folder.ok("contrail link rec-1 && contrail link rec-2");
    for (from, policy) in [("rec-1", "data"), ("rec-2", "copy")] {
        let copy = format!(
            "cp -r rec-2 moved && cd moved/derived/*/graphs && rm -r data && cp -r ../../../../{from}/derived/*/graphs/data {policy}"
        );
        folder.ok(&format!("rm -rf moved && {copy}"));
        folder.write("q.json", format!(r#"{{"policy": "{policy}"}}"#));
        let expected = folder.ok("contrail query moved --spec q.json --sequential");
        assert!(folder.ok("contrail query moved --spec q.json") == expected, "{from}, {policy}");
        assert!(!folder.ok("contrail info moved").contains("linked"));
    }
}

/// Whoever else makes them can put in any ID, policy and hash.
#[test]
fn graphs_and_cached_summaries_are_believed_only_by_the_user_who_made_them() {
    let folder = Folder::new();
    folder.ok("contrail generate routing --instructions 1e6 --out rec && mkdir temporary");
    folder.write("q.json", WIDE);
    let as_user = |home: &str, command: &str| {
        let user = format!("unset XDG_STATE_HOME; export HOME={home} TMPDIR=$PWD/temporary");
        folder.ok(&format!("{user}; contrail {command} --jobs 2 --trace trace.json"));
        folder.ok("cat trace.json")
    };
    let replays = |home, options| {
        as_user(home, &format!("query rec --spec q.json {options}")).contains("\"replay\"")
    };
    // The last has no home that could be written to.
    for (maker, other) in [("$PWD/ann", "$PWD/bob"), ("/dev/null", "$PWD/ann")] {
        as_user(maker, "link rec");
        assert_eq!([other, maker].map(|user| replays(user, "")), [true, false], "{maker}");
        let cached = [maker, maker, other].map(|user| replays(user, "--cold --cache cache"));
        assert_eq!(cached, [true, false, true], "{maker}");
    }
}

#[test]
fn a_run_of_no_instructions_is_linked() {
    let mut elf = contrail_testkit::echo_elf(1);
    let word = |at: usize| u32::from_le_bytes(elf[at..at + 4].try_into().unwrap()) as usize;
    let (entry, segment) = (word(24), word(28));
    let first_instruction = word(segment + 4) + entry - word(segment + 8);
    elf[first_instruction..][..4].fill(0);
    let folder = Folder::with_guest(&Guest { elf, traffic: b"TRAFFIC1".to_vec() });
    folder.ok("contrail record guest.elf --traffic traffic.bin --out rec");
    assert!(folder.ok("contrail link rec --jobs 1").starts_with("data: linked"));
    assert!(folder.ok("contrail info rec").contains("data: linked"));
    assert_eq!(folder.ok("echo {} | contrail query rec --spec -"), "");
}

#[test]
fn linking_follows_no_symbolic_link_out_of_the_recording() {
    let folder = two_recordings();
    folder.ok("contrail link rec-1 && mkdir home && echo precious > home/file");
    folder.ok("ln -s $PWD/home $(dirname $(find rec-1/derived -name state))/trap");
    let linking = folder.run("contrail link rec-1 --again");
    assert_eq!(folder.ok("cat home/file"), "precious\n");
    assert!(String::from_utf8_lossy(&linking.stderr).contains("no place for a graph"));
    folder.ok("contrail query rec-1 --spec all.json");
}

#[test]
fn a_forward_query_whose_descendants_fit_in_no_executor_is_answered_by_a_replay() {
    let folder = Folder::new();
    folder.ok("contrail generate learner --instructions 3e8 --out rec");
    folder.ok("contrail link rec --jobs 2");
    folder.write("q.json", r#"{"grain": "event", "sources": [{"events": [20, 35]}]}"#);
    let expected = folder.ok("contrail query rec --spec q.json --format canonical");
    assert!(!expected.is_empty());
    let replays = |memory| tasks_of(&folder, memory, &expected).contains("\"replay\"");
    assert!(replays("--memory 128MiB"));
    assert!(!replays("--memory 4GiB"), "the graph is kept");
}
