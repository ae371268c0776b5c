# Claims, and a store that fills up

**Problem.** An outside check found that of two users who had uploaded one run, the first could delete it for both; that anybody
could add chunks to a saved recording; and that on a full store a deletion failed, yet took the recording out of the catalog.

## Claims

1. *One copy, with a list of claims.* The copy then needs a life of its own beside each claim's, each claim needs its own
   tombstone, and a user who knows only a manifest gets a claim on bytes that another sent.
2. *A folder for each claim.* The [proof for folders](catalog-folders.md) holds unchanged, a user's bytes are simply those of
   that user's folders, and nobody ever writes into another's. The price is a second copy of a run that is uploaded twice.

We chose the second. Runs are recorded once, by one machine, so two claims are rare.

A name that is taken gets a suffix. Refusing it would fail `contrail upload rec` in every script that reuses a folder's name, and a
streamed run at its very end.

## Space

1. *Ceph's own limit.* It refuses the tombstone along with everything else. That was the bug.
2. *A quota on the bucket.* It knows nothing of a lost machine or of uneven placement, and it too refuses a tombstone once passed.
3. *A ballast object that a deletion frees.* No size of it is sure to bring the fullest daemon under the limit.
4. *Each daemon's supervisor reports to etcd, and nodes refuse writes by class.* Chosen.

A report is up to three seconds late, in which one client can write more than the reserve of a store of 1 GiB. So a node paces
itself by the room that is left. On the default store of 10 GiB that allows 460 MB a second at first, and on a real one it never binds.

A deletion cannot be atomic across etcd and S3, and one that has begun cannot be undone, since its tombstone may land late. So
it first proves that the store takes a write, and after that only moves forward.

**A wrong guess.** We first refused every chunk for a saved folder whose manifest could not be read. A test showed that after a
restore of etcd such an upload would then be resumed and refused for ever.
