//! Questions about several recordings in one folder: a flow across them, and a search of them all.

use contrail_testkit::{Guest, System};
use serde_json::{Value, json};

use crate::{harness::Folder, live::Recorder};

fn recorded(guests: &[Guest], names: &[&str]) -> Folder {
    let folder = Folder::new();
    for (guest, name) in guests.iter().zip(names) {
        folder.write("guest.elf", &guest.elf);
        folder.write("traffic.bin", &guest.traffic);
        folder.ok(&format!("contrail record guest.elf --traffic traffic.bin --out {name}"));
    }
    folder
}

fn shop() -> Folder {
    recorded(&System::shop().guests(), &["shop-gateway", "shop-pricing", "store"])
}

/// Each event's recording and text.
fn spelled(events: &Value) -> Vec<String> {
    let text = |event: &Value, key: &str| event[key].as_str().unwrap().to_owned();
    let spell = |event| format!("{} {}", text(event, "recording_name"), text(event, "text"));
    events.as_array().unwrap().iter().map(spell).collect()
}

#[test]
fn a_reply_is_traced_through_three_services_to_a_feed_and_the_feed_to_its_customers() {
    let folder = shop();
    let back = "contrail sources shop-gateway --output 0- --text 9999 --across";
    let advice = ["ask again with `--outside 198.51.100.7`", "`outside_networks`"];
    let undeclared: Value =
        serde_json::from_str(&folder.fails(&format!("{back} --json"), 1, &advice)).unwrap();
    assert_eq!(
        (&undeclared["complete"], &undeclared["legs"][3]["fate"]),
        (&false.into(), &"unpaired".into())
    );
    folder.fails(&format!("{back} --outside customers"), 2, &["write a peer as"]);

    // The services' own network is declared too, and the flow still crosses it.
    let back = &format!("{back} --outside 198.51.100.7,10.0.0.0/8");
    let sources = folder.json(&format!("{back} --json"));
    assert_eq!(spelled(&sources["inputs"]["listed"]), ["shop-pricing 9999"; 2]);
    assert_eq!(sources["inputs"]["listed"][0]["channel_info"]["peer"], "198.51.100.7:5000");
    assert_eq!(sources["complete"], true);
    let with_crossings =
        folder.json(&format!("{back} --crossings --limit 5 --json"))["inputs"].take();
    assert_eq!(
        (&with_crossings["events"], spelled(&with_crossings["listed"]).len()),
        (&8.into(), 5)
    );
    let told = folder.ok(back);
    for line in [
        "shop-gateway got 8 bytes in 2 inputs from shop-pricing.\n",
        "store got 8 bytes in 2 inputs from shop-pricing.\n",
        "shop-pricing got 8 bytes in 2 inputs from 198.51.100.7. The flow leaves there: the other end is outside",
        "Declared as outside: 198.51.100.7, 10.0.0.0/8.\n",
        "\nshop-pricing  input ",
    ] {
        assert!(told.contains(line), "{told}");
    }

    let on = "contrail sinks shop-pricing --input 0- --text 9999 --across --outside 192.0.2.0/24";
    let groups = folder.json(&format!("{on} --group peer --json"))["outputs"]["groups"].take();
    let names = Vec::from_iter(
        groups.as_array().unwrap().iter().map(|it| [&it["name"], &it["recording_name"]]),
    );
    assert_eq!(json!(names), json!([["192.0.2.1", "shop-gateway"], ["192.0.2.3", "shop-gateway"]]));
    let without_the_store =
        folder.fails(&format!("{on} --among 'shop-*'"), 1, &["`--outside 10.0.0.3:7000`"]);
    assert!(
        without_the_store.contains("to 10.0.0.3:7000. They were NOT FOLLOWED"),
        "{without_the_store}"
    );
    folder.fails(&format!("{on} --among 'shpo-*'"), 2, &["no recording's folder matches"]);
    folder.fails(&format!("{on} --channel 100"), 2, &["cannot be used with"]);
    folder.fails(&format!("{on} --label a=b"), 2, &["on a cluster"]);
}

#[test]
fn the_ends_in_several_recordings_are_sorted_and_grouped_by_their_times() {
    let folder = recorded(&System::replicas().guests(), &["store", "east", "west"]);
    let ends = |options: &str| {
        let flow = "contrail sinks store --input 0- --text 999 --across --outside 0.0.0.0/0 --json";
        folder.json(&format!("{flow} {options}"))["outputs"].take()
    };
    let in_time = ["east 9990", "west 9991", "east 9992", "west 9993"];
    assert_eq!(spelled(&ends("--sort earliest")["listed"]), in_time);
    assert_eq!(
        spelled(&ends("--sort latest --limit 3")["listed"]),
        [3, 2, 1].map(|it| in_time[it])
    );
    let groups = ends("--group peer")["groups"].take();
    let firsts = groups.as_array().unwrap().iter().map(|it| [&it["name"], &it["recording_name"]]);
    assert_eq!(
        json!(Vec::from_iter(firsts)),
        json!([["192.0.2.1", "east"], ["192.0.2.2", "west"]])
    );
}

