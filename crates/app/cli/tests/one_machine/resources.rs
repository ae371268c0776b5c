//! `--memory`, `--cache` and `--jobs` change what a query costs and never its answer, as
//! `contrail bench` shows.

use std::process::Output;

use serde_json::Value;

use crate::harness::Folder;

/// The ten seconds from 11:55.
const LATE_OUTPUTS_UNDER_INDEX: &str =
    r#"{"sinks": [{"time": [1772452500000000000, 1772452510000000000]}], "policy": "index"}"#;

fn generated(guest: &str, instructions: &str) -> Folder {
    let folder = Folder::new();
    folder.ok(&format!("contrail generate {guest} --instructions {instructions} --out rec"));
    folder
}

fn bench(folder: &Folder, options: &str) -> Value {
    folder.json(&format!("contrail bench rec --json {options}"))["runs"][0].take()
}

/// Runs the program, and prints only the most that it and its executors held together, in MiB.
fn weighed(arguments: &str) -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/one_machine/weigh.py");
    format!("python3 '{script}' \"$PROGRAM\" {arguments}")
}

/// Of a guest that echoes `count` messages of `len` bytes.
fn echoed(count: usize, len: u32) -> Folder {
    echoed_bytes(count, len, b'x')
}

fn echoed_bytes(count: usize, len: u32, byte: u8) -> Folder {
    let header = [&1_u64.to_le_bytes()[..], &7_u32.to_le_bytes(), &len.to_le_bytes()].concat();
    let message = [header, vec![byte; len as usize]].concat();
    let folder = Folder::new();
    folder.write("guest.elf", contrail_testkit::echo_elf(len));
    folder.write("traffic.bin", [&b"TRAFFIC1"[..], &message.repeat(count)].concat());
    folder.ok("contrail record guest.elf --traffic traffic.bin --out rec");
    folder
}

fn peak_mebibytes(run: &Value) -> u64 {
    run["peak_memory_bytes"].as_u64().unwrap().div_ceil(1 << 20)
}

fn has_phase(run: &Value, name: &str) -> bool {
    run["phases"].as_array().unwrap().iter().any(|phase| phase["name"] == name)
}

#[test]
fn bench_times_every_way_and_each_phase() {
    let table = generated("routing", "1e7").ok("contrail bench rec --jobs 2");
    for row in ["\nreplay ", "\noracle ", "\nengine ", "\n  log ", "\n  carry ", "\nengine: "] {
        assert!(table.contains(row), "{table}");
    }
}

#[test]
fn memory_bounds_a_listing_of_every_event() {
    let folder = echoed(100_000, 16);
    for options in ["--json", "--sort latest"] {
        let sources = format!("sources rec --output 0- --all --jobs 2 --memory 192MiB {options}");
        let peak_mebibytes: u64 = folder.ok(&weighed(&sources)).parse().unwrap();
        assert!(peak_mebibytes <= 192, "{options}: {peak_mebibytes} MiB");
    }
    let answer = folder.json("contrail sources rec --output 0-39999 --all --json");
    assert_eq!(answer["outputs"]["listed"][39_999]["last_input"]["number"], 39_999);
}

