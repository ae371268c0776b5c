# W480. A sound recording was called bad if it was deleted and uploaded again under a reader

**How it showed.** A tester of the promises saw it once, on the running system. One user asked for a link and deleted the only claim, while another uploaded the same run.
The link failed as `bad_recording`, "there is no manifest", and the `PUT` got 422. The second copy was whole.

**Cause.** A worker's read reported "this recording has no claim" as "this object is missing", which is a final verdict on the run. Each caller made up for that by asking etcd afterwards whether the recording
was gone. A new claim, or for a link a failure of that question, let the verdict stand. By the code, the admission of a query, views, explanations, on-demand reads, `ranges` and the following of a run had the same flaw.

**Fix.** The read itself tells the two apart. An object is missing only if the recording has claims and none of their folders has it. With no claim the failure is one that may pass.
A link then ends as `cancelled` if the recording is still gone, and otherwise makes another attempt. A restored query with nothing left to read still ends as `unknown_recording` (Q431). A request gets what it got before if the recording is still gone, and otherwise `unavailable`, which clients repeat.

Comparing the claims' revisions with the attempt's was considered. It would have to be done by every caller, and misses a replay that one job began and a later one shares.

**Tests.** The catalog's `memory.rs` `a_read_between_a_deletion_and_the_next_upload_does_not_call_the_recording_bad`, which failed before.
`a_worker_follows_a_recording_to_its_new_folder_and_names_damage` required the final verdict for a recording with no claim. It now requires the other, and still the final one for damage.

**Cost.** A task that finds its recording deleted is tried again a few times before its job ends. As for a fault of the store, that run's planner sets the worker aside for some seconds. One more read of etcd when an attempt, a view or an explanation fails as `unavailable`.
