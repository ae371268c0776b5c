//! A sound history passes, and each way of spoiling it breaks the promise that it should.

use serde_json::json;

use super::Promise::*;
use super::*;
use crate::corpus::{Question, Run};
use crate::fault_log::{Fault, NO_QUORUM, SEVERAL, TOO_FEW_STORAGE};
use crate::history::{
    AUDITOR, Change, Claim, Digest, Ending, EventPage, FoundEvent, GraphState, Inspection, Length,
    Mark, Progress, Refusal, Rows, Status, Submission,
};
use crate::load::overload::{BURST, FULL_LOAD, TRIPLE_LOAD};
use crate::lookups::{Lookup, Match, Search};
use crate::node_logs::StoreOutage;

const ANSWER: &str = "3\t1-2\n5\t7\n9\t1,4\n";
/// Places in the sound history, which are also the times at which the exchanges begin.
const SAVE: usize = 0;
const SUBMIT: usize = 1;
const WATCH: usize = 2;
const FIRST_ROWS: usize = 3;
const LAST_ROWS: usize = 4;
const BUSY: usize = 5;
const AUDIT_STATUS: usize = 6;
const AUDIT_ROWS: usize = 7;
const AUDIT_CHUNK: usize = 9;
/// Places among the lookups. Both searches match events 2 and 4, and the long one also 6 and more.
const WHOLE_SEARCH: usize = 2;
const LONG_SEARCH: usize = 3;
const INSTRUCTIONS_PER_EVENT: u64 = 10;

#[derive(Debug, Default)]
struct Trial {
    history: Vec<Exchange>,
    faults: Vec<Fault>,
    store_outages: Vec<StoreOutage>,
}

impl Trial {
    fn sound() -> Trial {
        let mut trial = Trial::default();
        let save = Request::Save { recording: "r".into(), run: 0, chunks: vec!["c".into()] };
        trial.push("user", save, Reply::Saved { recording: "r".into() });
        trial.push("user", submit(1), Reply::Query(status("q", State::Running)));
        trial.push("user", watch("q"), Reply::Query(status("q", State::Running)));
        trial.push("user", results("q", None), rows("3\t1-2\n", Ending::Broken("reset".into())));
        trial.push("user", results("q", Some(3)), rows("5\t7\n9\t1,4\n", end()));
        trial.push("user", submit(2), Reply::Refused(refusal("busy")));
        trial.audit("q");
        for hash in ["r", "c"] {
            trial.push(AUDITOR, fetch(hash), Reply::Object { blake3: hash.into() });
        }
        trial
    }

    fn push(&mut self, client: &str, request: Request, reply: Reply) {
        let began = self.history.last().map_or(0.0, |last| last.ended + 0.5);
        let (client, node) = (client.into(), "node".into());
        self.history.push(Exchange { client, node, began, ended: began + 0.5, request, reply });
    }

    fn audit(&mut self, query: &str) {
        self.push(AUDITOR, watch(query), Reply::Query(status(query, State::Done)));
        self.push(AUDITOR, results(query, None), rows(ANSWER, end()));
    }

    fn with(mut self, place: usize, reply: Reply) -> Trial {
        self.history[place].reply = reply;
        self
    }

    fn then(mut self, request: Request, reply: Reply) -> Trial {
        self.push("user", request, reply);
        self
    }

    fn under(mut self, kind: &str, target: &str, began: Seconds, lifted: Seconds) -> Trial {
        let (kind, target) = (kind.into(), target.into());
        self.faults.push(Fault { began, lifted, kind, target, recovered: None });
        self
    }

    /// The query ends with this error in place of its answer.
    fn ending(self, state: State, code: &str) -> Trial {
        let error = || rows("", Ending::Error(refusal(code)));
        let ended = Status { error: Some(refusal(code)), ..status("q", state) };
        self.with(LAST_ROWS, error())
            .with(AUDIT_ROWS, error())
            .with(AUDIT_STATUS, Reply::Query(ended))
    }

    fn report(&self) -> Report {
        let questions = vec![Question { query: Default::default(), answer: ANSWER.into() }];
        let flow =
            |calls| Lookup::Explain { input: 1, output: 3, policy: Default::default(), calls };
        let search = |known_until| {
            let matches = vec![input_event(2), input_event(4)];
            Lookup::Search(Search { side: None, hex: "00".into(), matches, known_until })
        };
        let lookups = vec![flow(Some([10, 30])), flow(None), search(None), search(Some(60))];
        let corpus = Corpus { runs: vec![Run { questions, lookups, ..Run::default() }] };
        let mut report = Report::default();
        report.add(&Ledger::new(&corpus, &self.history, &self.faults, &self.store_outages));
        report
    }

