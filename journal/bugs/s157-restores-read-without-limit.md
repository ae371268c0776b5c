# S157. Each small request could read a whole manifest

**How it showed.** One user sent two first lengths to one upload at once: a tiny one, and one whose manifest had 31 MiB. The tiny one won. Then 120 requests to change its label took the front of a 4 GiB node to 4.8 GiB.

**Cause.** A change of a claim first restores the folder's longest manifest, in case etcd has lost it. One that lost a race stays in the store and is never entered, so every request read it, and held it while it waited for the parser.

**Fix.** A restore asks for the manifest's size, and takes a turn before it reads. A node has four turns for usual manifests and one for large ones. A turn lasts until the manifest is dropped, and other reads of manifests now take turns too.

**Test.** `cluster/catalog/tests/catalog/memory.rs` `only_a_few_requests_at_once_read_a_manifest_that_etcd_lacks`. Before the fix, 32 of 32 did. The case above then peaked at 0.8 GiB, which was [S155](s155-the-catalogs-copy.md).

**Cost.** One more request to the store for each manifest that etcd lacks. A rebuild of the catalog enters four at once. The turns are in order of arrival, so such a user can delay others' restores.
