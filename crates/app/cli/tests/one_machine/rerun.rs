//! `contrail rerun`, on a live service of the kit.

use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
};

use serde_json::{Value, json};

use crate::{harness::Folder, live::Recorder, programs::ROOT};

const ROUNDS: usize = 3;

fn build(folder: &Folder, name: &str, options: &str) {
    folder.ok(&format!("{ROOT}/guests/kit/cc -w {options} -o {name}.elf service.c"));
}

/// Leaves `rec`, and a back end that takes further dials but answers none.
fn record_a_day(folder: &Folder) -> TcpListener {
    folder.write("service.c", include_str!("rerun_service.c"));
    build(folder, "guest", "");
    folder.ok("echo 100 >rate; echo 5 >unread; mkdir data");
    let back_end = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, own) = (back_end.local_addr().unwrap(), back_end.try_clone().unwrap());
    std::thread::spawn(move || {
        for (stock, peer) in own.incoming().take(2 * ROUNDS).enumerate() {
            let mut peer = peer.unwrap();
            peer.read_exact(&mut [0; 7]).unwrap();
            peer.write_all(format!("{stock} left\n").as_bytes()).unwrap();
        }
    });
    let port = address.port();
    let options = format!(
        "--out rec --file rate --file unread --writable data --connect {address} -- {port}"
    );
    let recorder = Recorder::start_with(folder, &Vec::from_iter(options.split(' ')));
    let mut clients = [recorder.connect(), recorder.connect()];
    for _ in 0..ROUNDS {
        for (client, price) in clients.iter_mut().zip(["price 3", "price 20"]) {
            for request in [price, "ticket", "stock", "save", "ticket"] {
                client.ask(request);
            }
        }
    }
    clients[0].ask("bulk");
    while clients[0].line().unwrap() != "end" {}
    assert_eq!(clients[0].ask("price 1"), "100");
    recorder.stop();
    back_end.set_nonblocking(true).unwrap();
    back_end
}

/// The lines that the differing replies have lost and gained.
fn replies(found: &Value) -> Vec<Value> {
    let replies =
        found["differences"].as_array().unwrap().iter().filter(|it| it["kind"] == "reply");
    replies.map(|it| json!([it["removed"], it["added"]])).collect()
}

#[test]
fn a_rerun_shows_just_the_replies_that_a_change_affects() {
    let folder = Folder::new();
    let back_end = record_a_day(&folder);
    let log = fs::read(folder.path("data/log")).unwrap();
    let rerun = |options: &str| folder.json(&format!("contrail rerun rec {options} --json"));
    let rerun_of_build = |macros: &str, options: &str| {
        build(&folder, "new", macros);
        rerun(&format!("--program new.elf {options}"))
    };

    let same = rerun("--out same");
    assert_eq!([&same["differences"], &same["divergence"]], [&json!([]), &Value::Null]);
    let events = |name| folder.ok(&format!("contrail events {name} --all --json | sha256sum"));
    assert_eq!(events("same"), events("rec"));

    let discounts = vec![json!([["2000\\n"], ["1800\\n"]]); ROUNDS];
    let fixed = rerun_of_build("-DFIXED", "");
    assert_eq!((replies(&fixed), &fixed["divergence"]), (discounts.clone(), &Value::Null));

    let chatty = rerun_of_build("-DFIXED -DCHATTY", "--out chatty");
    assert_eq!(replies(&chatty), discounts, "{chatty:#}");
    assert!(
        chatty["divergence"].is_object() && chatty["differing"]["printed"] != "0",
        "{chatty:#}"
    );
    let lacking = chatty["lacking"].to_string();
    assert!(lacking.contains("/unread") && lacking.contains("127.0.0.1:1\""), "{lacking}");
    folder.ok("contrail replay chatty");
    let told = folder.ok("contrail sources chatty --output 0- --text 1800");
    assert!(told.contains("price 20") && told.contains("/rate:1"), "{told}");

    for lines in [100, 400_000] {
        let resized = rerun_of_build(&format!("-DBULK_LINES={lines}"), "--instructions 1e10");
        assert_eq!(replies(&resized).len(), 1, "{resized:#}");
    }

    folder.ok("printf '0000007\\nmore\\n' >other");
    for options in ["--file rate=other", "--replace 100 7"] {
        let cheaper = replies(&rerun(options));
        assert_eq!(
            (cheaper.len(), &cheaper[1]),
            (2 * ROUNDS + 1, &json!([["2000\\n"], ["140\\n"]]))
        );
    }

    let told = folder.ok("contrail rerun rec --replace 'price 1' 'price 2'");
    for part in ["  - 100\\n\n  + 200\\n\n  after input", "price 1", "1 of 38 replies differ"] {
        assert!(told.contains(part), "{told}");
    }
    build(&folder, "new", "-DENDLESS");
    folder.fails(
        "contrail rerun rec --program new.elf --out endless",
        1,
        &["budget of instructions"],
    );
    assert!(folder.ok("contrail info endless").contains("answer"));
    folder.fails("contrail rerun rec --replace absent x", 2, &["nothing was replaced"]);
    folder.fails("contrail rerun rec --file other", 2, &["never read", "/other"]);
    folder.fails("contrail rerun rec --program other", 2, &["is no guest"]);
    folder.fails("contrail rerun rec --out same", 2, &["cannot record into same"]);

    assert!(back_end.accept().is_err(), "a rerun has dialled");
    assert_eq!(fs::read(folder.path("data/log")).unwrap(), log);
    assert!(!folder.path("data/trace").exists());
}
