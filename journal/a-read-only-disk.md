# A recorded service's disk is read-only

**The problem.** A recorded server appended an order to a file, called `fsync`, and replied "saved". The write went to the guest's memory, and was gone at the next start.
The kit's guide said so, but nothing failed or warned, and it happened to every service that keeps state in files.

| option | why not |
|---|---|
| Warn at the first write | The client is still told "saved". |
| Fail only `fsync` | Many programs never call it, and `rename` or `close` is their commit. |
| Write through to the host | It is the right feature for such services, but it needs ordering, crash safety and a rule for replays. It can be added to this design. |
| **Fail with `EROFS`, unless the path is declared** | Chosen. Every program already handles a read-only disk, as it must in a container. |

**Where it is enforced.** The file system is in the guest's own kernel, so `scratch.c` decides, and tells the recorder each refused path. The machine and its calls are unchanged, and old recordings replay as before.

**Three details.**

- The first design made all of `/tmp` writable. But the reproduction keeps its given file under `/tmp`, as many trials would, and still lost the order. So whatever comes from the host is read-only there too.
- A run from a traffic file may write anywhere. It has no client to mislead, and `configure` probes and the benchmarks' Redis run so.
- A given file or a relative scratch path moves the guest into the recorder's working folder. An absolute one does not, since the path that a warning has just named would otherwise change.

**Guests of older kits.** Their kernel cannot refuse a write, but it announces each file before its first write. The first design stopped the run there, and warned of the rest.
That left deletions, renamings and truncations, which the recorder never hears of. So `record` now refuses such a guest. It runs the guest up to its first call, which is the kit's greeting, before it listens or makes a recording.
A refusal at the greeting of the real run would have been as safe, but would have left an empty run that takes the service's name. The recorder's copy of the scratch rules and its code for versions 2 and 3 of the protocol are gone.
Version 1 stays, since that kit had no files.

**Tests.** `every_change_outside_the_scratch_paths_fails_and_its_path_is_named`, `a_guest_of_an_older_kit_is_not_served_and_its_recordings_still_open`, and Redis's `SAVE` in `real_services.rs`.
