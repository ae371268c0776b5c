# L8. An upload was acknowledged on two machines

**Seen.** Two hosts were destroyed near the end of an upload. At the acknowledgement, half of the chunks were on two living machines.

**Cause.** An answer to HEAD was taken for three copies. But a group goes active once three daemons have its *log*. The objects follow later, and a read
waits only for the leader's copy.

**Fix.** After its last write, a node writes a key in etcd and waits until a monitor's supervisor answers with that revision. The supervisor answers once each group
reports three serving daemons that lack no object (`avail_no_missing` in `pg query`). Copies are lost only with a new map, so while the epoch stands it asks no group.
This covers all objects, so also the earlier chunks on which a continuous recorder's new length rests, and an upload that is repeated. A length is not listed before that either.

**Tests.** `no_upload_is_acknowledged_while_its_third_copies_are_only_planned`, `nothing_is_saved_unless_three_copies_are_attested`.

**Cost.** Four more writes to etcd for each acknowledgement, or up to eight since every monitor's supervisor answers. After two hosts are lost, no upload is acknowledged until the whole store has
three copies again; with one lost, nothing waits. Acknowledgements need the monitors' quorum, and a monitor host of this version.

**Ways that do not work** (reasoned, not run). An attestation every five seconds is either stale or slow. A small write to each chunk would make Ceph copy it first, but reaches only
its first 4 MiB, and a continuous run has too many chunks.

**Later.** Since L51 every daemon that is up must also answer, so a host that has just died no longer counts.
