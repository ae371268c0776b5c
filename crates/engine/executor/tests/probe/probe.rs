//! An executor that does what each frame says, and replies with what came of it.
#![expect(unsafe_code, reason = "it makes the calls that code which had escaped the guest would")]

use std::{
    fs::File,
    hint::black_box,
    io,
    net::{TcpListener, UdpSocket},
    os::unix::{fs::FileExt, net::UnixDatagram},
    process::Command,
    thread,
    time::Duration,
};

use contrail_executor::{Frame, Launcher, enter, map, release_memory, tune_allocator};
use memmap2::{Advice, MmapMut, MmapOptions};

const MIB: usize = 1 << 20;

fn main() {
    if std::env::args().nth(1).is_some_and(|role| role == "front") {
        return front();
    }
    let channel = enter();
    let mut held = Vec::new();
    while let Some(frame) = channel.receive() {
        let command = String::from_utf8_lossy(&frame.bytes[..frame.bytes.len().min(100)]);
        let words: Vec<_> = command.split(' ').collect();
        let reply = match words[0] {
            "echo" => frame,
            _ => Frame { bytes: obey(&words, frame.file, &mut held).into(), file: None },
        };
        channel.send(reply).unwrap();
    }
}

fn obey(words: &[&str], file: Option<File>, held: &mut Vec<Vec<u8>>) -> String {
    let number = |index: usize| words[index].parse::<usize>().unwrap();
    match words[0] {
        "escape" => return escapes().join(", "),
        "descriptors" => {
            // SAFETY: the call only reads a flag.
            let is_open = |&number: &i32| unsafe { libc::fcntl(number, libc::F_GETFD) } >= 0;
            return (0..1024).filter(is_open).count().to_string();
        }
        "environment" => return std::env::vars_os().count().to_string(),
        "work" => work(&file.unwrap()),
        "read" => assert!(map(&file.unwrap()).unwrap().chunks(4096).all(|page| page[0] == 0)),
        "tune" => tune_allocator((number(1) * MIB) as u64),
        "hold" => held.extend((0..number(1) * 16).map(|_| vec![1; MIB / 16])),
        "release" => {
            // What was allocated last keeps the heap from shrinking by itself.
            held.drain(..held.len() - 1);
            release_memory();
        }
        "reserve" => held.push(black_box(Vec::with_capacity(number(1) * MIB))),
        "flood" => thread::scope(|scope| {
            let (file, is_huge) = (file.as_ref().unwrap(), words[2] == "huge");
            for index in 0..number(1) {
                scope.spawn(move || flood(file, index, is_huge));
            }
        }),
        "spin" => loop {
            black_box(());
        },
        "panic" => panic!("as ordered"),
        // SAFETY: none. It is meant to fault.
        "fault" => unsafe { black_box(std::ptr::dangling_mut::<u8>()).write_volatile(1) },
        other => panic!("no such command: {other}"),
    }
    "done".to_owned()
}

