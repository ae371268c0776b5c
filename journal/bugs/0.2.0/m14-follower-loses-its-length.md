# M14. A follower's length is dropped under it

**Mended.** It broke P100. The reviewer of the design found it by reading, and the tester of the review's leads showed it.

**How it showed.** After 100 s, the tasks of a follower that was far behind found no recording. Healthy workers were excluded, and its successor began again.

**Cause.** Its jobs named a fresh length, which goes 32 saves later.

**Fix.** A follower pins each length that its jobs replay, once that is no longer the newest. Each pin has a lease of its own.

A query's pin was not used. A follower that waits behind queries would then keep a run's start for up to twice the setting, and a deleted run's space until the next cleaning.
So expiry still overrules a follower, and `may_have_expired` stays, which the review had hoped to delete. So does the exception for merges, which replay nothing.

**Cost.** Two writes to etcd for each length that is overtaken while it is replayed.

**Test.** `a_fresh_length_stays_for_as_long_as_the_lease_of_its_followers_pin`.
