# AC1. A node of 0.2.0 called a new node's incomplete flow complete

**Found by** the tester of upgrades and clients.

**How it showed.** In a half upgraded cluster, one query ID was `complete: false` on the new node, and `true` on the old. The command of 0.2.0 printed the missing leg, and exited with 0.

**Cause.** The new doubts are in fields that 0.2.0 passes over.

**Fix.** A new node stores a flow under a kind that 0.2.0 cannot read. That node then gives an error, and cannot take the flow over either.

**Cost.** Until the last node is upgraded, a new node's flow can be read only through a new node.

**Test.** `a_flow_is_stored_as_a_kind_that_earlier_nodes_do_not_know`.

**The command's half.** It goes by the fates of a flow's parts. So an incomplete flow that has none which it knows gets an empty `unsaved` part. Every flow in `flows/tests/flows.rs` is checked for that.
