//! Too little room for summaries costs only time.

use std::time::Duration;

use contrail_engine::{Config, Engine};
use contrail_machine::{Channel, Time};
use contrail_query::Query;
use contrail_recording::{Message, Options, record_in_memory};
use contrail_testkit::plodding_echo_elf;

use crate::{answer, config};

#[tokio::test(flavor = "multi_thread")]
async fn a_query_ends_though_the_summaries_of_a_few_events_each_pass_its_room() {
    const ROOM: u32 = 4 << 20;
    const REPLAYS_MAX: u64 = 100;
    let message = |number: u64| Message {
        time: Time(number * 10_000_000_000),
        channel: Channel(1),
        bytes: vec![0; if number % 600 == 599 { ROOM as usize } else { 4 }],
    };
    let (elf, options) = (plodding_echo_elf(ROOM, 50_000), Options::default());
    let recording = record_in_memory(&elf, (0..3000).map(message), &options).unwrap();
    let cache = tempfile::tempdir().unwrap();
    let config =
        Config { cache: Some(cache.path().into()), cache_bytes: ROOM.into(), ..config(4, None) };
    let engine = Engine::local(config, recording.clone(), None).unwrap();
    let repeats_itself = async {
        while engine.statistics().instructions_logged < REPLAYS_MAX * recording.span().len() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let query = Query::from_json(br#"{"grain": "event"}"#).unwrap();
    tokio::select! {
        (text, _) = answer(&engine, 0, &recording, &query) => {
            assert!(text == String::from_iter((0..3000).map(|event| format!("{event}\t{event}\n"))));
        }
        () = repeats_itself => panic!("the run has been replayed {REPLAYS_MAX} times"),
    }
}
