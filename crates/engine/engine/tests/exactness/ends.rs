//! The ends of queries that are too wide for their rows to be made, by every method.

use std::sync::Arc;

use contrail_engine::{Config, Engine};
use contrail_machine::InstructionCount;
use contrail_query::{Policy, Query, canonical_text};
use contrail_testkit::ends_of_rows;
use contrail_workload::{Guest, Workload};
use object_store::memory::InMemory;
use tokio::runtime::Runtime;

use crate::{answer, config, link};

#[test]
fn the_ends_of_a_wide_query_are_those_of_the_oracles_rows_by_summaries_blocks_and_graph() {
    let workload = Workload::new(Guest::Routing, InstructionCount(12_000_000), 1).unwrap();
    let (recording, runtime) =
        (workload.record_in_memory().unwrap().recording, Runtime::new().unwrap());
    let (inputs, outputs) = (recording.facts().inputs, recording.facts().outputs);
    let window = format!(
        r#"{{"sources": [{{"events": [{}, {}]}}], "sinks": [{{"events": [{}, {outputs}]}}]}}"#,
        inputs / 4,
        3 * inputs / 4,
        outputs / 2
    );
    let of_state = r#"{"state": {"memory": [[0, 4294967295]]}}"#;
    let cases = [
        ("{}", Policy::Data),
        (&window, Policy::Copy),
        (&window, Policy::Table),
        (of_state, Policy::Data),
    ];
    for (spec, policy) in cases {
        let query = Query { policy, ..Query::from_json(spec.as_bytes()).unwrap() };
        let (plan, mut text) =
            (runtime.block_on(contrail_oracle::Plan::new(&recording, &query)), String::new());
        let outcome = plan.unwrap().run(1 << 32, &mut |rows, _| {
            text += &canonical_text(rows);
            std::ops::ControlFlow::Continue(())
        });
        let (expected, query) = (ends_of_rows(&text), Query { ends: true, ..query });
        assert!(outcome.is_ok() && expected.lines().count() == 2);
        for summary_bytes_per_query in [u64::MAX, 0] {
            let config = Config { summary_bytes_per_query, ..config(3, Some(2_000_000)) };
            runtime.block_on(async {
                let store = Arc::new(InMemory::new());
                let engine = Engine::local(config, recording.clone(), Some(store)).unwrap();
                assert!(
                    answer(&engine, 0, &recording, &query).await == (expected.clone(), false),
                    "{spec}"
                );
                if summary_bytes_per_query > 0 && spec != of_state {
                    link(&engine, &recording, policy).await;
                    assert!(
                        answer(&engine, 1, &recording, &query).await == (expected.clone(), true),
                        "{spec}"
                    );
                }
            });
        }
    }
}
