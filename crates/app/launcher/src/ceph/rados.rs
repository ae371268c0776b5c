//! Commands to Ceph, through a few calls of librados.
//!
//! Ceph's own `ceph` tool needs Python, which the bundle would then have to carry. The library is
//! loaded when first used, so that `contrail` builds and runs on machines without Ceph.
#![expect(unsafe_code, reason = "librados is a C library")]

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use libloading::Library;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::map::Map;

/// In seconds. Without these, a call waits for ever while the monitors have no quorum.
const TIMEOUTS: [(&CStr, &CStr); 3] = [
    (c"client_mount_timeout", c"3"),
    (c"rados_mon_op_timeout", c"5"),
    (c"rados_osd_op_timeout", c"3"),
];
const QUIET: [(&CStr, &CStr); 2] = [(c"log_to_stderr", c"false"), (c"err_to_stderr", c"false")];

const CALL_LIMIT: Duration = Duration::from_secs(10);
/// For a daemon's answer in a patient session.
const PATIENT_WAIT: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(30);
const MAP_CHECK_PERIOD: Duration = Duration::from_millis(500);

type Handle = *mut c_void;
type Text = *const c_char;
type Out = *mut *mut c_char;
type Size = *mut usize;
type DaemonCommand = unsafe extern "C" fn(
    Handle,
    c_int,
    *const Text,
    usize,
    Text,
    usize,
    Out,
    Size,
    Out,
    Size,
) -> c_int;

/// The signatures are those of `rados/librados.h`.
struct Calls {
    create: unsafe extern "C" fn(*mut Handle, Text, Text, u64) -> c_int,
    read_file: unsafe extern "C" fn(Handle, Text) -> c_int,
    set: unsafe extern "C" fn(Handle, Text, Text) -> c_int,
    connect: unsafe extern "C" fn(Handle) -> c_int,
    fetch_maps: unsafe extern "C" fn(Handle) -> c_int,
    shutdown: unsafe extern "C" fn(Handle),
    free: unsafe extern "C" fn(*mut c_char),
    monitor_command: unsafe extern "C" fn(
        Handle,
        *const Text,
        usize,
        Text,
        usize,
        Out,
        Size,
        Out,
        Size,
    ) -> c_int,
    daemon_command: DaemonCommand,
    _library: Library,
}

static CALLS: LazyLock<Result<Calls, libloading::Error>> = LazyLock::new(|| {
    // SAFETY: each symbol is given the type that the library's header declares, and the library
    // stays loaded for as long as the pointers exist.
    unsafe {
        let library = Library::new("librados.so.2")?;
        Ok(Calls {
            create: *library.get(b"rados_create2")?,
            read_file: *library.get(b"rados_conf_read_file")?,
            set: *library.get(b"rados_conf_set")?,
            connect: *library.get(b"rados_connect")?,
            fetch_maps: *library.get(b"rados_wait_for_latest_osdmap")?,
            shutdown: *library.get(b"rados_shutdown")?,
            free: *library.get(b"rados_buffer_free")?,
            monitor_command: *library.get(b"rados_mon_command")?,
            daemon_command: *library.get(b"rados_osd_command")?,
            _library: library,
        })
    }
});

enum Addressee {
    Monitors,
    Daemon(c_int),
}

pub(super) struct Answer {
    pub output: Vec<u8>,
    pub remark: String,
}

/// The daemons that serve a placement group, its leader first.
#[derive(serde::Deserialize)]
struct Place {
    acting: Vec<i32>,
}

/// How long a session waits for answers.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Patience {
    /// A few seconds.
    Short,
    /// For work that needs every daemon's answer, and would never end on starved machines if it began
    /// again at each late one. A daemon is waited for until the map changes, which may excuse it.
    UntilNewMap,
}

/// A connection to the cluster, on which no call waits for ever.
pub(super) struct Session {
    patience: Patience,
    connection: Option<Arc<Connection>>,
    last_map: Mutex<Option<Map>>,
}

impl Session {
    pub(super) fn open(configuration: &Path, user: &str) -> Result<Session> {
        Session::open_with(configuration, user, Patience::Short)
    }

    pub(super) fn open_with(
        configuration: &Path,
        user: &str,
        patience: Patience,
    ) -> Result<Session> {
        let (configuration, user) = (configuration.to_owned(), user.to_owned());
        let connection =
            bounded(CALL_LIMIT, move || Connection::open(&configuration, &user, patience))?;
        Ok(Session { patience, connection: Some(Arc::new(connection)), last_map: Mutex::default() })
    }

