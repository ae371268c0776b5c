//! This program is also its own executor, when it is started with a hidden argument and its edition.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::LazyLock;

use anyhow::bail;
use contrail_engine::{EDITION, Launcher};

const ARGUMENT: &str = "--as-executor";
/// Follows the edition, in place of `CONTRAIL_INTERPRET`: an executor has no environment.
const INTERPRET: &str = "--interpret";
/// Also follows the edition: the executor serves no engine, but a [`confined`](crate::confined) command.
const FOR_AN_ERRAND: &str = "--for-an-errand";
/// In a bundle, the running file is this dynamic loader, which was given the program.
const LOADER: &str = "lib/loaders/contrail";

/// The program of a bundle. It is opened at the start, since an upgrade may replace it under its name.
static BUNDLED_PROGRAM: LazyLock<Option<File>> = LazyLock::new(|| {
    let is_loaded = std::env::current_exe().ok()?.ends_with(LOADER);
    File::open(bundle().filter(|_| is_loaded)?.join("libexec/contrail")).ok()
});
/// Its links are followed at the start too, since an upgrade may point them elsewhere.
static START_SCRIPT: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| bundle()?.join("bin/contrail").canonicalize().ok());

/// Returns false at once, unless the process was started as an executor.
pub(crate) fn serve_if_asked() -> bool {
    let mut arguments = std::env::args_os().skip(1);
    let is_asked = arguments.next().is_some_and(|argument| argument == ARGUMENT);
    if is_asked {
        let is_same = arguments.next().is_some_and(|edition| edition == EDITION);
        assert!(is_same, "the program has been replaced by another edition, so restart the node");
        let options = Vec::from_iter(arguments);
        if options.contains(&INTERPRET.into()) {
            contrail_engine::turn_native_code_off();
        }
        if options.contains(&FOR_AN_ERRAND.into()) {
            crate::confined::serve(contrail_executor::enter());
            return true;
        }
        let inspectors =
            [contrail_explain::INSPECTORS, contrail_node::INSPECTORS, crate::sandbox::INSPECTORS]
                .concat();
        contrail_engine::serve_with(contrail_executor::enter(), &inspectors);
    }
    LazyLock::force(&BUNDLED_PROGRAM);
    LazyLock::force(&START_SCRIPT);
    is_asked
}

/// Fails if this machine cannot confine an executor.
pub(crate) fn launcher() -> anyhow::Result<Launcher> {
    launcher_with(None)
}

pub(crate) fn launcher_for_an_errand() -> anyhow::Result<Launcher> {
    launcher_with(Some(FOR_AN_ERRAND))
}

fn launcher_with(option: Option<&str>) -> anyhow::Result<Launcher> {
    if let Err(reason) = contrail_executor::sandbox_status() {
        bail!(
            "guests cannot be confined here, since seccomp filters do not work ({reason}); use a \
             kernel with CONFIG_SECCOMP_FILTER, and let the container or the systemd unit make the \
             `seccomp` system call"
        );
    }
    let interpret = contrail_engine::is_native_code_off().then_some(INTERPRET);
    let arguments = [ARGUMENT, EDITION].into_iter().chain(interpret).chain(option);
    let Some((bundle, program)) = bundle().zip(BUNDLED_PROGRAM.as_ref()) else {
        let Some(program) = start_script() else { return Ok(Launcher::this_program(arguments)) };
        return Ok(Launcher::Process { program, arguments: arguments.map(Into::into).collect() });
    };
    let program = format!("/proc/{}/fd/{}", std::process::id(), program.as_raw_fd());
    let for_loader: [OsString; 3] =
        ["--library-path".into(), bundle.join("lib").into(), program.into()];
    let arguments = for_loader.into_iter().chain(arguments.map(Into::into)).collect();
    Ok(Launcher::Process { program: bundle.join(LOADER), arguments })
}

/// What starts this program, if it is in a bundle.
pub(crate) fn start_script() -> Option<PathBuf> {
    START_SCRIPT.clone()
}

fn bundle() -> Option<PathBuf> {
    std::env::var_os("CONTRAIL_BUNDLE").map(PathBuf::from)
}
