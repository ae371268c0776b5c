//! No timeout ends early, and each ends.

use std::{io::Write, net::TcpStream};

use contrail_machine::Time;
use contrail_recording::{ARGUMENTS_CHANNEL, CONTROL_CHANNEL, Message, TrafficWriter};

use super::{Program, Service, check};
use crate::{live::only_event, programs::texts};

#[test]
fn timeouts_and_readings_count_from_the_end_of_the_computing_before_them() {
    const LIMIT_NANOSECONDS: u64 = 100_000_000;
    let Program { folder } = Program::build(
        r#"static struct timespec now;
        static void compute(const char *name) {
            for (int i = 0; i < 40; i++) clock_gettime(CLOCK_REALTIME, &now);
            for (volatile int i = 0; i < 20000000; i++) continue;
            say("%s begins", name);
        }
        #define TIMED(name, call) compute(name), call, say(name " ends")
        static void wait_until_soon(sem_t *never) {
            clock_gettime(CLOCK_REALTIME, &now);
            if ((now.tv_nsec += 100000000) >= 1000000000) now.tv_nsec -= 1000000000, now.tv_sec++;
            sem_timedwait(never, &now);
        }
        static void run(void) {
            sem_t never;
            sem_init(&never, 0, 0);
            signal(SIGALRM, do_nothing);
            SET(listener, SOL_SOCKET, SO_RCVTIMEO, struct timeval, 0, 100000);
            TIMED("ppoll", poll(NULL, 0, 100));
            TIMED("epoll", epoll_wait(epoll_create1(0), (void *)block, 1, 100));
            TIMED("accept", next_client());
            TIMED("alarm", (ualarm(100000, 100000), pause(), ualarm(0, 0)));
            TIMED("deadline", wait_until_soon(&never));
        }"#,
    );
    folder.ok("contrail record guest.elf --stdio --out rec -- 1");
    for name in ["ppoll", "epoll", "accept", "alarm", "deadline"] {
        let [began, ended] = ["begins", "ends"].map(|word| {
            let options = format!("rec --outputs --channel 1 --contains '{name} {word}'");
            only_event(&folder, &options)["time"].as_str().unwrap().parse::<u64>().unwrap()
        });
        assert!(ended - began >= LIMIT_NANOSECONDS, "{name} took {} ns", ended - began);
    }
}

#[test]
fn a_wait_does_not_time_out_if_its_event_had_come_behind_other_messages() {
    let source = r#"static void run(void) {
        int client = next_client();
        say("ready");
        read(client, block, 1);
        report(ppoll(&(struct pollfd){client, POLLRDHUP}, 1, &(struct timespec){0, 1}, NULL));
    }"#;
    let peers = |service: &mut Service| {
        let mut client = service.client(b"");
        service.hear(1);
        // That is two messages, and then the end.
        service.while_paused(move || client.write_all(&[7; 20_000])).unwrap();
        service.hear(1);
    };
    check(source, peers, &["ready", "1"]);
}

#[test]
fn a_reading_of_the_clock_costs_one_input_and_other_calls_cost_none() {
    let Program { folder } = Program::build(
        "static void run(void) { for (int i = 0; i < 500; i++) time(NULL), write(1, block, 1); }",
    );
    folder.ok("contrail record guest.elf --stdio --out rec -- 1");
    let readings = folder.json("contrail events rec --inputs --channel 4294967295 --all --json");
    assert_eq!(readings["events"].as_array().unwrap().len(), 500);
}

#[test]
fn a_step_of_the_wall_clock_moves_only_what_goes_by_the_time_of_day() {
    let Program { folder } = Program::build(
        r#"static void tell_the_time(void) {
            struct timespec steady;
            clock_gettime(CLOCK_MONOTONIC, &steady);
            say("%d %d", (int)steady.tv_sec, (int)time(NULL));
        }
        static void run(void) {
            sleep(2), tell_the_time();
            sleep(2), tell_the_time();
            clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){1000}, NULL);
            tell_the_time();
        }"#,
    );
    let mut traffic = TrafficWriter::new(Vec::new()).unwrap();
    for (seconds, channel, text) in [
        (1000, CONTROL_CHANNEL, "setup\n"),
        (1000, ARGUMENTS_CHANNEL, "guest\0port\0"),
        (1000, CONTROL_CHANNEL, "run\n"),
        (1001, CONTROL_CHANNEL, "clock 600000000000\n"),
        (1002, CONTROL_CHANNEL, "alarm\n"),
        (1003, CONTROL_CHANNEL, "clock -600000000000\n"),
        (1004, CONTROL_CHANNEL, "alarm\n"),
        (1005, CONTROL_CHANNEL, "clock 0\n"),
    ] {
        let time = Time(seconds * 1_000_000_000);
        traffic.write(&Message { time, channel, bytes: text.into() }).unwrap();
    }
    folder.write("traffic", traffic.finish().unwrap());
    folder.ok("contrail record guest.elf --traffic traffic --out rec");
    assert_eq!(texts(&folder, "--outputs --channel 1"), "1002 1602\n1004 404\n1005 1005\n");
}

#[test]
fn a_sockets_timeout_is_inherited_and_keeps_a_call_from_being_restarted() {
    let source = r#"static void run(void) {
        SET(listener, SOL_SOCKET, SO_RCVTIMEO, struct timeval, 0, 100000);
        say("ready");
        await_events(listener, POLLIN);
        int client = next_client();
        report(read(client, block, 1));
        SET(client, SOL_SOCKET, SO_RCVTIMEO, struct timeval, 300, 0);
        signal(SIGALRM, do_nothing);
        ualarm(10000, 10000);
        report(read(client, block, 1));
    }"#;
    let peers = |service: &mut Service| {
        service.hear(1);
        service.read_to_end(&service.client(b""));
        service.hear(2);
    };
    check(source, peers, &["ready", "0 bytes, and a clean end", "EAGAIN", "EINTR"]);
}

