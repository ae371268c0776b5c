//! `contrail explain` on the routing server, whose ELF file has names for nearly everything.

use serde_json::{Value, json};

use crate::harness::Folder;

/// A folder with `rec`, and the mistyped request and the slow route that it caused.
fn incident() -> (Folder, [Value; 2]) {
    let folder = Folder::new();
    folder.ok("contrail generate routing --instructions 1e7 --out rec");
    let events =
        ["--inputs --contains '3 36200'", "--outputs --contains 'seconds=36455'"].map(|search| {
            folder.json(&format!("contrail events rec --channel 100 {search} --json"))["events"][0]
                .clone()
        });
    (folder, events)
}

#[test]
fn the_stable_form_gives_numbers_in_time_order_and_names_from_the_elf_file() {
    let (folder, [input, output]) = incident();
    let explain = |offset: u64, policy: &str| {
        let [source, sink] = [(&input, offset), (&output, 14)]
            .map(|(event, offset)| event["position"].as_u64().unwrap() + offset);
        folder.json(&format!(
            "contrail explain rec --input-position {source} --output-position {sink} --policy {policy} --json"
        ))
    };
    let explanation = explain(12, "data");
    let steps = explanation["steps"].as_array().unwrap();
    assert_eq!(explanation["flows"], true);
    assert!(
        steps.iter().map(|step| step["instruction"].as_u64().unwrap()).is_sorted_by(|a, b| a < b)
    );
    assert!(steps.iter().all(|step| step["pc"].is_u64()));
    assert_eq!(steps[0]["instruction"], input["instruction"]);
    assert_eq!(steps[0]["to"]["variable"], "buffer+12");
    assert_eq!(steps[steps.len() - 1]["time"], output["time"]);

    let store = steps.iter().find(|step| step["to"]["variable"] == "arc->seconds").unwrap();
    assert_eq!([&store["kind"], &store["code"]["function"]], ["store", "handle_traffic"]);
    assert_eq!(store["code"]["file"], "routing/roads.c");
    let line = include_str!("../../../../guests/routing/roads.c")
        .lines()
        .nth(store["code"]["line"].as_u64().unwrap() as usize - 1);
    assert!(line.unwrap().contains("seconds = "), "{line:?}");
    assert!(
        steps
            .iter()
            .any(|step| step["kind"] == "loop" && step["code"]["function"] == "take_number")
    );
    assert!(
        steps.iter().any(|step| step["from"]["variable"] == "seconds" && step["kind"] == "load")
    );

    for explanation in [explain(12, "copy"), explain(0, "data")] {
        assert_eq!([&explanation["flows"], &explanation["steps"]], [&json!(false), &json!([])]);
    }
}

#[test]
fn events_may_stand_for_their_bytes_and_mistakes_are_named() {
    let (folder, [input, output]) = incident();
    let command =
        format!("contrail explain rec --input {} --output {}", input["number"], output["number"]);
    let told = folder.ok(&command);
    assert!(told.contains("(arc->seconds) for 4h 3"), "{told}");
    assert!(folder.ok(&format!("{command}:0")).contains("--policy index follows"));
    folder.fails("contrail sources rec --output 0 --text absent", 2, &["does not contain"]);
    folder.fails(&format!("{command}:999"), 2, &["has no byte at offset 999"]);
    folder.fails(
        "contrail explain rec --input-position 1e15 --output 0",
        2,
        &["there is no input position"],
    );
}