    #[track_caller]
    fn breaks(&self, promises: &[Promise]) {
        let report = self.report();
        assert_eq!(report.verdict.broken(), promises, "{report}");
    }
}

fn submit(mark: u64) -> Request {
    let submission = Submission::fresh("r".into(), 0, 0, false);
    Request::Submit(Submission { mark: Mark(mark), ..submission })
}

fn watch(query: &str) -> Request {
    Request::Status { query: query.into() }
}

fn results(query: &str, after: Option<u64>) -> Request {
    Request::Results { query: query.into(), after, through: None }
}

fn fetch(hash: &str) -> Request {
    Request::Fetch { recording: "r".into(), hash: hash.into() }
}

fn inquiry(lookup: usize, start: Option<u64>) -> Inquiry {
    Inquiry { recording: "r".into(), run: 0, lookup, start }
}

fn input_event(number: u64) -> Match {
    Match { side: "input".into(), number, instruction: number * INSTRUCTIONS_PER_EVENT }
}

fn page(numbers: &[u64], next: Option<u64>) -> Reply {
    let found = |Match { side, number, instruction }| FoundEvent {
        side,
        number: number.to_string(),
        instruction: instruction.to_string(),
    };
    let events = numbers.iter().copied().map(input_event).map(found).collect();
    Reply::Events(EventPage { events, next: next.map(|next| next.to_string()) })
}

fn status(id: &str, state: State) -> Status {
    let answer = (state == State::Done).then(|| Digest::of(ANSWER.as_bytes()));
    Status { id: id.into(), state, answer, attempts: 1, ..Status::default() }
}

fn rows(text: &str, ending: Ending) -> Reply {
    Reply::Rows(Rows::new(text.as_bytes(), ending))
}

fn end() -> Ending {
    Ending::End(Digest::of(ANSWER.as_bytes()))
}

fn refusal(code: &str) -> Refusal {
    Refusal { code: code.into(), message: String::new(), retry_after_seconds: Some(1) }
}

fn refused(code: &str) -> Reply {
    Reply::Refused(refusal(code))
}

#[test]
fn an_answer_on_demand_is_exact_and_goes_only_with_its_recording() {
    let on_demand = || {
        let done = Status { answer: None, is_on_demand: true, ..status("q", State::Done) };
        Trial::sound()
            .with(AUDIT_STATUS, Reply::Query(done))
            .with(LAST_ROWS, rows("5\t7\n9\t1,4\n", Ending::EndOnDemand))
            .with(AUDIT_ROWS, rows(ANSWER, Ending::EndOnDemand))
    };
    on_demand().breaks(&[]);
    on_demand().with(LAST_ROWS, rows("5\t7\n", Ending::EndOnDemand)).breaks(&[ExactAnswer]);
    Trial::sound().with(AUDIT_ROWS, rows(ANSWER, Ending::EndOnDemand)).breaks(&[ExactAnswer]);

    on_demand().then(results("q", None), refused("busy")).breaks(&[]);
    Trial::sound().then(results("q", None), refused("busy")).breaks(&[EndIsFinal]);

    let lose = |trial: Trial| trial.then(results("q", None), refused("answer_lost"));
    let delete = |trial: Trial| trial.then(Request::Delete { recording: "r".into() }, Reply::Done);
    lose(delete(on_demand())).breaks(&[]);
    lose(on_demand()).breaks(&[EndIsFinal]);
    lose(delete(Trial::sound())).breaks(&[EndIsFinal]);
}

#[test]
fn a_row_that_is_missing_repeated_changed_or_later_revised_is_found() {
    Trial::sound().breaks(&[]);
    for text in ["9\t1,4\n", "5\t7\n", ANSWER, "5\t7\n9\t1\n", "5\t7\n9\t1,4\n10\t1\n"] {
        Trial::sound().with(LAST_ROWS, rows(text, end())).breaks(&[ExactAnswer]);
    }
    let early = rows("3\t1\n", Ending::Broken("reset".into()));
    Trial::sound().with(FIRST_ROWS, early).breaks(&[ExactAnswer]);
    let wrong_marker = rows(ANSWER, Ending::End(Digest::of(b"")));
    Trial::sound().with(AUDIT_ROWS, wrong_marker).breaks(&[ExactAnswer]);
    Trial::sound().with(AUDIT_ROWS, rows("3\t1-2\n", Ending::Exited)).breaks(&[ExactAnswer]);
}

