//! Stored graphs outlast an upgrade, so they must not outlast a change of the taint rules.

use contrail_graph::RULES_VERSION;
use contrail_query::{Policy, Query, canonical_text};
use contrail_testkit::{Guest, conformance};

const GUESTS: u64 = 200;

/// Other tests hold the engine to the conformance cases and to the oracle. The random guests use
/// every operation, and so show a change that no conformance case does.
#[test]
fn the_rules_version_is_the_digest_of_what_the_rules_answer() {
    let mut hasher = blake3::Hasher::new();
    let mut add = |answer: &str| _ = hasher.update(blake3::hash(answer.as_bytes()).as_bytes());
    let questions = conformance::cases().into_iter().flat_map(|case| case.questions);
    questions.for_each(|question| add(&question.answer));
    for guest in (0..GUESTS).map(|seed| Guest::random(seed, 3000)) {
        for policy in Policy::ALL {
            let query = Query { policy, ..Query::default() };
            add(&canonical_text(&contrail_oracle::rows(&query, |pass| _ = guest.run(pass))));
        }
    }
    let digest = u64::from_be_bytes(*hasher.finalize().as_bytes().first_chunk().unwrap());
    assert!(
        RULES_VERSION == digest,
        "the answers have changed: set RULES_VERSION to {digest:#018x}"
    );
}
