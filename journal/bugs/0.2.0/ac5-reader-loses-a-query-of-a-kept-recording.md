# AC5. A reader loses a query, though its recording always had a claim (open)

**Found by** the tester of upgrades and clients.

**How it shows.** Ann asks a query, uploads the run again, and deletes the first claim. Bob still reads the recording, but the query tells him that it has been deleted.

**Cause.** A query knows only the claims that there were when it was asked. Nothing records that a later claim overlapped with them.

**Not tried.** Each removal of a claim or a length would have to note its heirs, in the store too, for as long as any query names it. To guess from times instead is what caused I14. The error is on the safe side.

**Test.** One assertion of `a_querys_readers_follow_its_claims_and_a_node_without_etcd_sends_them_nothing` is expected to fail.
