//! A slow peer means back-pressure, and never holds up the recorder.

use std::{
    io::{Read, Write},
    net::TcpStream,
    thread,
    time::Duration,
};

use rustix::process::Signal;
use socket2::{Domain, Socket, Type};

use super::{PATIENCE, Program, Service, check, patient};

/// Longer than a bare guest's client may keep others waiting.
const PAUSE: Duration = Duration::from_secs(4);
const WHOLE: &str = "33554432 bytes, and a clean end";

/// A library that gives the recorder's sockets small buffers.
const SMALL_BUFFERS: &str = "#include <sys/socket.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int socket(int family, int type, int protocol) {
        int made = syscall(SYS_socket, family, type, protocol);
        setsockopt(made, SOL_SOCKET, SO_SNDBUF, &(int){10000}, sizeof(int));
        return made;
    }";

/// Greets each client, and sends it as many MiB as its one byte says.
const DOWNLOADS: &str = r#"static void run(void) {
    for (int client; (client = next_client()) >= 0; close(client)) {
        write(client, "!", 1);
        read(client, block, 1);
        for (int left = *block; left > 0 && write(client, block, 1 << 20) > 0;) left--;
    }
}"#;

/// A client of [`DOWNLOADS`] that has begun to get 32 MiB.
fn downloading(service: &Service) -> TcpStream {
    let mut client = service.client(&[32]);
    client.read_exact(&mut [0]).unwrap();
    client.peek(&mut [0]).unwrap();
    client
}

#[test]
fn a_backend_that_pauses_gets_every_byte_while_a_client_waits() {
    let source = "static void run(void) {
        read(next_client(), block, 100);
        int backend = dial_backend();
        for (int i = 0; i < 512; i++) write(backend, block, 1 << 16);
        close(backend);
    }";
    let peers = |service: &mut Service| {
        let (_client, backend) = (service.client(b"export"), service.dialled());
        thread::sleep(PAUSE);
        service.read_to_end(&backend);
    };
    check(source, peers, &[WHOLE]);
}

#[test]
fn a_stalled_backend_gets_all_that_was_written_before_a_stop_or_a_kill() {
    let source = r#"static void run(void) {
        int backend = dial_backend();
        long total = 0, count;
        do {
            while ((count = send(backend, block, 10000, MSG_DONTWAIT)) > 0) total += count;
        } while (poll(&(struct pollfd){backend, POLLOUT}, 1, 500));
        say("%ld bytes, and a clean end", total);
        pause();
    }"#;
    for signal in [Signal::TERM, Signal::KILL] {
        let program = Program::build(source);
        for mut service in [program.native(), program.recorded()] {
            let backend = service.dialled();
            service.hear(1);
            service.signal(signal);
            service.stop();
            service.read_to_end(&backend);
            assert_eq!(service.seen[0], service.seen[1]);
        }
    }
}

/// Writes to `PEER` until that has stalled, and says how much it has written.
const WRITES_UNTIL_STALLED: &str = r#"static void run(void) {
    int peer = PEER;
    long total = 0, count = 0;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing}, NULL);
    ualarm(500000, 500000);
    while (total < 32 << 20) {
        if ((count = write(peer, block, total ? 10000 : 32 << 20)) > 0) total += count;
        else if (poll(&(struct pollfd){peer, POLLOUT}, 1, 0) == 0) break;
    }
    say("%ld bytes, and a clean end", total);
    for (;;) pause();
}"#;

fn stop_beside_a_stalled_peer(mut service: Service, peer: TcpStream, signal: Signal) {
    service.hear(1);
    service.signal(signal);
    service.stop();
    service.read_to_end(&peer);
    assert_eq!(service.seen[0], service.seen[1]);
}

#[test]
fn a_stalled_client_of_one_thread_gets_all_that_was_written_before_a_kill() {
    let program = Program::build(&WRITES_UNTIL_STALLED.replace("PEER", "next_client()"));
    for service in [program.native(), program.recorded()] {
        let client = service.client(b"");
        stop_beside_a_stalled_peer(service, client, Signal::KILL);
    }
}

