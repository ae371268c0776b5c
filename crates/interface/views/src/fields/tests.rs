use std::{ops::ControlFlow, sync::Arc};

use contrail_api::{EventGroup, Framing as Preset};
use contrail_query::{Selector, Term};
use contrail_recording::{
    Options, StreamExpression, TrafficReader, identities, record, regular_expression,
};
use contrail_testkit::{Route, System};
use object_store::memory::InMemory;

use super::*;
use crate::{Involved, testing::echo};

/// One connection of a recorded server.
struct Talk {
    recording: Recording,
    channel: Channel,
    sifting: Sifting,
}

impl Talk {
    /// `ok` and any text after a `>` go out, and all other texts come in.
    fn new<T: AsRef<[u8]>>(texts: impl IntoIterator<Item = T>) -> Talk {
        let mut system = System::with_services(1);
        let [proxy, backend] = ["192.0.2.1:1", "192.0.2.2:1"].map(|peer| system.accept(0, peer));
        for text in texts {
            let text = text.as_ref();
            match text.strip_prefix(b">").or((text == b"ok").then_some(text)) {
                Some(reply) => system.receive(backend, reply, Route::to(proxy)),
                None => system.receive(proxy, text, Route::to(backend)),
            }
        }
        Talk::recorded(&system, proxy.channel)
    }

    fn recorded(system: &System, channel: u32) -> Talk {
        let (guest, store) = (system.guests().remove(0), Arc::new(InMemory::new()));
        let traffic = &mut TrafficReader::new(&guest.traffic[..]).unwrap();
        let go_on = &mut |_| ControlFlow::Continue(());
        let recording = record(store, &guest.elf, traffic, &Options::default(), go_on).unwrap();
        let talk = Talk { recording, channel: Channel(channel), sifting: Sifting::default() };
        talk.with_field(r"to=(\w+)")
    }

    fn with_field(self, field: &str) -> Talk {
        let sifting = Sifting { limit: usize::MAX, ..Sifting::default() };
        Talk { sifting: sifting.grouped(None, Some(field), false).unwrap(), ..self }
    }

    fn framed(self, preset: Preset) -> Talk {
        Talk { sifting: self.sifting.framed(Some(preset), None, None, false).unwrap(), ..self }
    }

    fn positions(&self, side: Side) -> Vec<Range> {
        let term = Term { channels: Range::only(self.channel.0.into()), ..Term::EVERYTHING };
        let events = self.recording.events(side, &Selector { terms: vec![term] });
        events.map(|event| identities(&event.unwrap(), Grain::Byte)).collect()
    }

    fn sift(&self, side: Side, runs: Vec<Range>, within: Option<&str>) -> Involved {
        let sifting = Sifting { within: within.map(Into::into), ..self.sifting.clone() };
        Involved::find(&self.recording, side, Grain::Byte, runs, &sifting).unwrap()
    }

    /// The groups of one run of bytes.
    fn groups(&self, side: Side, run: Range) -> String {
        let groups = self.sift(side, vec![run], None).groups;
        Vec::from_iter(groups.into_iter().map(|group| group.name)).join(", ")
    }

    fn of_events(&self, side: Side) -> Vec<String> {
        self.positions(side).into_iter().map(|run| self.groups(side, run)).collect()
    }
}

fn customers(texts: &[&str]) -> Vec<String> {
    Talk::new(texts).of_events(Side::Outputs)
}

/// Gives numbers below a bound, the same in every run.
fn dice() -> impl FnMut(usize) -> usize {
    let mut state = 1_u64;
    move |bound| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
        (state >> 33) as usize % bound
    }
}

