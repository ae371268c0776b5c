# BG4. With `--across`, "the first is" and `--sort` named the wrong event

**Found by** the tester who worked an incident as a user would, a model.

**How it showed.** A wrong price left through two replicas. A group's first event was that of the first recording, though the customer had got the price earlier from the other, and `--sort latest --limit 1` did not give the last.

**Cause.** Each recording was sorted by itself, the earlier recordings got the whole limit, and merged groups kept the first recording's event.

**Fix.** Every event has a rank that holds across recordings. Each recording lists its own first events, and the commands and the nodes merge those lists before they cut them. A page resumes after a rank. A group keeps its earliest event by time.
Without `--sort` or `order`, recordings are still listed one after another, so a client can page through such a list while nodes are being upgraded.

**Cost.** Each recording's first events are read, and not only the first recording's. Times from different hosts are compared as they are.

**Tests.** `the_ends_in_several_recordings_are_sorted_and_grouped_by_their_times`, and `pages_of_a_sorted_flow_go_through_all_its_recordings` for HTTP.