#[test]
fn rows_that_come_with_a_querys_id_must_be_its_whole_answer() {
    let replied = |state, text: &str| {
        let rows_in_reply = Some(Digest::of(text.as_bytes()));
        let mut trial = Trial::sound();
        let reply = Reply::Query(Status { rows_in_reply, ..status("quick", state) });
        trial.push("user", submit(3), reply);
        trial.audit("quick");
        trial
    };
    replied(State::Done, ANSWER).breaks(&[]);
    replied(State::Done, "3\t1-2\n").breaks(&[ExactAnswer]);
    replied(State::Running, ANSWER).breaks(&[ExactAnswer]);
}

#[test]
fn a_range_must_have_its_own_rows_and_no_others() {
    let read = |after, through, text| {
        let request = Request::Results { query: "q".into(), after, through: Some(through) };
        Trial::sound().then(request, rows(text, end()))
    };
    read(None, 4, "3\t1-2\n").breaks(&[]);
    read(Some(3), 5, "5\t7\n").breaks(&[]);
    read(Some(5), 5, "").breaks(&[]);
    for text in ["", "3\t1-2\n5\t7\n", "5\t7\n9\t1,4\n"] {
        read(Some(3), 5, text).breaks(&[ExactAnswer]);
    }
}

#[test]
fn a_length_must_answer_with_its_own_rows_and_no_later_ones() {
    let at = |output_bytes| {
        let mut trial = Trial::sound();
        let Request::Submit(submission) = &mut trial.history[SUBMIT].request else { panic!() };
        submission.length = Some(Length { outputs: 1, output_bytes });
        trial
    };
    at(10).breaks(&[]);
    at(9).breaks(&[ExactAnswer]);
}

#[test]
fn a_query_that_is_forgotten_stuck_or_revived_is_found() {
    let running = || Reply::Query(status("q", State::Running));
    Trial::sound().with(WATCH, refused("unknown_query")).breaks(&[QuerySaved]);
    Trial::sound().under(NO_QUORUM, SEVERAL, 0.9, 1.6).breaks(&[QuerySaved, ServiceResumes]);
    Trial::sound().with(AUDIT_STATUS, running()).breaks(&[QueryEnds]);
    Trial::sound().with(AUDIT_ROWS, refused("unavailable")).breaks(&[QueryEnds]);
    Trial::sound().then(watch("q"), running()).breaks(&[EndIsFinal]);
    Trial::sound().with(LAST_ROWS, refused("crashed")).breaks(&[EndIsFinal, ServiceResumes]);
    for code in ["unauthenticated", "internal"] {
        Trial::sound().with(WATCH, refused(code)).breaks(&[HonestErrors]);
    }
}

#[test]
fn a_link_that_never_ends_and_a_graph_that_is_wrongly_used_or_unused_are_found() {
    let link = || Request::Link { recording: "r".into(), policy: Default::default() };
    let linked = || Trial::sound().then(link(), Reply::Graph(GraphState::Linked));
    linked().breaks(&[]);
    Trial::sound().then(link(), Reply::Graph(GraphState::Linking)).breaks(&[LinkEnds]);
    Trial::sound().then(link(), refused("crashed")).breaks(&[LinkEnds, HonestErrors]);

    let asked = |mut trial: Trial, cold, warmth: &str| {
        let submission = Submission::fresh("r".into(), 0, 0, cold);
        let progress = Some(Progress { warmth: warmth.into(), ..Progress::default() });
        let done = Status { progress, coordinator: "own".into(), ..status("later", State::Done) };
        trial.push("user", Request::Submit(submission), Reply::Query(done));
        trial.audit("later");
        trial
    };
    asked(linked(), false, "linked").breaks(&[]);
    asked(linked(), true, "cold").breaks(&[]);
    asked(linked(), true, "linked").breaks(&[ColdIgnoresGraph]);
    asked(linked(), false, "warm").breaks(&[GraphIsUsed]);
    let unlink = Request::Unlink { recording: "r".into(), policy: Default::default() };
    asked(linked().then(unlink, Reply::Done), false, "warm").breaks(&[]);

    let replayed_after_outage = |node: &str, began, ended| {
        let store_outages = vec![StoreOutage { node: node.into(), began, ended }];
        Trial { store_outages, ..asked(linked(), false, "warm") }
    };
    let submitted = linked().history.len() as Seconds;
    replayed_after_outage("own", submitted - 1.0, submitted + 1.0).breaks(&[]);
    replayed_after_outage("other", submitted - 1.0, submitted + 1.0).breaks(&[GraphIsUsed]);
    replayed_after_outage("own", 0.0, 1.0).breaks(&[GraphIsUsed]);
    replayed_after_outage("own", submitted + 1.0, submitted + 2.0).breaks(&[GraphIsUsed]);
}

