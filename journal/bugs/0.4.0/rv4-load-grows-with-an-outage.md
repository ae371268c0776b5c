# RV4. A slow etcd, and a rebuild, made nodes add to the load

**Who found it.** The reviewer of 0.4.0, from reading. [KB25](kb25-ledger-keeps-a-slow-store-saturated.md) is the worst loop of this kind.

**How it showed, and the causes.**

- A look at etcd was believed for 1.5 s from its start, and looks begin a second apart. So once a read took over 0.5 s, each look seemed to follow a gap. It listed the store's marks and read etcd three more times.
- During a rebuild each refused request caused a new look, so a node with waiting clients read etcd without a pause.
- Each of those requests also began to look its token up, and dropped that after 20 ms. A slow etcd never answered in time, so the reads were wasted and users counted as strangers.

**Fix.** Two slow reads in a row widen the allowed gap between them by their own time, up to 3 s. One slow read does not, since the node may have been paused during it. Requests still go by a look for only 1.5 s.
During a rebuild, a request waits until 100 ms after the last look, and shares the next. Its connection is counted by the node's last copy of the tokens, which costs no call.

**Not chosen.** Refusing from the last look. A node would then go on refusing for up to a second after another had begun to serve.
The checker's open submissions stay unbounded, since they are a fault test's workload.

**Cost.** A refusal during a rebuild takes up to 100 ms. While etcd is that slow for a node, a change that is made and lost within 4.5 s, with no restart of etcd, is noticed by other nodes or by the next comparison. That was 1.5 s.

**Tests.** `slow_etcd.rs`: `a_node_does_not_ask_the_store_at_each_look_at_a_slow_etcd` and `requests_that_are_refused_for_a_rebuild_cause_at_most_ten_looks_a_second`.
