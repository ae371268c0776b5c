# L20. `accept-loss` succeeds and does nothing

**How it showed.** With one member gone and one restarted, the third, which had never stopped, showed `waiting`. `accept-loss` for it succeeded, and the cluster stayed down.

**The cause.** The order was an empty file, which only a guard with a stopped daemon read. The command did not wait for it to be read. The file then
stayed, and stood for consent to whichever loss came next.

**The fix** (`guard/consent.rs`). The command offers its consent as a file that it keeps locked, and succeeds only once the guard has removed it.
A guard takes it whether its daemon runs or not, but only if a majority can then go on. An offer whose command has ended is ignored.
The guard keeps the consent in memory, with the names of the members that had no log to show, and forgets it when there is a quorum again. It covers no other member.

**The tests.** `a_member_that_never_stopped_can_accept_a_loss` (`rejoin.rs`, for both programs), `consent_is_taken_once_and_only_while_its_command_waits`, and the tables in `guard/rules.rs`.

**The cost.** The command waits for up to 45 s, and fails if nothing could be given up. It must be repeated if the guard restarts, or if a further member is lost, before there is a quorum.
A guard's report has one more field, which 0.1.0 ignores.
