//! `contrail link`, and queries that read its graph or do without it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use contrail_graph::{InMemory, Objects, Root};
use contrail_testkit::Guest;

use crate::harness::Folder;

const WIDE: &str = r#"{"grain": "event"}"#;
const FORWARD: &str = r#"{"sources": [{"events": [0, 15]}], "grain": "event"}"#;

/// Checks the answer, and returns the names of the tasks in the query's trace.
fn tasks_of(folder: &Folder, options: &str, expected: &str) -> BTreeSet<String> {
    let query = "contrail query rec --spec q.json --format canonical --jobs 2 --trace trace.json";
    assert!(folder.ok(&format!("{query} {options}")) == expected, "the answer is wrong");
    let trace = folder.json("cat trace.json");
    let slices = trace["traceEvents"].as_array().unwrap().iter().filter(|event| event["ph"] == "X");
    for replay in
        slices.clone().filter(|it| it["name"] == "replay" && it["args"]["problem"].is_null())
    {
        assert!(replay["args"]["read_bytes"].as_u64() > Some(0), "{replay}");
    }
    let tasks: BTreeSet<_> = slices.map(|slice| slice["name"].to_string()).collect();
    assert!(!tasks.is_empty(), "{trace}");
    tasks
}

#[test]
fn a_link_is_under_data_by_default_and_one_under_table_serves_the_commands() {
    let folder = Folder::new();
    folder.ok("contrail generate routing --instructions 1e7 --out rec");
    let ask = "contrail sources rec --output 20 --json --trace trace.json";
    let expected = folder.ok(ask);
    assert!(folder.ok("contrail link rec --jobs 2").starts_with("data: linked, in "));
    assert!(folder.ok("contrail link rec --policy table").starts_with("table: linked, in "));
    assert_eq!(folder.ok(ask), expected);
    assert!(folder.ok("cat trace.json").contains("read graph"));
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

    let said = folder.ok("contrail link rec --policy data --jobs 2 --trace link.json");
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
    // Only a query that follows its sources reads the index, and it may read any of its objects.
    type Choose = fn(GraphFiles) -> Vec<PathBuf>;
    let victims: [(&str, Choose); 5] = [
        (WIDE, |files| vec![files.state]),
        (WIDE, |files| vec![files.root]),
        (WIDE, |files| vec![files.volume]),
        (WIDE, |files| {
            Vec::from_iter(files.segments.into_iter().max_by_key(|it| size_of_file(it)))
        }),
        (FORWARD, |files| files.index),
    ];
    for (query, choose) in victims {
        folder.write("q.json", query);
        let expected =
            folder.ok("contrail query rec --spec q.json --format canonical --sequential");
        let replaying = tasks_of(&folder, "--cold", &expected);
        let replays = || !tasks_of(&folder, "", &expected).is_disjoint(&replaying);
        assert!(!expected.is_empty() && !replays());
        for harm in harms {
            let paths = choose(GraphFiles::of(&folder));
            for path in &paths {
                let mut bytes = fs::read(path).unwrap();
                harm(&mut bytes);
                fs::write(path, bytes).unwrap();
            }
            assert!(replays(), "{paths:?}");
            folder.ok("contrail link rec --policy data --jobs 2");
            assert!(!replays(), "{paths:?} were not made again");
        }
    }
}

/// The objects of the one graph of `rec`.
struct GraphFiles {
    state: PathBuf,
    root: PathBuf,
    volume: PathBuf,
    segments: Vec<PathBuf>,
    index: Vec<PathBuf>,
}

impl GraphFiles {
    fn of(folder: &Folder) -> GraphFiles {
        let graph = folder.path(folder.ok("echo rec/derived/*/graphs/data").trim());
        let state = folder.json("cat rec/derived/*/graphs/data/state");
        let (name, objects) = (state["linked"]["manifest"].as_str().unwrap(), InMemory::default());
        let root = Root::decode(name, &fs::read(graph.join(name)).unwrap()).unwrap();
        let [entry] = &root.volumes[..] else { panic!("{root:?}") };
        objects.put(&entry.name, fs::read(graph.join(&entry.name)).unwrap()).unwrap();
        let volume = entry.load(&objects).unwrap();
        GraphFiles {
            state: graph.join("state"),
            root: graph.join(name),
            volume: graph.join(&entry.name),
            segments: volume.segment_objects().map(|name| graph.join(name)).collect(),
            index: volume.index_objects().map(|name| graph.join(name)).collect(),
        }
    }
}

fn size_of_file(path: &Path) -> u64 {
    fs::metadata(path).unwrap().len()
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
    folder.ok("contrail link rec-1 --policy data && cp -r rec-1/derived rec-2/");
    let expected = folder.ok("contrail query rec-2 --spec all.json --sequential");
    assert!(!expected.is_empty());
    assert!(folder.ok("contrail query rec-2 --spec all.json") == expected);
}

#[test]
fn a_graph_in_the_place_of_another_recordings_or_policys_changes_no_answer() {
    let folder = two_recordings();
    folder.ok("contrail link rec-1 --policy data && contrail link rec-2 --policy data");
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
        as_user(maker, "link rec --policy data");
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
    assert!(folder.ok("contrail link rec --policy data --jobs 1").starts_with("data: linked"));
    assert!(folder.ok("contrail info rec").contains("data: linked"));
    assert_eq!(folder.ok("echo {} | contrail query rec --spec -"), "");
}

#[test]
fn linking_follows_no_symbolic_link_out_of_the_recording() {
    let folder = two_recordings();
    folder.ok("contrail link rec-1 --policy data && mkdir home && echo precious > home/file");
    folder.ok("ln -s $PWD/home $(dirname $(find rec-1/derived -name state))/trap");
    let linking = folder.run("contrail link rec-1 --policy data --again");
    assert_eq!(folder.ok("cat home/file"), "precious\n");
    assert!(String::from_utf8_lossy(&linking.stderr).contains("no place for a graph"));
    folder.ok("contrail query rec-1 --spec all.json");
}

#[test]
fn a_forward_query_whose_descendants_fit_in_no_executor_is_answered_by_a_replay() {
    let folder = Folder::new();
    folder.ok("contrail generate routing --instructions 6e8 --out rec");
    folder.ok("contrail link rec --jobs 2 --policy index");
    // The first inputs seed the hash tables, so nearly every union descends from them.
    let query = r#"{"grain": "event", "policy": "index", "sources": [{"events": [0, 15]}]}"#;
    folder.write("q.json", query);
    let expected = folder.ok("contrail query rec --spec q.json --format canonical");
    assert!(!expected.is_empty());
    let replays = |memory| tasks_of(&folder, memory, &expected).contains("\"replay\"");
    assert!(replays("--memory 128MiB"));
    assert!(!replays("--memory 4GiB"), "the graph is kept");
}
