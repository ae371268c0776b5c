//! `contrail explain` on guests whose ELF files have names for nearly everything.

use serde_json::{Value, json};

use crate::harness::Folder;

/// Long after its input and long before its output, it changes two bytes where they lie.
const MEDDLER: &str = "#include <contrail.h>
    volatile unsigned char kept[3];
    static void idle(void) { for (volatile int round = 0; round < 100000; round++); }
    int main(void) {
        contrail_random((void *)kept, 3);
        idle();
        kept[0] += 7;
        kept[1] ^= 32;
        idle();
        kept[0] += 9;
        idle();
        contrail_send((void *)kept, 3, 1);
    }";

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
    let line = include_str!("../../../../../guests/routing/roads.c")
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
    assert!(told.contains("arc->seconds = seconds;") && told.contains("= 36200"), "{told}");
    assert!(folder.ok(&format!("{command} --assembly")).contains("  sw "));
    assert!(folder.ok(&format!("{command}:0")).contains("`contrail why rec --output"));
    folder.fails("contrail sources rec --output 0 --text absent", 2, &["does not contain"]);
    folder.fails(&format!("{command}:999"), 2, &["has no byte at offset 999"]);
    folder.fails(
        "contrail explain rec --input-position 1e15 --output 0",
        2,
        &["there is no input position"],
    );
}

#[test]
fn a_byte_that_is_changed_where_it_lies_is_not_said_to_rest() {
    let (folder, kit) =
        (Folder::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../../guests/kit"));
    folder.write("guest.c", MEDDLER);
    folder.ok(&format!(
        "'{kit}/build' -o guest.elf guest.c && printf TRAFFIC1 | \
         contrail record guest.elf --traffic - --out rec --checkpoint-every 20000"
    ));
    let instructions = folder.json("contrail info rec --json")["instructions"].as_u64().unwrap();
    for (position, stores_wanted) in [(0, 2), (1, 1), (2, 0)] {
        let explanation = folder.json(&format!(
            "contrail explain rec --input-position {position} --output-position {position} --jobs 32 --json"
        ));
        let steps = explanation["steps"].as_array().unwrap();
        assert_eq!(steps.iter().filter(|step| step["kind"] == "store").count(), stores_wanted);
        assert!(explanation["instructions_traced"].as_u64().unwrap() < instructions / 2);
    }
}
