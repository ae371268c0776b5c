# W11. The page read times in 1970

**Seen.** A search from 11:40 to 11:45 found nothing if the guest had read the clock before its first message.

**Cause.** Such an event has the time 0, and the span began there. The page put a bare time on the span's first day, which is also wrong after midnight.

**Fix.** `Manifest::time_span` defines the span once, for the catalog, the timeline and `info`. The page chooses the day on which the run has that time, and asks for the day if there are several. The events' own times are unchanged. The cleaner dates each claim of `0bf8981` anew, once.

**Test.** `a_run_is_dated_from_its_first_message`, `the_catalog_dates_a_run_from_its_first_message`, `a_claim_that_was_dated_from_1970_gets_its_true_span` and `web/tests/times.spec.ts`.

**Cost.** One block of the index is read for a run that begins at 0. The timeline leaves out the events before the first message. A folder's entry in etcd has one more field. An old claim keeps its span until the cleaner's first round, which is about ten minutes at most.
