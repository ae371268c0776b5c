//! A run that cannot be recorded again is never dropped, and its service is never stopped.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use contrail_machine::{Channel, Time};
use contrail_recording::{Message, TrafficWriter};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{bad_input::BAD_INPUT, harness::Folder, programs::ROOT};

const MESSAGE_BYTES: usize = 1000;
const LEFT_IN_SPOOL: i32 = 75;
const UPLOAD: &str = "--upload day --cluster client.toml";

/// While there is a file `hang`, no file is synced or removed.
const HANGING_DISK: &str = r#"
    #include <sys/syscall.h>
    #include <fcntl.h>
    #include <unistd.h>
    static void hang(void) { while (!access("hang", F_OK)) usleep(10000); }
    int fsync(int file) { hang(); return 0; }
    int open64(const char *path, int flags, int mode) {
        if (!__builtin_strncmp(path, "/sys/dev/block/", 15)) path = "counts";
        return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
    }
    int unlink(const char *path) { hang(); return syscall(SYS_unlinkat, AT_FDCWD, path, 0); }"#;

/// `contrail record` of an echo guest. It is killed when it is dropped.
struct Recorder {
    process: Child,
    client: Option<TcpStream>,
}

impl Recorder {
    /// `preparation` is a line of shell that runs first, in the same process.
    fn start(folder: &Folder, preparation: &str, options: &str) -> Recorder {
        folder.write("echo.elf", contrail_testkit::echo_elf(MESSAGE_BYTES as u32));
        let process = Command::new("bash")
            .arg("-c")
            .arg(format!(r#"{preparation} "$PROGRAM" record echo.elf {options}"#))
            .env("PROGRAM", env!("CARGO_BIN_EXE_contrail"))
            .env("XDG_STATE_HOME", folder.path("state"))
            .env_remove("STATE_DIRECTORY")
            .env_remove("CONTRAIL_SPOOL")
            .current_dir(folder.path(""))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn();
        Recorder { process: process.unwrap(), client: None }
    }

    /// Like [`Recorder::start`], with `--listen` and a client.
    fn serve(folder: &Folder, preparation: &str, options: &str) -> Recorder {
        let mut recorder =
            Recorder::start(folder, preparation, &format!("--listen 127.0.0.1:0 {options}"));
        let greeting = recorder.says("Listening on");
        let client = TcpStream::connect(greeting.split(' ').nth(2).unwrap().trim_end_matches('.'));
        let client = recorder.client.insert(client.unwrap());
        client.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        recorder
    }

    fn write(&mut self, bytes: &[u8]) {
        self.process.stdin.as_mut().unwrap().write_all(bytes).unwrap();
    }

    fn talk(&mut self, messages: usize) {
        for _ in 0..messages {
            let (sent, mut echo) = (rand::random::<[u8; MESSAGE_BYTES]>(), [0; MESSAGE_BYTES]);
            let client = self.client.as_mut().unwrap();
            client.write_all(&sent).and_then(|()| client.read_exact(&mut echo)).unwrap();
            assert_eq!(echo, sent);
        }
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    fn says(&mut self, words: &str) -> String {
        let lines = BufReader::with_capacity(1, self.process.stderr.as_mut().unwrap()).lines();
        let found = lines.map(Result::unwrap).find(|line| line.contains(words));
        found.unwrap_or_else(|| panic!("the recorder never said {words}"))
    }

    /// Standard input stays open meanwhile.
    fn status(&mut self) -> Option<i32> {
        let _input = self.process.stdin.take();
        self.process.wait().unwrap().code()
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Writes a `client.toml` whose one node never answers.
fn silent_cluster(folder: &Folder) -> TcpListener {
    let node = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}", node.local_addr().unwrap());
    let authority = rcgen::generate_simple_self_signed([]).unwrap().cert.pem();
    let settings = format!("nodes = ['{url}']\ntoken = 's3cret'\nca_certificate = {authority:?}");
    folder.write("client.toml", settings);
    node
}

fn traffic(messages: u64) -> Vec<u8> {
    let mut file = TrafficWriter::new(Vec::new()).unwrap();
    for time in 0..messages {
        let bytes = vec![time as u8; MESSAGE_BYTES];
        file.write(&Message { time: Time(time), channel: Channel(1), bytes }).unwrap();
    }
    file.finish().unwrap()
}

/// How many replies the recording has, or 0 if there is none yet.
fn replies(folder: &Folder, recording: &str) -> usize {
    let info = folder.run(&format!("contrail info {recording} --json")).stdout;
    let info = serde_json::from_slice::<Value>(&info).unwrap_or_default();
    info["output_bytes"].as_u64().unwrap_or(0) as usize / MESSAGE_BYTES
}

/// Looks at copies of the folder, each of which is as a kill would leave it.
fn await_replies(folder: &Folder, recording: &str, count: usize) {
    let deadline = Instant::now() + Duration::from_secs(300);
    while replies(folder, "copy") < count {
        assert!(Instant::now() < deadline, "the reply never reached the disk");
        thread::sleep(Duration::from_millis(100));
        folder.run(&format!("rm -rf copy; cp -r {recording} copy"));
    }
}

#[test]
fn every_ending_signal_saves_all_that_was_served() {
    for signal in [Signal::HUP, Signal::TERM, Signal::QUIT, Signal::USR1] {
        let folder = Folder::new();
        let mut recorder = Recorder::serve(&folder, "exec env --default-signal", "--out rec");
        recorder.talk(3);
        recorder.signal(signal);
        assert_eq!((recorder.status(), replies(&folder, "rec")), (Some(0), 3), "{signal:?}");
    }
}

#[test]
fn a_recorder_under_nohup_outlives_its_terminal() {
    let folder = Folder::new();
    let mut recorder = Recorder::serve(&folder, "exec nohup", "--out rec");
    recorder.talk(1);
    recorder.signal(Signal::HUP);
    thread::sleep(Duration::from_millis(500));
    recorder.talk(1);
}

#[test]
fn a_piped_run_is_kept_up_to_a_cut_or_garbage() {
    let folder = Folder::new();
    folder.write("echo.elf", contrail_testkit::echo_elf(MESSAGE_BYTES as u32));
    folder.write("traffic", traffic(5));
    for (name, tap, kept) in
        [("cut", "head -c -3 traffic", 4), ("garbage", "cat traffic <(head -c 99 /dev/zero)", 5)]
    {
        let record = format!("{tap} | contrail record echo.elf --traffic - --out {name}");
        folder.fails(&record, BAD_INPUT, &["Saved the first"]);
        assert_eq!(replies(&folder, name), kept);
        folder.ok(&format!("contrail replay {name}"));
    }
}

#[test]
fn ctrl_c_keeps_a_piped_run_and_marks_it_as_cut_short() {
    let folder = Folder::new();
    let mut recorder = Recorder::start(&folder, "exec", "--traffic - --out rec");
    // That is more than a pipe holds, so the recorder has begun to read.
    recorder.write(&traffic(200));
    recorder.signal(Signal::INT);
    assert_eq!((recorder.status(), replies(&folder, "rec")), (Some(0), 200));
    assert_eq!(folder.json("contrail info rec --json")["end"], "cut_short");
}

#[test]
fn a_service_runs_without_its_cluster_and_its_spool_outlives_a_kill() {
    let (folder, spool) = (Folder::new(), "state/contrail/spool/*");
    let _node = silent_cluster(&folder);
    let mut recorder = Recorder::serve(&folder, "exec", &format!("{UPLOAD} --checkpoint-every 1h"));
    for served in 1..=5 {
        recorder.talk(1);
        await_replies(&folder, spool, served);
    }
    drop(recorder);
    assert_eq!(replies(&folder, spool), 5);
    folder.ok(&format!("contrail replay {spool} && ! grep -r s3cret state"));
    assert_eq!(folder.ok(&format!("stat -c %a {spool}")), "700\n");
    // The program, and three chunks for each of the last two saves at most.
    assert!(folder.ok(&format!("ls {spool}/chunks")).lines().count() <= 7);
}

#[test]
fn an_ended_recorder_waits_for_its_cluster_until_it_is_told_to_exit() {
    for last_signal in [Signal::INT, Signal::TERM] {
        let folder = Folder::new();
        let _node = silent_cluster(&folder);
        let mut recorder = Recorder::serve(&folder, "exec", &format!("{UPLOAD} --spool here"));
        recorder.talk(3);
        recorder.signal(Signal::INT);
        recorder.says("The run has ended");
        folder.fails("contrail upload here/* --cluster client.toml", 1, &["still running"]);
        recorder.signal(last_signal);
        recorder.says("`contrail upload ");
        assert_eq!((recorder.status(), replies(&folder, "here/*")), (Some(LEFT_IN_SPOOL), 3));
    }
}

#[test]
fn upload_says_why_it_leaves_a_spool_that_is_in_use_or_for_another_cluster() {
    let folder = Folder::new();
    let _node = silent_cluster(&folder);
    let mut recorder = Recorder::serve(&folder, "exec", &format!("{UPLOAD} --spool here"));
    recorder.talk(1);
    let _other_node = silent_cluster(&folder);
    folder.ok("mv client.toml other.toml");
    let upload = "contrail upload --spool here --cluster other.toml 2>&1";
    let said = folder.ok(upload);
    assert!(said.contains("is not sent yet") && said.lines().count() == 1, "{said}");
    drop(recorder);
    assert!(folder.ok(upload).contains("another cluster"));
    folder.fails("rm here/*/lock; contrail upload here/* --cluster other.toml", 1, &["`lock`"]);
}

#[test]
fn a_disk_that_refuses_writes_ends_the_recording_and_not_the_service() {
    let folder = Folder::new();
    let mut recorder =
        Recorder::serve(&folder, "ulimit -f 2; exec", "--out rec --checkpoint-every 14");
    recorder.talk(2);
    recorder.says("Saved the first");
    // The manifest outgrows the limit.
    recorder.talk(50);
    recorder.says("RECORDING STOPPED");
    recorder.talk(50);
    recorder.signal(Signal::TERM);
    assert_eq!(recorder.status(), Some(1));
    assert_ne!(replies(&folder, "rec"), 0);
    folder.ok("contrail replay rec");
}

#[test]
fn a_service_starts_though_there_is_no_room_for_a_spool() {
    let folder = Folder::new();
    let _node = silent_cluster(&folder);
    let mut recorder = Recorder::serve(&folder, "ulimit -f 0; exec", UPLOAD);
    recorder.talk(3);
    recorder.says("NOT RECORDED");
    recorder.signal(Signal::TERM);
    assert_eq!(recorder.status(), Some(1));
    assert_eq!(fs::read_dir(folder.path("state/contrail/spool")).unwrap().count(), 0);
}

#[test]
fn a_folder_outlives_a_kill_with_all_but_its_last_second() {
    let folder = Folder::new();
    let mut recorder = Recorder::serve(&folder, "exec", "--out rec --checkpoint-every 1h");
    for served in 1..=5 {
        recorder.talk(1);
        await_replies(&folder, "rec", served);
    }
    // The next save would remove chunks under a reader of this one.
    assert_eq!(replies(&folder, "rec"), 0);
    drop(recorder);
    let again = "printf TRAFFIC1 | contrail record echo.elf --traffic - --out rec";
    folder.fails(again, BAD_INPUT, &["a recording here already"]);
    assert_eq!(replies(&folder, "rec"), 5);
    folder.ok("contrail replay rec");
    assert!(folder.ok("ls rec/chunks").lines().count() <= 7);
}

#[test]
fn an_interim_save_never_takes_the_place_of_a_later_manifest() {
    let folder = Folder::new();
    let mut recorder = Recorder::serve(&folder, "exec", "--out rec --checkpoint-every 1h");
    recorder.talk(1);
    await_replies(&folder, "rec", 1);
    folder.ok("cp -r rec earlier");
    recorder.talk(1);
    recorder.signal(Signal::TERM);
    assert_eq!(recorder.status(), Some(0));
    assert_eq!(folder.ok("ls -A rec"), "chunks\nmanifest\n");
    folder.ok("cp -r earlier/* rec");
    assert_eq!(replies(&folder, "rec"), 2);
}

#[test]
fn a_crowd_of_clients_leaves_the_recorder_enough_descriptors() {
    let folder = Folder::new();
    let mut recorder =
        Recorder::serve(&folder, "ulimit -n 100; exec", "--out rec --checkpoint-every 14");
    let address = recorder.client.as_ref().unwrap().peer_addr().unwrap();
    let crowd = Vec::from_iter((0..120).map(|_| TcpStream::connect(address)));
    // A client for which there is no room may be reset before its `connect` returns.
    let mut errors = crowd.iter().filter_map(|client| client.as_ref().err());
    assert!(errors.all(|error| error.kind() == std::io::ErrorKind::ConnectionReset));
    for _ in 0..5 {
        recorder.talk(1);
        let said = recorder.says("");
        assert!(said.starts_with("Saved the first"), "{said}");
    }
    recorder.signal(Signal::TERM);
    assert_eq!((recorder.status(), replies(&folder, "rec")), (Some(0), 5));
}

#[test]
fn a_disk_that_hangs_for_a_while_is_reported_and_stalls_no_client_and_loses_nothing() {
    let folder = Folder::new();
    let _node = silent_cluster(&folder);
    let options = format!("{UPLOAD} --spool here --checkpoint-every 14");
    let mut recorder = serve_from_a_disk_that_can_hang(&folder, &options);
    recorder.talk(1);
    folder.write("hang", "");
    // Each message makes five chunks, and that is more than may be on their way to a disk.
    recorder.talk(1000);
    let warning = recorder.says("could not ");
    assert!(warning.starts_with("Still recording"), "{warning}");
    recorder.talk(1);
    folder.ok("rm hang");
    recorder.signal(Signal::TERM);
    assert_eq!((recorder.status(), replies(&folder, "here/*")), (Some(LEFT_IN_SPOOL), 1002));
}

fn block_standard_error(folder: &Folder, recorder: &Recorder) {
    let pipe = format!("/proc/{}/fd/2", recorder.process.id());
    folder.ok(&format!("! dd if=/dev/zero of={pipe} bs=1 oflag=nonblock"));
}

#[test]
fn a_standard_error_that_nobody_reads_stops_no_save() {
    let folder = Folder::new();
    let mut recorder = Recorder::serve(&folder, "exec", "--out rec --checkpoint-every 14");
    block_standard_error(&folder, &recorder);
    for served in 1..=3 {
        recorder.talk(1);
        await_replies(&folder, "rec", served);
    }
    recorder.signal(Signal::TERM);
    assert_eq!(recorder.status(), Some(0));
}

#[test]
fn the_recorder_of_a_crashed_service_exits_though_its_cluster_is_away() {
    let folder = Folder::new();
    let _node = silent_cluster(&folder);
    folder.write("crash.elf", contrail_testkit::glutton_elf(1));
    let options = format!("--listen 127.0.0.1:0 {UPLOAD}");
    let mut recorder = Recorder::start(&folder, "cp crash.elf echo.elf; exec", &options);
    recorder.says("THE GUEST CRASHED");
    assert_eq!(recorder.status(), Some(LEFT_IN_SPOOL));
}

#[test]
fn the_recorder_of_a_crashed_service_saves_its_run_and_fails() {
    let folder = Folder::new();
    folder.write("crash.elf", contrail_testkit::glutton_elf(1));
    let record = "contrail record crash.elf --listen 127.0.0.1:0 --out rec";
    folder.fails(record, 1, &["THE GUEST CRASHED", "the guest crashed", "`contrail info rec`"]);
    assert_eq!(folder.json("contrail info rec --json")["end"], "fault");
}

#[test]
fn the_recorder_of_a_service_that_a_signal_has_killed_fails() {
    let folder = Folder::new();
    folder.write("shop.c", "#include <signal.h>\nint main(void) { raise(SIGPIPE); }");
    folder.ok(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../guests/kit/cc -o shop.elf shop.c"));
    let record = "contrail record shop.elf --listen 127.0.0.1:0 --out rec";
    folder.fails(record, 1, &["the guest crashed, with the signal 13"]);
}

#[test]
fn a_pipe_is_read_to_its_end_though_there_is_no_room_for_a_spool() {
    let folder = Folder::new();
    let _node = silent_cluster(&folder);
    let mut recorder =
        Recorder::start(&folder, "ulimit -f 0; exec", &format!("--traffic - {UPLOAD}"));
    recorder.write(&traffic(5000));
    recorder.says("NOT RECORDED");
}

#[test]
fn a_folder_that_loses_its_manifest_after_the_recording_has_stopped_keeps_its_chunks() {
    let folder = Folder::new();
    let mut recorder =
        Recorder::serve(&folder, "ulimit -f 2; exec", "--out rec --checkpoint-every 14");
    recorder.talk(50);
    recorder.says("RECORDING STOPPED");
    folder.ok("rm -f rec/manifest rec/interim");
    recorder.signal(Signal::TERM);
    assert_eq!(recorder.status(), Some(1));
    assert!(folder.path("rec/chunks").exists());
}

fn serve_from_a_disk_that_can_hang(folder: &Folder, options: &str) -> Recorder {
    folder.write("disk.c", HANGING_DISK);
    folder.ok("cc -shared -fPIC disk.c -o disk.so");
    Recorder::serve(folder, "LD_PRELOAD=./disk.so exec", options)
}

#[test]
fn a_signal_closes_the_service_though_the_disk_hangs() {
    let folder = Folder::new();
    let mut recorder = serve_from_a_disk_that_can_hang(&folder, "--out rec");
    recorder.talk(1);
    folder.write("hang", "");
    recorder.signal(Signal::TERM);
    let end = recorder.client.as_mut().unwrap().read(&mut [0]).map_err(|error| error.kind());
    assert_ne!(end, Err(std::io::ErrorKind::WouldBlock));
}

#[test]
fn a_service_starts_though_the_disk_hangs() {
    for (options, place) in [(UPLOAD, "state/contrail/spool/*"), ("--out rec", "rec")] {
        let folder = Folder::new();
        let _node = silent_cluster(&folder);
        folder.write("hang", "");
        let mut recorder = serve_from_a_disk_that_can_hang(&folder, options);
        recorder.talk(2);
        recorder.says("has not answered");
        folder.ok("rm hang");
        await_replies(&folder, place, 2);
    }
}

#[test]
fn a_warning_about_a_client_does_not_wait_for_standard_error() {
    let folder = Folder::new();
    let mut recorder = Recorder::serve(&folder, "exec", "--out rec");
    block_standard_error(&folder, &recorder);
    let address = recorder.client.as_ref().unwrap().peer_addr().unwrap();
    let mut deaf = TcpStream::connect(address).unwrap();
    while deaf.write_all(&[0; 1 << 16]).is_ok() {}
    recorder.talk(1);
}

#[test]
fn a_service_is_recorded_again_once_its_disk_has_room() {
    // With no room at all, the first recording never begins.
    for (blocks, options, place) in [
        (2, "--out rec", "rec/part-2"),
        (0, "--out rec", "rec/part-2"),
        (0, UPLOAD, "state/contrail/spool/*"),
    ] {
        let folder = Folder::new();
        let _node = silent_cluster(&folder);
        let options = format!("{options} --checkpoint-every 14");
        let mut recorder =
            Recorder::serve(&folder, &format!("ulimit -Sf {blocks}; exec"), &options);
        recorder.talk(50);
        recorder.says("RECORDING STOPPED");
        recorder.talk(1);
        folder.ok(&format!("prlimit --pid {} --fsize=unlimited", recorder.process.id()));
        recorder.says("RECORDING AGAIN");
        let client = recorder.client.as_mut().unwrap();
        client.write_all(b"once more").and_then(|()| client.read_exact(&mut [0; 9])).unwrap();
        recorder.signal(Signal::TERM);
        assert!(matches!(recorder.status(), Some(1 | LEFT_IN_SPOOL)));
        folder.ok(&format!("contrail replay {place}"));
        let pattern = place.replace("/part-2", "*");
        let search = format!("contrail events './{pattern}' --outputs --contains 'once more'");
        let found = String::from_utf8(folder.run(&search).stdout).unwrap();
        assert!(found.contains("once more"), "{found}");
    }
}

/// Echoes, and does `LAST_ACT` at a message of one byte.
fn build_mortal_service(folder: &Folder, last_act: &str) {
    let source = "#include <contrail.h>
        int main(void) {
            for (char bytes[1000];;) {
                struct contrail_message message = contrail_recv(bytes, sizeof bytes);
                if (message.length <= 1) LAST_ACT;
                contrail_send(bytes, message.length, message.channel);
            }
        }";
    folder.write("mortal.c", source.replace("LAST_ACT", last_act));
    folder.ok(&format!("{ROOT}/guests/kit/build -o mortal.elf mortal.c"));
}

#[test]
fn a_crash_is_told_during_and_after_a_stop_of_the_recording() {
    for has_room_again in [false, true] {
        let folder = Folder::new();
        let _node = silent_cluster(&folder);
        build_mortal_service(&folder, "__builtin_trap()");
        let mut recorder =
            Recorder::serve(&folder, "cp mortal.elf echo.elf; ulimit -Sf 0; exec", UPLOAD);
        recorder.says("RECORDING STOPPED");
        if has_room_again {
            folder.ok(&format!("prlimit --pid {} --fsize=unlimited", recorder.process.id()));
            recorder.says("RECORDING AGAIN");
        }
        recorder.client.as_mut().unwrap().write_all(b"!").unwrap();
        recorder.says("THE GUEST CRASHED");
        assert!(matches!(recorder.status(), Some(1 | LEFT_IN_SPOOL)));
    }
}

#[test]
fn the_recorder_of_a_service_that_has_exited_does_not_wait_for_its_cluster() {
    let folder = Folder::new();
    let _node = silent_cluster(&folder);
    build_mortal_service(&folder, "return 1");
    let mut recorder = Recorder::serve(&folder, "cp mortal.elf echo.elf; exec", UPLOAD);
    recorder.client.as_mut().unwrap().write_all(b"!").unwrap();
    recorder.says("exited with code 1");
    assert_eq!(recorder.status(), Some(LEFT_IN_SPOOL));
}

#[test]
fn the_recorder_of_a_crashed_service_says_so_and_exits_though_its_disk_hangs() {
    let folder = Folder::new();
    build_mortal_service(&folder, "__builtin_trap()");
    folder.write("disk.c", HANGING_DISK);
    folder.ok("cc -shared -fPIC disk.c -o disk.so");
    let preparation = "cp mortal.elf echo.elf; LD_PRELOAD=./disk.so exec";
    let mut recorder = Recorder::serve(&folder, preparation, "--out rec");
    recorder.talk(1);
    folder.write("counts", "1 0 0 0 1 0 0");
    folder.write("hang", "");
    recorder.client.as_mut().unwrap().write_all(b"!").unwrap();
    recorder.says("THE GUEST CRASHED");
    recorder.says("The end of the run is not saved");
    assert_eq!(recorder.status(), Some(1));
}

#[test]
fn the_recorder_of_a_crashed_service_waits_for_a_disk_that_is_only_slow() {
    let folder = Folder::new();
    build_mortal_service(&folder, "__builtin_trap()");
    folder.write("disk.c", HANGING_DISK);
    folder.ok("cc -shared -fPIC disk.c -o disk.so");
    let preparation = "cp mortal.elf echo.elf; LD_PRELOAD=./disk.so exec";
    let mut recorder = Recorder::serve(&folder, preparation, "--out rec");
    recorder.talk(1);
    folder.write("counts", "1 0 0 0 1 0 0");
    folder.write("hang", "");
    recorder.client.as_mut().unwrap().write_all(b"!").unwrap();
    recorder.says("THE GUEST CRASHED");
    // No sync ends for longer than the recorder's patience, but the device goes on writing.
    folder.ok("for n in $(seq 2 25); do echo 1 0 0 0 $n 0 0 >next; mv next counts; sleep 1; done");
    folder.ok("rm hang");
    recorder.says("Its run is saved");
    assert_eq!(recorder.status(), Some(1));
    assert!(folder.ok("contrail info rec").contains("ebreak"));
}
