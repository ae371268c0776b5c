# BC6. One node that had been away emptied everybody's etcd

**Who found it.** The reviewer of 0.4.0, from reading (RV9). The tester of the operators' tools showed it with a paused node.

**How it showed.** A node was frozen while etcd's members restarted one at a time. When it woke, it emptied etcd, and every user was signed out.

**Cause.** The node saw all its streams end at once, and a higher term. It took what it had missed for what had happened.

**Fix.** A woken node has no failed attempts, so the fix of [BC11](bc11-rolling-restart-empties-etcd.md) covers it. A node that a firewall or a proxy has cut off does have them. So before it empties etcd, it writes a key that says how long ago the outage was, and waits three seconds.
Any node that etcd has served throughout that time deletes the key (`restarts.rs`).

**Not chosen.** The existing vouchers. A node that has just started signs those too, and knows nothing of the outage.

**Cost.** After a real restart of most members of a company's own etcd, the rebuild begins three seconds later. If all nodes are cut off like that during an election, or the others still run 0.4.0, etcd is still emptied.

**Test.** `doubts.rs`: `an_outage_with_an_election_empties_etcd_unless_another_node_was_served_meanwhile`.
