# W182. A folder could not be read while it grew

**Seen.** `query`, `link` and `replay` on the folder of a busy continuous recorder failed in most tries: "the recording is damaged: chunks/X is missing". So did version 0.1.0.

**Cause.** Each executor read the folder's manifest again, and got a longer one than the command had opened. It may read only the chunks that the command's manifest names, so the new ones seemed to be missing.

**Fix.** An executor gets the manifest that was opened, made again from memory.

**Test.** `a_length_is_answered_though_its_folder_has_grown_since_it_was_opened`.

**Cost.** An executor's start encodes the manifest in place of reading it.
