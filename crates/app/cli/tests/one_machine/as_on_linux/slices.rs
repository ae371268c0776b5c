//! The kit's work for time slices and prints does not pass for the program's own.

use super::Program;

/// Records a program to its end.
fn record(source: &str) -> Program {
    let program = Program::build(source);
    let mut service = program.recorded();
    service.hear(usize::MAX);
    service.stop();
    program
}

#[track_caller]
fn prints_the_same(recorded: &Program, changed_source: &str) {
    let changed = Program::build(changed_source);
    let elf = changed.folder.path("guest.elf");
    let command = format!("contrail rerun rec --json --program {}", elf.display());
    let rerun = recorded.folder.json(&command);
    assert_eq!(rerun["differences"].as_array().map(Vec::len), Some(0), "{rerun}");
}

#[test]
fn why_does_not_blame_the_clock_in_a_program_that_never_reads_it() {
    let program = record(
        r#"static void run(void) { for (int i = 0; i < 99; i++) getppid(); __builtin_trap(); }"#,
    );
    let told = program.folder.ok("contrail why rec --fault");
    assert!(!told.contains("the clock"), "{told}");
}

#[test]
fn further_calls_do_not_shift_the_readings_of_a_rerun() {
    let source = r#"static void run(void) {
        for (int turn = 0; turn < 20; turn++) {
            struct timespec times[2];
            for (int i = 0; i < turn + EXTRA; i++) getppid();
            clock_gettime(CLOCK_REALTIME, times), clock_gettime(CLOCK_REALTIME, times + 1);
            say("%ld %ld", times[0].tv_nsec, times[1].tv_nsec);
        }
    }"#;
    prints_the_same(&record(&source.replace("EXTRA", "0")), &source.replace("EXTRA", "9"));
}

#[test]
fn a_refused_print_is_no_difference_in_a_rerun() {
    let source = r#"static void run(void) {
        EXTRA;
        for (int line = 0; line < 9; line++) say("line %d", line), getppid();
    }"#;
    let program = Program::build(&source.replace("EXTRA", ""));
    // The pipe is full from the start.
    program
        .folder
        .ok("(head -c 65536 /dev/zero; $PROGRAM record guest.elf --stdio --out rec -- 1) \
         | (sleep 3; cat >/dev/null)");
    prints_the_same(&program, &source.replace("EXTRA", "time(NULL)"));
}

#[test]
fn a_slow_program_looks_at_its_traffic_within_a_few_calls_of_its_last_wait() {
    let program = Program::build(
        r#"static void run(void) {
            say("ready"), await_the_test();
            for (int rounds = 0; rounds < 100000000; rounds++) ++*(volatile char *)block;
            for (int calls = 0; calls < 10; calls++) getppid();
        }"#,
    );
    let mut service = program.recorded();
    service.hear(1);
    service.go_on();
    service.hear(usize::MAX);
    service.stop();
    let looks = program.folder.json("contrail events rec --outputs --contains 'wait 0' --json");
    assert!(!looks["events"].as_array().unwrap().is_empty());
}
