//! Real executors, which run `probe/probe.rs`.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::Path,
    pin::pin,
    process::{Command, Stdio},
    time::Duration,
};

use bytes::Bytes;
use contrail_executor::{Channel, Executor, Exit, Frame, Launcher, absent_pieces, map};
use tokio::time::{sleep, timeout};

const PROBE: &str = env!("CARGO_BIN_EXE_executor-probe");
/// Only a test that is going to fail waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const MIB: u64 = 1 << 20;

async fn probe() -> Executor {
    let arguments = vec![std::process::id().to_string().into()];
    Launcher::Process { program: PROBE.into(), arguments }.spawn(PATIENCE).await.unwrap()
}

fn echo(channel: Channel) {
    while let Some(frame) = channel.receive() {
        assert_ne!(frame.bytes, "panic", "as ordered");
        _ = channel.send(frame);
    }
}

async fn order(executor: &Executor, command: &str, file: Option<&File>) {
    let file = file.map(|file| file.try_clone().unwrap());
    executor.send(Frame { bytes: command.to_owned().into(), file }).await.unwrap();
}

async fn ask(executor: &Executor, command: &str, file: Option<&File>) -> Result<Bytes, Exit> {
    order(executor, command, file).await;
    match executor.receive().await {
        Some(reply) => Ok(reply.bytes),
        None => Err(executor.exit().await),
    }
}

async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect(what);
}

/// The fields of `/proc/ID/stat` from the state on, or none if the process has gone.
fn status(id: impl std::fmt::Display) -> Vec<String> {
    let line = fs::read_to_string(format!("/proc/{id}/stat")).unwrap_or_default();
    line.split_whitespace().skip(2).map(str::to_owned).collect()
}

#[tokio::test]
async fn frames_of_any_size_arrive_in_order_with_their_files_though_receiving_is_cancelled() {
    let frame = |len: usize| {
        let bytes = b"echo ".iter().copied().chain((0..len).map(|index| (index % 251) as u8));
        let file = (len % 2 == 1).then(|| tempfile::tempfile().unwrap());
        file.iter().for_each(|file| file.set_len(len as u64).unwrap());
        Frame { bytes: bytes.collect(), file }
    };
    let lens = [0, 1, 2, 3, 5, 300_000, 7, 20_000_001, 8, 9];
    for executor in [probe().await, Launcher::Thread(echo).spawn(PATIENCE).await.unwrap()] {
        let send = async {
            for len in lens {
                let mut first = frame(len);
                let rest = first.bytes.split_off([0, len / 2, len + 5][len % 3]);
                executor.send(first.followed_by(rest)).await.unwrap();
            }
        };
        let receive = async {
            for expected in lens.map(frame) {
                let received = loop {
                    tokio::select! {
                        received = executor.receive() => break received.unwrap(),
                        () = tokio::task::yield_now() => {}
                    }
                };
                assert!(received.bytes == expected.bytes);
                let len = |frame: Frame| frame.file.map(|file| file.metadata().unwrap().len());
                assert_eq!(len(received), len(expected));
            }
        };
        tokio::join!(send, receive);
    }
}

#[tokio::test]
async fn an_executor_has_no_keys_no_network_and_no_files_but_can_work() {
    assert_eq!(contrail_executor::sandbox_status(), Ok(()));
    let (executor, file) = (probe().await, tempfile::tempfile().unwrap());
    assert_eq!(ask(&executor, "escape", None).await, Ok("".into()));
    assert_eq!(ask(&executor, "environment", None).await, Ok("0".into()));
    assert_eq!(ask(&executor, "work", Some(&file)).await, Ok("done".into()));
    assert_eq!(map(&file).unwrap(), "written");
}

#[tokio::test]
async fn an_executor_yields_to_the_front_and_is_out_of_the_terminals_reach() {
    let executor = probe().await;
    ask(&executor, "echo", None).await.unwrap();
    let id = executor.process_id().unwrap();
    assert_eq!(fs::read_to_string(format!("/proc/{id}/oom_score_adj")).unwrap(), "1000\n");
    let (group, niceness) = (2, 16);
    assert_eq!(status(id)[group], id.to_string());
    let [own, its] = [status("self"), status(id)].map(|all| all[niceness].parse::<i32>().unwrap());
    assert!(its > own || its == 19, "{its} against {own}");
}

