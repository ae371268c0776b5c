# T3. Of two links of one folder, one calls the sound graph damaged

**Mended.** It broke P27 and P37. The tester of the engine found it.

**How it showed.** Two `contrail link` commands ran at once, and one exited with 1.

**Cause.** The winner sweeps away all that its graph does not name, and so the loser's segments. The loser reported their loss without looking whether a graph had been published.

**Fix.** A link that misses its own objects looks at the graph's state, and is done if there is one. That is in `Run`, so it holds for commands, `ui` and nodes alike. It costs one read.

**Test.** `a_link_whose_objects_a_quicker_one_sweeps_away_ends_with_that_ones_graph`, which failed before the fix.
