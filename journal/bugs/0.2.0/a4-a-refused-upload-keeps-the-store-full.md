# A4 (B7). A refused upload keeps the store full for a day

**Found by** the testers of the promises and of the operator's tools.

**How it showed.** An upload that was too large was refused halfway. It was in no list, nobody could delete it, and others could not link.

**Cause.** Only a day without chunks ended an upload.

**First fix.** A large upload was removed ten seconds after its refusal. That broke P229: its user made room, and the rerun sent everything.

**Fix.** An upload that was refused, or has been silent for a whole round of cleaning, goes only when another write is refused for lack of room, and only if such uploads hold over 5% of the store. That writer is told to try again, and a link does so by itself.
Removing just some of its chunks was rejected: a late delete could strike once the upload has been resumed and acknowledged.

**Cost.** Where P51 and P229 meet, the others win, and the rerun sends everything. On a cluster that links live runs that is soon. A live spool's first length keeps its room, since its sender would only send it again.

**Test.** `a_large_upload_that_is_refused_halfway_gives_its_room_back`, `a_refused_upload_resumes_if_nobody_has_needed_its_room`, `an_interrupted_upload_gives_its_room_to_a_graph_after_a_whole_round`.
