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

/// It moves two bytes away, and puts the same numbers, made from no input, where they were. Each output
/// reads both places, as either operand.
const SWAPPER: &str = "#include <contrail.h>
    volatile unsigned char kept[2], moved[2], sent[2];
    static void idle(void) { for (volatile int round = 0; round < 100000; round++); }
    int main(void) {
        contrail_random((void *)kept, 2);
        idle();
        for (int index = 0; index < 2; index++) {
            volatile unsigned char equal = 0;
            moved[index] = kept[index];
            while (equal != moved[index]) equal++;
            kept[index] = equal;
        }
        idle();
        sent[0] = kept[0] - moved[0];
        sent[1] = moved[1] - kept[1];
        contrail_send((void *)sent, 2, 1);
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

/// Each input byte reaches the output byte at its position by so many stores, with a graph and without.
fn assert_stores(source: &str, stores_wanted: &[usize]) {
    let (folder, kit) =
        (Folder::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../../guests/kit"));
    folder.write("guest.c", source);
    folder.ok(&format!(
        "'{kit}/build' -o guest.elf guest.c && printf TRAFFIC1 | \
         contrail record guest.elf --traffic - --out rec --checkpoint-every 20000"
    ));
    let instructions = folder.json("contrail info rec --json")["instructions"].as_u64().unwrap();
    for is_linked in [false, true] {
        if is_linked {
            folder.ok("contrail link rec --policy data --jobs 2 --epoch-instructions 60000");
        }
        for (position, &wanted) in stores_wanted.iter().enumerate() {
            let explanation = folder.json(&format!(
                "contrail explain rec --input-position {position} --output-position {position} --jobs 32 --json"
            ));
            let steps = explanation["steps"].as_array().unwrap();
            let stores = steps.iter().filter(|step| step["kind"] == "store").count();
            assert_eq!(stores, wanted, "byte {position}, linked: {is_linked}");
            assert!(explanation["instructions_traced"].as_u64().unwrap() < instructions / 2);
        }
    }
}

#[test]
fn a_byte_that_is_changed_where_it_lies_is_not_said_to_rest() {
    assert_stores(MEDDLER, &[2, 1, 0]);
}

#[test]
fn a_byte_that_has_moved_is_not_taken_for_an_equal_one_in_its_old_place() {
    assert_stores(SWAPPER, &[2, 2]);
}
