# W1. Another user could capture `NAME@TIME`

**Seen.** A recording shared with everyone, with the victim's name as a label and a day in 2053, or with `NAME@TIME` as its whole name, was taken for the victim's.

**Cause.** The search went through all readable claims and kept the latest day. The uploader chooses names, labels and times.

**Fix.** `cli/src/names.rs` settles the owner before it looks at any time: the user if any of their claims goes by the name, else the only owner, else it lists them and stops. A plain name that another took first is refused if the user has asked for it too. `recordings --at` chooses the day for each owner. Python has no `NAME@TIME`, but refuses the same captures, and looks a whole ID up directly. The page addresses recordings only by ID.

**Test.** `no_other_user_changes_what_a_name_means`, and `test_no_other_user_changes_what_a_name_means` in Python.

**Cost.** One more request for each name, beside the list. A user who has no claim of that name can be made to give an ID by a third who shares a lookalike. If only a lookalike is readable, nothing tells it from the real one.
