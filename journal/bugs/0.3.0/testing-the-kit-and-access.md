# An independent test of the kit, the recorder and access

A model that had written none of these changes used them as a user would: with Redis, nginx, memcached and SQLite, small C programs beside their native builds,
a mock provider, and clusters of this release and of 0.3.0.

## What it found

| find | how it showed | the fix |
|---|---|---|
| A session outlived the rule that admitted it | A user at `gmail.com` signed on under 0.3.0. After the upgrade to `allowed_domains = ["example.com"]` her new sign-ons were refused, but her session passed every recheck, and would have lasted 12 hours. | Each recheck applies `allowed_domains`. It also applies `required_group` where the provider does not repeat the groups. |
| A failed `SAVE` damaged Redis's heap | After four refused saves, `used_memory` was 4,274,476,771, and every `SET` got `-OOM`. | Redis is built with `USE_MALLOC_USABLE_SIZE`. |
| A stop hung on a stalled terminal | With standard output and standard error on one terminal that nobody read, the recorder was still there 40 s after SIGTERM or SIGINT. The first fix's test had standard error on a pipe. | Once the run is safe, the recorder exits 5 s after a signal or a crash's upload, even if it cannot print. |
| Two writes passed the read-only disk | `write` and `ftruncate` succeeded on a descriptor from `O_PATH`. So did `mprotect` and `msync` on a file's shared mapping. | Both fail, as on Linux. |
| A guest of 0.3.0 saved a file unseen | It wrote in `/tmp` and renamed the file to `/data/db`. The warning about old kits came only with `--file`. | Every such guest gets the warning. Its kernel does not announce a rename, so only a rebuild ends the loss. |
| Two guides issued tokens to `routing` and `prometheus` | A cluster with sign-on refuses those names. | They begin with `service:`. |
| Python refused a `ca_certificate` that the command took | Blank lines, or a comment with an umlaut. An empty one meant the system's authorities. Both refused a byte order mark. | They now agree on 17 variants. |

**Redis.** We first suspected the kit's allocator. The cause is a patch of Debian's, which frees the result of `get_current_dir_name` with `zfree` when a save fails.
That is harmless with glibc, where Redis puts no header before its blocks. With musl it does, unless it is told that `malloc_usable_size` exists.
The bug is old, but no save failed until the disk became read-only.

**Rechecks.** Not every provider repeats the address, or the word that it is verified. So the session's sealed grant keeps the last verified address,
which stands until the provider contradicts it. Comparing the user's name instead would fail wherever `user_claim` is not `email`.

**The stalled terminal.** A timeout on each print would have missed the error message that `main` prints last. So one thread ends the process.

## What stays open

A node of 0.3.0 that starts after the new ones serves requests. In one run of 90 s, mostly as the only node, it rebuilt the catalog and issued a token, and nothing was lost at the next blackout.
But it keeps none of this release's new promises. The changelog and the known issues now say so.

The owner of a bucket is known by the first administrator's token. So a second cluster whose settings were copied with that token's hash is not refused.

## What held

- Redis with `appendonly`, `SAVE` and `CONFIG REWRITE`, and SQLite with a file, got errors, and the recorder named each path. So did `..` out of `/tmp`, renames across its border, and a working folder below it.
- Paused clients got every byte whose write had succeeded, with one thread and with three, at SIGINT, SIGTERM and SIGKILL. Urgent data gave the native program's bytes.
- `abort`, `assert`, a raised SIGSEGV, a stack overflow and a crash in the handler of SIGTERM all gave status 1, in a folder and on a cluster.
  A guest that SIGALRM or SIGKILL ends counts as one that exited with 142 or 137, so its recorder's status is 0.
- After a step back of 30 s, searches and flows by the host's time found their events, in folders and on a cluster.
- A name with `service:` worked in uploads, sharing, the audit log, a rebuild and a revocation. A second cluster was refused the bucket, and did not lock its owner out.
- A narrow and a wide query on a recorded Redis gave the sequential pass's answer, in a folder and on a cluster.
- Both tests of greedy users in `quota.rs` fail on the earlier pool, for the reasons that they name.

## The changed fault tests

| tests | verdict |
|---|---|
| The three of `slow_peers.rs` and three of `ends.rs` whose results changed with P222 | As strict as the new promise allows. Most now count exact bytes, or compare with the native program. |
| `a_client_that_keeps_another_waiting_is_reset_with_a_warning` | **Looser:** it was the only test of that warning, which a bare guest still gives. `a_client_that_never_reads_is_dropped_and_others_are_served` now demands it. |
| The two open bugs about stalled clients | Stricter: they must pass, natively too. |
| `a_reply_that_a_killed_recorder_still_held_ends_in_a_reset` | As strict. It sends 3 MiB and not 16, but into buffers of 10,000 bytes. |
| `events_follow_a_short_step_back` | Rightly replaced. It demanded a time that decreases, and its successors demand that a search finds the event. |
| Those that gained `--scratch`, and `forgery.rs` | Unchanged in what they demand. |
| `a_recorder_is_told_of_a_damaged_chunk_and_loses_nothing_that_follows` on a light cluster | **Looser:** with `durability = "vouched"` a node reads old chunks again, which would find this damage even if the check of newly written chunks were broken. It is back on Ceph. |
| `every_acknowledged_length_outlives_its_recorder_and_answers_exactly` on a light cluster | **Looser:** its acknowledgements no longer waited for confirmed copies. It is back on Ceph. |
| The other tests on light clusters | As strict. None asserts anything about copies, and an upload after etcd was emptied is still tested on Ceph. They no longer meet Ceph's accidental stalls. |
| The lanes of the suite | No limit or timeout changed. |
| The tests that followed the scheduler's split | As strict: only names and paths changed. One mutant of `scripts/mutate` is coarser, since the offset that it spoiled is gone. |

## A second reading of this work's own tests

A second model, which wrote none of them, read the differences. It ran nothing, and found none looser.

| test | verdict |
|---|---|
| The two of `always_on.rs` | As strict as in 0.3.0. Only the line that starts the cluster changed, back to Ceph. |
| `a_client_that_never_reads_is_dropped_and_others_are_served` | Stricter: it also demands the warning, with that client's own address. |
| `read_only.c`, and the test of an older kit's guest | Stricter: they only gained assertions. |
| Redis's test | Stricter: eight saves must fail in place of one, and a `SET` must then succeed. |
| Python's test of a `ca_certificate` | Stricter: it keeps its two cases, and has four more. |
