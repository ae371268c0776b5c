# W12. A label with a comma could not be searched

**Found by** the tester of the clients.

**How it showed.** "No recording fits".

**Cause.** Labels travel joined by commas, and were split at every comma.

**Fix.** The text is matched against the labels that the claim has, so the format stays.

**Test.** `a_labels_value_may_have_commas`.
