//! What the tests of summaries and of blocks both ask about a query's ends.

use contrail_passes::Pass;
use contrail_query::Query;
use contrail_testkit::ends_of_rows;

/// `answer` gives the text of one pass. Each pass of a query for its ends must find one of them.
pub(crate) fn check_ends(
    query: &Query,
    rows: &str,
    mut answer: impl FnMut(&Query, Pass) -> String,
) {
    let (query, expected) = (Query { ends: true, ..query.clone() }, ends_of_rows(rows));
    let [sources, sinks] = [Pass::Backward, Pass::Forward].map(|pass| answer(&query, pass));
    let found = sources + ends_of_rows(&sinks).trim_start_matches("0\t0\n");
    assert!(found == expected, "{}", query.to_json());
}