#[test]
fn a_field_is_read_though_events_split_it() {
    assert_eq!(customers(&["to", "=bob;\n", "ok"]), ["bob"]);
    assert_eq!(customers(&["to=an", "n;", "ok"]), ["ann or (no match)"]);
    assert_eq!(customers(&["t", "o=b", "o", "b", "ok"]), ["bob or (no match)"]);
    assert_eq!(customers(&["to", "=bob\nto=ann\n", "ok"]), ["ann or bob"]);
    assert_eq!(customers(&["to=an", "n;to=bob", "ok"]), ["ann or bob or (no match)"]);
    assert_eq!(customers(&["to=ann", "to=bob", "ok"]), ["ann or annto or bob or (no match)"]);
    assert_eq!(customers(&["to=ann;to=bo", "ok", "b;", "ok"])[1], "ann or bo or bob or (no match)");
    let talk = Talk::new(["to=ann\nt", "o=b", "ob\n", "ok"]).with_field("to=(.*)");
    assert_eq!(talk.of_events(Side::Outputs), ["ann or bob"]);
}

#[test]
fn a_header_is_read_wherever_packets_end() {
    let request = "GET / HTTP/1.1\nto: Zoë日\n\n".as_bytes();
    for field in [r"to: (\w+)", "to: (.*)", "(?m)^to: (.*)$", r"to: (\S+)\n"] {
        let in_two = (1..request.len()).map(|cut| vec![&request[..cut], &request[cut..]]);
        for packets in in_two.chain([request.chunks(1).collect()]) {
            let talk = Talk::new(packets.iter().copied().chain([&b"ok"[..]])).with_field(field);
            assert_eq!(talk.of_events(Side::Outputs), ["Zoë日"], "{field} in {packets:?}");
        }
    }
}

#[test]
fn no_cut_hides_a_customer() {
    let long = format!("GET /a\r\ncookie: {}\r\nto: ann.lee\r\n\r\n", "x".repeat(300));
    let stream = format!("to: bob\r\n{long}");
    for (field, expected) in [
        (r"^to: ([\w.]+)", "ann.lee or bob"),
        (r"to: (\w+(?:\.\w+)*)", "ann.lee or bob"),
        (r"(?s)GET /a.*?to: (\S+)", "ann.lee"),
        (r"cookie: \w+\s+to: (\S+)\b", "ann.lee"),
    ] {
        let bytes = stream.as_bytes();
        let cuts = (1..24).chain(bytes.len() - 24..bytes.len());
        let cut_at =
            |cut| bytes[..cut].chunks(100).chain(bytes[cut..].chunks(100)).collect::<Vec<_>>();
        for packets in cuts.map(cut_at).chain([1, 7].map(|len| bytes.chunks(len).collect())) {
            let talk = Talk::new(packets.iter().copied().chain([&b"ok"[..]])).with_field(field);
            assert_eq!(
                talk.of_events(Side::Outputs),
                [format!("{expected} or (no match)")],
                "{field} in {packets:?}"
            );
        }
    }
}

/// The values of the matches in a stream's pieces are those of the whole text, whatever the expression.
#[test]
fn a_stream_is_matched_as_one_text() {
    let atoms = [
        "a",
        "ab",
        "é",
        ".",
        r"\w",
        "[^a]",
        r"\s",
        r"\b",
        "^",
        "$",
        "(?i:É)",
        "(?:a|b\n)",
        r"\xc3",
    ];
    let (repeats, letters) =
        (["", "", "", "*", "+", "?", "+?", "{2,3}"], "aab \r\néé日".as_bytes());
    let mut below = dice();
    for _ in 0..300 {
        let mut part =
            |_| format!("(?:{}){}", atoms[below(atoms.len())], repeats[below(repeats.len())]);
        let written = String::from_iter((0..3).map(&mut part)) + "." + &part(0);
        let pattern = StreamExpression::new(&regular_expression(&written, false).unwrap());
        for _ in 0..30 {
            let mut run = |_| &letters[below(letters.len() - 2)..][..1 + below(3)];
            let text = Vec::from_iter((0..12).flat_map(&mut run).copied());
            let (cut, all) =
                (below(text.len()), |text| pattern.expression.matches_with_values(text, 0));
            let settled = pattern.settled_until(&text[..cut], 0);
            let [early, late] = [&text[..cut], &text]
                .map(|it| Vec::from_iter(all(it).filter(|it| it.0.start < settled)));
            assert_eq!(early, late, "{written} in {} at {cut}", text.escape_ascii());
        }
    }
}

