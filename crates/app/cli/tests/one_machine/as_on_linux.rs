//! Small programs, built both natively and with the kit, and run against the same peers.

mod calls;
mod ends;
mod slices;
mod slow_peers;
mod standard_output;
mod stops;
mod time;

use std::{
    io::{self, BufRead, BufReader, Lines, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    process::{Child, ChildStderr, ChildStdout, Command, Stdio},
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::{harness::Folder, live::announced_address, programs::ROOT};

/// Only a test that fails waits for so long.
const PATIENCE: Duration = Duration::from_secs(300);

/// A program that defines `run` of `prelude.h`. Its recording is `rec`.
struct Program {
    folder: Folder,
}

/// A running program, and all that it and its peers have seen so far.
struct Service {
    process: Child,
    address: SocketAddr,
    backend: TcpListener,
    printed: Lines<BufReader<ChildStdout>>,
    messages: Lines<BufReader<ChildStderr>>,
    seen: Vec<String>,
}

/// Like [`compare`], and the recording must replay.
#[track_caller]
fn check(source: &str, peers: impl Fn(&mut Service), expected: &[&str]) {
    compare(source, peers, expected).folder.ok("contrail replay rec");
}

/// Both builds of `source`, and their `peers`, must see what is `expected`.
#[track_caller]
fn compare(source: &str, peers: impl Fn(&mut Service), expected: &[&str]) -> Program {
    let program = Program::build(source);
    for (build, start) in
        [("native", Program::native as fn(&Program) -> Service), ("recorded", Program::recorded)]
    {
        let mut service = start(&program);
        peers(&mut service);
        assert_eq!(service.seen, expected, "in the {build} build");
        service.stop();
    }
    program
}

/// The same for a program that needs no peer.
#[track_caller]
fn check_alone(source: &str, expected: &[&str]) {
    check(source, |service| service.hear(expected.len()), expected);
}

pub(crate) fn reset(socket: TcpStream) {
    rustix::net::sockopt::set_socket_linger(socket, Some(Duration::ZERO)).unwrap();
}

fn recorder(backend: SocketAddr) -> Command {
    let options = "--listen 127.0.0.1:0 --stdio --scratch lock --out rec --checkpoint-every 1s";
    let mut command = Command::new(env!("CARGO_BIN_EXE_contrail"));
    command.args(format!("record guest.elf {options} --connect {backend} --").split(' '));
    command
}

fn patient(socket: TcpStream) -> TcpStream {
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

impl Program {
    fn build(source: &str) -> Program {
        let folder = Folder::new();
        folder.write("main.c", [include_str!("as_on_linux/prelude.h"), source].concat());
        folder.ok(&format!("{ROOT}/guests/kit/cc -w -o guest.elf main.c"));
        Program { folder }
    }

    fn native(&self) -> Service {
        self.folder.ok("gcc -O2 -w -pthread -o native main.c");
        self.start(|_| Command::new(self.folder.path("native")))
    }

    fn recorded(&self) -> Service {
        self.start(recorder)
    }

    /// The recorder calls the functions of `library`, which is C, in place of its host's.
    fn recorded_with(&self, library: &str) -> Service {
        self.folder.write("host.c", library);
        self.folder.ok("gcc -shared -fPIC host.c -o host.so");
        self.start(|backend| {
            let mut command = recorder(backend);
            command.env("LD_PRELOAD", self.folder.path("host.so"));
            command
        })
    }

    fn start(&self, command: impl FnOnce(SocketAddr) -> Command) -> Service {
        let backend = TcpListener::bind("127.0.0.1:0").unwrap();
        let backend_address = backend.local_addr().unwrap();
        let mut process = command(backend_address)
            .arg(backend_address.port().to_string())
            .current_dir(self.folder.path(""))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let printed = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut messages = BufReader::new(process.stderr.take().unwrap()).lines();
        let address = announced_address(&mut messages);
        Service { process, address, backend, printed, messages, seen: Vec::new() }
    }
}

impl Service {
    fn client(&self, request: &[u8]) -> TcpStream {
        let mut socket = patient(TcpStream::connect(self.address).unwrap());
        socket.write_all(request).unwrap();
        socket
    }

    /// The backend's end of the next connection that the program dials.
    fn dialled(&self) -> TcpStream {
        patient(self.backend.accept().unwrap().0)
    }

    /// Ends the program's `await_the_test`.
    fn go_on(&mut self) {
        self.process.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    }

    /// Notes the next lines that the program prints.
    fn hear(&mut self, count: usize) {
        self.seen.extend(self.printed.by_ref().take(count).map(Result::unwrap));
    }

    /// Notes how a peer's connection ends.
    fn read_to_end(&mut self, mut socket: &TcpStream) {
        self.seen.push(match io::copy(&mut socket, &mut io::sink()) {
            Ok(count) => format!("{count} bytes, and a clean end"),
            Err(error) => error.kind().to_string(),
        });
    }

    fn await_message(&mut self, words: &str) {
        assert!(self.messages.any(|line| line.unwrap().contains(words)), "nobody said {words:?}");
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    /// The process notices nothing of what `peers` do until they have done all of it.
    fn while_paused<T>(&self, peers: impl FnOnce() -> T) -> T {
        self.signal(Signal::STOP);
        waitpid(Some(Pid::from_child(&self.process)), WaitOptions::UNTRACED).unwrap();
        let outcome = peers();
        self.signal(Signal::CONT);
        outcome
    }

    /// Gives the exit status, or `None` if the signal killed the process.
    fn stop(&mut self) -> Option<i32> {
        if self.process.try_wait().unwrap().is_none() {
            self.signal(Signal::TERM);
        }
        // Otherwise `wait` would end the standard input.
        let _input = self.process.stdin.take();
        self.process.wait().unwrap().code()
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
