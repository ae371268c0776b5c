# L15. Two recorders shared one folder

**Seen.** Both reported success for one recording. One that failed removed the folder, with the other's chunks.

**Cause.** Each looked for a manifest and then wrote, with nothing between to keep another out. The clean-up removed the whole folder if it had been absent at the start.

**Fix.** `RecordingFolder` holds a lock on a file in the folder until its clean-up has ended, for `record`, `generate` and `download`. The lock dies with its process. The clean-up removes `chunks` only if that was absent under the lock, and folders only if they are new and empty.

**Test.** `a_folder_takes_one_recorder_at_a_time_and_a_killed_one_leaves_it_free` and `a_failed_recorder_removes_only_what_it_made`.

**Cost.** The file system must have `flock`. A killed recorder leaves an empty `.contrail-lock`, which the next one removes.
