# O2. Admission counted jobs, and not work

**How it showed.** At three times the full load, expensive linked queries waited six times as long.

**Cause.** Every read of a graph begins as a lookup, of which a worker admits 32 to 256. One that sank to another class gave its place back.

**Fix.** Two more windows count expensive reads, of one part and of many. A read that has sunk keeps its place, and a new one counts by the part of the latest that sank (`worker/admission.rs`).

**Tests.** `shares.rs` `the_wait_of_expensive_linked_queries_does_not_grow_with_the_load`.

**Cost.** While a node's window is full of expensive reads of one part, its cheap ones are `busy` too, unless their user is far less greedy.

**Still open.** A node that has seen no expensive read lately admits a whole burst of them, since nothing tells their cost beforehand. `nor_does_it_in_a_first_burst` shows that, and is expected to fail.
An estimate from the manifest would mend it.
Under steady load the 20% holds only for the median of six seeds together. With even arrivals two of those seeds wait 22% and 30% longer: `nor_does_it_on_any_one_seed_if_they_come_evenly` is expected to fail too.
Inspections are still only counted, and none of this has been timed on a quiet machine.
