# A4 (B7). A refused upload keeps the store full for a day

**Found by** the testers of the promises and of the operator's tools.

**How it showed.** An upload that was too large was refused halfway. It was in no list, nobody could delete it, and others could not link.

**Cause.** Only a day without chunks ended an upload.

**First fix.** A large upload was removed ten seconds after its refusal. That broke P229: its user made room, and the rerun sent everything.

**Second fix.** It was removed only once another write needed its room. That still broke P229, and on a cluster that links live runs it did so at once.
Removing just some of its chunks was rejected: a late delete could strike once the upload has been resumed and acknowledged.

**Fix.** Nothing is removed early. If refused or interrupted uploads hold over 5% of the store, every other write goes by the store as it will be without them, until 79% is really used.
A large user is stopped at 75%, so 4% of the store is left for graphs, and for that user's other uploads. The refused upload's own chunks still count against it.

**Cost.** From 79% on, graphs are evicted and refused until the upload has been completed or abandoned, as in 0.2.0.

**Test.** `a_large_upload_that_is_refused_halfway_keeps_nobody_out_and_resumes`, `an_interrupted_upload_keeps_nobody_out_after_a_whole_round_and_resumes`.
They replace `a_large_upload_that_is_refused_halfway_gives_its_room_back` and `an_interrupted_upload_gives_its_room_to_a_graph_after_a_whole_round`, which demanded the breach of P229,
and `a_refused_upload_resumes_if_nobody_has_needed_its_room`, which asked for less.
