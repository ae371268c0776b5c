# L14. A full store that lost a host could not delete

**Seen.** Five hosts were filled to 85%, and one died. In one run of three the others reached 96%, and every deletion failed.

**Cause.** The limits took no account of the copies that a loss moves. Ceph stops *backfill* at 90%, but a group with a short history is copied by *recovery*, which
goes on to the limit at which all writes fail, a tombstone too.

**Fix.** The store counts as being as full as it would be without its largest host (`Space::of`). That goes by the sum of all disks, and not by scaling the fullest, which
would count copies twice while a host that has returned is refilled. For a store that is past that already, or loses several hosts: when a daemon is full, the leading monitor's
supervisor sets `norecover` and raises Ceph's limit to 98%. Nodes refuse all else from 89%, so that room is the deletions'. Both are undone below 90%; see Q53 for a host that comes.

**Tests.** `the_room_that_a_lost_host_would_need_counts_as_used`, `a_store_at_cephs_own_limit_stops_copying_and_takes_the_writes_of_a_deletion`.

**Cost.** The store takes one host's worth less: a fifth, with five hosts. While a daemon is full, no lost copy is made again. Each daemon reports every 5 s, and not every 30.
