# BD4, BG2 and BG3. `--within` missed ordinary values, and long values shared a group

**Found by** the tester of the clients, and independently by the tester who worked an incident as a user would. Both are models.

**How it showed.** `--within 'CORP\ann'` listed nothing, with status 0, though Ann was affected. So did names in Hindi and Thai, and any value of over 200 bytes.
Bearer tokens that shared their first 200 bytes were counted as one customer.

**Cause.** A value was identified by the text that was printed for it, which was escaped and cut, and `--within` compared what the user had typed with that text.
For the same reason a value such as `Smith or Sons` or `(no match)` passed for a group, and `leaks` could not tell customers with long tokens apart.

**Fix.** No two values have the same name now, and no value has a group's. A long value's name ends with 128 bits of a hash of all its bytes. A value that would read as a group gets an escape, and combining marks get none.
`--within` is taken as a name, as the value itself, and as a text with the escapes of `--contains`. So `CORP\nancy` is found, which those escapes alone would read as two lines.
Keeping the bytes beside each name was the other option. It would let one long match take a megabyte, and flows, the page and scripts would still need unique names to merge groups and to pass them back.

**Cost.** The names of such values differ from those of 0.4.0. If two customers differ only in that one's value spells the other's with escapes, `--within` can list both.

**Tests.** `each_value_has_a_group_of_its_own_and_is_found_as_it_is_typed` and `customers_whose_long_names_begin_alike_are_told_apart`, in `contrail-views`.