#[test]
fn only_several_faults_at_once_excuse_a_failure_and_only_a_request_a_cancellation() {
    let is_excused =
        |trial: Trial| !trial.report().verdict.broken().contains(&AnsweredDespiteOneFault);
    let failed = || Trial::sound().ending(State::Failed, "crashed");
    assert!(!is_excused(failed()));
    assert!(!is_excused(failed().under("kill", "a", 2.0, 3.0).under("kill", "b", 3.5, 4.0)));
    assert!(!is_excused(failed().under("blackout", SEVERAL, 0.1, 0.2)));
    assert!(is_excused(failed().under("kill", "a", 2.0, 3.0).under("kill", "b", 2.5, 4.0)));
    assert!(is_excused(failed().under("blackout", SEVERAL, 2.0, 3.0)));

    let cancelled = || Trial::sound().ending(State::Cancelled, "cancelled");
    assert!(!is_excused(cancelled()));
    let mut asked = cancelled().with(WATCH, Reply::Lost("reset".into()));
    asked.history[WATCH].request = Request::Cancel { query: "q".into() };
    assert!(is_excused(asked));
}

#[test]
fn a_second_query_for_one_key_or_a_query_for_a_refused_one_is_found() {
    let listing = |mark| {
        Reply::Queries(vec![Status { mark: Some(Mark(mark)), ..status("other", State::Done) }])
    };
    for (mark, promise) in [(1, OneQueryPerKey), (2, BusySavesNothing)] {
        let mut trial = Trial::sound().then(Request::ListQueries, listing(mark));
        trial.audit("other");
        trial.breaks(&[promise]);
    }
    Trial::sound().then(Request::ListQueries, listing(3)).breaks(&[]);
    Trial::sound().then(submit(1), refused("busy")).breaks(&[OneQueryPerKey]);
    let vague = Refusal { retry_after_seconds: None, ..refusal("busy") };
    Trial::sound().with(BUSY, Reply::Refused(vague)).breaks(&[BusySavesNothing]);
}

#[test]
fn a_recording_that_is_lost_changed_or_acknowledged_too_soon_is_found() {
    for reply in
        [refused("unknown_chunk"), refused("unavailable"), Reply::Object { blake3: "x".into() }]
    {
        Trial::sound().with(AUDIT_CHUNK, reply).breaks(&[RecordingSaved]);
    }
    Trial::sound().with(BUSY, refused("unknown_recording")).breaks(&[RecordingSaved]);
    let deleted = || Trial::sound().then(Request::Delete { recording: "r".into() }, Reply::Done);
    deleted().then(fetch("r"), refused("unknown_recording")).breaks(&[]);
    deleted().then(fetch("r"), Reply::Object { blake3: "r".into() }).breaks(&[DeletedStaysDeleted]);
    let began = SAVE as Seconds;
    Trial::sound().under(TOO_FEW_STORAGE, SEVERAL, began, began + 0.4).breaks(&[]);
    let too_soon = Trial::sound().under(TOO_FEW_STORAGE, SEVERAL, began, began + 0.6);
    too_soon.breaks(&[ThreeCopies, ServiceResumes]);
}

#[test]
fn a_manifest_may_be_busy_but_the_program_must_not_give_up_for_that() {
    let save = Trial::sound().history[SAVE].request.clone();
    let mut trial = Trial::sound().then(save, refused("busy"));
    trial.breaks(&[]);
    trial.history.last_mut().unwrap().node = COMMAND.into();
    trial.breaks(&[HonestErrors]);
}

#[test]
fn an_explanation_that_denies_invents_or_breaks_a_path_is_found() {
    let explained = |lookup, flows, steps: &[(&str, u64, u32, u32)]| {
        let steps = steps.iter().map(|(kind, instruction, from, to)| {
            let instruction = instruction.to_string();
            json!({"kind": kind, "instruction": instruction, "from": {"byte": from}, "to": {"byte": to}})
        });
        let body = json!({"flows": flows, "steps": Vec::from_iter(steps)});
        let reply = Reply::Explanation(serde_json::from_value(body).unwrap());
        Trial::sound().then(Request::Explain(inquiry(lookup, None)), reply)
    };
    let path @ [input, load, output] =
        [("input", 10, 0, 1), ("load", 20, 1, 2), ("output", 30, 2, 0)];
    explained(0, true, &path).breaks(&[]);
    explained(1, false, &[]).breaks(&[]);
    for trial in [
        explained(0, false, &[]),
        explained(1, true, &path),
        explained(0, true, &[input, load]),
        explained(0, true, &[input, output]),
        explained(0, true, &[input, ("load", 40, 1, 2), output]),
    ] {
        trial.breaks(&[TrueExplanation]);
    }
}

