//! Which request a reply belongs to, when that is far back or cannot be told.

use serde_json::{Value, json};

use crate::{
    harness::Folder,
    questions::{RECORD, built, each},
};

/// `L` sets a limit, `Q` compares a digit with it and queues the verdict, and `W` wastes time.
/// A `!` then sends the oldest verdict on the channel of its question, and a `>` on channel 2.
const JUDGE: &str = r#"#include <contrail.h>
volatile char limit;
int main(void) {
    static char in[4], *verdicts[9];
    static unsigned channels[9], queued, sent;
    for (struct contrail_message got; (got = contrail_recv(in, 4)).length;) {
        for (volatile int rounds = in[0] == 'W' ? 20000000 : 400000; rounds; rounds--) {}
        if (in[0] == 'L') limit = in[1];
        if (in[0] == 'Q') {
            if (in[1] < limit) verdicts[queued] = "y"; else { __asm__ volatile(""); verdicts[queued] = "n"; }
            channels[queued++] = got.channel;
        }
        for (unsigned at = 0; at < got.length; at++) {
            if (in[at] == '!') contrail_send(verdicts[sent], 1, channels[sent]), sent++;
            if (in[at] == '>') contrail_send(verdicts[sent++], 1, 2);
        }
    }
}"#;

fn judge(messages: &[(u32, &str)]) -> Folder {
    let timed = (1..).zip(messages).map(|(minute, &(channel, text))| (60 * minute, channel, text));
    let folder = built(JUDGE, &Vec::from_iter(timed));
    folder.ok(&format!("{RECORD} rec"));
    folder
}

fn why(folder: &Folder, options: &str) -> Value {
    folder.json(&format!("contrail why {options} --json"))
}

fn blames_the_limit(why: &Value) -> bool {
    let lines = why["lines"].as_array().unwrap();
    lines.iter().any(|line| each(&line["suspects"], "/input/number").contains(&&json!("0")))
}

#[test]
fn a_request_is_found_however_the_index_was_cut() {
    let folder = judge(&[(9, "L5"), (7, "Q7"), (8, "."), (8, "."), (8, "!")]);
    folder.ok(&format!("{RECORD} live --continuous"));
    let plain = why(&folder, "rec --output 0");
    assert!(plain["request"]["number"] == "1" && blames_the_limit(&plain), "{plain}");
    assert_eq!(why(&folder, "live --output 0"), plain);
    let [plain, live] =
        ["rec", "live"].map(|rec| folder.ok(&format!("contrail sources {rec} --output 0")));
    assert!(
        plain.contains("in reply to input 1") && live.contains("in reply to input 1"),
        "{live}"
    );
}

#[test]
fn why_covers_every_request_that_a_pipelined_reply_can_answer() {
    let folder = judge(&[(9, "L5"), (7, "Q7"), (7, ".!"), (7, "."), (7, "Q1!")]);
    let found = why(&folder, "rec --output 0");
    assert!(blames_the_limit(&found), "{found}");
    let numbers = ["first", "last"].map(|end| &found["candidates"][end]["number"]);
    assert_eq!((&found["request"], numbers), (&Value::Null, [&json!("1"), &json!("2")]));
    assert!(folder.ok("contrail why rec --output 0").contains("any of 2 inputs"));
    assert!(folder.ok("contrail sources rec --output 0").contains("in reply to one of 2 inputs"));
    assert!(!blames_the_limit(&why(&folder, "rec --output 0 --request 2")));
    folder.fails("contrail why rec --output 0 --request 3", 2, &["came later"]);

    // The second reply is to a request from before the first reply.
    let folder = judge(&[(9, "L5"), (7, "Q7"), (7, "Q1!"), (7, "!")]);
    assert!(blames_the_limit(&why(&folder, "rec --output 1")));
}

#[test]
fn a_reply_on_a_channel_with_no_input_says_that_it_took_another() {
    let folder = judge(&[(1, "Q7>"), (1, "Q7"), (1, ">")]);
    let found = why(&folder, "rec --output 0");
    assert!(found["request"]["number"] == "0" && found["across_channels"] == true, "{found}");
    assert_eq!(why(&folder, "rec --output 1")["candidates"]["first"]["number"], "1");
}

#[test]
fn candidates_that_one_question_cannot_cover_are_listed() {
    let folder = judge(&[(7, "Q7"), (7, "W"), (7, "!")]);
    folder.fails("contrail why rec --output 0", 2, &["from input 0 to input 2", "--request"]);
}
