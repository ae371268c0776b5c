# M6. Deleting a graph answers `absent`, and the graph stays

**Mended.** It broke P27 and P38. The reviewer of the design found it by reading, and the tester of the review's leads showed it.

**How it showed.** etcd's disk stalled for 6 s under the request.

**Cause.** `Shelf::lineage` and `Streams::view` turned a failed read into "no growing run". By reading, a query then replayed beside a sound graph, and `link_on_upload` linked a live length by itself.

**Fix.** Both return errors. A request is then `unavailable`, and an accepted job is tried again. A node that knows an earlier tip goes by that.

**Found on the way.** The deletion removed the record and then the whole folder, in which the next follower might be writing already. It now lists the objects first, and deletes only those. No test forces that race.

**Test.** `a_silent_etcd_is_not_taken_to_say_that_a_length_has_no_stream`, `a_query_does_not_replay_a_linked_run_for_a_failed_read_of_its_tip`.
