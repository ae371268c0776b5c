# L515. No copy mended a run that a rebuild had left out

**How it showed.** A tester of the fix of W414 found it, on the running system. The store lost a chunk of a run, and then etcd was lost. The upload of a copy succeeded,
but the run stayed unlisted and its other lengths unreadable. Its recorder could save nothing more.

**Cause.** A rebuild enters nothing that lacks a chunk, and a copy looked for runs only among the lengths in etcd.

**Fix.** A copy also mends those of its owner's folders that a rebuild has left out, if the store says that they have its length. It then enters them, so they keep their names.

**What it missed at first.** A tester of this fix uploaded the run's end under the run's own name. That resumes the very folder, whose earlier lengths then stayed unknown until the next rebuild. They are now entered at once.

**Test.** `mending.rs` `so_it_does_one_that_a_rebuild_has_left_out`.

**Cost.** The end of an upload reads the whole list of claims, as its beginning does.
