//! Connections end as they do on Linux, and what came before an end is not lost.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
};

use rustix::process::Signal;

use super::{Program, Service, check, compare, patient, reset};

#[test]
fn a_reset_is_an_error_after_the_last_bytes_and_a_half_close_is_none() {
    let source = r#"static void run(void) {
        for (int turn = 0;; turn++) {
            int backend = dial_backend(), error;
            write(backend, "?", 1);
            say("%s", await_events(backend, POLLRDHUP) & POLLERR ? "POLLERR" : "no POLLERR");
            report(recv(backend, block, 100, MSG_WAITALL));
            if (turn == 1) getsockopt(backend, SOL_SOCKET, SO_ERROR, &error, &(socklen_t){4});
            report(turn == 1 ? -(errno = error) : read(backend, block, 100));
            report(write(backend, "ok", 2));
            close(backend);
        }
    }"#;
    let peers = |service: &mut Service| {
        for turn in 0..3 {
            let mut backend = service.dialled();
            backend.read_exact(&mut [0]).unwrap();
            backend.write_all(b"abc").unwrap();
            if turn < 2 {
                reset(backend);
            } else {
                backend.shutdown(Shutdown::Write).unwrap();
                service.read_to_end(&backend);
            }
            service.hear(4);
        }
    };
    let broken = ["POLLERR", "3", "ECONNRESET", "EPIPE"];
    let half_closed = ["2 bytes, and a clean end", "no POLLERR", "3", "0", "2"];
    check(source, peers, &[&broken[..], &broken, &half_closed].concat());
}

#[test]
fn a_program_that_aborts_or_leaves_bytes_unread_resets_its_peer() {
    let source = r#"static void run(void) {
        for (;;) {
            int client = next_client();
            read(client, block, 1);
            write(client, "half", 4);
            if (strchr("ae", *block)) SET(client, SOL_SOCKET, SO_LINGER, struct linger, 1, 0);
            if (*block == 'e') await_events(listener, POLLIN), await_the_test(), exit(0);
            close(client);
        }
    }"#;
    let peers = |service: &mut Service| {
        for request in ["c", "a", "c, and more"] {
            service.read_to_end(&service.client(request.as_bytes()));
        }
        let [open_at_the_exit, unaccepted] = ["e", ""].map(|it| service.client(it.as_bytes()));
        service.go_on();
        service.read_to_end(&open_at_the_exit);
        service.read_to_end(&unaccepted);
    };
    check(source, peers, &[&["4 bytes, and a clean end"][..], &["connection reset"; 4]].concat());
}

#[test]
fn a_program_that_has_asked_for_a_reset_gives_one_when_it_crashes() {
    let source = r#"static void run(void) {
        int client = next_client();
        read(client, block, 1);
        SET(client, SOL_SOCKET, SO_LINGER, struct linger, 1, 0);
        write(client, "half", 4);
        setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
        __builtin_trap();
    }"#;
    check(source, |service| service.read_to_end(&service.client(b"?")), &["connection reset"]);
}

#[test]
fn what_had_arrived_can_be_read_after_a_write_has_failed() {
    let source = r#"static void run(void) {
        long total = 0, count;
        for (int client = next_client(); (count = read(client, block, 30)) > 0; total += count)
            write(client, "+", 1);
        report(total);
    }"#;
    let peers = |service: &mut Service| {
        service.while_paused(|| drop(service.client(&[7; 30_000])));
        service.hear(1);
    };
    check(source, peers, &["30000"]);
}

#[test]
fn a_program_that_only_writes_learns_that_its_client_has_left() {
    let source = r#"static void run(void) {
        int client = next_client();
        while (write(client, "news\n", 5) > 0) continue;
        close(next_client());
    }"#;
    let peers = |service: &mut Service| {
        service.client(b"").read_exact(&mut [0]).unwrap();
        service.read_to_end(&service.client(b""));
    };
    check(source, peers, &["0 bytes, and a clean end"]);
}

