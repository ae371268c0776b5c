# BD7. The JSON showed 20 groups as if they were all

**Found by** the tester of the clients, a model.

**How it showed.** Thirty peers got a secret, and `sinks --across --group peer --json` named 20 of them beside `"complete": true`.

**Cause.** The default `--limit` cut the groups, and only the text said so.

**Fix.** The JSON has every group, as HTTP and Python do. If the user gives `--limit`, `further_groups` counts those that are left out. That field alone would not have helped a script that was written before it.

**Cost.** The JSON can have up to 10,000 groups for each recording, where it had 20.

**Test.** `the_json_has_every_group_or_counts_those_that_a_limit_leaves_out`.
