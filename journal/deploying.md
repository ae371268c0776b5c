# Upgrades, pools, and Ceph without its manager

## Two versions must never mix

Messages are `postcard` and summaries are raw columns. Neither describes itself, so another version's bytes can decode and mean something
else. Summaries had a format number, to be raised by hand, and messages had none. The *edition* is a hash of the engine's source
and the lock file, made at build time. It errs on the safe side: a changed comment makes every recording cold after an upgrade.

Keeping messages compatible was the other option. It needs a test of every pair of versions, and saves only caches.

The first upgraded node is a cluster of one, and would run a query on a hundredth of the cores. So it sends clients elsewhere. It
cannot do that by seeming unready, or a rolling update would stop at it. A client behind a load balancer would have kept its
connection to that node, so a node now closes any on which it has answered `unavailable`.

## Kubernetes

The launcher knew only hosts that are listed by name, each with its own certificate, and a Deployment's pods must all be alike.
Hence *pools*. Ceph's monitors are known by address, so the store's pods use the machines' network, and pick their host config by the
machine's name. I first meant to unpack the host config into a folder that dies with the pod. But the rejoin guard keeps its
mark there that a member has served, so it must last.

[elastic-pools.md](elastic-pools.md) has the chart, and how it is tested.

## The manager's two jobs

With no manager, old maps were never trimmed, and placement groups never split. Both end in a command to the monitors, and the supervisors
could already tell when every group is clean. So the leading monitor's supervisor sets `mon_osd_force_trim_to`, and steps
`pg_num_actual` and `pgp_num_actual`. Bundling Python for the real manager was not tried. The test grows a store from four hosts to six,
sees 32 groups become 64 and the first maps go, and then refills a wiped daemon. Its store is nearly empty, so the cost of a
split under load is not known.
