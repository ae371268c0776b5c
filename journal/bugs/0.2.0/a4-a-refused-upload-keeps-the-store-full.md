# A4 (B7). A refused upload keeps the store full for a day

**Found by** the testers of the promises and of the operator's tools.

**How it showed.** An upload that was too large was refused halfway. It was in no list, nobody could delete it, and others could not link.

**Cause.** Only a day without chunks ended an upload.

**Fix.** Ten seconds after a full store has refused a chunk, its upload is abandoned if it is still unsaved, holds over 5% of the store, and the store is still short of room.

**Cost.** Such an upload begins anew when it is run again.

**Not mended.** A spool's first length, whose sender would only send it again, and an upload that is interrupted before any refusal.

**Test.** `a_large_upload_that_is_refused_halfway_gives_its_room_back`.
