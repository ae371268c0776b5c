# K4. A recording that has stopped does not begin again

**Found by** reading.

**How it showed.** After one full disk, a service went unrecorded until it was restarted, though the disk had room again.

**Cause.** A recording could begin only with its guest.

**Fix.** The format already has recordings that begin at a key checkpoint, for retention. Such a manifest needs two things of the whole run: the hash of the outputs, and the write maps that span its start.
So an unrecorded guest now runs in the same recorder, whose uploader throws the chunks away. A failed write used to leave a stream or a checkpoint half made. It now fails only its ticket.
A thread tries the disk each second. Once that takes twice the reserve, a new spool begins under the same name, or a folder `part-N` within that of `--out`. That also covers a disk that was full at the start, and a full manifest.

**Not chosen.** To go on in the same recording would hide the gap, and move the start of a folder. To begin again as soon as a run is deleted would bring its name back at once, and end the remedy of P227.
So a deleted run still spools 1 GiB first, and only the recording after that is new. A pipe is not recorded again: its guest is not run once the recording has stopped.

**Cost.** An unrecorded guest is no longer faster than a recorded one. An idle recorder wakes four times a second. No answer crosses from one recording to the next, and the later one calls its missing start expired.

**Tests.** `a_service_is_recorded_again_whichever_write_has_failed`, and `a_service_is_recorded_again_once_its_disk_has_room`, which now waits for the recorder's word and looks in the new place.
