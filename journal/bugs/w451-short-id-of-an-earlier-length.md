# W451. The short ID of a growing run was "no recording" at its next checkpoint

**How it showed.** A tester of the clients found it, on the running system. `contrail recordings` listed a live run by twelve digits, and after one more checkpoint `contrail query` refused them.

**Cause.** The commands and the Python client compared the digits with the list of claims, which has only newest lengths. Had another run's ID begun with the same digits, they would have taken that.

**Fix.** `GET /v1/recordings?id=DIGITS` lists every length that begins so, of the claims that the caller may read. For anybody else the list is empty, as if there were none.

**Tests.** `cluster_queries/always_on.rs` `the_first_digits_of_an_earlier_length_stay_good_and_only_for_its_readers`, and `test_the_first_digits_of_an_earlier_length_stay_good` in Python. Both failed before.

**Cost.** One more request for a short ID, or for a name that looks like one. A node of 0.1.0 refuses it, so upgrade the nodes before the clients.
