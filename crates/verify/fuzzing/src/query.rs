//! A query is refused, or else survives being written and read, and gets the oracle's answer.

use std::sync::{Arc, LazyLock};

use contrail_machine::Program;
use contrail_query::Query;
use contrail_testkit::{Guest, random_query};

use crate::small_run::SmallRun;

static GUEST: LazyLock<Guest> = LazyLock::new(|| Guest::random(1, 300));

pub(crate) fn run(text: &[u8]) -> bool {
    let Ok(query) = Query::from_json(text) else { return false };
    assert_eq!(Query::from_json(query.to_json().as_bytes()).expect("it was just written"), query);
    let program = Program::load(&GUEST.elf).expect("a random guest is well-formed");
    SmallRun(Arc::new(program)).check(&query);
    true
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    let history = GUEST.history();
    (0..40).map(|seed| random_query(seed, &history).to_json().into_bytes()).collect()
}
