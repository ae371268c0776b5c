# Y16. `recording_retention_seconds = 0` deleted every recording

**Found by** the tester of the operator's tools.

**How it showed.** All recordings were gone within seconds.

**Cause.** Nothing checked it, and many programs take 0 for "never".

**Fix.** Nodes, `init` and `rotate-certificates` refuse it, and 0 for `query_retention_seconds`, `queries_kept` and `abandoned_upload_seconds` too.

**Cost.** A node with such a setting no longer starts.

**Tests.** `a_limit_that_would_delete_everything_is_refused`.