#[test]
fn a_page_of_a_search_that_misses_repeats_or_invents_an_event_is_found() {
    let searched = |lookup, start, numbers: &[u64], next: Option<u64>| {
        Trial::sound().then(Request::Search(inquiry(lookup, start)), page(numbers, next))
    };
    for trial in [
        searched(WHOLE_SEARCH, None, &[2, 4], None),
        searched(WHOLE_SEARCH, None, &[2], Some(40)),
        searched(WHOLE_SEARCH, Some(21), &[], Some(40)),
        searched(WHOLE_SEARCH, Some(40), &[4], None),
        searched(LONG_SEARCH, Some(40), &[4], Some(60)),
        searched(LONG_SEARCH, Some(40), &[4, 6, 7], Some(80)),
    ] {
        trial.breaks(&[]);
    }
    for trial in [
        searched(WHOLE_SEARCH, None, &[2], None),
        searched(WHOLE_SEARCH, None, &[4], Some(90)),
        searched(WHOLE_SEARCH, None, &[2, 3, 4], None),
        searched(WHOLE_SEARCH, None, &[2], Some(41)),
        searched(WHOLE_SEARCH, None, &[2, 4], Some(40)),
        searched(WHOLE_SEARCH, Some(40), &[2, 4], None),
        searched(WHOLE_SEARCH, Some(30), &[], Some(30)),
        searched(LONG_SEARCH, Some(40), &[4], None),
        searched(LONG_SEARCH, Some(40), &[4, 6], Some(60)),
        searched(LONG_SEARCH, Some(60), &Vec::from_iter(6..107), None),
    ] {
        trial.breaks(&[ExactSearch]);
    }
}

#[test]
fn a_lookup_that_is_never_answered_or_wrongly_refused_is_found() {
    let search = || Request::Search(inquiry(WHOLE_SEARCH, None));
    let answer = || page(&[2, 4], None);
    for reply in [Reply::Lost("silence".into()), refused("unavailable"), refused("busy")] {
        Trial::sound().then(search(), reply.clone()).then(search(), answer()).breaks(&[]);
        Trial::sound().then(search(), answer()).then(search(), reply.clone()).breaks(&[LookupEnds]);
        Trial::sound().then(Request::Explain(inquiry(0, None)), reply).breaks(&[LookupEnds]);
    }
    let vague = Reply::Refused(Refusal { retry_after_seconds: None, ..refusal("busy") });
    Trial::sound().then(search(), vague).then(search(), answer()).breaks(&[LookupEnds]);
    Trial::sound().then(search(), refused("over_budget")).breaks(&[LookupEnds, HonestErrors]);
    Trial::sound().then(search(), refused("unknown_recording")).breaks(&[RecordingSaved]);
    let deleted = || Trial::sound().then(Request::Delete { recording: "r".into() }, Reply::Done);
    deleted().then(search(), refused("unknown_recording")).breaks(&[]);
    deleted().then(search(), answer()).breaks(&[DeletedStaysDeleted]);
}

#[test]
fn overload_must_be_refused_and_must_not_slow_the_accepted() {
    for (lasting_wait, burst_wait, is_refused, broken) in [
        (11.0, 11.0, true, &[][..]),
        (13.0, 11.0, true, &[OverloadIsRefused]),
        (10.0, 11.0, false, &[OverloadIsRefused]),
        (11.0, 13.0, true, &[BurstIsRefused]),
    ] {
        let mut trial = Trial::sound();
        for (client, mark, wait) in
            [(FULL_LOAD, 3, 10.0), (TRIPLE_LOAD, 4, lasting_wait), (BURST, 5, burst_wait)]
        {
            trial.push(client, submit(mark), Reply::Query(status(client, State::Running)));
            let submitted = trial.history.last().unwrap().began;
            trial.push(client, results(client, None), rows(ANSWER, end()));
            trial.history.last_mut().unwrap().ended = submitted + wait;
            trial.audit(client);
        }
        trial.history[BUSY].client = if is_refused { TRIPLE_LOAD } else { "user" }.into();
        trial.breaks(broken);
    }
}

