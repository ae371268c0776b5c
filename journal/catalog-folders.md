# Cleaning up without ever touching a saved recording

**Problem.** Abandoned uploads and deleted recordings must be removed from S3, which has no transactions. A cleaner can
be paused for any time between deciding and deleting, clocks jump, and our own etcd and S3 clients repeat writes, perhaps
late. Meanwhile the same recording, with the same chunk names, may be uploaded again.

**Options.** Only the last was built; the others fail on paper.

1. *One pool of chunks by hash, with reference counts or mark and sweep.* It would share chunks between recordings, but
   different runs have hardly any in common. A paused cleaner's delete can land after a new upload has found the chunk
   present. A grace period only makes that rarer.
2. *A folder for each recording ID.* The same race, between a deletion and a re-upload. And a streamed recording does not
   know its ID until the end.
3. *A folder for each upload, under a random name that is never reused.* A late delete can only hit a folder that was
   doomed for good. The price is one look-up in etcd from ID to folder, and a second copy for a moment when the same run is
   streamed twice.

**Without clocks.** Idleness is counted in the cleaner's rounds, which an etcd lease paces, and each chunk resets the count.

**Rebuilding.** The manifest is written only after every chunk was seen, so it marks a whole recording. A tombstone is
written before anything is removed. A folder with a manifest and no tombstone is never removed, even if etcd calls it an
idle upload: an old backup of etcd says just that of a recording which was acknowledged later.

**Deleting** is refused while a query runs. Letting it wait instead would need a hidden state in which a recording is
gone for some and there for others.

**The final check** asks for each chunk's size and not for a listing, since Ceph does not answer for an object with too few
copies. The gateway keeps what lies past 4 MiB of an object elsewhere, and this check does not reach that part; it had three
copies when its write was acknowledged.

**Measured** on one busy machine (load 40 to 60 on 32 cores), with 3 nodes, 2 gateways and 5 storage daemons:

| | |
|---|---|
| upload of 538 MiB in 245 chunks; download into memory | 3.1 s; 0.8 to 1.1 s |
| streaming a run of 3e9 instructions | 134 MiB of memory in the client |
| 25,000 tiny chunks, about as many as in 100 GB: sending them; listing them to resume | 56 s; 1.1 s |
| download just after two storage daemons were killed | 31.5 s |
| upload with two left | an error after 75 s |

No recording near 100 GB has been uploaded.

**What went wrong.** The tests pause one operation at each of its steps while a rival runs. They passed at once, so we
removed four safeguards in turn, and two of those went unnoticed. The test store paused only before a request, so nothing
could come between its answer and the write to etcd that rests on it. Pausing there too was not enough while steps were
counted in polls, whose number varies. And writing the missing test for tombstones showed a real flaw: after etcd was
restored from a backup, `upload` would keep resuming a deleted folder until the next round. All four are caught now.
