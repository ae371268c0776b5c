# L407. A refused length kept back the end of its run

**How it showed.** A tester of the catalog found it, on the running system, with no fault. A live run's owner reached `lengths_per_user`. The cluster took every later chunk, and would have taken the end.
But the recorder gave up twenty minutes after the run had ended, and all since the last length was lost. None of that had been acknowledged.

**Cause.** The recorder repeated the refused manifest for ever, and so never sent a later one.

**Fix.** A manifest that fails gives way to a later one, whatever the reason, as soon as all of the later one's chunks are stored. Until then the earlier is still the most that can be saved.

**Test.** `a_length_that_the_store_refuses_keeps_back_no_later_manifest`.

**Cost.** A length whose answer was lost may be saved and never announced. The next length holds all of it.