#[test]
fn a_stop_does_not_make_a_program_commit_half_of_its_input() {
    for input in ["next_client()", "STDIN_FILENO"] {
        let source = r#"static int backend;
        static void commit(void) { write(backend, "COMMIT", 6); }
        static void run(void) {
            backend = dial_backend();
            atexit(commit);
            int input = INPUT;
            while (read(input, block, 100) > 0) say("some");
        }"#;
        let peers = |service: &mut Service| {
            let (backend, _client) = (service.dialled(), service.client(b"half"));
            service.go_on();
            service.hear(1);
            service.stop();
            service.read_to_end(&backend);
        };
        check(&source.replace("INPUT", input), peers, &["some", "0 bytes, and a clean end"]);
    }
}

#[test]
fn a_handler_of_sigterm_can_still_send_and_then_the_program_is_killed() {
    let program = Program::build(
        r#"static int backend;
        static void take_leave(int signal) { write(backend, "bye", 3); }
        static void run(void) {
            backend = dial_backend();
            signal(SIGTERM, take_leave);
            for (int client = next_client(); report(read(client, block, 100)) > 0;) continue;
            report(write(backend, "COMMIT", 6));
        }"#,
    );
    let mut service = program.recorded();
    let (mut backend, _client) = (service.dialled(), service.client(b"half"));
    service.hear(1);
    assert_eq!(service.stop(), Some(1));
    service.hear(usize::MAX);
    assert_eq!(backend.read(&mut [0; 99]).unwrap(), "bye".len());
    service.read_to_end(&backend);
    assert_eq!(service.seen, ["4", "0 bytes, and a clean end"]);
}

#[test]
fn a_reply_that_goes_on_after_sigterm_and_never_ends_loses_no_row() {
    let program = Program::build(
        r#"static void run(void) {
            signal(SIGTERM, do_nothing);
            for (int client = next_client(), total = 0;; usleep(100000))
                say("%d bytes, and a clean end", total += write(client, "row\n", 4));
        }"#,
    );
    let mut service = program.recorded();
    let client = service.client(b"");
    service.hear(1);
    service.stop();
    service.hear(usize::MAX);
    service.read_to_end(&client);
    let [.., written, received] = &service.seen[..] else { panic!("it printed nothing") };
    assert_eq!(written, received);
}

#[test]
fn a_stop_does_not_make_a_program_commit_half_of_an_upload_whose_parts_it_acknowledges() {
    let program = Program::build(
        r#"static void run(void) {
            signal(SIGTERM, do_nothing);
            int backend = dial_backend(), client = next_client();
            while (read(client, block, 100) > 0) write(client, "+", 1);
            write(backend, "COMMIT", 6);
        }"#,
    );
    let mut service = program.recorded();
    let (backend, mut client) = (service.dialled(), service.client(b"1"));
    client.read_exact(&mut [0]).unwrap();
    service.stop();
    service.read_to_end(&backend);
    assert_eq!(service.seen, ["0 bytes, and a clean end"]);
}

#[test]
fn a_crash_after_reading_all_loses_nothing_that_was_written() {
    let source = r#"static void run(void) {
        int client = next_client();
        await_events(client, POLLIN);
        write(client, "whole", 5);
        read(client, block, 100);
        setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
        __builtin_trap();
    }"#;
    let peers = |service: &mut Service| service.read_to_end(&service.client(b"?"));
    check(source, peers, &["5 bytes, and a clean end"]);
}

#[test]
fn the_stops_signal_lets_a_read_of_a_pipe_restart() {
    let source = r#"static int ends[2];
    static void wake(int signal) { write(ends[1], "!", 1); }
    static void run(void) {
        pipe(ends);
        signal(SIGTERM, wake);
        say("ready");
        report(read(ends[0], block, 9));
    }"#;
    let peers = |service: &mut Service| {
        service.hear(1);
        service.signal(Signal::TERM);
        service.hear(1);
    };
    compare(source, peers, &["ready", "1"]);
}

