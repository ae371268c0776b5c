//! The system calls that an executor may make.
//!
//! It can compute, on any number of threads and with generated code, and use the descriptors that
//! it has been passed. It cannot open a file, reach a network, start a program or touch another
//! process. Any other call fails with `ENOSYS`, on which libraries fall back to an older way: glibc
//! must be turned from `clone3`, whose flags a filter cannot see, to `clone`.

use std::{collections::BTreeMap, fs::File, thread};

use libc::{c_int, c_long};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};

const ALWAYS_ALLOWED: &[c_long] = &[
    // Memory.
    libc::SYS_brk,
    libc::SYS_mincore,
    libc::SYS_mprotect,
    libc::SYS_mremap,
    libc::SYS_munmap,
    // Threads, and the signals that a process handles for itself.
    libc::SYS_exit,
    libc::SYS_exit_group,
    libc::SYS_futex,
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_restart_syscall,
    libc::SYS_rseq,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sched_getaffinity,
    libc::SYS_sched_yield,
    libc::SYS_set_robust_list,
    libc::SYS_sigaltstack,
    // Time and chance.
    libc::SYS_clock_gettime,
    libc::SYS_clock_nanosleep,
    libc::SYS_getrandom,
    libc::SYS_getrusage,
    libc::SYS_gettimeofday,
    libc::SYS_nanosleep,
    // Descriptors that are already open.
    libc::SYS_close,
    libc::SYS_copy_file_range,
    libc::SYS_fdatasync,
    libc::SYS_fstat,
    libc::SYS_fsync,
    libc::SYS_ftruncate,
    libc::SYS_lseek,
    libc::SYS_pread64,
    libc::SYS_preadv,
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_read,
    libc::SYS_readv,
    libc::SYS_recvfrom,
    libc::SYS_recvmsg,
    libc::SYS_sendmsg,
    libc::SYS_sendto,
    libc::SYS_write,
    libc::SYS_writev,
    // An event loop.
    libc::SYS_epoll_create1,
    libc::SYS_epoll_ctl,
    libc::SYS_epoll_pwait,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_epoll_wait,
    libc::SYS_eventfd2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_poll,
    libc::SYS_ppoll,
];

/// The bits of a socket's type that are not flags.
const SOCKET_TYPE: c_int = 0xf;
/// Advice from here on, such as `MADV_HWPOISON`, lets root harm the machine.
const FIRST_PRIVILEGED_ADVICE: c_int = 100;

/// An error tells why no executor can be confined on this machine.
pub fn sandbox_status() -> Result<(), String> {
    // A filter binds only the thread that installs it, and ends with that thread.
    let trial = || {
        seccompiler::apply_filter(&filter()?).map_err(|error| error.to_string())?;
        check_confined()
    };
    let thread = thread::Builder::new().spawn(trial).map_err(|error| error.to_string())?;
    thread.join().map_err(|_| "the trial of a seccomp filter panicked")?
}

/// Also sets `no_new_privs`.
pub(crate) fn confine_process() -> Result<(), String> {
    seccompiler::apply_filter_all_threads(&filter()?).map_err(|error| error.to_string())?;
    check_confined()
}

fn check_confined() -> Result<(), String> {
    match File::open("/") {
        Err(error) if error.raw_os_error() == Some(libc::ENOSYS) => Ok(()),
        _ => Err("the kernel accepts a seccomp filter, but does not apply it".to_owned()),
    }
}

fn filter() -> Result<BpfProgram, String> {
    let compile = || -> Result<BpfProgram, BackendError> {
        let mut rules = BTreeMap::from_iter(ALWAYS_ALLOWED.iter().map(|&call| (call, Vec::new())));
        for (call, conditions) in allowed_with_conditions()? {
            rules.entry(call).or_default().push(SeccompRule::new(conditions)?);
        }
        let (refuse, target) = (SeccompAction::Errno(libc::ENOSYS as u32), std::env::consts::ARCH);
        SeccompFilter::new(rules, refuse, SeccompAction::Allow, target.try_into()?)?.try_into()
    };
    compile().map_err(|error| error.to_string())
}

/// A call is allowed if all the conditions of one of its entries hold.
fn allowed_with_conditions() -> Result<Vec<(c_long, Vec<SeccompCondition>)>, BackendError> {
    let compare = |argument, operator, value: c_int| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Dword, operator, value as u64)
    };
    let is = |argument, value| compare(argument, SeccompCmpOp::Eq, value);
    let masked = |argument, mask: c_int, value| {
        compare(argument, SeccompCmpOp::MaskedEq(mask as u64), value)
    };
    let has = |argument, flags| masked(argument, flags, flags);
    let mut allowed = vec![
        // Shared anonymous memory would escape the limit.
        (libc::SYS_mmap, vec![masked(3, libc::MAP_SHARED, 0)?]),
        (libc::SYS_mmap, vec![masked(3, libc::MAP_ANONYMOUS, 0)?]),
        (libc::SYS_madvise, vec![compare(2, SeccompCmpOp::Lt, FIRST_PRIVILEGED_ADVICE)?]),
        (libc::SYS_clone, vec![has(0, libc::CLONE_THREAD)?]),
        (libc::SYS_prctl, vec![is(0, libc::PR_SET_NAME)?]),
        // For `abort`.
        (libc::SYS_tgkill, vec![is(0, std::process::id() as c_int)?]),
        // For `File::metadata`.
        (libc::SYS_statx, vec![has(2, libc::AT_EMPTY_PATH)?]),
        (libc::SYS_newfstatat, vec![has(3, libc::AT_EMPTY_PATH)?]),
        // Tokio wakes itself with a pair of streams. Unlike datagrams, they cannot be readdressed.
        (
            libc::SYS_socketpair,
            vec![is(0, libc::AF_UNIX)?, masked(1, SOCKET_TYPE, libc::SOCK_STREAM)?],
        ),
    ];
    // `F_SETOWN`, for one, would signal another process.
    for command in [
        libc::F_DUPFD_CLOEXEC,
        libc::F_GETFD,
        libc::F_SETFD,
        libc::F_GETFL,
        libc::F_SETFL,
        libc::F_GETLEASE,
    ] {
        allowed.push((libc::SYS_fcntl, vec![is(1, command)?]));
    }
    Ok(allowed)
}
