# BB4: a lost or altered label opened a private recording, and dropped its hold

**Who found it.** The tester of the store's metadata.

**How it showed.** The store lost the label of a private, held recording. After a rebuild a stranger read it under `default_readers`, and retention deleted it. One flipped bit made the reader `tim` into `tym`. Nothing was reported.

**Cause.** Labels had no checksum. And `newest_number` saw that the pointer named a missing label, and went on as if there had been none, so the upload's first label came back.

**Fix.**

- Labels, pointers, lengths and the other notices that a rebuild believes now end in the checksum that etcd's values have. It is written as white space, so nodes of 0.4.0 still read the JSON. It corrects one flipped bit, and half of its 40 digits must be destroyed before the object passes for an unsealed one.
  A hash in front, as `ages` has, would have stopped those nodes. A field inside the JSON would vanish if a bit of its key flipped.
- A pointer's number counts even if its label is gone. A label that is lost or damaged gives a *stand-in*, which is private and held. Every rebuild and round of cleaning reports it, until the owner changes it or the true label is back. The rebuild does not store it, so the damaged object can still be repaired.
- A user's change also replaces the upload's first label by a stand-in, so a claim stays closed even if its label and its pointer are both lost.
- While etcd has a label, each round of cleaning reads the stored copy, and writes it again unless it is sealed and sound. That also seals the labels of earlier releases.

**Cost.** 40 bytes an object, one more write for each change of a label, and one more read of the store for each recording in each round of cleaning.

**What is left.** A label that was never changed, and is lost, looks like an upload that was never acknowledged. It had no readers or hold of its own, so only a suffix of its name can change.
A bit that flips in a label of 0.4.0, before a round of cleaning has sealed it, is believed.

**Tests.** `a_claim_whose_label_is_lost_or_altered_is_private_held_and_reported`, `a_flipped_bit_changes_no_label_and_no_length`, `a_label_is_stored_again_while_etcd_has_it` and their neighbours in the catalog's `lost_objects.rs`.