/// The groups of each write to the standard output of a program that the kit built.
fn in_log(writes: &[&str]) -> Vec<String> {
    let mut system = System::with_services(1);
    let feed = system.accept(0, "192.0.2.1:1");
    for write in writes {
        system.receive(feed, write.as_bytes(), Route { channel: 1, ..Route::to(feed) });
    }
    Talk::recorded(&system, 1).of_events(Side::Outputs)
}

#[test]
fn a_write_to_a_log_has_the_values_of_its_lines() {
    assert_eq!(
        in_log(&["to=ann\n", "FAILED ", "to=b", "ob\n", "to=cy\n"]),
        ["ann", "bob", "bob", "bob", "cy"]
    );
    assert_eq!(in_log(&["to=ann FAI", "LED\nto=bob\n"]), ["ann", "ann or bob"]);
    assert_eq!(
        in_log(&["to=ann\n", "FAILED\n", "to=bob\n", "to=cy\n"]),
        ["ann", "ann or bob or (no match)", "bob", "cy"]
    );
}

fn of_bare_guest(messages: &[&str]) -> Vec<String> {
    let recording = echo(messages.iter().map(|&it| (7, it.to_owned())));
    let talk = Talk { recording, channel: Channel(7), sifting: Sifting::default() };
    talk.with_field(r"to=(\w+)").of_events(Side::Outputs)
}

#[test]
fn a_bare_guests_events_are_messages_unless_they_may_be_pieces_of_lines() {
    assert_eq!(
        of_bare_guest(&["to=ann;", "GET to=bob;", "t", "o=cy;", "ping"]),
        ["ann", "bob", "cy", "cy", "ann or bob or cy or (no match)"]
    );
    assert_eq!(
        of_bare_guest(&["to=ann\n", "FAILED to=b", "ob\n"]),
        ["ann", "b or bob", "b or bob"]
    );
}

#[test]
fn more_events_are_grouped_than_would_fit_in_a_view() {
    let count = VIEW_BYTES_MAX / 30;
    let recording = echo((0..count).map(|index| (1, format!("to={}\n", index % 2))));
    let sifting =
        Sifting { limit: 2, ..Sifting::default() }.grouped(None, Some(r"to=(\d)"), false).unwrap();
    let all = vec![Range { first: 0, last: count - 1 }];
    let groups =
        Involved::find(&recording, Side::Outputs, Grain::Event, all, &sifting).unwrap().groups;
    assert_eq!(Vec::from_iter(groups.iter().map(|it| it.events.0)), [count.div_ceil(2), count / 2]);
}

#[test]
fn a_connection_with_a_reply_too_few_is_not_framed() {
    let talk = Talk::new(["to=ann noreply\n", "to=bob\n", ">1\n", "to=cy\n", ">2\n"])
        .framed(Preset::Lines);
    assert_eq!(talk.of_events(Side::Outputs), ["ann or bob or cy"; 2]);
}

#[test]
fn a_reply_that_comes_before_the_field_of_its_request_could_have_that_value() {
    let refusal = ">HTTP/1.1 413 Too Large\r\n\r\n";
    assert_eq!(customers(&["POST /\n\n", refusal, "to=bob"]), ["bob or (no match)"]);
    assert_eq!(
        customers(&["POST /\n\n", refusal, "to=b", "ok", "ob"])[0],
        "b or bob or (no match)"
    );
    let pipelined = ["GET /?to=ann\n\nPOST /\n\n", "ok", refusal, "to=bob\n", "GET /?to=cy\n\n"];
    assert_eq!(customers(&pipelined), ["ann or bob or (no match)"; 2]);
}