    /// See [`Map::read`].
    pub(super) fn last_map(&self) -> MutexGuard<'_, Option<Map>> {
        self.last_map.lock().expect("copying a map does not panic")
    }

    /// Brings the library's own map up to date.
    ///
    /// Otherwise it fetches maps only once a question names a daemon that it takes to be down. If that
    /// daemon joins in those maps and then leaves them, the library aborts the process.
    pub(super) fn catch_up(&self) -> Result<()> {
        let connection = self.connection()?;
        bounded(CALL_LIMIT, move || connection.fetch_maps())
    }

    /// Sends a command to the monitors. Returns its output, or its remark if it has none.
    pub(super) fn command(&self, request: &Value, input: &str) -> Result<String> {
        self.send(Addressee::Monitors, request, input, CALL_LIMIT)
    }

    /// The same, for input and output that need not be text.
    pub(super) fn exchange(&self, request: &Value, input: &[u8]) -> Result<Answer> {
        self.send_bytes(Addressee::Monitors, request, input, CALL_LIMIT)
    }

    /// Asks the daemon that leads a placement group about it.
    pub(super) fn query_group<T: DeserializeOwned>(&self, group: &str) -> Result<T> {
        let answer = self.command_group(group, json!({ "prefix": "query", "format": "json" }))?;
        serde_json::from_str(&answer).with_context(|| format!("cannot read the group {group}"))
    }

    /// Sends a command to the daemon that leads a placement group.
    ///
    /// The library could find that daemon itself, but crashes if the group loses its last daemon
    /// while the question is open.
    pub(super) fn command_group(&self, group: &str, mut request: Value) -> Result<String> {
        let place: Place = self.query_with(json!({ "prefix": "pg map", "pgid": group }))?;
        let leader = place.acting.first();
        let leader = *leader.with_context(|| format!("placement group {group} has no daemon"))?;
        request["pgid"] = json!(group);
        let answer = self.send(Addressee::Daemon(leader), &request, "", CALL_LIMIT);
        answer.with_context(|| format!("placement group {group} does not answer"))
    }

    pub(super) fn query_daemon(&self, id: i32, request: &Value, limit: Duration) -> Result<Value> {
        Ok(serde_json::from_str(&self.send(Addressee::Daemon(id), request, "", limit)?)?)
    }

    /// Runs a command that takes no arguments and answers in JSON.
    pub(super) fn query<T: DeserializeOwned>(&self, command: &str) -> Result<T> {
        self.query_with(json!({ "prefix": command }))
    }

    pub(super) fn query_with<T: DeserializeOwned>(&self, mut request: Value) -> Result<T> {
        request["format"] = json!("json");
        let answer = self.command(&request, "")?;
        serde_json::from_str(&answer).with_context(|| format!("cannot read {}", request["prefix"]))
    }

    fn send(&self, to: Addressee, request: &Value, input: &str, limit: Duration) -> Result<String> {
        let Answer { output, remark } = self.send_bytes(to, request, input.as_bytes(), limit)?;
        Ok(if output.is_empty() { remark } else { String::from_utf8_lossy(&output).into_owned() })
    }

    fn send_bytes(
        &self,
        to: Addressee,
        request: &Value,
        input: &[u8],
        limit: Duration,
    ) -> Result<Answer> {
        let connection = self.connection()?;
        let (request, input) = (request.clone(), input.to_owned());
        let is_patient =
            self.patience == Patience::UntilNewMap && matches!(to, Addressee::Daemon(_));
        let (call, began) = (move || connection.send(&to, &request, &input), Instant::now());
        if !is_patient {
            return bounded(limit, call);
        }
        let waits_on = || {
            began.elapsed() < PATIENT_WAIT.start
                || began.elapsed() < PATIENT_WAIT.end && self.has_newest_map()
        };
        bounded_unless(MAP_CHECK_PERIOD, waits_on, call)
    }

    fn has_newest_map(&self) -> bool {
        let known = self.last_map().as_ref().map(|map| map.epoch);
        Map::newest_epoch(self).is_ok_and(|newest| Some(newest) == known)
    }

    fn connection(&self) -> Result<Arc<Connection>> {
        self.connection.clone().context("the session is closed")
    }
}

