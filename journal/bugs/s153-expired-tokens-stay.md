# S153. Expired tokens stayed in etcd for good

**How it showed.** Found by reading. Every node keeps a copy of the table of tokens, and reads all of it after each change.

**Fix.** Each new token removes up to 16 of those that expired first, while over 1,000 have expired. A revoked token stays until it has expired too. An age was not used, since a node whose clock jumps ahead would then delete valid tokens.

**Test.** `cluster/node/src/tokens.rs` `expired_tokens_are_forgotten_beyond_a_number_and_no_others`.

**Cost.** Issuing a token reads the table's version first.
