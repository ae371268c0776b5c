# DB6: one flipped bit in a pointer of 0.4.0 took a sound claim's readers

**Who found it.** The tester of the catalog's fixes. The fix for lost labels had caused it, so no release has it.

**How it showed.** A bit flipped in `pointers/UPLOAD/label`, which 0.4.0 wrote without a checksum. The owner's next change made the claim private and held, though etcd and the store had its label.

**Cause.** A pointer to a missing label was taken for proof that the label was lost.

**Fix.** A pointer without a checksum is ignored if its label is missing and an older label is still there, since a true replacement removes the older ones. With no label left, it is still believed.

**Cost.** Up to four more requests when a pointer is ahead of a listing, which is rare. If 0.4.0 failed to remove an older label, and the store also loses the newer one, the older one counts, as it did in 0.4.0.

**Test.** `a_flipped_bit_in_an_unsealed_pointer_changes_no_label`, in the catalog's `lost_objects.rs`.