#[test]
fn a_stalled_client_of_one_thread_gets_all_that_was_written_before_a_stop() {
    let beside_another = "next_client(); await_events(listener, POLLIN)";
    for (peer, signal) in [("next_client()", Signal::TERM), (beside_another, Signal::KILL)] {
        let program = Program::build(&WRITES_UNTIL_STALLED.replace("PEER", peer));
        for service in [program.native(), program.recorded()] {
            let client = service.client(b"");
            let _other = (peer == beside_another).then(|| service.client(b""));
            stop_beside_a_stalled_peer(service, client, signal);
        }
    }
}

#[test]
fn a_stalled_backend_gets_all_that_was_written_though_the_program_computes_through_the_stop() {
    let source = WRITES_UNTIL_STALLED.replace("PEER", "dial_backend()").replace("pause()", "");
    let program = Program::build(&source);
    for service in [program.native(), program.recorded()] {
        let backend = service.dialled();
        stop_beside_a_stalled_peer(service, backend, Signal::TERM);
    }
}

#[test]
fn a_stalled_client_gets_all_that_was_written_though_the_program_outlasts_the_stop() {
    let source = WRITES_UNTIL_STALLED.replace("PEER", "next_client(); signal(SIGTERM, do_nothing)");
    for last_step in ["pause()", "*(volatile char *)block = 0"] {
        let program = Program::build(&source.replace("pause()", last_step));
        let service = program.recorded();
        let client = service.client(b"");
        stop_beside_a_stalled_peer(service, client, Signal::TERM);
    }
}

#[test]
fn a_stalled_backend_behind_a_slow_link_gets_all_that_was_written_before_a_kill() {
    let program = Program::build(&WRITES_UNTIL_STALLED.replace("PEER", "dial_backend()"));
    let service = program.recorded_with(SMALL_BUFFERS);
    let backend = service.dialled();
    stop_beside_a_stalled_peer(service, backend, Signal::KILL);
}

#[test]
fn a_stalled_client_with_a_tiny_window_gets_all_that_was_written_before_a_kill() {
    for (buffer_bytes, segment_bytes) in [(4096, 1460), (1024, 30_000)] {
        let program = Program::build(&WRITES_UNTIL_STALLED.replace("PEER", "next_client()"));
        let service = program.recorded();
        let client = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        client.set_recv_buffer_size(buffer_bytes).unwrap();
        client.set_tcp_mss(segment_bytes).unwrap();
        client.connect(&service.address.into()).unwrap();
        stop_beside_a_stalled_peer(service, patient(client.into()), Signal::KILL);
    }
}

#[test]
fn a_stalled_backend_gets_all_that_was_written_though_the_host_limits_unsent_bytes() {
    let program = Program::build(&WRITES_UNTIL_STALLED.replace("PEER", "dial_backend()"));
    let library = SMALL_BUFFERS.replace("SOL_SOCKET, SO_SNDBUF", "IPPROTO_TCP, TCP_NOTSENT_LOWAT");
    let headers = "#include <netinet/in.h>\n#include <netinet/tcp.h>\n";
    let service = program.recorded_with(&[headers, &library].concat());
    let backend = service.dialled();
    stop_beside_a_stalled_peer(service, backend, Signal::KILL);
}

#[test]
fn a_client_that_pauses_beside_idle_connections_gets_every_byte() {
    let source = r#"static void run(void) {
        int pooled = dial_backend(), idle = next_client();
        say("idle");
        int client = next_client();
        for (int i = 0; i < 32; i++) write(client, block, 1 << 20);
    }"#;
    let peers = |service: &mut Service| {
        let _idle = service.client(b"");
        service.hear(1);
        let client = service.client(b"");
        thread::sleep(PAUSE);
        service.read_to_end(&client);
    };
    check(source, peers, &["idle", WHOLE]);
}

const BESIDE_AN_IDLE_CLIENT: &str = r#"static void run(void) {
    report(read(next_client(), block, 3));
    signal(SIGALRM, do_nothing);
    ualarm(100000, 100000);
    poll(NULL, 0, -1);
    ualarm(0, 0);
    int client = next_client();
    for (int i = 0; i < 32; i++) write(client, block, 1 << 20);
}"#;

#[test]
fn a_client_that_pauses_beside_one_whose_message_needed_no_reply_gets_every_byte() {
    let peers = |service: &mut Service| {
        let _idle = service.client(b"ACK");
        service.hear(1);
        let client = service.client(b"");
        thread::sleep(PAUSE);
        service.read_to_end(&client);
    };
    check(BESIDE_AN_IDLE_CLIENT, peers, &["3", WHOLE]);
}

