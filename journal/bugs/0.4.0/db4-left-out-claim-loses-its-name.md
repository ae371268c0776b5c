# DB4: a claim whose label could not be read lost its name to another user

**Who found it.** The tester of the catalog's fixes.

**How it showed.** The store failed on the label of Ann's recording during a rebuild, and Bob uploaded under the same name. Once the store was well, the name was Bob's for good.

**Cause.** The note of a claim that is left out reserved a name only if its newest label could be read.

**Fix.** The note then keeps the first label, which has the owner and the last name that a user gave. That reserves the name, and lets the owner dismiss the claim. It says nothing about readers.

**Cost.** One more read for such a claim.

**What is left.** No name is reserved if neither label can be read. A claim that 0.4.0 renamed reserves its first name.

**Test.** `a_run_whose_label_cannot_be_read_is_awaited_by_everyone_and_keeps_its_name`, in the catalog's `unentered.rs`.
