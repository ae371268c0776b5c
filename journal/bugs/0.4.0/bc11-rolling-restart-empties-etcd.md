# BC11. A correct rolling restart emptied etcd

**Who found it.** The tester of the operators' tools.

**How it showed.** In 14 of 39 rolling restarts, nodes logged "most members of etcd have restarted", and rebuilt etcd. Every request got 503 meanwhile, and every user was signed out.

**Cause.** A node holds an idle stream to each member. It took two ended streams and a higher term between two of its looks for a restart of most members. But a member is back in under two seconds, so two can restart one after the other within that time.

**Fix.** A member counts as down only from the end of its stream until the last attempt to open another that failed. Most members must have been down at one moment (`Continuity::last_outage`). Attempts now begin after 25 ms, so that a short outage is seen.
[BC6](bc6-one-paused-node-empties-etcd.md) adds the word of the other nodes. Ended streams alone still have etcd compared with the store's marks and the ledger, so a rollback is noticed as before.

**Not chosen.** Counting a member as down until its stream is open again. The node learns of a member's return up to half a second late, and the operator's script may have stopped the next by then.

**Cost.** A restart of most members that is over before any attempt has failed no longer empties etcd. It is then treated like one that no node has seen.

**Tests.** `doubts.rs`: `a_rolling_restart_between_two_looks_of_a_node_is_no_doubt`. `continuity.rs`: `an_outage_needs_most_members_to_be_down_at_one_moment`.
