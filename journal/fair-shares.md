# Fair shares of a node

**The problem.** Every limit of the server was one count for everybody: 4,096 connections, 64 transfers, 512 streams. An independent check
filled each of them from one client, and the streams, at 16 MiB each, took a node of 2 GiB to 7.2 GiB. `cluster_queries/attacks.rs` repeats those attacks.

**Options.**

| | against one greedy user | cost |
|---|---|---|
| deadlines only | fails: the attacker reconnects | none |
| a fixed cap for each user | works | a setting for each pool; a cap of 1/8 wastes 7/8 when one user is alone |
| equal shares with preemption | works, for any number of users | a half-sent response must be cut off; every holder needs a way to be evicted |
| **hold no more than stays free** | works: one user gets 1/2, and *n* leave 2^-*n* | a lone user gets only half |

We chose the last, which network switches use for their shared buffers (Choudhury and Hahne's dynamic thresholds). It is one comparison, needs no
setting, and serves counts and bytes alike. Strangers have no name to share by, and cost nothing to cut off, so they are preempted, by address.

tower's `ConcurrencyLimit` and tower-http's body timeouts did not fit. The first has no key and frees its slot when the response *begins*. The second
fires only when the body is polled, and a body whose client does not read is never polled.

**Wrong guesses.**
- *That a response is paid for until its body is dropped.* The HTTP library keeps the last frame after that, and a frame can be a whole chunk. So the
  permit travels inside the bytes (`http/delivery.rs`).
- *That a stream could be charged once.* Its need runs from nothing to a row of gigabytes. One pool for all of it would deadlock, with streams that
  hold buffers and wait for parts; so there are three.
- *That large queries only threatened etcd's quota.* Two hundred of them also make one page of the list pass the 64 MiB that a node accepts from etcd.
  Pages are now cut by bytes.

**Stalls.** The watchdog counts its own checks rather than seconds, because fault tests and virtual machines pause whole processes, which must cost
only time. We considered writing each submission to etcd before admitting it, so that nodes could refuse one that had stopped another. That is a third
write for every query, and it would not protect workers; the client's rule and the quarantine of saved queries cost nothing until two nodes are silent.

## Several greedy users

Halving leaves nothing after about log2(capacity) greedy users: three for the four views, and twelve for the 2,048 connections. Waiters also raced for whatever was given back,
so a user with twenty waiting requests won twenty times as often as a user with one.

- **Pools that are waited for** now hand room to the waiting user who holds least. That alone would not do, since a greedy user who has just given a view back also holds nothing, and has older
  waiters. So a user who is served goes to the back of the queue.
- **Connections, requests and streams** can be held for as long as a client likes, so waiting would not help. Their last quarter goes only to users who hold one, or at most 1/256 of the pool.
  It now takes 66 users to use up the connections. The price is that many equally busy users are refused from three quarters of a pool on.

The test of the open bug demanded a free view beside three users who never give theirs back. No pool of four can promise that, and views do end. Its replacement has six users with twenty requests each.
