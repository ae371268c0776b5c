use std::sync::Arc;

use contrail_api::Framing;
use contrail_query::{Row, canonical_text, sets};
use contrail_recording::{Options, TrafficReader, record};
use contrail_testkit::{Route, System};
use object_store::memory::InMemory;

use super::*;

/// A recorded server, and flows that are made up.
struct Scene {
    recording: Recording,
    rows: BTreeMap<u64, RunSet>,
}

impl Scene {
    /// Each text is on the connection with its number. It goes out if it begins with `>`, and otherwise comes in.
    fn new<T: AsRef<str>>(texts: impl IntoIterator<Item = (usize, T)>) -> Scene {
        let mut system = System::with_services(1);
        let [aside, sockets @ ..] =
            [1, 2, 3, 4].map(|port| system.accept(0, &format!("192.0.2.1:{port}")));
        for (place, text) in texts {
            match text.as_ref().strip_prefix('>') {
                Some(reply) => system.receive(aside, reply.as_bytes(), Route::to(sockets[place])),
                None => system.receive(sockets[place], text.as_ref().as_bytes(), Route::to(aside)),
            }
        }
        let (guest, store) = (system.guests().remove(0), Arc::new(InMemory::new()));
        let traffic = &mut TrafficReader::new(&guest.traffic[..]).unwrap();
        let go_on = &mut |_| ControlFlow::Continue(());
        let recording = record(store, &guest.elf, traffic, &Options::default(), go_on).unwrap();
        Scene { recording, rows: BTreeMap::new() }
    }

    /// Each byte of the output's text `to` draws on all of the input's text `from`.
    fn flow(mut self, from: &str, to: &str) -> Scene {
        let (sources, sinks) = (self.place(Side::Inputs, from), self.place(Side::Outputs, to));
        (sinks.first..=sinks.last)
            .for_each(|sink| self.rows.entry(sink).or_default().add(&[sources]));
        self
    }

    fn place(&self, side: Side, text: &str) -> Range {
        let facts = self.recording.facts();
        let len = if side == Side::Inputs { facts.input_bytes } else { facts.output_bytes };
        let mut reader = self.recording.event_bytes(side);
        let all = reader.read(contrail_machine::Position(0), len as u32).unwrap();
        let first = memchr::memmem::find(all, text.as_bytes()).unwrap() as u64;
        Range { first, last: first + text.len() as u64 - 1 }
    }

    fn rows(&mut self) -> Vec<Row> {
        let rows = std::mem::take(&mut self.rows).into_iter();
        rows.map(|(sink, sources)| Row { sink, sources: sources.into_runs() }).collect()
    }

    fn leaks(mut self, question: LeakQuestion) -> (Vec<String>, u64) {
        let (mut flows, search) = (Flows::default(), LeakSearch::new(&question).unwrap());
        assert_eq!(crate::testing::feed(&mut flows, &self.rows()), Stop::End);
        let page = flows.next_page(&self.recording, &search, Policy::Table, Stop::End).unwrap();
        assert_eq!(page.next_sink, None);
        (page.leaks.iter().map(tell).collect(), page.unnamed_outputs.0)
    }
}

fn tell(leak: &contrail_api::Leak) -> String {
    let marked = |it: &contrail_api::Excerpt| {
        let text = String::from_utf8(hex::decode(&it.hex).unwrap()).unwrap();
        String::from_iter(it.marked.iter().map(|run| &text[run[0] as usize..=run[1] as usize]))
    };
    let (from, to) = (leak.from.join("|"), leak.to.join("|"));
    format!("{:?} {from}:{} {to}:{}", leak.kind, marked(&leak.input), marked(&leak.output))
}

fn question(framing: Option<Framing>) -> LeakQuestion {
    let (secret, field) = (r"card=(\d{4})".into(), Some(r"to=(\w+)".into()));
    LeakQuestion { secret, field, framing, ..LeakQuestion::default() }
}

#[test]
fn only_a_secret_that_reaches_another_customer_is_a_leak() {
    let scene = || {
        let texts = [(0, "to=ann card=1111 tip=77\n"), (0, ">OWN\n"), (1, "to=bob\n")];
        Scene::new(texts.into_iter().chain([(1, ">LEAK TIP\n"), (2, ">LOG\n")]))
            .flow("1111", "OWN")
            .flow("1111", "LEAK")
            .flow("77", "TIP")
            .flow("1111", "LOG")
    };
    let leak = "Certain ann:1111 bob:LEAK";
    assert_eq!(scene().leaks(question(None)), (vec![leak.into()], 1));
    let with_unnamed = scene().leaks(LeakQuestion { unnamed: true, ..question(None) });
    assert_eq!(with_unnamed, (vec![leak.into(), "Unnamed ann:1111 :LOG".into()], 0));
    assert_eq!(scene().leaks(LeakQuestion { field: None, ..question(None) }).0.len(), 3);
}

#[test]
fn a_framing_tells_apart_the_customers_within_one_event() {
    let scene = || {
        Scene::new([(0, "to=ann card=1111\nto=bob card=2222\n"), (0, ">OWN\nHIS LEAK\n")])
            .flow("1111", "OWN")
            .flow("2222", "HIS")
            .flow("1111", "LEAK")
    };
    assert_eq!(scene().leaks(question(Some(Framing::Lines))).0, ["Certain ann:1111 bob:LEAK"]);
    assert_eq!(scene().leaks(question(None)).0, ["Possible ann|bob:11112222 ann|bob:OWNHISLEAK"]);
}

