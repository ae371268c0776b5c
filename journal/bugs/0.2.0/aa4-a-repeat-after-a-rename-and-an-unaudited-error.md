# AA4. A repeat was refused after a rename, and a query's error was audited without its recording

**Found by** the tester of the histories.

**How it showed.** The repeat of a query that named its recording got 404 once the owner had renamed that. And `audit --recording` lacked a query whose error told when the run took place.

**Cause.** The name was resolved before the key was looked at, and the query was parsed before its entry named the recording.

**Fix.** A name that means nothing stands for the recording of the key's query. The entry names the recording whether or not the query is sound, and such an error waits for etcd as a read does.

**Test.** The last step of `shares_and_the_audit_log_ignore_capitals_only_in_addresses`.