#[test]
fn memory_bounds_a_table_with_the_texts_of_long_binary_events() {
    let folder = echoed_bytes(70_000, 1024, 0xc8);
    folder.write("query.json", r#"{"grain": "event"}"#);
    let query = "query rec --spec query.json --format parquet --out table --with-events --jobs 1 --memory 200MiB";
    let peak_mebibytes: u64 = folder.ok(&weighed(query)).parse().unwrap();
    assert!(peak_mebibytes <= 200, "{peak_mebibytes} MiB");
}

#[test]
fn memory_bounds_the_engines_whole_process() {
    const LIMIT_MEBIBYTES: u64 = 192;
    for guest in ["routing", "blowup"] {
        let folder = generated(guest, "2e8");
        folder.write("q.json", LATE_OUTPUTS_UNDER_INDEX);
        let options = "--only engine --spec q.json --jobs 4";
        let free = bench(&folder, &format!("{options} --memory 16GiB"));
        let bound = bench(&folder, &format!("{options} --memory {LIMIT_MEBIBYTES}MiB"));
        assert!(peak_mebibytes(&free) > LIMIT_MEBIBYTES, "the limit must bite: {guest}: {free}");
        assert!(peak_mebibytes(&bound) <= LIMIT_MEBIBYTES, "{guest}: {bound}");
        assert_eq!(bound["answer"], free["answer"], "{guest}");
        // Those figures are the engine's own, so the system is asked too.
        let query = format!("query rec --spec q.json --jobs 4 --memory {LIMIT_MEBIBYTES}MiB");
        let peak_mebibytes: u64 = folder.ok(&weighed(&query)).parse().unwrap();
        assert!(peak_mebibytes <= LIMIT_MEBIBYTES, "{guest}: {peak_mebibytes} MiB");
    }
}

/// Gigabytes of text pass through the command, in blocks that any of its threads may take and free.
#[test]
fn memory_bounds_a_long_answer_from_a_graph() {
    let folder = generated("routing", "3e9");
    folder.write("q.json", "{}");
    folder.ok("contrail link rec --policy data --jobs 4");
    let query = weighed("query rec --spec q.json --jobs 4 --memory 128MiB");
    let peak: u64 = folder.ok(&format!("TOKIO_WORKER_THREADS=32 {query}")).parse().unwrap();
    assert!(peak <= 128, "{peak} MiB");
}

/// This query's files take over 300 MiB where there is room.
#[test]
fn memory_bounds_the_files_too_where_they_are_kept_in_memory() {
    const LIMIT_MEBIBYTES: u64 = 192;
    let folder = generated("blowup", "2e8");
    folder.write("q.json", LATE_OUTPUTS_UNDER_INDEX);
    let tmpfs = tempfile::tempdir_in("/dev/shm").unwrap();
    let tmpfs = tmpfs.path().display();
    assert_eq!(folder.ok(&format!("stat --file-system --format %T {tmpfs}")), "tmpfs\n");
    for cache in ["none".to_owned(), tmpfs.to_string()] {
        let limits = format!("--jobs 4 --memory {LIMIT_MEBIBYTES}MiB --cache {cache}");
        let query = weighed(&format!("query rec --spec q.json {limits}"));
        let peak_mebibytes: u64 =
            folder.ok(&format!("TMPDIR={tmpfs} TMPFS={tmpfs} {query}")).parse().unwrap();
        assert!(peak_mebibytes <= LIMIT_MEBIBYTES, "--cache {cache}: {peak_mebibytes} MiB");
    }
}

#[test]
fn executors_make_no_native_code_if_it_is_turned_off() {
    let folder = generated("mixer", "3e8");
    // Prints the executors' mappings that can be run and come from no file.
    let watched = r#"
        "$PROGRAM" replay rec >/dev/null &
        while kill -0 $!; do
            for executor in $(cat /proc/$!/task/*/children); do
                grep 'r-xp 0* 00:00 0 *$' /proc/$executor/maps
            done
        done
        wait $!"#;
    assert_eq!(folder.ok(&format!("export CONTRAIL_INTERPRET=1; {watched}")), "");
    if cfg!(target_arch = "x86_64") {
        let is_seen = |_| !folder.ok(&format!("unset CONTRAIL_INTERPRET; {watched}")).is_empty();
        assert!((0..20).any(is_seen), "the watch must be able to see native code");
    }
}

/// The oracle does not spill, and this guest's graph would take gigabytes.
#[test]
fn the_oracle_gives_up_before_it_passes_its_memory() {
    let folder = generated("blowup", "2e8");
    folder.write("q.json", LATE_OUTPUTS_UNDER_INDEX);
    let script = weighed("query rec --spec q.json --sequential --memory 128MiB");
    let peak_mebibytes: u64 = folder.fails(&script, 1, &["--memory"]).parse().unwrap();
    assert!(peak_mebibytes <= 128, "{peak_mebibytes}");
}

/// Each byte has a set of its own, so these take over a gigabyte in one sweep.
#[test]
fn passes_over_huge_events_give_up_before_they_pass_the_memory() {
    let (folder, larger) = (echoed(4, 4 << 20), echoed(4, 6 << 20));
    for query in ["{}", r#"{"sinks": [{"events": [1, 3]}]}"#] {
        for (folder, limit) in [(&folder, 300), (&larger, 400)] {
            folder.write("q.json", query);
            let script = weighed(&format!("query rec --spec q.json --jobs 1 --memory {limit}MiB"));
            let peak_mebibytes: u64 =
                folder.fails(&script, 1, &["budget", "--memory"]).parse().unwrap();
            assert!(peak_mebibytes <= limit, "{query}: {peak_mebibytes} MiB of {limit}");
        }
        // These may be enough.
        for limit in [400, 500, 600] {
            let script = weighed(&format!("query rec --spec q.json --jobs 1 --memory {limit}MiB"));
            let Output { status, stdout, stderr } = folder.run(&script);
            let message = String::from_utf8_lossy(&stderr);
            assert!(status.success() || message.contains("budget"), "{query}: {message}");
            let peak_mebibytes: u64 = String::from_utf8(stdout).unwrap().parse().unwrap();
            assert!(peak_mebibytes <= limit, "{query}: {peak_mebibytes} MiB of {limit}");
        }
    }
}

/// With more memory, one epoch takes in more of the events than a pass can then hold.
#[test]
fn more_memory_turns_no_answer_into_a_refusal() {
    let folder = echoed(4, 4 << 20);
    folder.write("q.json", "{}");
    let [least, less, more] = [400, 500, 1000].map(|limit| {
        let query = format!("contrail query rec --spec q.json --jobs 1 --memory {limit}MiB");
        folder.ok(&format!("{query} > rows && wc -l < rows && cksum < rows && rm rows"))
    });
    assert!(less.starts_with(&format!("{}\n", 16 << 20)), "{less}");
    assert_eq!([&least, &more], [&less; 2]);
}

#[test]
fn a_cache_spares_the_next_process_its_replay() {
    let folder = generated("routing", "1e7");
    let cold = bench(&folder, "--only engine --cache cache --jobs 3");
    let warm = bench(&folder, "--only engine --cache cache --jobs 1");
    let uncached = bench(&folder, "--only engine --cache none --epoch-instructions 123457");
    assert_eq!([&cold, &warm, &uncached].map(|run| has_phase(run, "log")), [true, false, true]);
    assert_eq!([&warm["answer"], &uncached["answer"]], [&cold["answer"]; 2]);
    assert!(!folder.path("none").exists());
}

/// Each query's summaries take over half of the disk.
#[test]
fn cached_summaries_give_way_to_a_query_that_needs_the_disk() {
    let folder = generated("learner", "6e7 --checkpoint-every 5000000");
    folder
        .ok("contrail generate learner --instructions 6e7 --checkpoint-every 5000001 --out other");
    folder.write("q.json", r#"{"sources": [{"events": [0, 40]}], "grain": "event"}"#);
    folder.write(
        "on-small-disk.sh",
        r#"mkdir disk && mount -t tmpfs -o size=24m none disk &&
        "$PROGRAM" query other --spec q.json --cache disk --jobs 2 > /dev/null &&
        "$PROGRAM" query rec --spec q.json --cache disk --jobs 2"#,
    );
    let expected = folder.ok("contrail query rec --spec q.json --jobs 2");
    assert_eq!(folder.ok("unshare --map-root-user --mount sh on-small-disk.sh"), expected);
}

/// A summary's size is known only once it is sealed, so the cache may pass its size by those under way.
#[test]
fn cache_size_bounds_the_summaries_of_a_running_query() {
    let folder = generated("routing", "2e8");
    folder.write("q.json", r#"{"sources": [{"bytes": [0, 9]}]}"#);
    let [unbounded, bounded] = ["1GiB", "2MiB"].map(|size| {
        let options =
            format!("--jobs 2 --epoch-instructions 2000000 --cache {size} --cache-size {size}");
        let held_bytes = || -> u64 {
            let files = folder.path(size).read_dir().into_iter().flatten().flatten();
            files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
        };
        std::thread::scope(|scope| {
            let query =
                scope.spawn(|| folder.ok(&format!("contrail query rec --spec q.json {options}")));
            let mut peak_bytes = 0;
            while !query.is_finished() {
                peak_bytes = held_bytes().max(peak_bytes);
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
            (query.join().unwrap(), peak_bytes >> 10)
        })
    });
    assert!(bounded.0 == unbounded.0);
    assert!(unbounded.1 > 8192 && bounded.1 < 4096, "{} and {} KiB", unbounded.1, bounded.1);
}

#[test]
fn a_cache_deletes_only_what_an_edition_of_the_program_has_put_there() {
    let folder = generated("routing", "1e6");
    let run = "5e".repeat(32);
    let outdated = format!("0123456789ab-{run}-data-0-0-0-1000-1f.summary");
    let copy = outdated.replace(".summary", " (copy).summary");
    let users = ["notes.summary", "2026-03-02-routing-7-1-2-3.summary", &copy];
    folder.ok("mkdir cache");
    let names = users.into_iter().chain([&*outdated]);
    names.for_each(|name| folder.write(&format!("cache/{name}"), "text"));
    bench(&folder, "--only engine --cache cache --jobs 1");
    let exists = |name: &str| folder.path("cache").join(name).exists();
    assert_eq!((users.map(exists), exists(&outdated)), ([true; 3], false));
}

#[test]
fn a_job_may_have_more_files_than_the_process_has_descriptors() {
    let folder = generated("routing", "4e6");
    folder.write("q.json", r#"{"grain": "event"}"#);
    let expected = folder.ok("contrail query rec --spec q.json --sequential");
    folder.ok("mkdir temporary");
    for command in ["query rec --spec q.json", "link rec --policy data"] {
        let limited = "ulimit -n 256; TMPDIR=$PWD/temporary contrail";
        folder.ok(&format!("{limited} {command} --jobs 2 --epoch-instructions 10000"));
        assert_eq!(folder.ok("find temporary -name 'contrail-overflow-*'"), "");
    }
    assert!(folder.ok("contrail query rec --spec q.json") == expected);
}

/// It is echoed, so it is an input and an output, each beyond one core's share of the memory.
#[test]
fn a_huge_event_borrows_the_memory_of_other_cores_or_is_refused() {
    let folder = echoed(1, 6 << 20);
    folder.write("q.json", r#"{"sinks": [{"bytes": [5000000, 5000000]}]}"#);
    let query = "contrail query rec --spec q.json --jobs 32 --memory";
    assert_eq!(folder.ok(&format!("{query} 1GiB")), "5000000\t5000000\n");
    let cramped = format!("{query} 256MiB --epoch-instructions 1000000");
    folder.fails(&cramped, 1, &["its replay needs over", "--memory"]);
}

/// The peak in MiB, and whether the command succeeded. A refusal must name the remedy.
fn peak_of(folder: &Folder, arguments: &str) -> (u64, bool) {
    let output = folder.run(&weighed(arguments));
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() || complaint.contains("--memory"), "{arguments}: {complaint}");
    (String::from_utf8(output.stdout).unwrap().parse().unwrap(), output.status.success())
}

#[test]
fn memory_bounds_a_question_about_a_huge_event() {
    let source = "#include <contrail.h>
        static char in[1], zeros[100 << 20];
        int main(void) { contrail_recv(in, 1); contrail_send(zeros, sizeof zeros, 7); }";
    let folder = crate::questions::built(source, &[(1, 7, "a")]);
    folder.ok(&format!("{} rec", crate::questions::RECORD));
    // The last selects no input, so it gets as far as showing the output.
    for question in [
        "sources rec --output 0 --bytes 0",
        "explain rec --input 0 --output 0:0",
        "sources rec --output 0 --channel 9",
    ] {
        let (peak, _) = peak_of(&folder, &format!("{question} --jobs 1 --memory 128MiB"));
        assert!(peak <= 128, "{question}: {peak} MiB");
    }
}

/// A linked recording, whose one output has a set of `input_bytes / 2` runs.
fn sum_of_every_other_byte(input_bytes: usize) -> Folder {
    let source = "#include <contrail.h>
        static unsigned char in[INPUT_BYTES];
        int main(void) {
            unsigned sum = 0;
            contrail_recv(in, sizeof in);
            for (unsigned at = 0; at < sizeof in; at += 2) sum += in[at];
            contrail_send(&sum, sizeof sum, 8);
        }";
    let source = source.replace("INPUT_BYTES", &input_bytes.to_string());
    let folder = crate::questions::built(&source, &[(1, 7, &"a".repeat(input_bytes))]);
    let record = crate::questions::RECORD;
    folder.ok(&format!(
        "{record} rec --checkpoint-every 1e6 && contrail link rec --policy data --jobs 1"
    ));
    folder
}

#[test]
fn memory_bounds_an_answer_whose_one_set_has_a_million_runs() {
    let folder = sum_of_every_other_byte(2 << 20);
    for form in ["", "--json"] {
        let question =
            format!("sources rec --output 0 --policy data --jobs 1 --memory 128MiB {form}");
        let (peak, is_answered) = peak_of(&folder, &question);
        assert!(is_answered && peak <= 128, "{question}: {peak} MiB");
    }
}

/// With no byte named, `explain` asks a query of its own to choose two.
#[test]
fn memory_bounds_an_explanation_whose_rows_have_millions_of_runs() {
    let folder = sum_of_every_other_byte(5 << 20);
    let question = "explain rec --input 0 --output 0 --policy data --jobs 1 --memory 128MiB";
    let (peak, _) = peak_of(&folder, question);
    assert!(peak <= 128, "the command took {peak} MiB");
}
