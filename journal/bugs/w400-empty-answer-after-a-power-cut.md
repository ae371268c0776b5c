# W400. After a power cut, a new `--out` file was there and empty

**How it showed.** A tester of the clients found it, on the running program. `contrail query --out new` ended with status 0, and the file system lost its power 7 s later.
`new` then had 0 bytes, of 233,406. An empty file is also the answer that nothing flows, so nothing showed the loss.

**Cause.** A draft was put on the disk before its renaming only if it replaced an older file. A file system may keep a new name and lose the bytes behind it.

**Fix.** Every draft is put on the disk first: those of `--out`, `--traffic-out`, `--trace`, `--incidents`, each part of `expand`, and the file that marks its folder. A power cut may still take the name, but leaves no part of a file under it.

**What it missed at first.** A tester of this fix found the list that `--incidents` keeps of its files empty after a power cut, so that the command refused its own files. It is put on the disk too (`so_is_the_list_of_incidents_before_any_of_them`).

**Test.** `a_new_file_gets_its_name_only_once_it_is_on_the_disk`, in which the disk refuses. The power cut itself takes root, and was repeated by hand.

**Cost.** A command ends only once its file is on the disk, which for a large answer is as long as the disk takes to write it. That was not timed.
