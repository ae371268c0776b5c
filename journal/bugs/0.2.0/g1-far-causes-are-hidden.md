# G1. The page hid marked bytes beyond an event's first 1,024

**Found by** the tester of the page.

**How it showed.** One of three causes in a long input was shown, with no sign of more.

**Cause.** An excerpt had one window, and marks outside it were dropped.

**Fix.** It has up to eight, one of them at the search's match, and counts the marked bytes beyond those.

**Test.** `a_long_event_shows_or_counts_each_byte_that_takes_part`, and in a browser "a long input shows its far causes".
