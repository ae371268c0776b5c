# Q50. The store waited for a damaged disk that waited for the store

**Seen.** All storage hosts of a mending store stopped, and one came back with an unreadable `identity.toml`. No daemon ever started.

**Cause.** A damaged disk was announced by the ID in that file. Without it nothing was announced, so the others waited for the host (L2), and it waited for
them to hold its objects (L3).

**Fix.** The supervisor announces the daemons that the monitors list under its host.

**Test.** `nobody_waits_for_a_disk_that_no_longer_says_whose_it_is`.

**Cost.** None.