#[test]
fn a_reply_could_be_for_any_earlier_request() {
    let found = customers(&["ok", "to=ann\n", "ok", "to=bob\n", "ok", "to=eve\n", "ok"]);
    assert_eq!(found, ["(no match)", "ann or bob", "ann or bob or eve", "ann or bob or eve"]);
    assert_eq!(customers(&["GET /a to=bob PUT /b to=ann\n", "ok"]), ["ann or bob"]);
}

#[test]
fn the_rest_of_a_reply_that_a_request_interrupts_names_its_own_customer() {
    let talk = Talk::new(["to=ann\n", ">head ", "to=bob\n", ">body\n", ">whole\n"]);
    assert_eq!(talk.of_events(Side::Outputs), ["ann or bob"; 3]);
    assert_eq!(talk.framed(Preset::Lines).of_events(Side::Outputs), ["ann", "ann", "bob"]);
}

#[test]
fn a_request_still_waits_after_one_without_the_field_is_answered() {
    let talk = Talk::new(["to=ann\n", "ping\n", ">1\n", "to=bob\n", ">2\n", ">3\n"]);
    assert_eq!(talk.of_events(Side::Outputs), ["ann or bob or (no match)"; 3]);
    assert_eq!(talk.framed(Preset::Lines).of_events(Side::Outputs), ["ann", "(no match)", "bob"]);
}

#[test]
fn a_reply_to_a_request_without_the_field_is_not_given_to_another_customer() {
    let (dee, visitor, ok) =
        (format!("{GET}dee\r\n\r\n"), "GET / HTTP/1.1\r\n\r\n", format!(">{OK}"));
    let in_doubt = "dee or (no match)";
    assert_eq!(customers(&[&dee, &ok, visitor, &ok]), ["dee", in_doubt]);
    assert_eq!(customers(&[visitor, &ok, &dee, &ok]), [in_doubt; 2]);
    assert_eq!(customers(&[&format!("{dee}{visitor}"), &format!(">{OK}{OK}")]), [in_doubt]);
    assert_eq!(customers(&[&dee, &ok, &dee, &ok]), ["dee"; 2]);
    assert_eq!(customers(&["to=dee\n", "ok", "ping\n", "ok"]), ["dee", in_doubt]);
    assert_eq!(customers(&["ping", "ok", "to=dee\n", "ok"]), [in_doubt; 2]);
    assert_eq!(customers(&["\x04ping\x07to=dee\n", "ok"]), [in_doubt]);
    assert_eq!(in_log(&["to=dee\n", "FAILED\n"]), ["dee", in_doubt]);

    let talk = Talk::new([&dee, &ok, visitor, &ok]);
    assert_eq!(talk.of_events(Side::Inputs), [in_doubt; 2]);
    for (within, expected) in [("dee", 2), (in_doubt, 1), ("(no match)", 1), ("bob", 0)] {
        let found = talk.sift(Side::Outputs, talk.positions(Side::Outputs), Some(within));
        assert_eq!(found.matching, expected, "{within}");
    }
}

