# CB7. `leaks --input` cleared an input that held a part of a secret

**Seen.** The tester of the clients split a card number between two inputs. `leaks` named both, but found nothing with `--input` and either one. The bug came with `leaks`, after 0.4.0.

**Cause.** A query's pattern was matched only in the chosen inputs, and never across their edges.

**Fix.** The chosen inputs of the first and last ten seconds are also matched together with their neighbours. Only their own bytes become sources.

**Test.** `the_part_of_a_split_match_in_the_chosen_inputs_is_a_source`.
