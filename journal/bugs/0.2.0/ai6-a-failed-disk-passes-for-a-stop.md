# AI6. A failed disk passes for a stopped service

**Found by** the tester of the recorder.

**How it showed.** The disk of an `--out` folder failed, and its service went on. Once it was mounted again, flows and searches lacked its later replies, and were `complete`.

**Cause.** The last beat in the folder was taken for the service's end.

**Fix.** That holds only while the disk has stayed mounted, and takes writes. Otherwise the service is over by the host's next boot. The cost: a reader in another container does not learn of a killed recorder's end until then.
A recorder that is killed while its disk hangs still passes for gone since its last beat.

**Test.** `a_last_beat_tells_of_its_services_end_only_while_its_disk_has_stayed_mounted`.
