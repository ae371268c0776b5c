# V3, X18. A pattern passed over a young or killed folder

**Found by** the tester of the recorder and the tester of real services.

**How it showed.** "Searched 1 of 1 recording in full", though a second folder had the text.

**Cause.** Only folders with a `manifest` were listed.

**Fix.** A folder with an interim save or a pulse is listed too. It is recovered if its recorder has gone, and otherwise named. To a flow, a folder that cannot be opened is a run that has saved nothing.

**Test.** `a_folder_is_named_before_its_first_length_and_searched_once_its_recorder_is_killed`.