#[test]
fn a_client_that_pauses_beside_an_idle_one_gets_every_byte_from_a_loop_with_a_timeout() {
    let peers = |service: &mut Service| {
        let (_idle, client) = (service.client(b"ACK"), service.client(b""));
        service.hear(1);
        thread::sleep(PAUSE);
        service.read_to_end(&client);
    };
    check(&BESIDE_AN_IDLE_CLIENT.replace("-1", "1000"), peers, &["3", WHOLE]);
}

#[test]
fn a_client_that_pauses_gets_every_byte_before_one_whose_request_the_program_has_slept_on() {
    let source = r#"static void run(void) {
        int slow = next_client(), other = next_client();
        read(other, block, 1);
        usleep(1000);
        write(slow, block, 16 << 20);
        write(slow, block, 16 << 20);
        write(other, "!", 1);
    }"#;
    let peers = |service: &mut Service| {
        let (slow, other) = (service.client(b""), service.client(b"?"));
        thread::sleep(PAUSE);
        other.set_nonblocking(true).unwrap();
        assert!(other.peek(&mut [0]).is_err(), "the writes did not block");
        other.set_nonblocking(false).unwrap();
        service.read_to_end(&slow);
        service.read_to_end(&other);
    };
    check(source, peers, &[WHOLE, "1 bytes, and a clean end"]);
}

#[test]
fn a_download_that_pauses_for_long_after_the_close_keeps_its_tail() {
    let source = "static void run(void) {
        int client = next_client();
        write(client, block, 16 << 20);
        close(client);
        pause();
    }";
    let peers = |service: &mut Service| {
        let client = service.client(b"");
        client.peek(&mut [0]).unwrap();
        thread::sleep(Duration::from_secs(33));
        service.read_to_end(&client);
    };
    check(source, peers, &["16777216 bytes, and a clean end"]);
}

#[test]
fn a_client_that_keeps_another_waiting_gets_every_byte() {
    for comes_before_the_request in [false, true] {
        let peers = |service: &mut Service| {
            let mut slow = service.client(b"");
            slow.read_exact(&mut [0]).unwrap();
            let early = comes_before_the_request.then(|| service.client(b""));
            slow.write_all(&[32]).unwrap();
            slow.peek(&mut [0]).unwrap();
            let mut other = early.unwrap_or_else(|| service.client(b""));
            thread::sleep(PAUSE);
            service.read_to_end(&slow);
            other.read_exact(&mut [0]).unwrap();
        };
        check(DOWNLOADS, peers, &[WHOLE]);
    }
}

#[test]
fn a_recorder_saves_and_stops_beside_a_client_that_does_not_read() {
    let program = Program::build(DOWNLOADS);
    let mut service = program.recorded();
    let client = downloading(&service);
    let sent = "contrail events rec --outputs --channel 100 --limit 2 --json";
    service.await_message("Saved the");
    while program.folder.json(sent)["events"][1].is_null() {
        service.await_message("Saved the");
    }
    assert_eq!(service.stop(), Some(0));
    service.read_to_end(&client);
    let events = program.folder.json("contrail events rec --outputs --channel 100 --all --json");
    let lengths = events["events"].as_array().unwrap()[1..].iter().map(|event| &event["length"]);
    let written: u64 = lengths.map(|length| length.as_u64().unwrap()).sum();
    assert_eq!(service.seen, [format!("{written} bytes, and a clean end")]);
    program.folder.ok("contrail replay rec");
}

#[test]
fn a_recorder_saves_and_stops_while_nobody_reads_what_its_guest_prints_for_ever() {
    let program = Program::build("static void run(void) { for (;;) write(1, block, 1 << 20); }");
    let mut service = program.recorded();
    service.await_message("Saved the");
    assert_eq!(service.stop(), Some(0));
    assert_eq!(program.folder.json("contrail info rec --json")["end"], "exit");
    program.folder.ok("contrail replay rec");
}

#[test]
fn a_recorder_saves_and_stops_while_its_terminal_has_stalled() {
    let Program { folder } = Program::build(
        r#"static void run(void) {
            for (int i = 0;; i++) write(1, block, sprintf(block, "%2999d\n", i));
        }"#,
    );
    let script = r#"
