# L16. `--cache` deleted the user's files

**Seen.** Files that ended in `.summary` were deleted from the folder, with no message.

**Cause.** Whatever had that ending and could not be parsed was taken for another edition's.

**Fix.** Only a plain file whose whole name has the form of a summary's, with a run's 64 digits, is deleted (`summary_names.rs`). A marked subfolder would have needed the same rule, for the summaries that 0.1.0 left beside it.

**Tests.** `a_cache_deletes_only_what_an_edition_of_the_program_has_put_there`.

**Cost.** None.
