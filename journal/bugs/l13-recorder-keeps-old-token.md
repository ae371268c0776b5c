# L13. A recorder never read `client.toml` again

**Seen.** After its token was revoked or had expired, or the authority had changed, a recorder saved nothing more. It ended its guest twenty minutes later.

**Cause.** The client's connections were made once, with the token, the authority and the nodes in them.

**Fix.** `Client::following` reads the file again whenever the token is refused or no node can be reached, and repeats the request on the same upload. A refused token, like [any failure](l160-a-broken-pipe-lost-the-end-of-a-run.md), does not count towards the twenty minutes until the backlog of 1 GiB is full or the run has ended. The backlog is not spooled to disk: that would only move the limit, and could fill the server's disk.

**Test.** `a_recorder_takes_up_a_new_token_and_a_new_authority`, `a_recorder_takes_up_a_new_list_of_nodes` and `a_refused_token_is_waited_out_while_the_guest_can_run`.

**Cost.** Revoking a token no longer ends its recorder's guest within twenty minutes.
