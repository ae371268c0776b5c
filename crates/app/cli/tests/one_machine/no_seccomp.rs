//! Where seccomp filters do not work, nothing that would replay a guest in an executor starts.

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use crate::harness::Folder;

/// From now on, the `seccomp` call does nothing for this thread and its children, and gives `errno`.
fn disable_seccomp(errno: i32) {
    let (rules, target) = ([(libc::SYS_seccomp, Vec::new())], std::env::consts::ARCH);
    let (allow, refuse) = (SeccompAction::Allow, SeccompAction::Errno(errno as u32));
    let filter = SeccompFilter::new(rules.into(), allow, refuse, target.try_into().unwrap());
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

fn check_refusals(errno: i32) {
    let folder = Folder::with_recording();
    let cluster = contrail_launcher::testing::TestCluster::with_roles(1, &[]).unwrap();
    folder.write("node.toml", toml::to_string(&cluster.node_settings(0).unwrap()).unwrap());
    let refusals = || {
        disable_seccomp(errno);
        let ui = contrail_web::IS_BUILT_IN.then_some("ui rec");
        let commands = [
            "query rec --spec all.json",
            "query rec --spec all.json --sequential",
            "bench rec --only replay",
            "bench rec --only oracle",
            "link rec",
            "replay rec",
            "node --settings node.toml",
        ];
        for command in commands.into_iter().chain(ui) {
            let script = format!("timeout 60 \"$PROGRAM\" {command}");
            assert_eq!(folder.fails(&script, 1, &["cannot be confined", "seccomp"]), "");
        }
    };
    std::thread::scope(|scope| scope.spawn(refusals).join().unwrap());
}

#[test]
fn commands_and_nodes_refuse_to_start_on_a_kernel_without_seccomp() {
    check_refusals(libc::ENOSYS);
}

#[test]
fn commands_and_nodes_refuse_to_start_where_a_filter_is_accepted_and_ignored() {
    check_refusals(0);
}

#[test]
fn a_recorder_runs_no_guest_unconfined() {
    let folder = Folder::new();
    let unconfined = || {
        disable_seccomp(libc::ENOSYS);
        let status =
            folder.run("\"$PROGRAM\" generate routing --instructions 1e6 --out rec").status;
        contrail_testkit::open_bug("K22", "it ran", || assert!(!status.success(), "it ran"));
    };
    std::thread::scope(|scope| scope.spawn(unconfined).join().unwrap());
}