/// Turns Ceph's answer that there is no such thing into `None`.
pub(super) fn if_found<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if is_kind(&error, ErrorKind::NotFound) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Makes the `call` again while it gets no answer, for up to `patience`. A refusal is final.
pub(super) fn until_answered<T>(
    patience: Duration,
    mut call: impl FnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + patience;
    loop {
        match call() {
            Err(error) if is_kind(&error, ErrorKind::TimedOut) && Instant::now() < deadline => {}
            outcome => return outcome,
        }
    }
}

fn is_kind(error: &anyhow::Error, kind: ErrorKind) -> bool {
    error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == kind)
}

/// Makes the `call` for each item, on so many threads. None begins after one has failed.
pub(super) fn at_once<T: Sync>(
    threads: usize,
    items: &[T],
    call: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let next = AtomicUsize::new(0);
    let work = || {
        let mut share = std::iter::from_fn(|| items.get(next.fetch_add(1, Ordering::Relaxed)));
        share.try_for_each(&call).inspect_err(|_| next.store(items.len(), Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..threads.min(items.len())).map(|_| scope.spawn(work)));
        callers.into_iter().try_for_each(|caller| caller.join().expect("no call panics"))
    })
}

impl Drop for Session {
    fn drop(&mut self) {
        let connection = self.connection.take();
        // Nothing more can be done about a connection that will not close.
        let _ = bounded(CALL_LIMIT, move || {
            drop(connection);
            Ok(())
        });
    }
}

/// The library's own timeouts do not always fire: a command has been seen to wait for minutes
/// after the monitors were restarted. Such a call is left behind, with its thread.
fn bounded<T: Send + 'static>(
    limit: Duration,
    call: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    bounded_unless(limit, || false, call)
}

fn bounded_unless<T: Send + 'static>(
    limit: Duration,
    waits_on: impl Fn() -> bool,
    call: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || drop(sender.send(call())));
    let mut outcome = receiver.recv_timeout(limit);
    while matches!(outcome, Err(mpsc::RecvTimeoutError::Timeout)) && waits_on() {
        outcome = receiver.recv_timeout(limit);
    }
    #[cfg(target_env = "gnu")]
    skip_destructors_at_exit();
    outcome
        .map_err(|_| std::io::Error::from(ErrorKind::TimedOut))
        .context("Ceph does not answer")?
}

/// When a process ends, the library frees its tables, and any thread that still uses them crashes
/// it. So a handler of ours ends the process first, with the same status. Handlers run last to first,
/// and the library adds one as it first uses each table, so ours is added anew after each call.
#[cfg(target_env = "gnu")]
fn skip_destructors_at_exit() {
    use std::sync::atomic::AtomicU64;

    /// Each handler takes memory. After this many calls, only each power of two adds one.
    const EARLY_CALLS: u64 = 4096;
    static CALLS_MADE: AtomicU64 = AtomicU64::new(0);
    // SAFETY: these are the signatures of `stdlib.h` and `unistd.h`, and any arguments will do.
    unsafe extern "C" {
        safe fn on_exit(handler: extern "C" fn(c_int, *mut c_void), with: *mut c_void) -> c_int;
        safe fn _exit(status: c_int) -> !;
    }
    extern "C" fn end_now(status: c_int, _: *mut c_void) {
        _exit(status)
    }
    let calls = CALLS_MADE.fetch_add(1, Ordering::Relaxed);
    if calls < EARLY_CALLS || calls.is_power_of_two() {
        // It fails only without memory, or if the process is ending already.
        on_exit(end_now, null_mut());
    }
}

struct Connection {
    calls: &'static Calls,
    handle: Handle,
}

// SAFETY: librados lets any thread use a handle, and several at once.
unsafe impl Send for Connection {}
// SAFETY: as above.
unsafe impl Sync for Connection {}

