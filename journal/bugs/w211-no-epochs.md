# W211. A running query was said to have no epochs

**How it showed.** In the page's test, `GET /v1/queries/ID/epochs` now and then gave `200` and an empty list, for a query that had just been shown with six. [Q210](q210-a-stalled-store-moved-queries.md) made that frequent.

**Cause.** The empty list also stood for "not known": when the query had no coordinator, when that did not answer within 0.7 s, when its planner had not answered or not yet admitted the new attempt,
and in the pause after an attempt had failed.

**Fix.** Each layer now says when it does not know. The node asks again for four seconds, which is enough for a takeover, and then answers `unavailable`. The page keeps what it showed.

**Tests.** `half_alive.rs` `epochs_that_cannot_be_learned_are_unavailable_and_not_none`, and the engine's `only_a_run_that_is_complete_is_said_to_have_no_epochs_left`.
The page's test would have taken an error for a list that is not empty.
It now repeats the request while it is `unavailable`, and demands `200` and some epochs of the first other reply.

**Cost.** The request can take five seconds, and can fail. A coordinator of 0.1.0 still gives an empty list when it does not know.