#[test]
fn a_stall_is_counted_from_the_fault_until_the_query_moves() {
    let moving = Status { progress: Some(Progress::default()), ..status("q", State::Running) };
    let mut trial = Trial::sound()
        .with(SUBMIT, Reply::Query(moving.clone()))
        .with(WATCH, Reply::Query(moving.clone()));
    trial.history[BUSY].request = watch("q");
    let trial = trial.with(BUSY, Reply::Query(Status { attempts: 2, ..moving }));
    let report = trial.under("kill", "coordinator", 2.0, 3.0).report().to_string();
    assert!(report.contains("| kill | 3.5 / 3.5 (1) |"), "the stall: {report}");
    assert!(report.contains("| kill | 3.0 / 3.0 (1) |"), "the takeover: {report}");
}

/// The sound history goes on with these changes of one claim, and an inspection.
fn inspected(changes: &[(Change, bool)], found: &[Claim], unreadable: &[String]) -> Trial {
    let mut trial = Trial::sound();
    for (change, is_acknowledged) in [(Change::Save, true)].iter().chain(changes).cloned() {
        let reply = if is_acknowledged { Reply::Done } else { Reply::Lost("silence".into()) };
        trial.push("user", Request::Change { claim: "day".into(), change }, reply);
    }
    let inspection = Inspection { found: found.into(), unreadable: unreadable.into() };
    trial.then(Request::Inspect { claim: "day".into() }, Reply::Inspection(inspection))
}

#[test]
fn a_claim_is_as_its_owner_left_it() {
    let share = Change::Share { reader: "user:ann".into() };
    let label = Change::Label { key: "case".into(), value: "17".into() };
    let labels = [("case".into(), "17".into())].into();
    let changed = Claim { held: true, labels, readers: vec!["user:ann".into()] };
    let all = [Change::Hold, share, label].map(|change| (change, true));
    inspected(&all, std::slice::from_ref(&changed), &[]).breaks(&[]);
    inspected(&all, &[Claim::default(), changed.clone()], &[]).breaks(&[]);
    inspected(&all, &[], &[]).breaks(&[ClaimIsKept]);
    inspected(&all, std::slice::from_ref(&changed), &["r".into()]).breaks(&[ClaimIsKept]);
    for spoilt in [
        Claim { held: false, ..changed.clone() },
        Claim { labels: BTreeMap::new(), ..changed.clone() },
        Claim { readers: vec!["everyone".into()], ..changed },
    ] {
        inspected(&all, &[spoilt], &[]).breaks(&[ClaimIsKept]);
    }
}

#[test]
fn only_an_acknowledged_deletion_is_sure_and_a_hold_forbids_it() {
    let (plain, delete) = ([Claim::default()], |is_acknowledged| (Change::Delete, is_acknowledged));
    inspected(&[delete(false)], &plain, &[]).breaks(&[]);
    inspected(&[delete(false)], &[], &[]).breaks(&[]);
    inspected(&[delete(true)], &plain, &[]).breaks(&[ClaimIsKept]);
    inspected(&[delete(true), (Change::Save, true)], &[], &[]).breaks(&[ClaimIsKept]);
    inspected(&[(Change::Hold, true), delete(true)], &[], &[]).breaks(&[ClaimIsKept]);
    inspected(&[(Change::Hold, true), delete(false)], &[], &[]).breaks(&[ClaimIsKept]);
}

#[test]
fn a_token_works_until_it_is_revoked_and_never_after() {
    let (using, revoking) =
        (|| Request::UseToken { token: "t".into() }, || Request::RevokeToken { token: "t".into() });
    let refused = || Reply::Refused(refusal("unauthenticated"));
    Trial::sound().then(using(), Reply::Done).breaks(&[]);
    Trial::sound().then(using(), refused()).breaks(&[TokenSaved]);
    // Each exchange takes a second, so the third use is the first that must be refused.
    let used_after = |revocation: Reply, last: Reply| {
        let trial = Trial::sound().then(revoking(), revocation).then(using(), Reply::Done);
        trial.then(using(), refused()).then(using(), last)
    };
    used_after(Reply::Done, refused()).breaks(&[]);
    used_after(Reply::Done, Reply::Done).breaks(&[RevokedStaysRevoked]);
    used_after(Reply::Refused(refusal("unavailable")), Reply::Done).breaks(&[]);
}