impl Connection {
    fn open(configuration: &Path, user: &str, patience: Patience) -> Result<Connection> {
        let calls = CALLS.as_ref().map_err(|error| anyhow!("Ceph is not installed: {error}"))?;
        let path = CString::new(configuration.as_os_str().as_bytes())?;
        let user = CString::new(user)?;
        let long = CString::new(PATIENT_WAIT.end.as_secs().to_string())?;
        let timeouts = TIMEOUTS.map(|(name, short)| match patience {
            Patience::Short => (name, short),
            Patience::UntilNewMap => (name, &*long),
        });
        let mut handle = null_mut();
        // SAFETY: the strings end in NUL and outlive the calls, which copy them. The handle is
        // used only once it has been created, and only `drop` releases it.
        unsafe {
            check((calls.create)(&mut handle, c"ceph".as_ptr(), user.as_ptr(), 0))?;
            let connection = Connection { calls, handle };
            check((calls.read_file)(handle, path.as_ptr())).context("bad Ceph options")?;
            for (name, value) in timeouts.into_iter().chain(QUIET) {
                check((calls.set)(handle, name.as_ptr(), value.as_ptr()))?;
            }
            check((calls.connect)(handle)).context("no monitor lets us in")?;
            Ok(connection)
        }
    }

    fn fetch_maps(&self) -> Result<()> {
        // SAFETY: the handle is connected.
        check(unsafe { (self.calls.fetch_maps)(self.handle) })
    }

    fn send(&self, to: &Addressee, request: &Value, input: &[u8]) -> Result<Answer> {
        let text = CString::new(request.to_string())?;
        let (handle, words, input, size) =
            (self.handle, &text.as_ptr(), input.as_ptr().cast(), input.len());
        let (mut output, mut remark) = ((null_mut(), 0), (null_mut(), 0));
        let ((out, out_size), (note, note_size)) = (&mut output, &mut remark);
        let Calls { monitor_command: to_monitors, daemon_command: to_daemon, .. } = self.calls;
        // SAFETY: the handle is connected, and the inputs outlive the call. The library leaves in
        // each output either null or a buffer of the stated length, which is ours to free.
        let (code, [output, remark]) = unsafe {
            let code = match to {
                Addressee::Monitors => {
                    to_monitors(handle, words, 1, input, size, out, out_size, note, note_size)
                }
                &Addressee::Daemon(id) => {
                    to_daemon(handle, id, words, 1, input, size, out, out_size, note, note_size)
                }
            };
            let take = |(start, length): (*mut c_char, usize)| {
                if start.is_null() {
                    return Vec::new();
                }
                let copy = std::slice::from_raw_parts(start.cast::<u8>(), length).to_vec();
                (self.calls.free)(start);
                copy
            };
            (code, [output, remark].map(take))
        };
        let remark = String::from_utf8_lossy(&remark).into_owned();
        check(code).with_context(|| format!("{} failed: {remark}", request["prefix"]))?;
        Ok(Answer { output, remark })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // SAFETY: the handle came from `create`, and is not used again.
        unsafe { (self.calls.shutdown)(self.handle) }
    }
}

