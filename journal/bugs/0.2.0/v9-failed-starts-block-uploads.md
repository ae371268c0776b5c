# V9. 256 failed starts stop all of a user's saves for a day

**Found by** the tester of the recorder.

**How it showed.** A service was started in a loop with a file that was no guest. Each start left an open upload.

**Cause.** The sender began an upload at once, and nothing gave it up.

**Fix.** The sender checks its token at once, but begins an upload only when a live guest has been loaded, or a pipe's run has been saved. A route for giving an upload up would have left a tombstone for each start, and those count against `uploads_per_user` for good.

**A live recorder that is killed in its first second** still leaves an upload. It may have served requests, and the upload is all that tells flows so. So it stays, but at the limit a new upload ends the user's oldest spooled one. That is safe, since a spool keeps all that is not acknowledged. Only a later run pushes out an earlier one, so live recorders cannot take turns at it.

**Test.** `a_start_that_records_nothing_begins_no_upload`.
For the limit, `the_uploads_of_recorders_that_were_killed_at_once_make_way_for_later_ones`.
