# I3. The sound part of a damaged spool is refused if its run has ended

**Found by** the tester of the later fixes.

**How it showed.** A service was stopped by SIGTERM in an outage, and one bit of its spool flipped. Each `contrail upload` said that the upload was of another recording.

**Cause.** The catalog bound a folder to its final manifest before it had looked for that manifest's chunks. A bound folder takes no other manifest. The spool's fake cluster has no such rule, so its tests passed.

**Fix.** A spooled or growing run is bound only once the chunks that its end adds are in the store. Sending the sound part first would have worked with older nodes too. But the part before a lost map is a whole run, and would keep the true end out.

**Cost.** One more request to the store for each chunk that a run's end adds. An upload that an older node has bound stays bound, until the chunk is put back.

**Test.** `an_end_that_lacks_a_chunk_leaves_the_run_open_for_its_sound_part`.
