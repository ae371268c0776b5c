# L5. A member that was given up undoes later writes

**How it showed.** etcd-0 was frozen with its guard, and etcd-2 lost its disk. After `accept-loss`, a recording and a query were acknowledged.
Then etcd-0 woke. Both were gone on every node, and etcd-2 had crashed. With monitors, the woken one joined the quorum, and from then on
they gave different answers: a key that had been written after `accept-loss` was there or not, by which monitor was asked.

**The cause.** Only guards knew of generations, and only compared them at a start. To etcd and to the monitors, the woken daemon was still a voter
in good standing. Its log had the later term, or more versions, so their own rules made it win.

**The fix.** Each accepted loss gives the daemons new credentials for each other, before any of them starts (`guard/generation.rs`).
Etcd's members get another authority for their peer ports, and the monitors another `mon.` key. Each host derives them from the generation and
a secret that it has already. A daemon of an earlier generation then fails every handshake, in both directions, whatever its guard does.
That guard stops it on seeing the later generation, and rejoins with an empty store.

Three holes beside it were closed too:

- Two accepted losses could get the same number, if those present at the second had missed the first. Numbers now grow by a random step.
- A member that was cut off alone could be told to accept a loss. It then marked its log with the new generation, and failed. That log outranked
  the majority's at the next comparison. A loss now needs a majority to be present, and the mark is written only when the seconds are chosen.
- A woken guard that still called itself serving kept a second from following the new leader.

| option, set aside by reasoning | why not |
|---|---|
| Compare generations while serving, and nothing else | The daemon wakes with its guard, and is quicker. |
| Remove the member from etcd, or from the monitors' map | That is a write, which needs a quorum that is open to the old daemon. The member may also have an ID that the leader's log has never heard of. |
| A new cluster ID in etcd's log | It means rewriting the log, and an empty member takes the ID of whichever peer answers first. |

**The tests.** `a_member_that_was_given_up_is_shut_out_until_it_has_caught_up` (`rejoin.rs`, for both programs) starts the old daemon with no guard at all.
`a_frozen_monitor_that_was_given_up_wakes_and_rejoins_by_itself` (`operating.rs`) freezes and wakes real processes.
`a_loss_is_accepted_despite_a_kill_at_any_moment` (`rejoin.rs`) interrupts the recovery. By hand, with network namespaces, etcd went through two losses in a row while the nodes
ran on and could still reach the member that was cut off. It answered no read and took no write, and rejoined once the cut was mended.

**The cost.**

- `accept-loss` is refused unless a majority is present. Before, it succeeded and did not help.
- It needs all members that are present to run this version, and they cannot go back to 0.1.0 afterwards. Clusters that accepted a loss under 0.1.0 keep their credentials.
- Afterwards, etcd's peer ports trust an authority that comes from the store's key, and `rotate-certificates` does not replace it.
- Two accepted losses that knew nothing of each other can need an operator: see [L27](l27-second-loss-ranks-below-first.md).
- A serving guard asks the others for their phase every 20 s.
