# BB8. A full store of a company's own was called unavailable

**Who found it.** The tester of the metadata.

**How it showed.** The bucket answered each write with 507. Lists, stored answers and new queries got 503 `unavailable` after eight seconds, and nothing said that the store was full.

**Cause.** The ledger repeated a round after every error alike, and those who waited for it only timed out.

**Fix.** While the latest put was refused for a lack of room, requests that need the ledger get `store_full` at once. The round is still repeated, and its success ends that.

**What is left.** Reads are still refused, since their audit entries cannot be stored. So `recordings delete` cannot make room (BC10).

**Test.** `ledger_tests/damage.rs`: `a_full_stores_refusal_reaches_those_who_wait_and_ends_once_there_is_room`.
