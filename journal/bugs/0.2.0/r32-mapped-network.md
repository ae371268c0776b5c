# R32. `--peer` found nothing for a mapped network

**Found by** the tester of the kit.

**How it showed.** `::ffff:127.0.0.0/104` listed no event.

**Cause.** Only hosts were turned into IPv4.

**Fix.** Networks are too.

**Test.** `a_network_may_be_written_in_the_mapped_form`.
