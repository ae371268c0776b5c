# Bounding a run of CI

## The problem

CI refused three submissions in a row. Two passed its 90 minutes, on a host that stole most of the CPU's time. The third failed two tests, which needed a folder that Cargo makes only while it compiles.

## Where the time goes

Both columns are runs on 32 cores. The first is the third refused run, with a kept build. The second ran nearly the same code on a new machine with no cache, beside three other builds for its first eleven minutes.

| part | refused run | new machine |
|---|--:|--:|
| the build | 1 s | 437 s |
| tests without a cluster | 802 s | 552 s |
| tests with a cluster | 2,236 s | 889 s |
| of their CPU time, in the kernel | 9,190 s | 3,948 s |
| all | 3,043 s | 1,903 s |

The clusters used about the same user time in both, 6,800 and 6,500 s. So we infer that the host turned 20 minutes into 50, and `scripts/pace-tests` then ran fewer clusters at once.
The two failed campaigns had [a cause in the product](bugs/0.4.0/kb25-ledger-keeps-a-slow-store-saturated.md). With that mended, all six campaigns passed at a load of about 170.

## What changed

- The two tests make their folder beside the program that they run. The page's and Python's tests are told which program was just built.
- A kept build of the page is used only if the set-up that made it has ended.
- Every part and every cluster's test runs under `scripts/contain`, which adopts orphans and kills them at the end. A pipe that stops the supervisors would have put a mode for tests into the product, and a search by folder would have signalled processes by numbers that may be reused.
- Each run has its own temporary folder. After 85 minutes every part is stopped, and the reports keep the clusters' logs.

No test was moved out of `make test`. The clusters' lane had a quarter of its cores idle while its places were full, so its limits are again the 13, 9 and 4 that `644538aa` had lowered, and `scripts/pace-tests` still holds tests back on a busy host.
The other tests again run one to a core, as in 0.4.0, and the long ones that ended each lane now begin first.

## Tests that the fixes of 0.5.0 changed

The model that merged the fixes read the changes to existing tests, apart from its own for the upgrade.

| tests | change | verdict |
|---|---|---|
| groups without a framing | They expect `or (no match)`, or their requests became whole lines. | They follow the stricter rule. |
| a guest that will not exit | It expects status 1. | Stricter. |
| a rebuild beside a failing store | It fails reads of a manifest, since sound labels are no longer written again. | The same assertions. |
| reapers without the store | They ask etcd whether the node has joined, since its status no longer answers then. | The same fault and assertions. |
| a dismissal | The store may gain its notice. | All else must still be unchanged. |
| the page's note of a later run | The later run was another user's, which rightly stopped counting, so the test failed. It now tries that and the owner's. | Stricter. The model that merged the fixes wrote this one, and another checked it. |
| a revocation that misses a token | It states its scope. | A revocation of unknown scope has cases of its own. |

`a_sign_out_that_is_held_up_at_any_step_undoes_no_revocation` failed once, unoptimized and at a load near 200, and its message was lost. The cause is unknown. Two floods of the audit log timed out in that run, and so did one campaign, which shared five cores with another.
