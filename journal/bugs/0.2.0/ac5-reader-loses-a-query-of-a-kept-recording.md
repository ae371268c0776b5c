# AC5. A reader loses a query, though its recording always had a claim (meant so; the message is mended)

**Found by** the tester of upgrades and clients.

**How it shows.** Ann asks a query, uploads the run again, and deletes the first claim. Bob still reads the recording, but the query tells him that it has been deleted.

**Cause.** A query knows only the claims that there were when it was asked. Nothing records that a later claim overlapped with them.

**Why that stays.** We designed the fix: each new claim would note the claims that it overlaps, under a lease as long as queries are kept. But then anybody with a copy of the run could upload it,
and keep another's earlier queries open after she has deleted her recording. P64 forbids that, and a query's readers must never widen. 0.2.0 refused Bob too, and the guide to access gives the rule.

**Fix.** The refusal said only that the recording had been deleted, which Bob could see was not the whole truth. It now adds that a later upload does not count.

**Test.** `a_querys_readers_follow_its_claims_and_a_node_without_etcd_sends_them_nothing` asserts the refusal and its reason.
