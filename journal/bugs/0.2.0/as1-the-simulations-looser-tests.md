# AS1 to AS3. What the simulation's looser tests hid

**Found by** the reader of the changed tests, and shown by putting the old limits back. AS3 has since been [mended](as3-users-are-served-by-arrival.md), and AS2 [looked into](k38-overload-slows-long-reads.md).

| bug | how it shows | cause | test, expected to fail |
|---|---|---|---|
| AS1 | The worst of 64 seeds takes 1.30 of the ideal beside a dense epoch, against 1.25. The worst follow-up of 96 takes 0.616, against 0.60. | Nothing shows where a dense stretch begins until it is sealed. | `an_epoch_that_is_expensive_to_seal_never_adds_over_a_quarter`, `a_follow_up_after_a_loss_never_takes_over_three_fifths` |
| AS2 | The waits of 24 seeds keep within a fifth only when pooled. | An overload takes some seconds to show. | `the_first_seconds_of_an_overload_slow_linked_queries_on_no_seed` |
| AS3 | A user's query waits for both of another's. | Within a level, the first to come goes first. | `a_users_wait_does_not_grow_with_anothers_queries_of_the_same_size` |

Two more tests that `5cb8f60d` deleted were run again, and fail. They stay deleted, since each demands the opposite of a documented rule, and no promise backs it.
One has a narrow query go before a wide one of a tenth of its size. The other forbids a read to wait for its cores before it is accepted.
