# Q203. A tool that waited for the store kept the first monitor from being started again

**Seen** once, beside Q200. The first monitor had crashed, and its supervisor neither ended nor answered the other guards, who waited for it. That lasted for the three minutes that it was watched.

**Cause** (read, then seen in a test). At each start that supervisor looks whether the gateways have their key. It took any failure, such as an election, for a no, and ran `radosgw-admin`.
That tool waits for the store, and is given five minutes, twice. The supervisor could not end before it, and did no upkeep meanwhile.

**Fix.** Only Ceph's answer that there is no such key counts as a no. The tool is killed when the guard ends (`pools.rs`).

**Test.** `a_supervisor_ends_with_its_monitor_though_the_store_keeps_its_tool_waiting`. No test forces an election at the moment of the question.

**Cost.** None.