/// Each byte's customer is known, or that it has none. The requests are pipelined and cut at random.
#[test]
fn the_true_value_is_among_those_of_every_event() {
    let protocols = [
        ["GET / HTTP/1.1\r\nx: FIELD\r\n\r\n", OK],
        ["PUT / HTTP/1.1\r\nContent-Length: 7\r\n\r\nFIELD;", OK],
        ["PUT / HTTP/1.1\r\nContent-Length: 6\r\n\r\nFIELD", OK],
        ["GET FIELD\n", "1\n"],
        ["*2\r\nGET\r\nFIELD\r\n", "+OK\r\n"],
        ["FIELD;", "1"],
    ];
    let mut below = dice();
    for round in 0..200 {
        let messages = protocols[round % protocols.len()];
        let names = Vec::from_iter((0..1 + below(4)).map(|_| ["ann", "bob", NO_MATCH][below(3)]));
        let (mut texts, mut owners, mut rest) = (Vec::new(), [vec![], vec![]], &names[..]);
        while !rest.is_empty() {
            let pipelined = rest.split_off(..1 + below(rest.len())).unwrap();
            for (role, prefix) in [(0, ""), (1, ">")] {
                let mut stream = String::new();
                for &name in pipelined {
                    let field = if name == NO_MATCH { "public" } else { &format!("to={name}") };
                    let message = messages[role].replace("FIELD", field);
                    owners[role].extend(vec![name; message.len()]);
                    stream += &message;
                }
                let packets = stream.as_bytes().chunks([3, 20, 999][below(3)]);
                texts.extend(packets.map(|it| [prefix.as_bytes(), it].concat()));
            }
        }
        let talk = Talk::new(&texts);
        for (side, owners) in [Side::Inputs, Side::Outputs].into_iter().zip(owners) {
            let mut owners = owners.into_iter();
            for run in talk.positions(side) {
                let group = talk.groups(side, run);
                for owner in owners.by_ref().take((run.last - run.first + 1) as usize) {
                    let mut values = group.split(", ").flat_map(|it| it.split(" or "));
                    assert!(values.any(|it| it == owner), "{group} in round {round}");
                }
                let shows_every_request = [0, 1, 3].contains(&(round % protocols.len()));
                if shows_every_request && !names.contains(&NO_MATCH) {
                    assert!(!group.contains(NO_MATCH), "{group} in round {round}");
                }
            }
        }
    }
}

#[test]
fn a_packet_could_hold_a_part_of_an_earlier_or_a_later_request() {
    let talk = Talk::new(["to=ann 1", "2\nto=bob\nGET ", "to=eve\n"]);
    assert_eq!(talk.of_events(Side::Inputs), ["ann or bob or eve"; 3]);
    assert_eq!(talk.framed(Preset::Lines).of_events(Side::Inputs), ["ann", "ann, bob, eve", "eve"]);
}

#[test]
fn each_of_thousands_of_values_is_named_and_lists_the_replies_that_it_could_have() {
    let talk = Talk::new((0..3000).flat_map(|index| [format!("to=c{index}\n"), ">1\n".into()]));
    let replies = talk.positions(Side::Outputs);
    let groups = talk.sift(Side::Outputs, replies.clone(), None).groups;
    let count = |name: &str| groups.iter().find(|it| it.name == name).map(|it| it.events.0);
    assert_eq!(groups.len(), 3003);
    assert_eq!(["c0 or c1", "c0 or ...", "c2990 or ..."].map(count), [1, 2997, 11].map(Some));
    for (within, expected) in [("c0", 3000), ("c0 or ...", 2997), ("c2990", 11), ("nobody", 0)] {
        assert_eq!(talk.sift(Side::Outputs, replies.clone(), Some(within)).listed.len(), expected);
    }
    let groups = talk.framed(Preset::Lines).sift(Side::Outputs, replies, None).groups;
    let is_exact = |(index, it): (usize, &EventGroup)| it.name == format!("c{index}");
    assert!(groups.len() == 3000 && groups.iter().enumerate().all(is_exact));
}

