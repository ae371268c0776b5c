# AJ4. An idle service's new recording saves nothing

**Found by** the tester of the recorder's fixes.

**How it showed.** Until a client came, searches failed, and other services' flows were incomplete.

**Cause.** A manifest must end after its first checkpoint, and a waiting guest executes nothing.

**Fix.** The recorder tells the guest its clock's lead once more, which changes nothing. A bare guest, or one of an older kit, has no such message, and is saved after its next request.

**Test.** `an_idle_service_whose_clock_is_set_far_back_ends_one_recording_and_saves_the_next`.
