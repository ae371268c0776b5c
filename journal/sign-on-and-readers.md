# Sign-on, readers and the audit log

**The problem.** A recording holds every customer's bytes, yet any token read all of them, for ever and unlogged.

**Who talks to the provider.**

| | for | against |
|---|---|---|
| clients send the provider's own JWT with each request | no table of sessions | it cannot be revoked; every client must refresh it; the page must call another origin, which its content security policy forbids |
| a proxy in front signs users on | no code | no device codes; nodes must trust a header; the command line's failover needs every node's address |
| **a node redeems the code, and issues one of our tokens** | one kind of token, with one revocation and one expiry; the client's secret stays on the nodes; a provider's outage stops only new sign-ons | groups are as old as the session; each sign-on makes active nodes read the table of tokens again, about 300 bytes a token |

We chose the last. `jsonwebtoken` checks the ID token, with the cryptography that TLS already uses. The rest is four HTTP calls. A library's device flow polls
in one long call, and ours must be stateless, so that each poll may go to another node.

**Where access is checked.** In one layer, by the route's pattern, so a new route below a recording or a query is guarded before anybody thinks of it. Only the two
lists and the submission check for themselves, and `cluster_queries/access.rs` walks the OpenAPI document to catch a third. A grant is remembered for two seconds,
as a token is, so a busy user costs etcd two reads for each recording in that time. A refusal is 403 and not 404: an ID cannot be guessed, and whoever follows a
colleague's link needs to know whom to ask. Readers are part of a claim's label, which the store keeps too; a key of their own in etcd would be lost in a rebuild.

**Where the audit log goes.** A write to etcd for each request would pass its quota and double a query's writes. A write to the store before each response would make every
read wait for the store. Nodes' own logs alone would vanish with a pod. So entries go to the node's log at once and to the store in batches, and a user whose entries cannot be held is refused.

**Rotation.** Loading new certificates into running processes would need the cooperation of etcd, Ceph's gateways and two gRPC clients, and would leave old connections open. The cluster
already survives any one restart, so we restart hosts in turn, with both authorities trusted in between.

**A wrong guess.** We meant to expire tokens by etcd's leases, to keep wall clocks out as elsewhere. But an election gives every lease its full time again, so a token of 90 days might never expire.