#[test]
fn each_value_has_a_group_of_its_own_and_is_found_as_it_is_typed() {
    let long = ["a", "b"].map(|last| "é".repeat(110) + last);
    let as_they_are = ["लक्ष्मी", "สมศักดิ์", "Jose\u{301}", "O'Neil", "Smith", "Sons"];
    let escaped = [r"CORP\ann", r"CORP\nancy", "Smith or Sons", "tab\there", &long[0], &long[1]];
    let like_groups = ["(no match)", "(expired)", "(others)", "ann or ..."];
    let all = [&as_they_are[..], &escaped, &like_groups].concat();
    let texts = all.iter().flat_map(|value| [format!("to={value}\n"), ">1\n".into()]);
    let talk = Talk::new(texts).with_field("to=(.*)").framed(Preset::Lines);
    let replies = talk.positions(Side::Outputs);
    let listed = |within: &str| {
        let found = talk.sift(Side::Outputs, replies.clone(), Some(within)).listed;
        Vec::from_iter(found.iter().map(|it| it.event.number.0))
    };
    let groups = talk.sift(Side::Outputs, replies.clone(), None).groups;
    assert_eq!(groups.len(), all.len());
    for (value, EventGroup { name, first, .. }) in all.iter().zip(&groups) {
        assert_eq!(name == value, as_they_are.contains(value), "{name}");
        assert!(!name.contains(BETWEEN_ALTERNATIVES), "{name}");
        assert_eq!(listed(name), [first.0], "{name}");
        let own = (!like_groups.contains(value)).then_some(first.0);
        assert_eq!(listed(value), own.as_slice(), "{value}");
    }
    assert_eq!(listed(r"tab\x09here"), listed("tab\there"));
}

#[test]
fn a_value_that_has_expired_could_be_any() {
    let mut values = Values::new(u64::MAX);
    let ann = values.value(Some(b"ann")).unwrap();
    let alternatives = values.list(&[values::Value::EXPIRED, ann]).unwrap();
    let bob = names::Wanted::new("bob", false);
    assert!(values.is_within(alternatives, &bob));
    let groups = values.groups(HashMap::from([(alternatives, Tally::default())]), Some(&bob));
    assert_eq!(Vec::from_iter(groups.keys()), ["ann or (expired)"]);
}

#[test]
fn a_connection_with_a_reply_too_many_is_not_framed() {
    let talk = Talk::new(["to=ann\nto=bob\n", ">1\n", ">2\n", ">3\n"]).framed(Preset::Lines);
    assert_eq!(talk.of_events(Side::Outputs), ["ann or bob"; 3]);
}

#[test]
fn expressions_say_where_messages_of_several_lines_begin() {
    let talk = Talk::new([
        "*2\r\nGET\r\nto=ann\r\n*",
        "1\r\nto=bob\r\n",
        ">$2\r\n",
        ">95\r\n",
        ">+OK\r\n",
    ]);
    let sifting =
        talk.sifting.clone().framed(None, Some(r"^\*\d+$"), Some("^[$+]"), false).unwrap();
    assert_eq!(Talk { sifting, ..talk }.of_events(Side::Outputs), ["ann", "ann", "bob"]);
}

#[test]
fn a_connection_whose_requests_the_expression_misses_is_not_framed() {
    let talk = Talk::new(["DELETE to=ann\n", ">200\n"]);
    let sifting = talk.sifting.clone().framed(None, Some("^GET"), Some(r"^\d"), false).unwrap();
    assert_eq!(Talk { sifting, ..talk }.of_events(Side::Outputs), ["ann"]);
}

const GET: &str = "GET / HTTP/1.1\r\nto: to=";
const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n.";
/// A customer, the request, and the reply.
const EXCHANGES: [[&str; 3]; 7] = [
    [
        "ann",
        "POST / HTTP/1.1\r\nx: to=ann\r\nExpect: 100-continue\r\ncontent-length: 29\r\n\r\nGET / HTTP/1.1\r\nx: to=bob\r\n\r\n\r\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 25\r\n\r\nHTTP/1.1 200 OK\r\n\r\nto=eve",
    ],
    ["bob", "HEAD /?to=bob HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 50\r\n\r\n"],
    ["(no match)", "GET /ping HTTP/1.1\n\n", "HTTP/1.1 204 No Content\r\n\r\n"],
    [
        "cy",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip, Chunked\r\n\r\n4;a=b\r\nto=c\r\n1\r\ny\r\n0\r\n\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\n0\r\n\r\n\r\n0\r\nSum: 1\r\n\r\n",
    ],
    [
        "dee",
        "GET /?to=dee HTTP/1.1\r\n\r\n",
        "HTTP/1.1 304 Not Modified\r\nContent-Length: 9\r\n\r\n",
    ],
    ["eve", "GET / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nto=eve"],
    ["joe", "GET /?to=joe HTTP/1.0\r\n\r\n", "HTTP/1.0 200 OK\r\n\r\nuntil the end"],
];

