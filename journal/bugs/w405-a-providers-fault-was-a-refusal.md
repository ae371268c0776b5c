# W405. A brief fault of the sign-on provider ended a sign-on as a refusal

**How it showed.** A tester of the clients found it, on the running system. One 503 from the provider, with an error in JSON, ended `contrail login` as `unauthenticated`.
So did one failed read of the provider's keys: the node said `unavailable`, and the provider refused the repeat, since the code was spent.

**Cause.** The node did not look at the provider's status. And it left each repeat to the client, whose repeat cannot succeed once the code is spent.

**Fix.** A 5xx or a 429 is `unavailable`. The node itself repeats the reads that follow the code, for four seconds.

**What is left.** After a longer fault, or a lost reply, the user must sign on again. Nothing is harmed. The provider takes a code once, so any other remedy would keep the new token where the code alone fetches it, and a code that had leaked would then be a way in.

**Tests.** `a_fault_of_the_provider_is_no_refusal` and `a_brief_one_after_the_code_is_spent_fails_no_sign_on`.

**Cost.** Up to eight more calls to a failing provider, for somebody who has a valid code.
