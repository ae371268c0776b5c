# AC6. The page could not open an earlier ID of a held run

**Found by** the tester of upgrades and clients.

**How it showed.** It said that the start had expired, and found nothing, though the command found the event by that ID.

**Cause.** It replaced every unfinished length by its run's newest, even if that began later.

**Fix.** A length that is opened by its ID stays open if the newest has another start. A link leads to that one.

**Test.** In a browser: "an ID stays open though the newest length of its run begins later".
