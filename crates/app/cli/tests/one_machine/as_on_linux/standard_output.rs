//! A write to standard output succeeds only once the host has its bytes, and blocks only its thread.

use std::{
    fs::File,
    io::{BufRead, BufReader, Read, Write},
    os::fd::OwnedFd,
    process::Command,
};

use super::{Program, Service, check, recorder};

#[test]
fn the_first_write_after_the_reader_has_left_fails() {
    let source = r#"static void run(void) {
        int client = next_client();
        read(client, block, 1);
        if (write(1, "order\n", 6) < 0 && errno == EPIPE) write(client, "!", 1);
    }"#;
    let peers = |service: &mut Service| {
        let nothing = OwnedFd::from(File::open("/dev/null").unwrap());
        service.printed = BufReader::new(nothing.into()).lines();
        service.read_to_end(&service.client(b"?"));
    };
    check(source, peers, &["1 bytes, and a clean end"]);
}

#[test]
fn a_write_to_a_full_disk_fails_and_a_later_one_succeeds() {
    let program = Program::build(
        r#"static void run(void) {
            for (int client = next_client(); read(client, block, 1) > 0;)
                dprintf(client, "%d\n", write(1, "order\n", 6) < 0 ? errno : 0);
        }"#,
    );
    // A limit on the size of files that only this one reaches.
    program.folder.ok("truncate -s 1G orders");
    let mut service = program.start(|backend| {
        let (recorder, mut shell) = (recorder(backend), Command::new("bash"));
        shell.args(["-c", r#"exec "$0" "$@" >>orders"#]).arg(recorder.get_program());
        shell.args(recorder.get_args());
        shell
    });
    let client = service.client(b"");
    let mut replies = BufReader::new(&client).lines();
    let errors = ["unlimited", "1073741824", "unlimited"].map(|limit| {
        program.folder.ok(&format!("prlimit --pid {} --fsize={limit}:", service.process.id()));
        (&client).write_all(b"?").unwrap();
        replies.next().unwrap().unwrap()
    });
    assert_eq!(errors, ["0", &libc::EFBIG.to_string(), "0"]);
    assert_eq!(service.stop(), Some(1));
    assert_eq!(program.folder.ok("tail -c 13 orders"), "\0order\norder\n");
}

/// One thread confirms each line that it prints. The other says when no more can be printed.
const PRINTS_UNTIL_STALLED: &str = r#"static int client;
static void *print(void *unused) {
    for (int line = 0; line < 1000 && say("%999d", line) > 0; line++) write(client, "+", 1);
    exit(0);
}
static void run(void) {
    client = next_client();
    int other = next_client();
    pthread_create(&(pthread_t){0}, NULL, print, NULL);
    while (poll(&(struct pollfd){1, POLLOUT}, 1, 0)) usleep(1000);
    write(other, "!", 1);
    pause();
}"#;

#[test]
fn a_stop_loses_no_line_that_was_confirmed_while_the_reader_was_behind() {
    let program = Program::build(PRINTS_UNTIL_STALLED);
    let mut service = program.recorded();
    let (mut client, mut other) = (service.client(b""), service.client(b""));
    other.read_exact(&mut [0]).unwrap();
    assert_eq!(service.stop(), Some(0));
    service.hear(usize::MAX);
    let confirmed = client.read_to_end(&mut Vec::new()).unwrap();
    let arrived = service.seen.iter().filter(|line| line.len() == 999).count();
    assert!((1..=arrived).contains(&confirmed), "{confirmed} were confirmed, of {arrived}");
}

#[test]
fn a_stalled_reader_holds_up_only_the_printing_thread_and_then_gets_each_line_once() {
    let program = Program::build(PRINTS_UNTIL_STALLED);
    let mut service = program.recorded();
    let (_client, mut other) = (service.client(b""), service.client(b""));
    other.read_exact(&mut [0]).unwrap();
    service.hear(usize::MAX);
    assert_eq!(service.seen, Vec::from_iter((0..1000).map(|line| format!("{line:999}"))));
    service.stop();
    let events = program.folder.json("contrail events rec --outputs --channel 1 --all --json");
    let lengths = events["events"].as_array().unwrap().iter().map(|event| &event["length"]);
    assert_eq!(lengths.map(|length| length.as_u64().unwrap()).sum::<u64>(), 1000 * 1000);
    program.folder.ok("contrail replay rec");
}

#[test]
fn a_rerun_shows_just_the_changed_line_though_the_reader_had_stalled() {
    let source = r#"static void run(void) {
        for (int line = 0; line < 200; line++) {
            if (!poll(&(struct pollfd){1, POLLOUT}, 1, 0)) dprintf(2, "stalled\n");
            write(1, block, sprintf(block, "%999d\n", line == CHANGED ? -1 : line));
            if (line == CHANGED) say("more");
        }
    }"#;
    let program = Program::build(&source.replace("CHANGED", "-1"));
    let mut service = program.recorded();
    service.await_message("stalled");
    service.hear(usize::MAX);
    service.stop();
    let changed = Program::build(&source.replace("CHANGED", "3"));
    let elf = changed.folder.path("guest.elf");
    let told = program.folder.ok(&format!("contrail rerun rec --program {}", elf.display()));
    assert!(told.contains("more") && !told.contains(" 199"), "{told}");
}

#[test]
fn a_write_that_may_not_block_fails_when_the_pipe_is_full() {
    let source = r#"static void run(void) {
        int client = next_client();
        fcntl(1, F_SETFL, O_NONBLOCK);
        while (write(1, block, 4096) > 0) continue;
        if (errno == EAGAIN) write(client, "!", 1);
    }"#;
    check(
        source,
        |service| service.read_to_end(&service.client(b"")),
        &["1 bytes, and a clean end"],
    );
}
