//! A stop is a SIGTERM, which reaches a program as it does on Linux.

use rustix::process::Signal;

use super::{Program, Service, check};

/// Stops a program that has said one line, and hears all the rest.
fn stop(service: &mut Service) {
    service.hear(1);
    service.signal(Signal::TERM);
    service.hear(usize::MAX);
    assert!(matches!(service.stop(), Some(0) | None), "after {:?}", service.seen);
}

const FLAG: &str = "static volatile sig_atomic_t is_stopping;
    static void note_stop(int signal) { is_stopping = 1; }
    static void compute(int rounds) { while (rounds--) ++*(volatile char *)block; }";

#[test]
fn sigterm_interrupts_a_waiting_thread_while_another_is_busy() {
    let source = r#"static void *work(void *unused) {
        static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
        for (;;) pthread_mutex_lock(&lock), pthread_mutex_unlock(&lock);
    }
    static void run(void) {
        sigset_t stop, before;
        sigemptyset(&stop), sigaddset(&stop, SIGTERM);
        sigaction(SIGTERM, &(struct sigaction){.sa_handler = do_nothing}, NULL);
        pthread_sigmask(SIG_BLOCK, &stop, &before);
        pthread_create(&(pthread_t){0}, NULL, work, NULL);
        say("ready");
        report(sigsuspend(&before));
    }"#;
    check(source, stop, &["ready", "EINTR"]);
}

#[test]
fn sigterm_reaches_one_thread_that_never_waits() {
    for call in ["getppid()", "time(NULL)", "__atomic_fetch_add(block, 1, __ATOMIC_SEQ_CST)"] {
        let rounds = if call.contains("atomic") { 10 } else { 100_000 };
        let source = format!(
            r#"{FLAG}
            static void run(void) {{
                signal(SIGTERM, note_stop);
                for (say("ready"); !is_stopping; {call}) compute({rounds});
                say("finished");
            }}"#
        );
        check(&source, stop, &["ready", "finished"]);
    }
}

#[test]
fn sigterm_ends_a_busy_program_that_has_no_handler() {
    let source = r#"static void run(void) { for (say("ready");;) getppid(); }"#;
    check(source, stop, &["ready"]);
}

#[test]
fn a_blocked_sigterm_is_pending_until_it_is_unblocked() {
    let source = r#"static void run(void) {
        sigset_t pending;
        sighold(SIGTERM);
        say("ready");
        while (sigpending(&pending), !sigismember(&pending, SIGTERM)) usleep(1000);
        usleep(1000);
        say("finished");
        sigrelse(SIGTERM);
        say("outlived");
    }"#;
    check(source, stop, &["ready", "finished"]);
}

fn is_ended_by_force(source: &str) {
    let program = Program::build(source);
    let mut service = program.recorded();
    service.hear(1);
    assert_eq!(service.stop(), Some(1));
    service.await_message("THE GUEST WAS ENDED BY FORCE");
    service.await_message("error: the guest was ended by force");
    program.folder.ok("contrail replay rec");
}

#[test]
fn a_program_that_waits_past_its_time_to_stop_fails_its_recorder() {
    is_ended_by_force(r#"static void run(void) { sigignore(SIGTERM), say("ready"), pause(); }"#);
}

#[test]
fn a_program_that_computes_past_its_time_to_stop_fails_its_recorder() {
    is_ended_by_force(&format!(
        r#"{FLAG}
        static void run(void) {{ for (signal(SIGTERM, note_stop), say("ready");;) compute(9); }}"#
    ));
}