#[tokio::test]
async fn each_way_of_ending_is_told_apart() {
    for (command, reason) in [("panic", "as ordered"), ("fault", "SIGSEGV")] {
        let exit = ask(&probe().await, command, None).await.unwrap_err();
        assert!(matches!(&exit, Exit::Crashed(text) if text.contains(reason)), "{exit:?}");
    }
    assert_eq!(ask(&probe().await, "reserve 1000000000000", None).await, Err(Exit::OutOfMemory));
    let exit = ask(&Launcher::Thread(echo).spawn(PATIENCE).await.unwrap(), "panic", None)
        .await
        .unwrap_err();
    assert!(matches!(&exit, Exit::Crashed(text) if text.contains("as ordered")), "{exit:?}");
    for executor in [probe().await, Launcher::Thread(echo).spawn(PATIENCE).await.unwrap()] {
        executor.kill();
        assert!(executor.receive().await.is_none());
        assert_eq!(executor.exit().await, Exit::Killed);
        assert!(executor.send(Frame::default()).await.is_err());
    }
    assert!(
        Launcher::Process { program: "/absent".into(), arguments: vec![] }
            .spawn(PATIENCE)
            .await
            .is_err()
    );
}

#[tokio::test]
async fn a_suspended_executor_uses_no_cpu_and_a_dropped_one_is_reaped() {
    let executor = probe().await;
    let id = executor.process_id().unwrap();
    order(&executor, "spin", None).await;
    eventually("it runs", || executor.usage().cpu > Duration::from_millis(20)).await;
    executor.suspend();
    eventually("it stops", || status(id)[0] == "T").await;
    sleep(Duration::from_millis(20)).await;
    let cpu = executor.usage().cpu;
    sleep(Duration::from_millis(50)).await;
    assert_eq!(executor.usage().cpu, cpu);
    executor.resume();
    eventually("it goes on", || executor.usage().cpu > cpu).await;
    executor.suspend();
    drop(executor);
    eventually("it is reaped", || status(id).is_empty()).await;
}

/// Whoever opens or starts `path` stands still, for 45 s, while the result is open.
#[expect(unsafe_code, reason = "no crate that we use takes a lease on a file")]
fn hold_up_users_of(path: &Path) -> File {
    let file = File::open(path).unwrap();
    // SAFETY: the calls take only numbers. With no owner, nobody is signalled to give the lease up.
    let control = |command, value: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, value) };
    assert_eq!(control(libc::F_SETLEASE, libc::F_WRLCK), 0, "{}", io::Error::last_os_error());
    assert_eq!(control(libc::F_SETOWN, 0), 0);
    file
}

/// A folder beside the probe, where programs may run and the probe can be linked. Cargo makes its
/// own temporary folder only while it compiles, so a kept build may lack that.
fn folder_for_programs() -> tempfile::TempDir {
    tempfile::tempdir_in(std::path::Path::new(PROBE).parent().unwrap()).unwrap()
}

/// Until its program begins, a child has a copy of each of the front's descriptors.
#[tokio::test]
async fn a_process_that_stands_still_before_its_program_begins_holds_up_nothing_and_is_killed() {
    let folder = folder_for_programs();
    let program = folder.path().join("program");
    // By another process, so that no child of this one has the file open.
    assert!(Command::new("cp").arg("/bin/true").arg(&program).status().unwrap().success());
    let _lease = hold_up_users_of(&program);
    let (kept, closed) = tokio::net::UnixStream::pair().unwrap();

    let launcher = Launcher::Process { program, arguments: vec![] };
    let mut start = pin!(launcher.spawn(Duration::from_secs(1)));
    tokio::select! {
        biased;
        _ = &mut start => panic!("the start has blocked the runtime"),
        () = std::future::ready(()) => {}
    }
    assert_eq!(start.await.unwrap_err().kind(), io::ErrorKind::TimedOut);

    drop(closed);
    let lets_go = timeout(Duration::from_secs(30), kept.readable()).await;
    lets_go.expect("the child still has the other end").unwrap();
}