fn check(code: c_int) -> Result<()> {
    ensure!(code >= 0, std::io::Error::from_raw_os_error(-code));
    Ok(())
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;
    use crate::Role;
    use crate::ceph::{ADMINISTRATOR, OPTIONS_FILE};
    use crate::site::{Site, holds_within};
    use crate::testing::TestCluster;

    const PATIENCE: Duration = Duration::from_secs(240);

    #[test]
    fn calls_at_once_do_not_wait_for_each_other_and_end_with_the_first_failure() {
        let (all_have_begun, calls) = (std::sync::Barrier::new(4), AtomicUsize::new(0));
        let call = |&succeeds: &bool| {
            calls.fetch_add(1, Ordering::Relaxed);
            all_have_begun.wait();
            succeeds.then_some(()).context("refused")
        };
        let items = [[true; 4], [true; 4], [false; 4], [true; 4]].concat();
        assert!(at_once(4, &items, call).is_err());
        assert_eq!(calls.into_inner(), 12);
    }

    #[test]
    fn only_a_call_that_gets_no_answer_is_made_again() {
        let attempts = |patience| {
            let mut count = 0;
            let outcome = until_answered::<()>(patience, || {
                count += 1;
                let code = if count < 3 { Errno::TIMEDOUT } else { Errno::INVAL };
                check(-code.raw_os_error()).context("it failed")
            });
            assert!(outcome.is_err());
            count
        };
        assert_eq!([PATIENCE, Duration::ZERO].map(attempts), [3, 1]);
    }

    #[test]
    fn a_question_fails_cleanly_if_its_daemon_has_joined_and_left_the_map() {
        let cluster = TestCluster::with_roles(0, &[Role::Monitor]).unwrap();
        let site = Site::open(cluster.client_file().parent().unwrap()).unwrap();
        let session =
            until_answered(PATIENCE, || super::super::connect_as_operator(&site)).unwrap();
        until_answered(PATIENCE, || session.catch_up()).unwrap();
        cluster.start("storage-0").unwrap();
        assert!(until_answered(PATIENCE, || Map::read(&session)).unwrap().daemons[0].up_from > 0);

        cluster.kill("storage-0").unwrap();
        let purge = ["id=0".into(), "yes_i_really_mean_it=true".into()];
        assert!(holds_within(PATIENCE, || {
            cluster.ceph("osd down", &["ids=0".into()]).is_ok()
                && cluster.ceph("osd purge-actual", &purge).is_ok()
        }));
        assert!(session.query_daemon(0, &json!({ "prefix": "version" }), CALL_LIMIT).is_err());
    }

    #[test]
    fn a_patient_session_gets_the_answer_of_a_daemon_that_stalls_for_seconds() {
        let cluster = TestCluster::with_roles(0, &[Role::Monitor]).unwrap();
        cluster.start("storage-0").unwrap();
        let site = Site::open(cluster.client_file().parent().unwrap()).unwrap();
        let options = site.find("storage-0").unwrap().run_folder().join(OPTIONS_FILE);
        let open = || Session::open_with(&options, ADMINISTRATOR, Patience::UntilNewMap);
        let session = until_answered(PATIENCE, open).unwrap();
        // The map changes while the pools are made, which rightly ends a wait.
        assert!(holds_within(PATIENCE, || {
            until_answered(PATIENCE, || Map::read(&session)).unwrap();
            cluster.pause("storage-0").unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    std::thread::sleep(PATIENT_WAIT.start * 2);
                    cluster.resume("storage-0").unwrap();
                });
                let question = json!({ "prefix": "perf dump", "logger": "osd" });
                session.query_daemon(0, &question, PATIENT_WAIT.start).is_ok()
            })
        }));
    }

    /// The test runs itself as the processes that end.
    #[test]
    fn a_process_can_end_while_other_threads_are_in_the_library() {
        const OPTIONS_VARIABLE: &str = "CONTRAIL_TEST_CEPH_OPTIONS";
        const STATUS: i32 = 7;
        const THREADS: usize = 4;
        if let Some(options) = std::env::var_os(OPTIONS_VARIABLE) {
            let (sender, rounds) = mpsc::channel();
            for (sender, options) in vec![(sender, options); THREADS] {
                let ask = move || Session::open(options.as_ref(), ADMINISTRATOR)?.query("osd dump");
                std::thread::spawn(move || while sender.send(ask()).is_ok() {});
            }
            rounds.iter().filter_map(Result::<Value>::ok).take(THREADS).for_each(drop);
            std::process::exit(STATUS);
        }
        let cluster = TestCluster::with_roles(0, &[Role::Etcd, Role::Monitor]).unwrap();
        let site = Site::open(cluster.client_file().parent().unwrap()).unwrap();
        let options = site.find("monitor-0").unwrap().run_folder().join(OPTIONS_FILE);
        for _ in 0..20 {
            let mut child = std::process::Command::new(std::env::current_exe().unwrap());
            child.arg("a_process_can_end_while_other_threads").env(OPTIONS_VARIABLE, &options);
            let status = child.output().unwrap().status;
            assert_eq!(status.code(), Some(STATUS), "{status}");
        }
    }

    #[test]
    fn a_question_fails_cleanly_if_its_group_loses_its_last_daemon() {
        let cluster = TestCluster::etcd_and_store(1).unwrap();
        let site = Site::open(cluster.client_file().parent().unwrap()).unwrap();
        let session = super::super::connect_as_operator(&site).unwrap();
        (0..5).for_each(|number| cluster.pause(&format!("storage-{number}")).unwrap());
        let (request, limit) = (json!({ "prefix": "version" }), Duration::from_secs(1));
        let is_answered_by = |id| session.query_daemon(id, &request, limit).is_ok();
        std::thread::scope(|scope| {
            let question = scope.spawn(|| session.query_group::<Value>("1.0"));
            // This gives the question time to leave.
            assert!(!is_answered_by(0));
            let _ = cluster.ceph("osd down", &["ids=0,1,2,3,4".into()]);
            // A question to an unknown daemon makes the library fetch the new map.
            assert!(!is_answered_by(99));
            assert!(question.join().unwrap().is_err());
        });
    }
}
