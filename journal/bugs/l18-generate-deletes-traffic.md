# L18. A refused `generate` deleted the traffic file

**Seen.** The file of `--traffic-out` was gone after a refusal, and Ctrl-C left a part of one under its name.

**Cause.** The file was emptied before the destination was checked, written in place, and removed on any error.

**Fix.** Every file that a command writes for the user is a `Draft` (`cli/src/files.rs`), which is renamed once it is complete. Pipes, devices and descriptors are written directly. Going through the other writes also showed that `--out` and `login` replaced a link and not its file, and that `--out` widened a private file's permissions. `--incidents` chooses its files' names itself, and replaced a user's file of such a name; it now keeps a list of what it saved, and refuses to replace anything else. The Python client writes no file.

**Test.** `a_generate_that_is_refused_or_killed_leaves_the_old_traffic_file`, `incidents_replace_only_files_that_are_as_they_were_saved` and `a_file_that_is_replaced_keeps_its_links_and_its_permissions`.

**Cost.** The old file and the new need room together, and the folder must be writable. A killed command leaves a hidden `.partial` file.
