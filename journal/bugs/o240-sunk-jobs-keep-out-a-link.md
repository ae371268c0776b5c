# O240. Jobs that had sunk kept a link out for minutes

**How it showed.** In a campaign on 100 nodes of one core, on an overloaded machine, a request to link was `busy` 306 times in 224 s.

**Cause.** No place had leaked. The campaign's recordings are small, so the links that followed its queries were admitted as lookups, and sank to `background` within a second or two.
There they filled the window of 2 to 6 recordings with 15 to 25. The larger link was `background` from the start, so it alone was judged by that window, which had no say in who else came.

**Fix.** Jobs that have sunk still count, but never take a window's least places (`worker/admission.rs`).

**Test.** `welcome.rs` `links_that_were_admitted_as_lookups_do_not_keep_out_a_larger_one`.

**Cost.** A class that is full of sunk jobs takes two more recordings, whose jobs wait behind those. Nothing is refused that was accepted before.

**What was left.** The pile itself, and links that nobody asked for taking those two places: see [Q300](q300-unasked-links-pile-up.md).
