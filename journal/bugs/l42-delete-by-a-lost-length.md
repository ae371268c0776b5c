# L42. A deletion by a length that etcd had lost passed for done

**How it showed.** A client looks up a live run's claim, etcd is rolled back to an earlier length, and the `DELETE` is answered 404. The client takes that for the repeat
of a deletion that worked, and the run stays.

**Cause.** A deletion entered its claim again only if etcd had lost all of it.

**Fix.** It does so whenever etcd lacks the length that it names.

**Tests.** `rollback.rs` `a_run_is_deleted_by_a_length_that_etcd_has_lost`.

**Cost.** None.
