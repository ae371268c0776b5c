# AA2. A removed reader got back in once a length expired

**Found by** the tester of the histories.

**How it showed.** Ann kept a private copy of a length, and removed Bob from her run. When the length expired from the run, his queries about it opened to him again.

**Cause.** "The claim no longer holds this ID" was taken for "the claim was deleted". The case with no copy had a check against that, and the case with one lacked it.

**Fix.** Both now share the check: a claim that still exists must still name the user.

**Test.** `a_querys_readers_follow_its_claims_and_a_node_without_etcd_sends_them_nothing`.
