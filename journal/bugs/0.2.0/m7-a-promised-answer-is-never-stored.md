# M7. An answer whose `end` was sent is never stored, and goes with its recording

**Mended.** It broke P12 and P17. The reviewer of the design found it by reading, and the tester of the review's leads showed it.

**How it showed.** A reader got `end` while the gateways were down. A minute later the executors crashed during one attempt. The query became `done`, its recording could be deleted, and its results were then `answer_lost`.

**Cause.** Two things. The outage had used up the count that also gave a crash its second tries ([U4](u4-an-old-job-gets-no-retry.md)). And a query that was done and owed was like any other that had ended: it dropped its pin, and only a reader started it again.

**Fix.** Separate counts alone would pass the script only for a short burst of crashes, so the state itself changed.
The write that ends an owed query keeps its pins, and lists it under `debts/`. A reaper tries it again after 5, 10, 20 s and so on, and from the start once the recording is deleted.
The debt ends when the answer is stored, the recording's bytes prove gone, or the query expires.

Between attempts the pins name no user. A user's pin refuses that user's `delete`, and a done query cannot be cancelled, so a recording that is damaged for good could not have been deleted for weeks. Now the deletion goes ahead, and the bytes stay.

**Not chosen.** Keeping the query `running` until it is stored: on a damaged recording it would never end (P3).

**Cost.** A new prefix in etcd, which one node lists every 5 s. An answer that can never be computed again keeps its deleted recording's space, and puts off its expiry, until the query expires. Each attempt renews that retention, so this is up to about three weeks.
Queries that 0.2.0 left done and owed are in no list. They are stored when somebody reads them, as before.

**Test.** `an_answer_whose_end_was_sent_is_stored_though_its_attempts_crash_and_its_recording_goes`, which failed with `answer_lost` before the fix. The tester's case now reads the answer after the deletion.