#[test]
fn connect_obeys_its_timeout_and_without_one_is_restarted() {
    let source = r#"static void tick(int signal) {
        static int count;
        if (++count == 3) say("interrupted");
    }
    static void run(void) {
        await_the_test();
        int hasty = socket(AF_INET, SOCK_STREAM, 0);
        SET(hasty, SOL_SOCKET, SO_SNDTIMEO, struct timeval, 0, 100000);
        report(connect_to_backend(hasty));
        close(hasty);
        signal(SIGALRM, tick);
        ualarm(10000, 10000);
        report(connect_to_backend(socket(AF_INET, SOCK_STREAM, 0)));
    }"#;
    let peers = |service: &mut Service| {
        rustix::net::listen(&service.backend, 0).unwrap();
        let _filler = TcpStream::connect(service.backend.local_addr().unwrap()).unwrap();
        service.go_on();
        service.hear(2);
        rustix::net::listen(&service.backend, 8).unwrap();
        service.hear(1);
    };
    check(source, peers, &["EINPROGRESS", "interrupted", "0"]);
}

#[test]
fn a_step_of_the_hosts_clock_does_not_end_the_next_sleep() {
    /// The wall clock is set as the recorder sends the guest's first bytes.
    const STEPPING_CLOCK: &str = "#include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        static _Atomic int step;
        ssize_t send(int socket, const void *bytes, size_t length, int flags) {
            step = 1;
            return syscall(SYS_sendto, socket, bytes, length, flags, NULL, 0);
        }
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec += 3600 * step;
            return result;
        }";
    let program = Program::build(
        r#"static void run(void) {
            struct timespec before, after;
            int backend = dial_backend();
            time_t wall = time(NULL);
            write(backend, "!", 1);
            poll(&(struct pollfd){listener, POLLIN}, 1, 0);
            clock_gettime(CLOCK_MONOTONIC, &before);
            sleep(2);
            clock_gettime(CLOCK_MONOTONIC, &after);
            say("%d %d", time(NULL) - wall >= 3600, after.tv_sec - before.tv_sec >= 2);
        }"#,
    );
    let mut service = program.recorded_with(STEPPING_CLOCK);
    service.hear(1);
    assert_eq!(service.seen, ["1 1"]);
}

/// The wall clock is a day behind once the file `back` exists.
const SETTABLE_CLOCK: &str = r#"#include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME && !access("back", F_OK)) time->tv_sec -= 86400;
        return result;
    }"#;

#[test]
fn a_search_by_time_finds_the_events_that_follow_a_short_step_back() {
    let program = Program::build(
        r#"static void run(void) { for (say("ready");; say("@")) await_the_test(); }"#,
    );
    let mut service = program.recorded_with(&SETTABLE_CLOCK.replace("86400", "50"));
    service.hear(1);
    service.await_message("Saved the");
    let earlier = program.folder.ok("cat rec/manifest | od -An -tu1 -j8 -N1");
    program.folder.write("back", "");
    service.await_message("clock was set back");
    service.go_on();
    service.hear(1);
    let by_the_hosts_clock = contrail_api::unix_nanoseconds() - 50_000_000_000;
    assert_eq!(service.stop(), Some(0));

    let search = format!("contrail events rec --outputs --contains @ --to {by_the_hosts_clock}");
    let told = program.folder.ok(&format!("{search} 2>&1"));
    assert!(told.contains("--to reaches that much further"), "{told}");
    let found = program.folder.json(&format!("{search} --json"));
    assert_eq!(found["events"].as_array().unwrap().len(), 1);
    assert_eq!(earlier.trim(), "5", "a new recording has the newest format, even with no lead");
    program.folder.ok("contrail replay rec");
}

#[test]
fn an_idle_service_whose_clock_is_set_far_back_ends_one_recording_and_saves_the_next() {
    let program = Program::build(r#"static void run(void) { say("ready"); pause(); }"#);
    let mut service = program.recorded_with(SETTABLE_CLOCK);
    service.hear(1);
    program.folder.write("back", "");
    service.await_message("RECORDING AGAIN");
    let (has, began) = (|path| program.folder.path(path).exists(), std::time::Instant::now());
    while !has("rec/part-2/manifest") || has("rec/.contrail-lock") {
        assert!(began.elapsed() < super::PATIENCE, "one is not saved, or the other not ended");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    assert_eq!(service.stop(), Some(0));
    program.folder.ok("contrail replay rec && contrail replay rec/part-2");
}

#[test]
fn a_search_by_time_finds_the_first_event_after_a_long_step() {
    const DAY: i64 = 86_400_000_000_000;
    let program = Program::build(
        r#"static void run(void) { for (say("ready");; say("@")) await_the_test(); }"#,
    );
    for (change, step, part) in [("+=", DAY, "rec"), ("-=", -DAY, "rec/part-2")] {
        program.folder.ok("rm -rf back rec");
        let mut service = program.recorded_with(&SETTABLE_CLOCK.replace("-=", change));
        service.hear(1);
        let by_the_hosts_clock = || contrail_api::unix_nanoseconds().saturating_add_signed(step);
        let from = by_the_hosts_clock();
        program.folder.write("back", "");
        service.go_on();
        service.hear(1);
        assert_eq!(service.stop(), Some(0));
        let times = format!("--from {from} --to {}", by_the_hosts_clock());
        let search = format!("contrail events {part} --outputs --contains @ {times} --json");
        let found = program.folder.json(&format!("{search} || true"));
        assert_eq!(found["events"].as_array().unwrap().len(), 1, "{change}");
    }
}
