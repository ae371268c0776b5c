# AJ3. A search of a service's unrecorded hours is complete

**Found by** the tester of the recorder's fixes.

**How it showed.** A service started on a full disk, and was recorded three hours later. A search of those hours did not name it.

**Cause.** Its recording counted as started when it began, and no earlier one told of the gap.

**Fix.** A recording takes the start of the one before, if that saved nothing or was deleted. A folder always has its service's.

**Test.** `a_recording_whose_predecessor_left_nothing_begins_when_that_did_and_has_its_user`.
