//! Files that outlast a run.

use std::io::Write;

use crate::{
    harness::Folder,
    live::Recorder,
    programs::{ROOT, built_by},
};

#[test]
fn every_kind_of_change_reaches_the_host_and_no_replay_makes_one() {
    let folder = built_by(
        "$kit/cc -o guest.elf $root/crates/app/cli/tests/one_machine/linux/writable.c
        mkdir -p data/old data/empty outside; echo old >data/log; echo 123456789 >data/cut
        echo unread >data/old/unread; echo first >journal; echo secret >outside/file
        ln -s ../outside/file data/link; ln -s ../outside data/way",
    );
    let record = "contrail record guest.elf --stdio --writable data --writable journal";
    let printed = folder.ok(&format!("{record} --out rec 2>&1"));
    assert!(printed.contains("all is well"), "{printed}");
    assert_eq!(
        folder.ok(
            "grep -r '' data journal outside | LC_ALL=C sort; ls data; stat -c '%a %Y' data/cut"
        ),
        "data/cut:aXc\ndata/log:new\ndata/log:old\ndata/moved folder/unread:unread\n\
         data/old/unread:impostor\ndata/state:new state\njournal:first\njournal:second\n\
         outside/file:secret\ncut\nlink\nlog\nmoved folder\nold\nstate\nway\n750 7\n"
    );
    assert_eq!(folder.ok("rm -r data/*; contrail replay rec >&2; ls data"), "");

    folder.fails(&format!("{record} --writable none --out no"), 2, &["\"none\": No such file"]);
    folder.fails(&format!("{record} --scratch data/cache --out no"), 2, &["overlaps"]);
}

#[test]
fn a_guest_that_asks_for_changes_itself_reaches_nothing_else() {
    let folder = Folder::new();
    folder.ok("mkdir data outside; echo secret >outside/file; ln -s ../outside data/way; ln -s ../outside/file data/link");
    let here = folder.path("").display().to_string();
    let here = here.trim_end_matches('/');
    let paths = ["outside/file", "data/../outside/file", "data/way/file", "data/link"];
    let requests = paths.map(|path| format!(r#"ASK("change resize 0 {here}/{path}\n");"#)).concat();
    let source = format!(
        r#"#include <contrail.h>
        static char notice[99];
        #define SEND(text) contrail_send(text, sizeof text - 1, 4294967293u)
        #define ASK(text) SEND(text), contrail_send(notice, contrail_recv(notice, 99).length, 1)
        int main(void) {{ SEND("start 4\n"); {requests} }}"#
    );
    folder.write("guest.c", source);
    folder.ok(&format!("{ROOT}/guests/kit/build -o guest.elf guest.c"));
    let printed = folder.ok("contrail record guest.elf --stdio --writable data --out rec");
    assert_eq!(printed, "error 30\nerror 22\nerror 20\nerror 40\n");
    assert_eq!(folder.ok("cat outside/file"), "secret\n");
}

/// The recorder is killed in the middle of a stream of transactions, three times.
#[test]
fn sqlite_keeps_every_commit_that_it_has_confirmed_across_kills() {
    let folder = built_by(
        r#"source=$(cargo metadata --offline --format-version 1 --filter-platform host-tuple --manifest-path $root/Cargo.toml |
            grep -o '"manifest_path":"[^"]*libsqlite3-sys[^"]*' | cut -d '"' -f 4)
        source=$(dirname "$source")/sqlite3
        $kit/cc -O0 -g0 -w -DSQLITE_OMIT_LOAD_EXTENSION -I"$source" -o guest.elf "$source/sqlite3.c" \
            $root/crates/app/cli/tests/one_machine/linux/orders.c; mkdir data"#,
    );
    let (mut confirmed, mut sent) = (Vec::new(), 0);
    for run in ["first", "second", "third"] {
        let recorder = Recorder::start_with(&folder, &["--out", run, "--writable", "data"]);
        let mut client = recorder.connect();
        let orders = sent..sent + 500;
        client
            .socket
            .write_all(String::from_iter(orders.map(|it| format!("{it}\n"))).as_bytes())
            .unwrap();
        confirmed.extend((0..20).map(|_| client.line().unwrap()));
        let rival = "contrail record guest.elf --writable data --out rival";
        folder.fails(rival, 2, &["another recorder is writing there"]);
        drop(recorder);
        confirmed.extend(client.remaining_lines());
        sent += 500;
    }
    let stored =
        folder.ok("sqlite3 data/orders.db 'pragma integrity_check' 'select number from orders'");
    let stored = Vec::from_iter(stored.lines());
    assert_eq!(stored[0], "ok");
    assert!(confirmed.iter().all(|order| stored.contains(&&**order)), "{confirmed:?} {stored:?}");
}