#[test]
fn a_request_without_the_field_makes_no_leak_certain_and_hides_none() {
    let scene = |reader| {
        let texts = [(0, "to=ann card=1111\n"), (1, "to=bob\n"), (reader, "ping\n")];
        Scene::new(texts.into_iter().chain([(reader, ">LEAK\n")])).flow("1111", "LEAK")
    };
    assert_eq!(scene(1).leaks(question(None)).0, ["Possible ann:1111 (no match)|bob:LEAK"]);
    assert_eq!(scene(0).leaks(question(None)), (vec![], 1));
}

#[test]
fn customers_whose_long_names_begin_alike_are_told_apart() {
    let [ann, bob] = ["ann", "bob"].map(|name| format!("to={}{name}", "x".repeat(200)));
    let texts = [(0, format!("{ann} card=1111\n")), (1, format!("{bob}\n"))];
    let scene = Scene::new(texts.into_iter().chain([(0, ">OWN\n".into()), (1, ">LEAK\n".into())]));
    let (leaks, _) = scene.flow("1111", "OWN").flow("1111", "LEAK").leaks(question(None));
    assert!(matches!(&leaks[..], [leak] if leak.starts_with("Certain") && leak.ends_with("LEAK")));
}

#[test]
fn the_end_of_a_secret_leaks_though_packets_split_it() {
    let texts = [(0, "to=ann card=12"), (1, "to=bob\n"), (0, "89\n"), (0, ">ok\n"), (1, ">LEAK\n")];
    assert_eq!(
        Scene::new(texts).flow("89", "LEAK").leaks(question(None)).0,
        ["Certain ann:89 bob:LEAK"]
    );
}

#[test]
fn pages_have_each_leak_once_and_whole_wherever_the_rows_stop() {
    let count = 2 * LEAKS_PER_PAGE + 7;
    let replies = (0..count).map(|number| (1, format!("><{number}>")));
    let requests = [(0, "to=ann card=1111\n".to_owned()), (1, "to=bob\n".to_owned())];
    let mut scene = Scene::new(requests.into_iter().chain(replies));
    for number in 0..count {
        scene = scene.flow("1111", &format!("<{number}>"));
    }
    let (rows, search) = (scene.rows(), LeakSearch::new(&question(None)).unwrap());
    let expected = Vec::from_iter((0..count).map(|it| format!("Certain ann:1111 bob:<{it}>")));
    for (rows_at_once, stop) in [(2, Stop::CaughtUp), (31, Stop::Full), (9999, Stop::Full)] {
        let (mut flows, mut told) = (Flows::default(), Vec::new());
        let mut page = |flows: &mut Flows, stop| {
            let page = flows.next_page(&scene.recording, &search, Policy::Table, stop).unwrap();
            told.extend(page.leaks.iter().map(tell));
            page.next_sink
        };
        for rows in rows.chunks(rows_at_once) {
            for block in sets::from_text(canonical_text(rows).as_bytes()).unwrap() {
                flows.take(&block).unwrap();
            }
            assert!(page(&mut flows, stop).is_some());
        }
        while page(&mut flows, Stop::End).is_some() {}
        assert_eq!(told, expected, "{rows_at_once} rows at once");
    }
}

#[test]
fn an_output_with_too_many_inputs_lists_the_gravest_and_counts_the_rest_by_kind() {
    let (shared, own) = (0..INPUTS_PER_OUTPUT_MAX + 5, 1000..1003);
    let texts = shared.clone().map(|it| (0, format!("to=ann to=bob card={it:04}\n")));
    let texts = texts.chain(own.clone().map(|it| (2, format!("to=cy card={it}\n"))));
    let mut scene = Scene::new(texts.chain([(1, "to=bob\n".into()), (1, ">DUMP\n".into())]));
    for number in shared.chain(own) {
        scene = scene.flow(&format!("card={number:04}"), "DUMP");
    }
    let (mut flows, search) = (Flows::default(), LeakSearch::new(&question(None)).unwrap());
    crate::testing::feed(&mut flows, &scene.rows());
    let leaks = flows.next_page(&scene.recording, &search, Policy::Table, Stop::End).unwrap().leaks;
    let certain = leaks.iter().filter(|leak| leak.kind == LeakKind::Certain).count();
    let further =
        leaks.last().map(|it| [it.further_inputs, it.further_certain, it.further_possible]);
    assert_eq!(
        (leaks.len(), certain, further),
        (INPUTS_PER_OUTPUT_MAX, 3, Some([8, 0, 8].map(Big)))
    );
}

#[test]
fn a_search_with_a_reach_leaves_out_what_a_connection_carries_later() {
    let texts = [(0, "to=ann card=1111\n"), (1, "to=bob\n"), (1, ">LEAK\n"), (0, "to=bob\n")];
    let mut scene = Scene::new(texts).flow("1111", "LEAK");
    let (rows, search) = (scene.rows(), LeakSearch::new(&question(None)).unwrap());
    let told = [search.clone(), search.reaching(0)].map(|search| {
        let mut flows = Flows::default();
        crate::testing::feed(&mut flows, &rows);
        tell(
            &flows.next_page(&scene.recording, &search, Policy::Table, Stop::End).unwrap().leaks[0],
        )
    });
    assert_eq!(told, ["Possible ann|bob:1111 bob:LEAK", "Certain ann:1111 bob:LEAK"]);
}
