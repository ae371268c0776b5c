# A rerun counted a refused print as a difference

**Found by** the tester of the recorder's fixes. It came with [the outcomes of prints](be2-printed-order-is-confirmed-and-lost.md), and was never released.

**How it showed.** With standard output and error on one slow pipe, an innocent build was said to print something else in 12 places.

**Cause.** A print that finds no room is recorded, and so is its repetition. The comparison counted both.

**Fix.** It takes a print back when the answer says that there was no room. `events` still lists both attempts, as the kit's guide says.

**Test.** `a_refused_print_is_no_difference_in_a_rerun`.
