# Files that last

**The problem.** A recorded service's disk was [read-only](a-read-only-disk.md), so nothing with a database in a file could be recorded in earnest.

| option | why not |
|---|---|
| Write behind, and report errors at `fsync` | A program that never calls `fsync` relies on a write outlasting its own kill. It would also have to be told of a full disk too late. |
| Let the thread wait for the answer, as for a socket | Another thread could rename the file meanwhile, so each call would need locks in the kernel. |
| Keep no copy in the guest, and make every read an input | It would lift the limit of 512 MiB. But a value that goes through the file would lose its sources, which is what users ask about. |
| **The recorder makes each change at once, and its answer passes all waiting messages** | Chosen. The kernel's copy follows only if the host's call succeeded, so the two agree even after a short write. |

A write costs two outputs and an input. All threads of the guest wait for an `fsync`, which a native server with a thread for its disk would not.

**Details that would have lost or leaked data.**

- A given file is read only when it is first opened. If the guest renames its folder first, the old path is gone, or is another file's. So the recorder follows moves, and opens a file as soon as it is asked for.
- Requests name files by path. A file that is deleted or replaced while open stops being passed on, or its writes would go to its successor.
- The guest's `fcntl` locks bind nobody. An old recorder and its successor would each write from its own copy, so the recorder takes a `flock` on each writable path.
- The guest is not trusted. Each path is walked from a folder that is held open, with no link and no `..`.
- A move between a writable path and scratch gives `EXDEV`, as between two disks, which programs know how to handle.

**Tests.** `one_machine/writable.rs` makes every kind of change, asks for paths outside, and kills SQLite three times among transactions. No test cuts the power, so that `fsync` reaches the disk is from reading.
