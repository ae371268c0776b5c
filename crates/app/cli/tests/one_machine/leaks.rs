//! Sources by pattern, and flows from one customer to another.

use contrail_machine::{Channel, Time};
use contrail_recording::{Message, TrafficWriter};

use crate::harness::Folder;

/// Keeps each customer's card under the first letter of their name, and sends it in hex as a receipt.
const SHOP: &str = r#"
#include <contrail.h>
#include <string.h>
int main(void) {
    static char cards[256][8], request[64];
    for (struct contrail_message it; (it = contrail_recv(request, 63)).length;) {
        request[it.length] = 0;
        char *card = cards[(unsigned char)request[3]], *given = strstr(request, "card="), reply[16];
        if (given) memcpy(card, given + 5, 8);
        for (int at = 0; at < 16; at++) reply[at] = "abcdefghijklmnop"[card[at / 2] >> at % 2 * 4 & 15];
        contrail_send(reply, 16, it.channel);
    }
}"#;

#[test]
fn a_card_that_leaves_encoded_for_another_customer_is_found_by_its_pattern() {
    let (folder, mut traffic) = (Folder::new(), TrafficWriter::new(Vec::new()).unwrap());
    let requests = ["to=ann card=40001111", "to=bob card=40002222", "to=ann", "to=amy", "to=bob"];
    for (channel, request) in (1..).zip(requests) {
        let (time, channel) = (Time(channel.into()), Channel(channel));
        traffic.write(&Message { time, channel, bytes: request.into() }).unwrap();
    }
    folder.write("traffic.bin", traffic.finish().unwrap());
    folder.write("shop.c", SHOP);
    folder.ok(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../guests/kit/build -o shop.elf shop.c"));
    folder.ok("contrail record shop.elf --traffic traffic.bin --out rec");

    let leaks = r"contrail leaks rec --secret 'card=(\d+)' --field 'to=(\w+)'";
    let found = folder.json(&format!("{leaks} --json"));
    assert_eq!(found, folder.json(&format!("{leaks} --json --sequential")));
    let [leak] = &found["leaks"].as_array().unwrap()[..] else { panic!("{found}") };
    assert_eq!([&leak["from"][0], &leak["to"][0], &leak["kind"]], ["ann", "amy", "certain"]);
    assert_eq!([&leak["input"]["number"], &leak["output"]["number"]], ["0", "3"]);
    assert_eq!(leak["input"]["marked"], serde_json::json!([[12, 19]]));
    let told = folder.ok(leaks);
    assert!(told.contains("A secret of ann reached amy") && told.contains("1 leak to"), "{told}");
    assert_eq!(folder.json(&format!("{leaks} --json --output 4-"))["count"], 0);
    assert_eq!(folder.json(r"contrail leaks rec --secret 'card=(\d+)' --json")["count"], 5);
    folder.fails("contrail leaks rec --secret '('", 2, &["not valid"]);

    let touched = folder.json(r"contrail sinks rec --input 0- --pattern '4000(2+)' --json");
    let outputs = touched["outputs"]["listed"].as_array().unwrap();
    assert_eq!(Vec::from_iter(outputs.iter().map(|it| &it["number"])), [1, 4]);
    folder.fails("contrail sinks rec --input 0- --pattern 5555", 2, &["matches"]);
}