import os, pty, subprocess
reader, terminal = pty.openpty()
command = "record guest.elf --listen 127.0.0.1:0 --stdio --out rec --checkpoint-every 1s -- 1"
streams = dict(stdout=terminal, stderr=subprocess.PIPE)
recorder = subprocess.Popen(["timeout", "-s", "KILL", "120", os.environ["PROGRAM"], *command.split()], **streams)
with open(reader, closefd=False) as lines:
    assert all(int(lines.readline()) == number for number in range(100))
assert any(b"Saved the" in line for line in recorder.stderr)
recorder.terminate()
recorder.stderr.read()
assert recorder.wait() == 0
"#;
    folder.write("stall.py", script);
    folder.ok("python3 stall.py && contrail replay rec");
}

#[test]
fn a_recorder_stops_though_its_own_messages_go_to_the_stalled_terminal_too() {
    let Program { folder } = Program::build(r#"static void run(void) { for (;;) say("more"); }"#);
    let script = r#"
import os, pty, select, signal, subprocess, sys, time
reader, terminal = pty.openpty()
command = f"record guest.elf --listen 127.0.0.1:0 --stdio --out {sys.argv[1]} -- 1"
recorder = subprocess.Popen([os.environ["PROGRAM"], *command.split()], stdout=terminal, stderr=terminal)
try:
    while recorder.poll() is None and select.select([], [terminal], [], 1)[1]:
        time.sleep(0.1)
    recorder.send_signal(signal.Signals[sys.argv[1]])
    assert recorder.wait(90) == 1, "it cannot have printed its summary"
finally:
    recorder.kill()
"#;
    folder.write("stall.py", script);
    for signal in ["SIGTERM", "SIGINT"] {
        folder.ok(&format!("python3 stall.py {signal} && contrail replay {signal}"));
    }
}

#[test]
fn a_reply_that_a_killed_recorder_still_held_ends_in_a_reset() {
    // Only a program that goes round the kit's kernel can send more than the socket has room for.
    let source = r#"void contrail_send(const void *, unsigned, unsigned);
    static void run(void) {
        next_client();
        for (int i = 0; i < 3; i++) contrail_send(block, 1 << 20, 100);
        say("sent");
        pause();
    }"#;
    let program = Program::build(source);
    let mut service = program.recorded_with(SMALL_BUFFERS);
    let client = service.client(b"");
    service.hear(1);
    service.signal(Signal::KILL);
    service.stop();
    service.read_to_end(&client);
    assert_eq!(service.seen, ["sent", "connection reset"]);
}

#[test]
fn uploads_that_wait_share_one_bound_and_can_be_read_in_any_order() {
    let program = Program::build(
        r#"static void run(void) {
            int clients[400], unread, held = 0, whole = 0;
            for (int i = 0; i < 400; i++) await_events(clients[i] = next_client(), POLLIN);
            for (int turn = 0; turn < 100; turn++) usleep(1000);
            for (int i = 0; i < 400; i++) ioctl(clients[i], FIONREAD, &unread), held += unread;
            for (int i = 400; i--;) whole += recv(clients[i], block, 1 << 20, MSG_WAITALL) == 280000;
            say("%s 40 MiB were held, and %d are whole", held < 40 << 20 ? "under" : "over", whole);
        }"#,
    );
    let mut service = program.recorded();
    thread::scope(|scope| {
        for _ in 0..400 {
            let mut client = service.client(b"");
            scope.spawn(move || client.write_all(&vec![7; 280_000]).unwrap());
        }
    });
    service.hear(1);
    assert_eq!(service.seen, ["under 40 MiB were held, and 400 are whole"]);
}

#[test]
fn a_burst_of_clients_can_connect_while_the_program_is_busy() {
    let source = r#"static void run(void) {
        say("ready");
        for (int i = 0; i < 400; i++) next_client();
        say("all are in");
    }"#;
    let peers = |service: &mut Service| {
        service.hear(1);
        let connect = |_| TcpStream::connect_timeout(&service.address, PATIENCE).unwrap();
        let _clients = service.while_paused(|| Vec::from_iter((0..400).map(connect)));
        service.hear(1);
    };
    check(source, peers, &["ready", "all are in"]);
}