#[test]
fn each_byte_of_http_has_its_own_customer_wherever_packets_end() {
    for packet_bytes in [1, 7, 100] {
        let packets = |column: usize, prefix: &str| {
            let stream = String::from_iter(EXCHANGES.iter().map(|it| it[column]));
            let packet = |bytes| format!("{prefix}{}", String::from_utf8_lossy(bytes));
            Vec::from_iter(stream.as_bytes().chunks(packet_bytes).map(packet))
        };
        let talk = Talk::new([packets(1, ""), packets(2, ">")].concat()).framed(Preset::Http);
        for (column, side) in [(1, Side::Inputs), (2, Side::Outputs)] {
            let positions = talk.positions(side).into_iter().flat_map(|run| run.first..=run.last);
            let found = Vec::from_iter(positions.map(|it| talk.groups(side, Range::only(it))));
            let expected = EXCHANGES.iter().flat_map(|it| vec![it[0]; it[column].len()]);
            assert_eq!(found, Vec::from_iter(expected), "{side}s of {packet_bytes} bytes");
        }
    }
}

#[test]
fn http_is_exact_only_up_to_a_message_of_doubtful_length() {
    for reply in [
        "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n.",
        "HTTP/1.1 200 OK\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n",
        "HTTP/1.1 200 OK\r\n\r\nno length",
        "HTTP/1.1 101 Switching Protocols\r\n\r\n",
        "not HTTP\r\n",
    ] {
        let requests = ["ann", "bob", "eve"].map(|name| format!("{GET}{name}\r\n\r\n"));
        let replies = [OK, reply, OK].map(|reply| format!(">{reply}"));
        let found =
            Talk::new([requests, replies].concat()).framed(Preset::Http).of_events(Side::Outputs);
        let any = "ann or bob or eve or (no match)";
        assert_eq!(found, ["ann", any, any], "{reply}");
    }
}

#[test]
fn a_value_is_found_without_a_framing_though_it_ends_a_body_or_chunks_split_it() {
    let [ann, bob] =
        ["ann", "bob"].map(|it| format!("POST / HTTP/1.1\r\nContent-Length: 6\r\n\r\nto={it}"));
    let ok = format!(">{OK}");
    for requests in [vec![ann.clone(), bob.clone()], vec![format!("{ann}{bob}")]] {
        let found = Talk::new(requests.iter().chain([&ok])).of_events(Side::Outputs);
        assert!(found[0].starts_with("ann or annPOST or bob"), "{found:?}");
    }
    assert_eq!(customers(&[EXCHANGES[3][1], &ok]), ["c or cy"]);
}

#[test]
fn the_request_after_a_refused_upload_is_not_taken_for_its_body() {
    let upload = "PUT /?to=ann HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 30\r\n\r\n";
    let (refusal, next) =
        (">HTTP/1.1 403 No\r\nContent-Length: 0\r\n\r\n", format!("{GET}bob\r\n\r\n"));
    let talk = Talk::new([upload, refusal, &next, &format!(">{OK}")]).framed(Preset::Http);
    assert_eq!(talk.of_events(Side::Inputs), ["ann or bob or (no match)"; 2]);

    let go_on = ">HTTP/1.1 100 Continue\r\n\r\n";
    let talk = Talk::new([upload, go_on, &".".repeat(30), refusal, &next]).framed(Preset::Http);
    assert_eq!(talk.of_events(Side::Inputs), ["ann", "ann", "bob"]);
}