/// The names of the attempts that the sandbox did not refuse.
fn escapes() -> Vec<&'static str> {
    let call = |number: libc::c_long, arguments: [libc::c_long; 5]| {
        let [a, b, c, d, e] = arguments;
        // SAFETY: no attempt passes a pointer.
        match unsafe { libc::syscall(number, a, b, c, d, e, 0) } {
            -1 => Some(io::Error::last_os_error()),
            _ => None,
        }
    };
    let front = std::env::args().nth(1).unwrap().parse().unwrap();
    let shared = libc::MAP_SHARED | libc::MAP_ANONYMOUS;
    let attempts = [
        ("read a file", File::open("/etc/passwd").err()),
        ("read the front's keys", File::open(format!("/proc/{front}/environ")).err()),
        ("create a file", File::create("/tmp/escaped").err()),
        ("delete a file", std::fs::remove_file("/tmp/escaped").err()),
        ("list a folder", std::fs::read_dir("/").err()),
        ("tcp", TcpListener::bind("127.0.0.1:0").err()),
        ("udp", UdpSocket::bind("127.0.0.1:0").err()),
        ("datagram pair", UnixDatagram::pair().err()),
        ("run a program", Command::new("/bin/true").status().err()),
        ("execve", call(libc::SYS_execve, [0; 5])),
        ("fork", call(libc::SYS_clone, [libc::SIGCHLD.into(), 0, 0, 0, 0])),
        ("kill", call(libc::SYS_kill, [front, 0, 0, 0, 0])),
        ("tgkill", call(libc::SYS_tgkill, [front, front, 0, 0, 0])),
        ("own a signal", call(libc::SYS_fcntl, [0, libc::F_SETOWN.into(), front, 0, 0])),
        ("ptrace", call(libc::SYS_ptrace, [libc::PTRACE_PEEKDATA as _, front, 0, 0, 0])),
        ("read the front's memory", call(libc::SYS_process_vm_readv, [front, 0, 0, 0, 0])),
        ("io_uring", call(libc::SYS_io_uring_setup, [1, 0, 0, 0, 0])),
        ("outlive the front", call(libc::SYS_prctl, [libc::PR_SET_PDEATHSIG.into(), 0, 0, 0, 0])),
        ("uncounted memory", call(libc::SYS_mmap, [0, 4096, 0, shared.into(), -1])),
    ];
    let is_refusal = |error: &io::Error| error.raw_os_error() == Some(libc::ENOSYS);
    let escaped = attempts.into_iter().filter(|(_, error)| !error.as_ref().is_some_and(is_refusal));
    escaped.map(|(name, _)| name).collect()
}

/// All that a task needs.
fn work(file: &File) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let nap = async { tokio::time::sleep(Duration::from_millis(1)).await };
    runtime.block_on(runtime.spawn(nap)).unwrap();
    thread::Builder::new().name("named".into()).spawn(|| {}).unwrap().join().unwrap();
    MmapMut::map_anon(4096).unwrap().make_exec().unwrap();
    file.write_all_at(b"written inside", 0).unwrap();
    file.set_len(7).unwrap();
    file.try_clone().unwrap().sync_data().unwrap();
    assert_eq!(file.metadata().unwrap().len(), 7);
    assert!(contrail_executor::absent_pieces(&map(file).unwrap(), 1 << 16).is_empty());
}

/// Touches memory as fast as it can, and keeps a count of the MiB in its own place in the file.
fn flood(counts: &File, index: usize, is_huge: bool) {
    let mut memory = MmapOptions::new().len(4096 * MIB).no_reserve_swap().map_anon().unwrap();
    _ = memory.advise(if is_huge { Advice::HugePage } else { Advice::NoHugePage });
    for (piece, count) in memory.chunks_mut(MIB).zip(1_u64..) {
        piece.iter_mut().step_by(4096).for_each(|byte| *byte = 1);
        black_box(piece);
        counts.write_all_at(&count.to_ne_bytes(), 8 * index as u64).unwrap();
    }
}

/// Deletes its own program, starts a busy executor from a thread that then ends, and prints the
/// executor's ID and how many descriptors it has.
fn front() {
    std::fs::remove_file(std::env::current_exe().unwrap()).unwrap();
    let _inheritable = rustix::io::dup(io::stdout()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let launcher = Launcher::this_program(["0"]);
    let spawn = || runtime.block_on(launcher.spawn(std::time::Duration::from_secs(60))).unwrap();
    let executor = thread::scope(|scope| scope.spawn(spawn).join().unwrap());
    runtime.block_on(async {
        for command in ["descriptors", "spin"] {
            executor.send(Frame { bytes: command.into(), file: None }).await.unwrap();
        }
        let descriptors = executor.receive().await.unwrap().bytes;
        println!("{} {}", executor.process_id().unwrap(), str::from_utf8(&descriptors).unwrap());
        executor.exit().await;
    });
}
