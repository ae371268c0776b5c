# L310. A lost chunk cost a run its end

**How it showed.** By reading the fix of [L9](l9-upload-does-not-mend.md). After the store had lost an earlier chunk, or cut it short, each further length was kept, but the last manifest was refused as incomplete.
The recorder repeated it for twenty minutes and gave up. All since the last checkpoint was lost, with the crash that may have ended the run. It had not been acknowledged, but the guide says that it is kept.

**Cause.** A final manifest was stored only once all of its chunks had been seen, where a further length needs only those that it adds.

**Fix.** The end of a run that has grown needs only those too. It is stored and entered, and then answered `damaged_run`. A copy of an earlier length mends it.

**Test.** `mending.rs` `the_end_of_a_run_is_kept_though_an_earlier_chunk_is_lost_or_cut_short`.

**Cost.** None while nothing is lost.