#[test]
fn a_listener_declares_its_own_clients_as_outside() {
    let folder = Folder::new();
    let (kit, source) = ("../../../guests/kit/cc", "tests/cluster_queries/relay.c");
    let own = env!("CARGO_MANIFEST_DIR");
    folder.ok(&format!("{own}/{kit} -o guest.elf {own}/{source}"));
    for (name, listener) in [("public", "127.0.0.1:0,outside"), ("private", "127.0.0.1:0")] {
        let options = ["--out", name, "--", "127.0.0.1", "1"];
        let recorder = Recorder::listening_on(listener, &folder, &options);
        recorder.connect().ask("S0card");
        recorder.connect().ask("G0");
        recorder.stop();
    }
    let flow = |name| format!("contrail sinks {name} --input 0- --text card --across");
    assert!(folder.ok(&flow("public")).contains("to 127.0.0.1. The flow leaves there"));
    folder.fails(&flow("private"), 1, &["`--outside 127.0.0.1`"]);
    let misspelt = "contrail record guest.elf --listen 127.0.0.1:0,outisde --out never";
    folder.fails(misspelt, 2, &["only `outside` or `tls` may follow a comma"]);
}

#[test]
fn a_pattern_searches_every_folder_and_says_which_it_has_not() {
    let folder = shop();
    let search = "contrail events 'shop-*' --outputs --contains 1700 --json";
    let found = folder.json(search);
    assert_eq!(
        spelled(&found["events"]),
        ["shop-gateway 1700", "shop-pricing 1700", "shop-pricing 1700"]
    );
    assert_eq!((&found["complete"], &found["more"]), (&true.into(), &false.into()));
    let searched = |found: &Value| {
        json!(Vec::from_iter(
            found["recordings"].as_array().unwrap().iter().map(|it| &it["searched"])
        ))
    };
    let first = folder.json("contrail events './*' --outputs --contains 1700 --json --limit 1");
    assert_eq!(
        (searched(&first), &first["complete"]),
        (json!([true, false, false]), &false.into())
    );

    folder.ok(&format!("{search} --expect shop-gateway,shop-pricing"));
    let lacking =
        folder.fails(&format!("{search} --expect shop-gateway,store"), 1, &["match: store"]);
    let lacking: Value = serde_json::from_str(&lacking).unwrap();
    assert_eq!((&lacking["complete"], &lacking["absent"]), (&false.into(), &json!(["store"])));
    folder.fails("contrail events store --expect store", 2, &["needs a pattern"]);

    folder.ok("rm shop-gateway/chunks/*");
    let rest: Value =
        serde_json::from_str(&folder.fails(search, 1, &["shop-gateway was NOT searched"])).unwrap();
    assert_eq!((searched(&rest), spelled(&rest["events"]).len()), (json!([false, true]), 2));
    folder.fails("contrail events 'shed-*'", 2, &["nothing was searched"]);
    folder.fails("contrail events 'shop-*' --from 06:00", 2, &["needs a date"]);
}

#[test]
fn a_folder_is_named_before_its_first_length_and_searched_once_its_recorder_is_killed() {
    let folder = shop();
    folder.write("guest.elf", contrail_testkit::echo_elf(100));
    let options = ["--out", "shop-young", "--checkpoint-every", "3600s"];
    let recorder = Recorder::start_with(&folder, &options);
    recorder.connect().ask("card");
    folder.ok("timeout 120 sh -c 'until ls shop-young | grep -qx -e interim -e manifest; do sleep 0.1; done'");
    let search = || {
        let found = folder.run("contrail events 'shop-*' --inputs --contains card --json").stdout;
        serde_json::from_slice::<Value>(&found).unwrap()
    };
    let found = search();
    assert_eq!(found["recordings"][2]["name"], "shop-young");
    assert!(found["complete"] == false || found["events"][0].is_object(), "{found}");
    drop(recorder);
    assert_eq!(search()["events"][0]["recording_name"], "shop-young");
}

#[test]
fn a_search_that_lacks_unsaved_time_fails() {
    let (folder, mut system) = (Folder::new(), System::with_services(1));
    system.accept(0, "192.0.2.1:4000");
    let Guest { elf, traffic } = system.guests().remove(0);
    folder.write("guest.elf", elf);
    // A message that breaks off leaves the run unfinished.
    folder.write("traffic.bin", [&traffic[..], &[0]].concat());
    folder.run("contrail record guest.elf --traffic traffic.bin --continuous --out shop");
    let search = "contrail events 'sho*' --contains card";
    folder.fails(search, 1, &["is saved only up to", "lack a part of the wanted time"]);
    folder.ok(&format!("{search} --to 2026-03-01"));
    let search = "contrail events shop --contains card";
    folder.fails(search, 1, &["is saved only up to", "lacks a part of the wanted time"]);
    folder.ok(&format!("{search} --to 2026-03-01"));
    folder.ok("contrail events shop");
}
