# L403. A message that could not be written ended a recorder's saving

**How it showed.** A tester of the clients found it, on the running system. A continuous recorder's name was taken, as after any restart, and its standard error was a closed pipe or a file on a full disk.
It saved its first length and no other: the cluster had 3 of 12 inputs. The status was 101. Nothing that had been acknowledged was lost.

**Cause.** `eprintln!` panics if it cannot write. The message about the name is written by the thread that stores the lengths. Every other message of the commands and of the launcher could end its command likewise.

**Fix.** All of them use `say!`, which ignores the failure, and clippy refuses `eprintln!` in both crates. A node's log did so already.

**Test.** `a_recorder_whose_messages_cannot_be_written_saves_its_whole_run`.

**Cost.** None.