#[tokio::test]
async fn an_executor_starts_from_a_deleted_program_inherits_nothing_and_dies_with_the_front() {
    let folder = folder_for_programs();
    let program = folder.path().join("front");
    fs::hard_link(PROBE, &program).unwrap();
    let mut front = Command::new(program).arg("front").stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(front.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let (id, descriptors) = line.split_once(' ').unwrap();
    let is_alive = || status(id).first().is_some_and(|state| state != "Z");
    let was_alive = is_alive();
    front.kill().unwrap();
    front.wait().unwrap();
    assert!(was_alive);
    assert_eq!(descriptors, "6", "the standard three, the channel, and the brake's two");
    eventually("the executor dies", || !is_alive()).await;
}

#[tokio::test]
async fn only_private_memory_that_is_touched_counts_against_the_limit() {
    let (executor, file) = (probe().await, tempfile::tempfile().unwrap());
    file.set_len(128 * MIB).unwrap();
    executor.set_memory_limit(64 * MIB);
    for command in ["tune 64", "reserve 1000", "read", "hold 56", "release", "hold 56"] {
        assert_eq!(ask(&executor, command, Some(&file)).await, Ok("done".into()), "{command}");
    }
    executor.set_memory_limit(128 * MIB);
    ask(&executor, "hold 56", None).await.unwrap();
    assert!((100 * MIB..128 * MIB).contains(&executor.usage().resident_bytes));
    ask(&executor, "release", None).await.unwrap();
    assert!(executor.usage().resident_bytes < 16 * MIB);
    ask(&executor, "hold 56", None).await.unwrap();
    executor.set_memory_limit(32 * MIB);
    executor.limit_passed().await;
    let mut reply = Box::pin(ask(&executor, "release", None));
    executor.resume();
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut reply).await.is_err());
    executor.set_memory_limit(128 * MIB);
    assert_eq!(reply.await, Ok("done".into()));
    assert!(executor.usage().cpu > Duration::ZERO);
}

/// The overshoot depends on the machine's load, so it is printed and only loosely bounded.
#[tokio::test]
async fn an_executor_that_floods_its_memory_is_stopped_near_the_limit() {
    const LIMIT_MIB: u64 = 256;
    for command in ["flood 1 small", "flood 1 huge", "flood 8 small"] {
        let (executor, file) = (probe().await, tempfile::tempfile().unwrap());
        executor.set_memory_limit(LIMIT_MIB * MIB);
        tokio::select! {
            reply = ask(&executor, command, Some(&file)) => panic!("{command}: {reply:?}"),
            () = executor.limit_passed() => tokio::time::sleep(Duration::from_millis(500)).await,
        }
        let counts = map(&file).unwrap();
        let touched: u64 = counts.as_chunks().0.iter().copied().map(u64::from_ne_bytes).sum();
        println!("{command}: {} MiB over", touched as i64 - LIMIT_MIB as i64);
        assert!((LIMIT_MIB * 3 / 4..LIMIT_MIB * 8).contains(&touched), "{command}: {touched} MiB");
    }
}

/// Stops the front, and only then lets the executor go on. Prints the executor's MiB once it has
/// taken 256, or has passed 64 and then not run for half a second.
const WITHOUT_THE_FRONT: &str = r#"
    trap 'kill -CONT $PPID' EXIT
    all_stopped() { ! grep -h '^State' /proc/$1/task/*/status | grep -qv stopped; }
    mebibytes() { awk '/^RssAnon/ { print int($2 / 1024) }' /proc/$1/status; }
    kill -STOP $PPID
    until all_stopped $PPID; do sleep 0.01; done
    kill -CONT $1
    still=0
    until [ $still = 50 ] || [ $(mebibytes $1) -ge 256 ]; do
        before=$(mebibytes $1)
        sleep 0.01
        if [ $before -lt 64 ] || [ $before != $(mebibytes $1) ]; then still=0
        elif ! grep -q '^State.*running' /proc/$1/task/*/status; then still=$((still + 1)); fi
    done
    mebibytes $1
"#;

#[tokio::test]
async fn an_executor_keeps_to_its_limit_while_the_front_alone_is_paused() {
    let executor = probe().await;
    let id = executor.process_id().unwrap().to_string();
    ask(&executor, "echo", None).await.unwrap();
    executor.set_memory_limit(64 * MIB);
    executor.suspend();
    eventually("it has stopped", || status(&id)[0] == "T").await;
    order(&executor, "hold 300", None).await;
    let held = Command::new("bash").args(["-c", WITHOUT_THE_FRONT, "bash", &id]).output();
    let held: u64 = str::from_utf8(&held.unwrap().stdout).unwrap().trim().parse().unwrap();
    assert!((64..256).contains(&held), "it took {held} MiB with a limit of 64");

    executor.limit_passed().await;
    executor.set_memory_limit(400 * MIB);
    assert!(executor.receive().await.is_some(), "its work was not lost");
}

#[test]
fn a_piece_of_a_mapping_is_absent_unless_all_its_pages_are_cached() {
    let mut file = tempfile::tempfile().unwrap();
    assert!(absent_pieces(&map(&file).unwrap(), 1 << 16).is_empty());
    file.write_all(&[1; 70_000]).unwrap();
    file.write_all_at(&[1], 64 * MIB).unwrap();
    let bytes = map(&file).unwrap();
    let absent = absent_pieces(&bytes, 1 << 16);
    assert!(!absent.contains(&0) && !absent.contains(&1024));
    assert!(absent.contains(&512), "the hole has never been read");
}