#[test]
fn a_stop_does_not_end_a_timeout() {
    let program = Program::build(
        r#"static void run(void) {
            signal(SIGTERM, do_nothing), sighold(SIGTERM);
            say("ready");
            report(poll(NULL, 0, 3600000));
        }"#,
    );
    let mut service = program.recorded();
    service.hear(1);
    service.stop();
    service.hear(1);
    assert_eq!(service.seen, ["ready"]);
}

#[test]
fn a_client_that_was_never_accepted_is_reset_by_a_crash_or_a_kill() {
    let source = r#"static void run(void) {
        await_events(listener, POLLIN);
        setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
        say("it waits");
        await_the_test();
        __builtin_trap();
    }"#;
    for end in [Service::go_on, |service: &mut Service| service.signal(Signal::KILL)] {
        let peers = |service: &mut Service| {
            let client = service.client(b"");
            service.hear(1);
            end(service);
            service.read_to_end(&client);
        };
        compare(source, peers, &["it waits", "connection reset"]);
    }
}

#[test]
fn a_port_that_the_program_has_closed_turns_clients_away() {
    let source = r#"static void run(void) { close(listener), say("closed"), pause(); }"#;
    let peers = |service: &mut Service| {
        service.hear(1);
        let client = TcpStream::connect(service.address).map(patient);
        let error = client.and_then(|mut client| client.read(&mut [0])).unwrap_err();
        assert!(matches!(error.kind(), ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset));
    };
    compare(source, peers, &["closed"]);
}

#[test]
fn a_client_whose_later_bytes_are_unread_is_reset_by_a_kill() {
    let source = r#"static void run(void) {
        int client = next_client();
        write(client, "!", 1);
        report(await_events(client, POLLIN));
        pause();
    }"#;
    let peers = |service: &mut Service| {
        let client = service.client(b"unread");
        service.hear(1);
        service.signal(Signal::KILL);
        service.read_to_end(&client);
    };
    compare(source, peers, &["1", "connection reset"]);
}

#[test]
fn a_kill_resets_just_those_peers_whose_bytes_are_unread() {
    let source = r#"static void run(void) {
        int peers[] = {next_client(), next_client(), dial_backend(), next_client()};
        for (int i = 0; i < 4; i++) write(peers[i], "!", 1), await_events(peers[i], POLLIN);
        usleep(1000);
        for (int i = 0; i < 4; i++) read(peers[i], block, 1 + i % 2);
        close(peers[3]);
        write(peers[0], "!", 1);
        for (say("busy");;) *(volatile char *)block = 0;
    }"#;
    let peers = |service: &mut Service| {
        let (first, second) = (service.client(b"ab"), service.client(b"ab"));
        let mut backend = service.dialled();
        backend.write_all(b"ab").unwrap();
        let closed = service.client(b"ab");
        service.hear(1);
        service.signal(Signal::KILL);
        [first, second, backend, closed].iter().for_each(|peer| service.read_to_end(peer));
    };
    let (reset, clean) = ("connection reset", "1 bytes, and a clean end");
    compare(source, peers, &["busy", reset, clean, reset, clean]);
}

#[test]
fn standard_output_has_only_what_the_program_printed_and_can_lose_its_reader() {
    let source = r#"static void run(void) { say("all"); }"#;
    check(source, |service| service.hear(usize::MAX), &["all"]);
    let program = Program::build(r#"static void run(void) { while (say("y") > 0) continue; }"#);
    let script = "timeout 300 $PROGRAM record guest.elf --stdio --out rec -- 1 | head -n 1";
    assert_eq!(program.folder.ok(script), "y\n");
    let script = "contrail record guest.elf --stdio --out lost -- 1 >/dev/full";
    program.folder.fails(script, 1, &["No space left"]);
}