#[test]
fn values_that_end_bodies_are_found_after_a_refused_upload() {
    let head = |more| format!("PUT / HTTP/1.1\r\n{more}Content-Length: 5\r\n\r\n");
    let (upload, next) = (head("Expect: 100-continue\r\n"), format!("{GET}bob\r\n\r\n"));
    let refusal = ">HTTP/1.1 403 No\r\nContent-Length: 0\r\n\r\n";
    // The body follows all the same, or else another upload does.
    for sent in ["to=cy".to_owned(), head("") + "to=cy"] {
        let talk = Talk::new([&upload, refusal, &sent, &next]).framed(Preset::Http);
        let group = &talk.of_events(Side::Inputs)[1];
        assert!(group.contains("cy or ") && group.ends_with("(no match)"), "{group}");
    }
}

#[test]
fn a_value_is_found_anywhere_in_a_long_body() {
    for before in [(1 << 20) - 2052, (1 << 20) + 21, 2 << 20] {
        let body = " ".repeat(before) + "to=somebody" + &" ".repeat(5000);
        let head = format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
        let packets =
            body.as_bytes().chunks(100).map(|it| String::from_utf8_lossy(it).into_owned());
        let texts = [head]
            .into_iter()
            .chain(packets)
            .chain([format!("{GET}bob\r\n\r\n"), format!(">{OK}")]);
        assert_eq!(Talk::new(texts).framed(Preset::Http).of_events(Side::Outputs), ["somebody"]);
    }
}

#[test]
fn a_message_may_begin_in_the_middle_of_a_line_and_of_an_event() {
    let texts = ["POST /ann\n\n{}POST /bob\n\n{}", "ok"];
    let replies = |field| Talk::new(texts).with_field(field).of_events(Side::Outputs);
    assert_eq!(replies(r"^POST /(\w+)"), ["ann or bob or (no match)"]);
    assert_eq!(replies(r"(?m)^POST /(\w+)"), ["ann or (no match)"]);

    let talk = Talk::new(["ann 3\nxyzbob 0\n", "ok"]).with_field(r"^(\w+) ");
    assert_eq!(talk.of_events(Side::Outputs), ["ann or xyzbob or (unknown)"]);
    assert_eq!(
        talk.sift(Side::Outputs, talk.positions(Side::Outputs), Some("bob")).listed.len(),
        1
    );
}

/// A request whose match is so long, in packets.
fn with_long_match(before: usize, within: usize, after: usize) -> Talk {
    let [before, within, after] = [before, within, after].map(|len| " ".repeat(len));
    let body = format!("{before}<{within}to=ann;{after}");
    let request = format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let packets = request.as_bytes().chunks(100).map(Vec::from);
    Talk::new(packets.chain([format!(">{OK}").into()])).with_field(r"(?s)<.*?to=(\w+)")
}

#[test]
fn a_long_match_is_found_or_else_its_value_is_unknown() {
    for (talk, expected) in [
        (with_long_match((1 << 20) - 9000, 200_000, 0), "ann"),
        (with_long_match(0, 9, 3 << 20), "ann"),
        (with_long_match(0, 3 << 20, 0), "(unknown)"),
    ] {
        assert_eq!(talk.of_events(Side::Outputs), [expected]);
        assert_eq!(talk.framed(Preset::Http).of_events(Side::Outputs), [expected]);
    }
}

#[test]
fn a_value_may_go_on_in_the_next_event_of_a_channel_without_lines() {
    assert_eq!(of_bare_guest(&["to=an", "n;", "to=bob;"]), ["an or ann", "ann", "bob"]);
    assert_eq!(of_bare_guest(&["to=ann", "to=bob"]), ["ann or annto", "annto or bob"]);

    let recording = echo(["to=ann", "to=bob"].map(|it| (7, it.to_owned())));
    let talk = Talk { recording, channel: Channel(7), sifting: Sifting::default() };
    assert_eq!(talk.with_field(r"to=(\w+)$").of_events(Side::Outputs), ["ann", "bob"]);
}
