//! Commands to Ceph, through a few calls of librados.
//!
//! Ceph's own `ceph` tool needs Python, which the bundle would then have to carry. The library is
//! loaded when first used, so that `contrail` builds and runs on machines without Ceph.
#![expect(unsafe_code, reason = "librados is a C library")]

use std::ffi::{CString, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use libloading::Library;
use serde_json::{Value, json};

/// Without these, a call waits for ever while the monitors have no quorum.
const OPTIONS: [(&std::ffi::CStr, &std::ffi::CStr); 5] = [
    (c"client_mount_timeout", c"3"),
    (c"rados_mon_op_timeout", c"5"),
    (c"rados_osd_op_timeout", c"3"),
    (c"log_to_stderr", c"false"),
    (c"err_to_stderr", c"false"),
];

const CALL_LIMIT: Duration = Duration::from_secs(10);

type Handle = *mut c_void;
type Text = *const c_char;
type Out = *mut *mut c_char;
type Size = *mut usize;
type GroupCommand = unsafe extern "C" fn(
    Handle,
    Text,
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
    group_command: GroupCommand,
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
            shutdown: *library.get(b"rados_shutdown")?,
            free: *library.get(b"rados_buffer_free")?,
            monitor_command: *library.get(b"rados_mon_command")?,
            group_command: *library.get(b"rados_pg_command")?,
            _library: library,
        })
    }
});

/// A connection to the cluster, on which no call takes longer than [`CALL_LIMIT`].
pub(super) struct Session(Option<Arc<Connection>>);

impl Session {
    pub(super) fn open(configuration: &Path, user: &str) -> Result<Session> {
        let (configuration, user) = (configuration.to_owned(), user.to_owned());
        let connection = bounded(move || Connection::open(&configuration, &user))?;
        Ok(Session(Some(Arc::new(connection))))
    }

    /// Sends a command to the monitors. Returns its output, or its remark if it has none.
    pub(super) fn command(&self, request: &Value, input: &str) -> Result<String> {
        self.send(None, request, input)
    }

    /// A placement group's state, such as `active+clean`, from the daemon that leads it.
    pub(super) fn group_state(&self, group: &str) -> Result<String> {
        let request = json!({ "prefix": "query", "pgid": group, "format": "json" });
        let answer = self.send(Some(CString::new(group)?), &request, "");
        let answer = answer.with_context(|| format!("placement group {group} does not answer"))?;
        let answer: Value = serde_json::from_str(&answer)?;
        Ok(answer["state"].as_str().context("the group gives no state")?.to_owned())
    }

    /// Runs a command that takes no arguments and answers in JSON.
    pub(super) fn query<T: serde::de::DeserializeOwned>(&self, command: &str) -> Result<T> {
        let answer = self.command(&json!({ "prefix": command, "format": "json" }), "")?;
        serde_json::from_str(&answer).with_context(|| format!("cannot read the `{command}`"))
    }

    fn send(&self, group: Option<CString>, request: &Value, input: &str) -> Result<String> {
        let connection = self.0.clone().context("the session is closed")?;
        let (request, input) = (request.clone(), input.to_owned());
        bounded(move || connection.send(group, &request, &input))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let connection = self.0.take();
        // Nothing more can be done about a connection that will not close.
        let _ = bounded(move || {
            drop(connection);
            Ok(())
        });
    }
}

/// The library's own timeouts do not always fire: a command has been seen to wait for minutes
/// after the monitors were restarted. Such a call is left behind, with its thread.
fn bounded<T: Send + 'static>(call: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || drop(sender.send(call())));
    receiver.recv_timeout(CALL_LIMIT).ok().context("Ceph does not answer")?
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
    fn open(configuration: &Path, user: &str) -> Result<Connection> {
        let calls = CALLS.as_ref().map_err(|error| anyhow!("Ceph is not installed: {error}"))?;
        let path = CString::new(configuration.as_os_str().as_bytes())?;
        let user = CString::new(user)?;
        let mut handle = null_mut();
        // SAFETY: the strings end in NUL and outlive the calls, which copy them. The handle is
        // used only once it has been created, and only `drop` releases it.
        unsafe {
            check((calls.create)(&mut handle, c"ceph".as_ptr(), user.as_ptr(), 0))?;
            let connection = Connection { calls, handle };
            check((calls.read_file)(handle, path.as_ptr())).context("bad Ceph options")?;
            for (name, value) in OPTIONS {
                check((calls.set)(handle, name.as_ptr(), value.as_ptr()))?;
            }
            check((calls.connect)(handle)).context("no monitor lets us in")?;
            Ok(connection)
        }
    }

    fn send(&self, group: Option<CString>, request: &Value, input: &str) -> Result<String> {
        let text = CString::new(request.to_string())?;
        let (handle, words, input, size) =
            (self.handle, &text.as_ptr(), input.as_ptr().cast(), input.len());
        let (mut output, mut remark) = ((null_mut(), 0), (null_mut(), 0));
        let ((out, out_size), (note, note_size)) = (&mut output, &mut remark);
        let Calls { monitor_command: to_monitors, group_command: to_group, .. } = self.calls;
        // SAFETY: the handle is connected, and the inputs outlive the call. The library leaves in
        // each output either null or a buffer of the stated length, which is ours to free.
        let (code, [output, remark]) = unsafe {
            let code = match group.as_ref().map(|group| group.as_ptr()) {
                None => to_monitors(handle, words, 1, input, size, out, out_size, note, note_size),
                Some(group) => {
                    to_group(handle, group, words, 1, input, size, out, out_size, note, note_size)
                }
            };
            let take = |(start, length): (*mut c_char, usize)| {
                if start.is_null() {
                    return String::new();
                }
                let bytes = std::slice::from_raw_parts(start.cast(), length);
                let copy = String::from_utf8_lossy(bytes).into_owned();
                (self.calls.free)(start);
                copy
            };
            (code, [output, remark].map(take))
        };
        check(code).with_context(|| format!("{} failed: {remark}", request["prefix"]))?;
        Ok(if output.is_empty() { remark } else { output })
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
